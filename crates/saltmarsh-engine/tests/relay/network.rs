//! A network in virtual time. Node `i` is validator `i`, and participant `i` owns account `i`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_consensus::{MIN_FULL_BUDGET_BYTES, Term};
use saltmarsh_engine::{BatchRelay, Now, ObservedProposal, PeerEvent, RelayChannel, RelayMessage};
use saltmarsh_ledger::{Ledger, Mempool, MempoolLimits, ObservedBlock};
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};
use saltmarsh_types::{Batch, BatchId, Block, Encode, ParticipantId, ValidatorId, View};

pub const DELAY_MS: u64 = 40;
const QUEUE_DELAY_MS: u64 = 60;
const STEP_MS: u64 = 10;

pub struct Node {
    pub mempool: Arc<Mempool>,
    pub channel: Arc<Mutex<RelayChannel>>,
    pub relay: BatchRelay,
    pub verification_count: usize,
}

#[derive(Clone)]
pub struct Sent {
    pub time_ms: u64,
    pub sender: usize,
    pub recipient: usize,
    pub message: RelayMessage,
}

pub struct Network {
    pub keys: TestNetwork,
    pub ledger: Ledger,
    pub nodes: Vec<Node>,
    pub leader: usize,
    /// The nodes whose messages are lost.
    pub muted_nodes: BTreeSet<usize>,
    /// The nodes whose messages take [`QUEUE_DELAY_MS`] longer.
    pub delayed_nodes: BTreeSet<usize>,
    pub sent: Vec<Sent>,
    pub now_ms: u64,
    /// The time from the arrival of a block to its finality.
    pub finality_delay_ms: u64,
    in_flight: Vec<Sent>,
    term: Term,
    sequence: u64,
}

pub fn get_id(node: usize) -> ValidatorId {
    ValidatorId(node as u32)
}

impl Network {
    /// Node 0 leads. Each validator's share of the capacity is the default one of 151 validators.
    pub fn new(validator_count: usize) -> Self {
        let mut config = TestConfig {
            validator_count: validator_count as u32,
            participant_count: 4,
            account_count: 4,
            ..TestConfig::default()
        };
        config.parameters.max_payload_bytes_per_s =
            config.parameters.max_payload_bytes_per_s * validator_count as u64 / 151;
        let keys = TestNetwork::new(&config);
        let ledger = Ledger::from_genesis(Arc::new(keys.genesis.clone()));
        let build_node = |node| {
            let mempool = Arc::new(Mempool::new(ledger.get_reader(), MempoolLimits::default()));
            let channel = Arc::new(Mutex::new(RelayChannel::default()));
            let mut relay =
                BatchRelay::new(get_id(node), mempool.clone(), channel.clone(), node as u64);
            for peer in (0..validator_count)
                .filter(|&peer| peer != node)
                .map(get_id)
            {
                relay.handle_event(PeerEvent::Connected(peer));
                channel
                    .lock()
                    .round_trips
                    .insert(peer, Duration::from_millis(2 * DELAY_MS));
            }
            Node {
                mempool,
                channel,
                relay,
                verification_count: 0,
            }
        };
        let mut network = Self {
            nodes: (0..validator_count).map(build_node).collect(),
            keys,
            ledger,
            leader: 0,
            muted_nodes: BTreeSet::new(),
            delayed_nodes: BTreeSet::new(),
            sent: Vec::new(),
            now_ms: config.timestamp_ms,
            finality_delay_ms: 0,
            in_flight: Vec::new(),
            term: Term(0),
            sequence: 0,
        };
        network.start_term(0);
        network.run_for(STEP_MS);
        network
    }

    pub fn start_term(&mut self, leader: usize) {
        (self.leader, self.term) = (leader, self.term.next());
        for node in &self.nodes {
            let mut channel = node.channel.lock();
            (channel.leader, channel.probable_successor) = (Some(get_id(leader)), None);
        }
    }

    pub fn set_connected(&mut self, node: usize, peer: usize, is_connected: bool) {
        let build_event = if is_connected {
            PeerEvent::Connected
        } else {
            PeerEvent::Disconnected
        };
        self.nodes[node]
            .relay
            .handle_event(build_event(get_id(peer)));
        self.nodes[peer]
            .relay
            .handle_event(build_event(get_id(node)));
    }

    pub fn allocate_id(&mut self) -> BatchId {
        self.sequence += 1;
        build_batch_id(self.now_ms, self.sequence)
    }

    /// A transfer takes 13 bytes.
    pub fn sign_batch(&mut self, participant: u32, transfer_count: usize) -> Batch {
        let (id, transfer) = (self.allocate_id(), build_transfer(participant, 0, u64::MAX));
        self.keys.sign_transfers(
            ParticipantId(participant),
            id,
            vec![transfer; transfer_count],
        )
    }

