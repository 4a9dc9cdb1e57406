//! `saltmarsh find`.

use crate::outbox::omission::{
    build_outage_response, forward_request, parse_query_height, serve_pruned_history, start_proxies,
};
use crate::support::{Network, wait_until};

const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f001";
const OTHER_UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f002";

fn pay_reference(network: &Network, reference: &str, amount: u64, expected_code: i32) {
    let arguments = format!("transfer --from 0 --to 300 --amount {amount} --reference {reference}");
    network
        .run_command(&arguments)
        .assert_result(expected_code, "");
}

#[test]
fn finds_and_proves_settled_and_rejected_transfers() {
    let network = Network::start(4);
    network
        .run_command(&format!("find {UETR} --proof found.bin"))
        .assert_result(7, ": 0");
    assert!(!network.get_path("found.bin").exists());
    pay_reference(&network, UETR, 1250, 0);
    pay_reference(&network, OTHER_UETR, u64::MAX, 3);
    network
        .run_command(&format!("find {} --proof found.bin", UETR.to_uppercase()))
        .assert_result(0, "12.50 EUR from account 0 to account 300");
    network
        .run_command("verify found.bin --genesis genesis.json")
        .assert_result(0, UETR);
    let report = network
        .run_command(&format!("find {OTHER_UETR} --json"))
        .parse_json(3);
    assert_eq!(report["entries"][0]["outcome"], "insufficient_funds");
    assert_eq!(report["entries"].as_array().unwrap().len(), 1);

    let rows = "payer,payee,amount,EndToEndId\n0,301,7.00,E2E-0001\n";
    std::fs::write(network.get_path("rows.csv"), rows).unwrap();
    network
        .run_command("transfer --file rows.csv --run-id rows --expect-total 7.00")
        .assert_result(0, "");
    for command in [
        "find E2E-0001 --proof text.bin",
        "feed --reference E2E-0001",
    ] {
        let output = network.run_command(command);
        output.assert_result(0, "to account 301");
        assert!(!output.stdout.contains("account 300"));
    }
    for (reference, expected_code) in [("E2E-0001", 0), ("E2E-0002", 3)] {
        let command =
            format!("verify text.bin --genesis genesis.json --expect-reference {reference}");
        network
            .run_command(&command)
            .assert_result(expected_code, "");
    }
}

#[test]
fn exit_code_describes_the_payment_of_one_signer() {
    let network = Network::start(1);
    let check_result = |arguments: &str, expected_code, expected_text| {
        let output = network.run_command(&format!("find {UETR} {arguments}"));
        output.assert_result(expected_code, expected_text);
    };
    let other_config = "--config participants/1.toml";
    network.get_json(&format!(
        "transfer --from 300 --to 0 --amount 1 --reference {UETR} {other_config}"
    ));
    check_result("", 1, "used by participant 1; pass --participant");
    check_result("--participant 0", 7, ": 0");
    check_result("--participant 1", 0, "to account 0");

    pay_reference(&network, UETR, u64::MAX, 3);
    check_result("", 3, "signed by participant 0");
    check_result(other_config, 0, "signed by participant 1");

    let config = std::fs::read_to_string(network.get_path("client.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    config.retain(|key, _| !["participant", "key_file"].contains(&key));
    std::fs::write(network.get_path("reader.toml"), config.to_string()).unwrap();
    check_result("--config reader.toml", 1, "participant 0 and participant 1");
    pay_reference(&network, OTHER_UETR, 1, 0);
    network.get_json(&format!("find {OTHER_UETR} --config reader.toml"));
}

#[test]
fn never_reports_a_pruned_transfer_as_absent() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
        spec.node_config.storage.prune_without_archive = true;
    });
    network.start_validators();
    pay_reference(&network, UETR, 1, 0);
    wait_until(|| network.run_command(&format!("find {UETR}")).exit_code != 0);
    network
        .run_command(&format!("find {UETR}"))
        .assert_result(1, "pruned");
    pay_reference(&network, OTHER_UETR, 2, 0);
    let report = network.get_json(&format!("find {OTHER_UETR}"));
    assert_eq!(report["entries"][0]["amount"], "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_an_outage_of_the_only_archive() {
    let network = Network::start(4);
    pay_reference(&network, UETR, 1, 0);
    let report = network.get_json("transfer --from 0 --to 0 --amount 0");
    let first_height = saltmarsh_types::Height(report["height"].as_u64().unwrap());
    let config = start_proxies(&network, move |index, url, request| async move {
        match parse_query_height(&request, "cursor=") {
            _ if index > 0 => serve_pruned_history(url, request, first_height).await,
            Some(height) if height < first_height => build_outage_response(),
            _ => forward_request(url, request, false).await,
        }
    });
    std::fs::write(network.get_path("outage.toml"), config.await).unwrap();
    network
        .run_command(&format!("find {UETR} --config outage.toml"))
        .assert_result(1, "history_unavailable");
}
