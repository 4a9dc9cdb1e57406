//! Shard subscriptions (C9).

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::{Body, Recipient, Term};
use saltmarsh_types::{Encode, ValidatorIndex, Vote};

use crate::fixture::{Fixture, PAYLOAD, REPAIR_DELAY, build_nullify_vote};

/// Returns the peers whose shards the validator wants, according to all the messages that it sent.
fn list_sources(fixture: &Fixture) -> BTreeSet<ValidatorIndex> {
    let mut sources = BTreeSet::from_iter(fixture.peers.iter().copied());
    for (recipient, message) in &fixture.effects.messages {
        match (recipient, &message.body) {
            (Recipient::Peer(peer), Body::ShardSubscription(true)) => sources.insert(*peer),
            (Recipient::Peer(peer), Body::ShardSubscription(false)) => sources.remove(peer),
            _ => continue,
        };
    }
    sources
}

/// Removes the sent messages, and returns the recipient of each vote and whether it has a shard.
fn take_vote_recipients(fixture: &mut Fixture) -> Vec<(ValidatorIndex, bool)> {
    let votes = fixture
        .take_unicasts()
        .into_iter()
        .filter_map(|(peer, body)| match body {
            Body::Vote(message) => Some((peer, message.shard.is_some())),
            _ => None,
        });
    votes.collect()
}

/// Returns a validator of 31, so k is 11, whose `peers` are in ascending order of round trip.
fn start_with_round_trips() -> Fixture {
    let mut fixture = Fixture::start_leader(31, 0);
    fixture.peers.reverse();
    for (rank, &peer) in (0..).zip(&fixture.peers) {
        fixture
            .consensus
            .set_round_trip(peer, Duration::from_millis(20 * rank));
    }
    fixture.advance_time(REPAIR_DELAY);
    fixture.run_step();
    fixture
}

#[track_caller]
fn assert_sources(fixture: &Fixture, ranks: std::ops::Range<usize>) {
    assert_eq!(
        list_sources(fixture),
        fixture.peers[ranks].iter().copied().collect()
    );
}

#[test]
fn shortage_adds_a_source_per_missing_shard_for_2_s_and_until_that_peer_sends_one() {
    let mut fixture = start_with_round_trips();
    assert_sources(&fixture, 0..13);
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_proposal(&block);
    // Two sources do not vote, and three vote without their shards.
    for rank in 2..22 {
        let voter = fixture.peers[rank];
        let mut message = fixture.build_vote_with_shard(voter, &block);
        message.shard.take_if(|_| !(5..13).contains(&rank));
        fixture.deliver_body(voter, Body::Vote(message));
    }
    for (delay_ms, expected_ranks) in [(39, 0..13), (20, 0..18), (250, 0..30)] {
        fixture.advance_time(Duration::from_millis(delay_ms));
        assert_sources(&fixture, expected_ranks);
    }
    // The shards of resent votes decode the block, although the votes are duplicates.
    for rank in 2..30 {
        let voter = fixture.peers[rank];
        let message = fixture.build_vote_with_shard(voter, &block);
        fixture.deliver_body(voter, Body::Vote(message));
    }
    assert_eq!(fixture.application.validation_count, 1);
    for (delay_s, expected_ranks) in [(1, 0..30), (2, 0..15), (120, 0..15)] {
        fixture.advance_time(Duration::from_secs(delay_s));
        assert_sources(&fixture, expected_ranks);
    }
}

#[test]
fn disconnected_source_is_replaced_by_the_next_nearest_peer() {
    let mut fixture = start_with_round_trips();
    fixture.consensus.handle_disconnected(fixture.peers[0]);
    fixture.advance_time(REPAIR_DELAY);
    fixture.run_step();
    // The disconnected peer is not told anything.
    assert_sources(&fixture, 0..14);
}

#[test]
fn unsubscribed_peer_gets_the_shard_once_it_subscribes_or_reconnects() {
    let resubscriptions: [fn(&mut Fixture, ValidatorIndex); 2] = [
        |fixture, peer| fixture.deliver_body(peer, Body::ShardSubscription(true)),
        |fixture, peer| {
            fixture.consensus.handle_connected(peer);
            fixture.deliver_body(peer, Body::Status);
        },
    ];
    for resubscribe in resubscriptions {
        let mut fixture = Fixture::start_voter();
        let peer = fixture.list_voters(1)[0];
        fixture.deliver_body(peer, Body::ShardSubscription(false));
        fixture.deliver_proposal(&fixture.build_first_block(PAYLOAD));
        let expected = Vec::from_iter(
            fixture
                .peers
                .iter()
                .map(|&recipient| (recipient, recipient != peer)),
        );
        assert_eq!(take_vote_recipients(&mut fixture), expected);
        resubscribe(&mut fixture, peer);
        assert_eq!(take_vote_recipients(&mut fixture), [(peer, true)]);
        fixture.deliver_body(peer, Body::ShardSubscription(true));
        assert_eq!(take_vote_recipients(&mut fixture), []);
    }
}

