//! The files and transfers of releases before 0.5.0. `docs/participants/migration.md` describes the rules.
//!
//! Paying uses only [`Legacy::check_queue`] and [`LegacyPayments::check_payments`], which can only refuse.
//! The other methods serve `saltmarsh migrate`.

mod old_batches;
mod old_record;
mod queue;
mod unreferenced;

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use saltmarsh_api::Execution;
use saltmarsh_types::{BatchId, Height, ParticipantId, ProtocolVersion, Reference};
use tokio::sync::OnceCell;

use super::database::run_blocking;
use super::error::OutboxError;
use super::follower::Follower;
use super::imports::ImportDirectory;
use super::options::OutboxOptions;
use super::payment::{PaymentReceipt, PaymentRequest};
use crate::Client;
use old_batches::OldBatches;
pub use old_batches::OldTransfer;
pub use queue::OldQueue;
use queue::QueueFile;
pub use unreferenced::{UnreferencedTransfer, UnreferencedTransfers};

/// Of a file in the [`ImportDirectory`] with the first reference that a journal generated.
const FIRST_REFERENCE_EXTENSION: &str = "generated";

pub(super) struct Legacy {
    /// The common path of the outbox's files.
    prefix: PathBuf,
    imports: ImportDirectory,
    queue: QueueFile,
    accepted_height: Height,
    old_batches: OldBatches,
    unreferenced: OnceCell<UnreferencedTransfers>,
}

impl Legacy {
    /// Converts the files whose paths start with `prefix`. It blocks.
    pub fn open(
        prefix: &Path,
        imports: &ImportDirectory,
        options: &OutboxOptions,
    ) -> Result<Self, OutboxError> {
        let accepts_gap = options.accepted_pruned_height.is_some();
        old_record::migrate_record(&prefix.with_extension("sqlite"), imports, accepts_gap)?;
        Ok(Self {
            prefix: prefix.into(),
            imports: imports.clone(),
            queue: QueueFile {
                path: prefix.with_extension("queue.sqlite"),
                owner: imports.owner,
            },
            accepted_height: options.accepted_pruned_height.unwrap_or_default(),
            old_batches: OldBatches::open(imports)?,
            unreferenced: OnceCell::new(),
        })
    }

    /// Fails if the queue of an earlier release can have a payment.
    pub async fn check_queue(&self) -> Result<(), OutboxError> {
        let queue = self.queue.clone();
        run_blocking(move || queue.check_empty()).await
    }

    /// Whether [`LegacyPayments::check_payments`] is needed. A batch job asks before its first lookup.
    pub fn may_refuse(&self, client: &Client) -> bool {
        began_without_guards(client) || !self.old_batches.list_batches().is_empty()
    }
}

/// Whether releases 0.1.0 and 0.2.0 can have used the network.
fn began_without_guards(client: &Client) -> bool {
    client.genesis().validator_set().protocol_version() < ProtocolVersion::V3
}

/// What an outbox knows about the payments of releases before 0.5.0.
#[derive(Clone, Copy)]
pub struct LegacyPayments<'a> {
    pub(super) legacy: &'a Legacy,
    pub(super) client: &'a Client,
    pub(super) follower: &'a Follower,
}

impl<'a> LegacyPayments<'a> {
    /// Returns for each of `requests`, which would be sent, the reason why it must not be.
    pub async fn check_payments(
        self,
        requests: &[PaymentRequest],
    ) -> Result<Vec<Option<OutboxError>>, OutboxError> {
        let mut refusals = vec![None; requests.len()];
        for batch in self.legacy.old_batches.list_batches() {
            let is_blocked = |request: &PaymentRequest| batch.can_have_paid(&request.payment);
            if !requests.iter().any(is_blocked) {
                continue;
            }
            match (self.legacy.old_batches)
                .resolve_batch(&batch, self.client, self.follower)
                .await
            {
                Err(error @ OutboxError::OldBatch { .. }) => {
                    let blocked = refusals
                        .iter_mut()
                        .zip(requests)
                        .filter(|(_, request)| is_blocked(request));
                    blocked.for_each(|(refusal, _)| *refusal = Some(error.clone()));
                }
                result => _ = result?,
            }
        }
        if !began_without_guards(self.client) {
            return Ok(refusals);
        }
        let aliases = requests
            .iter()
            .map(|request| request.payment.derive_alias());
        let lookup = self.follower.find_payments(aliases.collect()).await?;
        let unreferenced = self.load_unreferenced_transfers().await?;
        for ((refusal, request), attempts) in refusals.iter_mut().zip(requests).zip(lookup.results)
        {
            let alias =
                PaymentReceipt::select_result(attempts).map(|found| OutboxError::ImportedAlias {
                    key: found.receipt.batch_key,
                });
            let transfers = unreferenced
                .get(&request.payment.content())
                .filter(|_| !request.allow_duplicate);
            let equal = transfers.and_then(|transfers| transfers.last()).map(|old| {
                OutboxError::LegacyMatch {
                    batch_id: old.batch_id,
                }
            });
            *refusal = refusal.take().or(alias).or(equal);
        }
        Ok(refusals)
    }

