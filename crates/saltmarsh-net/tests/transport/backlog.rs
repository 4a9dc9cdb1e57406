use std::time::{Duration, Instant};

use saltmarsh_net::{PeerId, RateLimit};

use crate::support::*;

const BACKLOG_TIMEOUT: Duration = Duration::from_millis(500);
const SENDER: usize = 1;
const RECEIVER: usize = 0;

/// Returns a network whose receiver reads 20,000 bytes per second on the consensus lane. With two nodes,
/// the sender would be over a third of the peers, and get grants for its backlog.
fn start_slow_mesh() -> Network {
    let mut network = Network::new(3)
        .configure(disable_silence_timeout)
        .configure(|config| {
            config.backlog_timeout = BACKLOG_TIMEOUT;
            config.consensus.receive_buffer_bytes = 64 << 10;
        });
    network.configs[RECEIVER].consensus.byte_rate = RateLimit::new(20_000, 10_000);
    network.start_mesh()
}

fn send_votes(network: &mut Network, vote_count: usize) {
    let lane = network.get_lane(SENDER, CONSENSUS);
    assert!((0..vote_count).all(|_| lane.send(PeerId(0), &[0; 10_000])));
}

fn read_granted_votes(network: &mut Network, vote_count: usize) {
    network.wait_until(|network| {
        assert!(!network.has_disconnected(SENDER, CONSENSUS, 0));
        network
            .get_lane(RECEIVER, CONSENSUS)
            .grant_bytes(PeerId(1), 1 << 20);
        network.get_messages(RECEIVER, CONSENSUS, 1).len() == vote_count
    });
}

fn assert_backlog_is_discarded(network: &mut Network, vote_count: usize) {
    network.wait_until(|network| {
        let read_count = network.get_messages(RECEIVER, CONSENSUS, 1).len();
        assert!(
            read_count < vote_count.min(30),
            "the obsolete votes were read"
        );
        network.has_disconnected(RECEIVER, CONSENSUS, 1)
    });
    network.wait_for_mesh();
    network.assert_delivery(1, 0, CONSENSUS, b"current vote");
}

#[test]
fn sender_discards_an_obsolete_backlog_in_its_socket_or_its_queue() {
    for vote_count in [40, 2000] {
        let mut network = start_slow_mesh();
        send_votes(&mut network, vote_count);
        network.get_lane(SENDER, CONSENSUS).record_progress();
        assert_backlog_is_discarded(&mut network, vote_count);
        assert_eq!(network.get_statistics(SENDER).consensus.queue_overflows, 1);
    }
}

#[test]
fn receiver_discards_only_a_backlog_that_is_both_large_and_old() {
    let mut network = start_slow_mesh();
    network.get_lane(RECEIVER, CONSENSUS).record_progress();
    network.assert_delivery(1, 0, CONSENSUS, &[0; 50_000]);
    // Granted traffic raises the size of the receive buffer and of the window.
    for _ in 0..4 {
        network.clear_events();
        send_votes(&mut network, 30);
        read_granted_votes(&mut network, 30);
    }
    network
        .get_lane(RECEIVER, CONSENSUS)
        .revoke_grants(PeerId(1));
    network.clear_events();
    let sent_at = Instant::now();
    send_votes(&mut network, 100);
    network.wait_until(|network| {
        network.has_disconnected(RECEIVER, CONSENSUS, 1) || sent_at.elapsed() >= BACKLOG_TIMEOUT
    });
    assert!(sent_at.elapsed() >= BACKLOG_TIMEOUT);
    assert_backlog_is_discarded(&mut network, 100);
}

#[test]
fn backlog_is_delivered_without_progress_since_the_connection_was_established() {
    let mut network = start_slow_mesh();
    network.get_lane(SENDER, CONSENSUS).record_progress();
    send_votes(&mut network, 100);
    assert_backlog_is_discarded(&mut network, 100);
    network.clear_events();
    send_votes(&mut network, 100);
    network.poll_for(4 * BACKLOG_TIMEOUT);
    read_granted_votes(&mut network, 100);
}
