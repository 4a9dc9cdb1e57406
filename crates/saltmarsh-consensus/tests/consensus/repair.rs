//! Advertisements, repair requests and responses.

use std::time::Duration;

use saltmarsh_consensus::{Body, Recipient, Status};
use saltmarsh_types::testing::certify_vote;
use saltmarsh_types::{Bitmap, Encode, Epoch, Height, Vote};

use crate::fixture::{
    Fixture, LONG_DELAY, PAYLOAD, REPAIR_DELAY, build_nullify_vote, build_status, get_view,
};

/// Waits for certificate requests, and answers the first one for the kind and view of `vote`.
fn serve_certificate(fixture: &mut Fixture, vote: Vote) {
    fixture.deliver_from_all(Body::Status);
    fixture.advance_time(REPAIR_DELAY);
    let is_request = |body: &Body| matches!(body, Body::CertificateRequest { vote: requested, .. } if (requested.kind, requested.view) == (vote.kind, vote.view));
    let (peer, _) = fixture
        .take_unicasts()
        .into_iter()
        .find(|(_, body)| is_request(body))
        .expect("the certificate was requested");
    fixture.deliver_body(peer, fixture.build_signatures(vote));
}

#[test]
fn validator_that_nullified_obtains_only_the_missing_signature_and_advances() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(b"");
    let [holder, byzantine] = fixture.list_voters(1)[..] else {
        unreachable!()
    };
    fixture.deliver_proposal(&block);
    fixture.provoke_nullify_vote();
    fixture.deliver_message(holder, build_status(2), Body::Status);
    fixture.advance_time(REPAIR_DELAY);
    let vote = block.get_notarize_vote();
    let held_signers = [fixture.config.own_index, fixture.get_leader(1)]
        .into_iter()
        .collect();
    assert!(
        fixture
            .take_unicasts()
            .contains(&(holder, Body::CertificateRequest { vote, held_signers }))
    );
    fixture.deliver_body(
        holder,
        Body::Signatures(certify_vote(fixture.validators(), vote, [byzantine])),
    );
    assert_eq!(fixture.consensus.view(), get_view(2, 0));
    assert_eq!(fixture.own_votes, [vote, build_nullify_vote(1)]);
}

#[test]
fn parent_of_a_proposal_is_repaired_although_its_view_is_nullified() {
    let mut fixture = Fixture::start_voter();
    let parent = fixture.build_first_block(PAYLOAD);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_quorum(build_nullify_vote(1));
    fixture.peer_status = build_status(2);
    fixture.deliver_proposal(&child);
    serve_certificate(&mut fixture, parent.get_notarize_vote());
    fixture.serve_block(&parent);
    assert!(fixture.own_votes.contains(&child.get_notarize_vote()));
    for vote in [build_nullify_vote(1), parent.get_notarize_vote()] {
        fixture.deliver_body(
            fixture.peers[0],
            Body::CertificateRequest {
                vote,
                held_signers: Bitmap::default(),
            },
        );
        let is_response =
            |body: &Body| matches!(body, Body::Signatures(certificate) if certificate.vote == vote);
        assert!(
            fixture
                .take_unicasts()
                .iter()
                .any(|(_, body)| is_response(body))
        );
    }
}

#[test]
fn skipped_view_is_repaired_although_it_is_complete() {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_notarized_block(&fixture.build_first_block(PAYLOAD));
    let sibling = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.peer_status = build_status(2);
    fixture.deliver_proposal(&sibling);
    serve_certificate(&mut fixture, build_nullify_vote(1));
    assert!(fixture.own_votes.contains(&sibling.get_notarize_vote()));
}

