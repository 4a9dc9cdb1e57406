use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_storage::{FileSystem, MemoryFileSystem, Result, StorageError, Wal, WalConfig};
use saltmarsh_types::{Digest, NetworkId};

use crate::faults::{
    inject_every_fault, list_files_in, run_with_unreadable_page, share_file_system, truncate_file,
};

const NETWORK_ID: NetworkId = NetworkId(Digest([1; 32]));
const OWNER: Digest = Digest([2; 32]);
const CONFIG: WalConfig = WalConfig {
    file_size_bytes: 4096,
    min_file_count: 3,
    shrink_delay_syncs: 8,
};
const FIRST_FILE: &str = "wal/0000000000.log";

fn create_wal() -> MemoryFileSystem {
    let file_system = MemoryFileSystem::new();
    Wal::create(share_file_system(&file_system), OWNER).unwrap();
    file_system
}

fn open_wal(file_system: &MemoryFileSystem) -> Result<(Wal, Vec<Bytes>)> {
    Wal::open(share_file_system(file_system), NETWORK_ID, OWNER, CONFIG)
}

fn write_record(wal: &mut Wal, retention_key: u128, record: &[u8]) -> Result<()> {
    wal.append(retention_key, |output| output.extend_from_slice(record));
    wal.sync()
}

/// Returns a record that consists of its `index`. Record 20 exceeds a file.
fn build_record(index: u8) -> Vec<u8> {
    vec![
        index;
        if index == 20 {
            9000
        } else {
            1 + usize::from(index) * 577 % 1900
        }
    ]
}

/// Returns a WAL with records 0 to 5, which span two files.
fn create_filled_wal() -> (MemoryFileSystem, Vec<Vec<u8>>) {
    let file_system = create_wal();
    let records: Vec<_> = (0..6).map(build_record).collect();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    records
        .iter()
        .for_each(|record| write_record(&mut wal, 1, record).unwrap());
    (file_system, records)
}

#[derive(Default)]
struct Progress {
    synced_count: u8,
    released_count: u8,
}

#[test]
fn keeps_synced_records_through_every_fault() {
    inject_every_fault(
        &create_wal(),
        |file_system, progress: &mut Progress| {
            let (mut wal, _) = open_wal(file_system)?;
            for index in 0..60 {
                write_record(&mut wal, index.into(), &build_record(index))?;
                progress.synced_count += 1;
                if index > 14 {
                    progress.released_count = index - 1;
                    wal.get_releaser().release(u128::from(index - 2));
                }
            }
            Ok(())
        },
        |file_system| drop(open_wal(file_system)),
        |file_system, progress| {
            let (mut wal, mut records) = open_wal(file_system).unwrap();
            assert!(!wal.is_lost());
            assert!(
                records
                    .iter()
                    .all(|record| *record == build_record(record[0]))
            );
            let indexes: Vec<u8> = records.iter().map(|record| record[0]).collect();
            assert!(indexes.is_sorted_by(|left, right| left < right));
            assert!(
                (progress.released_count..progress.synced_count)
                    .all(|index| indexes.contains(&index))
            );
            assert!(wal.get_discarded_key() < Some(progress.released_count.into()));

            // Replayed records are durable, and no remnant follows a new record.
            for _ in 0..2 {
                let copy = file_system.deep_copy();
                copy.lose_power(file_system.get_operation_count());
                let (reopened, replayed) = open_wal(&copy).unwrap();
                assert!(!reopened.is_lost());
                assert_eq!(replayed, records);
                write_record(&mut wal, 99, b"new").unwrap();
                records.push(Bytes::from_static(b"new"));
            }
        },
    );
}

#[test]
fn repeated_torn_writes_never_lose_or_mix_records() {
    for seed in 0..200 {
        let (file_system, mut random) = (create_wal(), ChaCha8Rng::seed_from_u64(seed));
        let (mut expected, mut unsynced) = (Vec::new(), Vec::new());
        for round in 0..20 {
            let (mut wal, records) = open_wal(&file_system).unwrap();
            if records.len() > expected.len() {
                expected.push(unsynced);
            }
            assert!(!wal.is_lost() && records == expected, "seed {seed}");
            unsynced = vec![round; 1500];
            file_system.fail_after(1);
            write_record(&mut wal, 1, &unsynced).unwrap_err();
            file_system.lose_power(random.random());
            file_system.clear_faults();
        }
    }
}

