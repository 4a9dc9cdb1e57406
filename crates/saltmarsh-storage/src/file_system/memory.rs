//! A deterministic in-memory file system with fault injection.
//!
//! Each file and the directory tree have a visible version, a durable version, and the list of
//! unsynced operations between them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{File, FileSystem, SECTOR_BYTES, split_path};
use crate::{Result, StorageError};

#[derive(Clone, Default)]
struct Inode {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced_writes: Vec<(usize, Arc<[u8]>)>,
}

type SharedInode = Arc<Mutex<Inode>>;
type Entries = BTreeMap<String, SharedInode>;

fn apply_write(contents: &mut Arc<Vec<u8>>, offset: usize, bytes: &[u8]) {
    let contents = Arc::make_mut(contents);
    let end_offset = offset + bytes.len();
    contents.resize(contents.len().max(end_offset), 0);
    contents[offset..end_offset].copy_from_slice(bytes);
}

impl Inode {
    /// Drops each unsynced write, or keeps all of it, a prefix, or a subset of its sectors.
    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        for (offset, bytes) in self.unsynced_writes.drain(..) {
            match random.random_range(0..4) {
                0 => {}
                1 => apply_write(&mut self.durable, offset, &bytes),
                2 => apply_write(
                    &mut self.durable,
                    offset,
                    &bytes[..random.random_range(0..=bytes.len())],
                ),
                _ => {
                    let mut start = 0;
                    while start < bytes.len() {
                        let end = bytes
                            .len()
                            .min(start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
                        if random.random() {
                            apply_write(&mut self.durable, offset + start, &bytes[start..end]);
                        }
                        start = end;
                    }
                }
            }
        }
        self.visible = self.durable.clone();
    }
}

/// An atomic change of one directory: a creation, a removal, or both for a rename.
#[derive(Clone)]
struct DirectoryOperation {
    removed_path: Option<String>,
    added_entry: Option<(String, SharedInode)>,
}

impl DirectoryOperation {
    fn apply_to(self, entries: &mut Entries) {
        if let Some(path) = &self.removed_path {
            entries.remove(path);
        }
        entries.extend(self.added_entry);
    }

    fn is_in_directory(&self, directory: &str) -> bool {
        let added_path = self.added_entry.as_ref().map(|entry| &entry.0);
        added_path
            .or(self.removed_path.as_ref())
            .is_some_and(|path| split_path(path).0 == directory)
    }
}

#[derive(Clone, Default)]
struct Faults {
    first_failing_operation: Option<u64>,
    failing_sync: Option<u64>,
    capacity_bytes: Option<u64>,
}

#[derive(Clone, Default)]
struct State {
    visible: Entries,
    durable: Entries,
    unsynced_operations: Vec<DirectoryOperation>,
    faults: Faults,
    operation_count: u64,
    sync_count: u64,
    power_loss_count: u64,
}

fn build_injected_error(operation: &'static str, path: &str) -> StorageError {
    StorageError::from_io(operation, path, io::Error::other("injected fault"))
}

impl State {
    fn count_operation(&mut self, operation: &'static str, path: &str) -> Result<()> {
        if self
            .faults
            .first_failing_operation
            .is_some_and(|first| self.operation_count >= first)
        {
            return Err(build_injected_error(operation, path));
        }
        self.operation_count += 1;
        Ok(())
    }

    fn count_sync(&mut self, path: &str) -> Result<()> {
        self.sync_count += 1;
        if self.faults.failing_sync == Some(self.sync_count - 1) {
            return Err(build_injected_error("sync", path));
        }
        Ok(())
    }

    fn get_inode(&self, operation: &'static str, path: &str) -> Result<SharedInode> {
        let inode = self.visible.get(path).cloned();
        inode.ok_or_else(|| StorageError::from_io(operation, path, ErrorKind::NotFound.into()))
    }

    fn change_directory(
        &mut self,
        removed_path: Option<&str>,
        added_entry: Option<(&str, SharedInode)>,
    ) {
        let operation = DirectoryOperation {
            removed_path: removed_path.map(str::to_owned),
            added_entry: added_entry.map(|(path, inode)| (path.to_owned(), inode)),
        };
        operation.clone().apply_to(&mut self.visible);
        self.unsynced_operations.push(operation);
    }

