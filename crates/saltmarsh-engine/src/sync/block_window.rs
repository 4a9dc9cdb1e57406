//! The sliding window of block ranges that download in parallel and are imported in order.

use std::collections::BTreeMap;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;

use saltmarsh_types::{ExecutedBlock, HEADER_BYTES, Header, Height};

use super::download_rate::DownloadRate;
use super::message::{RangeRequest, Request};
use super::requester::{Purpose, Task};
use super::verify::Anchor;
use super::{SyncConfig, estimate_payload_bytes};

#[derive(Default)]
pub(super) struct BlockWindow {
    /// The last height of each range to download, by its first height.
    requested: BTreeMap<Height, Height>,
    /// Verified ranges by their first height. They may overlap.
    downloaded: BTreeMap<Height, Vec<Arc<ExecutedBlock>>>,
    /// The mean block size of the latest response.
    block_size_bytes: Option<u64>,
    /// The height after the window, as of the latest plan.
    unplanned_height: Height,
}

fn get_size_bytes(blocks: &[Arc<ExecutedBlock>]) -> usize {
    blocks
        .iter()
        .map(|block| HEADER_BYTES + block.get_body_bytes())
        .sum()
}

/// Estimates the mean size of the blocks above `tip`, from their number of transfers and the size
/// of those in `anchor`. A singly signed transfer is 15 times the typical size.
fn estimate_block_bytes(tip: &Header, anchor: &Header) -> u64 {
    let transfer_count = (anchor.total_transfer_count).saturating_sub(tip.total_transfer_count);
    let transfer_bytes = anchor.payload_size.checked_div(anchor.receipt_count);
    let payload_bytes = transfer_bytes.map_or(estimate_payload_bytes(tip, anchor), |size_bytes| {
        transfer_count.saturating_mul(size_bytes.into())
    });
    HEADER_BYTES as u64 + payload_bytes / anchor.height.0.saturating_sub(tip.height.0).max(1)
}

/// Returns the task that downloads a prefix of `first_height..=last_height`.
pub(super) fn build_range_task(
    config: &SyncConfig,
    purpose: Purpose,
    first_height: Height,
    last_height: Height,
    anchor: Arc<Header>,
) -> Task {
    Task {
        purpose,
        request: Request::Range(RangeRequest {
            first_height,
            last_height: last_height.min(Height(
                first_height.0 + u64::from(config.max_range_blocks) - 1,
            )),
            anchor_height: anchor.height,
            max_bytes: config.max_range_bytes,
            has_payloads: !matches!(
                purpose,
                Purpose::BackfillHeaders
                    | Purpose::BackfillLaterHeaders
                    | Purpose::Ancestor
                    | Purpose::CheckpointHeader
                    | Purpose::ForkProbe
                    | Purpose::ForkProof
            ),
        }),
        min_peer_height: anchor.height.previous().max(last_height),
        anchor: Anchor::Header(anchor),
    }
}

impl BlockWindow {
    /// Returns `blocks` if the window has requested none of them.
    pub fn insert_blocks(
        &mut self,
        blocks: Vec<Arc<ExecutedBlock>>,
    ) -> Option<Vec<Arc<ExecutedBlock>>> {
        let first_height = blocks[0].header.height;
        // The window may have moved into the range since it was requested.
        let heights = first_height..Height(first_height.0 + blocks.len() as u64);
        if self.requested.extract_if(heights, |_, _| true).count() == 0 {
            return Some(blocks);
        }
        self.measure_blocks(&blocks);
        self.downloaded.insert(first_height, blocks);
        None
    }

    /// Plans further ranges for the mean size of the nonempty list `blocks`.
    pub fn measure_blocks(&mut self, blocks: &[Arc<ExecutedBlock>]) {
        self.block_size_bytes = Some((get_size_bytes(blocks) / blocks.len()) as u64);
    }

    /// Returns the expected size of the blocks at `heights`, or 0 before the first response.
    pub fn estimate_bytes(&self, heights: RangeInclusive<Height>) -> u64 {
        self.block_size_bytes.unwrap_or(0) * (heights.end().next().0 - heights.start().0)
    }

