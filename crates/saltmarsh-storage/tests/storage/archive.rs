//! The archive over an object store that fails, loses writes and returns false data.

mod identity;
mod pruned_windows;
mod repair;
mod restarts;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_crypto::merkle::{Frontier, compute_root, verify_path};
use saltmarsh_storage::*;
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::*;

use crate::chain::CHAIN;
use crate::faults::{list_files_in, share_file_system};

const TIP: usize = 3100;
/// The end of the last complete window.
const SEALED_END: usize = 3072;
/// The end of the last segment within complete windows.
const PRUNE_HEIGHT: Height = Height(3000);
const CONFIG: BlockStoreConfig = BlockStoreConfig {
    has_prune_policy: true,
    has_archive: true,
    segment_size_bytes: 64 << 20,
    segment_block_count: 100,
    segment_block_period_ms: 0,
    cache_size_bytes: 0,
};
const POLICY: PrunePolicy = PrunePolicy {
    min_timestamp_ms: None,
    max_size_bytes: Some(0),
};

const BLOCK_INTERVAL_MS: u64 = 50;
/// For each batch of a block, the number of blocks from the time of its ID to its execution.
const DELAY_BLOCK_COUNTS: [i64; 6] = [1, 0, -200, 1000, 1, 2100];

/// Every third block is empty. The blocks of the second window fill two objects.
static BLOCKS: LazyLock<Vec<Arc<ExecutedBlock>>> = LazyLock::new(|| {
    let (mut blocks, mut frontier) = (
        vec![Arc::new(CHAIN.genesis.build_block())],
        Frontier::default(),
    );
    for height in 1..=TIP as u64 {
        let parent = blocks.last().unwrap();
        let timestamp_ms = parent.header.timestamp_ms + BLOCK_INTERVAL_MS;
        let transfer = Transfer {
            reference: Some(format!("{height:032x}").parse().unwrap()),
            ..build_transfer(0, 1 + height as u32 % 7, height)
        };
        let signature = vec![0; if height / 1024 == 1 { 2400 } else { 0 }];
        let content = BatchContent::Transfers(vec![transfer]);
        let batches: Vec<_> = (0..if height % 3 == 0 { 0 } else { 6 })
            .map(|index| {
                let delay_ms = DELAY_BLOCK_COUNTS[index] * BLOCK_INTERVAL_MS as i64;
                BatchKey {
                    id: build_batch_id(timestamp_ms.saturating_add_signed(-delay_ms), height),
                    participant: ParticipantId(index as u32),
                }
            })
            .map(|key| Batch::assemble(key, &content, |_| Bytes::from(signature.clone())).unwrap())
            .collect();
        blocks.push(build_child_block(&parent.header, &mut frontier, batches));
    }
    blocks
});

/// `frontier` covers the ancestors of `parent`. Leader states overflow their slots.
fn build_child_block(
    parent: &Header,
    frontier: &mut Frontier,
    batches: Vec<Batch>,
) -> Arc<ExecutedBlock> {
    let (payload, outcomes) = (
        encode_payload(&batches),
        vec![Outcome::ALL[0]; batches.len()],
    );
    let (height, parent_digest) = (parent.height.next(), parent.compute_digest());
    frontier.push(hash_history_leaf(&parent_digest));
    let header = Header {
        height,
        parent: parent_digest,
        epoch: Epoch(parent.epoch.0 + u64::from(parent.is_epoch_boundary())),
        validator_set: parent.next_validator_set,
        timestamp_ms: parent.timestamp_ms + BLOCK_INTERVAL_MS,
        payload_size: payload.len() as u32,
        payload_digest: hash_bytes(&payload),
        receipt_count: batches.len() as u32,
        receipts_root: compute_root(&hash_receipts(&batches, &outcomes)),
        history_root: frontier.root(),
        checkpoint_height: Height(height.0 - height.0 % 1024),
        leader_state: vec![(height.0 / 8) as u8; 100].into(),
        ..parent.clone()
    };
    Arc::new(ExecutedBlock {
        entry_values: Default::default(),
        digest: header.compute_digest(),
        header,
        payload,
        batches,
        outcomes,
    })
}

