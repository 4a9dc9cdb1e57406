//! Pays each reference once, whatever happens to local files, and however many hosts pay it.
//!
//! The chain enforces that: see `docs/participants/outbox.md`. The outbox stores no unfinished payment. The caller
//! stores its payments, and repeats a call after any error or crash.
//!
//! ```no_run
#![doc = include_str!("../../examples/outbox_payment.rs")]
//! ```

mod anchor;
mod batch_job;
mod database;
mod error;
mod follower;
mod fork;
mod history;
mod imports;
mod index;
mod legacy;
mod linked;
mod options;
mod payment;
mod pending;
mod record;
mod scan;
mod sender;
mod tasks;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use saltmarsh_types::{BatchId, Guard, Height, Reference};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

use database::run_blocking;
pub use error::{OutboxError, PaymentResult};
use follower::{Follower, SyncTarget};
use history::{Extent, History};
use imports::ImportDirectory;
use legacy::Legacy;
pub use legacy::{
    LegacyPayments, OldQueue, OldTransfer, UnreferencedTransfer, UnreferencedTransfers,
};
pub use options::{OutboxOptions, STATE_DIRECTORY_VARIABLE, find_state_directory};
pub use payment::{
    BatchTag, ContentQuery, DERIVED_REFERENCE_MARKER, Payment, PaymentContent, PaymentReceipt,
    PaymentRequest,
};
use pending::PendingSet;
use sender::Sender;
pub use tasks::PAYMENTS_PER_BATCH;

use crate::{Participant, Signer, SubmitError, TransferReceipt};

/// How many batches [`Outbox::send_payments`] takes from its input before their results are read.
const MAX_BUFFERED_BATCHES: usize = 32;
/// How long [`Outbox::close`] waits for the read that spares the next process a scan of the feed.
const CLOSE_SYNC_TIMEOUT: Duration = Duration::from_secs(1);

/// The extent of the payment record after [`Outbox::update_record`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RecordStatus {
    /// The record has the participant's payments up to this height, except those of the gap.
    pub height: Height,
    /// The time of the latest verified block.
    pub timestamp_ms: u64,
    /// The last height of the accepted gap, up to which the record can lack payments.
    pub gap_end: Option<Height>,
    /// The length of the reference log at `height`.
    reference_count: u64,
}

impl RecordStatus {
    fn get_extent(&self) -> Extent {
        Extent {
            guard: Guard {
                height: self.height,
                reference_count: self.reference_count,
            },
            counted_height: self.height,
            gap_end: self.gap_end.unwrap_or_default(),
        }
    }
}

/// Clones share one outbox, which stops when the last one is dropped.
#[derive(Clone)]
pub struct Outbox(Arc<Handle>);

struct Handle {
    sender: Arc<Sender>,
    tasks: [AbortHandle; 3],
}

impl Handle {
    fn stop_tasks(&self) {
        self.tasks.iter().for_each(AbortHandle::abort);
        self.sender.pending.reject_calls();
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.stop_tasks();
    }
}

impl Outbox {
    /// Opens or creates the payment record of `participant`. It needs no validator.
    ///
    /// # Errors
    /// [`OutboxError::UnmigratedQueue`] if an earlier release has left payments in the state directory.
    pub async fn open(
        participant: Participant,
        options: OutboxOptions,
    ) -> Result<Self, OutboxError> {
        let outbox = Self::open_for_migration(participant, options).await?;
        outbox.0.sender.legacy.check_queue().await?;
        Ok(outbox)
    }

