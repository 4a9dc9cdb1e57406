use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_storage::{
    BlockStore, DiskFileSystem, FileSystem, Lookup, MemoryFileSystem, StorageError,
};
use saltmarsh_types::Height;

use crate::chain::{CHAIN, CONFIG, TIP, create_store, open_store, to_height};
use crate::faults::{inject_every_fault, list_files_in, truncate_file};

#[test]
fn flushed_blocks_keep_their_finalization_through_every_fault() {
    inject_every_fault(
        &MemoryFileSystem::new(),
        |file_system, durable_tip: &mut usize| {
            let store = open_store(file_system)?;
            for tip in [3, 6, 15, 18, 21, 27] {
                CHAIN.extend_store(&store, tip);
                store.flush()?;
                *durable_tip = tip;
            }
            Ok(())
        },
        |file_system| drop(open_store(file_system)),
        |file_system, &durable_tip| {
            let mut min_tip = durable_tip;
            // The tip that an open exposes is durable, and the chain continues from it.
            for next_tip in [0, TIP, TIP] {
                let store = open_store(file_system).unwrap();
                assert!(!store.is_tip_lowered());
                assert!(CHAIN.assert_complete(&store) >= min_tip);
                CHAIN.extend_store(&store, next_tip);
                min_tip = store.flush().unwrap().height.0 as usize;
                file_system.lose_power(file_system.get_operation_count());
            }
        },
    );
}

#[test]
fn refuses_flush_after_failed_sync() {
    let (file_system, store) = create_store(3);
    CHAIN.extend_store(&store, 6);
    file_system.fail_sync_after(0);
    assert!(matches!(store.flush(), Err(StorageError::Io { .. })));
    assert!(matches!(store.flush(), Err(StorageError::Poisoned { .. })));
    assert_eq!(store.get_durable_height(), Height(3));
}

#[test]
fn later_writes_report_the_full_disk_that_failed_the_first() {
    let (file_system, store) = create_store(3);
    CHAIN.extend_store(&store, 6);
    file_system.set_capacity(Some(file_system.get_total_size()));
    let expected = store.flush().unwrap_err().to_string();
    file_system.clear_faults();
    let error = store.flush().unwrap_err();
    assert!(
        error.is_disk_full() && error.to_string() == expected,
        "{error}"
    );
}

/// Asserts that a damaged store serves nothing wrong and recovers from what it reports.
fn assert_recovers(file_system: &MemoryFileSystem) {
    let store = open_store(file_system).unwrap();
    assert!(store.get_tip().height == to_height(TIP) || store.is_tip_lowered());
    for (height, expected) in CHAIN.blocks.iter().enumerate() {
        assert!(
            store
                .get_block(to_height(height))
                .unwrap()
                .into_option()
                .is_none_or(|block| block == *expected)
        );
    }
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    while !store.scrub(2000).unwrap().is_pass_complete {}
    CHAIN.backfill_store(&store).unwrap();
    file_system.lose_power(0);
    assert_eq!(
        CHAIN.assert_complete(&open_store(file_system).unwrap()),
        TIP
    );
}

#[test]
fn recovers_from_corruption_anywhere() {
    let (original, _) = create_store(TIP);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (path, size_bytes) in original.list_files() {
        for offset in (0..size_bytes).step_by(13) {
            println!("{path} at {offset}");
            let file_system = original.deep_copy();
            assert!(file_system.corrupt_byte(&path, offset, random.random_range(1..=255)));
            assert_recovers(&file_system);
        }
    }
}

#[test]
fn recovers_from_any_removed_or_truncated_file() {
    let (original, _) = create_store(TIP);
    for (path, size_bytes) in original.list_files() {
        for new_size in [None, Some(0), Some(size_bytes / 2), Some(size_bytes - 1)] {
            println!("{path} with size {new_size:?}");
            let file_system = original.deep_copy();
            match new_size {
                Some(size_bytes) => truncate_file(&file_system, &path, size_bytes),
                None => file_system.remove_file(&path).unwrap(),
            }
            assert_recovers(&file_system);
        }
    }
}

#[test]
fn rebuilds_indexes_without_peers() {
    let (original, _) = create_store(TIP);
    for (path, size_bytes) in original
        .list_files()
        .into_iter()
        .filter(|(path, _)| path.ends_with(".index"))
    {
        let [removed, truncated, corrupted] = [(); 3].map(|()| original.deep_copy());
        removed.remove_file(&path).unwrap();
        truncate_file(&truncated, &path, size_bytes / 2);
        (100..size_bytes).for_each(|offset| assert!(corrupted.corrupt_byte(&path, offset, 1)));
        for file_system in [removed, truncated, corrupted] {
            assert_eq!(
                CHAIN.assert_complete(&open_store(&file_system).unwrap()),
                TIP
            );
        }
    }
}

#[test]
fn scrub_finds_corrupt_record_and_repair_leaves_sealed_segment_unchanged() {
    let (file_system, store) = create_store(TIP);
    let (path, size_bytes) = list_files_in(&file_system, "segments/").remove(0);
    file_system.corrupt_byte(&path, size_bytes - 5, 1);
    let expected = file_system.read_file(&path).unwrap();
    assert!(store.scrub(u64::MAX).unwrap().is_pass_complete);
    store.flush().unwrap();

    let store = open_store(&file_system).unwrap();
    assert_eq!(store.list_missing_ranges().heights, [Height(4)..=Height(4)]);
    assert_eq!(store.get_encoded_block(Height(4)).unwrap(), Lookup::Corrupt);
    assert_eq!(
        store
            .find_batch(CHAIN.blocks[4].batches[0].key(), Height(0)..=Height(9))
            .unwrap(),
        Lookup::Corrupt
    );
    CHAIN.backfill_store(&store).unwrap();
    CHAIN.assert_complete(&store);
    assert_eq!(file_system.read_file(&path).unwrap(), expected);
}

#[test]
fn loss_of_both_commits_lowers_tip_to_last_permanent_finalization() {
    let (file_system, _) = create_store(TIP);
    for (path, _) in list_files_in(&file_system, "blocks/commit") {
        file_system.remove_file(&path).unwrap();
    }
    assert_eq!(
        CHAIN.assert_complete(&open_store(&file_system).unwrap()),
        24
    );
    let store = open_store(&file_system).unwrap();
    assert!(store.is_tip_lowered());
    store.acknowledge_lowered_tip().unwrap();
    assert!(!open_store(&file_system).unwrap().is_tip_lowered());
}

#[test]
#[cfg(target_os = "linux")]
fn segment_that_fails_with_eio_is_repaired_like_a_damaged_one() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk_store = || {
        let file_system = Arc::new(DiskFileSystem::open(&directory).unwrap());
        BlockStore::open(file_system, &CHAIN.genesis, CONFIG).unwrap()
    };
    let store = open_disk_store();
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    drop(store);
    // The lowest addresses of this process are unmapped, so reading them fails with EIO.
    let path = directory.path().join("segments/0000000001.segment");
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    assert_eq!(
        std::fs::read(&path).unwrap_err().raw_os_error(),
        Some(libc::EIO)
    );

    let store = open_disk_store();
    while !store.scrub(2000).unwrap().is_pass_complete {}
    assert!(!store.list_missing_ranges().is_empty());
    CHAIN.backfill_store(&store).unwrap();
    drop(store);
    assert_eq!(CHAIN.assert_complete(&open_disk_store()), TIP);
}