    /// Whether each block up to `height` is requested, downloaded or imported.
    pub fn has_planned(&self, height: Height) -> bool {
        self.unplanned_height > height
    }

    /// Removes the blocks of one import, which are a prefix of `heights`.
    pub fn take_blocks(
        &mut self,
        config: &SyncConfig,
        heights: RangeInclusive<Height>,
    ) -> Vec<Arc<ExecutedBlock>> {
        let (first_height, mut blocks) = (*heights.start(), Vec::new());
        while blocks.len() < config.max_range_blocks as usize
            && get_size_bytes(&blocks) < config.max_import_bytes
        {
            let next_height = Height(first_height.0 + blocks.len() as u64);
            let Some(entry) = self
                .downloaded
                .first_entry()
                .filter(|entry| *entry.key() <= next_height)
            else {
                break;
            };
            blocks.extend(
                entry
                    .remove()
                    .into_iter()
                    .filter(|block| block.header.height >= next_height),
            );
        }
        let later_blocks = blocks
            .split_off(blocks.partition_point(|block| heights.contains(&block.header.height)));
        if let Some(block) = later_blocks.first() {
            self.downloaded.insert(block.header.height, later_blocks);
        }
        blocks
    }

    /// Moves the window to the start of `heights`, and returns a task for each of the first
    /// `window_size` ranges that are not downloaded. `tip` and `anchor` give the first estimate of a
    /// block's size.
    pub fn plan_tasks(
        &mut self,
        config: &SyncConfig,
        rate: &DownloadRate,
        window_size: usize,
        heights: RangeInclusive<Height>,
        tip: &Header,
        anchor: &Header,
    ) -> Vec<Task> {
        let (mut next_height, max_height) = heights.into_inner();
        let block_size_bytes =
            (self.block_size_bytes).unwrap_or_else(|| estimate_block_bytes(tip, anchor));
        let block_count = u64::from(rate.range_bytes())
            .div_ceil(block_size_bytes)
            .clamp(1, config.max_range_blocks.into());
        let (max_task_count, max_range_count) =
            rate.get_window_limits(block_count, block_size_bytes);
        // With a margin, blocks that are larger than expected do not split a range.
        let task_config = SyncConfig {
            max_range_bytes: 2 * rate.range_bytes() - config.max_range_bytes,
            ..*config
        };
        let anchor = Arc::new(anchor.clone());
        let (requested, mut downloaded) = (
            mem::take(&mut self.requested),
            mem::take(&mut self.downloaded),
        );
        let mut tasks = Vec::new();
        for _ in 0..max_range_count {
            if next_height > max_height || tasks.len() >= window_size.min(max_task_count) {
                break;
            }
            if let Some((&first_height, blocks)) = downloaded.range_mut(..=next_height).next_back()
                && first_height.0 + blocks.len() as u64 > next_height.0
            {
                next_height = Height(first_height.0 + blocks.len() as u64);
                self.downloaded.insert(first_height, mem::take(blocks));
                continue;
            }
            let last_height = match requested.range(..=next_height).next_back() {
                Some((_, &last_height)) if last_height >= next_height => last_height,
                _ => {
                    let next_starts = [
                        requested
                            .range(next_height..)
                            .next()
                            .map(|(&start, _)| start),
                        downloaded
                            .range(next_height..)
                            .next()
                            .map(|(&start, _)| start),
                    ];
                    let end_height = next_starts
                        .into_iter()
                        .flatten()
                        .fold(Height(next_height.0 + block_count), Height::min);
                    end_height.previous()
                }
            };
            let last_height = last_height.min(max_height);
            self.requested.insert(next_height, last_height);
            tasks.push(build_range_task(
                &task_config,
                Purpose::Blocks,
                next_height,
                last_height,
                anchor.clone(),
            ));
            next_height = last_height.next();
        }
        self.unplanned_height = next_height;
        // The window shrinks on a slow link, and a partial response splits its range. Neither must
        // discard what that link has already carried.
        let later_ranges = downloaded.split_off(&next_height).into_iter();
        self.downloaded
            .extend(later_ranges.take(max_range_count.saturating_sub(self.downloaded.len())));
        self.requested
            .extend(requested.range(next_height..).take(config.max_window_size));
        tasks
    }
}
