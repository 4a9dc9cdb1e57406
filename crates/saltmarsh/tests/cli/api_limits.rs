//! The memory and time that one API client can take from a validator process.

use std::io::{self, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use saltmarsh_node::NodeConfig;

use crate::support::{Network, TIMEOUT, wait_until};

const MAX_MEMORY_BYTES: usize = 256 << 20;
const HEALTH_REQUEST: &[u8] = b"GET /health/live HTTP/1.1\r\nConnection: close\r\n\r\n";
// Frame types and flags of RFC 9113.
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

fn start_validator() -> (Network, SocketAddr) {
    let mut network = Network::generate(1, |spec| {
        spec.node_config.api.max_memory_bytes = Some(MAX_MEMORY_BYTES);
        spec.node_config.api.read_timeout_ms = 3_600_000;
    });
    network.start_validators();
    let config = NodeConfig::load(&network.get_path("validators/0/node.toml")).unwrap();
    (network, config.api.listen_address)
}

fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = &(payload.len() as u32).to_be_bytes()[1..];
    [
        length,
        &[frame_type, flags],
        &stream_id.to_be_bytes(),
        payload,
    ]
    .concat()
}

fn encode_initial_window(window_bytes: u8) -> Vec<u8> {
    encode_frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, window_bytes])
}

fn encode_headers(stream_count: usize, flags: u8, fields: &[u8]) -> Vec<u8> {
    (0..stream_count as u32)
        .flat_map(|index| encode_frame(HEADERS, flags | END_HEADERS, 2 * index + 1, fields))
        .collect()
}

/// Returns the start of a connection with a zero window, and requests that stay incomplete.
fn encode_stalled_requests(stream_count: usize, token: &str) -> Vec<u8> {
    let credentials = format!("Bearer {token}");
    // HPACK for GET, http, the path, and the name `authorization`.
    let fields = [
        b"\x82\x86\x04\x0c/health/live\x0f\x08".as_slice(),
        &[credentials.len() as u8],
        credentials.as_bytes(),
    ];
    [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        encode_initial_window(0),
        encode_headers(stream_count, 0, &fields.concat()),
    ]
    .concat()
}

struct Http2Connection(BufReader<TcpStream>);

impl Http2Connection {
    fn connect(address: SocketAddr) -> Self {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_write_timeout(Some(TIMEOUT)).unwrap();
        Self(BufReader::new(stream))
    }

    fn clone_stream(&self) -> TcpStream {
        self.0.get_ref().try_clone().unwrap()
    }

    /// Returns the next frame's type and flags, or `None` if the connection has closed.
    fn read_frame(&mut self) -> Option<[u8; 2]> {
        let mut header = [0; 9];
        let result = self.0.read_exact(&mut header);
        result
            .inspect_err(|error| assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "timeout"))
            .ok()?;
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        self.0.read_exact(&mut vec![0; length as usize]).ok()?;
        Some([header[3], header[4]])
    }

    /// Sends `input`, and counts frames of the `expected` type and flags up to `max_count`.
    fn exchange_frames(&mut self, input: Vec<u8>, expected: [u8; 2], max_count: usize) -> usize {
        let mut stream = self.clone_stream();
        thread::spawn(move || stream.write_all(&input));
        std::iter::from_fn(|| self.read_frame())
            .filter(|&frame| frame == expected)
            .take(max_count)
            .count()
    }

    /// Returns the number of response heads.
    fn open_streams(&mut self, stream_count: usize, token: &str) -> usize {
        let input = encode_stalled_requests(stream_count, token);
        self.exchange_frames(input, [HEADERS, END_HEADERS], stream_count)
    }
}

fn check_health(address: SocketAddr) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(HEALTH_REQUEST).unwrap();
    let response = io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

fn read_token(network: &Network) -> String {
    fs::read_to_string(network.get_path("operator.token")).unwrap()
}

