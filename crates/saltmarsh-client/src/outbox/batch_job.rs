//! Sends one group of payments until all have results.
//!
//! Every attempt looks its references up and signs anew. That is safe while an earlier attempt can
//! still execute, because the chain lets only one of them use a reference.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_types::{BatchContent, BatchKey, Guard, Height, Outcome, ProtocolVersion, Reference};
use tokio::time::{Instant, sleep};

use super::anchor::{Anchor, read_latest_height};
use super::follower::SyncTarget;
use super::old_batches::OldBatch;
use super::origin::{BatchTag, BlockClock, KnownBlocks};
use super::pending::Instruction;
use super::sender::Sender;
use super::sequence::{Sequence, find_guard_start};
use super::{OutboxError, PaymentReceipt, PaymentResult, run_blocking};
use crate::{Client, SubmitError, TransferReceipt};

/// The pause of a durable outbox after a failed attempt.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A repair reads from an honest validator, unless the client has too few endpoints.
const MAX_REPAIRS: usize = 3;
/// One outage can expire a batch and outdate the guard of the next. More have a lasting cause.
const MAX_OUTDATED_BATCHES: usize = 2;

pub(super) struct BatchJob {
    sender: Arc<Sender>,
    /// The payments that have no result yet.
    instructions: Vec<Instruction>,
    /// The batches of this job that may have executed without an acknowledgement.
    unresolved_keys: Vec<BatchKey>,
    /// The error of the last of those batches that had one.
    unresolved_error: Option<SubmitError>,
    /// The history up to this height had no result when the latest batch was signed.
    checked_height: Height,
    /// After this block time, no batch of an ended process can execute. Computed on demand.
    resumed_expiry_ms: Option<u64>,
    /// Whether the history has every block up to `resumed_expiry_ms`.
    have_resumed_batches_expired: bool,
    /// The latest block time during that wait, and when it was first read.
    polled_time: Option<(u64, Instant)>,
    repair_count: usize,
    batch_tag: BatchTag,
    /// Measured on demand.
    block_clock: Option<BlockClock>,
    /// Whether the chain has each anchor. They are proven on demand.
    checked_anchors: BTreeMap<Anchor, bool>,
    /// The batches since `started_at` that expired or had a stale guard.
    outdated_count: usize,
    started_at: Instant,
}

impl BatchJob {
    pub fn new(sender: Arc<Sender>, instructions: Vec<Instruction>, batch_tag: BatchTag) -> Self {
        Self {
            sender,
            instructions,
            unresolved_keys: Vec::new(),
            unresolved_error: None,
            checked_height: Height(0),
            resumed_expiry_ms: None,
            have_resumed_batches_expired: false,
            polled_time: None,
            repair_count: 0,
            batch_tag,
            block_clock: None,
            checked_anchors: BTreeMap::new(),
            outdated_count: 0,
            started_at: Instant::now(),
        }
    }

