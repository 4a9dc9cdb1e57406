//! Compares this validator's clock with those of its peers and with the block time.

use std::collections::VecDeque;

use saltmarsh_api::RecentBlock;
use saltmarsh_types::ValidatorId;

use crate::clock::{get_pending_step_ms, get_unix_time_ms};
use crate::state::NodeState;

/// The first blocks after a stall are old too, so block time must lag for this long.
const MIN_LAG_DURATION_MS: u64 = 5000;
const MAX_NAMED_PEERS: usize = 5;

#[derive(Default)]
pub(crate) struct ClockMonitor {
    has_pending_step: bool,
}

impl ClockMonitor {
    /// Publishes the reason for [`saltmarsh_api::Readiness::ClockSkew`], and logs changes.
    pub fn check_clock(&mut self, node: &NodeState) {
        let step_ms = get_pending_step_ms();
        if !std::mem::replace(&mut self.has_pending_step, step_ms.is_some()) && step_ms.is_some() {
            tracing::warn!(
                step_ms,
                "the wall clock has stepped; the validator follows only if that lasts"
            );
        }
        let reason = describe_clock_skew(node);
        let previous = std::mem::replace(&mut node.monitor.lock().clock_skew, reason.clone());
        if let (None, Some(reason)) = (previous, reason) {
            tracing::warn!(reason, "a clock is wrong");
        }
    }
}

fn describe_clock_skew(node: &NodeState) -> Option<String> {
    let state = node.services.ledger.get_state();
    let max_skew_ms = state.genesis().parameters().max_clock_skew_ms;
    let mut peers = node.transport.list_clock_offsets_ms();
    let validators = state.validator_set();
    peers.retain(|(peer, _)| validators.find_index(ValidatorId(peer.0)).is_some());
    let offsets_ms = peers.iter().map(|&(_, offset_ms)| offset_ms).collect();
    if let Some(offset_ms) = find_median_offset(offsets_ms, state.validator_set().max_faulty())
        && offset_ms.unsigned_abs() > max_skew_ms
    {
        let offset = format_offset(offset_ms.saturating_neg());
        return Some(format!(
            "this validator's clock is {offset} the median of its peers, beyond max_clock_skew_ms {max_skew_ms}"
        ));
    }
    let lead_ms = state.header().timestamp_ms as i64 - get_unix_time_ms() as i64;
    let voters = node.status.lock().recent_voters.clone();
    let clocks = peers
        .iter()
        .map(|&(peer, offset_ms)| (offset_ms, voters.get(&ValidatorId(peer.0)) == Some(&true)));
    let is_lagging = needs_slow_clock(&Vec::from_iter(clocks), validators.quorum(), max_skew_ms)
        && has_lasting_lag(&node.recent_blocks.lock(), max_skew_ms);
    let is_ahead = lead_ms > max_skew_ms as i64
        && find_restart_time_ms(node) != Some(state.header().timestamp_ms);
    if !is_ahead && !is_lagging {
        return None;
    }
    let mut reason = format!(
        "block time is {} this validator's clock, beyond max_clock_skew_ms {max_skew_ms}",
        format_offset(lead_ms)
    );
    peers.retain(|(_, offset_ms)| offset_ms.unsigned_abs() > max_skew_ms);
    let skewed_peers = peers.into_iter().map(|(peer, offset_ms)| {
        let offset = format_offset(offset_ms);
        format!("; the clock of validator {peer} is {offset} it")
    });
    reason.extend(skewed_peers.take(MAX_NAMED_PEERS));
    Some(reason)
}

/// Returns the timestamp of the latest restart block, which is ahead on purpose (R6).
fn find_restart_time_ms(node: &NodeState) -> Option<u64> {
    let block_store = &node.services.block_store;
    let height = block_store.restart_history().records().last()?.height;
    Some(
        block_store
            .get_header(height)
            .ok()?
            .into_option()?
            .timestamp_ms,
    )
}

fn format_offset(offset_ms: i64) -> String {
    let direction = if offset_ms < 0 { "behind" } else { "ahead of" };
    format!(
        "{:.1} s {direction}",
        offset_ms.unsigned_abs() as f64 / 1000.0
    )
}

/// Returns the offset of the largest magnitude that a majority of `offsets_ms`, and more than
/// `max_faulty` of them, reach in the same direction.
fn find_median_offset(mut offsets_ms: Vec<i64>, max_faulty: usize) -> Option<i64> {
    offsets_ms.sort_unstable();
    let rank = max_faulty.max(offsets_ms.len() / 2);
    let (upper_ms, lower_ms) = (
        *offsets_ms.get(rank)?,
        offsets_ms[offsets_ms.len() - 1 - rank],
    );
    Some(lower_ms.max(0) + upper_ms.min(0))
}

/// Whether the quorum needs a peer whose clock is behind. `clocks` has each peer's offset in
/// milliseconds, and whether it votes. Any other lag of block time is the choice of one leader, which
/// must not make every validator unready.
fn needs_slow_clock(clocks: &[(i64, bool)], quorum: usize, max_skew_ms: u64) -> bool {
    let is_slow = |offset_ms: i64| offset_ms < -(max_skew_ms as i64);
    let other_voters = clocks
        .iter()
        .filter(|&&(offset_ms, is_voting)| is_voting && !is_slow(offset_ms));
    other_voters.count() + 1 < quorum && clocks.iter().any(|&(offset_ms, _)| is_slow(offset_ms))
}

/// Whether every block of the last [`MIN_LAG_DURATION_MS`] was older than `max_skew_ms` when it
/// became final.
fn has_lasting_lag(blocks: &VecDeque<RecentBlock>, max_skew_ms: u64) -> bool {
    let latest_ms = blocks.back().map_or(0, |block| block.finalized_at_ms);
    blocks
        .iter()
        .rev()
        .take_while(|block| block.finalized_at_ms > block.timestamp_ms + max_skew_ms)
        .any(|block| block.finalized_at_ms + MIN_LAG_DURATION_MS <= latest_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_of_block_time_is_reported_only_if_the_quorum_needs_a_slow_clock() {
        for (clocks, expected) in [
            ([(0, true), (0, true), (-300_000, true)], false),
            ([(0, true), (0, false), (0, false)], false),
            ([(0, true), (0, false), (-300_000, true)], true),
        ] {
            assert_eq!(needs_slow_clock(&clocks, 3, 5000), expected, "{clocks:?}");
        }
    }

    #[test]
    fn faulty_peers_cannot_move_the_median_offset() {
        assert_eq!(find_median_offset(vec![300, 310], 1), Some(300));
        assert_eq!(find_median_offset(vec![-300, 2, -310], 1), Some(-300));
        assert_eq!(find_median_offset(vec![i64::MIN, 2, i64::MAX], 1), Some(2));
        assert_eq!(find_median_offset(vec![300, 300, 1], 2), Some(1));
        assert_eq!(find_median_offset(vec![300, -300], 1), Some(0));
        assert_eq!(find_median_offset(vec![300], 1), None);
    }
}
