//! Forwarding returns to its full rate once the cause of a delay has ended.

use saltmarsh_engine::{BatchRequest, Pace, RelayMessage};
use saltmarsh_types::{Batch, ParticipantId};

use crate::network::Network;

const INGRESS: usize = 5;
/// What the ingress receives per block. That is three times the batches that one offer can cover.
const BATCHES_PER_BLOCK: usize = 200;

fn count_pending_batches(network: &Network) -> usize {
    network.nodes[INGRESS].mempool.get_statistics().batch_count
}

fn submit_singles(network: &mut Network, batch_count: usize) -> Vec<Batch> {
    Vec::from_iter((0..batch_count).map(|_| network.submit_batch(INGRESS, 0, 1)))
}

/// Returns a network whose blocks have carried [`BATCHES_PER_BLOCK`] for long enough to raise the credit.
fn start_loaded_network() -> Network {
    let mut network = Network::new(16);
    for _ in 0..6 {
        submit_singles(&mut network, BATCHES_PER_BLOCK);
        network.propose_honestly(100);
    }
    assert_eq!(count_blocks_until_drained(&mut network), 0);
    network
}

fn count_blocks_until_drained(network: &mut Network) -> usize {
    let mut block_count = 0;
    while count_pending_batches(network) > 0 && block_count < 100 {
        network.propose_honestly(100);
        block_count += 1;
    }
    block_count
}

fn count_forwarded_batches(network: &Network) -> usize {
    let forwarded = network.sent.iter().filter(|sent| {
        sent.sender == INGRESS && matches!(sent.message, RelayMessage::Forwarded(_))
    });
    forwarded.map(|sent| sent.message.batches().len()).sum()
}

fn send_requests(network: &mut Network, batches: &[Batch], pace: Pace) {
    for batches in batches.chunks(256) {
        let requests = batches.iter().map(|batch| BatchRequest {
            key: batch.key(),
            pace,
        });
        network.deliver_message(0, INGRESS, &RelayMessage::Requests(requests.collect()));
    }
}

#[test]
fn lost_dropped_and_refused_batches_are_forwarded_again_at_the_full_rate() {
    let faults: [fn(&mut Network, &[Batch]); 3] = [
        |network, _| network.set_connected(INGRESS, 0, true),
        |_, _| {},
        |network, batches| send_requests(network, batches, Pace::Deferred),
    ];
    for (index, end_fault) in faults.into_iter().enumerate() {
        let mut network = start_loaded_network();
        network.muted_nodes.insert(INGRESS);
        let batches = submit_singles(&mut network, 5 * BATCHES_PER_BLOCK);
        network.run_for(1000);
        network.muted_nodes.clear();
        end_fault(&mut network, &batches);
        let block_count = count_blocks_until_drained(&mut network);
        assert!(block_count <= 15, "fault {index}: {block_count} blocks");
    }
}

#[test]
fn reconnection_repeats_only_the_batches_that_the_old_connection_lost() {
    let mut network = start_loaded_network();
    submit_singles(&mut network, BATCHES_PER_BLOCK);
    network.run_for(100);
    network.muted_nodes.insert(INGRESS);
    submit_singles(&mut network, BATCHES_PER_BLOCK);
    network.run_for(100);
    network.muted_nodes.clear();
    network.set_connected(INGRESS, 0, true);
    submit_singles(&mut network, BATCHES_PER_BLOCK);
    network.run_for(1000);
    network.sent.clear();
    assert!(count_blocks_until_drained(&mut network) <= 6);
    assert!(count_forwarded_batches(&network) <= BATCHES_PER_BLOCK);
}

#[test]
fn leader_that_claims_to_lack_every_batch_gets_each_once_per_timeout() {
    let mut network = start_loaded_network();
    let batches = submit_singles(&mut network, 5 * BATCHES_PER_BLOCK);
    network.run_for(100);
    network.muted_nodes.insert(0);
    network.sent.clear();
    for _ in 0..30 {
        send_requests(&mut network, &batches[..1], Pace::Limited);
        network.run_for(10);
        send_requests(&mut network, &batches, Pace::Deferred);
        network.run_for(90);
    }
    let count = count_forwarded_batches(&network);
    assert!(count <= 5 * batches.len() + 30, "{count}");
}

#[test]
fn batch_that_was_too_large_for_the_credit_is_forwarded_once_that_has_grown() {
    let mut network = Network::new(151);
    network.muted_nodes.insert(0);
    let large = [network.submit_batch(INGRESS, 1, 4000)];
    for _ in 0..6 {
        let batches = [(); 10].map(|()| network.submit_batch(INGRESS, 0, 400));
        network.propose_batches(100, &batches);
    }
    assert_eq!(network.count_copies(&large[0], 0), 0);
    send_requests(&mut network, &large, Pace::Deferred);
    network.run_for(100);
    assert_eq!(network.count_copies(&large[0], 0), 1);
}

#[test]
fn forwarding_waits_for_room_in_the_queue_of_the_lane() {
    let mut network = start_loaded_network();
    network.sent.clear();
    submit_singles(&mut network, BATCHES_PER_BLOCK);
    for (queued_bytes, expected_count) in [(4 << 20, 0), ((2 << 20) - 1, 1), (0, BATCHES_PER_BLOCK)]
    {
        let relay = &mut network.nodes[INGRESS].relay;
        relay.record_queued_bytes(|_| queued_bytes);
        network.run_for(10);
        assert_eq!(count_forwarded_batches(&network), expected_count);
    }
}

#[test]
fn longest_pause_ends_two_timeouts_after_the_term_of_its_reporter() {
    let mut network = start_loaded_network();
    // The third pause, of 32T, starts after 10T.
    for _ in 0..64 {
        network.deliver_message(0, INGRESS, &RelayMessage::Duplicates(ParticipantId(0)));
        network.run_for(100);
    }
    network.start_term(1);
    network.run_for(1210);
    let batch = network.submit_batch(INGRESS, 0, 1);
    network.run_for(10);
    assert_eq!(network.count_copies(&batch, 1), 1);
}

#[test]
#[should_panic(expected = "batches are pending")]
fn false_reports_of_duplicates_cause_no_backlog_during_the_term_of_their_reporter() {
    let mut network = start_loaded_network();
    for _ in 0..20 {
        network.deliver_message(0, INGRESS, &RelayMessage::Duplicates(ParticipantId(0)));
        submit_singles(&mut network, BATCHES_PER_BLOCK);
        network.propose_honestly(100);
        let batch_count = count_pending_batches(&network);
        assert!(
            batch_count <= 2 * BATCHES_PER_BLOCK,
            "{batch_count} batches are pending"
        );
    }
}
