//! A data directory that learns of a restart with data loss.

use std::sync::Arc;

use saltmarsh_storage::*;
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_restart_record, certify_restart};
use saltmarsh_types::*;

use crate::chain::{CHAIN, CONFIG, TIP, create_store, open_store, to_height};
use crate::faults::{inject_every_fault, list_files_in, share_file_system};

const WAL_CONFIG: WalConfig = WalConfig {
    file_size_bytes: 1024,
    min_file_count: 1,
    shrink_delay_syncs: 1024,
};
const SNAPSHOT_HEIGHTS: [Height; 2] = [Height(8), Height(24)];

fn add_record(previous: &RestartHistory, record: RestartRecord) -> RestartHistory {
    certify_restart(previous, record, &CHAIN.validator_sets[2])
}

/// Returns `previous` with a restart whose block at `height` is not that of [`CHAIN`].
fn add_restart(previous: &RestartHistory, height: usize) -> RestartHistory {
    let header = Header {
        view: View(1000),
        ..CHAIN.blocks[height].header.clone()
    };
    add_record(previous, build_restart_record(previous, &header))
}

fn apply_history(
    file_system: &MemoryFileSystem,
    history: &RestartHistory,
    wal_policy: WalPolicy,
) -> Result<Option<String>> {
    let file_system = share_file_system(file_system);
    let restarts = RestartConfig::new(history.clone(), &CHAIN.validator_sets[2]);
    apply_restart_history(file_system, &CHAIN.genesis, CONFIG, &restarts, || {
        Ok(wal_policy)
    })
}

fn open_wal(file_system: &MemoryFileSystem) -> (Wal, usize) {
    let (file_system, network_id) = (share_file_system(file_system), *CHAIN.genesis.network_id());
    let (wal, records) = Wal::open(file_system, network_id, Digest::ZERO, WAL_CONFIG).unwrap();
    (wal, records.len())
}

fn open_snapshots(file_system: &MemoryFileSystem) -> SnapshotStore {
    SnapshotStore::open(share_file_system(file_system), *CHAIN.genesis.network_id()).unwrap()
}

/// Returns a directory with the blocks up to `tip`, two snapshots, a download and a WAL record.
fn create_directory(tip: usize) -> MemoryFileSystem {
    let (file_system, _) = create_store(tip);
    let snapshots = open_snapshots(&file_system);
    for height in SNAPSHOT_HEIGHTS {
        snapshots.write_chunk(height, 0, b"chunk").unwrap();
        snapshots.commit_snapshot(height, b"manifest", 1).unwrap();
    }
    snapshots.begin_download(Height(32), b"manifest").unwrap();
    Wal::create(share_file_system(&file_system), Digest::ZERO).unwrap();
    let (mut wal, _) = open_wal(&file_system);
    wal.append(1, |output| output.push(1));
    wal.sync().unwrap();
    file_system
}

/// Returns the files in `directory` as a data directory.
fn extract_directory(file_system: &MemoryFileSystem, directory: &str) -> MemoryFileSystem {
    let (extracted, prefix) = (MemoryFileSystem::new(), format!("{directory}/"));
    for (path, _) in list_files_in(file_system, &prefix) {
        let contents = file_system.read_file(&path).unwrap().unwrap();
        (extracted.replace_file(&path[prefix.len()..], &contents)).unwrap();
    }
    extracted
}

#[track_caller]
fn assert_reversed_from(file_system: &MemoryFileSystem, height: usize) {
    let store = open_store(file_system).unwrap();
    assert_eq!(store.get_tip(), CHAIN.blocks[height - 1].header);
    CHAIN.assert_blocks(&store, 0..=height - 1);
    assert_eq!(store.list_missing_ranges(), Default::default());
    assert_eq!(store.find_blocks_above_tip().unwrap(), Default::default());
    let finalization = store.get_latest_finalization();
    assert!(finalization.is_none_or(|latest| latest.header.height < to_height(height)));
    let epoch = CHAIN.blocks[height].header.epoch;
    assert!(store.get_epoch_finalization(epoch).unwrap() == Lookup::AboveTip);
    assert!(store.get_validator_set(epoch.next()).unwrap() == Lookup::AboveTip);

    let snapshots = open_snapshots(file_system);
    let mut expected = SNAPSHOT_HEIGHTS.to_vec();
    expected.retain(|&snapshot_height| snapshot_height < to_height(height));
    assert_eq!(snapshots.list_heights(), expected);
    assert_eq!(snapshots.get_download().unwrap(), None);
    let (wal, record_count) = open_wal(file_system);
    assert_eq!((wal.is_lost(), record_count), (true, 0));
}

