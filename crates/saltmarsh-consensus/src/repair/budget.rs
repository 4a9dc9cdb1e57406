//! The bytes that peers can make this validator send, per peer and in total (C4).

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_types::{Digest, RateLimit, TokenBucket, ValidatorIndex, ValidatorSet};

use super::shared_budget::SharedBudget;
use crate::Timeouts;

/// The sum of all peers' sustained rates.
const TOTAL_BYTES_PER_S: u64 = 600 << 10;
/// How much of its sustained rate a peer may use in advance.
const PEER_BURST: Duration = Duration::from_secs(4);
/// A request is charged at least this, whether it is answered or not.
const REQUEST_BYTES: usize = 256;
/// A peer is answered again this long after its last refused request.
const MAX_REFUSAL_PENALTY: Duration = Duration::from_millis(300);
/// Larger responses also need a shared budget, so that many peers cannot overdraw at once.
const MAX_SMALL_RESPONSE_BYTES: usize = 4 << 10;
const SHARED_BYTES_PER_S: u64 = 768 << 10;
/// Two full blocks, or one peer's burst if that is larger. The onset of a flood draws this much at once.
const SHARED_BURST_BYTES: u64 = 384 << 10;
/// An honest requester asks each holder again within this time, if T is at most its default.
const CREDIT_LIFETIME: Duration = Duration::from_secs(5);
/// The largest factor by which a stall, which leaves the links idle, raises the shared rate for blocks.
const MAX_STALL_FACTOR: u64 = 4;

/// Each kind has its own shared budget, so that requests for blocks cannot starve those for votes.
#[derive(Clone, Copy)]
pub(crate) enum ResponseKind {
    Signatures,
    Shards,
}

impl ResponseKind {
    fn get_max_shared_cost(self) -> usize {
        match self {
            // The three responses per second that f peers can cause leave a quarter of the budget.
            Self::Signatures => SHARED_BYTES_PER_S as usize / 4,
            Self::Shards => SHARED_BYTES_PER_S as usize * 2,
        }
    }
}

pub(crate) struct ResponseBudget {
    peers: Vec<TokenBucket>,
    /// By [`ResponseKind`].
    shared: [SharedBudget; 2],
    credit_lifetime: Duration,
    /// The most that one response costs its peer. With it, f peers get three responses per second.
    max_peer_cost: usize,
    /// From this time on, the chain counts as stalled.
    stalls_at: Duration,
    /// It keeps the shared rate within `max_payload_bytes_per_s`.
    stall_factor: usize,
    /// The blocks that each peer got during the current stall.
    stall_responses: BTreeSet<(ValidatorIndex, Digest)>,
}

impl ResponseBudget {
    pub fn new(validators: &ValidatorSet, own_index: ValidatorIndex) -> Self {
        let peer_count = validators.validator_count().saturating_sub(1).max(1);
        let peer_limit =
            RateLimit::with_burst_duration(TOTAL_BYTES_PER_S / peer_count as u64, PEER_BURST);
        let shared_limit =
            RateLimit::new(SHARED_BYTES_PER_S, SHARED_BURST_BYTES.max(peer_limit.burst));
        Self {
            peers: vec![TokenBucket::new(peer_limit); validators.validator_count()],
            shared: [ResponseKind::Signatures, ResponseKind::Shards].map(|kind| {
                let max_cost = kind.get_max_shared_cost();
                SharedBudget::new(validators, own_index, shared_limit, max_cost)
            }),
            credit_lifetime: CREDIT_LIFETIME,
            max_peer_cost: peer_limit.per_second as usize * (1 + validators.max_faulty() / 3),
            stalls_at: Duration::MAX,
            stall_factor: (validators.parameters().max_payload_bytes_per_s / SHARED_BYTES_PER_S)
                .clamp(1, MAX_STALL_FACTOR) as usize,
            stall_responses: BTreeSet::new(),
        }
    }

    /// `backoff_factor` is that of the requesters' intervals.
    pub fn set_backoff_factor(&mut self, backoff_factor: f64) {
        self.credit_lifetime = CREDIT_LIFETIME.mul_f64(backoff_factor);
    }

    /// Records that the finalized block has changed, which ends a stall.
    pub fn record_finalization(&mut self, now: Duration, timeouts: Timeouts) {
        self.stalls_at = now + timeouts.get_idle_interval() + 2 * timeouts.view_timeout;
        self.stall_responses.clear();
    }

    /// Returns whether a request of `peer` may be answered. A refused request is charged too, so a
    /// flood gets nothing beyond the burst. Honest retries cost less than the sustained rate.
    pub fn admit_request(&mut self, now: Duration, peer: ValidatorIndex) -> bool {
        let limiter = &mut self.peers[peer.as_usize()];
        let has_capacity = limiter.has_token(now);
        if limiter.has_token(now + MAX_REFUSAL_PENALTY) {
            limiter.consume_tokens(REQUEST_BYTES, now);
        }
        has_capacity
    }

    /// Charges a response of `byte_count` to an admitted request. Returns whether it may be sent.
    pub fn admit_response(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        kind: ResponseKind,
        byte_count: usize,
    ) -> bool {
        let is_admitted = self.admit_shared_bytes(now, peer, kind, byte_count, 1);
        if is_admitted {
            self.charge_bytes(now, peer, byte_count);
        }
        is_admitted
    }

    /// Whether the chain is stalled, and `peer` has not got the block `digest` during that stall.
    /// The quorum may then need its vote.
    pub fn is_urgent_block(&self, now: Duration, peer: ValidatorIndex, digest: Digest) -> bool {
        now >= self.stalls_at && !self.stall_responses.contains(&(peer, digest))
    }

    /// Like [`Self::admit_response`] for the block `digest`. An urgent one costs less of the shared
    /// budget, and never exhausts that of `peer`.
    pub fn admit_block(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        digest: Digest,
        byte_count: usize,
    ) -> bool {
        let kind = ResponseKind::Shards;
        if !self.is_urgent_block(now, peer, digest) {
            return self.admit_response(now, peer, kind, byte_count);
        }
        let is_admitted = self.admit_shared_bytes(now, peer, kind, byte_count, self.stall_factor);
        if is_admitted {
            self.stall_responses.insert((peer, digest));
            let token_count = self.peers[peer.as_usize()].count_tokens(now);
            self.charge_bytes(now, peer, byte_count.min(token_count / 2));
        }
        is_admitted
    }

    fn admit_shared_bytes(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        kind: ResponseKind,
        byte_count: usize,
        divisor: usize,
    ) -> bool {
        let shared = &mut self.shared[kind as usize];
        byte_count <= MAX_SMALL_RESPONSE_BYTES
            || shared.admit_response(now, peer, byte_count / divisor, self.credit_lifetime)
    }

    /// Charges `peer` alone.
    pub fn charge_bytes(&mut self, now: Duration, peer: ValidatorIndex, byte_count: usize) {
        let limiter = &mut self.peers[peer.as_usize()];
        limiter.consume_tokens(byte_count.min(self.max_peer_cost), now);
    }
}
