//! Backups of a store that is behind, is being pruned, or lacks the archive of its pruned windows.

use std::path::Path;
use std::process::Command;

use super::*;

impl DiskFixture {
    fn get_path(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    /// Backs up `source_name` to `next`.
    fn try_backup(
        &self,
        source_name: &str,
        has_archive: bool,
        previous_name: Option<&str>,
    ) -> Result<BackupSummary> {
        let previous_path = previous_name.map(|name| self.get_path(name));
        let (source_path, path) = (self.get_path(source_name), self.get_path("next"));
        back_up_history(
            &self.genesis,
            &source_path,
            has_archive.then(|| self.objects.clone() as Arc<dyn ObjectStore>),
            &path,
            previous_path.as_deref(),
        )
    }

    #[track_caller]
    fn assert_backup_fails(&self, source_name: &str, previous_name: &str, expected_text: &str) {
        let error = self
            .try_backup(source_name, false, Some(previous_name))
            .unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        assert!(!self.get_path("next").exists() && !self.get_path("next.partial").exists());
    }

    fn open_without_archive(&self, name: &str) -> BlockStore {
        let file_system = Arc::new(DiskFileSystem::open(self.get_path(name)).unwrap());
        BlockStore::open(file_system, &self.genesis, BlockStoreConfig::default()).unwrap()
    }
}

#[test]
fn backup_fails_below_the_previous_one() {
    let mut fixture = DiskFixture::create();
    for name in ["reverted", "previous"] {
        fixture.append_window();
        drop(fixture.back_up(name, None));
    }
    fixture.assert_backup_fails(
        "reverted",
        "previous",
        "reaches height 2048, but the validator only 1024",
    );
}

#[test]
fn backup_fails_until_a_header_links_the_previous_one() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(fixture.back_up("previous", None));
    let blocks = fixture.append_window();
    let store = fixture.open_without_archive("replaced");
    let validators = fixture.genesis.validator_set().clone();
    store
        .install_base(
            &fixture.store.get_tip(),
            fixture.frontier.clone(),
            validators,
        )
        .unwrap();
    fixture.assert_backup_fails("replaced", "previous", "link block 1024");
    store.backfill_blocks(&blocks).unwrap();
    assert!(
        fixture
            .try_backup("replaced", false, Some("previous"))
            .unwrap()
            .is_complete
    );
}

#[test]
fn backup_does_not_count_blocks_that_the_previous_one_has_lost() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(fixture.back_up("previous", None));
    drop(fixture.back_up("pruning", None));
    let store = fixture.open_without_archive("pruning");
    assert!(store.prune_payloads(POLICY, Height(1024)).unwrap() > Height(1));
    for entry in fs::read_dir(fixture.get_path("previous/segments")).unwrap() {
        fs::write(entry.unwrap().path(), []).unwrap();
    }
    assert!(
        !fixture
            .try_backup("pruning", false, Some("previous"))
            .unwrap()
            .is_complete
    );
}

#[test]
fn backup_keeps_the_windows_that_are_pruned_while_it_runs() {
    let mut fixture = DiskFixture::create();
    let blocks = [(); 3].map(|()| fixture.append_window()).concat();
    // The backup blocks at each pipe, after the headers and before the segments.
    let pipes = ["data/blocks/.2", "data/blocks/.1"].map(|name| fixture.get_path(name));
    assert!(
        Command::new("mkfifo")
            .args(&pipes)
            .status()
            .unwrap()
            .success()
    );
    let summary = std::thread::scope(|scope| {
        let backup = scope.spawn(|| fixture.try_backup("data", true, None));
        fs::write(&pipes[0], []).unwrap();
        fixture.index_and_prune();
        // Unlike a write-only one, this open does not block if the backup has failed.
        let _pipe = fs::File::options()
            .read(true)
            .write(true)
            .open(&pipes[1])
            .unwrap();
        backup.join().unwrap().unwrap()
    });
    assert!(fixture.store.is_header_pruned(Height(1)));
    assert_eq!(summary.local_heights, [Height(0)..=Height(3072)]);
    let backup = fixture.open_without_archive("next");
    for block in blocks {
        assert!(backup.get_block(block.header.height).unwrap() == Lookup::Available(block));
    }
}

