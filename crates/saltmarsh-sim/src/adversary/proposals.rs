//! Forged proposals. Each node gets one when it enters a view with a Byzantine leader, and those of
//! the following views if they exist.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_consensus::TermLayout;
use saltmarsh_crypto::{hash_bytes, merkle};
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{
    Batch, Block, Digest, Header, Height, Outcome, ParticipantId, ValidatorSet, View, Vote,
    VoteKind, encode_payload, hash_receipts,
};

use super::junk::flip_bit;
use super::{Adversary, Behavior, BlockPosition};
use crate::checker::is_last_of_term;
use crate::{Cluster, NodeIndex};

/// A fork starts at one of this many latest notarized blocks.
const MAX_FORK_DEPTH: usize = 3;

#[derive(Default)]
pub(super) struct ForgedView {
    proposer: NodeIndex,
    /// Each block with its parent's view. There is none if only engines propose.
    blocks: Vec<(Header, View)>,
    /// The block that each node has got.
    sent_digests: BTreeMap<NodeIndex, Digest>,
}

impl Adversary {
    /// Whether `vote` is the proposal of the engine of `sender` in a view with forged proposals.
    pub(super) fn is_replaced(&self, sender: NodeIndex, vote: &Vote) -> bool {
        let forged = self.forged_views.get(&(vote.epoch, vote.view));
        vote.kind == VoteKind::Notarize
            && forged.is_some_and(|forged| forged.proposer == sender && !forged.blocks.is_empty())
    }

    pub(super) fn send_forged_proposals(
        &mut self,
        cluster: &mut Cluster,
        recipient: NodeIndex,
    ) -> Option<()> {
        let (epoch, view) = (
            cluster.get_validator(recipient)?.validators().epoch(),
            cluster.get_view(recipient)?,
        );
        if let Entry::Vacant(entry) = self.forged_views.entry((epoch, view)) {
            let leader = cluster.get_leader(recipient)?;
            entry.insert(ForgedView::default());
            let validators = cluster.chain().get_validator_set(epoch).clone();
            let proposer = self.select_proposer(cluster, &validators, leader)?;
            self.forge_views(cluster, &validators, view, proposer);
        }
        let mut parent_digest = None;
        for view in (view.0..).map(View) {
            let forged = self.forged_views.get_mut(&(epoch, view))?;
            if let Some(&digest) = forged.sent_digests.get(&recipient) {
                parent_digest = Some(digest);
                continue;
            }
            let proposer =
                Some(forged.proposer).filter(|&node| cluster.is_connected(node, recipient))?;
            // A node usually stays on one fork.
            let child = forged
                .blocks
                .iter()
                .find(|block| Some(block.0.parent) == parent_digest);
            let (header, parent_view) = child
                .filter(|_| self.random.random_ratio(3, 4))
                .or_else(|| forged.blocks.choose(&mut self.random))?;
            let digest = header.compute_digest();
            parent_digest = Some(digest);
            forged.sent_digests.insert(recipient, digest);
            let body = self.blocks.build_proposal(
                cluster,
                proposer,
                recipient,
                view,
                header,
                *parent_view,
            )?;
            self.send_body(cluster, proposer, recipient, epoch, body);
        }
        Some(())
    }

    /// Returns `None` if only engines propose in the view that `leader` leads.
    fn select_proposer(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        leader: NodeIndex,
    ) -> Option<NodeIndex> {
        if self.nodes.contains(&leader) {
            return self.random.random_ratio(3, 4).then_some(leader);
        }
        let node = *self
            .list_members(cluster, validators.epoch())
            .choose(&mut self.random)?;
        self.draw_behavior(cluster, Behavior::FalseLeader)
            .then_some(node)
    }

    /// Forges the blocks of `first_view`, and possibly their descendants in the following views.
    fn forge_views(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        first_view: View,
        proposer: NodeIndex,
    ) {
        let layout = TermLayout::new(validators);
        let block_count = 1 + usize::from(self.draw_behavior(cluster, Behavior::Equivocation));
        let mut parents = Vec::from_iter(
            (0..block_count).filter_map(|_| self.select_parent(cluster, validators, first_view)),
        );
        let extra_count = if self.draw_behavior(cluster, Behavior::Pipelining) {
            self.random.random_range(1..=2 * layout.lookahead() + 2)
        } else {
            0
        };
        for view in (first_view.0..=first_view.0 + extra_count).map(View) {
            // A long run of blocks needs a lower probability of ending the term.
            let last_ratio = 3 + 2 * extra_count as u32;
            let blocks =
                Vec::from_iter(parents.iter().filter_map(|&(parent_view, parent_digest)| {
                    let is_last = self.random.random_ratio(1, last_ratio);
                    Some((
                        self.forge_block(
                            cluster,
                            validators,
                            BlockPosition {
                                proposer,
                                parent_digest,
                                view,
                                is_last,
                            },
                        )?,
                        parent_view,
                    ))
                }));
            parents = blocks
                .iter()
                .filter(|block| {
                    !is_last_of_term(&block.0) || self.draw_behavior(cluster, Behavior::TermOverrun)
                })
                .map(|block| (view, block.0.compute_digest()))
                .collect();
            if blocks.is_empty() {
                return;
            }
            let forged = ForgedView {
                proposer,
                blocks,
                ..ForgedView::default()
            };
            self.forged_views.insert((validators.epoch(), view), forged);
        }
    }