    /// Like [`Self::open`], but it permits a queue, which the caller exports through [`Self::legacy`].
    pub async fn open_for_migration(
        participant: Participant,
        options: OutboxOptions,
    ) -> Result<Self, OutboxError> {
        let (client, signer) = (participant.client().clone(), participant.id());
        if !client.shared.options.verify_proofs {
            return Err(OutboxError::UnverifiedClient);
        }
        let network_id = *client.genesis().network_id();
        let directory = options.state_directory.clone();
        let directory = directory.map_or_else(find_state_directory, Ok)?;
        let prefix = directory.join(format!("{network_id}/participant-{signer}"));
        let imports = ImportDirectory {
            path: prefix.with_extension("imported"),
            owner: (network_id, signer),
        };
        let accepted_height = options.accepted_pruned_height.unwrap_or_default();
        let (legacy, history) = run_blocking(move || {
            Ok((
                Legacy::open(&prefix, &imports, &options)?,
                History::open(&prefix.with_extension("record.sqlite"), imports)?,
            ))
        })
        .await?;
        let (group_sender, groups) = mpsc::unbounded_channel();
        let (hold_sender, held_calls) = mpsc::unbounded_channel();
        let sender = Arc::new(Sender {
            follower: Follower::new(&client, signer, history, accepted_height, hold_sender),
            client,
            participant: watch::Sender::new(participant),
            rotation_lock: tokio::sync::RwLock::new(()),
            candidate_signers: Mutex::default(),
            legacy,
            pending: PendingSet::new(group_sender),
            executed_height: watch::Sender::new(Height(0)),
            insertions: watch::Sender::new(()),
            has_panicked: watch::Sender::new(false),
        });
        let tasks = tasks::spawn_tasks(&sender, groups, held_calls);
        Ok(Self(Arc::new(Handle { sender, tasks })))
    }

    fn follower(&self) -> &Follower {
        &self.0.sender.follower
    }

    /// Sends a payment if its reference has no result, and returns the result in either case. A
    /// reference's result is its settled attempt, or else its latest rejection.
    ///
    /// While the reference has an open [hold](Payment::with_hold), the call waits for its outcome.
    ///
    /// A cancelled call signs no further batch, but one that it has sent can still execute.
    pub async fn send_payment(&self, request: impl Into<PaymentRequest>) -> PaymentResult {
        let mut futures = self.0.sender.pending.add_requests(&[request.into()], None);
        futures.remove(0).await
    }

    /// Like [`Self::send_payment`], but it also sends `payment` if the reference's result is the
    /// rejection of `rejected_batch_id`. Repeating the call therefore makes no further attempt.
    pub async fn retry_payment(
        &self,
        payment: Payment,
        rejected_batch_id: BatchId,
    ) -> PaymentResult {
        let request = PaymentRequest {
            rejected_batch_id: Some(rejected_batch_id),
            ..payment.into()
        };
        self.send_payment(request).await
    }

    /// Like [`Self::send_payment`], after [`Client::confirm_payee`](crate::Client::confirm_payee).
    pub async fn send_payment_to(
        &self,
        request: impl Into<PaymentRequest>,
        payee_institution: &str,
    ) -> PaymentResult {
        let (client, request) = (&self.0.sender.client, request.into());
        client
            .confirm_payee(request.payment.payee, payee_institution)
            .await?;
        self.send_payment(request).await
    }

    /// Like [`Self::send_payment`] for a linked group of 1 to 1,000 payments, which settle together
    /// or not at all. The results are in order, and all settled or all rejected.
    ///
    /// The group is sent only if each request would be sent by itself. So a retry names the rejected
    /// batch in each request.
    pub async fn send_linked_payments(
        &self,
        requests: impl IntoIterator<Item = impl Into<PaymentRequest>>,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        let mut requests = Vec::from_iter(requests.into_iter().map(Into::into));
        linked::link_requests(&mut requests)?;
        self.0.sender.pending.run_linked_requests(&requests).await
    }

    /// Pays any number of `requests` in bounded memory, and yields their results in order. Each
    /// [`PAYMENTS_PER_BATCH`] share a batch, and batches execute in any order.
    pub fn send_payments(
        &self,
        requests: impl IntoIterator<Item = impl Into<PaymentRequest>>,
    ) -> impl Stream<Item = PaymentResult> {
        self.stream_results(requests, None)
    }

