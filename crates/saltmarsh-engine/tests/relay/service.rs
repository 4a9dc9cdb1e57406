//! Which leaders get a verdict, and from how many validators.

use std::collections::VecDeque;
use std::slice::from_ref;
use std::time::Duration;

use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_engine::{BatchRequest, Pace, RelayMessage};
use saltmarsh_ledger::Source;
use saltmarsh_types::testing::{
    TestNetwork, approve_proposal, build_batch_id, build_key_rotation, build_transfer, derive_key,
};
use saltmarsh_types::{
    Batch, BatchContent, BatchId, BatchKey, MembershipProposal, Operation, ParticipantId,
};

use crate::network::{Network, get_id};

const PARTICIPANT: ParticipantId = ParticipantId(0);

#[test]
fn censor_is_suspected_at_its_first_omission_and_its_successor_at_its_first_block() {
    let mut network = Network::new(151);
    network.submit_batch(5, 0, 1);
    assert_eq!(network.propose_batches(500, &[]), 150);
    for node in &network.nodes {
        node.channel.lock().probable_successor = Some(get_id(1));
    }
    network.run_for(230);
    network.start_term(1);
    assert_eq!(network.propose_batches(50, &[]), 150);
}

#[test]
fn majority_observes_one_censored_batch_although_a_third_of_the_validators_are_muted() {
    for (transfer_count, block_count) in [(1, 3), (4000, 10)] {
        let mut network = Network::new(151);
        network.muted_nodes.extend((0..150).step_by(3));
        // With another batch held, the network is not idle.
        let other = network.submit_batch(5, 0, 1000);
        network.submit_batch(5, 1, transfer_count);
        let verdict_counts: Vec<_> = (0..block_count)
            .map(|_| network.propose_batches(400, from_ref(&other)))
            .collect();
        assert!(
            verdict_counts.iter().any(|&count| count >= 76),
            "{transfer_count}: {verdict_counts:?}"
        );
    }
}

/// Returns the time until a majority suspects a leader whose blocks `padder_count` participants fill.
fn measure_padded_censorship(interval_ms: u64, padder_count: u32, transfer_count: usize) -> u64 {
    let mut network = Network::new(151);
    network.submit_batch(5, 0, transfer_count);
    network.run_for(400);
    let block_count = (1..50).find(|_| {
        let padding: Vec<_> = (1..=padder_count)
            .map(|padder| network.sign_batch(padder, 4000 / padder_count as usize))
            .collect();
        network.propose_batches(interval_ms, &padding) >= 76
    });
    block_count.expect("the leader is suspected") * interval_ms
}

#[test]
fn full_blocks_gain_a_censor_only_the_fair_shares_of_their_participants() {
    assert_eq!(measure_padded_censorship(400, 1, 1), 800);
    assert!(measure_padded_censorship(50, 2, 1) <= 450);
    // Each of three participants may have 40 KB, which takes 75 ms at 1.6 MB/s.
    assert!(measure_padded_censorship(50, 2, 1000) <= 700);
}

#[test]
fn lag_is_tolerated_once_per_backlog_and_not_once_per_batch() {
    let mut network = Network::new(151);
    let backlog = [(); 8].map(|()| network.submit_batch(5, 0, 1));
    network.run_for(400);
    let verdict_counts = backlog.map(|batch| {
        let padding = network.sign_batch(1, 3999);
        network.propose_batches(250, &[batch, padding])
    });
    assert!(
        verdict_counts[2] > 0 && verdict_counts.iter().any(|&count| count >= 76),
        "{verdict_counts:?}"
    );
}

#[test]
fn leader_whose_queue_is_full_defers_a_forwarded_batch() {
    let mut network = Network::new(16);
    let flood = [(); 40].map(|()| network.sign_batch(0, 4000));
    network.nodes[0]
        .mempool
        .receive_batches(&flood, Source::Peer, network.now_ms);
    let key = network.submit_batch(5, 0, 1).key();
    network.run_for(60);
    let expected = RelayMessage::Requests(vec![BatchRequest {
        key,
        pace: Pace::Deferred,
    }]);
    assert!(
        network
            .sent
            .iter()
            .any(|sent| sent.recipient == 5 && sent.message == expected)
    );
}

fn serve_backlog_fairly(interval_ms: u64) {
    let mut network = Network::new(151);
    for node in 1..=100 {
        network.submit_batch(node, 0, 1000);
    }
    for _ in 0..40 {
        network.submit_batch(101, 1, 10);
        assert_eq!(
            network.propose_honestly(interval_ms),
            0,
            "a fair leader is suspected"
        );
    }
    assert!(
        network.nodes[0]
            .mempool
            .get_statistics()
            .eligible
            .transfer_count
            < 1000
    );
}

