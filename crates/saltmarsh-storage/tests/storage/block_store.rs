use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use saltmarsh_storage::*;
use saltmarsh_types::testing::{TestConfig, TestNetwork};
use saltmarsh_types::{BatchKey, Epoch, Height, ParticipantId};

use crate::chain::{CHAIN, CONFIG, TIP, create_store, open_store, to_height};
use crate::faults::{list_files_in, share_file_system};

#[test]
fn appended_blocks_are_readable_without_writes() {
    let (file_system, store) = create_store(0);
    let operation_count = file_system.get_operation_count();
    CHAIN.extend_store(&store, TIP);
    assert_eq!(CHAIN.assert_complete(&store), TIP);
    assert_eq!(file_system.get_operation_count(), operation_count);
    assert_eq!(store.get_durable_height(), Height(0));
    assert!(store.get_unflushed_bytes() > 0);

    assert_eq!(store.flush().unwrap(), CHAIN.blocks[TIP].header);
    assert_eq!(store.get_unflushed_bytes(), 0);
    assert_eq!(CHAIN.assert_complete(&store), TIP);
}

#[test]
fn flush_syncs_four_files_and_none_when_idle() {
    let (file_system, store) = create_store(1);
    let sync_count = file_system.get_sync_count();
    CHAIN.extend_store(&store, 3);
    for _ in 0..2 {
        store.flush().unwrap();
        assert_eq!(file_system.get_sync_count() - sync_count, 4);
    }
}

#[test]
fn accepts_replayed_blocks_and_rejects_unlinked_ones() {
    let (_, store) = create_store(6);
    let append = |start: usize, end: usize, certified: usize| {
        store.append_blocks(
            &CHAIN.blocks[start..=end],
            Some(CHAIN.finalizations[certified].clone()),
        )
    };
    append(1, 3, 3).unwrap();
    for result in [append(8, 9, 9), append(7, 9, 8)] {
        assert!(matches!(result, Err(StorageError::InvalidArgument { .. })));
    }
    assert_eq!(CHAIN.assert_complete(&store), 6);
    store.append_blocks(&CHAIN.blocks[4..=9], None).unwrap();
    store
        .append_blocks(&[], Some(CHAIN.finalizations[9].clone()))
        .unwrap();
    assert_eq!(CHAIN.assert_complete(&store), 9);
}

#[test]
fn proves_every_block_against_every_later_header() {
    let (_, store) = create_store(15);
    CHAIN.extend_store(&store, TIP);
    for tree_size in 0..=TIP {
        (0..tree_size).for_each(|height| CHAIN.assert_history_path(&store, height, tree_size));
        assert_eq!(
            store.get_history_frontier(tree_size as u64).unwrap(),
            Lookup::Available(CHAIN.build_frontier(tree_size))
        );
    }
}

#[test]
fn extreme_queries_are_above_tip() {
    let (_, store) = create_store(TIP);
    let (height, epoch) = (Height(u64::MAX), Epoch(u64::MAX));
    assert_eq!(store.get_block(height).unwrap(), Lookup::AboveTip);
    assert_eq!(
        store.get_history_path(Height(0), u64::MAX).unwrap(),
        Lookup::AboveTip
    );
    assert_eq!(
        store.find_permanent_finalization(height).unwrap(),
        Lookup::AboveTip
    );
    assert_eq!(store.get_validator_set(epoch).unwrap(), Lookup::AboveTip);
    assert_eq!(
        store.get_epoch_finalization(epoch).unwrap(),
        Lookup::AboveTip
    );
    assert!(store.get_history_path(height, 5).is_err());
}

#[test]
fn keeps_one_finalization_per_checkpoint_and_epoch() {
    let (file_system, store) = create_store(TIP);
    let permanent_heights = [9, 12, 18, 21, 24];
    assert_eq!(
        list_files_in(&file_system, "finalizations/").len(),
        permanent_heights.len()
    );
    for height in 0..=TIP {
        let expected = permanent_heights
            .into_iter()
            .find(|&permanent| permanent >= height);
        let expected = expected.map_or(Lookup::AboveTip, |height| {
            Lookup::Available(CHAIN.finalizations[height].clone())
        });
        assert_eq!(
            store
                .find_permanent_finalization(to_height(height))
                .unwrap(),
            expected
        );
    }
}

#[test]
fn finds_first_height_at_time_unless_gap_hides_it() {
    let ((_, complete), (_, gapped)) = (create_store(TIP), create_store(6));
    CHAIN.install_base(&gapped, 16).unwrap();
    CHAIN.extend_store(&gapped, TIP);
    for timestamp_ms in (CHAIN.genesis.fields().timestamp_ms..).step_by(50).take(40) {
        let height = CHAIN
            .blocks
            .iter()
            .position(|block| block.header.timestamp_ms >= timestamp_ms);
        let expected = height.map_or(Lookup::AboveTip, |height| {
            Lookup::Available(to_height(height))
        });
        assert_eq!(
            complete.find_height_by_time(timestamp_ms).unwrap(),
            expected
        );
        let is_hidden = height.is_some_and(|height| (7..=16).contains(&height));
        assert_eq!(
            gapped.find_height_by_time(timestamp_ms).unwrap(),
            if is_hidden { Lookup::Missing } else { expected }
        );
    }
}