#[derive(Default)]
struct TestObjects {
    objects: Mutex<BTreeMap<String, Bytes>>,
    request_count: AtomicU64,
    write_count: AtomicU64,
    read_bytes: AtomicU64,
    /// Requests fail from this value of `request_count` on.
    first_failure: Mutex<Option<u64>>,
    corrupts_writes: AtomicBool,
    /// Reads of the objects with this prefix fail.
    unreadable_prefix: Mutex<Option<&'static str>>,
    location: &'static str,
}

fn flip_bit(contents: &[u8], offset: usize) -> Bytes {
    let mut contents = contents.to_vec();
    contents[offset] ^= 1;
    contents.into()
}

impl TestObjects {
    fn count_request(&self, name: &str) -> Result<()> {
        let index = self.request_count.fetch_add(1, Relaxed);
        match self
            .first_failure
            .lock()
            .is_some_and(|first| index >= first)
        {
            true => Err(StorageError::archive(name, "injected failure")),
            false => Ok(()),
        }
    }

    /// Flips a bit in every archived copy of the payload at `height`.
    fn damage_block(&self, height: usize) {
        let payload = &BLOCKS[height].payload;
        self.edit_objects(".blocks", |contents| {
            match contents
                .windows(payload.len())
                .position(|bytes| bytes == payload)
            {
                Some(offset) => flip_bit(contents, offset + payload.len() / 2),
                None => Bytes::copy_from_slice(contents),
            }
        });
    }

    fn remove_objects(&self, prefix: &str) {
        self.objects
            .lock()
            .retain(|name, _| !name.starts_with(prefix));
    }

    fn edit_objects(&self, suffix: &str, edit: impl Fn(&[u8]) -> Bytes) {
        for (_, contents) in self
            .objects
            .lock()
            .iter_mut()
            .filter(|entry| entry.0.ends_with(suffix))
        {
            *contents = edit(contents);
        }
    }
}

impl ObjectStore for TestObjects {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        self.count_request(name)?;
        assert!(!offsets.is_empty());
        self.read_bytes
            .fetch_add(offsets.end - offsets.start, Relaxed);
        if self
            .unreadable_prefix
            .lock()
            .is_some_and(|prefix| name.starts_with(prefix))
        {
            return Err(StorageError::archive(name, "access denied"));
        }
        let contents = self.objects.lock().get(name).cloned();
        contents
            .filter(|contents| offsets.end <= contents.len() as u64)
            .map(|contents| contents.slice(offsets.start as usize..offsets.end as usize))
            .ok_or_else(|| StorageError::archive(name, "not found"))
    }

    fn write_object(&self, name: &str, mut contents: Bytes) -> Result<()> {
        self.count_request(name)?;
        self.write_count.fetch_add(1, Relaxed);
        if self.corrupts_writes.load(Relaxed) {
            contents = flip_bit(&contents, contents.len() - 1);
        }
        self.objects.lock().insert(name.to_owned(), contents);
        Ok(())
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        self.count_request(directory)?;
        let objects = self.objects.lock();
        let entries = objects.iter().filter_map(|(name, contents)| {
            let name = name.strip_prefix(directory)?.trim_start_matches('/');
            Some((name.split('/').next()?.to_owned(), contents.len() as u64))
        });
        Ok(entries.collect())
    }

    fn get_location(&self) -> &str {
        self.location
    }
}

struct Fixture {
    file_system: MemoryFileSystem,
    store: BlockStore,
    objects: Arc<TestObjects>,
}

impl Fixture {
    fn open(file_system: MemoryFileSystem, objects: Arc<TestObjects>) -> Self {
        let store =
            BlockStore::open(share_file_system(&file_system), &CHAIN.genesis, CONFIG).unwrap();
        Self {
            file_system,
            store,
            objects,
        }
    }

