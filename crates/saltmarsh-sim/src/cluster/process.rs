//! One validator process: the engine's components, joined as the node's threads join them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_engine::sync::{Import, SyncPhase, Synchronizer};
use saltmarsh_engine::{Archiver, Destination, Engine, EngineError, Now, Services, Validator};
use saltmarsh_ledger::{Admission, CheckpointJob, ForwardMessage, Forwarder, SubmitError};
use saltmarsh_types::{Batch, Decode, Encode};
use strum::EnumCount;

use super::event::{Event, Input};
use super::{Cluster, NodeIndex};
use crate::coverage::CodePath;
use crate::trace::trace;
use crate::{Lane, Payload};

type Result<T = (), E = EngineError> = std::result::Result<T, E>;

#[derive(Debug, Clone, Copy, EnumCount)]
pub(super) enum Component {
    Consensus,
    Sync,
    Archive,
    Checkpoint,
    Import,
}

#[derive(Default)]
struct Timer {
    due_at: Option<Duration>,
    /// The times of this timer's events in the queue, in descending order.
    queued_times: Vec<Duration>,
}

pub(super) struct Process {
    pub id: u64,
    pub node: NodeIndex,
    pub validator: Validator,
    pub synchronizer: Synchronizer,
    pub services: Arc<Services>,
    /// The inputs that arrived during the current pause.
    pub deferred_inputs: Option<Vec<Input>>,
    archiver: Archiver,
    forwarder: Forwarder,
    started_at: Duration,
    timers: [Timer; Component::COUNT],
    connected_peers: BTreeSet<NodeIndex>,
    checkpoint_jobs: VecDeque<CheckpointJob>,
    imports: VecDeque<Import>,
}

impl Cluster {
    pub(super) fn spawn_process(
        &mut self,
        node: NodeIndex,
        engine: Engine,
        synchronizer: Synchronizer,
    ) {
        let mut process = Box::new(Process {
            id: self.allocate_id(),
            node,
            validator: engine.validator,
            synchronizer,
            services: engine.services,
            deferred_inputs: None,
            archiver: engine.archiver,
            forwarder: Forwarder::new(self.get_id(node)),
            started_at: self.time,
            timers: Default::default(),
            connected_peers: BTreeSet::new(),
            checkpoint_jobs: VecDeque::new(),
            imports: VecDeque::new(),
        });
        for component in [Component::Consensus, Component::Sync, Component::Archive] {
            self.wake_component(&mut process, component);
        }
        self.nodes[node].process = Some(process);
    }

    /// Submits `batch` as a client does. Returns `None` unless `node` serves clients.
    pub fn submit_batch(
        &mut self,
        node: NodeIndex,
        batch: &Batch,
    ) -> Option<Result<Admission, SubmitError>> {
        self.get_served_height(node)
            .filter(|_| !self.is_paused(node))?;
        let result = self
            .get_services(node)?
            .mempool
            .submit_batch(batch, self.get_unix_ms(node));
        trace!(
            self,
            "node {node} is given batch {}: {result:?}",
            batch.key().id
        );
        self.run_process(node, |cluster, process| {
            cluster.handle_mempool_change(process);
            Ok(())
        });
        Some(result)
    }

    /// Calls `action` if `node` is running, and ends the process if it fails.
    pub(super) fn run_process(
        &mut self,
        node: NodeIndex,
        action: impl FnOnce(&mut Self, &mut Process) -> Result,
    ) {
        let Some(mut process) = self.nodes[node].process.take() else {
            return;
        };
        let result = action(self, &mut process);
        if result.is_err() {
            // Other threads can read what the failed call has published.
            self.checker.check_state(node, &process.services);
        }
        self.nodes[node].process = Some(process);
        self.handle_result(node, result);
    }

    pub(super) fn handle_input(&mut self, node: NodeIndex, process_id: u64, input: Input) {
        match &mut self.nodes[node].process {
            Some(process) if process.id == process_id => match &mut process.deferred_inputs {
                Some(inputs) => inputs.push(input),
                None => {
                    self.run_process(node, |cluster, process| cluster.apply_input(process, input))
                }
            },
            _ => {}
        }
    }

