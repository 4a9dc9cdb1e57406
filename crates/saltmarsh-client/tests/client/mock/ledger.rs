//! The chain that all mock validators serve. Every transfer settles.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use saltmarsh_api::{ClaimRequest, Cursor, Execution, FeedEntry};
use saltmarsh_client::generate_batch_id;
use saltmarsh_crypto::merkle::MerkleTree;
use saltmarsh_types::testing::{TestChain, build_key_rotation, build_membership_change};
use saltmarsh_types::{
    Batch, BatchKey, Claims, ClaimsBuilder, Finalization, Genesis, Height, MAX_TRANSFERS, Outcome,
    Parameters, ValidatorId, list_receipts,
};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

#[derive(Debug, Clone, Copy)]
pub struct Timing {
    pub block_interval: Duration,
    /// The delay to the leader, by validator index modulo the length.
    pub forwarding_delays_ms: &'static [u64],
    /// The time from a proposal to its finalization.
    pub finality_delay: Duration,
}

pub struct Ledger {
    timing: Timing,
    parameters: Parameters,
    /// Each batch with the time at which it reaches the leader.
    mempool: Mutex<Vec<(Instant, Batch)>>,
    is_stalled: Mutex<bool>,
    state: RwLock<State>,
    new_block: watch::Sender<()>,
}

pub struct State {
    pub chain: TestChain,
    pub executions: HashMap<BatchKey, Execution>,
    pub finalizations: BTreeMap<Height, Finalization>,
    receipts_trees: HashMap<Height, MerkleTree>,
    /// The timestamp of new blocks; by default the local clock.
    fixed_timestamp_ms: Option<u64>,
}

impl Ledger {
    pub(super) fn new(genesis: &Genesis, timing: Timing) -> Self {
        let mut state = State {
            chain: TestChain::new(genesis),
            executions: HashMap::new(),
            finalizations: BTreeMap::new(),
            receipts_trees: HashMap::new(),
            fixed_timestamp_ms: None,
        };
        state.append_block(Vec::new(), genesis.parameters());
        Self {
            timing,
            parameters: *genesis.parameters(),
            mempool: Mutex::default(),
            is_stalled: Mutex::new(false),
            state: RwLock::new(state),
            new_block: watch::Sender::new(()),
        }
    }

    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read()
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        *self.is_stalled.lock() = is_stalled;
    }

    /// Appends a block with `timestamp_ms`, which all later blocks also have.
    pub fn set_time(&self, timestamp_ms: u64) {
        let mut state = self.state.write();
        state.fixed_timestamp_ms = Some(timestamp_ms);
        state.append_block(Vec::new(), &self.parameters);
    }

    /// Replaces the blocks from `height` on as a coordinated restart does, and returns the restart block's header.
    pub fn restart_at(&self, height: Height) -> saltmarsh_types::Header {
        let mut state = self.state.write();
        let last = state.chain.last_block().header.clone();
        let timestamp_ms = last.timestamp_ms + self.parameters.batch_ttl_ms + 1;
        state.chain = state.chain.fork_at(height.0 - 1);
        state.finalizations.split_off(&height);
        (state.executions).retain(|_, execution| execution.height < height);
        state.fixed_timestamp_ms = Some(timestamp_ms);
        state.chain.append_block_with(vec![], vec![], |header| {
            header.timestamp_ms = timestamp_ms;
            header.view.0 = last.view.0 + 1000;
        });
        state.finalize_last_block();
        state.chain.last_block().header.clone()
    }

    /// Ends the epoch with a change of all keys of `validator`.
    pub fn rotate_keys(&self, validator: ValidatorId) {
        let mut state = self.state.write();
        let change = build_key_rotation(state.chain.validators(), validator, 1);
        state.chain.append_validator_change(&change);
        state.finalize_last_block();
    }

    /// Ends the epoch with an update that sets `api_url`, and the keys of `key_generation`.
    pub fn move_validator(&self, validator: ValidatorId, api_url: &str, key_generation: u32) {
        use saltmarsh_types::testing::{derive_validator_keys, find_validator_keys};
        use saltmarsh_types::{
            DescriptorContext, DescriptorFields, ValidatorChange, ValidatorDescriptor,
        };
        let mut state = self.state.write();
        let current = state.chain.validators();
        let member = current.find_member(validator).unwrap();
        let keys = derive_validator_keys(current.scheme(), validator, key_generation);
        let fields = DescriptorFields::new(&member.name, &member.peer_address, api_url, &keys);
        let context = DescriptorContext::for_update(current, member);
        let change = ValidatorChange::sign_update(
            ValidatorDescriptor::sign(context, fields, &keys),
            &find_validator_keys(member).administration_key,
        );
        state.chain.append_validator_change(&change);
        state.finalize_last_block();
    }

    pub fn change_members(&self, removed: &[ValidatorId], added_count: u32) {
        let mut state = self.state.write();
        let change = build_membership_change(state.chain.validators(), removed, added_count, None);
        state.chain.append_validator_change(&change);
        state.finalize_last_block();
    }

    pub(super) fn insert_batch(&self, batch: Batch, validator_index: usize) {
        let delays_ms = self.timing.forwarding_delays_ms;
        let delay = Duration::from_millis(delays_ms[validator_index % delays_ms.len()]);
        self.mempool.lock().push((Instant::now() + delay, batch));
    }

    /// Returns the execution of `key`, or `None` once it has expired.
    pub(super) async fn wait_for_batch(&self, key: BatchKey) -> Option<Execution> {
        let mut new_block = self.new_block.subscribe();
        let valid_until_ms = *self.parameters.get_validity_range(&key.id).end();
        loop {
            {
                let state = self.state();
                let execution = state.executions.get(&key);
                if execution.is_some()
                    || state.chain.last_block().header.timestamp_ms > valid_until_ms
                {
                    return execution.cloned();
                }
            }
            new_block.changed().await.unwrap();
        }
    }

    pub(super) async fn produce_blocks(self: Arc<Self>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::join!(self.propose_blocks(sender), self.finalize_blocks(receiver));
    }

    async fn propose_blocks(&self, proposals: mpsc::UnboundedSender<(Instant, Vec<Batch>)>) {
        let mut interval = tokio::time::interval(self.timing.block_interval);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            if *self.is_stalled.lock() {
                continue;
            }
            let now = Instant::now();
            let batches: Vec<_> = self
                .mempool
                .lock()
                .extract_if(.., |(arrives_at, _)| *arrives_at <= now)
                .map(|(_, batch)| batch)
                .collect();
            proposals.send((now, batches)).unwrap();
        }
    }

    async fn finalize_blocks(&self, mut proposals: mpsc::UnboundedReceiver<(Instant, Vec<Batch>)>) {
        while let Some((proposed_at, batches)) = proposals.recv().await {
            tokio::time::sleep_until(proposed_at + self.timing.finality_delay).await;
            let mut blocks = batches.chunks(MAX_TRANSFERS);
            for block in [blocks.next().unwrap_or_default()]
                .into_iter()
                .chain(blocks)
            {
                self.state
                    .write()
                    .append_block(block.to_vec(), &self.parameters);
            }
            self.new_block.send_replace(());
        }
    }
}

