//! Index files that have moved to the archive. Each page is stored with its Merkle path, and a local
//! slot has the root.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use saltmarsh_crypto::merkle::{MerkleTree, hash_leaf, verify_path};
use saltmarsh_types::{Digest, Encode, impl_struct_codec};

use super::window::get_directory;
use super::{Archive, ArchiveReader, get_window_heights};
use crate::block_store::commit::get_unit_range;
use crate::{File, Result, StorageError};

const PAGE_BYTES: usize = 64 << 10;
const PAGES_PER_OBJECT: usize = 128;

#[derive(Clone, Copy)]
pub(in crate::block_store) enum IndexKind {
    Account,
    Reference,
}

#[derive(Clone)]
pub(in crate::block_store) struct IndexFileId {
    pub kind: IndexKind,
    pub path: String,
    /// Selects the window whose directory has the objects.
    pub first_height: u64,
    /// `None` if the file never moves to the archive.
    pub slot_index: Option<u64>,
}

#[derive(Default)]
pub(super) struct FileCatalog {
    size_bytes: u64,
    /// Over the pages, followed by zero digests up to [`Self::leaf_count`].
    root: Digest,
}

impl_struct_codec!(FileCatalog { size_bytes, root });

impl FileCatalog {
    fn page_count(&self) -> usize {
        (self.size_bytes as usize).div_ceil(PAGE_BYTES)
    }

    /// A power of two, so that all paths are equally long.
    fn leaf_count(&self) -> usize {
        self.page_count().next_power_of_two()
    }

    fn path_bytes(&self) -> usize {
        self.leaf_count().ilog2() as usize * size_of::<Digest>()
    }

    /// The name depends on the contents, because index files can differ between validators.
    fn get_object_name(&self, first_height: u64, page_index: usize) -> String {
        let (directory, object_index) =
            (get_directory(first_height), page_index / PAGES_PER_OBJECT);
        format!("{directory}/{}.{object_index}.index", self.root)
    }

    /// Returns the page of `record`, which is `path || page`, if it is authentic.
    fn authenticate_page(&self, page_index: usize, mut record: Bytes) -> Option<Bytes> {
        let path = record.split_to(self.path_bytes());
        let path = Vec::from_iter(path.as_chunks().0.iter().copied().map(Digest));
        let (leaf, leaf_count) = (hash_leaf(&record), self.leaf_count() as u64);
        verify_path(&leaf, page_index as u64, leaf_count, &path, &self.root).then_some(record)
    }
}

struct ArchivedFile {
    archive: Arc<Archive>,
    reader: Arc<ArchiveReader>,
    id: IndexFileId,
    catalog: FileCatalog,
}

impl File for ArchivedFile {
    fn get_size(&self) -> Result<u64> {
        Ok(self.catalog.size_bytes)
    }

    /// Returns no bytes if a page is not authentic, which the index treats as damage.
    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let size_bytes = self.catalog.size_bytes as usize;
        let start = size_bytes.min(offset as usize);
        let end = size_bytes.min(start.saturating_add(length));
        let mut output = Vec::with_capacity(end - start);
        for page_index in start / PAGE_BYTES..end.div_ceil(PAGE_BYTES) {
            let page_start = page_index * PAGE_BYTES;
            let page_bytes = PAGE_BYTES.min(size_bytes - page_start);
            let path_bytes = self.catalog.path_bytes();
            let object_offset = (page_index % PAGES_PER_OBJECT * (path_bytes + PAGE_BYTES)) as u64;
            let offsets = object_offset..object_offset + (path_bytes + page_bytes) as u64;
            let name = self
                .catalog
                .get_object_name(self.id.first_height, page_index);
            let mut is_authentic = true;
            let page = self
                .reader
                .read_range(&name, offsets.clone(), offsets.end, |record| {
                    let page = self.catalog.authenticate_page(page_index, record);
                    is_authentic = page.is_some();
                    page
                });
            if !is_authentic {
                tracing::warn!(name, "an index file in the archive is damaged");
                return Ok(Vec::new());
            }
            if page.is_err() {
                let mut state = self.archive.lock_state();
                state
                    .unreadable_heights
                    .insert(get_window_heights(self.id.first_height));
                state
                    .unreadable_index_objects
                    .insert(name, (self.id.clone(), offsets.end));
            }
            let range = start.saturating_sub(page_start)..page_bytes.min(end - page_start);
            output.extend_from_slice(&page?[range]);
        }
        Ok(output)
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> Result<()> {
        let name = self.catalog.get_object_name(self.id.first_height, 0);
        Err(StorageError::archive(&name, "it is read-only"))
    }

