//! The history tree. Its index is a cache: an absent node is recomputed from its children.

use std::collections::BTreeMap;

use saltmarsh_crypto::merkle::{self, Frontier};
use saltmarsh_types::{Digest, Height, hash_history_leaf};

use super::lookup::{ReadError, ReadResult, convert_to_lookup};
use super::{BlockStore, Lookup};
use crate::Result;
use crate::error::check_argument;

/// Returns the post-order index of subtree `(level, index)`, so appends fill consecutive slots.
pub(super) fn get_slot_index(level: u32, index: u64) -> u64 {
    let last_leaf = ((index + 1) << level) - 1;
    2 * last_leaf - u64::from(last_leaf.count_ones()) + u64::from(level)
}

/// Yields `(level, index)` of each maximal complete subtree, largest first.
fn list_peaks(leaf_count: u64) -> impl Iterator<Item = (u32, u64)> {
    (0..u64::BITS)
        .rev()
        .filter(move |level| (leaf_count >> level) & 1 == 1)
        .map(move |level| (level, (leaf_count >> level) - 1))
}

/// Yields the slot index and the root of each peak of `frontier`.
pub(super) fn list_peak_slots(frontier: &Frontier) -> impl Iterator<Item = (u64, Digest)> {
    list_peaks(frontier.leaf_count())
        .map(|(level, index)| get_slot_index(level, index))
        .zip(frontier.peaks().iter().copied())
}

impl BlockStore {
    /// Returns the inclusion path of block `height` in the tree of the first `tree_size` blocks,
    /// whose root is the `history_root` of the header at height `tree_size`.
    ///
    /// # Errors
    /// Fails if `height` is not below `tree_size`.
    pub fn get_history_path(&self, height: Height, tree_size: u64) -> Result<Lookup<Vec<Digest>>> {
        check_argument!(
            height.0 < tree_size,
            "build a history path",
            "height {height} is not below tree_size {tree_size}"
        );
        convert_to_lookup(self.check_tree_size(tree_size).and_then(|()| {
            merkle::build_path(height.0, tree_size, |level, index| {
                self.read_subtree_root(level, index)
            })
        }))
    }

    /// Returns the frontier of the tree of the first `tree_size` blocks.
    pub fn get_history_frontier(&self, tree_size: u64) -> Result<Lookup<Frontier>> {
        convert_to_lookup(self.check_tree_size(tree_size).and_then(|()| {
            let peaks = list_peaks(tree_size)
                .map(|(level, index)| self.read_subtree_root(level, index))
                .collect::<ReadResult<_>>()?;
            Ok(Frontier::from_peaks(tree_size, peaks).expect("there is one peak per set bit"))
        }))
    }

    fn check_tree_size(&self, tree_size: u64) -> ReadResult<()> {
        if tree_size > self.0.state.lock().chain.tip.height.next().0 {
            return Err(ReadError::AboveTip);
        }
        Ok(())
    }

    /// Returns the root of subtree `(level, index)`, whose leaves are at or below the tip.
    pub(super) fn read_subtree_root(&self, level: u32, index: u64) -> ReadResult<Digest> {
        let slot_index = get_slot_index(level, index);
        if let Some(root) = self
            .0
            .state
            .lock()
            .find_unflushed(|layer| layer.history_nodes.get(&slot_index))
        {
            return Ok(root);
        }
        if let Some(root) = self.0.history.read_slot(slot_index)? {
            return Ok(root);
        }
        let root = match level.checked_sub(1) {
            None => hash_history_leaf(&self.read_header(index)?.compute_digest()),
            Some(level) => merkle::hash_node(
                &self.read_subtree_root(level, 2 * index)?,
                &self.read_subtree_root(level, 2 * index + 1)?,
            ),
        };
        self.0
            .history
            .write_slots(&BTreeMap::from([(slot_index, root)]))?;
        Ok(root)
    }
}
