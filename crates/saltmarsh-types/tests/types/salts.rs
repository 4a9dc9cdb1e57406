//! A proof of one transfer does not confirm guesses of the other transfers of its batch.

use std::collections::BTreeSet;

use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_types::*;

use crate::SAMPLE;

#[test]
fn equal_receipts_have_different_leaves_under_each_signature() {
    let batch = &SAMPLE.chain.blocks[5].batches[0];
    let network_id = SAMPLE.network.genesis.network_id();
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        let secret_key = SecretKey::generate(scheme);
        let batches = [(); 2]
            .map(|()| Batch::sign(network_id, batch.key(), batch.content(), &secret_key).unwrap());
        let outcomes = vec![Outcome::Settled; 2 * batch.receipt_count()];
        let leaf_hashes = BTreeSet::from_iter(hash_receipts(&batches, &outcomes));
        assert_eq!(leaf_hashes.len(), outcomes.len());
    }
}

#[test]
fn transfer_proof_omits_the_batch_digest_salt_key_and_signature() {
    let batch = &SAMPLE.chain.blocks[5].batches[0];
    let proof = SAMPLE.chain.prove_receipts(5, &[(5, 0), (5, 4)]).to_bytes();
    for secret in [
        &batch.digest().0,
        &batch.derive_salt_key().0,
        &batch.signature()[..32],
    ] {
        assert!(!proof.windows(32).any(|window| window == secret));
    }
}
