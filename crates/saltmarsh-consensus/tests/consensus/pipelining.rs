//! Early proposals and handoffs (O1 to O5).

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::{Body, EarlyProposal, Handoff, MAX_HANDOFF_BYTES, Offense, Status};
use saltmarsh_types::{Decode, Encode, Header, View, Vote};

use crate::fixture::{
    Fixture, INVALID_PAYLOAD, PAYLOAD, TestBlock, build_nullify_vote, build_status,
};

const BLOCK_INTERVAL: Duration = Duration::from_millis(50);
/// T of L3 before any delay is measured.
const TIMEOUT: Duration = Duration::from_millis(400);

fn build_handoff(block: &TestBlock, payload: &[u8]) -> Body {
    Body::Handoff(Handoff {
        view: block.header.view,
        digest: block.header.compute_digest(),
        payload: Bytes::copy_from_slice(payload),
    })
}

fn build_early_proposal(fixture: &Fixture, block: &TestBlock) -> Body {
    Body::EarlyProposal(Box::new(EarlyProposal {
        header: block.header.clone(),
        recipient_shard: block.dispersal.get_shard(fixture.config.own_index),
    }))
}

/// Returns the leader of view 2, one interval after it got the block of view 1 and its handoff.
fn start_next_leader(payload: &[u8]) -> (Fixture, TestBlock) {
    let mut fixture = Fixture::start_leader(7, 2);
    fixture.config.parameters.block_interval_ms = BLOCK_INTERVAL.as_millis() as u64;
    fixture.restart_and_recover();
    let parent = fixture.build_first_block(payload);
    fixture.deliver_body(fixture.get_leader(1), build_handoff(&parent, payload));
    fixture.deliver_proposal(&parent);
    assert_eq!(take_early_header(&mut fixture), None);
    fixture.advance_time(BLOCK_INTERVAL);
    (fixture, parent)
}

/// Returns a voter in view 1 that holds an early proposal for view 2, with the two blocks.
fn start_early_voter() -> (Fixture, TestBlock, TestBlock) {
    let mut fixture = Fixture::start_voter();
    let parent = fixture.build_first_block(PAYLOAD);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_body(
        fixture.get_leader(2),
        build_early_proposal(&fixture, &child),
    );
    assert_eq!(fixture.own_votes, []);
    (fixture, parent, child)
}

fn take_early_header(fixture: &mut Fixture) -> Option<Header> {
    let mut unicasts = fixture.take_unicasts().into_iter();
    unicasts.find_map(|(_, body)| match body {
        Body::EarlyProposal(proposal) => Some(proposal.header),
        _ => None,
    })
}

#[test]
fn leader_signs_its_early_proposal_only_in_its_view() {
    let (mut fixture, parent) = start_next_leader(PAYLOAD);
    let header = take_early_header(&mut fixture).unwrap();
    assert_eq!(fixture.own_votes, [parent.get_notarize_vote()]);
    fixture.deliver_notarize_votes(&parent);
    assert_eq!(fixture.take_proposal().unwrap().header, header);
}

#[test]
fn forward_targets_start_after_the_latest_proposal() {
    let (fixture, _) = start_next_leader(PAYLOAD);
    let expected = [3, 4, 5].map(|view| (View(view), fixture.get_leader(view)));
    assert_eq!(fixture.consensus.list_upcoming_leaders(2), expected);
}

#[test]
fn invalid_handoff_is_executed_once_and_not_extended() {
    let (mut fixture, parent) = start_next_leader(INVALID_PAYLOAD);
    fixture.deliver_body(fixture.get_leader(1), build_handoff(&parent, PAYLOAD));
    assert_eq!(take_early_header(&mut fixture), None);
    assert_eq!(fixture.application.validation_count, 1);
}

#[test]
fn handoff_is_not_executed_at_the_default_interval() {
    let mut fixture = Fixture::start_leader(4, 2);
    let parent = fixture.build_first_block(PAYLOAD);
    fixture.deliver_body(fixture.get_leader(1), build_handoff(&parent, PAYLOAD));
    fixture.deliver_proposal(&parent);
    fixture.advance_time(2 * TIMEOUT);
    assert_eq!(fixture.application.validation_count, 0);
}

#[test]
fn leader_replaces_its_early_proposal_at_once_if_another_parent_completes() {
    let (mut fixture, _) = start_next_leader(PAYLOAD);
    assert!(take_early_header(&mut fixture).is_some());
    let other = fixture.build_first_block(b"another payload");
    fixture.peer_status = build_status(2);
    for voter in fixture.list_voters(1) {
        fixture.deliver_vote(voter, other.get_notarize_vote());
    }
    fixture.serve_block(&other);
    let header = fixture.take_proposal().unwrap().header;
    assert_eq!(header.parent, other.header.compute_digest());
}

#[test]
fn leader_replaces_its_early_proposal_half_a_timeout_after_a_nullification() {
    let (mut fixture, _) = start_next_leader(PAYLOAD);
    fixture.deliver_quorum(build_nullify_vote(1));
    assert_eq!(fixture.take_proposal(), None);
    fixture.advance_time(TIMEOUT / 2);
    assert_eq!(fixture.take_proposal().unwrap().parent_view, View(0));
}

