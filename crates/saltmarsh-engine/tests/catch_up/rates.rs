//! A validator that is the only requester gets the documented download rates.

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_engine::sync::{Request, Response, SyncMessage};
use saltmarsh_engine::{Lane, PeerEvent};
use saltmarsh_storage::{BlockStore, MemoryFileSystem};
use saltmarsh_types::{Encode, Height, ValidatorId};

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

/// 12 and 8 ranges per second, as with the defaults.
const SHARED_BYTES_PER_SECOND: u64 = 36_000;
const BACKFILL_BYTES_PER_SECOND: u64 = 24_000;

/// Returns a cluster with the default rates per range, in which the subject has no credit.
fn build_cluster_without_credit(validator_count: usize, snapshot_threshold_blocks: u64) -> Cluster {
    let mut cluster = Cluster::with_config(validator_count, |_, config| {
        config.sync.snapshot_threshold_blocks = snapshot_threshold_blocks;
        (config.sync.max_range_blocks, config.sync.max_window_size) = (64, 32);
        config.sync.backfill_bytes_per_second = BACKFILL_BYTES_PER_SECOND;
        let limits = &mut config.sync.server;
        (limits.min_credit_bytes, limits.chain_growth_factor) = (0, 0);
        limits.min_request_cost_bytes = 50;
        limits.peer_bytes_per_second = 1_500;
        limits.shared_bytes_per_second = SHARED_BYTES_PER_SECOND;
    });
    // A credit is sized at the first request, when the chain is almost empty, and it never refills.
    let (now, request) = (cluster.get_now(), Request::Restarts);
    for node in cluster.nodes[SUBJECT + 1..].iter_mut().flatten() {
        let bytes = SyncMessage::Request { id: 0, request }.to_bytes().into();
        let event = PeerEvent::Message(ValidatorId(SUBJECT as u32), bytes);
        node.handle_event(now, Lane::Sync, event).unwrap();
    }
    cluster.finalize_blocks(1);
    cluster
}

/// Returns the stored bytes per second until the subject has the blocks at `heights`.
fn measure_rate(cluster: &mut Cluster, heights: RangeInclusive<u64>) -> f64 {
    let read_block = |store: &BlockStore, height| {
        store
            .get_encoded_block(Height(height))
            .unwrap()
            .into_option()
    };
    let store = &cluster.get_reference().block_store;
    let sizes = heights
        .clone()
        .map(|height| read_block(store, height).unwrap().len());
    let byte_count: usize = sizes.sum();
    let duration = cluster.wait_until(|cluster| {
        heights
            .clone()
            .rev()
            .all(|height| read_block(cluster.get_store(SUBJECT), height).is_some())
    });
    byte_count as f64 / duration.as_secs_f64()
}

#[test]
fn requester_without_credit_gets_the_shared_rate() {
    for validator_count in [4, 7] {
        let mut cluster = build_cluster_without_credit(validator_count, u64::MAX);
        let first_height = cluster.get_store(SUBJECT).get_tip().height.0 + 1;
        cluster.stop_subject_for(300);
        cluster.start_node(SUBJECT);
        let share = measure_rate(&mut cluster, first_height..=300) / SHARED_BYTES_PER_SECOND as f64;
        assert!(
            (0.8..1.2).contains(&share),
            "{share:.2} of the shared rate with {validator_count} validators"
        );
        cluster.wait_until(Cluster::has_subject_rejoined);
    }
}

#[test]
fn backfill_reaches_its_rate_limit() {
    let mut cluster = build_cluster_without_credit(4, 2 * CHECKPOINT_INTERVAL_BLOCKS);
    cluster.stop_subject_for(150);
    cluster.rejoin_subject();
    let heights = cluster.get_store(SUBJECT).list_missing_ranges().heights[0].clone();
    let rate = measure_rate(&mut cluster, heights.start().0..=heights.end().0);
    assert!(
        rate >= 0.75 * BACKFILL_BYTES_PER_SECOND as f64,
        "backfill is below three quarters of its rate limit: {rate:.0} bytes/s"
    );
}

#[test]
fn download_starts_while_the_peers_write_the_latest_snapshot() {
    let mut cluster = Cluster::new(4);
    cluster.stop_subject_for(4 * CHECKPOINT_INTERVAL_BLOCKS + 8);
    cluster.disks[SUBJECT] = MemoryFileSystem::new();
    // The peers answer as if they had written no snapshot after their current one.
    let snapshots = cluster.get_reference().snapshots.clone();
    let height = *snapshots.list_heights().iter().max().unwrap();
    let snapshot = snapshots.pin_snapshot(height).unwrap();
    let manifest = snapshot.manifest().clone();
    cluster.wait_until(|cluster| {
        cluster
            .get_reference()
            .block_store
            .get_tip()
            .checkpoint_height
            > height
    });
    cluster.response_filter = Box::new(move |_, response| {
        if matches!(response, Response::Manifest(other) if *other != manifest) {
            *response = Response::Unavailable;
        }
        Some(Duration::ZERO)
    });
    cluster.start_node(SUBJECT);
    let deadline = cluster.elapsed + Duration::from_secs(5);
    cluster
        .wait_until(|cluster| cluster.installed_snapshot_count > 0 || cluster.elapsed > deadline);
    assert!(
        cluster.installed_snapshot_count > 0,
        "the download waited for the latest snapshot"
    );
}
