//! Groups payments into batches, and sends each batch until its payments have results.
//!
//! Every attempt looks its references up and signs anew. That is safe while an earlier attempt can
//! still execute, because the chain lets only one of them use a reference.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_types::{
    BatchContent, BatchId, BatchKey, Guard, Height, MAX_TRANSFERS, Outcome, ProtocolVersion,
};
use tokio::sync::{RwLock, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::follower::{FLUSH_PAYMENT_COUNT, Follower, SyncTarget};
use super::pending::{Instruction, PendingSet};
use super::sequence::{Sequence, find_guard_start};
use super::{OutboxError, PAYMENTS_PER_BATCH, PaymentReceipt, run_blocking};
use crate::{Client, Participant, SubmitError, TransferReceipt};

/// Ten full blocks, which is below the backlog at which validators refuse a participant.
const MAX_PAYMENTS_IN_FLIGHT: usize = 40_000;
const MAX_BATCHES_IN_FLIGHT: usize = 400;
/// The pause of a durable outbox after a failed attempt.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A repair reads from an honest validator, unless the client has too few endpoints.
const MAX_REPAIRS: usize = 3;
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
    pub follower: Follower,
    pub pending: PendingSet,
    /// The height of the last batch that this outbox has executed.
    pub executed_height: watch::Sender<Height>,
    pub batch_recorder: parking_lot::Mutex<Option<Arc<BatchRecorder>>>,
}

type BatchRecorder = dyn Fn(BatchId) -> Result<(), OutboxError> + Send + Sync;

impl Sender {
    /// Dropping the future cancels all batches.
    pub async fn dispatch_groups(
        self: Arc<Self>,
        mut groups: mpsc::UnboundedReceiver<Vec<Instruction>>,
    ) {
        let capacity = Arc::new(Semaphore::new(MAX_PAYMENTS_IN_FLIGHT));
        let (mut tasks, mut sequence) = (JoinSet::new(), Sequence::default());
        let mut next_group = groups.recv().await;
        while let Some(mut instructions) = next_group.take() {
            let has_guards = find_guard_start(&self.client).is_some();
            let max_count = if has_guards {
                PAYMENTS_PER_BATCH
            } else {
                MAX_TRANSFERS
            };
            // Waiting for capacity first lets the batches grow under load.
            let Ok(mut permits) = capacity.clone().acquire_many_owned(max_count as u32).await
            else {
                return;
            };
            while instructions.len() < max_count
                && let Ok(group) = groups.try_recv()
            {
                if instructions.len() + group.len() > max_count {
                    next_group = Some(group);
                    break;
                }
                instructions.extend(group);
            }
            let weight = instructions
                .len()
                .max(MAX_PAYMENTS_IN_FLIGHT / MAX_BATCHES_IN_FLIGHT);
            drop(permits.split(max_count - weight));
            let job = BatchJob {
                sender: self.clone(),
                instructions,
                unresolved_keys: Vec::new(),
                unresolved_error: None,
                repair_count: 0,
            };
            if has_guards {
                tasks.spawn(async move {
                    job.finish_payments(&mut Sequence::default()).await;
                    drop(permits);
                });
            } else {
                job.finish_payments(&mut sequence).await;
            }
            while tasks.try_join_next().is_some() {}
            if next_group.is_none() {
                next_group = groups.recv().await;
            }
        }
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
        tokio::join!(follow_chain, save_history);
    }
}

struct BatchJob {
    sender: Arc<Sender>,
    /// The payments that have no result yet.
    instructions: Vec<Instruction>,
    /// The batches of this job that may have executed without an acknowledgement.
    unresolved_keys: Vec<BatchKey>,
    /// The error of the last of those batches that had one.
    unresolved_error: Option<SubmitError>,
    repair_count: usize,
}