#[test]
fn two_advertisers_permit_a_skip_but_do_not_advance_the_view() {
    let mut fixture = Fixture::start_voter();
    fixture.deliver_notarized_block(&fixture.build_first_block(PAYLOAD));
    let sibling = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
    fixture.deliver_proposal(&sibling);
    for (index, expected) in [(0, false), (1, true)] {
        fixture.deliver_message(
            fixture.peers[index],
            Status {
                view: get_view(9, 0),
                ..build_status(1)
            },
            Body::Status,
        );
        fixture.advance_time(LONG_DELAY);
        assert_eq!(
            fixture.own_votes.contains(&sibling.get_notarize_vote()),
            expected
        );
    }
    assert_eq!(fixture.consensus.view(), get_view(2, 0));
}

#[test]
fn each_of_51_advertisers_is_asked_within_two_seconds() {
    let mut fixture = Fixture::start_leader(151, 0);
    let advertisers = fixture.peers[..51].to_vec();
    for &peer in &advertisers {
        fixture.deliver_message(peer, build_status(2), Body::Status);
    }
    fixture.advance_time(Duration::from_secs(2));
    let requests = fixture
        .take_unicasts()
        .into_iter()
        .filter(|(_, body)| matches!(body, Body::CertificateRequest { .. }));
    let recipients: Bitmap = requests.map(|(peer, _)| peer).collect();
    assert_eq!(recipients, advertisers.into_iter().collect());
}

#[test]
fn validator_that_receives_no_vote_follows_the_responses_of_another() {
    let mut holder = Fixture::start_voter();
    let mut parent = holder.genesis.clone();
    for term in 1..=2 {
        let block = holder.build_block(&parent, term, PAYLOAD);
        holder.deliver_notarized_block(&block);
        holder.deliver_quorum(block.get_finalize_vote());
        parent = block.header;
    }
    holder.take_unicasts();
    let mut follower = Fixture::start_leader(4, 3);
    follower.peer_status = holder.consensus.get_status();
    follower.deliver_body(holder.config.own_index, Body::Status);
    for _ in 0..3 {
        follower.advance_time(REPAIR_DELAY);
        for (_, body) in follower.take_unicasts() {
            holder.deliver_body(follower.config.own_index, body);
        }
        for (_, body) in holder.take_unicasts() {
            follower.deliver_body(holder.config.own_index, body);
        }
    }
    assert_eq!(
        follower
            .effects
            .finalized
            .last()
            .unwrap()
            .finalization
            .header,
        parent
    );
}

#[test]
fn finalize_vote_is_sent_again_while_the_view_is_stalled() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.peer_status = build_status(2);
    fixture.deliver_from_all(Body::Status);
    fixture.take_unicasts();
    fixture.advance_time(Duration::from_secs(2));
    let is_finalize_vote = |body: &Body| matches!(body, Body::Vote(message) if message.signed.vote == block.get_finalize_vote());
    assert_eq!(
        fixture
            .take_unicasts()
            .iter()
            .filter(|(_, body)| is_finalize_vote(body))
            .count(),
        3
    );
}

#[test]
fn finalized_height_is_advertised_periodically_and_not_per_obsolete_vote() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    fixture.deliver_quorum(block.get_finalize_vote());
    fixture.advance_time(LONG_DELAY);
    fixture.take_unicasts();
    fixture.deliver_quorum(block.get_notarize_vote());
    assert_eq!(fixture.effects.messages, []);
    fixture.advance_time(Duration::from_millis(550));
    let mut messages = fixture.effects.messages.iter();
    assert!(
        messages.any(|(recipient, message)| *recipient == Recipient::All
            && message.status.finalized_height == Height(1))
    );
}

#[test]
fn request_flood_is_limited_for_its_sender_alone() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(&[1; 60_000]);
    fixture.deliver_notarized_block(&block);
    let requests = [
        Body::BlockRequest {
            digest: block.header.compute_digest(),
            held_shards: Bitmap::default(),
        },
        Body::CertificateRequest {
            vote: block.get_notarize_vote(),
            held_signers: Bitmap::default(),
        },
    ];
    for request in requests {
        fixture.advance_time(LONG_DELAY);
        fixture.take_unicasts();
        for _ in 0..2000 {
            fixture.deliver_body(fixture.peers[0], request.clone());
        }
        let byte_count: usize = fixture
            .take_unicasts()
            .iter()
            .map(|(_, body)| body.to_bytes().len())
            .sum();
        // A third of 600 KiB/s, for a burst of 4 s.
        assert!(
            (700_000..900_000).contains(&byte_count),
            "byte_count {byte_count}"
        );
        fixture.deliver_body(fixture.peers[1], request);
        assert_eq!(fixture.take_unicasts().len(), 1);
    }
}

