//! The archive: sealed history in an untrusted object store. `docs/developers/storage-formats.md` specifies the format.
//!
//! Invariants:
//! - A payload or header is pruned only right after its copy was read from the identified archive.
//! - A local catalog authenticates a metadata object, whose headers authenticate the blocks.
//! - Only a handle from [`BlockStore::with_archive`] sends requests, and it holds no lock meanwhile.

mod catalog;
mod confirmation;
mod files;
mod identity;
mod incarnation;
mod index_file;
mod metadata;
mod pruned_windows;
mod read;
mod reopen;
mod snapshot;
mod window;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeSet;
use saltmarsh_types::{Height, RestartHistory};

pub(crate) use self::catalog::CATALOG_DIRECTORY;
use self::files::ArchiveFiles;
pub use self::incarnation::{INCARNATION_PREFIX, list_archived_windows, read_archived_history};
pub(super) use self::index_file::{IndexFileId, IndexKind};
pub(super) use self::read::ArchiveReader;
pub use self::snapshot::{ArchivedSnapshot, SnapshotUploader};
pub use self::window::{ArchiveWindow, MAX_OBJECT_BYTES, ObjectFault};
pub use self::write::ArchiveWriter;
use super::commit::subtract_ranges;
use super::{BlockStore, BlockStoreConfig, State};
use crate::envelope::DataDirectory;
use crate::{File, IndexWindow, Result};

/// A directory or bucket with one network's objects. Names are relative and separated by `/`.
///
/// Every failure is a [`crate::StorageError::Archive`].
pub trait ObjectStore: Send + Sync {
    /// Returns exactly the bytes at the nonempty range `offsets`.
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes>;

    /// Atomically and durably sets the contents of `name`.
    fn write_object(&self, name: &str, contents: Bytes) -> Result<()>;

    /// Returns the last name component and the size of each object in `directory`, and its
    /// subdirectories with size 0. The root is `""`.
    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>>;

    /// Runs all `requests` to this store. A store with a long round trip runs them in parallel.
    fn run_requests(&self, requests: &mut [&mut (dyn FnMut() + Send)]) {
        requests.iter_mut().for_each(|request| request());
    }

    /// Returns a text that changes exactly when the operator configures another location.
    fn get_location(&self) -> &str {
        ""
    }
}

#[derive(Default)]
pub(super) struct ArchiveState {
    /// The end height of each catalog file by its first height.
    catalogs: BTreeMap<u64, u64>,
    /// The heights of the pruned windows.
    pub pruned_headers: RangeSet<u64>,
    /// The number of epochs whose files the current scrub pass has checked for the pruned windows.
    pub scrubbed_epoch_count: u64,
    /// The number of slots of [`ArchiveFiles::outliers`] that pruned windows have reserved.
    outlier_count: u64,
    /// The intact slots of each of [`ArchiveFiles::index_files`].
    index_files: [RangeSet<u64>; 2],
    /// The union of `catalogs` and `pruned_headers`, if the store has an archive.
    pub heights: RangeSet<u64>,
    /// The heights without a catalog that the writer has looked for in the archive, and not found.
    absent_heights: RangeSet<u64>,
    /// The windows in which a read has failed since the writer last checked them.
    unreadable_heights: RangeSet<u64>,
    /// The file and the end offset of each such read of an index, by object name.
    unreadable_index_objects: BTreeMap<String, (IndexFileId, u64)>,
    /// The objects that the writer has written, and has failed to read since.
    unverified_objects: BTreeSet<String>,
    /// The part of `heights` whose objects the writer has found to be missing or damaged.
    pub lost_heights: RangeSet<u64>,
    /// The heights that a repair has found neither in the store nor in other objects.
    pub irreparable_heights: RangeSet<u64>,
    /// The heights of each segment that the prune policy has selected.
    selected_segments: Vec<RangeSet<u64>>,
    /// The heights whose objects were read back since `selected_segments` was set.
    verified_heights: RangeSet<u64>,
}

impl ArchiveState {
    fn find_catalog(&self, height: u64) -> Option<Range<u64>> {
        let (&start, &end) = self.catalogs.range(..=height).next_back()?;
        (height < end).then_some(start..end)
    }

    fn insert_catalog(&mut self, heights: Range<u64>) {
        self.catalogs.insert(heights.start, heights.end);
        self.absent_heights.remove(heights.clone());
        self.heights.insert(heights);
    }

    /// Returns the heights of the catalog files that overlap `heights`, which are in one window.
    fn list_catalogs(&self, heights: &Range<u64>) -> Vec<Range<u64>> {
        let catalogs = self
            .catalogs
            .range(get_window_heights(heights.start).start..heights.end);
        let ranges = catalogs.map(|(&start, &end)| start..end);
        ranges.filter(|range| range.end > heights.start).collect()
    }

    fn remove_catalog(&mut self, heights: &Range<u64>) {
        self.catalogs.remove(&heights.start);
        self.heights.remove(heights.clone());
        self.lost_heights.remove(heights.clone());
        self.verified_heights.remove(heights.clone());
    }

