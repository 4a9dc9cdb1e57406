//! The bytes that peers can make this validator send, per peer and in total (C4).

use std::time::Duration;

use saltmarsh_types::{RateLimit, TokenBucket, ValidatorIndex, ValidatorSet};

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
    shared: [TokenBucket; 2],
    /// The most that one response costs its peer. With it, f peers get three responses per second.
    max_peer_cost: usize,
}

impl ResponseBudget {
    pub fn new(validators: &ValidatorSet) -> Self {
        let peer_count = validators.validator_count().saturating_sub(1).max(1);
        let peer_limit =
            RateLimit::with_burst_duration(TOTAL_BYTES_PER_S / peer_count as u64, PEER_BURST);
        let shared_limit =
            RateLimit::new(SHARED_BYTES_PER_S, SHARED_BURST_BYTES.max(peer_limit.burst));
        Self {
            peers: vec![TokenBucket::new(peer_limit); validators.validator_count()],
            shared: [(); 2].map(|()| TokenBucket::new(shared_limit)),
            max_peer_cost: peer_limit.per_second as usize * (1 + validators.max_faulty() / 3),
        }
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
        if byte_count > MAX_SMALL_RESPONSE_BYTES {
            let shared = &mut self.shared[kind as usize];
            if !shared.has_token(now) {
                return false;
            }
            shared.consume_tokens(byte_count.min(kind.get_max_shared_cost()), now);
        }
        self.charge_bytes(now, peer, byte_count);
        true
    }

    /// Charges `peer` alone.
    pub fn charge_bytes(&mut self, now: Duration, peer: ValidatorIndex, byte_count: usize) {
        let limiter = &mut self.peers[peer.as_usize()];
        limiter.consume_tokens(byte_count.min(self.max_peer_cost), now);
    }
}