fn read_peak_memory_bytes(network: &Network) -> usize {
    let process_id = network.cluster.get_process_id(0).unwrap();
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let mut fields = status.split_once("VmHWM:").unwrap().1.split_whitespace();
    fields.next().unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn connection_without_a_valid_token_closes_after_a_few_streams() {
    let (_network, address) = start_validator();
    let response_count = Http2Connection::connect(address).open_streams(4000, "invalid");
    assert!((1..=64).contains(&response_count), "{response_count}");
}

#[test]
fn trailers_stay_within_the_memory_bound() {
    const STREAM_COUNT: usize = 4000;
    /// HPACK for an empty `via` field.
    const INDEXED_FIELD: u8 = 0x80 | 60;
    let (network, address) = start_validator();
    let initial_bytes = read_peak_memory_bytes(&network);
    for (token, stays_open) in [("invalid", false), (&read_token(&network), true)] {
        let mut connection = Http2Connection::connect(address);
        connection.open_streams(STREAM_COUNT, token);
        let mut input = encode_headers(STREAM_COUNT, END_STREAM, &[INDEXED_FIELD; 1800]);
        input.extend(encode_frame(PING, 0, 0, &[0; 8]));
        let is_open = connection.exchange_frames(input, [PING, ACK], 1) == 1;
        let added_bytes = read_peak_memory_bytes(&network).saturating_sub(initial_bytes);
        assert!(added_bytes < MAX_MEMORY_BYTES, "{added_bytes}");
        assert_eq!(is_open, stays_open);
    }
}

/// Each path in the header table is a slice of the buffer that has received its request.
#[test]
#[should_panic(expected = "header tables retain")]
fn header_tables_stay_within_the_memory_bound() {
    const REQUEST_COUNT: usize = 100;
    let (network, address) = start_validator();
    let (initial_bytes, token) = (read_peak_memory_bytes(&network), read_token(&network));
    // HPACK for GET, http, a path with indexing, and a `via` field of 16,000 bytes.
    let mut fields = b"\x82\x86\x44\x02/a\x0f\x2d\x7f\x81\x7c".to_vec();
    fields.extend([b'a'; 16_000]);
    let mut input = encode_stalled_requests(1, &token);
    // With a window, the requests end.
    input.extend(encode_initial_window(u8::MAX));
    for index in 1..=REQUEST_COUNT as u32 {
        input.extend(encode_frame(
            HEADERS,
            END_STREAM | END_HEADERS,
            2 * index + 1,
            &fields,
        ));
    }
    input.extend(encode_frame(PING, 0, 0, &[0; 8]));
    let _connections = Vec::from_iter((0..200).map(|index| {
        let mut connection = Http2Connection::connect(address);
        let is_open = connection.exchange_frames(input.clone(), [PING, ACK], 1) == 1;
        assert!(is_open || index > 0);
        connection
    }));
    let added_bytes = read_peak_memory_bytes(&network) - initial_bytes;
    assert!(
        added_bytes < MAX_MEMORY_BYTES,
        "header tables retain {added_bytes} bytes"
    );
}

/// Each segment that the server reads has a buffer of its own.
#[test]
fn slow_bodies_of_session_requests_stay_within_the_memory_bound() {
    let (network, address) = start_validator();
    let initial_bytes = read_peak_memory_bytes(&network);
    let head = "POST /v1/sessions HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 8000\r\n\r\n";
    let mut sockets = Vec::from_iter((0..100).map(|_| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.write_all(head.as_bytes()).unwrap();
        socket
    }));
    for _ in 0..1500 {
        for socket in &mut sockets {
            socket.write_all(b" ").unwrap();
        }
        // The server reads those bytes before it answers.
        check_health(address);
    }
    let added_bytes = read_peak_memory_bytes(&network) - initial_bytes;
    assert!(added_bytes < MAX_MEMORY_BYTES, "{added_bytes}");
}

#[test]
fn costly_frames_of_an_authenticated_client_alternate_with_other_requests() {
    const STREAM_COUNT: usize = 5000;
    let (network, address) = start_validator();
    let mut connection = Http2Connection::connect(address);
    let response_count = connection.open_streams(STREAM_COUNT, &read_token(&network));
    assert_eq!(response_count, STREAM_COUNT);
    // Each of these frames changes the window of every stream.
    let input = [0, 1].map(encode_initial_window).concat().repeat(1000);
    let (stream, mut writer) = (connection.clone_stream(), connection.clone_stream());
    static ACK_COUNT: AtomicUsize = AtomicUsize::new(0);
    thread::spawn(move || while writer.write_all(&input).is_ok() {});
    let reader = thread::spawn(move || {
        while let Some(frame) = connection.read_frame() {
            ACK_COUNT.fetch_add(usize::from(frame == [SETTINGS, ACK]), Ordering::Relaxed);
        }
    });
    wait_until(|| ACK_COUNT.load(Ordering::Relaxed) > 100);
    let count_frames_during_health_check = |_| {
        let initial_count = ACK_COUNT.load(Ordering::Relaxed);
        check_health(address);
        ACK_COUNT.load(Ordering::Relaxed) - initial_count
    };
    let mut frame_counts = [(); 9].map(count_frames_during_health_check);
    frame_counts.sort_unstable();
    assert!(!reader.is_finished());
    stream.shutdown(Shutdown::Both).unwrap();
    // One turn of 16 KiB would contain 1,092.
    assert!(frame_counts[4] < 1000, "{frame_counts:?}");
}

#[test]
fn answers_soon_after_a_pause_in_which_clients_timed_out() {
    let (mut network, address) = start_validator();
    network.cluster.pause_validator(0);
    for _ in 0..4000 {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(HEALTH_REQUEST).unwrap();
    }
    network.cluster.resume_validator(0);
    let resumed_at = Instant::now();
    check_health(address);
    let delay = resumed_at.elapsed();
    assert!(delay < Duration::from_secs(10), "{delay:?}");
}