    /// Removes from `segments`, the heights by segment ID, those that were not verified since the
    /// previous call, and requests their verification.
    pub fn retain_verified_segments(&mut self, segments: &mut BTreeMap<u64, RangeSet<u64>>) {
        let verified_heights = std::mem::take(&mut self.verified_heights);
        let unverified = segments.extract_if(.., |_, heights| {
            !subtract_ranges(heights, &verified_heights).is_empty()
        });
        self.selected_segments = unverified.map(|(_, heights)| heights).collect();
    }
}

pub(super) fn get_window_heights(height: u64) -> Range<u64> {
    let heights = IndexWindow::from_height(Height(height)).heights();
    heights.start.0..heights.end.0
}

fn get_first_absent(heights: &RangeSet<u64>) -> u64 {
    heights.get(&0).map_or(0, |range| range.end)
}

/// A store's local record of its archive: the identity, the catalogs, the slots of pruned windows
/// and of index files, and the known damage. It has no access to the chain. The operations that
/// change both are methods of [`BlockStore`].
pub(super) struct Archive {
    directory: DataDirectory,
    restart_history: Arc<RestartHistory>,
    /// [`BlockStoreConfig::has_archive`].
    is_enabled: bool,
    has_prune_policy: bool,
    /// `None` if the store has never had an archive.
    files: Option<ArchiveFiles>,
    state: Mutex<ArchiveState>,
}

impl Archive {
    /// Loads the pruned windows, which reads of the history need. [`Self::load_catalogs`] loads the rest.
    pub fn open(
        directory: &DataDirectory,
        restart_history: Arc<RestartHistory>,
        config: &BlockStoreConfig,
    ) -> Result<Self> {
        let files = ArchiveFiles::open(directory, config.has_archive)?;
        let state = files.as_ref().map(ArchiveFiles::load_pruned_windows);
        Ok(Self {
            directory: directory.clone(),
            restart_history,
            is_enabled: config.has_archive,
            has_prune_policy: config.has_prune_policy,
            state: Mutex::new(state.transpose()?.unwrap_or_default()),
            files,
        })
    }

    /// Use [`BlockStore::lock_states`] to access the chain too.
    pub fn lock_state(&self) -> MutexGuard<'_, ArchiveState> {
        self.state.lock()
    }

    /// Returns the windows that have a directory in `objects`.
    pub fn list_windows(&self, objects: &dyn ObjectStore) -> Result<Vec<IndexWindow>> {
        list_archived_windows(objects, &self.restart_history)
    }

    /// Makes the [`ArchiveWriter`] look for another copy of the window that contains `height`.
    fn record_failed_read(&self, height: u64) {
        let heights = get_window_heights(height);
        self.lock_state().unreadable_heights.insert(heights);
    }
}

impl BlockStore {
    /// Returns a handle to this store that reads pruned headers, blocks and index files from `objects`.
    pub fn with_archive(&self, objects: Arc<dyn ObjectStore>) -> Self {
        let reader = ArchiveReader::new(objects, &self.0.restart_history);
        Self(self.0.clone(), Some(Arc::new(reader)))
    }

    /// Locks the states of the chain and of the archive, in the lock order.
    pub(super) fn lock_states(&self) -> (MutexGuard<'_, State>, MutexGuard<'_, ArchiveState>) {
        (self.0.state.lock(), self.0.archive.lock_state())
    }

    /// Whether [`BlockStoreConfig::has_archive`] is set.
    pub fn has_archive(&self) -> bool {
        self.0.archive.is_enabled
    }

    /// Keeps this store from pruning against a location that it finds empty. Call it if the data directory
    /// replaces a lost one, whose identity of the archive is unknown.
    pub fn require_existing_archive(&self) -> Result<()> {
        self.0.archive.require_existing_identity()
    }

    /// Opens the local index file `id`, or else its archived copy.
    pub(super) fn open_index_file(&self, id: &IndexFileId) -> Result<Option<Box<dyn File>>> {
        self.0.archive.open_index_file(id, self.1.as_ref())
    }

    /// Whether the block at `height` is pruned and in the archive.
    pub fn is_only_archived(&self, height: Height) -> bool {
        let (state, archive) = self.lock_states();
        archive.heights.contains(&height.0) && state.chain.pruned_payloads.contains(&height.0)
    }

    /// Returns the heights for which [`Self::is_only_archived`] holds.
    fn list_only_archived_heights(&self) -> RangeSet<u64> {
        let (state, archive) = self.lock_states();
        &archive.heights & &state.chain.pruned_payloads
    }

    /// Returns the first range, from `min_height` on, whose archived copy is known to be missing or damaged.
    pub fn find_lost_heights(&self, min_height: Height) -> Option<Range<Height>> {
        let archive = self.0.archive.lock_state();
        let range = archive
            .lost_heights
            .overlapping(min_height.0..u64::MAX)
            .next();
        range.map(|range| Height(range.start).max(min_height)..Height(range.end))
    }

    /// Returns the number of blocks whose archived copy is known to be missing or damaged.
    pub fn count_lost_blocks(&self) -> u64 {
        let archive = self.0.archive.lock_state();
        let ranges = archive.lost_heights.iter();
        ranges.map(|range| range.end - range.start).sum()
    }

    /// Returns the lowest height whose block is neither in the archive nor pruned.
    pub fn get_archive_height(&self) -> Height {
        let (state, archive) = self.lock_states();
        let heights = &archive.heights | &state.chain.pruned_payloads;
        Height(get_first_absent(&heights))
    }
}
