//! Locations that are not, or no longer exactly, the archive that the catalogs describe.

use saltmarsh_types::testing::certify_header;

use super::*;

#[test]
fn neither_writes_to_an_empty_mount_point_nor_prunes() {
    // Release 0.3.0 and backups have no identity file.
    for (should_restart, has_identity) in [(false, true), (true, true), (true, false)] {
        let mut fixture = Fixture::create_partly_pruned();
        let mut writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
        while writer.step(Height(0)).unwrap() {}
        let mounted = std::mem::take(&mut *fixture.objects.objects.lock());
        if !has_identity {
            fixture.file_system.remove_file("archive-identity").unwrap();
        }
        if should_restart {
            fixture = Fixture::open(fixture.file_system, fixture.objects);
            writer = ArchiveWriter::new(&fixture.store, fixture.objects.clone());
        }
        for _ in 0..4 {
            assert_eq!(fixture.prune_payloads().unwrap(), Height(1500));
            assert!(writer.step(Height(TIP as u64)).is_err());
        }
        assert!(fixture.objects.objects.lock().is_empty());

        *fixture.objects.objects.lock() = mounted;
        if !has_identity {
            fixture.objects.remove_objects("identity/");
        }
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
        fixture.assert_blocks((0..=TIP).step_by(7));
    }
}

#[test]
fn empty_data_directory_does_not_prune_against_an_empty_mount_point() {
    let objects = Arc::<TestObjects>::default();
    let previous = Fixture::open(MemoryFileSystem::new(), objects.clone());
    previous
        .store
        .append_blocks(&BLOCKS[1..1500], None)
        .unwrap();
    previous.store.flush().unwrap();
    previous.run_writer().unwrap();
    let mounted = std::mem::take(&mut *objects.objects.lock());
    assert!(mounted.keys().any(|name| name.starts_with("identity/")));

    let fixture = Fixture::create(objects);
    // A validator does so at each start with a lost WAL.
    fixture.store.require_existing_archive().unwrap();
    let fixture = Fixture::open(fixture.file_system, fixture.objects);
    let is_block_available = || {
        let lookup = fixture.open_reader().get_block(Height(2000));
        lookup.is_ok_and(|lookup| lookup == Lookup::Available(BLOCKS[2000].clone()))
    };
    assert!(fixture.archive_and_prune().is_err());
    assert!(fixture.objects.objects.lock().is_empty());
    assert!(is_block_available());
    *fixture.objects.objects.lock() = mounted;
    assert!(
        is_block_available(),
        "a pruned block is not in the mounted archive"
    );
    assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
    assert!(is_block_available());
}

#[test]
fn replaced_disk_without_a_prune_policy_archives_provisionally_at_an_empty_location() {
    let mounted = Fixture::create(Arc::default());
    mounted.run_writer().unwrap();
    for is_mounted_later in [false, true] {
        let mut fixture = Fixture::create(Arc::default());
        fixture.store.require_existing_archive().unwrap();
        let config = BlockStoreConfig {
            has_prune_policy: false,
            ..CONFIG
        };
        let file_system = share_file_system(&fixture.file_system);
        fixture.store = BlockStore::open(file_system, &CHAIN.genesis, config).unwrap();
        fixture.run_writer().unwrap();
        assert_eq!(
            list_archived_windows(&*fixture.objects).unwrap(),
            list_archived_windows(&*mounted.objects).unwrap()
        );

        let restored = Fixture::create(fixture.objects.clone());
        assert!(restored.archive_and_prune().is_err());
        let fixture = Fixture::open(fixture.file_system, fixture.objects);
        assert!(fixture.archive_and_prune().is_err());
        assert_eq!(fixture.prune_payloads().unwrap(), Height(0));
        if is_mounted_later {
            *fixture.objects.objects.lock() = mounted.objects.objects.lock().clone();
        } else {
            let objects = &fixture.objects;
            (objects.write_object("identity/accepted", Default::default())).unwrap();
        }
        assert_eq!(fixture.archive_and_prune().unwrap(), PRUNE_HEIGHT);
        fixture.assert_blocks((0..=TIP).step_by(7));
    }
}

