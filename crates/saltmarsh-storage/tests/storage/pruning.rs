use saltmarsh_storage::{FileSystem, Lookup, PrunePolicy};
use saltmarsh_types::Height;

use crate::chain::{CHAIN, TIP, create_store, open_store};
use crate::faults::{inject_every_fault, list_files_in};

const PRUNE_ALL: PrunePolicy = PrunePolicy {
    min_timestamp_ms: None,
    max_size_bytes: Some(0),
};

#[test]
fn prunes_whole_segments_by_age_and_size() {
    let (file_system, store) = create_store(TIP);
    let by_age = PrunePolicy {
        min_timestamp_ms: Some(CHAIN.blocks[12].header.timestamp_ms),
        max_size_bytes: None,
    };
    let by_size = PrunePolicy {
        min_timestamp_ms: None,
        max_size_bytes: Some(store.get_segment_bytes() / 2),
    };
    for (policy, min_retained_height, expected) in [
        (PrunePolicy::default(), 30, 0),
        (by_age, 30, 10),
        (by_size, 30, 15),
        (PRUNE_ALL, 24, 20),
    ] {
        assert_eq!(
            store
                .prune_payloads(policy, Height(min_retained_height))
                .unwrap(),
            Height(expected)
        );
        CHAIN.assert_blocks(&store, expected as usize..=TIP);
        let size_bytes: u64 = list_files_in(&file_system, "segments/")
            .iter()
            .map(|file| file.1)
            .sum();
        assert_eq!(size_bytes, store.get_segment_bytes());
    }

    let store = open_store(&file_system).unwrap();
    assert_eq!(store.get_block(Height(19)).unwrap(), Lookup::Pruned);
    assert_eq!(
        store
            .find_batch(CHAIN.blocks[19].batches[0].key(), Height(0)..=Height(30))
            .unwrap(),
        Lookup::Pruned
    );
    assert!(
        store
            .find_permanent_finalization(Height(1))
            .unwrap()
            .is_available()
    );
    CHAIN.assert_history_path(&store, 1, TIP);
    store.scrub(u64::MAX).unwrap();
    assert!(store.list_missing_ranges().is_empty());
}

#[test]
fn continues_after_open_segment_is_pruned() {
    let (_, store) = create_store(3);
    assert_eq!(
        store.prune_payloads(PRUNE_ALL, Height(4)).unwrap(),
        Height(4)
    );
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    CHAIN.assert_blocks(&store, 4..=TIP);
}

#[test]
fn interrupted_pruning_is_atomic_and_frees_space() {
    inject_every_fault(
        &create_store(TIP).0,
        |file_system, (): &mut ()| {
            open_store(file_system)?
                .prune_payloads(PRUNE_ALL, Height(24))
                .map(drop)
        },
        |file_system| drop(open_store(file_system)),
        |file_system, ()| {
            let store = open_store(file_system).unwrap();
            let prune_height = store.get_prune_height().0 as usize;
            assert!(
                [(0, 6), (20, 2)]
                    .contains(&(prune_height, list_files_in(file_system, "segments/").len()))
            );
            CHAIN.assert_blocks(&store, prune_height..=TIP);
        },
    );
}

#[test]
fn prunes_backfilled_blocks_before_the_later_ones_that_were_stored_first() {
    let (file_system, mut store) = create_store(0);
    CHAIN.install_base(&store, 20).unwrap();
    for (index, blocks) in CHAIN.blocks[1..=20].chunks(2).enumerate() {
        CHAIN.extend_store(&store, 21 + index);
        store.flush().unwrap();
        store.backfill_blocks(blocks).unwrap();
    }
    for expected in [5, 10, 15, 20] {
        store = open_store(&file_system).unwrap();
        let files = list_files_in(&file_system, "segments/");
        let size_bytes: u64 = files.iter().map(|file| file.1).sum();
        assert_eq!(size_bytes, store.get_segment_bytes());
        let policy = PrunePolicy {
            min_timestamp_ms: None,
            max_size_bytes: Some(size_bytes - 1),
        };
        let prune_height = store.prune_payloads(policy, Height(30)).unwrap();
        assert_eq!(prune_height, Height(expected));
        CHAIN.assert_blocks(&store, expected as usize..=TIP);
        assert_eq!(store.list_available_ranges(), [prune_height..=Height(30)]);
    }
}

#[test]
fn continues_after_a_lost_or_damaged_segment() {
    let (file_system, store) = create_store(TIP);
    file_system
        .remove_file("segments/0000000000.segment")
        .unwrap();
    for offset in [20, 80] {
        file_system.corrupt_byte("segments/0000000001.segment", offset, 1);
    }
    assert_eq!(
        store.prune_payloads(PRUNE_ALL, Height(24)).unwrap(),
        Height(20)
    );
    assert_eq!(store.list_available_ranges(), [Height(20)..=Height(30)]);
    assert_eq!(list_files_in(&file_system, "segments/").len(), 2);
}