    /// Returns the transfers without a reference from before protocol version 3.
    pub async fn load_unreferenced_transfers(
        self,
    ) -> Result<&'a UnreferencedTransfers, OutboxError> {
        let Legacy {
            prefix,
            imports,
            accepted_height,
            unreferenced,
            ..
        } = self.legacy;
        // The authority has no payment files.
        let can_exist =
            began_without_guards(self.client) && imports.owner.1 != ParticipantId::AUTHORITY;
        let load_transfers = async || match can_exist {
            true => {
                Box::pin(unreferenced::load_transfers(
                    self.client,
                    imports.owner.1,
                    prefix,
                    *accepted_height,
                ))
                .await
            }
            false => Ok(UnreferencedTransfers::new()),
        };
        unreferenced.get_or_try_init(load_transfers).await
    }

    /// Stores the `transfers` of one batch, waits until it is final, and imports those that settled.
    /// Returns `None` if it never executes.
    ///
    /// # Errors
    /// After [`OutboxError::OldBatch`], the references of `transfers` stay blocked.
    pub async fn resolve_batch(
        self,
        transfers: Vec<OldTransfer>,
    ) -> Result<Option<Execution>, OutboxError> {
        let old_batches = &self.legacy.old_batches;
        match old_batches
            .add_batch(&self.legacy.imports, transfers)
            .await?
        {
            Some(batch) => {
                old_batches
                    .resolve_batch(&batch, self.client, self.follower)
                    .await
            }
            None => Ok(None),
        }
    }

    /// Resolves the stored batches, whose blocks may be pruned later. An unresolvable one stays stored.
    pub async fn resolve_stored_batches(self) -> Result<(), OutboxError> {
        for batch in self.legacy.old_batches.list_batches() {
            match (self.legacy.old_batches)
                .resolve_batch(&batch, self.client, self.follower)
                .await
            {
                Ok(_) | Err(OutboxError::OldBatch { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Permits paying the references of a stored batch. The caller must know that it did not execute
    /// and never will: see [`OutboxError::OldBatch`].
    pub async fn release_batch(self, id: BatchId) -> Result<(), OutboxError> {
        self.legacy.old_batches.release_batch(id).await
    }

    /// Stores the first of the references that a journal generated for rows without one.
    pub async fn import_first_reference(self, reference: Reference) -> Result<(), OutboxError> {
        let imports = self.legacy.imports.clone();
        run_blocking(move || {
            let result = imports.write_items(FIRST_REFERENCE_EXTENSION, &[reference]);
            result
                .map(drop)
                .map_err(|error| error.add_path(&imports.path))
        })
        .await
    }

    pub async fn list_first_references(self) -> Result<HashSet<Reference>, OutboxError> {
        let imports = self.legacy.imports.clone();
        run_blocking(move || {
            let mut references = HashSet::new();
            for path in imports.list_files(FIRST_REFERENCE_EXTENSION)? {
                references.extend(imports.read_items::<Reference>(&path)?);
            }
            Ok(references)
        })
        .await
    }

    /// Fails while an outbox of an earlier release has the queue open.
    pub async fn read_queue(self) -> Result<OldQueue, OutboxError> {
        let file = self.legacy.queue.clone();
        run_blocking(move || file.read_queue()).await
    }

    /// Makes earlier releases refuse the queue, and this one ignore it. Fails if it differs from `exported`.
    pub async fn mark_queue(self, exported: OldQueue) -> Result<(), OutboxError> {
        let file = self.legacy.queue.clone();
        run_blocking(move || file.mark_queue(&exported)).await
    }
}