    /// Like [`Self::send_payments`]. The ID of each batch ends with `batch_tag`.
    pub fn send_tagged_payments(
        &self,
        requests: impl IntoIterator<Item = impl Into<PaymentRequest>>,
        batch_tag: BatchTag,
    ) -> impl Stream<Item = PaymentResult> {
        self.stream_results(requests, Some(batch_tag))
    }

    fn stream_results(
        &self,
        requests: impl IntoIterator<Item = impl Into<PaymentRequest>>,
        batch_tag: Option<BatchTag>,
    ) -> impl Stream<Item = PaymentResult> {
        let pending = &self.0.sender.pending;
        stream::iter(requests)
            .map(Into::into)
            .chunks(PAYMENTS_PER_BATCH)
            .then(move |chunk| async move {
                self.follower().limit_unsaved_payments().await;
                chunk
            })
            .map(move |chunk| join_all(pending.add_requests(&chunk, batch_tag)))
            .buffered(MAX_BUFFERED_BATCHES)
            .flat_map(stream::iter)
    }

    /// Adds the payments up to the latest height of several validators to the record.
    pub async fn update_record(&self) -> Result<RecordStatus, OutboxError> {
        let follower = self.follower();
        let end = follower
            .synchronize_history(SyncTarget::ConfirmedLatest)
            .await?;
        let lookup = follower.find_complete_payments(&[], end).await?;
        let (_, timestamp_ms) = self.0.sender.client.shared.finality.get_latest_block();
        Ok(RecordStatus {
            height: end.height,
            timestamp_ms,
            gap_end: Some(lookup.get_extent().gap_end).filter(|&height| height > Height(0)),
            reference_count: end.reference_count,
        })
    }

    /// Writes the payments up to the last [`Self::update_record`] to the disk. They are then known after
    /// a crash, also if the validators have pruned them.
    pub async fn save_record(&self) -> Result<(), OutboxError> {
        self.follower().flush_payments(0).await
    }

    /// Returns each reference's result, and pays nothing. A reference without a result may have a
    /// batch in flight. It waits for the outcomes of open holds, like the other queries.
    pub async fn find_payments(
        &self,
        references: &[Reference],
    ) -> Result<Vec<Option<PaymentReceipt>>, OutboxError> {
        let (follower, extent) = (self.follower(), self.update_record().await?.get_extent());
        let mut results = Vec::with_capacity(references.len());
        // Short lookups let the batches' own lookups interleave.
        for chunk in references.chunks(PAYMENTS_PER_BATCH) {
            let mut lookup = follower.find_complete_payments(chunk, extent.guard).await?;
            follower
                .close_holds(lookup.results.iter_mut().flatten())
                .await?;
            for attempts in &lookup.results {
                results.push(follower.select_result(&lookup, attempts).await?);
            }
        }
        Ok(results)
    }

    /// Returns the settled and rejected attempts of each reference, in the order of the chain. They are
    /// complete up to the height of `status`, except in its gap.
    pub async fn list_attempts(
        &self,
        status: &RecordStatus,
        references: &[Reference],
    ) -> Result<Vec<Vec<PaymentReceipt>>, OutboxError> {
        let (follower, mut results) = (self.follower(), Vec::with_capacity(references.len()));
        for chunk in references.chunks(PAYMENTS_PER_BATCH) {
            let mut lookup = follower
                .find_complete_payments(chunk, status.get_extent().guard)
                .await?;
            lookup.get_extent().check_gap(status.get_extent())?;
            follower
                .close_holds(lookup.results.iter_mut().flatten())
                .await?;
            for mut attempts in std::mem::take(&mut lookup.results) {
                follower.prove_settlements(&lookup, &attempts).await?;
                attempts.sort_by_key(|found| found.receipt.cursor);
                attempts.dedup();
                results.push(attempts);
            }
        }
        Ok(results)
    }

