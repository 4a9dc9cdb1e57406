//! The previous contents of replaced objects. A second restart with data loss can return to the
//! chain whose objects the first one has replaced.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_crypto::hash_bytes;

use super::window::{BLOCKS_SUFFIX, METADATA_SUFFIX, get_directory, parse_heights};
use super::{ArchiveWindow, ObjectStore};
use crate::{IndexWindow, Result, StorageError};

const DIRECTORY: &str = "replaced";

/// Returns the name that keeps `contents` when they are replaced in the object `name`.
pub(super) fn get_copy_name(name: &str, contents: &[u8]) -> String {
    format!("{DIRECTORY}/{name}.{}", hash_bytes(contents))
}

/// Presents one copy of each object of one window under that object's name.
struct ReplacedObjects {
    objects: Arc<dyn ObjectStore>,
    /// The hash in the copy's name, and its size, by the last component of the object's name.
    copies: BTreeMap<String, (String, u64)>,
}

impl ObjectStore for ReplacedObjects {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        let copy = name
            .split_once('/')
            .and_then(|(_, name)| self.copies.get(name));
        let (hash, _) = copy.ok_or_else(|| StorageError::archive(name, "it has no copy"))?;
        self.objects
            .read_object(&format!("{DIRECTORY}/{name}.{hash}"), offsets)
    }

    fn write_object(&self, name: &str, _: Bytes) -> Result<()> {
        Err(StorageError::archive(name, "its copy is read-only"))
    }

    fn list_directory(&self, _: &str) -> Result<BTreeMap<String, u64>> {
        let copies = self.copies.iter();
        Ok(copies
            .map(|(name, (_, size_bytes))| (name.clone(), *size_bytes))
            .collect())
    }
}

/// Returns windows that together have every replaced object of blocks or metadata of `window`.
pub(super) fn open_replaced_windows(
    objects: &Arc<dyn ObjectStore>,
    window: IndexWindow,
) -> Result<Vec<ArchiveWindow>> {
    let directory = format!("{DIRECTORY}/{}", get_directory(window.heights().start.0));
    let mut groups = Vec::<BTreeMap<_, _>>::new();
    for (copy_name, size_bytes) in objects.list_directory(&directory)? {
        if let Some((name, hash)) = copy_name.rsplit_once('.')
            && [BLOCKS_SUFFIX, METADATA_SUFFIX]
                .into_iter()
                .any(|suffix| parse_heights(name, suffix).is_some())
        {
            let index = groups.partition_point(|group| group.contains_key(name));
            groups.resize_with(groups.len().max(index + 1), BTreeMap::new);
            groups[index].insert(name.to_owned(), (hash.to_owned(), size_bytes));
        }
    }
    let open_window = |copies| {
        let objects = objects.clone();
        ArchiveWindow::open(Arc::new(ReplacedObjects { objects, copies }), window)
    };
    groups.into_iter().map(open_window).collect()
}
