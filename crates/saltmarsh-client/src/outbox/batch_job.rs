//! Sends one group of payments until each has a result or an error.
//!
//! Every attempt looks its references up and signs anew. That is safe while an earlier attempt can
//! still execute, because the chain lets only one of them use a reference.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_types::{
    BatchContent, BatchId, BatchKey, Guard, Outcome, ProtocolVersion, TransferOptions,
};
use tokio::time::{Instant, sleep};

use super::error::{OutboxError, PaymentResult};
use super::follower::SyncTarget;
use super::history::Lookup;
use super::linked::{find_group_conflict, list_group_sizes, unify_results};
use super::payment::{BatchTag, PaymentReceipt};
use super::pending::{Call, Group, HeldCalls, compare_content};
use super::sender::Sender;
use crate::{SubmitError, TransferReceipt};

/// A repair reads from an honest validator, unless the client has too few endpoints.
const MAX_REPAIRS: usize = 3;
/// One outage can expire a batch and outdate the guard of the next. More have a lasting cause.
const MAX_OUTDATED_BATCHES: usize = 2;
const UPGRADE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct BatchJob {
    sender: Arc<Sender>,
    /// The calls that have no result yet.
    calls: Vec<Call>,
    batch_tag: Option<BatchTag>,
    /// The batches of this job that may have executed without an acknowledgement, or may still execute.
    unresolved_keys: Vec<BatchKey>,
    /// A position that covers every block that was final when the job started.
    current_end: Option<Guard>,
    is_legacy_checked: bool,
    repair_count: usize,
    /// The batches since `started_at` that expired or had a stale guard.
    outdated_count: usize,
    started_at: Instant,
}

impl BatchJob {
    pub fn new(sender: Arc<Sender>, group: Group) -> Self {
        Self {
            is_legacy_checked: !sender.legacy.may_refuse(&sender.client),
            sender,
            calls: group.calls,
            batch_tag: group.batch_tag,
            unresolved_keys: Vec::new(),
            current_end: None,
            repair_count: 0,
            outdated_count: 0,
            started_at: Instant::now(),
        }
    }

