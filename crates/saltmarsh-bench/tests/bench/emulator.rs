//! Real TCP connections through the emulator. Load only adds delay, so all bounds are lower ones.

use std::io::{Read, Write, copy, sink};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use saltmarsh_bench::emulator::{Emulator, get_client_api_url, get_endpoints, get_source_address};
use saltmarsh_bench::workload::Links;
use socket2::{Domain, Socket, Type};

const VALIDATOR_COUNT: usize = 30;
const NAMESPACE_VARIABLE: &str = "SALTMARSH_TEST_HAS_NETWORK_NAMESPACE";

/// Runs the calling test again in a network namespace, where it calls `test`.
fn run_with_emulator(links: &str, test: impl FnOnce(&mut Emulator)) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        let links: Links = toml::from_str(links).unwrap();
        return test(&mut Emulator::start(&links, VALIDATOR_COUNT).unwrap());
    }
    let output = Command::new("unshare")
        .args(["--map-root-user", "--net"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(text.contains("ok. 1 passed"), "{text}");
}

fn connect_peers(sender: usize, receiver: usize) -> [TcpStream; 2] {
    let endpoints = get_endpoints(receiver);
    let listener = TcpListener::bind(endpoints.peer_listen_address).unwrap();
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    let source = SocketAddr::from((get_source_address(sender), 0));
    let destination: SocketAddr = endpoints.peer_address.parse().unwrap();
    socket.bind(&source.into()).unwrap();
    socket.connect(&destination.into()).unwrap();
    [socket.into(), listener.accept().unwrap().0]
}

fn connect_client(region: usize, validator: usize) -> [TcpStream; 2] {
    let listener = TcpListener::bind(get_endpoints(validator).api_listen_address).unwrap();
    let url = get_client_api_url(region, validator);
    let stream = TcpStream::connect(url.trim_start_matches("https://")).unwrap();
    [stream, listener.accept().unwrap().0]
}

/// Sends `byte_count` bytes on all `connections` at once, and returns when the last has arrived.
fn measure_transfer(connections: &[[&TcpStream; 2]], byte_count: usize) -> Duration {
    let started_at = Instant::now();
    thread::scope(|scope| {
        for &[mut sender, receiver] in connections {
            scope.spawn(move || sender.write_all(&vec![7; byte_count]).unwrap());
            scope.spawn(move || {
                let count = copy(&mut receiver.take(byte_count as u64), &mut sink()).unwrap();
                assert_eq!(count, byte_count as u64);
            });
        }
    });
    started_at.elapsed()
}

#[test]
fn delays_peers_and_clients_by_their_regions() {
    let links = "round_trip_ms = [[0, 100, 0], [400, 0, 0], [0, 0, 0]]";
    run_with_emulator(links, |_| {
        for [first, second] in [connect_peers(27, 4), connect_client(0, 28)] {
            assert!(measure_transfer(&[[&first, &second]], 1) >= Duration::from_millis(50));
            assert!(measure_transfer(&[[&second, &first]], 1) >= Duration::from_millis(200));
        }
    });
}

#[test]
fn limits_the_sum_of_a_validators_connections_each_way() {
    const BYTE_COUNT: usize = 200_000;
    run_with_emulator("round_trip_ms = [[2]]\nvalidator_mbit_s = 8", |emulator| {
        let connections = [1, 2, 3].map(|peer| connect_peers(0, peer));
        for [sender, receiver] in [[0, 1], [1, 0]] {
            let ends = connections
                .each_ref()
                .map(|ends| [&ends[sender], &ends[receiver]]);
            assert!(measure_transfer(&ends, BYTE_COUNT) >= Duration::from_millis(600));
        }
        let counts = emulator.take_statistics().unwrap().sent_packet_counts;
        assert!(counts[0] as usize >= 3 * BYTE_COUNT / 1500, "{counts:?}");
        assert_eq!(counts[4], 0);
    });
}

#[test]
fn drops_peer_packets_of_one_mtu_and_no_client_packets() {
    run_with_emulator("round_trip_ms = [[1]]\nloss_percent = 5", |emulator| {
        let [client, server] = connect_client(0, 0);
        measure_transfer(&[[&client, &server], [&server, &client]], 1 << 20);
        assert_eq!(emulator.take_statistics().unwrap().loss_drop_count, 0);

        let [sender, receiver] = connect_peers(0, 1);
        measure_transfer(&[[&sender, &receiver]], 4 << 20);
        let statistics = emulator.take_statistics().unwrap();
        let packet_count: u64 = statistics.sent_packet_counts.iter().sum();
        let loss_percent = 100.0 * statistics.loss_drop_count as f64 / packet_count as f64;
        assert!((3.0..7.5).contains(&loss_percent), "{loss_percent}");
    });
}
