//! Proposals and votes with wrong or missing shards.

use bytes::Bytes;
use saltmarsh_consensus::{Body, Coder, Dispersal, MAX_MESSAGE_BYTES, Message, Offense};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Decode, Encode, HEADER_BYTES, Header, MAX_PAYLOAD_BYTES};

use crate::fixture::{Fixture, PAYLOAD, build_nullify_vote, build_status};

#[test]
fn shard_under_another_index_is_rejected_and_the_real_one_is_accepted() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    let [byzantine, honest] = fixture.list_voters(1)[..] else {
        unreachable!()
    };
    fixture.deliver_proposal(&block);
    let correct = fixture.build_vote_with_shard(byzantine, &block);
    let mut mislabeled = correct.clone();
    mislabeled.shard = block.dispersal.get_shard(honest);
    mislabeled.shard.as_mut().unwrap().index = byzantine;
    fixture.deliver_body(byzantine, Body::Vote(mislabeled));
    assert_eq!(
        fixture.take_offenses(),
        [(byzantine, Offense::InvalidShard)]
    );
    assert_eq!(fixture.application.validation_count, 0);
    // The suspension ends.
    fixture.advance_time(std::time::Duration::from_secs(30));
    fixture.deliver_body(byzantine, Body::Vote(correct));
    assert_eq!(fixture.application.validation_count, 1);
}

#[test]
fn committed_shards_of_the_wrong_size_get_no_vote() {
    for shard_size in [0, 1, 19, 21, 22] {
        let mut fixture = Fixture::start_voter();
        let mut block = fixture.build_first_block(PAYLOAD);
        block.dispersal = Dispersal::new(vec![Bytes::from(vec![1; shard_size]); 4]);
        block.header.shard_root = block.dispersal.root();
        fixture.deliver_proposal(&block);
        assert_eq!(
            fixture.take_offenses(),
            [(fixture.get_leader(1), Offense::MalformedMessage)]
        );
        assert_eq!(fixture.own_votes, []);
    }
}

#[test]
fn non_codeword_is_nullified_without_suspending_its_voters() {
    let mut fixture = Fixture::start_voter();
    let mut block = fixture.build_first_block(&[0; 4]);
    block.dispersal = Dispersal::new([0, 0, 0, 1].map(|byte| Bytes::from(vec![byte; 2])).into());
    block.header.shard_root = block.dispersal.root();
    fixture.deliver_notarized_block(&block);
    fixture.support_suspicion();
    assert_eq!(
        fixture.own_votes,
        [block.get_notarize_vote(), build_nullify_vote(1)]
    );
    assert_eq!(fixture.application.validation_count, 0);
}

#[test]
fn proposal_with_any_changed_header_byte_gets_no_vote() {
    let mut fixture = Fixture::start_voter();
    let mut proposal = fixture.build_proposal(&fixture.build_first_block(PAYLOAD));
    let header_bytes = proposal.header.to_bytes();
    // The decoder checks the version in byte 0, and the length of `leader_state`.
    for offset in (1..HEADER_BYTES).chain(HEADER_BYTES + 2..header_bytes.len()) {
        let mut changed = header_bytes.clone();
        changed[offset] ^= 1;
        proposal.header = Header::from_bytes(changed).unwrap();
        fixture.restart_and_recover();
        fixture.deliver_body(fixture.get_leader(1), Body::Proposal(proposal.clone()));
        assert_eq!(
            fixture.take_offenses(),
            [(fixture.get_leader(1), Offense::MalformedMessage)]
        );
    }
    assert_eq!(fixture.own_votes, []);
}

#[test]
fn validator_without_a_proposal_repairs_the_block_and_votes_for_it() {
    let mut fixture = Fixture::start_voter();
    let block = fixture.build_first_block(PAYLOAD);
    fixture.peer_status = build_status(2);
    fixture.deliver_notarize_votes(&block);
    fixture.serve_block(&block);
    assert_eq!(
        fixture.own_votes,
        [block.get_finalize_vote(), block.get_notarize_vote()]
    );
}

/// A stored signature keeps the allocation of its whole message.
#[test]
fn vote_of_an_oversized_proposal_is_not_stored() {
    let mut fixture = Fixture::start_leader(13, 0);
    let leader = fixture.get_leader(12);
    let mut proposal = fixture.build_proposal(&fixture.build_block(&fixture.genesis, 12, PAYLOAD));
    proposal.recipient_shard.as_mut().unwrap().data = vec![0; MAX_PAYLOAD_BYTES].into();
    fixture.deliver_body(leader, Body::Proposal(proposal));
    assert_eq!(
        fixture
            .consensus
            .list_peers()
            .nth(leader.as_usize())
            .unwrap()
            .latest_vote_view,
        None
    );
    assert_eq!(
        fixture.take_offenses(),
        [(leader, Offense::MalformedMessage)]
    );
}

