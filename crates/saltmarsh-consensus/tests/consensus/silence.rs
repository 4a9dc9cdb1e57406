//! Leaders that stay connected but send nothing (L4).

use std::time::Duration;

use saltmarsh_consensus::Body;
use saltmarsh_types::{ValidatorIndex, View};

use crate::fixture::{Fixture, PAYLOAD, build_nullify_vote};

/// The status interval of 550 ms, plus a third of the initial timeout of 320 ms.
const MAX_SILENCE: Duration = Duration::from_millis(656);
const EXCESSIVE_SILENCE: Duration = Duration::from_millis(657);

/// Returns a validator of four that enters view 2 after `silence` without any message, followed by
/// one from each leader of `sender_views`, which starts with view 1.
fn enter_second_view(silence: Duration, sender_views: &[u64]) -> Fixture {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_vote(fixture.get_leader(3), build_nullify_vote(1));
    fixture.advance_time(silence);
    for &view in sender_views {
        fixture.deliver_body(fixture.get_leader(view), Body::Status);
    }
    // The leader's vote causes the validator's own, which completes the quorum.
    fixture.deliver_vote(fixture.get_leader(1), build_nullify_vote(1));
    assert_eq!(fixture.consensus.view(), View(2));
    fixture
}

/// Delivers a substitute's proposal for view 2, and returns whether the validator voted for it.
fn offer_substitute_proposal(fixture: &mut Fixture) -> bool {
    let block = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_substitute_proposal(&block);
    assert!(!fixture.own_votes.contains(&build_nullify_vote(2)));
    fixture.own_votes.contains(&block.get_notarize_vote())
}

fn list_forward_targets(fixture: &Fixture) -> Vec<ValidatorIndex> {
    let leaders = fixture.consensus.list_upcoming_leaders(3);
    leaders.into_iter().map(|(_, leader)| leader).collect()
}

#[test]
fn silent_leader_is_replaced_at_once_while_a_quorum_is_live() {
    let mut fixture = enter_second_view(EXCESSIVE_SILENCE, &[1, 3]);
    assert!(offer_substitute_proposal(&mut fixture));
    assert_eq!(fixture.consensus.counters().timeouts, 0);
}

#[test]
fn leader_is_not_replaced_within_the_silence_limit() {
    let mut fixture = enter_second_view(MAX_SILENCE, &[1, 3]);
    assert!(!offer_substitute_proposal(&mut fixture));
}

#[test]
fn leader_is_not_replaced_after_a_message_ends_its_silence() {
    let mut fixture = enter_second_view(EXCESSIVE_SILENCE, &[1, 2, 3]);
    assert!(!offer_substitute_proposal(&mut fixture));
}

#[test]
fn silent_leader_is_not_replaced_until_a_quorum_is_live() {
    let mut fixture = Fixture::start_voter();
    fixture.advance_time(EXCESSIVE_SILENCE);
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_substitute_proposal(&block);
    assert_eq!(fixture.own_votes, []);
    fixture.deliver_body(fixture.get_leader(3), Body::Status);
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
}

#[test]
fn silent_leader_is_no_forward_target_until_it_sends_a_message() {
    let mut fixture = enter_second_view(EXCESSIVE_SILENCE, &[1, 2]);
    let leader = fixture.get_leader(3);
    assert_eq!(list_forward_targets(&fixture).len(), 3);
    assert!(!list_forward_targets(&fixture).contains(&leader));
    fixture.deliver_body(leader, Body::Status);
    assert!(list_forward_targets(&fixture).contains(&leader));
}
