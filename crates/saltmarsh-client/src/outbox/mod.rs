//! Pays each reference once, whatever happens to local files, and however many hosts pay it.
//!
//! The chain enforces that: see `docs/outbox.md`. The outbox stores each payment, batches it with
//! others, and signs and sends it until it has a verified result.
//!
//! ```no_run
#![doc = include_str!("../../examples/outbox_payment.rs")]
//! ```

mod anchor;
mod batch_job;
mod database;
mod follower;
mod fork;
mod history;
mod imports;
mod index;
mod local_time;
mod migration;
mod old_batches;
mod origin;
mod payment;
mod pending;
mod queue;
mod record;
mod sender;
mod sequence;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use saltmarsh_types::{BatchId, Height, Reference};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;

pub use anchor::Anchor;
pub use database::{STATE_DIRECTORY_VARIABLE, find_state_directory};
use follower::{Follower, SyncTarget};
use history::History;
use imports::ImportDirectory;
use old_batches::OldBatches;
use origin::KnownBlocks;
pub use payment::{OutboxError, Payment, PaymentReceipt, PaymentResult};
pub use pending::PendingPayment;
use pending::PendingSet;
use queue::Queue;
use sender::Sender;

use crate::{Participant, Signer, SubmitError, TransferReceipt};

/// Up to this many payments of one call share a batch, in which they execute in order.
pub const PAYMENTS_PER_BATCH: usize = 1000;
/// How many batches [`Outbox::send_payments`] takes from its input before their results are read.
const MAX_BUFFERED_BATCHES: usize = 32;
/// How long [`Outbox::close`] waits for the read that spares the next process a scan of the feed.
const CLOSE_SYNC_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct OutboxOptions {
    /// On a local file system; by default [`find_state_directory`]. Processes can share it.
    pub state_directory: Option<PathBuf>,
    /// Whether unfinished payments are stored, retried after any failure, and resumed by the next
    /// [`Outbox::open`]; by default true. Otherwise an error ends the attempts of a payment.
    pub is_durable: bool,
    /// Whether to pay although pruned blocks have payments that the record lacks. Their references
    /// can then be paid again, so it is off: turn it on only for references that are newer.
    pub accept_pruned_history: bool,
}

impl Default for OutboxOptions {
    fn default() -> Self {
        Self {
            state_directory: None,
            is_durable: true,
            accept_pruned_history: false,
        }
    }
}

/// Clones share one outbox, which stops when the last one is dropped.
#[derive(Clone)]
pub struct Outbox(Arc<Handle>);

struct Handle {
    sender: Arc<Sender>,
    tasks: [AbortHandle; 3],
    resumed_payments: Mutex<Vec<(Payment, PendingPayment)>>,
}

impl Handle {
    fn stop_tasks(&self) {
        self.tasks.iter().for_each(AbortHandle::abort);
        self.sender.pending.reject_waiters();
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.stop_tasks();
    }
}

impl Outbox {
    /// Opens or creates the outbox of `participant`. A durable one resumes the unfinished payments
    /// of processes that have ended.
    pub async fn open(
        participant: Participant,
        options: OutboxOptions,
    ) -> Result<Self, OutboxError> {
        let (client, signer) = (participant.client().clone(), participant.id());
        if !client.shared.options.verify_proofs {
            return Err(OutboxError::UnverifiedClient);
        }
        let directory = options
            .state_directory
            .map_or_else(find_state_directory, Ok)?;
        let prefix = directory.join(format!(
            "{}/participant-{signer}",
            client.genesis().network_id()
        ));
        let [record_path, queue_path, legacy_path] = ["record.sqlite", "queue.sqlite", "sqlite"]
            .map(|extension| prefix.with_extension(extension));
        let owner = (*client.genesis().network_id(), signer);
        let imports = ImportDirectory {
            path: prefix.with_extension("imported"),
            owner,
        };
        let (is_migrated, old_batches, (history, record_anchor)) = run_blocking(move || {
            Ok((
                migration::migrate_record(&legacy_path, &imports, options.accept_pruned_history)?,
                OldBatches::open(&imports)?,
                History::open(&record_path, imports)?,
            ))
        })
        .await?;
        let follower = Follower::new(&client, signer, history, options.accept_pruned_history);
        if is_migrated {
            // Their blocks may be pruned later. A payment that needs a result repeats a failure.
            let batches = old_batches.list_batches();
            let resolutions = batches
                .iter()
                .map(|batch| old_batches.resolve_batch(batch, &client, &follower));
            let _ = tokio::time::timeout(client.shared.options.read_timeout, join_all(resolutions))
                .await;
        }
        let open_queue = move || {
            options
                .is_durable
                .then(|| Queue::open(queue_path, owner))
                .transpose()
        };
        let (queue, rows) = run_blocking(open_queue).await?.unzip();

        let (group_sender, groups) = mpsc::unbounded_channel();
        let pending = PendingSet::new(queue, group_sender, record_anchor);
        let resumed_payments = rows.into_iter().flatten().flat_map(|row| {
            let futures = pending.resume_row(&row);
            row.payments.into_iter().zip(futures)
        });
        let resumed_payments = Mutex::new(resumed_payments.collect());
        let sender = Arc::new(Sender {
            client,
            participant: watch::Sender::new(participant),
            rotation_lock: tokio::sync::RwLock::new(()),
            candidate_signers: Mutex::default(),
            follower,
            old_batches,
            pending,
            last_failure: watch::Sender::new(None),
            executed_height: watch::Sender::new(Height(0)),
            batch_recorder: Mutex::default(),
            has_panicked: watch::Sender::new(false),
        });
        let timer_sender = sender.clone();
        let close_groups = async move { timer_sender.pending.close_due_groups().await };
        let tasks = [
            tokio::spawn(sender.supervise_task(close_groups)),
            tokio::spawn(sender.supervise_task(sender.clone().dispatch_groups(groups))),
            tokio::spawn(sender.supervise_task(sender.clone().maintain_history())),
        ]
        .map(|task| task.abort_handle());
        Ok(Self(Arc::new(Handle {
            sender,
            tasks,
            resumed_payments,
        })))
    }

