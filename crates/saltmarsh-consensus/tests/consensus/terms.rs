//! Proposals and votes within a term of several views (N1, N2, N5, N6, S2).

use std::time::Duration;

use saltmarsh_consensus::{Body, FailureCause, LeaderState, Offense, Record, Status};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Epoch, View, Vote, VoteKind};

use crate::fixture::{
    Fixture, LONG_DELAY, PAYLOAD, TestBlock, build_nullify_vote, build_status, get_view,
};

fn build_nullify_vote_at(index: u64) -> Vote {
    Vote::nullify(Epoch(0), get_view(2, index))
}

fn list_indexes(fixture: &Fixture, kind: VoteKind) -> Vec<u64> {
    let votes = fixture.own_votes.iter().filter(|vote| vote.kind == kind);
    votes
        .filter_map(|vote| vote.view.0.checked_sub(get_view(2, 0).0))
        .collect()
}

#[test]
fn leader_proposes_at_most_w_minus_one_views_above_the_current_one() {
    let mut fixture = Fixture::start_leader(4, 2);
    fixture.application.is_full = true;
    fixture.finalize_first_term();
    fixture.advance_time(Duration::ZERO);
    assert_eq!(list_indexes(&fixture, VoteKind::Notarize), [0, 1, 2, 3, 4]);
    let proposal = fixture.take_proposal().unwrap();
    assert_eq!(proposal.leader_vote.shard, None);
    fixture.deliver_quorum(proposal.leader_vote.signed.vote);
    fixture.advance_time(Duration::ZERO);
    assert_eq!(fixture.take_proposal().unwrap().header.view, get_view(2, 5));
    let mut requests = fixture.application.build_requests.clone();
    requests.dedup_by_key(|request| request.view);
    assert_eq!(requests.len(), 6);
}

#[test]
fn leader_extends_the_lowest_complete_view_whose_successors_are_skipped() {
    for (nullified_index, parent_index) in [(1, 0), (2, 1), (3, 2)] {
        let mut fixture = Fixture::start_leader(4, 2);
        let chain = fixture.build_chain(&fixture.genesis, 1, 3);
        chain
            .iter()
            .for_each(|block| fixture.deliver_notarized_block(block));
        fixture.deliver_quorum(Vote::nullify(Epoch(0), get_view(1, nullified_index)));
        let (proposal, parent) = (
            fixture.take_proposal().unwrap(),
            &chain[parent_index].header,
        );
        assert_eq!(
            (
                proposal.header.view,
                proposal.parent_view,
                proposal.header.parent
            ),
            (get_view(2, 0), parent.view, parent.compute_digest())
        );
    }
}

#[test]
fn voter_notarizes_descendants_of_its_own_votes_up_to_w_views_ahead() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 8);
    chain[1..]
        .iter()
        .rev()
        .for_each(|block| fixture.deliver_proposal(block));
    assert_eq!(list_indexes(&fixture, VoteKind::Notarize), []);
    fixture.deliver_proposal(&chain[0]);
    assert_eq!(
        list_indexes(&fixture, VoteKind::Notarize),
        [0, 1, 2, 3, 4, 5]
    );
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), []);
    fixture.deliver_notarize_votes(&chain[0]);
    assert_eq!(
        list_indexes(&fixture, VoteKind::Notarize),
        [0, 1, 2, 3, 4, 5, 6]
    );
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), [0]);
}

#[test]
fn child_of_another_block_than_the_voted_one_gets_a_vote_once_that_block_is_complete() {
    let mut fixture = Fixture::start_leader(7, 0);
    let parent = fixture.finalize_first_term();
    let [voted, other] =
        [b"1", b"2"].map(|payload| fixture.build_block_with_state(&parent, 2, payload, |_| {}));
    let child = fixture.build_block(&other.header, 2, PAYLOAD);
    fixture.deliver_proposal(&voted);
    fixture.deliver_proposal(&child);
    assert!(!fixture.own_votes.contains(&child.get_notarize_vote()));
    fixture.peer_status = build_status(3);
    fixture.deliver_notarize_votes(&other);
    fixture.serve_block(&other);
    assert!(fixture.own_votes.contains(&child.get_notarize_vote()));
}

