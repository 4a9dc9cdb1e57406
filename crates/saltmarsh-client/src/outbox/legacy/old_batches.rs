//! The batches that have no result in the record of release 0.2.0.
//!
//! They have no guard, and may have executed in pruned blocks or may still execute. So their
//! references are not paid until the chain has resolved them. Other references do not wait.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;
use saltmarsh_types::{BatchId, BatchKey, Digest, Reference, impl_struct_codec};

use crate::outbox::database::{DatabaseError, ignore_absence, run_blocking};
use crate::outbox::error::OutboxError;
use crate::outbox::follower::Follower;
use crate::outbox::imports::ImportDirectory;
use crate::outbox::payment::{Payment, PaymentReceipt};
use crate::{Client, SubmitError, TransferReceipt};

/// Of a file in the [`ImportDirectory`] with the transfers of one batch.
pub(super) const BATCH_EXTENSION: &str = "batch";

pub(super) struct OldTransfer {
    pub batch_key: BatchKey,
    pub batch_digest: Digest,
    pub index: u16,
    pub payment: Payment,
}

impl_struct_codec!(OldTransfer {
    batch_key,
    batch_digest,
    index,
    payment
});

pub(super) struct OldBatch {
    key: BatchKey,
    path: PathBuf,
    transfers: Vec<OldTransfer>,
    pub references: HashSet<Reference>,
}

pub(super) struct OldBatches(Mutex<Vec<Arc<OldBatch>>>);

impl OldBatches {
    /// It blocks.
    pub fn open(directory: &ImportDirectory) -> Result<Self, OutboxError> {
        let mut batches = Vec::new();
        for path in directory.list_files(BATCH_EXTENSION)? {
            let transfers: Vec<OldTransfer> = match directory.read_items(&path) {
                // Another process has resolved the batch.
                Err(_) if matches!(path.try_exists(), Ok(false)) => continue,
                result => result?,
            };
            let references = transfers.iter().map(|transfer| transfer.payment.reference);
            if let Some(first) = transfers.first() {
                batches.push(Arc::new(OldBatch {
                    key: first.batch_key,
                    path,
                    references: references.collect(),
                    transfers,
                }));
            }
        }
        Ok(Self(Mutex::new(batches)))
    }

    pub fn list_batches(&self) -> Vec<Arc<OldBatch>> {
        self.0.lock().clone()
    }

    /// Imports the payments of `batch` if it executed, and releases it.
    ///
    /// # Errors
    /// [`OutboxError::OldBatch`] means that waiting would not resolve it.
    pub async fn resolve_batch(
        &self,
        batch: &OldBatch,
        client: &Client,
        follower: &Follower,
    ) -> Result<(), OutboxError> {
        let (key, parameters) = (batch.key, client.genesis().parameters());
        let build_error = |cause: &str| OutboxError::OldBatch {
            key,
            reason: format!(
                "{cause}; if you know that it neither settled nor can execute, delete {} and open the outbox again",
                batch.path.display()
            ),
        };
        let current_id = client.generate_batch_id().await?;
        if parameters.get_validity_range(&key.id).start()
            > parameters.get_validity_range(&current_id).end()
        {
            return Err(build_error(
                "its ID has a future time, at which it can execute unless its key is rotated",
            ));
        }
        match client.wait_for_batch(key).await {
            Ok(execution) => {
                let transfers = batch.transfers.iter().filter(|transfer| {
                    let outcome = execution.outcomes.get(usize::from(transfer.index));
                    transfer.batch_digest == execution.digest
                        && outcome.is_some_and(|outcome| outcome.is_settled())
                });
                let payments = Vec::from_iter(transfers.map(|transfer| PaymentReceipt {
                    payment: transfer.payment,
                    receipt: TransferReceipt::new(key, &execution, transfer.index.into()),
                    is_repeated: true,
                }));
                follower.import_payments(payments).await?;
            }
            Err(SubmitError::Expired(_)) => {}
            Err(SubmitError::Unresolved { cause, .. } | SubmitError::Refused { cause, .. }) => {
                return Err(match cause.code() {
                    Some(ErrorCode::HistoryPruned) => build_error(&cause.to_string()),
                    _ => SubmitError::Unresolved { key, cause }.into(),
                });
            }
            Err(error) => return Err(error.into()),
        }
        self.release_batch(key.id).await
    }

    pub async fn release_batch(&self, id: BatchId) -> Result<(), OutboxError> {
        for batch in self.list_batches() {
            if batch.key.id == id {
                run_blocking(move || {
                    ignore_absence(fs::remove_file(&batch.path))
                        .map_err(|error| DatabaseError::from(error).add_path(&batch.path))
                })
                .await?;
            }
        }
        self.0.lock().retain(|batch| batch.key.id != id);
        Ok(())
    }
}
