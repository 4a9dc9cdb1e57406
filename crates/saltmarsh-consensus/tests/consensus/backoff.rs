//! How the timeouts follow delays, slow voters and runs of failed terms (L7).

use std::time::Duration;

use saltmarsh_consensus::{Body, FailureCause, Status};
use saltmarsh_types::{Digest, Vote, VoteKind};

use crate::fixture::{Fixture, PAYLOAD, TestBlock, build_nullify_vote, build_status, get_view};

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

/// The first case has one false delay and one slow disk. The fixture's own delay is 0.
#[test]
fn timeout_rises_only_if_a_majority_of_four_is_late() {
    for (delays_ms, expected_ms) in [
        ([u16::MAX, 450, 0], 600),
        ([u16::MAX, 0, 0], 600),
        ([u16::MAX, 200, 200], 1560),
        ([450; 3], 4000),
    ] {
        let mut fixture = Fixture::start_leader(4, 0);
        for (peer, delay_ms) in fixture.peers.clone().into_iter().zip(delays_ms) {
            fixture.peer_status.delay_ms = delay_ms;
            fixture.deliver_body(peer, Body::Status);
        }
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(get_timeout_ms(&fixture), expected_ms, "{delays_ms:?}");
        assert_eq!(
            fixture.consensus.get_service_timeout().as_millis(),
            expected_ms
        );
    }
}

#[test]
fn own_lateness_extends_own_timeouts_threefold_for_a_second() {
    let mut fixture = Fixture::start_voter();
    let get_timeout = |fixture: &Fixture| fixture.consensus.get_finalization_timeout().as_millis();
    fixture.now.monotonic = fixture.consensus.get_deadline() + Duration::from_millis(100);
    fixture.run_step();
    assert_eq!(
        (get_timeout_ms(&fixture), get_timeout(&fixture)),
        (600, 1050)
    );
    fixture.advance_time(Duration::from_millis(1300));
    fixture.run_step();
    assert_eq!(get_timeout(&fixture), 750);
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
    assert_eq!(timeouts_ms, [3037, 2025, 1350, 900, 600]);
}

