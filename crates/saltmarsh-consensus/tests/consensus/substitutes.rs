//! Proposals by the substitutes of leaders that are not live (L4).

use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_consensus::{Body, Offense, Status, VoteHistory};
use saltmarsh_types::{View, VoteKind};

use crate::fixture::{Fixture, PAYLOAD, TestBlock, build_nullify_vote, build_status};

/// Views 0 to 21 have different leaders, and the quorum is 15.
const VALIDATOR_COUNT: u32 = 22;
const BLOCK_INTERVAL: Duration = Duration::from_millis(400);
const OTHER_PAYLOAD: &[u8] = b"another payload";

/// Returns a voter that leads none of the views 1 to 21, and two blocks for view 1.
fn start_voter() -> (Fixture, TestBlock, TestBlock) {
    let fixture = Fixture::start_leader(VALIDATOR_COUNT, 0);
    let [block, other] = [PAYLOAD, OTHER_PAYLOAD].map(|payload| fixture.build_first_block(payload));
    (fixture, block, other)
}

fn disconnect_leaders(fixture: &mut Fixture, views: RangeInclusive<u64>) {
    for view in views {
        let leader = fixture.get_leader(view);
        fixture.consensus.handle_disconnected(leader);
    }
    fixture.run_step();
}

#[test]
fn only_the_first_live_substitute_proposes_and_not_before_the_interval() {
    for (absent_count, own_view, should_propose) in [
        (0, 2, false),
        (1, 2, true),
        (1, 3, false),
        (7, 8, true),
        (7, 9, false),
    ] {
        let mut fixture = Fixture::start_leader(VALIDATOR_COUNT, own_view);
        disconnect_leaders(&mut fixture, 1..=absent_count);
        fixture.advance_time(BLOCK_INTERVAL - Duration::from_millis(1));
        assert_eq!(fixture.own_votes, []);
        fixture.advance_time(Duration::from_millis(1));
        assert_eq!(
            fixture.take_proposal().map(|proposal| proposal.header.view),
            should_propose.then_some(View(1))
        );
        assert_eq!(fixture.own_votes.len(), usize::from(should_propose));
        let counters = fixture.consensus.counters();
        assert_eq!(counters.substitute_proposals, u64::from(should_propose));
    }
}

#[test]
fn voter_finalizes_a_block_in_each_view_of_consecutive_absent_leaders() {
    let (mut fixture, _, _) = start_voter();
    disconnect_leaders(&mut fixture, 1..=7);
    let (mut parent, mut expected) = (fixture.genesis.clone(), Vec::new());
    for view in 1..=8 {
        let block = fixture.build_block(&parent, view, b"");
        fixture.deliver_proposal_from(fixture.get_leader(8), &block);
        for voter_view in 9..=21 {
            fixture.deliver_vote(fixture.get_leader(voter_view), block.get_notarize_vote());
        }
        expected.extend([block.get_notarize_vote(), block.get_finalize_vote()]);
        parent = block.header;
    }
    assert_eq!(fixture.own_votes, expected);
}

#[test]
fn substitute_does_not_propose_until_a_quorum_is_live() {
    let mut fixture = Fixture::start_leader(VALIDATOR_COUNT, 2);
    disconnect_leaders(&mut fixture, 3..=9);
    disconnect_leaders(&mut fixture, 1..=1);
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(fixture.own_votes, []);
    fixture.deliver_body(fixture.get_leader(9), Body::Status);
    assert!(fixture.take_proposal().is_some());
}

#[test]
fn substitute_gets_no_vote_until_a_quorum_is_live() {
    let (mut fixture, block, _) = start_voter();
    disconnect_leaders(&mut fixture, 3..=9);
    disconnect_leaders(&mut fixture, 1..=1);
    fixture.deliver_substitute_proposal(&block);
    assert_eq!(fixture.own_votes, []);
    fixture.deliver_body(fixture.get_leader(9), Body::Status);
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
}

