use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_net::{Event, PeerId};

use crate::support::*;

#[test]
fn delivers_messages_of_mixed_sizes_in_order_on_every_lane() {
    let mut network = Network::new(2).start_mesh();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut expected = vec![Vec::new(); 600];
    for message in &mut expected {
        let max_length = 1usize << rng.random_range(0..20);
        message.resize(rng.random_range(0..max_length), 0u8);
        rng.fill(&mut message[..]);
    }
    for lane in [CONSENSUS, BATCH, SYNC] {
        network.get_lane(1, lane).grant_bytes(PeerId(0), usize::MAX);
        for message in &expected {
            assert!(network.get_lane(0, lane).send(PeerId(1), message));
        }
        network.wait_until(|network| network.get_messages(1, lane, 0).len() == expected.len());
        assert!(network.get_messages(1, lane, 0) == expected);
        assert_eq!(network.get_lane(0, lane).get_queued_bytes(PeerId(1)), 0);
    }
}

#[test]
fn delivers_message_without_a_grant_through_the_smallest_receive_buffer() {
    Network::new(2)
        .start_mesh()
        .assert_delivery(0, 1, SYNC, &vec![5; 400_000]);
}

/// Framing and encryption overhead must not count against either limit.
#[test]
fn delivers_maximum_size_message_on_every_lane() {
    let mut network = Network::new(2)
        .configure(|config| config.sync.max_queued_bytes = config.sync.max_message_bytes)
        .start_mesh();
    let oversized = vec![5; (16 << 20) + 1];
    for lane in [CONSENSUS, BATCH, SYNC] {
        assert!(!network.get_lane(0, lane).send(PeerId(1), &oversized));
        network
            .get_lane(1, lane)
            .grant_bytes(PeerId(0), oversized.len());
        network.assert_delivery(0, 1, lane, &oversized[1..]);
        network.assert_delivery(0, 1, lane, b"small");
        let Some(Event::Message(_, message)) = network.get_node(1).events[lane].pop() else {
            panic!("the last event is not a message");
        };
        // Only the consensus lane shares allocations; `frame.rs` tests their bound.
        let owned_bytes = message.try_into_mut().ok().map(|owned| owned.capacity());
        assert_eq!(owned_bytes, (lane != CONSENSUS).then_some(5));
    }
}

#[test]
fn broadcast_reaches_every_peer_and_is_counted_at_the_socket() {
    const OVERHEAD_BYTES: u64 = 26;
    let mut network = Network::new(6).start_mesh();
    let before = network.get_statistics(0).batch;
    assert_eq!(before.connected_peers, 5);
    assert!(
        before.bytes_sent.min(before.bytes_received) > 5 * 4_000,
        "handshakes are counted"
    );
    network.get_lane(0, BATCH).broadcast(&[1; 1000]);
    for index in 1..6 {
        network.wait_until(|network| network.get_messages(index, BATCH, 0) == [vec![1; 1000]]);
        assert!(
            network
                .get_lane(0, BATCH)
                .get_round_trip(PeerId(index as u32))
                .is_some()
        );
    }
    assert_eq!(
        network.get_statistics(0).batch.bytes_sent - before.bytes_sent,
        5 * (1000 + OVERHEAD_BYTES)
    );
}

#[test]
fn sync_lane_connects_on_demand_and_closes_when_idle() {
    let mut network = Network::new(2)
        .configure(|config| config.sync_idle_timeout = Duration::from_secs(1))
        .start_mesh();
    assert_eq!(network.get_statistics(0).sync, Default::default());
    for (from, to) in [(1, 0), (0, 1)] {
        network.assert_delivery(from, to, SYNC, b"request");
        network.assert_delivery(to, from, SYNC, b"response");
        network.wait_until(|network| {
            network.has_disconnected(0, SYNC, 1) && network.has_disconnected(1, SYNC, 0)
        });
        let peer = PeerId(to);
        let expected = [
            Event::Connected(peer),
            Event::Message(peer, "response".into()),
            Event::Disconnected(peer),
        ];
        assert_eq!(network.get_node(from as usize).events.concat(), expected);
        network.clear_events();
    }
}