/// The shortest pipeline admits a block every 75 ms.
#[test]
fn leader_that_serves_a_backlog_fairly_is_not_suspected() {
    serve_backlog_fairly(75);
}

#[test]
fn leader_that_serves_a_backlog_fairly_every_100_ms_is_not_suspected() {
    serve_backlog_fairly(100);
}

#[test]
fn leader_does_not_escape_by_requests_reconnects_or_refused_connections() {
    for (connection_event, block_count) in [(None, 2), (Some(true), 3), (Some(false), 3)] {
        let mut network = Network::new(16);
        let batch = network.sign_batch(0, 1);
        network.hide_batch(&batch);
        let mut verdict_counts = (0..block_count).map(|_| {
            if let Some(is_connected) = connection_event {
                (1..16).for_each(|node| network.set_connected(node, 0, is_connected));
            }
            network.propose_batches(400, &[])
        });
        assert!(
            verdict_counts.any(|count| count == 14),
            "{connection_event:?}"
        );
    }
}

#[test]
fn leader_does_not_escape_by_a_stale_timestamp() {
    let mut network = Network::new(16);
    network.now_ms += 10_000;
    let batch = network.submit_batch(5, 0, 1);
    network.run_for(500);
    let block = network.build_block(0, &[batch]);
    assert_eq!(
        (block.payload.len(), network.publish_block(&block)),
        (0, 15)
    );
}

/// Clients derive IDs from block time, which is constant until the clocks reach it.
#[test]
fn leader_is_judged_while_block_time_is_ahead_of_the_clocks() {
    let mut network = Network::new(16);
    let block_time_ms = network.now_ms + 600_000;
    let block = network.build_block(block_time_ms, &[]);
    network.publish_block(&block);
    let skew_ms = network.keys.genesis.parameters().max_clock_skew_ms;
    for (sequence, lead_ms) in [(1, 0), (2, skew_ms)] {
        let id = build_batch_id(block_time_ms + lead_ms, sequence);
        let transfers = vec![build_transfer(0, 1, 1)];
        let batch = network.keys.sign_transfers(PARTICIPANT, id, transfers);
        let mempool = &network.nodes[5].mempool;
        mempool.submit_batch(&batch, network.now_ms).unwrap();
        assert_eq!(network.propose_batches(500, &[]), 15, "lead_ms {lead_ms}");
        network.start_term(0);
        assert_eq!(network.propose_honestly(500), 0, "lead_ms {lead_ms}");
        assert_eq!(network.count_holders(&batch), 0);
    }
}

#[test]
fn honest_leader_includes_a_key_of_which_it_held_a_larger_variant() {
    let mut network = Network::new(16);
    network.submit_batch(0, 1, 1);
    let key = network.submit_batch(0, 0, 4000).key();
    let small = network
        .keys
        .sign_transfers(key.participant, key.id, vec![build_transfer(0, 1, 1)]);
    network.hide_batch(&small);
    assert_eq!(network.propose_honestly(600), 0);
    assert_eq!(network.count_holders(&small), 0);
}

/// Finalizes the batch that makes `new_key` the key of `signer`, and hides a batch with that key from the leader.
#[track_caller]
fn assert_no_verdict_after_key_change(
    signer: ParticipantId,
    build_change: impl FnOnce(&TestNetwork, BatchId, &SecretKey) -> Batch,
) {
    let mut network = Network::new(16);
    let new_key = derive_key(Scheme::falcon512(), "rotated");
    let id = network.allocate_id();
    network.propose_batches(400, &[build_change(&network.keys, id, &new_key)]);
    let content = if signer == PARTICIPANT.get_offline_signer() {
        BatchContent::Operation(Box::new(Operation::SuspendParticipant {
            participant: PARTICIPANT,
        }))
    } else {
        BatchContent::Transfers(vec![build_transfer(0, 1, 1)])
    };
    let [late_batch, _omitted_batch] = [(); 2].map(|()| {
        let key = BatchKey {
            id: network.allocate_id(),
            participant: signer,
        };
        let network_id = network.keys.genesis.network_id();
        let batch = Batch::sign(network_id, key, &content, &new_key).unwrap();
        network.hide_batch(&batch);
        batch
    });
    network.finality_delay_ms = 100;
    assert_eq!(network.propose_batches(3800, &[late_batch]), 0);
    assert_eq!(network.propose_batches(1000, &[]), 14);
}

