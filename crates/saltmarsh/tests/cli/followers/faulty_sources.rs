//! Sources that forge blocks, replay a reversed chain or supply a fork, and followers that do not read.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use saltmarsh_api::files::read_secret_key;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_engine::sync::{FollowerMessage, Response};
use saltmarsh_engine::{Chain, ChainConfig, PeerPosition};
use saltmarsh_net::{
    Event, Lane, Lanes, Peer, PeerId, TransportConfig, TransportKey, start_transport,
};
use saltmarsh_node::{NodeConfig, REPLICATION_KEY_FILE_NAME};
use saltmarsh_storage::{DiskFileSystem, FileSystem};
use saltmarsh_types::testing::{TestChain, TestConfig, TestNetwork};
use saltmarsh_types::{Decode, Encode, Epoch, Height, ValidatorId};

use super::Testbed;
use crate::support::wait_until;

const POLL_INTERVAL: Option<Duration> = Some(Duration::from_millis(5));

fn load_peer(config: &NodeConfig, address: String) -> (TransportKey, Peer) {
    let key = read_secret_key(&config.key_directory.join(REPLICATION_KEY_FILE_NAME)).unwrap();
    let public_key = key.public_key().as_bytes().to_vec();
    let prefix = *hash_bytes(&public_key).as_bytes().first_chunk().unwrap();
    let peer = Peer {
        id: PeerId(ValidatorId::FIRST_FOLLOWER.0 | u32::from_le_bytes(prefix)),
        address,
        public_key,
        is_retired: false,
    };
    (TransportKey::decode(&key.to_bytes()).unwrap(), peer)
}

/// A thread that uses the key and the followers' port of a stopped node.
struct FaultyNode {
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl FaultyNode {
    /// `step_lanes` gets the lanes and the ID of `other`, until the drop.
    fn start(
        testbed: &Testbed,
        own: &NodeConfig,
        other: &NodeConfig,
        mut step_lanes: impl FnMut(&mut Lanes, PeerId) + Send + 'static,
    ) -> Self {
        let get_address = |config: &NodeConfig| config.followers.as_ref().unwrap().listen_address;
        let is_follower = own.is_follower() && !other.is_follower();
        let other_address = is_follower.then(|| get_address(other).to_string());
        let (key, own_peer) = load_peer(own, String::new());
        let (_, other_peer) = load_peer(other, other_address.unwrap_or_default());
        let network_id = testbed.network.generated.genesis.network_id().0;
        let network_id = hash_bytes(&[b"saltmarsh followers", &network_id.as_bytes()[..]].concat());
        let other_id = other_peer.id;
        let config = TransportConfig::new(
            get_address(own),
            *network_id.as_bytes(),
            own_peer.id,
            key,
            vec![other_peer],
        );
        let (_, mut lanes) = start_transport(config).unwrap();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let should_stop = is_stopping.clone();
        let thread = thread::spawn(move || {
            while !should_stop.load(Ordering::Relaxed) {
                lanes.consensus.poll(POLL_INTERVAL, &mut Vec::new());
                lanes.batch.poll(Some(Duration::ZERO), &mut Vec::new());
                step_lanes(&mut lanes, other_id);
            }
        });
        Self {
            is_stopping,
            thread: Some(thread),
        }
    }

    /// Replaces stopped validator `index` by a source that always serves, and answers each
    /// subscription with the next block in `data_directory`, after `edit_block`. Also returns a count of those.
    fn start_source(
        testbed: &Testbed,
        index: usize,
        data_directory: &Path,
        edit_block: fn(&mut Vec<u8>),
    ) -> (Self, Arc<AtomicUsize>) {
        let generated = &testbed.network.generated;
        let chain_config = ChainConfig {
            genesis: Arc::new(generated.genesis.clone()),
            restarts: Default::default(),
            block_store: Default::default(),
            mempool: Default::default(),
        };
        let file_system: Arc<dyn FileSystem> =
            Arc::new(DiskFileSystem::open(data_directory).unwrap());
        let store = Chain::open(&chain_config, &file_system)
            .unwrap()
            .services()
            .block_store
            .clone();
        let finalization = store.get_latest_finalization().unwrap();
        let sent_count = Arc::new(AtomicUsize::new(0));
        let (counter, mut answered_id) = (sent_count.clone(), 0);
        let step_lanes = move |lanes: &mut Lanes, follower| {
            let position = PeerPosition {
                epoch: Epoch(0),
                finalized_height: finalization.header.height,
            };
            (lanes.consensus).send(
                follower,
                &FollowerMessage::Position(Some(position)).to_bytes(),
            );
            for message in receive_messages(&mut lanes.sync) {
                let FollowerMessage::Subscribe { id, next_height } = message else {
                    continue;
                };
                let last_height = finalization.header.height;
                if std::mem::replace(&mut answered_id, id) == id {
                    continue;
                }
                let first_height = next_height.min(last_height);
                let items = (first_height.0..=last_height.0).map(|height| {
                    let mut block = store
                        .get_encoded_block(Height(height))
                        .unwrap()
                        .into_option()
                        .unwrap()
                        .to_vec();
                    edit_block(&mut block);
                    block.into()
                });
                let message = FollowerMessage::Blocks {
                    id,
                    first_height,
                    finalization: finalization.to_bytes().into(),
                    range: Response::Range {
                        items: items.collect(),
                        path: Vec::new(),
                    },
                };
                lanes.sync.send(follower, &message.to_bytes());
                counter.fetch_add(1, Ordering::Relaxed);
            }
        };
        let own = NodeConfig::load(&generated.layout.get_node_config_file(index)).unwrap();
        (
            Self::start(testbed, &own, &testbed.load_config(0), step_lanes),
            sent_count,
        )
    }
}

impl Drop for FaultyNode {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let result = self.thread.take().unwrap().join();
        assert!(result.is_ok() || thread::panicking());
    }
}

