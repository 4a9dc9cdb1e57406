//! An archive that the chains before and after a restart with data loss share.

use saltmarsh_types::testing::{build_restart_record, certify_restart};

use super::identity::append_empty_blocks;
use super::*;

type Objects = BTreeMap<String, Bytes>;

fn open_empty(objects: &Arc<TestObjects>) -> Fixture {
    Fixture::open(MemoryFileSystem::new(), objects.clone())
}

/// Returns a store whose archive has certificates at heights 100, 700 and 1500.
fn create_first_chain() -> Fixture {
    let fixture = open_empty(&Arc::default());
    for height in [100, 700, 1500, 2100] {
        append_empty_blocks(&fixture.store, height, height);
    }
    fixture.run_writer().unwrap();
    fixture
}

impl Fixture {
    fn apply_history(self, history: &RestartHistory) -> Self {
        let file_system = share_file_system(&self.file_system);
        let restarts = RestartConfig::new(history.clone(), CHAIN.genesis.validator_set());
        let select_policy = || Ok(WalPolicy::SetAside);
        apply_restart_history(
            file_system,
            &CHAIN.genesis,
            CONFIG,
            &restarts,
            select_policy,
        )
        .unwrap();
        Self::open(self.file_system, self.objects)
    }

    /// Appends a restart block in `view`, and returns `previous` with its record.
    fn append_restart(
        &self,
        previous: &RestartHistory,
        view: u64,
        is_retroactive: bool,
    ) -> RestartHistory {
        append_empty_blocks(&self.store, view, self.store.get_tip().height.next().0);
        let record = RestartRecord {
            is_retroactive,
            ..build_restart_record(previous, &self.store.get_tip())
        };
        certify_restart(previous, record, CHAIN.genesis.validator_set())
    }

    fn restart(self, view: u64) -> Self {
        let history = self.append_restart(&self.store.restart_history(), view, false);
        self.apply_history(&history)
    }

    /// Returns a store that has restarted at height 101 from a backup of [`create_first_chain`].
    fn restart_from_backup(objects: &Arc<TestObjects>, view: u64) -> Self {
        let fixture = open_empty(objects);
        append_empty_blocks(&fixture.store, 100, 100);
        fixture.restart(view)
    }

    fn copy_objects(&self) -> Objects {
        self.objects.objects.lock().clone()
    }

    #[track_caller]
    fn assert_objects_unchanged(&self, expected: &Objects) {
        let objects = self.copy_objects();
        for (name, contents) in expected {
            assert!(objects.get(name) == Some(contents), "{name}");
        }
    }

    /// Returns what a reader without a data directory finds, after comparing it with the store.
    #[track_caller]
    fn list_certified_heights(&self) -> Vec<u64> {
        let history = read_archived_history(&*self.objects).unwrap();
        assert_eq!(history, *self.store.restart_history());
        let (reader, mut heights) = (self.open_reader(), Vec::new());
        for index in list_archived_windows(&*self.objects, &history).unwrap() {
            let mut window = ArchiveWindow::open(self.objects.clone(), &history, index).unwrap();
            for height in window.list_finalization_heights() {
                let header = reader.get_header(height).unwrap().into_option().unwrap();
                assert_eq!(window.get_block(height).unwrap().unwrap().header, header);
                heights.push(height.0);
            }
        }
        heights
    }
}

#[test]
fn restart_hides_the_reversed_chain_and_overwrites_none_of_its_objects() {
    let reversed = create_first_chain();
    let reversed_objects = reversed.copy_objects();
    let current = Fixture::restart_from_backup(&reversed.objects, 3000);
    current.run_writer().unwrap();
    assert_eq!(current.list_certified_heights(), []);
    // An audit by release 0.4.0 reads the first incarnation, and fails on a malformed certificate.
    let (objects, first) = (current.objects.clone(), RestartHistory::default());
    let index = list_archived_windows(&*objects, &first)
        .unwrap()
        .pop()
        .unwrap();
    let window = ArchiveWindow::open(objects, &first, index).unwrap();
    assert!(window.get_finalization(index.heights().start).unwrap() == Lookup::Corrupt);
    for height in [500, 1100] {
        append_empty_blocks(&current.store, 3000 + height, height);
    }
    current.run_writer().unwrap();
    assert_eq!(current.list_certified_heights(), [100, 500]);
    current.assert_objects_unchanged(&reversed_objects);
}

#[test]
fn validator_with_a_reversed_chain_writes_and_prunes_nothing() {
    let reversed = create_first_chain();
    let mut writer = ArchiveWriter::new(&reversed.store, reversed.objects.clone());
    while writer.step(Height(0)).unwrap() {}
    let current = Fixture::restart_from_backup(&reversed.objects, 3000);
    current.run_writer().unwrap();
    let expected = current.copy_objects();
    append_empty_blocks(&reversed.store, 3100, 3100);
    for result in [writer.step(Height(0)).map(drop), reversed.run_writer()] {
        assert!(result.unwrap_err().to_string().contains("names a restart"));
    }
    assert!(reversed.archive_and_prune().is_err());
    assert!(!reversed.store.is_header_pruned(Height(1)));
    assert!(current.copy_objects() == expected);
}