    fn create(objects: Arc<TestObjects>) -> Self {
        let fixture = Self::open(MemoryFileSystem::new(), objects);
        fixture.store.append_blocks(&BLOCKS[1..], None).unwrap();
        fixture.store.flush().unwrap();
        fixture
    }

    /// Returns a store that has only the header of the tip.
    fn create_from_snapshot(objects: Arc<TestObjects>) -> Self {
        let fixture = Self::open(MemoryFileSystem::new(), objects);
        let mut frontier = Frontier::default();
        BLOCKS[..TIP]
            .iter()
            .for_each(|block| frontier.push(hash_history_leaf(&block.digest)));
        let validators = CHAIN.genesis.validator_set().clone();
        fixture
            .store
            .install_base(&BLOCKS[TIP].header, frontier, validators)
            .unwrap();
        fixture
    }

    /// Returns a store with all windows archived, and the payloads below height 1500 pruned.
    fn create_partly_pruned() -> Self {
        let fixture = Self::create(Arc::default());
        let prune_some = || fixture.store.prune_payloads(POLICY, Height(1500)).unwrap();
        prune_some();
        fixture.run_writer().unwrap();
        assert_eq!(prune_some(), Height(1500));
        fixture
    }

    fn create_pruned() -> Self {
        let fixture = Self::create(Arc::default());
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
        fixture
    }

    fn prune_payloads(&self) -> Result<Height> {
        self.store.prune_payloads(POLICY, Height(TIP as u64))
    }

    fn run_writer(&self) -> Result<()> {
        let mut writer = ArchiveWriter::new(&self.store, self.objects.clone());
        while writer.step(Height(TIP as u64))? {}
        Ok(())
    }

    fn archive_and_prune_payloads(&self) -> Result<Height> {
        self.prune_payloads()?;
        self.run_writer()?;
        self.prune_payloads()
    }

    fn archive_and_prune(&self) -> Result<Height> {
        let prune_height = self.archive_and_prune_payloads()?;
        self.run_writer().map(|()| prune_height)
    }

    /// Returns a handle with an empty cache.
    fn open_reader(&self) -> BlockStore {
        self.store.with_archive(self.objects.clone())
    }

    fn assert_blocks(&self, heights: impl Iterator<Item = usize>) {
        let reader = self.open_reader();
        for expected in heights.map(|height| &BLOCKS[height]) {
            let height = expected.header.height;
            let lookup = reader.get_block(height).unwrap();
            assert!(lookup == Lookup::Available(expected.clone()), "{height}");
            assert_header(&reader, &expected.header, &BLOCKS[TIP].header);
        }
    }
}

/// Asserts that `reader` has the header `expected`, and its history path under `descendant`.
fn assert_header(reader: &BlockStore, expected: &Header, descendant: &Header) {
    let (height, tree_size) = (expected.height, descendant.height.0);
    let lookup = reader.get_header(height).unwrap();
    assert_eq!(lookup, Lookup::Available(expected.clone()));
    if height.0 < tree_size {
        let lookup = reader.get_history_path(height, tree_size).unwrap();
        let (leaf, path) = (
            hash_history_leaf(&expected.compute_digest()),
            lookup.into_option().unwrap(),
        );
        assert!(verify_path(
            &leaf,
            height.0,
            tree_size,
            &path,
            &descendant.history_root
        ));
    }
}

