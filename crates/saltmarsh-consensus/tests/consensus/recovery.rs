//! Starts on intact, lost and rolled-back WALs.

use std::time::Duration;

use saltmarsh_consensus::{Body, Offense, Record, Status, VoteHistory};
use saltmarsh_types::testing::certify_vote;
use saltmarsh_types::{Epoch, SignedVote, ValidatorIndex, Vote, VoteKind};

use crate::fixture::{Fixture, PAYLOAD, REPAIR_DELAY, build_nullify_vote, build_status, get_view};

fn deliver_latest_vote(fixture: &mut Fixture, signed: SignedVote) {
    let body = Body::RecoveryResponse {
        nonce: fixture.config.recovery_nonce,
        views_ahead: 0,
        latest_votes: vec![signed],
    };
    fixture.deliver_body(fixture.peers[0], body);
}

/// Returns the status of the validator's answer to a query, if it answers.
fn request_answer(fixture: &mut Fixture) -> Option<Status> {
    fixture.effects.messages.clear();
    fixture.deliver_body(fixture.peers[0], Body::RecoveryRequest { nonce: 7 });
    let mut messages = fixture.effects.messages.iter().map(|(_, message)| message);
    messages
        .find(|message| matches!(message.body, Body::RecoveryResponse { nonce: 7, .. }))
        .map(|message| message.status)
}

#[test]
fn intact_wal_needs_two_fresh_answers_whose_views_it_has_reached() {
    let mut fixture = Fixture::start_voter();
    let stale_answer = fixture.build_answer();
    fixture.restart_process(VoteHistory::Unconfirmed);
    fixture.deliver_from_all(stale_answer);
    fixture.deliver_message(fixture.peers[0], build_status(2), fixture.build_answer());
    for _ in 0..2 {
        fixture.deliver_body(fixture.peers[1], fixture.build_answer());
    }
    fixture.provoke_nullify_vote();
    assert_eq!(fixture.own_votes, []);
    fixture.deliver_body(fixture.peers[2], fixture.build_answer());
    assert!(fixture.consensus.is_voting());
}

/// Returns the peers that receive a query within one query interval.
fn list_queried_peers(fixture: &mut Fixture) -> Vec<ValidatorIndex> {
    fixture.take_unicasts();
    fixture.advance_time(Duration::from_millis(500));
    let unicasts = fixture.take_unicasts().into_iter();
    unicasts
        .filter(|(_, body)| matches!(body, Body::RecoveryRequest { .. }))
        .map(|(peer, _)| peer)
        .collect()
}