#[test]
fn second_restart_needs_no_higher_view_or_height_than_the_first() {
    let first = create_first_chain().restart(9000);
    append_empty_blocks(&first.store, 9001, 3100);
    first.run_writer().unwrap();
    assert_eq!(first.list_certified_heights(), [100, 700, 1500, 2100]);
    let earlier_objects = first.copy_objects();

    let second = open_empty(&first.objects);
    append_empty_blocks(&second.store, 100, 100);
    let second = second.apply_history(&first.store.restart_history());
    let second = second.restart(5000);
    append_empty_blocks(&second.store, 5001, 1100);
    second.run_writer().unwrap();
    assert_eq!(second.list_certified_heights(), [100]);
    second.assert_objects_unchanged(&earlier_objects);
    assert!(first.run_writer().is_err());
}

#[test]
fn unreadable_objects_of_the_reversed_chain_delay_nothing() {
    let objects = Fixture::create_pruned().objects;
    let reversed_objects = objects.objects.lock().clone();
    *objects.unreadable_prefix.lock() = Some("0");
    let current = open_empty(&objects).restart(50_000_000);
    append_empty_blocks(&current.store, 50_000_001, TIP as u64);
    current.archive_and_prune().unwrap();
    let end_height = Height(SEALED_END as u64);
    assert_eq!(current.store.skip_pruned_headers(Height(1)), end_height);
    current.assert_objects_unchanged(&reversed_objects);
}

#[test]
fn reversed_certificate_of_a_window_pruned_during_an_outage_is_not_listed() {
    let objects = create_first_chain().objects;
    *objects.unreadable_prefix.lock() = Some("000000001024/000000001500-");
    let current = Fixture::restart_from_backup(&objects, 5000);
    append_empty_blocks(&current.store, 5001, 2200);
    current.archive_and_prune().unwrap();
    assert!(current.store.is_header_pruned(Height(1500)));
    current.store.flush().unwrap();
    *objects.unreadable_prefix.lock() = None;
    let current = Fixture::open(current.file_system.deep_copy(), objects);
    current.run_writer().unwrap();
    assert_eq!(current.list_certified_heights(), [100]);
}

#[test]
fn survivor_regains_the_pruned_blocks_below_the_restart_from_the_reversed_window() {
    const RESTART_HEIGHT: usize = 1400;
    let survivor = Fixture::create_partly_pruned();
    let source = open_empty(&Arc::default());
    let kept_blocks = &BLOCKS[1..RESTART_HEIGHT];
    source.store.append_blocks(kept_blocks, None).unwrap();
    let history = source.append_restart(&RestartHistory::default(), 5000, false);
    let survivor = survivor.apply_history(&history);
    assert_eq!(survivor.store.get_tip(), BLOCKS[RESTART_HEIGHT - 1].header);
    assert_eq!(
        list_files_in(&survivor.file_system, "archived-blocks/000000001"),
        []
    );
    assert_eq!(
        survivor
            .append_restart(&RestartHistory::default(), 5000, false)
            .records(),
        history.records()
    );
    append_empty_blocks(&survivor.store, 5001, TIP as u64);
    survivor.archive_and_prune().unwrap();
    let reader = survivor.open_reader();
    for block in kept_blocks {
        let lookup = reader.get_block(block.header.height).unwrap();
        assert!(lookup == Lookup::Available(block.clone()));
    }
    for height in RESTART_HEIGHT..SEALED_END {
        let block = reader.get_block(Height(height as u64)).unwrap();
        assert!(block.into_option().unwrap().batches.is_empty());
    }
}

#[test]
fn indexes_of_the_reversed_chain_are_not_used() {
    let survivor = Fixture::create(Arc::default());
    let windows = [0, 1024].map(|height| IndexWindow::from_height(Height(height)));
    survivor.store.update_reference_index(|| true).unwrap();
    for window in windows {
        assert!(
            survivor
                .store
                .build_account_index(window, 10, || true)
                .unwrap()
        );
    }
    let source = open_empty(&Arc::default());
    source.store.append_blocks(&BLOCKS[1..1400], None).unwrap();
    let history = source.append_restart(&RestartHistory::default(), 5000, false);
    let local = Fixture::open(survivor.file_system.deep_copy(), survivor.objects.clone());
    // This moves the account indexes to the archive.
    survivor.archive_and_prune().unwrap();
    // A pruned store falls to genesis, which leaves no index usable.
    for (fixture, is_local) in [(local, true), (survivor, false)] {
        let reader = fixture.apply_history(&history).open_reader();
        let activity = reader.find_account_activity(windows[1], AccountId(1));
        assert!(matches!(activity, Ok(None)));
        let reference = BLOCKS[1].batches[0].transfers()[0].reference.unwrap();
        let find = |height| {
            reader
                .find_reference_candidates(reference, Height(height))
                .unwrap()
        };
        assert_eq!(
            [1, 1399, 2500].map(|height| find(height).is_some()),
            [is_local, false, false]
        );
    }
}

