//! A peer's request for archived data. Another thread reads them, so the sync thread never waits
//! for the object store.

use std::sync::{Arc, OnceLock};
use std::task::Poll;

use saltmarsh_storage::BlockStore;

use super::message::{RangeRequest, Response};
use super::server::read_range;
use crate::Services;

pub struct ArchiveRead {
    range: RangeRequest,
    /// The value is `None` if the read failed.
    response: OnceLock<Option<Response>>,
}

impl ArchiveRead {
    /// Queues a read of `range`. If the queue is full, it fails at once.
    pub(super) fn start(services: &Services, range: RangeRequest) -> Arc<Self> {
        let read = Arc::new(Self {
            range,
            response: OnceLock::new(),
        });
        let sender = services.archive_read_sender.get();
        if sender.is_none_or(|sender| sender.try_send(Arc::downgrade(&read)).is_err()) {
            read.response.get_or_init(|| None);
        }
        read
    }

    /// Is pending until [`Self::read_blocks`] returns.
    pub(super) fn poll_response(&self) -> Poll<Option<&Response>> {
        let response = self.response.get().map(Option::as_ref);
        response.map_or(Poll::Pending, Poll::Ready)
    }

    /// Reads from `block_store`, a handle with an archive, up to the first unavailable block.
    pub fn read_blocks(&self, block_store: &BlockStore) {
        let response = read_range(block_store, self.range).unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot serve archived blocks");
            self.read_around_damage(block_store)
        });
        self.response.get_or_init(|| response);
    }

    /// Returns the blocks before known damage in the archive, or else the height after it.
    fn read_around_damage(&self, block_store: &BlockStore) -> Option<Response> {
        let lost_heights = block_store.find_lost_heights(self.range.first_height)?;
        if lost_heights.start == self.range.first_height {
            return Some(Response::Missing {
                end_height: lost_heights.end,
            });
        }
        let last_height = lost_heights.start.previous();
        let range = RangeRequest {
            last_height,
            ..self.range
        };
        (last_height < self.range.last_height).then(|| read_range(block_store, range).ok())??
    }
}
