//! Catch-up of one of 151 validators, on a chain of 18 MB/s (`journal/catch-up-at-scale.md`).

mod network;
mod subscription;

use std::time::Duration;

use saltmarsh_types::Height;

use self::network::{Network, Scenario};

/// A validator that has missed 30 s, and to which a third of its peers are lost.
const OUTAGE: Scenario = Scenario {
    requester_height: 150,
    chain_height: 450,
    is_chain_growing: true,
    server_count: 100,
    link_bytes_per_second: 80e6,
    flush_duration: Duration::from_millis(30),
    seed: 0,
};
/// Consensus receives the shards of new blocks while its finalized block is less than 3 s old.
const MAX_LAG_BLOCKS: u64 = 20;

/// Returns the time until at most `max_lag_blocks` are missing, and the received bytes per imported byte.
fn measure_catch_up(scenario: Scenario, max_lag_blocks: u64) -> (Duration, f64) {
    let mut network = Network::new(scenario);
    let duration = network.wait_until(Duration::from_secs(40), |network| {
        network.count_missing_blocks() <= max_lag_blocks
    });
    let overhead = network.received_bytes / network.get_imported_bytes();
    (duration, overhead)
}

#[test]
fn validator_regains_30_s_within_15_s() {
    for seed in 0..2 {
        let (duration, overhead) = measure_catch_up(Scenario { seed, ..OUTAGE }, MAX_LAG_BLOCKS);
        assert!(
            duration < Duration::from_secs(15) && overhead < 1.25,
            "seed {seed}: {duration:?}, {overhead:.2} times the blocks' bytes"
        );
    }
}

#[test]
fn validator_that_a_stalled_quorum_needs_downloads_30_blocks_about_once_within_3_s() {
    for seed in 0..4 {
        let scenario = Scenario {
            chain_height: OUTAGE.requester_height + 30,
            is_chain_growing: false,
            seed,
            ..OUTAGE
        };
        let (duration, overhead) = measure_catch_up(scenario, 0);
        assert!(
            duration < Duration::from_secs(3) && overhead < 1.25,
            "seed {seed}: {duration:?}, {overhead:.2} times the blocks' bytes"
        );
    }
}

#[test]
fn tip_gets_finalizations_although_each_target_is_renewed_before_it_is_reached() {
    let mut network = Network::new(Scenario {
        chain_height: OUTAGE.requester_height + 40,
        link_bytes_per_second: 22e6,
        ..OUTAGE
    });
    let (timeout, height) = (
        Duration::from_secs(30),
        Height(OUTAGE.requester_height + 120),
    );
    let duration = network.wait_until(timeout, |network| network.get_certified_height() >= height);
    assert!(duration < timeout && network.count_missing_blocks() > MAX_LAG_BLOCKS);
}

/// Consensus overlaps the syncs of such a disk, and keeps up.
#[test]
#[should_panic(expected = "blocks are missing")]
fn validator_regains_5_s_although_the_syncs_of_a_flush_take_500_ms() {
    let mut network = Network::new(Scenario {
        chain_height: OUTAGE.requester_height + 50,
        flush_duration: Duration::from_millis(500),
        ..OUTAGE
    });
    let has_rejoined = |network: &Network| network.count_missing_blocks() <= MAX_LAG_BLOCKS;
    network.wait_until(Duration::from_secs(30), has_rejoined);
    let missing_count = network.count_missing_blocks();
    assert!(has_rejoined(&network), "{missing_count} blocks are missing");
}
