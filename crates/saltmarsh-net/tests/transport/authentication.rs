use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use saltmarsh_net::{Event, Peer, PeerId, TransportConfig, TransportKey};
use saltmarsh_types::{Digest, Incarnation};

use crate::support::*;

/// Changes node 1 and checks that neither dial direction yields a connection.
fn assert_refused(change: fn(&mut TransportConfig)) {
    for (listener, dialer) in [(0, 1), (1, 0)] {
        let mut network = Network::new(2);
        change(&mut network.configs[1]);
        network.disable_dialing(listener, dialer);
        network.start_nodes();
        network.wait_until(|network| {
            (0..2).any(|index| network.get_statistics(index).refused_handshakes >= 3)
        });
        network.assert_no_events();
        assert_eq!(network.get_statistics(0).completed_handshakes, 0);
    }
}

#[test]
fn refuses_unlisted_key() {
    assert_refused(|config| config.key = TransportKey::generate());
}

#[test]
fn refuses_listed_key_under_unlisted_id() {
    assert_refused(|config| {
        config.local_id = PeerId(9);
        config.peers.truncate(1);
    });
}

#[test]
fn refuses_other_network() {
    assert_refused(|config| config.network_id[31] ^= 1);
}

#[test]
fn refuses_disjoint_protocol_versions() {
    assert_refused(|config| config.protocol_versions = 100..=101);
}

const LATER_INCARNATION: Incarnation = Incarnation(Digest([1; 32]));

#[test]
fn refuses_a_version_without_incarnations_after_a_restart() {
    for (listener, dialer) in [(0, 1), (1, 0)] {
        let mut network = Network::new(2);
        network.configs[0].incarnation = LATER_INCARNATION;
        network.configs[1].protocol_versions = 3..=3;
        network.disable_dialing(listener, dialer);
        network.start_nodes();
        network.wait_until(|network| network.get_statistics(listener).refused_handshakes >= 3);
        network.assert_no_events();
    }
}

#[test]
fn peer_of_another_incarnation_is_heard_only_on_the_sync_lane() {
    for (listener, dialer) in [(0, 1), (1, 0)] {
        let mut network = Network::new(2);
        network.configs[0].incarnation = LATER_INCARNATION;
        network.disable_dialing(listener, dialer);
        network.start_nodes();
        for (sender, recipient) in [(0, 1), (1, 0)] {
            let peer = PeerId(recipient as u32);
            network.wait_until(|network| {
                network.get_node(sender).transport.list_foreign_peers() == [peer]
                    && network.get_lane(sender, BATCH).is_connected(peer)
            });
            for lane in [CONSENSUS, BATCH, SYNC] {
                assert_eq!(
                    network.get_lane(sender, lane).send(peer, b"message"),
                    lane == SYNC
                );
            }
            let expected = Event::ForeignMessage(PeerId(sender as u32), "message".into());
            network
                .wait_until(|network| network.get_node(recipient).events[SYNC].contains(&expected));
            assert_eq!(network.get_node(recipient).events[..SYNC], [[], []]);
        }
    }
}

#[test]
fn negotiates_highest_common_protocol_version() {
    let mut network = Network::new(2);
    network.configs[0].protocol_versions = 1..=3;
    network.configs[1].protocol_versions = 2..=17;
    let mut network = network.start_mesh();
    assert_eq!(
        network
            .get_lane(0, CONSENSUS)
            .get_protocol_version(PeerId(1)),
        Some(3)
    );
    assert_eq!(
        network
            .get_lane(1, CONSENSUS)
            .get_protocol_version(PeerId(0)),
        Some(3)
    );
}

#[test]
fn node_with_duplicate_id_does_not_affect_the_listed_peer() {
    let mut network = Network::new(3).configure(|config| config.peers.truncate(2));
    network.configs[2].local_id = PeerId(1);
    network.disable_dialing(0, 1);
    network.start_node(0);
    network.start_node(2);
    let _duplicate = network.take_node(2);
    network.wait_until(|network| network.get_statistics(0).refused_handshakes >= 10);
    network.start_node(1);
    network.wait_for_mesh();
    let refused_count = network.get_statistics(0).refused_handshakes;
    network.wait_until(|network| network.get_statistics(0).refused_handshakes > refused_count);
    network.assert_no_events();
}

#[test]
fn idle_and_malformed_connections_do_not_block_peers() {
    let mut network = Network::new(2).configure(|config| {
        config.max_pending_handshakes = 8;
        config.handshake_timeout = Duration::from_secs(3600);
    });
    network.disable_dialing(0, 1);
    network.start_node(0);
    let address = network.configs[0].listen_address;
    let mut malformed = TcpStream::connect(address).unwrap();
    malformed.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    network.wait_until(|network| network.get_statistics(0).refused_handshakes == 1);
    let _idle: Vec<_> = (0..40)
        .map(|_| TcpStream::connect(address).unwrap())
        .collect();
    // The peer has the same address, and so three reserved handshakes.
    network.wait_until(|network| network.get_statistics(0).refused_handshakes == 1 + 40 - 8 - 3);
    network.start_node(1);
    network.wait_for_mesh();
}

