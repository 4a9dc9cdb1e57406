//! The schedule, timers and timestamps.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::{Body, LeaderSelector, Recipient, Status, Term};
use saltmarsh_types::testing::{TestConfig, TestNetwork, certify_header};
use saltmarsh_types::{ValidatorIndex, View, VoteKind};

use crate::fixture::{
    Fixture, LONG_DELAY, PAYLOAD, TestBlock, build_nullify_vote, build_status, get_view,
};

const BLOCK_INTERVAL: Duration = Duration::from_millis(400);
/// 7T / 8.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(525);
/// The same after a last block, while no quorum advertises the new term.
const LONE_HANDOVER_TIMEOUT: Duration = Duration::from_millis(825);
/// The time for the first proposal after genesis.
const FIRST_TIMEOUT: Duration = BLOCK_INTERVAL.saturating_add(HANDOVER_TIMEOUT);

fn list_cycle_leaders(
    selector: &LeaderSelector,
    validator_count: u32,
    cycle: u64,
) -> Vec<ValidatorIndex> {
    let first_term = cycle * u64::from(validator_count);
    (0..validator_count.into())
        .map(|offset: u64| selector.get_rotation_leader(Term(first_term + offset)))
        .collect()
}

fn build_selector(validator_count: u32, network_name: &str) -> LeaderSelector {
    let config = TestConfig {
        validator_count,
        network_name: network_name.to_owned(),
        ..TestConfig::default()
    };
    LeaderSelector::new(TestNetwork::new(&config).validators().clone())
}

#[test]
fn every_validator_leads_once_per_cycle() {
    for validator_count in [1, 2, 4, 7, 151] {
        let selector = build_selector(validator_count, "test");
        for cycle in [0, 1, 2, 1000, u64::MAX / u64::from(validator_count) - 1] {
            let mut leaders = list_cycle_leaders(&selector, validator_count, cycle);
            leaders.sort();
            assert!(
                leaders
                    .into_iter()
                    .eq((0..validator_count as u16).map(ValidatorIndex))
            );
        }
        let leader = selector.get_rotation_leader(Term(u64::MAX));
        assert!(u32::from(leader.0) < validator_count);
    }
}

#[test]
fn leader_order_depends_on_cycle_and_network_but_not_on_query_order() {
    let selector = build_selector(13, "test");
    let orders: Vec<_> = (0..10)
        .map(|cycle| list_cycle_leaders(&selector, 13, cycle))
        .collect();
    assert_eq!(orders.iter().collect::<BTreeSet<_>>().len(), 10);
    for cycle in [9, 0, 7, 3, 0, 8] {
        assert_eq!(
            list_cycle_leaders(&selector, 13, cycle),
            orders[cycle as usize]
        );
    }
    assert_ne!(
        list_cycle_leaders(&build_selector(13, "other"), 13, 0),
        orders[0]
    );
}

#[test]
fn every_way_of_entering_a_view_starts_its_timer() {
    type EntryPath = fn(&mut Fixture, &TestBlock);
    let cases: [(EntryPath, View, Duration); 5] = [
        (
            |fixture, block| fixture.deliver_notarized_block(block),
            get_view(2, 0),
            LONE_HANDOVER_TIMEOUT,
        ),
        (
            |fixture, _| fixture.deliver_quorum(build_nullify_vote(1)),
            get_view(2, 0),
            HANDOVER_TIMEOUT,
        ),
        // Without the block, the validator cannot know that it ends the term.
        (
            |fixture, block| fixture.deliver_quorum(block.get_finalize_vote()),
            get_view(1, 1),
            Duration::from_millis(400 + 600 + 150),
        ),
        (
            |fixture, block| {
                let certificate = certify_header(fixture.validators(), &block.header).certificate;
                fixture.consensus.handle_imported_block(
                    fixture.now,
                    block.header.clone(),
                    Some(certificate),
                );
            },
            get_view(2, 0),
            LONE_HANDOVER_TIMEOUT,
        ),
        (
            |fixture, block| {
                fixture.deliver_notarized_block(block);
                fixture.restart_and_recover();
            },
            get_view(2, 0),
            LONE_HANDOVER_TIMEOUT,
        ),
    ];
    for (enter_view, view, timeout) in cases {
        let mut fixture = Fixture::start_voter();
        let block = fixture.build_first_block(PAYLOAD);
        enter_view(&mut fixture, &block);
        fixture.assert_nullified_after(timeout, view);
    }
}

