//! Behavior common to the built-in signature schemes.

use std::collections::BTreeSet;

use rand::prelude::*;
use saltmarsh_crypto::{PublicKey, Scheme, SecretKey, VerifyItem, hash_bytes, verify_batch};

use crate::vectors::parse_vectors;

const FALCON_VECTORS: &str = include_str!("../data/falcon-vectors.jsonl");
const FALCON_1024_VECTORS: &str = include_str!("../data/falcon-1024-vectors.jsonl");
const ML_DSA_VECTORS: &str = include_str!("../data/ml-dsa-vectors.jsonl");

fn create_keys() -> [SecretKey; 3] {
    [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ]
    .map(|scheme| SecretKey::from_seed(scheme, &[7; 32]))
}

#[test]
fn schemes_have_stable_identifiers_and_sizes() {
    for (id, name, public_key_size, signature_size) in [
        (1, "falcon-512", 897, 666),
        (2, "ml-dsa-44", 1312, 2420),
        (3, "falcon-1024", 1793, 1280),
    ] {
        let scheme = Scheme::from_id(id).unwrap();
        assert_eq!(scheme.name(), name);
        assert_eq!(Scheme::from_name(&name.to_uppercase()), Some(scheme));
        assert_eq!(scheme.public_key_size(), public_key_size);
        assert_eq!(scheme.signature_size(), signature_size);
    }
    assert_eq!((0..=u8::MAX).filter_map(Scheme::from_id).count(), 3);
    assert_eq!(Scheme::from_name("falcon"), None);
}

#[test]
fn agrees_with_vectors_from_other_implementations() {
    for (scheme, json_lines, vector_count) in [
        (Scheme::falcon512(), FALCON_VECTORS, 45),
        (Scheme::ml_dsa44(), ML_DSA_VECTORS, 6),
        (Scheme::falcon1024(), FALCON_1024_VECTORS, 8),
    ] {
        let vectors = parse_vectors(json_lines);
        assert_eq!(vectors.len(), vector_count);
        for vector in vectors {
            let public_key = PublicKey::decode(scheme, &vector.public_key).unwrap();
            let is_valid = public_key.verify(&vector.message, &vector.signature);
            assert_eq!(is_valid, vector.valid, "{scheme} {}", vector.case);
        }
    }
}

#[test]
fn seed_derivation_is_stable() {
    let [falcon, ml_dsa, ..] = create_keys();
    assert_eq!(
        hash_bytes(falcon.public_key().as_bytes()).to_string(),
        "970bd3210b12aadd51789d7e80f2023b0ccafde7d76c3ed34caba6ec3a8aac00"
    );
    assert_eq!(
        ml_dsa.public_key().as_bytes(),
        parse_vectors(ML_DSA_VECTORS)[0].public_key
    );
}

#[test]
fn decoded_secret_key_signs_for_the_same_public_key() {
    for key in create_keys() {
        let decoded = SecretKey::decode(key.scheme(), &key.to_bytes()).unwrap();
        assert_eq!(decoded.public_key(), key.public_key());
        assert!(key.public_key().verify(b"vote", &decoded.sign(b"vote")));
    }
}

#[test]
fn generated_keys_reject_each_others_signatures() {
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        let signature = SecretKey::generate(scheme).sign(b"vote");
        assert!(
            !SecretKey::generate(scheme)
                .public_key()
                .verify(b"vote", &signature)
        );
    }
}

#[test]
fn concurrent_signatures_are_valid_and_distinct() {
    for key in create_keys() {
        let signatures = std::thread::scope(|scope| {
            let threads = [(); 8].map(|()| scope.spawn(|| key.sign(b"vote")));
            BTreeSet::from(threads.map(|thread| thread.join().unwrap().to_vec()))
        });
        assert_eq!(signatures.len(), 8);
        assert!(
            signatures
                .iter()
                .all(|signature| key.public_key().verify(b"vote", signature))
        );
    }
}

