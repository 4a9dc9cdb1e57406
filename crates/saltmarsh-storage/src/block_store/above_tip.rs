//! Finds stored blocks that the tip does not cover.

use saltmarsh_types::Height;

use super::{BlockStore, segment};
use crate::Result;

/// The highest stored blocks above the durable tip.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BlocksAboveTip {
    /// The commit counts the bytes of this block, so the tip has fallen since it was stored.
    pub committed_height: Option<Height>,
    /// This block was written after the commit, as by a flush that a crash or a backup interrupted.
    pub uncommitted_height: Option<Height>,
}

impl BlockStore {
    /// Reads the summary of every record in the segments that can have such blocks.
    pub fn find_blocks_above_tip(&self) -> Result<BlocksAboveTip> {
        let directory = &self.0.directory;
        let commit = self.0.writer.lock().last_commit.clone();
        let end = commit.segments_end;
        let mut blocks = BlocksAboveTip::default();
        for segment_id in segment::list_segment_ids(directory)?.into_iter().rev() {
            let read_boundary = |id| match id < end.segment_id {
                true => segment::read_boundary(directory, id),
                false => Ok(Some(end)),
            };
            let committed_bytes = read_boundary(segment_id)?
                .zip(read_boundary(segment_id.saturating_add(1))?)
                .map_or(0, |(start, end)| {
                    end.total_bytes.saturating_sub(start.total_bytes)
                });
            let locations = segment::scan_segment(directory, segment_id)?;
            for (&height, location) in locations.range(commit.chain.tip.height.next().0..) {
                let highest = match location.offset() < committed_bytes {
                    true => &mut blocks.committed_height,
                    false => &mut blocks.uncommitted_height,
                };
                *highest = Some(Height(height)).max(*highest);
            }
            let earlier_segments = segment::read_boundary(directory, segment_id)?;
            if earlier_segments
                .is_some_and(|earlier| earlier.end_height <= commit.chain.tip.height.next().0)
            {
                break;
            }
        }
        Ok(blocks)
    }
}