#[test]
fn reads_pruned_blocks_after_a_restart_with_few_requests() {
    let Fixture {
        file_system,
        objects,
        ..
    } = Fixture::create_pruned();
    file_system.lose_power(1);
    let fixture = Fixture::open(file_system, objects);
    assert_eq!(list_files_in(&fixture.file_system, "segments/").len(), 1);
    assert_eq!(fixture.store.get_block(Height(1)).unwrap(), Lookup::Pruned);
    assert_eq!(
        fixture.open_reader().list_available_ranges(),
        [Height(0)..=Height(TIP as u64)]
    );
    let take_request_count = || fixture.objects.request_count.swap(0, Relaxed);
    take_request_count();
    fixture.assert_blocks(0..=TIP);
    assert!(take_request_count() < 50);

    let heights = Height(1990)..=Height(2150);
    for (height, expected_count) in [(2000, 2), (2101, 2)] {
        let key = BLOCKS[height].batches[4].key();
        let found = FoundBatch {
            block: BLOCKS[height].clone(),
            batch_index: 4,
        };
        let lookup = fixture
            .open_reader()
            .find_batch(key, heights.clone())
            .unwrap();
        assert!(lookup == Lookup::Available(Some(found)));
        assert_eq!(take_request_count(), expected_count);
    }
    for height in [1988, 2152] {
        let lookup = fixture
            .open_reader()
            .find_batch(BLOCKS[height].batches[0].key(), heights.clone());
        assert_eq!(lookup.unwrap(), Lookup::Available(None));
    }
    let lookup = fixture
        .open_reader()
        .find_batch(BLOCKS[3091].batches[0].key(), Height(2990)..=Height(3095));
    assert!(matches!(lookup.unwrap(), Lookup::Available(Some(_))));
}

#[test]
fn searches_any_number_of_windows_for_a_batch_with_at_most_three_requests() {
    let fixture = Fixture::create_pruned();
    let mut max_request_count = 0;
    let mut find_batch = |key, heights| {
        fixture.objects.request_count.store(0, Relaxed);
        let reader = fixture.open_reader();
        let lookup = reader.find_batch(key, heights).unwrap();
        if let Lookup::Available(Some(found)) = &lookup {
            assert_header(&reader, &found.block.header, &BLOCKS[TIP].header);
        }
        max_request_count = max_request_count.max(fixture.objects.request_count.load(Relaxed));
        lookup
    };
    let boundary_heights = [1022, 1024, 1025, 2047, 2048, 2050];
    for height in (1..3000).step_by(39).chain(boundary_heights) {
        let block = &BLOCKS[height];
        for (batch_index, key) in block.batches.iter().map(Batch::key).enumerate() {
            let found = FoundBatch {
                block: block.clone(),
                batch_index,
            };
            let lookup = find_batch(key, Height(0)..=Height(TIP as u64));
            assert!(lookup == Lookup::Available(Some(found)), "{height}");
            let lookup = find_batch(key, block.header.height.next()..=Height(TIP as u64));
            assert!(lookup == Lookup::Available(None), "{height}");
        }
    }
    assert_eq!(max_request_count, 3);
}

#[test]
fn loses_no_block_whichever_request_fails() {
    let initial = Fixture::create(Arc::default()).file_system;
    for first_failure in 0.. {
        let fixture = Fixture::open(initial.deep_copy(), Arc::default());
        *fixture.objects.first_failure.lock() = Some(first_failure);
        if fixture.archive_and_prune().is_ok() {
            assert!(first_failure > 20);
            break;
        }
        fixture.prune_payloads().unwrap();
        *fixture.objects.first_failure.lock() = None;
        fixture.assert_blocks((1..TIP).step_by(100));
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    }
}

#[test]
fn loses_no_block_whenever_the_power_fails() {
    let initial = Fixture::create(Arc::default()).file_system;
    for operation_count in 0.. {
        let fixture = Fixture::open(initial.deep_copy(), Arc::default());
        fixture.file_system.fail_after(operation_count);
        if fixture.archive_and_prune().is_ok() {
            assert!(operation_count > 20);
            break;
        }
        fixture.file_system.lose_power(operation_count);
        fixture.file_system.clear_faults();
        let fixture = Fixture::open(fixture.file_system, fixture.objects);
        fixture.assert_blocks((1..TIP).step_by(100));
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    }
}

