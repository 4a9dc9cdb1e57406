//! Applies `--timeout-s` to all steps of a command together.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, timeout_at};

/// Lets a step that has used the whole timeout report its own error, which names the cause.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The context of a timeout at which a payment has no result.
#[derive(Debug)]
pub struct OpenResult;

impl std::fmt::Display for OpenResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(
            "the outcome is unknown, and the payment may have executed or may still execute",
        )
    }
}

/// Without a time, only the timeouts of the single steps apply.
#[derive(Clone, Copy)]
pub struct Deadline(Option<Instant>);

impl Deadline {
    pub fn start(timeout: Option<Duration>) -> Self {
        Self(timeout.map(|timeout| Instant::now() + timeout + GRACE_PERIOD))
    }

    /// Returns a deadline that is at least `GRACE_PERIOD` from now, for the cleanup after a timeout.
    pub fn extend_for_cleanup(self) -> Self {
        Self(self.0.map(|time| time.max(Instant::now() + GRACE_PERIOD)))
    }

    /// Runs a step whose cancellation leaves no payment open.
    pub async fn run_step<T>(self, step: impl Future<Output = T>) -> Result<T> {
        match self.0 {
            Some(time) => (timeout_at(time, step).await.ok())
                .context("the command has reached its --timeout-s"),
            None => Ok(step.await),
        }
    }

    /// Runs a step that sends a payment, or waits for its result.
    pub async fn await_result<T>(self, step: impl Future<Output = T>) -> Result<T> {
        self.run_step(step).await.context(OpenResult)
    }
}
