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
            list_archived_windows(&*fixture.objects, &RestartHistory::default()).unwrap(),
            list_archived_windows(&*mounted.objects, &RestartHistory::default()).unwrap()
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
        assert!(result.unwrap_err().to_string().contains("another chain"));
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