#[test]
fn store_without_the_archive_regains_the_pruned_windows_of_a_restored_backup() {
    let mut fixture = DiskFixture::create();
    let mut blocks = vec![Arc::new(fixture.genesis.build_block())];
    blocks.extend(fixture.append_window());
    drop(fixture.back_up("previous", None));
    blocks.extend([(); 3].map(|()| fixture.append_window()).concat());
    fixture.index_and_prune();
    assert!(
        fixture
            .back_up("restored", None)
            .is_header_pruned(Height(2047))
    );
    fixture.assert_backup_fails("restored", "previous", "link block 1024");
    assert!(
        !fixture
            .try_backup("restored", false, None)
            .unwrap()
            .is_complete
    );

    for part in blocks.chunks(700) {
        fixture
            .open_without_archive("restored")
            .backfill_blocks(part)
            .unwrap();
    }
    let store = fixture.open_without_archive("restored");
    assert_eq!(store.list_available_ranges(), [Height(0)..=Height(4096)]);
    assert_eq!(store.get_prune_height(), Height(0));
    for block in &blocks[1..4096] {
        assert_header(&store, &block.header, &store.get_tip());
        assert!(store.get_block(block.header.height).unwrap() == Lookup::Available(block.clone()));
    }
}

#[test]
fn backup_takes_each_block_from_an_intact_copy() {
    for name in ["previous", "data"] {
        let mut fixture = DiskFixture::create();
        let blocks = fixture.append_window();
        drop(fixture.back_up("previous", None));
        let directory = fixture.get_path(name).join("segments");
        let path = fs::read_dir(directory)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path();
        let modified_at = path.metadata().unwrap().modified().unwrap();
        fs::write(&path, flip_bit(&fs::read(&path).unwrap(), 200)).unwrap();
        if name == "previous" {
            fs::File::open(&path)
                .unwrap()
                .set_modified(modified_at)
                .unwrap();
        }
        let backup = fixture.back_up("next", Some("previous"));
        for block in blocks {
            assert!(backup.get_block(block.header.height).unwrap() == Lookup::Available(block));
        }
    }
}

#[test]
fn finalization_of_a_reversed_chain_is_not_kept() {
    const PATH: &str = "data/finalizations/0000000001.checkpoint";
    let mut reversed = DiskFixture::create();
    reversed.append_window();
    // The file is above the tip when the store opens, or an earlier release has passed its height.
    for is_above_tip in [true, false] {
        let fixture = DiskFixture::create();
        drop(fixture.open_without_archive("restored/data"));
        let path = fixture.get_path("restored").join(PATH);
        let add_file = || fs::copy(reversed.get_path(PATH), &path).unwrap();
        is_above_tip.then(add_file);
        let (store, mut frontier) = (
            fixture.open_without_archive("restored/data"),
            Frontier::default(),
        );
        assert!(!path.exists());
        for _ in 0..1025 {
            let block = build_child_block(&store.get_tip(), &mut frontier, Vec::new());
            store.append_blocks(&[block], None).unwrap();
        }
        (!is_above_tip).then(add_file);
        assert!(
            !store
                .find_permanent_finalization(Height(1))
                .unwrap()
                .is_available()
        );
        assert!(!path.exists());
    }
}

#[test]
fn backup_keeps_the_neighbors_of_a_damaged_header_in_a_pruned_window() {
    let mut fixture = DiskFixture::create();
    let blocks = [(); 2].map(|()| fixture.append_window()).concat();
    drop(fixture.back_up("previous", None));
    fixture.append_window();
    fixture.index_and_prune();
    assert!(fixture.store.is_header_pruned(Height(1023)));
    let path = fixture.get_path("previous/blocks/headers");
    fs::write(&path, flip_bit(&fs::read(&path).unwrap(), 10_000)).unwrap();
    *fixture.objects.first_failure.lock() = Some(0);
    let summary = fixture.try_backup("data", true, Some("previous")).unwrap();
    let is_local = |block: &&Arc<ExecutedBlock>| {
        summary
            .local_heights
            .iter()
            .any(|range| range.contains(&block.header.height))
    };
    // Block 2048 starts a window that the previous backup has only in part.
    assert_eq!(blocks[..2047].iter().filter(is_local).count(), 2046);
    assert!(!summary.is_complete);

    // The archive supplies the header, to a backup after either of them.
    *fixture.objects.first_failure.lock() = None;
    fs::rename(fixture.get_path("next"), fixture.get_path("incomplete")).unwrap();
    for name in ["previous", "incomplete"] {
        let summary = fixture.try_backup("data", true, Some(name)).unwrap();
        assert!(summary.is_complete, "{name}: {summary:?}");
        fs::remove_dir_all(fixture.get_path("next")).unwrap();
    }
}

