//! Key generation, descriptors, and the assembly and verification of a genesis.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use saltmarsh_types::Parameters;
use serde_json::{Value, json};

use crate::network::{Network, select_validator};
use crate::workspace::Workspace;

/// Copies the JSON file `source` to `edited.json` with `value` at `pointer`.
fn edit_json(workspace: &Workspace, source: &str, pointer: &str, value: Value) {
    let mut document: Value = serde_json::from_slice(&workspace.read_file(source)).unwrap();
    *document.pointer_mut(pointer).unwrap() = value;
    document.as_object_mut().unwrap().remove("network_id");
    workspace.write_file("edited.json", document.to_string());
}

#[test]
fn assembles_the_same_bytes_for_any_order_and_signatures() {
    let network = Network::run_ceremony(3, Parameters::default());
    network.sign_entry(1, "genesis --network-name test");
    let workspace = &network.workspace;
    workspace
        .run_command("genesis assemble signed-2.json signed-0.json signed-1.json -o other.json");
    assert!(workspace.read_file("other.json") == workspace.read_file("genesis.json"));
    workspace.run_command("genesis verify other.json --network network.toml signed-1.json signed-2.json signed-0.json");
    workspace.assert_failure("genesis assemble signed-0.json", "genesis.json exists");
}

#[test]
fn omitted_parameters_have_the_values_of_a_new_network() {
    let network = Network::run_ceremony(1, Parameters::for_new_network());
    for parameters in ["", "[parameters]\nblock_interval_ms = 400"] {
        let text = format!("{}\n{parameters}", include_str!("network.toml"));
        network.workspace.write_file("network.toml", text);
        network
            .workspace
            .run_command("genesis verify genesis.json --network network.toml signed-0.json");
    }
}

#[test]
fn explicit_parameters_override_the_profile() {
    let parameters = Parameters {
        block_interval_ms: 50,
        max_block_bytes: 12 << 20,
        max_payload_bytes_per_s: 100_000_000,
        max_block_transfers: 32_000,
        ..Parameters::for_new_network()
    };
    let workspace = &Network::run_ceremony(1, parameters).workspace;
    let command = "genesis verify genesis.json --network network.toml signed-0.json";
    let write_profile = |name: &str| {
        let text = include_str!("network.toml");
        let text = format!("profile = {name:?}\n{text}\n[parameters]\nblock_interval_ms = 50");
        workspace.write_file("network.toml", text);
    };
    write_profile("high-throughput");
    workspace.run_command(command);
    write_profile("fast");
    workspace.assert_failure(command, "expected `high-throughput`");
}

#[test]
fn names_the_invalid_file() {
    let network = Network::run_ceremony(2, Parameters::default());
    let workspace = &network.workspace;
    network.sign_entry(2, "genesis --network-name other");
    edit_json(
        workspace,
        "signed-1.json",
        "/fields/peer_address",
        json!("127.0.0.1:1"),
    );
    workspace.write_file("copy.json", workspace.read_file("signed-0.json"));
    workspace.write_file(
        "truncated.json",
        &workspace.read_file("signed-1.json")[..500],
    );
    for (file, expected_message) in [
        (
            "signed-2.json",
            "signed-2.json is invalid: it was signed for the genesis of network \"other\"",
        ),
        ("edited.json", "edited.json is invalid: the signature"),
        (
            "request.json",
            "request.json is invalid: it is an unsigned request",
        ),
        (
            "copy.json",
            "the name of copy.json is also used by signed-0.json",
        ),
        ("truncated.json", "truncated.json"),
    ] {
        workspace.assert_failure(
            &format!("genesis assemble signed-0.json {file} -o other.json"),
            expected_message,
        );
    }
    let original = String::from_utf8(workspace.read_file("network.toml")).unwrap();
    for (old, new, expected_message) in [
        (
            "payee.key",
            "payer.key",
            "is also that of participant \"Payer\"",
        ),
        (
            "threshold = 2",
            "threshold = 1",
            "--allow-single-key-authority",
        ),
        ("threshold = 2", "threshold = 4", "threshold is 4"),
        (
            "authority-2.key",
            "authority-0.key",
            "have the same authority key",
        ),
        (
            "authority-2.key",
            "payer.key",
            "is also that of the authority",
        ),
        ("1_000_000_000", "12.50", "initial_balance"),
        ("00:00:00Z", "00:00:00", "a time with an offset"),
        ("batch_ttl_ms", "batch_ttl", "unknown field"),
        ("2024-01-01", "2124-01-01", "is after this machine's time"),
        (
            "batch_ttl_ms = 60000",
            "batch_ttl_ms = 1",
            "batch_ttl_ms 1 is below",
        ),
        (
            "max_clock_skew_ms = 5000",
            "max_clock_skew_ms = 0",
            "max_clock_skew_ms 0 is below",
        ),
        (
            "view_timeout_ms = 600",
            "view_timeout_ms = 10",
            "view_timeout_ms 10 is below",
        ),
        (
            "currency_scale = 2",
            "currency_scale = 19",
            "currency_scale 19 is outside",
        ),
    ] {
        workspace.write_file("network.toml", original.replace(old, new));
        workspace.assert_failure(
            "genesis assemble signed-0.json -o other.json",
            expected_message,
        );
    }
    assert!(!workspace.get_path("other.json").exists());
}

#[test]
fn detects_a_genesis_that_the_coordinator_changed() {
    let workspace = &Network::run_ceremony(2, Parameters::default()).workspace;
    for (pointer, value, expected_message) in [
        (
            "/validators/1/api_url",
            json!("http://127.0.0.1:1"),
            "the API URL of validator 1",
        ),
        (
            "/validators/0/changed_height",
            json!(1 << 30),
            "the changed_height of validator 0",
        ),
        (
            "/accounts/1/initial_balance",
            json!("1"),
            "genesis.accounts[1].initial_balance",
        ),
    ] {
        edit_json(workspace, "genesis.json", pointer, value);
        workspace.assert_failure(
            "genesis verify edited.json --network network.toml signed-0.json signed-1.json",
            expected_message,
        );
    }
}

#[test]
fn protects_existing_keys() {
    let workspace = &Network::run_ceremony(1, Parameters::default()).workspace;
    let key_file = "validators/0/keys/voting-0.key";
    let key = workspace.read_file(key_file);
    workspace.assert_failure(
        &format!("{} init", select_validator(0)),
        "already belongs to a validator",
    );
    assert!(workspace.read_file(key_file) == key);
    assert_eq!(
        fs::metadata(workspace.get_path(key_file))
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );
    workspace.assert_failure(
        "validator sign request.json --administration-key payer.key",
        "is not the administration key",
    );
}

#[test]
fn refuses_addresses_that_no_other_machine_can_dial() {
    let workspace = &Network::run_ceremony(1, Parameters::default()).workspace;
    let request = format!(
        "{} request genesis --network-name test --name a --administration-public-key administration-0.key.pub",
        select_validator(0)
    );
    workspace.run_command(&format!(
        "{request} --peer-address [::1]:7400 --api-url http://[::1]"
    ));
    for host in [
        "0.0.0.0",
        "0",
        "[::]",
        "[::ffff:0.0.0.0]",
        "224.0.0.1",
        "255.255.255.255",
    ] {
        workspace.run_expecting(
            &format!("{request} --peer-address {host}:7400 --api-url http://a"),
            2,
        );
        workspace.run_expecting(
            &format!("{request} --peer-address a:7400 --api-url http://{host}:7401"),
            2,
        );
    }
    workspace.run_expecting(
        &format!("{request} --peer-address a:7400 --api-url http://a:0"),
        2,
    );
}
