//! One missing, damaged or unreadable object costs only the blocks that exist nowhere else.

use super::*;

impl Fixture {
    /// Runs the periodic work of a validator whose peers supply nothing.
    fn run_maintenance(&self) {
        let mut writer = ArchiveWriter::new(&self.store, self.objects.clone());
        for _ in 0..20 {
            self.store.recheck_unavailable_data().unwrap();
            self.prune_payloads().unwrap();
            while writer.step(Height(TIP as u64)).unwrap() {}
        }
    }

    fn assert_blocks_except(&self, lost_height: usize) {
        self.assert_blocks((0..SEALED_END).filter(|&height| height != lost_height));
        let (key, heights) = (
            BLOCKS[lost_height].batches[0].key(),
            Height(0)..=PRUNE_HEIGHT,
        );
        let result = self.open_reader().find_batch(key, heights);
        assert!(!result.is_ok_and(|lookup| lookup.is_available()));
    }
}

#[test]
fn verifies_a_window_again_for_each_of_its_segments() {
    let fixture = Fixture::create_partly_pruned();
    fixture.objects.damage_block(1501);
    assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    fixture.assert_blocks(0..=TIP);
}

#[test]
fn damaged_pruned_block_hides_no_other_block() {
    for damaged_heights in [&[1100][..], &[1100, 1501]] {
        let fixture = Fixture::create_partly_pruned();
        damaged_heights
            .iter()
            .for_each(|&height| fixture.objects.damage_block(height));
        let fixture = Fixture::open(fixture.file_system, fixture.objects);
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
        fixture.assert_blocks_except(1100);
    }
}

#[test]
fn regains_a_lost_block_once_its_object_is_repaired() {
    let fixture = Fixture::create_partly_pruned();
    let intact = fixture.objects.objects.lock().clone();
    [1100, 1501]
        .into_iter()
        .for_each(|height| fixture.objects.damage_block(height));
    fixture.archive_and_prune().unwrap();
    fixture.objects.objects.lock().extend(intact);
    fixture.run_writer().unwrap();
    fixture.assert_blocks(0..=TIP);
    assert!(fixture.store.is_header_pruned(Height(1100)));
}

#[test]
fn keeps_a_segment_with_an_unreadable_block_that_the_archive_lacks() {
    // The first offset is in a record's prefix, and the second in its block.
    for offsets in [&[80, 400][..], &[400]] {
        let fixture = Fixture::create(Arc::default());
        fixture.run_writer().unwrap();
        fixture.objects.damage_block(1);
        let toggle_fault = || {
            for &offset in offsets {
                assert!(
                    fixture
                        .file_system
                        .corrupt_byte("segments/0000000000.segment", offset, 1)
                );
            }
        };
        toggle_fault();
        fixture.run_maintenance();
        toggle_fault();
        assert!(fixture.store.is_only_archived(Height(2999)));
        fixture.run_maintenance();
        assert_eq!(fixture.store.get_prune_height(), PRUNE_HEIGHT);
        fixture.assert_blocks(0..=TIP);
    }
}

#[test]
fn unreadable_objects_stop_neither_later_uploads_nor_later_pruning() {
    let fixture = Fixture::open(MemoryFileSystem::new(), Arc::default());
    for blocks in [&BLOCKS[1..1100], &BLOCKS[1100..]] {
        fixture.run_writer().unwrap();
        fixture.store.append_blocks(blocks, None).unwrap();
        fixture.store.flush().unwrap();
    }
    *fixture.objects.unreadable_prefix.lock() = Some("000000000000/");
    fixture.prune_payloads().unwrap();
    let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
    let results = (0..40).map(|_| writer.step(Height(TIP as u64)));
    assert!(results.filter(Result::is_err).count() > 0);
    assert_eq!(fixture.prune_payloads().unwrap(), Height(1));
    assert!(fixture.store.is_only_archived(Height(2999)));
    fixture.assert_blocks(1..=TIP);
}

#[test]
fn new_disk_regains_all_intact_blocks_from_the_archive_and_prunes_later_ones() {
    let fixture = Fixture::create_from_snapshot(Fixture::create_pruned().objects);
    fixture.objects.damage_block(500);
    fixture
        .objects
        .edit_objects("2047.metadata", |contents| flip_bit(contents, 400));
    fixture.store.backfill_blocks(&BLOCKS[2700..]).unwrap();
    fixture.run_maintenance();
    assert_eq!(
        fixture.store.list_missing_ranges().heights,
        [Height(500)..=Height(500)]
    );
    assert_eq!(fixture.store.get_prune_height(), PRUNE_HEIGHT);
    fixture.assert_blocks_except(500);
}

#[test]
fn prunes_backfilled_blocks_before_the_gap_is_closed() {
    let fixture = Fixture::create_from_snapshot(Arc::default());
    fixture.store.backfill_blocks(&BLOCKS[TIP..]).unwrap();
    fixture.store.backfill_blocks(&BLOCKS[1..2048]).unwrap();
    fixture.archive_and_prune().unwrap();
    assert!(fixture.store.is_only_archived(Height(1800)));
    fixture.store.backfill_blocks(&BLOCKS[2048..]).unwrap();
    fixture.assert_blocks((0..=TIP).step_by(7));
}

