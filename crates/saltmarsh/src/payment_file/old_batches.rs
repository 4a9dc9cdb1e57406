//! The batches that releases 0.1.0 and 0.2.0 signed and stored in a journal. They are never sent
//! again: their rows go to the outbox only once the batch cannot execute.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use saltmarsh_api::Execution;
use saltmarsh_client::{Participant, SubmitError, TransferReceipt};
use saltmarsh_types::{Batch, BatchId, Decode, Height, Outcome, Transfer, json};
use serde::{Deserialize, Serialize};

use super::state::{RowReceipt, RowState};
use crate::output::format_timestamp;

/// Part of the format: batch `i` has the rows from `i * ROWS_PER_BATCH`.
const ROWS_PER_BATCH: usize = 1000;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchRecord {
    Signed {
        batch_index: usize,
        batch_id: BatchId,
        #[serde(with = "json::hex_bytes")]
        encoding: Bytes,
    },
    Expired {
        batch_index: usize,
    },
    Final {
        batch_index: usize,
        batch_id: BatchId,
        execution: Execution,
    },
    /// Rows that are left out of their batch, because other batches paid their references.
    Repeated {
        rows: Vec<(usize, FirstPayment)>,
    },
}

/// The batch ID, index in that batch, height and timestamp with which a reference was paid.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FirstPayment(BatchId, u16, Height, u64);

#[derive(Clone, Default)]
pub struct OldBatches {
    /// By batch index: the batches that have not expired, each with its execution if it is final.
    batches: BTreeMap<usize, (Batch, Option<Execution>)>,
    /// By row index.
    first_payments: BTreeMap<usize, FirstPayment>,
    /// Includes the expired batches.
    pub batch_ids: HashSet<BatchId>,
    pub first_batch_id: Option<BatchId>,
}

/// A row in a batch that has executed or may execute.
pub struct SentRow<'a> {
    pub row_index: usize,
    pub batch: &'a Batch,
    pub index: u16,
    pub execution: Option<&'a Execution>,
}

impl SentRow<'_> {
    pub fn get_receipt(&self) -> Option<TransferReceipt> {
        Some(TransferReceipt::new(
            self.batch.key(),
            self.execution?,
            self.index.into(),
        ))
    }

    pub fn get_transfer(&self) -> &Transfer {
        &self.batch.transfers()[usize::from(self.index)]
    }
}

impl OldBatches {
    pub fn apply_record(&mut self, record: BatchRecord) -> Result<()> {
        match record {
            BatchRecord::Signed {
                batch_index,
                batch_id,
                encoding,
            } => {
                self.batch_ids.insert(batch_id);
                self.first_batch_id.get_or_insert(batch_id);
                self.batches
                    .insert(batch_index, (Batch::from_bytes(encoding)?, None));
            }
            BatchRecord::Expired { batch_index } => drop(self.batches.remove(&batch_index)),
            BatchRecord::Final {
                batch_index,
                execution,
                ..
            } => match self.batches.get_mut(&batch_index) {
                Some((batch, result)) if batch.transfers().len() == execution.outcomes.len() => {
                    *result = Some(execution)
                }
                _ => bail!("the result of batch_index {batch_index} matches no signed batch"),
            },
            BatchRecord::Repeated { rows } => self.first_payments.extend(rows),
        }
        Ok(())
    }

    /// Returns the batches that have not executed and never will.
    pub fn list_expired_ids(&self) -> HashSet<BatchId> {
        let current_ids = self.batches.values().map(|(batch, _)| batch.key().id);
        &self.batch_ids - &current_ids.collect()
    }

