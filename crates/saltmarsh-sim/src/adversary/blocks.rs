//! Every proposed block, so that the adversary can extend any fork with a valid child.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_consensus::{
    Body, Coder, Dispersal, LeaderSelector, Proposal, Shard, TermLayout, VoteMessage,
};
use saltmarsh_ledger::{CheckpointJob, Ledger};
use saltmarsh_types::{
    Batch, Block, Digest, Encode, Header, Height, ValidatorIndex, View, Vote, VoteKind,
    encode_payload,
};

use crate::{Cluster, NodeIndex};

const FORK_RETENTION_BLOCKS: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct BlockPosition {
    pub proposer: NodeIndex,
    pub parent_digest: Digest,
    pub view: View,
    /// Whether the block is marked as the last of its term.
    pub is_last: bool,
}

pub(crate) struct BlockTree {
    /// It retains the forks above the block that was final [`FORK_RETENTION_BLOCKS`] earlier.
    ledger: Ledger,
    blocks: BTreeMap<Digest, (Box<Header>, BTreeMap<ValidatorIndex, Shard>)>,
}

impl BlockTree {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            ledger: Ledger::from_genesis(Arc::new(cluster.test_network().genesis.clone())),
            blocks: BTreeMap::new(),
        }
    }

    pub fn record_proposal(&mut self, proposal: &Proposal) {
        let shards = proposal
            .recipient_shard
            .iter()
            .chain(&proposal.leader_vote.shard);
        self.record_shards(
            proposal.leader_vote.signed.vote.digest,
            &proposal.header,
            shards.cloned(),
        );
    }

    fn record_shards(
        &mut self,
        digest: Digest,
        header: &Header,
        shards: impl Iterator<Item = Shard>,
    ) {
        let entry = self
            .blocks
            .entry(digest)
            .or_insert_with(|| (Box::new(header.clone()), BTreeMap::new()));
        entry.1.extend(shards.map(|shard| (shard.index, shard)));
    }

    fn get_shard(&self, digest: &Digest, index: ValidatorIndex) -> Option<Shard> {
        self.blocks.get(digest)?.1.get(&index).cloned()
    }

    fn decode_block(&self, cluster: &Cluster, digest: &Digest) -> Option<Block> {
        let (header, shards) = self.blocks.get(digest)?;
        if header.epoch > cluster.chain().get_latest_validator_set().epoch() {
            return None;
        }
        let shards = shards
            .iter()
            .map(|(&index, shard)| (index, shard.data.clone()))
            .collect();
        let validators = cluster.chain().get_validator_set(header.epoch);
        let payload = Coder::new(validators).decode_payload(header, &shards)?;
        Some(Block {
            header: (**header).clone(),
            payload,
        })
    }

    fn run_checkpoint_jobs(&mut self) {
        let jobs = self.ledger.take_checkpoint_jobs();
        for checkpoint in jobs.into_iter().map(CheckpointJob::run) {
            self.ledger
                .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
        }
    }

    pub fn finalize_old_blocks(&mut self, cluster: &Cluster) {
        let first_height = self.ledger.get_finalized_header().height.next();
        let last_height = cluster
            .chain()
            .get_height()
            .0
            .saturating_sub(FORK_RETENTION_BLOCKS);
        for height in (first_height.0..=last_height).map(Height) {
            let result = self.ledger.replay_block(cluster.chain().get_block(height));
            result.expect("invalid block: a final block executes");
            self.run_checkpoint_jobs();
            self.blocks.retain(|_, entry| entry.0.height >= height);
        }
    }

    /// Executes block `digest` and returns its header, unless it or an ancestor is invalid.
    pub fn execute_chain(&mut self, cluster: &Cluster, tip: Digest) -> Option<&Header> {
        let mut digest = tip;
        self.finalize_old_blocks(cluster);
        let mut pending_blocks = Vec::new();
        while digest != self.ledger.get_finalized_digest()
            && self.ledger.get_block(&digest).is_none()
        {
            let block = self.decode_block(cluster, &digest).or_else(|| {
                let height = cluster.checker.get_proposed_header(&digest)?.height;
                let chain = cluster.chain();
                let block = chain.get_block(height.min(chain.get_height()));
                (block.digest == digest && height > self.ledger.get_finalized_header().height).then(
                    || Block {
                        header: block.header.clone(),
                        payload: encode_payload(&block.batches),
                    },
                )
            })?;
            digest = block.header.parent;
            pending_blocks.push(block);
        }
        for block in pending_blocks.iter().rev() {
            self.ledger.validate_block(block).ok()?;
            self.run_checkpoint_jobs();
        }
        let block = self.ledger.get_block(&tip);
        Some(block.map_or(self.ledger.get_finalized_header(), |block| &block.header))
    }

    /// Builds a valid block without a shard root.
    pub fn build_block(
        &mut self,
        cluster: &Cluster,
        position: BlockPosition,
        timestamp_ms: u64,
        batches: &[Batch],
    ) -> Option<Block> {
        let BlockPosition {
            proposer,
            parent_digest,
            view,
            is_last,
        } = position;
        let parent = self.execute_chain(cluster, parent_digest)?.clone();
        let mut block =
            self.ledger
                .build_block_from_batches(&parent_digest, view, timestamp_ms, batches)?;
        // The child of an epoch's last block may be of an epoch that has not started.
        let epoch = block
            .header
            .epoch
            .min(cluster.chain().get_latest_validator_set().epoch());
        let validators = cluster.chain().get_validator_set(epoch);
        let layout = TermLayout::new(validators);
        if layout.has_stable_leaders() {
            let mut state = LeaderSelector::new(validators.clone()).derive_state(
                &parent,
                layout.get_term(view),
                validators.find_index(cluster.get_id(proposer))?,
            );
            state.is_last = is_last;
            block.header.leader_state = state.to_bytes().into();
        }
        Some(block)
    }

    /// Stores the shards of `block` after `alter_shards` has seen them, and returns its final header.
    pub fn disperse_block(
        &mut self,
        cluster: &Cluster,
        block: Block,
        alter_shards: impl FnOnce(&mut [Bytes]),
    ) -> Header {
        let mut header = block.header;
        let epoch = header
            .epoch
            .min(cluster.chain().get_latest_validator_set().epoch());
        let validators = cluster.chain().get_validator_set(epoch);
        let list_shards = |dispersal: Dispersal| {
            validators
                .list_indexes()
                .filter_map(move |index| dispersal.get_shard(index))
        };
        let shards = list_shards(Coder::new(validators).encode_payload(&block.payload));
        let mut shards = Vec::from_iter(shards.map(|shard| shard.data));
        alter_shards(&mut shards);
        let dispersal = Dispersal::new(shards);
        header.shard_root = dispersal.root();
        self.record_shards(header.compute_digest(), &header, list_shards(dispersal));
        header
    }

    /// Signs `vote` as the Byzantine `node`, and attaches its shard if that is known.
    pub fn build_vote(&self, cluster: &Cluster, node: NodeIndex, vote: Vote) -> VoteMessage {
        let signed = cluster.sign_vote(node, vote);
        let shard = self
            .get_shard(&vote.digest, signed.signer)
            .filter(|_| vote.kind == VoteKind::Notarize);
        VoteMessage { signed, shard }
    }

    /// Returns the proposal of `header` in `view` of the epoch of `recipient`, if that is a member.
    pub fn build_proposal(
        &self,
        cluster: &Cluster,
        proposer: NodeIndex,
        recipient: NodeIndex,
        view: View,
        header: &Header,
        parent_view: View,
    ) -> Option<Body> {
        let (validators, digest) = (
            cluster.get_validator(recipient)?.validators(),
            header.compute_digest(),
        );
        let index = validators.find_index(cluster.get_id(recipient))?;
        let mut leader_vote = self.build_vote(
            cluster,
            proposer,
            Vote::notarize(validators.epoch(), view, digest),
        );
        leader_vote
            .shard
            .take_if(|_| header.view != view || TermLayout::new(validators).has_stable_leaders());
        Some(Body::Proposal(Box::new(Proposal {
            leader_vote,
            header: header.clone(),
            parent_view,
            recipient_shard: self
                .get_shard(&digest, index)
                .filter(|_| header.view == view),
        })))
    }
}
