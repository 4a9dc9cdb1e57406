//! An epoch of protocol version 1 (E3).

use std::time::Duration;

use saltmarsh_consensus::{Body, Record};
use saltmarsh_types::codec::write_bytes;
use saltmarsh_types::{Decode, Encode, Epoch, HEADER_BYTES, SignedVote, View, Vote};

use crate::fixture::{Fixture, LONG_DELAY, PAYLOAD};

/// Returns the record of a vote without a shard, in the layout of release 0.1.0.
fn encode_vote_record(kind_code: u8, signed: &SignedVote) -> Vec<u8> {
    let digest: &[u8] = if kind_code == 1 {
        &[]
    } else {
        &signed.vote.digest.0
    };
    let mut bytes = [
        &[0],
        &0_u64.to_be_bytes()[..],
        &[kind_code],
        &signed.vote.view.0.to_be_bytes(),
        digest,
        &signed.signer.0.to_be_bytes(),
    ]
    .concat();
    write_bytes(&mut bytes, &signed.signature);
    bytes.push(0);
    bytes
}

#[test]
fn leader_of_the_next_view_waits_for_the_interval_and_sends_its_own_shard() {
    let mut fixture = Fixture::start_version_1(2);
    fixture.deliver_final_block(&fixture.build_first_block(PAYLOAD));
    fixture.advance_time(Duration::from_millis(399));
    assert_eq!(fixture.take_proposal(), None);
    fixture.advance_time(Duration::from_millis(1));
    let proposal = fixture.take_proposal().unwrap();
    assert_eq!(
        (proposal.header.view, proposal.header.to_bytes().len()),
        (View(2), HEADER_BYTES)
    );
    assert!(proposal.header.leader_state.is_empty());
    let shard = proposal.leader_vote.shard.unwrap();
    assert_eq!(shard.data.len(), 2 * PAYLOAD.len().div_ceil(2 * 3));
    fixture.deliver_quorum(proposal.leader_vote.signed.vote);
    fixture.advance_time(LONG_DELAY);
    assert_eq!(fixture.application.build_requests.len(), 1);
}

#[test]
fn voter_needs_a_quorum_of_shards_and_casts_no_optimistic_vote() {
    let mut fixture = Fixture::start_version_1(0);
    let parent = fixture.build_first_block(PAYLOAD);
    let child = fixture.build_block(&parent.header, 2, PAYLOAD);
    fixture.deliver_proposal(&parent);
    fixture.deliver_proposal(&child);
    for voter in fixture.list_voters(1) {
        assert_eq!(fixture.own_votes, [parent.get_notarize_vote()]);
        fixture.deliver_body(
            voter,
            Body::Vote(fixture.build_vote_with_shard(voter, &parent)),
        );
    }
    assert_eq!(
        fixture.own_votes[1..],
        [parent.get_finalize_vote(), child.get_notarize_vote()]
    );
}

#[test]
fn failed_view_changes_neither_the_rotation_nor_the_votes_of_the_next_view() {
    let mut fixture = Fixture::start_version_1(0);
    let parent = fixture.build_first_block(PAYLOAD);
    fixture.deliver_final_block(&parent);
    for view in 2..10 {
        assert_eq!(fixture.consensus.view(), View(view));
        assert_eq!(
            fixture.consensus.get_leadership().leader,
            Some(fixture.get_leader(view))
        );
        fixture.deliver_quorum(Vote::nullify(Epoch(0), View(view)));
    }
    let block = fixture.build_block(&parent.header, 10, PAYLOAD);
    fixture.deliver_notarized_block(&block);
    assert!(fixture.own_votes.contains(&block.get_finalize_vote()));
}

#[test]
fn votes_that_release_0_1_0_journaled_keep_their_meaning() {
    for kind_code in 0..3 {
        let mut fixture = Fixture::start_version_1(0);
        let parent = fixture.build_first_block(b"");
        let [voted, other] =
            [b"1", b"2"].map(|payload| fixture.build_block(&parent.header, 2, payload));
        let nullify_vote = Vote::nullify(Epoch(0), View(2));
        let (vote, conflicting_vote) = [
            (voted.get_notarize_vote(), other.get_notarize_vote()),
            (nullify_vote, other.get_finalize_vote()),
            (other.get_finalize_vote(), nullify_vote),
        ][usize::from(kind_code)];
        let signed = fixture.build_vote(fixture.config.own_index, vote).signed;
        fixture
            .wal
            .push(Record::from_bytes(encode_vote_record(kind_code, &signed)).unwrap());
        fixture.restart_and_recover();
        assert_eq!(fixture.consensus.view(), View(2));
        fixture.deliver_notarized_block(&parent);
        fixture.deliver_proposal(&other);
        if conflicting_vote == nullify_vote {
            fixture.advance_time(LONG_DELAY);
            fixture.support_suspicion();
        }
        fixture.deliver_notarize_votes(&other);
        assert_eq!(fixture.consensus.view(), View(3));
        assert!(
            !fixture
                .own_votes
                .iter()
                .any(|own| [vote, conflicting_vote].contains(own))
        );
    }
}