    fn get_total_size(&self) -> u64 {
        self.visible
            .values()
            .map(|inode| inode.lock().visible.len() as u64)
            .sum()
    }
}

/// An in-memory data directory. Clones share it; [`Self::deep_copy`] does not.
///
/// An *operation* is a call that modifies or syncs. Reads are not counted and never fail.
#[derive(Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy, with unsynced changes and without injected faults. File
    /// contents are copied on the first write.
    pub fn deep_copy(&self) -> Self {
        let mut state = State {
            faults: Faults::default(),
            ..self.0.lock().clone()
        };
        let added_entries = state
            .unsynced_operations
            .iter_mut()
            .filter_map(|operation| operation.added_entry.as_mut());
        let mut copies = BTreeMap::new();
        for inode in added_entries
            .map(|entry| &mut entry.1)
            .chain(state.visible.values_mut())
            .chain(state.durable.values_mut())
        {
            let copy = copies
                .entry(Arc::as_ptr(inode))
                .or_insert_with(|| Arc::new(Mutex::new(inode.lock().clone())));
            *inode = copy.clone();
        }
        Self(Arc::new(Mutex::new(state)))
    }

    /// Keeps, drops or tears each unsynced change as `seed` determines. Files that are open can
    /// no longer be written. Injected faults remain until [`Self::clear_faults`].
    pub fn lose_power(&self, seed: u64) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        for operation in state.unsynced_operations.drain(..) {
            if random.random() {
                operation.apply_to(&mut state.durable);
            }
        }
        for inode in state.durable.values() {
            inode.lock().lose_power(random);
        }
        state.visible = state.durable.clone();
        state.power_loss_count += 1;
    }

    /// Lets `operation_count` more operations succeed. Every later one fails without any effect.
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.0.lock();
        state.faults.first_failing_operation =
            Some(state.operation_count.saturating_add(operation_count));
    }

    /// Lets `sync_count` more syncs succeed and fails the next one. As on Linux, the file's
    /// unsynced writes then stay readable, but no later sync makes them durable.
    pub fn fail_sync_after(&self, sync_count: u64) {
        let mut state = self.0.lock();
        state.faults.failing_sync = Some(state.sync_count.saturating_add(sync_count));
    }

    /// Fails every write that grows the total size beyond `capacity_bytes` as a full disk does.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().faults.capacity_bytes = capacity_bytes;
    }

    /// Reverts [`Self::fail_after`], [`Self::fail_sync_after`] and [`Self::set_capacity`].
    pub fn clear_faults(&self) {
        self.0.lock().faults = Faults::default();
    }

    /// XORs the byte at `offset` of `path` with `mask`. Returns whether that byte exists.
    pub fn corrupt_byte(&self, path: &str, offset: u64, mask: u8) -> bool {
        self.0.lock().visible.get(path).is_some_and(|inode| {
            let inode = &mut *inode.lock();
            for contents in [&mut inode.visible, &mut inode.durable] {
                if let Some(byte) = Arc::make_mut(contents).get_mut(offset as usize) {
                    *byte ^= mask;
                }
            }
            offset < inode.visible.len() as u64
        })
    }

    /// Returns the path and the size of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        self.0
            .lock()
            .visible
            .iter()
            .map(|(path, inode)| (path.clone(), inode.lock().visible.len() as u64))
            .collect()
    }

    pub fn get_total_size(&self) -> u64 {
        self.0.lock().get_total_size()
    }

    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    pub fn get_sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }

    fn begin_operation(
        &self,
        operation: &'static str,
        path: &str,
    ) -> Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        state.count_operation(operation, path)?;
        Ok(state)
    }

    fn open_entry(&self, state: &State, path: &str) -> Option<Box<dyn File>> {
        Some(Box::new(MemoryFile {
            inode: state.visible.get(path)?.clone(),
            file_system: self.clone(),
            path: path.to_owned(),
            power_loss_count: state.power_loss_count,
        }))
    }
}