#[test]
fn leader_keeps_its_early_proposal_if_a_voter_completed_the_nullified_parent() {
    let (mut fixture, parent) = start_next_leader(b"");
    let header = take_early_header(&mut fixture).unwrap();
    fixture.deliver_quorum(build_nullify_vote(1));
    let voter = fixture.peers[0];
    fixture.deliver_vote(
        voter,
        Vote::notarize(header.epoch, header.view, header.compute_digest()),
    );
    fixture.deliver_body(voter, fixture.build_signatures(parent.get_notarize_vote()));
    assert_eq!(fixture.take_proposal().unwrap().header, header);
}

#[test]
fn voter_votes_for_an_early_proposal_when_its_parent_completes() {
    let (mut fixture, parent, child) = start_early_voter();
    fixture.deliver_notarized_block(&parent);
    assert_eq!(fixture.own_votes.last(), Some(&child.get_notarize_vote()));
    fixture.deliver_proposal(&fixture.build_block(&parent.header, 2, b"another payload"));
    assert_eq!(fixture.own_votes.last(), Some(&child.get_notarize_vote()));
}

#[test]
fn voter_waits_for_the_signed_proposal_once_the_leader_advertises_a_nullification() {
    let (mut fixture, parent, _) = start_early_voter();
    fixture.peer_status = Status {
        view: View(2),
        ..build_status(1)
    };
    fixture.deliver_from_all(Body::Status);
    fixture.deliver_notarized_block(&parent);
    fixture.deliver_quorum(build_nullify_vote(1));
    let replacement = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_proposal(&replacement);
    assert_eq!(
        fixture.own_votes.last(),
        Some(&replacement.get_notarize_vote())
    );
}

#[test]
fn unacceptable_early_proposal_does_not_extend_the_timeout() {
    let (mut fixture, _, _) = start_early_voter();
    fixture.advance_time(Duration::from_millis(
        fixture.config.parameters.block_interval_ms,
    ));
    fixture.deliver_quorum(build_nullify_vote(1));
    fixture.advance_time(TIMEOUT);
    assert_eq!(fixture.own_votes.last(), Some(&build_nullify_vote(2)));
}

#[test]
fn early_proposal_does_not_prevent_the_substitution_of_a_disconnected_leader() {
    let (mut fixture, parent, child) = start_early_voter();
    fixture.consensus.handle_disconnected(fixture.get_leader(2));
    fixture.deliver_proposal(&parent);
    for voter in fixture.list_voters(2) {
        fixture.deliver_body(
            voter,
            Body::Vote(fixture.build_vote_with_shard(voter, &parent)),
        );
    }
    let replacement = fixture.build_block(&parent.header, 2, b"another payload");
    fixture.deliver_substitute_proposal(&replacement);
    assert_eq!(
        fixture.own_votes.last(),
        Some(&replacement.get_notarize_vote())
    );
    assert!(!fixture.own_votes.contains(&child.get_notarize_vote()));
}

#[test]
fn substitute_sends_neither_the_leaders_early_proposal_nor_a_handoff() {
    let mut fixture = Fixture::start_leader(7, 4);
    fixture.config.parameters.block_interval_ms = BLOCK_INTERVAL.as_millis() as u64;
    fixture.restart_and_recover();
    let parent = fixture.build_first_block(b"");
    let child = fixture.build_block(&parent.header, 2, b"another payload");
    fixture.deliver_body(
        fixture.get_leader(2),
        build_early_proposal(&fixture, &child),
    );
    for view in [2, 3] {
        fixture
            .consensus
            .handle_disconnected(fixture.get_leader(view));
    }
    fixture.deliver_proposal(&parent);
    for view in [0, 5, 6] {
        fixture.deliver_vote(fixture.get_leader(view), parent.get_notarize_vote());
    }
    fixture.take_unicasts();
    fixture.advance_time(BLOCK_INTERVAL);
    let expected = fixture.build_block(&parent.header, 2, PAYLOAD);
    let unicasts = fixture.take_unicasts();
    assert_eq!(unicasts.len(), fixture.peers.len());
    for (peer, body) in unicasts {
        let Body::Proposal(proposal) = body else {
            panic!("sent {body:?}, expected a proposal")
        };
        assert_eq!(proposal.header, expected.header);
        assert_eq!(proposal.recipient_shard, expected.dispersal.get_shard(peer));
    }
}

#[test]
fn misdirected_early_proposal_or_handoff_is_an_offense() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    for (sender, body) in [
        (
            fixture.get_leader(2),
            build_early_proposal(&fixture, &block),
        ),
        (fixture.get_leader(1), build_handoff(&block, PAYLOAD)),
    ] {
        fixture.deliver_body(sender, body);
        assert_eq!(
            fixture.take_offenses(),
            [(sender, Offense::MalformedMessage)]
        );
    }
}

#[test]
fn oversized_handoff_does_not_decode() {
    let block = Fixture::start_voter().build_first_block(PAYLOAD);
    for (size_bytes, is_valid) in [(MAX_HANDOFF_BYTES, true), (MAX_HANDOFF_BYTES + 1, false)] {
        let bytes = build_handoff(&block, &vec![0; size_bytes]).to_bytes();
        assert_eq!(Body::from_bytes(bytes).is_ok(), is_valid);
    }
}