#[test]
fn substitute_cannot_displace_a_live_leader_or_an_earlier_live_substitute() {
    for absent_count in 0..=2 {
        let (mut fixture, block, other) = start_voter();
        disconnect_leaders(&mut fixture, 1..=absent_count);
        // The absence of a later proposer makes nobody eligible.
        disconnect_leaders(&mut fixture, 4..=4);
        let false_substitute = fixture.get_leader(5);
        fixture.deliver_proposal_from(false_substitute, &other);
        fixture.deliver_proposal_from(false_substitute, &fixture.build_first_block(b""));
        fixture.deliver_vote(false_substitute, build_nullify_vote(1));
        assert_eq!(fixture.own_votes, []);
        fixture.deliver_proposal_from(fixture.get_leader(absent_count + 1), &block);
        assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
    }
}

#[test]
fn ineligible_proposal_does_not_extend_the_timeout() {
    let (mut fixture, block, _) = start_voter();
    fixture.advance_time(BLOCK_INTERVAL);
    fixture.deliver_from_all(Body::Status);
    fixture.deliver_substitute_proposal(&block);
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(fixture.own_votes, [build_nullify_vote(1)]);
}

#[test]
fn proposal_that_precedes_the_leaders_disconnect_is_adopted_afterwards() {
    let (mut fixture, block, _) = start_voter();
    fixture.deliver_substitute_proposal(&block);
    assert_eq!(fixture.own_votes, []);
    disconnect_leaders(&mut fixture, 1..=1);
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
}

#[test]
fn substitute_replaces_a_leader_that_advertises_that_it_cannot_lead() {
    let (mut fixture, block, _) = start_voter();
    let status = Status {
        can_lead: false,
        ..build_status(1)
    };
    fixture.deliver_message(fixture.get_leader(1), status, Body::Status);
    fixture.deliver_substitute_proposal(&block);
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
}

#[test]
fn absence_of_a_reconnected_leader_expires_after_the_next_view() {
    for (reconnect_view, is_absent) in [(1, false), (2, true), (3, true)] {
        let (mut fixture, _, _) = start_voter();
        disconnect_leaders(&mut fixture, 1..=3);
        for view in 1..=3 {
            if view == reconnect_view {
                fixture.deliver_body(fixture.get_leader(3), Body::Status);
            }
            for voter_view in (4..=21).filter(|_| view < 3) {
                fixture.deliver_vote(fixture.get_leader(voter_view), build_nullify_vote(view));
            }
        }
        assert_eq!(fixture.consensus.view(), View(3));
        let block = fixture.build_block(&fixture.genesis, 3, PAYLOAD);
        fixture.deliver_substitute_proposal(&block);
        let expected = is_absent.then(|| block.get_notarize_vote());
        assert_eq!(fixture.own_votes, expected.as_slice());
    }
}

#[test]
fn competing_proposals_nullify_the_view_at_once_unless_they_are_identical() {
    for proposer_views in [[1, 2], [2, 1], [2, 3], [3, 2]] {
        for is_identical in [false, true] {
            let (mut fixture, block, other) = start_voter();
            disconnect_leaders(&mut fixture, 1..=2);
            let [first, second] = proposer_views.map(|view| fixture.get_leader(view));
            fixture.deliver_proposal_from(first, &block);
            fixture.deliver_proposal_from(second, if is_identical { &block } else { &other });
            let mut expected = vec![block.get_notarize_vote()];
            expected.extend((!is_identical).then(|| build_nullify_vote(1)));
            assert_eq!(fixture.own_votes, expected);
        }
    }
}

