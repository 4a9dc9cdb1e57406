//! How T follows the delay of messages, and runs of failed terms (L7).

use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};

use crate::fixture::{Fixture, build_nullify_vote};

fn get_timeout_ms(fixture: &Fixture) -> u128 {
    fixture.consensus.get_timeouts().view_timeout.as_millis()
}

/// Waits for a second, delivers a status from each peer whose clock lags by its entry of `lags_ms`,
/// and returns T.
fn deliver_statuses(fixture: &mut Fixture, lags_ms: [u32; 6]) -> u128 {
    fixture.are_peers_responsive = false;
    fixture.advance_time(Duration::from_secs(1));
    for (&peer, lag_ms) in fixture.peers.iter().zip(lags_ms) {
        let status = Status {
            sent_at_ms: (fixture.now.monotonic.as_millis() as u32).wrapping_sub(lag_ms),
            ..fixture.peer_status
        };
        let body = Body::Status;
        fixture
            .consensus
            .handle_message(fixture.now, peer, Message { status, body });
    }
    fixture.run_step();
    get_timeout_ms(fixture)
}

#[test]
fn faulty_peers_can_neither_raise_the_timeout_nor_hide_slow_honest_ones() {
    let negative_ms = 9000u32.wrapping_neg();
    for (lags_ms, expected_ms) in [
        ([120; 6], 600),
        ([9000, 9000, 400, 0, 0, 0], 600),
        ([9000, 9000, 200, 200, 200, 200], 1000),
        ([negative_ms, negative_ms, 200, 200, 200, 200], 1000),
        ([9000; 6], 4000),
    ] {
        let timeout_ms = deliver_statuses(&mut Fixture::start_leader(7, 0), lags_ms);
        assert_eq!(timeout_ms, expected_ms, "lags_ms {lags_ms:?}");
    }
}

#[test]
fn fast_messages_lower_the_timeout_after_three_to_six_seconds() {
    let mut fixture = Fixture::start_leader(7, 0);
    deliver_statuses(&mut fixture, [300; 6]);
    let timeouts_ms = [(); 6].map(|()| deliver_statuses(&mut fixture, [0; 6]));
    assert_eq!((timeouts_ms[2], timeouts_ms[5]), (1500, 600));
}

#[test]
fn distance_counts_as_delay() {
    let mut fixture = Fixture::start_leader(7, 0);
    for &peer in &fixture.peers {
        let round_trip = Duration::from_millis(300);
        fixture.consensus.set_round_trip(peer, round_trip);
    }
    assert_eq!(deliver_statuses(&mut fixture, [10; 6]), 800);
}

#[test]
fn clock_of_a_restarted_peer_is_no_delay_even_if_it_drifts_and_wraps_around() {
    let mut fixture = Fixture::start_leader(7, 0);
    for &peer in &fixture.peers {
        fixture.consensus.handle_connected(peer);
    }
    for second in 0..600 {
        let lags_ms = [100_000 + second / 2; 6];
        assert_eq!(deliver_statuses(&mut fixture, lags_ms), 600);
    }
}

#[test]
fn eight_failed_terms_raise_the_timeout_despite_timely_messages_until_blocks_are_final() {
    let mut fixture = Fixture::start_leader(31, 0);
    let timeouts_ms: Vec<_> = (1..=17)
        .map(|term| {
            fixture.deliver_quorum(build_nullify_vote(term));
            get_timeout_ms(&fixture)
        })
        .collect();
    assert_eq!(timeouts_ms[6..13], [600, 900, 1350, 2025, 3037, 4000, 4000]);
    let mut timeouts_ms = Vec::new();
    for block in fixture.build_chain(&fixture.genesis, 18, 120) {
        fixture.deliver_final_block(&block);
        timeouts_ms.push(get_timeout_ms(&fixture));
        fixture.advance_time(Duration::from_millis(400));
    }
    timeouts_ms.dedup();
    assert_eq!(timeouts_ms, [4000, 3037, 2025, 1350, 900, 600]);
}
