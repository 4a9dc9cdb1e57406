//! The block response limit, the size of a proposal, and the count of missing votes.

use std::time::Duration;

use saltmarsh_consensus::{Body, Recipient};
use saltmarsh_types::Bitmap;

use crate::fixture::{Fixture, build_nullify_vote};

/// The largest payload whose shards have 4 KiB among four validators.
const THRESHOLD_PAYLOAD_BYTES: usize = 3 * 4096;

#[test]
fn large_block_is_charged_more_in_a_larger_validator_set() {
    for (validator_count, expected_count) in [(4, 4), (19, 2)] {
        let mut fixture = Fixture::start_leader(validator_count, 0);
        let block = fixture.build_first_block(&vec![1; 300_000]);
        fixture.deliver_notarized_block(&block);
        fixture.take_unicasts();
        let request = Body::BlockRequest {
            digest: block.header.compute_digest(),
            held_shards: Bitmap::default(),
        };
        for _ in 0..10 {
            fixture.deliver_body(fixture.peers[0], request.clone());
        }
        assert_eq!(fixture.take_unicasts().len(), expected_count);
    }
}

#[test]
fn missing_vote_count_ignores_duplicates_and_certified_tallies() {
    let mut fixture = Fixture::start_leader(7, 0);
    assert_eq!(fixture.consensus.count_missing_votes(), 5);
    fixture.deliver_vote(fixture.peers[0], build_nullify_vote(5));
    for (peer_index, expected_count) in [(0, 4), (1, 3), (1, 3), (2, 2), (3, 1), (4, 4)] {
        fixture.deliver_vote(fixture.peers[peer_index], build_nullify_vote(2));
        assert_eq!(fixture.consensus.count_missing_votes(), expected_count);
    }
    assert!(fixture.has_certificate(build_nullify_vote(2)));
}

#[test]
fn leader_shard_above_4_kib_follows_the_proposals() {
    for is_deferred in [false, true] {
        let mut fixture = Fixture::start_leader(4, 1);
        fixture.application.payload =
            vec![1; THRESHOLD_PAYLOAD_BYTES + usize::from(is_deferred)].into();
        fixture.advance_time(Duration::from_millis(400));
        let (recipient, message) = fixture.effects.messages.last().unwrap();
        let is_shard_broadcast = *recipient == Recipient::All
            && matches!(&message.body, Body::Vote(vote) if vote.shard.is_some());
        assert_eq!(is_shard_broadcast, is_deferred);
        let proposal = fixture.take_proposal().unwrap();
        assert_eq!(proposal.leader_vote.shard.is_none(), is_deferred);
        assert!(proposal.recipient_shard.is_some());
    }
}

#[test]
fn deferred_leader_shard_completes_the_block() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(&[1; THRESHOLD_PAYLOAD_BYTES + 1]);
    let mut proposal = fixture.build_proposal(&block);
    proposal.leader_vote.shard = None;
    fixture.deliver_body(fixture.get_leader(1), Body::Proposal(proposal));
    for sender in [fixture.list_voters(1)[0], fixture.get_leader(1)] {
        assert!(!fixture.own_votes.contains(&block.get_finalize_vote()));
        fixture.deliver_body(
            sender,
            Body::Vote(fixture.build_vote_with_shard(sender, &block)),
        );
        assert!(fixture.has_certificate(block.get_notarize_vote()));
    }
    assert!(fixture.own_votes.contains(&block.get_finalize_vote()));
}