#[test]
fn damaged_record_does_not_supersede_that_of_the_previous_backup() {
    let mut fixture = DiskFixture::create();
    let blocks = [(); 2].map(|()| fixture.append_window()).concat();
    let previous = fixture.open_without_archive("previous");
    previous.append_blocks(&blocks, None).unwrap();
    previous.flush().unwrap();
    drop(fixture.back_up("own", None));
    let store = fixture.open_without_archive("own");
    store.prune_payloads(POLICY, Height(1700)).unwrap();
    let path = fixture.get_path("own/segments/0000000001.segment");
    fs::write(&path, flip_bit(&fs::read(&path).unwrap(), 200)).unwrap();
    let header = &blocks[1600].header;
    assert!(store.get_block(header.height).unwrap() == Lookup::Corrupt);
    store
        .backfill_headers(std::slice::from_ref(header))
        .unwrap();
    assert!(
        fixture
            .try_backup("own", false, Some("previous"))
            .unwrap()
            .is_complete
    );
    let backup = fixture.open_without_archive("next");
    assert!(backup.get_block(header.height).unwrap().is_available());
}

#[test]
fn backup_replaces_or_omits_a_damaged_checkpoint_finalization() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(fixture.back_up("previous", None));
    fixture.append_window();
    for entry in fs::read_dir(fixture.get_path("data/finalizations")).unwrap() {
        fs::write(entry.unwrap().path(), "damaged").unwrap();
    }
    let backup = fixture.back_up("next", Some("previous"));
    let [first, second] =
        [1024, 2048].map(|height| backup.get_checkpoint_finalization(Height(height)).unwrap());
    assert!(first.is_available() && second == Lookup::Missing);
}