    pub fn submit_batch(&mut self, node: usize, participant: u32, transfer_count: usize) -> Batch {
        let batch = self.sign_batch(participant, transfer_count);
        self.nodes[node]
            .mempool
            .submit_batch(&batch, self.now_ms)
            .unwrap();
        batch
    }

    pub fn deliver_message(&mut self, sender: usize, recipient: usize, message: &RelayMessage) {
        self.nodes[recipient].relay.handle_event(PeerEvent::Message(
            get_id(sender),
            message.to_bytes().into(),
        ));
    }

    /// The last node gives `batch` to all but the leader.
    pub fn hide_batch(&mut self, batch: &Batch) {
        for node in 0..self.nodes.len() - 1 {
            if node != self.leader {
                self.deliver_message(
                    self.nodes.len() - 1,
                    node,
                    &RelayMessage::Shared(vec![batch.clone()]),
                );
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.now_ms += STEP_MS;
            let is_due = |sent: &mut Sent| {
                let is_delayed = self.delayed_nodes.contains(&sent.sender);
                sent.time_ms + DELAY_MS + QUEUE_DELAY_MS * u64::from(is_delayed) <= self.now_ms
            };
            for sent in Vec::from_iter(self.in_flight.extract_if(.., is_due)) {
                self.deliver_message(sent.sender, sent.recipient, &sent.message);
            }
            let now = Now {
                monotonic: Duration::from_millis(self.now_ms),
                unix_ms: self.now_ms,
            };
            for (sender, node) in self.nodes.iter_mut().enumerate() {
                let output = node.relay.step(now);
                node.verification_count += output.verification_count;
                for (recipient, message) in output.messages {
                    let sent = Sent {
                        time_ms: self.now_ms,
                        sender,
                        recipient: recipient.0 as usize,
                        message,
                    };
                    if !self.muted_nodes.contains(&sender) {
                        self.in_flight.push(sent.clone());
                        self.sent.push(sent);
                    }
                }
            }
        }
    }

    /// Delivers and finalizes `block`, and returns the number of nodes that have a verdict on it.
    pub fn publish_block(&mut self, block: &Block) -> usize {
        self.run_for(DELAY_MS);
        self.ledger.validate_block(block).unwrap();
        let digest = block.header.compute_digest();
        for node in &self.nodes {
            node.channel.lock().proposals.push(ObservedProposal {
                block: ObservedBlock::new(&self.ledger, &digest).unwrap(),
                term: self.term,
                leader: get_id(self.leader),
                received_at: Duration::from_millis(self.now_ms),
                guaranteed_budget_bytes: MIN_FULL_BUDGET_BYTES,
            });
            node.mempool.set_tip(&self.ledger, &digest);
        }
        self.run_for(self.finality_delay_ms);
        self.ledger.finalize_block(&digest);
        for node in &self.nodes {
            node.mempool.set_tip(&self.ledger, &digest);
        }
        self.run_for(STEP_MS);
        self.nodes
            .iter()
            .filter(|node| node.channel.lock().censored_term.take() == Some(self.term))
            .count()
    }

    pub fn build_block(&mut self, timestamp_ms: u64, batches: &[Batch]) -> Block {
        let parent = self.ledger.get_finalized_digest();
        self.ledger
            .build_block_from_batches(&parent, self.get_next_view(), timestamp_ms, batches)
            .unwrap()
    }

    fn get_next_view(&self) -> View {
        self.ledger.get_finalized_header().view.next()
    }

    /// Publishes a block of `batches`, and returns after `interval_ms`.
    pub fn propose_batches(&mut self, interval_ms: u64, batches: &[Batch]) -> usize {
        self.run_for(interval_ms - DELAY_MS - STEP_MS);
        let block = self.build_block(self.now_ms, batches);
        self.publish_block(&block)
    }

    /// Publishes a block from the leader's mempool, and returns after `interval_ms`.
    pub fn propose_honestly(&mut self, interval_ms: u64) -> usize {
        self.run_for(interval_ms - DELAY_MS - STEP_MS);
        let (parent, mempool) = (
            self.ledger.get_finalized_digest(),
            &self.nodes[self.leader].mempool,
        );
        let block = self.ledger.build_block(
            &parent,
            self.get_next_view(),
            self.now_ms,
            mempool,
            MIN_FULL_BUDGET_BYTES,
        );
        self.publish_block(&block.unwrap())
    }

    pub fn count_holders(&self, batch: &Batch) -> usize {
        self.nodes
            .iter()
            .filter(|node| node.mempool.contains_batch(&batch.key()))
            .count()
    }

    /// Returns the recipient of each copy of `batch` that a relay has sent.
    pub fn list_recipients(&self, batch: &Batch) -> Vec<usize> {
        let copies = self
            .sent
            .iter()
            .filter(|sent| sent.message.batches().contains(batch));
        copies.map(|sent| sent.recipient).collect()
    }

    pub fn count_copies(&self, batch: &Batch, recipient: usize) -> usize {
        self.list_recipients(batch)
            .into_iter()
            .filter(|&node| node == recipient)
            .count()
    }
}
