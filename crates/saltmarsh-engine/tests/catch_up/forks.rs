//! A validator whose stored chain contradicts that of its peers.

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::{Term, TermLayout};
use saltmarsh_engine::Now;
use saltmarsh_engine::sync::Response;
use saltmarsh_storage::{BlockStore, MemoryFileSystem, Wal};
use saltmarsh_types::testing::certify_header;
use saltmarsh_types::{Encode, Header, Height, Reader};

use crate::cluster::{Cluster, SUBJECT, remove_wal};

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

/// Returns a cluster whose stopped subject has a reversed chain, and whose peers refuse every range.
fn build_reversed_cluster() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks(6);
    cluster.finalize_blocks(60);
    cluster.response_filter = Box::new(|_, response| {
        if matches!(response, Response::Range { .. }) {
            let end_height = Height(60);
            *response = Response::Missing { end_height };
        }
        Some(Duration::ZERO)
    });
    cluster
}

#[test]
fn peers_without_the_header_cause_no_snapshot_on_a_reversed_chain() {
    assert_reversed_subject_waits(build_reversed_cluster());
}

#[test]
fn detected_rollback_causes_no_snapshot_on_a_reversed_chain() {
    let cluster = build_reversed_cluster();
    let config = &cluster.configs[SUBJECT];
    let disk = Arc::new(cluster.disks[SUBJECT].clone());
    let network_id = *config.genesis.network_id();
    let (mut wal, _) = Wal::open(disk, network_id, config.wal_owner, config.wal).unwrap();
    wal.mark_lost().unwrap();
    drop(wal);
    assert_reversed_subject_waits(cluster);
}

fn assert_reversed_subject_waits(mut cluster: Cluster) {
    cluster.start_node(SUBJECT);
    cluster.finalize_blocks(75);
    assert_eq!(cluster.installed_snapshot_count, 0);
    assert!(!cluster.get_services(SUBJECT).is_serving());
    cluster.response_filter = Box::new(|_, _| Some(Duration::ZERO));
    cluster.wait_until(|cluster| cluster.fork.is_some());
}

/// Expected failure: the subject receives the same answers as one that restored a backup from
/// before the restart, and that one must rejoin.
#[test]
#[should_panic(expected = "a validator serves a reversed block below an installed snapshot")]
fn restored_backup_of_a_reversed_chain_serves_no_reversed_block() {
    let mut cluster = build_reversed_cluster();
    remove_wal(&cluster.disks[SUBJECT]);
    cluster.start_node(SUBJECT);
    let reversed_tip = cluster.get_store(SUBJECT).get_tip();
    let has_reversed_tip = |cluster: &Cluster, index| {
        let block = cluster.get_store(index).get_block(reversed_tip.height);
        (block.unwrap().into_option()).is_some_and(|block| block.header == reversed_tip)
    };
    assert!(has_reversed_tip(&cluster, SUBJECT) && !has_reversed_tip(&cluster, 1));
    cluster.finalize_blocks(75);
    assert!(
        cluster.installed_snapshot_count == 0
            || !cluster.get_services(SUBJECT).is_serving()
            || !has_reversed_tip(&cluster, SUBJECT),
        "a validator serves a reversed block below an installed snapshot"
    );
}

#[test]
fn restored_backup_from_before_a_restart_rejoins_without_the_header() {
    assert_ancestor_tip_rejoins(remove_wal, false);
}

#[test]
fn restored_backup_rejoins_after_process_restarts_during_catch_up() {
    assert_ancestor_tip_rejoins(remove_wal, true);
}

/// Expected failure: the subject receives the same answers as one with a reversed tip, and that one
/// must wait.
#[test]
#[should_panic(expected = "a validator whose tip is an ancestor installed no snapshot")]
fn intact_disk_from_before_a_restart_rejoins_without_the_header() {
    assert_ancestor_tip_rejoins(|_| {}, false);
}