#[test]
fn failed_read_makes_the_writer_rebuild_the_metadata_of_a_pruned_window() {
    let fixture = Fixture::create_pruned();
    fixture
        .objects
        .edit_objects("1023.metadata", |contents| flip_bit(contents, 400));
    assert!(fixture.open_reader().get_block(Height(1)).is_err());
    fixture.run_maintenance();
    fixture.assert_blocks(0..1024);
}

#[test]
fn counts_the_archived_blocks_that_no_repair_regains() {
    let fixture = Fixture::create_pruned();
    fixture.run_maintenance();
    assert_eq!(fixture.store.count_lost_blocks(), 0);
    fixture.objects.remove_objects("000000001024/");
    assert!(fixture.open_reader().get_block(Height(1501)).is_err());
    fixture.run_maintenance();
    assert_eq!(fixture.store.count_lost_blocks(), 1024);
}

#[test]
fn regains_a_pruned_window_whose_slot_was_unreadable() {
    for is_temporary in [false, true] {
        let fixture = Fixture::create_pruned();
        let toggle_fault = || {
            fixture
                .file_system
                .corrupt_byte("blocks/archived-windows", 60, 1)
        };
        toggle_fault();
        assert_eq!(
            fixture.open_reader().get_block(Height(1)).unwrap(),
            Lookup::Corrupt
        );
        if is_temporary {
            toggle_fault();
            fixture.store.recheck_unavailable_data().unwrap();
        } else {
            fixture.run_maintenance();
        }
        fixture.assert_blocks(0..1024);
    }
}

#[test]
fn rebuilds_an_index_whose_object_was_deleted() {
    let fixture = Fixture::create_pruned();
    let (reader, window) = (fixture.open_reader(), IndexWindow::from_height(Height(0)));
    assert!(reader.build_account_index(window, 10, || true).unwrap());
    fixture.run_writer().unwrap();
    fixture
        .objects
        .objects
        .lock()
        .retain(|name, _| !name.ends_with(".index"));
    assert!(reader.find_account_activity(window, AccountId(1)).is_err());
    fixture.run_writer().unwrap();
    assert!(reader.list_unindexed_windows().unwrap().contains(&window));
}

#[test]
fn prunes_the_headers_after_the_last_payload() {
    let fixture = Fixture::open(MemoryFileSystem::new(), Arc::default());
    fixture.store.append_blocks(&BLOCKS[1..100], None).unwrap();
    identity::append_empty_blocks(&fixture.store, 1, TIP as u64);
    let expected = fixture
        .store
        .get_header(Height(3000))
        .unwrap()
        .into_option()
        .unwrap();
    fixture.archive_and_prune().unwrap();
    assert_eq!(
        fixture.store.skip_pruned_headers(Height(1)),
        Height(SEALED_END as u64)
    );
    assert_header(&fixture.open_reader(), &expected, &fixture.store.get_tip());
}

#[test]
fn copies_retained_blocks_that_no_peer_supplies_unless_the_disk_is_nearly_full() {
    let fixture = Fixture::create_from_snapshot(Fixture::create_pruned().objects);
    let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
    fixture
        .store
        .backfill_blocks(&BLOCKS[SEALED_END..])
        .unwrap();
    for is_low in [true, false] {
        writer.set_low_disk_space(is_low);
        for _ in 0..10 {
            fixture.store.recheck_unavailable_data().unwrap();
            while writer.step(Height(0)).unwrap() {}
        }
        let missing = fixture.store.list_missing_ranges();
        assert!(missing.headers.is_empty() && missing.payloads.is_empty() != is_low);
    }
    assert!(fixture.store.get_block(Height(1)).unwrap().is_available());
}

#[test]
fn blocks_from_a_peer_replace_the_lost_objects_of_pruned_windows() {
    let fixture = Fixture::create_pruned();
    let expected = fixture.objects.objects.lock().clone();
    fixture.objects.damage_block(500);
    fixture.objects.remove_objects("000000001024/");
    assert!(fixture.open_reader().get_block(Height(500)).is_err());
    fixture.run_maintenance();
    assert_eq!(
        fixture.store.list_pruned_ranges(),
        [Height(500)..=Height(500), Height(1024)..=Height(2047)]
    );
    let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
    for blocks in BLOCKS[1024..2048].chunks(256).chain([&BLOCKS[500..=500]]) {
        fixture.store.backfill_blocks(blocks).unwrap();
        while writer.step(Height(TIP as u64)).unwrap() {}
    }
    fixture.run_maintenance();
    assert_eq!(fixture.store.skip_pruned_headers(Height(1)), Height(2048));
    fixture.assert_blocks(0..=TIP);
    assert!(*fixture.objects.objects.lock() == expected);
}

