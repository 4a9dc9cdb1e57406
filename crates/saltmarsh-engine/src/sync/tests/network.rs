//! One requester and 150 servers, with the costs of new TCP connections, pacing and imports.
//!
//! Every size and rate is divided by [`SCALE`], so that a chain of 18 MB/s fits a test.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use saltmarsh_storage::{FileSystem, MemoryFileSystem};
use saltmarsh_types::testing::{
    TestConfig, TestNetwork, build_batch_id, build_transfer, certify_header,
};
use saltmarsh_types::{
    Digest, Encode, Epoch, ExecutedBlock, Height, Parameters, ParticipantId, ValidatorId, View,
};

use crate::sync::server::Server;
use crate::sync::{
    ChainWriter, Import, Request, Response, Step, SyncConfig, SyncMessage, Synchronizer,
};
use crate::{Chain, EngineConfig, Now, PeerPosition};

const SCALE: u64 = 200;
const VALIDATOR_COUNT: u32 = 151;
const REQUESTER: ValidatorId = ValidatorId(0);
const BLOCK_COUNT: u64 = 900;
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
const BLOCK_BYTES: u64 = 1_800_000;
const TICK: Duration = Duration::from_millis(10);
const ROUND_TRIPS_MS: [u64; 5] = [10, 80, 80, 140, 140];
const WINDOW_BYTES: std::ops::Range<f64> = 64e3..2.8e6;
/// Every tenth server sends no faster than this.
const SLOW_SERVER_BYTES_PER_SECOND: f64 = 0.5e6;
const IMPORT_BYTES_PER_SECOND: f64 = 150e6;

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::new(&TestConfig {
        validator_count: VALIDATOR_COUNT,
        parameters: Parameters {
            block_interval_ms: BLOCK_INTERVAL.as_millis() as u64,
            ..Parameters::default()
        },
        ..TestConfig::default()
    })
});

pub static BLOCKS: LazyLock<Vec<Arc<ExecutedBlock>>> = LazyLock::new(|| {
    let mut chain = open_chain();
    let sign_batch = |timestamp_ms, transfer_count| {
        let transfers = vec![build_transfer(1, 15, u64::MAX); transfer_count];
        NETWORK.sign_transfers(ParticipantId(0), build_batch_id(timestamp_ms, 0), transfers)
    };
    let [small_bytes, large_bytes] = [1, 101].map(|count| sign_batch(0, count).encoding().len());
    let free_bytes = (BLOCK_BYTES / SCALE) as usize - small_bytes - saltmarsh_types::HEADER_BYTES;
    let transfer_count = 100 * free_bytes / (large_bytes - small_bytes);
    Vec::from_iter((1..=BLOCK_COUNT).map(|height| {
        let timestamp_ms = get_now(BLOCK_INTERVAL * height as u32).unix_ms;
        let parent = chain.get_finalized_header().compute_digest();
        let batches = [sign_batch(timestamp_ms, transfer_count)];
        let block = (chain.ledger())
            .build_block_from_batches(&parent, View(height), timestamp_ms, &batches)
            .unwrap();
        chain.execute_block(&block).unwrap();
        let digest = block.header.compute_digest();
        let block = chain.ledger().get_block(&digest).unwrap().clone();
        chain
            .import_blocks(std::slice::from_ref(&block), None)
            .unwrap();
        block
    }))
});

pub fn get_now(monotonic: Duration) -> Now {
    let unix_ms = NETWORK.genesis.fields().timestamp_ms + monotonic.as_millis() as u64;
    Now { monotonic, unix_ms }
}

pub fn build_config() -> EngineConfig {
    let genesis = Arc::new(NETWORK.genesis.clone());
    let mut config = EngineConfig::new(genesis, REQUESTER, Digest::ZERO, Arc::new(|_| None));
    config.sync.max_range_bytes /= SCALE as u32;
    config.sync.max_import_bytes /= SCALE as usize;
    let limits = &mut config.sync.server;
    limits.min_request_cost_bytes /= SCALE as usize;
    limits.upload_bytes_per_second /= SCALE;
    limits.min_credit_bytes /= SCALE;
    limits.peer_bytes_per_second /= SCALE;
    limits.shared_bytes_per_second /= SCALE;
    config
}

