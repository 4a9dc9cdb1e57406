//! Measures the work that follows the flush of a window: its indexes, its upload and its pruning.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_storage::{
    ArchiveWriter, BlockStore, DiskFileSystem, FileSystem, IndexWindow, ObjectStore, PrunePolicy,
    Result,
};
use saltmarsh_types::Height;

use crate::{ACCOUNT_COUNT, Timings};

/// Keeps each object in one synced file of a flat directory.
struct FlatObjects(DiskFileSystem);

fn get_path(name: &str) -> String {
    format!("objects/{}", name.replace('/', ":"))
}

impl ObjectStore for FlatObjects {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        let file = self.0.open_file(&get_path(name))?;
        let length = (offsets.end - offsets.start) as usize;
        let contents = file
            .expect("the object exists")
            .read_at(offsets.start, length)?;
        Ok(contents.into())
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        self.0.replace_file(&get_path(name), &contents)
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        let mut entries = BTreeMap::new();
        for name in self.0.list_directory("objects")? {
            let (parent, child) = name.split_once(':').expect("each object has a directory");
            if directory.is_empty() {
                entries.insert(parent.to_owned(), 0);
            } else if parent == directory {
                let file = self.0.open_file(&get_path(&name))?;
                entries.insert(child.to_owned(), file.expect("it is listed").get_size()?);
            }
        }
        Ok(entries)
    }
}

fn measure_task(name: &str, transfer_count: u64, task: impl FnOnce() -> Result<()>) -> Result<()> {
    let mut timings = Timings::default();
    timings.measure_call(task)?;
    timings.print_cost(name, transfer_count);
    Ok(())
}

/// `store` has an archive, and at least one complete window.
pub fn measure_background_work(store: &BlockStore) -> Result<()> {
    let (tip, window) = (store.get_tip(), IndexWindow::from_height(Height(0)));
    let window_transfer_count = u64::from(tip.receipt_count) * IndexWindow::BLOCK_COUNT;
    let sealed_transfer_count =
        window_transfer_count * (tip.height.next().0 / IndexWindow::BLOCK_COUNT);
    measure_task("account index", window_transfer_count, || {
        assert!(store.build_account_index(window, ACCOUNT_COUNT, || true)?);
        Ok(())
    })?;
    measure_task("reference index", tip.total_transfer_count, || {
        store.update_reference_index(|| true)
    })?;

    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let objects = FlatObjects(DiskFileSystem::open(&directory)?);
    objects.0.create_directory("objects")?;
    let mut writer = ArchiveWriter::new(store, Arc::new(objects));
    let mut finish_steps = || -> Result<()> {
        while writer.step(Height(0))? {}
        Ok(())
    };
    measure_task("upload", sealed_transfer_count, &mut finish_steps)?;
    let policy = PrunePolicy {
        max_size_bytes: Some(0),
        ..PrunePolicy::default()
    };
    measure_task("verify and prune", sealed_transfer_count, || {
        store.prune_payloads(policy, tip.height)?;
        finish_steps()?;
        assert!(store.prune_payloads(policy, tip.height)? > Height(0));
        Ok(())
    })
}
