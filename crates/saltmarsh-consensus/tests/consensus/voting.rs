//! The voting rules, within one process and across restarts.

use std::time::Duration;

use saltmarsh_consensus::{Body, MAX_UNFINALIZED_DEPTH, Record};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Digest, Vote, VoteKind};

use crate::fixture::{
    Fixture, INVALID_PAYLOAD, PAYLOAD, build_nullify_vote, build_status, get_view,
};

#[test]
fn block_is_finalized_after_two_quorums_of_verifications() {
    let mut fixture = Fixture::start_leader(151, 0);
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.deliver_quorum(block.get_finalize_vote());
    assert_eq!(
        fixture.own_votes,
        [block.get_notarize_vote(), block.get_finalize_vote()]
    );
    assert_eq!(
        fixture.effects.finalized[0].digests,
        [block.header.compute_digest()]
    );
    fixture.effects.finalized[0]
        .finalization
        .verify(fixture.validators())
        .unwrap();
    assert_eq!(fixture.get_verification_count(), 2 * 100);
}

#[test]
fn nullify_vote_prevents_finalize_through_retries_pruning_and_restart() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.provoke_nullify_vote();
    fixture.deliver_notarized_block(&block);
    assert_eq!(fixture.consensus.view(), get_view(2, 0));
    for term in 2..30 {
        fixture.provoke_nullify_vote();
        fixture.consensus.handle_connected(fixture.peers[0]);
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    fixture.restart_and_recover();
    fixture.provoke_nullify_vote();
    assert!(fixture.own_votes.contains(&build_nullify_vote(1)));
    assert!(!fixture.own_votes.contains(&block.get_finalize_vote()));
}

#[test]
fn proposal_gets_no_vote_until_its_skipped_view_is_nullified() {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_notarized_block(&fixture.build_first_block(PAYLOAD));
    let sibling = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_proposal(&sibling);
    fixture.provoke_nullify_vote();
    assert!(!fixture.own_votes.contains(&sibling.get_notarize_vote()));
    fixture.deliver_quorum(build_nullify_vote(1));
    assert!(fixture.own_votes.contains(&sibling.get_notarize_vote()));
}

#[test]
fn certificate_for_another_block_permits_no_second_notarize_vote() {
    let mut fixture = Fixture::start_voter();
    let [voted, certified, third] =
        [b"1", b"2", b"3"].map(|payload| fixture.build_first_block(payload));
    fixture.deliver_proposal(&voted);
    fixture.restart_and_recover();
    fixture.deliver_quorum(certified.get_notarize_vote());
    assert!(fixture.has_certificate(certified.get_notarize_vote()));
    fixture.restart_and_recover();
    fixture.deliver_proposal(&third);
    assert_eq!(fixture.own_votes, [voted.get_notarize_vote()]);
}

#[test]
fn replayed_finalize_vote_prevents_nullify_on_timeout() {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_notarized_block(&fixture.build_first_block(PAYLOAD));
    // Without its block the validator stays in view 1, as it does while validation is pending.
    fixture
        .wal
        .retain(|record| !matches!(record, Record::Block(_)));
    fixture.restart_and_recover();
    fixture.provoke_nullify_vote();
    assert!(fixture.consensus.is_voting());
    assert!(!fixture.own_votes.contains(&build_nullify_vote(1)));
}

#[test]
fn replayed_own_vote_and_each_peer_count_exactly_once() {
    for kind in VoteKind::ALL {
        let mut fixture = Fixture::start_leader(151, 0);
        let block = fixture.build_first_block(b"");
        match kind {
            VoteKind::Notarize => fixture.deliver_proposal(&block),
            VoteKind::Nullify => fixture.provoke_nullify_vote(),
            VoteKind::Finalize => fixture.deliver_notarized_block(&block),
        }
        let vote = *fixture.own_votes.last().unwrap();
        assert_eq!(vote.kind, kind);
        fixture.wal.extend(fixture.wal.clone());
        fixture.restart_and_recover();
        fixture.deliver_vote(fixture.config.own_index, vote);
        for index in (0..99).chain(0..99) {
            fixture.deliver_vote(fixture.peers[index], vote);
        }
        assert!(!fixture.has_certificate(vote));
        fixture.deliver_vote(fixture.peers[99], vote);
        assert!(fixture.has_certificate(vote));
    }
}

