//! Pacing, timeouts and timestamps at the default parameters (L2 to L5).

use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::{Body, FailureCause, LeaderState, Message, Status};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Digest, Epoch, Header, MAX_TRANSFERS, Vote};

use crate::fixture::{Fixture, LONG_DELAY, PAYLOAD, build_nullify_vote, build_status, get_view};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns the leader of term 2, which has just entered it.
fn start_leader(block_interval_ms: u64, payload: &'static [u8]) -> Fixture {
    let mut config = TestConfig::default();
    config.parameters.block_interval_ms = block_interval_ms;
    let mut fixture = Fixture::start_with_config(&config, 2);
    fixture.application.payload = Bytes::from_static(payload);
    fixture.finalize_first_term();
    fixture
}

/// Finalizes each proposal at once until the term ends. Returns the times of the proposals in ms.
fn list_proposal_times(fixture: &mut Fixture) -> Vec<u64> {
    let mut headers: Vec<Header> = Vec::new();
    while !headers
        .last()
        .is_some_and(|header| LeaderState::from_header(header).unwrap().is_last)
    {
        headers.extend(fixture.finalize_own_proposal());
        assert_eq!(fixture.list_failure_causes(), []);
        fixture.advance_time(MILLISECOND);
    }
    headers
        .iter()
        .map(|header| header.timestamp_ms - fixture.genesis.timestamp_ms)
        .collect()
}

#[test]
fn leader_proposes_at_once_then_at_the_interval_and_marks_the_last_block() {
    for (block_interval_ms, payload, expected_step_ms) in [
        (400, PAYLOAD, 400),
        (100, PAYLOAD, 100),
        (100, b"", 400),
        (1000, b"", 1000),
    ] {
        let times = list_proposal_times(&mut start_leader(block_interval_ms, payload));
        assert_eq!(times, Vec::from_iter((0..=4000).step_by(expected_step_ms)));
    }
}

#[test]
fn idle_leader_proposes_a_new_batch_at_once_and_does_not_poll_continuously() {
    for block_interval_ms in [100, 0] {
        let mut fixture = start_leader(block_interval_ms, b"");
        fixture.finalize_own_proposal().unwrap();
        fixture.advance_time(250 * MILLISECOND);
        assert_eq!(fixture.take_proposal(), None);
        fixture.application.payload = Bytes::from_static(PAYLOAD);
        fixture.run_step();
        assert_eq!(fixture.take_proposal().unwrap().header.view, get_view(2, 1));
    }
}

#[test]
fn proposal_times_out_a_quarter_of_t_after_it_was_due() {
    for (receipt_count, interval_ms) in [(1, 400), (MAX_TRANSFERS as u32, 400)] {
        let (mut fixture, mut chain) = Fixture::start_in_second_term(4, 1);
        chain[0].header.receipt_count = receipt_count;
        fixture.advance_time(70 * MILLISECOND);
        fixture.deliver_final_block(&chain[0]);
        fixture.assert_nullified_after((interval_ms + 150) * MILLISECOND, get_view(2, 1));
        assert_eq!(
            fixture.list_failure_causes(),
            [FailureCause::ProposalTimeout]
        );
    }
}

#[test]
fn view_must_be_final_within_five_quarters_of_t_whatever_its_payload() {
    for payload_size in [0, 400 << 10, 2 << 20] {
        let mut fixture = Fixture::start_voter();
        fixture.advance_time(100 * MILLISECOND);
        fixture.deliver_proposal(&fixture.build_first_block(&vec![1; payload_size]));
        // A vote for another block rules out a wait for slow voters (L7).
        let vote = Vote::notarize(Epoch(0), get_view(1, 0), Digest::ZERO);
        fixture.deliver_vote(fixture.list_voters(1)[0], vote);
        fixture.assert_nullified_after(750 * MILLISECOND, get_view(1, 0));
        assert_eq!(
            fixture.list_failure_causes(),
            [FailureCause::FinalizationTimeout]
        );
    }
}

