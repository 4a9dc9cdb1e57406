use std::time::Duration;

use saltmarsh_net::{PeerId, RateLimit, TransportConfig};

use crate::support::*;

/// Both sides fill their queues while neither reads, which would deadlock blocking sends.
#[test]
fn mutual_stall_with_minimal_queues_overflows_and_recovers_without_gaps() {
    let mut network = Network::new(2)
        .configure(|config| {
            config.batch.max_message_bytes = 4096;
            config.batch.max_queued_bytes = 4096;
        })
        .start_mesh();
    let create_message =
        |sequence_number: usize| (sequence_number as u32).to_le_bytes().repeat(1024);
    for (from, to) in [(0, 1), (1, 0)] {
        let lane = network.get_lane(from, BATCH);
        assert!(
            (0..100_000)
                .any(|sequence_number| !lane.send(PeerId(to), &create_message(sequence_number)))
        );
    }
    assert_eq!(network.get_statistics(0).batch.queue_overflows, 1);
    network.wait_until(|network| {
        network.has_disconnected(0, BATCH, 1) && network.has_disconnected(1, BATCH, 0)
    });
    for (sequence_number, message) in network.get_messages(1, BATCH, 0).iter().enumerate() {
        assert_eq!(*message, create_message(sequence_number));
    }
    assert!(!network.has_disconnected(0, CONSENSUS, 1));
    network.wait_for_mesh();
}

#[test]
fn unpolled_lane_does_not_block_other_lanes() {
    let mut network = Network::new(2).start_mesh();
    network.get_node(1).is_polled[BATCH] = false;
    for _ in 0..30 {
        assert!(
            network
                .get_lane(0, BATCH)
                .send(PeerId(1), &vec![0; 1 << 20])
        );
    }
    network.assert_delivery(0, 1, CONSENSUS, b"vote");
    network.assert_delivery(0, 1, SYNC, b"request");
    assert!(network.get_lane(0, BATCH).get_queued_bytes(PeerId(1)) > 0);
    network.get_node(1).is_polled[BATCH] = true;
    network.wait_until(|network| network.get_messages(1, BATCH, 0).len() == 30);
}

#[test]
fn oversized_incoming_message_closes_connection() {
    let mut network = Network::new(2);
    network.configs[1].batch.max_message_bytes = 100;
    let mut network = network.start_mesh();
    for length in [100, 101, 1] {
        network.get_lane(0, BATCH).send(PeerId(1), &vec![0; length]);
    }
    network.wait_until(|network| network.has_disconnected(0, BATCH, 1));
    assert_eq!(network.get_messages(1, BATCH, 0), [vec![0; 100]]);
}

#[test]
fn rate_limits_stop_reading_from_one_peer_without_disconnecting_it() {
    let changes: [fn(&mut TransportConfig); 2] = [
        |config| {
            config.consensus.message_rate = RateLimit {
                per_second: 20,
                burst: 100,
            }
        },
        |config| {
            config.consensus.byte_rate = RateLimit {
                per_second: 2000,
                burst: 10_000,
            }
        },
    ];
    for change in changes {
        let mut network = Network::new(3)
            .configure(shorten_liveness_timers)
            .configure(change)
            .start_mesh();
        for _ in 0..10_000 {
            assert!(network.get_lane(1, CONSENSUS).send(PeerId(0), &[0; 100]));
        }
        network.poll_for(Duration::from_millis(1500));
        network.assert_delivery(2, 0, CONSENSUS, b"vote");
        assert!((1..5000).contains(&network.get_messages(0, CONSENSUS, 1).len()));
        assert!(!network.has_disconnected(0, CONSENSUS, 1));
    }
}

#[test]
fn throttled_messages_are_delivered_later() {
    let limit = RateLimit {
        per_second: 2_000_000,
        burst: 1000,
    };
    let mut network = Network::new(2)
        .configure(|config| config.batch.byte_rate = limit)
        .start_mesh();
    network.assert_delivery(0, 1, BATCH, &vec![3; 1_000_000]);
}

#[test]
fn one_poll_reads_a_bounded_amount_from_each_peer() {
    let mut network = Network::new(2).start_mesh();
    for _ in 0..2000 {
        network.get_lane(1, BATCH).send(PeerId(0), &[0; 1024]);
    }
    let mut previous_count = 0;
    network.wait_until(|network| {
        let count = network.get_messages(0, BATCH, 1).len();
        assert!(count - std::mem::replace(&mut previous_count, count) <= 64);
        count == 2000
    });
}
