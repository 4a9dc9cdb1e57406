//! A follower across kills, epoch changes, pruning and a restart with data loss.

use std::fs;

use saltmarsh_node::{ArchiveConfig, NodeConfig};

use super::Testbed;
use crate::restart_records::restart_from_backups;
use crate::support::{Network, TIMEOUT, wait_until};

impl Network {
    pub fn rotate_voting_keys(&self, index: usize) {
        self.run_command("export validators").assert_result(0, "");
        (self.run_validator_command(index, "request update --new-keys")).assert_result(0, "");
        for arguments in [
            &format!(
                "validator sign request.json --administration-key administration/{index}.key -o signed.json"
            ),
            "governance submit signed.json",
        ] {
            self.run_command(arguments).assert_result(0, "");
        }
    }
}

impl Testbed {
    pub(super) fn erase_disk(&mut self, index: usize) {
        self.followers.kill_validator(index);
        fs::remove_dir_all(self.followers.layout().get_data_directory(index)).unwrap();
    }
}

#[test]
fn follower_survives_kills_an_empty_disk_and_key_rotations_of_its_source() {
    let mut testbed = Testbed::start(&[0]);
    let mut heights = Vec::new();
    for round in 0..4 {
        heights.push(testbed.settle_transfer(0));
        match round {
            0 => testbed.network.rotate_voting_keys(0),
            1 => testbed.erase_disk(0),
            _ => testbed.followers.kill_validator(0),
        }
        if round == 2 {
            // The follower misses more epochs than a validator keeps transport keys for.
            for index in [0, 1, 0] {
                let height = testbed.network.settle_transfer();
                heights.push(height);
                testbed.network.wait_for_height(height + 20);
                testbed.network.rotate_voting_keys(index);
            }
        }
        let previous_height = *heights.last().unwrap();
        heights.push(testbed.network.settle_transfer());
        testbed.followers.start_validator(0).unwrap();
        wait_until(|| {
            let answer = testbed.read_payee(0);
            answer
                .inspect(|&(height, _)| assert!(height >= previous_height))
                .is_some()
        });
        testbed.assert_transfers(0, &heights);
    }
    wait_until(|| testbed.get_gauge(0, "epoch") == Some(4));
    wait_until(|| testbed.get_gauge(0, "sync_missing_blocks") == Some(0));
    assert!(testbed.followers.stop_all()[0].unwrap().success());
    assert_eq!(
        testbed.network.get_json("audit followers/0/data")["passed"],
        true
    );
}

/// Returns a network whose only source has pruned the transfer at the returned height.
pub(super) fn prune_transfer(has_archive: bool) -> (Testbed, u64) {
    let mut testbed = Testbed::generate(1, |spec| {
        spec.parameters.block_interval_ms = 10;
        let config = &mut spec.node_config;
        config.storage.max_payload_bytes = Some(1);
        config.storage.prune_without_archive = !has_archive;
        config.archive = has_archive.then(|| ArchiveConfig {
            location: "../../archive".into(),
            ..ArchiveConfig::default()
        });
    });
    fs::create_dir(testbed.network.get_path("archive")).unwrap();
    testbed.add_follower(&[0]);
    let mut config: NodeConfig = testbed.load_config(0);
    config.storage.max_payload_bytes = None;
    config
        .save(&testbed.followers.layout().get_node_config_file(0))
        .unwrap();
    testbed.network.start_validators();
    let height = testbed.network.settle_transfer();
    testbed.network.seal_block(height);
    (testbed, height)
}

#[test]
fn follower_of_a_pruned_source_starts_from_a_snapshot_and_reports_the_gap() {
    let (mut testbed, height) = prune_transfer(false);
    wait_until(|| testbed.network.get_gauge(0, "prune_height") > height);
    testbed.start_follower(0);
    testbed.assert_transfers(0, &[height, testbed.settle_transfer(0)]);
    wait_until(|| {
        let output = testbed.run_command(
            0,
            &format!("proof feed 0 --to-height {height} --timeout-s 2"),
        );
        output.assert_result(1, "history_");
        output.stderr.contains("history_pruned")
    });
}

impl Testbed {
    /// Settles a transfer, writes the backups of a restart, and settles two more that follower 0 gets.
    pub(super) fn prepare_reversal(&mut self) -> u64 {
        let kept_height = self.settle_transfer(0);
        self.network.count_transfers(0, kept_height);
        self.network.cluster.stop_all();
        for index in 0..3 {
            (self
                .network
                .run_validator_command(0, &format!("backup old-{index}")))
            .assert_result(0, "Wrote");
        }
        self.network.start_validators();
        let heights = [
            kept_height,
            self.settle_transfer(0),
            self.settle_transfer(0),
        ];
        self.assert_transfers(0, &heights);
        kept_height
    }

    pub(super) fn restart_with_data_loss(&mut self) {
        restart_from_backups(&mut self.network);
        for index in 0..3 {
            self.network.cluster.start_validator(index).unwrap();
        }
        self.network.cluster.wait_until_ready(TIMEOUT).unwrap();
    }
}

#[test]
fn chained_followers_serve_no_reversed_block_after_a_restart_with_data_loss() {
    let mut testbed = Testbed::start_chain();
    let kept_height = testbed.prepare_reversal();
    wait_until(|| testbed.read_payee(1).is_some_and(|(_, count)| count == 3));
    testbed.restart_with_data_loss();
    for index in [1, 0] {
        testbed.assert_transfers(index, &[kept_height]);
        assert!(
            testbed
                .followers
                .layout()
                .get_data_directory(index)
                .join("reversed")
                .exists()
        );
    }
    let height = testbed.network.settle_transfer();
    testbed.assert_transfers(1, &[kept_height, height]);
}

/// The two profiles have different limits on a machine with over 3 GiB of memory.
#[test]
#[should_panic(expected = "max_memory_bytes is that of genesis")]
fn new_follower_derives_its_limits_from_the_current_parameters() {
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    testbed.network.start_validators();
    for arguments in [
        "export validators",
        "governance propose --profile high-throughput",
        "governance approve proposal.json --administration-key administration/0.key",
        "governance submit proposal.json approval-0.json",
    ] {
        testbed.network.run_command(arguments).assert_result(0, "");
    }
    let heights = [testbed.network.settle_transfer()];
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        testbed.start_follower(0);
        testbed.assert_transfers(0, &heights);
        testbed.followers.stop_all();
        let log = fs::read_to_string(testbed.followers.layout().get_log_file(0)).unwrap();
        let (_, value) = log.rsplit_once("max_memory_bytes").unwrap();
        let mut numbers = value.split(|character: char| !character.is_ascii_digit());
        numbers.find_map(|text| text.parse::<u64>().ok()).unwrap()
    });
    assert_eq!(
        first_bytes, second_bytes,
        "max_memory_bytes is that of genesis"
    );
}