#[test]
fn leader_that_missed_a_term_keeps_the_next_despite_a_byzantine_nullify_vote() {
    let mut fixture = Fixture::start_voter();
    let next_term = (2..)
        .find(|&term| fixture.get_leader(term) == fixture.get_leader(1))
        .unwrap();
    fixture.advance_time(FIRST_TIMEOUT);
    for term in 1..next_term {
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    fixture.peer_status = Status {
        view: get_view(next_term, 0),
        ..build_status(1)
    };
    fixture.deliver_from_all(Body::Status);
    fixture.deliver_vote(fixture.list_voters(1)[0], build_nullify_vote(next_term));
    fixture.advance_time(BLOCK_INTERVAL / 2);
    let block = fixture.build_block(&fixture.genesis, next_term, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    assert!(fixture.own_votes.contains(&block.get_finalize_vote()));
}

#[test]
fn leader_that_lacks_more_than_w_final_blocks_advertises_that_it_cannot_lead() {
    let mut fixture = Fixture::start_leader(4, 3);
    for (index, block) in fixture
        .build_chain(&fixture.genesis, 1, 6)
        .iter()
        .enumerate()
    {
        fixture.deliver_quorum(block.get_finalize_vote());
        assert_eq!(fixture.consensus.get_status().can_lead, index < 5);
    }
    assert_eq!(fixture.own_votes, []);
    fixture.advance_time(Duration::from_millis(550));
    let mut broadcasts = fixture
        .effects
        .messages
        .iter()
        .filter(|entry| entry.0 == Recipient::All);
    assert!(!broadcasts.next_back().unwrap().1.status.can_lead);
}

#[test]
fn future_parent_timestamp_and_clock_steps_do_not_delay_the_proposal() {
    for clock_step_ms in [-3_600_000, 0, 3_600_000] {
        let mut fixture = Fixture::start_leader(4, 2);
        let mut parent = fixture.build_first_block(PAYLOAD);
        parent.header.timestamp_ms += fixture.validators().parameters().max_clock_skew_ms;
        fixture.deliver_proposal(&parent);
        fixture.now.unix_ms = fixture.now.unix_ms.saturating_add_signed(clock_step_ms);
        fixture.deliver_notarize_votes(&parent);
        let expected = fixture.now.unix_ms.max(parent.header.timestamp_ms);
        assert_eq!(
            fixture.take_proposal().unwrap().header.timestamp_ms,
            expected
        );
    }
}

#[test]
fn timestamp_beyond_the_skew_gets_a_vote_only_if_it_equals_the_parents() {
    let mut fixture = Fixture::start_voter();
    let mut parent = fixture.build_first_block(PAYLOAD);
    parent.header.timestamp_ms += fixture.validators().parameters().max_clock_skew_ms + 1;
    fixture.deliver_notarized_block(&parent);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_proposal(&child);
    fixture
        .own_votes
        .retain(|vote| vote.kind == VoteKind::Notarize);
    assert_eq!(fixture.own_votes, [child.get_notarize_vote()]);
}

#[test]
fn timestamp_beyond_the_skew_gets_a_vote_once_q_minus_1_and_f_plus_2_peers_advertise_that_time() {
    for (validator_count, expected_peer_count) in [(4, 3), (5, 3), (7, 4), (10, 6)] {
        let mut fixture = Fixture::start_leader(validator_count, 0);
        let skew_ms = fixture.validators().parameters().max_clock_skew_ms;
        let future_s = (fixture.now.unix_ms / 1000) as u32 + 3600;
        let mut block = fixture.build_first_block(PAYLOAD);
        block.header.timestamp_ms = u64::from(future_s) * 1000 + skew_ms;
        fixture.deliver_proposal(&block);
        for peer in fixture.peers.clone().into_iter().take(expected_peer_count) {
            fixture.peer_status.unix_s = future_s;
            assert_eq!(fixture.own_votes, [], "{validator_count} validators");
            fixture.deliver_body(peer, Body::Status);
        }
        assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
    }
}

#[test]
fn leader_keeps_its_view_when_its_predecessor_withholds_the_proposal() {
    let mut fixture = Fixture::start_leader(4, 2);
    let parent = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarize_votes(&parent);
    fixture.peer_status = build_status(2);
    fixture.deliver_quorum(parent.get_finalize_vote());
    assert!(fixture.consensus.get_status().can_lead);
    fixture.serve_block(&parent);
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(
        fixture.take_proposal().unwrap().header.parent,
        parent.header.compute_digest()
    );
}

#[test]
fn late_notarization_causes_no_second_proposal_and_no_timer_reset() {
    let measure_timeout = |has_late_notarization: bool| {
        let mut fixture = Fixture::start_leader(4, 2);
        fixture.deliver_quorum(build_nullify_vote(1));
        fixture.advance_time(BLOCK_INTERVAL * 3 / 2);
        if has_late_notarization {
            let block = fixture.build_first_block(PAYLOAD);
            fixture.deliver_notarized_block(&block);
            assert!(fixture.has_certificate(block.get_notarize_vote()));
        }
        let elapsed_ms = (0..LONG_DELAY.as_millis()).find(|_| {
            fixture.advance_time(Duration::from_millis(1));
            fixture.consensus.get_suspicion().is_some()
        });
        let requests = fixture.application.build_requests.iter();
        assert_eq!(
            requests
                .filter(|request| request.view == get_view(2, 0))
                .count(),
            1
        );
        elapsed_ms.unwrap()
    };
    assert_eq!(measure_timeout(true), measure_timeout(false));
}

#[test]
fn leader_uses_the_parent_timestamp_only_in_an_even_term_after_six_failed_ones() {
    for (term, expected) in [(6, false), (7, false), (8, true), (9, false)] {
        let mut fixture = Fixture::start_leader(13, term);
        fixture.advance_time(FIRST_TIMEOUT);
        (1..term).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
        let timestamp_ms = fixture.take_proposal().unwrap().header.timestamp_ms;
        assert_eq!(timestamp_ms == fixture.genesis.timestamp_ms, expected);
    }
}

#[test]
fn complete_view_without_a_finalization_does_not_postpone_the_parent_timestamp() {
    let mut fixture = Fixture::start_leader(13, 8);
    fixture.deliver_quorum(build_nullify_vote(1));
    fixture.advance_time(Duration::from_secs(60));
    let block = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    (2..8).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
    assert_eq!(
        fixture.take_proposal().unwrap().header.timestamp_ms,
        fixture.genesis.timestamp_ms
    );
}

#[test]
fn leader_uses_its_clock_again_after_a_finalization() {
    let mut fixture = Fixture::start_leader(7, 4);
    fixture.advance_time(FIRST_TIMEOUT);
    (1..3).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
    let block = fixture.build_block(&fixture.genesis, 3, PAYLOAD);
    fixture.deliver_proposal(&block);
    fixture.deliver_quorum(block.get_finalize_vote());
    fixture.now.unix_ms += 1;
    fixture.deliver_notarize_votes(&block);
    assert_eq!(
        fixture.take_proposal().unwrap().header.timestamp_ms,
        fixture.now.unix_ms
    );
}
