//! How T follows the advertised delays, and runs of failed terms (L7).

use std::time::Duration;

use saltmarsh_consensus::Body;

use crate::fixture::{Fixture, build_nullify_vote};

fn get_timeout_ms(fixture: &Fixture) -> u128 {
    fixture.consensus.get_timeouts().view_timeout.as_millis()
}

#[test]
fn faulty_peers_can_neither_raise_the_timeout_nor_hide_slow_honest_ones() {
    for (delays_ms, expected_ms) in [
        ([120; 6], 600),
        ([9000, 9000, 400, 0, 0, 0], 600),
        ([9000, 9000, 200, 200, 200, 200], 1560),
        ([0, 0, 200, 200, 200, 200], 1560),
        ([9000; 6], 4000),
    ] {
        let mut fixture = Fixture::start_leader(7, 0);
        for (peer, delay_ms) in fixture.peers.clone().into_iter().zip(delays_ms) {
            fixture.peer_status.delay_ms = delay_ms;
            fixture.deliver_body(peer, Body::Status);
        }
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(
            get_timeout_ms(&fixture),
            expected_ms,
            "delays_ms {delays_ms:?}"
        );
    }
}

#[test]
fn after_two_failed_terms_the_timeout_follows_the_quorum_but_not_f_peers() {
    let mut fixture = Fixture::start_leader(7, 0);
    let advertise_delays = |fixture: &mut Fixture, delays_ms: [u16; 6]| {
        for (peer, delay_ms) in fixture.peers.clone().into_iter().zip(delays_ms) {
            fixture.peer_status.delay_ms = delay_ms;
            fixture.deliver_body(peer, Body::Status);
        }
        fixture.now.monotonic += Duration::from_millis(20);
        fixture.run_step();
        get_timeout_ms(fixture)
    };
    let delays_ms = [9000, 9000, 400, 0, 0, 0];
    for (term, expected_ms) in [(1, 600), (2, 2000)] {
        fixture.deliver_quorum(build_nullify_vote(term));
        assert_eq!(advertise_delays(&mut fixture, delays_ms), expected_ms);
    }
    for delays_ms in [[9000, 9000, 0, 0, 0, 0], delays_ms] {
        assert_eq!(advertise_delays(&mut fixture, delays_ms), 600);
    }
}

#[test]
fn repeated_lateness_is_advertised_for_some_seconds_but_alone_raises_no_timeout() {
    let mut fixture = Fixture::start_voter();
    for lateness_ms in [400, 150] {
        assert_eq!(fixture.consensus.get_status().delay_ms, 0);
        fixture.now.monotonic =
            fixture.consensus.get_deadline() + Duration::from_millis(lateness_ms);
        fixture.run_step();
    }
    for (duration_s, expected_ms) in [(0, 300), (2, 300), (6, 0)] {
        fixture.advance_time(Duration::from_secs(duration_s));
        assert_eq!(fixture.consensus.get_status().delay_ms, expected_ms);
        assert_eq!(get_timeout_ms(&fixture), 600);
    }
}

#[test]
fn idle_time_before_a_verdict_is_no_lateness() {
    let mut fixture = Fixture::start_voter();
    for _ in 0..2 {
        fixture.now.monotonic = fixture.consensus.get_deadline();
        let term = fixture.consensus.get_leadership().term;
        fixture.consensus.report_censorship(term);
        fixture.run_step();
    }
    assert_eq!(fixture.consensus.get_status().delay_ms, 0);
}

#[test]
fn distance_counts_as_delay() {
    let mut fixture = Fixture::start_voter();
    for &peer in &fixture.peers {
        fixture
            .consensus
            .set_round_trip(peer, Duration::from_millis(300));
    }
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.consensus.get_status().delay_ms, 150);
}

#[test]
fn twelve_failed_terms_raise_the_timeout_despite_timely_messages_until_blocks_are_final() {
    let mut fixture = Fixture::start_leader(31, 0);
    let timeouts_ms: Vec<_> = (1..=17)
        .map(|term| {
            fixture.deliver_quorum(build_nullify_vote(term));
            get_timeout_ms(&fixture)
        })
        .collect();
    assert_eq!(timeouts_ms[10..], [600, 900, 1350, 2025, 3037, 4000, 4000]);
    let mut timeouts_ms = Vec::new();
    for block in fixture.build_chain(&fixture.genesis, 18, 120) {
        fixture.deliver_final_block(&block);
        timeouts_ms.push(get_timeout_ms(&fixture));
        fixture.advance_time(Duration::from_millis(400));
    }
    timeouts_ms.dedup();
    assert_eq!(timeouts_ms, [4000, 3037, 2025, 1350, 900, 600]);
}

#[test]
fn return_of_a_peer_undoes_the_raises_once_and_restarts_the_count_of_failed_terms() {
    let mut fixture = Fixture::start_leader(31, 0);
    let peer = fixture.peers[0];
    for (first_term, expected_ms) in [(1, 600), (19, 4000)] {
        let timeouts_ms = Vec::from_iter((first_term..first_term + 18).map(|term| {
            fixture.deliver_quorum(build_nullify_vote(term));
            get_timeout_ms(&fixture)
        }));
        assert_eq!([timeouts_ms[10], timeouts_ms[17]], [600, 4000]);
        let mut absent_status = fixture.peer_status;
        absent_status.can_lead = false;
        fixture.deliver_message(peer, absent_status, Body::Status);
        fixture.advance_time(Duration::from_secs(3));
        fixture.deliver_body(peer, Body::Status);
        assert_eq!(get_timeout_ms(&fixture), expected_ms);
    }
}
