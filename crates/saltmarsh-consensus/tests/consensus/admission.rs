//! Forged, repeated, obsolete and unsolicited messages.

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::{Body, Message, Offense, Status, VoteHistory, VoteMessage};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Certificate, Digest, Epoch, ValidatorIndex, Vote, VoteKind};

use crate::fixture::{
    Fixture, LONG_DELAY, PAYLOAD, REPAIR_DELAY, build_nullify_vote, build_status, get_view,
};

fn build_forged_vote(fixture: &Fixture, signer: ValidatorIndex, vote: Vote) -> VoteMessage {
    let signature = vec![1; fixture.validators().scheme().signature_size()].into();
    VoteMessage {
        signed: saltmarsh_types::SignedVote {
            vote,
            signer,
            signature,
        },
        shard: None,
    }
}

/// Makes the validator send `peer` a request, so that it accepts a response.
fn trigger_request(fixture: &mut Fixture, peer: ValidatorIndex) {
    fixture.deliver_message(peer, build_status(3), Body::Status);
    fixture.advance_time(REPAIR_DELAY);
}

#[test]
fn forged_votes_do_not_displace_an_unverified_valid_vote() {
    let mut fixture = Fixture::start_voter();
    let (vote, peers) = (build_nullify_vote(2), fixture.peers.clone());
    fixture.deliver_vote(peers[0], vote);
    fixture.deliver_vote(peers[1], vote);
    for sender in [peers[0], peers[1]] {
        fixture.deliver_body(
            sender,
            Body::Vote(build_forged_vote(&fixture, peers[0], vote)),
        );
    }
    assert_eq!(
        fixture.take_offenses(),
        [(peers[1], Offense::MalformedMessage)]
    );
    fixture.deliver_vote(peers[2], vote);
    assert!(fixture.has_certificate(vote));
}

#[test]
fn invalid_signatures_suspend_their_sender_for_a_growing_bounded_time() {
    let mut fixture = Fixture::start_voter();
    fixture.advance_time(LONG_DELAY);
    fixture.deliver_vote(fixture.peers[0], build_nullify_vote(1));
    for expected_s in [30, 120, 480, 480] {
        fixture.deliver_body(
            fixture.peers[1],
            Body::Vote(build_forged_vote(
                &fixture,
                fixture.peers[1],
                build_nullify_vote(1),
            )),
        );
        let suspension = fixture.effects.suspensions.pop().unwrap();
        assert_eq!(
            (suspension.peer, suspension.duration),
            (fixture.peers[1], Duration::from_secs(expected_s))
        );
        fixture.advance_time(suspension.duration);
    }
    assert!(!fixture.has_certificate(build_nullify_vote(1)));
}

#[test]
fn repeated_invalid_vote_suspends_its_sender_before_a_quorum_forms() {
    let mut fixture = Fixture::start_voter();
    let (flooder, honest, vote) = (
        fixture.peers[0],
        fixture.peers[1],
        Vote::finalize(Epoch(0), get_view(1, 0), Digest([1; 32])),
    );
    for _ in 0..3 {
        fixture.deliver_vote(honest, vote);
    }
    assert_eq!(
        (fixture.take_offenses(), fixture.get_verification_count()),
        (vec![], 1)
    );
    for expected in [vec![], vec![(flooder, Offense::InvalidSignature)]] {
        fixture.deliver_body(
            flooder,
            Body::Vote(build_forged_vote(&fixture, flooder, vote)),
        );
        assert_eq!(fixture.take_offenses(), expected);
    }
}

#[test]
fn flood_of_future_votes_is_retained_within_a_bound_and_honest_votes_count() {
    let mut fixture = Fixture::start_voter();
    let [flooder, honest] = fixture.list_voters(1)[..] else {
        unreachable!()
    };
    let mut signatures: Vec<Bytes> = Vec::new();
    let views = (1..20).flat_map(|term| (0..100).map(move |index| get_view(term, index)));
    for view in views {
        for kind in [VoteKind::Notarize, VoteKind::Finalize] {
            let vote = Vote {
                kind,
                ..Vote::notarize(Epoch(0), view, Digest([1; 32]))
            };
            let message = build_forged_vote(&fixture, flooder, vote);
            signatures.push(message.signed.signature.clone());
            fixture.consensus.handle_message(
                fixture.now,
                flooder,
                Message {
                    status: fixture.peer_status,
                    body: Body::Vote(message),
                },
            );
        }
    }
    // A stored vote holds a copy of its signature, and not the buffer of its message.
    assert!(signatures.iter().all(Bytes::is_unique));
    // The indexes up to 2W + 8 of the current term and the next four.
    assert_eq!(fixture.consensus.count_retained_items(), 5 * 19);
    let block = fixture.build_first_block(b"");
    fixture.deliver_proposal(&block);
    fixture.deliver_vote(honest, block.get_notarize_vote());
    assert_eq!(
        (fixture.consensus.view(), fixture.get_verification_count()),
        (get_view(2, 0), 2)
    );
}

