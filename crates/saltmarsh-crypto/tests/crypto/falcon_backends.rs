//! Every Falcon backend that this processor supports must agree with the library.

use saltmarsh_crypto::{FalconBackend, PublicKey, Scheme, SecretKey, VerifyItem};

use crate::{falcon_cases, vectors};

#[test]
fn backends_agree_with_the_vectors_at_every_batch_size() {
    let vectors = vectors::parse_vectors(include_str!("../data/falcon-vectors.jsonl"));
    let keys: Vec<_> = vectors
        .iter()
        .map(|vector| PublicKey::decode(Scheme::falcon512(), &vector.public_key).unwrap())
        .collect();
    let items: Vec<_> = vectors
        .iter()
        .zip(&keys)
        .map(|(vector, public_key)| VerifyItem {
            public_key,
            message: &vector.message,
            signature: &vector.signature,
        })
        .collect();
    for backend in FalconBackend::detect_all() {
        assert!(backend.verify_batch(&[]).is_empty());
        for batch_size in 1..=items.len() {
            let mut results = items
                .chunks(batch_size)
                .flat_map(|batch| backend.verify_batch(batch));
            for vector in &vectors {
                assert_eq!(
                    results.next(),
                    Some(vector.valid),
                    "{backend:?}, {}",
                    vector.case
                );
            }
        }
    }
}

#[test]
fn backends_agree_with_the_library_on_boundary_and_mutated_inputs() {
    let secret_key = SecretKey::from_seed(Scheme::falcon512(), &[1; 32]);
    let results = (0..1000).flat_map(|seed| falcon_cases::compare_backends(seed, &secret_key));
    let (accepted, rejected): (Vec<_>, Vec<_>) = results.partition(|&is_valid| is_valid);
    assert!(accepted.len() > 4000 && rejected.len() > 4000);
}

#[test]
fn backends_delegate_keys_of_other_schemes() {
    let key = SecretKey::from_seed(Scheme::ml_dsa44(), &[1; 32]);
    let valid = VerifyItem {
        public_key: key.public_key(),
        message: b"vote",
        signature: &key.sign(b"vote"),
    };
    let invalid = VerifyItem {
        message: b"",
        ..valid
    };
    for backend in FalconBackend::detect_all() {
        assert_eq!(backend.verify_batch(&[valid, invalid]), [true, false]);
    }
}
