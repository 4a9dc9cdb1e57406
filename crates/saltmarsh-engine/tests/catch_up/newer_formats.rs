//! Intact files of a later release, built as `docs/developers/storage-formats.md` specifies.

use std::sync::Arc;

use saltmarsh_engine::{EngineConfig, EngineError, open_engine};
use saltmarsh_storage::{FileSystem, MemoryFileSystem, SnapshotStore, StorageError, Wal};

use crate::cluster::{CHECKPOINT_INTERVAL_BLOCKS, Cluster, SUBJECT};

const UNKNOWN_VERSION: u8 = 99;
const ENVELOPE_VERSION_OFFSET: usize = 8;
const COMMIT_TIP_OFFSET: usize = 49;

fn set_envelope_version(envelope: &mut [u8], offset: usize) {
    envelope[offset] = UNKNOWN_VERSION;
    let (contents, checksum) = envelope.split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(contents).to_be_bytes();
}

fn set_commit_version(disk: &MemoryFileSystem, offset: usize) {
    let salt = crc32fast::hash(b"SM1:COMT").to_be_bytes();
    for path in ["blocks/commit-0", "blocks/commit-1"] {
        let mut file = disk.read_file(path).unwrap().unwrap();
        let sectors = file.as_chunks_mut::<512>().0;
        let mut data: Vec<u8> = sectors
            .iter()
            .flat_map(|sector| &sector[8..500])
            .copied()
            .collect();
        let (length, body) = data.split_first_chunk_mut().unwrap();
        let length = u64::from_be_bytes(*length) as usize;
        set_envelope_version(&mut body[..length], offset);
        for (sector, data) in sectors.iter_mut().zip(data[..8 + length].chunks(492)) {
            sector[8..][..data.len()].copy_from_slice(data);
            let checksum = crc32fast::hash(&[&salt, &sector[..500]].concat());
            sector[500..504].copy_from_slice(&checksum.to_be_bytes());
        }
        disk.replace_file(path, &file).unwrap();
    }
}

/// Stores `UNKNOWN_VERSION` in `location`, and returns the name of its field.
fn store_unknown_version(
    config: &EngineConfig,
    disk: &MemoryFileSystem,
    location: &str,
) -> &'static str {
    let (file_system, network_id) = (Arc::new(disk.clone()), *config.genesis.network_id());
    match location {
        "WAL manifest" => {
            let mut manifest = disk.read_file("wal/manifest").unwrap().unwrap();
            set_envelope_version(&mut manifest, ENVELOPE_VERSION_OFFSET);
            disk.replace_file("wal/manifest", &manifest).unwrap();
            "format version"
        }
        "WAL block" => {
            let (mut wal, _) =
                Wal::open(file_system, network_id, config.wal_owner, config.wal).unwrap();
            wal.append(u128::MAX, |output| output.extend([2, UNKNOWN_VERSION]));
            wal.sync().unwrap();
            "header version"
        }
        "commit" => {
            set_commit_version(disk, ENVELOPE_VERSION_OFFSET);
            "format version"
        }
        "tip" => {
            set_commit_version(disk, COMMIT_TIP_OFFSET);
            "header version"
        }
        _ => {
            let snapshots = SnapshotStore::open(file_system, network_id).unwrap();
            let snapshot = snapshots.pin_snapshot(snapshots.list_heights()[0]).unwrap();
            let manifest = [&[UNKNOWN_VERSION], &snapshot.manifest()[1..]].concat();
            snapshots
                .commit_snapshot(snapshot.height(), &manifest, snapshot.chunk_count())
                .unwrap();
            "snapshot version"
        }
    }
}

#[test]
fn start_on_a_newer_format_fails_before_any_write() {
    let mut cluster = Cluster::new(4);
    cluster.finalize_blocks(2 * CHECKPOINT_INTERVAL_BLOCKS);
    let config = &cluster.configs[SUBJECT];
    for location in ["WAL manifest", "WAL block", "commit", "tip", "snapshot"] {
        let disk = cluster.disks[SUBJECT].deep_copy();
        let expected_field = store_unknown_version(config, &disk, location);
        let read_files = || {
            let files = disk.list_files().into_iter();
            Vec::from_iter(files.map(|(path, _)| (disk.read_file(&path).unwrap(), path)))
        };
        let expected_files = read_files();
        let error = open_engine(config.clone(), Arc::new(disk.clone()), 0, cluster.get_now()).err();
        assert!(
            matches!(error, Some(EngineError::Storage(StorageError::NewerFormat { field, .. })) if field == expected_field),
            "{location}: {error:?}"
        );
        assert!(read_files() == expected_files, "{location}");
    }
}
