//! Submits each batch at its time, with the SDK's default retries, and records its result.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use saltmarsh_client::{ClientOptions, SubmitError, SubmitOptions};
use saltmarsh_types::{Batch, ValidatorId};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio_util::task::TaskTracker;

use super::{INTERRUPT_POLL_INTERVAL, Session, classify_error};
use crate::clock::{MILLISECOND, Microseconds};
use crate::history::{BatchResult, Execution, OutcomeRuns, Record, Submission};
use crate::interrupt::check_interrupt;
use crate::traffic::BatchPlan;

/// Each shard gets the batches of this period at once.
const CHUNK_DURATION: Microseconds = 20 * MILLISECOND;
/// It gets them this long in advance, so that a delay of the distributing thread delays no batch.
const CHUNK_LEAD_TIME: Microseconds = 500 * MILLISECOND;
/// Reads and proof requests select among at most this many batches, which bounds the use of their lock.
const MAX_READ_TARGETS: usize = 1 << 16;

type Chunk = Vec<(BatchPlan, Batch)>;

impl From<saltmarsh_api::Execution> for BatchResult {
    fn from(execution: saltmarsh_api::Execution) -> Self {
        Self::Final(Execution {
            height: execution.height.0,
            outcomes: OutcomeRuns::new(&execution.outcomes),
        })
    }
}

impl Session {
    /// Passes `batches`, which are in order of time, to the shards of their participants.
    pub(super) fn distribute_batches(
        self: &Arc<Self>,
        batches: impl Iterator<Item = (BatchPlan, Batch)>,
    ) -> Result<()> {
        let start_shard = |runtime| {
            let (sender, receiver) = unbounded_channel();
            self.tasks
                .spawn_on(self.clone().run_shard(receiver), runtime);
            (sender, Chunk::new())
        };
        let mut shards = Vec::from_iter(self.clients.shards.iter().map(start_shard));
        let mut end_us = 0;
        for (plan, batch) in batches {
            if plan.scheduled_us >= end_us {
                for (sender, chunk) in shards.iter_mut().filter(|(_, chunk)| !chunk.is_empty()) {
                    sender.send(std::mem::take(chunk))?;
                }
                end_us = plan.scheduled_us + CHUNK_DURATION;
                loop {
                    check_interrupt()?;
                    match self.clock.get_duration_until(end_us - CHUNK_LEAD_TIME) {
                        Duration::ZERO => break,
                        delay => std::thread::sleep(delay.min(INTERRUPT_POLL_INTERVAL)),
                    }
                }
            }
            let shard = self.clients.get_submitter(batch.key().participant).shard;
            shards[shard].1.push((plan, batch));
        }
        shards
            .into_iter()
            .try_for_each(|(sender, chunk)| Ok(sender.send(chunk)?))
    }

    async fn run_shard(self: Arc<Self>, mut chunks: UnboundedReceiver<Chunk>) {
        // Its tasks share no reference count with those of other shards.
        let (session, tasks) = (Arc::new(self), TaskTracker::new());
        while let Some(chunk) = chunks.recv().await {
            for (plan, batch) in chunk {
                let delay = session.clock.get_duration_until(plan.scheduled_us);
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                let destinations = [Some(plan.ingress), plan.duplicate_ingress];
                for (validator, is_duplicate) in
                    destinations.into_iter().flatten().zip([false, true])
                {
                    let (session, batch) = (session.clone(), batch.clone());
                    tasks.spawn(async move {
                        session
                            .submit_batch(plan, batch, validator, is_duplicate)
                            .await;
                    });
                }
            }
        }
        tasks.close();
        tasks.wait().await;
    }

    async fn submit_batch(
        &self,
        plan: BatchPlan,
        batch: Batch,
        first_validator: usize,
        is_duplicate: bool,
    ) {
        let delay_us = self.clock.get_time_us() - plan.scheduled_us;
        let target_interval = self.signer.plans.len().div_ceil(MAX_READ_TARGETS);
        let is_read_target = plan.sequence.is_multiple_of(target_interval as u64);
        if is_read_target {
            self.read_targets.lock().add_submitted_batch(batch.key());
        }
        let remaining_time = self
            .clock
            .get_duration_until(self.workload.get_drain_deadline_us());
        let options = SubmitOptions {
            first_validator: (is_duplicate || !self.workload.traffic.sdk_selects_ingress)
                .then_some(ValidatorId(first_validator as u32)),
            timeout: Some(remaining_time.min(ClientOptions::default().submit_timeout)),
        };
        let client = &self.clients.get_submitter(batch.key().participant).client;
        let result = client.submit_batch_with(&batch, options).await;
        let latency_us = self.clock.get_time_us() - plan.scheduled_us;
        let attempts = &self.clients.attempts;
        let attempt_count = attempts.take_attempt_count(plan.sequence);
        let mut validator = None;
        if self.workload.traffic.resolve_holds
            && !is_duplicate
            && let Ok(execution) = &result
        {
            self.wait_for_holds(batch.key(), execution, plan.scheduled_us)
                .await;
        }
        let result = match result {
            Ok(execution) => {
                validator = attempts.find_acknowledging_validator(plan.sequence, execution.height);
                if self.max_height.load(Ordering::Relaxed) < execution.height.0 {
                    self.max_height
                        .fetch_max(execution.height.0, Ordering::Relaxed);
                }
                if is_read_target {
                    self.read_targets.lock().add_final_batch(&batch);
                }
                execution.into()
            }
            Err(SubmitError::Expired(_)) => BatchResult::Expired,
            Err(SubmitError::Conflict { .. }) => BatchResult::Conflict,
            Err(SubmitError::Refused { cause, .. }) => {
                BatchResult::Rejected(classify_error(&cause))
            }
            Err(_) => BatchResult::Unanswered,
        };
        self.recorder.append_record(Record::Submission(Submission {
            sequence: plan.sequence,
            is_duplicate,
            delay_us,
            latency_us,
            attempt_count,
            validator,
            result,
        }));
    }
}