#[test]
fn further_notarized_views_do_not_extend_the_finalization_timeout() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 2);
    fixture.deliver_notarized_block(&chain[0]);
    fixture.advance_time(400 * MILLISECOND);
    fixture.deliver_notarized_block(&chain[1]);
    // A nullify vote rules out a wait for slow voters (L7).
    let vote = Vote::nullify(Epoch(0), get_view(2, 2));
    fixture.deliver_vote(fixture.list_voters(2)[0], vote);
    fixture.assert_nullified_after(350 * MILLISECOND, get_view(2, 2));
}

#[test]
fn punctual_leader_cannot_keep_its_term() {
    let (mut fixture, chain) = Fixture::start_in_second_term(4, 14);
    for block in &chain {
        fixture.advance_time(400 * MILLISECOND * u32::from(block.header.view > get_view(2, 0)));
        fixture.deliver_final_block(block);
    }
    // 4,000 ms, 2T and one interval after the term began.
    fixture.assert_nullified_after((5600 - 13 * 400) * MILLISECOND, get_view(2, 14));
    assert_eq!(fixture.list_failure_causes(), [FailureCause::TermTimeout]);
}

#[test]
fn partition_costs_one_term_and_no_backoff() {
    let (mut fixture, _) = Fixture::start_in_second_term(4, 0);
    fixture.advance_time(10 * LONG_DELAY);
    fixture.deliver_quorum(build_nullify_vote(2));
    assert_eq!(
        fixture.list_failure_causes(),
        [FailureCause::ProposalTimeout]
    );
    assert_eq!(
        fixture.consensus.get_timeouts().view_timeout,
        600 * MILLISECOND
    );
}

#[test]
fn leader_lowers_its_timestamp_to_what_a_quorum_of_clocks_accepts() {
    for (peer_offsets_s, expected_offset_s) in
        [([0, 0, 0], 5), ([0, 20, 900], 25), ([0, 60, 60], 60)]
    {
        let mut fixture = Fixture::start_leader(4, 1);
        fixture.are_peers_responsive = false;
        let genesis_s = (fixture.genesis.timestamp_ms / 1000) as u32;
        fixture.now.monotonic += 400 * MILLISECOND;
        fixture.now.unix_ms += 60_000;
        for (&peer, offset_s) in fixture.peers.iter().zip(peer_offsets_s) {
            let status = Status {
                unix_s: genesis_s + offset_s,
                ..build_status(1)
            };
            fixture.consensus.handle_message(
                fixture.now,
                peer,
                Message {
                    status,
                    body: Body::Status,
                },
            );
        }
        fixture.run_step();
        let timestamp_ms = fixture.take_proposal().unwrap().header.timestamp_ms;
        assert_eq!(
            timestamp_ms - fixture.genesis.timestamp_ms,
            expected_offset_s * 1000
        );
    }
}

#[test]
fn voter_paces_small_blocks_to_the_interval_but_not_half_full_ones() {
    // A burst of W + 1 blocks, T, the overdraft, and one per 300 ms.
    for (receipt_count, expected_count) in [(1, 6 + 2 + 1 + 10), (2000, 60)] {
        let mut fixture = Fixture::start_voter();
        let mut parent = fixture.finalize_first_term();
        let mut block_count = 0;
        let mut pending = None;
        for _ in 0..=300 {
            while block_count < 60 {
                let block = pending.take().unwrap_or_else(|| {
                    let mut block = fixture.build_chain(&parent, 2, 1).remove(0);
                    block.header.receipt_count = receipt_count;
                    fixture.deliver_proposal(&block);
                    block
                });
                if !fixture.own_votes.contains(&block.get_notarize_vote()) {
                    pending = Some(block);
                    break;
                }
                fixture.deliver_final_block(&block);
                (parent, block_count) = (block.header, block_count + 1);
            }
            fixture.advance_time(10 * MILLISECOND);
        }
        assert_eq!(block_count, expected_count);
    }
}
