//! Local data returns without peers once it is readable again.

use saltmarsh_storage::{BlockStore, FileSystem, MemoryFileSystem, StorageError};
use saltmarsh_types::{Epoch, Header};

use crate::chain::{CHAIN, TIP, create_store, open_store};
use crate::faults::{UNREADABLE_BYTE, list_files_in, run_with_unreadable_page};

/// Makes every read of the files with `prefix` fail its checksum. A second call reverts that.
fn invert_files(file_system: &MemoryFileSystem, prefix: &str) {
    for (path, size_bytes) in list_files_in(file_system, prefix) {
        (0..size_bytes).for_each(|offset| assert!(file_system.corrupt_byte(&path, offset, 0xff)));
    }
}

fn read_everything(store: &BlockStore) {
    store.scrub(u64::MAX).unwrap();
    store.get_validator_set(Epoch(2)).unwrap();
    assert!(!store.list_missing_ranges().is_empty());
}

/// Does what backfill does when every peer has pruned the missing payloads.
fn abandon_payloads(store: &BlockStore) {
    let blocks = CHAIN.blocks.iter();
    let headers: Vec<Header> = blocks.map(|block| block.header.clone()).collect();
    store.backfill_headers(&headers).unwrap();
}

#[test]
fn temporary_read_errors_hide_nothing() {
    for prefix in [
        "segments/",
        "blocks/headers",
        "blocks/l",
        "finalizations/",
        "validator-sets/",
    ] {
        for (is_abandoned, should_restart) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            println!("{prefix}, abandoned: {is_abandoned}, restart: {should_restart}");
            let (file_system, mut store) = create_store(TIP);
            invert_files(&file_system, prefix);
            read_everything(&store);
            if is_abandoned && prefix == "segments/" {
                abandon_payloads(&store);
            }
            store.recheck_unavailable_data().unwrap();
            store.flush().unwrap();
            invert_files(&file_system, prefix);
            if should_restart {
                store = open_store(&file_system).unwrap();
            }
            store.recheck_unavailable_data().unwrap();
            assert_eq!(CHAIN.assert_complete(&store), TIP);
        }
    }
}

#[test]
fn finds_backfilled_blocks_whose_locations_are_damaged() {
    let (file_system, store) = create_store(0);
    CHAIN.install_base(&store, 24).unwrap();
    CHAIN.extend_store(&store, TIP);
    store.flush().unwrap();
    CHAIN.backfill_store(&store).unwrap();
    invert_files(&file_system, "blocks/locations.index");
    read_everything(&store);
    abandon_payloads(&store);
    store.recheck_unavailable_data().unwrap();
    assert_eq!(CHAIN.assert_complete(&store), TIP);
    assert_eq!(store.list_available_ranges().len(), 1);
}

#[test]
fn keeps_an_intact_block_whose_prefix_or_fingerprints_are_damaged() {
    for offset in [80, 114] {
        let (file_system, store) = create_store(TIP);
        file_system.corrupt_byte("segments/0000000000.segment", offset, 1);
        read_everything(&store);
        store.recheck_unavailable_data().unwrap();
        store.scrub(u64::MAX).unwrap();
        assert_eq!(CHAIN.assert_complete(&store), TIP);
    }
}

#[test]
fn start_while_the_whole_disk_is_unreadable_does_not_lower_the_tip() {
    let (file_system, _) = create_store(TIP);
    let intact = file_system.deep_copy();
    let toggle_fault = || {
        for (path, _) in intact.list_files() {
            for (offset, byte) in (0..).zip(intact.read_file(&path).unwrap().unwrap()) {
                file_system.corrupt_byte(&path, offset, byte ^ UNREADABLE_BYTE);
            }
        }
    };
    toggle_fault();
    assert!(matches!(
        open_store(&file_system),
        Err(StorageError::Io { .. })
    ));
    toggle_fault();
    let store = open_store(&file_system).unwrap();
    assert!(!store.is_tip_lowered());
    assert_eq!(CHAIN.assert_complete(&store), TIP);
}

#[test]
fn start_while_one_commit_file_is_unreadable_does_not_lower_the_tip() {
    for path in ["blocks/commit-0", "blocks/commit-1"] {
        let (file_system, store) = create_store(21);
        for tip in [24, TIP] {
            CHAIN.extend_store(&store, tip);
            store.flush().unwrap();
        }
        drop(store);
        // Refusing to start is correct.
        run_with_unreadable_page(&file_system, path, || drop(open_store(&file_system)));
        assert_eq!(
            CHAIN.assert_complete(&open_store(&file_system).unwrap()),
            TIP,
            "a temporary read error lowered the tip: {path}"
        );
    }
}