impl BatchJob {
    async fn finish_payments(mut self, sequence: &mut Sequence) {
        while !self.instructions.is_empty() {
            let error = match (
                self.run_attempt(sequence).await,
                self.unresolved_keys.last(),
            ) {
                (Ok(()), _) => continue,
                (
                    Err(OutboxError::Submit(
                        SubmitError::NotSent(cause) | SubmitError::Refused { cause, .. },
                    )),
                    Some(&key),
                ) => SubmitError::Unresolved { key, cause }.into(),
                (Err(OutboxError::Submit(cause @ SubmitError::Signer(_))), Some(&key)) => {
                    OutboxError::UnsignedRetry {
                        key,
                        cause: cause.into(),
                    }
                }
                // No other error may suggest that nothing was paid.
                (Err(error), _) => self.unresolved_error.clone().map_or(error, Into::into),
            };
            let pending = &self.sender.pending;
            self.instructions.retain(|instruction| {
                let is_refused =
                    error == OutboxError::HistoryPruned && instruction.start_height.is_none();
                let is_retained = pending.is_durable() && !is_refused;
                match is_retained {
                    true => pending.report_failure(instruction.payment.reference, &error),
                    false => {
                        pending.finish_payment(instruction.payment.reference, Err(error.clone()))
                    }
                }
                is_retained
            });
            if !self.instructions.is_empty() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Finishes the payments that the history has, and returns the guard of the others. Returns
    /// `None` if none remains, or if the history first had to catch up with `min_height`.
    async fn check_references(
        &mut self,
        mut min_height: Height,
    ) -> Result<Option<Guard>, OutboxError> {
        let Sender {
            client,
            follower,
            pending,
            ..
        } = &*self.sender;
        let references = self.instructions.iter().map(|item| item.payment.reference);
        let lookup = follower.find_payments(references.collect()).await?;
        let mut results = lookup.results.iter();
        self.instructions.retain(
            |&Instruction {
                 payment,
                 start_height,
                 ..
             }| {
                let Some(&Some(found)) = results.next() else {
                    return true;
                };
                let is_settled = found.receipt.outcome.is_settled();
                let result = if found.payment == payment
                    && (is_settled || start_height.is_some_and(|height| found.height() > height))
                {
                    let is_repeated = !self.unresolved_keys.contains(&found.receipt.batch_key);
                    Ok(PaymentReceipt {
                        is_repeated,
                        ..found
                    })
                } else if is_settled {
                    Err(OutboxError::Conflict {
                        existing: found.payment,
                        receipt: Some(found.receipt),
                    })
                } else {
                    // The chain permits another attempt only if the guard covers the rejection.
                    min_height = min_height.max(found.height());
                    return true;
                };
                pending.finish_payment(payment.reference, result);
                false
            },
        );
        if self.instructions.is_empty() {
            return Ok(None);
        }
        if !follower.is_sufficient(&lookup, min_height) {
            client.raise_min_height(min_height);
            follower
                .synchronize_history(SyncTarget::Height(min_height))
                .await?;
            return Ok(None);
        }
        // `accept_pruned_history` does not cover blocks that can have a payment's own batch.
        let is_unresolved = !self.unresolved_keys.is_empty();
        let is_before_gap = |item: &mut Instruction| {
            (item.is_resumed || is_unresolved) && item.start_height < Some(lookup.gap_end)
        };
        for instruction in self.instructions.extract_if(.., is_before_gap) {
            let error = self.unresolved_error.clone();
            let error = error.map_or(OutboxError::HistoryPruned, Into::into);
            pending.finish_payment(instruction.payment.reference, Err(error));
        }
        Ok(Some(lookup.guard).filter(|_| !self.instructions.is_empty()))
    }

    async fn run_attempt(&mut self, sequence: &mut Sequence) -> Result<(), OutboxError> {
        let sender = self.sender.clone();
        let (client, signer) = (&sender.client, sender.participant.borrow().id());
        let guard_start = find_guard_start(client);
        let Some(guard) = self
            .check_references(guard_start.unwrap_or_default())
            .await?
        else {
            return Ok(());
        };
        // This also keeps the latest block, which determines the period, recent.
        let random_id = client.generate_batch_id().await?;
        if guard_start.is_some() {
            let key = BatchKey {
                id: random_id,
                participant: signer,
            };
            return match self.submit_batch(key, guard.height, Some(guard)).await? {
                Some(execution) => self.record_execution(key, Some(guard), &execution).await,
                None => Ok(()),
            };
        }
        let Some(id) = sequence
            .select_id(&client.unpin_validator(), signer)
            .await?
        else {
            return Ok(());
        };
        let Some(checked) = self.check_references(sequence.min_height).await? else {
            return Ok(());
        };
        let key = BatchKey {
            id,
            participant: signer,
        };
        // After the upgrade, the history relies on counts, which only a guard confirms.
        let upgrade = client.shared.finality.find_upgrade(ProtocolVersion::V3);
        let guard = upgrade.map(|_| checked);
        match self.submit_batch(key, checked.height, guard).await {
            Ok(Some(execution)) if execution.height > checked.height => {
                sequence.record_execution(execution.height, true);
                self.record_execution(key, guard, &execution).await
            }
            Ok(Some(execution))
            | Err(OutboxError::Submit(SubmitError::Conflict { execution, .. })) => {
                sequence.record_execution(execution.height, false);
                Ok(())
            }
            result => result.map(drop),
        }
    }

    /// Signs and submits the payments, which the history lacks up to `checked_height`. Returns
    /// `None` if they must be signed again.
    async fn submit_batch(
        &mut self,
        key: BatchKey,
        checked_height: Height,
        guard: Option<Guard>,
    ) -> Result<Option<Execution>, OutboxError> {
        let sender = &self.sender;
        let start_height = checked_height.max(sender.client.min_height());
        let transfers = Vec::from_iter(self.instructions.iter_mut().map(|instruction| {
            instruction.start_height.get_or_insert(start_height);
            instruction.payment.into()
        }));
        let content = match guard {
            Some(guard) => BatchContent::GuardedTransfers { guard, transfers },
            None => BatchContent::Transfers(transfers),
        };
        let mut key_changes = sender.participant.subscribe();
        let participant = key_changes.borrow_and_update().clone();
        let batch = participant.sign_in_background(key.id, content).await?;
        let batch_recorder = sender.batch_recorder.lock().clone();
        if let Some(record_batch) = batch_recorder {
            run_blocking(move || record_batch(key.id)).await?;
        }
        let result = tokio::select! {
            result = sender.client.submit_batch(&batch) => result,
            _ = key_changes.changed() => {
                self.unresolved_keys.push(key);
                return Ok(None);
            }
        };
        match result {
            Err(SubmitError::Expired(_)) => return Ok(None),
            Err(SubmitError::Unresolved { ref cause, .. }) => {
                self.unresolved_keys.push(key);
                self.unresolved_error = result.clone().err();
                // The batch's status is pruned, but an attempt under a later ID does not need it.
                if cause.code() == Some(ErrorCode::HistoryPruned)
                    && wait_for_expiry(&sender.client, key).await?
                {
                    return Ok(None);
                }
            }
            Err(SubmitError::Refused { .. }) => {
                drop(sender.rotation_lock.read().await);
                if key_changes.has_changed().unwrap_or(false) {
                    return Ok(None);
                }
            }
            _ => {}
        }
        Ok(Some(result?))
    }

    /// Finishes the payments that passed the guard rules, and prepares the next attempt of the others.
    async fn record_execution(
        &mut self,
        key: BatchKey,
        guard: Option<Guard>,
        execution: &Execution,
    ) -> Result<(), OutboxError> {
        let Sender {
            follower,
            pending,
            executed_height,
            ..
        } = &*self.sender;
        let results = self
            .instructions
            .iter()
            .enumerate()
            .map(|(index, instruction)| PaymentReceipt {
                payment: instruction.payment,
                receipt: TransferReceipt::new(key, execution, index),
                is_repeated: false,
            });
        let results: Vec<_> = results
            .filter(|result| !result.receipt.outcome.is_guard_rejection())
            .collect();
        let (payments, accepted_guard) = (results.clone(), guard.filter(|_| !results.is_empty()));
        let insertion = follower.access_history(move |history, _| {
            history.add_payments(&payments, accepted_guard);
            Ok(())
        });
        // The callers do not wait for the history: the chain rejects a repetition that precedes it.
        let report_results = async {
            executed_height.send_modify(|height| *height = execution.height.max(*height));
            pending.finish_payments(
                results
                    .iter()
                    .map(|result| (result.payment.reference, Ok(*result))),
            );
        };
        tokio::join!(insertion, report_results).0?;
        let mut outcomes = execution.outcomes.iter();
        self.instructions.retain(|_| {
            outcomes
                .next()
                .is_some_and(|outcome| outcome.is_guard_rejection())
        });
        let target = match guard.filter(|_| execution.outcomes[0] == Outcome::GuardMismatch) {
            Some(_) if self.repair_count >= MAX_REPAIRS => {
                self.repair_count = 0;
                return Err(OutboxError::IncompleteFeed);
            }
            Some(guard) => {
                self.repair_count += 1;
                SyncTarget::Repair(guard)
            }
            None if self.instructions.is_empty() => return Ok(()),
            None => SyncTarget::Height(execution.height),
        };
        follower.synchronize_history(target).await
    }
}

/// Returns whether `key` expired within the submission timeout.
async fn wait_for_expiry(client: &Client, key: BatchKey) -> Result<bool, OutboxError> {
    let validity = client.genesis().parameters().get_validity_range(&key.id);
    let started_at = Instant::now();
    while started_at.elapsed() < client.shared.options.submit_timeout {
        client.unpin_validator().get_finalized_height().await?;
        if client.get_certified_time_ms().await? > *validity.end() {
            return Ok(true);
        }
        sleep(RETRY_DELAY).await;
    }
    Ok(false)
}