    /// Pays `payment` unless its reference is paid already, and returns the result in either case.
    pub async fn send_payment(&self, payment: Payment) -> PaymentResult {
        let Sender {
            pending, client, ..
        } = &*self.0.sender;
        let mut futures = pending
            .add_payments(&[payment], KnownBlocks::from_client(client))
            .await?;
        // The chain has stored a final payment, so its result does not wait for the local disk.
        match futures.remove(0).await {
            Err(error @ OutboxError::Pending(_)) => {
                pending.wait_for_storage().await.and(Err(error))
            }
            result => result,
        }
    }

    /// Like [`Self::send_payment`], after [`Client::confirm_payee`](crate::Client::confirm_payee).
    pub async fn send_payment_to(
        &self,
        payment: Payment,
        payee_institution: &str,
    ) -> PaymentResult {
        let client = &self.0.sender.client;
        client
            .confirm_payee(payment.payee, payee_institution)
            .await?;
        self.send_payment(payment).await
    }

    /// Pays any number of `payments` in bounded memory, and yields their results in order. Each
    /// [`PAYMENTS_PER_BATCH`] share a batch, and batches execute in any order.
    pub fn send_payments(
        &self,
        payments: impl IntoIterator<Item = Payment>,
    ) -> impl Stream<Item = PaymentResult> {
        stream::iter(payments)
            .chunks(PAYMENTS_PER_BATCH)
            .map(move |chunk| async move {
                stream::iter(match self.enqueue_payments(&chunk).await {
                    Ok(futures) => join_all(futures).await,
                    Err(error) => vec![Err(error); chunk.len()],
                })
            })
            .buffered(MAX_BUFFERED_BATCHES)
            .flatten()
    }

