//! Retransmitted votes (C1). Their shards have no read grant, and delay every later vote.

use std::time::Duration;

use saltmarsh_consensus::{Body, VoteMessage, compute_read_rate};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Digest, Encode, MAX_PAYLOAD_BYTES, ValidatorIndex, VoteKind};

use crate::fixture::{Fixture, LONG_DELAY, PAYLOAD, get_view};

/// Removes the sent messages, and returns the votes for `recipient`, each with the size of its message.
fn take_votes(fixture: &mut Fixture, recipient: ValidatorIndex) -> Vec<(VoteKind, usize)> {
    let messages = fixture.take_unicasts().into_iter();
    let votes = messages.filter_map(|(peer, body)| {
        let VoteMessage { signed, .. } = match &body {
            Body::Vote(message) => message,
            Body::Proposal(proposal) => &proposal.leader_vote,
            _ => return None,
        };
        (peer == recipient).then(|| (signed.vote.kind, body.to_bytes().len()))
    });
    votes.collect()
}

fn reconnect_peer(fixture: &mut Fixture, peer: ValidatorIndex) -> Vec<(VoteKind, usize)> {
    fixture.take_unicasts();
    fixture.consensus.handle_connected(peer);
    fixture.deliver_body(peer, Body::Status);
    take_votes(fixture, peer)
}

fn build_block_request(digest: Digest) -> Body {
    Body::BlockRequest {
        digest,
        held_shards: Default::default(),
    }
}

/// Returns a voter of four that has completed eight blocks with shards of 200 KB, and then voted to end their term.
fn start_stalled_voter() -> Fixture {
    let mut fixture = Fixture::start_voter();
    let mut parent = fixture.genesis.clone();
    for _ in 0..8 {
        let block = fixture.build_block_with_state(&parent, 1, &[1; 400_000], |_| {});
        fixture.deliver_notarized_block(&block);
        fixture.advance_time(Duration::from_millis(50));
        assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
        parent = block.header;
    }
    fixture.provoke_nullify_vote();
    fixture
}

#[test]
fn stall_repeats_votes_without_shards_or_proposals() {
    let mut leader = Fixture::start_leader(4, 1);
    leader.application.payload = vec![1; 40_000].into();
    leader.advance_time(LONG_DELAY);
    // Its first block was proposed before it had this payload.
    leader.peer_status.view = get_view(1, 1);
    leader.deliver_from_all(Body::Status);
    for mut fixture in [start_stalled_voter(), leader] {
        fixture.take_unicasts();
        fixture.advance_time(LONG_DELAY);
        let peer = fixture.peers[2];
        let votes = take_votes(&mut fixture, peer);
        assert!(votes.iter().any(|vote| vote.0 == VoteKind::Notarize));
        assert!(votes.iter().all(|vote| vote.1 < 4000), "{votes:?}");
    }
}

#[test]
fn new_connection_gets_the_nullify_vote_first_and_half_a_second_of_shards() {
    let mut fixture = start_stalled_voter();
    let peer = fixture.peers[0];
    let votes = reconnect_peer(&mut fixture, peer);
    let has_shard = |&(kind, size_bytes): &(VoteKind, usize)| (kind, size_bytes > 200_000);
    let expected = [
        vec![(VoteKind::Nullify, false)],
        vec![(VoteKind::Notarize, true); 2],
        vec![(VoteKind::Notarize, false); 6],
        vec![(VoteKind::Finalize, false); 8],
    ];
    assert_eq!(
        Vec::from_iter(votes.iter().map(has_shard)),
        expected.concat()
    );
}

#[test]
fn new_subscriber_gets_every_shard_after_the_nullify_vote() {
    let mut fixture = start_stalled_voter();
    let peer = fixture.peers[0];
    fixture.deliver_body(peer, Body::ShardSubscription(false));
    fixture.take_unicasts();
    fixture.deliver_body(peer, Body::ShardSubscription(true));
    let votes = take_votes(&mut fixture, peer);
    assert_eq!((votes[0].0, votes.len()), (VoteKind::Nullify, 17));
    assert!(votes[1..9].iter().all(|vote| vote.1 > 200_000));
}

#[test]
fn omitted_shard_of_an_undecoded_block_is_sent_on_its_first_request() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(&[1; 400_000]);
    fixture.deliver_proposal(&block);
    fixture.advance_time(LONG_DELAY);
    fixture.take_unicasts();
    let peer = fixture.list_voters(1)[0];
    for expected_count in [1, 0] {
        fixture.deliver_body(peer, build_block_request(block.header.compute_digest()));
        let votes = take_votes(&mut fixture, peer);
        assert_eq!(votes.len(), expected_count);
        assert!(votes.iter().all(|vote| vote.1 > 200_000));
    }
}

#[test]
fn overdue_block_that_no_peer_has_completed_is_requested_from_its_voters() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_proposal(&block);
    fixture.deliver_quorum(block.get_notarize_vote());
    for (delay_ms, is_expected) in [(700, false), (200, true)] {
        fixture.advance_time(Duration::from_millis(delay_ms));
        let mut messages = fixture.take_unicasts().into_iter();
        let is_requested = messages.any(|(_, body)| matches!(body, Body::BlockRequest { .. }));
        assert_eq!(is_requested, is_expected);
    }
}

#[test]
fn only_a_raised_capacity_adds_to_the_read_rate() {
    for (validator_count, payload_rate, expected_rate) in [
        (4, 10_000_000, 1 << 20),
        (4, 100_000_000, 45_000_000),
        (151, 100_000_000, 1_764_705),
    ] {
        let mut config = TestConfig {
            validator_count,
            ..TestConfig::default()
        };
        config.parameters.max_payload_bytes_per_s = payload_rate;
        let fixture = Fixture::start_with_config(&config, 0);
        assert_eq!(compute_read_rate(fixture.validators()), expected_rate);
    }
}

#[test]
fn largest_block_is_requested_instead_and_its_only_holder_serves_two_peers_within_3_s() {
    let mut config = TestConfig::default();
    config.parameters.max_block_bytes = MAX_PAYLOAD_BYTES as u64;
    let mut fixture = Fixture::start_with_config(&config, 0);
    let block = fixture.build_first_block(&vec![1; MAX_PAYLOAD_BYTES]);
    fixture.deliver_notarized_block(&block);
    let mut requesters = fixture.list_voters(1);
    let votes = reconnect_peer(&mut fixture, requesters[0]);
    assert!(!votes.is_empty() && votes.iter().all(|vote| vote.1 < 4000));
    for _ in 0..10 {
        requesters.retain(|&peer| {
            fixture.deliver_body(peer, build_block_request(block.header.compute_digest()));
            let mut messages = fixture.take_unicasts().into_iter();
            !messages
                .any(|(_, body)| matches!(body, Body::Shards { shards, .. } if shards.len() == 2))
        });
        fixture.advance_time(Duration::from_millis(300));
    }
    assert_eq!(requesters, []);
}

#[test]
fn shards_are_expected_for_a_block_with_f_plus_1_votes_without_the_own_vote() {
    let mut fixture = Fixture::start_voter();
    // It exceeds the window.
    let block = fixture.build_first_block(&[1; 2 << 20]);
    fixture.deliver_proposal(&block);
    assert_eq!(fixture.consensus.list_supported_headers().count(), 0);
    fixture.deliver_vote(fixture.list_voters(1)[0], block.get_notarize_vote());
    assert_eq!(fixture.own_votes, []);
    let headers = Vec::from_iter(fixture.consensus.list_supported_headers());
    assert_eq!(headers, [&block.header]);
}
