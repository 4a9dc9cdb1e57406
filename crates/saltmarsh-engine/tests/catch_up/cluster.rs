//! A cluster whose messages take one tick. Validator [`SUBJECT`] is the one that falls behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_consensus::Message;
use saltmarsh_engine::restart::StoppedValidator;
use saltmarsh_engine::sync::{Request, Response, SyncMessage, SyncOutput, SyncPhase, SyncProgress};
use saltmarsh_engine::{
    Activity, Components, Destination, Driver, EngineConfig, EngineError, Fork, Lane, Now,
    PeerEvent, Services, Task, TaskOutput,
};
use saltmarsh_storage::{BlockStore, FileSystem, MemoryFileSystem, Wal};
use saltmarsh_types::testing::{
    TestConfig, TestNetwork, build_batch_id, build_key_rotation, build_membership_change,
    build_transfer, derive_validator_keys,
};
use saltmarsh_types::{
    Batch, BatchId, Digest, Encode, Height, Incarnation, Parameters, ParticipantId,
    ValidatorChange, ValidatorId, ValidatorSet,
};

pub const SUBJECT: usize = 0;
pub const CHECKPOINT_INTERVAL_BLOCKS: u64 = 16;
pub const TICK: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(200);

/// The sender, lane and message, by arrival time and sequence number.
type Inbox = BTreeMap<(Duration, u64), (usize, Lane, Bytes)>;

/// Modifies a response of the validator with the given index. Returns its additional delay, or
/// `None` to drop it.
type ResponseFilter = Box<dyn FnMut(usize, &mut Response) -> Option<Duration>>;

pub struct Cluster {
    pub network: TestNetwork,
    pub configs: Vec<EngineConfig>,
    pub disks: Vec<MemoryFileSystem>,
    pub nodes: Vec<Option<Driver>>,
    pub elapsed: Duration,
    inboxes: Vec<Inbox>,
    sequence: u64,
    pub response_filter: ResponseFilter,
    /// The validators that claim a finalized height that does not exist.
    pub false_claimants: Vec<usize>,
    /// By how much their claims exceed their height.
    pub claimed_lead_blocks: u64,
    /// The validators that claim to have finalized only the first block.
    pub lagging_claimants: Vec<usize>,
    /// Whether the consensus messages of the subject are dropped.
    pub is_subject_silent: bool,
    /// The tasks of the subject that do not run.
    pub stalled_tasks: Vec<Task>,
    /// Every request of the subject, with its recipient.
    pub requests: Vec<(usize, Request)>,
    pub sync_message_count: usize,
    pub suspended_peers: Vec<usize>,
    pub installed_snapshot_count: usize,
    /// The fork that has stopped the subject.
    pub fork: Option<Box<Fork>>,
    /// The incarnation of each validator's latest process.
    pub incarnations: Vec<Incarnation>,
}

fn build_engine_config(network: &TestNetwork, id: ValidatorId) -> EngineConfig {
    let scheme = network.validators().scheme();
    let mut config = EngineConfig::new(
        Arc::new(network.genesis.clone()),
        id,
        Digest::default(),
        Arc::new(move |public_key| {
            (0..2)
                .map(|generation| derive_validator_keys(scheme, id, generation).voting_key)
                .find(|key| key.public_key() == public_key)
        }),
    );
    config.wal.file_size_bytes = 64 << 10;
    config.wal.min_file_count = 2;
    config.block_store.segment_block_count = 8;
    config.sync.snapshot_threshold_blocks = 2 * CHECKPOINT_INTERVAL_BLOCKS;
    config.sync.max_range_blocks = 4;
    config.sync.max_range_bytes = 3_000;
    config.sync.max_window_size = 4;
    config
}

impl Cluster {
    pub fn new(validator_count: usize) -> Self {
        Self::with_config(validator_count, |_, _| {})
    }

