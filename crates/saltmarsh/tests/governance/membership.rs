//! Changes that need approvals, and validators that start several epochs behind.

use std::time::Duration;

use saltmarsh_crypto::Scheme;
use saltmarsh_node::NodeConfig;
use saltmarsh_types::{ProtocolVersion, get_max_proof_bytes};

use crate::load::Load;
use crate::network::{Network, wait_until};
use crate::{start_network, wait_until_auditable};

#[test]
fn adds_an_empty_validator_and_removes_another() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    network.rotate_keys(1);
    network.add_validator("");
    network.change_membership("--remove 0");
    network.wait_until_voting(4, 3);
    let account = network.workspace.run_json("balance 0 --validator 4");
    assert_eq!(account["account"], 0);
    // The quorum of validators 1 to 4 now needs the added one.
    network.cluster.kill_validators(&[0, 1]);
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 3);
    load.finish();
    wait_until_auditable(&network, 4, 3);
}

#[test]
fn resumes_when_the_next_quorum_needs_a_validator_that_started_before_its_admission() {
    let mut network = start_network(16);
    network.prepend_config(4, "validator_id = 4");
    network.cluster.start_validator(4).unwrap();
    network.change_membership(&format!(
        "--remove 0 1 --add {}",
        network.sign_entry(4, "join")
    ));
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 1);
}

#[test]
fn catches_up_after_missing_several_epochs() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    network.cluster.kill_validator(3);
    network.rotate_keys(0);
    // The quorum of five needs the new validator, which starts only after its admission.
    network.add_validator("--allow-stall");
    let height = network.rotate_keys(1);
    network.workspace.run_command(&format!(
        "supply --min-height {} --timeout-s 120",
        height + 40
    ));
    network.cluster.start_validator(3).unwrap();
    network.wait_until_voting(3, 3);
    network.cluster.kill_validator(2);
    network.prove_new_transfer("proof.bin");
    load.finish();
    wait_until_auditable(&network, 3, 3);
}

#[test]
fn catches_up_from_a_chain_file_after_every_peer_rotated() {
    let mut network = start_network(16);
    network.cluster.kill_validator(3);
    for index in 0..4 {
        network.rotate_keys(index);
    }
    network.cluster.start_validator(3).unwrap();
    wait_until("the readiness reason names transition_chain_file", || {
        let result = network
            .cluster
            .wait_until_validator_ready(3, Duration::ZERO);
        result
            .unwrap_err()
            .to_string()
            .contains("set transition_chain_file")
    });
    network.prepend_config(3, "transition_chain_file = '../../chain.bin'");
    network.cluster.restart_validator(3).unwrap();
    network.wait_until_voting(3, 4);
    network.cluster.kill_validator(0);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn migrates_through_every_scheme_under_load() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    let falcon_proof = network.prove_new_transfer("falcon-512.bin");
    network.migrate_scheme("ml-dsa-44");
    assert_eq!(network.prove_new_transfer("ml-dsa-44.bin")["epoch"], 1);
    network.migrate_scheme("falcon-1024");
    assert_eq!(network.prove_new_transfer("falcon-1024.bin")["epoch"], 2);
    assert_eq!(network.verify_proof("falcon-512.bin"), falcon_proof);
    for (scheme, signature_bytes) in [
        (Scheme::falcon512(), 666),
        (Scheme::ml_dsa44(), 2420),
        (Scheme::falcon1024(), 1280),
    ] {
        let size_bytes = network.workspace.read_file(&format!("{scheme}.bin")).len();
        assert!(
            (3 * signature_bytes..=get_max_proof_bytes(4, scheme, ProtocolVersion::V4))
                .contains(&size_bytes),
            "{scheme}: {size_bytes}"
        );
    }
    network.cluster.restart_validator(0).unwrap();
    network.wait_until_voting(0, 2);
    load.finish();
    wait_until_auditable(&network, 0, 2);
}

