//! Keys that do not belong to the WAL, and backups of a validator that prunes.

use std::fs;

use saltmarsh_node::NodeConfig;

use crate::support::{INITIAL_BALANCE, Network, TIMEOUT, wait_until};

impl Network {
    /// Runs `validator init` in empty directories, and returns a function that copies the old key
    /// files back under `generation`.
    fn reinitialize_validator(&self, index: usize, generation: u32) -> impl FnOnce() + use<> {
        let directory = self.get_path(&format!("validators/{index}"));
        fs::rename(directory.join("keys"), directory.join("old-keys")).unwrap();
        self.erase_disk(index);
        self.run_validator_command(index, "init")
            .assert_result(0, "Generated");
        move || {
            for kind in ["voting", "transport"] {
                let source = directory.join(format!("old-keys/{kind}-0.key"));
                fs::copy(
                    source,
                    directory.join(format!("keys/{kind}-{generation}.key")),
                )
                .unwrap();
            }
        }
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut NodeConfig)) {
        let path = self.generated.layout.get_node_config_file(index);
        let mut config = NodeConfig::load(&path).unwrap();
        edit(&mut config);
        config.save(&path).unwrap();
    }

    pub fn wait_for_log(&self, index: usize, expected: &str) {
        let path = self.generated.layout.get_log_file(index);
        wait_until(|| fs::read_to_string(&path).unwrap().contains(expected));
    }
}

#[test]
fn a_new_wal_is_lost_for_keys_that_were_copied_back() {
    let mut network = Network::start(4);
    network.settle_transfer();
    network.cluster.stop_all();
    network.reinitialize_validator(0, 0)();
    saltmarsh_devnet::distribute_operator_token(&network.generated.layout).unwrap();
    network.reinitialize_validator(1, 1)();
    // This validator opens its new WAL before it gets the old keys.
    let copy_keys = network.reinitialize_validator(2, 0);
    network.edit_config(2, |config| {
        config.validator_id = Some(saltmarsh_types::ValidatorId(2))
    });
    let log_file = network.generated.layout.get_log_file(2);
    fs::remove_file(&log_file).unwrap();
    network.cluster.start_validator(2).unwrap();
    network.wait_for_log(2, "the validator started");
    network.cluster.stop_all();
    copy_keys();
    saltmarsh_devnet::distribute_operator_token(&network.generated.layout).unwrap();
    for index in 0..3 {
        network.cluster.start_validator(index).unwrap();
        network.wait_for_log(index, "the WAL counts as lost");
    }
    network
        .run_command("transfer --from 0 --to 700 --amount 1 --timeout-s 3")
        .assert_result(1, "no batch was sent");
    network.cluster.stop_all();
    for (index, expected) in ["lost", "lost", "lost", "intact"].into_iter().enumerate() {
        let output = network.run_validator_command(index, "recover report");
        output.assert_result(0, &format!("{:<18} {expected}", "WAL"));
    }
}

#[test]
fn one_validator_with_copied_keys_recovers_from_its_peers() {
    let mut network = Network::start(4);
    network.settle_transfer();
    network.cluster.kill_validator(0);
    network.reinitialize_validator(0, 0)();
    saltmarsh_devnet::distribute_operator_token(&network.generated.layout).unwrap();
    network.cluster.start_validator(0).unwrap();
    network.wait_for_log(0, "the WAL counts as lost");
    wait_until(|| {
        network
            .run_command("status --validator 0 --json")
            .stdout
            .contains("\"is_voting\": true")
    });
}

#[test]
fn a_chain_of_backups_keeps_the_blocks_that_the_validator_pruned() {
    let mut network = Network::start(2);
    // Each restart begins a segment, so the two validators number their segments differently.
    for _ in 0..3 {
        network.settle_transfer();
        network.cluster.stop_validators(&[1]);
        network.cluster.start_validator(1).unwrap();
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
    network.cluster.stop_all();
    for (index, name) in ["own", "foreign"].into_iter().enumerate() {
        network
            .run_validator_command(index, &format!("backup {name}"))
            .assert_result(0, "with blocks 0 to");
    }
    network.edit_config(0, |config| {
        config.storage.max_payload_bytes = Some(0);
        config.storage.prune_without_archive = true;
    });
    network.start_validators();
    network.wait_for_log(0, "pruned payloads");
    network
        .run_validator_command(0, "backup alone")
        .assert_result(0, "the backup lacks blocks");
    let audit_backup =
        |name: &str| network.run_command(&format!("audit {name} --genesis genesis.json --json"));
    audit_backup("alone").assert_result(1, "pruned");
    for first in ["own", "foreign"] {
        for (name, previous) in [("second", first), ("third", "second")] {
            network
                .run_validator_command(0, &format!("backup {name} --previous {previous}"))
                .assert_result(0, "with blocks 0 to");
            fs::remove_dir_all(network.get_path(previous)).unwrap();
        }
        assert_eq!(audit_backup("third").parse_json(0)["transfer_count"], 3);
        fs::rename(network.get_path("third"), network.get_path(first)).unwrap();
    }
    network.cluster.stop_all();
    fs::rename(
        network.get_path("validators/0/data/wal"),
        network.get_path("own/wal"),
    )
    .unwrap();
    network.restore_backup(0, "own");
    network.cluster.start_all().unwrap();
    wait_until(|| {
        network
            .run_command("balance 700 --validator 0 --json")
            .stdout
            .contains(&(INITIAL_BALANCE + 3).to_string())
    });
}
