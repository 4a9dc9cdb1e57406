//! `oversized_block`: valid blocks that are filled with the batches of a colluding participant.
//!
//! An invalid payload would end the term after one block.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use saltmarsh_consensus::BuildRequest;
use saltmarsh_crypto::SecretKey;
use saltmarsh_ledger::Ledger;
use saltmarsh_types::{Batch, Block, Genesis, decode_payload};

use crate::clock::get_unix_ms;
use crate::traffic::sign_padding_batch;

pub struct Padding {
    participant_key: Arc<SecretKey>,
    /// The output of the signing thread, which ends when this is dropped.
    batches: Option<Receiver<Batch>>,
}

impl Padding {
    pub fn new(participant_key: SecretKey) -> Self {
        Self {
            participant_key: participant_key.into(),
            batches: None,
        }
    }

    /// Starts or stops signing ahead. Only the upcoming leaders sign, so that the faulty validators
    /// do not take the CPU time of the honest ones on their machine.
    pub fn set_signing(&mut self, should_sign: bool, genesis: &Genesis) {
        if should_sign == self.batches.is_some() {
            return;
        }
        self.batches = should_sign.then(|| {
            let (sender, receiver) =
                sync_channel(genesis.validator_set().get_max_block_transfers());
            let (key, network_id) = (self.participant_key.clone(), *genesis.network_id());
            std::thread::spawn(move || {
                while sender
                    .send(sign_padding_batch(&network_id, &key, get_unix_ms()))
                    .is_ok()
                {}
            });
            receiver
        });
    }

    /// Returns `block` with padding up to the payload window, which is twice a full budget (L6).
    pub fn pad_block(
        &self,
        ledger: &Ledger,
        request: &BuildRequest,
        block: &Block,
    ) -> Option<Block> {
        let parameters = ledger.get_validator_set().parameters();
        let max_bytes = (2 * request.max_payload_bytes).min(parameters.max_block_bytes as usize);
        let mut payload_bytes = block.payload.len();
        let padding = self
            .batches
            .iter()
            .flat_map(Receiver::try_iter)
            .filter(|batch| {
                batch.key().id.timestamp_ms() + parameters.batch_ttl_ms > request.timestamp_ms
            })
            .take(parameters.max_block_transfers as usize - block.header.receipt_count as usize)
            .take_while(|batch| {
                payload_bytes += batch.encoding().len();
                payload_bytes <= max_bytes
            });
        let mut batches = decode_payload(&block.payload).ok()?;
        batches.extend(padding);
        ledger.build_block_from_batches(
            &request.parent,
            request.view,
            request.timestamp_ms,
            &batches,
        )
    }
}
