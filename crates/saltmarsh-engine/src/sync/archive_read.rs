//! A peer's request for archived blocks. Another thread reads them, so the sync thread never waits
//! for the object store.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use saltmarsh_storage::{BlockStore, Lookup};
use saltmarsh_types::Height;

use super::message::RangeRequest;
use crate::Services;

pub struct ArchiveRead {
    range: RangeRequest,
    blocks: OnceLock<Vec<Bytes>>,
}

impl ArchiveRead {
    /// Queues a read of `range`. If the queue is full, it finishes at once without blocks.
    pub(super) fn start(services: &Services, range: RangeRequest) -> Arc<Self> {
        let read = Arc::new(Self {
            range,
            blocks: OnceLock::new(),
        });
        let sender = services.archive_read_sender.get();
        if sender.is_none_or(|sender| sender.try_send(Arc::downgrade(&read)).is_err()) {
            read.blocks.get_or_init(Vec::new);
        }
        read
    }

    /// Returns the encoded first blocks of the range, or `None` until [`Self::read_blocks`] returns.
    pub(super) fn get_blocks(&self) -> Option<&[Bytes]> {
        self.blocks.get().map(Vec::as_slice)
    }

    /// Reads from `block_store`, a handle with an archive, up to the first unavailable block.
    pub fn read_blocks(&self, block_store: &BlockStore) {
        let (mut blocks, mut size_bytes) = (Vec::new(), 0);
        for height in self.range.first_height.0..=self.range.last_height.0 {
            let lookup = block_store
                .get_encoded_block(Height(height))
                .inspect_err(|error| tracing::debug!(%error, "cannot serve an archived block"));
            let Ok(Lookup::Available(block)) = lookup else {
                break;
            };
            size_bytes += block.len();
            blocks.push(block);
            if size_bytes >= self.range.max_bytes as usize {
                break;
            }
        }
        self.blocks.get_or_init(|| blocks);
    }
}
