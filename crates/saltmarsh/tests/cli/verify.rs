//! `verify` on the permanent test vectors, and on a proof with a substituted transfer.

use std::fs;
use std::path::Path;

use saltmarsh_node::read_json;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Decode, Encode, Proof, list_receipts};
use serde_json::Value;

use crate::support::{Network, run_command};

/// Whether `actual` equals `expected`, apart from additional or absent `null` object members.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(fields)) => fields
            .iter()
            .all(|(name, value)| contains_fields(&actual[name], value)),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| contains_fields(actual, expected))
        }
        _ => actual == expected,
    }
}

#[test]
fn gives_the_expected_verdict_on_every_test_vector() {
    check_test_vectors("test-vectors", 155);
    check_test_vectors("test-vectors/version-2", 15);
    check_test_vectors("test-vectors/version-3", 8);
    check_test_vectors("test-vectors/authority", 9);
    check_test_vectors("test-vectors/falcon-1024", 6);
    check_test_vectors("test-vectors/restarts", 14);
}

fn check_test_vectors(path: &str, vector_count: usize) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path);
    let manifest: Value = read_json(&directory.join("manifest.json")).unwrap();
    let vectors = manifest["vectors"].as_array().unwrap();
    assert_eq!(vectors.len(), vector_count);
    for vector in vectors {
        let anchor = vector["anchor"]
            .as_object()
            .unwrap()
            .iter()
            .map(|(name, value)| (name.as_str(), value));
        let links = vector["links"]
            .as_array()
            .into_iter()
            .flatten()
            .map(|link| ("link", link));
        let mut arguments = format!(
            "verify {} --allow-rejected",
            vector["file"].as_str().unwrap()
        );
        for (name, value) in anchor.chain(links).chain(
            ["pin", "restarts"]
                .map(|name| Some((name, vector.get(name)?)))
                .into_iter()
                .flatten(),
        ) {
            arguments += &format!(" --{} {}", name.replace('_', "-"), value.as_str().unwrap());
        }
        let expected = vector.get("expected");
        let expected_code = i32::from(expected.is_none());
        let report =
            run_command(&directory, &format!("{arguments} --json")).parse_json(expected_code);
        assert_eq!(report["valid"], expected.is_some());
        assert!(
            expected.is_none_or(|expected| contains_fields(&report, expected)),
            "{arguments}: {report}"
        );
        let text = run_command(&directory, &arguments);
        assert_eq!(
            (text.exit_code, text.stdout.is_empty()),
            (expected_code, expected.is_none()),
            "{arguments}"
        );
    }
}

#[tokio::test]
async fn rejects_a_transfer_with_the_valid_proof_of_another() {
    let network = Network::start(1);
    let participant = crate::sdk::load_participant(&network, 0);
    let transfers = [build_transfer(0, 700, 1250), build_transfer(0, 701, 9999)];
    let batch = participant
        .sign_transfers(saltmarsh_client::generate_batch_id(), &transfers)
        .unwrap();
    let execution = participant.client().submit_batch(&batch).await.unwrap();
    network.verify_proof(&format!("transfer {} --index 0", batch.key().id));
    let receipts: Vec<_> = list_receipts(&[batch], &execution.outcomes)
        .map(|receipt| receipt.to_bytes())
        .collect();
    let mut proof = fs::read(network.get_path("proof.bin")).unwrap();
    // An ancestor's summary has no receipts root, so its mismatch appears in the history root.
    let claims = Proof::from_slice(&proof).unwrap().claims;
    let expected_root = if claims.certified_height == execution.height {
        "receipts_root"
    } else {
        "history_root"
    };
    let offset = proof
        .windows(receipts[0].len())
        .position(|window| window == receipts[0])
        .unwrap();
    proof[offset..][..receipts[0].len()].copy_from_slice(&receipts[1]);
    fs::write(network.get_path("proof.bin"), proof).unwrap();
    let output = network.run_command("verify proof.bin --genesis genesis.json");
    output.assert_result(1, expected_root);
    assert_eq!(output.stdout, "");
}

#[test]
fn accepts_only_the_expected_payment_and_names_a_retired_set() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../test-vectors");
    let verify_vector = |name: &str, arguments: &str| {
        run_command(
            &directory,
            &format!("verify valid/{name}.proof --genesis anchors/genesis.json {arguments}"),
        )
    };
    let reference = "--expect-reference 01010101-0101-0101-0101-010101010101";
    let expected = format!("--expect-payer 0 --expect-payee 19 --expect-amount 100 {reference}");
    verify_vector("bundle", &expected).assert_result(0, "The proof is valid");
    for (name, arguments) in [
        ("validator-change-batch", "--require-settled"),
        ("rejected-transfer", ""),
        ("rejected-transfer", "--allow-rejected --expect-payee 16"),
        ("rejected-transfer", "--expect-payee 16"),
        ("bundle", "--expect-payee 19 --expect-amount 110"),
        ("transfer-in-ancestor", reference),
        ("balance", "--expect-amount 100"),
    ] {
        let output = verify_vector(name, arguments);
        assert!(
            output.exit_code == 3 && output.stdout.starts_with("NOT ACCEPTED"),
            "{output:?}"
        );
    }
    verify_vector("chain-epoch-0", "--chain anchors/full.chain")
        .assert_result(0, "epoch 0 are retired, and no --pin");
    for (name, is_retired) in [("chain-epoch-2", true), ("chain-epoch-3-ml-dsa", false)] {
        let output = verify_vector(name, "--chain anchors/full.chain --json");
        assert_eq!(
            output.stderr.contains("are retired"),
            is_retired,
            "{output:?}"
        );
    }
}

#[test]
fn a_transfer_that_moves_no_funds_is_not_a_settled_payment() {
    let network = Network::start(1);
    for route in ["--to 700 --amount 0", "--to 0 --amount 5"] {
        network.get_json(&format!("transfer --from 0 {route} --proof proof.bin"));
        network
            .run_command("verify proof.bin --genesis genesis.json --require-settled")
            .assert_result(3, "1 of 1 receipts moved no funds");
    }
}
