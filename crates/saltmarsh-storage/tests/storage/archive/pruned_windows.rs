//! Windows whose headers, history nodes and finalizations are only in the archive.

mod backups;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use saltmarsh_types::testing::{TestConfig, TestNetwork, certify_header};
use tempfile::TempDir;

use super::*;

/// The end of the last window whose payloads are all pruned.
const HEADER_PRUNE_HEIGHT: Height = Height(2048);

fn list_headers(heights: Range<usize>) -> Vec<Header> {
    let blocks = BLOCKS[heights].iter();
    blocks.map(|block| block.header.clone()).collect()
}

#[test]
fn finds_pruned_blocks_by_time_and_proves_a_batch_with_at_most_three_requests() {
    let fixture = Fixture::create_pruned();
    assert_eq!(
        fixture.store.skip_pruned_headers(Height(1)),
        HEADER_PRUNE_HEIGHT
    );
    assert_eq!(fixture.store.get_header(Height(1)).unwrap(), Lookup::Pruned);
    for block in [1, 500, 1022, 1024, 1025, 2047, 2048, 2050].map(|height| &BLOCKS[height]) {
        let header = &block.header;
        for timestamp_ms in [header.timestamp_ms - 1, header.timestamp_ms] {
            let lookup = fixture.open_reader().find_height_by_time(timestamp_ms);
            assert_eq!(lookup.unwrap(), Lookup::Available(header.height));
        }
        let descendant = &BLOCKS[header.height.0 as usize + 7].header;
        assert_header(&fixture.open_reader(), header, descendant);
        for key in block.batches.iter().map(Batch::key) {
            let [first_ms, last_ms] = [1, TIP - 1].map(|height| BLOCKS[height].header.timestamp_ms);
            for validity_ms in [
                first_ms..=last_ms,
                header.timestamp_ms..=header.timestamp_ms,
            ] {
                fixture.objects.request_count.store(0, Relaxed);
                let reader = fixture.open_reader();
                let heights = reader.find_heights_by_time(validity_ms).unwrap();
                let Lookup::Available(heights) = heights else {
                    panic!("{heights:?}")
                };
                let lookup = reader.find_batch(key, heights).unwrap();
                assert!(lookup.into_option().flatten().unwrap().block == *block);
                assert_header(&reader, header, &BLOCKS[TIP].header);
                assert!(fixture.objects.request_count.load(Relaxed) <= 3);
            }
        }
    }
    assert!(fixture.store.scrub(u64::MAX).unwrap().is_pass_complete);
    assert!(fixture.store.list_missing_ranges().is_empty());
}

#[test]
fn serves_no_header_or_path_from_altered_metadata() {
    let fixture = Fixture::create_pruned();
    let (reader, objects) = (fixture.open_reader(), &fixture.objects);
    objects.edit_objects(".metadata", |contents| flip_bit(contents, 400));
    assert!(reader.get_header(Height(1)).is_err());
    assert!(reader.get_block(Height(3)).is_err());
    assert!(reader.get_history_path(Height(1), TIP as u64).is_err());
    assert!(
        reader
            .find_height_by_time(BLOCKS[9].header.timestamp_ms)
            .is_err()
    );
}

#[test]
fn verifies_and_repairs_metadata_before_pruning_headers() {
    let fixture = Fixture::create(Arc::default());
    fixture.archive_and_prune_payloads().unwrap();
    let objects = &fixture.objects;
    objects.edit_objects("1023.metadata", |contents| flip_bit(contents, 400));
    objects.corrupts_writes.store(true, Relaxed);
    assert!(fixture.run_writer().is_err());
    assert_header(&fixture.store, &BLOCKS[1].header, &BLOCKS[TIP].header);

    objects.corrupts_writes.store(false, Relaxed);
    fixture.run_writer().unwrap();
    assert_eq!(
        fixture.store.skip_pruned_headers(Height(1)),
        HEADER_PRUNE_HEIGHT
    );
    fixture.assert_blocks(0..=TIP);
}

