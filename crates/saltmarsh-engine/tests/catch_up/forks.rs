//! A validator whose stored chain contradicts that of its peers.

use std::time::Duration;

use saltmarsh_engine::sync::Response;
use saltmarsh_types::Height;

use crate::cluster::{Cluster, SUBJECT};

/// Returns a cluster whose chain differs from that of [`Cluster::new`] within `block_count` blocks.
fn build_diverging_cluster(block_count: u64) -> Cluster {
    let mut cluster = Cluster::new(4);
    // A crash shifts the IDs of the later batches.
    cluster.crash_node(1);
    cluster.finalize_blocks(block_count);
    cluster
}

/// Starts the subject of `cluster` on its disk from `other_cluster`.
#[track_caller]
fn assert_fork_detected(mut other_cluster: Cluster, mut cluster: Cluster) {
    let tip = other_cluster.get_store(SUBJECT).flush().unwrap();
    other_cluster.crash_node(SUBJECT);
    cluster.disks[SUBJECT] = other_cluster.disks[SUBJECT].clone();
    // The peers would stop on their own signatures in its certificates (R7).
    cluster.is_subject_silent = true;
    cluster.start_node(SUBJECT);
    let store = cluster.get_store(SUBJECT).clone();
    let duration = cluster.wait_until(|cluster| cluster.fork.is_some());
    // Each stall timeout compares one epoch.
    let max_duration = cluster.configs[SUBJECT].sync.stall_timeout * (tip.epoch.0 as u32 + 2);
    assert!(duration < max_duration, "{duration:?}");
    let fork = cluster.fork.take().unwrap();
    let [stored_digest, other_digest] = [&store, cluster.get_store(1)].map(|store| {
        let header = store.get_header(fork.height).unwrap();
        header.into_option().unwrap().compute_digest()
    });
    assert_eq!(
        (fork.stored_digest, fork.other_digest),
        (stored_digest, other_digest)
    );
    assert!(fork.stored_finalization.is_some() && fork.other_finalization.is_some());
    assert_eq!(store.get_tip(), tip);
}

#[test]
fn neither_blocks_nor_a_snapshot_of_a_forked_chain_are_adopted() {
    for block_count in [10, 60] {
        let mut cluster = Cluster::new(4);
        cluster.stop_subject_for(block_count);
        assert_fork_detected(build_diverging_cluster(6), cluster);
    }
}

#[test]
fn fork_is_detected_whichever_chain_is_higher_or_in_a_later_epoch() {
    for (own_block_count, peer_block_count) in [(2, 60), (100, 2)] {
        for (own_epoch, peer_epoch) in [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1), (2, 1), (1, 2)] {
            let mut other_cluster = build_diverging_cluster(6);
            (0..own_epoch).for_each(|id| other_cluster.rotate_keys(id));
            other_cluster.finalize_blocks(own_block_count);
            let mut cluster = Cluster::new(4);
            cluster.stop_subject_for(peer_block_count);
            (0..peer_epoch).for_each(|id| cluster.rotate_keys(id + 2));
            assert_fork_detected(other_cluster, cluster);
        }
    }
}

/// Starts a subject whose forked chain is far below that of its peers, who pass each range to
/// `filter_range` and send it after the returned delay.
fn assert_no_snapshot_is_installed(filter_range: fn(&mut Response) -> Duration) {
    let (mut other_cluster, mut cluster) = (build_diverging_cluster(6), Cluster::new(4));
    cluster.stop_subject_for(60);
    other_cluster.get_store(SUBJECT).flush().unwrap();
    other_cluster.crash_node(SUBJECT);
    cluster.disks[SUBJECT] = other_cluster.disks[SUBJECT].clone();
    cluster.is_subject_silent = true;
    cluster.response_filter = Box::new(move |_, response| match response {
        Response::Range { .. } => Some(filter_range(response)),
        // On a real connection, the answer to a retransmission cannot overtake the response.
        Response::Unavailable => None,
        _ => Some(Duration::ZERO),
    });
    cluster.start_node(SUBJECT);
    cluster.wait_until(|cluster| cluster.fork.is_some() || cluster.installed_snapshot_count > 0);
    assert!(cluster.fork.is_some(), "a snapshot replaced a forked chain");
}

#[test]
fn slow_peers_cause_no_snapshot_on_a_forked_chain() {
    assert_no_snapshot_is_installed(|_| Duration::from_secs(8));
}

/// Expected failure: without a restart, the subject receives the same answers as a validator of
/// the right chain whose tip no peer can confirm, and that one must rejoin.
#[test]
#[should_panic(expected = "a snapshot replaced a forked chain")]
fn peers_without_the_header_cause_no_snapshot_on_a_forked_chain() {
    assert_no_snapshot_is_installed(|response| {
        *response = Response::Missing {
            end_height: Height(60),
        };
        Duration::ZERO
    });
}

#[test]
fn fork_after_a_restart_is_detected() {
    let (mut other_cluster, mut cluster) = (Cluster::new(4), Cluster::new(4));
    cluster.reverse_blocks(3);
    cluster.rejoin_subject();
    other_cluster.elapsed = cluster.elapsed;
    for index in 0..4 {
        other_cluster.crash_node(index);
        other_cluster.disks[index] = cluster.disks[index].deep_copy();
    }
    (0..4).for_each(|index| other_cluster.start_node(index));
    other_cluster.finalize_blocks(6);
    assert_eq!(cluster.incarnations, other_cluster.incarnations);
    cluster.stop_subject_for(10);
    assert_fork_detected(other_cluster, cluster);
}