#[test]
fn largest_proposal_and_response_fit_the_message_limit() {
    for validator_count in [2, 4, 151] {
        let mut config = TestConfig {
            validator_count,
            ..TestConfig::default()
        };
        config.parameters.max_block_bytes = MAX_PAYLOAD_BYTES as u64;
        let mut fixture = Fixture::start_with_config(&config, 0);
        let block = fixture.build_first_block(&vec![1; MAX_PAYLOAD_BYTES]);
        fixture.deliver_notarized_block(&block);
        let request = Body::BlockRequest {
            digest: block.header.compute_digest(),
            held_shards: Default::default(),
        };
        fixture.deliver_body(fixture.peers[0], request);
        let (_, mut message) = fixture.effects.messages.pop().unwrap();
        assert!((MAX_PAYLOAD_BYTES..=MAX_MESSAGE_BYTES).contains(&message.to_bytes().len()));
        message.body = Body::Proposal(fixture.build_proposal(&block));
        assert!(message.to_bytes().len() <= MAX_MESSAGE_BYTES);
    }
}

#[test]
fn expected_sizes_cover_honest_votes_and_responses_closely() {
    for validator_count in [4, 151] {
        let mut fixture = Fixture::start_leader(validator_count, 0);
        let (block, peer) = (
            fixture.build_first_block(&vec![1; 170_000]),
            fixture.peers[0],
        );
        fixture.deliver_final_block(&block);
        let assert_size = |expected_bytes: usize, bodies: Vec<Body>, status| {
            let sizes = bodies
                .into_iter()
                .map(|body| Message { status, body }.to_bytes().len());
            let actual_bytes: usize = sizes.sum();
            assert!(
                (actual_bytes..actual_bytes * 51 / 50 + 512).contains(&expected_bytes),
                "expected {expected_bytes}, actual {actual_bytes}"
            );
        };
        let status = fixture.consensus.get_status();
        let votes = vec![
            Body::Vote(fixture.build_vote_with_shard(peer, &block)),
            Body::Vote(fixture.build_vote(peer, block.get_finalize_vote())),
        ];
        // The second shard is for a next block of twice the size.
        let shard = block.dispersal.get_shard(peer).unwrap();
        assert_size(
            fixture.consensus.get_expected_vote_bytes(&block.header) - shard.to_bytes().len(),
            votes,
            status,
        );
        let requests = [
            Body::BlockRequest {
                digest: block.header.compute_digest(),
                held_shards: Default::default(),
            },
            Body::CertificateRequest {
                vote: block.get_finalize_vote(),
                held_signers: Default::default(),
            },
        ];
        for (request, peer) in requests.into_iter().zip(fixture.peers.clone()) {
            let expected_bytes = fixture
                .consensus
                .get_expected_response_bytes(&request)
                .unwrap();
            fixture.deliver_body(peer, request);
            let (_, response) = fixture.take_unicasts().pop().unwrap();
            assert_size(expected_bytes, vec![response], status);
        }
    }
}

#[test]
fn shard_above_that_of_max_block_bytes_is_an_offense() {
    for (extra_bytes, offense_count) in [(0, 0), (1, 1)] {
        let mut fixture = Fixture::start_voter();
        let (block, peer) = (fixture.build_first_block(PAYLOAD), fixture.peers[0]);
        let max_block_bytes = fixture.validators().parameters().max_block_bytes as usize;
        let shard_bytes = Coder::new(fixture.validators()).get_shard_size(max_block_bytes);
        let mut vote = fixture.build_vote_with_shard(peer, &block);
        vote.shard.as_mut().unwrap().data = vec![0; shard_bytes + extra_bytes].into();
        fixture.deliver_body(peer, Body::Vote(vote));
        assert_eq!(
            fixture.take_offenses(),
            vec![(peer, Offense::MalformedMessage); offense_count]
        );
    }
}

/// Equivocating leaders can give each voter another block, so that no shard is ever decoded.
#[test]
fn shards_of_failed_terms_do_not_displace_a_proposal_of_their_sender() {
    let mut config = TestConfig {
        validator_count: 7,
        ..TestConfig::default()
    };
    config.parameters.block_interval_ms = 50;
    config.parameters.max_block_bytes = 256 << 10;
    let mut fixture = Fixture::start_with_config(&config, 0);
    let sender = fixture.get_leader(5);
    for term in 1..5 {
        for block in fixture.build_chain(&fixture.genesis, term, 16) {
            let vote = fixture.build_vote_with_shard(sender, &block);
            fixture.deliver_body(sender, Body::Vote(vote));
        }
        fixture.deliver_quorum(build_nullify_vote(term));
    }
    let block = fixture.build_block(&fixture.genesis, 5, PAYLOAD);
    fixture.deliver_proposal(&block);
    assert!(fixture.own_votes.contains(&block.get_notarize_vote()));
}
