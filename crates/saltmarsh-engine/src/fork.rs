//! Detects that a chain which a quorum has finalized contradicts the stored one.
//!
//! That requires more than f faulty validators, or a restart with data loss that has no record.

use std::fmt;
use std::sync::Arc;

use saltmarsh_storage::BlockStore;
use saltmarsh_types::{Digest, Finalization, Header, Height, RestartHistory};

use crate::EngineError;

/// Distance from the highest reported view to the restart view. A forgotten vote is at most two
/// terms above the highest certificate of f + 1 intact WALs; the rest is a margin.
pub(crate) const RESTART_GAP_TERMS: u64 = 100;

/// The evidence of two final blocks at one height.
#[derive(Debug)]
pub struct Fork {
    pub height: Height,
    pub stored_digest: Digest,
    pub other_digest: Digest,
    /// The highest finalization that this validator holds.
    pub stored_finalization: Option<Arc<Finalization>>,
    /// A verified finalization of the other chain, if one is at hand.
    pub other_finalization: Option<Arc<Finalization>>,
}

impl fmt::Display for Fork {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the chain has forked: at height {}, this validator stored block {}, but a quorum \
             finalized block {}",
            self.height, self.stored_digest, self.other_digest
        )
    }
}

/// Checks the consecutive, final `headers` against `block_store`. The digests at both
/// ends cover those between them.
pub(crate) fn check_headers(
    block_store: &BlockStore,
    headers: &[&Header],
    other_finalization: Option<&Arc<Finalization>>,
) -> Result<(), EngineError> {
    let tip_height = block_store.get_tip().height;
    let parent = headers.first().filter(|first| first.height > Height(0));
    let parent = parent.map(|first| (first.height.previous(), first.parent));
    let highest = headers.iter().rfind(|header| header.height <= tip_height);
    let highest = highest.map(|header| (header.height, header.compute_digest()));
    for (height, other_digest) in parent.into_iter().chain(highest) {
        let stored = block_store.get_header(height)?.into_option();
        let stored_digest = stored.map_or(other_digest, |header| header.compute_digest());
        if stored_digest != other_digest {
            return Err(EngineError::Forked(Box::new(Fork {
                height,
                stored_digest,
                other_digest,
                stored_finalization: block_store.get_latest_finalization(),
                other_finalization: other_finalization.cloned(),
            })));
        }
    }
    Ok(())
}

/// Whether `history` shows that the certified `header` is not in the current chain.
///
/// A restart block is above every view of the chains that it reverses (R6), except in release 0.3.0.
pub(crate) fn is_reversed(history: &RestartHistory, header: &Header) -> bool {
    history.find_record_at(header.height).is_some_and(|record| {
        match header.height == record.height {
            true => header.compute_digest() != record.block_digest,
            false => header.view < record.view,
        }
    })
}

/// Whether a stored restart block has skipped the view of the certified `header`. Until operators
/// sign the record of a restart by release 0.4.0 or earlier, only that block shows the reversal.
///
/// Without the headers around that view, the tip shows it if it has passed `header` only in view.
pub(crate) fn is_skipped_by_restart(
    block_store: &BlockStore,
    header: &Header,
) -> Result<bool, EngineError> {
    let tip = block_store.get_tip();
    if header.view >= tip.view {
        return Ok(false);
    }
    let height = block_store.find_first_header(|stored| stored.view >= header.view)?;
    let parent = block_store.get_header(height.previous())?.into_option();
    let child = block_store.get_header(height)?.into_option();
    Ok(match parent.zip(child) {
        // Since protocol version 2, only a restart block lacks a leader state.
        Some((parent, child)) => {
            (parent.view.next()..child.view).contains(&header.view)
                && child.leader_state.is_empty()
                && child.view.0 - parent.view.0 >= RESTART_GAP_TERMS
        }
        None => header.height > tip.height,
    })
}