#[test]
fn refuses_all_writes_after_failed_sync() {
    let file_system = create_wal();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    file_system.fail_sync_after(0);
    assert!(matches!(
        write_record(&mut wal, 1, b"vote"),
        Err(StorageError::Io {
            operation: "sync",
            ..
        })
    ));
    for result in [
        wal.sync(),
        write_record(&mut wal, 1, b"next"),
        wal.clear_lost(),
    ] {
        assert!(matches!(result, Err(StorageError::Poisoned { .. })));
    }
}

#[test]
fn missing_wal_stays_lost_through_every_fault() {
    inject_every_fault(
        &MemoryFileSystem::new(),
        |file_system, (): &mut ()| write_record(&mut open_wal(file_system)?.0, 1, b"record"),
        |file_system| drop(open_wal(file_system)),
        |file_system, ()| assert!(open_wal(file_system).unwrap().0.is_lost()),
    );
}

#[test]
fn lost_flag_changes_are_durable() {
    let (file_system, expected) = create_filled_wal();
    for is_lost in [true, false] {
        let (mut wal, _) = open_wal(&file_system).unwrap();
        if is_lost {
            wal.mark_lost()
        } else {
            wal.clear_lost()
        }
        .unwrap();
        file_system.lose_power(0);
        let (wal, records) = open_wal(&file_system).unwrap();
        assert_eq!(wal.is_lost(), is_lost);
        assert_eq!(records, expected);
    }
}

#[test]
fn removed_or_truncated_file_marks_wal_lost() {
    let (original, _) = create_filled_wal();
    for (path, size_bytes) in original.list_files() {
        let (removed, truncated) = (original.deep_copy(), original.deep_copy());
        removed.remove_file(&path).unwrap();
        truncate_file(&truncated, &path, size_bytes / 2);
        for file_system in [&removed, &truncated, &removed, &truncated] {
            assert!(open_wal(file_system).unwrap().0.is_lost(), "{path}");
        }
    }
}

#[test]
fn drops_unsynced_suffix_torn_at_every_byte() {
    let file_system = create_wal();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    // These writes cover zeros, stale frames and the start of a recycled file.
    for index in 1..9 {
        wal.get_releaser()
            .release(u128::from(index).saturating_sub(2));
        let before = file_system.deep_copy();
        let (_, expected) = open_wal(&before.deep_copy()).unwrap();
        write_record(&mut wal, index.into(), &[index; 1000]).unwrap();
        for (path, _) in file_system.list_files() {
            let [old, new] =
                [&before, &file_system].map(|version| version.read_file(&path).unwrap().unwrap());
            for length in (0..new.len()).filter(|&offset| old[offset] != new[offset]) {
                let torn = before.deep_copy();
                torn.replace_file(&path, &[&new[..length], &old[length..]].concat())
                    .unwrap();
                let (wal, records) = open_wal(&torn).unwrap();
                assert!(!wal.is_lost(), "{path} torn at {length}");
                assert!(records == expected || records[records.len() - 1] == [index; 1000][..]);
            }
        }
    }
}

#[test]
fn corruption_of_any_byte_is_harmless_or_marks_wal_lost() {
    let (original, expected) = create_filled_wal();
    let mut lost_count = 0;
    for (path, size_bytes) in original.list_files() {
        for offset in 0..size_bytes {
            let file_system = original.deep_copy();
            assert!(file_system.corrupt_byte(&path, offset, 1 + (offset % 255) as u8));
            let (wal, records) = open_wal(&file_system).unwrap();
            assert!(wal.is_lost() || records == expected, "{path} at {offset}");
            assert!(
                records
                    .iter()
                    .all(|record| expected.contains(&record.to_vec()))
            );
            lost_count += usize::from(wal.is_lost());
        }
    }
    assert!(lost_count > expected.concat().len());
}

#[test]
fn random_overwrite_is_harmless_or_marks_wal_lost() {
    let (original, expected) = create_filled_wal();
    let files = list_files_in(&original, "wal/0");
    for seed in 0..5000 {
        let (file_system, mut random) = (original.deep_copy(), ChaCha8Rng::seed_from_u64(seed));
        let (path, size_bytes) = &files[random.random_range(0..files.len())];
        let offset = random.random_range(0..*size_bytes);
        for offset in offset..offset + random.random_range(1..700) {
            file_system.corrupt_byte(path, offset, random.random());
        }
        let (wal, records) = open_wal(&file_system).unwrap();
        assert!(wal.is_lost() || records == expected, "seed {seed}");
    }
}