#[test]
fn verifies_and_repairs_uploaded_objects_before_pruning() {
    let fixture = Fixture::create(Arc::default());
    fixture.objects.corrupts_writes.store(true, Relaxed);
    fixture.run_writer().unwrap();
    assert_eq!(
        fixture.store.get_archive_height(),
        Height(SEALED_END as u64)
    );
    let error = fixture.archive_and_prune().unwrap_err().to_string();
    assert!(error.contains("differs from what was written"), "{error}");
    assert_eq!(fixture.prune_payloads().unwrap(), Height(0));

    fixture.objects.corrupts_writes.store(false, Relaxed);
    fixture
        .objects
        .objects
        .lock()
        .retain(|name, _| !name.starts_with("000000001024"));
    assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    fixture.assert_blocks(0..=TIP);
}

#[test]
fn rejects_altered_blocks_and_never_reports_a_hidden_batch_as_absent() {
    let fixture = Fixture::create_pruned();
    let (reader, intact) = (
        fixture.open_reader(),
        fixture.objects.objects.lock().clone(),
    );
    let record_offset = size_of::<u32>() + BLOCKS[0].to_bytes().len();
    for offset in 0..size_of::<u32>() + BLOCKS[1].to_bytes().len() {
        fixture.objects.edit_objects("1023.blocks", |contents| {
            flip_bit(contents, record_offset + offset)
        });
        assert!(
            matches!(
                reader.get_block(Height(1)),
                Err(StorageError::Archive { .. })
            ),
            "{offset}"
        );
        *fixture.objects.objects.lock() = intact.clone();
    }
    // The object ends with the fingerprint of this batch.
    let (key, reader) = (BLOCKS[1022].batches[5].key(), fixture.open_reader());
    fixture.objects.edit_objects(".metadata", |contents| {
        flip_bit(contents, contents.len() - 1)
    });
    let find_batch = || reader.find_batch(key, Height(1000)..=Height(1023));
    assert!(matches!(find_batch(), Err(StorageError::Archive { .. })));
    *fixture.objects.objects.lock() = intact;
    assert!(matches!(find_batch(), Ok(Lookup::Available(Some(_)))));
    assert!(reader.list_missing_ranges().is_empty());
}

#[test]
fn rebuilds_a_damaged_catalog_from_the_archive() {
    let fixture = Fixture::create(Arc::default());
    assert_eq!(fixture.archive_and_prune_payloads().unwrap(), PRUNE_HEIGHT);
    let (path, _) = &list_files_in(&fixture.file_system, "archived-blocks/")[1];
    fixture.file_system.corrupt_byte(path, 200, 1);
    assert_eq!(
        fixture.open_reader().get_block(Height(1025)).unwrap(),
        Lookup::Corrupt
    );
    let find_batch = |height: usize| {
        let key = BLOCKS[height].batches[0].key();
        fixture
            .open_reader()
            .find_batch(key, Height(2000)..=Height(2100))
            .unwrap()
    };
    assert_eq!(find_batch(2000), Lookup::Missing);
    assert!(matches!(find_batch(2050), Lookup::Available(Some(_))));
    fixture.run_writer().unwrap();
    fixture.assert_blocks(0..=TIP);
}

#[test]
fn validators_share_objects_and_backfill_only_authentic_ones() {
    let objects = Fixture::create_pruned().objects;
    let write_count = objects.write_count.load(Relaxed);
    assert_eq!(
        Fixture::create(objects.clone())
            .archive_and_prune()
            .unwrap(),
        PRUNE_HEIGHT
    );

    let fixture = Fixture::create_from_snapshot(objects.clone());
    let headers: Vec<_> = BLOCKS.iter().map(|block| block.header.clone()).collect();
    fixture
        .store
        .backfill_headers_of_missing_payloads(&headers)
        .unwrap();
    objects.edit_objects("3071.blocks", |contents| flip_bit(contents, 400));
    fixture.run_writer().unwrap();
    assert_eq!(
        fixture.store.list_missing_ranges().heights,
        [Height(2048)..=Height(TIP as u64)]
    );
    assert_eq!(objects.write_count.load(Relaxed), write_count);

    fixture.store.backfill_blocks(&BLOCKS[2048..]).unwrap();
    assert!(fixture.archive_and_prune().unwrap() > Height(2048));
    fixture.assert_blocks(0..=TIP);
}