#[test]
fn peer_that_retracts_a_false_view_is_asked_again() {
    let mut fixture = Fixture::start_voter();
    let faulty_peer = fixture.peers[0];
    fixture.restart_process(VoteHistory::Lost);
    fixture.deliver_message(faulty_peer, build_status(1000), fixture.build_answer());
    for index in 1..=2 {
        fixture.deliver_body(fixture.peers[index], fixture.build_answer());
    }
    assert_eq!(list_queried_peers(&mut fixture), []);
    // A status is not an answer.
    fixture.deliver_message(faulty_peer, build_status(1), Body::Status);
    assert_eq!(list_queried_peers(&mut fixture), [faulty_peer]);
    fixture.deliver_message(faulty_peer, build_status(1), fixture.build_answer());
    for term in 1..=2 {
        assert!(!fixture.consensus.is_voting());
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    assert!(fixture.consensus.is_voting());
}

/// Otherwise no answer would ever count at a validator that lags behind its peers.
#[test]
fn answer_with_a_higher_view_replaces_no_answer() {
    let mut fixture = Fixture::start_voter();
    fixture.restart_process(VoteHistory::Unconfirmed);
    for term in [2, 1000] {
        for index in 0..2 {
            let peer = fixture.peers[index];
            fixture.deliver_message(peer, build_status(term), fixture.build_answer());
        }
    }
    assert!(!fixture.consensus.is_voting());
    fixture.deliver_quorum(build_nullify_vote(1));
    assert!(fixture.consensus.is_voting());
}

#[test]
fn lost_validator_neither_votes_nor_answers_for_two_terms() {
    let mut fixture = Fixture::start_voter();
    fixture.restart_process(VoteHistory::Lost);
    fixture.answer_query();
    for term in 1..=2 {
        fixture.provoke_nullify_vote();
        assert_eq!(request_answer(&mut fixture), None);
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    assert_eq!(fixture.own_votes, []);
    assert_eq!(request_answer(&mut fixture).unwrap().view, get_view(3, 0));
    let block = fixture.build_block(&fixture.genesis, 3, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
    assert_eq!(fixture.consensus.get_vote_history(), VoteHistory::Lost);
    fixture.deliver_quorum(block.get_finalize_vote());
    assert_eq!(fixture.consensus.get_vote_history(), VoteHistory::Complete);
}

#[test]
fn only_a_valid_vote_that_is_absent_from_the_wal_shows_a_rollback() {
    let mut fixture = Fixture::start_voter();
    fixture.provoke_nullify_vote();
    let [journaled, absent] = [1, 2].map(|term| {
        fixture
            .build_vote(fixture.config.own_index, build_nullify_vote(term))
            .signed
    });
    let forged = SignedVote {
        vote: absent.vote,
        ..journaled.clone()
    };
    for (signed, expected) in [
        (journaled, VoteHistory::Unconfirmed),
        (forged, VoteHistory::Unconfirmed),
        (absent, VoteHistory::Lost),
    ] {
        fixture.restart_process(VoteHistory::Unconfirmed);
        deliver_latest_vote(&mut fixture, signed);
        assert_eq!(fixture.consensus.get_vote_history(), expected);
    }
    assert_eq!(
        fixture.take_offenses(),
        [(fixture.peers[0], Offense::InvalidSignature)]
    );
}

#[test]
fn journaled_votes_are_sent_again_before_the_query_ends() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.restart_process(VoteHistory::Unconfirmed);
    fixture.deliver_body(fixture.peers[0], Body::Status);
    let is_finalize_vote = |body: &Body| matches!(body, Body::Vote(message) if message.signed.vote == block.get_finalize_vote());
    assert!(
        fixture
            .take_unicasts()
            .iter()
            .any(|(_, body)| is_finalize_vote(body))
    );
    assert!(!fixture.consensus.is_voting());
}

/// The peers are a Byzantine one, an honest one that lags in term 1, and the other signer of terms
/// 1 to 4, whose disk was rolled back to term 1 and whose own query has not ended.
#[test]
fn lost_validator_ignores_the_answer_of_a_peer_that_may_be_rolled_back() {
    for vote_history in [VoteHistory::Lost, VoteHistory::Unconfirmed] {
        let mut fixture = Fixture::start_voter();
        fixture.restart_process(VoteHistory::Unconfirmed);
        let unconfirmed_status = request_answer(&mut fixture).unwrap();
        fixture.answer_query();
        let nullify_four_terms = |fixture: &mut Fixture| {
            for term in 1..=4 {
                fixture.provoke_nullify_vote();
                fixture.deliver_quorum(build_nullify_vote(term));
            }
        };
        nullify_four_terms(&mut fixture);

        fixture.wal.clear();
        fixture.restart_process(vote_history);
        fixture.deliver_message(fixture.peers[2], unconfirmed_status, fixture.build_answer());
        let forgotten_vote = fixture
            .build_vote(fixture.config.own_index, build_nullify_vote(4))
            .signed;
        deliver_latest_vote(&mut fixture, forgotten_vote);
        fixture.deliver_body(fixture.peers[1], fixture.build_answer());
        fixture.take_unicasts();
        nullify_four_terms(&mut fixture);
        assert!(!fixture.consensus.is_voting());
        let repeated_query = (
            fixture.peers[2],
            Body::RecoveryRequest {
                nonce: fixture.config.recovery_nonce,
            },
        );
        assert!(fixture.take_unicasts().contains(&repeated_query));
    }
}

#[test]
fn restarted_validator_catches_up_before_it_votes() {
    for vote_history in [VoteHistory::Lost, VoteHistory::Unconfirmed] {
        let mut fixture = Fixture::start_voter();
        let block = fixture.build_first_block(PAYLOAD);
        fixture.restart_process(vote_history);
        fixture.deliver_quorum(block.get_finalize_vote());
        fixture.answer_query();
        fixture.deliver_quorum(build_nullify_vote(5));
        fixture.provoke_nullify_vote();
        assert_eq!(fixture.own_votes, []);
        fixture
            .consensus
            .handle_imported_block(fixture.now, block.header, None);
        fixture.provoke_nullify_vote();
        assert_eq!(fixture.own_votes, [build_nullify_vote(6)]);
    }
}

/// The lost suffix of the WAL has a vote of a lower view than the notarize votes that remain.
#[test]
fn rollback_below_the_highest_notarize_vote_is_detected() {
    let (mut fixture, mut peer) = (Fixture::start_voter(), Fixture::start_leader(4, 3));
    let chain = fixture.build_chain(&fixture.genesis, 1, 3);
    chain
        .iter()
        .for_each(|block| fixture.deliver_proposal(block));
    let snapshot = fixture.wal.clone();
    fixture.deliver_notarize_votes(&chain[0]);
    assert_eq!(
        fixture.own_votes.last(),
        Some(&chain[0].get_finalize_vote())
    );
    for &vote in &fixture.own_votes {
        peer.deliver_vote(fixture.config.own_index, vote);
    }
    fixture.wal = snapshot;
    fixture.restart_process(VoteHistory::Unconfirmed);
    peer.deliver_body(
        fixture.config.own_index,
        Body::RecoveryRequest {
            nonce: fixture.config.recovery_nonce,
        },
    );
    fixture.deliver_body(peer.config.own_index, peer.take_unicasts().pop().unwrap().1);
    assert_eq!(fixture.consensus.get_vote_history(), VoteHistory::Lost);
}

#[test]
fn lost_validator_votes_again_in_its_term_once_a_view_above_c_plus_w_is_final() {
    let mut fixture = Fixture::start_voter();
    fixture.restart_process(VoteHistory::Lost);
    fixture.answer_query();
    let chain = fixture.build_chain(&fixture.genesis, 1, 8);
    for block in &chain[..7] {
        assert_eq!(fixture.consensus.get_vote_history(), VoteHistory::Lost);
        fixture.deliver_final_block(block);
    }
    assert_eq!(fixture.own_votes, []);
    assert_eq!(fixture.consensus.get_vote_history(), VoteHistory::Complete);
    fixture.deliver_proposal(&chain[7]);
    assert_eq!(fixture.own_votes, [chain[7].get_notarize_vote()]);
}

#[test]
fn answer_reports_how_far_the_own_votes_are_ahead() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 4);
    chain
        .iter()
        .for_each(|block| fixture.deliver_proposal(block));
    fixture.deliver_body(fixture.peers[0], Body::RecoveryRequest { nonce: 7 });
    let (_, answer) = fixture.take_unicasts().pop().unwrap();
    assert!(
        matches!(answer, Body::RecoveryResponse { views_ahead: 3, .. }),
        "{answer:?}"
    );
}

