//! Limits on payloads (L6), on responses (C4) and on retained memory (C6).

use std::time::Duration;

use saltmarsh_consensus::{Body, MAX_UNFINALIZED_DEPTH, Shard};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{Bitmap, Digest, ValidatorIndex, Vote, VoteKind};

use crate::fixture::{Fixture, LONG_DELAY, PAYLOAD, build_nullify_vote, build_status};

#[test]
fn large_block_is_charged_more_in_a_larger_validator_set() {
    for (validator_count, expected_count) in [(4, 3), (19, 2)] {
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
        let mut responses = fixture.take_unicasts();
        responses
            .retain(|(_, body)| matches!(body, Body::Shards { shards, .. } if !shards.is_empty()));
        assert_eq!(responses.len(), expected_count);
    }
}

#[test]
fn missing_vote_count_ignores_duplicates_and_certified_tallies() {
    let mut fixture = Fixture::start_leader(7, 0);
    // Up to f votes may be faulty, so they are not counted one by one.
    assert_eq!(fixture.consensus.count_missing_votes(), 3);
    fixture.deliver_vote(fixture.peers[0], build_nullify_vote(5));
    for (peer_index, expected_count) in [(0, 3), (1, 3), (1, 3), (2, 2), (3, 1), (4, 3)] {
        fixture.deliver_vote(fixture.peers[peer_index], build_nullify_vote(2));
        assert_eq!(fixture.consensus.count_missing_votes(), expected_count);
    }
    assert!(fixture.has_certificate(build_nullify_vote(2)));
}

fn finalize_current_view(fixture: &mut Fixture) {
    let votes = fixture.own_votes.clone();
    if let Some(&vote) = votes
        .iter()
        .find(|vote| vote.view == fixture.consensus.view())
    {
        fixture.deliver_quorum(vote);
        fixture.deliver_quorum(Vote {
            kind: VoteKind::Finalize,
            ..vote
        });
    }
}

/// Returns a leader that has proposed and finalized full blocks for 900 ms.
fn start_busy_leader() -> Fixture {
    let mut fixture = Fixture::start_leader(4, 2);
    fixture.application.payload = vec![1; 4 << 20].into();
    fixture.finalize_first_term();
    fixture.application.is_full = true;
    fixture.advance_time(Duration::ZERO);
    for _ in 0..30 {
        finalize_current_view(&mut fixture);
        fixture.advance_time(Duration::from_millis(30));
    }
    fixture
}

#[test]
fn only_a_large_backlog_below_the_budget_is_proposed_after_a_twelfth_of_the_timeout() {
    for (backlog_bytes, expected_counts) in [(500 << 10, 2..=2), (512 << 10, 8..=16)] {
        let mut fixture = start_busy_leader();
        fixture.application.payload = vec![1; backlog_bytes].into();
        fixture.application.is_full = false;
        // The first period lets the earlier blocks complete, and `max_payload_bytes_per_s` refill.
        // No relay wakes this leader, so it notices the backlog up to one interval of 400 ms late.
        for (period_bytes, step_count) in [(0, 100), (backlog_bytes, 80)] {
            fixture.application.backlog_bytes = period_bytes;
            fixture.application.build_requests.clear();
            for _ in 0..step_count {
                finalize_current_view(&mut fixture);
                fixture.advance_time(Duration::from_millis(10));
            }
        }
        let block_count = fixture.application.build_requests.len();
        assert!(
            expected_counts.contains(&block_count),
            "{block_count} blocks in 800 ms with a backlog of {backlog_bytes} bytes"
        );
    }
}

#[test]
fn leader_budget_starts_at_40_kib_and_grows_while_full_blocks_complete_quickly() {
    let fixture = start_busy_leader();
    let budgets: Vec<_> = fixture
        .application
        .build_requests
        .iter()
        .map(|request| request.max_payload_bytes)
        .collect();
    assert_eq!(budgets[..2], [40 << 10, 80 << 10]);
    assert!(
        budgets.iter().any(|&budget| budget > 512 << 10),
        "{budgets:?}"
    );
    let mut recent_bytes = 0;
    for &budget in &budgets {
        assert!(budget <= (4 * recent_bytes).max(256 << 10), "{budgets:?}");
        recent_bytes = budget.max(recent_bytes / 2);
    }
    assert_eq!(fixture.list_failure_causes(), []);
}

#[test]
fn leader_raises_its_budget_until_a_larger_batch_fits() {
    let mut fixture = Fixture::start_leader(4, 2);
    fixture.application.payload = vec![1; 150_000].into();
    fixture.application.is_single_batch = true;
    fixture.application.is_full = true;
    fixture.finalize_first_term();
    let requests = &fixture.application.build_requests[..3];
    let budgets = Vec::from_iter(requests.iter().map(|request| request.max_payload_bytes));
    assert_eq!(budgets, [40 << 10, 80 << 10, 160 << 10]);
    assert_eq!(
        fixture.take_proposal().unwrap().header.payload_size,
        150_000
    );
}

