//! Lets the chain recognize a file without references that several hosts pay at once.
//!
//! Its generated references are derived from its rows, so each host sends the same ones, and the
//! outbox pays them once. The derivation is keyed, so that a payee cannot test guesses of other rows.

use anyhow::Result;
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
            let Some(seed) = participant.compute_keyed_digest(&input) else {
                break;
            };
            let id = derive_first_reference(&seed.0);
            if !history.files.contains_key(&id) && !self.has_generated_payment(id).await? {
                // Pruned blocks can have the references.
                return Ok((self.outbox.get_gap_end().await? == Height(0)).then_some(id));
            }
        }
        Ok(None)
    }

    /// Whether the chain has a reference that the instruction with `id` generates for the file.
    async fn has_generated_payment(&self, id: Reference) -> Result<bool> {
        let indexes = 0..self.states.len();
        for start_index in indexes.clone().step_by(LOOKUP_ROW_COUNT) {
            let chunk = indexes.clone().skip(start_index).take(LOOKUP_ROW_COUNT);
            let references = Vec::from_iter(chunk.map(|index| generate_reference(id, index)));
            let payments = self.outbox.find_payments(&references).await?;
            if payments.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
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