#[test]
fn rebuilds_a_damaged_slot_from_backfilled_headers() {
    for path in ["blocks/archived-windows", "blocks/archived-outliers"] {
        for should_restart in [false, true] {
            let mut fixture = Fixture::create_pruned();
            let (_, size_bytes) = list_files_in(&fixture.file_system, path)[0];
            fixture.file_system.corrupt_byte(path, size_bytes - 1, 1);
            if should_restart {
                fixture = Fixture::open(fixture.file_system, fixture.objects);
            }
            let (key, heights) = (BLOCKS[1501].batches[0].key(), Height(1400)..=Height(1600));
            let lookup = fixture.open_reader().find_batch(key, heights).unwrap();
            assert!(!lookup.is_available());
            let store = &fixture.store;
            assert_eq!(
                store.list_missing_ranges().heights,
                [Height(1024)..=Height(2047)]
            );

            store.backfill_headers(&list_headers(1024..2048)).unwrap();
            fixture.run_writer().unwrap();
            assert_eq!(store.skip_pruned_headers(Height(1)), HEADER_PRUNE_HEIGHT);
            fixture.assert_blocks((0..=TIP).step_by(50));
        }
    }
}

#[test]
fn recomputes_a_lost_history_index_without_the_archive() {
    let fixture = Fixture::create_pruned();
    for path in ["blocks/history.index", "blocks/archived-history.index"] {
        fixture.file_system.remove_file(path).unwrap();
    }
    let store = crate::chain::open_store(&fixture.file_system).unwrap();
    assert_header(&store, &BLOCKS[2048].header, &BLOCKS[2500].header);
    assert_eq!(
        store
            .get_history_frontier(1024)
            .unwrap()
            .into_option()
            .unwrap()
            .root(),
        BLOCKS[1024].header.history_root
    );
    assert_eq!(store.get_header(Height(2047)).unwrap(), Lookup::Pruned);
    store.scrub(u64::MAX).unwrap();
    assert!(store.list_missing_ranges().is_empty());
}

/// A validator on disk whose every 16th block has a batch, and every window a finalization.
struct DiskFixture {
    directory: TempDir,
    genesis: Genesis,
    store: BlockStore,
    objects: Arc<TestObjects>,
    frontier: Frontier,
}

impl DiskFixture {
    fn create() -> Self {
        let config = TestConfig {
            validator_count: 1,
            ..TestConfig::default()
        };
        let (directory, genesis) = (TempDir::new().unwrap(), TestNetwork::new(&config).genesis);
        Self {
            store: open_disk_store(&directory.path().join("data"), &genesis),
            directory,
            genesis,
            objects: Arc::default(),
            frontier: Frontier::default(),
        }
    }

    /// Appends an empty block that ends epoch 0.
    fn end_first_epoch(&mut self) {
        let validators = self.genesis.validator_set();
        let fields = ValidatorSetFields {
            epoch: Epoch(1),
            ..validators.fields().clone()
        };
        let next_validators = ValidatorSet::new(fields).unwrap();
        let block = build_child_block(&self.store.get_tip(), &mut self.frontier, Vec::new());
        let mut block = Arc::unwrap_or_clone(block);
        block.header.next_validator_set = next_validators.digest();
        block.digest = block.header.compute_digest();
        let finalization = Arc::new(certify_header(validators, &block.header));
        self.store.put_validator_set(next_validators);
        self.store
            .append_blocks(&[Arc::new(block)], Some(finalization))
            .unwrap();
    }

