//! The delays before retries, and their jitter.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::ClientError;

pub(crate) const MIN_BACKOFF: Duration = Duration::from_millis(25);
pub(crate) const DEFAULT_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Returns how long the validator that caused `error` must not get the same request.
pub(crate) fn get_retry_delay(error: &ClientError) -> Duration {
    match error {
        ClientError::Api { response, .. } => response.retry_after_ms.map(Duration::from_millis),
        _ => None,
    }
    .map_or(DEFAULT_RETRY_DELAY, |delay| {
        delay.clamp(MIN_BACKOFF, MAX_RETRY_DELAY)
    })
}

/// Returns a generator for one decision. Forked processes would share the state of a longer-lived
/// one, and so select the same validators and retry at the same times.
pub(crate) fn create_generator() -> StdRng {
    StdRng::from_seed(saltmarsh_crypto::generate_seed())
}

/// Returns `initial * 2^exponent`, at most `limit`, plus up to 25% of jitter.
pub(crate) fn compute_backoff(initial: Duration, exponent: u32, limit: Duration) -> Duration {
    initial
        .saturating_mul(2u32.saturating_pow(exponent))
        .min(limit)
        .mul_f32(create_generator().random_range(1.0..1.25))
}
