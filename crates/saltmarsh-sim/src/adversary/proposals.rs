//! Forged proposals. Each node gets one when it enters a view with a Byzantine proposer.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_consensus::{
    Body, Coder, Dispersal, EarlyProposal, Handoff, LeaderSchedule, Proposal,
};
use saltmarsh_crypto::{hash_bytes, merkle};
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{
    Batch, Block, Digest, Header, Height, Outcome, ParticipantId, ValidatorSet, View, Vote,
    VoteKind, encode_payload, hash_receipts,
};

use super::junk::flip_bit;
use super::{Adversary, Behavior};
use crate::{Cluster, NodeIndex};

/// A fork starts at one of this many latest notarized blocks.
const MAX_FORK_DEPTH: usize = 3;
/// The leaders of this many following views can propose without being suspended (L4).
const SUBSTITUTE_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct ForgedView {
    proposer: NodeIndex,
    /// Only the leader can send a handoff or an unsigned proposal without being suspended.
    is_leader: bool,
    /// Each block with its parent's view. There is none if only engines propose.
    blocks: Vec<(Header, View)>,
    recipients: BTreeSet<NodeIndex>,
}

impl Adversary {
    /// Whether `vote` is the proposal of the engine of `sender` in a view with forged proposals.
    pub(super) fn is_replaced(&self, sender: NodeIndex, vote: &Vote) -> bool {
        let forged = self.forged_views.get(&(vote.epoch, vote.view));
        vote.kind == VoteKind::Notarize
            && forged.is_some_and(|forged| forged.proposer == sender && !forged.blocks.is_empty())
    }

    pub(super) fn send_forged_proposal(
        &mut self,
        cluster: &mut Cluster,
        recipient: NodeIndex,
    ) -> Option<()> {
        let (epoch, view) = (
            cluster.get_validator(recipient)?.validators().epoch(),
            cluster.get_view(recipient)?,
        );
        if !self.forged_views.contains_key(&(epoch, view)) {
            let validators = cluster.chain().get_validator_set(epoch).clone();
            let forged = self.forge_view(cluster, &validators, view);
            self.forged_views.insert((epoch, view), forged);
        }
        let forged = self.forged_views.get_mut(&(epoch, view))?;
        if forged.blocks.is_empty()
            || !cluster.is_connected(forged.proposer, recipient)
            || !forged.recipients.insert(recipient)
        {
            return None;
        }
        let (proposer, is_leader, (header, parent_view)) = (
            forged.proposer,
            forged.is_leader,
            forged.blocks.choose(&mut self.random)?.clone(),
        );
        let unsigned_header = forged.blocks.choose(&mut self.random)?.0.clone();
        let digest = header.compute_digest();
        let index = cluster
            .chain()
            .get_validator_set(epoch)
            .find_index(cluster.get_id(recipient))?;
        if is_leader
            && self.schedules[&epoch].get_leader(view.next()) == index
            && self.draw_behavior(cluster, Behavior::ForgedHandoff)
        {
            let block = self.blocks.decode_block(cluster, &digest);
            let mut payload = block.map(|block| block.payload).unwrap_or_default();
            if self.random.random_ratio(1, 8) {
                payload = flip_bit(&mut self.random, &payload);
            }
            let handoff = Handoff {
                view,
                digest,
                payload,
            };
            self.send_body(cluster, proposer, recipient, epoch, Body::Handoff(handoff));
        }
        if is_leader && self.draw_behavior(cluster, Behavior::UnsignedProposal) {
            let body = Body::EarlyProposal(Box::new(EarlyProposal {
                recipient_shard: self
                    .blocks
                    .get_shard(&unsigned_header.compute_digest(), index),
                header: unsigned_header,
            }));
            self.send_body(cluster, proposer, recipient, epoch, body);
            if self.random.random() {
                return Some(());
            }
        }
        let mut leader_vote =
            self.build_vote_message(cluster, proposer, Vote::notarize(epoch, view, digest));
        leader_vote.shard.take_if(|_| header.view != view);
        let recipient_shard = self
            .blocks
            .get_shard(&digest, index)
            .filter(|_| header.view == view);
        let proposal = Proposal {
            leader_vote,
            header,
            parent_view,
            recipient_shard,
        };
        self.send_body(
            cluster,
            proposer,
            recipient,
            epoch,
            Body::Proposal(Box::new(proposal)),
        );
        Some(())
    }