#[test]
fn finalization_is_requested_from_its_voters_once_at_most_three_votes_are_missing() {
    let mut fixture = Fixture::start_leader(13, 0);
    let vote = fixture.build_first_block(PAYLOAD).get_finalize_vote();
    let voters = fixture.peers[..6].to_vec();
    for &voter in &voters {
        fixture.advance_time(Duration::from_millis(60));
        assert_eq!(fixture.consensus.counters().repair_requests, 0);
        fixture.deliver_vote(voter, vote);
    }
    fixture.take_unicasts();
    fixture.advance_time(Duration::from_millis(50));
    let (peer, request) = fixture.take_unicasts().pop().unwrap();
    assert!(voters.contains(&peer));
    assert_eq!(
        request,
        Body::CertificateRequest {
            vote,
            held_signers: voters.into_iter().collect()
        }
    );
}

#[test]
fn superseded_finalization_is_completed_instead_of_sending_a_whole_later_one() {
    let (mut fixture, chain) = Fixture::start_in_second_term(7, 8);
    for block in &chain {
        fixture.deliver_final_block(block);
    }
    // W is 5.
    for (requested_index, expected_index, expected_count) in [(2, 2, 1), (1, 7, 5)] {
        fixture.take_unicasts();
        let request = Body::CertificateRequest {
            vote: chain[requested_index].get_finalize_vote(),
            held_signers: fixture.peers[..4].iter().copied().collect(),
        };
        fixture.deliver_body(fixture.peers[0], request);
        let [(_, Body::Signatures(response))] = &fixture.take_unicasts()[..] else {
            panic!("expected one response for block {requested_index}");
        };
        assert_eq!(
            (response.vote, response.signers.len()),
            (chain[expected_index].get_finalize_vote(), expected_count)
        );
    }
}

#[test]
fn responses_contain_only_what_the_request_lacks() {
    let mut fixture = Fixture::start_leader(7, 0);
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    let held: Bitmap = fixture.peers[..2].iter().copied().collect();
    fixture.take_unicasts();
    for request in [
        Body::CertificateRequest {
            vote: block.get_notarize_vote(),
            held_signers: held.clone(),
        },
        Body::BlockRequest {
            digest: block.header.compute_digest(),
            held_shards: held.clone(),
        },
    ] {
        fixture.deliver_body(fixture.peers[0], request);
    }
    let responses = fixture.take_unicasts();
    let [
        (_, Body::Signatures(signatures)),
        (_, Body::Shards { shards, .. }),
    ] = &responses[..]
    else {
        panic!("responses {responses:?}")
    };
    assert_eq!((signatures.signers.len(), shards.len()), (5 - 2, 3 - 2));
    assert!(
        !signatures
            .signers
            .iter()
            .chain([shards[0].index])
            .any(|index| held.contains(index))
    );
}

#[test]
fn advertised_skip_does_not_cover_a_lower_view_of_its_term() {
    for (nullified_index, expected) in [(2, false), (1, true)] {
        let mut fixture = Fixture::start_voter();
        let parent = fixture.build_chain(&fixture.genesis, 1, 1).remove(0);
        fixture.deliver_notarized_block(&parent);
        fixture.deliver_quorum(Vote::nullify(Epoch(0), get_view(1, 3)));
        let block = fixture.build_block(&parent.header, 2, PAYLOAD);
        fixture.peer_status = Status {
            nullified_from: get_view(1, nullified_index),
            ..build_status(2)
        };
        fixture.deliver_from_all(Body::Status);
        fixture.deliver_proposal(&block);
        fixture.advance_time(REPAIR_DELAY);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}
