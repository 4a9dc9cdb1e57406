//! `saltmarsh authority submit` with few endpoints, of which one lies or is silent.

use std::fs;

use saltmarsh_api::files::ClientFile;
use saltmarsh_client::read_genesis;
use saltmarsh_types::{Height, ProtocolVersion};

use crate::outbox::omission::{
    forward_request, parse_query_height, serve_pruned_history, start_proxy,
};
use crate::support::{INITIAL_BALANCE, Network};

const ISSUANCE: &str =
    "issue --account 5 --amount 7 --reference 4f8e1c1e-6a52-4d0b-9a57-0c2f6f1b7a11";

/// Returns the command that submits a new proposal of [`ISSUANCE`].
fn approve_issuance(network: &Network, name: &str) -> String {
    let key = "--authority-key authority.key";
    for arguments in [
        format!("authority propose {ISSUANCE} -o {name}.json"),
        format!("authority approve {name}.json {key} -o {name}-approval.json"),
    ] {
        network.run_command(&arguments).assert_result(0, "");
    }
    format!("authority submit {name}.json {name}-approval.json")
}

/// Writes `few.toml` with the first `endpoint_count` endpoints, and `first_url` for validator 0.
fn write_config(network: &Network, endpoint_count: usize, first_url: Option<String>) {
    let mut file = ClientFile::read(&network.get_path("client.toml")).unwrap();
    file.endpoints.truncate(endpoint_count);
    file.endpoints[0].url = first_url;
    let path = network.get_path("few.toml");
    let _ = fs::remove_file(&path);
    file.write(&path).unwrap();
}

/// The ledger of protocol version 3 does not compare references.
#[tokio::test(flavor = "multi_thread")]
async fn one_validator_cannot_hide_an_earlier_issuance() {
    let mut network = Network::generate(4, |spec| spec.protocol_version = ProtocolVersion::V3);
    network.start_validators();
    let report = network.get_json(&approve_issuance(&network, "first"));
    let height = Height(report["height"].as_u64().unwrap());
    let second = approve_issuance(&network, "second");
    let second = format!("{second} --config few.toml --min-height {height}");
    let genesis = read_genesis(&network.get_path("genesis.json")).unwrap();
    let url = genesis.validator_set().members()[0].api_url.clone();

    let validator_url = url.clone();
    let prune = move |request| serve_pruned_history(validator_url.clone(), request, height.next());
    write_config(&network, 2, Some(start_proxy(prune).await));
    network
        .run_command(&format!("{second} --accept-pruned-history"))
        .assert_result(1, report["batch_id"].as_str().unwrap());

    let hide_entries = move |request| forward_request(url.clone(), request, true);
    write_config(&network, 1, Some(start_proxy(hide_entries).await));
    network
        .run_command(&second)
        .assert_result(1, "confirmation_count is 2");
    assert_eq!(network.get_balance(5), INITIAL_BALANCE + 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_pruned_history_skips_exactly_the_blocks_of_an_unavailable_archive() {
    let mut network = Network::generate(1, |spec| spec.protocol_version = ProtocolVersion::V3);
    network.start_validators();
    crate::outbox::reversals::add_blocks(&network, 5).await;
    let report = network.get_json(&approve_issuance(&network, "first"));
    let height = Height(report["height"].as_u64().unwrap());
    let second = approve_issuance(&network, "second");
    network.get_json("transfer --from 0 --to 0 --amount 0");
    let second = format!("{second} --config few.toml --timeout-s 5 --accept-pruned-history");
    let genesis = read_genesis(&network.get_path("genesis.json")).unwrap();
    for (first_height, exit_code, expected_text) in [
        (height, 1, report["batch_id"].as_str().unwrap()),
        (height.next(), 0, "settled"),
    ] {
        let url = genesis.validator_set().members()[0].api_url.clone();
        let proxy_url = start_proxy(move |request| {
            let cursor_height = parse_query_height(&request, "cursor=");
            let response = forward_request(url.clone(), request, false);
            async move {
                if cursor_height.is_none_or(|height| height >= first_height) {
                    return response.await;
                }
                let body = r#"{"code": "history_unavailable", "message": "no archive"}"#;
                Ok(hyper::Response::builder().status(503).body(body.into())?)
            }
        });
        write_config(&network, 1, Some(proxy_url.await));
        network
            .run_command(&second)
            .assert_result(exit_code, expected_text);
    }
}

#[test]
fn repeated_submission_has_an_unknown_outcome_while_an_endpoint_is_silent() {
    let mut network = Network::start(4);
    let submission = approve_issuance(&network, "first");
    network.get_json(&submission);
    write_config(&network, 2, None);
    network.cluster.pause_validator(1);
    network
        .run_command(&format!("{submission} --config few.toml --timeout-s 2"))
        .assert_result(4, "submitting the same files again is safe");
}

#[test]
fn proposal_has_the_same_text_reference_as_a_transfer() {
    let mut network = Network::generate(1, |_| {});
    network.start_validators();
    network
        .run_command("authority propose issue --account 5 --amount 7 --reference ISSUE-7 -o p.json")
        .assert_result(0, "");
    let proposal = fs::read_to_string(network.get_path("p.json")).unwrap();
    let reference = saltmarsh_client::parse_reference("ISSUE-7");
    assert!(proposal.contains(&reference.to_string()), "{proposal}");
}
