//! Measures the CPU time per message of Simplex's all-to-all pattern, over the transport or over
//! plain TCP, with one process per validator on loopback.
//!
//! In each view the leader broadcasts a proposal, every validator broadcasts a notarize vote with
//! a shard, and a quorum of those triggers a finalize vote. There are no signatures.

use std::collections::HashMap;
use std::error::Error;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use clap::Parser;
use saltmarsh_net::{Event, Lane, Peer, PeerId, TransportConfig, TransportKey, start_transport};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const PROPOSAL: u8 = 0;
const NOTARIZE: u8 = 1;
const FINALIZE: u8 = 2;
/// By message kind: a 720-byte vote, with or without a shard of a 200 KB block and its path.
const MESSAGE_BYTES: [usize; 3] = [2956, 2956, 720];
const METRIC_NAMES: [&str; 5] = [
    "cpu_us_per_message",
    "cpu_ms_per_block",
    "finality_ms",
    "mesh_ms",
    "heap_kb",
];

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 31)]
    validators: u16,
    /// Additional listed validators that never start.
    #[arg(long, default_value_t = 0)]
    dead_peers: u16,
    #[arg(long, default_value_t = 25)]
    views: u16,
    #[arg(long, default_value_t = 400)]
    interval_ms: u64,
    /// Time allowed for connecting before view 0.
    #[arg(long, default_value_t = 4000)]
    startup_ms: u64,
    #[arg(long, default_value_t = 13000)]
    base_port: u16,
    /// Use unencrypted TCP sockets instead of the transport.
    #[arg(long)]
    plain: bool,
    #[arg(long, conflicts_with = "plain")]
    congestion_control: Option<String>,
    #[arg(long, hide = true)]
    index: Option<u16>,
    #[arg(long, hide = true, default_value_t = 0)]
    launch_unix_ms: u64,
}

impl Args {
    fn get_address(&self, index: u16) -> SocketAddr {
        ([127, 0, 0, 1], self.base_port + index).into()
    }

    fn get_proposal_time(&self, view: u16) -> Duration {
        Duration::from_millis(
            self.launch_unix_ms + self.startup_ms + u64::from(view) * self.interval_ms,
        )
    }
}

trait Mesh {
    fn broadcast_message(&mut self, message: &[u8]) -> Result<()>;
    /// Appends the kind and view of each received message to `headers`.
    fn poll_headers(&mut self, timeout: Duration, headers: &mut Vec<(u8, u16)>) -> Result<()>;
}

fn decode_header(message: &[u8]) -> (u8, u16) {
    (message[0], u16::from_le_bytes([message[1], message[2]]))
}

struct TransportMesh {
    lane: Lane,
    events: Vec<Event>,
}

impl TransportMesh {
    fn connect(args: &Args, index: u16) -> Result<Self> {
        let derive_key = |index: u16| TransportKey::decode(&index.to_le_bytes().repeat(16));
        let mut peers = Vec::new();
        for index in 0..args.validators + args.dead_peers {
            let public_key = derive_key(index)?.public_key().to_vec();
            peers.push(Peer {
                id: PeerId(index.into()),
                address: args.get_address(index).to_string(),
                public_key,
                is_retired: false,
            });
        }
        let mut config = TransportConfig::new(
            args.get_address(index),
            [0; 32],
            PeerId(index.into()),
            derive_key(index)?,
            peers,
        );
        // The example makes no grants.
        config.consensus.byte_rate = saltmarsh_net::RateLimit::new(1 << 30, 1 << 30);
        config
            .congestion_control
            .clone_from(&args.congestion_control);
        let (transport, lanes) = start_transport(config)?;
        let mut batch = lanes.batch;
        std::thread::spawn(move || {
            loop {
                batch.poll(None, &mut Vec::new())
            }
        });
        let mut mesh = Self {
            lane: lanes.consensus,
            events: Vec::new(),
        };
        while get_unix_time() < args.get_proposal_time(0) {
            mesh.poll_headers(Duration::from_millis(20), &mut Vec::new())?;
            let statistics = transport.get_statistics();
            if statistics
                .consensus
                .connected_peers
                .min(statistics.batch.connected_peers)
                + 1
                == args.validators.into()
            {
                return Ok(mesh);
            }
        }
        Err("the mesh did not connect within --startup-ms".into())
    }
}

impl Mesh for TransportMesh {
    fn broadcast_message(&mut self, message: &[u8]) -> Result<()> {
        self.lane.send_together(|lane| lane.broadcast(message));
        Ok(())
    }

    fn poll_headers(&mut self, timeout: Duration, headers: &mut Vec<(u8, u16)>) -> Result<()> {
        self.lane.poll(Some(timeout), &mut self.events);
        for event in self.events.drain(..) {
            if let Event::Message(_, message) = event {
                headers.push(decode_header(&message));
            }
        }
        Ok(())
    }
}

struct PlainMesh {
    poll: mio::Poll,
    events: mio::Events,
    connections: Vec<(mio::net::TcpStream, Vec<u8>)>,
    read_buffer: Vec<u8>,
}

impl PlainMesh {
    /// Dials every lower index and accepts every higher one.
    fn connect(args: &Args, index: u16) -> Result<Self> {
        let listener = TcpListener::bind(args.get_address(index))?;
        socket2::SockRef::from(&listener).listen(args.validators.into())?;
        let (poll, mut connections) = (mio::Poll::new()?, Vec::new());
        for peer in 0..args.validators - 1 {
            let stream = loop {
                if peer >= index {
                    break listener.accept()?.0;
                }
                match TcpStream::connect(args.get_address(peer)) {
                    Err(_) if get_unix_time() < args.get_proposal_time(0) => {
                        std::thread::sleep(Duration::from_millis(20))
                    }
                    result => break result?,
                }
            };
            stream.set_nodelay(true)?;
            stream.set_nonblocking(true)?;
            let mut stream = mio::net::TcpStream::from_std(stream);
            poll.registry().register(
                &mut stream,
                mio::Token(peer.into()),
                mio::Interest::READABLE,
            )?;
            connections.push((stream, Vec::new()));
        }
        Ok(Self {
            poll,
            events: mio::Events::with_capacity(1024),
            connections,
            read_buffer: vec![0; 1 << 16],
        })
    }
}

