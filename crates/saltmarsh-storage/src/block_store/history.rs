//! The history tree. Its index is a cache: an absent node is recomputed from its children.

use std::collections::BTreeMap;

use saltmarsh_crypto::merkle::{self, Frontier};
use saltmarsh_types::{Digest, Height, hash_history_leaf};

use super::lookup::{ReadError, ReadResult, convert_to_lookup};
use super::slot_file::SlotFile;
use super::{BlockStore, Lookup};
use crate::error::check_argument;
use crate::{IndexWindow, Result};

/// The level of the subtree over one window.
pub(super) const WINDOW_LEVEL: u32 = IndexWindow::BLOCK_COUNT.ilog2();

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

    /// Returns the root of the subtree over the window that contains `height`. It needs no archive.
    pub fn get_window_root(&self, height: Height) -> Result<Lookup<Digest>> {
        let index = height.0 >> WINDOW_LEVEL;
        let tree_size = (index + 1).saturating_mul(IndexWindow::BLOCK_COUNT);
        let result = self.check_tree_size(tree_size);
        convert_to_lookup(result.and_then(|()| self.read_subtree_root(WINDOW_LEVEL, index)))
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
        let retained_slot = self.locate_retained_node(level, index);
        if let Some((file, slot_index)) = retained_slot
            && let Some(root) = file.read_slot(slot_index)?
        {
            return Ok(root);
        }
        let last_height = ((index + 1) << level) - 1;
        let is_pruned = self.is_header_pruned(Height(last_height));
        let root = match level {
            ..WINDOW_LEVEL if is_pruned => {
                let metadata = self.read_metadata(last_height)?;
                return Ok(metadata.get_subtree_root(level, index));
            }
            WINDOW_LEVEL if is_pruned => {
                return Ok(self.read_pruned_window(last_height)?.history_root);
            }
            0 => hash_history_leaf(&self.read_header(index)?.compute_digest()),
            _ => merkle::hash_node(
                &self.read_subtree_root(level - 1, 2 * index)?,
                &self.read_subtree_root(level - 1, 2 * index + 1)?,
            ),
        };
        let retained_slot = retained_slot.filter(|_| is_pruned);
        let (file, slot_index) = retained_slot.unwrap_or((&self.0.history, slot_index));
        file.write_slots(&BTreeMap::from([(slot_index, root)]))?;
        Ok(root)
    }

    /// Returns the file and the slot index that subtree `(level, index)` has once its last window
    /// is pruned.
    fn locate_retained_node(&self, level: u32, index: u64) -> Option<(&SlotFile, u64)> {
        let slot_index = get_slot_index(level.checked_sub(WINDOW_LEVEL + 1)?, index);
        Some((self.0.archive.get_history_file()?, slot_index))
    }

    /// Durably copies the nodes that end with window `window_index` and cover earlier ones too.
    pub(super) fn retain_history_nodes(&self, window_index: u64) -> Result<()> {
        for shift in 1..=window_index.trailing_ones() {
            let (level, index) = (WINDOW_LEVEL + shift, window_index >> shift);
            if let Lookup::Available(root) =
                convert_to_lookup(self.read_subtree_root(level, index))?
                && let Some((file, slot_index)) = self.locate_retained_node(level, index)
            {
                file.write_slots(&BTreeMap::from([(slot_index, root)]))?;
                file.sync()?;
            }
        }
        Ok(())
    }
}
