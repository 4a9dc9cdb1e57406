//! The files of earlier releases.

mod migration;
mod old_batches;

use std::path::Path;

use saltmarsh_types::{BatchId, ProtocolVersion};

use super::error::OutboxError;
use super::follower::Follower;
use super::imports::ImportDirectory;
use super::options::OutboxOptions;
use super::payment::{PaymentReceipt, PaymentRequest};
use crate::Client;
use old_batches::OldBatches;

pub(super) struct Legacy {
    old_batches: OldBatches,
}

impl Legacy {
    /// Converts the files whose paths start with `prefix`. It blocks.
    pub fn open(
        prefix: &Path,
        imports: &ImportDirectory,
        options: &OutboxOptions,
    ) -> Result<Self, OutboxError> {
        let accepts_gap = options.accepted_pruned_height.is_some();
        migration::migrate_record(&prefix.with_extension("sqlite"), imports, accepts_gap)?;
        let old_batches = OldBatches::open(imports)?;
        Ok(Self { old_batches })
    }

    pub async fn release_batch(&self, id: BatchId) -> Result<(), OutboxError> {
        self.old_batches.release_batch(id).await
    }

    /// Whether [`Self::check_legacy_payments`] is needed. A batch job asks before its first lookup.
    pub fn may_refuse(&self, client: &Client) -> bool {
        client.genesis().validator_set().protocol_version() < ProtocolVersion::V3
            || !self.old_batches.list_batches().is_empty()
    }

    /// Returns for each of `requests`, which would be sent, the reason why it must not be.
    pub async fn check_legacy_payments(
        &self,
        client: &Client,
        follower: &Follower,
        requests: &[PaymentRequest],
    ) -> Result<Vec<Option<OutboxError>>, OutboxError> {
        let mut refusals = vec![None; requests.len()];
        for batch in self.old_batches.list_batches() {
            let is_blocked =
                |request: &PaymentRequest| batch.references.contains(&request.payment.reference);
            if requests.iter().any(is_blocked) {
                match self
                    .old_batches
                    .resolve_batch(&batch, client, follower)
                    .await
                {
                    Err(error @ OutboxError::OldBatch { .. }) => {
                        for (refusal, request) in refusals.iter_mut().zip(requests) {
                            if is_blocked(request) {
                                *refusal = Some(error.clone());
                            }
                        }
                    }
                    result => result?,
                }
            }
        }
        // Releases 0.1.0 and 0.2.0 cannot use a later version.
        if client.genesis().validator_set().protocol_version() < ProtocolVersion::V3 {
            let aliases = requests
                .iter()
                .map(|request| request.payment.derive_alias());
            let lookup = follower.find_payments(aliases.collect()).await?;
            for (refusal, attempts) in refusals.iter_mut().zip(lookup.results) {
                if let Some(found) = PaymentReceipt::select_result(attempts) {
                    let key = found.receipt.batch_key;
                    *refusal = Some(OutboxError::ImportedAlias { key });
                }
            }
        }
        Ok(refusals)
    }
}