#[test]
fn archives_the_remaining_blocks_in_a_replaced_empty_store() {
    let fixture = Fixture::open(Fixture::create_partly_pruned().file_system, Arc::default());
    assert!(fixture.archive_and_prune().is_err());
    fixture
        .objects
        .write_object("identity/accepted", Bytes::new())
        .unwrap();
    assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    fixture.assert_blocks(1500..=TIP);
    assert_eq!(
        fixture.open_reader().get_block(Height(1499)).unwrap(),
        Lookup::Pruned
    );
    assert!(fixture.open_reader().get_block(Height(1)).is_err());
}

#[test]
fn moves_the_account_index_to_the_archive_and_rebuilds_it_if_altered() {
    let fixture = Fixture::create_pruned();
    let window = IndexWindow::from_height(Height(1024));
    let find_activity = || {
        fixture
            .open_reader()
            .find_account_activity(window, AccountId(1))
            .unwrap()
    };
    let heights: Vec<_> = (1024..2048)
        .filter(|height| height % 7 == 0 && height % 3 > 0)
        .collect();
    let expected = AccountActivity {
        net_change: 6 * heights.iter().sum::<u64>(),
        heights: heights.into_iter().map(Height).collect(),
    };
    for expected_count in [3, 1] {
        let reader = fixture.open_reader();
        let windows = reader.list_unindexed_windows().unwrap();
        assert_eq!(windows.len(), expected_count);
        for window in windows {
            assert!(reader.build_account_index(window, 10, || true).unwrap());
        }
        reader.prune_account_index().unwrap();
        fixture.run_writer().unwrap();
        // The last window is not completely pruned.
        assert_eq!(
            list_files_in(&fixture.file_system, "account-index/").len(),
            1
        );
        assert_eq!(find_activity(), Some(expected.clone()));
        fixture
            .objects
            .edit_objects(".index", |contents| flip_bit(contents, contents.len() - 1));
        assert_eq!(find_activity(), None);
    }
}

#[test]
fn merges_the_reference_index_of_pruned_blocks_and_moves_it_to_the_archive() {
    const MAX_RUN_BLOCKS: u64 = 131_072;
    let fixture = Fixture::create_pruned();
    let mut blocks = vec![BLOCKS[TIP].clone()];
    for height in TIP as u64 + 1..MAX_RUN_BLOCKS {
        let is_empty = height + 1 < MAX_RUN_BLOCKS;
        let mut block = (*BLOCKS[if is_empty { 3 } else { 1 }]).clone();
        (block.header.height, block.header.parent) =
            (Height(height), blocks.last().unwrap().digest);
        block.digest = block.header.compute_digest();
        blocks.push(Arc::new(block));
    }
    fixture
        .open_reader()
        .update_reference_index(|| true)
        .unwrap();
    fixture.store.append_blocks(&blocks, None).unwrap();
    fixture.store.flush().unwrap();
    fixture
        .open_reader()
        .update_reference_index(|| true)
        .unwrap();
    for _ in 0..2 {
        fixture
            .store
            .prune_payloads(POLICY, Height(MAX_RUN_BLOCKS))
            .unwrap();
        fixture.run_writer().unwrap();
    }
    let reader = fixture.open_reader();
    reader.update_reference_index(|| true).unwrap();
    assert_eq!(list_files_in(&fixture.file_system, "reference-index/"), []);
    let reference = BLOCKS[1].batches[0].transfers()[0].reference.unwrap();
    let found = reader
        .find_reference_candidates(reference, Height(0))
        .unwrap();
    assert_eq!(found.unwrap().heights, [1, MAX_RUN_BLOCKS - 1].map(Height));
}
