//! The slot files that replace pruned windows and archived index files.

use saltmarsh_types::{Digest, Encode};

use super::catalog::Outlier;
use super::index_file::FileCatalog;
use super::pruned_windows::PrunedWindow;
use super::{Archive, ArchiveState, get_window_heights};
use crate::block_store::commit::ChainState;
use crate::block_store::slot_file::SlotFile;
use crate::block_store::{history, reference_index};
use crate::envelope::{DataDirectory, Tag};
use crate::{IndexWindow, Result};

/// A backup copies in reverse order of names: this file after the headers and before the outliers.
const WINDOWS_PATH: &str = "blocks/archived-windows";

pub(super) struct ArchiveFiles {
    pub windows: SlotFile,
    pub outliers: SlotFile,
    /// The history nodes above the level of a window whose last leaf is in a pruned window.
    history: SlotFile,
    /// By [`super::IndexKind`].
    pub index_files: [SlotFile; 2],
}

fn open_slot_file<T: Default + Encode>(
    directory: &DataDirectory,
    path: &str,
    tag: Tag,
) -> Result<SlotFile> {
    let file = SlotFile::open(directory, path, tag, T::default().to_bytes().len())?;
    match file.was_initialized {
        // A killed process may have left a slot unsynced.
        true => file.sync()?,
        false => file.set_initialized(true)?,
    }
    Ok(file)
}

impl ArchiveFiles {
    /// Returns `None` if the store has never had an archive.
    pub fn open(directory: &DataDirectory, has_archive: bool) -> Result<Option<Self>> {
        if !has_archive && directory.file_system.open_file(WINDOWS_PATH)?.is_none() {
            return Ok(None);
        }
        let open_catalogs = |path, tag| open_slot_file::<FileCatalog>(directory, path, tag);
        Ok(Some(Self {
            windows: open_slot_file::<PrunedWindow>(directory, WINDOWS_PATH, b"SM3:AWIN")?,
            outliers: open_slot_file::<Outlier>(
                directory,
                "blocks/archived-outliers",
                b"SM3:AOUT",
            )?,
            history: open_slot_file::<Digest>(
                directory,
                "blocks/archived-history.index",
                b"SM3:AHIS",
            )?,
            index_files: [
                open_catalogs("blocks/archived-account-index", b"SM3:AACC")?,
                open_catalogs("blocks/archived-reference-index", b"SM3:AREF")?,
            ],
        }))
    }

    pub fn load_pruned_windows(&self) -> Result<ArchiveState> {
        let mut state = ArchiveState::default();
        self.windows.visit_slots(|index, window: PrunedWindow| {
            let start = index * IndexWindow::BLOCK_COUNT;
            state.pruned_headers.insert(get_window_heights(start));
            state.outlier_count = state.outlier_count.max(window.outlier_indexes().end);
        })?;
        Ok(state)
    }
}

impl Archive {
    /// Whether the store has, or once had, an archive.
    pub fn has_files(&self) -> bool {
        self.files.is_some()
    }

    /// Returns [`ArchiveFiles::history`].
    pub fn get_history_file(&self) -> Option<&SlotFile> {
        self.files.as_ref().map(|files| &files.history)
    }

    pub(super) fn get_files(&self) -> &ArchiveFiles {
        let files = self.files.as_ref();
        files.expect("only a store with has_archive moves data to an archive")
    }

    /// Durably erases every slot that depends on a block from `height` on.
    pub fn erase_slots_from(&self, height: u64) -> Result<()> {
        let Some(files) = &self.files else {
            return Ok(());
        };
        let window_index = height / IndexWindow::BLOCK_COUNT;
        let [account_files, reference_files] = &files.index_files;
        account_files.erase_slots_from(window_index)?;
        reference_files.erase_slots_from(reference_index::get_slot_index(height))?;
        // A leaf of this tree covers two windows.
        let first_node_index = history::get_slot_index(0, window_index / 2);
        files.history.erase_slots_from(first_node_index)?;
        files.windows.erase_slots_from(window_index)
    }

    /// Completes [`Self::open`]. `chain` can be older than the pruned windows, after damage or in a backup.
    pub fn load_catalogs(&self, chain: &mut ChainState) -> Result<()> {
        let mut state = std::mem::take(&mut *self.lock_state());
        let tip_window = get_window_heights(chain.tip.height.0);
        state.pruned_headers.remove(tip_window.start..u64::MAX);
        for heights in state.pruned_headers.iter() {
            chain.record_pruned_headers(heights.clone());
        }
        if self.is_enabled {
            state.load_catalogs(&self.directory)?;
            let files = &self.get_files().index_files;
            for (file, indexes) in files.iter().zip(&mut state.index_files) {
                file.visit_slots(|index, _: FileCatalog| indexes.insert(index..index + 1))?;
            }
        }
        *self.lock_state() = state;
        Ok(())
    }
}