#[test]
fn participant_cannot_frame_a_leader_by_rotating_its_key() {
    assert_no_verdict_after_key_change(PARTICIPANT, |keys, id, new_key| {
        let operation =
            Operation::build_key_rotation(keys.genesis.network_id(), PARTICIPANT, new_key);
        keys.sign_operation(PARTICIPANT, id, operation)
    });
}

/// A client can submit a new participant's first batch before the leader has finalized the registration.
#[test]
fn new_participant_causes_no_verdict() {
    let participant = ParticipantId(4);
    assert_no_verdict_after_key_change(participant, |keys, id, new_key| {
        let operation = Operation::RegisterParticipant {
            participant,
            name: "new".into(),
            public_key: new_key.public_key().clone(),
        };
        keys.sign_operation(ParticipantId::AUTHORITY, id, operation)
    });
}

#[test]
fn new_offline_key_causes_no_verdict() {
    assert_no_verdict_after_key_change(PARTICIPANT.get_offline_signer(), |keys, id, new_key| {
        let operation = Operation::SetOfflineKey {
            participant: PARTICIPANT,
            public_key: new_key.public_key().clone(),
        };
        keys.sign_operation(PARTICIPANT, id, operation)
    });
}

#[test]
fn new_authority_causes_no_verdict() {
    assert_no_verdict_after_key_change(ParticipantId::AUTHORITY, |keys, id, new_key| {
        let operation = Operation::SetAuthority(new_key.public_key().clone().into());
        keys.sign_operation(ParticipantId::AUTHORITY, id, operation)
    });
    assert_no_verdict_after_key_change(ParticipantId::AUTHORITY, |keys, id, new_key| {
        let proposal = MembershipProposal {
            authority: Some(new_key.public_key().clone().into()),
            ..MembershipProposal::new(keys.validators())
        };
        let change = approve_proposal(keys.validators(), proposal);
        change.build_batch(id).unwrap()
    });
}

/// An update can wait for its epoch for half of `batch_ttl_ms`.
#[test]
fn governance_batch_has_no_latency_budget() {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    let change = build_key_rotation(network.keys.validators(), get_id(15), 1);
    let batch = change.build_batch(network.allocate_id()).unwrap();
    network.hide_batch(&batch);
    network.finality_delay_ms = 100;
    assert_eq!(network.propose_batches(3000, &[batch]), 0);
}

fn assert_verdicts_on_omission(timeout_ms: u64, delay_ms: u64, verdict_count: usize) {
    let mut network = Network::new(16);
    network.nodes[5].channel.lock().timeout = Duration::from_millis(timeout_ms);
    network.muted_nodes.insert(5);
    network.submit_batch(5, 0, 1);
    assert_eq!(
        network.propose_batches(delay_ms, &[]),
        verdict_count,
        "wrong number of verdicts"
    );
}

#[test]
fn tolerance_grows_while_the_timeout_is_raised() {
    for (timeout_ms, delay_ms, verdict_count) in [
        (600, 300, 1),
        (1200, 300, 0),
        (1200, 1100, 0),
        (1200, 1300, 1),
    ] {
        assert_verdicts_on_omission(timeout_ms, delay_ms, verdict_count);
    }
}

/// Expected failure: twice the timeout gives a censor five times the tolerance.
#[test]
#[should_panic(expected = "wrong number of verdicts")]
fn tolerance_is_proportional_to_the_current_timeout() {
    assert_verdicts_on_omission(1200, 500, 1);
}

#[test]
fn time_under_a_raised_timeout_does_not_count_fully_after_it_falls() {
    let mut network = Network::new(16);
    network.nodes[5].channel.lock().timeout = Duration::from_secs(4);
    network.muted_nodes.insert(5);
    network.submit_batch(5, 0, 1);
    network.run_for(2000);
    network.nodes[5].channel.lock().timeout = Duration::from_millis(600);
    assert_eq!(network.propose_batches(100, &[]), 0);
    assert_eq!(network.propose_batches(100, &[]), 1);
}

#[test]
fn tolerance_grows_after_a_late_step_of_the_batch_thread() {
    let mut network = Network::new(16);
    network.muted_nodes.insert(5);
    network.submit_batch(5, 0, 1);
    network.run_for(10);
    network.now_ms += 400;
    assert_eq!(network.propose_batches(400, &[]), 0);
    assert_eq!(network.propose_batches(1500, &[]), 1);
}