#[test]
fn voter_defers_a_block_above_its_window_unless_it_ends_the_epoch_or_t_is_raised() {
    const WINDOW_BYTES: usize = 512 << 10;
    for (payload_size, is_boundary, term, expected) in [
        (WINDOW_BYTES, false, 1, true),
        (WINDOW_BYTES + 1, false, 1, false),
        (WINDOW_BYTES + 1, true, 1, true),
        (WINDOW_BYTES + 1, false, 13, true),
    ] {
        let mut fixture = Fixture::start_leader(16, 0);
        (1..term).for_each(|term| fixture.deliver_quorum(build_nullify_vote(term)));
        let mut block = fixture.build_block(&fixture.genesis, term, &vec![1; payload_size]);
        if is_boundary {
            block.header.next_validator_set = Digest([1; 32]);
        }
        fixture.deliver_proposal(&block);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn voter_with_the_initial_window_admits_the_size_that_a_quorum_has_notarized() {
    const NOTARIZED_BYTES: usize = 600 << 10;
    for (payload_size, expected) in [(NOTARIZED_BYTES, true), (NOTARIZED_BYTES + 1, false)] {
        let mut fixture = Fixture::start_leader(16, 0);
        let payload = vec![1; NOTARIZED_BYTES];
        let parent = fixture.build_block_with_state(&fixture.genesis, 1, &payload, |_| {});
        fixture.deliver_final_block(&parent);
        let block = fixture.build_block(&parent.header, 1, &vec![1; payload_size]);
        fixture.deliver_proposal(&block);
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn voter_defers_a_block_until_the_payload_rate_admits_it() {
    let mut config = TestConfig::default();
    config.parameters.max_payload_bytes_per_s = 160_000;
    config.parameters.max_block_bytes = 200_000;
    let mut fixture = Fixture::start_with_config(&config, 0);
    let mut parent = fixture.genesis.clone();
    for _ in 0..3 {
        let block = fixture.build_block_with_state(&parent, 1, &[1; 160_000], |_| {});
        fixture.deliver_final_block(&block);
        parent = block.header;
    }
    let block = fixture.build_block(&parent, 1, PAYLOAD);
    fixture.deliver_proposal(&block);
    // 3 s of payload, less one interval, the 1,250 ms of the largest block, and T.
    for (delay_ms, expected) in [(749, false), (1, true)] {
        fixture.advance_time(Duration::from_millis(delay_ms));
        assert_eq!(
            fixture.own_votes.contains(&block.get_notarize_vote()),
            expected
        );
    }
}

#[test]
fn leader_builds_empty_blocks_before_it_reaches_the_unfinalized_depth() {
    let mut fixture = Fixture::start_leader(4, 2);
    let chain = fixture.build_chain(&fixture.genesis, 1, MAX_UNFINALIZED_DEPTH as usize - 1);
    chain
        .iter()
        .for_each(|block| fixture.deliver_notarized_block(block));
    fixture.deliver_notarized_block(&fixture.build_block(
        &chain.last().unwrap().header,
        1,
        PAYLOAD,
    ));
    assert_eq!(fixture.take_proposal().unwrap().header.payload_size, 0);
}

/// Each response holds k copies of one new shard, so the responses are k times the shards' size.
#[test]
fn responses_with_a_repeated_shard_are_not_retained() {
    let mut fixture = Fixture::start_leader(31, 0);
    let block = fixture.build_first_block(&[1; 100_000]);
    fixture.peer_status = build_status(2);
    fixture.deliver_quorum(block.get_notarize_vote());
    fixture.advance_time(LONG_DELAY);
    for index in 0..11 {
        assert_eq!(fixture.application.validation_count, 0);
        let response = Body::Shards {
            header: Box::new(block.header.clone()),
            shards: vec![block.dispersal.get_shard(ValidatorIndex(index)).unwrap(); 11],
        };
        assert!(!fixture.retains_buffer_of(fixture.peers[usize::from(index)], response));
    }
    assert_eq!(fixture.application.validation_count, 1);
}

/// The quota charges each stored part for its own size only.
#[test]
fn parts_of_a_proposal_do_not_retain_the_senders_shard() {
    for (size_bytes, is_oversized) in [(2 << 20, false), (6 << 20, true)] {
        let mut fixture = Fixture::start_voter();
        let block = fixture.build_block(&fixture.genesis, 2, PAYLOAD);
        let mut proposal = fixture.build_proposal(&block);
        proposal.leader_vote.shard = Some(Shard {
            data: vec![0; size_bytes].into(),
            ..block.dispersal.get_shard(block.leader).unwrap()
        });
        assert!(!fixture.retains_buffer_of(block.leader, Body::Proposal(proposal)));
        assert_eq!(fixture.take_offenses().len(), usize::from(is_oversized));
    }
}

#[test]
fn requests_for_a_large_block_do_not_starve_those_for_a_certificate() {
    let mut fixture = Fixture::start_leader(13, 0);
    let block = fixture.build_first_block(&vec![1; 2 << 20]);
    fixture.deliver_notarized_block(&block);
    fixture.deliver_body(
        fixture.peers[0],
        Body::BlockRequest {
            digest: block.header.compute_digest(),
            held_shards: Bitmap::default(),
        },
    );
    fixture.take_unicasts();
    fixture.deliver_body(
        fixture.peers[1],
        Body::CertificateRequest {
            vote: block.get_notarize_vote(),
            held_signers: Bitmap::default(),
        },
    );
    assert!(matches!(
        fixture.take_unicasts()[..],
        [(_, Body::Signatures(_))]
    ));
}