fn receive_messages(lane: &mut Lane) -> Vec<FollowerMessage> {
    let mut events = Vec::new();
    lane.poll(POLL_INTERVAL, &mut events);
    let messages = events.into_iter().filter_map(|event| match event {
        Event::Message(_, bytes) => FollowerMessage::from_bytes(bytes).ok(),
        _ => None,
    });
    messages.collect()
}

#[test]
fn follower_stores_no_forged_block_and_continues_with_an_honest_source() {
    let mut testbed = Testbed::generate(4, |_| {});
    testbed.add_follower(&[0, 3]);
    let key_file = testbed.sources[0].get_follower_directory().join("0.pub");
    fs::rename(&key_file, key_file.with_extension("later")).unwrap();
    testbed.network.start_validators();
    let height = testbed.network.settle_transfer();
    testbed.network.count_transfers(3, height);
    testbed.network.cluster.stop_validators(&[3]);
    let data_directory = testbed.network.generated.layout.get_data_directory(3);
    // Empty blocks stay intact. The last byte of the other one is not in its header.
    let edit_block = |block: &mut Vec<u8>| {
        if block.len() > 1000 {
            *block.last_mut().unwrap() ^= 1;
        }
    };
    let (_source, _) = FaultyNode::start_source(&testbed, 3, &data_directory, edit_block);
    testbed.followers.start_validator(0).unwrap();
    let log_file = testbed.followers.layout().get_log_file(0);
    wait_until(|| {
        fs::read_to_string(&log_file)
            .unwrap()
            .contains("suspending a peer")
    });
    assert_eq!(testbed.get_gauge(0, "executed_height"), Some(0));
    fs::rename(key_file.with_extension("later"), &key_file).unwrap();
    testbed.assert_transfers(0, &[height, testbed.network.settle_transfer()]);
}