    fn append_window(&mut self) -> Vec<Arc<ExecutedBlock>> {
        let (mut parent, mut blocks) = (self.store.get_tip(), Vec::new());
        for height in (parent.height.0 + 1..).take(1024) {
            let key = BatchKey {
                id: build_batch_id(parent.timestamp_ms, height),
                participant: ParticipantId(0),
            };
            let batch = (height % 16 == 1).then(|| {
                let content = BatchContent::Transfers(BLOCKS[1].batches[0].transfers().to_vec());
                Batch::assemble(key, &content, |_| Bytes::new()).unwrap()
            });
            let block = build_child_block(&parent, &mut self.frontier, Vec::from_iter(batch));
            parent = block.header.clone();
            blocks.push(block);
        }
        let validators = self.store.get_validator_set(parent.epoch).unwrap();
        let finalization = Arc::new(certify_header(&validators.into_option().unwrap(), &parent));
        self.store
            .append_blocks(&blocks, Some(finalization))
            .unwrap();
        self.store.flush().unwrap();
        blocks
    }

    fn index_and_prune(&self) {
        let reader = self.store.with_archive(self.objects.clone());
        reader.update_reference_index(|| true).unwrap();
        for window in reader.list_unindexed_windows().unwrap() {
            assert!(reader.build_account_index(window, 10, || true).unwrap());
        }
        let (mut writer, tip) = (
            ArchiveWriter::new(&self.store, self.objects.clone()),
            self.store.get_tip(),
        );
        for _ in 0..2 {
            self.store.prune_payloads(POLICY, tip.height).unwrap();
            while writer.step(tip.height).unwrap() {}
        }
    }

    fn back_up(&self, name: &str, previous_name: Option<&str>) -> BlockStore {
        let get_path = |name| self.directory.path().join(name);
        let (path, previous_path) = (get_path(name), previous_name.map(get_path));
        back_up_history(
            &self.genesis,
            &get_path("data"),
            Some(self.objects.clone()),
            &path,
            previous_path.as_deref(),
        )
        .unwrap();
        open_disk_store(&path, &self.genesis)
    }
}

#[test]
fn restarted_writer_repairs_the_certificates_of_an_epoch_in_a_pruned_window() {
    let mut fixture = DiskFixture::create();
    fixture.end_first_epoch();
    drop([(); 3].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    assert!(fixture.store.is_header_pruned(Height(1)));
    let objects = &fixture.objects;
    let expected = objects.objects.lock().clone();
    for suffix in ["-000000000001.finalization", "-000000000001.transition"] {
        objects.edit_objects(suffix, |contents| flip_bit(contents, 100));
        assert!(*objects.objects.lock() != expected);
        fixture.index_and_prune();
        assert!(*objects.objects.lock() == expected, "{suffix}");
    }
}

fn open_disk_store(path: &Path, genesis: &Genesis) -> BlockStore {
    BlockStore::open(
        Arc::new(DiskFileSystem::open(path).unwrap()),
        genesis,
        CONFIG,
    )
    .unwrap()
}

fn measure_allocated_bytes(path: &Path) -> u64 {
    let entries = fs::read_dir(path).into_iter().flatten();
    let sizes = entries.map(|entry| measure_allocated_bytes(&entry.unwrap().path()));
    path.metadata().unwrap().blocks() * 512 + sizes.sum::<u64>()
}

#[test]
fn local_disk_grows_by_less_than_half_a_byte_per_block() {
    /// After this many windows, the reference index has moved to the archive again.
    const PERIOD_WINDOWS: u64 = 128;
    let mut fixture = DiskFixture::create();
    let (mut sizes, mut sampled_blocks) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        for index in 0..PERIOD_WINDOWS as usize {
            sampled_blocks.push(fixture.append_window().swap_remove(8 * index));
        }
        fixture.index_and_prune();
        let size_bytes = measure_allocated_bytes(&fixture.directory.path().join("data"));
        println!(
            "height {}: {size_bytes} bytes",
            fixture.store.get_tip().height
        );
        sizes.push(size_bytes);
    }
    assert!(sizes[1] < sizes[0] + PERIOD_WINDOWS * 1024 / 2, "{sizes:?}");

    let reader = fixture
        .back_up("backup", None)
        .with_archive(fixture.objects.clone());
    assert!(measure_allocated_bytes(&fixture.directory.path().join("backup")) < 2 * sizes[1]);
    for block in sampled_blocks {
        assert_header(&reader, &block.header, &reader.get_tip());
        assert!(reader.get_block(block.header.height).unwrap() == Lookup::Available(block));
    }
}

