//! Lets the chain recognize a file without references that several hosts pay at once.
//!
//! Its generated references are derived from its rows, so each host sends the same ones, and the
//! outbox pays them once. The derivation is keyed, so that a payee cannot test guesses of other rows.

use anyhow::{Result, ensure};
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{Encode, Height, Reference};

use super::history::{EarlierFile, History};
use super::instruction::{Instruction, derive_first_reference, generate_reference};
use super::lookup::{LOOKUP_ROW_COUNT, Rows};
use super::manifest::Claim;
use super::state::RowState;

impl Rows<'_> {
    /// Returns the first unused `first_reference` that is derived from `instruction`, or `None` if it
    /// needs a random one. It must precede the comparison with other hosts' files: a payment that is
    /// final before that refuses the file, and a later one has these references.
    ///
    /// Fails if an unknown equal file has used them, unless all of its rows were rejected.
    pub async fn find_shared_id(
        &self,
        history: &History,
        instruction: &Instruction,
    ) -> Result<Option<Reference>> {
        if !instruction.has_generated_references || self.arguments.allow_duplicate {
            return Ok(None);
        }
        let participant = self.participant;
        for attempt_count in 0_u64.. {
            let input = hash_parts(&[
                b"SM1:PAYS",
                &participant.client().genesis().network_id().to_bytes(),
                &participant.id().to_bytes(),
                &instruction.payments_digest.0,
                &instruction.details_digest.0,
                &attempt_count.to_bytes(),
            ]);
            let Some(seed) = participant.compute_keyed_digest(&input).await? else {
                break;
            };
            let id = derive_first_reference(&seed.0);
            if history.files.contains_key(&id) {
                continue;
            }
            let (final_count, rejected_count) = self.count_generated_payments(id).await?;
            if final_count == 0 {
                // Pruned blocks can have the references, from an equal file. Only with a date does
                // that file have the same payments, and not those of an earlier period.
                let is_usable = instruction.max_execution_time_ms > 0
                    || self.outbox.get_gap_end().await? == Height(0);
                return Ok(is_usable.then_some(id));
            }
            let row_count = self.states.len() - self.file.count_references();
            ensure!(
                rejected_count == row_count,
                "{} rows may be paid already, by an equal file whose journal this host lacks; see `saltmarsh statement`. \
                 Resume that file beside its journal. If all are new payments, pass --allow-duplicate",
                row_count - rejected_count
            );
        }
        Ok(None)
    }

    /// Returns how many references that the instruction with `id` generates for the file are final,
    /// and how many of those were rejected.
    async fn count_generated_payments(&self, id: Reference) -> Result<(usize, usize)> {
        let (mut final_count, mut rejected_count) = (0, 0);
        let indexes = 0..self.states.len();
        for start_index in indexes.clone().step_by(LOOKUP_ROW_COUNT) {
            let chunk = (indexes.clone().skip(start_index).take(LOOKUP_ROW_COUNT))
                .filter(|&index| self.file.transfers[index].reference.is_none());
            let references = Vec::from_iter(chunk.map(|index| generate_reference(id, index)));
            for paid in self
                .outbox
                .find_payments(&references)
                .await?
                .iter()
                .flatten()
            {
                final_count += 1;
                rejected_count += usize::from(!paid.receipt.outcome.is_settled());
            }
        }
        Ok((final_count, rejected_count))
    }

    /// Makes each row whose generated reference has settled either final or unconfirmed. Another
    /// host's equal file can be other payments, unlike a retry of a row that `own` had rejected.
    pub fn attribute_generated_receipts(&mut self, own: &EarlierFile) -> Result<()> {
        if !own.entry.instruction.has_shared_references {
            return Ok(());
        }
        let is_accepted =
            self.arguments.accept_already_paid || self.arguments.accept_changed_details;
        let mut rows = self.states.iter_mut().zip(&self.file.transfers);
        own.visit_rows(|row| {
            if let Some((state, transfer)) = rows.next()
                && transfer.reference.is_none()
                && let Some(mut receipt) = state.get_receipt().copied()
                && receipt.outcome.is_settled()
            {
                receipt.is_repeated = !own.entry.batches.contains_key(&receipt.batch_id);
                *state = match receipt.is_repeated && row.claim == Claim::Open && !is_accepted {
                    true => RowState::Unconfirmed(receipt),
                    false => RowState::Final(receipt),
                };
            }
        })
    }
}
