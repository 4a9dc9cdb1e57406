//! A full disk, and damage that no reader finds.

use std::time::Duration;

use saltmarsh_types::ParticipantId;
use saltmarsh_types::testing::build_transfer;

use crate::backfill::{corrupt_file, list_files};
use crate::cluster::{Cluster, SUBJECT};

/// Finalizes `block_count` blocks, each with a batch of `transfer_count` transfers.
fn finalize_transfers(cluster: &mut Cluster, block_count: usize, transfer_count: usize) {
    for _ in 0..block_count {
        let (id, transfers) = (
            cluster.create_batch_id(),
            vec![build_transfer(1, 15, 0); transfer_count],
        );
        cluster.submit_batch(
            &cluster
                .network
                .sign_transfers(ParticipantId(0), id, transfers),
        );
        cluster.finalize_blocks(1);
    }
}

fn set_full_disk(cluster: &mut Cluster, is_full: bool) {
    let driver = cluster.nodes[SUBJECT].as_mut().unwrap();
    driver.components_mut().synchronizer.set_full_disk(is_full);
}

#[test]
fn long_catch_up_writes_nothing_until_the_disk_has_space() {
    let mut cluster = Cluster::new(4);
    cluster.crash_node(SUBJECT);
    finalize_transfers(&mut cluster, 28, 1000);
    cluster.start_node(SUBJECT);
    set_full_disk(&mut cluster, true);
    cluster.finalize_blocks(60);
    let tip = cluster.get_store(SUBJECT).get_tip();
    assert!(tip.total_transfer_count < 1000, "{tip:?}");
    assert_eq!(cluster.get_progress().stored_chunk_count, 0);
    set_full_disk(&mut cluster, false);
    cluster.wait_until(Cluster::has_subject_rejoined);
}

#[test]
fn paused_catch_up_prunes_by_the_time_of_its_target() {
    let mut cluster = Cluster::with_config(4, |index, config| {
        config.archiver.max_payload_age = (index == SUBJECT).then_some(Duration::from_secs(40));
    });
    cluster.finalize_blocks(70);
    cluster.get_store(SUBJECT).flush().unwrap();
    cluster.crash_node(SUBJECT);
    finalize_transfers(&mut cluster, 28, 1000);
    cluster.start_node(SUBJECT);
    set_full_disk(&mut cluster, true);
    cluster.finalize_blocks(100);
    let store = cluster.get_store(SUBJECT);
    assert!(store.get_tip().total_transfer_count < 1000);
    assert_ne!(store.get_prune_height().0, 0);
}

#[test]
fn short_catch_up_completes_on_a_full_disk() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(28);
    cluster.start_node(SUBJECT);
    set_full_disk(&mut cluster, true);
    cluster.wait_until(Cluster::has_subject_rejoined);
}

#[test]
fn scrub_returns_to_old_blocks_while_the_history_grows_faster_than_its_minimum_rate() {
    let mut cluster = Cluster::with_config(4, |_, config| {
        config.archiver.scrub_bytes_per_flush = 16 << 10
    });
    finalize_transfers(&mut cluster, 60, 500);
    let disk = &cluster.disks[SUBJECT];
    corrupt_file(disk, &list_files(disk, "segments/")[0]);
    assert_eq!(cluster.get_progress().downloaded_bytes, 0);
    finalize_transfers(&mut cluster, 100, 500);
    assert_ne!(cluster.get_progress().downloaded_bytes, 0);
    cluster.assert_complete_history();
}