    fn punch_hole(&self, offsets: Range<u64>) -> Result<()> {
        self.write_at(offsets.start, &[])
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

impl Archive {
    /// Opens the local index file `id`, or else its archived copy if there is a `reader`.
    pub(super) fn open_index_file(
        self: &Arc<Self>,
        id: &IndexFileId,
        reader: Option<&Arc<ArchiveReader>>,
    ) -> Result<Option<Box<dyn File>>> {
        let file = self.directory.file_system.open_file(&id.path)?;
        let (None, Some(reader), Some(slot_index)) = (&file, reader, self.find_slot(id)) else {
            return Ok(file);
        };
        match self.get_files().index_files[id.kind as usize].read_slot(slot_index)? {
            Some(catalog) => Ok(Some(Box::new(ArchivedFile {
                archive: self.clone(),
                reader: reader.clone(),
                id: id.clone(),
                catalog,
            }))),
            None => self.remove_index_file(id).map(|()| None),
        }
    }

    /// Returns the slot index of `id` if it is archived.
    fn find_slot(&self, id: &IndexFileId) -> Option<u64> {
        let indexes = &self.lock_state().index_files[id.kind as usize];
        id.slot_index.filter(|index| indexes.contains(index))
    }

    /// Returns the [`IndexFileId::slot_index`] of each archived file of `kind`.
    pub fn list_index_files(&self, kind: IndexKind) -> RangeSet<u64> {
        self.lock_state().index_files[kind as usize].clone()
    }

    /// Removes the index file `id` and the catalog of its archived copy, so that it is rebuilt.
    pub fn remove_index_file(&self, id: &IndexFileId) -> Result<()> {
        let file_system = &self.directory.file_system;
        if file_system.is_read_only() {
            return Ok(());
        }
        if let Some(slot_index) = self.find_slot(id) {
            self.get_files().index_files[id.kind as usize].erase_slot(slot_index)?;
            let indexes = &mut self.lock_state().index_files[id.kind as usize];
            indexes.remove(get_unit_range(slot_index));
        }
        file_system.remove_file(&id.path)
    }

    /// Replaces the local index file `id` with a catalog, after `store_object` has stored and
    /// verified each of its objects.
    pub(super) fn move_index_file(
        &self,
        id: &IndexFileId,
        mut store_object: impl FnMut(&str, Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let file_system = &self.directory.file_system;
        let (Some(file), Some(slot_index)) = (file_system.open_file(&id.path)?, id.slot_index)
        else {
            return Ok(());
        };
        let mut catalog = FileCatalog {
            size_bytes: file.get_size()?,
            root: Digest::ZERO,
        };
        let read_page = |page_index| file.read_at((page_index * PAGE_BYTES) as u64, PAGE_BYTES);
        let leaves = (0..catalog.page_count()).map(|index| Ok(hash_leaf(&read_page(index)?)));
        let mut leaves = leaves.collect::<Result<Vec<_>>>()?;
        leaves.resize(catalog.leaf_count(), Digest::ZERO);
        let tree = MerkleTree::new(leaves);
        catalog.root = tree.root();
        for first_index in (0..catalog.page_count()).step_by(PAGES_PER_OBJECT) {
            let mut contents = Vec::new();
            for page_index in (first_index..catalog.page_count()).take(PAGES_PER_OBJECT) {
                for digest in tree.get_path(page_index) {
                    digest.encode(&mut contents);
                }
                contents.extend(read_page(page_index)?);
            }
            store_object(
                &catalog.get_object_name(id.first_height, first_index),
                contents,
            )?;
        }
        let slots = &self.get_files().index_files[id.kind as usize];
        slots.write_slots(&BTreeMap::from([(slot_index, catalog)]))?;
        slots.sync()?;
        let slot_indexes = get_unit_range(slot_index);
        self.lock_state().index_files[id.kind as usize].insert(slot_indexes);
        file_system.remove_file(&id.path)
    }
}
