//! The checks that [`crate::Ledger::replay_block`] omits, in a form that runs on any thread.

use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Batch, ExecutedBlock};

use crate::admission::{resolve_signing_key, verify_possession_proof, verify_signatures};
use crate::builder::{set_receipt_fields, start_header};
use crate::validation::compare_headers;
use crate::{BatchError, FinalizedMetadata, InvalidBlock};

impl FinalizedMetadata {
    /// Checks the header and the batch signatures of `block`, whose replay on this state succeeded
    /// and produced `child`. Replay and this check together equal validation.
    /// `uses_batch_verifier` replaces [`Self::verify_signature`] with the validators' verifier.
    ///
    /// # Panics
    /// Panics unless [`crate::Ledger::set_state_root`] has set the root that the header needs.
    pub fn verify_child(
        &self,
        block: &ExecutedBlock,
        child: &Self,
        uses_batch_verifier: bool,
    ) -> Result<(), InvalidBlock> {
        let ExecutedBlock {
            header,
            payload,
            batches,
            outcomes,
            ..
        } = block;
        let mut expected = start_header(&self.state, header.view, header.timestamp_ms)?
            .expect("the caller has set the state root");
        set_receipt_fields(&mut expected, batches, outcomes, child.validator_set());
        if let Some(feeds) = &child.state.feeds {
            // Replay has reproduced the entry values.
            expected.entries_root = block.build_entries_tree()?.root();
            expected.heads_root = feeds.compute_heads_root();
        }
        expected.payload_digest = hash_bytes(payload);
        compare_headers(header, &expected)?;
        let results: Vec<_> = if uses_batch_verifier {
            let results = verify_signatures(&self.state, batches, |_| Ok(()));
            results.into_iter().map(|result| result.map(drop)).collect()
        } else {
            batches
                .iter()
                .map(|batch| self.verify_signature(batch))
                .collect()
        };
        for (batch, result) in batches.iter().zip(results) {
            let key = batch.key();
            result.map_err(|cause| InvalidBlock::InvalidBatch { key, cause })?;
        }
        Ok(())
    }

    /// Verifies the signature of `batch`, or the authority's approvals, with this state's keys.
    ///
    /// Uses the signature library's verifier, so an audit does not depend on the batched verifier
    /// with which validators accepted the block.
    pub fn verify_signature(&self, batch: &Batch) -> Result<(), BatchError> {
        let signer = batch.key().participant;
        let Some(public_key) = resolve_signing_key(&self.state, batch)? else {
            return Ok(());
        };
        let message = batch.get_signing_message(self.genesis.network_id());
        if !public_key.verify(&message, batch.signature()) {
            return Err(BatchError::InvalidSignature(signer));
        }
        verify_possession_proof(self.genesis.network_id(), batch)
    }
}