#[test]
fn later_index_gets_no_vote_unless_it_extends_the_previous_view_of_an_open_term() {
    for (is_parent_last, index, expected) in [(false, 1, true), (true, 1, false), (false, 2, false)]
    {
        let mut fixture = Fixture::start_voter();
        let parent = fixture.build_block_with_state(&fixture.genesis, 1, PAYLOAD, |state| {
            state.is_last = is_parent_last
        });
        let mut child = fixture.build_block(&parent.header, 1, PAYLOAD);
        child.header.view = get_view(1, index);
        fixture.deliver_proposal(&parent);
        fixture.deliver_proposal(&child);
        assert_eq!(
            fixture.own_votes.contains(&child.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn proposal_whose_height_does_not_follow_its_parents_gets_no_vote() {
    let mut fixture = Fixture::start_voter();
    let mut block = fixture.build_first_block(PAYLOAD);
    block.header.height = block.header.height.next();
    fixture.deliver_proposal(&block);
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn replayed_optimistic_votes_do_not_advance_the_view() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 6);
    chain
        .iter()
        .for_each(|block| fixture.deliver_proposal(block));
    fixture.restart_and_recover();
    assert_eq!(fixture.consensus.view(), get_view(2, 0));
}

#[test]
fn first_view_of_a_term_gets_no_optimistic_vote() {
    let mut fixture = Fixture::start_voter();
    let parent = fixture.build_first_block(PAYLOAD);
    fixture.deliver_proposal(&parent);
    fixture.deliver_proposal(&fixture.build_block(&parent.header, 2, PAYLOAD));
    assert_eq!(list_indexes(&fixture, VoteKind::Notarize), []);
    fixture.deliver_notarize_votes(&parent);
    assert_eq!(list_indexes(&fixture, VoteKind::Notarize), [0]);
}

#[test]
fn first_view_gets_no_vote_if_it_omits_a_view_below_the_nullified_one() {
    for (parent_index, expected) in [(0, false), (1, true)] {
        let (mut fixture, chain) = Fixture::start_in_second_term(4, 2);
        chain
            .iter()
            .for_each(|block| fixture.deliver_notarized_block(block));
        fixture.deliver_quorum(build_nullify_vote_at(2));
        let block = fixture.build_block(&chain[parent_index].header, 3, PAYLOAD);
        fixture.deliver_notarized_block(&block);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn proposal_whose_leader_state_does_not_follow_from_its_parent_is_an_offense() {
    let edits: [fn(&mut LeaderState); 3] = [
        |state| state.leader.0 ^= 1,
        |state| state.entropy += 1,
        |state| state.seed += 1,
    ];
    for edit_state in edits {
        let mut fixture = Fixture::start_voter();
        let block = fixture.build_block_with_state(&fixture.genesis, 1, PAYLOAD, edit_state);
        fixture.deliver_proposal(&block);
        assert_eq!(
            fixture.take_offenses(),
            [(block.leader, Offense::MalformedMessage)]
        );
        assert_eq!(fixture.own_votes, []);
        assert_eq!(
            fixture.consensus.get_suspicion(),
            Some(FailureCause::InvalidBlock)
        );
    }
}

#[test]
fn proposal_of_another_validator_neither_gets_a_vote_nor_ends_the_term() {
    let mut fixture = Fixture::start_voter();
    let leader = fixture.get_leader(2);
    fixture.deliver_proposal(&TestBlock {
        leader,
        ..fixture.build_first_block(PAYLOAD)
    });
    assert_eq!(fixture.consensus.get_suspicion(), None);
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn missing_proposal_is_recovered_from_f_plus_one_votes_with_the_own_shard() {
    let mut fixture = Fixture::start_leader(7, 0);
    let block = fixture.build_first_block(PAYLOAD);
    for &voter in &fixture.list_voters(1)[..3] {
        fixture.advance_time(Duration::from_millis(50));
        assert_eq!(fixture.consensus.counters().repair_requests, 0);
        fixture.deliver_body(
            voter,
            Body::Vote(fixture.build_vote_with_shard(voter, &block)),
        );
    }
    fixture.serve_block(&block);
    let [Record::Vote(message)] = &fixture.wal[..] else {
        panic!("wal {:?}", fixture.wal)
    };
    assert_eq!(message.signed.vote, block.get_notarize_vote());
    assert_eq!(
        message.shard,
        block.dispersal.get_shard(fixture.config.own_index)
    );
}

#[test]
fn each_evident_failure_abandons_the_term_above_the_own_finalize_votes() {
    type Failure = fn(&mut Fixture, &TestBlock);
    let cases: [(Failure, FailureCause); 6] = [
        (
            |fixture, block| fixture.consensus.handle_disconnected(block.leader),
            FailureCause::LeaderNotLive,
        ),
        (
            |fixture, block| {
                fixture.deliver_message(
                    block.leader,
                    Status {
                        can_lead: false,
                        ..build_status(2)
                    },
                    Body::Status,
                )
            },
            FailureCause::LeaderNotLive,
        ),
        (
            |fixture, _| {
                fixture
                    .consensus
                    .report_censorship(fixture.consensus.get_leadership().term)
            },
            FailureCause::Censorship,
        ),
        (
            |fixture, block| fixture.deliver_vote(block.leader, build_nullify_vote_at(0)),
            FailureCause::LeaderNullified,
        ),
        (
            |fixture, block| {
                fixture.deliver_vote(
                    block.leader,
                    Vote {
                        digest: block.header.parent,
                        ..block.get_notarize_vote()
                    },
                )
            },
            FailureCause::Equivocation,
        ),
        (
            |fixture, _| {
                fixture
                    .list_voters(2)
                    .into_iter()
                    .for_each(|voter| fixture.deliver_vote(voter, build_nullify_vote_at(0)))
            },
            FailureCause::PeersNullified,
        ),
    ];
    for (cause_failure, expected) in cases {
        let (mut fixture, chain) = Fixture::start_in_second_term(4, 2);
        chain
            .iter()
            .for_each(|block| fixture.deliver_notarized_block(block));
        cause_failure(&mut fixture, &chain[1]);
        fixture.run_step();
        fixture.support_suspicion();
        assert_eq!(fixture.list_failure_causes(), [expected]);
        assert_eq!(list_indexes(&fixture, VoteKind::Nullify), [2]);
    }
}

#[test]
fn nullify_votes_of_a_later_term_do_not_end_the_current_one() {
    let (mut fixture, _) = Fixture::start_in_second_term(4, 0);
    for peer in [2, 3].map(|term| fixture.get_leader(term)) {
        fixture.deliver_vote(peer, build_nullify_vote(3));
    }
    assert_eq!(fixture.list_failure_causes(), []);
}

/// Returns a validator that has nullified index 0 of term 2, and then completed `block_count` views.
fn complete_views_after_timeout(block_count: usize) -> (Fixture, Vec<TestBlock>) {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, block_count);
    fixture.advance_time(LONG_DELAY);
    fixture.support_suspicion();
    chain
        .iter()
        .for_each(|block| fixture.deliver_notarized_block(block));
    assert_eq!(fixture.consensus.view(), get_view(2, block_count as u64));
    (fixture, chain)
}

#[test]
fn validator_that_abandoned_a_term_nullifies_each_reached_view_that_a_peer_nullifies() {
    let (mut fixture, _) = complete_views_after_timeout(3);
    for index in [2, 4] {
        fixture.deliver_vote(fixture.list_voters(2)[0], build_nullify_vote_at(index));
    }
    assert_eq!(list_indexes(&fixture, VoteKind::Nullify), [0, 2]);
}

/// The peer has finalized every lower view, so it can nullify no other.
#[test]
fn nullify_vote_far_below_the_current_view_is_joined_and_ends_the_term() {
    let (mut fixture, _) = complete_views_after_timeout(30);
    for voter in fixture.list_voters(2) {
        fixture.deliver_vote(voter, build_nullify_vote_at(3));
    }
    assert_eq!(fixture.consensus.view(), get_view(3, 0));
}

#[test]
fn nullify_vote_prevents_finalize_in_its_term_until_a_finalization_covers_it() {
    let (mut fixture, chain) = complete_views_after_timeout(3);
    fixture.restart_and_recover();
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), []);
    fixture.deliver_quorum(chain[0].get_finalize_vote());
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), [1, 2]);
}

#[test]
fn imported_block_without_a_finalization_prevents_finalize_in_its_term_only() {
    let (mut fixture, chain) = complete_views_after_timeout(2);
    fixture
        .consensus
        .handle_imported_block(fixture.now, chain[0].header.clone(), None);
    let last = fixture.build_block(&chain[1].header, 2, PAYLOAD);
    fixture.deliver_notarized_block(&last);
    fixture.deliver_notarized_block(&fixture.build_block(&last.header, 3, PAYLOAD));
    let finalize_vote = fixture.own_votes.pop().unwrap();
    assert_eq!(
        (finalize_vote.kind, finalize_vote.view),
        (VoteKind::Finalize, get_view(3, 0))
    );
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), []);
}

