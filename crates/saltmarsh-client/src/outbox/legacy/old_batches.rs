//! The batches that have no result in a journal or the record of release 0.1.0 or 0.2.0.
//!
//! They have no guard, and may have executed in pruned blocks or may still execute. So their
//! references are not paid until the chain has resolved them. Other references do not wait.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use saltmarsh_api::{ErrorCode, Execution};
use saltmarsh_types::{BatchId, BatchKey, Digest, Reference, impl_struct_codec};

use crate::outbox::database::{DatabaseError, ignore_absence, run_blocking};
use crate::outbox::error::OutboxError;
use crate::outbox::follower::Follower;
use crate::outbox::imports::ImportDirectory;
use crate::outbox::payment::{Payment, PaymentReceipt};
use crate::{Client, SubmitError, TransferReceipt};

/// Of a file in the [`ImportDirectory`] with the transfers of one batch.
pub(super) const BATCH_EXTENSION: &str = "batch";

/// A transfer of such a batch. The reference of `payment` can be one that the batch lacks, or an alias.
pub struct OldTransfer {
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

impl OldTransfer {
    /// Returns its receipt if it settled in `execution`.
    pub fn find_settlement(&self, execution: &Execution) -> Option<PaymentReceipt> {
        let outcome = execution.outcomes.get(usize::from(self.index))?;
        (self.batch_digest == execution.digest && outcome.is_settled()).then(|| PaymentReceipt {
            payment: self.payment,
            receipt: TransferReceipt::new(self.batch_key, execution, self.index.into()),
            hold_outcome: None,
            is_repeated: true,
        })
    }
}

pub(super) struct OldBatch {
    key: BatchKey,
    path: PathBuf,
    transfers: Vec<OldTransfer>,
    references: HashSet<Reference>,
}

impl OldBatch {
    fn new(path: PathBuf, transfers: Vec<OldTransfer>) -> Option<Arc<Self>> {
        Some(Arc::new(Self {
            key: transfers.first()?.batch_key,
            path,
            references: transfers
                .iter()
                .map(|transfer| transfer.payment.reference)
                .collect(),
            transfers,
        }))
    }

    pub fn can_have_paid(&self, payment: &Payment) -> bool {
        self.references.contains(&payment.reference)
            || self.references.contains(&payment.derive_alias())
    }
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
            batches.extend(OldBatch::new(path, transfers));
        }
        Ok(Self(Mutex::new(batches)))
    }

    pub fn list_batches(&self) -> Vec<Arc<OldBatch>> {
        self.0.lock().clone()
    }

    /// Returns `None` if `transfers` is empty.
    pub async fn add_batch(
        &self,
        directory: &ImportDirectory,
        transfers: Vec<OldTransfer>,
    ) -> Result<Option<Arc<OldBatch>>, OutboxError> {
        let directory = directory.clone();
        let batch = run_blocking(move || {
            let path = directory.write_items(BATCH_EXTENSION, &transfers);
            let path = path.map_err(|error| error.add_path(&directory.path))?;
            Ok(OldBatch::new(path, transfers))
        })
        .await?;
        self.0.lock().extend(batch.clone());
        Ok(batch)
    }

    /// Imports the payments of `batch` if it executed, and releases it. Returns `None` if it never executes.
    ///
    /// # Errors
    /// [`OutboxError::OldBatch`] means that waiting would not resolve it.
    pub async fn resolve_batch(
        &self,
        batch: &OldBatch,
        client: &Client,
        follower: &Follower,
    ) -> Result<Option<Execution>, OutboxError> {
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
        let execution = match client.wait_for_batch(key).await {
            Ok(execution) => {
                Some(execution).filter(|found| found.digest == batch.transfers[0].batch_digest)
            }
            Err(SubmitError::Expired(_)) => None,
            Err(SubmitError::Unresolved { cause, .. } | SubmitError::Refused { cause, .. }) => {
                return Err(match cause.code() {
                    Some(ErrorCode::HistoryPruned) => build_error(&cause.to_string()),
                    _ => SubmitError::Unresolved { key, cause }.into(),
                });
            }
            Err(error) => return Err(error.into()),
        };
        let transfers = batch.transfers.iter();
        let payments =
            transfers.filter_map(|transfer| transfer.find_settlement(execution.as_ref()?));
        follower.import_payments(payments.collect()).await?;
        self.remove_file(batch.path.clone()).await?;
        Ok(execution)
    }

    pub async fn release_batch(&self, id: BatchId) -> Result<(), OutboxError> {
        for batch in self.list_batches() {
            if batch.key.id == id {
                self.remove_file(batch.path.clone()).await?;
            }
        }
        Ok(())
    }

    /// The record and a journal can both have one batch, with different references.
    async fn remove_file(&self, path: PathBuf) -> Result<(), OutboxError> {
        let path = run_blocking(move || match ignore_absence(fs::remove_file(&path)) {
            Ok(_) => Ok(path),
            Err(error) => Err(DatabaseError::from(error).add_path(&path)),
        })
        .await?;
        self.0.lock().retain(|batch| batch.path != path);
        Ok(())
    }
}
