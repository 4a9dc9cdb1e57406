//! A chain of well-formed blocks whose outcomes and state the test chooses. Nothing is executed.

use std::collections::BTreeMap;

use saltmarsh_crypto::merkle::{self, Frontier, MerkleTree};
use saltmarsh_crypto::{Digest, hash_bytes};

use super::certify_header;
use crate::{
    AccountId, AccountValue, Batch, ClaimsBuilder, Entry, EntryState, EntryValues, Epoch,
    ExecutedBlock, Finalization, Genesis, Header, Height, Outcome, ParticipantId, PinnedCheckpoint,
    Proof, SaltedTree, Start, StateSummary, Transition, TransitionChain, ValidatorChange,
    ValidatorSet, derive_entries, encode_payload, hash_history_leaf, hash_receipts,
};

#[derive(Default)]
struct UnusedState {
    accounts: BTreeMap<AccountId, AccountValue>,
    feed_starts: BTreeMap<ParticipantId, Start>,
}

impl EntryState for UnusedState {
    fn find_account(
        &mut self,
        account: AccountId,
        _: usize,
        _: usize,
    ) -> Option<(ParticipantId, &mut AccountValue)> {
        Some((ParticipantId(0), self.accounts.entry(account).or_default()))
    }

    fn find_owners(&mut self, _: usize) -> Option<[ParticipantId; 2]> {
        Some([ParticipantId(0); 2])
    }

    fn find_feed_start(&mut self, participant: ParticipantId) -> Option<&mut Start> {
        Some(self.feed_starts.entry(participant).or_default())
    }
}

#[derive(Debug, Clone)]
pub struct TestChain {
    /// Indexed by height.
    pub blocks: Vec<ExecutedBlock>,
    pub transitions: TransitionChain,
    /// The state that the next headers commit to.
    pub state_summary: Option<StateSummary>,
    history: Frontier,
}