#[track_caller]
fn assert_original_is_kept(file_system: &MemoryFileSystem) {
    let original = extract_directory(file_system, "reversed/1");
    assert_eq!(CHAIN.assert_complete(&open_store(&original).unwrap()), TIP);
    assert_eq!(open_snapshots(&original).list_heights(), SNAPSHOT_HEIGHTS);
    assert_eq!(open_wal(&original).1, 1);
}

#[test]
fn moves_everything_from_the_restart_height_on_aside() {
    let original = create_directory(TIP);
    for height in 1..=TIP {
        let file_system = original.deep_copy();
        let history = add_restart(&RestartHistory::default(), height);
        let directory = apply_history(&file_system, &history, WalPolicy::SetAside).unwrap();
        assert_eq!(directory.as_deref(), Some("reversed/1"));
        assert_eq!(
            *open_store(&file_system).unwrap().restart_history(),
            history
        );
        assert_reversed_from(&file_system, height);
        assert_original_is_kept(&file_system);
    }
}

#[test]
fn no_rebuild_of_a_damaged_file_finds_a_reversed_block() {
    let file_system = create_directory(TIP);
    let history = add_restart(&RestartHistory::default(), 18);
    apply_history(&file_system, &history, WalPolicy::SetAside).unwrap();
    let read_headers = || file_system.read_file("blocks/headers").unwrap().unwrap();
    let has_header = |height: usize| {
        let parent = CHAIN.blocks[height].header.parent.0;
        read_headers().windows(32).any(|bytes| bytes == parent)
    };
    assert_eq!([17, 18, TIP].map(has_header), [true, false, false]);
    for path in ["commit-0", "commit-1", "locations.index", "history.index"] {
        file_system.remove_file(&format!("blocks/{path}")).unwrap();
    }
    let store = open_store(&file_system).unwrap();
    assert!(store.get_tip().height < Height(18));
    let blocks = store.find_blocks_above_tip().unwrap();
    assert!(blocks.committed_height.max(blocks.uncommitted_height) < Some(Height(18)));
}

#[test]
fn only_a_directory_with_a_restart_has_a_version_that_release_0_4_0_refuses() {
    let file_system = create_directory(TIP);
    let read_versions = || {
        ["blocks/commit-0", "blocks/commit-1"].map(|path| {
            let contents = file_system.read_file(path).unwrap().unwrap();
            let tag_offset = contents.windows(8).position(|bytes| bytes == b"SM1:COMT");
            contents[tag_offset.unwrap() + 8]
        })
    };
    assert_eq!(read_versions(), [4, 4]);
    let history = add_restart(&RestartHistory::default(), 18);
    apply_history(&file_system, &history, WalPolicy::SetAside).unwrap();
    assert_eq!(read_versions(), [5, 5]);
}

#[test]
fn interrupted_reversal_loses_nothing_and_is_completed() {
    let history = add_restart(&RestartHistory::default(), 18);
    let apply = |file_system: &MemoryFileSystem| {
        apply_history(file_system, &history, WalPolicy::SetAside).map(drop)
    };
    let initial = create_directory(TIP);
    inject_every_fault(
        &initial,
        |file_system, _: &mut ()| apply(file_system),
        |file_system| drop(apply(file_system)),
        |file_system, _| {
            apply(file_system).unwrap();
            assert_reversed_from(file_system, 18);
            assert_original_is_kept(file_system);
        },
    );
}

#[test]
fn directory_below_the_restart_keeps_its_blocks_and_loses_later_transitions() {
    for wal_policy in [WalPolicy::SetAside, WalPolicy::Keep] {
        let file_system = create_directory(9);
        let store = open_store(&file_system).unwrap();
        for (epoch, height) in [(1, 12), (2, 21)] {
            store.put_validator_set(CHAIN.validator_sets[epoch].clone());
            (store.backfill_finalization(CHAIN.finalizations[height].clone())).unwrap();
        }
        let history = add_restart(&RestartHistory::default(), 18);
        apply_history(&file_system, &history, wal_policy).unwrap();
        let store = open_store(&file_system).unwrap();
        assert_eq!(CHAIN.assert_complete(&store), 9);
        let has_end = |epoch| {
            store
                .get_epoch_finalization(Epoch(epoch))
                .unwrap()
                .is_available()
        };
        assert_eq!([0, 1].map(has_end), [true, false]);
        assert_eq!(open_snapshots(&file_system).list_heights(), [Height(8)]);
        let is_kept = wal_policy == WalPolicy::Keep;
        assert_eq!(open_wal(&file_system).1, usize::from(is_kept));
        assert_eq!(list_files_in(&file_system, "reversed/1/segments"), []);
    }
}