#[test]
fn uploads_the_objects_that_a_new_location_lacks() {
    let original = Fixture::create(Arc::default());
    original.run_writer().unwrap();
    original.objects.remove_objects("identity/");
    let expected = original.objects.objects.lock().clone();
    for prefix in ["", "000000002048/", "000000001024/000000001024-"] {
        let objects = Arc::new(TestObjects {
            objects: expected.clone().into(),
            location: "new",
            ..TestObjects::default()
        });
        objects.remove_objects(prefix);
        let fixture = Fixture::open(original.file_system.deep_copy(), objects);
        fixture.run_writer().unwrap();
        fixture.objects.remove_objects("identity/");
        assert!(*fixture.objects.objects.lock() == expected, "{prefix}");
    }
}

/// Appends empty blocks in `view` up to `tip_height`, which gets a finalization.
pub(super) fn append_empty_blocks(store: &BlockStore, view: u64, tip_height: u64) {
    let mut parent = store.get_tip();
    let lookup = store.get_history_frontier(parent.height.0).unwrap();
    let (mut frontier, mut blocks) = (lookup.into_option().unwrap(), Vec::new());
    while parent.height.0 < tip_height {
        let mut block = Arc::unwrap_or_clone(build_child_block(&parent, &mut frontier, Vec::new()));
        block.header.view = View(view);
        block.header.timestamp_ms = parent
            .timestamp_ms
            .max(CHAIN.genesis.fields().timestamp_ms + view);
        block.header.checkpoint_height = block.header.height;
        block.digest = block.header.compute_digest();
        parent = block.header.clone();
        blocks.push(Arc::new(block));
    }
    let finalization = certify_header(CHAIN.genesis.validator_set(), &parent);
    store
        .append_blocks(&blocks, Some(Arc::new(finalization)))
        .unwrap();
    store.flush().unwrap();
}

#[test]
fn replaces_a_reversed_chain_and_keeps_copies_of_its_objects() {
    let objects = Arc::<TestObjects>::default();
    let [reversed, restarted] =
        [(); 2].map(|()| Fixture::open(MemoryFileSystem::new(), objects.clone()));
    let list_certified_heights = || -> Vec<Height> {
        let windows = list_archived_windows(&*objects).unwrap().into_iter();
        let windows = windows.map(|window| ArchiveWindow::open(objects.clone(), window).unwrap());
        windows
            .flat_map(|window| window.list_finalization_heights())
            .collect()
    };
    for height in [100, 500, 700, 1500, 2100] {
        append_empty_blocks(&reversed.store, height, height);
    }
    reversed.run_writer().unwrap();
    let reversed_objects = objects.objects.lock().clone();

    append_empty_blocks(&restarted.store, 100, 100);
    append_empty_blocks(&restarted.store, 3000, 200);
    restarted.run_writer().unwrap();
    assert_eq!(list_certified_heights(), [Height(100)]);

    append_empty_blocks(&restarted.store, 3001, 500);
    append_empty_blocks(&restarted.store, 3002, 1100);
    restarted.run_writer().unwrap();
    assert_eq!(list_certified_heights(), [100, 200, 500].map(Height));
    let mut window =
        ArchiveWindow::open(objects.clone(), IndexWindow::from_height(Height(0))).unwrap();
    assert_eq!(
        window.get_header(Height(1023)).unwrap(),
        restarted.store.get_header(Height(1023)).unwrap()
    );
    for (name, contents) in reversed_objects {
        assert!(
            objects
                .objects
                .lock()
                .values()
                .any(|other| *other == contents),
            "{name}"
        );
    }
}

#[test]
fn validator_with_a_reversed_chain_changes_no_object_of_the_current_one() {
    // The current chain's first window has a certificate only in the first case.
    for certified_heights in [&[500, 1100][..], &[1100]] {
        let objects = Arc::<TestObjects>::default();
        let [reversed, current] =
            [(); 2].map(|()| Fixture::open(MemoryFileSystem::new(), objects.clone()));
        for height in [700, 1500] {
            append_empty_blocks(&reversed.store, height, height);
        }
        for &height in certified_heights {
            append_empty_blocks(&current.store, 3000 + height, height);
        }
        current.run_writer().unwrap();
        let expected = objects.objects.lock().clone();
        let result = reversed.run_writer();
        assert!(*objects.objects.lock() == expected);
        assert!(result.unwrap_err().to_string().contains("later chain"));
    }
}