    pub fn list_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.batches
            .values()
            .flat_map(|(batch, _)| batch.transfers())
    }

    pub fn list_sent_rows(&self) -> impl Iterator<Item = SentRow<'_>> {
        self.batches
            .iter()
            .flat_map(|(batch_index, (batch, execution))| {
                (batch_index.saturating_mul(ROWS_PER_BATCH)..usize::MAX)
                    .filter(|row_index| !self.first_payments.contains_key(row_index))
                    .zip(0..batch.transfers().len() as u16)
                    .map(|(row_index, index)| SentRow {
                        row_index,
                        batch,
                        index,
                        execution: execution.as_ref(),
                    })
            })
    }

    /// Returns the index and state of each row that is paid, rejected or may be paid.
    pub fn list_states(&self) -> impl Iterator<Item = (usize, RowState)> {
        let sent_states = self.list_sent_rows().map(|row| {
            let state = match row.get_receipt() {
                Some(receipt) => RowState::Final(RowReceipt::new(&receipt, false)),
                None => RowState::Blocked(row.batch.key().id, row.index),
            };
            (row.row_index, state)
        });
        sent_states.chain(self.first_payments.iter().map(|(&row_index, &payment)| {
            let FirstPayment(batch_id, index, height, timestamp_ms) = payment;
            let receipt = RowReceipt {
                batch_id,
                index,
                height,
                timestamp_ms,
                outcome: Outcome::Settled,
                is_repeated: true,
            };
            (row_index, RowState::Final(receipt))
        }))
    }

    /// Waits for the batches that are not final, and returns a record or an error for each.
    pub async fn resolve_batches(&self, participant: &Participant) -> Vec<Result<BatchRecord>> {
        let open_batches = self
            .batches
            .iter()
            .filter(|(_, (_, execution))| execution.is_none());
        join_all(open_batches.map(|(&batch_index, (batch, _))| async move {
            let batch_id = batch.key().id;
            Ok(match find_execution(participant, batch).await? {
                Some(execution) => BatchRecord::Final {
                    batch_index,
                    batch_id,
                    execution,
                },
                None => BatchRecord::Expired { batch_index },
            })
        }))
        .await
    }
}

/// Returns `None` if `batch` has not executed and never will.
async fn find_execution(participant: &Participant, batch: &Batch) -> Result<Option<Execution>> {
    let (client, batch_id) = (participant.client(), batch.key().id);
    let parameters = client.genesis().parameters();
    let is_after = |other_id| {
        parameters.get_validity_range(&batch_id).start()
            > parameters.get_validity_range(&other_id).end()
    };
    if is_after(client.generate_batch_id().await?) {
        // A lagging validator can hold the certified time back, so that an executed batch appears to
        // be a future one. The local clock must therefore agree.
        ensure!(
            is_after(saltmarsh_client::generate_batch_id())
                && is_revoked(participant, batch).await?,
            "batch {batch_id} was signed with the future time {}. It has not executed, but any validator that received it can execute it then, so its rows are not signed again. \
             Repeat the command after that time, or at once after revoking the signature with `saltmarsh participant rotate-key`",
            format_timestamp(batch_id.timestamp_ms())
        );
        return Ok(None);
    }
    match client.wait_for_batch(batch.key()).await {
        Ok(execution) => Ok(Some(execution).filter(|execution| execution.digest == batch.digest())),
        Err(SubmitError::Expired(_)) => Ok(None),
        Err(error) => Err(error).with_context(|| {
            format!("batch {batch_id} may have executed, so its rows are not signed again; if the validators have pruned its blocks, configure an endpoint that retains them")
        }),
    }
}

/// Whether a key rotation has revoked the signature of `batch`. A new batch executes only if the
/// ledger has the new key, so a validator that misreports the key cannot cause a second payment.
async fn is_revoked(participant: &Participant, batch: &Batch) -> Result<bool> {
    let client = participant.client();
    let ledger_key = client.get_participant(participant.id()).await?.public_key;
    let message = batch.get_signing_message(client.genesis().network_id());
    Ok(ledger_key == *participant.public_key()
        && !ledger_key.verify(&message, batch.signature().as_ref()))
}