#[test]
fn certified_block_is_extended_despite_a_replayed_vote_for_another() {
    let mut fixture = Fixture::start_leader(4, 2);
    let [voted, certified] = [b"1", b"2"].map(|payload| fixture.build_first_block(payload));
    fixture.deliver_proposal(&voted);
    fixture.restart_and_recover();
    fixture.deliver_notarized_block(&certified);
    assert_eq!(
        fixture.take_proposal().unwrap().header.parent,
        certified.header.compute_digest()
    );
}

#[test]
fn restarted_leader_nullifies_instead_of_building_a_second_block() {
    let mut fixture = Fixture::start_leader(4, 1);
    fixture.advance_time(Duration::from_millis(400));
    let vote = fixture.take_proposal().unwrap().leader_vote.signed.vote;
    fixture.restart_and_recover();
    fixture.provoke_nullify_vote();
    assert_eq!(fixture.own_votes, [vote, build_nullify_vote(1)]);
    assert_eq!(fixture.application.build_requests.len(), 1);
}

#[test]
fn invalid_notarized_block_is_nullified_at_once() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(INVALID_PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.support_suspicion();
    assert_eq!(
        fixture.own_votes,
        [block.get_notarize_vote(), build_nullify_vote(1)]
    );
}

#[test]
fn only_empty_blocks_get_votes_beyond_the_unfinalized_depth() {
    for (payload, expected) in [(PAYLOAD, false), (b"", true)] {
        let mut config = TestConfig::default();
        config.parameters.block_interval_ms = 0;
        let mut fixture = Fixture::start_with_config(&config, 0);
        let chain = fixture.build_chain(&fixture.genesis, 1, MAX_UNFINALIZED_DEPTH as usize);
        for block in &chain {
            fixture.deliver_notarized_block(block);
            assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
        }
        let block = fixture.build_block(&chain.last().unwrap().header, 1, payload);
        fixture.deliver_proposal(&block);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn last_block_of_an_epoch_is_accepted_again_but_its_child_is_not() {
    for is_proposed_again in [false, true] {
        let mut fixture = Fixture::start_voter();
        let mut boundary = fixture.build_first_block(b"");
        boundary.header.next_validator_set = Digest([1; 32]);
        fixture.deliver_notarized_block(&boundary);
        let mut proposal = fixture.build_proposal(&fixture.build_block(&boundary.header, 2, b""));
        if is_proposed_again {
            proposal.leader_vote = fixture.build_vote(
                fixture.get_leader(2),
                Vote {
                    view: get_view(2, 0),
                    ..boundary.get_notarize_vote()
                },
            );
            proposal.header = boundary.header;
        }
        let vote = proposal.leader_vote.signed.vote;
        fixture.deliver_body(fixture.get_leader(2), Body::Proposal(proposal));
        assert_eq!(fixture.own_votes.contains(&vote), is_proposed_again);
    }
}

#[test]
fn descendants_of_an_imported_block_are_validated_again_before_finalization() {
    let mut fixture = Fixture::start_voter();
    let parent = fixture.build_first_block(PAYLOAD);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_notarized_block(&parent);
    fixture.deliver_notarized_block(&child);
    // A snapshot replaces the application's state, speculative blocks included.
    fixture.application.validation_count = 0;
    fixture
        .consensus
        .handle_imported_block(fixture.now, parent.header, None);
    fixture.peer_status = build_status(3);
    fixture.deliver_quorum(child.get_finalize_vote());
    assert_eq!(
        fixture.effects.finalized[0].digests,
        [child.header.compute_digest()]
    );
    assert_eq!(fixture.application.validation_count, 1);
}

#[test]
fn leader_proposes_the_last_block_of_an_epoch_again_until_its_finalization_ends_the_epoch() {
    let mut fixture = Fixture::start_leader(4, 2);
    let mut boundary = fixture.build_chain(&fixture.genesis, 1, 1).remove(0);
    boundary.header.next_validator_set = Digest([1; 32]);
    fixture.deliver_notarized_block(&boundary);
    fixture.advance_time(Duration::from_millis(200));
    assert!(!fixture.consensus.has_epoch_ended());
    assert_eq!(fixture.finalize_own_proposal(), Some(boundary.header));
    assert_eq!(
        fixture.effects.finalized[0]
            .finalization
            .certificate
            .vote
            .view,
        get_view(2, 0)
    );
    assert!(fixture.consensus.has_epoch_ended());
    let vote_count = fixture.own_votes.len();
    fixture.provoke_nullify_vote();
    assert_eq!(
        (
            fixture.own_votes.len(),
            fixture.application.build_requests.len()
        ),
        (vote_count, 0)
    );
}
