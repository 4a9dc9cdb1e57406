//! A limit on hedged reads, which would otherwise add load to a network that is slow because it is
//! overloaded.

use parking_lot::Mutex;
use tokio::time::Instant;

/// Lets a client with little traffic hedge every read.
const TOKENS_PER_SECOND: f64 = 5.0;
const TOKENS_PER_READ: f64 = 0.1;
/// Covers the reads in flight when a validator goes silent, and a confirmation with f silent ones.
const CAPACITY: f64 = 200.0;

/// The token count, and the time of the last refill.
pub(crate) struct HedgeBudget(Mutex<(f64, Instant)>);

impl HedgeBudget {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new((CAPACITY, now)))
    }

    /// A read that needs many responses must get past up to a third of silent validators.
    pub fn record_read(&self, response_count: usize) {
        let (token_count, _) = &mut *self.0.lock();
        let refill = TOKENS_PER_READ + (response_count - 1) as f64;
        *token_count = (*token_count + refill).min(CAPACITY);
    }

    /// Returns whether one hedged request is permitted.
    pub fn take_token(&self, now: Instant) -> bool {
        let (token_count, refilled_at) = &mut *self.0.lock();
        let refill = (now - *refilled_at).as_secs_f64() * TOKENS_PER_SECOND;
        *token_count = (*token_count + refill).min(CAPACITY);
        *refilled_at = now.max(*refilled_at);
        let has_token = *token_count >= 1.0;
        *token_count -= f64::from(has_token);
        has_token
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn refills_with_requests_and_time_up_to_its_capacity() {
        let now = Instant::now();
        let budget = HedgeBudget::new(now);
        let count_tokens = |now| (0..).take_while(|_| budget.take_token(now)).count();
        assert_eq!(count_tokens(now), 200);
        (0..105).for_each(|_| budget.record_read(1));
        assert_eq!(count_tokens(now), 10);
        assert_eq!(count_tokens(now + Duration::from_secs(1)), 5);
        assert_eq!(count_tokens(now + Duration::from_secs(600)), 200);
    }
}