#[test]
fn requires_a_quorum_of_approvals_for_the_same_proposal() {
    let network = start_network(16);
    let workspace = &network.workspace;
    network.approve_proposal("--remove 1");
    workspace.write_file("other-proposal.json", workspace.read_file("proposal.json"));
    workspace.write_file("other.json", workspace.read_file("approval-3.json"));
    network.approve_proposal("--remove 0");
    let files = "proposal.json approval-1.json approval-2.json";
    workspace.assert_failure(
        &format!("governance submit {files} approval-2.json"),
        "approval_count 2 is below quorum 3",
    );
    workspace.assert_failure(
        &format!("governance submit {files} other.json"),
        "other.json is invalid",
    );
    workspace.assert_failure(
        "governance approve proposal.json --administration-key payer.key",
        "is not the administration key",
    );
    let descriptor = network.sign_request(0, "replace --scheme ml-dsa-44");
    workspace.assert_failure(
        &format!("governance propose --scheme ml-dsa-44 --replace {descriptor}"),
        "validators [1, 2, 3]",
    );

    network.submit_change(&format!("{files} approval-3.json"));
    workspace.assert_failure(
        "governance show other-proposal.json",
        "membership_revision 0",
    );
}

/// Makes validator 4 the only member.
fn replace_all_members(network: &mut Network) {
    network.prepend_config(4, "validator_id = 4");
    network.cluster.start_validator(4).unwrap();
    let mut client_config = String::from_utf8(network.workspace.read_file("client.toml")).unwrap();
    for index in 0..5 {
        let config =
            NodeConfig::load(&network.cluster.layout().get_node_config_file(index)).unwrap();
        let address = config.api.listen_address;
        let line = format!("validator = {index}\n");
        client_config = client_config.replace(&line, &format!("{line}url = 'http://{address}'\n"));
    }
    network.workspace.write_file("client.toml", client_config);
    network.change_membership(&format!(
        "--remove 0 1 2 3 --add {}",
        network.sign_entry(4, "join")
    ));
}

#[test]
fn transfers_the_chain_to_a_set_without_any_previous_member() {
    let mut network = start_network(16);
    network.prove_new_transfer("old.bin");
    replace_all_members(&mut network);
    assert_eq!(network.prove_new_transfer("new.bin")["epoch"], 1);
    wait_until_auditable(&network, 4, 1);
}

#[test]
fn catches_up_across_a_scheme_change() {
    let mut network = start_network(16);
    network.cluster.kill_validator(2);
    network.migrate_scheme("ml-dsa-44");
    network.prove_new_transfer("proof.bin");
    network.cluster.start_validator(2).unwrap();
    network.wait_until_voting(2, 1);
    network.cluster.kill_validator(0);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn refuses_to_remove_a_validator_that_the_next_quorum_needs() {
    let mut network = start_network(16);
    network.cluster.kill_validator(3);
    let approvals = network.approve_proposal("--remove 0").join(" ");
    network.workspace.assert_failure(
        &format!("governance submit proposal.json {approvals}"),
        "validator 3 (\"bank-003\") is not voting",
    );
    network.change_membership("--remove 3");
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 1);
}

#[test]
fn refuses_to_add_a_needed_validator_whose_process_has_other_keys() {
    let mut network = start_network(16);
    network.cluster.kill_validator(3);
    let descriptor = network.sign_entry(4, "join");
    let approvals = network.approve_proposal(&format!("--add {descriptor}"));
    let files = format!("proposal.json {}", approvals.join(" "));
    let key_file = "validators/4/keys/voting-0.key";
    let other_key = network.workspace.read_file("payee.key");
    network.workspace.write_file(key_file, other_key);
    network.prepend_config(4, "validator_id = 4");
    network.cluster.start_validator(4).unwrap();
    network.workspace.assert_failure(
        &format!("governance submit {files}"),
        "validator 4 (\"bank-004\") runs without its next keys",
    );
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 0);
}