#[test]
fn incremental_backup_keeps_the_windows_pruned_since_the_previous_one() {
    let mut fixture = DiskFixture::create();
    let blocks = [(); 2].map(|()| fixture.append_window()).concat();
    drop(fixture.back_up("first", None));
    let later_blocks = [(); 3].map(|()| fixture.append_window()).concat();
    fixture.index_and_prune();
    assert!(fixture.store.is_header_pruned(Height(3071)));

    let backup = fixture.back_up("second", Some("first"));
    for block in &blocks[..2047] {
        assert_header(&backup, &block.header, &backup.get_tip());
        assert!(backup.get_block(block.header.height).unwrap() == Lookup::Available(block.clone()));
    }
    assert!(
        backup
            .get_checkpoint_finalization(Height(1024))
            .unwrap()
            .is_available()
    );
    let reader = backup.with_archive(fixture.objects.clone());
    for block in later_blocks {
        assert!(reader.get_block(block.header.height).unwrap() == Lookup::Available(block));
    }
    assert!(backup.list_missing_ranges().is_empty());
}

#[test]
fn batch_search_reads_one_archived_block_per_step_although_fingerprints_collide() {
    const COLLIDING_HEIGHTS: Range<u64> = 10..20;
    // A message that ends with its own CRC-32 has a constant one.
    let build_key = |timestamp_ms, sequence: u8| {
        let mut bytes = *build_batch_id(timestamp_ms, 0).as_bytes();
        bytes[11] = sequence;
        let checksum = crc32fast::hash(&[&[0; 4], &bytes[..12]].concat());
        bytes[12..].copy_from_slice(&checksum.to_le_bytes());
        BatchKey {
            id: BatchId::from_bytes(Bytes::copy_from_slice(&bytes)).unwrap(),
            participant: ParticipantId(0),
        }
    };
    let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
    // The second time makes each batch an outlier of its window.
    for timestamp_ms in [1, TIP].map(|height| BLOCKS[height].header.timestamp_ms) {
        let (mut blocks, mut frontier) = (vec![BLOCKS[0].clone()], Frontier::default());
        for height in 1..=TIP as u64 {
            let key = build_key(timestamp_ms, height as u8);
            let batch = COLLIDING_HEIGHTS
                .contains(&height)
                .then(|| Batch::assemble(key, &content, |_| Bytes::new()).unwrap());
            let parent = &blocks.last().unwrap().header;
            blocks.push(build_child_block(
                parent,
                &mut frontier,
                Vec::from_iter(batch),
            ));
        }
        let fixture = Fixture::open(MemoryFileSystem::new(), Arc::default());
        fixture.store.append_blocks(&blocks[1..], None).unwrap();
        fixture.store.flush().unwrap();
        assert!(fixture.archive_and_prune().unwrap() > Height(1024));

        let (reader, request_count) = (fixture.open_reader(), &fixture.objects.request_count);
        let last_height = COLLIDING_HEIGHTS.end - 1;
        let key = build_key(timestamp_ms, last_height as u8);
        request_count.store(0, Relaxed);
        let mut run_step = reader.start_batch_search(key, Height(1)..=Height(1000));
        let lookup = loop {
            let lookup = run_step();
            // One for the window's metadata, and one for a block.
            assert!(request_count.swap(0, Relaxed) <= 2);
            if let Some(lookup) = lookup {
                break lookup.unwrap();
            }
        };
        let found = lookup.into_option().flatten().unwrap();
        assert_eq!(found.block.header.height, Height(last_height));
    }
}
