//! How batches reach leaders, and how many copies that takes.

use saltmarsh_engine::RelayMessage;
use saltmarsh_ledger::Admission;
use saltmarsh_types::{ParticipantId, ValidatorIndex};

use crate::network::{DELAY_MS, Network};

#[test]
fn leader_and_twelve_witnesses_get_each_batch_and_everyone_gets_a_single_one() {
    let mut network = Network::new(151);
    let single = network.submit_batch(5, 0, 1);
    network.run_for(110 + DELAY_MS);
    assert_eq!(network.count_holders(&single), 151);
    assert_eq!(
        network.nodes[9]
            .mempool
            .submit_batch(&single, network.now_ms),
        Ok(Admission::AlreadyPending)
    );
    let other = network.submit_batch(5, 0, 400);
    network.run_for(10 + DELAY_MS);
    assert_eq!(network.nodes[0].mempool.get_statistics().batch_count, 2);
    assert_eq!(network.count_holders(&other), 14);
    // A late block causes no further copies.
    assert_eq!(network.propose_honestly(5000), 0);
    assert_eq!(network.list_recipients(&other).len(), 13);
    assert_eq!(network.list_recipients(&single).len(), 150);
}

#[test]
fn only_peers_that_do_not_suspect_the_leader_are_witnesses() {
    let mut network = Network::new(151);
    network.nodes[5].channel.lock().suspecting_peers = (1..=75).map(ValidatorIndex).collect();
    let [batch, _] = [(); 2].map(|()| network.submit_batch(5, 0, 1));
    network.run_for(100);
    let recipients = network.list_recipients(&batch);
    assert_eq!(recipients.iter().filter(|&&node| node > 75).count(), 12);
}

#[test]
fn verdicts_within_the_latency_budget_cause_one_broadcast_in_eight_timeouts() {
    let mut network = Network::new(151);
    let mut copy_counts = Vec::new();
    for _ in 0..7 {
        let batches = [(); 3].map(|()| network.submit_batch(5, 0, 1));
        assert!(network.propose_batches(400, &[]) > 0);
        network.propose_honestly(200);
        copy_counts.extend(batches.map(|batch| network.list_recipients(&batch).len()));
    }
    copy_counts.retain(|&count| count != 13);
    assert_eq!(copy_counts, [13 + 149; 3]);
}

#[test]
fn batches_bypass_a_failed_link_to_the_leader_without_a_verdict() {
    for validator_count in [4, 16] {
        let mut network = Network::new(validator_count);
        network.set_connected(1, 0, false);
        for _ in 0..validator_count {
            let batch = network.submit_batch(1, 0, 1);
            assert_eq!(network.propose_honestly(500), 0);
            assert_eq!(network.count_holders(&batch), 0);
        }
    }
}

#[test]
fn lost_batch_is_sent_again_after_a_reconnect_and_to_each_new_leader() {
    let mut network = Network::new(16);
    network.muted_nodes.insert(5);
    let batch = network.submit_batch(5, 0, 1);
    network.run_for(100);
    network.muted_nodes.clear();
    network.set_connected(5, 0, true);
    network.run_for(300);
    assert_eq!(network.list_recipients(&batch), [0]);
    network.start_term(1);
    network.run_for(200);
    assert!(network.nodes[1].mempool.is_pending(&batch.key()));
}

#[test]
fn new_leader_gets_few_copies_of_a_backlog_from_its_witnesses() {
    let mut network = Network::new(151);
    let batches = Vec::from_iter((0..300).map(|index| network.submit_batch(2 + index % 100, 0, 1)));
    network.run_for(1000);
    network.sent.clear();
    network.start_term(1);
    network.run_for(1000);
    assert_eq!(network.nodes[1].mempool.get_statistics().batch_count, 300);
    let copy_count: usize = batches
        .iter()
        .map(|batch| network.count_copies(batch, 1))
        .sum();
    assert!(copy_count <= 300 + 150, "{copy_count}");
}

#[test]
fn hidden_large_batch_reaches_the_leader_without_saturating_its_link() {
    let mut network = Network::new(151);
    let batch = network.sign_batch(0, 4000);
    network.hide_batch(&batch);
    assert_eq!(network.propose_honestly(2000), 0);
    assert_eq!(network.count_holders(&batch), 0);
    // The leader's burst of grants is 750 KB.
    let size_bytes = network.count_copies(&batch, 0) * batch.encoding().len();
    assert!(size_bytes < 1_000_000, "{size_bytes}");
}

#[test]
fn backlog_is_forwarded_within_a_window_and_a_small_participant_bypasses_it() {
    let mut network = Network::new(16);
    for _ in 0..200 {
        network.submit_batch(5, 0, 500);
    }
    network.run_for(10_000);
    let forwarded = network
        .sent
        .iter()
        .filter(|sent| matches!(sent.message, RelayMessage::Forwarded(_)));
    let batch_count: usize = forwarded.map(|sent| sent.message.batches().len()).sum();
    assert!(
        (32..64).contains(&batch_count),
        "{batch_count} batches are not 4 to 8 blocks"
    );
    let small = network.submit_batch(5, 1, 1);
    network.run_for(100 + 3 * DELAY_MS);
    assert!(network.nodes[0].mempool.contains_batch(&small.key()));
}

