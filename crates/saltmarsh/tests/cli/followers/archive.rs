//! Followers with an archive.

use std::fs;
use std::path::Path;

use saltmarsh_node::ArchiveConfig;

use super::Testbed;
use super::recovery::prune_transfer;
use crate::support::wait_until;

#[test]
#[ignore = "the archive's first window takes 1,024 blocks"]
fn follower_of_a_pruned_source_serves_the_history_of_the_archive() {
    let (mut testbed, height) = prune_transfer(true);
    // Blocks follow each other quickly only under load.
    while testbed.network.get_gauge(0, "finalized_height") < 1100 {
        (testbed.network)
            .get_json("transfer --from 250 --to 251 --amount 1 --config participants/1.toml");
    }
    testbed.network.wait_for_pruning(0, height);
    testbed.start_follower(0);
    testbed.assert_transfers(0, &[height]);
    wait_until(|| {
        testbed
            .run_command(0, &format!("proof feed 0 --to-height {height}"))
            .exit_code
            == 0
    });
    let report = (testbed.network).get_json("verify proof.bin --genesis genesis.json");
    assert_eq!(report["receipts"][0]["height"], height);
}

/// Returns the names in the directory `identity` of the archive at `location`.
fn list_identity_objects(location: &Path) -> Vec<String> {
    let networks = fs::read_dir(location).unwrap();
    let objects = networks.flat_map(|network| {
        fs::read_dir(network.unwrap().path().join("identity"))
            .into_iter()
            .flatten()
    });
    Vec::from_iter(objects.map(|object| object.unwrap().file_name().into_string().unwrap()))
}

#[test]
fn follower_with_a_replaced_disk_takes_no_empty_mount_point_for_its_archive() {
    check_empty_mount_point(true);
}

#[test]
#[should_panic(expected = "the follower writes to the mount point")]
fn follower_whose_disk_was_replaced_under_release_0_5_0_takes_no_empty_mount_point() {
    check_empty_mount_point(false);
}

/// Release 0.5.0 wrote no marker to the key directory.
fn check_empty_mount_point(has_marker: bool) {
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    let [location, volume] = ["archive", "volume"].map(|name| testbed.network.get_path(name));
    fs::create_dir(&location).unwrap();
    let mut config = testbed.load_config(0);
    config.storage.max_payload_bytes = Some(1);
    config.archive = Some(ArchiveConfig {
        location: location.clone(),
        ..ArchiveConfig::default()
    });
    let layout = testbed.followers.layout().clone();
    config.save(&layout.get_node_config_file(0)).unwrap();
    testbed.network.start_validators();
    testbed.start_follower(0);
    wait_until(|| !list_identity_objects(&location).is_empty());
    let marker_path = config.key_directory.join("archive-used");
    wait_until(|| marker_path.exists());
    testbed.followers.stop_all();

    if !has_marker {
        fs::remove_file(marker_path).unwrap();
    }
    fs::remove_dir_all(&config.data_directory).unwrap();
    fs::rename(&location, &volume).unwrap();
    fs::create_dir(&location).unwrap();
    testbed.start_follower(0);
    wait_until(|| {
        let is_empty = list_identity_objects(&location).is_empty();
        assert!(is_empty, "the follower writes to the mount point");
        let log = fs::read_to_string(layout.get_log_file(0)).unwrap();
        log.contains("the location is not the archive")
    });

    fs::remove_dir(&location).unwrap();
    fs::rename(&volume, &location).unwrap();
    wait_until(|| config.data_directory.join("archive-identity").exists());
    assert_eq!(list_identity_objects(&location).len(), 1);
}