impl TestChain {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            blocks: vec![genesis.build_block()],
            transitions: TransitionChain::new(genesis.clone()),
            state_summary: None,
            history: Frontier::default(),
        }
    }

    /// Returns a copy that ends at block `height`.
    pub fn fork_at(&self, height: u64) -> Self {
        let mut fork = Self::new(self.transitions.genesis());
        fork.blocks = self.blocks[..=height as usize].to_vec();
        for block in &self.blocks[..height as usize] {
            fork.history.push(hash_history_leaf(&block.digest));
        }
        for transition in self.transitions.transitions() {
            if transition.finalization.header.height.0 <= height {
                fork.transitions
                    .push(transition.clone())
                    .expect("the transition was verified");
            }
        }
        fork
    }

    /// The validator set of the next block.
    pub fn validators(&self) -> &ValidatorSet {
        self.transitions.latest_validator_set()
    }

    pub fn get_validator_set(&self, epoch: u64) -> &ValidatorSet {
        self.transitions
            .get_validator_set(Epoch(epoch))
            .expect("epoch has started")
    }

    pub fn last_block(&self) -> &ExecutedBlock {
        self.blocks.last().expect("the genesis block exists")
    }

    pub fn append_block(&mut self, batches: Vec<Batch>, outcomes: Vec<Outcome>) -> &ExecutedBlock {
        self.append_block_with(batches, outcomes, |_| {})
    }

    /// Like [`Self::append_block`], and calls `edit_header` before computing the digest.
    pub fn append_block_with(
        &mut self,
        batches: Vec<Batch>,
        outcomes: Vec<Outcome>,
        edit_header: impl FnOnce(&mut Header),
    ) -> &ExecutedBlock {
        let parent_digest = self.last_block().digest;
        self.history.push(hash_history_leaf(&parent_digest));
        let parent = &self.last_block().header;
        let payload = encode_payload(&batches);
        let transfer_count: usize = batches.iter().map(|batch| batch.transfers().len()).sum();
        let mut header = Header {
            version: self.validators().rules().header_version,
            epoch: self.validators().epoch(),
            height: parent.height.next(),
            view: parent.view.next(),
            parent: parent_digest,
            timestamp_ms: parent.timestamp_ms + self.validators().parameters().block_interval_ms,
            payload_size: payload.len() as u32,
            payload_digest: hash_bytes(&payload),
            receipt_count: outcomes.len() as u32,
            receipts_root: merkle::compute_root(&hash_receipts(&batches, &outcomes)),
            history_root: self.history.root(),
            total_transfer_count: parent.total_transfer_count + transfer_count as u64,
            validator_set: parent.next_validator_set,
            ..parent.clone()
        };
        if let Some(summary) = &self.state_summary {
            header.checkpoint_height = summary.checkpoint_height;
            header.state_root = summary.compute_root();
        }
        let mut entry_values = EntryValues::default();
        if header.version.has_entries() {
            let entries = self.derive_next_entries(&batches, &outcomes);
            entry_values = EntryValues::new(header.height, &entries, &parent_digest);
            header.entries_root = SaltedTree::new(entries, parent_digest).root();
        }
        edit_header(&mut header);
        self.blocks.push(ExecutedBlock {
            entry_values,
            digest: header.compute_digest(),
            header,
            payload,
            batches,
            outcomes,
        });
        self.last_block()
    }

    /// Returns well-formed entries, as if participant 0 owned every account and none had been used.
    fn derive_next_entries(&self, batches: &[Batch], outcomes: &[Outcome]) -> Vec<Entry> {
        let height = self.last_block().header.height.next();
        derive_entries(height, batches, outcomes, &mut UnusedState::default())
            .expect("each receipt has an outcome")
    }

    /// Appends the block that contains `change` and ends the epoch.
    pub fn append_validator_change(&mut self, change: &ValidatorChange) {
        let parent = &self.last_block().header;
        let height = parent.height.next();
        let next_validators = change
            .apply(self.validators(), height)
            .expect("change applies");
        let batch = change
            .build_batch(super::build_batch_id(parent.timestamp_ms, height.0))
            .expect("change fits in a batch");
        self.append_block_with(vec![batch], vec![Outcome::Settled], |header| {
            header.next_validator_set = next_validators.digest();
        });
        let finalization = self.certify_block(height.0);
        self.transitions
            .push(Transition {
                finalization,
                next_validators,
            })
            .expect("the transition is valid");
    }

    pub fn certify_block(&self, height: u64) -> Finalization {
        let header = &self.blocks[height as usize].header;
        certify_header(self.get_validator_set(header.epoch.0), header)
    }

    pub fn get_pin(&self, height: u64) -> PinnedCheckpoint {
        PinnedCheckpoint {
            height: Height(height),
            digest: self.blocks[height as usize].digest,
        }
    }

    /// Returns the history path of block `height`; it is empty for the certified block.
    pub fn build_history_path(&self, height: u64, certified_height: u64) -> Vec<Digest> {
        if height == certified_height {
            return Vec::new();
        }
        let ancestors = self.blocks[..certified_height as usize].iter();
        MerkleTree::new(
            ancestors
                .map(|block| hash_history_leaf(&block.digest))
                .collect(),
        )
        .get_path(height as usize)
    }

    /// Returns a proof of the claims that `add_claims` adds.
    pub fn build_proof(
        &self,
        certified_height: u64,
        add_claims: impl FnOnce(&mut ClaimsBuilder),
    ) -> Proof {
        let finalization = self.certify_block(certified_height);
        let mut builder = ClaimsBuilder::new(&finalization.header);
        add_claims(&mut builder);
        Proof {
            finalization,
            claims: builder.build(),
        }
    }

    pub fn prove_blocks(&self, certified_height: u64, heights: &[u64]) -> Proof {
        self.build_proof(certified_height, |builder| {
            for &height in heights {
                let path = self.build_history_path(height, certified_height);
                builder
                    .add_block(&self.blocks[height as usize].header, &path)
                    .expect("the block exists");
            }
        })
    }

    /// Returns a proof of `receipts`, which are `(height, position)` pairs.
    pub fn prove_receipts(&self, certified_height: u64, receipts: &[(u64, usize)]) -> Proof {
        self.build_proof(certified_height, |builder| {
            for &(height, position) in receipts {
                let path = self.build_history_path(height, certified_height);
                builder
                    .add_receipt(&self.blocks[height as usize], &path, position, None)
                    .expect("the receipt exists");
            }
        })
    }
}
