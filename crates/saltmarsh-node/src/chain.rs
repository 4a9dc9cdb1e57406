//! The finalized prefix that clients see.
//!
//! The consensus thread publishes a [`ChainSnapshot`] only between steps, when its height is
//! durable and has a finalization of its own (D2). A request reads nothing above its snapshot.

use std::collections::VecDeque;
use std::sync::Arc;

use saltmarsh_ledger::FinalizedState;
use saltmarsh_types::{Finalization, Height};

/// Signature bytes in the window: 249 finalizations of 151 validators, or 12 s at 20 blocks per
/// second. A client has that long to download the certificate of an acknowledgement.
const MAX_WINDOW_BYTES: usize = 16 << 20;
const MIN_WINDOW_LENGTH: usize = 16;
const MAX_WINDOW_LENGTH: usize = 1024;

/// The latest finalizations in ascending order of height.
#[derive(Clone, Default)]
pub(crate) struct FinalizationWindow(VecDeque<Arc<Finalization>>);

impl FinalizationWindow {
    /// Appends `finalization` if it is above the latest one.
    pub fn push(&mut self, finalization: Arc<Finalization>) {
        if self.find_lowest(finalization.header.height).is_some() {
            return;
        }
        let max_length = (MAX_WINDOW_BYTES / finalization.certificate.signatures.len().max(1))
            .clamp(MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH);
        self.0.push_back(finalization);
        self.0.drain(..self.0.len().saturating_sub(max_length));
    }

    /// Returns the lowest finalization at or above `height`.
    pub fn find_lowest(&self, height: Height) -> Option<&Arc<Finalization>> {
        self.0.get(
            self.0
                .partition_point(|finalization| finalization.header.height < height),
        )
    }

    /// Whether a finalization at or above `height` may have left the window.
    pub fn starts_above(&self, height: Height) -> bool {
        self.0
            .front()
            .is_none_or(|first| first.header.height > height)
    }
}

/// Hold it for one computation only: `state` retains memory for each later block.
pub(crate) struct ChainSnapshot {
    pub state: Arc<FinalizedState>,
    /// Ends with the finalization of `state`, and is empty at genesis.
    pub finalizations: Arc<FinalizationWindow>,
}

impl ChainSnapshot {
    pub fn height(&self) -> Height {
        self.state.height()
    }
}
