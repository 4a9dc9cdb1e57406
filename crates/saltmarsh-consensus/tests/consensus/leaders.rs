//! The schedule, timers and timestamps.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::{Body, LeaderSchedule, Recipient, Status};
use saltmarsh_types::testing::{TestConfig, TestNetwork, certify_header};
use saltmarsh_types::{ValidatorIndex, View, VoteKind};

use crate::fixture::{Fixture, LONG_DELAY, PAYLOAD, TestBlock, build_nullify_vote, build_status};

const BLOCK_INTERVAL: Duration = Duration::from_millis(400);
/// The block interval plus the initial timeout.
const VIEW_TIMEOUT: Duration = Duration::from_millis(800);

fn list_cycle_leaders(
    schedule: &LeaderSchedule,
    validator_count: u32,
    cycle: u64,
) -> Vec<ValidatorIndex> {
    let first_view = cycle * u64::from(validator_count);
    (0..validator_count.into())
        .map(|offset: u64| schedule.get_leader(View(first_view + offset)))
        .collect()
}

fn build_schedule(validator_count: u32, network_name: &str) -> LeaderSchedule {
    let config = TestConfig {
        validator_count,
        network_name: network_name.to_owned(),
        ..TestConfig::default()
    };
    LeaderSchedule::new(TestNetwork::new(&config).validators().clone())
}

#[test]
fn every_validator_leads_once_per_cycle() {
    for validator_count in [1, 2, 4, 7, 151] {
        let schedule = build_schedule(validator_count, "test");
        for cycle in [0, 1, 2, 1000, u64::MAX / u64::from(validator_count) - 1] {
            let mut leaders = list_cycle_leaders(&schedule, validator_count, cycle);
            leaders.sort();
            assert!(
                leaders
                    .into_iter()
                    .eq((0..validator_count as u16).map(ValidatorIndex))
            );
        }
        assert!(u32::from(schedule.get_leader(View(u64::MAX)).0) < validator_count);
    }
}

#[test]
fn leader_order_depends_on_cycle_and_network_but_not_on_query_order() {
    let schedule = build_schedule(13, "test");
    let orders: Vec<_> = (0..10)
        .map(|cycle| list_cycle_leaders(&schedule, 13, cycle))
        .collect();
    assert_eq!(orders.iter().collect::<BTreeSet<_>>().len(), 10);
    for cycle in [9, 0, 7, 3, 0, 8] {
        assert_eq!(
            list_cycle_leaders(&schedule, 13, cycle),
            orders[cycle as usize]
        );
    }
    assert_ne!(
        list_cycle_leaders(&build_schedule(13, "other"), 13, 0),
        orders[0]
    );
}

#[test]
fn every_way_of_entering_a_view_starts_its_timer() {
    let entry_paths: [fn(&mut Fixture, &TestBlock); 5] = [
        |fixture, block| fixture.deliver_notarized_block(block),
        |fixture, _| fixture.deliver_quorum(build_nullify_vote(1)),
        |fixture, block| fixture.deliver_quorum(block.get_finalize_vote()),
        |fixture, block| {
            let certificate = certify_header(fixture.validators(), &block.header).certificate;
            fixture.consensus.handle_imported_block(
                fixture.now,
                block.header.clone(),
                Some(certificate),
            );
        },
        |fixture, block| {
            fixture.deliver_notarized_block(block);
            fixture.restart_and_recover();
        },
    ];
    for enter_second_view in entry_paths {
        let mut fixture = Fixture::start_voter();
        let block = fixture.build_first_block(PAYLOAD);
        enter_second_view(&mut fixture, &block);
        fixture.advance_time(VIEW_TIMEOUT / 2);
        assert!(!fixture.own_votes.contains(&build_nullify_vote(2)));
        fixture.advance_time(VIEW_TIMEOUT / 2);
        assert!(fixture.own_votes.contains(&build_nullify_vote(2)));
    }
}

#[test]
fn proposal_of_a_leader_that_has_since_disconnected_gets_its_substitutes_vote() {
    let mut fixture = Fixture::start_leader(4, 3);
    let parent = fixture.build_first_block(b"");
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_proposal(&parent);
    fixture.deliver_proposal(&child);
    fixture.consensus.handle_disconnected(fixture.get_leader(2));
    fixture.deliver_vote(fixture.get_leader(0), parent.get_notarize_vote());
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(fixture.own_votes[2..], [child.get_notarize_vote()]);
    assert_eq!(fixture.application.built_block_count, 0);
}