#[test]
fn unsolicited_responses_are_neither_verified_nor_stored() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(b"");
    fixture.deliver_notarize_votes(&block);
    let expected = (fixture.wal.len(), fixture.get_verification_count());
    let responses = [
        fixture.build_signatures(block.get_finalize_vote()),
        Body::Shards {
            header: Box::new(block.header),
            shards: Vec::new(),
        },
    ];
    for response in responses.iter().cycle().take(100) {
        fixture.deliver_body(fixture.get_leader(2), response.clone());
    }
    assert_eq!(
        (fixture.wal.len(), fixture.get_verification_count()),
        expected
    );
    assert_eq!(
        fixture.take_offenses(),
        [(fixture.get_leader(2), Offense::UnsolicitedResponses)]
    );
}

#[test]
fn proposal_flood_is_not_validated_but_the_notarized_block_is() {
    let mut fixture = Fixture::start_voter();
    let blocks: Vec<_> = (0..100)
        .map(|byte| fixture.build_first_block(&[byte]))
        .collect();
    blocks
        .iter()
        .for_each(|block| fixture.deliver_proposal(block));
    assert_eq!(
        (
            fixture.application.validation_count,
            fixture.get_verification_count()
        ),
        (0, 2)
    );
    assert_eq!(fixture.effects.evidence.len(), 1);
    let holder = fixture.list_voters(1)[0];
    trigger_request(&mut fixture, holder);
    fixture.deliver_message(
        holder,
        build_status(3),
        fixture.build_signatures(blocks[50].get_notarize_vote()),
    );
    fixture.serve_block(&blocks[50]);
    assert_eq!(
        (
            fixture.application.validation_count,
            fixture.consensus.view()
        ),
        (1, get_view(2, 0))
    );
}

#[test]
fn duplicate_votes_cause_no_write_and_no_verification() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.deliver_notarized_block(&block);
    let expected = (fixture.wal.len(), fixture.get_verification_count());
    let proposal = fixture.build_proposal(&block);
    let leader = fixture.get_leader(1);
    for body in [
        Body::Vote(proposal.leader_vote.clone()),
        Body::Proposal(proposal),
    ]
    .iter()
    .cycle()
    .take(100_000)
    {
        fixture.deliver_body(leader, body.clone());
    }
    assert_eq!(
        (fixture.wal.len(), fixture.get_verification_count()),
        expected
    );
}

#[test]
fn replayed_messages_of_a_finalized_view_cause_no_work() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    let mut deliver_view = || {
        fixture.deliver_notarized_block(&block);
        fixture.deliver_quorum(block.get_finalize_vote());
        (
            fixture.wal.len(),
            fixture.consensus.counters(),
            fixture.application.validation_count,
            fixture.effects.messages.len(),
        )
    };
    let expected = deliver_view();
    assert_eq!(deliver_view(), expected);
}

#[test]
fn out_of_range_index_is_rejected_in_every_message_type() {
    let mut fixture = Fixture::start_voter();
    let (block, sender) = (fixture.build_first_block(PAYLOAD), fixture.get_leader(1));
    fixture.deliver_quorum(block.get_notarize_vote());
    for index in [4, 151, 999, u16::MAX].map(ValidatorIndex) {
        let proposal = fixture.build_proposal(&block);
        let [mut wrong_signer, mut wrong_shard, mut wrong_recipient] =
            [0; 3].map(|_| proposal.clone());
        wrong_signer.leader_vote.signed.signer = index;
        wrong_shard.leader_vote = fixture.build_vote_with_shard(sender, &block);
        wrong_shard.leader_vote.shard.as_mut().unwrap().index = index;
        wrong_recipient.recipient_shard.as_mut().unwrap().index = index;
        let signed = wrong_signer.leader_vote.signed.clone();
        let bodies = [
            Body::Vote(wrong_signer.leader_vote.clone()),
            Body::Vote(wrong_shard.leader_vote.clone()),
            Body::Shards {
                header: Box::new(block.header.clone()),
                shards: wrong_recipient.recipient_shard.iter().cloned().collect(),
            },
            Body::Signatures(Certificate::assemble(
                build_nullify_vote(1),
                fixture.validators().scheme(),
                [(index, &signed.signature[..])],
            )),
            Body::RecoveryResponse {
                nonce: 1,
                views_ahead: 0,
                latest_votes: vec![signed],
            },
            Body::Proposal(wrong_signer),
            Body::Proposal(wrong_shard),
            Body::Proposal(wrong_recipient),
        ];
        for body in bodies {
            fixture.config.recovery_nonce = 0;
            fixture.restart_process(VoteHistory::Unconfirmed);
            trigger_request(&mut fixture, sender);
            let name = body.name();
            fixture.consensus.handle_message(
                fixture.now,
                sender,
                Message {
                    status: fixture.peer_status,
                    body,
                },
            );
            fixture.run_step();
            assert_eq!(
                fixture.take_offenses().len(),
                1,
                "{name} with index {index}"
            );
        }
    }
}

