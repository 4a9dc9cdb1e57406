//! Rejoining under random mixtures of faults, with overlapping WAL syncs and growing ranges.

use std::cell::Cell;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_engine::sync::Response;
use saltmarsh_storage::MemoryFileSystem;
use saltmarsh_types::Height;

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT, TICK};

const VALIDATOR_COUNT: usize = 7;
const FAULTY_PEERS: [usize; 2] = [1, 2];

/// Every peer is sometimes slow, busy or still writing its snapshot. The faulty ones also lie.
fn inject_response_faults(cluster: &mut Cluster, mut rng: ChaCha8Rng) {
    let mut previous_response = Response::Unavailable;
    cluster.response_filter = Box::new(move |sender, response| {
        let end_height = Height(rng.random_range(0..200));
        let replayed = std::mem::replace(&mut previous_response, response.clone());
        let kind_count = if FAULTY_PEERS.contains(&sender) {
            20
        } else {
            16
        };
        match (rng.random_range(0..kind_count), &*response) {
            (0, _) => return None,
            (1, _) => *response = Response::Busy,
            (2..14, Response::Manifest(_)) => *response = Response::Unavailable,
            (16, _) => *response = Response::Pruned { end_height },
            (17, _) => *response = Response::Missing { end_height },
            (18, _) => *response = replayed,
            _ => {}
        }
        Some(TICK * (1 << rng.random_range(0..6)))
    });
}

fn select_modes(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    for node in cluster.nodes.iter_mut().flatten() {
        node.set_sync_overlap(rng.random_ratio(3, 4));
        let synchronizer = &mut node.components_mut().synchronizer;
        synchronizer.set_spare_upload_rate(rng.random_range(0..2) << 26);
    }
}

fn rejoin_with_random_faults(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (max_range_blocks, max_range_bytes) =
        (rng.random_range(1..16), rng.random_range(500..4000));
    let mut cluster = Cluster::with_config(VALIDATOR_COUNT, |_, config| {
        config.sync.max_range_blocks = max_range_blocks;
        config.sync.max_range_bytes = max_range_bytes;
    });
    cluster.false_claimants = FAULTY_PEERS.into();
    inject_response_faults(&mut cluster, ChaCha8Rng::from_rng(&mut rng));
    let rotation_round = rng.random_range(0..4);
    let served_height = Cell::new(Height(0));
    for round in 0..4 {
        cluster.stop_subject_for(rng.random_range(0..4 * CHECKPOINT_INTERVAL_BLOCKS));
        if round == rotation_round {
            cluster.rotate_keys(3);
        }
        if rng.random_ratio(1, 3) {
            cluster.disks[SUBJECT] = MemoryFileSystem::new();
        }
        cluster.start_node(SUBJECT);
        select_modes(&mut cluster, &mut rng);
        cluster.disks[SUBJECT].fail_sync_after(rng.random_range(0..300));
        let end = cluster.elapsed + Duration::from_millis(rng.random_range(0..12_000));
        cluster.wait_until(|cluster| {
            let Some(subject) = &cluster.nodes[SUBJECT] else {
                return true;
            };
            let services = &subject.components().services;
            if services.is_serving() {
                let height = services.ledger.get_finalized_height();
                assert!(served_height.replace(height) <= height, "seed {seed}");
            }
            cluster.elapsed >= end
        });
    }
    cluster.crash_node(SUBJECT);
    cluster.rejoin_subject();
    cluster.assert_complete_history();
    let suspended_peers = &cluster.suspended_peers;
    assert!(
        suspended_peers
            .iter()
            .all(|peer| FAULTY_PEERS.contains(peer)),
        "seed {seed}: {suspended_peers:?}"
    );
    assert!(
        cluster.get_reference().evidence.list_evidence().is_empty(),
        "seed {seed}"
    );
}

#[test]
fn history_is_complete_and_reads_are_monotonic_after_random_faults() {
    (0..3).for_each(rejoin_with_random_faults);
}
