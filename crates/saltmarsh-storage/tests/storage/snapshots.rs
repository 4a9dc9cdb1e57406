use saltmarsh_storage::{FileSystem, MemoryFileSystem, Result, SnapshotStore};
use saltmarsh_types::{Height, NetworkId};

use crate::faults::{inject_every_fault, share_file_system};

const CHUNK_COUNT: u32 = 3;

fn open_snapshots(file_system: &MemoryFileSystem) -> Result<SnapshotStore> {
    SnapshotStore::open(share_file_system(file_system), NetworkId::default())
}

fn build_chunk(height: Height, index: u32) -> Vec<u8> {
    format!("chunk {index} at {height}").repeat(60).into_bytes()
}

fn complete_snapshot(store: &SnapshotStore, height: Height) -> Result<()> {
    for index in store
        .list_missing_chunks(height, CHUNK_COUNT)?
        .into_iter()
        .rev()
    {
        store.write_chunk(height, index, &build_chunk(height, index))?;
    }
    store.commit_snapshot(height, b"manifest", CHUNK_COUNT)
}

fn assert_snapshots_intact(store: &SnapshotStore) {
    for height in store.list_heights() {
        let snapshot = store.pin_snapshot(height).unwrap();
        assert_eq!(snapshot.manifest().as_ref(), b"manifest");
        (0..CHUNK_COUNT).for_each(|index| {
            assert_eq!(
                snapshot.read_chunk(index).unwrap(),
                build_chunk(height, index)
            )
        });
    }
}

#[test]
fn commit_is_atomic_through_every_fault() {
    inject_every_fault(
        &MemoryFileSystem::new(),
        |file_system, committed_height: &mut Option<Height>| {
            let store = open_snapshots(file_system)?;
            for height in [8, 16, 24].map(Height) {
                complete_snapshot(&store, height)?;
                *committed_height = Some(height);
            }
            Ok(())
        },
        |file_system| drop(open_snapshots(file_system)),
        |file_system, committed_height| {
            let store = open_snapshots(file_system).unwrap();
            assert!(committed_height.is_none_or(|height| store.list_heights().contains(&height)));
            for height in [24, 32].map(Height) {
                assert_snapshots_intact(&store);
                complete_snapshot(&store, height).unwrap();
            }
            assert_eq!(file_system.list_files().len(), 8);
        },
    );
}

#[test]
fn download_resumes_after_power_loss() {
    let file_system = MemoryFileSystem::new();
    let store = open_snapshots(&file_system).unwrap();
    for height in [16, 8].map(Height) {
        store.begin_download(height, b"description").unwrap();
        store
            .write_chunk(height, 1, &build_chunk(height, 1))
            .unwrap();
    }
    assert!(
        store
            .commit_snapshot(Height(8), b"manifest", CHUNK_COUNT)
            .is_err()
    );
    file_system.lose_power(0);

    let store = open_snapshots(&file_system).unwrap();
    assert_eq!(
        store.get_download().unwrap(),
        Some((Height(8), "description".into()))
    );
    assert_eq!(
        store.list_missing_chunks(Height(8), CHUNK_COUNT).unwrap(),
        [0, 2]
    );
    assert_eq!(store.read_chunk(Height(16), 1).unwrap(), None);
    complete_snapshot(&store, Height(8)).unwrap();
    assert_eq!(store.get_download().unwrap(), None);
    assert_snapshots_intact(&store);
}

#[test]
fn keeps_last_two_snapshots_and_pinned_ones() {
    let store = open_snapshots(&MemoryFileSystem::new()).unwrap();
    complete_snapshot(&store, Height(8)).unwrap();
    let pinned = store.pin_snapshot(Height(8));
    [16, 24, 32]
        .into_iter()
        .for_each(|height| complete_snapshot(&store, Height(height)).unwrap());
    assert_eq!(store.list_heights(), [8, 24, 32].map(Height));
    assert_snapshots_intact(&store);
    drop(pinned);
    store.remove_obsolete_snapshots().unwrap();
    assert_eq!(store.list_heights(), [24, 32].map(Height));
}

#[test]
fn detects_and_removes_corrupt_snapshot() {
    let original = MemoryFileSystem::new();
    complete_snapshot(&open_snapshots(&original).unwrap(), Height(8)).unwrap();
    for (path, size_bytes) in original.list_files() {
        for offset in 0..=size_bytes {
            let file_system = original.deep_copy();
            if !file_system.corrupt_byte(&path, offset, 0x40) {
                file_system.remove_file(&path).unwrap();
            }
            let store = open_snapshots(&file_system).unwrap();
            if let Some(snapshot) = store.pin_snapshot(Height(8)) {
                assert!((0..CHUNK_COUNT).any(|index| {
                    snapshot
                        .read_chunk(index)
                        .is_err_and(|error| error.is_corrupt())
                }));
            }
            store.remove_snapshot(Height(8)).unwrap();
            assert_eq!(file_system.list_files(), []);
        }
    }
}
