//! A whole validator without I/O: its components, and the work that they pass to each other.
//!
//! [`Driver`] runs them on one thread, and the node on one thread each. Both follow each task's
//! [`Schedule`].

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_ledger::{Admission, CheckpointJob, SubmitError};
use saltmarsh_storage::FileSystem;
use saltmarsh_types::{Batch, Height, ValidatorId};

use crate::sync::{Import, SyncOutput, Synchronizer};
use crate::{
    Archiver, BatchRelay, CompletedSync, Engine, EngineConfig, EngineError, Lane, Now, PeerEvent,
    RelayOutput, Schedule, Services, StepOutput, Task, Validator, open_engine,
};

pub struct Components {
    pub validator: Validator,
    pub relay: BatchRelay,
    pub synchronizer: Synchronizer,
    pub archiver: Archiver,
    pub services: Arc<Services>,
}

impl Components {
    /// Restores a validator from `file_system`. `recovery_nonce` and `sync_seed` must be random.
    pub fn open(
        config: &EngineConfig,
        file_system: Arc<dyn FileSystem>,
        recovery_nonce: u128,
        sync_seed: u64,
        now: Now,
    ) -> Result<Self, EngineError> {
        let Engine {
            validator,
            archiver,
            services,
        } = open_engine(config.clone(), file_system, recovery_nonce, now)?;
        validator.record_lost_process()?;
        Ok(Self {
            validator,
            relay: BatchRelay::new(
                config.own_id,
                services.mempool.clone(),
                services.relay_channel.clone(),
                sync_seed,
            ),
            synchronizer: Synchronizer::new(config, services.clone(), sync_seed, now),
            archiver,
            services,
        })
    }
}

/// What a task did. The caller sends the messages and suspends the peers; the driver has taken the
/// imports and checkpoint jobs.
pub enum TaskOutput {
    Consensus(StepOutput),
    Relay(RelayOutput),
    Sync(SyncOutput),
    Import { is_snapshot: bool },
    Checkpoint(Height),
    None,
}

/// After every call, ask [`take_wake_time`](Self::take_wake_time) and
/// [`get_deadline`](Self::get_deadline) when each task must run. After an error the driver must not
/// be used again (D3).
pub struct Driver {
    components: Components,
    schedules: [Schedule; Task::ALL.len()],
    is_woken: [bool; Task::ALL.len()],
    has_consensus_events: bool,
    overlaps_syncs: bool,
    /// It takes effect in the next run of its task, so that it can last some time.
    running_sync: Option<CompletedSync>,
    checkpoint_jobs: VecDeque<CheckpointJob>,
    imports: VecDeque<Import>,
}

impl Driver {
    pub fn new(components: Components) -> Self {
        let mut driver = Self {
            components,
            schedules: Default::default(),
            is_woken: Default::default(),
            has_consensus_events: false,
            overlaps_syncs: false,
            running_sync: None,
            checkpoint_jobs: VecDeque::new(),
            imports: VecDeque::new(),
        };
        for task in [Task::Consensus, Task::Sync, Task::Archive] {
            driver.wake_task(task, true);
        }
        driver
    }

    pub fn components(&self) -> &Components {
        &self.components
    }

    pub fn components_mut(&mut self) -> &mut Components {
        &mut self.components
    }

    /// Selects whether [`Task::Log`] syncs the WAL beside later steps, or each step waits for its sync,
    /// which is the default. The node does the first on a fast disk, and the second on a slow one.
    pub fn set_sync_overlap(&mut self, overlaps_syncs: bool) {
        self.overlaps_syncs = overlaps_syncs;
    }

    pub fn handle_event(
        &mut self,
        now: Now,
        lane: Lane,
        event: PeerEvent,
    ) -> Result<(), EngineError> {
        let task = match lane {
            Lane::Consensus => {
                self.components.validator.handle_event(now, event);
                self.has_consensus_events = true;
                Task::Consensus
            }
            Lane::Batch => {
                self.components.relay.handle_event(event);
                Task::Relay
            }
            Lane::Sync => {
                self.components.synchronizer.handle_event(now, event)?;
                Task::Sync
            }
        };
        self.wake_task(task, true);
        Ok(())
    }

    /// Reports the smallest round trip that the transport has measured to `peer`.
    pub fn set_round_trip(&mut self, peer: ValidatorId, round_trip: Duration) {
        self.components.validator.set_round_trip(peer, round_trip);
        self.components.services.set_round_trip(peer, round_trip);
    }