#[test]
fn new_disk_reads_each_archived_block_once() {
    let fixture = Fixture::create_from_snapshot(Fixture::create_pruned().objects);
    let headers: Vec<_> = BLOCKS.iter().map(|block| block.header.clone()).collect();
    fixture
        .store
        .backfill_headers_of_missing_payloads(&headers)
        .unwrap();
    let objects = &fixture.objects;
    objects.read_bytes.store(0, Relaxed);
    fixture.run_writer().unwrap();
    assert_eq!(
        fixture.store.get_archive_height(),
        Height(SEALED_END as u64)
    );
    // Pruning the headers reads the metadata again.
    let max_bytes: usize = (objects.objects.lock().iter())
        .map(|(name, contents)| contents.len() * if name.ends_with(".blocks") { 1 } else { 2 })
        .sum();
    assert!(objects.read_bytes.load(Relaxed) <= max_bytes as u64);
}

#[test]
fn repairs_archived_empty_blocks_before_pruning_their_headers() {
    let fixture = Fixture::open(MemoryFileSystem::new(), Arc::default());
    identity::append_empty_blocks(&fixture.store, 1, TIP as u64);
    fixture.run_writer().unwrap();
    let expected = fixture.objects.objects.lock().clone();
    fixture.objects.edit_objects(".blocks", |contents| {
        flip_bit(contents, contents.len() - 500)
    });
    fixture.archive_and_prune().unwrap();
    assert!(fixture.store.is_header_pruned(Height(1)));
    assert!(*fixture.objects.objects.lock() == expected);
}

#[test]
fn block_without_a_catalog_reads_as_pruned_only_if_the_archive_lacks_it() {
    for is_archived in [true, false] {
        let fixture = Fixture::create_partly_pruned();
        for (path, _) in list_files_in(&fixture.file_system, "archived-blocks/") {
            fixture.file_system.remove_file(&path).unwrap();
        }
        if !is_archived {
            fixture.objects.remove_objects("000000000000/");
        }
        let fixture = Fixture::open(fixture.file_system, fixture.objects);
        let read_block = || fixture.open_reader().get_block(Height(1)).unwrap();
        assert!(read_block() == Lookup::Missing);
        fixture.run_writer().unwrap();
        let expected = match is_archived {
            true => Lookup::Available(BLOCKS[1].clone()),
            false => Lookup::Pruned,
        };
        assert!(read_block() == expected);
    }
}

#[test]
fn partial_range_without_its_blocks_is_a_fault_until_its_metadata_is_deleted() {
    let fixture = Fixture::create_partly_pruned();
    let intact = fixture.objects.objects.lock().clone();
    fixture.objects.damage_block(1100);
    fixture.objects.damage_block(1501);
    fixture.archive_and_prune().unwrap();
    fixture.objects.objects.lock().extend(intact);
    fixture.run_writer().unwrap();
    let find_fault = || {
        let index = IndexWindow::from_height(Height(1024));
        let mut window =
            ArchiveWindow::open(fixture.objects.clone(), &RestartHistory::default(), index)
                .unwrap();
        window.get_block(Height(1024)).unwrap().err()
    };
    assert!(find_fault().is_none());

    // A validator or a backup whose catalog names this range cannot read its blocks.
    let stem = "000000001024/000000001024-000000001099";
    fixture.objects.remove_objects(&format!("{stem}.blocks"));
    let fault = find_fault().unwrap();
    assert!(fault.is_missing && fault.description.starts_with(stem));
    fixture.objects.remove_objects(&format!("{stem}.metadata"));
    assert!(find_fault().is_none());
    fixture.assert_blocks(1024..2048);
}

#[test]
fn lost_block_count_returns_to_zero_after_an_outage_of_reads() {
    let fixture = Fixture::create_pruned();
    let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
    let mut run_flush_intervals = || {
        for _ in 0..20 {
            fixture.store.recheck_unavailable_data().unwrap();
            assert!((0..20).any(|_| matches!(writer.step(Height(TIP as u64)), Ok(false))));
        }
    };
    run_flush_intervals();
    *fixture.objects.unreadable_prefix.lock() = Some("000000000000/");
    assert!(fixture.open_reader().get_block(Height(1)).is_err());
    run_flush_intervals();
    assert_eq!(fixture.store.count_lost_blocks(), 1024);
    *fixture.objects.unreadable_prefix.lock() = None;
    run_flush_intervals();
    assert_eq!(fixture.store.count_lost_blocks(), 0);
}

#[test]
fn object_that_cannot_be_read_back_is_not_written_again() {
    let fixture = Fixture::create(Arc::default());
    fixture.run_writer().unwrap();
    *fixture.objects.unreadable_prefix.lock() = Some("0");
    fixture.prune_payloads().unwrap();
    let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
    let mut count_writes = || {
        let results = (0..20).map(|_| writer.step(Height(TIP as u64)));
        assert!(results.filter(Result::is_err).count() > 0);
        fixture.objects.write_count.swap(0, Relaxed)
    };
    count_writes();
    assert_eq!(count_writes(), 0);
    *fixture.objects.unreadable_prefix.lock() = None;
    assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
}
