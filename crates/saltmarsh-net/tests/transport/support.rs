//! A set of transports that the test thread polls, and a proxy that can stop forwarding.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use saltmarsh_net::{
    Event, Lane, Peer, PeerId, Statistics, Transport, TransportConfig, TransportKey,
    start_transport,
};
use socket2::{Domain, Socket, Type};

pub const CONSENSUS: usize = 0;
pub const BATCH: usize = 1;
pub const SYNC: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Node {
    pub transport: Transport,
    pub lanes: [Lane; 3],
    pub events: [Vec<Event>; 3],
    pub is_polled: [bool; 3],
}

pub struct Network {
    pub configs: Vec<TransportConfig>,
    nodes: Vec<Option<Node>>,
    reservations: Vec<Socket>,
}

impl Network {
    /// Configures `node_count` nodes without starting them.
    pub fn new(node_count: u32) -> Self {
        let mut network = Self {
            configs: Vec::new(),
            nodes: Vec::new(),
            reservations: Vec::new(),
        };
        let mut peers = Vec::new();
        for id in (0..node_count).map(PeerId) {
            let (address, key) = (network.reserve_address(), TransportKey::generate());
            peers.push(Peer {
                id,
                address: address.to_string(),
                public_key: key.public_key().to_vec(),
                is_retired: false,
            });
            network
                .configs
                .push(TransportConfig::new(address, [7; 32], id, key, Vec::new()));
            network.nodes.push(None);
        }
        network.configure(|config| config.peers.clone_from(&peers))
    }

    pub fn configure(mut self, change: impl FnMut(&mut TransportConfig)) -> Self {
        self.configs.iter_mut().for_each(change);
        self
    }

    /// Returns an address that refuses connections and that the kernel assigns to no other test.
    pub fn reserve_address(&mut self) -> SocketAddr {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket
            .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
            .unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        self.reservations.push(socket);
        address
    }

    /// Gives node `from` a wrong address for `to`, so that only `to` can dial.
    pub fn disable_dialing(&mut self, from: usize, to: usize) {
        self.configs[from].peers[to].address = self.reserve_address().to_string();
    }

    pub fn start_node(&mut self, index: usize) {
        let (transport, lanes) = start_transport(self.configs[index].clone()).unwrap();
        let lanes = [lanes.consensus, lanes.batch, lanes.sync];
        self.nodes[index] = Some(Node {
            transport,
            lanes,
            events: Default::default(),
            is_polled: [true; 3],
        });
    }

    pub fn start_nodes(&mut self) {
        (0..self.configs.len()).for_each(|index| self.start_node(index));
    }

    pub fn start_mesh(mut self) -> Self {
        self.start_nodes();
        self.wait_for_mesh();
        self
    }

    /// Removes a node, which stops when the result is dropped.
    pub fn take_node(&mut self, index: usize) -> Node {
        self.nodes[index].take().unwrap()
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes[index].as_mut().unwrap()
    }

    pub fn get_lane(&mut self, index: usize, lane: usize) -> &mut Lane {
        &mut self.get_node(index).lanes[lane]
    }

    pub fn get_statistics(&mut self, index: usize) -> Statistics {
        self.get_node(index).transport.get_statistics()
    }

    pub fn get_messages(&mut self, index: usize, lane: usize, sender: u32) -> Vec<Bytes> {
        let events = self.get_node(index).events[lane].iter();
        events
            .filter_map(|event| match event {
                Event::Message(peer, message) if peer.0 == sender => Some(message.clone()),
                _ => None,
            })
            .collect()
    }

    pub fn has_disconnected(&mut self, index: usize, lane: usize, peer: u32) -> bool {
        self.get_node(index).events[lane].contains(&Event::Disconnected(PeerId(peer)))
    }

    pub fn assert_no_events(&self) {
        for node in self.nodes.iter().flatten() {
            assert_eq!(node.events.concat(), []);
        }
    }

    pub fn clear_events(&mut self) {
        self.nodes
            .iter_mut()
            .flatten()
            .for_each(|node| node.events = Default::default());
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let start = Instant::now();
        while !condition(self) {
            assert!(
                start.elapsed() < TIMEOUT,
                "the condition was false for {TIMEOUT:?}"
            );
            thread::sleep(Duration::from_micros(500));
            for node in self.nodes.iter_mut().flatten() {
                for lane in (0..3).filter(|&lane| node.is_polled[lane]) {
                    node.lanes[lane].poll(Some(Duration::ZERO), &mut node.events[lane]);
                }
            }
        }
    }

