//! `equivocate` and `invalid_block`: validly signed messages that no honest validator would sign.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use saltmarsh_consensus::{Body, Coder, Dispersal, Message, Proposal};
use saltmarsh_crypto::hash_bytes;
use saltmarsh_node::HookContext;
use saltmarsh_types::{Header, SignedVote, ValidatorIndex, Vote, VoteKind};

use super::{Adversary, Outbox, get_vote};
use crate::workload::Behavior;

/// The replacement of an own proposal, kept for retransmissions.
pub struct ForgedBlock {
    header: Header,
    dispersal: Dispersal,
    leader_vote: SignedVote,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Defect {
    Codeword,
    BatchSignature,
    Outcomes,
}

impl Adversary {
    /// Pairs each vote and proposal with a conflicting one. Peers with odd IDs get that one first.
    pub(super) fn add_equivocations(
        &mut self,
        context: &HookContext<'_>,
        outbox: Outbox,
    ) -> Outbox {
        if !self.has_behavior(Behavior::Equivocate) {
            return outbox;
        }
        let (mut result, mut signed_votes) = (Outbox::new(), HashMap::new());
        for (peer, message) in outbox {
            let mut conflicting = build_conflicting_message(&message);
            result.push((peer, message));
            if let Some(signed) = get_vote(&mut conflicting) {
                *signed = signed_votes
                    .entry(signed.vote)
                    .or_insert_with(|| self.sign_vote(context, signed.vote))
                    .clone();
                result.insert(result.len() - peer.0 as usize % 2, (peer, conflicting));
                self.count_actions(Behavior::Equivocate, 1);
            }
        }
        result
    }

    pub(super) fn replace_proposals(&mut self, context: &HookContext<'_>, outbox: &mut Outbox) {
        if !self.has_behavior(Behavior::InvalidBlock) {
            return;
        }
        let (peers, proposals): (Vec<_>, Vec<_>) = outbox
            .iter_mut()
            .filter_map(|(peer, message)| match &mut message.body {
                Body::Proposal(proposal) => Some((ValidatorIndex(peer.0 as u16), &mut **proposal)),
                _ => None,
            })
            .unzip();
        let headers = proposals.iter().map(|proposal| &proposal.header);
        let forged_view = self.forged_block.as_ref().map(|forged| forged.header.view);
        if let Some(header) = headers.max_by_key(|header| header.view).cloned()
            && Some(header.view) != forged_view
        {
            let forged = self.forge_invalid_block(context, header, &proposals);
            self.forged_block = forged.or(self.forged_block.take());
        }
        for (peer, proposal) in peers.into_iter().zip(proposals) {
            if let Some(forged) = self
                .forged_block
                .as_ref()
                .filter(|forged| forged.header.view == proposal.header.view)
            {
                proposal.header = forged.header.clone();
                proposal.leader_vote.signed = forged.leader_vote.clone();
                proposal.leader_vote.shard = proposal
                    .leader_vote
                    .shard
                    .as_ref()
                    .and_then(|shard| forged.dispersal.get_shard(shard.index));
                proposal.recipient_shard = forged.dispersal.get_shard(peer);
                self.count_actions(Behavior::InvalidBlock, 1);
            }
        }
    }

    /// Every shard of the result verifies, so the defect shows only after the notarization.
    /// Returns `None` for a retransmission, which has too few shards to decode.
    fn forge_invalid_block(
        &self,
        context: &HookContext<'_>,
        mut header: Header,
        proposals: &[&mut Proposal],
    ) -> Option<ForgedBlock> {
        let validators = context.validator.validators();
        let shards = proposals
            .iter()
            .filter(|proposal| proposal.header == header)
            .flat_map(|proposal| [&proposal.leader_vote.shard, &proposal.recipient_shard])
            .flatten();
        let shards: BTreeMap<_, _> = shards
            .map(|shard| (shard.index, shard.data.clone()))
            .collect();
        let mut coder = Coder::new(validators);
        let mut payload = coder.decode_payload(&header, &shards)?;
        let defect = match header.view.0 % 3 {
            0 if !payload.is_empty() => Defect::Codeword,
            1 if !payload.is_empty() => Defect::BatchSignature,
            _ => Defect::Outcomes,
        };
        if defect == Defect::Outcomes {
            header.receipts_root = hash_bytes(&header.receipts_root.0);
        } else if defect == Defect::BatchSignature {
            // The second byte of the last signature is in its nonce, so it stays well formed.
            payload = flip_bit(
                &payload,
                payload.len() + 1 - validators.scheme().signature_size(),
            );
            header.payload_digest = hash_bytes(&payload);
        }
        let mut dispersal = coder.encode_payload(&payload);
        if defect == Defect::Codeword {
            let mut shards: Vec<_> = validators
                .list_indexes()
                .filter_map(|index| Some(dispersal.get_shard(index)?.data))
                .collect();
            let last_shard = shards.last_mut()?;
            *last_shard = flip_bit(last_shard, 0);
            dispersal = Dispersal::new(shards);
        }
        Some(self.sign_block(context, header, dispersal))
    }

    fn sign_block(
        &self,
        context: &HookContext<'_>,
        mut header: Header,
        dispersal: Dispersal,
    ) -> ForgedBlock {
        header.shard_root = dispersal.root();
        let leader_vote = self.sign_vote(
            context,
            Vote::notarize(header.epoch, header.view, header.compute_digest()),
        );
        ForgedBlock {
            header,
            dispersal,
            leader_vote,
        }
    }

    fn sign_vote(&self, context: &HookContext<'_>, vote: Vote) -> SignedVote {
        vote.sign(
            context.services.genesis.network_id(),
            self.own_index,
            &self.voting_key,
        )
    }
}

/// The vote in the result is not signed yet. A proposal gets a second valid block.
fn build_conflicting_message(message: &Message) -> Message {
    let mut conflicting = message.clone();
    match &mut conflicting.body {
        Body::Proposal(proposal) => {
            proposal.header.timestamp_ms += 1;
            proposal.leader_vote.signed.vote.digest = proposal.header.compute_digest();
        }
        Body::Vote(body) => {
            let vote = &mut body.signed.vote;
            vote.digest = hash_bytes(&vote.digest.0);
            if vote.kind == VoteKind::Nullify {
                vote.kind = VoteKind::Finalize;
            }
            body.shard = None;
        }
        _ => {}
    }
    conflicting
}

fn flip_bit(bytes: &[u8], byte_index: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[byte_index] ^= 1;
    bytes.into()
}