#[test]
fn backup_does_not_count_blocks_that_the_archive_has_lost() {
    let mut fixture = DiskFixture::create();
    drop([(); 3].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    let try_backup = || {
        let summary = fixture.try_backup("data", true, None).unwrap();
        fs::remove_dir_all(fixture.get_path("next")).unwrap();
        summary
    };
    assert!(try_backup().is_complete);
    fixture.objects.remove_objects("000000001024/");
    let summary = try_backup();
    assert!(!summary.is_complete);
    assert_eq!(
        summary.heights,
        [Height(0)..=Height(1023), Height(2048)..=Height(3072)]
    );
    *fixture.objects.first_failure.lock() = Some(0);
    let summary = try_backup();
    assert_eq!(summary.heights, summary.local_heights);
}

#[test]
fn backup_drops_no_block_of_the_previous_one_whose_archived_copy_is_damaged() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(fixture.back_up("previous", None));
    drop([(); 2].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    // The previous backup has only the first block of the second window.
    let objects = &fixture.objects;
    objects.edit_objects("000000002047.metadata", |contents| flip_bit(contents, 100));
    let error = fixture.try_backup("data", true, Some("previous"));
    let error = error.unwrap_err().to_string();
    assert!(
        error.contains("block 1024 of the previous backup is pruned"),
        "{error}"
    );
}

#[test]
fn chained_backups_during_an_outage_keep_the_new_blocks_and_the_older_backup() {
    let mut fixture = DiskFixture::create();
    let mut blocks = fixture.append_window();
    drop(fixture.back_up("0", None));
    drop([(); 2].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    *fixture.objects.first_failure.lock() = Some(0);
    for [previous_name, name] in [["0", "1"], ["1", "2"]] {
        let tip = fixture.append_window().pop().unwrap();
        let backup = fixture.back_up(name, Some(previous_name));
        assert!(backup.get_block(tip.header.height).unwrap() == Lookup::Available(tip));
        fs::remove_dir_all(fixture.get_path(previous_name)).unwrap();
    }
    let retained = fixture.open_without_archive("2/retained/1024");
    blocks.retain(|block| {
        retained.get_block(block.header.height).unwrap() != Lookup::Available(block.clone())
    });
    assert!(blocks.is_empty());
    drop(retained);

    *fixture.objects.first_failure.lock() = None;
    let summary = fixture.try_backup("data", true, Some("2")).unwrap();
    assert!(summary.is_complete && !fixture.get_path("next/retained").exists());
}

#[test]
fn chained_backup_carries_a_damaged_retained_backup_over() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(fixture.back_up("0", None));
    drop([(); 2].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    *fixture.objects.first_failure.lock() = Some(0);
    drop(fixture.back_up("1", Some("0")));
    let assert_carried_over = || {
        let summary = fixture.try_backup("data", true, Some("1")).unwrap();
        assert_eq!(summary.retained_paths, [Path::new("retained/1024")]);
        let segments = fs::read_dir(fixture.get_path("next/retained/1024/segments")).unwrap();
        assert!(segments.count() > 0);
        fs::remove_dir_all(fixture.get_path("next")).unwrap();
    };
    let retained = fixture.get_path("1/retained/1024");
    // Without these files, the store opens with the genesis block as its tip.
    fs::remove_dir_all(retained.join("finalizations")).unwrap();
    for name in ["blocks/commit-0", "blocks/commit-1"] {
        fs::write(retained.join(name), b"damaged").unwrap();
    }
    assert_carried_over();
    // The store no longer opens.
    fs::remove_file(retained.join("blocks/commit-0")).unwrap();
    fs::create_dir(retained.join("blocks/commit-0")).unwrap();
    fs::write(fixture.get_path("1/retained/notes.txt"), b"text").unwrap();
    assert_carried_over();
}

#[test]
fn scrub_and_backup_read_the_epoch_files_of_a_pruned_window() {
    for path in [
        "data/finalizations/0000000000.epoch",
        "data/validator-sets/0000000001.epoch",
    ] {
        let mut fixture = DiskFixture::create();
        fixture.end_first_epoch();
        drop([(); 3].map(|()| fixture.append_window()));
        fixture.index_and_prune();
        assert!(fixture.store.is_header_pruned(Height(1)));
        while !fixture.store.scrub(1).unwrap().is_pass_complete {}
        assert!(fixture.store.list_missing_ranges().is_empty());

        let path = fixture.get_path(path);
        fs::write(&path, flip_bit(&fs::read(&path).unwrap(), 100)).unwrap();
        assert!(!fixture.try_backup("data", true, None).unwrap().is_complete);
        while !fixture.store.scrub(1).unwrap().is_pass_complete {}
        assert!(!fixture.store.list_missing_ranges().is_empty());
    }
}

#[test]
fn backup_omits_a_snapshot_that_was_deleted_during_its_copy() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    let open_snapshots = |name| {
        let file_system = DiskFileSystem::open(fixture.get_path(name)).unwrap();
        SnapshotStore::open(Arc::new(file_system), *fixture.genesis.network_id()).unwrap()
    };
    drop(fixture.back_up("source", None));
    let snapshots = open_snapshots("source");
    for height in [512, 1024].map(Height) {
        snapshots.write_chunk(height, 0, b"chunk").unwrap();
        snapshots.commit_snapshot(height, b"manifest", 1).unwrap();
    }
    let entries = fs::read_dir(fixture.get_path("source/snapshots")).unwrap();
    let first_chunk_path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    fs::remove_file(first_chunk_path).unwrap();
    assert_eq!(snapshots.list_missing_chunks(Height(512), 1).unwrap(), [0]);
    fixture.try_backup("source", false, None).unwrap();
    assert_eq!(open_snapshots("next").list_heights(), [Height(1024)]);
}

#[test]
fn backup_does_not_count_a_truncated_object_of_blocks() {
    let mut fixture = DiskFixture::create();
    drop([(); 3].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    let edits: [fn(&[u8]) -> Bytes; 2] = [
        |contents| Bytes::copy_from_slice(&contents[..contents.len() - 1]),
        |_| Bytes::new(),
    ];
    for edit in edits {
        fixture.objects.edit_objects("000000002047.blocks", edit);
        let summary = fixture.try_backup("data", true, None).unwrap();
        assert_eq!(
            summary.heights,
            [Height(0)..=Height(1023), Height(2048)..=Height(3072)]
        );
        fs::remove_dir_all(fixture.get_path("next")).unwrap();
    }
}

#[test]
fn chained_backup_retains_two_older_backups_with_the_same_tip_height() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(["previous", "older"].map(|name| fixture.back_up(name, None)));
    fs::write(fixture.get_path("older/marker"), []).unwrap();
    fs::create_dir(fixture.get_path("previous/retained")).unwrap();
    let older_path = fixture.get_path("previous/retained/1024");
    fs::rename(fixture.get_path("older"), older_path).unwrap();
    drop([(); 2].map(|()| fixture.append_window()));
    fixture.index_and_prune();
    *fixture.objects.first_failure.lock() = Some(0);
    let summary = fixture.try_backup("data", true, Some("previous")).unwrap();
    assert_eq!(
        summary.retained_paths,
        ["retained/1024", "retained/1024.1"].map(Path::new)
    );
    assert!(fixture.get_path("next/retained/1024.1/marker").exists());
}

#[test]
fn chained_backup_retains_a_previous_one_whose_commit_files_are_lost() {
    for lost_paths in [
        &["blocks/commit-0", "blocks/commit-1"][..],
        &["blocks/commit-0", "blocks/commit-1", "blocks/headers"],
    ] {
        let mut fixture = DiskFixture::create();
        fixture.append_window();
        drop(["previous", "pruning"].map(|name| fixture.back_up(name, None)));
        let store = fixture.open_without_archive("pruning");
        assert!(store.prune_payloads(POLICY, Height(1024)).unwrap() > Height(1));
        let previous_path = fixture.get_path("previous");
        fs::remove_dir_all(previous_path.join("finalizations")).unwrap();
        for path in lost_paths {
            fs::remove_file(previous_path.join(path)).unwrap();
        }
        let segment_path = "segments/0000000000.segment";
        let expected = fs::read(previous_path.join(segment_path)).unwrap();
        for previous_name in ["previous", "second"] {
            let summary = fixture.try_backup("pruning", false, Some(previous_name));
            assert_eq!(summary.unwrap().retained_paths, [Path::new("retained/0")]);
            fs::remove_dir_all(fixture.get_path(previous_name)).unwrap();
            fs::rename(fixture.get_path("next"), fixture.get_path("second")).unwrap();
            let path = fixture.get_path("second/retained/0").join(segment_path);
            assert!(fs::read(path).unwrap() == expected);
        }
    }
}

#[test]
fn backup_reports_a_previous_one_that_is_deleted_while_it_runs() {
    let mut fixture = DiskFixture::create();
    fixture.append_window();
    drop(["previous", "pruning"].map(|name| fixture.back_up(name, None)));
    let store = fixture.open_without_archive("pruning");
    assert!(store.prune_payloads(POLICY, Height(1024)).unwrap() > Height(1));
    // The backup blocks at each pipe, before it opens the previous one.
    let pipes = ["pruning/blocks/.2", "pruning/blocks/.1"].map(|name| fixture.get_path(name));
    let status = Command::new("mkfifo").args(&pipes).status();
    assert!(status.unwrap().success());
    let summary = std::thread::scope(|scope| {
        let backup = scope.spawn(|| fixture.try_backup("pruning", false, Some("previous")));
        fs::write(&pipes[0], []).unwrap();
        fs::remove_dir_all(fixture.get_path("previous/segments")).unwrap();
        let pipe = fs::File::options().read(true).write(true).open(&pipes[1]);
        assert!(pipe.is_ok());
        backup.join().unwrap().unwrap()
    });
    assert!(summary.may_lack_previous_blocks && fixture.get_path("next").exists());
}