#[test]
fn record_that_contains_later_frames_is_never_replayed_as_them() {
    let write_history = |first_record: &[u8], small_record_count| {
        let file_system = create_wal();
        let (mut wal, _) = open_wal(&file_system).unwrap();
        wal.get_releaser().release(1);
        write_record(&mut wal, 1, first_record).unwrap();
        (0..small_record_count).for_each(|index| write_record(&mut wal, 1, &[index]).unwrap());
        file_system
    };
    // Records 8 to 15 recycle the first file. Embed the frames of 10 to 15 at every alignment.
    let future = write_history(&[0; 3072], 16)
        .read_file(FIRST_FILE)
        .unwrap()
        .unwrap();
    for shift in 0..512 {
        let file_system = write_history(&future[512 + shift..][..3072], 10);
        let (wal, records) = open_wal(&file_system).unwrap();
        assert!(!wal.is_lost());
        assert_eq!(records, [vec![8], vec![9]]);
    }
}

#[test]
fn steady_state_sync_is_one_write_and_one_sync() {
    let file_system = create_wal();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    let (files, operation_count) = (file_system.list_files(), file_system.get_operation_count());
    for key in 2..502 {
        write_record(&mut wal, key, &[7; 700]).unwrap();
        wal.sync().unwrap();
        wal.get_releaser().release(key - 2);
    }
    assert_eq!(file_system.get_operation_count() - operation_count, 1000);
    assert_eq!(file_system.list_files(), files);
}

#[test]
fn grows_for_large_record_and_shrinks_around_unreleased_one() {
    let file_system = create_wal();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    let large_record = vec![3; 13 << 20];
    write_record(&mut wal, u128::MAX, b"unreleased").unwrap();
    write_record(&mut wal, 5, &large_record).unwrap();
    assert!(open_wal(&file_system.deep_copy()).unwrap().1[1] == large_record);

    wal.get_releaser().release(9);
    (0..100).for_each(|_| write_record(&mut wal, 1, b"released").unwrap());
    assert_eq!(wal.get_size_bytes(), 3 * CONFIG.file_size_bytes);
    assert!(file_system.get_total_size() < 4 * CONFIG.file_size_bytes);
    let (wal, records) = open_wal(&file_system).unwrap();
    assert_eq!(records[0], b"unreleased"[..]);
    assert_eq!(wal.get_discarded_key(), Some(5));
}

#[test]
fn refuses_other_network_other_owner_and_second_creation() {
    let (file_system, expected) = create_filled_wal();
    for (network_id, owner) in [(NetworkId(OWNER), OWNER), (NETWORK_ID, Digest::ZERO)] {
        let result = Wal::open(share_file_system(&file_system), network_id, owner, CONFIG);
        assert!(matches!(result, Err(StorageError::Mismatch { .. })));
    }
    assert!(Wal::create(share_file_system(&file_system), OWNER).is_err());
    assert_eq!(open_wal(&file_system).unwrap().1, expected);
}

#[test]
fn sector_matches_documented_format() {
    let file_system = create_wal();
    write_record(&mut open_wal(&file_system).unwrap().0, 7, b"vote").unwrap();
    // The first open wrote the empty frame 1.
    let sequence = 2u64.to_be_bytes();
    let body = [
        &[0, 0][..],
        &7u128.to_be_bytes(),
        &4u32.to_be_bytes(),
        b"vote",
    ]
    .concat();
    let mut data = [&(body.len() as u64).to_be_bytes()[..], &body].concat();
    data.resize(492, 0);
    let salt = crc32fast::hash(&[&NETWORK_ID.0.0[..], &OWNER.0, &[0; 8]].concat());
    let checksum = crc32fast::hash(&[&salt.to_be_bytes()[..], &sequence, &data].concat());
    let expected = [&sequence[..], &data, &checksum.to_be_bytes(), &sequence].concat();
    assert_eq!(
        file_system.read_file(FIRST_FILE).unwrap().unwrap()[512..1024],
        expected
    );
}

