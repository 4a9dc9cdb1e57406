//! Downloads the oldest gap in parallel ranges, and stores them in order.
//!
//! The window opens after peers have supplied the blocks just below the gap. Until then, and after
//! a refusal, one request at a time finds out what the peers hold.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_storage::{BlockStore, Result};
use saltmarsh_types::{ExecutedBlock, Height, RateLimit};

use super::super::Step;
use super::super::block_window::BlockWindow;
use super::super::config::TARGET_RESPONSE_TIME;
use super::super::message::Request;
use super::super::requester::{Purpose, Requester};
use super::{Backfill, get_anchor_height, probe_following_blocks};

/// Ranges beyond those that the current rate keeps in flight, so that the rate can rise.
const EXTRA_RANGE_COUNT: usize = 2;

pub(super) struct GapWindow {
    ranges: BlockWindow,
    /// The first block that is not stored.
    next_height: Height,
    /// The first block that has not been requested, and therefore not charged to the rate.
    unrequested_height: Height,
}

impl Backfill {
    /// Spaces the requests at 1.5 times the rate of the last second. The peers' budgets would allow
    /// a burst from all of them at once, behind which the votes for this validator would queue.
    pub(super) fn update_rate(&mut self, now: Duration, requester: &Requester) {
        let measured_rate = requester.download_rate.get_bytes_per_second(now);
        let rate = (measured_rate + measured_rate / 2)
            .max(self.config.min_backfill_bytes_per_second)
            .min(self.config.backfill_bytes_per_second);
        self.received_bytes.set_limit(RateLimit::new(rate, 1), now);
    }

    /// Passes `blocks` to the window, and stores those that are next. Returns them if the window
    /// has not requested them.
    pub(super) fn store_window_blocks(
        &mut self,
        block_store: &BlockStore,
        blocks: Vec<Arc<ExecutedBlock>>,
    ) -> Result<Option<Vec<Arc<ExecutedBlock>>>> {
        let Some(window) = &mut self.window else {
            return Ok(Some(blocks));
        };
        if let Some(blocks) = window.ranges.insert_blocks(blocks) {
            return Ok(Some(blocks));
        }
        loop {
            let blocks = window
                .ranges
                .take_blocks(&self.config, window.next_height..=Height(u64::MAX));
            let Some(last_height) = blocks.last().map(|block| block.header.height) else {
                return Ok(None);
            };
            block_store.backfill_blocks(&blocks)?;
            probe_following_blocks(block_store, last_height)?;
            window.next_height = last_height.next();
        }
    }

    /// Opens a window after the nonempty list `blocks`, which have just been stored.
    pub(super) fn open_window(&mut self, blocks: &[Arc<ExecutedBlock>]) {
        let next_height = blocks[blocks.len() - 1].header.height.next();
        let mut ranges = BlockWindow::default();
        ranges.measure_blocks(blocks);
        self.window.get_or_insert(GapWindow {
            ranges,
            next_height,
            unrequested_height: next_height,
        });
    }

    /// Requests the ranges of the window if it is at the start of `gap`, and otherwise closes it.
    /// Returns whether it is open.
    pub(super) fn request_window(
        &mut self,
        step: &mut Step,
        requester: &mut Requester,
        gap: &RangeInclusive<Height>,
    ) -> Result<bool> {
        self.window
            .take_if(|window| window.next_height != *gap.start());
        let anchor_height = get_anchor_height(step, *gap.end());
        let anchor = step.services.block_store.get_header(anchor_height)?;
        let (Some(window), Some(anchor)) = (&mut self.window, anchor.into_option()) else {
            return Ok(false);
        };
        let rate = &requester.download_rate;
        let in_flight_bytes =
            rate.get_bytes_per_second(step.now) as f64 * TARGET_RESPONSE_TIME.as_secs_f64();
        let range_count = (in_flight_bytes / f64::from(rate.range_bytes())) as usize;
        let window_size = requester
            .window_size()
            .min(2 * range_count + EXTRA_RANGE_COUNT);
        let ranges = &mut window.ranges;
        let tasks = ranges.plan_tasks(
            &self.config,
            rate,
            window_size,
            gap.clone(),
            &anchor,
            &anchor,
        );
        for mut task in tasks {
            let Request::Range(range) = task.request else {
                continue;
            };
            task.purpose = match range.first_height == window.next_height {
                true => Purpose::BackfillBlocks,
                false => Purpose::BackfillNextBlocks,
            };
            let is_new = range.last_height >= window.unrequested_height;
            if is_new && let Some(resume_at) = self.received_bytes.get_refill_time(1, step.now) {
                step.schedule_step(resume_at);
                break;
            }
            if requester.request_task(step, &task) && is_new {
                let first_height = range.first_height.max(window.unrequested_height);
                let size_bytes = ranges.estimate_bytes(first_height..=range.last_height);
                self.received_bytes
                    .consume_tokens(size_bytes as usize, step.now);
                window.unrequested_height = range.last_height.next();
            }
        }
        Ok(true)
    }
}