/// Returns a validator whose WAL has the nullify votes of R6, for indexes 0 and W of term 1.
fn start_after_coordinated_restart() -> Fixture {
    let mut fixture = Fixture::start_voter();
    for index in [0, 5] {
        let vote = Vote::nullify(Epoch(0), get_view(1, index));
        fixture.wal.push(Record::Vote(
            fixture.build_vote(fixture.config.own_index, vote),
        ));
    }
    fixture.restart_and_recover();
    fixture
}

#[test]
fn signer_of_a_coordinated_restart_notarizes_nothing_up_to_index_w() {
    let mut fixture = start_after_coordinated_restart();
    let chain = fixture.build_chain(&fixture.genesis, 1, 7);
    chain
        .iter()
        .for_each(|block| fixture.deliver_final_block(block));
    fixture
        .own_votes
        .retain(|vote| vote.kind == VoteKind::Notarize);
    assert_eq!(fixture.own_votes, [chain[6].get_notarize_vote()]);
}

#[test]
fn signer_of_a_coordinated_restart_does_not_notarize_the_first_term_after_leaving_it() {
    let mut fixture = start_after_coordinated_restart();
    fixture.deliver_notarized_block(&fixture.build_first_block(PAYLOAD));
    assert_eq!(fixture.consensus.view(), get_view(2, 0));
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn own_signature_that_is_absent_from_the_wal_is_reported_in_a_wholly_clear_term() {
    for (term, is_journaled, expected) in [(2, false, false), (3, false, true), (3, true, false)] {
        let mut fixture = Fixture::start_voter();
        (1..term).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
        if is_journaled {
            fixture.provoke_nullify_vote();
        }
        fixture.peer_status = Status {
            nullified_from: get_view(1, 0),
            ..build_status(term + 1)
        };
        fixture.deliver_body(fixture.peers[0], Body::Status);
        fixture.advance_time(REPAIR_DELAY);
        let vote = build_nullify_vote(term);
        let signers = [fixture.config.own_index, fixture.peers[0], fixture.peers[1]];
        fixture.deliver_body(
            fixture.peers[0],
            Body::Signatures(certify_vote(fixture.validators(), vote, signers)),
        );
        assert!(fixture.has_certificate(vote));
        assert_eq!(fixture.effects.foreign_vote, expected.then_some(vote));
    }
}