#[test]
fn refuses_intact_manifest_of_later_format_version() {
    for version in [1, 3, 4, 5] {
        let mut manifest = [&b"SM1:WALM"[..], &[version], &[0; 32], &OWNER.0, &[0, 0]].concat();
        manifest.extend(crc32fast::hash(&manifest).to_be_bytes());
        let file_system = MemoryFileSystem::new();
        file_system.replace_file("wal/manifest", &manifest).unwrap();
        let result = open_wal(&file_system)
            .map(|(wal, _)| wal.is_lost())
            .map_err(|error| error.to_string());
        let expected = if version <= 4 {
            Ok(false)
        } else {
            Err("wal/manifest has format version 5, which a later release wrote; install that release".to_owned())
        };
        assert_eq!(result, expected);
        // Releases 0.1.0 and 0.2.0 refuse every version except 1, and 0.3.0 those above 3.
        let manifest = file_system.read_file("wal/manifest").unwrap().unwrap();
        assert_eq!(manifest[8], version.max(4));
    }
}

#[test]
fn clearing_lost_flag_syncs_earlier_records() {
    let file_system = MemoryFileSystem::new();
    let (mut wal, _) = open_wal(&file_system).unwrap();
    wal.append(1, |output| output.push(7));
    wal.clear_lost().unwrap();
    file_system.lose_power(0);
    assert_eq!(open_wal(&file_system).unwrap().1, [vec![7]]);
}

#[test]
fn manifest_with_the_largest_file_id_marks_wal_lost() {
    let file_list = [&[1][..], &u64::MAX.to_be_bytes(), &512u64.to_be_bytes()].concat();
    let mut manifest = [
        &b"SM1:WALM"[..],
        &[1],
        &NETWORK_ID.0.0,
        &OWNER.0,
        &[0],
        &file_list,
    ]
    .concat();
    manifest.extend(crc32fast::hash(&manifest).to_be_bytes());
    let file_system = MemoryFileSystem::new();
    file_system.replace_file("wal/manifest", &manifest).unwrap();
    assert!(open_wal(&file_system).unwrap().0.is_lost());
}

#[test]
fn start_while_one_page_is_unreadable_loses_no_record() {
    let (file_system, expected) = create_filled_wal();
    for path in [FIRST_FILE, "wal/manifest"] {
        run_with_unreadable_page(&file_system, path, || {
            let error = open_wal(&file_system).err().unwrap();
            assert!(error.to_string().contains(path), "{error}");
        });
    }
    let (wal, records) = open_wal(&file_system).unwrap();
    assert!(
        records == expected,
        "a temporary read error lost synced records: {} of {} remain",
        records.len(),
        expected.len()
    );
    assert!(!wal.is_lost());
}

#[cfg(target_os = "linux")]
#[test]
fn unreleased_records_keep_only_one_file_open() {
    let directory = tempfile::tempdir().unwrap();
    let wal_directory = directory.path().canonicalize().unwrap().join("wal");
    let count_open_files = || {
        let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = entries.filter_map(|entry| entry.path().read_link().ok());
        paths
            .filter(|path| path.starts_with(&wal_directory))
            .count()
    };
    let file_system = saltmarsh_storage::DiskFileSystem::open(directory.path()).unwrap();
    let file_system = std::sync::Arc::new(file_system);
    Wal::create(file_system.clone(), OWNER).unwrap();
    for expected_count in [0, 10] {
        let (mut wal, records) = Wal::open(file_system.clone(), NETWORK_ID, OWNER, CONFIG).unwrap();
        assert_eq!(records.len(), expected_count);
        (0..10).for_each(|_| write_record(&mut wal, 1, &[1; 3000]).unwrap());
        assert_eq!(count_open_files(), 1);
    }
}

#[test]
fn frame_of_several_writes_is_whole_or_absent_after_every_fault() {
    let suffix = Bytes::from_iter((0..600_000_u32).map(|index| (index % 251) as u8));
    let expected = [
        b"vote".to_vec(),
        [b"header", &suffix[..]].concat(),
        b"certificate".to_vec(),
    ];
    inject_every_fault(
        &create_wal(),
        |file_system, is_synced: &mut bool| {
            let (mut wal, _) = open_wal(file_system)?;
            wal.append(1, |output| output.extend_from_slice(b"vote"));
            wal.append_with_suffix(
                1,
                |output| output.extend_from_slice(b"header"),
                suffix.clone(),
            );
            write_record(&mut wal, 1, b"certificate")?;
            *is_synced = true;
            Ok(())
        },
        |file_system| drop(open_wal(file_system)),
        |file_system, is_synced| {
            let (wal, records) = open_wal(file_system).unwrap();
            assert!(!wal.is_lost());
            assert!(records == expected || (records.is_empty() && !is_synced));
        },
    );
}