#[test]
fn refuses_to_add_a_needed_validator_without_its_wal() {
    let mut network = start_network(16);
    let descriptor = network.sign_entry(4, "join");
    let approvals = network.approve_proposal(&format!("--remove 0 1 --add {descriptor}"));
    std::fs::remove_dir_all(network.workspace.get_path("validators/4/data")).unwrap();
    network.prepend_config(4, "validator_id = 4");
    network.cluster.start_validator(4).unwrap();
    network.workspace.assert_failure(
        &format!("governance submit proposal.json {}", approvals.join(" ")),
        "validator 4 (\"bank-004\") runs without the WAL",
    );
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 0);
}

#[test]
fn refuses_to_add_a_needed_validator_until_it_knows_a_current_transport_key() {
    let mut network = start_network(16);
    for index in 0..4 {
        network.rotate_keys(index);
    }
    let descriptor = network.sign_entry(4, "join");
    let approvals = network.approve_proposal(&format!("--remove 0 1 --add {descriptor}"));
    let files = format!("proposal.json {}", approvals.join(" "));
    network.prepend_config(4, "validator_id = 4");
    network.cluster.start_validator(4).unwrap();
    network.workspace.assert_failure(
        &format!("governance submit {files}"),
        "transition_chain_file",
    );
    network.prepend_config(4, "transition_chain_file = '../../chain.bin'");
    network.cluster.restart_validator(4).unwrap();
    network.submit_change(&files);
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 5);
}

#[test]
fn backfills_from_validators_that_were_removed_two_epochs_ago() {
    let mut network = start_network(16);
    network.prove_new_transfer("old.bin");
    replace_all_members(&mut network);
    network.change_membership("--parameter block_interval_ms=40");
    let height = network.change_membership("--parameter block_interval_ms=30");
    // A start then needs none of the payloads.
    let data_directory = network.cluster.layout().get_data_directory(4);
    wait_until("validator 4 has a snapshot of epoch 3", || {
        let entries = std::fs::read_dir(data_directory.join("snapshots")).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names
            .filter_map(|name| name.strip_suffix(".manifest")?.parse().ok())
            .max()
            > Some(height)
    });
    network.cluster.stop_validators(&[4]);
    let segments = std::fs::read_dir(data_directory.join("segments")).unwrap();
    segments.for_each(|entry| std::fs::write(entry.unwrap().path(), []).unwrap());
    network.cluster.start_validator(4).unwrap();
    let old_height = &network.verify_proof("old.bin")["receipts"][0]["height"];
    let batch_id = &network.verify_proof("old.bin")["receipts"][0]["batch_id"];
    let mut command = std::process::Command::new(crate::workspace::PROGRAM);
    let transfer = format!("0:{}:0", batch_id.as_str().unwrap());
    command
        .args([
            "proof",
            "bundle",
            "--transfer",
            &transfer,
            "-o",
            "renewed.bin",
        ])
        .current_dir(network.workspace.get_path(""));
    wait_until(&format!("validator 4 has block {old_height} again"), || {
        command.output().unwrap().status.success()
    });
}

#[test]
fn refuses_a_descriptor_that_reinstates_a_retired_key() {
    // The ledger refuses the first. It accepts the second, so that a stolen key cannot revoke it.
    for (administration_key, expected) in [
        (
            "administration-3.key",
            "signed for a replacement of validator 3 at changed_height 0",
        ),
        ("next.key", "a key that it retired after epoch 0"),
    ] {
        let network = start_network(16);
        let workspace = &network.workspace;
        workspace.run_command("key generate --output next.key");
        workspace.run_command(&format!(
            "{} request replace --administration-public-key {administration_key}.pub",
            crate::network::select_validator(3)
        ));
        workspace.run_command(&format!(
            "validator sign request.json --administration-key {administration_key}"
        ));
        let approvals = network.approve_proposal("--replace descriptor.json");
        network.rotate_keys(3);
        workspace.assert_failure(
            &format!("governance submit proposal.json {}", approvals.join(" ")),
            expected,
        );
    }
}
