//! SHA-256 and the text form of digests.

use rand::prelude::*;
use saltmarsh_crypto::{CryptoError, Digest, Sha256Backend, hash_bytes, hash_parts};

#[test]
fn matches_the_fips_180_example() {
    let expected = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(hash_bytes(b"abc").to_string(), expected);
    assert_eq!(hash_parts(&[b"a", b"", b"bc"]).to_string(), expected);
}

#[test]
fn digest_round_trips_through_text_and_json() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..100 {
        let digest = Digest(rng.random());
        assert_eq!(digest.to_string().to_uppercase().parse(), Ok(digest));
        let json = serde_json::to_string(&digest).unwrap();
        assert_eq!(json, format!("\"{digest:?}\""));
        assert_eq!(serde_json::from_str::<Digest>(&json).unwrap(), digest);
    }
}

#[test]
fn digest_errors_name_the_cause() {
    for actual in [0, 62, 63, 65, 66] {
        assert_eq!(
            "a".repeat(actual).parse::<Digest>(),
            Err(CryptoError::DigestLength { actual })
        );
    }
    assert_eq!(
        "00é".parse::<Digest>(),
        Err(CryptoError::DigestCharacter {
            character: 'é',
            index: 2
        })
    );
}

fn assert_backends_match_library(rng: &mut StdRng, lengths: &[usize]) {
    let prefix = rng.random();
    let buffers: Vec<Vec<u8>> = lengths
        .iter()
        .map(|&length| rng.random_iter().take(length).collect())
        .collect();
    let bodies: Vec<_> = buffers.iter().map(Vec::as_slice).collect();
    let expected: Vec<_> = bodies
        .iter()
        .map(|body| hash_parts(&[&[prefix], body]))
        .collect();
    for backend in Sha256Backend::detect_all() {
        let actual = backend.hash_prefixed(prefix, &bodies);
        assert_eq!(actual, expected, "{}, lengths {lengths:?}", backend.name());
    }
}

#[test]
fn backends_match_the_library_at_every_padding_length() {
    let mut rng = StdRng::seed_from_u64(2);
    for length in (0..300).chain([1984, 27_776, 70_000]) {
        assert_backends_match_library(&mut rng, &[length; 23]);
    }
}

#[test]
fn backends_match_the_library_on_unequal_lengths() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..2000 {
        let max_length = rng.random_range(0..600);
        let lengths: Vec<_> = (0..rng.random_range(0..50))
            .map(|_| rng.random_range(0..=max_length))
            .collect();
        assert_backends_match_library(&mut rng, &lengths);
    }
}