/// Submits one new batch of participant 0 to every node.
fn submit_to_all_nodes(network: &mut Network, transfer_count: usize) {
    let batch = network.sign_batch(0, transfer_count);
    for node in &network.nodes {
        node.mempool.submit_batch(&batch, network.now_ms).unwrap();
    }
}

/// The batch lane reads duplicates at a quarter of the capacity, and other batches wait behind any excess.
#[test]
fn batches_that_are_submitted_to_every_validator_stay_within_the_read_budget() {
    const BLOCK_COUNT: usize = 100;
    const INTERVAL_MS: u64 = 200;
    // With one batch per block, each is the only one in every mempool.
    for (batches_per_block, transfer_count) in [(4, 250), (1, 1000)] {
        let mut network = Network::new(16);
        for _ in 0..BLOCK_COUNT {
            for _ in 0..batches_per_block {
                submit_to_all_nodes(&mut network, transfer_count);
            }
            assert_eq!(network.propose_honestly(INTERVAL_MS), 0);
        }
        let capacity = network.keys.genesis.parameters().max_payload_bytes_per_s;
        let max_bytes = (capacity / 4 * INTERVAL_MS / 1000) as usize * BLOCK_COUNT;
        for recipient in [0, 1] {
            let received = network
                .sent
                .iter()
                .filter(|sent| sent.recipient == recipient);
            let batches = received.flat_map(|sent| sent.message.batches());
            let size_bytes: usize = batches.map(|batch| batch.encoding().len()).sum();
            assert!(
                size_bytes <= max_bytes,
                "node {recipient} received {size_bytes} duplicate bytes, more than {max_bytes}"
            );
        }
    }
}

#[test]
fn only_the_leader_can_pause_forwarding_and_only_for_the_named_participant_and_a_while() {
    let mut network = Network::new(16);
    let is_forwarded = |network: &mut Network, participant| {
        let batch = network.submit_batch(5, participant, 1);
        network.run_for(10);
        network.count_copies(&batch, 0) == 1
    };
    let report = RelayMessage::Duplicates(ParticipantId(0));
    network.deliver_message(1, 5, &report);
    assert!(is_forwarded(&mut network, 0));
    network.deliver_message(0, 5, &report);
    assert!(!is_forwarded(&mut network, 0));
    assert!(is_forwarded(&mut network, 1));
    network.run_for(100 + 3 * DELAY_MS);
    assert_eq!(network.nodes[0].mempool.get_statistics().batch_count, 3);
    assert_eq!(network.propose_honestly(1000), 0);
    assert!(is_forwarded(&mut network, 0));
}

/// Node 0 has only sent reports, so it still forwards.
#[test]
fn pause_of_forwarding_outlasts_the_term() {
    let mut network = Network::new(16);
    submit_to_all_nodes(&mut network, 1000);
    network.run_for(200);
    network.start_term(1);
    network.sent.clear();
    network.run_for(200);
    assert!(
        !network
            .sent
            .iter()
            .any(|sent| sent.sender != 0 && matches!(sent.message, RelayMessage::Forwarded(_)))
    );
}

#[test]
fn leader_does_not_escape_a_verdict_by_reporting_duplicates() {
    let mut network = Network::new(16);
    network.deliver_message(0, 5, &RelayMessage::Duplicates(ParticipantId(0)));
    network.submit_batch(5, 0, 1);
    assert_eq!(network.propose_batches(500, &[]), 15);
}

/// Node 5 gets 43% of the capacity from one participant, which submits every `period`-th batch to another node first.
#[test]
fn participant_that_submits_some_batches_twice_keeps_its_forwarding_rate() {
    for (period, second_node) in [(10, 6), (2, 6), (3, 0), (1, 6)] {
        let mut network = Network::new(16);
        for index in 0..700 {
            let batch = network.sign_batch(0, 500);
            // The first 3 s raise the forwarding limit of node 5.
            let is_repeated = index >= 210 && index % period == 0;
            for node in [second_node, 5].into_iter().skip(usize::from(!is_repeated)) {
                let mempool = &network.nodes[node].mempool;
                mempool.submit_batch(&batch, network.now_ms).unwrap();
            }
            if index % 7 == 6 {
                network.propose_honestly(100);
            }
            if index == 209 {
                while network.nodes[5].mempool.get_statistics().batch_count > 0 {
                    network.propose_honestly(100);
                }
            }
        }
        let backlog_count = network.nodes[5].mempool.get_statistics().batch_count;
        assert!(
            backlog_count <= 21,
            "period {period}, second_node {second_node}: {backlog_count} batches are over 3 blocks"
        );
    }
}

/// The leader's blocks are full and fair, so no verdict causes a broadcast.
#[test]
fn batch_that_waits_for_a_timeout_gets_further_witnesses() {
    let mut network = Network::new(151);
    let [_, batch] = [1, 1000].map(|transfer_count| network.submit_batch(5, 0, transfer_count));
    let copy_counts = [(); 7].map(|()| {
        let padding = [0, 1, 2, 3].map(|padder| network.sign_batch(padder, 1000));
        assert_eq!(network.propose_batches(150, &padding), 0);
        network.list_recipients(&batch).len()
    });
    assert_eq!((copy_counts[2], copy_counts[6]), (1 + 12, 1 + 24));
}