#[test]
fn reports_absent_batch_only_for_complete_range() {
    let (_, store) = create_store(6);
    CHAIN.install_base(&store, 16).unwrap();
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    let stored_key = CHAIN.blocks[18].batches[0].key();
    let absent_key = BatchKey {
        participant: ParticipantId(1),
        ..stored_key
    };
    let find = |key, start, end| store.find_batch(key, Height(start)..=Height(end)).unwrap();
    assert_eq!(find(absent_key, 17, 30), Lookup::Available(None));
    assert_eq!(find(absent_key, 16, 30), Lookup::Missing);
    assert_eq!(find(absent_key, 17, u64::MAX), Lookup::AboveTip);
    assert_eq!(
        find(stored_key, 0, u64::MAX),
        Lookup::Available(Some(FoundBatch {
            block: CHAIN.blocks[18].clone(),
            batch_index: 0
        }))
    );
}

#[test]
fn batch_search_returns_to_its_caller_after_each_block() {
    let (_, store) = create_store(TIP);
    let key = CHAIN.blocks[18].batches[0].key();
    let mut run_step = store.start_batch_search(key, Height(10)..=Height(30));
    assert!((10..18).all(|_| run_step().is_none()));
    assert!(matches!(run_step(), Some(Ok(Lookup::Available(Some(_))))));
}

#[test]
fn refuses_store_of_other_network() {
    let (file_system, _) = create_store(TIP);
    let genesis = TestNetwork::new(&TestConfig {
        validator_count: 1,
        ..TestConfig::default()
    })
    .genesis;
    let result = BlockStore::open(share_file_system(&file_system), &genesis, CONFIG);
    assert!(matches!(
        result,
        Err(StorageError::Mismatch {
            field: "network ID",
            ..
        })
    ));
    assert_eq!(
        CHAIN.assert_complete(&open_store(&file_system).unwrap()),
        TIP
    );
}

#[test]
fn reads_stay_correct_during_concurrent_flushes_and_scrubs() {
    for cache_size_bytes in (0..20_000).step_by(500) {
        let config = BlockStoreConfig {
            cache_size_bytes,
            ..CONFIG
        };
        let store =
            BlockStore::open(Arc::new(MemoryFileSystem::new()), &CHAIN.genesis, config).unwrap();
        std::thread::scope(|scope| {
            let appender = scope.spawn(|| {
                for tip in 1..=TIP {
                    CHAIN.extend_store(&store, tip);
                    CHAIN.assert_complete(&store);
                }
            });
            while !appender.is_finished() {
                store.flush().unwrap();
                store.scrub(1000).unwrap();
            }
        });
    }
}

#[test]
fn copied_history_shares_segments_without_modifying_them() {
    let [source, destination] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_on_disk = |directory: &Path| {
        let file_system = Arc::new(DiskFileSystem::open(directory).unwrap());
        let snapshots =
            SnapshotStore::open(file_system.clone(), *CHAIN.genesis.network_id()).unwrap();
        (
            BlockStore::open(file_system, &CHAIN.genesis, CONFIG).unwrap(),
            snapshots,
        )
    };
    let (store, snapshots) = open_on_disk(source.path());
    CHAIN.extend_store(&store, 12);
    store.flush().unwrap();
    snapshots
        .commit_snapshot(Height(8), b"manifest", 0)
        .unwrap();
    let last_segment = source.path().join("segments/0000000002.segment");
    let expected = std::fs::read(&last_segment).unwrap();

    copy_history(source.path(), destination.path()).unwrap();
    assert!(copy_history(source.path(), destination.path()).is_err());
    let (copy, snapshots) = open_on_disk(destination.path());
    assert_eq!(snapshots.list_heights(), [Height(8)]);
    assert_eq!(CHAIN.assert_complete(&copy), 12);
    CHAIN.extend_store(&copy, TIP);
    copy.flush().unwrap();
    assert_eq!(last_segment.metadata().unwrap().nlink(), 2);
    assert_eq!(std::fs::read(&last_segment).unwrap(), expected);

    // An audit reads beside the running validator, and rebuilds missing indexes in memory.
    for name in ["blocks/history.index", "blocks/locations.index"] {
        std::fs::remove_file(destination.path().join(name)).unwrap();
        let read_only = Arc::new(DiskFileSystem::open_read_only(&destination).unwrap());
        assert_eq!(
            CHAIN.assert_complete(&BlockStore::open(read_only, &CHAIN.genesis, CONFIG).unwrap()),
            TIP
        );
        assert!(!destination.path().join(name).exists());
    }
}