#[test]
fn last_index_ends_a_term_although_its_block_is_not_marked() {
    let (mut fixture, mut chain) = Fixture::start_in_second_term(4, 1);
    let mut header = chain.remove(0).header;
    for (index, expected) in [(9998, View(29_999)), (9999, get_view(3, 0))] {
        header.view = get_view(2, index);
        fixture
            .consensus
            .handle_imported_block(fixture.now, header.clone(), None);
        assert_eq!(fixture.consensus.view(), expected);
    }
}

#[test]
fn validator_far_behind_can_lead_while_its_finalized_block_is_recent() {
    let mut fixture = Fixture::start_voter();
    let parent = fixture.finalize_first_term();
    for block in fixture.build_chain(&parent, 2, 10) {
        fixture.deliver_quorum(block.get_finalize_vote());
    }
    assert!(fixture.consensus.get_status().can_lead);
    fixture.advance_time(fixture.consensus.get_timeouts().view_timeout);
    fixture.run_step();
    assert!(!fixture.consensus.get_status().can_lead);
}

#[test]
fn view_that_completes_after_a_higher_one_gets_a_finalize_vote() {
    let (mut fixture, chain) = Fixture::start_in_second_term(7, 2);
    fixture.deliver_proposal(&chain[0]);
    for &voter in &fixture.list_voters(2)[..2] {
        fixture.deliver_body(
            voter,
            Body::Vote(fixture.build_vote_with_shard(voter, &chain[0])),
        );
    }
    fixture.deliver_notarized_block(&chain[1]);
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), [1]);
    fixture.deliver_notarize_votes(&chain[0]);
    assert_eq!(list_indexes(&fixture, VoteKind::Finalize), [1, 0]);
}

#[test]
fn leader_waits_for_finality_instead_of_proposing_empty_blocks() {
    let mut config = TestConfig::default();
    config.parameters.block_interval_ms = 1;
    let mut fixture = Fixture::start_with_config(&config, 2);
    fixture.finalize_first_term();
    for _ in 0..10 {
        fixture.advance_time(Duration::from_millis(10));
        for vote in fixture.own_votes.clone() {
            if vote.kind == VoteKind::Notarize {
                fixture.deliver_quorum(vote);
            }
        }
    }
    let requests = &fixture.application.build_requests;
    assert_eq!(requests.len(), 24);
    assert!(requests.iter().all(|request| request.max_payload_bytes > 0));
}