#[test]
fn pruned_windows_of_the_reversed_chain_do_not_return() {
    let survivor = Fixture::create_pruned();
    let source = open_empty(&survivor.objects);
    source.store.append_blocks(&BLOCKS[1..1400], None).unwrap();
    let source = source.restart(5000);
    append_empty_blocks(&source.store, 5001, TIP as u64);
    let survivor = survivor.apply_history(&source.store.restart_history());
    // No header below the restart block is local.
    assert_eq!(survivor.store.get_tip().height, Height(0));

    let frontier = source.store.get_history_frontier(TIP as u64).unwrap();
    let (tip, validators) = (source.store.get_tip(), CHAIN.genesis.validator_set());
    let frontier = frontier.into_option().unwrap();
    (survivor
        .store
        .install_base(&tip, frontier, validators.clone()))
    .unwrap();
    let reader = Fixture::open(survivor.file_system, survivor.objects).open_reader();
    assert!(reader.get_block(Height(500)).unwrap() == Lookup::Available(BLOCKS[500].clone()));
    for height in [1400, 2500].map(Height) {
        assert!(reader.get_block(height).unwrap() == Lookup::Missing);
    }
}

#[test]
fn chain_of_a_restart_without_a_record_overwrites_nothing_until_that_record_is_signed() {
    let reversed = create_first_chain();
    let reversed_objects = reversed.copy_objects();
    let current = open_empty(&reversed.objects);
    append_empty_blocks(&current.store, 100, 100);
    let history = current.append_restart(&RestartHistory::default(), 5000, true);
    append_empty_blocks(&current.store, 5001, 1100);
    let error = current.run_writer().unwrap_err().to_string();
    assert!(error.contains("sign the record"), "{error}");
    assert!(current.copy_objects() == reversed_objects);

    let current = current.apply_history(&history);
    let header = current.store.get_header(Height(1000)).unwrap();
    current.archive_and_prune().unwrap();
    assert!(current.store.is_header_pruned(Height(1000)));
    assert_eq!(
        current.open_reader().get_header(Height(1000)).unwrap(),
        header
    );
    current.assert_objects_unchanged(&reversed_objects);
}

#[test]
fn retroactive_record_keeps_the_pruned_windows_of_its_chain() {
    let fixture = open_empty(&Arc::default());
    append_empty_blocks(&fixture.store, 100, 100);
    let empty = RestartHistory::default();
    let mut record = fixture.append_restart(&empty, 5000, true).records()[0];
    append_empty_blocks(&fixture.store, 5001, 1500);
    fixture.archive_and_prune().unwrap();
    assert!(fixture.store.is_header_pruned(Height(101)));
    let root = fixture.store.get_window_root(record.height).unwrap();
    record.window_root = root.into_option();
    let history = certify_restart(&empty, record, CHAIN.genesis.validator_set());
    assert_eq!(
        RestartHistory::from_bytes(history.to_bytes()).unwrap(),
        history
    );
    let fixture = fixture.apply_history(&history);
    assert_eq!(fixture.store.get_tip().height, Height(1500));
    append_empty_blocks(&fixture.store, 5002, 2100);
    fixture.archive_and_prune().unwrap();
    assert_eq!(fixture.list_certified_heights(), [100, 1500]);

    // Release 0.3.0 could restart in a view that the reversed chain had passed.
    for last_view in [2200, 9000] {
        let survivor = create_first_chain();
        append_empty_blocks(&survivor.store, last_view, 2101);
        survivor.archive_and_prune().unwrap();
        assert!(survivor.store.is_header_pruned(Height(101)));
        assert!(survivor.apply_history(&history).store.get_tip().height < Height(101));
    }
}

#[test]
fn damaged_history_in_the_archive_is_an_error_until_a_validator_starts() {
    let current = Fixture::restart_from_backup(&Arc::default(), 3000);
    current.run_writer().unwrap();
    let incarnation = current.store.restart_history().get_incarnation();
    let objects = &current.objects;
    objects.edit_objects(&incarnation.to_string(), |contents| flip_bit(contents, 40));
    assert!(read_archived_history(&**objects).is_err());
    current.run_writer().unwrap();
    assert_eq!(current.list_certified_heights(), []);
}