pub fn open_chain() -> Chain {
    let disk: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
    Chain::open(&build_config().to_chain_config(), &disk).unwrap()
}

fn build_position(finalized_height: u64) -> PeerPosition {
    PeerPosition {
        epoch: Epoch(0),
        finalized_height: Height(finalized_height),
    }
}

struct Peer {
    server: Server,
    round_trip: Duration,
    max_bytes_per_second: f64,
    /// When the TLS handshake ends, once it has started.
    connected_at: Option<Duration>,
    window_bytes: f64,
    requests: VecDeque<(Duration, u64, Request)>,
    has_queued_request: bool,
    /// Each response with the time of its first byte and its remaining unscaled bytes.
    responses: VecDeque<(Duration, f64, SyncMessage)>,
}

pub struct Scenario {
    pub requester_height: u64,
    pub chain_height: u64,
    pub is_chain_growing: bool,
    pub server_count: u32,
    pub link_bytes_per_second: f64,
    pub flush_duration: Duration,
    pub seed: u64,
}

pub struct Network {
    scenario: Scenario,
    config: SyncConfig,
    pub elapsed: Duration,
    /// The chain that all servers share.
    source: Chain,
    peers: BTreeMap<ValidatorId, Peer>,
    chain: Chain,
    synchronizer: Synchronizer,
    imports: VecDeque<(Duration, Import)>,
    /// The unscaled bytes of all responses.
    pub received_bytes: f64,
}

impl Network {
    pub fn new(scenario: Scenario) -> Self {
        let config = build_config();
        let [chain, source] = [scenario.requester_height, scenario.chain_height].map(|height| {
            let (mut chain, blocks) = (open_chain(), &BLOCKS[..height as usize]);
            let finalization =
                certify_header(NETWORK.validators(), &blocks[blocks.len() - 1].header);
            (chain.import_blocks(blocks, Some(Arc::new(finalization)))).unwrap();
            chain
        });
        let (services, now) = (chain.services().clone(), get_now(Duration::ZERO));
        let mut synchronizer = Synchronizer::new(&config, services, scenario.seed, now);
        // A chain without a voter would otherwise count as a follower's.
        synchronizer.subscription = None;
        let build_peer = |id: u32| Peer {
            server: Server::new(config.sync),
            round_trip: Duration::from_millis(ROUND_TRIPS_MS[id as usize % ROUND_TRIPS_MS.len()]),
            max_bytes_per_second: match id / 5 % 10 {
                0 => SLOW_SERVER_BYTES_PER_SECOND,
                _ => f64::MAX,
            },
            connected_at: None,
            window_bytes: WINDOW_BYTES.start,
            requests: VecDeque::new(),
            has_queued_request: false,
            responses: VecDeque::new(),
        };
        let ids = 1..=scenario.server_count;
        let peers = BTreeMap::from_iter(ids.map(|id| (ValidatorId(id), build_peer(id))));
        for (&id, peer) in &peers {
            chain.services().set_round_trip(id, peer.round_trip);
        }
        Self {
            peers,
            scenario,
            config: config.sync,
            elapsed: Duration::ZERO,
            source,
            chain,
            synchronizer,
            imports: VecDeque::new(),
            received_bytes: 0.0,
        }
    }

    pub fn count_missing_blocks(&self) -> u64 {
        self.source.get_finalized_header().height.0 - self.chain.get_finalized_header().height.0
    }

    pub fn get_imported_bytes(&self) -> f64 {
        let height = self.chain.get_finalized_header().height.0;
        ((height - self.scenario.requester_height) * BLOCK_BYTES) as f64
    }

    pub fn get_certified_height(&self) -> Height {
        self.chain.get_certified_height()
    }

