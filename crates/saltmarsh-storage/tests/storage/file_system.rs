use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use saltmarsh_storage::{DiskFileSystem, FileSystem, MemoryFileSystem, StorageError};

#[test]
fn refuses_second_writer_but_allows_reader() {
    let directory = tempfile::tempdir().unwrap();
    let writer = DiskFileSystem::open(&directory).unwrap();
    writer.replace_file("file", b"contents").unwrap();
    assert!(matches!(
        DiskFileSystem::open(&directory),
        Err(StorageError::Locked { .. })
    ));

    let reader = DiskFileSystem::open_read_only(&directory).unwrap();
    assert_eq!(reader.read_file("file").unwrap().unwrap(), b"contents");
    assert!(reader.remove_file("file").is_err());
    assert!(
        reader
            .open_file("file")
            .unwrap()
            .unwrap()
            .write_at(0, b"x")
            .is_err()
    );

    drop(writer);
    DiskFileSystem::open(&directory).unwrap();
}

#[test]
fn disk_and_memory_store_unaligned_writes_alike() {
    let directory = tempfile::tempdir().unwrap();
    let file_systems: [&dyn FileSystem; 2] = [
        &DiskFileSystem::open(&directory).unwrap(),
        &MemoryFileSystem::new(),
    ];
    let expected: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    for file_system in file_systems {
        file_system.create_directory("data").unwrap();
        let file = file_system.create_file("data/first").unwrap();
        for &[start, end] in [0, 69, 2_500_001, 2_502_656, 3_000_000].array_windows() {
            let (left, right) = expected[start..end].split_at(50);
            file.write_uncached(start as u64, &[left, &[], right])
                .unwrap();
            assert!(file.read_at(0, expected.len()).unwrap() == expected[..end]);
        }
        file_system
            .rename_file("data/first", "data/second")
            .unwrap();
        assert_eq!(file_system.list_directory("data").unwrap(), ["second"]);
        assert_eq!(file_system.read_file("data/first").unwrap(), None);
    }
}

#[test]
fn power_loss_affects_only_unsynced_changes_and_follows_seed() {
    let original = MemoryFileSystem::new();
    original.replace_file("synced", &[1; 512]).unwrap();
    original
        .open_file("synced")
        .unwrap()
        .unwrap()
        .write_at(512, &[2; 2048])
        .unwrap();
    original.create_file("unsynced").unwrap().sync().unwrap();
    let read_after_power_loss = |seed| {
        let copy = original.deep_copy();
        copy.lose_power(seed);
        (
            copy.read_file("synced").unwrap().unwrap(),
            copy.list_files().len(),
        )
    };
    let outcomes: BTreeSet<_> = (0..64).map(read_after_power_loss).collect();
    assert_eq!(outcomes, (0..64).map(read_after_power_loss).collect());
    assert!(
        outcomes
            .iter()
            .all(|(contents, _)| contents.starts_with(&[1; 512]))
    );
    assert!(outcomes.iter().any(|(contents, _)| contents.contains(&0)));
    for expected in [(512, 1), (512, 2), (2560, 1), (2560, 2)] {
        assert!(
            outcomes
                .iter()
                .any(|(contents, file_count)| (contents.len(), *file_count) == expected)
        );
    }
    assert_eq!(original.get_total_size(), 2560);
}

#[test]
fn retrying_failed_sync_does_not_persist_its_writes() {
    let file_system = MemoryFileSystem::new();
    file_system.replace_file("file", b"old").unwrap();
    let file = file_system.open_file("file").unwrap().unwrap();
    file.write_at(0, b"new").unwrap();
    file_system.fail_sync_after(0);
    assert_eq!(
        file.sync().unwrap_err().to_string(),
        "cannot sync file: injected fault"
    );
    file.sync().unwrap();
    assert_eq!(file.read_at(0, 3).unwrap(), b"new");
    file_system.lose_power(0);
    assert_eq!(file_system.read_file("file").unwrap().unwrap(), b"old");
}

#[test]
fn new_data_directory_is_private_and_an_existing_one_keeps_its_mode() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("validator/data");
    let open_and_get_mode = || {
        DiskFileSystem::open(&path).unwrap();
        path.metadata().unwrap().permissions().mode() & 0o777
    };
    assert_eq!(open_and_get_mode(), 0o700);
    fs::set_permissions(&path, Permissions::from_mode(0o750)).unwrap();
    assert_eq!(open_and_get_mode(), 0o750);
}
