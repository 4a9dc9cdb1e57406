//! What a validator removes does not depend on its clock, its peers or temporary errors.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_engine::{ArchiverConfig, open_engine};
use saltmarsh_types::Height;

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

#[test]
fn clock_that_is_ahead_prunes_nothing_within_the_retention() {
    const MAX_AGE: Duration = Duration::from_secs(3600);
    let mut cluster = Cluster::with_config(4, |_, config| {
        config.archiver.max_payload_age = Some(MAX_AGE);
    });
    cluster.finalize_blocks(4 * CHECKPOINT_INTERVAL_BLOCKS);
    cluster.crash_node(SUBJECT);
    let mut now = cluster.get_now();
    now.unix_ms += 2 * MAX_AGE.as_millis() as u64;
    let disk = Arc::new(cluster.disks[SUBJECT].clone());
    let mut engine = open_engine(cluster.configs[SUBJECT].clone(), disk, 0, now).unwrap();
    engine.archiver.step(now).unwrap();
    assert_eq!(engine.services.block_store.get_prune_height(), Height(0));
}

#[test]
fn pinned_obsolete_snapshot_does_not_stop_pruning() {
    let mut cluster = Cluster::with_config(4, |_, config| {
        config.archiver.max_payload_bytes = Some(0);
    });
    let snapshots = cluster.get_services(SUBJECT).snapshots.clone();
    cluster.wait_until(|_| !snapshots.list_heights().is_empty());
    let snapshot = snapshots.pin_snapshot(snapshots.list_heights()[0]).unwrap();
    cluster.finalize_blocks(5 * CHECKPOINT_INTERVAL_BLOCKS);
    assert!(cluster.get_store(SUBJECT).get_prune_height() > snapshot.height());
    snapshot.read_chunk(0).unwrap();
}

#[test]
fn gap_of_an_outage_is_left_to_the_archive_only_if_the_policy_selects_it() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(90);
    cluster.configs[SUBJECT].sync.backfill_bytes_per_second = 1;
    cluster.rejoin_subject();
    let services = cluster.get_services(SUBJECT);
    let gap = services.block_store.list_missing_ranges().heights[0].clone();
    for (max_age_s, max_payload_bytes, expected) in [
        (None, None, Height(0)),
        (Some(3600), Some(1 << 30), Height(0)),
        (Some(0), None, *gap.end()),
        (Some(3600), Some(0), *gap.end()),
    ] {
        let config = ArchiverConfig {
            max_payload_age: max_age_s.map(Duration::from_secs),
            max_payload_bytes,
            ..ArchiverConfig::default()
        };
        let height = config.find_min_retained_height(services, cluster.get_now());
        assert_eq!(height.unwrap(), expected, "{config:?}");
    }
}

#[test]
fn temporary_read_error_does_not_delete_the_snapshots_of_a_pruned_store() {
    let mut cluster = Cluster::with_config(4, |_, config| {
        config.archiver.max_payload_bytes = Some(0);
    });
    cluster.finalize_blocks(5 * CHECKPOINT_INTERVAL_BLOCKS);
    let expected = cluster.get_services(SUBJECT).snapshots.list_heights();
    cluster.crash_node(SUBJECT);
    let (disk, now) = (&cluster.disks[SUBJECT], cluster.get_now());
    let toggle_fault = || {
        for (path, _) in disk.list_files() {
            if path.ends_with(".chunk") {
                disk.corrupt_byte(&path, 50, 1);
            }
        }
    };
    toggle_fault();
    let config = cluster.configs[SUBJECT].clone();
    let mut engine = open_engine(config, Arc::new(disk.clone()), 0, now).unwrap();
    engine.services.snapshots.recheck_suspended_snapshots();
    assert_eq!(engine.services.snapshots.list_heights(), []);
    toggle_fault();
    engine.archiver.step(now).unwrap();
    assert_eq!(engine.services.snapshots.list_heights(), expected);
}
