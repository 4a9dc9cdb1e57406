//! Snapshots: per checkpoint height, an opaque manifest and opaque chunks.
//!
//! Every file is written atomically and durably. A snapshot is committed exactly if its manifest
//! file exists, which is written last and removed first.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_types::{Encode, Height, NetworkId, Reader};

use crate::envelope::{DataDirectory, Tag};
use crate::error::check_argument;
use crate::{FileSystem, Result, StorageError};

pub(crate) const DIRECTORY: &str = "snapshots";
const TAG: Tag = b"SM1:SNAP";
const RETAINED_SNAPSHOT_COUNT: usize = 2;
const MANIFEST_SUFFIX: &str = ".manifest";
const DOWNLOAD_SUFFIX: &str = ".download";

fn get_path(height: Height, suffix: &str) -> String {
    format!("{DIRECTORY}/{height:012}{suffix}")
}

fn get_chunk_path(height: Height, index: u32) -> String {
    get_path(height, &format!(".{index:06}.chunk"))
}

/// Writes `contents` after `path`, which binds them to their height and index.
fn write_contents(directory: &DataDirectory, path: &str, contents: &[u8]) -> Result<()> {
    directory.write_body(path, TAG, &[path.as_bytes(), contents].concat())
}

/// Returns `None` if `path` is missing or damaged.
fn read_contents(directory: &DataDirectory, path: &str) -> Result<Option<Bytes>> {
    let body = directory.read_body(path, TAG)?;
    Ok(body
        .filter(|body| body.starts_with(path.as_bytes()))
        .map(|body| body.slice(path.len()..)))
}

/// Returns the height and the path of every file.
fn list_files(file_system: &dyn FileSystem) -> Result<Vec<(Height, String)>> {
    let names = file_system.list_directory(DIRECTORY)?;
    let files = names.iter().filter_map(|name| {
        let height = name.split_once('.')?.0.parse().ok()?;
        Some((height, format!("{DIRECTORY}/{name}")))
    });
    Ok(files.collect())
}

/// Returns the paths of all snapshots and downloads from `min_height` on.
pub(crate) fn list_paths_from(
    file_system: &dyn FileSystem,
    min_height: Height,
) -> Result<Vec<String>> {
    let files = list_files(file_system)?.into_iter();
    let files = files.filter(|(height, _)| *height >= min_height);
    Ok(files.map(|(_, path)| path).collect())
}

struct CommittedSnapshot {
    directory: DataDirectory,
    height: Height,
    chunk_count: u32,
    manifest: Bytes,
    /// The chunk whose read has failed last.
    failed_index: AtomicU32,
}

/// A committed snapshot. It is not removed as obsolete while this guard or a clone exists.
#[derive(Clone)]
pub struct PinnedSnapshot(Arc<CommittedSnapshot>);

impl PinnedSnapshot {
    pub fn height(&self) -> Height {
        self.0.height
    }

    pub fn chunk_count(&self) -> u32 {
        self.0.chunk_count
    }

    pub fn manifest(&self) -> &Bytes {
        &self.0.manifest
    }

    /// Returns chunk `index`.
    ///
    /// # Errors
    /// Returns [`StorageError::Corrupt`] if it is missing or damaged; then call
    /// [`SnapshotStore::suspend_snapshot`].
    pub fn read_chunk(&self, index: u32) -> Result<Bytes> {
        check_argument!(
            index < self.0.chunk_count,
            "read a snapshot chunk",
            "index {index} is not below chunk_count {}",
            self.0.chunk_count
        );
        let path = get_chunk_path(self.0.height, index);
        read_contents(&self.0.directory, &path)?.ok_or_else(|| {
            self.0.failed_index.store(index, Relaxed);
            StorageError::corrupt(&path, "it is missing or fails its checksum")
        })
    }
}

struct Shared {
    directory: DataDirectory,
    /// Never held during I/O.
    committed: Mutex<BTreeMap<Height, PinnedSnapshot>>,
    /// The snapshots that are not in `committed` because a read has failed.
    unreadable: Mutex<BTreeMap<Height, PinnedSnapshot>>,
    /// Serializes writes and removals.
    write_lock: Mutex<()>,
}

/// The last two snapshots, and incomplete ones. Clones share one store.
#[derive(Clone)]
pub struct SnapshotStore(Arc<Shared>);