    pub fn poll_for(&mut self, duration: Duration) {
        let start = Instant::now();
        self.wait_until(|_| start.elapsed() >= duration);
    }

    /// Waits until a message has crossed every mesh connection in both directions, which rules out
    /// a pending replacement after a simultaneous dial. Then clears the events.
    #[track_caller]
    pub fn wait_for_mesh(&mut self) {
        let peer_count = self.nodes.iter().flatten().count() - 1;
        for lane in [CONSENSUS, BATCH] {
            self.clear_events();
            self.nodes
                .iter_mut()
                .flatten()
                .for_each(|node| node.lanes[lane].broadcast(b"probe"));
            let mut senders = vec![std::collections::BTreeSet::new(); peer_count + 1];
            self.wait_until(|network| {
                for (node, senders) in network.nodes.iter_mut().flatten().zip(&mut senders) {
                    for event in node.events[lane].drain(..) {
                        match event {
                            Event::Connected(peer) => node.lanes[lane].send(peer, b"probe"),
                            Event::Disconnected(peer) => senders.remove(&peer),
                            Event::ForeignMessage(..) => false,
                            Event::Message(peer, message) => {
                                message == "probe" && senders.insert(peer)
                            }
                        };
                    }
                }
                senders.iter().all(|senders| senders.len() == peer_count)
            });
        }
        self.clear_events();
    }

    #[track_caller]
    pub fn assert_delivery(&mut self, from: u32, to: u32, lane: usize, message: &[u8]) {
        assert!(self.get_lane(from as usize, lane).send(PeerId(to), message));
        self.wait_until(|network| {
            network
                .get_messages(to as usize, lane, from)
                .last()
                .is_some_and(|last| last == message)
        });
    }
}

pub fn shorten_liveness_timers(config: &mut TransportConfig) {
    config.ping_interval = Duration::from_millis(100);
    config.silence_timeout = Duration::from_secs(1);
}

pub fn disable_silence_timeout(config: &mut TransportConfig) {
    config.silence_timeout = Duration::from_secs(3600);
}

/// Excludes the control frames of a new connection, which can follow the completion of the mesh.
pub const MIN_CORRUPTED_CHUNK_BYTES: usize = 512;

#[derive(Default)]
pub struct Proxy {
    /// While set, a connection that carries data or closes stops forwarding permanently.
    pub is_partitioned: AtomicBool,
    /// Inverts the middle byte of the next chunk of at least [`MIN_CORRUPTED_CHUNK_BYTES`].
    pub should_corrupt: AtomicBool,
}

impl Proxy {
    /// Routes all connections between nodes 0 and 1 through a new proxy.
    pub fn insert(network: &mut Network) -> Arc<Self> {
        let proxy = Arc::new(Self::default());
        for (from, to) in [(0, 1), (1, 0)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            network.configs[from].peers[to].address = listener.local_addr().unwrap().to_string();
            let (proxy, target) = (proxy.clone(), network.configs[to].listen_address);
            thread::spawn(move || {
                for client in listener.incoming().flatten().map(Arc::new) {
                    let Ok(server) = TcpStream::connect(target).map(Arc::new) else {
                        continue;
                    };
                    for (input, output) in [(client.clone(), server.clone()), (server, client)] {
                        let proxy = proxy.clone();
                        thread::spawn(move || proxy.forward_bytes(&input, &output));
                    }
                }
            });
        }
        proxy
    }

    fn forward_bytes(&self, mut input: &TcpStream, mut output: &TcpStream) {
        let mut buffer = [0; 16384];
        loop {
            let count = input.read(&mut buffer).unwrap_or(0);
            if self.is_partitioned.load(SeqCst) {
                return thread::sleep(TIMEOUT);
            }
            if count >= MIN_CORRUPTED_CHUNK_BYTES && self.should_corrupt.swap(false, SeqCst) {
                buffer[count / 2] ^= 0xff;
            }
            if count == 0 || output.write_all(&buffer[..count]).is_err() {
                return drop(output.shutdown(Shutdown::Both));
            }
        }
    }
}