/// Returns a voter of seven that has seen `failed_term_count` terms fail, and the undelivered first block
/// of the next one. The last peer other than its leader advertises a delay of 500 ms.
fn start_with_slow_peer(failed_term_count: u64) -> (Fixture, TestBlock) {
    let mut fixture = Fixture::start_leader(7, 0);
    for term in 1..=failed_term_count {
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    let term = failed_term_count + 1;
    fixture.peer_status = Status {
        complete_view: fixture.genesis.view,
        nullified_from: get_view(1, 0),
        ..build_status(term)
    };
    fixture.deliver_from_all(Body::Status);
    let slow_status = Status {
        delay_ms: 500,
        suspects_leader: true,
        ..fixture.peer_status
    };
    fixture.deliver_message(fixture.list_voters(term)[4], slow_status, Body::Status);
    let block = fixture.build_block_with_state(&fixture.genesis, term, PAYLOAD, |_| {});
    (fixture, block)
}

/// Makes the first `suspicion_count` voters of the current term suspect its leader.
fn deliver_suspicions(fixture: &mut Fixture, suspicion_count: usize) {
    let status = Status {
        suspects_leader: true,
        ..fixture.peer_status
    };
    let voters = fixture.list_voters(fixture.consensus.get_leadership().term.0);
    for peer in voters.into_iter().take(suspicion_count) {
        fixture.deliver_message(peer, status, Body::Status);
    }
}

/// Delivers `vote` from the first `voter_count` voters of the current term, which do not include the slow peer.
fn deliver_prompt_votes(fixture: &mut Fixture, block: &TestBlock, vote: Vote, voter_count: usize) {
    let voters = fixture.list_voters(fixture.consensus.get_leadership().term.0);
    for peer in voters.into_iter().take(voter_count) {
        let message = match vote.kind {
            VoteKind::Notarize => fixture.build_vote_with_shard(peer, block),
            _ => fixture.build_vote(peer, vote),
        };
        fixture.deliver_body(peer, Body::Vote(message));
    }
}

/// Delivers the proposal of `block`, and all the notarize votes that a quorum needs except the slow peer's.
fn deliver_supported_block(fixture: &mut Fixture, block: &TestBlock) {
    fixture.deliver_proposal(block);
    deliver_prompt_votes(fixture, block, block.get_notarize_vote(), 2);
}

/// Delivers a notarization of `block`, and all the finalize votes that a quorum needs except the slow peer's.
fn deliver_complete_block(fixture: &mut Fixture, block: &TestBlock) {
    fixture.deliver_proposal(block);
    deliver_prompt_votes(fixture, block, block.get_notarize_vote(), 3);
    deliver_prompt_votes(fixture, block, block.get_finalize_vote(), 3);
    assert!(fixture.own_votes.contains(&block.get_finalize_vote()));
}

fn get_finalization_timeout_ms(fixture: &Fixture) -> u128 {
    fixture.consensus.get_finalization_timeout().as_millis()
}

#[test]
fn voter_of_a_timely_block_waits_for_votes_until_f_plus_1_peers_suspect_the_leader() {
    for is_complete in [false, true] {
        let (mut fixture, block) = start_with_slow_peer(2);
        if is_complete {
            deliver_complete_block(&mut fixture, &block);
        } else {
            deliver_supported_block(&mut fixture, &block);
            deliver_suspicions(&mut fixture, 1);
        }
        fixture.advance_time(Duration::from_millis(500));
        assert_eq!(get_finalization_timeout_ms(&fixture), 750);
        fixture.advance_time(Duration::from_millis(300));
        fixture.run_step();
        assert_eq!(get_finalization_timeout_ms(&fixture), 5000);
        assert_eq!(get_timeout_ms(&fixture), 600);
        assert_eq!(fixture.consensus.get_service_timeout().as_millis(), 1450);
        if is_complete {
            fixture.deliver_quorum(block.get_finalize_vote());
        } else {
            assert_eq!(fixture.consensus.get_suspicion(), None);
            deliver_suspicions(&mut fixture, 2);
            let cause = fixture.consensus.get_suspicion();
            assert_eq!(cause, Some(FailureCause::FinalizationTimeout));
        }
        assert_eq!(get_finalization_timeout_ms(&fixture), 750);
    }
}

#[test]
fn queue_delay_extends_own_timeouts_but_is_not_advertised() {
    let mut fixture = Fixture::start_voter();
    for _ in 0..2 {
        (fixture.consensus).report_queue_delay(Duration::from_millis(100));
        fixture.run_step();
    }
    assert_eq!(get_finalization_timeout_ms(&fixture), 1050);
    assert_eq!(fixture.consensus.get_status().delay_ms, 0);
}

#[test]
fn block_beyond_the_window_gets_a_vote_only_once_f_plus_1_voters_wait_for_it() {
    for (voter_count, expects_vote) in [(1, false), (3, true)] {
        let (mut fixture, _) = start_with_slow_peer(2);
        let block = fixture.build_block_with_state(&fixture.genesis, 3, &[1; 600_000], |_| {});
        fixture.deliver_proposal(&block);
        deliver_prompt_votes(&mut fixture, &block, block.get_notarize_vote(), voter_count);
        for (delay_ms, expected) in [(700, false), (100, expects_vote)] {
            fixture.advance_time(Duration::from_millis(delay_ms));
            let has_voted = fixture.own_votes.contains(&block.get_notarize_vote());
            assert_eq!(has_voted, expected, "voter_count {voter_count}");
        }
    }
}

#[test]
fn wait_for_votes_ends_after_5_s() {
    let (mut fixture, block) = start_with_slow_peer(2);
    deliver_supported_block(&mut fixture, &block);
    for (delay_ms, expected) in [(4900, None), (200, Some(FailureCause::FinalizationTimeout))] {
        fixture.advance_time(Duration::from_millis(delay_ms));
        assert_eq!(fixture.consensus.get_suspicion(), expected);
    }
}

#[test]
fn voter_does_not_wait_for_votes_while_the_leader_may_be_at_fault() {
    type Script = fn(&mut Fixture, TestBlock);
    let deliver_suspected_proposal: Script = |fixture, block| {
        deliver_supported_block(fixture, &block);
        deliver_suspicions(fixture, 2);
    };
    let deliver_withheld_proposal: Script = |fixture, block| {
        fixture.deliver_proposal(&block);
        deliver_prompt_votes(fixture, &block, block.get_notarize_vote(), 1);
        // The honest validators that lack the block suspect its leader.
        deliver_suspicions(fixture, 3);
    };
    let deliver_early_proposal: Script = |fixture, mut block| {
        block.header.timestamp_ms += fixture.validators().parameters().max_clock_skew_ms + 400;
        deliver_supported_block(fixture, &block);
        fixture.advance_time(Duration::from_millis(400));
        fixture.run_step();
        assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
    };
    let deliver_refused_timestamp: Script = |fixture, mut block| {
        block.header.timestamp_ms += 1;
        deliver_supported_block(fixture, &block);
        let skew_ms = fixture.validators().parameters().max_clock_skew_ms;
        let status = Status {
            suspects_leader: true,
            unix_s: ((block.header.timestamp_ms - skew_ms) / 1000 - 2) as u32,
            ..fixture.peer_status
        };
        fixture.deliver_message(fixture.list_voters(3)[3], status, Body::Status);
    };
    let deliver_suspected_second_proposal: Script = |fixture, block| {
        fixture.deliver_proposal(&block);
        deliver_prompt_votes(fixture, &block, block.get_notarize_vote(), 4);
        deliver_prompt_votes(fixture, &block, block.get_finalize_vote(), 4);
        let child = fixture.build_block_with_state(&block.header, 3, PAYLOAD, |_| {});
        fixture.advance_time(Duration::from_millis(400));
        deliver_supported_block(fixture, &child);
        deliver_suspicions(fixture, 2);
        assert!(fixture.own_votes.contains(&child.get_notarize_vote()));
    };
    let deliver_conflicting_vote: Script = |fixture, block| {
        deliver_supported_block(fixture, &block);
        let vote = Vote {
            digest: Digest::default(),
            ..block.get_notarize_vote()
        };
        fixture.deliver_vote(fixture.list_voters(3)[3], vote);
    };
    let deliver_nullified_block: Script = |fixture, block| {
        deliver_complete_block(fixture, &block);
        fixture.deliver_vote(fixture.list_voters(3)[3], build_nullify_vote(3));
    };
    let cases = [
        (1, deliver_suspected_proposal),
        (2, deliver_withheld_proposal),
        (2, deliver_early_proposal),
        (2, deliver_conflicting_vote),
        (2, deliver_nullified_block),
        (2, deliver_refused_timestamp),
        (2, deliver_suspected_second_proposal),
    ];
    for (index, (failed_term_count, run_script)) in cases.into_iter().enumerate() {
        let (mut fixture, block) = start_with_slow_peer(failed_term_count);
        run_script(&mut fixture, block);
        fixture.advance_time(Duration::from_millis(800));
        fixture.run_step();
        assert_eq!(get_finalization_timeout_ms(&fixture), 750, "case {index}");
        assert!(fixture.consensus.get_suspicion().is_some(), "case {index}");
    }
}