/// Starts the subject on a copy of its disk from before a restart, after `prepare_disk`. With
/// `should_crash`, it crashes after ever longer runs until one has installed a snapshot.
fn assert_ancestor_tip_rejoins(prepare_disk: fn(&MemoryFileSystem), should_crash: bool) {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(20);
    let tip_height = cluster.get_store(SUBJECT).flush().unwrap().height;
    let backup = cluster.disks[SUBJECT].deep_copy();
    prepare_disk(&backup);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks(6);
    cluster.finalize_blocks(60);
    cluster.response_filter = Box::new(|_, response| {
        let end_height = Height(60);
        if let Response::Range { items, .. } = response
            && Reader::new(items[0].clone())
                .read::<Header>()
                .unwrap()
                .height
                < end_height
        {
            *response = Response::Missing { end_height };
        }
        Some(Duration::ZERO)
    });
    cluster.disks[SUBJECT] = backup;
    let mut block_count = 1;
    while should_crash && cluster.installed_snapshot_count == 0 {
        assert!(
            block_count <= 128,
            "a restarted process installs no snapshot"
        );
        cluster.start_node(SUBJECT);
        cluster.finalize_blocks(block_count);
        cluster.crash_node(SUBJECT);
        block_count *= 2;
    }
    cluster.start_node(SUBJECT);
    cluster.finalize_blocks(75);
    assert_ne!(
        cluster.installed_snapshot_count, 0,
        "a validator whose tip is an ancestor installed no snapshot"
    );
    assert!(should_crash || cluster.installed_snapshot_count == 1);
    assert!(cluster.get_services(SUBJECT).is_serving());
    // No later certificate can prove the blocks below the missing headers.
    let lookup = cluster
        .get_store(SUBJECT)
        .find_permanent_finalization(tip_height);
    let finalization = lookup.unwrap().into_option().unwrap();
    assert_eq!(finalization.header.height, tip_height);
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

/// After a restart at `get_restart_time` that reverses over 100 terms, the subject joins the new
/// chain. While finality is stalled, a peer answers its probe with a reversed finalization.
fn assert_reversed_finalization_is_refused(get_restart_time: fn(&Cluster) -> Now) {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(4);
    cluster.reverse_blocks_with_clock(6, get_restart_time);
    let config = &cluster.configs[SUBJECT];
    let disk = Arc::new(cluster.disks[SUBJECT].clone());
    let store = BlockStore::open(disk, &config.genesis, config.block_store).unwrap();
    // This stands for a reversed chain that had run for 200 terms.
    let (validators, mut header) = (config.genesis.validator_set(), store.get_tip());
    header.view = TermLayout::new(validators).get_first_view(Term(200));
    let reversed = certify_header(validators, &header);
    cluster.finalize_blocks(20);
    cluster.disks[SUBJECT] = MemoryFileSystem::new();
    cluster.rejoin_subject();
    cluster.wait_for_backfill();
    [2, 3]
        .into_iter()
        .for_each(|index| cluster.crash_node(index));
    cluster.false_claimants = vec![1];
    cluster.response_filter = Box::new(move |peer, response| {
        if let (1, Response::Finalization(bytes)) = (peer, response) {
            *bytes = reversed.to_bytes().into();
        }
        Some(Duration::ZERO)
    });
    cluster.wait_until(|cluster| cluster.fork.is_some() || cluster.suspended_peers.contains(&1));
    assert!(
        cluster.fork.is_none(),
        "a reversed finalization stopped an honest validator"
    );
}

#[test]
fn reversed_finalization_from_a_faulty_peer_stops_no_validator() {
    assert_reversed_finalization_is_refused(Cluster::get_now);
}

/// Expected failure: release 0.3.0 skips only 100 terms, as reports with the genesis time do. A
/// reversed finalization above that view looks like the evidence of a fork, which must stop it.
#[test]
#[should_panic(expected = "a reversed finalization stopped an honest validator")]
fn reversed_finalization_above_a_small_view_gap_stops_no_validator() {
    assert_reversed_finalization_is_refused(|cluster| Now {
        unix_ms: cluster.configs[SUBJECT].genesis.fields().timestamp_ms,
        ..cluster.get_now()
    });
}