    fn forge_view(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        view: View,
    ) -> ForgedView {
        let schedule = self
            .schedules
            .entry(validators.epoch())
            .or_insert_with(|| LeaderSchedule::new(validators.clone()));
        let proposers = (view.0..=view.0 + SUBSTITUTE_COUNT).map(|view| {
            let index = schedule.get_leader(View(view));
            cluster.find_nodes(validators.members()[index.as_usize()].id)[0]
        });
        let Some((rank, proposer)) = proposers
            .enumerate()
            .find(|(_, node)| self.nodes.contains(node))
        else {
            return ForgedView::default();
        };
        let mut forged = ForgedView {
            proposer,
            is_leader: rank == 0,
            ..ForgedView::default()
        };
        let should_forge = if forged.is_leader {
            self.random.random_ratio(3, 4)
        } else {
            self.draw_behavior(cluster, Behavior::FalseSubstitute)
        };
        if should_forge {
            let block_count = 1 + usize::from(self.draw_behavior(cluster, Behavior::Equivocation));
            forged.blocks.extend(
                (0..block_count).filter_map(|_| self.forge_block(cluster, validators, view)),
            );
        }
        forged
    }

    fn select_parent(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        view: View,
    ) -> Option<(View, Digest)> {
        let base = cluster.chain().get_epoch_base(validators.epoch());
        let notarizations = cluster.checker.list_notarizations(validators.epoch(), view);
        let parents: Vec<_> = notarizations
            .map(|vote| (vote.view, vote.digest))
            .chain([(base.header.view, base.digest)])
            .filter(|parent| self.blocks.execute_chain(cluster, parent.1).is_some())
            .take(MAX_FORK_DEPTH)
            .collect();
        match parents.split_first()? {
            (latest, earlier @ [_, ..]) if self.draw_behavior(cluster, Behavior::Fork) => {
                // Sometimes `parent_view` is false, so that no view appears to be skipped.
                let &(parent_view, digest) = earlier.choose(&mut self.random)?;
                let is_concealed = self.random.random_ratio(1, 4);
                Some((if is_concealed { latest.0 } else { parent_view }, digest))
            }
            (latest, _) => Some(*latest),
        }
    }

    fn forge_block(
        &mut self,
        cluster: &mut Cluster,
        validators: &ValidatorSet,
        view: View,
    ) -> Option<(Header, View)> {
        let (parent_view, parent_digest) = self.select_parent(cluster, validators, view)?;
        if let Some(parent) = self.blocks.get_header(&parent_digest).cloned()
            && parent.epoch == validators.epoch()
            && parent.is_epoch_boundary()
            && !self.draw_behavior(cluster, Behavior::EpochOverrun)
        {
            return Some((parent, parent_view));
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
        let ledger = self.blocks.execute_chain(cluster, parent_digest)?;
        let mut block =
            ledger.build_block_from_batches(&parent_digest, view, timestamp_ms, &batches)?;
        let is_invalid = self.draw_behavior(cluster, Behavior::InvalidBlock);
        let has_invalid_code =
            is_invalid && !block.payload.is_empty() && self.random.random_ratio(1, 4);
        if is_invalid && !has_invalid_code {
            self.invalidate_block(cluster, &mut block);
        }

        let mut dispersal = Coder::new(validators.validator_count()).encode_payload(&block.payload);
        if has_invalid_code {
            let mut shards: Vec<Bytes> = validators
                .list_indexes()
                .filter_map(|index| Some(dispersal.get_shard(index)?.data))
                .collect();
            let index = self.random.random_range(0..shards.len());
            shards[index] = flip_bit(&mut self.random, &shards[index]);
            dispersal = Dispersal::new(shards);
        }
        block.header.shard_root = dispersal.root();
        let shards = validators
            .list_indexes()
            .filter_map(|index| dispersal.get_shard(index));
        self.blocks
            .record_shards(block.header.compute_digest(), &block.header, shards);
        Some((block.header, parent_view))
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
        let batches = match self.random.random_range(0..11) {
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
