//! Requests the payloads that are recorded as pruned although the local policy retains them: no
//! peer had them, a restored backup lacked them, or another policy or a wrong clock removed them.
//!
//! They stay pruned until a peer supplies them, so history that exists nowhere raises no alert.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use saltmarsh_storage::{Lookup, Result};
use saltmarsh_types::{ExecutedBlock, Height};

use super::super::Step;
use super::super::requester::{Purpose, Requester};
use super::{Backfill, MAX_PAYLOAD_FAILURES, count_blocks, find_gap_from, get_min_peer_height};

/// The default size of a segment, which one pruning by size can free.
const MAX_SIZE_MARGIN_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct PrunedRetry {
    next_request_at: Duration,
    /// The size of the gaps, and the time until which they count as missing.
    block_count: u64,
    expected_until: Duration,
    /// Whether every connected peer has answered for the gaps since the start, or there were none.
    has_asked_all_peers: bool,
    previous_prune_height: Option<Height>,
    /// The height up to which this process has pruned under a size limit.
    min_height: Height,
    /// The start of the gaps when they were last listed.
    first_gap_height: Option<Height>,
}

impl PrunedRetry {
    pub fn count_expected_blocks(&self, now: Duration) -> u64 {
        if now < self.expected_until {
            self.block_count
        } else {
            0
        }
    }
}

impl Backfill {
    pub(super) fn record_regained_blocks(&mut self, now: Duration, blocks: &[Arc<ExecutedBlock>]) {
        self.pruned_retry.next_request_at = now;
        // Every peer has the empty blocks.
        if blocks.iter().any(|block| !block.payload.is_empty()) {
            self.pruned_retry.expected_until = now + self.config.request_timeout;
        }
    }

    /// Updates [`Services::may_regain_pruned_history`](crate::Services::may_regain_pruned_history).
    /// It holds from the start until the peers have refused the gaps, and while they supply some.
    pub(super) fn publish_pruned_state(
        &mut self,
        step: &Step,
        requester: &mut Requester,
    ) -> Result<()> {
        let mut may_regain = false;
        if !self.pruned_retry.has_asked_all_peers || step.now < self.pruned_retry.expected_until {
            let gaps = self.update_retained_gaps(step, requester)?;
            let has_answered = |(&peer, &claimed_height)| {
                let record = requester.get_record(peer, Purpose::BackfillPrunedBlocks);
                let min_height = record.map_or(Height(0), |record| record.resume_height);
                // A peer that is too far behind is never asked.
                find_gap_from(&gaps, min_height)
                    .is_none_or(|gap| claimed_height < get_min_peer_height(step, &gap))
                    || record.is_some_and(|record| record.failure_count >= MAX_PAYLOAD_FAILURES)
            };
            let retry = &mut self.pruned_retry;
            retry.has_asked_all_peers |= gaps.is_empty()
                || (step.services.has_connected_quorum() && step.claims.iter().all(has_answered));
            may_regain =
                !gaps.is_empty() && (!retry.has_asked_all_peers || step.now < retry.expected_until);
        }
        (step.services.may_regain_pruned_history).store(may_regain, Ordering::Release);
        Ok(())
    }

    pub(super) fn retry_pruned_payloads(
        &mut self,
        step: &mut Step,
        requester: &mut Requester,
    ) -> Result<()> {
        if step.now < self.pruned_retry.next_request_at {
            return Ok(());
        }
        self.pruned_retry.next_request_at = step.now + self.config.poll_interval;
        let gaps = self.update_retained_gaps(step, requester)?;
        self.pruned_retry.block_count = count_blocks(&gaps);
        let interval = self.config.pruned_retry_interval * step.claims.len() as u32;
        self.request_from_any_holder(
            step,
            requester,
            Purpose::BackfillPrunedBlocks,
            &gaps,
            interval,
        )
    }

    /// Under a size limit, the gaps move down. No peer has answered for the lower heights, so all start over.
    fn update_retained_gaps(
        &mut self,
        step: &Step,
        requester: &mut Requester,
    ) -> Result<Vec<RangeInclusive<Height>>> {
        let gaps = self.list_retained_gaps(step)?;
        let retry = &mut self.pruned_retry;
        if let Some(&height) = gaps.first().map(RangeInclusive::start)
            && retry.first_gap_height.replace(height) > Some(height)
        {
            requester.forget_claims(Purpose::BackfillPrunedBlocks, |_, _| true);
            retry.has_asked_all_peers = false;
        }
        Ok(gaps)
    }

    /// Returns the pruned heights that are not in the archive, and that pruning would not discard again.
    fn list_retained_gaps(&mut self, step: &Step) -> Result<Vec<RangeInclusive<Height>>> {
        let block_store = &step.services.block_store;
        let (retry, prune_height) = (&mut self.pruned_retry, block_store.get_prune_height());
        let previous_height = retry.previous_prune_height.replace(prune_height);
        if previous_height.is_some_and(|height| height < prune_height) {
            retry.min_height = prune_height;
        }
        let mut gaps = block_store.list_pruned_ranges();
        if gaps.is_empty() || block_store.has_archive() {
            return Ok(gaps);
        }
        let mut min_height = match self.get_min_timestamp_ms(step.unix_ms, &step.tip) {
            0 => Height(0),
            timestamp_ms => match block_store.find_min_height_by_time(timestamp_ms)? {
                // The genesis can be much older than its child, and has no payload.
                Lookup::Available(Height(1)) => Height(0),
                Lookup::Available(height) => height,
                // The first retained block is among the missing headers.
                _ => step
                    .missing
                    .headers
                    .last()
                    .map_or(step.tip.height, |gap| *gap.end()),
            },
        };
        if let Some(max_bytes) = self.archiver.max_payload_bytes {
            if block_store.get_segment_bytes()
                >= max_bytes - MAX_SIZE_MARGIN_BYTES.min(max_bytes / 4)
            {
                return Ok(Vec::new());
            }
            // The size of a gap is unknown, so the newest one is filled from its end.
            gaps.drain(..gaps.len() - 1);
            let first_height = gaps[0]
                .end()
                .next()
                .0
                .saturating_sub(self.config.max_range_blocks.into());
            min_height = min_height
                .max(self.pruned_retry.min_height)
                .max(Height(first_height));
        }
        let retained_parts = gaps
            .into_iter()
            .map(|gap| min_height.max(*gap.start())..=*gap.end());
        Ok(retained_parts.filter(|gap| !gap.is_empty()).collect())
    }
}