#[test]
fn lowest_later_restart_decides_and_a_stored_restart_block_cancels_earlier_ones() {
    let first = add_restart(&RestartHistory::default(), 7);
    let own = add_record(
        &first,
        build_restart_record(&first, &CHAIN.blocks[5].header),
    );
    let history = add_restart(&add_restart(&own, 14), 20);
    let file_system = create_directory(TIP);
    apply_history(&file_system, &history, WalPolicy::SetAside).unwrap();
    assert_reversed_from(&file_system, 14);

    let file_system = create_directory(TIP);
    let directory = apply_history(&file_system, &own, WalPolicy::SetAside).unwrap();
    assert_eq!((directory, open_wal(&file_system).1), (None, 1));
    let operation_count = file_system.get_operation_count();
    for outdated in [&own, &first, &RestartHistory::default()] {
        apply_history(&file_system, outdated, WalPolicy::SetAside).unwrap();
    }
    assert_eq!(file_system.get_operation_count(), operation_count);
    assert_eq!(
        CHAIN.assert_complete(&open_store(&file_system).unwrap()),
        TIP
    );

    // The competing history does not contain the restart at height 5.
    let competing = add_restart(&RestartHistory::default(), 20);
    apply_history(&file_system, &competing, WalPolicy::SetAside).unwrap();
    assert_reversed_from(&file_system, 5);
}

#[test]
fn tip_falls_below_a_gap_that_contains_the_restart_height() {
    let empty = RestartHistory::default();
    let record = add_restart(&empty, 18).records()[0];
    // Release 0.3.0 could restart in a view that the reversed chain had passed.
    let retroactive_record = RestartRecord {
        is_retroactive: true,
        view: CHAIN.blocks[18].header.view,
        ..record
    };
    for record in [record, retroactive_record] {
        let (file_system, store) = create_store(6);
        CHAIN.install_base(&store, 24).unwrap();
        CHAIN.extend_store(&store, TIP);
        store.flush().unwrap();
        let history = add_record(&empty, record);
        apply_history(&file_system, &history, WalPolicy::SetAside).unwrap();
        let store = open_store(&file_system).unwrap();
        assert_eq!(store.get_tip().height, Height(6));
        assert_eq!(CHAIN.assert_complete(&store), 6);
        CHAIN.extend_store(&store, TIP);
        assert_eq!(CHAIN.assert_complete(&store), TIP);
    }
}

const HISTORY_PATH: &str = "blocks/restart-history";

/// Applies `history` with the stored validator sets only.
fn apply_without_signers(
    file_system: &MemoryFileSystem,
    history: &RestartHistory,
    wal_policy: WalPolicy,
) -> Result<Option<String>> {
    let restarts = RestartConfig::new(history.clone(), CHAIN.genesis.validator_set());
    let file_system = share_file_system(file_system);
    apply_restart_history(file_system, &CHAIN.genesis, CONFIG, &restarts, || {
        Ok(wal_policy)
    })
}

#[test]
fn records_of_another_network_or_of_unknown_signers_remove_nothing() {
    let (empty, file_system) = (RestartHistory::default(), create_directory(TIP));
    let record = add_restart(&empty, 7).records()[0];
    let other_genesis = TestNetwork::new(&TestConfig::default()).genesis;
    for epoch in [0, 2, 9].map(Epoch) {
        let fields = other_genesis.validator_set().fields().clone();
        let signers = ValidatorSet::new(ValidatorSetFields { epoch, ..fields }).unwrap();
        let restarts = RestartConfig::new(certify_restart(&empty, record, &signers), &signers);
        let shared = share_file_system(&file_system);
        let result = apply_restart_history(shared, &CHAIN.genesis, CONFIG, &restarts, || {
            Ok(WalPolicy::Keep)
        });
        assert!(matches!(result, Err(StorageError::UnverifiedRestarts(_))));
        let store = open_store(&file_system).unwrap();
        assert_eq!(
            (CHAIN.assert_complete(&store), &*store.restart_history()),
            (TIP, &empty)
        );
    }
}

