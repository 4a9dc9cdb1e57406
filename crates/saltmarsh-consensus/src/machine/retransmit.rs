//! The retransmission of own votes (C1).
//!
//! A peer has no read grant for a shard that it does not expect (C10), and every later vote waits behind that
//! shard. So a retransmission carries only the shards that its recipient reads quickly, and a request (C3) gets each other one.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_types::{Digest, ValidatorIndex, ValidatorSet, View, VoteKind};

use super::Consensus;
use crate::repair::ResponseBudget;
use crate::{Body, Status, VoteMessage, compute_read_rate};

/// Own votes are sent again at this interval, added to the idle interval, while the view is stalled.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(1500);
/// What a retransmitted vote is charged for its header, Merkle path and packet.
const VOTE_OVERHEAD_BYTES: usize = 512;

pub(super) struct Retransmitter {
    repeated_at: Duration,
    /// Limits the retransmissions that peers cause, apart from their repair requests.
    budget: ResponseBudget,
    /// The retransmitted votes whose shard or proposal their recipient may request once.
    omitted_shards: BTreeSet<(View, ValidatorIndex)>,
}

impl Retransmitter {
    pub fn new(validators: &ValidatorSet, own_index: ValidatorIndex) -> Self {
        Self {
            repeated_at: Duration::ZERO,
            budget: ResponseBudget::new(validators, own_index),
            omitted_shards: BTreeSet::new(),
        }
    }

    pub fn discard_below(&mut self, lowest_view: View) {
        self.omitted_shards = (self.omitted_shards).split_off(&(lowest_view, ValidatorIndex(0)));
    }
}

impl Consensus {
    /// Sends votes to `peer`, which has connected or caught up, with the shards that it reads in half a second.
    pub(super) fn retransmit_missed_votes(&mut self, peer: ValidatorIndex, status: &Status) {
        let max_shard_bytes = match self.layout.has_stable_leaders() {
            true => compute_read_rate(&self.config.validators) as usize / 2,
            // Version 1 has no pipeline, and its blocks need the shard of every voter.
            false => usize::MAX,
        };
        self.retransmit_on_demand(peer, status, max_shard_bytes);
    }

    /// Sends `peer` the votes that it can use, within its budget. Those of the lowest views carry
    /// shards of up to `max_shard_bytes` in total.
    pub(super) fn retransmit_on_demand(
        &mut self,
        peer: ValidatorIndex,
        status: &Status,
        max_shard_bytes: usize,
    ) {
        let now = self.clock.now();
        if !self.retransmitter.budget.admit_request(now, peer) {
            return;
        }
        let (mut shard_bytes, mut vote_bytes) = (0, 0);
        for message in self.list_useful_votes(status, View(u64::MAX)) {
            shard_bytes += message.shard.as_ref().map_or(0, |shard| shard.data.len());
            vote_bytes += VOTE_OVERHEAD_BYTES + message.signed.signature.len();
            self.retransmit_vote(peer, message, shard_bytes <= max_shard_bytes);
        }
        (self.retransmitter.budget).charge_bytes(now, peer, vote_bytes + shard_bytes);
    }

    /// Repeats the votes of a stalled view. The connection has carried their shards, or still queues them.
    pub(super) fn repeat_stalled_votes(&mut self) {
        let stalled_since = self
            .pacemaker
            .view_entered_at()
            .max(self.retransmitter.repeated_at);
        let due_at = stalled_since + self.get_timeouts().get_idle_interval() + RETRANSMISSION_DELAY;
        if !self.clock.poll_timer(due_at) {
            return;
        }
        self.retransmitter.repeated_at = self.clock.now();
        let statuses = self.peers.list_statuses();
        for (peer, status) in Vec::from_iter(statuses.map(|(peer, status)| (peer, *status))) {
            for message in self.list_useful_votes(&status, status.view) {
                self.retransmit_vote(peer, message, false);
            }
        }
    }

    fn retransmit_vote(&mut self, peer: ValidatorIndex, mut message: VoteMessage, has_shard: bool) {
        // The vote for an empty block has no shard, and travels in its proposal.
        if has_shard || message.shard.take().is_none() {
            return self.send_to_peer(peer, self.build_vote_body(&message, peer));
        }
        let omitted_shards = &mut self.retransmitter.omitted_shards;
        omitted_shards.insert((message.signed.vote.view, peer));
        self.send_to_peer(peer, Body::Vote(message));
    }

    /// Returns the complete message of the vote for block `digest`, if `peer` last got it without its shard.
    pub(super) fn take_omitted_shard(
        &mut self,
        peer: ValidatorIndex,
        digest: &Digest,
    ) -> Option<Body> {
        let mut votes = self.own_votes.list_votes(VoteKind::Notarize, View(0));
        let message = votes.find(|message| message.signed.vote.digest == *digest)?;
        let omitted_shards = &mut self.retransmitter.omitted_shards;
        (omitted_shards.remove(&(message.signed.vote.view, peer)))
            .then(|| self.build_vote_body(message, peer))
    }

    /// Returns the journaled votes that a peer with `status` can use, with notarize votes up to
    /// `highest_view`. The nullify votes precede every shard, because they end the stall.
    fn list_useful_votes(&self, status: &Status, highest_view: View) -> Vec<VoteMessage> {
        let lowest_view = self
            .pacemaker
            .get_lowest_accepted_view()
            .max(status.finalization_view.next());
        let notarize_votes = self
            .own_votes
            .list_votes(VoteKind::Notarize, lowest_view.max(status.view))
            .take_while(|message| message.signed.vote.view <= highest_view);
        let term_start = self.layout.get_term_start(status.view);
        self.own_votes
            .list_votes(VoteKind::Nullify, lowest_view.max(term_start))
            .chain(notarize_votes)
            .chain(self.own_votes.list_votes(VoteKind::Finalize, lowest_view))
            .cloned()
            .collect()
    }
}