    fn select_parent(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        view: View,
    ) -> Option<(View, Digest)> {
        let base = cluster.chain().get_epoch_base(validators.epoch());
        let base = (base.header.view, base.digest);
        let needs_notarization = !self.draw_behavior(cluster, Behavior::UnnotarizedParent);
        let votes = cluster
            .checker
            .list_notarize_votes(validators.epoch(), view);
        let parents: Vec<_> = votes
            .filter(|vote| !needs_notarization || cluster.checker.is_certifiable(vote))
            .map(|vote| (vote.view, vote.digest))
            .chain([base])
            .take(2 * MAX_FORK_DEPTH)
            .filter(|parent| self.blocks.execute_chain(cluster, parent.1).is_some())
            .take(MAX_FORK_DEPTH)
            .collect();
        match parents.split_first()? {
            (latest, earlier @ [_, ..]) if self.draw_behavior(cluster, Behavior::Fork) => {
                // Sometimes `parent_view` is false, so that no view appears to be skipped.
                let &(parent_view, digest) = earlier.choose(&mut self.random)?;
                let hides_parent_view = self.random.random_ratio(1, 4);
                Some((
                    if hides_parent_view {
                        latest.0
                    } else {
                        parent_view
                    },
                    digest,
                ))
            }
            (latest, _) => Some(*latest),
        }
    }

    fn forge_block(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        position: BlockPosition,
    ) -> Option<Header> {
        let parent = self
            .blocks
            .execute_chain(cluster, position.parent_digest)?
            .clone();
        if parent.epoch == validators.epoch()
            && parent.is_epoch_boundary()
            && !self.draw_behavior(cluster, Behavior::EpochOverrun)
        {
            return Some(parent);
        }
        let mut timestamp_ms = cluster.get_true_unix_ms() - self.random.random_range(0..50);
        if self.draw_behavior(cluster, Behavior::FutureTimestamp) {
            timestamp_ms += self
                .random
                .random_range(0..=3 * cluster.config().genesis.parameters.max_clock_skew_ms);
        }
        let batches: Vec<_> = (0..self.random.random_range(0..3))
            .map(|payer| {
                cluster.build_batch(vec![build_transfer(
                    payer,
                    payer + 1,
                    self.random.random_range(0..100),
                )])
            })
            .collect();
        let mut block = self
            .blocks
            .build_block(cluster, position, timestamp_ms, &batches)?;
        let is_invalid = self.draw_behavior(cluster, Behavior::InvalidBlock);
        let has_invalid_code =
            is_invalid && !block.payload.is_empty() && self.random.random_ratio(1, 4);
        if is_invalid && !has_invalid_code {
            self.invalidate_block(cluster, &mut block);
        }
        Some(self.blocks.disperse_block(cluster, block, |shards| {
            if has_invalid_code {
                let index = self.random.random_range(0..shards.len());
                shards[index] = flip_bit(&mut self.random, &shards[index]);
            }
        }))
    }

    /// Gives `block` exactly one defect.
    fn invalidate_block(&mut self, cluster: &mut Cluster, block: &mut Block) {
        let parameters = cluster.config().genesis.parameters;
        let (header, sequence) = (&mut block.header, self.random.random());
        // A transfer of 0 settles in every state.
        let build_batch = |timestamp_ms| {
            let id = build_batch_id(timestamp_ms, sequence);
            cluster.test_network().sign_transfers(
                ParticipantId(0),
                id,
                vec![build_transfer(0, 1, 0)],
            )
        };
        let batch = build_batch(header.timestamp_ms);
        let mut outcomes = vec![Outcome::Settled];
        let batches = match self.random.random_range(0..12) {
            0 => return header.timestamp_ms = 0,
            1 => return header.state_root.0[0] ^= 1,
            2 => return header.history_root.0[0] ^= 1,
            3 => return header.next_validator_set.0[0] ^= 1,
            4 => return header.payload_digest.0[0] ^= 1,
            5 => vec![build_batch(
                header.timestamp_ms - parameters.batch_ttl_ms - 1,
            )],
            6 => vec![build_batch(
                header.timestamp_ms + parameters.max_clock_skew_ms + 1,
            )],
            7 => {
                let signature = flip_bit(&mut self.random, batch.signature());
                vec![
                    Batch::assemble(batch.key(), batch.content(), |_| signature)
                        .expect("the content is unchanged"),
                ]
            }
            8 => {
                outcomes[0] = Outcome::InsufficientFunds;
                vec![batch]
            }
            11 if !header.leader_state.is_empty() => {
                return header.leader_state = flip_bit(&mut self.random, &header.leader_state);
            }
            9 if let Some(executed) =
                (1..=header.height.previous().min(cluster.chain().get_height()).0)
                    .rev()
                    .find_map(|height| {
                        cluster
                            .chain()
                            .get_block(Height(height))
                            .list_batches()
                            .last()
                    }) =>
            {
                outcomes = executed.outcomes.to_vec();
                vec![executed.batch.clone()]
            }
            _ => {
                outcomes.push(Outcome::Settled);
                vec![batch; 2]
            }
        };
        block.payload = encode_payload(&batches);
        header.payload_size = block.payload.len() as u32;
        header.payload_digest = hash_bytes(&block.payload);
        header.total_transfer_count =
            header.total_transfer_count + outcomes.len() as u64 - u64::from(header.receipt_count);
        header.receipt_count = outcomes.len() as u32;
        header.receipts_root = merkle::compute_root(&hash_receipts(&batches, &outcomes));
    }
}
