//! The proof verifier against the published test vectors.

use std::path::Path;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_witness::format::proof::{compute_max_proof_bytes, verify_proof};
use saltmarsh_witness::format::validators::ValidatorSet;
use serde_json::Value;

struct Vector {
    name: String,
    proof: Vec<u8>,
    set: ValidatorSet,
    expected: Value,
}

fn read_vector_file(path: &str) -> Vec<u8> {
    std::fs::read(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../test-vectors")
            .join(path),
    )
    .unwrap()
}

/// Returns the proof vectors whose only trust anchor is a valid Falcon-512 validator set.
fn list_vectors() -> Vec<Vector> {
    let version_2_vectors = list_directory_vectors("version-2/");
    assert!(version_2_vectors.len() >= 8);
    list_directory_vectors("")
        .into_iter()
        .chain(version_2_vectors)
        .chain(list_directory_vectors("version-3/"))
        .chain(list_directory_vectors("authority/"))
        .collect()
}

fn list_directory_vectors(prefix: &str) -> Vec<Vector> {
    let read_vector_file = |path: &str| read_vector_file(&format!("{prefix}{path}"));
    let manifest: Value = serde_json::from_slice(&read_vector_file("manifest.json")).unwrap();
    let load_vector = |entry: &Value| {
        let json: Value =
            serde_json::from_slice(&read_vector_file(entry["anchor"]["validators"].as_str()?))
                .unwrap();
        let set: ValidatorSet = serde_json::from_value(json.clone()).unwrap();
        let proof = read_vector_file(entry["file"].as_str().unwrap());
        let is_supported = json["digest"] == hex::encode(set.compute_digest())
            && entry["pin"].is_null()
            && !proof.starts_with(b"SALTEVID");
        is_supported.then(|| Vector {
            name: entry["name"].to_string(),
            proof,
            set,
            expected: entry["expected"].clone(),
        })
    };
    manifest["vectors"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(load_vector)
        .collect()
}

#[test]
fn gives_the_published_verdicts() {
    let (invalid, valid): (Vec<_>, Vec<_>) = list_vectors()
        .into_iter()
        .partition(|vector| vector.expected.is_null());
    assert!(valid.len() >= 20 && invalid.len() >= 40);
    for Vector {
        name,
        proof,
        set,
        expected,
    } in valid
    {
        let claims = verify_proof(&proof, &set).expect(&name);
        assert_eq!(
            expected["certified_digest"],
            hex::encode(claims.blocks[0].1),
            "{name}"
        );
        assert_eq!(
            expected["receipts"].as_array().unwrap().len(),
            claims.receipts.len(),
            "{name}"
        );
        assert_eq!(
            expected["balances"].as_array().unwrap().len(),
            claims.accounts.len(),
            "{name}"
        );
    }
    for Vector {
        name, proof, set, ..
    } in invalid
    {
        assert!(verify_proof(&proof, &set).is_err(), "{name}");
    }
}

#[test]
fn rejects_mutated_and_truncated_proofs() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for Vector {
        name, proof, set, ..
    } in list_vectors()
        .into_iter()
        .filter(|vector| !vector.expected.is_null())
    {
        for _ in 0..200 {
            let index = rng.random_range(0..proof.len());
            let mut mutated = proof.clone();
            mutated[index] ^= rng.random_range(1..=u8::MAX);
            assert!(
                verify_proof(&mutated, &set).is_err(),
                "{name}, byte {index}"
            );
            assert!(
                verify_proof(&proof[..index], &set).is_err(),
                "{name}, length {index}"
            );
        }
    }
}

#[test]
fn size_bound_matches_the_documented_table() {
    assert_eq!(
        [4, 151, 601, 1000].map(compute_max_proof_bytes),
        [4216, 69_845, 270_752, 448_888]
    );
}
