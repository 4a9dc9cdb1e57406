//! When a follower serves clients, and why it does not.
//!
//! A restart with data loss reverses certified blocks, and a faulty source can hide it. But the
//! reversed chain makes no further block. So each new block lets a follower serve for a limited time.

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_api::{FollowerReport, Readiness};
use saltmarsh_engine::Now;
use saltmarsh_types::ValidatorId;

use crate::clock::read_clocks;
use crate::state::NodeState;

#[derive(Default)]
pub(crate) struct FollowerStatus {
    pub source_addresses: BTreeMap<ValidatorId, String>,
    pub subscribed_source: Option<ValidatorId>,
    /// The monotonic time from which the latest block is too old.
    pub serving_deadline: Duration,
}

/// Returns the monotonic time until which a block with `timestamp_ms`, imported at `now`, is recent.
pub(crate) fn compute_serving_deadline(
    now: Now,
    timestamp_ms: u64,
    stall_timeout_ms: u64,
    max_clock_skew_ms: u64,
) -> Duration {
    let age_ms = now.unix_ms.saturating_sub(timestamp_ms);
    let elapsed_ms = age_ms.saturating_sub(max_clock_skew_ms);
    now.monotonic + Duration::from_millis(stall_timeout_ms.saturating_sub(elapsed_ms))
}

impl NodeState {
    /// Readers check this themselves, because the thread that imports blocks may be blocked.
    pub fn is_stale_follower(&self) -> bool {
        (self.follower.as_ref())
            .is_some_and(|status| read_clocks().monotonic >= status.lock().serving_deadline)
    }

    /// Returns `None` for a validator.
    pub fn get_follower_report(&self) -> Option<FollowerReport> {
        let status = self.follower.as_ref()?;
        let timestamp_ms = self.services.ledger.get_state().header().timestamp_ms;
        let connected_source_count = self.services.get_peer_positions().len() as u32;
        let status = status.lock();
        let source = status.subscribed_source;
        Some(FollowerReport {
            lag_ms: read_clocks().unix_ms.saturating_sub(timestamp_ms),
            source: source.and_then(|source| status.source_addresses.get(&source).cloned()),
            connected_source_count,
        })
    }

    /// Returns the state and the reason of a follower that serves no clients or is catching up.
    pub fn describe_follower_recovery(&self, report: &FollowerReport) -> (Readiness, String) {
        let lag = format!(
            "the latest block is {:.1} s older than this follower's clock",
            report.lag_ms as f64 / 1000.0
        );
        if report.connected_source_count == 0 {
            let cause = if !self.transport.list_duplicate_reporters().is_empty() {
                "another running follower has the same replication.key"
            } else if !self.transport.list_foreign_peers().is_empty() {
                "a source has other restart records"
            } else if self.transport.get_statistics().consensus.connected_peers > 0 {
                "no connected source serves clients"
            } else {
                "no source is connected; each must run, and list this follower's public key"
            };
            return (Readiness::Stalled, format!("{cause}; {lag}"));
        }
        let height = self.services.ledger.get_finalized_height();
        let positions = self.services.get_peer_positions().into_values();
        let claimed_height = positions.map(|position| position.finalized_height).max();
        match claimed_height.map_or(0, |claimed| claimed.0.saturating_sub(height.0)) {
            0 => (
                Readiness::Stalled,
                format!("no source has a recent block; {lag}"),
            ),
            behind_count => (
                Readiness::CatchingUp,
                format!("catching up: {behind_count} blocks behind a source; {lag}"),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_is_recent_until_the_earlier_of_its_import_and_its_timestamp_has_timed_out() {
        let now = Now {
            monotonic: Duration::from_secs(100),
            unix_ms: 50_000,
        };
        for (timestamp_ms, expected_ms) in [
            (u64::MAX, 105_000),
            (48_000, 105_000),
            (47_000, 104_000),
            (43_000, 100_000),
            (0, 100_000),
        ] {
            let deadline = compute_serving_deadline(now, timestamp_ms, 5_000, 2_000);
            assert_eq!(deadline, Duration::from_millis(expected_ms));
        }
    }
}