    pub fn with_config(
        validator_count: usize,
        edit_config: impl Fn(usize, &mut EngineConfig),
    ) -> Self {
        let network = TestNetwork::new(&TestConfig {
            validator_count: validator_count as u32,
            parameters: Parameters {
                checkpoint_interval_blocks: CHECKPOINT_INTERVAL_BLOCKS,
                checkpoint_delay_blocks: 4,
                ..Parameters::default()
            },
            ..TestConfig::default()
        });
        let mut cluster = Self {
            network,
            configs: Vec::new(),
            disks: Vec::new(),
            nodes: (0..validator_count).map(|_| None).collect(),
            elapsed: Duration::ZERO,
            inboxes: (0..validator_count).map(|_| BTreeMap::new()).collect(),
            sequence: 0,
            response_filter: Box::new(|_, _| Some(Duration::ZERO)),
            false_claimants: Vec::new(),
            lagging_claimants: Vec::new(),
            claimed_lead_blocks: u64::MAX,
            is_subject_silent: false,
            stalled_tasks: Vec::new(),
            requests: Vec::new(),
            sync_message_count: 0,
            suspended_peers: Vec::new(),
            installed_snapshot_count: 0,
            fork: None,
            incarnations: vec![Incarnation::FIRST; validator_count],
        };
        for index in 0..validator_count {
            let mut config = build_engine_config(&cluster.network, ValidatorId(index as u32));
            edit_config(index, &mut config);
            let disk = MemoryFileSystem::new();
            Wal::create(Arc::new(disk.clone()), config.wal_owner).unwrap();
            cluster.configs.push(config);
            cluster.disks.push(disk);
            cluster.start_node(index);
        }
        cluster.finalize_blocks(2);
        cluster
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic: self.elapsed,
            unix_ms: self.network.genesis.fields().timestamp_ms + self.elapsed.as_millis() as u64,
        }
    }

    fn take_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    /// Like a client's ID, it follows a block time that is ahead.
    pub fn create_batch_id(&mut self) -> BatchId {
        let reference = self.nodes.iter().flatten().next_back();
        let tip = reference.map(|node| node.components().services.block_store.get_tip());
        let timestamp_ms = self
            .get_now()
            .unix_ms
            .max(tip.unwrap_or_default().timestamp_ms);
        build_batch_id(timestamp_ms, self.take_sequence())
    }

    pub fn get_node(&self, index: usize) -> &Components {
        self.nodes[index]
            .as_ref()
            .expect("the validator runs")
            .components()
    }

    pub fn get_services(&self, index: usize) -> &Arc<Services> {
        &self.get_node(index).services
    }

    pub fn get_store(&self, index: usize) -> &BlockStore {
        &self.get_services(index).block_store
    }

    pub fn get_progress(&self) -> SyncProgress {
        self.get_node(SUBJECT).synchronizer.get_progress()
    }

    /// Returns the services of the last validator, which is never stopped.
    pub fn get_reference(&self) -> &Arc<Services> {
        self.get_services(self.nodes.len() - 1)
    }

    pub fn start_node(&mut self, index: usize) {
        let (now, seed) = (self.get_now(), self.take_sequence());
        let (config, disk) = (&self.configs[index], Arc::new(self.disks[index].clone()));
        let mut driver =
            Driver::new(Components::open(config, disk, seed.into(), seed, now).unwrap());
        let history = driver.components().services.block_store.restart_history();
        self.incarnations[index] = history.get_incarnation();
        for (peer_index, peer) in self.nodes.iter_mut().enumerate() {
            if let Some(peer) = peer
                && self.incarnations[peer_index] == self.incarnations[index]
            {
                for (driver, other_index) in [(peer, index), (&mut driver, peer_index)] {
                    let event = PeerEvent::Connected(ValidatorId(other_index as u32));
                    driver.handle_event(now, Lane::Consensus, event).unwrap();
                }
            }
        }
        self.nodes[index] = Some(driver);
    }

    /// Stops a validator by a power loss. Delayed sync responses still reach it after a restart.
    pub fn crash_node(&mut self, index: usize) {
        self.nodes[index] = None;
        let seed = self.take_sequence();
        self.disks[index].lose_power(seed);
        self.disks[index].clear_faults();
        for (recipient, inbox) in self.inboxes.iter_mut().enumerate() {
            inbox.retain(|_, (sender, lane, _)| {
                *sender != index && (recipient != index || *lane == Lane::Sync)
            });
        }
        let now = self.get_now();
        for peer in self.nodes.iter_mut().flatten() {
            let event = PeerEvent::Disconnected(ValidatorId(index as u32));
            peer.handle_event(now, Lane::Consensus, event).unwrap();
        }
    }

    /// Keeps the subject stopped for `block_count` blocks, and does not restart it.
    pub fn stop_subject_for(&mut self, block_count: u64) {
        self.crash_node(SUBJECT);
        self.finalize_blocks(block_count);
    }

    pub fn finalize_blocks(&mut self, block_count: u64) {
        let get_height = |cluster: &Self| cluster.get_reference().ledger.get_finalized_height().0;
        let expected_height = get_height(self) + block_count;
        self.wait_until(|cluster| get_height(cluster) >= expected_height);
    }

    /// Restarts the other validators with data loss from their current blocks, after the subject has
    /// finalized `block_count` more. Does not restart the subject.
    pub fn reverse_blocks(&mut self, block_count: u64) {
        self.reverse_blocks_with_clock(block_count, Self::get_now);
    }

    /// Like [`Self::reverse_blocks`]. `get_time` returns the time of the reports, which determines
    /// the number of skipped terms.
    pub fn reverse_blocks_with_clock(&mut self, block_count: u64, get_time: fn(&Self) -> Now) {
        self.reverse_changes(get_time, |cluster| cluster.finalize_blocks(block_count));
    }

    /// Like [`Self::reverse_blocks_with_clock`], for the blocks that `change_chain` finalizes.
    pub fn reverse_changes(
        &mut self,
        get_time: fn(&Self) -> Now,
        change_chain: impl FnOnce(&mut Self),
    ) {
        let signers = SUBJECT + 1..self.nodes.len();
        let backups = Vec::from_iter(signers.clone().map(|index| {
            self.get_store(index).flush().unwrap();
            self.disks[index].deep_copy()
        }));
        change_chain(self);
        self.get_store(SUBJECT).flush().unwrap();
        (0..self.nodes.len()).for_each(|index| self.crash_node(index));
        for (index, backup) in signers.clone().zip(backups) {
            remove_wal(&backup);
            self.disks[index] = backup;
        }
        let open_validator = |index: usize| {
            let disk = Arc::new(self.disks[index].clone());
            StoppedValidator::open(self.configs[index].clone(), disk, get_time(self)).unwrap()
        };
        let validators = signers.clone().map(open_validator);
        let reports = Vec::from_iter(validators.clone().map(|validator| validator.sign_report()));
        let votes = Vec::from_iter(validators.clone().map(|mut validator| {
            let plan = validator.build_plan(&reports).unwrap();
            validator.sign_plan(plan, true).unwrap()
        }));
        let restarts = validators.map(|validator| validator.finish_restart(&votes).unwrap());
        for (index, restart) in signers.zip(Vec::from_iter(restarts)) {
            self.configs[index].restarts = restart.restarts;
            self.start_node(index);
        }
    }

    /// Ends the epoch by rotating the keys of validator `id`.
    pub fn rotate_keys(&mut self, id: u32) {
        self.apply_change(|validators| build_key_rotation(validators, ValidatorId(id), 1));
    }

    /// Ends the epoch by removing validator `id`, which keeps running.
    pub fn remove_validator(&mut self, id: u32) {
        self.apply_change(|validators| {
            build_membership_change(validators, &[ValidatorId(id)], 0, None)
        });
    }

    fn apply_change(&mut self, build_change: impl Fn(&ValidatorSet) -> ValidatorChange) {
        let validators = self
            .get_reference()
            .ledger
            .get_state()
            .validator_set()
            .clone();
        let batch_id = self.create_batch_id();
        self.submit_batch(&build_change(&validators).build_batch(batch_id).unwrap());
        self.wait_until(|cluster| {
            cluster.get_reference().block_store.get_tip().epoch > validators.epoch()
        });
    }

    pub fn submit_batch(&mut self, batch: &Batch) {
        let now = self.get_now();
        for node in self.nodes[SUBJECT + 1..].iter_mut().flatten() {
            // A validator without the restart block takes such an ID for a future one.
            if node.components().services.is_serving()
                || batch.key().id.timestamp_ms() <= now.unix_ms
            {
                node.submit_batch(now, batch).unwrap();
            }
        }
    }

    /// Runs until `condition` holds, and returns the virtual time that this took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.elapsed;
        while !condition(self) {
            assert!(
                self.elapsed < started_at + TIMEOUT,
                "timeout at height {}: {:?}",
                self.get_store(SUBJECT).get_tip().height,
                self.get_progress()
            );
            self.run_tick();
        }
        self.elapsed - started_at
    }

    /// Starts the subject, and returns the time until it votes and serves the current height.
    #[track_caller]
    pub fn rejoin_subject(&mut self) -> Duration {
        self.start_node(SUBJECT);
        self.wait_until(Self::has_subject_rejoined)
    }

    pub fn has_subject_rejoined(&self) -> bool {
        let engine = self.get_node(SUBJECT);
        engine.validator.get_activity() == Activity::Voting
            && engine.services.is_serving()
            && engine.services.ledger.get_state().digest()
                == self.get_reference().ledger.get_state().digest()
    }

    #[track_caller]
    pub fn wait_for_backfill(&mut self) {
        self.wait_until(|cluster| {
            cluster.get_store(SUBJECT).list_missing_ranges().is_empty()
                && cluster.get_progress().phase == SyncPhase::Idle
        });
    }

    /// Waits for backfill, then compares every block of the subject with the reference's.
    #[track_caller]
    pub fn assert_complete_history(&mut self) {
        self.wait_for_backfill();
        self.wait_until(Self::has_subject_rejoined);
        for height in (0..=self.get_store(SUBJECT).get_tip().height.0).map(Height) {
            let [actual, expected] = [self.get_store(SUBJECT), &self.get_reference().block_store]
                .map(|store| store.get_encoded_block(height).unwrap().into_option());
            assert!(
                actual.is_some() && actual == expected,
                "block {height} differs"
            );
        }
    }

    fn run_tick(&mut self) {
        self.elapsed += TICK;
        let now = self.get_now();
        if now
            .unix_ms
            .is_multiple_of(self.network.genesis.parameters().block_interval_ms)
        {
            let id = self.create_batch_id();
            self.submit_batch(&self.network.sign_transfers(
                ParticipantId(0),
                id,
                vec![build_transfer(1, 15, 3)],
            ));
        }
        for index in 0..self.nodes.len() {
            let Some(mut node) = self.nodes[index].take() else {
                continue;
            };
            match self.step_node(index, &mut node) {
                Ok(()) => self.nodes[index] = Some(node),
                Err(EngineError::Storage(saltmarsh_storage::StorageError::Io { .. })) => {
                    self.crash_node(index)
                }
                Err(EngineError::LaterIncarnation(later)) => {
                    drop(node);
                    self.crash_node(index);
                    self.configs[index].restarts = later.to_config();
                    self.start_node(index);
                }
                Err(EngineError::Forked(fork)) if index == SUBJECT => self.fork = Some(fork),
                Err(error) => panic!("validator {index} failed: {error}"),
            }
        }
    }

    fn send_bytes(
        &mut self,
        sender: usize,
        recipient: usize,
        delay: Duration,
        lane: Lane,
        bytes: Bytes,
    ) {
        if self.nodes[recipient].is_some() {
            let key = (self.elapsed + TICK + delay, self.take_sequence());
            self.inboxes[recipient].insert(key, (sender, lane, bytes));
        }
    }

    fn step_node(&mut self, index: usize, node: &mut Driver) -> Result<(), EngineError> {
        let now = self.get_now();
        let is_foreign = |peer: usize| self.incarnations[peer] != self.incarnations[index];
        let foreign_peers =
            (0..self.nodes.len()).filter(|&peer| self.nodes[peer].is_some() && is_foreign(peer));
        let synchronizer = &mut node.components_mut().synchronizer;
        synchronizer.set_foreign_peers(foreign_peers.map(|peer| ValidatorId(peer as u32)));
        let arrivals = self.inboxes[index].extract_if(..=(now.monotonic, u64::MAX), |_, _| true);
        for (_, (sender, lane, bytes)) in arrivals {
            let event = match is_foreign(sender) {
                true => PeerEvent::ForeignMessage(ValidatorId(sender as u32), bytes),
                false => PeerEvent::Message(ValidatorId(sender as u32), bytes),
            };
            node.handle_event(now, lane, event)?;
        }
        for task in Task::ALL {
            if index == SUBJECT && self.stalled_tasks.contains(&task) {
                continue;
            }
            let mut is_due = node
                .get_deadline(task)
                .is_some_and(|time| time <= now.monotonic);
            // A tick is longer than any sleep.
            while node.take_wake_time(task).is_some() || is_due {
                is_due = false;
                let output = node.run_task(now, task)?;
                self.dispatch_output(index, output);
            }
        }
        Ok(())
    }

    fn dispatch_output(&mut self, index: usize, output: TaskOutput) {
        match output {
            TaskOutput::Consensus(output) => {
                for (destination, message) in output.messages {
                    self.send_consensus_message(index, destination, message);
                }
            }
            TaskOutput::Relay(output) => {
                for (peer, message) in output.messages {
                    let bytes = message.to_bytes().into();
                    self.send_bytes(index, peer.0 as usize, Duration::ZERO, Lane::Batch, bytes);
                }
            }
            TaskOutput::Sync(output) => self.dispatch_sync_output(index, output),
            TaskOutput::Import { is_snapshot } => {
                self.installed_snapshot_count += usize::from(is_snapshot)
            }
            TaskOutput::Checkpoint(_) | TaskOutput::None => {}
        }
    }

    fn send_consensus_message(
        &mut self,
        sender: usize,
        destination: Destination,
        mut message: Message,
    ) {
        if self.is_subject_silent && sender == SUBJECT {
            return;
        }
        if self.false_claimants.contains(&sender) {
            let height = &mut message.status.finalized_height.0;
            *height = height.saturating_add(self.claimed_lead_blocks);
        }
        if self.lagging_claimants.contains(&sender) {
            message.status.finalized_height.0 = 1;
        }
        let bytes = Bytes::from(message.to_bytes());
        for recipient in 0..self.nodes.len() {
            if [
                Destination::All,
                Destination::Peer(ValidatorId(recipient as u32)),
            ]
            .contains(&destination)
            {
                self.send_bytes(
                    sender,
                    recipient,
                    Duration::ZERO,
                    Lane::Consensus,
                    bytes.clone(),
                );
            }
        }
    }

    fn dispatch_sync_output(&mut self, index: usize, output: SyncOutput) {
        self.suspended_peers
            .extend(output.suspensions.iter().map(|(peer, _)| peer.0 as usize));
        for (peer, mut message) in output.messages {
            let recipient = peer.0 as usize;
            self.sync_message_count += 1;
            let delay = match &mut message {
                SyncMessage::Request { request, .. } => {
                    self.requests
                        .extend((index == SUBJECT).then_some((recipient, *request)));
                    Some(Duration::ZERO)
                }
                SyncMessage::Response { response, .. } => (self.response_filter)(index, response),
            };
            if let Some(delay) = delay {
                self.send_bytes(
                    index,
                    recipient,
                    delay,
                    Lane::Sync,
                    message.to_bytes().into(),
                );
            }
        }
    }
}

/// Deletes the WAL of `disk`, because a backup has none.
pub fn remove_wal(disk: &MemoryFileSystem) {
    for name in disk.list_directory("wal").unwrap() {
        disk.remove_file(&format!("wal/{name}")).unwrap();
    }
}