    /// Admits a client's `batch`.
    pub fn submit_batch(&mut self, now: Now, batch: &Batch) -> Result<Admission, SubmitError> {
        let wake_task = |task| self.is_woken[task as usize] = true;
        self.components
            .services
            .submit_batch(batch, now.unix_ms, wake_task)
    }

    fn wake_task(&mut self, task: Task, has_work: bool) {
        self.is_woken[task as usize] |= has_work;
    }

    /// If `task` has got work since the previous call, returns the earliest time at which it runs.
    pub fn take_wake_time(&mut self, task: Task) -> Option<Duration> {
        mem::take(&mut self.is_woken[task as usize])
            .then_some(self.schedules[task as usize].resume_at)
    }

    /// Returns the time at which `task` must run if it gets no work.
    pub fn get_deadline(&self, task: Task) -> Option<Duration> {
        self.schedules[task as usize].deadline
    }

    pub fn run_task(&mut self, now: Now, task: Task) -> Result<TaskOutput, EngineError> {
        self.schedules[task as usize] = Schedule::default();
        self.is_woken[task as usize] = false;
        match task {
            Task::Consensus => self.step_validator(now).map(TaskOutput::Consensus),
            Task::Log => self.sync_log(now),
            Task::Relay => {
                let output = self.components.relay.step(now);
                let wake_task = |task| self.is_woken[task as usize] = true;
                self.schedules[task as usize] = Schedule::from_relay_step(now, &output, wake_task);
                Ok(TaskOutput::Relay(output))
            }
            Task::Sync => {
                let mut output = self.components.synchronizer.step(now)?;
                self.schedules[task as usize] = Schedule::from_deadline(output.deadline);
                self.wake_task(Task::Import, !output.imports.is_empty());
                self.imports.extend(output.imports.drain(..));
                Ok(TaskOutput::Sync(output))
            }
            Task::Import => self.apply_import(now),
            Task::Checkpoint => Ok(self.run_checkpoint_job()),
            Task::Archive => {
                self.schedules[task as usize] =
                    Schedule::from_deadline(self.components.archiver.step(now)?);
                Ok(TaskOutput::None)
            }
        }
    }

    fn step_validator(&mut self, now: Now) -> Result<StepOutput, EngineError> {
        let validator = &mut self.components.validator;
        let mut output = if self.overlaps_syncs {
            let pending = validator.compute_step(now);
            validator.commit_step(pending)?
        } else {
            validator.step(now)?
        };
        let had_events = mem::take(&mut self.has_consensus_events);
        let wake_task = |task| self.is_woken[task as usize] = true;
        self.schedules[Task::Consensus as usize] =
            Schedule::from_consensus_step(now, validator, had_events, &output, wake_task);
        self.wake_task(Task::Checkpoint, !output.checkpoint_jobs.is_empty());
        self.checkpoint_jobs
            .extend(output.checkpoint_jobs.drain(..));
        Ok(output)
    }

    fn sync_log(&mut self, now: Now) -> Result<TaskOutput, EngineError> {
        let writer = self.components.validator.get_log_writer();
        if let Some(sync) = self.running_sync.take() {
            writer.publish_sync(sync);
            self.schedules[Task::Consensus as usize] = Schedule::from_deadline(now.monotonic);
        }
        if writer.has_queued_records() {
            self.running_sync = Some(writer.sync_records()?);
            self.schedules[Task::Log as usize] = Schedule::from_deadline(now.monotonic);
        }
        Ok(TaskOutput::None)
    }

    fn apply_import(&mut self, now: Now) -> Result<TaskOutput, EngineError> {
        let Some(import) = self.imports.pop_front() else {
            return Ok(TaskOutput::None);
        };
        let is_snapshot = import.is_snapshot();
        self.components.validator.apply_import(now, import)?;
        self.wake_task(Task::Import, !self.imports.is_empty());
        self.schedules[Task::Consensus as usize] = Schedule::from_deadline(now.monotonic);
        Ok(TaskOutput::Import { is_snapshot })
    }

    fn run_checkpoint_job(&mut self) -> TaskOutput {
        let Some(checkpoint) = self.checkpoint_jobs.pop_front().map(CheckpointJob::run) else {
            return TaskOutput::None;
        };
        let height = checkpoint.height();
        let validator = &mut self.components.validator;
        validator.handle_state_root(checkpoint.block_digest(), checkpoint.state_root());
        self.components.archiver.add_checkpoint(checkpoint);
        self.wake_task(Task::Checkpoint, !self.checkpoint_jobs.is_empty());
        self.wake_task(Task::Consensus, true);
        self.wake_task(Task::Archive, true);
        TaskOutput::Checkpoint(height)
    }
}
