use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use saltmarsh_net::{DESCRIPTORS_PER_PEER, PeerId, RateLimit, TransportConfig};
use socket2::{Domain, Socket, Type};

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
            };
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
fn granted_batches_earn_messages_beyond_the_rate() {
    const MESSAGE_COUNT: usize = 300;
    const MESSAGE_BYTES: usize = 700;
    let mut network = Network::new(2)
        .configure(|config| config.batch.message_rate = RateLimit::new(1, 100))
        .start_mesh();
    for index in 0..MESSAGE_COUNT {
        network
            .get_lane(1, BATCH)
            .send(PeerId(0), &[0; MESSAGE_BYTES]);
        network.wait_until(|network| network.get_messages(0, BATCH, 1).len() > index);
        network
            .get_lane(0, BATCH)
            .grant_bytes(PeerId(1), MESSAGE_BYTES);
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
fn changed_read_rate_applies_to_an_open_connection() {
    let mut network = Network::new(2)
        .configure(|config| config.batch.byte_rate = RateLimit::new(1, 100_000))
        .start_mesh();
    network.get_lane(1, BATCH).set_read_rate(10_000_000);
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

#[test]
fn one_poll_reads_more_of_the_granted_bytes() {
    let mut network = Network::new(2).start_mesh();
    let (mut previous_count, mut sent_count) = (0, 0);
    network.wait_until(|network| {
        let count = network.get_messages(0, BATCH, 1).len();
        if count == sent_count {
            network.get_lane(0, BATCH).grant_bytes(PeerId(1), 1 << 20);
            for _ in 0..16 {
                network.get_lane(1, BATCH).send(PeerId(0), &[0; 16 << 10]);
            }
            sent_count += 16;
        }
        // 64 KiB complete at most four of these messages.
        count - std::mem::replace(&mut previous_count, count) > 4
    });
}

#[test]
fn peers_take_turns_on_the_byte_rate() {
    const SHARED_BYTES_PER_SECOND: u64 = 2_000_000;
    let mut network = Network::new(5)
        .configure(|config| {
            config.batch.byte_rate = RateLimit {
                per_second: SHARED_BYTES_PER_SECOND,
                burst: 1,
            };
        })
        .start_mesh();
    let start = Instant::now();
    for sender in 1..4 {
        for _ in 0..200 {
            assert!(
                network
                    .get_lane(sender, BATCH)
                    .send(PeerId(0), &[0; 10_000])
            );
        }
    }
    network.assert_delivery(4, 0, BATCH, b"without debt");
    network.wait_until(|network| network.get_messages(0, BATCH, 1).len() >= 100);
    let counts = [1, 2, 3].map(|sender| network.get_messages(0, BATCH, sender).len());
    assert!(
        counts.iter().all(|count| (50..200).contains(count)),
        "{counts:?}"
    );
    let max_bytes = start.elapsed().as_secs_f64() * SHARED_BYTES_PER_SECOND as f64 + 400_000.0;
    assert!(((counts.iter().sum::<usize>() * 10_000) as f64) < max_bytes);
}

#[test]
fn paced_lane_writes_small_pieces_to_all_peers_at_one_rate() {
    const BYTES_PER_SECOND: u64 = 1_000_000;
    let mut network = Network::new(4)
        .configure(|config| config.sync.send_bytes_per_second = Some(BYTES_PER_SECOND))
        .start_mesh();
    (1..4).for_each(|peer| network.assert_delivery(peer, 0, SYNC, b"request"));
    // A peer that does not read must not hold up the others.
    network.get_node(1).is_polled[SYNC] = false;
    let (start, mut sent_bytes) = (Instant::now(), network.get_statistics(0).sync.bytes_sent);
    for (peer, length) in [(1, 16_000_000), (2, 500_000), (3, 500_000)] {
        assert!(
            network
                .get_lane(0, SYNC)
                .send(PeerId(peer), &vec![1; length])
        );
    }
    network.wait_until(|network| {
        let previous_bytes =
            std::mem::replace(&mut sent_bytes, network.get_statistics(0).sync.bytes_sent);
        assert!(sent_bytes - previous_bytes < 64 << 10);
        (2..4).all(|index| !network.get_messages(index, SYNC, 0).is_empty())
    });
    assert!(start.elapsed() >= Duration::from_millis(950));
    assert!(network.get_lane(0, SYNC).get_queued_bytes(PeerId(1)) > 0);
}

/// A source keeps the queue of a follower filled for as long as that follower is behind.
#[test]
#[should_panic(expected = "peer 2 starves")]
fn paced_lane_serves_a_peer_while_the_queue_of_another_stays_filled() {
    let mut network = Network::new(3)
        .configure(|config| config.sync.send_bytes_per_second = Some(1_000_000))
        .start_mesh();
    (1..3).for_each(|peer| network.assert_delivery(peer, 0, SYNC, b"request"));
    network.get_lane(1, SYNC).grant_bytes(PeerId(0), 1 << 20);
    for peer in [1; 40].into_iter().chain([2]) {
        assert!(network.get_lane(0, SYNC).send(PeerId(peer), &[1; 20_000]));
    }
    network.wait_until(|network| network.get_lane(0, SYNC).get_queued_bytes(PeerId(1)) < 600_000);
    let queued_bytes = network.get_lane(0, SYNC).get_queued_bytes(PeerId(2));
    assert_eq!(queued_bytes, 0, "peer 2 starves");
}

#[test]
fn incomplete_messages_of_all_peers_are_bounded_together() {
    let mut network =
        Network::new(4).configure(|config| config.sync.send_bytes_per_second = Some(4_000_000));
    network.configs[0].sync.max_buffered_bytes = 16 << 20;
    let mut network = network.start_mesh();
    for sender in 1..4 {
        network
            .get_lane(0, SYNC)
            .grant_bytes(PeerId(sender as u32), 16 << 20);
        assert!(
            network
                .get_lane(sender, SYNC)
                .send(PeerId(0), &vec![0; 16 << 20])
        );
    }
    network.wait_until(|network| network.get_statistics(0).sync.queue_overflows > 0);
    assert!((1..4).all(|sender| network.get_messages(0, SYNC, sender).is_empty()));
    assert!((1..4).all(|sender| !network.has_disconnected(0, CONSENSUS, sender)));
}

/// Node 0 reads almost nothing on the batch lane, beyond its grants and `burst_bytes`. One peer gets half
/// of that, and two get at least two thirds.
fn start_throttling_mesh(burst_bytes: u64) -> Network {
    let mut network = Network::new(3);
    network.configs[0].batch.byte_rate = RateLimit::new(3, burst_bytes);
    network.start_mesh()
}

#[test]
fn grant_lets_only_its_peer_exceed_the_rates_and_resumes_a_throttled_connection() {
    const MESSAGE_BYTES: usize = 4_000_000;
    let mut network = start_throttling_mesh(300_000);
    for sender in [1, 2] {
        assert!(
            network
                .get_lane(sender, BATCH)
                .send(PeerId(0), &vec![7; MESSAGE_BYTES])
        );
    }
    network.wait_until(|network| network.get_statistics(0).batch.bytes_received >= 200_000);
    network.poll_for(Duration::from_millis(200));
    network
        .get_lane(0, BATCH)
        .grant_bytes(PeerId(2), MESSAGE_BYTES);
    network.wait_until(|network| network.get_messages(0, BATCH, 2) == [vec![7; MESSAGE_BYTES]]);
    assert!(network.get_statistics(0).batch.bytes_received < MESSAGE_BYTES as u64 + 300_000);
    assert!(!network.has_disconnected(0, BATCH, 1));
}

/// Node 1 uses most of its share of the burst, reconnects, and sends as much again.
fn reconnect_with_debt() -> Network {
    let mut network = start_throttling_mesh(200_000);
    network.assert_delivery(1, 0, BATCH, &[1; 60_000]);
    drop(network.take_node(1));
    network.wait_until(|network| network.has_disconnected(0, BATCH, 1));
    network.start_node(1);
    network.wait_for_mesh();
    assert!(network.get_lane(1, BATCH).send(PeerId(0), &[2; 60_000]));
    network
}

/// Expected failure: a peer with debt leaves the next one only a quarter of the burst.
#[test]
#[should_panic(expected = "the peer without debt was throttled")]
fn peer_without_debt_gets_as_much_of_the_burst_as_the_first_one() {
    let mut network = reconnect_with_debt();
    network.poll_for(Duration::from_millis(500));
    assert!(network.get_lane(2, BATCH).send(PeerId(0), &[3; 60_000]));
    network.poll_for(Duration::from_secs(1));
    assert_eq!(
        network.get_messages(0, BATCH, 2).len(),
        1,
        "the peer without debt was throttled"
    );
}

#[test]
fn new_connection_does_not_renew_the_burst() {
    let mut network = reconnect_with_debt();
    network.assert_delivery(2, 0, BATCH, &[3; 40_000]);
    network.poll_for(Duration::from_millis(200));
    assert!(
        network
            .get_messages(0, BATCH, 1)
            .iter()
            .all(|message| message.len() < 60_000)
    );
}

/// Opens a nonblocking connection from 127.0.0.`host` that sends nothing.
fn open_idle_connection(host: u8, address: SocketAddr) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket
        .bind(&SocketAddr::from(([127, 0, 0, host], 0)).into())
        .unwrap();
    socket.connect(&address.into()).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.into()
}

fn count_open_connections(streams: &[TcpStream]) -> usize {
    streams
        .iter()
        .filter(|stream| !matches!(stream.peek(&mut [0]), Ok(0)))
        .count()
}

#[cfg(target_os = "linux")]
#[test]
fn handshakes_of_strangers_use_only_the_descriptors_that_the_peers_leave() {
    const SPARE_COUNT: usize = 40;
    let mut network = Network::new(3).configure(|config| {
        config.handshake_timeout = Duration::from_secs(3600);
        config.max_descriptors = DESCRIPTORS_PER_PEER + SPARE_COUNT;
    });
    let all_peers = network.configs[0].peers.clone();
    network = network.configure(|config| config.peers.truncate(2));
    network.disable_dialing(0, 1);
    let address = network.configs[0].listen_address;
    network.start_node(0);
    network.start_node(1);
    network.wait_for_mesh();
    drop(network.take_node(1));

    let reserved = [1; 3].map(|host| open_idle_connection(host, address));
    let unauthenticated_connections =
        Vec::from_iter((2..202).map(|host| open_idle_connection(host, address)));
    network.wait_until(|_| count_open_connections(&unauthenticated_connections) == SPARE_COUNT);
    assert_eq!(count_open_connections(&reserved), reserved.len());
    drop(reserved);
    network.start_node(1);
    network.wait_for_mesh();

    network.get_node(0).transport.set_peers(all_peers);
    network.wait_until(|_| {
        count_open_connections(&unauthenticated_connections) == SPARE_COUNT - DESCRIPTORS_PER_PEER
    });
}
