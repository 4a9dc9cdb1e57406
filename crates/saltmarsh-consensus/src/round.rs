//! What a validator holds for one view.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_types::{Bitmap, Certificate, Digest, Header, ValidatorIndex, View, VoteKind};

use crate::machine::{HandoffState, Withdrawal};
use crate::tally::Tally;
use crate::{Dispersal, Shard, VoteMessage};

/// A proposal from a view's leader, or from a substitute (L4).
pub(crate) struct StoredProposal {
    pub proposer: ValidatorIndex,
    pub header: Header,
    pub digest: Digest,
    pub parent_view: View,
    /// This validator's shard, verified.
    pub own_shard: Option<Shard>,
    pub received_at: Duration,
    /// The estimated time at which the proposer sent it.
    pub proposed_at: Duration,
    /// The payload and its shards, if this validator built the block.
    pub own_payload: Option<(Bytes, Dispersal)>,
}

impl StoredProposal {
    /// Returns the shard of validator `index`, if this validator built the block.
    pub fn get_shard(&self, index: ValidatorIndex) -> Option<Shard> {
        self.own_payload.as_ref()?.1.get_shard(index)
    }
}

/// Messages of a view that is near the current one.
#[derive(Default)]
pub(crate) struct Inbox {
    pub tallies: [Tally; 3],
    /// The first validly signed proposal of an eligible proposer, or the early one that this
    /// validator voted for.
    pub proposal: Option<StoredProposal>,
    /// The first validly signed proposal of each other proposer.
    pub other_proposals: BTreeMap<ValidatorIndex, StoredProposal>,
    /// The first early proposal, until this validator votes for it.
    pub early_proposal: Option<StoredProposal>,
    pub handoff: HandoffState,
    pub withdrawal: Option<Withdrawal>,
    /// Each voter's unverified shard, with the digest that it voted for.
    pub shards: BTreeMap<ValidatorIndex, (Digest, Shard)>,
    /// Signers for which evidence was already reported.
    pub equivocators: Bitmap,
}

impl Inbox {
    pub fn has_proposal_from(&self, proposer: ValidatorIndex) -> bool {
        let mut proposals = self.proposal.iter().chain(self.other_proposals.values());
        proposals.any(|proposal| proposal.proposer == proposer)
    }
}

/// Conclusions about a view, kept until a block at or above it is final.
#[derive(Default)]
pub(crate) struct Round {
    pub own_votes: [Option<VoteMessage>; 3],
    pub certificates: [Option<Certificate>; 3],
    /// Set by a nullification, or by the advertisements of f + 1 peers (C5).
    pub is_nullified: bool,
}

impl Round {
    pub fn has_voted(&self, kind: VoteKind) -> bool {
        self.own_votes[kind as usize].is_some()
    }
}