#[test]
fn each_vote_and_certificate_is_checked_against_its_own_epoch() {
    let mut fixture = Fixture::start_voter();
    let (peer, vote) = (fixture.peers[0], Vote::nullify(Epoch(1), get_view(1, 0)));
    for body in [
        fixture.build_signatures(vote),
        Body::Vote(fixture.build_vote(peer, vote)),
    ] {
        fixture.restart_and_recover();
        trigger_request(&mut fixture, peer);
        fixture.deliver_message(
            peer,
            Status {
                epoch: Epoch(1),
                ..build_status(1)
            },
            body.clone(),
        );
        assert_eq!(fixture.take_offenses(), []);
        fixture.deliver_body(peer, body);
        assert_eq!(fixture.take_offenses(), [(peer, Offense::MalformedMessage)]);
        assert_eq!(fixture.consensus.view(), get_view(1, 0));
    }
}

#[test]
fn proposal_with_an_invalid_signature_gets_no_vote() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    let mut proposal = fixture.build_proposal(&block);
    proposal.leader_vote = build_forged_vote(&fixture, block.leader, block.get_notarize_vote());
    fixture.deliver_body(block.leader, Body::Proposal(proposal));
    assert_eq!(
        fixture.take_offenses(),
        [(block.leader, Offense::InvalidSignature)]
    );
    fixture.support_suspicion();
    assert_eq!(fixture.own_votes, [build_nullify_vote(1)]);
}

#[test]
fn simultaneous_suspensions_end_two_seconds_apart() {
    let mut fixture = Fixture::start_voter();
    for &peer in &fixture.peers {
        fixture
            .consensus
            .handle_malformed_message(fixture.now, peer);
    }
    fixture.run_step();
    let suspensions = fixture.effects.suspensions.drain(..);
    assert!(
        suspensions
            .map(|suspension| suspension.duration.as_secs())
            .eq([30, 32, 34])
    );
}

#[test]
fn flood_of_an_obsolete_vote_is_an_offense() {
    let mut fixture = Fixture::start_leader(31, 0);
    let (block, peer) = (fixture.build_first_block(PAYLOAD), fixture.peers[0]);
    fixture.deliver_final_block(&block);
    let body = Body::Vote(fixture.build_vote(peer, block.get_finalize_vote()));
    (0..1000).for_each(|_| fixture.deliver_body(peer, body.clone()));
    assert_eq!(fixture.take_offenses(), [(peer, Offense::RequestFlood)]);
}

#[test]
fn obsolete_vote_that_is_repeated_with_another_signature_is_verified() {
    let mut fixture = Fixture::start_voter();
    let (block, peer) = (fixture.build_first_block(PAYLOAD), fixture.peers[0]);
    fixture.deliver_final_block(&block);
    let mut message = fixture.build_vote(peer, block.get_finalize_vote());
    message.signed.signature = vec![1; message.signed.signature.len()].into();
    fixture.deliver_body(peer, Body::Vote(message));
    assert_eq!(fixture.take_offenses(), [(peer, Offense::InvalidSignature)]);
}

#[test]
fn late_invalid_vote_does_not_count_as_participation() {
    let config = TestConfig {
        validator_count: 7,
        ..TestConfig::default()
    };
    let mut fixture = Fixture::start_with_config(&config, 0);
    let (vote, peer) = (build_nullify_vote(1), fixture.peers[5]);
    let get_latest_vote_view = |fixture: &Fixture| {
        let summary = fixture.consensus.list_peers().nth(peer.as_usize());
        summary.unwrap().latest_vote_view
    };
    fixture.deliver_quorum(vote);
    assert!(fixture.has_certificate(vote));
    assert_eq!(get_latest_vote_view(&fixture), None);
    fixture.deliver_body(peer, Body::Vote(build_forged_vote(&fixture, peer, vote)));
    assert_eq!(
        get_latest_vote_view(&fixture),
        None,
        "an invalid vote counts as participation"
    );
    for is_valid in [true, false] {
        fixture.advance_time(Duration::from_secs(2));
        let vote = build_nullify_vote(if is_valid { 2 } else { 3 });
        let message = if is_valid {
            fixture.build_vote(peer, vote)
        } else {
            build_forged_vote(&fixture, peer, vote)
        };
        fixture.deliver_body(peer, Body::Vote(message));
        assert_eq!(get_latest_vote_view(&fixture).is_some(), is_valid);
    }
}