    /// Returns the time at which `condition` holds, or `timeout`.
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        while !condition(self) && self.elapsed < timeout {
            self.elapsed += TICK;
            self.grow_chain();
            self.step_servers();
            self.deliver_responses();
            self.step_requester();
        }
        self.elapsed
    }

    fn grow_chain(&mut self) {
        let mut height = self.source.get_finalized_header().height.0;
        if self.scenario.is_chain_growing
            && (self.elapsed.as_millis()).is_multiple_of(BLOCK_INTERVAL.as_millis())
        {
            let blocks = &BLOCKS[height as usize..=height as usize];
            self.source.import_blocks(blocks, None).unwrap();
            height += 1;
        }
        for &id in self.peers.keys() {
            self.chain.set_peer_position(id, build_position(height));
        }
        let position = build_position(self.chain.get_finalized_header().height.0);
        self.source.set_peer_position(REQUESTER, position);
    }

    fn step_servers(&mut self) {
        let (now, services) = (self.elapsed, self.source.services());
        for peer in self.peers.values_mut() {
            let mut messages = Vec::new();
            while let Some((_, id, request)) = peer.requests.pop_front_if(|sent| sent.0 <= now) {
                if let Request::Finalization { .. } = request {
                    // Certifying only the requested blocks saves most of the test's time.
                    let header = self.source.get_finalized_header();
                    let bytes = certify_header(NETWORK.validators(), header).to_bytes();
                    let response = Response::Finalization(bytes.into());
                    messages.push((1, SyncMessage::Response { id, response }));
                } else {
                    (peer.server.queue_request(now, REQUESTER, id, request)).unwrap();
                    peer.has_queued_request = true;
                }
            }
            if peer.has_queued_request {
                let mut step = Step::read_state(&self.config, services, get_now(now), 0);
                let position = services.get_peer_positions()[&REQUESTER];
                step.claims.insert(REQUESTER, position.finalized_height);
                peer.server.step(&mut step).unwrap();
                peer.has_queued_request = step.output.messages.is_empty();
                messages.extend(step.output.messages.into_iter().map(|sent| (SCALE, sent.1)));
            }
            for (scale, message) in messages {
                let size_bytes = (scale * message.to_bytes().len() as u64) as f64;
                (peer.responses).push_back((now + peer.round_trip / 2, size_bytes, message));
            }
        }
    }

    /// Moves the bytes that the windows, the pacers and the requester's link allow in one tick.
    fn deliver_responses(&mut self) {
        let (now, tick_s) = (self.elapsed, TICK.as_secs_f64());
        let mut flows = Vec::new();
        for (&id, peer) in &mut self.peers {
            if peer.responses.front().is_some_and(|sent| sent.0 <= now) {
                let paced_rate = SCALE * peer.server.budget.get_upload_rate();
                let rate = (peer.window_bytes / peer.round_trip.as_secs_f64())
                    .min(peer.max_bytes_per_second)
                    .min(paced_rate as f64);
                flows.push((id, rate * tick_s, peer));
            }
        }
        let offered_bytes: f64 = flows.iter().map(|flow| flow.1).sum();
        let share = (self.scenario.link_bytes_per_second * tick_s / offered_bytes).min(1.0);
        for (id, byte_count, peer) in flows {
            let byte_count = (byte_count * share).min(peer.responses[0].1);
            self.received_bytes += byte_count;
            peer.window_bytes = (peer.window_bytes + byte_count).min(WINDOW_BYTES.end);
            peer.responses[0].1 -= byte_count;
            if let Some((_, _, message)) = peer.responses.pop_front_if(|sent| sent.1 <= 0.0) {
                let bytes = message.to_bytes().into();
                (self.synchronizer.handle_message(get_now(now), id, bytes)).unwrap();
            }
        }
    }

    fn step_requester(&mut self) {
        let now = self.elapsed;
        while let Some((_, import)) = self.imports.pop_front_if(|import| import.0 <= now) {
            self.chain.apply_import(get_now(now), import).unwrap();
        }
        let output = self.synchronizer.step(get_now(now)).unwrap();
        assert_eq!(output.suspensions, []);
        for import in output.imports {
            let size_bytes = (import.count_blocks() as u64 * BLOCK_BYTES) as f64;
            let started_at = self.imports.back().map_or(now, |previous| previous.0);
            let duration = Duration::from_secs_f64(size_bytes / IMPORT_BYTES_PER_SECOND);
            (self.imports)
                .push_back((started_at + self.scenario.flush_duration + duration, import));
        }
        for (id, message) in output.messages {
            let peer = self.peers.get_mut(&id).unwrap();
            let connected_at = *peer.connected_at.get_or_insert(now + 2 * peer.round_trip);
            if let SyncMessage::Request { id, request } = message {
                let arrival_time = now.max(connected_at) + peer.round_trip / 2;
                peer.requests.push_back((arrival_time, id, request));
            }
        }
    }
}