#[test]
fn follower_serves_nothing_of_a_reversed_chain_that_its_only_source_presents_as_current() {
    let mut testbed = Testbed::generate(4, |spec| spec.parameters.max_clock_skew_ms = 1000);
    testbed.add_follower(&[3]);
    testbed.network.start_validators();
    testbed.start_follower(0);
    testbed.prepare_reversal();
    testbed.restart_with_data_loss();
    let data_directory = testbed.network.generated.layout.get_data_directory(3);
    let (_source, sent_count) = FaultyNode::start_source(&testbed, 3, &data_directory, |_| {});
    wait_until(|| testbed.get_gauge(0, "follower_lag_milliseconds") > Some(6000));
    wait_until(|| sent_count.load(Ordering::Relaxed) > 0);
    testbed.wait_until_unready(0, "no source has a recent block");

    // To an empty follower, every reversed block is new.
    let reversed_height = testbed.get_gauge(0, "executed_height").unwrap();
    drop(_source);
    testbed.followers.kill_validator(0);
    fs::remove_dir_all(testbed.followers.layout().get_data_directory(0)).unwrap();
    let (_source, _) = FaultyNode::start_source(&testbed, 3, &data_directory, |_| {});
    testbed.followers.start_validator(0).unwrap();
    wait_until(|| {
        let has_imported = testbed.get_gauge(0, "executed_height") >= Some(reversed_height);
        assert_eq!(testbed.read_payee(0), None);
        has_imported
    });
}

#[test]
fn follower_with_an_empty_disk_serves_no_lower_height_from_a_source_that_lags() {
    // Every block of this test is recent enough to serve.
    let mut testbed = Testbed::generate(4, |spec| spec.parameters.max_clock_skew_ms = 30_000);
    testbed.add_follower(&[0, 3]);
    testbed.network.start_validators();
    testbed.start_follower(0);
    let first_height = testbed.network.settle_transfer();
    testbed.network.count_transfers(3, first_height);
    testbed.network.cluster.stop_validators(&[3]);
    let heights = [first_height, testbed.network.settle_transfer()];
    testbed.assert_transfers(0, &heights);

    testbed.network.cluster.pause_validator(0);
    testbed.erase_disk(0);
    let data_directory = testbed.network.generated.layout.get_data_directory(3);
    let (source, _) = FaultyNode::start_source(&testbed, 3, &data_directory, |_| {});
    testbed.followers.start_validator(0).unwrap();
    wait_until(|| {
        let has_imported = testbed.get_gauge(0, "executed_height") >= Some(first_height);
        let response = testbed.send_request(0, "/health/ready");
        assert_eq!(testbed.read_payee(0), None);
        has_imported && response.is_some_and(|(_, body)| body.contains("no source has a recent"))
    });
    drop(source);
    testbed.network.cluster.resume_validator(0);
    testbed.assert_transfers(0, &heights);
}