impl State {
    pub fn get_height(&self) -> Height {
        self.chain.last_block().header.height
    }

    fn append_block(&mut self, mut batches: Vec<Batch>, parameters: &Parameters) {
        let timestamp_ms = self
            .fixed_timestamp_ms
            .unwrap_or_else(|| generate_batch_id().timestamp_ms());
        let mut keys = HashSet::new();
        batches.retain(|batch| {
            let key = batch.key();
            parameters
                .get_validity_range(&key.id)
                .contains(&timestamp_ms)
                && !self.executions.contains_key(&key)
                && keys.insert(key)
        });
        let outcomes = vec![Outcome::Settled; batches.iter().map(Batch::receipt_count).sum()];
        self.chain.append_block_with(batches, outcomes, |header| {
            header.timestamp_ms = timestamp_ms
        });
        self.finalize_last_block();
    }

    fn finalize_last_block(&mut self) {
        let block = self.chain.last_block();
        let height = block.header.height;
        self.executions.extend(block.list_batches().map(|executed| {
            (
                executed.batch.key(),
                Execution::new(&block.header, &executed),
            )
        }));
        self.receipts_trees
            .insert(height, block.build_receipts_tree());
        self.finalizations
            .insert(height, self.chain.certify_block(height.0));
    }

    /// Proves the transfers, batches and blocks in `requests`.
    pub(super) fn build_claims(
        &self,
        certified_height: Height,
        requests: &[ClaimRequest],
    ) -> Claims {
        let mut builder =
            ClaimsBuilder::new(&self.chain.blocks[certified_height.0 as usize].header);
        for request in requests {
            let (participant, id, index) = match *request {
                ClaimRequest::Transfer {
                    participant,
                    batch_id,
                    index,
                } => (participant, batch_id, Some(index)),
                ClaimRequest::Batch {
                    participant,
                    batch_id,
                } => (participant, batch_id, None),
                ClaimRequest::Block { height } => {
                    let path = self.chain.build_history_path(height.0, certified_height.0);
                    builder
                        .add_block(&self.chain.blocks[height.0 as usize].header, &path)
                        .unwrap();
                    continue;
                }
                _ => continue,
            };
            let key = BatchKey { id, participant };
            let Execution {
                height,
                first_index,
                ..
            } = self.executions[&key];
            let block = &self.chain.blocks[height.0 as usize];
            let path = self.chain.build_history_path(height.0, certified_height.0);
            let tree = self.receipts_trees.get(&height);
            match index {
                Some(index) => {
                    builder.add_receipt(block, &path, (first_index + index).into(), tree)
                }
                None => builder.add_batch(block, &path, &key, tree),
            }
            .unwrap();
        }
        builder.build()
    }

    pub fn list_entries(&self) -> Vec<FeedEntry> {
        let mut entries = Vec::new();
        for block in &self.chain.blocks {
            for (index, receipt) in (0..).zip(list_receipts(&block.batches, &block.outcomes)) {
                entries.extend(FeedEntry::from_receipt(
                    Cursor {
                        height: block.header.height,
                        index,
                    },
                    block.header.timestamp_ms,
                    &receipt,
                ));
            }
        }
        entries
    }
}