    /// Returns the error with which the job's remaining calls ended.
    pub async fn finish_calls(mut self) -> Result<(), OutboxError> {
        while !self.calls.is_empty() {
            if let Err(error) = self.run_attempt().await {
                let error = self.add_unresolved_batch(error);
                self.sender.pending.fail_calls(self.calls, &error);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Keeps `error` from suggesting that nothing was paid, if a batch of this job has no result.
    fn add_unresolved_batch(&self, error: OutboxError) -> OutboxError {
        let Some(&key) = self.unresolved_keys.last() else {
            return error;
        };
        match error {
            OutboxError::Submit(SubmitError::Refused { .. }) if self.unresolved_keys.len() == 1 => {
                error
            }
            OutboxError::Submit(
                SubmitError::NotSent(cause) | SubmitError::Refused { cause, .. },
            ) => SubmitError::Unresolved { key, cause }.into(),
            error if error.may_have_executed() => error,
            error => OutboxError::UnsignedRetry {
                key,
                cause: error.into(),
            },
        }
    }

    /// Ends the calls that have a result in `results`, which has an item for each call. The calls of a
    /// linked group end together.
    fn report_results(&mut self, mut results: Vec<Option<PaymentResult>>) {
        let (mut finished, group_sizes) = (Vec::new(), list_group_sizes(&self.calls));
        let (mut calls, mut results) = (
            std::mem::take(&mut self.calls).into_iter(),
            &mut results[..],
        );
        for size in group_sizes {
            let group_results = results
                .split_off_mut(..size)
                .expect("each call has an item");
            unify_results(group_results);
            let is_finished = group_results[0].is_some()
                || calls.as_slice()[..size].iter().any(Call::is_cancelled);
            let group = calls.by_ref().take(size);
            match is_finished {
                true if matches!(group_results, [Some(Ok(found))] if found.is_open_hold()) => {
                    let hold = group_results[0].take().and_then(Result::ok);
                    for opened in group.zip(hold) {
                        self.sender
                            .follower
                            .defer_calls(HeldCalls::Opened(opened.into()));
                    }
                }
                true => finished.extend(group.zip(group_results.iter_mut().map(Option::take))),
                false => self.calls.extend(group),
            }
        }
        self.sender.pending.finish_calls(finished);
    }

    /// Ends the calls with options if the network would refuse their whole batch. Returns whether it
    /// has ended any.
    async fn refuse_unsupported_options(&mut self) -> Result<bool, OutboxError> {
        let client = &self.sender.client;
        let has_options = |call: &Call| call.request.payment.options != TransferOptions::NONE;
        let is_supported = || {
            client
                .shared
                .finality
                .find_upgrade(ProtocolVersion::V5)
                .is_some()
        };
        if !self.calls.iter().any(has_options) || is_supported() {
            return Ok(false);
        }
        client.sync_transitions().await?;
        if is_supported() {
            return Ok(false);
        }
        let refuse_call = |call| has_options(call).then_some(Err(OutboxError::OptionsUnsupported));
        self.report_results(self.calls.iter().map(refuse_call).collect());
        Ok(true)
    }

    /// Ends the calls of holds whose deadline would make batch `id` invalid. Returns whether it has ended any.
    fn refuse_late_holds(&mut self, id: BatchId) -> bool {
        let parameters = self.sender.client.genesis().parameters();
        let max_deadline_ms = *parameters.get_validity_range(&id).end();
        let refuse_call = |call: &Call| {
            let options = call.request.payment.options;
            let deadline_ms = options
                .deadline_ms
                .filter(|&time_ms| options.is_hold && time_ms > max_deadline_ms)?;
            Some(Err(self.add_unresolved_batch(OutboxError::InvalidHold(format!(
                "deadline_ms {deadline_ms} exceeds {max_deadline_ms}; a hold lasts at most batch_ttl_ms, which is {}",
                parameters.batch_ttl_ms
            )))))
        };
        if !self.calls.iter().any(|call| refuse_call(call).is_some()) {
            return false;
        }
        self.report_results(self.calls.iter().map(refuse_call).collect());
        true
    }

    /// Defers the calls, and their linked groups, whose references have an open hold in `lookup`. Returns
    /// whether there were any.
    fn defer_held_calls(&mut self, lookup: &Lookup) -> bool {
        let find_hold = |attempts: &Vec<PaymentReceipt>| {
            PaymentReceipt::select_result(attempts.iter().copied())
                .filter(PaymentReceipt::is_open_hold)
        };
        if lookup.results.iter().find_map(find_hold).is_none() {
            return false;
        }
        let (group_sizes, mut results) = (list_group_sizes(&self.calls), lookup.results.iter());
        let mut calls = std::mem::take(&mut self.calls).into_iter();
        for size in group_sizes {
            let mut group = Vec::from_iter(calls.by_ref().take(size));
            let holds = Vec::from_iter(results.by_ref().take(size).filter_map(find_hold));
            let held = match holds[..] {
                [] => {
                    self.calls.append(&mut group);
                    continue;
                }
                [hold] if self.unresolved_keys.contains(&hold.receipt.batch_key) => {
                    let hold = PaymentReceipt {
                        is_repeated: false,
                        ..hold
                    };
                    HeldCalls::Opened((group.remove(0), hold).into())
                }
                _ => HeldCalls::Recorded(group, holds),
            };
            self.sender.follower.defer_calls(held);
        }
        true
    }

    async fn run_attempt(&mut self) -> Result<(), OutboxError> {
        let sender = self.sender.clone();
        let Some(guard) = self.check_references().await? else {
            return Ok(());
        };
        if self.refuse_unsupported_options().await? || !self.wait_for_guards().await? {
            return Ok(());
        }
        if !self.is_legacy_checked {
            let requests = Vec::from_iter(self.calls.iter().map(|call| call.request));
            let check = sender.get_legacy_payments().check_payments(&requests);
            let refusals = check.await?.into_iter().map(|error| error.map(Err));
            self.report_results(refusals.collect());
            self.is_legacy_checked = true;
            // The check can import payments, which need a new lookup.
            return Ok(());
        }
        let id = sender.client.generate_batch_id().await?;
        if self.refuse_late_holds(id) {
            return Ok(());
        }
        let key = BatchKey {
            id: self.batch_tag.map_or(id, |tag| tag.tag_id(id)),
            participant: sender.participant.borrow().id(),
        };
        match self.submit_batch(key, guard).await? {
            Some(execution) => self.record_execution(key, guard, &execution).await,
            None => Ok(()),
        }
    }

    /// Ends the calls that the history answers, and returns the guard of the others. Returns `None`
    /// if none remains, or if the history first had to catch up.
    async fn check_references(&mut self) -> Result<Option<Guard>, OutboxError> {
        let sender = self.sender.clone();
        let follower = &sender.follower;
        let references = self.calls.iter().map(|call| call.request.payment.reference);
        let lookup = follower.find_payments(references.collect()).await?;
        if self.defer_held_calls(&lookup) {
            return Ok(None);
        }
        let log_start = follower.find_log_start();
        let mut min_height = log_start.unwrap_or_default().previous();
        // Without a log, only the feed shows a payment of another host.
        let (mut results, mut needs_latest) = (Vec::new(), log_start.is_none());
        let is_current = (self.current_end).is_some_and(|end| follower.is_complete(&lookup, end))
            && follower.is_sufficient(&lookup, min_height);
        for (call, attempts) in self.calls.iter().zip(&lookup.results) {
            results.push(match follower.select_result(&lookup, attempts).await {
                Ok(None) => None,
                Ok(Some(found)) if call.request.is_retry_of(&found) => {
                    // The chain permits another attempt only if the guard covers the rejection.
                    min_height = min_height.max(found.height());
                    None
                }
                // A retry on another host can have replaced a rejection.
                Ok(Some(found)) if is_current || found.is_settled() => {
                    let is_repeated = !self.unresolved_keys.contains(&found.receipt.batch_key);
                    let found = PaymentReceipt {
                        is_repeated,
                        ..found
                    };
                    Some(compare_content(call.request.payment, found))
                }
                Err(error @ OutboxError::UncertainResult { .. }) if is_current => {
                    Some(Err(self.add_unresolved_batch(error)))
                }
                Ok(Some(_)) | Err(OutboxError::UncertainResult { .. }) => {
                    needs_latest = true;
                    None
                }
                Err(error) => return Err(error),
            });
        }
        let mut remaining_results = &mut results[..];
        for size in list_group_sizes(&self.calls) {
            let group_results = remaining_results
                .split_off_mut(..size)
                .expect("each call has an item");
            // The chain rejects a group with a reference that another host has paid, and that
            // rejection would become the result of its other references.
            needs_latest |= size > 1 && group_results.iter().any(Option::is_none);
            if let Some(conflict) = find_group_conflict(group_results) {
                // An incomplete history can lack the results of the group's other payments.
                needs_latest = true;
                group_results.fill(is_current.then(|| Err(self.add_unresolved_batch(conflict))));
            }
        }
        self.report_results(results);
        let target = match needs_latest && !is_current {
            _ if self.calls.is_empty() => return Ok(None),
            true => SyncTarget::ConfirmedLatest,
            false if follower.is_sufficient(&lookup, min_height) => return Ok(Some(lookup.guard)),
            false => SyncTarget::Height(min_height),
        };
        sender.client.raise_min_height(min_height);
        let end = follower.synchronize_history(target).await?;
        if target == SyncTarget::ConfirmedLatest {
            self.current_end = Some(end);
        }
        Ok(None)
    }

    /// Returns whether guards protect a payment now. Otherwise it has waited for them briefly.
    ///
    /// Releases 0.3.0 and 0.4.0 send unguarded batches before protocol version 3. Block time is
    /// divided into periods, and such a batch can execute until the period of the upgrade ends.
    async fn wait_for_guards(&mut self) -> Result<bool, OutboxError> {
        let client = &self.sender.client;
        let (finality, parameters) = (&client.shared.finality, client.genesis().parameters());
        let upgrade = finality.find_upgrade(ProtocolVersion::V3);
        let (height, upgraded_at_ms) = upgrade.ok_or(OutboxError::ProtocolTooOld)?;
        let period_ms = parameters.max_clock_skew_ms + parameters.batch_ttl_ms + 1;
        let (_, timestamp_ms) = finality.get_latest_block();
        if height.0 == 0 || timestamp_ms / period_ms > upgraded_at_ms / period_ms {
            return Ok(true);
        }
        let timeout = client.shared.options.submit_timeout + Duration::from_millis(period_ms);
        if self.started_at.elapsed() > timeout {
            return Err(client
                .shared
                .dispatch
                .pool
                .build_timeout_error(timeout, None)
                .into());
        }
        sleep(UPGRADE_POLL_INTERVAL).await;
        client.unpin_validator().get_finalized_height().await?;
        Ok(false)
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

    /// Returns `None` if the payments must be signed again.
    async fn submit_batch(
        &mut self,
        key: BatchKey,
        guard: Guard,
    ) -> Result<Option<Execution>, OutboxError> {
        let sender = self.sender.clone();
        let transfers = Vec::from_iter(self.calls.iter().map(|call| call.request.payment.into()));
        let content = BatchContent::GuardedTransfers { guard, transfers };
        let mut key_changes = sender.participant.subscribe();
        let participant = key_changes.borrow_and_update().clone();
        let batch = participant.sign_in_background(key.id, content).await?;
        let error = tokio::select! {
            result = sender.client.submit_batch(&batch) => match result {
                Ok(execution) => return Ok(Some(execution)),
                Err(error) => error,
            },
            _ = key_changes.changed() => {
                self.unresolved_keys.push(key);
                return Ok(None);
            }
        };
        let cause = match &error {
            // A tag leaves so few random bits that two IDs can be equal.
            SubmitError::Expired(_) | SubmitError::Conflict { .. } => {
                return self.count_outdated_batch().map(|()| None);
            }
            SubmitError::Unresolved { cause, .. } | SubmitError::Refused { cause, .. } => {
                self.unresolved_keys.push(key);
                cause
            }
            _ => return Err(error.into()),
        };
        if cause
            .code()
            .is_some_and(|code| code != ErrorCode::HistoryPruned)
        {
            let _rotation = sender.rotation_lock.read().await;
            // The refusal is the error to report, and the next one repeats this read.
            let _ = sender.select_signer().await;
            if key_changes.has_changed().unwrap_or(false) {
                return Ok(None);
            }
        }
        Err(error.into())
    }

    /// Ends the calls that passed the guard rules, and prepares the next attempt of the others.
    async fn record_execution(
        &mut self,
        key: BatchKey,
        guard: Guard,
        execution: &Execution,
    ) -> Result<(), OutboxError> {
        let sender = self.sender.clone();
        let results = Vec::from_iter(self.calls.iter().enumerate().map(|(index, call)| {
            let receipt = TransferReceipt::new(key, execution, index);
            (!receipt.outcome.is_guard_rejection()).then_some(PaymentReceipt {
                payment: call.request.payment,
                receipt,
                hold_outcome: None,
                is_repeated: false,
            })
        }));
        let payments = Vec::from_iter(results.iter().flatten().copied());
        let accepted_guard = Some(guard).filter(|_| !payments.is_empty());
        let insertion_guard = sender.insertions.subscribe();
        let insertion = sender.follower.access_history(move |history, _| {
            history.add_payments(&payments, accepted_guard);
            drop(insertion_guard);
            Ok(())
        });
        // The callers do not wait for the history: the chain rejects a repetition that precedes it.
        let report_results = async {
            let executed_height = &sender.executed_height;
            executed_height.send_modify(|height| *height = execution.height.max(*height));
            self.report_results(results.into_iter().map(|found| found.map(Ok)).collect());
        };
        tokio::join!(insertion, report_results).0?;
        let target = match execution.outcomes[0] {
            _ if self.calls.is_empty() => return Ok(()),
            Outcome::GuardMismatch if self.repair_count >= MAX_REPAIRS => {
                return Err(OutboxError::IncompleteFeed);
            }
            Outcome::GuardMismatch => {
                self.repair_count += 1;
                SyncTarget::Repair(guard)
            }
            _ => SyncTarget::Height(execution.height),
        };
        sender.follower.synchronize_history(target).await?;
        match execution.outcomes[0] {
            Outcome::StaleGuard => self.count_outdated_batch(),
            _ => Ok(()),
        }
    }
}