    fn read_clocks(&self, process: &Process) -> Now {
        Now {
            monotonic: self.time - process.started_at,
            unix_ms: self.get_unix_ms(process.node),
        }
    }

    fn apply_input(&mut self, process: &mut Process, input: Input) -> Result {
        let node = process.node;
        match input {
            Input::Connected(peer) => {
                self.report_disconnection(process, peer);
                trace!(self, "node {node} is connected to node {peer}");
                process.connected_peers.insert(peer);
                process.validator.handle_connected(self.get_id(peer));
                process.forwarder.handle_reconnect(self.get_id(peer));
                self.wake_component(process, Component::Consensus);
            }
            Input::Disconnected {
                peer,
                connection_id,
            } => {
                if self.network.get_connection_id(node, peer) <= Some(connection_id) {
                    self.report_disconnection(process, peer);
                }
            }
            Input::Message {
                sender,
                connection_id,
                payload,
            } => {
                if self.network.get_connection_id(sender, node) == Some(connection_id) {
                    self.receive_payload(process, sender, &payload)?;
                }
            }
            Input::Timer(component) => {
                let timer = &mut process.timers[component as usize];
                timer.queued_times.pop();
                match timer.due_at.take() {
                    Some(due_at) if due_at > self.time => {
                        self.set_timer(process, component, due_at)
                    }
                    Some(_) => self.run_component(process, component)?,
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn report_disconnection(&mut self, process: &mut Process, peer: NodeIndex) {
        if process.connected_peers.remove(&peer) {
            trace!(
                self,
                "node {} is disconnected from node {peer}", process.node
            );
            let (now, id) = (self.read_clocks(process), self.get_id(peer));
            process.validator.handle_disconnected(id);
            process.synchronizer.handle_disconnected(now, id);
            self.wake_component(process, Component::Consensus);
            self.wake_component(process, Component::Sync);
        }
    }

    pub(super) fn receive_payload(
        &mut self,
        process: &mut Process,
        sender: NodeIndex,
        payload: &Payload,
    ) -> Result {
        trace!(
            self,
            "node {} receives from node {sender}: {payload}", process.node
        );
        let (now, id, bytes) = (
            self.read_clocks(process),
            self.get_id(sender),
            payload.bytes.clone(),
        );
        match payload.lane {
            Lane::Consensus => {
                self.checker.record_recovery_answer(
                    process.node,
                    sender,
                    payload,
                    &process.validator,
                );
                process.validator.handle_message(now, id, bytes);
                self.wake_component(process, Component::Consensus);
            }
            Lane::Sync => {
                process.synchronizer.handle_message(now, id, bytes)?;
                self.wake_component(process, Component::Sync);
            }
            Lane::Batch => {
                if let Ok(message) = ForwardMessage::from_bytes(bytes) {
                    process
                        .services
                        .mempool
                        .receive_forwarded(id, &message, now.unix_ms);
                    self.handle_mempool_change(process);
                }
            }
        }
        Ok(())
    }

    fn handle_mempool_change(&mut self, process: &mut Process) {
        self.forward_batches(process);
        self.wake_component(process, Component::Consensus);
    }

    fn forward_batches(&mut self, process: &mut Process) {
        while let Some((peer, message)) = process.forwarder.poll_message(&process.services.mempool)
        {
            let payload = Payload::from_bytes(Lane::Batch, message.to_bytes());
            self.emit_payload(process.node, Destination::Peer(peer), payload);
        }
    }

    /// Runs `component` after its configured delay.
    fn wake_component(&mut self, process: &mut Process, component: Component) {
        let time = match component {
            Component::Checkpoint => self.draw_time(|config| &config.checkpoint_delay),
            Component::Import => self.draw_time(|config| &config.import_delay),
            _ => self.draw_time(|config| &config.step_delay),
        };
        self.set_timer(process, component, time);
    }

    /// Runs `component` at `time` at the latest.
    fn set_timer(&mut self, process: &mut Process, component: Component, time: Duration) {
        let timer = &mut process.timers[component as usize];
        let due_at = timer.due_at.unwrap_or(time).min(time).max(self.time);
        timer.due_at = Some(due_at);
        if due_at < timer.queued_times.last().copied().unwrap_or(Duration::MAX) {
            timer.queued_times.push(due_at);
            let (node, process_id, input) = (process.node, process.id, Input::Timer(component));
            self.queue.push_event(
                due_at,
                Event::Input {
                    node,
                    process_id,
                    input,
                },
            );
        }
    }

    fn run_component(&mut self, process: &mut Process, component: Component) -> Result {
        let now = self.read_clocks(process);
        self.checker
            .record_step(self.time, process.node, now.unix_ms);
        let deadline = match component {
            Component::Consensus => self.step_validator(process, now)?,
            Component::Sync => self.step_synchronizer(process, now)?,
            Component::Archive => process.archiver.step(now)?,
            Component::Import => return self.apply_import(process, now),
            Component::Checkpoint => {
                self.run_checkpoint_job(process);
                return Ok(());
            }
        };
        self.set_timer(
            process,
            component,
            process.started_at.saturating_add(deadline),
        );
        Ok(())
    }

    fn step_validator(&mut self, process: &mut Process, now: Now) -> Result<Duration> {
        let node = process.node;
        let output = process.validator.step(now)?;
        for block in &output.finalized {
            let header = &block.header;
            trace!(
                self,
                "node {node} finalizes {:.6} height={} view={}/{}",
                block.digest,
                header.height,
                header.epoch,
                header.view
            );
        }
        self.checker
            .check_step(node, &process.validator, &process.services, &output);
        for (destination, message) in output.messages {
            self.emit_payload(node, destination, Payload::from_message(message));
        }
        for (peer, suspension) in output.suspensions {
            self.checker
                .record_path(node, CodePath::ConsensusSuspension);
            self.suspend_peer(node, peer, suspension.duration);
        }
        for job in output.checkpoint_jobs {
            process.checkpoint_jobs.push_back(job);
            self.wake_component(process, Component::Checkpoint);
        }
        if let Some(targets) = &output.forward_targets {
            process.forwarder.set_targets(targets);
        }
        if output.forward_targets.is_some() || !output.finalized.is_empty() {
            self.forward_batches(process);
        }
        Ok(process.validator.get_deadline())
    }

    fn step_synchronizer(&mut self, process: &mut Process, now: Now) -> Result<Duration> {
        let node = process.node;
        let output = process.synchronizer.step(now)?;
        if !output.messages.is_empty()
            && process.synchronizer.get_progress().phase == SyncPhase::Backfill
        {
            self.checker.record_path(node, CodePath::Backfill);
        }
        for (peer, message) in output.messages {
            let payload = Payload::from_bytes(Lane::Sync, message.to_bytes());
            self.emit_payload(node, Destination::Peer(peer), payload);
        }
        for (peer, duration) in output.suspensions {
            self.checker.record_path(node, CodePath::SyncSuspension);
            self.suspend_peer(node, peer, duration);
        }
        for import in output.imports {
            process.imports.push_back(import);
            self.wake_component(process, Component::Import);
        }
        Ok(output.deadline)
    }

    fn apply_import(&mut self, process: &mut Process, now: Now) -> Result {
        let Some(import) = process.imports.pop_front() else {
            return Ok(());
        };
        let path = if import.is_snapshot() {
            CodePath::SnapshotImport
        } else {
            CodePath::BlockImport
        };
        trace!(self, "node {} applies a {path:?}", process.node);
        self.checker.record_path(process.node, path);
        process.validator.apply_import(now, import)?;
        self.checker.check_state(process.node, &process.services);
        self.wake_component(process, Component::Import);
        self.set_timer(process, Component::Consensus, self.time);
        Ok(())
    }

    fn run_checkpoint_job(&mut self, process: &mut Process) {
        let Some(checkpoint) = process.checkpoint_jobs.pop_front().map(CheckpointJob::run) else {
            return;
        };
        trace!(
            self,
            "node {} computes checkpoint {}",
            process.node,
            checkpoint.height()
        );
        process
            .validator
            .handle_state_root(checkpoint.block_digest(), checkpoint.state_root());
        process.archiver.add_checkpoint(checkpoint);
        self.wake_component(process, Component::Checkpoint);
        self.wake_component(process, Component::Consensus);
    }
}
