//! Index files that have moved to the archive. A local catalog has the hash of each page.

use std::sync::Arc;

use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Decode, DecodeError, Digest, Encode, Reader};

use super::ArchiveReader;
use super::window::get_directory;
use crate::envelope::Tag;
use crate::{BlockStore, File, Result, StorageError};

const TAG: Tag = b"SM1:AFIL";
const PAGE_BYTES: usize = 64 << 10;
const PAGES_PER_OBJECT: usize = 128;
const OBJECT_BYTES: usize = PAGES_PER_OBJECT * PAGE_BYTES;

struct FileCatalog {
    /// Selects the window whose directory has the objects.
    first_height: u64,
    size_bytes: u64,
    page_digests: Vec<Digest>,
}

impl FileCatalog {
    /// The name depends on the contents, because index files can differ between validators.
    fn get_object_name(&self, object_index: usize) -> String {
        let digests = self.page_digests.chunks(PAGES_PER_OBJECT).nth(object_index);
        let mut encoding = Vec::new();
        write_list(&mut encoding, digests.unwrap_or_default());
        let directory = get_directory(self.first_height);
        format!("{directory}/{}.index", hash_bytes(&encoding))
    }
}

impl Encode for FileCatalog {
    fn encode(&self, output: &mut Vec<u8>) {
        self.first_height.encode(output);
        self.size_bytes.encode(output);
        write_list(output, &self.page_digests);
    }
}

impl Decode for FileCatalog {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            first_height: reader.read()?,
            size_bytes: reader.read()?,
            page_digests: reader.read_list("page count", reader.remaining())?,
        })
    }
}

fn get_catalog_path(path: &str) -> String {
    format!("archived-{path}")
}

struct ArchivedFile {
    archive: Arc<ArchiveReader>,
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
            let object_offset = (page_start % OBJECT_BYTES) as u64;
            let offsets = object_offset..object_offset + page_bytes as u64;
            let name = self.catalog.get_object_name(page_start / OBJECT_BYTES);
            let mut is_authentic = true;
            let page = self
                .archive
                .read_range(&name, offsets.clone(), offsets.end, |page| {
                    is_authentic =
                        self.catalog.page_digests.get(page_index) == Some(&hash_bytes(&page));
                    is_authentic.then_some(page)
                });
            if !is_authentic {
                tracing::warn!(name, "an index file in the archive is damaged");
                return Ok(Vec::new());
            }
            let range = start.saturating_sub(page_start)..page_bytes.min(end - page_start);
            output.extend_from_slice(&page?[range]);
        }
        Ok(output)
    }

    fn write_at(&self, _offset: u64, _bytes: &[u8]) -> Result<()> {
        let name = self.catalog.get_object_name(0);
        Err(StorageError::archive(&name, "it is read-only"))
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

impl BlockStore {
    /// Opens the local index file at `path`, or else its archived copy.
    pub(in crate::block_store) fn open_index_file(
        &self,
        path: &str,
    ) -> Result<Option<Box<dyn File>>> {
        let directory = &self.0.directory;
        let file = directory.file_system.open_file(path)?;
        let (None, Some(archive)) = (&file, self.1.clone()) else {
            return Ok(file);
        };
        let catalog_path = get_catalog_path(path);
        if directory.file_system.open_file(&catalog_path)?.is_none() {
            return Ok(None);
        }
        match directory.read_value(&catalog_path, TAG)? {
            Some(catalog) => Ok(Some(Box::new(ArchivedFile { archive, catalog }))),
            None => self.remove_index_file(path).map(|()| None),
        }
    }

    /// Returns the sorted names of the local and the archived index files in `directory`.
    pub(in crate::block_store) fn list_index_files(&self, directory: &str) -> Result<Vec<String>> {
        let file_system = &self.0.directory.file_system;
        let mut names = file_system.list_directory(directory)?;
        if self.has_archive() {
            names.extend(file_system.list_directory(&get_catalog_path(directory))?);
            names.sort_unstable();
        }
        Ok(names)
    }

    /// Removes the index file at `path` and the catalog of its archived copy, so that it is rebuilt.
    pub(in crate::block_store) fn remove_index_file(&self, path: &str) -> Result<()> {
        let file_system = &self.0.directory.file_system;
        if file_system.is_read_only() {
            return Ok(());
        }
        if self.has_archive() {
            file_system.remove_file(&get_catalog_path(path))?;
        }
        file_system.remove_file(path)
    }

    /// Replaces the local index file at `path` with a catalog, after `store_object` has stored and
    /// verified each of its objects.
    pub(super) fn move_index_file(
        &self,
        path: &str,
        first_height: u64,
        mut store_object: impl FnMut(&str, Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let directory = &self.0.directory;
        let Some(file) = directory.file_system.open_file(path)? else {
            return Ok(());
        };
        let mut catalog = FileCatalog {
            first_height,
            size_bytes: file.get_size()?,
            page_digests: Vec::new(),
        };
        for (object_index, offset) in (0..catalog.size_bytes).step_by(OBJECT_BYTES).enumerate() {
            let contents = file.read_at(offset, OBJECT_BYTES)?;
            let digests = contents.chunks(PAGE_BYTES).map(hash_bytes);
            catalog.page_digests.extend(digests);
            store_object(&catalog.get_object_name(object_index), contents)?;
        }
        directory.write_value(&get_catalog_path(path), TAG, &catalog)?;
        directory.file_system.remove_file(path)
    }
}
