//! Requests for blocks that only a damaged archive has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use saltmarsh_storage::{ArchiveWriter, IndexWindow, ObjectStore, PrunePolicy, Result};

use super::*;

#[derive(Default)]
struct MemoryObjects(Mutex<BTreeMap<String, Vec<u8>>>);

impl ObjectStore for MemoryObjects {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        let contents = &self.0.lock().unwrap()[name];
        Ok(Bytes::copy_from_slice(
            &contents[offsets.start as usize..offsets.end as usize],
        ))
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        self.0
            .lock()
            .unwrap()
            .insert(name.to_owned(), contents.into());
        Ok(())
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        let objects = self.0.lock().unwrap();
        let entries = objects.iter().filter_map(|(name, contents)| {
            let (parent, name) = name.split_once('/')?;
            (parent == directory).then(|| (name.to_owned(), contents.len() as u64))
        });
        Ok(entries.collect())
    }
}

#[test]
fn serves_the_blocks_before_a_damaged_archived_one_and_names_the_next_height() {
    const DAMAGED_HEIGHT: Height = Height(6);
    let mut cluster = Cluster::with_config(2, |_, config| {
        config.block_store.has_archive = true;
        config.block_store.cache_size_bytes = 0;
    });
    // One call would exceed the cluster's timeout.
    for _ in 0..4 {
        cluster.finalize_blocks(IndexWindow::BLOCK_COUNT / 4);
    }
    let (services, objects) = (
        cluster.get_services(SUBJECT).clone(),
        Arc::<MemoryObjects>::default(),
    );
    let (store, policy) = (
        &services.block_store,
        PrunePolicy {
            min_timestamp_ms: None,
            max_size_bytes: Some(0),
        },
    );
    let block = store
        .get_block(DAMAGED_HEIGHT)
        .unwrap()
        .into_option()
        .unwrap();
    store.flush().unwrap();
    let mut writer = ArchiveWriter::new(store, objects.clone());
    for _ in 0..2 {
        store.prune_payloads(policy, Height(100)).unwrap();
        while writer.step(Height(0)).unwrap() {}
    }
    for contents in objects.0.lock().unwrap().values_mut() {
        let mut candidates = contents.windows(block.payload.len());
        if let Some(offset) = candidates.position(|bytes| bytes == block.payload) {
            contents[offset] ^= 1;
        }
    }
    let reader = store.with_archive(objects);
    assert!(reader.get_block(DAMAGED_HEIGHT).is_err());
    while writer.step(Height(0)).unwrap() {}

    let (sender, reads) = sync_channel(1);
    services.archive_read_sender.set(sender).unwrap();
    let mut server = TestServer::from_cluster(cluster);
    let mut fetch_range = |first_height| {
        server.send_request(
            0,
            Request::Range(RangeRequest {
                first_height,
                ..RANGE
            }),
        );
        assert_eq!(server.take_responses(), []);
        reads
            .recv()
            .unwrap()
            .upgrade()
            .unwrap()
            .read_blocks(&reader);
        server.take_response()
    };
    let response = fetch_range(DAMAGED_HEIGHT.previous());
    assert!(
        matches!(&response, Response::Range { items, .. } if items.len() == 1),
        "{response:?}"
    );
    let end_height = DAMAGED_HEIGHT.next();
    assert_eq!(
        fetch_range(DAMAGED_HEIGHT),
        Response::Missing { end_height }
    );
}