impl Mesh for PlainMesh {
    fn broadcast_message(&mut self, message: &[u8]) -> Result<()> {
        Ok(self
            .connections
            .iter_mut()
            .try_for_each(|(stream, _)| stream.write_all(message))?)
    }

    fn poll_headers(&mut self, timeout: Duration, headers: &mut Vec<(u8, u16)>) -> Result<()> {
        self.poll.poll(&mut self.events, Some(timeout))?;
        for event in &self.events {
            let (stream, received) = &mut self.connections[event.token().0];
            while let Ok(count) = stream.read(&mut self.read_buffer) {
                received.extend_from_slice(&self.read_buffer[..count]);
                if count < self.read_buffer.len() {
                    break;
                }
            }
            while let Some(length) = received
                .first()
                .map(|&kind| MESSAGE_BYTES[usize::from(kind)])
                && length <= received.len()
            {
                headers.push(decode_header(received));
                received.drain(..length);
            }
        }
        Ok(())
    }
}

fn get_unix_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}

fn get_cpu_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid, writable timespec.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn get_heap_kilobytes() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status
        .split_once("RssAnon:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

/// Prints one line per entry of `METRIC_NAMES`.
fn run_validator(args: &Args, index: u16, mut mesh: impl Mesh) -> Result<()> {
    let mesh_ms = get_unix_time().as_millis() as f64 - args.launch_unix_ms as f64;
    let quorum = args.validators - (args.validators - 1) / 3;
    let (mut headers, mut vote_counts, mut latencies_ms) = (Vec::new(), HashMap::new(), Vec::new());
    while let Some(timeout) = args.get_proposal_time(0).checked_sub(get_unix_time()) {
        mesh.poll_headers(timeout, &mut headers)?;
    }
    let start_cpu_time = get_cpu_time();
    let end_time = args.get_proposal_time(args.views) + Duration::from_millis(200);
    let mut own_views = (index..args.views)
        .step_by(args.validators.into())
        .peekable();
    while get_unix_time() < end_time {
        let (kind, view) = match headers.pop() {
            Some((PROPOSAL, view)) => (NOTARIZE, view),
            Some((kind, view)) => {
                let count = vote_counts.entry((kind, view)).or_insert(0);
                *count += 1;
                if *count == quorum && kind == FINALIZE {
                    latencies_ms
                        .push((get_unix_time() - args.get_proposal_time(view)).as_secs_f64() * 1e3);
                }
                if *count != quorum || kind == FINALIZE {
                    continue;
                }
                (FINALIZE, view)
            }
            None => {
                match own_views.next_if(|&view| args.get_proposal_time(view) <= get_unix_time()) {
                    Some(view) => (PROPOSAL, view),
                    None => {
                        let deadline = own_views
                            .peek()
                            .map_or(end_time, |&view| args.get_proposal_time(view));
                        mesh.poll_headers(deadline.saturating_sub(get_unix_time()), &mut headers)?;
                        continue;
                    }
                }
            }
        };
        let mut message = vec![kind; MESSAGE_BYTES[usize::from(kind)]];
        message[1..3].copy_from_slice(&view.to_le_bytes());
        mesh.broadcast_message(&message)?;
        headers.push((kind, view));
    }
    if latencies_ms.len() != usize::from(args.views) {
        return Err(format!(
            "{} of {} views were finalized",
            latencies_ms.len(),
            args.views
        )
        .into());
    }
    let cpu_ms_per_block =
        (get_cpu_time() - start_cpu_time).as_secs_f64() * 1e3 / f64::from(args.views);
    let cpu_us_per_message = cpu_ms_per_block * 1e3 / f64::from(2 * args.validators - 1);
    let heap_kb = get_heap_kilobytes().unwrap_or(f64::NAN);
    for value in [
        cpu_us_per_message,
        cpu_ms_per_block,
        compute_median(latencies_ms),
        mesh_ms,
        heap_kb,
    ] {
        println!("{value}");
    }
    Ok(())
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}

/// Runs the validator processes and prints the median of each metric over them.
fn run_validators(args: &Args) -> Result<()> {
    let launch_argument = format!("--launch-unix-ms={}", get_unix_time().as_millis());
    let mut children = Vec::new();
    for index in 0..args.validators {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args().skip(1))
            .args([&launch_argument, &format!("--index={index}")]);
        children.push(command.stdout(Stdio::piped()).spawn()?);
    }
    let mut metrics = METRIC_NAMES.map(|name| (name, Vec::new()));
    for child in children {
        let output = child.wait_with_output()?;
        if !output.status.success() {
            return Err(format!("a validator failed with {}", output.status).into());
        }
        for ((_, values), line) in metrics
            .iter_mut()
            .zip(BufReader::new(&output.stdout[..]).lines())
        {
            values.push(line?.parse()?);
        }
    }
    println!(
        "{}",
        metrics
            .map(|(name, values)| format!("{name}={:.2}", compute_median(values)))
            .join(" ")
    );
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    match args.index {
        None => run_validators(&args),
        Some(index) if args.plain => run_validator(&args, index, PlainMesh::connect(&args, index)?),
        Some(index) => run_validator(&args, index, TransportMesh::connect(&args, index)?),
    }
}