/// Blocks of a later epoch wait unverified. Each of these messages takes 128 KiB once it is decoded.
#[test]
fn follower_suspends_a_source_that_fills_its_memory_with_empty_items() {
    const MESSAGE_COUNT: usize = 1000;
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    let genesis = TestNetwork::new(&TestConfig::default()).genesis;
    let mut chain = TestChain::new(&genesis);
    chain.append_block(vec![], vec![]);
    let mut finalization = chain.certify_block(1);
    finalization.header.epoch = Epoch(1);
    let (mut subscription_id, mut sent_count) = (None, 0);
    let step_lanes = move |lanes: &mut Lanes, follower| {
        let position = FollowerMessage::Position(Some(PeerPosition {
            epoch: Epoch(0),
            finalized_height: Height(1),
        }));
        lanes.consensus.send(follower, &position.to_bytes());
        for message in receive_messages(&mut lanes.sync) {
            if let FollowerMessage::Subscribe { id, .. } = message
                && subscription_id.replace(id) != Some(id)
            {
                sent_count = 0;
            }
        }
        while let Some(id) = subscription_id
            && sent_count < MESSAGE_COUNT
            && lanes.sync.get_queued_bytes(follower) < 1 << 20
        {
            let message = FollowerMessage::Blocks {
                id,
                first_height: Height(1),
                finalization: finalization.to_bytes().into(),
                range: Response::Range {
                    items: vec![Default::default(); 4096],
                    path: Vec::new(),
                },
            };
            lanes.sync.send(follower, &message.to_bytes());
            sent_count += 1;
        }
    };
    let layout = &testbed.network.generated.layout;
    let own = NodeConfig::load(&layout.get_node_config_file(0)).unwrap();
    let _source = FaultyNode::start(&testbed, &own, &testbed.load_config(0), step_lanes);
    testbed.followers.start_validator(0).unwrap();
    let log_file = testbed.followers.layout().get_log_file(0);
    wait_until(|| {
        let log = fs::read_to_string(&log_file).unwrap();
        log.contains("suspending a peer")
    });
}

#[test]
fn follower_stops_on_a_conflicting_header() {
    let mut testbed = Testbed::generate(1, |_| {});
    testbed.add_follower(&[0]);
    // The only validator forks the chain by starting twice with its first WAL.
    let [data_directory, copy] =
        ["validators/0/data", "copy"].map(|path| testbed.network.get_path(path));
    let mut command = std::process::Command::new("cp");
    assert!(
        command
            .arg("-a")
            .args([&data_directory, &copy])
            .status()
            .unwrap()
            .success()
    );
    testbed.network.start_validators();
    testbed.start_follower(0);
    testbed.settle_transfer(0);
    testbed.network.cluster.stop_all();
    testbed.network.restore_backup(0, "copy");
    testbed.wait_until_unready(0, "no source is connected");
    testbed.network.start_validators();
    wait_until(|| {
        assert_eq!(testbed.read_payee(0), None);
        !testbed.followers.is_running(0)
    });
    assert_eq!(
        testbed.followers.get_exit_status(0).unwrap().code(),
        Some(76)
    );
    assert!(
        testbed
            .followers
            .layout()
            .get_data_directory(0)
            .join("fork-evidence.json")
            .exists()
    );
}

#[test]
fn followers_that_do_not_read_or_download_without_end_delay_no_other() {
    const FAULTY_COUNT: usize = 8;
    let mut testbed = Testbed::generate(1, |_| {});
    for _ in 0..=FAULTY_COUNT {
        testbed.add_follower(&[0]);
    }
    testbed.network.start_validators();
    let source =
        NodeConfig::load(&testbed.network.generated.layout.get_node_config_file(0)).unwrap();
    let received_count = Arc::new(AtomicUsize::new(0));
    let _faulty_followers = Vec::from_iter((1..=FAULTY_COUNT).map(|index| {
        let (counter, mut id) = (received_count.clone(), 0);
        let step_lanes = move |lanes: &mut Lanes, source| {
            id += 1;
            let next_height = Height(1);
            (lanes.sync).send(
                source,
                &FollowerMessage::Subscribe { id, next_height }.to_bytes(),
            );
            if index % 2 == 0 || !lanes.sync.is_connected(source) {
                lanes.sync.grant_bytes(source, 1 << 20);
                counter.fetch_add(receive_messages(&mut lanes.sync).len(), Ordering::Relaxed);
            }
        };
        FaultyNode::start(&testbed, &testbed.load_config(index), &source, step_lanes)
    }));
    wait_until(|| received_count.load(Ordering::Relaxed) > 2000);
    testbed.start_follower(0);
    let heights = [(); 3].map(|()| testbed.settle_transfer(0));
    testbed.assert_transfers(0, &heights);
    assert_eq!(
        testbed.network.get_gauge(0, "connected_followers"),
        1 + FAULTY_COUNT as u64
    );
}