#[test]
fn mixed_batch_rejects_exactly_the_mutated_items() {
    let mut rng = StdRng::seed_from_u64(1);
    let keys = create_keys();
    let expected: Vec<bool> = (0..400).map(|_| rng.random_bool(0.3)).collect();
    let mut inputs = Vec::new();
    for &is_valid in &expected {
        let key = keys.choose(&mut rng).unwrap();
        let mut message = vec![rng.random(); rng.random_range(0..300)];
        let mut signature = key.sign(&message).to_vec();
        let index = rng.random_range(0..signature.len());
        match rng.random_range(0..5) {
            _ if is_valid => {}
            0 => message.push(0),
            1 => signature.push(0),
            2 => signature.truncate(index),
            3 => rng.fill(&mut signature[index.saturating_sub(16)..]),
            _ => signature[index] ^= 1 << rng.random_range(0..8),
        }
        inputs.push((key.public_key(), message, signature));
    }
    let items: Vec<_> = inputs
        .iter()
        .map(|(public_key, message, signature)| VerifyItem {
            public_key,
            message,
            signature,
        })
        .collect();
    assert_eq!(verify_batch(&items), expected);
    assert!(verify_batch(&[]).is_empty());
}

#[test]
fn rejects_every_bit_flip_in_the_padding_or_hints() {
    for key in create_keys() {
        let signature = key.sign(b"vote");
        for bit_index in 0..84 * 8 {
            let mut mutated = signature.to_vec();
            mutated[signature.len() - 1 - bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!key.public_key().verify(b"vote", &mutated));
        }
    }
}

#[test]
fn mutated_keys_are_rejected_or_decode_to_different_keys() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut mutate_byte = |bytes: &[u8]| {
        let mut mutated = bytes.to_vec();
        *mutated.choose_mut(&mut rng).unwrap() ^= rng.random_range(1..=u8::MAX);
        mutated
    };
    for key in create_keys() {
        let signature = key.sign(b"vote");
        for _ in 0..1000 {
            if let Ok(decoded) =
                PublicKey::decode(key.scheme(), &mutate_byte(key.public_key().as_bytes()))
            {
                assert!(!decoded.verify(b"vote", &signature));
                assert_ne!(&decoded, key.public_key());
            }
            if let Ok(decoded) = SecretKey::decode(key.scheme(), &mutate_byte(&key.to_bytes())) {
                assert_ne!(decoded.public_key(), key.public_key());
            }
        }
    }
}

#[test]
fn rejects_corrupted_falcon_secret_keys() {
    let encoded = create_keys()[0].to_bytes();
    for index in 0..encoded.len() {
        let mut flipped = encoded.clone();
        flipped[index] ^= 1 << (index % 8);
        assert!(
            SecretKey::decode(Scheme::falcon512(), &flipped).is_err(),
            "index {index}"
        );
        let mut zeroed = encoded.clone();
        zeroed[index..].fill(0);
        assert!(
            SecretKey::decode(Scheme::falcon512(), &zeroed).is_err(),
            "index {index}"
        );
    }
}

#[test]
fn key_errors_name_the_cause() {
    let format_error = |bytes| {
        PublicKey::decode(Scheme::falcon512(), bytes)
            .unwrap_err()
            .to_string()
    };
    assert_eq!(
        format_error(&[9; 896]),
        "falcon-512 public key has 896 bytes, expected 897"
    );
    assert_eq!(
        format_error(&[0; 897]),
        "falcon-512 public key has an invalid header or coefficient"
    );
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        for length in [0, 31, 1281] {
            let error = SecretKey::decode(scheme, &vec![0; length]).unwrap_err();
            assert_eq!(
                error.to_string(),
                format!("secret key of {length} bytes is not a valid {scheme} key")
            );
        }
    }
}

#[test]
fn debug_output_omits_the_secret() {
    assert_eq!(
        format!("{:?}", create_keys()[0]),
        "SecretKey(falcon-512, redacted)"
    );
}
