//! One snapshot per period of blocks, which bounds the search for an old balance. A state root
//! authenticates it, and losing it costs only time, so it needs no catalog.

use std::collections::BTreeMap;

use bytes::Bytes;
use saltmarsh_types::{Height, RestartHistory};

use super::incarnation::add_prefix;
use super::window::read_whole_object;
use super::{ArchiveWriter, ObjectStore};
use crate::{IndexWindow, Result, SnapshotStore, StorageError};

const PERIOD_BLOCKS: u64 = 16 * IndexWindow::BLOCK_COUNT;
const MANIFEST_SUFFIX: &str = ".manifest";

/// A period belongs to the incarnation that made its last block. No snapshot is overwritten, so a
/// retroactive one needs no prefix.
fn get_directory(history: &RestartHistory, height: Height) -> String {
    let start = height.0 - height.0 % PERIOD_BLOCKS;
    let mut records = history.records().iter();
    let record = records.rfind(|record| {
        !record.is_retroactive && record.height.0.saturating_sub(start) < PERIOD_BLOCKS
    });
    add_prefix(record, &format!("snapshots/{start:012}"))
}

fn get_manifest_name(height: Height) -> String {
    format!("{:012}{MANIFEST_SUFFIX}", height.0)
}

fn get_chunk_name(height: Height, index: u32) -> String {
    format!("{:012}.{index:06}.chunk", height.0)
}

/// A snapshot in the archive. Nothing that it returns is authenticated.
pub struct ArchivedSnapshot<'a> {
    objects: &'a dyn ObjectStore,
    directory: String,
    object_sizes: BTreeMap<String, u64>,
    height: Height,
}

impl<'a> ArchivedSnapshot<'a> {
    /// Returns a snapshot of the period that contains `height`.
    pub fn find(
        objects: &'a dyn ObjectStore,
        history: &RestartHistory,
        height: Height,
    ) -> Result<Option<Self>> {
        let directory = get_directory(history, height);
        let object_sizes = objects.list_directory(&directory)?;
        let height = object_sizes
            .keys()
            .filter_map(|name| name.strip_suffix(MANIFEST_SUFFIX)?.parse().ok())
            .map(Height)
            .find(|&height| get_directory(history, height) == directory);
        Ok(height.map(|height| Self {
            objects,
            directory,
            object_sizes,
            height,
        }))
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn read_manifest(&self) -> Result<Bytes> {
        self.read_object(&get_manifest_name(self.height))
    }

    pub fn read_chunk(&self, index: u32) -> Result<Bytes> {
        self.read_object(&get_chunk_name(self.height, index))
    }

    fn read_object(&self, name: &str) -> Result<Bytes> {
        let full_name = format!("{}/{name}", self.directory);
        match self.object_sizes.get(name) {
            Some(&size_bytes) => read_whole_object(self.objects, &full_name, size_bytes),
            None => Err(StorageError::archive(&full_name, "it does not exist")),
        }
    }
}

#[derive(Default)]
pub struct SnapshotUploader {
    /// The directory of the latest period that is known to have a snapshot.
    complete_directory: String,
}

impl SnapshotUploader {
    /// Uploads the latest of `snapshots`, manifest last, unless its period has one.
    pub fn upload_snapshot(
        &mut self,
        writer: &mut ArchiveWriter,
        snapshots: &SnapshotStore,
    ) -> Result<()> {
        let height = snapshots.list_heights().pop();
        let Some(snapshot) = height.and_then(|height| snapshots.pin_snapshot(height)) else {
            return Ok(());
        };
        let height = snapshot.height();
        let history = writer.restart_history();
        let directory = get_directory(&history, height);
        if directory == self.complete_directory {
            return Ok(());
        }
        let objects = writer.get_identified_objects()?;
        if ArchivedSnapshot::find(objects, &history, height)?.is_none() {
            let write_object =
                |name, contents| objects.write_object(&format!("{directory}/{name}"), contents);
            for index in 0..snapshot.chunk_count() {
                write_object(get_chunk_name(height, index), snapshot.read_chunk(index)?)?;
            }
            write_object(get_manifest_name(height), snapshot.manifest().clone())?;
        }
        self.complete_directory = directory;
        Ok(())
    }
}
