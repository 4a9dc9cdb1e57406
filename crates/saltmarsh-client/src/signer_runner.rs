//! Calls a signer on its own thread, with a timeout.
//!
//! A call that has timed out keeps that thread, so after a timeout the calls run one at a time until
//! a later one returns. One of the runtime's blocking threads waits for each call until its timeout, so that
//! a shutdown of the runtime does too: a token must not be in use while the process exits.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tokio::time::timeout;

use crate::SubmitError;

/// A later signature would be of an expired batch, under the default `batch_ttl_ms`.
const SIGNER_TIMEOUT: Duration = Duration::from_secs(60);
/// Keeps blocked calls from exhausting the threads of the process.
const MAX_THREAD_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct SignerRunner {
    call_count: AtomicU64,
    /// The number of the latest call that has returned. Calls are numbered from 1 as they start.
    returned_number: AtomicU64,
    /// The number of the latest call that has timed out.
    timed_out_number: AtomicU64,
    /// Held by the only call that starts while `timed_out_number` exceeds `returned_number`.
    probe_lock: tokio::sync::Mutex<()>,
    /// Each running call has a clone.
    thread_counter: Arc<()>,
}

impl SignerRunner {
    pub async fn run_signer<T: Send + 'static>(
        &self,
        sign: impl FnOnce() -> Result<T, SubmitError> + Send + 'static,
    ) -> Result<T, SubmitError> {
        let build_timeout_error = || {
            SubmitError::Signer(format!(
                "no signature within the timeout of {SIGNER_TIMEOUT:?}"
            ))
        };
        let has_timed_out = || {
            self.timed_out_number.load(Ordering::SeqCst)
                > self.returned_number.load(Ordering::SeqCst)
        };
        let mut _probe_guard = None;
        if has_timed_out() {
            let guard = timeout(SIGNER_TIMEOUT, self.probe_lock.lock()).await;
            _probe_guard =
                Some(guard.map_err(|_| build_timeout_error())?).filter(|_| has_timed_out());
        }
        if Arc::strong_count(&self.thread_counter) > MAX_THREAD_COUNT {
            return Err(SubmitError::Signer(format!(
                "{MAX_THREAD_COUNT} calls have not returned; give the signer a timeout, and restart the process"
            )));
        }
        let number = self.call_count.fetch_add(1, Ordering::SeqCst) + 1;
        let (sender, receiver) = mpsc::channel();
        let (timeout_sender, thread_counter) = (sender.clone(), self.thread_counter.clone());
        // A signer may block on a future of the caller's runtime.
        let runtime = tokio::runtime::Handle::current();
        let call_signer = move || {
            let (_runtime_guard, _thread_counter) = (runtime.enter(), thread_counter);
            let _ = sender.send(Some(catch_unwind(AssertUnwindSafe(sign))));
        };
        let wait_for_signer = move || {
            let thread = std::thread::Builder::new().spawn(call_signer);
            let thread = thread.map_err(|error| SubmitError::Signer(error.to_string()))?;
            let Ok(Some(result)) = receiver.recv_timeout(SIGNER_TIMEOUT) else {
                return Ok(None);
            };
            // This waits for the thread-local destructors of the signer.
            let _ = thread.join();
            Ok(Some(result.unwrap_or_else(|panic| resume_unwind(panic))))
        };
        let task = timeout(SIGNER_TIMEOUT, tokio::task::spawn_blocking(wait_for_signer));
        let result = match task.await {
            Ok(Ok(result)) => result.unwrap_or_else(|error| Some(Err(error))),
            Ok(Err(error)) => Some(Err(SubmitError::Signer(error.to_string()))),
            Err(_) => None,
        };
        let _ = timeout_sender.send(None);
        let latest_number = match result {
            Some(_) => &self.returned_number,
            None => &self.timed_out_number,
        };
        latest_number.fetch_max(number, Ordering::SeqCst);
        result.ok_or_else(build_timeout_error)?
    }
}