    pub async fn finish_payments(mut self, sequence: &mut Sequence) {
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
            let is_final = |instruction: &mut Instruction| {
                let is_refused = error == OutboxError::HistoryPruned
                    && instruction.known_blocks.is_none()
                    && !instruction.is_reported_pending;
                is_refused || !pending.is_durable()
            };
            for instruction in self.instructions.extract_if(.., is_final) {
                pending.finish_payment(instruction.payment.reference, Err(error.clone()));
            }
            if !self.instructions.is_empty() {
                pending.report_failure(&mut self.instructions, &error);
                self.sender.last_failure.send_replace(Some(error));
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns the result of `instruction` among `payments`, which are all those of its reference.
    async fn select_result(
        &mut self,
        instruction: Instruction,
        mut payments: Vec<PaymentReceipt>,
    ) -> Result<Option<PaymentResult>, OutboxError> {
        payments.sort_by_key(|found| found.receipt.cursor);
        let settled = payments
            .iter()
            .copied()
            .find(|found| found.receipt.outcome.is_settled());
        payments.retain(|found| found.payment == instruction.payment);
        let own = payments.iter().copied().find(|found| {
            let key = found.receipt.batch_key;
            instruction
                .known_blocks
                .is_some_and(|blocks| blocks.excludes_result(found))
                && (self.batch_tag.matches_id(key.id) || self.unresolved_keys.contains(&key))
        });
        let result = match settled
            .filter(|found| found.payment == instruction.payment)
            .or(own)
        {
            None if !payments.is_empty() => {
                match self.find_later_rejection(instruction, payments).await {
                    Err(OutboxError::UnorderedRejection { .. }) if settled.is_some() => None,
                    Err(error @ OutboxError::UnorderedRejection { .. }) => {
                        return Ok(Some(Err(error)));
                    }
                    result => result?,
                }
            }
            result => result,
        };
        Ok(match result {
            Some(found) => Some(Ok(PaymentReceipt {
                is_repeated: !self.unresolved_keys.contains(&found.receipt.batch_key),
                ..found
            })),
            None => settled.map(|found| {
                Err(OutboxError::Conflict {
                    existing: found.payment,
                    receipt: Some(found.receipt),
                })
            }),
        })
    }

    /// Returns the first of other hosts' `rejections` that follows the call of `instruction`. Its
    /// caller may have given up on this outbox, repeated the payment there, and got that result.
    async fn find_later_rejection(
        &mut self,
        instruction: Instruction,
        mut rejections: Vec<PaymentReceipt>,
    ) -> Result<Option<PaymentReceipt>, OutboxError> {
        // A batch that was signed in spite of a rejection can still pay.
        rejections.retain(|found| found.height() > self.checked_height);
        let (sender, reference) = (self.sender.clone(), instruction.payment.reference);
        let origin = sender.pending.get_origin(reference)?;
        let may_be_abandoned =
            instruction.is_resumed || instruction.is_reported_pending || !origin.is_recent();
        if rejections.is_empty() || !may_be_abandoned {
            return Ok(None);
        }
        let known_blocks = self.check_known_blocks(origin.known_blocks).await?;
        rejections.retain(|found| known_blocks.excludes_result(found));
        if rejections.is_empty() {
            return Ok(None);
        }
        let clock = match self.block_clock {
            Some(clock) => clock,
            None => *self
                .block_clock
                .insert(BlockClock::measure(&sender.client).await?),
        };
        // Another call can have joined during the measurement.
        let mut origin = sender.pending.get_origin(reference)?;
        origin.known_blocks = known_blocks;
        let is_renewed =
            !instruction.is_resumed && !instruction.is_reported_pending && origin.is_recent();
        match is_renewed {
            true => Ok(None),
            false => origin.find_later_rejection(&rejections, &clock),
        }
    }

    /// Returns `blocks` unless they may be of a reversed chain, and otherwise no block.
    async fn check_known_blocks(
        &mut self,
        blocks: KnownBlocks,
    ) -> Result<KnownBlocks, OutboxError> {
        let Some(anchor) = blocks.anchor else {
            return Ok(blocks);
        };
        if !self.checked_anchors.contains_key(&anchor) {
            let is_final = self.sender.follower.has_block(anchor).await?;
            self.checked_anchors.insert(anchor, is_final);
        }
        Ok(match self.checked_anchors[&anchor] {
            true => blocks,
            false => KnownBlocks::default(),
        })
    }

    /// Returns whether a block up to `gap_end` can have a batch of `instruction`, or of its repetition
    /// on another host. `accept_pruned_history` does not cover those.
    async fn may_precede_gap(
        &mut self,
        instruction: Instruction,
        gap_end: Height,
    ) -> Result<bool, OutboxError> {
        let known_blocks = self
            .sender
            .pending
            .get_origin(instruction.payment.reference)?
            .known_blocks;
        if instruction.is_resumed {
            return Ok(known_blocks.get_anchor_height() < gap_end
                || self
                    .check_known_blocks(known_blocks)
                    .await?
                    .get_anchor_height()
                    < gap_end);
        }
        let start_height = instruction.known_blocks.map(|blocks| blocks.height);
        // A client that had verified no block cannot tell a new gap from the accepted one.
        let is_new_gap =
            known_blocks.max_timestamp_ms > 0 && known_blocks.get_anchor_height() < gap_end;
        Ok(
            (!self.unresolved_keys.is_empty() && start_height < Some(gap_end))
                || (instruction.is_reported_pending && is_new_gap),
        )
    }

    /// Finishes the payments that the history has, and returns the guard of the others. Returns
    /// `None` if none remains, or if the history first had to catch up with `min_height`.
    async fn check_references(
        &mut self,
        mut min_height: Height,
    ) -> Result<Option<Guard>, OutboxError> {
        let sender = self.sender.clone();
        let Sender {
            client,
            follower,
            pending,
            ..
        } = &*sender;
        let references = self.instructions.iter().map(|item| item.payment.reference);
        let mut lookup = follower.find_payments(references.collect()).await?;
        let mut results = Vec::with_capacity(self.instructions.len());
        let (had_block_clock, mut last_rejections) = (self.block_clock.is_some(), HashMap::new());
        for (index, payments) in std::mem::take(&mut lookup.results).into_iter().enumerate() {
            if follower.has_unproven_settlement(&lookup, &payments).await? {
                let error = self.unresolved_error.clone();
                results.push(Some(Err(
                    error.map_or(OutboxError::HistoryPruned, Into::into)
                )));
                continue;
            }
            let last_height = payments.iter().map(PaymentReceipt::height).max();
            let payment = self.instructions[index].payment;
            let equal_payments = payments.iter().filter(|found| found.payment == payment);
            let last_equal = equal_payments.max_by_key(|found| found.height()).copied();
            let result = self
                .select_result(self.instructions[index], payments)
                .await?;
            if result.is_none() {
                // The chain permits another attempt only if the guard covers the rejections.
                min_height = min_height.max(last_height.unwrap_or_default());
                last_rejections.extend(last_equal.map(|found| (payment.reference, found)));
            }
            results.push(result);
        }
        if self.block_clock.is_some() != had_block_clock {
            // The measurement waited for new blocks, which can have the results.
            let target = SyncTarget::Height(client.min_height());
            return follower.synchronize_history(target).await.map(|()| None);
        }
        let mut results = results.into_iter();
        self.instructions
            .retain(|instruction| match results.next().flatten() {
                Some(result) => {
                    pending.finish_payment(instruction.payment.reference, result);
                    false
                }
                None => true,
            });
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
        let mut gap_flags = Vec::new();
        if lookup.gap_end > Height(0) {
            for instruction in self.instructions.clone() {
                gap_flags.push(self.may_precede_gap(instruction, lookup.gap_end).await?);
            }
        }
        let mut gap_flags = gap_flags.into_iter();
        for instruction in self
            .instructions
            .extract_if(.., |_| gap_flags.next() == Some(true))
        {
            let error = self.unresolved_error.clone();
            let error = error.map_or(OutboxError::HistoryPruned, Into::into);
            pending.finish_payment(instruction.payment.reference, Err(error));
        }
        self.store_earlier_rejections(&last_rejections).await?;
        Ok(Some(lookup.guard).filter(|_| !self.instructions.is_empty()))
    }

    /// Stores that the payments are sent in spite of `rejections`. Otherwise a process that resumes one
    /// could take a rejection for its result, while this batch pays it.
    async fn store_earlier_rejections(
        &self,
        rejections: &HashMap<Reference, PaymentReceipt>,
    ) -> Result<(), OutboxError> {
        let (pending, mut has_changed) = (&self.sender.pending, false);
        for instruction in &self.instructions {
            let reference = instruction.payment.reference;
            let Some(rejection) = rejections.get(&reference) else {
                continue;
            };
            let blocks = pending.get_origin(reference)?.known_blocks;
            let is_reversed = blocks
                .anchor
                .is_some_and(|anchor| self.checked_anchors.get(&anchor) == Some(&false));
            if is_reversed || blocks.excludes_result(rejection) {
                pending.set_known_blocks(reference, KnownBlocks::from_result(rejection));
                has_changed = true;
            }
        }
        match has_changed {
            true => pending.wait_for_storage().await,
            false => Ok(()),
        }
    }

    /// Returns whether a batch of release 0.2.0 had any of the references, which then need a new lookup.
    async fn resolve_old_batches(
        &mut self,
        batches: Vec<Arc<OldBatch>>,
    ) -> Result<bool, OutboxError> {
        let (sender, mut has_match) = (&self.sender, false);
        for batch in batches {
            let is_blocked =
                |item: &Instruction| batch.references.contains(&item.payment.reference);
            if !self.instructions.iter().any(is_blocked) {
                continue;
            }
            has_match = true;
            match sender
                .old_batches
                .resolve_batch(&batch, &sender.client, &sender.follower)
                .await
            {
                Err(error @ OutboxError::OldBatch { .. }) => {
                    for item in self.instructions.extract_if(.., |item| is_blocked(item)) {
                        sender
                            .pending
                            .finish_payment(item.payment.reference, Err(error.clone()));
                    }
                }
                result => result?,
            }
        }
        Ok(has_match)
    }

    /// Finishes the payments that an imported row of release 0.1.0 or 0.2.0 may have made, and returns
    /// whether there were any. A resumed one remains while a batch of the ended process can pay it.
    async fn refuse_aliases(&mut self) -> Result<bool, OutboxError> {
        let sender = self.sender.clone();
        let first_version = sender.client.genesis().validator_set().protocol_version();
        // Those releases cannot use a later version. An unresolved batch can pay in spite of a refusal.
        if first_version >= ProtocolVersion::V3 || !self.unresolved_keys.is_empty() {
            return Ok(false);
        }
        let aliases = self
            .instructions
            .iter()
            .map(|item| item.payment.derive_alias());
        let lookup = sender.follower.find_payments(aliases.collect()).await?;
        let (mut results, payment_count) = (lookup.results.into_iter(), self.instructions.len());
        let mut should_wait = false;
        self.instructions.retain(|item| {
            let Some(found) = results.next().and_then(PaymentReceipt::select_result) else {
                return true;
            };
            if item.is_resumed && !self.have_resumed_batches_expired {
                should_wait = true;
                return true;
            }
            let key = found.receipt.batch_key;
            let error = OutboxError::ImportedAlias { key };
            sender
                .pending
                .finish_payment(item.payment.reference, Err(error));
            false
        });
        if should_wait {
            self.poll_resumed_batches().await?;
        }
        Ok(should_wait || self.instructions.len() < payment_count)
    }

    /// Updates the history and `have_resumed_batches_expired` after `RETRY_DELAY`. Fails if block time
    /// has been constant for longer than the submission timeout, because no batch expires then.
    async fn poll_resumed_batches(&mut self) -> Result<(), OutboxError> {
        sleep(RETRY_DELAY).await;
        let client = self.sender.client.unpin_validator();
        client.confirm_finalized_height().await?;
        let certified_ms = client.get_certified_time_ms().await?;
        let parameters = client.genesis().parameters();
        // `certified_ms` lags by at most a third of the TTL, and a batch ID leads by at most the skew.
        let max_id_ms = certified_ms + parameters.batch_ttl_ms / 3 + parameters.max_clock_skew_ms;
        let expiry_ms = *self
            .resumed_expiry_ms
            .get_or_insert(max_id_ms + parameters.batch_ttl_ms);
        let follower = &self.sender.follower;
        follower
            .synchronize_history(SyncTarget::ConfirmedLatest)
            .await?;
        self.have_resumed_batches_expired = certified_ms > expiry_ms;
        self.polled_time
            .take_if(|(time_ms, _)| *time_ms != certified_ms);
        let (timestamp_ms, read_at) = *self
            .polled_time
            .get_or_insert((certified_ms, Instant::now()));
        if read_at.elapsed() > client.shared.options.submit_timeout {
            return Err(OutboxError::ConstantBlockTime { timestamp_ms });
        }
        Ok(())
    }

    /// Fails if the batches have been outdated for longer than the submission timeout.
    fn count_outdated_batch(&mut self) -> Result<(), OutboxError> {
        self.outdated_count += 1;
        let timeout = self.sender.client.shared.options.submit_timeout;
        if self.outdated_count > MAX_OUTDATED_BATCHES && self.started_at.elapsed() > timeout {
            let batch_count = self.outdated_count;
            return Err(OutboxError::OutdatedBatches { batch_count });
        }
        Ok(())
    }

    async fn run_attempt(&mut self, sequence: &mut Sequence) -> Result<(), OutboxError> {
        let sender = self.sender.clone();
        let (client, signer) = (&sender.client, sender.participant.borrow().id());
        let guard_start = find_guard_start(client);
        // A batch that is released after this line may be missing from the lookup.
        let old_batches = sender.old_batches.list_batches();
        let Some(guard) = self
            .check_references(guard_start.unwrap_or_default())
            .await?
        else {
            return Ok(());
        };
        if self.resolve_old_batches(old_batches).await? || self.refuse_aliases().await? {
            return Ok(());
        }
        // This also keeps the latest block, which determines the period, recent.
        let random_id = client.generate_batch_id().await?;
        if guard_start.is_some() {
            let key = BatchKey {
                id: self.batch_tag.tag_id(random_id),
                participant: signer,
            };
            return match self.submit_batch(key, guard.height, Some(guard)).await? {
                Some(execution) => self.record_execution(key, Some(guard), &execution).await,
                None => Ok(()),
            };
        }
        // Another host's equal batch has the same ID. Its result is an earlier one up to this height.
        let latest_height = read_latest_height(&client.unpin_validator(), true).await?;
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
            Ok(Some(execution)) if execution.height > checked.height.max(latest_height) => {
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
        let sender = self.sender.clone();
        let start_height = checked_height.max(sender.client.min_height());
        let transfers = Vec::from_iter(self.instructions.iter_mut().map(|instruction| {
            instruction
                .known_blocks
                .get_or_insert(KnownBlocks::from_height(start_height));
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
        self.checked_height = checked_height;
        let result = tokio::select! {
            result = sender.client.submit_batch(&batch) => result,
            _ = key_changes.changed() => {
                self.unresolved_keys.push(key);
                return Ok(None);
            }
        };
        // An attempt without an answer makes a refusal unresolved.
        let is_refused = matches!(&result, Err(
            SubmitError::Refused { cause, .. } | SubmitError::Unresolved { cause, .. }
        ) if cause.code().is_some_and(|code| code != ErrorCode::HistoryPruned));
        match result {
            Err(SubmitError::Expired(_)) => return self.count_outdated_batch().map(|()| None),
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
            _ => {}
        }
        if is_refused {
            let _rotation = sender.rotation_lock.read().await;
            // The refusal is the error to report, and the next one repeats this read.
            let _ = sender.select_signer().await;
            if key_changes.has_changed().unwrap_or(false) {
                return Ok(None);
            }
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
        follower.synchronize_history(target).await?;
        match execution.outcomes[0] {
            Outcome::StaleGuard => self.count_outdated_batch(),
            _ => Ok(()),
        }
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