/// Appends an empty block like that of a restart in `view`.
fn append_restart_block(store: &BlockStore, view: u64) {
    let parent = store.get_tip();
    let lookup = store.get_history_frontier(parent.height.0).unwrap();
    let block = build_child_block(&parent, &mut lookup.into_option().unwrap(), Vec::new());
    let mut block = Arc::unwrap_or_clone(block);
    (block.header.view, block.header.timestamp_ms) = (View(view), parent.timestamp_ms);
    block.header.leader_state = Bytes::new();
    block.digest = block.header.compute_digest();
    store.append_blocks(&[Arc::new(block)], None).unwrap();
    store.flush().unwrap();
}

#[test]
fn reversed_chain_leaves_the_archive_and_its_validator_writes_nothing_more() {
    // A validator with a replaced disk starts its writer before it has the restart block.
    for is_disk_replaced in [false, true] {
        let objects = Arc::<TestObjects>::default();
        let [reversed, current] =
            [(); 2].map(|()| Fixture::open(MemoryFileSystem::new(), objects.clone()));
        for height in [100, 1500, 2100] {
            append_empty_blocks(&reversed.store, height, height);
        }
        reversed.run_writer().unwrap();
        append_empty_blocks(&reversed.store, 3100, 3100);

        let mut writer = ArchiveWriter::new(&current.store, objects.clone());
        if is_disk_replaced {
            writer.step(Height(0)).unwrap();
        }
        append_empty_blocks(&current.store, 100, 100);
        // Its timestamp is earlier than those of the reversed blocks.
        append_restart_block(&current.store, 5000);
        writer.retry_skipped_heights();
        while writer.step(Height(0)).unwrap() {}
        let window = IndexWindow::from_height(Height(1500));
        let window = ArchiveWindow::open(objects.clone(), window).unwrap();
        assert_eq!(window.list_finalization_heights(), []);

        let expected = objects.objects.lock().clone();
        let result = reversed.run_writer();
        assert!(*objects.objects.lock() == expected);
        assert!(result.unwrap_err().to_string().contains("later chain"));
    }
}

#[test]
fn chain_of_an_earlier_restart_writes_nothing_even_below_the_later_restart_block() {
    let objects = Arc::<TestObjects>::default();
    let [reversed, current] =
        [(); 2].map(|()| Fixture::open(MemoryFileSystem::new(), objects.clone()));
    for store in [&reversed.store, &current.store] {
        append_empty_blocks(store, 100, 100);
    }
    append_restart_block(&reversed.store, 5000);
    append_empty_blocks(&reversed.store, 5001, 1100);
    // The second restart is from a newer backup of the original chain.
    append_empty_blocks(&current.store, 150, 1500);
    append_restart_block(&current.store, 6000);
    current.run_writer().unwrap();
    let expected = objects.objects.lock().clone();
    let result = reversed.run_writer();
    assert!(*objects.objects.lock() == expected);
    assert!(result.unwrap_err().to_string().contains("view 6000"));
}

#[test]
fn second_restart_regains_the_archived_blocks_that_the_first_has_replaced() {
    let original = Fixture::create_pruned();
    let run_maintenance = || {
        assert!(original.open_reader().get_block(Height(1)).is_err());
        let mut writer = ArchiveWriter::new(&original.store, original.objects.clone());
        for _ in 0..20 {
            original.store.recheck_unavailable_data()?;
            while writer.step(Height(TIP as u64))? {}
        }
        Ok::<_, StorageError>(())
    };
    let first = Fixture::open(MemoryFileSystem::new(), original.objects.clone());
    append_restart_block(&first.store, 50_000_000);
    append_empty_blocks(&first.store, 50_000_001, 1100);
    first.run_writer().unwrap();
    // Until the second restart, the original chain is the reversed one.
    let expected = original.objects.objects.lock().clone();
    assert!(run_maintenance().is_err());
    assert!(*original.objects.objects.lock() == expected);

    append_restart_block(&original.store, 60_000_000);
    run_maintenance().unwrap();
    original.assert_blocks(0..1024);
    assert_eq!(original.store.count_lost_blocks(), 0);
}