    /// Returns the participant's [registrations](PaymentReceipt::is_registration), in the order of the chain.
    pub async fn list_registrations(
        &self,
        status: &RecordStatus,
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        self.follower()
            .list_registrations(status.get_extent())
            .await
    }

    /// Returns for each of `queries` the latest settled payment from `min_timestamp_ms` for which
    /// `is_match` holds. One call reads 4 bytes for each recorded payment from that time, whatever the
    /// number of queries. A hold whose outcome cannot be proven is a match, with the outcome `held`.
    pub async fn find_equal_payments(
        &self,
        status: &RecordStatus,
        queries: Vec<ContentQuery>,
        min_timestamp_ms: u64,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + 'static,
    ) -> Result<HashMap<ContentQuery, PaymentReceipt>, OutboxError> {
        self.follower()
            .find_equal_payments(status.get_extent(), queries, min_timestamp_ms, is_match)
            .await
    }

    /// Whether the record has a settled payment with `reference`. Unlike [`Self::find_payments`], it
    /// reads no feed, so `false` does not mean that the reference is unpaid.
    pub async fn has_recorded_payment(&self, reference: Reference) -> Result<bool, OutboxError> {
        let lookup = self.follower().find_payments(vec![reference]).await?;
        self.follower()
            .prove_settlements(&lookup, &lookup.results[0])
            .await?;
        Ok(lookup.results[0].iter().any(PaymentReceipt::is_settled))
    }

    /// Returns the settled payments for which `is_match` holds, in the order of the chain, and a
    /// height up to which they are complete. It reads the whole record, and pays nothing.
    pub async fn list_settled_payments(
        &self,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + 'static,
    ) -> Result<(Vec<PaymentReceipt>, Height), OutboxError> {
        let (follower, status) = (self.follower(), self.update_record().await?);
        let is_match = move |found: &PaymentReceipt| {
            (found.is_settled() || found.payment.options.is_hold) && is_match(found)
        };
        let mut payments = follower
            .list_payments(status.get_extent(), is_match)
            .await?;
        PaymentReceipt::remove_closed_holds(&mut payments);
        follower.close_holds(&mut payments).await?;
        payments.retain(PaymentReceipt::is_settled);
        let lookup = follower.find_payments(Vec::new()).await?;
        follower.prove_settlements(&lookup, &payments).await?;
        Ok((payments, status.height))
    }

    /// Adds final transfers that were signed without their reference. The chain does not know
    /// these references, so only this state directory protects them.
    pub async fn import_payments(&self, payments: Vec<PaymentReceipt>) -> Result<(), OutboxError> {
        self.follower().import_payments(payments).await
    }

    pub fn legacy(&self) -> LegacyPayments<'_> {
        self.0.sender.get_legacy_payments()
    }

    /// Replaces the participant's key on the chain, and signs the unfinished payments with it. If the
    /// rotation executes after an error or a cancellation, the outbox still changes to `new_key`.
    pub async fn rotate_key(&self, new_key: impl Signer) -> Result<TransferReceipt, SubmitError> {
        self.0.sender.rotate_key(new_key).await
    }

    /// Signs the unfinished and all later payments with `signer`, after a rotation elsewhere.
    pub fn set_signer(&self, signer: impl Signer) {
        self.0.sender.set_signer(signer);
    }

    /// Stops paying and saves the record. Unfinished calls get [`OutboxError::Closed`]. Without
    /// this call, the next process reads the last seconds from the chain again.
    pub async fn close(&self) -> Result<(), OutboxError> {
        self.0.stop_tasks();
        let (sender, follower) = (&self.0.sender, self.follower());
        if *sender.has_panicked.borrow() {
            return Ok(());
        }
        sender.insertions.closed().await;
        let height = *sender.executed_height.borrow();
        if height > Height(0) {
            let synchronization = follower.synchronize_history(SyncTarget::Height(height));
            let _ = tokio::time::timeout(CLOSE_SYNC_TIMEOUT, synchronization).await;
        }
        follower.save_payments().await
    }
}
