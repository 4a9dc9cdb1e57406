//! SHA-256 and the text form of digests.

use rand::prelude::*;
use saltmarsh_crypto::{CryptoError, Digest, hash_bytes, hash_parts};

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
