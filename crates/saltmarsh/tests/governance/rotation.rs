//! Updates of one validator's keys and addresses, and proofs across the resulting epochs.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use saltmarsh_node::{KeyDirectory, NodeConfig, read_json};
use saltmarsh_types::{Height, Parameters, ValidatorChange, ValidatorId};

use crate::load::Load;
use crate::network::{Network, select_validator, wait_until};
use crate::{start_network, wait_until_auditable};

#[test]
fn rotates_every_key_under_load_without_a_restart() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    for index in 0..4 {
        network.rotate_keys(index);
    }
    for index in 0..4 {
        network.wait_until_voting(index, 4);
    }
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 4);
    load.finish();
    wait_until_auditable(&network, 0, 4);
}

#[test]
fn next_backup_with_the_new_keys_completes_their_retirement() {
    let mut network = start_network(16);
    let command = select_validator(0);
    (network.workspace).run_command(&format!("{command} backup old"));
    network.rotate_keys(0);
    network.wait_until_voting(0, 1);
    for _ in 0..2 {
        (network.workspace).run_command(&format!("{command} retire-keys"));
    }
    network.rotate_keys(0);
    network.wait_for_validator_height(
        0,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[0]);
    let workspace = &network.workspace;
    let [data, old, current] =
        ["validators/0/data", "old", "current"].map(|name| workspace.get_path(name));
    let list_remaining_files = || {
        ["voting-0.key", "transport-0.key", "pending-retirement.json"]
            .map(|name| workspace.get_path(&format!("validators/0/keys/{name}")))
            .map(|path| path.exists())
    };
    std::fs::rename(&data, &current).unwrap();
    std::fs::rename(&old, &data).unwrap();
    workspace.run_command(&format!("{command} backup too-old"));
    assert_eq!(list_remaining_files(), [true; 3]);
    std::fs::rename(&data, &old).unwrap();
    std::fs::rename(&current, &data).unwrap();
    workspace.run_command(&format!("{command} backup new"));
    assert_eq!(list_remaining_files(), [false; 3]);
}