    /// Starts to pay `payments`, and returns their future results once they are stored.
    pub async fn enqueue_payments(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<PendingPayment>, OutboxError> {
        let Sender {
            pending, client, ..
        } = &*self.0.sender;
        let mut futures = Vec::with_capacity(payments.len());
        for chunk in payments.chunks(PAYMENTS_PER_BATCH) {
            futures.extend(
                pending
                    .add_payments(chunk, KnownBlocks::from_client(client))
                    .await?,
            );
        }
        pending.wait_for_storage().await?;
        Ok(futures)
    }

    /// Returns each reference's settled payment, or else its last rejected one, and pays nothing.
    /// A reference without a result may have a batch in flight.
    pub async fn find_payments(
        &self,
        references: &[Reference],
    ) -> Result<Vec<Option<PaymentReceipt>>, OutboxError> {
        let (follower, mut results) = (
            &self.0.sender.follower,
            Vec::with_capacity(references.len()),
        );
        follower
            .synchronize_history(SyncTarget::ConfirmedLatest)
            .await?;
        let height = follower.find_payments(Vec::new()).await?.guard.height;
        // Short lookups let the batches' own lookups interleave.
        while let Some(chunk) = references[results.len()..]
            .chunks(PAYMENTS_PER_BATCH)
            .next()
        {
            let lookup = follower.find_payments(chunk.to_vec()).await?;
            for payments in &lookup.results {
                if follower.has_unproven_settlement(&lookup, payments).await? {
                    return Err(OutboxError::HistoryPruned);
                }
            }
            match follower.is_sufficient(&lookup, height) {
                true => results.extend(
                    lookup
                        .results
                        .into_iter()
                        .map(PaymentReceipt::select_result),
                ),
                false => {
                    follower
                        .synchronize_history(SyncTarget::Height(height))
                        .await?
                }
            }
        }
        Ok(results)
    }

    /// Whether the record has a settled payment with `reference`. Unlike [`Self::find_payments`], it
    /// reads no feed, so `false` does not mean that the reference is unpaid.
    pub async fn has_recorded_payment(&self, reference: Reference) -> Result<bool, OutboxError> {
        let lookup = self
            .0
            .sender
            .follower
            .find_payments(vec![reference])
            .await?;
        let mut payments = lookup.results.iter().flatten();
        Ok(payments.any(|found| found.receipt.outcome.is_settled()))
    }

    /// Returns the settled payments for which `is_match` holds, in the order of the chain, and a
    /// height up to which they are complete. It reads the whole record, and pays nothing.
    pub async fn list_settled_payments(
        &self,
        is_match: impl Fn(&PaymentReceipt) -> bool + Send + Sync + 'static,
    ) -> Result<(Vec<PaymentReceipt>, Height), OutboxError> {
        let (follower, is_match) = (&self.0.sender.follower, Arc::new(is_match));
        loop {
            self.find_payments(&[]).await?;
            let height = follower.find_payments(Vec::new()).await?.guard.height;
            follower.prove_history().await?;
            let is_match = is_match.clone();
            let listing = follower.access_history(move |history, _| {
                history.list_payments(|found| found.receipt.outcome.is_settled() && is_match(found))
            });
            // A record that the scan finds corrupt is replaced by an empty one.
            let (payments, listed_height) = listing.await?;
            if listed_height >= height {
                return Ok((payments, height));
            }
        }
    }

    /// Returns the last height at which the record can lack pruned payments, or 0. It is current
    /// after [`Self::find_payments`].
    pub async fn get_gap_end(&self) -> Result<Height, OutboxError> {
        let follower = &self.0.sender.follower;
        Ok(follower.find_payments(Vec::new()).await?.gap_end)
    }

    /// Adds the payments that the validators retain in a gap of the record. A validator that was down
    /// when the gap was recorded can have some of its blocks.
    pub async fn search_gap(&self) -> Result<(), OutboxError> {
        self.0.sender.follower.search_gap().await
    }

    /// Passes the ID of each later batch to `record_batch`, on a blocking thread, and sends the batch
    /// only if that succeeds. A caller that stores the IDs recognizes its own payments after a crash.
    pub fn set_batch_recorder(
        &self,
        record_batch: impl Fn(BatchId) -> Result<(), OutboxError> + Send + Sync + 'static,
    ) {
        *self.0.sender.batch_recorder.lock() = Some(Arc::new(record_batch));
    }

    /// Returns the payments that [`Self::open`] resumed, once. They are paid without this call too.
    pub fn take_resumed_payments(&self) -> Vec<(Payment, PendingPayment)> {
        std::mem::take(&mut self.0.resumed_payments.lock())
    }

    /// Adds final transfers that were signed without their reference. The chain does not know
    /// these references, so only this state directory protects them.
    pub async fn import_payments(&self, payments: Vec<PaymentReceipt>) -> Result<(), OutboxError> {
        self.0.sender.follower.import_payments(payments).await
    }

    /// Permits paying the references of a batch that has no result in the record of release 0.2.0.
    /// The caller must know that it did not execute and never will: see [`OutboxError::OldBatch`].
    pub async fn release_old_batch(&self, id: BatchId) -> Result<(), OutboxError> {
        self.0.sender.old_batches.release_batch(id).await
    }

    /// Replaces the participant's key on the chain, and signs the unfinished payments with it. If the
    /// rotation executes after an error or a cancellation, the outbox still changes to `new_key`.
    pub async fn rotate_key(&self, new_key: impl Signer) -> Result<TransferReceipt, SubmitError> {
        let (sender, new_key) = (&self.0.sender, Arc::new(new_key));
        let _rotation = sender.rotation_lock.write().await;
        sender.select_signer().await.map_err(SubmitError::NotSent)?;
        let participant = sender.participant.borrow().clone();
        let candidate = Participant::new(sender.client.clone(), participant.id(), new_key.clone());
        sender
            .candidate_signers
            .lock()
            .extend([participant.clone(), candidate]);
        let receipt = participant.rotate_own_key(&new_key).await?;
        self.set_signer(new_key);
        Ok(receipt)
    }

    /// Signs the unfinished and all later payments with `signer`, after a rotation elsewhere.
    pub fn set_signer(&self, signer: impl Signer) {
        self.0.sender.candidate_signers.lock().clear();
        self.0.sender.participant.send_modify(|participant| {
            *participant = Participant::new(participant.client().clone(), participant.id(), signer);
        });
    }

    /// Stops paying and saves the record. Unfinished payments get [`OutboxError::Closed`]. Without
    /// this call, the next process reads the last seconds from the chain again.
    pub async fn close(&self) -> Result<(), OutboxError> {
        self.0.stop_tasks();
        let Sender {
            follower,
            pending,
            executed_height,
            has_panicked,
            ..
        } = &*self.0.sender;
        if *has_panicked.borrow() {
            return pending.close_queue().await;
        }
        let height = *executed_height.borrow();
        if height > Height(0) {
            let synchronization = follower.synchronize_history(SyncTarget::Height(height));
            let _ = tokio::time::timeout(CLOSE_SYNC_TIMEOUT, synchronization).await;
        }
        pending
            .close_queue()
            .await
            .and(follower.flush_payments(0).await)
    }
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, OutboxError> + Send + 'static,
) -> Result<T, OutboxError> {
    match tokio::task::spawn_blocking(operation).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(OutboxError::Closed),
    }
}
