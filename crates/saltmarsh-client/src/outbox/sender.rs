//! Combines groups of payments into batch jobs, and maintains the state that the jobs share.

use std::collections::VecDeque;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use saltmarsh_types::{BatchId, Height, MAX_TRANSFERS};
use tokio::sync::{RwLock, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::batch_job::BatchJob;
use super::follower::{FLUSH_PAYMENT_COUNT, Follower, SyncTarget};
use super::old_batches::OldBatches;
use super::pending::{Instruction, PendingSet};
use super::sequence::{Sequence, find_guard_start};
use super::{OutboxError, PAYMENTS_PER_BATCH};
use crate::{Client, ClientError, Participant};

/// Ten full blocks, which is below the backlog at which validators refuse a participant.
const MAX_PAYMENTS_IN_FLIGHT: usize = 40_000;
const MAX_BATCHES_IN_FLIGHT: usize = 400;
/// The longest time between two reads of the reference log, and between two writes of the record.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The time in which the acknowledgements of one block usually arrive.
const ACKNOWLEDGEMENT_SPREAD: Duration = Duration::from_millis(100);

/// The state that an outbox's tasks share.
pub(super) struct Sender {
    pub client: Client,
    pub participant: watch::Sender<Participant>,
    /// Held exclusively from the submission of a key rotation until `participant` has the new key.
    pub rotation_lock: RwLock<()>,
    /// After a rotation without a result, the chain has the key of one of these.
    pub candidate_signers: Mutex<Vec<Participant>>,
    pub follower: Follower,
    pub old_batches: OldBatches,
    pub pending: PendingSet,
    /// The latest error after which a job retries.
    pub last_failure: watch::Sender<Option<OutboxError>>,
    /// The height of the last batch that this outbox has executed.
    pub executed_height: watch::Sender<Height>,
    pub batch_recorder: Mutex<Option<Arc<BatchRecorder>>>,
    /// Whether a task has panicked, which can leave the history in memory inconsistent.
    pub has_panicked: watch::Sender<bool>,
}

type BatchRecorder = dyn Fn(BatchId) -> Result<(), OutboxError> + Send + Sync;

/// The groups that have no job yet.
struct Backlog {
    groups: VecDeque<Vec<Instruction>>,
    receiver: mpsc::UnboundedReceiver<Vec<Instruction>>,
}

impl Backlog {
    fn receive_groups(&mut self) -> &mut VecDeque<Vec<Instruction>> {
        self.groups
            .extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
        &mut self.groups
    }

    /// Takes the first group, and the later ones that fit its batch. Only guarded batches have a tag.
    fn take_instructions(&mut self, max_count: usize, has_guards: bool) -> Vec<Instruction> {
        let (mut instructions, mut skipped_groups) = (Vec::new(), Vec::new());
        let groups = self.receive_groups();
        let batch_tag = groups[0][0].batch_tag;
        while let Some(group) =
            groups.pop_front_if(|group| instructions.len() + group.len() <= max_count)
        {
            match has_guards && group[0].batch_tag != batch_tag {
                true => skipped_groups.push(group),
                false => instructions.extend(group),
            }
        }
        for group in skipped_groups.into_iter().rev() {
            groups.push_front(group);
        }
        instructions
    }
}

impl Sender {
    /// Runs `task` until any task panics. That closes the outbox, and its payments stay in the queue.
    pub fn supervise_task<F: Future<Output = ()>>(
        self: &Arc<Self>,
        task: F,
    ) -> impl Future<Output = ()> + use<F> {
        let (sender, task) = (self.clone(), Box::pin(task));
        async move {
            let mut panics = sender.has_panicked.subscribe();
            tokio::select! {
                biased;
                _ = panics.wait_for(|&has_panicked| has_panicked) => return,
                result = AssertUnwindSafe(task).catch_unwind() => if result.is_ok() {
                    return;
                },
            }
            sender.has_panicked.send_replace(true);
            sender.pending.reject_waiters();
        }
    }

    /// Dropping the future cancels all batches.
    pub async fn dispatch_groups(
        self: Arc<Self>,
        receiver: mpsc::UnboundedReceiver<Vec<Instruction>>,
    ) {
        let capacity = Arc::new(Semaphore::new(MAX_PAYMENTS_IN_FLIGHT));
        let (mut tasks, mut sequence) = (JoinSet::new(), Sequence::default());
        let mut backlog = Backlog {
            groups: VecDeque::new(),
            receiver,
        };
        loop {
            if backlog.groups.is_empty() {
                let Some(group) = backlog.receiver.recv().await else {
                    return;
                };
                backlog.groups.push_back(group);
            }
            let has_guards = find_guard_start(&self.client).is_some();
            let max_count = if has_guards {
                PAYMENTS_PER_BATCH
            } else {
                MAX_TRANSFERS
            };
            // Waiting for capacity first lets the batches grow under load.
            let permits = capacity.clone().acquire_many_owned(max_count as u32);
            let Ok(mut permits) = self.wait_for_jobs(permits, &mut backlog).await else {
                return;
            };
            let instructions = backlog.take_instructions(max_count, has_guards);
            let batch_tag = instructions[0].batch_tag;
            let weight = instructions
                .len()
                .max(MAX_PAYMENTS_IN_FLIGHT / MAX_BATCHES_IN_FLIGHT);
            drop(permits.split(max_count - weight));
            let job = BatchJob::new(self.clone(), instructions, batch_tag);
            if has_guards {
                tasks.spawn(self.supervise_task(async move {
                    job.finish_payments(&mut Sequence::default()).await;
                    drop(permits);
                }));
            } else {
                self.wait_for_jobs(job.finish_payments(&mut sequence), &mut backlog)
                    .await;
            }
            while tasks.try_join_next().is_some() {}
        }
    }

    /// Awaits `progress`, which depends on running jobs, and reports their failures to `backlog`.
    async fn wait_for_jobs<T>(
        &self,
        progress: impl Future<Output = T>,
        backlog: &mut Backlog,
    ) -> T {
        let (mut progress, mut failures) = (pin!(progress), self.last_failure.subscribe());
        loop {
            let next_failure = async {
                let _ = failures.changed().await;
                // Hundreds of jobs can fail in each second.
                sleep(ACKNOWLEDGEMENT_SPREAD).await;
                failures.borrow_and_update().clone()
            };
            tokio::select! {
                biased;
                value = &mut progress => return value,
                Some(error) = next_failure => for group in backlog.receive_groups() {
                    self.pending.report_failure(group, &error);
                },
            }
        }
    }

    /// Changes to the candidate whose key the chain has. The others remain, in case that answer is false.
    pub async fn select_signer(&self) -> Result<(), ClientError> {
        if self.candidate_signers.lock().is_empty() {
            return Ok(());
        }
        let id = self.participant.borrow().id();
        let ledger_key = self.client.get_participant(id).await?.public_key;
        let candidates = self.candidate_signers.lock();
        let has_key = |signer: &&Participant| *signer.public_key() == ledger_key;
        let is_current = has_key(&&*self.participant.borrow());
        if let Some(signer) = candidates.iter().find(has_key).filter(|_| !is_current) {
            self.participant.send_replace(signer.clone());
        }
        Ok(())
    }

    /// Keeps the guards within the chain's window, and saves the history.
    pub async fn maintain_history(self: Arc<Self>) {
        // A payment that depends on a failing step repeats it, and reports the error.
        let follow_chain = async {
            let mut executions = self.executed_height.subscribe();
            loop {
                let _ = timeout(MAINTENANCE_INTERVAL, executions.changed()).await;
                let target = SyncTarget::Latest(ACKNOWLEDGEMENT_SPREAD);
                let _ = tokio::join!(
                    self.follower.synchronize_history(target),
                    sleep(ACKNOWLEDGEMENT_SPREAD)
                );
            }
        };
        let save_history = async {
            let mut deadline = Instant::now() + MAINTENANCE_INTERVAL;
            let mut executions = self.executed_height.subscribe();
            loop {
                let _ = timeout_at(deadline, executions.changed()).await;
                let mut min_count = FLUSH_PAYMENT_COUNT;
                if Instant::now() >= deadline {
                    (min_count, deadline) = (0, Instant::now() + MAINTENANCE_INTERVAL);
                }
                let _ = tokio::join!(
                    self.follower.flush_payments(min_count),
                    sleep(ACKNOWLEDGEMENT_SPREAD)
                );
            }
        };
        let prove_anchors = async {
            loop {
                sleep(MAINTENANCE_INTERVAL).await;
                let _ = self
                    .follower
                    .find_proven_payments(Vec::new(), MAINTENANCE_INTERVAL)
                    .await;
            }
        };
        tokio::join!(follow_chain, save_history, prove_anchors);
    }
}