impl SnapshotStore {
    /// Opens the store. A snapshot with a damaged manifest counts as incomplete.
    pub fn open(file_system: Arc<dyn FileSystem>, network_id: NetworkId) -> Result<Self> {
        let directory = DataDirectory::open(file_system, network_id, &[DIRECTORY])?;
        let store = Self(Arc::new(Shared {
            directory,
            committed: Mutex::default(),
            unreadable: Mutex::default(),
            write_lock: Mutex::default(),
        }));
        for height in store
            .0
            .directory
            .list_numbers(DIRECTORY, MANIFEST_SUFFIX)?
            .into_iter()
            .map(Height)
        {
            let contents = read_contents(&store.0.directory, &get_path(height, MANIFEST_SUFFIX))?
                .unwrap_or_default();
            if let Ok(chunk_count) = Reader::new(contents.clone()).read::<u32>() {
                store.register_snapshot(height, chunk_count, contents.slice(size_of::<u32>()..));
            }
        }
        Ok(store)
    }

    fn register_snapshot(&self, height: Height, chunk_count: u32, manifest: Bytes) {
        let snapshot = CommittedSnapshot {
            directory: self.0.directory.clone(),
            height,
            chunk_count,
            manifest,
            failed_index: AtomicU32::new(0),
        };
        self.0
            .committed
            .lock()
            .insert(height, PinnedSnapshot(Arc::new(snapshot)));
    }

    /// Returns the heights of the committed snapshots in ascending order.
    pub fn list_heights(&self) -> Vec<Height> {
        self.0.committed.lock().keys().copied().collect()
    }

    /// Returns the height of the oldest snapshot that is not obsolete. Pins do not lower it.
    pub fn get_oldest_retained_height(&self) -> Option<Height> {
        let committed = self.0.committed.lock();
        committed
            .keys()
            .rev()
            .take(RETAINED_SNAPSHOT_COUNT)
            .min()
            .copied()
    }

    /// Returns the committed snapshot at `height`, without I/O.
    pub fn pin_snapshot(&self, height: Height) -> Option<PinnedSnapshot> {
        self.0.committed.lock().get(&height).cloned()
    }

    /// Durably stores chunk `index` of the snapshot at `height`. Any order is allowed.
    pub fn write_chunk(&self, height: Height, index: u32, chunk: &[u8]) -> Result<()> {
        let _guard = self.0.write_lock.lock();
        write_contents(&self.0.directory, &get_chunk_path(height, index), chunk)
    }

    /// Returns a chunk of a snapshot that need not be committed; `None` if missing or damaged.
    pub fn read_chunk(&self, height: Height, index: u32) -> Result<Option<Bytes>> {
        read_contents(&self.0.directory, &get_chunk_path(height, index))
    }

    /// Returns the indexes below `chunk_count` that have no chunk file at `height`.
    pub fn list_missing_chunks(&self, height: Height, chunk_count: u32) -> Result<Vec<u32>> {
        let paths: BTreeSet<String> = self
            .list_files()?
            .into_iter()
            .map(|(_, path)| path)
            .collect();
        Ok((0..chunk_count)
            .filter(|&index| !paths.contains(&get_chunk_path(height, index)))
            .collect())
    }

    /// Durably saves the opaque `description` from which a download of `height` resumes, and
    /// removes every other incomplete download.
    pub fn begin_download(&self, height: Height, description: &[u8]) -> Result<()> {
        let _guard = self.0.write_lock.lock();
        let download_heights = self.0.directory.list_numbers(DIRECTORY, DOWNLOAD_SUFFIX)?;
        self.remove_uncommitted_files(|other| {
            other != height && download_heights.contains(&other.0)
        })?;
        write_contents(
            &self.0.directory,
            &get_path(height, DOWNLOAD_SUFFIX),
            description,
        )
    }

    /// Returns the arguments of [`Self::begin_download`] if that snapshot is not yet committed.
    pub fn get_download(&self) -> Result<Option<(Height, Bytes)>> {
        for height in self
            .0
            .directory
            .list_numbers(DIRECTORY, DOWNLOAD_SUFFIX)?
            .into_iter()
            .rev()
            .map(Height)
        {
            if self.pin_snapshot(height).is_none()
                && let Some(description) =
                    read_contents(&self.0.directory, &get_path(height, DOWNLOAD_SUFFIX))?
            {
                return Ok(Some((height, description)));
            }
        }
        Ok(None)
    }