#[test]
fn incomplete_handshake_times_out() {
    let mut network = Network::new(1)
        .configure(|config| config.handshake_timeout = Duration::from_millis(100))
        .start_mesh();
    let idle = TcpStream::connect(network.configs[0].listen_address).unwrap();
    network.wait_until(|network| network.get_statistics(0).refused_handshakes == 1);
    assert_eq!(idle.peek(&mut [0]).unwrap(), 0);
}

#[test]
fn connection_survives_key_rotation_until_its_key_is_unlisted() {
    let mut network = Network::new(3).start_mesh();
    let (mut peers, new_key) = (network.configs[0].peers.clone(), TransportKey::generate());
    peers.push(Peer {
        public_key: new_key.public_key().to_vec(),
        ..peers[1].clone()
    });
    network.get_node(0).transport.set_peers(peers.clone());
    network.get_node(1).transport.set_key(new_key);
    network.poll_for(Duration::from_millis(300));
    network.assert_no_events();
    network.assert_delivery(1, 0, SYNC, b"authenticated with the new key");

    peers.remove(1);
    network.get_node(0).transport.set_peers(peers);
    network.wait_until(|network| {
        network.has_disconnected(0, CONSENSUS, 1) && network.has_disconnected(0, BATCH, 1)
    });
    assert!(!network.has_disconnected(0, SYNC, 1) && !network.has_disconnected(0, CONSENSUS, 2));
    network.wait_for_mesh();
}

#[test]
fn removed_peer_is_refused_until_listed_again() {
    let mut network = Network::new(2).start_mesh();
    network.get_node(0).transport.set_peers(Vec::new());
    network.wait_until(|network| {
        network.has_disconnected(1, BATCH, 0) && network.get_statistics(0).refused_handshakes > 0
    });
    assert!(!network.get_lane(0, SYNC).send(PeerId(1), b"request"));
    let peers = network.configs[0].peers.clone();
    network.get_node(0).transport.set_peers(peers);
    network.wait_for_mesh();
}

#[test]
fn suspended_peer_is_disconnected_on_all_lanes_and_gets_no_answer() {
    let mut network = Network::new(2).start_mesh();
    network.assert_delivery(1, 0, SYNC, b"request");
    network
        .get_lane(0, BATCH)
        .suspend_peer(PeerId(1), Duration::MAX);
    network
        .get_lane(0, SYNC)
        .suspend_peer(PeerId(1), Duration::ZERO);
    network.wait_until(|network| (0..3).all(|lane| network.has_disconnected(1, lane, 0)));
    let bytes_sent = network.get_statistics(0).consensus.bytes_sent;
    network.clear_events();
    network.wait_until(|network| network.get_statistics(0).refused_handshakes > 0);
    network.poll_for(Duration::from_millis(500));
    network.assert_no_events();
    assert!((0..3).all(|lane| !network.get_lane(0, lane).send(PeerId(1), b"message")));
    assert_eq!(network.get_statistics(0).consensus.bytes_sent, bytes_sent);
}

#[test]
fn suspended_peer_reconnects_after_the_duration() {
    let mut network = Network::new(2).start_mesh();
    for (index, peer) in [(0, 1), (1, 0)] {
        network
            .get_lane(index, CONSENSUS)
            .suspend_peer(PeerId(peer), Duration::from_millis(300));
        network.wait_until(|network| network.has_disconnected(index, BATCH, peer));
        network.wait_for_mesh();
    }
}

#[test]
fn abandoned_handshakes_in_a_peers_name_are_rate_limited_and_do_not_block_it() {
    const BURST: usize = 256;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut network = Network::new(2);
    let peers = network.configs[1].peers.clone();
    network.disable_dialing(0, 1);
    network.configs[1].peers[0].address = listener.local_addr().unwrap().to_string();
    network.start_nodes();
    let mut client_hello = vec![0; 4096];
    let length = listener
        .accept()
        .unwrap()
        .0
        .peek(&mut client_hello)
        .unwrap();

    let start = std::time::Instant::now();
    for _ in 0..BURST + 40 {
        let mut stream = TcpStream::connect(network.configs[0].listen_address).unwrap();
        stream.write_all(&client_hello[..length]).unwrap();
        stream.set_nonblocking(true).unwrap();
        network.wait_until(|_| matches!(stream.peek(&mut [0]), Ok(1)));
    }
    assert!(
        start.elapsed() >= Duration::from_secs(2),
        "at most 20 answers per second"
    );
    network.assert_no_events();
    network.get_node(1).transport.set_peers(peers);
    drop(listener);
    network.wait_for_mesh();
}
