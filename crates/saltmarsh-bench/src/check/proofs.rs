//! Check 5: every proof verifies offline, proves what was asked, and is within the bound.

use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Decode, Encode, Proof, Receipt, ValidatorSet, get_max_proof_bytes};

use super::{Analysis, Check, Violations};
use crate::history::{Fingerprint, ProofResult, ProvenReceipt};

/// Verifies the proof file `bytes`, which answers a request for transfer `transfer_index` of batch
/// `sequence`. The history keeps this result instead of the 70 KB file.
pub fn verify_proof(
    validators: &ValidatorSet,
    sequence: u64,
    transfer_index: u16,
    bytes: &[u8],
) -> ProofResult {
    let list_receipts = || -> anyhow::Result<_> {
        let proof = Proof::from_slice(bytes)?.verify(validators)?;
        let receipts = proof.list_receipts();
        Ok(receipts
            .map(|verified| hash_receipt(verified.block().digest().into(), verified.receipt()))
            .collect())
    };
    ProofResult {
        sequence,
        transfer_index,
        size_bytes: bytes.len(),
        receipts: list_receipts().map_err(|error| format!("{error:#}")),
    }
}

fn hash_receipt(block: Fingerprint, receipt: &Receipt) -> ProvenReceipt {
    let receipt = hash_bytes(&receipt.to_bytes()).into();
    ProvenReceipt { block, receipt }
}

impl Analysis<'_> {
    pub(super) fn check_proofs(&self, violations: &mut Violations) {
        let validators = self.genesis.validator_set();
        let max_bytes = get_max_proof_bytes(
            validators.validator_count(),
            validators.scheme(),
            validators.protocol_version(),
        );
        for (validator, proof) in self.history.list_proofs() {
            let mut report = |problem: String| {
                violations.add(
                    Check::Proofs,
                    format_args!(
                        "validator {validator}'s proof of transfer {} of batch {} {problem}",
                        proof.transfer_index, proof.sequence
                    ),
                );
            };
            if proof.size_bytes > max_bytes {
                report(format!(
                    "has {} bytes, above the bound {max_bytes}",
                    proof.size_bytes
                ));
            }
            match (&proof.receipts, self.find_expected_receipt(proof)) {
                (Err(error), _) => report(format!("is invalid: {error}")),
                (Ok(receipts), Some(expected)) if receipts.contains(&expected) => {}
                _ => report("does not prove the ledger's receipt of that transfer".into()),
            }
        }
    }

    fn find_expected_receipt(&self, proof: &ProofResult) -> Option<ProvenReceipt> {
        let execution = self.get_execution(proof.sequence)?;
        let batch = self.rebuild_batch(proof.sequence)?;
        let index = usize::from(proof.transfer_index);
        let receipt = Receipt::new(&batch, index, *execution.outcomes.to_vec().get(index)?);
        Some(hash_receipt(self.ledger[&execution.height].block, &receipt))
    }
}