#[test]
fn restart_above_the_named_view_makes_a_refused_archive_usable() {
    let objects = Arc::<TestObjects>::default();
    let [first, second] = [9000, 5000].map(|view| {
        let fixture = Fixture::open(MemoryFileSystem::new(), objects.clone());
        append_empty_blocks(&fixture.store, 100, 100);
        append_restart_block(&fixture.store, view);
        fixture
    });
    first.run_writer().unwrap();
    append_empty_blocks(&first.store, 9001, 1100);
    first.run_writer().unwrap();
    append_empty_blocks(&second.store, 5001, 1100);
    let error = second.run_writer().unwrap_err().to_string();
    assert!(error.contains("view 9000"), "{error}");
    append_restart_block(&second.store, 20_000);
    second.run_writer().unwrap();
    let mut window = ArchiveWindow::open(objects, IndexWindow::from_height(Height(0))).unwrap();
    assert_eq!(
        window.get_header(Height(1023)).unwrap(),
        second.store.get_header(Height(1023)).unwrap()
    );
    assert!(first.run_writer().is_err());
}

#[test]
fn failed_read_does_not_replace_an_object_of_a_reversed_chain_without_a_copy() {
    for prefix in [
        "000000000000/000000000000-000000001023.blocks",
        "000000000000/000000000000-000000001023.metadata",
    ] {
        let objects = Fixture::create_pruned().objects;
        let expected = objects.objects.lock()[prefix].clone();
        let has_reversed_object = || {
            objects
                .objects
                .lock()
                .values()
                .any(|item| *item == expected)
        };
        let current = Fixture::open(MemoryFileSystem::new(), objects.clone());
        append_restart_block(&current.store, 50_000_000);
        current.run_writer().unwrap();
        append_empty_blocks(&current.store, 50_000_001, 1100);
        *objects.unreadable_prefix.lock() = Some(prefix);
        let result = current.run_writer();
        assert!(has_reversed_object(), "{prefix} was overwritten");
        assert!(result.unwrap_err().to_string().contains("reversed chain"));

        *objects.unreadable_prefix.lock() = None;
        current.run_writer().unwrap();
        assert_eq!(current.store.get_archive_height(), Height(1024));
        assert!(has_reversed_object() && objects.objects.lock()[prefix] != expected);
    }
}

/// Returns a store at height 100 whose other files are of a chain that had reached height 1100.
/// A crash before a commit leaves that state, and so does a backup during a flush.
fn open_store_below_its_files() -> Fixture {
    let fixture = Fixture::open(MemoryFileSystem::new(), Arc::default());
    append_empty_blocks(&fixture.store, 100, 100);
    let file_system = fixture.file_system.clone();
    let commits = ["blocks/commit-0", "blocks/commit-1"]
        .map(|path| (path, file_system.read_file(path).unwrap().unwrap()));
    append_empty_blocks(&fixture.store, 1100, 1100);
    let window = IndexWindow::from_height(Height(0));
    assert!(
        fixture
            .store
            .build_account_index(window, 10, || true)
            .unwrap()
    );
    drop(fixture);
    for (path, contents) in commits {
        file_system.replace_file(path, &contents).unwrap();
    }
    for (path, _) in file_system.list_files() {
        file_system
            .open_file(&path)
            .unwrap()
            .unwrap()
            .sync()
            .unwrap();
    }
    file_system.sync_directory("account-index").unwrap();
    let fixture = Fixture::open(file_system, Arc::default());
    assert_eq!(fixture.store.get_tip().height, Height(100));
    fixture
}

#[test]
fn account_index_of_a_reversed_chain_is_not_used() {
    let fixture = open_store_below_its_files();
    append_empty_blocks(&fixture.store, 5000, 1100);
    fixture.file_system.lose_power(1);
    let fixture = Fixture::open(fixture.file_system, fixture.objects);
    let window = IndexWindow::from_height(Height(0));
    let find_activity =
        |store: &BlockStore| store.find_account_activity(window, AccountId(1)).unwrap();
    assert_eq!(find_activity(&fixture.store), None);
    assert!(
        fixture
            .store
            .build_account_index(window, 10, || true)
            .unwrap()
    );
    let fixture = Fixture::open(fixture.file_system, fixture.objects);
    assert!(find_activity(&fixture.store).is_some());
}

#[test]
fn power_loss_restores_no_history_node_of_a_reversed_chain() {
    for seed in 0..8 {
        let fixture = open_store_below_its_files();
        append_empty_blocks(&fixture.store, 5000, 300);
        fixture.file_system.lose_power(seed);
        let store = Fixture::open(fixture.file_system, fixture.objects).store;
        for height in (0..300).map(Height) {
            let header = store.get_header(height).unwrap().into_option().unwrap();
            assert_header(&store, &header, &store.get_tip());
        }
    }
}