#[test]
fn simultaneous_sync_dials_deliver_or_report_the_loss() {
    let mut network = Network::new(8).start_mesh();
    let pairs = (0..8)
        .flat_map(|first| (0..first).flat_map(move |second| [(first, second), (second, first)]));
    for (from, to) in pairs.clone() {
        assert!(
            network
                .get_lane(from, SYNC)
                .send(PeerId(to as u32), b"request")
        );
    }
    for (from, to) in pairs {
        network.wait_until(|network| {
            if network.has_disconnected(from, SYNC, to as u32) {
                let event = Event::Disconnected(PeerId(to as u32));
                network.get_node(from).events[SYNC].retain(|other| *other != event);
                network
                    .get_lane(from, SYNC)
                    .send(PeerId(to as u32), b"request");
            }
            !network.get_messages(to, SYNC, from as u32).is_empty()
        });
    }
}

#[test]
fn sync_send_to_unreachable_peer_reports_disconnection() {
    let mut network =
        Network::new(2).configure(|config| config.sync_dial_timeout = Duration::from_millis(200));
    network.start_node(0);
    let lane = network.get_lane(0, SYNC);
    assert!(!lane.send(PeerId(0), b"local") && !lane.send(PeerId(9), b"unknown"));
    assert!(lane.send(PeerId(1), b"request") && lane.get_queued_bytes(PeerId(1)) > 0);
    assert!(!network.get_lane(0, CONSENSUS).send(PeerId(1), b"vote"));
    network.wait_until(|network| network.has_disconnected(0, SYNC, 1));
    assert_eq!(network.get_lane(0, SYNC).get_queued_bytes(PeerId(1)), 0);
}

#[test]
fn waker_interrupts_poll_without_timeout() {
    let mut network = Network::new(1).start_mesh();
    let [mut lane, ..] = network.take_node(0).lanes;
    let waker = lane.waker();
    let thread = std::thread::spawn(move || lane.poll(None, &mut Vec::new()));
    network.poll_for(Duration::from_millis(300));
    assert!(!thread.is_finished());
    waker.wake();
    network.wait_until(|_| thread.is_finished());
}

#[test]
fn corrupted_record_closes_connection_without_delivery() {
    let mut network = Network::new(2).configure(|config| {
        disable_silence_timeout(config);
        config.ping_interval = config.silence_timeout / 2;
        config.keepalive_interval = config.ping_interval;
        config.probe_interval = config.ping_interval;
    });
    let proxy = Proxy::insert(&mut network);
    network.disable_dialing(1, 0);
    let mut network = network.start_mesh();
    proxy
        .should_corrupt
        .store(true, std::sync::atomic::Ordering::SeqCst);
    let message = [0; crate::support::MIN_CORRUPTED_CHUNK_BYTES];
    network.get_lane(0, BATCH).send(PeerId(1), &message);
    network.wait_until(|network| network.has_disconnected(1, BATCH, 0));
    assert!(network.get_messages(1, BATCH, 0).is_empty());
}

#[test]
fn messages_that_are_sent_together_share_one_record() {
    const RECORD_OVERHEAD_BYTES: u64 = 22;
    let mut network = Network::new(2).start_mesh();
    let sent_bytes = network.get_statistics(0).batch.bytes_sent;
    network.get_lane(0, BATCH).send_together(|lane| {
        assert!(lane.send(PeerId(1), b"first"));
        lane.broadcast(b"second");
    });
    assert_eq!(
        network.get_statistics(0).batch.bytes_sent - sent_bytes,
        RECORD_OVERHEAD_BYTES + (4 + 5) + (4 + 6)
    );
    network.wait_until(|network| network.get_messages(1, BATCH, 0) == ["first", "second"]);
}
