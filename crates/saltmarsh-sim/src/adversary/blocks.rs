//! Every proposed block, so that the adversary can extend any fork with a valid child.

use std::collections::BTreeMap;
use std::sync::Arc;

use saltmarsh_consensus::{Coder, Proposal, Shard};
use saltmarsh_ledger::{CheckpointJob, Ledger};
use saltmarsh_types::{Block, Digest, Header, ValidatorIndex};

use crate::Cluster;

pub(super) struct BlockTree {
    /// It finalizes nothing, so it retains all forks.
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

    pub fn record_shards(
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

    pub fn get_header(&self, digest: &Digest) -> Option<&Header> {
        Some(&self.blocks.get(digest)?.0)
    }

    pub fn get_shard(&self, digest: &Digest, index: ValidatorIndex) -> Option<Shard> {
        self.blocks.get(digest)?.1.get(&index).cloned()
    }

    pub fn decode_block(&self, cluster: &Cluster, digest: &Digest) -> Option<Block> {
        let (header, shards) = self.blocks.get(digest)?;
        if header.epoch > cluster.chain().get_latest_validator_set().epoch() {
            return None;
        }
        let shards = shards
            .iter()
            .map(|(&index, shard)| (index, shard.data.clone()))
            .collect();
        let validator_count = cluster
            .chain()
            .get_validator_set(header.epoch)
            .validator_count();
        let payload = Coder::new(validator_count).decode_payload(header, &shards)?;
        Some(Block {
            header: (**header).clone(),
            payload,
        })
    }

    /// Returns a ledger that has executed block `digest`, unless it or an ancestor is invalid.
    pub fn execute_chain(&mut self, cluster: &Cluster, mut digest: Digest) -> Option<&Ledger> {
        let mut pending_blocks = Vec::new();
        while digest != self.ledger.get_finalized_digest()
            && self.ledger.get_block(&digest).is_none()
        {
            let block = self.decode_block(cluster, &digest)?;
            digest = block.header.parent;
            pending_blocks.push(block);
        }
        for block in pending_blocks.iter().rev() {
            self.ledger.validate_block(block).ok()?;
            for checkpoint in self
                .ledger
                .take_checkpoint_jobs()
                .into_iter()
                .map(CheckpointJob::run)
            {
                self.ledger
                    .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
            }
        }
        Some(&self.ledger)
    }
}