    /// Atomically commits the snapshot at `height`, then calls [`Self::remove_obsolete_snapshots`].
    ///
    /// # Errors
    /// Returns [`StorageError::MissingChunk`] if one of the `chunk_count` chunks was not written,
    /// or if another thread has removed it since.
    pub fn commit_snapshot(&self, height: Height, manifest: &[u8], chunk_count: u32) -> Result<()> {
        {
            let _guard = self.0.write_lock.lock();
            if let Some(&index) = self.list_missing_chunks(height, chunk_count)?.first() {
                return Err(StorageError::MissingChunk { height, index });
            }
            write_contents(
                &self.0.directory,
                &get_path(height, MANIFEST_SUFFIX),
                &[&chunk_count.to_bytes(), manifest].concat(),
            )?;
            // Registering an equal snapshot again would detach its pins.
            if self.pin_snapshot(height).is_none_or(|old| {
                (old.chunk_count(), old.manifest().as_ref()) != (chunk_count, manifest)
            }) {
                self.register_snapshot(height, chunk_count, Bytes::copy_from_slice(manifest));
            }
            self.0
                .directory
                .file_system
                .remove_file(&get_path(height, DOWNLOAD_SUFFIX))?;
        }
        self.remove_obsolete_snapshots()
    }

    /// Removes the unpinned snapshots, complete or not, that precede the last two committed ones.
    pub fn remove_obsolete_snapshots(&self) -> Result<()> {
        let _guard = self.0.write_lock.lock();
        let mut committed = self.0.committed.lock();
        let Some(&min_height) = committed.keys().nth_back(RETAINED_SNAPSHOT_COUNT - 1) else {
            return Ok(());
        };
        committed
            .retain(|&height, snapshot| height >= min_height || Arc::strong_count(&snapshot.0) > 1);
        drop(committed);
        self.remove_uncommitted_files(|height| height < min_height)
    }

    /// Stops listing the snapshot at `height`, of which a read has failed. The error may be
    /// temporary, and this the last copy of the state, so its files stay until it is obsolete.
    pub fn suspend_snapshot(&self, height: Height) {
        let snapshot = self.0.committed.lock().remove_entry(&height);
        self.0.unreadable.lock().extend(snapshot);
    }

    /// Lists the suspended snapshots again whose chunks are all readable.
    pub fn recheck_suspended_snapshots(&self) {
        let snapshots = self.0.unreadable.lock().clone();
        for (height, snapshot) in snapshots {
            let mut indexes =
                iter::once(snapshot.0.failed_index.load(Relaxed)).chain(0..snapshot.chunk_count());
            if indexes.all(|index| snapshot.read_chunk(index).is_ok()) {
                let _guard = self.0.write_lock.lock();
                if self.0.unreadable.lock().remove(&height).is_some() {
                    self.0.committed.lock().entry(height).or_insert(snapshot);
                }
            }
        }
    }

    /// Removes the snapshot at `height`, even if it is incomplete or pinned.
    pub fn remove_snapshot(&self, height: Height) -> Result<()> {
        let _guard = self.0.write_lock.lock();
        self.0.committed.lock().remove(&height);
        self.remove_uncommitted_files(|other| other == height)
    }

    fn list_files(&self) -> Result<Vec<(Height, String)>> {
        list_files(&*self.0.directory.file_system)
    }

    /// Removes the files of the heights that are not in `committed` and satisfy `is_selected`.
    fn remove_uncommitted_files(&self, is_selected: impl Fn(Height) -> bool) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        let committed_heights = self.list_heights();
        self.0
            .unreadable
            .lock()
            .retain(|&height, _| !is_selected(height));
        let files = self
            .list_files()?
            .into_iter()
            .filter(|(height, _)| is_selected(*height) && !committed_heights.contains(height));
        let (manifests, other_files): (Vec<_>, Vec<_>) =
            files.partition(|(_, path)| path.ends_with(MANIFEST_SUFFIX));
        for files in [manifests, other_files]
            .iter()
            .filter(|files| !files.is_empty())
        {
            files
                .iter()
                .try_for_each(|(_, path)| file_system.remove_file(path))?;
            file_system.sync_directory(DIRECTORY)?;
        }
        Ok(())
    }
}