#[test]
fn permanently_unreadable_object_after_a_restart_delays_only_its_window_until_it_is_deleted() {
    const NAME: &str = "000000000000/000000000000-000000001023.blocks";
    let objects = Fixture::create_pruned().objects;
    let current = Fixture::open(MemoryFileSystem::new(), objects.clone());
    append_restart_block(&current.store, 50_000_000);
    current.run_writer().unwrap();
    append_empty_blocks(&current.store, 50_000_001, TIP as u64);
    *objects.unreadable_prefix.lock() = Some(NAME);
    let mut writer = ArchiveWriter::new(&current.store, objects.clone());
    let mut run_until_idle =
        || assert!((0..40).any(|_| matches!(writer.step(Height(TIP as u64)), Ok(false))));
    run_until_idle();
    assert_eq!(current.store.get_archive_height(), Height(0));
    let catalogs = list_files_in(&current.file_system, "archived-blocks/");
    assert_eq!(catalogs.len(), 2);

    objects.remove_objects(NAME);
    *objects.unreadable_prefix.lock() = None;
    run_until_idle();
    let end_height = Height(SEALED_END as u64);
    assert_eq!(current.store.get_archive_height(), end_height);
    current.archive_and_prune().unwrap();
    assert_eq!(current.store.skip_pruned_headers(Height(1)), end_height);
}

/// Uploads a new chain while reads of the reversed chain's certificate at height 1500 fail.
fn upload_during_certificate_outage() -> (Fixture, ArchiveWriter) {
    let objects = Arc::<TestObjects>::default();
    let [reversed, current] =
        [(); 2].map(|()| Fixture::open(MemoryFileSystem::new(), objects.clone()));
    for height in [100, 1500, 2100] {
        append_empty_blocks(&reversed.store, height, height);
    }
    reversed.run_writer().unwrap();
    *objects.unreadable_prefix.lock() = Some("000000001024/000000001500-");
    append_empty_blocks(&current.store, 100, 100);
    append_restart_block(&current.store, 5000);
    let mut writer = ArchiveWriter::new(&current.store, objects);
    while writer.step(Height(0)).unwrap() {}
    append_empty_blocks(&current.store, 5001, 2200);
    while writer.step(Height(0)).unwrap() {}
    assert_eq!(list_second_window_certificates(&current), [Height(1500)]);
    (current, writer)
}

fn list_second_window_certificates(fixture: &Fixture) -> Vec<Height> {
    let window = IndexWindow::from_height(Height(1500));
    let window = ArchiveWindow::open(fixture.objects.clone(), window).unwrap();
    window.list_finalization_heights()
}

#[test]
fn reversed_certificate_is_withdrawn_after_an_outage_of_reads() {
    // Either the retry or the pruning of the window is first.
    for is_pruned in [false, true] {
        let (current, mut writer) = upload_during_certificate_outage();
        *current.objects.unreadable_prefix.lock() = None;
        match is_pruned {
            true => drop(current.store.prune_payloads(POLICY, Height(2200)).unwrap()),
            false => writer.retry_skipped_heights(),
        }
        while writer.step(Height(2200 * u64::from(is_pruned))).unwrap() {}
        assert_eq!(current.store.is_header_pruned(Height(1500)), is_pruned);
        assert_eq!(list_second_window_certificates(&current), []);
    }
}

/// An open defect: the record of unchecked certificates is in memory.
#[test]
#[should_panic(expected = "the reversed certificate remains")]
fn reversed_certificate_of_a_window_pruned_during_an_outage_is_withdrawn_after_a_start() {
    let (current, mut writer) = upload_during_certificate_outage();
    current.store.prune_payloads(POLICY, Height(2200)).unwrap();
    while writer.step(Height(2200)).unwrap() {}
    assert!(current.store.is_header_pruned(Height(1500)));
    current.store.flush().unwrap();
    *current.objects.unreadable_prefix.lock() = None;
    let current = Fixture::open(current.file_system.deep_copy(), current.objects);
    current.run_writer().unwrap();
    let heights = list_second_window_certificates(&current);
    assert!(heights.is_empty(), "the reversed certificate remains");
}