#[test]
fn leader_that_missed_a_view_keeps_the_next_despite_a_byzantine_nullify_vote() {
    let mut fixture = Fixture::start_voter();
    let next_view = (2..)
        .find(|&view| fixture.get_leader(view) == fixture.get_leader(1))
        .unwrap();
    fixture.advance_time(VIEW_TIMEOUT);
    for view in 1..next_view {
        fixture.deliver_quorum(build_nullify_vote(view));
    }
    fixture.peer_status = Status {
        view: View(next_view),
        ..build_status(1)
    };
    fixture.deliver_from_all(Body::Status);
    fixture.deliver_vote(fixture.list_voters(1)[0], build_nullify_vote(next_view));
    fixture.advance_time(BLOCK_INTERVAL / 2);
    let block = fixture.build_block(&fixture.genesis, next_view, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    assert!(fixture.own_votes.contains(&block.get_finalize_vote()));
}

#[test]
fn leader_that_lacks_several_blocks_advertises_at_once_that_it_cannot_lead() {
    let mut fixture = Fixture::start_leader(4, 3);
    let parent = fixture.build_first_block(PAYLOAD);
    fixture.deliver_quorum(
        fixture
            .build_block(&parent.header, 2, PAYLOAD)
            .get_finalize_vote(),
    );
    let (recipient, message) = fixture.effects.messages.last().unwrap();
    assert_eq!(
        (*recipient, message.status.view, message.status.can_lead),
        (Recipient::All, View(3), false)
    );
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn future_parent_timestamp_and_clock_steps_do_not_delay_the_proposal() {
    for clock_step_ms in [-3_600_000, 0, 3_600_000] {
        let mut fixture = Fixture::start_leader(4, 2);
        let mut parent = fixture.build_first_block(PAYLOAD);
        parent.header.timestamp_ms += fixture.config.parameters.max_clock_skew_ms;
        fixture.deliver_notarized_block(&parent);
        fixture.now.unix_ms = fixture.now.unix_ms.saturating_add_signed(clock_step_ms);
        fixture.advance_time(BLOCK_INTERVAL);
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
    parent.header.timestamp_ms += fixture.config.parameters.max_clock_skew_ms + 1;
    fixture.deliver_notarized_block(&parent);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_proposal(&child);
    fixture
        .own_votes
        .retain(|vote| vote.kind == VoteKind::Notarize);
    assert_eq!(fixture.own_votes, [child.get_notarize_vote()]);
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
        fixture.advance_time(VIEW_TIMEOUT + BLOCK_INTERVAL / 2);
        if has_late_notarization {
            let block = fixture.build_first_block(PAYLOAD);
            fixture.deliver_notarized_block(&block);
            assert!(fixture.has_certificate(block.get_notarize_vote()));
        }
        let elapsed_ms = (0..LONG_DELAY.as_millis()).find(|_| {
            fixture.advance_time(Duration::from_millis(1));
            fixture.own_votes.contains(&build_nullify_vote(2))
        });
        assert_eq!(fixture.application.built_block_count, 1);
        elapsed_ms.unwrap()
    };
    assert_eq!(measure_timeout(true), measure_timeout(false));
}

#[test]
fn leader_uses_the_parent_timestamp_only_after_a_failed_proposal() {
    for has_proposal in [false, true] {
        let mut fixture = Fixture::start_leader(4, 2);
        if has_proposal {
            fixture.deliver_proposal(&fixture.build_first_block(PAYLOAD));
        }
        fixture.advance_time(VIEW_TIMEOUT);
        fixture.deliver_quorum(build_nullify_vote(1));
        let timestamp_ms = fixture.take_proposal().unwrap().header.timestamp_ms;
        assert_eq!(timestamp_ms == fixture.genesis.timestamp_ms, has_proposal);
    }
}

#[test]
fn leader_uses_its_clock_again_after_a_finalization() {
    let mut fixture = Fixture::start_leader(4, 3);
    fixture.deliver_proposal(&fixture.build_first_block(PAYLOAD));
    fixture.advance_time(VIEW_TIMEOUT);
    fixture.deliver_quorum(build_nullify_vote(1));
    let block = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.deliver_quorum(block.get_finalize_vote());
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(
        fixture.take_proposal().unwrap().header.timestamp_ms,
        fixture.now.unix_ms
    );
}
