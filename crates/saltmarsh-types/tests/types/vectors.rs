//! The permanent vectors in `test-vectors/`.

use std::path::Path;

use saltmarsh_types::*;

use crate::manifest::{Manifest, Verdict, read_binary, read_file, read_json};

fn get_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-vectors"))
}

fn load_json<T: serde::de::DeserializeOwned>(name: &str) -> T {
    read_json(get_directory(), name).unwrap()
}

fn check_verdicts(subdirectory: &str, expected_counts: (usize, usize)) {
    let directory = get_directory().join(subdirectory);
    let vectors = read_json::<Manifest>(&directory, "manifest.json")
        .unwrap()
        .vectors;
    for vector in &vectors {
        assert_eq!(
            vector.compute_verdict(&directory),
            vector.verdict,
            "{}",
            vector.name
        );
    }
    let invalid_count = vectors
        .iter()
        .filter(|vector| matches!(vector.verdict, Verdict::Error(_)))
        .count();
    assert_eq!((vectors.len(), invalid_count), expected_counts);
}

#[test]
fn every_vector_has_its_recorded_verdict() {
    check_verdicts("", (155, 115));
    check_verdicts("version-2", (15, 7));
    check_verdicts("version-3", (8, 1));
    check_verdicts("version-5", (123, 74));
    check_verdicts("authority", (9, 1));
    check_verdicts("falcon-1024", (6, 4));
    check_verdicts("restarts", (14, 8));
}

#[test]
fn recorded_changes_produce_the_recorded_sets() {
    for (prefix, change_count) in [
        ("", 3),
        ("version-2/", 3),
        ("authority/", 1),
        ("version-5/", 3),
    ] {
        let genesis: Genesis = load_json(&format!("{prefix}anchors/genesis.json"));
        let load_set = |path| {
            load_json::<ValidatorSet>(&format!("{prefix}{path}"))
                .inherit_parameters(genesis.validator_set())
        };
        let changes = load_json::<Manifest>(&format!("{prefix}manifest.json")).changes;
        assert_eq!(changes.len(), change_count);
        for vector in changes {
            let bytes = read_file(get_directory(), &format!("{prefix}{}", vector.file));
            let change = ValidatorChange::from_bytes(bytes).unwrap();
            assert_eq!(
                load_json::<ValidatorChange>(&format!("{prefix}{}", vector.json_file)),
                change
            );
            let next = change.apply(&load_set(vector.validators), vector.height);
            assert_eq!(next, Ok(load_set(vector.next_validators)));
        }
    }
}

#[test]
fn version_1_files_keep_their_json_form() {
    fn check_round_trip<T: serde::Serialize + serde::de::DeserializeOwned>(name: &str) {
        assert_eq!(
            serde_json::to_value(load_json::<T>(name)).unwrap(),
            load_json::<serde_json::Value>(name)
        );
    }
    check_round_trip::<Genesis>("anchors/genesis.json");
    check_round_trip::<ValidatorSet>("anchors/validators-epoch-1.json");
    check_round_trip::<ValidatorChange>("signed/membership.json");
    let bytes = read_file(get_directory(), "anchors/full.chain");
    assert_eq!(
        TransitionChain::from_slice(&bytes).unwrap().to_bytes(),
        bytes
    );
}

#[test]
fn recorded_batches_keep_their_digests_and_signatures() {
    check_batches("", 3);
    check_batches("version-3/", 1);
    check_batches("authority/", 1);
    check_batches("version-5/", 4);
}

#[test]
fn version_5_proofs_keep_their_expiries_and_messages() {
    let directory = get_directory().join("version-5");
    let manifest: Manifest = load_json("version-5/manifest.json");
    assert_eq!((manifest.expiries.len(), manifest.messages.len()), (6, 6));
    for vector in manifest.expiries {
        assert_eq!(
            vector.compute_result(&directory).unwrap(),
            vector.is_expired
        );
    }
    for vector in manifest.messages {
        assert_eq!(vector.compute_result(&directory).unwrap(), vector.is_bound);
    }
}

fn check_batches(prefix: &str, expected_count: usize) {
    let genesis: Genesis = load_json(&format!("{prefix}anchors/genesis.json"));
    let batches = load_json::<Manifest>(&format!("{prefix}manifest.json")).batches;
    assert_eq!(batches.len(), expected_count);
    for vector in batches {
        let batch: Batch = read_binary(&get_directory().join(prefix), &vector.file).unwrap();
        assert_eq!(batch.digest(), vector.digest);
        if let Some(authorization) = batch.authorization() {
            let authority = &genesis.fields().authority;
            assert_eq!(
                authority.verify_authorization(authorization, batch.content()),
                Ok(())
            );
            continue;
        }
        let public_key = match batch.key().participant {
            ParticipantId::AUTHORITY => genesis.fields().authority.get_single_key().unwrap(),
            ParticipantId(index) => &genesis.fields().participants[index as usize].public_key,
        };
        assert!(public_key.verify(
            &batch.get_signing_message(genesis.network_id()),
            batch.signature()
        ));
        assert!(!public_key.verify(
            &batch.get_signing_message(&NetworkId::default()),
            batch.signature()
        ));
    }
}