#[test]
fn directory_below_the_signers_epoch_takes_the_records_unless_it_would_lose_its_wal() {
    let history = add_restart(&RestartHistory::default(), 24);
    let file_system = create_directory(9);
    let result = apply_without_signers(&file_system, &history, WalPolicy::SetAside);
    assert!(matches!(result, Err(StorageError::UnverifiedRestarts(_))));
    assert_eq!(open_wal(&file_system).1, 1);
    for _ in 0..2 {
        apply_without_signers(&file_system, &history, WalPolicy::Keep).unwrap();
    }
    // The records alone are damage, because nothing verifies them.
    let result = apply_without_signers(&file_system, &RestartHistory::default(), WalPolicy::Keep);
    assert!(result.unwrap_err().is_corrupt());
}

#[test]
fn directory_below_the_signers_epoch_refuses_records_that_the_given_signers_disprove() {
    let mut bytes = add_restart(&RestartHistory::default(), 24).to_bytes();
    let index = bytes.len() - 20;
    bytes[index] ^= 1;
    let history = RestartHistory::from_bytes(bytes).unwrap();
    let result = apply_history(&create_directory(9), &history, WalPolicy::Keep);
    assert!(matches!(result, Err(StorageError::UnverifiedRestarts(_))));
}

#[test]
fn lost_or_damaged_file_costs_no_block_although_the_restart_block_is_absent() {
    let empty = RestartHistory::default();
    let history = add_record(
        &empty,
        build_restart_record(&empty, &CHAIN.blocks[18].header),
    );
    for is_damaged in [false, true] {
        let (file_system, store) = create_store(6);
        CHAIN.install_base(&store, 24).unwrap();
        CHAIN.extend_store(&store, TIP);
        store.flush().unwrap();
        if is_damaged {
            file_system.replace_file(HISTORY_PATH, b"SM5:RHIS").unwrap();
            assert!(open_store(&file_system).is_err_and(|error| error.is_corrupt()));
            // Neither history shows which restart the file named.
            let outdated_record = RestartRecord {
                height: Height(25),
                ..history.records()[0]
            };
            for outdated in [&empty, &add_record(&empty, outdated_record)] {
                let result = apply_history(&file_system, outdated, WalPolicy::SetAside);
                assert!(result.unwrap_err().is_corrupt());
            }
        }
        assert_eq!(
            apply_history(&file_system, &history, WalPolicy::SetAside).unwrap(),
            None
        );
        let store = open_store(&file_system).unwrap();
        assert_eq!(
            (store.get_tip().height, &*store.restart_history()),
            (to_height(TIP), &history)
        );
    }
}

#[test]
fn backup_keeps_the_history_and_only_the_valid_blocks_of_a_reversed_previous_one() {
    let root = tempfile::tempdir().unwrap();
    let [data, previous, backup] = ["data", "old", "new"].map(|name| root.path().join(name));
    let open = |path| {
        let file_system = Arc::new(DiskFileSystem::open(path).unwrap());
        BlockStore::open(file_system, &CHAIN.genesis, CONFIG).unwrap()
    };
    let store = open(&data);
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    back_up_history(&CHAIN.genesis, &data, None, &previous, None).unwrap();
    let policy = PrunePolicy {
        max_size_bytes: Some(0),
        ..PrunePolicy::default()
    };
    assert!(store.prune_payloads(policy, Height(25)).unwrap() > Height(18));
    drop(store);
    let history = add_restart(&RestartHistory::default(), 18);
    let file_system = Arc::new(DiskFileSystem::open(&data).unwrap());
    apply_restart_history(
        file_system,
        &CHAIN.genesis,
        CONFIG,
        &RestartConfig::new(history.clone(), &CHAIN.validator_sets[2]),
        || Ok(WalPolicy::Keep),
    )
    .unwrap();

    let summary = back_up_history(&CHAIN.genesis, &data, None, &backup, Some(&previous)).unwrap();
    assert_eq!(summary.reversed_height, Some(Height(18)));
    let store = open(&backup);
    assert_eq!(*store.restart_history(), history);
    CHAIN.assert_blocks(&store, 0..=17);
    assert_eq!(store.find_blocks_above_tip().unwrap(), Default::default());
    drop(store);

    let output = root.path().join("other");
    let result = back_up_history(&CHAIN.genesis, &previous, None, &output, Some(&backup));
    assert!(result.unwrap_err().to_string().contains("names a restart"));
}