#[test]
fn retirement_keeps_older_key_files_that_a_later_epoch_names() {
    let mut network = start_network(16);
    let (workspace, command) = (&network.workspace, select_validator(3));
    workspace.run_command("key generate --output next.key");
    workspace.run_command(&format!(
        "{command} request replace --new-keys --administration-public-key next.key.pub"
    ));
    workspace.run_command("validator sign request.json --administration-key next.key");
    let approvals = network.approve_proposal("--replace descriptor.json");
    network.rotate_keys(3);
    network.wait_until_voting(3, 1);
    let workspace = &network.workspace;
    network.wait_for_validator_height(
        3,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[3]);
    workspace.run_command(&format!("{command} backup earlier"));
    workspace.run_command(&format!("{command} retire-keys"));
    let [validators, rotated] =
        ["validators.json", "rotated.json"].map(|name| workspace.get_path(name));
    fs::copy(validators, rotated).unwrap();
    network.cluster.restart_validator(3).unwrap();
    // This makes generation 1 current, after generation 2.
    network.submit_change(&format!("proposal.json {}", approvals.join(" ")));
    network.wait_until_voting(3, 2);
    network.cluster.stop_validators(&[3]);
    let workspace = &network.workspace;
    for arguments in ["", "--backup earlier"] {
        workspace.assert_failure(
            &format!("{command} retire-keys --validators rotated.json {arguments}"),
            "export the validators again",
        );
    }
    workspace.run_command(&format!("{command} backup later"));
    for name in ["voting", "transport"] {
        let has_key = |generation| {
            let path = format!("validators/3/keys/{name}-{generation}.key");
            workspace.get_path(&path).exists()
        };
        assert_eq!([0, 1].map(has_key), [false, true]);
    }

    // Generation 2 was retired before epoch 2, although it is above the current one.
    network.cluster.restart_validator(3).unwrap();
    network.wait_until_voting(3, 2);
    network.wait_for_validator_height(
        3,
        &network.prove_new_transfer("second.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[3]);
    let workspace = &network.workspace;
    workspace.run_command(&format!("{command} backup latest"));
    workspace.run_command(&format!("{command} retire-keys --backup latest"));
    for name in ["voting", "transport"] {
        let has_key = |generation| {
            let path = format!("validators/3/keys/{name}-{generation}.key");
            workspace.get_path(&path).exists()
        };
        assert_eq!([0, 1, 2].map(has_key), [false, true, false]);
    }
}

#[test]
fn retirement_keeps_the_keys_of_a_pending_replacement() {
    let mut network = start_network(16);
    let (workspace, command) = (&network.workspace, select_validator(3));
    workspace.run_command("key generate --output next.key");
    workspace.run_command(&format!(
        "{command} request replace --new-keys --administration-public-key next.key.pub"
    ));
    network.rotate_keys(3);
    network.wait_until_voting(3, 1);
    network.wait_for_validator_height(
        3,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[3]);
    let workspace = &network.workspace;
    workspace.run_command(&format!("{command} retire-keys"));
    workspace.run_command(&format!("{command} backup rotated"));
    for name in ["voting", "transport"] {
        let has_key = |generation| {
            let path = format!("validators/3/keys/{name}-{generation}.key");
            workspace.get_path(&path).exists()
        };
        assert_eq!([0, 1, 2].map(has_key), [false, true, true]);
    }
}

/// An update does not revoke a replacement with a new administration key. Only `governance submit`
/// refuses it.
#[test]
fn retirement_deletes_no_key_that_a_valid_replacement_reuses() {
    let mut network = start_network(16);
    let (workspace, command) = (&network.workspace, select_validator(3));
    workspace.run_command("key generate --output next.key");
    workspace.run_command(&format!(
        "{command} request replace --administration-public-key next.key.pub"
    ));
    workspace.run_command("validator sign request.json --administration-key next.key");
    let approval_files = network.approve_proposal("--replace descriptor.json");
    let rotation_height = Height(network.rotate_keys(3));
    network.wait_until_voting(3, 1);
    let workspace = &network.workspace;
    workspace.assert_failure(
        &format!(
            "governance submit proposal.json {}",
            approval_files.join(" ")
        ),
        "a key that it retired after epoch 0",
    );
    network.wait_for_validator_height(
        3,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[3]);
    workspace.run_command(&format!("{command} retire-keys"));
    workspace.run_command(&format!("{command} backup rotated"));

    let proposal = read_json(&workspace.get_path("proposal.json")).unwrap();
    let approvals =
        (approval_files.iter()).map(|name| read_json(&workspace.get_path(name)).unwrap());
    let change = ValidatorChange::assemble_membership(proposal, approvals.collect());
    let current = network.read_validators();
    let height = current.get_admission_height(rotation_height.next());
    if let Ok(next) = change.apply(&current, height) {
        let expected = &next.find_member(ValidatorId(3)).unwrap().voting_key;
        let key_directory = KeyDirectory::new(workspace.get_path("validators/3/keys"));
        let keys = key_directory.read_voting_keys().unwrap();
        assert!(
            keys.iter()
                .any(|key| key.public_key().as_bytes() == expected.as_bytes()),
            "a valid replacement names a deleted voting key"
        );
    }
    workspace.assert_failure(
        &format!("{command} retire-keys --backup rotated"),
        "can make a retired key current again",
    );

    // Any membership change revokes that replacement.
    network.cluster.restart_validator(3).unwrap();
    network.wait_until_voting(3, 1);
    let workspace = &network.workspace;
    workspace.run_command(&format!(
        "{command} request replace --administration-public-key next.key.pub"
    ));
    workspace.run_command("validator sign request.json --administration-key next.key");
    let approval_files = network.approve_proposal("--replace descriptor.json");
    network.submit_change(&format!("proposal.json {}", approval_files.join(" ")));
    workspace.run_command(&format!("{command} retire-keys --backup rotated"));
    assert!(
        !workspace
            .get_path("validators/3/keys/voting-0.key")
            .exists()
    );
}

#[test]
fn retirement_fails_with_a_stale_export_or_an_unreadable_key_file() {
    let mut network = start_network(16);
    let (workspace, command) = (&network.workspace, select_validator(3));
    fs::copy(
        workspace.get_path("validators.json"),
        workspace.get_path("stale.json"),
    )
    .unwrap();
    network.rotate_keys(3);
    network.wait_until_voting(3, 1);
    network.wait_for_validator_height(
        3,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[3]);
    let workspace = &network.workspace;
    workspace.run_command(&format!("{command} backup rotated"));
    let [key_file, pending_file] = ["voting-0.key", "pending-retirement.json"]
        .map(|name| workspace.get_path(&format!("validators/3/keys/{name}")));
    for arguments in ["", "--backup rotated"] {
        workspace.assert_failure(
            &format!("{command} retire-keys --validators stale.json {arguments}"),
            "export the validators again",
        );
    }
    assert!(key_file.exists() && !pending_file.exists());

    workspace.run_command(&format!("{command} retire-keys"));
    let contents = fs::read(&key_file).unwrap();
    let retire_command = format!("{command} retire-keys --backup rotated");
    for (length, mode) in [(contents.len() / 2, 0o600), (contents.len(), 0o644)] {
        fs::write(&key_file, &contents[..length]).unwrap();
        fs::set_permissions(&key_file, Permissions::from_mode(mode)).unwrap();
        workspace.assert_failure(&retire_command, "voting-0.key is retired");
        assert!(key_file.exists() && pending_file.exists());
    }
    fs::set_permissions(&key_file, Permissions::from_mode(0o600)).unwrap();
    workspace.run_command(&retire_command);
    assert!(!key_file.exists() && !pending_file.exists());
}

#[test]
fn restarts_after_the_retired_keys_are_deleted() {
    let mut network = start_network(16);
    let command = select_validator(0);
    network
        .workspace
        .run_command(&format!("{command} backup old"));
    network.rotate_keys(0);
    network.wait_for_validator_height(
        0,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[0]);
    let workspace = &network.workspace;
    let has_key = |name| {
        workspace
            .get_path(&format!("validators/0/keys/{name}-0.key"))
            .exists()
    };
    workspace.assert_failure(&format!("{command} retire-keys --backup old"), "in epoch 0");
    for arguments in [
        "retire-keys --backup validators/0/data",
        "backup validators/0/data/new",
    ] {
        workspace.assert_failure(&format!("{command} {arguments}"), "outside data_directory");
    }
    workspace.run_command(&format!("{command} backup new"));
    assert!(has_key("voting") && has_key("transport"));
    std::os::unix::fs::symlink("new", workspace.get_path("new.partial")).unwrap();
    workspace.assert_failure(
        &format!("{command} retire-keys --backup new.partial"),
        "unfinished",
    );
    workspace.run_command(&format!("{command} retire-keys --backup new"));
    assert!(!has_key("voting") && !has_key("transport"));
    network.cluster.restart_validator(0).unwrap();
    network.wait_until_voting(0, 1);
    network.cluster.kill_validator(1);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn rejoins_from_an_empty_disk_after_every_peer_rotated() {
    let mut network = start_network(16);
    for index in 0..4 {
        network.rotate_keys(index);
    }
    let cache_file = network.workspace.get_path("validators/3/keys/peers.json");
    wait_until("validator 3 has cached epoch 4", || {
        read_json(&cache_file).ok() == Some(network.read_validators())
    });
    network.cluster.kill_validator(3);
    fs::remove_dir_all(network.workspace.get_path("validators/3/data")).unwrap();
    network.cluster.start_validator(3).unwrap();
    network.wait_until_voting(3, 4);
    network.cluster.kill_validator(0);
    network.prove_new_transfer("proof.bin");
    wait_until_auditable(&network, 3, 4);
}

#[test]
fn warns_and_votes_if_the_peer_cache_cannot_be_written() {
    let mut network = start_network(16);
    // Unlike a read-only mode, a directory at the file's path also fails the writes of root.
    fs::create_dir(network.workspace.get_path("validators/3/keys/peers.json")).unwrap();
    network.rotate_keys(0);
    wait_until("validator 3 logs the failed write", || {
        String::from_utf8_lossy(&network.workspace.read_file("validators/3/node.log"))
            .contains("cannot save the peer cache")
    });
    network.wait_until_voting(3, 1);
    network.cluster.kill_validator(1);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn verifies_old_proofs_and_pins_after_a_rotation() {
    let network = start_network(16);
    let workspace = &network.workspace;
    let old_proof = network.prove_new_transfer("old.bin");
    network.rotate_keys(2);
    let new_proof = network.prove_new_transfer("new.bin");
    assert_eq!(network.verify_proof("old.bin"), old_proof);
    workspace.assert_failure("verify old.bin --validators validators.json", "epoch 0");
    workspace.assert_failure("verify new.bin --genesis genesis.json", "epoch 1");

    let (height, batch_id) = (
        &new_proof["certified_height"],
        old_proof["receipts"][0]["batch_id"].as_str().unwrap(),
    );
    workspace.run_command(&format!("proof bundle --transfer 0:{batch_id}:0 --block {height} --min-height {height} -o renewed.bin"));
    assert_eq!(
        workspace.run_json("verify renewed.bin --validators validators.json")["receipts"],
        old_proof["receipts"]
    );

    let pin = format!(
        "--pin {height}:{}",
        new_proof["certified_digest"].as_str().unwrap()
    );
    workspace.run_command(&format!(
        "proof block {height} {} --min-height {height} -o link.bin",
        old_proof["certified_height"]
    ));
    network.verify_proof(&format!("old.bin {pin} --link link.bin"));
    workspace.assert_failure(
        &format!("verify old.bin --genesis genesis.json {pin}"),
        "link",
    );
    let other_pin = format!("--pin {height}:{}", "00".repeat(32));
    workspace.assert_failure(
        &format!("verify old.bin --genesis genesis.json {other_pin} --link link.bin"),
        "pinned",
    );
}

#[test]
fn moves_a_validator_to_new_addresses() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    network.submit_change(
        &network.sign_request(1, &format!("update {}", network.format_addresses(4))),
    );
    let [config_file, unused_config_file] =
        [1, 4].map(|index| network.cluster.layout().get_node_config_file(index));
    let NodeConfig { peer, api, .. } = NodeConfig::load(&unused_config_file).unwrap();
    NodeConfig {
        peer,
        api,
        ..NodeConfig::load(&config_file).unwrap()
    }
    .save(&config_file)
    .unwrap();
    network.cluster.restart_validator(1).unwrap();
    network.wait_until_voting(1, 1);
    network.cluster.kill_validator(3);
    network.prove_new_transfer("proof.bin");
    load.finish();
}

#[test]
fn replaces_a_lost_machine_with_the_administration_key() {
    let mut network = start_network(16);
    network.prove_new_transfer("proof.bin");
    network.cluster.kill_validator(2);
    for directory in ["validators/2/keys", "validators/2/data"] {
        fs::remove_dir_all(network.workspace.get_path(directory)).unwrap();
    }
    network
        .workspace
        .run_command(&format!("{} init", select_validator(2)));
    let token_file = network
        .workspace
        .get_path("validators/2/keys/operator.token");
    saltmarsh_node::AccessTokens::load_operator_token(&token_file).unwrap();
    network.submit_change(&network.sign_request(2, "update --id 2 --new-keys"));
    network.prepend_config(2, "validator_id = 2");
    network.cluster.start_validator(2).unwrap();
    network.wait_until_voting(2, 1);
    network.cluster.kill_validator(0);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn applies_concurrent_updates() {
    let mut network = start_network(1024);
    let updates = [0, 1, 2, 3].map(|index| network.sign_request(index, "update --new-keys"));
    let workspace = &network.workspace;
    let mut epochs = std::thread::scope(|scope| {
        let threads = updates.map(|update| {
            scope.spawn(move || workspace.run_json(&format!("governance submit {update}")))
        });
        threads.map(|thread| thread.join().unwrap()["epoch"].as_u64().unwrap())
    });
    // Updates that meet in a block share its epoch.
    epochs.sort();
    assert_eq!(epochs[0], 1);
    assert!(epochs.windows(2).all(|pair| pair[1] - pair[0] <= 1));
    for index in 0..4 {
        network.wait_until_voting(index, epochs[3]);
    }
}

/// The first batch to execute invalidates the others that were submitted within its block interval.
#[test]
fn reports_a_change_that_a_concurrent_submission_has_made_final() {
    let mut network = crate::Network::run_ceremony(4, saltmarsh_types::Parameters::default());
    network.start_validators();
    let approvals = network.approve_proposal("--parameter max_accounts=5000000");
    let workspace = &network.workspace;
    let command = format!("governance submit proposal.json {}", approvals.join(" "));
    let reports = std::thread::scope(|scope| {
        let threads = [(); 4].map(|()| scope.spawn(|| workspace.run_json(&command)));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(
        reports.iter().all(|report| report["epoch"] == 1),
        "{reports:?}"
    );
}

#[test]
fn refuses_unauthorized_and_premature_updates() {
    let network = start_network(1 << 20);
    let workspace = &network.workspace;
    workspace.run_command("key generate --output next.key");
    workspace.run_command(&format!(
        "{} request update --administration-public-key next.key.pub",
        select_validator(0)
    ));
    workspace.run_command("validator sign request.json --administration-key next.key");
    workspace.assert_failure(
        "governance submit update.json",
        "not signed by the current administration key",
    );
    workspace.run_command("validator sign request.json --administration-key next.key --previous-administration-key administration-0.key");
    let height = network.submit_change("update.json");

    let submit = format!("governance submit update.json --min-height {height}");
    assert!(
        workspace
            .run_command(&submit)
            .contains(&format!("already final at height {height}"))
    );
    workspace.run_command(&format!(
        "{} request update --new-keys",
        select_validator(0)
    ));
    workspace.run_command("validator sign request.json --administration-key next.key");
    workspace.assert_failure(
        &submit,
        &format!("valid from height {}", height + (1 << 20) * 63 / 8),
    );
}

#[test]
fn resumes_after_all_validators_are_killed_at_a_boundary() {
    let mut network = start_network(16);
    let load = Load::start(&network, 1000);
    for index in 0..3 {
        let update = network.sign_request(index, "update --new-keys");
        network
            .workspace
            .run_command(&format!("governance submit {update}"));
        network.cluster.kill_validators(&[0, 1, 2, 3]);
        for index in 0..4 {
            network.cluster.start_validator(index).unwrap();
        }
        network.wait_until_voting(index, index as u64 + 1);
    }
    load.finish();
    wait_until_auditable(&network, 3, 3);
}

#[test]
fn refuses_the_second_update_to_keys_that_its_process_lacks() {
    let network = start_network(16);
    let sign_update = |index: usize| {
        let update = network.sign_request(index, "update --new-keys");
        fs::remove_file(
            network
                .workspace
                .get_path(&format!("validators/{index}/keys/voting-1.key")),
        )
        .unwrap();
        update
    };
    network.submit_change(&sign_update(0));
    network.workspace.assert_failure(
        &format!("governance submit {}", sign_update(1)),
        "2 of the next 4 validators could vote",
    );
    assert_eq!(network.prove_new_transfer("proof.bin")["epoch"], 1);
}

#[test]
fn second_update_waits_for_the_shared_epoch() {
    const INTERVAL_BLOCKS: u64 = 20;
    let mut network = Network::run_ceremony(
        4,
        Parameters {
            block_interval_ms: 50,
            // The mempool holds an update for at most 7 blocks.
            batch_ttl_ms: 6000,
            max_clock_skew_ms: 1000,
            checkpoint_interval_blocks: INTERVAL_BLOCKS,
            checkpoint_delay_blocks: 4,
            ..Parameters::default()
        },
    );
    network.start_validators();
    let first_height = network.rotate_keys(0);
    let update = network.sign_request(0, "update --new-keys");
    network.wait_for_block(first_height + INTERVAL_BLOCKS);
    let other_height = network.rotate_keys(1);
    let reserved_height = first_height + 4 * INTERVAL_BLOCKS;
    assert!(network.submit_change(&update) >= reserved_height.min(other_height + INTERVAL_BLOCKS));
}

#[test]
fn rejoins_without_a_restart_after_missing_its_own_rotation_and_another_epoch() {
    let mut network = start_network(16);
    let update = network.sign_request(3, "update --new-keys");
    network.cluster.pause_validator(3);
    wait_until("the peers have closed their connections", || {
        (0..3).all(|index| {
            network
                .fetch_status(index)
                .is_ok_and(|status| !status.connected_peers.contains(&ValidatorId(3)))
        })
    });
    network.submit_change(&update);
    network.rotate_keys(0);
    network.cluster.resume_validator(3);
    network.wait_until_voting(3, 2);
    network.cluster.kill_validator(1);
    network.prove_new_transfer("proof.bin");
}

#[test]
fn unreadable_next_keys_do_not_disable_the_current_keys() {
    let mut network = start_network(16);
    network.sign_request(3, "update --new-keys");
    for name in ["voting-1.key", "transport-1.key"] {
        let path = format!("validators/3/keys/{name}");
        fs::set_permissions(
            network.workspace.get_path(&path),
            Permissions::from_mode(0o644),
        )
        .unwrap();
    }
    network.rotate_keys(0);
    network.wait_until_voting(3, 1);
    network.cluster.restart_validator(3).unwrap();
    network.wait_until_voting(3, 1);
    let log = network.workspace.read_file("validators/3/node.log");
    assert!(String::from_utf8_lossy(&log).contains("voting-1.key"));
}

#[test]
fn restarted_validator_answers_with_its_previous_key() {
    let mut network = start_network(16);
    network.cluster.kill_validator(3);
    for index in [0, 1] {
        network.rotate_keys(index);
    }
    network.wait_for_validator_height(
        1,
        &network.prove_new_transfer("first.bin")["certified_height"],
    );
    network.cluster.stop_validators(&[0, 1, 2]);
    for index in [0, 1, 3] {
        network.cluster.start_validator(index).unwrap();
    }
    network.wait_until_voting(3, 2);
}
