use saltmarsh_storage::{Lookup, MissingRanges, StorageError};
use saltmarsh_types::{Epoch, Header, Height};

use crate::chain::{CHAIN, TIP, create_store, open_store};
use crate::faults::{inject_every_fault, truncate_file};

#[test]
fn base_serves_new_blocks_and_lists_gap() {
    let (_, store) = create_store(3);
    CHAIN.install_base(&store, 24).unwrap();
    CHAIN.extend_store(&store, TIP);
    CHAIN.assert_blocks(&store, 25..=TIP);
    CHAIN.assert_history_path(&store, 24, TIP);
    assert_eq!(store.get_block(Height(24)).unwrap(), Lookup::Missing);
    assert_eq!(
        store.get_history_path(Height(2), 30).unwrap(),
        Lookup::Missing
    );
    assert_eq!(
        store.list_available_ranges(),
        [Height(0)..=Height(3), Height(25)..=Height(30)]
    );
    let expected = MissingRanges {
        heights: vec![Height(4)..=Height(24)],
        headers: vec![Height(4)..=Height(23)],
        payloads: vec![Height(4)..=Height(24)],
        validator_sets: vec![Epoch(1)..=Epoch(1)],
        epoch_finalizations: vec![Epoch(0)..=Epoch(1)],
    };
    assert_eq!(store.list_missing_ranges(), expected);
}

#[test]
fn backfills_any_base_in_any_order() {
    for base in 1..TIP {
        let (_, store) = create_store(0);
        CHAIN.install_base(&store, base).unwrap();
        CHAIN.extend_store(&store, TIP);
        store
            .backfill_blocks(&CHAIN.blocks[base / 2..base])
            .unwrap();
        CHAIN.backfill_store(&store).unwrap();
        assert_eq!(CHAIN.assert_complete(&store), TIP);
    }
}

#[test]
fn backfill_resumes_after_every_fault() {
    let catch_up = |file_system: &_, has_base: &mut bool| {
        let store = open_store(file_system)?;
        assert!(!store.is_tip_lowered());
        if store.get_tip().height < Height(24) {
            assert!(!*has_base);
            CHAIN.install_base(&store, 24)?;
        }
        *has_base = true;
        CHAIN.extend_store(&store, TIP);
        CHAIN.assert_blocks(&store, 25..=TIP);
        CHAIN.backfill_store(&store)
    };
    inject_every_fault(
        &create_store(3).0,
        catch_up,
        |file_system| drop(open_store(file_system)),
        |file_system, &(mut has_base)| {
            catch_up(file_system, &mut has_base).unwrap();
            file_system.lose_power(file_system.get_operation_count());
            assert_eq!(
                CHAIN.assert_complete(&open_store(file_system).unwrap()),
                TIP
            );
        },
    );
}

#[test]
fn headers_alone_restore_proofs_and_mark_payloads_pruned() {
    let (_, store) = create_store(0);
    CHAIN.install_base(&store, 8).unwrap();
    CHAIN.extend_store(&store, 9);
    let headers: Vec<_> = CHAIN.blocks[..=9]
        .iter()
        .map(|block| block.header.clone())
        .collect();
    store.backfill_headers(&headers).unwrap();
    assert!(store.list_missing_ranges().is_empty());
    assert_eq!(store.get_block(Height(2)).unwrap(), Lookup::Pruned);
    assert!(store.get_block(Height(9)).unwrap().is_available());
    CHAIN.assert_history_path(&store, 2, 9);

    store.backfill_blocks(&CHAIN.blocks[1..=8]).unwrap();
    CHAIN.assert_complete(&store);
}

#[test]
fn rejects_data_that_contradicts_stored_chain() {
    let (_, store) = create_store(3);
    CHAIN.install_base(&store, 8).unwrap();
    let expected = store.list_missing_ranges();
    let forge_header = |height: usize| Header {
        parent: Default::default(),
        ..CHAIN.blocks[height].header.clone()
    };
    for result in [
        store.backfill_headers(&[forge_header(4)]),
        store.backfill_headers(&[forge_header(7)]),
        store.backfill_headers(&[forge_header(5), forge_header(6)]),
        store.backfill_blocks(&CHAIN.blocks[8..=9]),
        store.install_base(
            &CHAIN.blocks[10].header,
            CHAIN.build_frontier(9),
            CHAIN.validator_sets[0].clone(),
        ),
        CHAIN.install_base(&store, 8),
    ] {
        assert!(matches!(result, Err(StorageError::InvalidArgument { .. })));
    }
    assert_eq!(store.list_missing_ranges(), expected);
}

#[test]
fn blocks_after_base_stay_provable_after_power_loss() {
    for seed in 0..16 {
        let (file_system, store) = create_store(0);
        CHAIN.install_base(&store, 22).unwrap();
        CHAIN.extend_store(&store, TIP);
        store.flush().unwrap();
        file_system.lose_power(seed);
        CHAIN.assert_blocks(&open_store(&file_system).unwrap(), 23..=TIP);
    }
}

#[test]
fn interrupted_index_rebuild_finds_backfilled_blocks() {
    let (initial, store) = create_store(0);
    CHAIN.install_base(&store, 24).unwrap();
    CHAIN.extend_store(&store, TIP);
    CHAIN.backfill_store(&store).unwrap();
    truncate_file(&initial, "blocks/locations.index", 100);
    inject_every_fault(
        &initial,
        |file_system, (): &mut ()| open_store(file_system).map(drop),
        |file_system| drop(open_store(file_system)),
        |file_system, ()| {
            assert_eq!(
                CHAIN.assert_complete(&open_store(file_system).unwrap()),
                TIP
            )
        },
    );
}