#[test]
fn view_is_nullified_at_once_if_its_substitute_nullifies_or_equivocates() {
    for is_equivocation in [false, true] {
        let (mut fixture, block, other) = start_voter();
        disconnect_leaders(&mut fixture, 1..=1);
        fixture.deliver_substitute_proposal(&block);
        // The replaced leader can no longer end the view.
        fixture.deliver_vote(fixture.get_leader(1), build_nullify_vote(1));
        assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
        if is_equivocation {
            fixture.deliver_substitute_proposal(&other);
        } else {
            fixture.deliver_vote(fixture.get_leader(2), build_nullify_vote(1));
        }
        assert_eq!(fixture.own_votes[1..], [build_nullify_vote(1)]);
    }
}

#[test]
fn proposal_from_beyond_the_sixteenth_substitute_is_an_offense() {
    let (mut fixture, block, _) = start_voter();
    let senders = [17, 18].map(|view| fixture.get_leader(view));
    for sender in senders {
        fixture.deliver_proposal_from(sender, &block);
    }
    assert_eq!(
        fixture.take_offenses(),
        [(senders[1], Offense::MalformedMessage)]
    );
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn leader_that_voted_for_its_substitute_retransmits_a_plain_vote() {
    let mut fixture = Fixture::start_leader(VALIDATOR_COUNT, 1);
    fixture.restart_process(VoteHistory::Unconfirmed);
    fixture.deliver_from_all(Body::Status);
    let block = fixture.build_first_block(OTHER_PAYLOAD);
    fixture.deliver_substitute_proposal(&block);
    fixture.answer_query();
    fixture.advance_time(BLOCK_INTERVAL);
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
    assert_eq!(fixture.take_proposal(), None);

    let peer = fixture.peers[0];
    fixture.consensus.handle_connected(peer);
    fixture.deliver_body(peer, Body::Status);
    let mut unicasts = fixture.take_unicasts();
    unicasts.retain(|(_, body)| *body != Body::Status);
    assert!(
        matches!(&unicasts[..], [(_, Body::Vote(message))] if message.signed.vote.kind == VoteKind::Notarize),
        "{unicasts:?}"
    );
}

#[test]
fn substitute_retransmits_its_proposal_with_the_recipients_shard() {
    let mut fixture = Fixture::start_leader(VALIDATOR_COUNT, 2);
    disconnect_leaders(&mut fixture, 1..=1);
    fixture.advance_time(BLOCK_INTERVAL);
    let (header, peer) = (
        fixture.take_proposal().unwrap().header,
        fixture.get_leader(1),
    );
    fixture.deliver_body(peer, Body::Status);
    let proposal = fixture.take_proposal().unwrap();
    assert_eq!(proposal.header, header);
    assert_eq!(proposal.recipient_shard.unwrap().index, peer);
}

#[test]
fn notarized_proposal_of_an_ineligible_substitute_completes_without_repair() {
    let (mut fixture, block, _) = start_voter();
    fixture.deliver_substitute_proposal(&block);
    fixture.deliver_notarize_votes(&block);
    assert_eq!(fixture.own_votes, [block.get_finalize_vote()]);
}

#[test]
fn substitutes_get_no_vote_after_sixteen_views_without_finality_even_across_restarts() {
    let (mut fixture, _, _) = start_voter();
    for view in 1..=20 {
        fixture.restart_and_recover();
        disconnect_leaders(&mut fixture, view..=view);
        let block = fixture.build_block(&fixture.genesis, view, PAYLOAD);
        fixture.deliver_substitute_proposal(&block);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            view <= 16,
            "view {view}"
        );
        fixture.deliver_quorum(build_nullify_vote(view));
    }
}

#[test]
fn substitute_does_not_propose_after_sixteen_views_without_finality() {
    for view in [16, 17] {
        let mut fixture = Fixture::start_leader(VALIDATOR_COUNT, view + 1);
        (1..view).for_each(|view| fixture.deliver_quorum(build_nullify_vote(view)));
        fixture.peer_status.view = View(view);
        fixture.deliver_from_all(Body::Status);
        disconnect_leaders(&mut fixture, view..=view);
        fixture.advance_time(BLOCK_INTERVAL);
        assert_eq!(fixture.take_proposal().is_some(), view == 16);
    }
}
