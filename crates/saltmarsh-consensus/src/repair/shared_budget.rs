//! A rate that all peers share, divided fairly while it is exhausted (C4).
//!
//! Refused requests are not queued, because their senders ask other validators next. Instead, a
//! refused peer gets a credit when its turn comes, and a later request of that peer uses it.

use std::time::Duration;

use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{Digest, RateLimit, TokenBucket, ValidatorIndex, ValidatorSet};

/// A turn covers several refused responses up to this cost: half a second of the rate.
const MAX_TURN_BYTES: usize = 384 << 10;

/// A byte count that becomes zero at `expires_at`.
#[derive(Default)]
struct ExpiringBytes {
    byte_count: usize,
    expires_at: Duration,
}

impl ExpiringBytes {
    fn count_bytes(&self, now: Duration) -> usize {
        self.byte_count * usize::from(now < self.expires_at)
    }
}

struct Account {
    /// The cost of the peer's refused responses since its last turn.
    demand: ExpiringBytes,
    /// What the shared bucket has been charged for, and the peer has yet to use.
    credit: ExpiringBytes,
    /// Refills at an equal share of the rate. The peer whose bucket is full first has the next turn.
    usage: TokenBucket,
    /// Differs between validators, so that no peer is last at all of them.
    tie_breaker: Digest,
}

pub(super) struct SharedBudget {
    bucket: TokenBucket,
    /// The most that one response costs.
    max_cost: usize,
    accounts: Vec<Account>,
}

impl SharedBudget {
    pub fn new(
        validators: &ValidatorSet,
        own_index: ValidatorIndex,
        limit: RateLimit,
        max_cost: usize,
    ) -> Self {
        let share = RateLimit::new(limit.per_second / validators.validator_count() as u64, 1);
        let accounts = validators.list_indexes().map(|peer| Account {
            demand: ExpiringBytes::default(),
            credit: ExpiringBytes::default(),
            usage: TokenBucket::new(share),
            tie_breaker: hash_parts(&[&own_index.0.to_be_bytes(), &peer.0.to_be_bytes()]),
        });
        Self {
            bucket: TokenBucket::new(limit),
            max_cost,
            accounts: accounts.collect(),
        }
    }

    /// Returns whether `peer` may get a response of `byte_count`. New demands and credits last for
    /// `lifetime`, which bounds what peers can accumulate.
    pub fn admit_response(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
        byte_count: usize,
        lifetime: Duration,
    ) -> bool {
        let cost = byte_count.min(self.max_cost);
        let add_bytes = |bytes: &mut ExpiringBytes, added_count: usize, limit: usize| {
            let byte_count = bytes.count_bytes(now);
            bytes.byte_count = (byte_count + added_count).min(limit).max(byte_count);
            bytes.expires_at = now + lifetime;
        };
        let account = &mut self.accounts[peer.as_usize()];
        let missing_count = cost.saturating_sub(account.credit.count_bytes(now));
        add_bytes(&mut account.demand, missing_count, cost.max(MAX_TURN_BYTES));
        while self.bucket.has_token(now)
            && let Some(next) = self
                .accounts
                .iter_mut()
                .filter(|account| account.demand.count_bytes(now) > 0)
                .min_by_key(|account| (account.usage.get_refill_time(1, now), account.tie_breaker))
        {
            let granted_count = std::mem::take(&mut next.demand).byte_count;
            self.bucket.consume_tokens(granted_count, now);
            next.usage.consume_tokens(granted_count, now);
            add_bytes(&mut next.credit, granted_count, self.max_cost);
        }
        let credit = &mut self.accounts[peer.as_usize()].credit;
        let is_admitted = credit.count_bytes(now) >= cost;
        if is_admitted {
            credit.byte_count -= cost;
        }
        is_admitted
    }
}