fn assert_no_queueing_time(block_count: usize, padders: [u32; 3]) {
    let mut network = Network::new(16);
    let batch = network.submit_batch(5, 0, 1000);
    for _ in 0..block_count {
        let padding = padders.map(|padder| network.sign_batch(padder, 1000));
        network.propose_batches(300, &padding);
    }
    network.finality_delay_ms = 50;
    assert_eq!(
        network.propose_batches(100, &[batch]),
        15,
        "wrong number of verdicts"
    );
    assert_eq!(network.propose_honestly(10_000), 15);
}

#[test]
fn leader_that_withholds_a_batch_gets_no_queueing_time_for_it() {
    assert_no_queueing_time(6, [0, 1, 2]);
}

/// Expected failure: not every validator suspects this leader.
#[test]
#[should_panic(expected = "wrong number of verdicts")]
fn leader_that_withholds_a_batch_for_five_blocks_gets_no_queueing_time_for_it() {
    assert_no_queueing_time(5, [1, 2, 3]);
}

fn assert_verdicts_on_latency(inclusion_ms: u64, finality_ms: u64, verdict_count: usize) {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    network.submit_batch(5, 0, 1);
    network.finality_delay_ms = finality_ms;
    assert_eq!(
        network.propose_honestly(inclusion_ms),
        verdict_count,
        "wrong number of verdicts"
    );
    assert_eq!(network.propose_honestly(10_000), verdict_count);
    network.start_term(0);
    assert_eq!(network.propose_honestly(400), 0);
}

#[test]
fn inclusion_and_finality_share_one_budget_whose_excess_counts_for_the_whole_term() {
    for (inclusion_ms, finality_ms, verdict_count) in
        [(400, 700, 0), (800, 300, 0), (800, 700, 11), (850, 700, 15)]
    {
        assert_verdicts_on_latency(inclusion_ms, finality_ms, verdict_count);
    }
}

/// Expected failure: a witness's budget starts when its copy arrives, so the last four are within it.
#[test]
#[should_panic(expected = "wrong number of verdicts")]
fn every_validator_suspects_a_leader_that_finalizes_a_batch_after_1500_ms() {
    assert_verdicts_on_latency(800, 700, 15);
}

#[test]
fn rare_slight_lateness_does_not_accumulate() {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    network.finality_delay_ms = 600;
    // Every 2 s, a batch is 180 ms late at node 5, and 90 ms late at the others.
    for _ in 0..30 {
        network.run_for(600);
        network.submit_batch(5, 0, 1);
        assert_eq!(network.propose_honestly(800), 0);
    }
}

#[test]
fn frequent_slight_lateness_accumulates() {
    let mut network = Network::new(16);
    network.propose_honestly(400);
    network.finality_delay_ms = 420;
    // Each batch is final after three blocks of 470 ms. Its budget starts with its offer, so it is about 130 ms late.
    let mut batches = VecDeque::new();
    for _ in 0..16 {
        let batch = network.sign_batch(0, 1);
        network.hide_batch(&batch);
        batches.push_back(batch);
        let oldest = (batches.len() == 3).then(|| batches.pop_front()).flatten();
        network.propose_batches(50, oldest.as_slice());
    }
    // Only the verdict on lateness repeats after a block that omits nothing.
    network.propose_batches(50, batches.make_contiguous());
    assert_eq!(network.propose_honestly(10_000), 14);
}

/// Returns whether a leader that serves 1.1 MB/s is suspected within 3.6 s, while the messages of `delayed_count`
/// validators other than it take 60 ms longer.
fn is_slow_leader_suspected(delayed_count: usize) -> bool {
    let mut network = Network::new(151);
    network.propose_honestly(400);
    network.delayed_nodes.extend(1..=delayed_count);
    for node in 1..=100 {
        network.submit_batch(node, 0, 1000);
    }
    (0..24).any(|_| network.propose_honestly(150) >= 76)
}

#[test]
fn leader_below_the_service_rate_is_suspected() {
    assert!(is_slow_leader_suspected(0));
}

#[test]
fn only_the_queues_of_most_validators_excuse_a_slow_leader() {
    assert!(is_slow_leader_suspected(30));
    assert!(!is_slow_leader_suspected(150));
}

/// Each block takes more of the participant's batches than a sample has, and two more blocks' worth wait.
#[test]
fn leader_that_fills_its_blocks_with_a_backlog_of_single_transfers_gets_no_verdict() {
    let mut network = Network::new(16);
    network.finality_delay_ms = 300;
    for index in 0..30 {
        let pending_count = network.nodes[5].mempool.get_statistics().batch_count;
        for _ in pending_count..(300 + 50 * index).min(1000) {
            network.submit_batch(5, 0, 1);
        }
        assert_eq!(network.propose_honestly(200), 0, "block {index}");
    }
}