#[test]
fn flood_of_subscription_changes_gets_only_the_burst_of_its_sender() {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_proposal(&fixture.build_first_block(&[1; 100_000]));
    fixture.take_unicasts();
    for index in 0..2000 {
        fixture.deliver_body(fixture.peers[0], Body::ShardSubscription(index % 2 == 1));
    }
    let byte_count: usize = fixture
        .take_unicasts()
        .iter()
        .map(|(_, body)| body.to_bytes().len())
        .sum();
    assert!(
        (700_000..900_000).contains(&byte_count),
        "byte_count {byte_count}"
    );
}

#[test]
fn peer_that_requested_a_block_gets_the_later_headers_of_that_term() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 2);
    let requester = fixture.list_voters(2)[0];
    let successor = fixture.build_block(&chain[1].header, 3, PAYLOAD);
    fixture.deliver_final_block(&chain[0]);
    let request = Body::BlockRequest {
        digest: chain[0].header.compute_digest(),
        held_shards: Default::default(),
    };
    fixture.deliver_body(requester, request);
    fixture.deliver_final_block(&chain[1]);
    fixture.deliver_quorum(Vote {
        view: chain[1].header.view.next(),
        ..build_nullify_vote(2)
    });
    fixture.deliver_abstentions(Term(3));
    fixture.deliver_proposal(&successor);
    assert!(fixture.own_votes.contains(&successor.get_notarize_vote()));

    let mut messages = fixture.take_unicasts();
    messages.retain(|(_, body)| matches!(body, Body::Header(_)));
    let expected = Body::Header(Box::new(chain[1].header.clone()));
    assert_eq!(messages, [(requester, expected)]);
}

#[test]
fn header_from_a_voter_replaces_the_request_for_a_withheld_proposal() {
    let mut fixture = Fixture::start_leader(7, 0);
    let block = fixture.build_first_block(PAYLOAD);
    let voters = fixture.list_voters(1);
    fixture.deliver_body(voters[0], Body::Header(Box::new(block.header.clone())));
    for &voter in &voters[..3] {
        assert_eq!(fixture.own_votes, []);
        fixture.advance_time(REPAIR_DELAY);
        fixture.deliver_body(
            voter,
            Body::Vote(fixture.build_vote_with_shard(voter, &block)),
        );
    }
    assert_eq!(fixture.own_votes, [block.get_notarize_vote()]);
    assert_eq!(fixture.consensus.counters().repair_requests, 0);
}

#[test]
fn blocks_that_are_left_to_catch_up_cause_no_subscription_and_no_request() {
    let mut fixture = start_with_round_trips();
    let chain = fixture.build_chain(&fixture.genesis, 1, 80);
    let block = &chain[79];
    fixture.peer_status.view = block.header.view.next();
    fixture.peer_status.complete_view = block.header.view;
    fixture.peer_status.finalization_view = block.header.view;
    fixture.peer_status.finalized_height = block.header.height;
    fixture.deliver_from_all(Body::Status);
    fixture.advance_time(REPAIR_DELAY);
    fixture.deliver_from_all(fixture.build_signatures(block.get_finalize_vote()));
    assert!(fixture.has_certificate(block.get_finalize_vote()));
    fixture.advance_time(5 * REPAIR_DELAY);
    assert_sources(&fixture, 0..13);
    fixture.advance_time(Duration::from_secs(2));
    assert_sources(&fixture, 0..0);
    let mut messages = fixture.effects.messages.iter();
    assert!(!messages.any(|(_, message)| matches!(message.body, Body::BlockRequest { .. })));

    // The blocks of the pause lack their shards, which is no shortage.
    let header = chain[69].header.clone();
    fixture
        .consensus
        .handle_imported_block(fixture.now, header, None);
    fixture.advance_time(5 * REPAIR_DELAY);
    assert_sources(&fixture, 0..13);
}
