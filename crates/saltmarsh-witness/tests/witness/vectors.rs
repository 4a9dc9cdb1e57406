//! The verifiers and the model against the published test vectors.

use std::path::Path;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_witness::check::queries::Queries;
use saltmarsh_witness::check::replay::Ledger;
use saltmarsh_witness::check::report::{Promise, Report};
use saltmarsh_witness::format::block::Block;
use saltmarsh_witness::format::codec::Reader;
use saltmarsh_witness::format::proof::{compute_max_proof_bytes, verify_proof};
use saltmarsh_witness::format::range::verify_range;
use saltmarsh_witness::format::validators::{Genesis, ValidatorSet};
use serde_json::{Value, json};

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
        .chain(list_directory_vectors("version-5/"))
        .filter(|vector| !vector.proof.starts_with(b"SALTRANG"))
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

#[test]
fn gives_the_published_verdicts_on_ranges() {
    let mut vectors = list_directory_vectors("version-5/");
    vectors.retain(|vector| vector.proof.starts_with(b"SALTRANG"));
    assert!(vectors.len() >= 60);
    for Vector {
        name,
        proof,
        set,
        expected,
    } in vectors
    {
        let result = verify_range(&proof, &set);
        assert_eq!(result.is_err(), expected.is_null(), "{name}");
        let Ok(range) = result else { continue };
        assert_eq!(
            expected["receipts"].as_array().unwrap().len(),
            range.receipts.len(),
            "{name}"
        );
        let times_ms = range.get_covered_times_ms();
        let format_start = |start: u64| format!("{}:{}", start >> 16, start & 0xffff);
        for (key, value) in [
            ("first_cursor", json!(format_start(range.cursors.start))),
            ("next_cursor", json!(format_start(range.cursors.end))),
            (
                "from_time_ms",
                json!(Some(times_ms.start).filter(|&time_ms| time_ms < u64::MAX)),
            ),
            (
                "to_time_ms",
                json!(Some(times_ms.end).filter(|&time_ms| time_ms > 0)),
            ),
            (
                "opening_balance",
                json!(range.balances.map(|pair| pair.0.to_string())),
            ),
            (
                "closing_balance",
                json!(range.balances.map(|pair| pair.1.to_string())),
            ),
        ] {
            assert_eq!(expected["range"][key], value, "{key} of {name}");
        }
    }
}

/// Executes the published blocks of protocol version 5 after `change` has altered block 16.
fn replay_blocks(change: fn(&mut Block)) -> Report {
    let read_file = |path: String| read_vector_file(&format!("version-5/{path}"));
    let genesis = Genesis::from_json(&read_file("anchors/genesis.json".into())).unwrap();
    let (mut ledger, mut report) = (Ledger::new(&genesis, Queries::default()), Report::default());
    for epoch in 1..=3 {
        let json = read_file(format!("anchors/validators-epoch-{epoch}.json"));
        ledger.append_epoch(&serde_json::from_slice(&json).unwrap());
    }
    for height in 0..=22 {
        let bytes = read_file(format!("signed/{height}.block"));
        let mut block = Reader::decode_all(&bytes, Block::decode).unwrap();
        if height == 16 {
            change(&mut block);
        }
        ledger.append_block(block, &mut report).unwrap();
    }
    report
}

#[test]
fn model_agrees_with_the_published_blocks_and_reports_altered_entries() {
    let report = replay_blocks(|_| {});
    assert!(!report.has_violation(), "{report}");
    let changes: [(_, fn(&mut Block)); _] = [
        ("the entry values of block 16", |block| {
            block.entry_values[40] ^= 1
        }),
        ("entries_root of block 16", |block| {
            block.header.feed_roots.as_mut().unwrap().entries[0] ^= 1
        }),
        ("heads_root of block 16", |block| {
            block.header.feed_roots.as_mut().unwrap().heads[0] ^= 1
        }),
    ];
    for (subject, change) in changes {
        let report = replay_blocks(change);
        let violations = report.list_violations(Promise::Feed);
        assert!(
            matches!(violations, [text] if text.starts_with(subject)),
            "{report}"
        );
    }
}
