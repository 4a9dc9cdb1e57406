//! Calls a signer on blocking threads, with a timeout.
//!
//! A call that has timed out keeps its thread. Concurrent retries would soon hold all of the runtime's
//! blocking threads, so after a timeout the calls run one at a time until one returns.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::timeout;

use crate::SubmitError;

/// A later signature would be of an expired batch, under the default `batch_ttl_ms`.
const SIGNER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct SignerRunner {
    /// Whether the call that ended last timed out.
    has_timed_out: AtomicBool,
    /// Held by the only call that starts while `has_timed_out` is set.
    probe_lock: tokio::sync::Mutex<()>,
}

impl SignerRunner {
    pub async fn run_signer<T: Send + 'static>(
        &self,
        sign: impl FnOnce() -> Result<T, SubmitError> + Send + 'static,
    ) -> Result<T, SubmitError> {
        let build_timeout_error = |_| {
            SubmitError::Signer(format!(
                "no signature within the timeout of {SIGNER_TIMEOUT:?}"
            ))
        };
        let has_timed_out = || self.has_timed_out.load(Ordering::SeqCst);
        let mut _probe_guard = None;
        if has_timed_out() {
            let guard = timeout(SIGNER_TIMEOUT, self.probe_lock.lock()).await;
            _probe_guard = Some(guard.map_err(build_timeout_error)?).filter(|_| has_timed_out());
        }
        let result = timeout(SIGNER_TIMEOUT, tokio::task::spawn_blocking(sign)).await;
        self.has_timed_out.store(result.is_err(), Ordering::SeqCst);
        let result = result.map_err(build_timeout_error)?;
        result.unwrap_or_else(|error| Err(SubmitError::Signer(error.to_string())))
    }
}