impl FileSystem for MemoryFileSystem {
    fn is_read_only(&self) -> bool {
        false
    }

    fn open_file(&self, path: &str) -> Result<Option<Box<dyn File>>> {
        Ok(self.open_entry(&self.0.lock(), path))
    }

    fn create_file(&self, path: &str) -> Result<Box<dyn File>> {
        let mut state = self.begin_operation("create", path)?;
        state.change_directory(None, Some((path, SharedInode::default())));
        Ok(self
            .open_entry(&state, path)
            .expect("the entry was just added"))
    }

    fn rename_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        let mut state = self.begin_operation("rename", source_path)?;
        let inode = state.get_inode("rename", source_path)?;
        state.change_directory(Some(source_path), Some((destination_path, inode)));
        Ok(())
    }

    fn link_file(&self, source_path: &str, destination_path: &str) -> Result<()> {
        let mut state = self.begin_operation("link", source_path)?;
        let inode = state.get_inode("link", source_path)?;
        state.change_directory(None, Some((destination_path, inode)));
        Ok(())
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        self.begin_operation("remove", path)?
            .change_directory(Some(path), None);
        Ok(())
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        self.0.lock().count_operation("create", directory)
    }

    fn list_directory(&self, directory: &str) -> Result<Vec<String>> {
        let state = self.0.lock();
        let paths = state.visible.keys().map(|path| split_path(path));
        Ok(paths
            .filter(|path| path.0 == directory)
            .map(|path| path.1.to_owned())
            .collect())
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        let state = &mut *self.begin_operation("sync", directory)?;
        state.count_sync(directory)?;
        for operation in state
            .unsynced_operations
            .extract_if(.., |operation| operation.is_in_directory(directory))
        {
            operation.apply_to(&mut state.durable);
        }
        Ok(())
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    path: String,
    inode: SharedInode,
    /// The file system's count when the file was opened.
    power_loss_count: u64,
}

impl MemoryFile {
    fn begin_operation(&self, operation: &'static str) -> Result<MutexGuard<'_, State>> {
        let state = self.file_system.begin_operation(operation, &self.path)?;
        if state.power_loss_count != self.power_loss_count {
            return Err(build_injected_error(operation, &self.path));
        }
        Ok(state)
    }
}

impl File for MemoryFile {
    fn get_size(&self) -> Result<u64> {
        Ok(self.inode.lock().visible.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let inode = self.inode.lock();
        let suffix = inode.visible.get(offset as usize..).unwrap_or_default();
        Ok(suffix[..length.min(suffix.len())].to_vec())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let state = self.begin_operation("write")?;
        let growth_bytes = (offset + bytes.len() as u64).saturating_sub(self.get_size()?);
        if growth_bytes > 0
            && state
                .faults
                .capacity_bytes
                .is_some_and(|capacity| state.get_total_size() + growth_bytes > capacity)
        {
            return Err(StorageError::from_io(
                "write",
                &self.path,
                ErrorKind::StorageFull.into(),
            ));
        }
        let mut inode = self.inode.lock();
        apply_write(&mut inode.visible, offset as usize, bytes);
        inode.unsynced_writes.push((offset as usize, bytes.into()));
        Ok(())
    }

    fn punch_hole(&self, offsets: Range<u64>) -> Result<()> {
        let bytes = self.read_at(offsets.start, (offsets.end - offsets.start) as usize)?;
        let zero_count = bytes.iter().take_while(|&&byte| byte == 0).count();
        match bytes.len() - zero_count {
            0 => Ok(()),
            length => self.write_at(offsets.start + zero_count as u64, &vec![0; length]),
        }
    }

    fn sync(&self) -> Result<()> {
        let mut state = self.begin_operation("sync")?;
        let mut inode = self.inode.lock();
        let writes = std::mem::take(&mut inode.unsynced_writes);
        state.count_sync(&self.path)?;
        for (offset, bytes) in writes {
            apply_write(&mut inode.durable, offset, &bytes);
        }
        Ok(())
    }
}
