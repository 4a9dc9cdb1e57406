//! Opening a WAL with arbitrary contents, and decoding its records.
//!
//! The parts of an input are the manifest and the log files. Checksums are recomputed, except where
//! the input has a zero checksum, so that mutations reach the parsers behind them.

use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_consensus::{Record, VoteMessage};
use saltmarsh_storage::{FileSystem, MemoryFileSystem, StorageError, Wal, WalConfig};
use saltmarsh_types::testing::{certify_vote, sign_vote};
use saltmarsh_types::{
    Block, Digest, Encode, Epoch, Header, NetworkId, ValidatorIndex, View, Vote,
};

use crate::{GENESIS, PART_SEPARATOR, decode_canonical, split_parts};

const NETWORK_ID: NetworkId = NetworkId(Digest::ZERO);
const OWNER: Digest = Digest::ZERO;
const MANIFEST_PATH: &str = "wal/manifest";
const SECTOR_BYTES: usize = 512;
/// A sector ends with its checksum and an 8-byte sequence number.
const CHECKSUM_END: usize = SECTOR_BYTES - 8;

fn open_wal(file_system: &MemoryFileSystem) -> Result<(Wal, Vec<Bytes>), StorageError> {
    let config = WalConfig {
        file_size_bytes: 4 * SECTOR_BYTES as u64,
        min_file_count: 2,
        ..WalConfig::default()
    };
    Wal::open(Arc::new(file_system.clone()), NETWORK_ID, OWNER, config)
}

fn get_log_path(file_id: u64) -> String {
    format!("wal/{file_id:010}.log")
}

fn update_checksum(salt: &[u8], bytes: &mut [u8]) {
    if let Some((contents, checksum)) = bytes
        .split_last_chunk_mut()
        .filter(|(_, checksum)| **checksum != [0; 4])
    {
        *checksum = crc32fast::hash(&[salt, contents].concat()).to_be_bytes();
    }
}

fn write_files(input: &[u8]) -> Result<MemoryFileSystem, StorageError> {
    let (file_system, parts) = (MemoryFileSystem::new(), split_parts(input));
    let mut manifest = parts[0].to_vec();
    update_checksum(&[], &mut manifest);
    file_system.replace_file(MANIFEST_PATH, &manifest)?;
    for (file_id, part) in (0u64..).zip(&parts[1..]) {
        let salt =
            crc32fast::hash(&[&NETWORK_ID.0.0[..], &OWNER.0, &file_id.to_be_bytes()].concat());
        let mut contents = part.to_vec();
        for sector in contents.chunks_exact_mut(SECTOR_BYTES) {
            update_checksum(&salt.to_be_bytes(), &mut sector[..CHECKSUM_END]);
        }
        file_system.replace_file(&get_log_path(file_id), &contents)?;
    }
    Ok(file_system)
}

/// A WAL that opens must keep its records, and a new one, through the next start.
pub fn check_input(input: &[u8]) {
    let file_system = write_files(input).expect("no fault is injected");
    let Ok((mut wal, mut expected)) = open_wal(&file_system) else {
        return;
    };
    for record in &expected {
        decode_canonical::<Record>(record);
    }
    wal.append(u128::MAX, |output| output.push(1));
    wal.sync().expect("no fault is injected");
    expected.push(Bytes::from_static(&[1]));
    let (reopened, records) = open_wal(&file_system).expect("the WAL opened before");
    assert_eq!((reopened.is_lost(), records), (wal.is_lost(), expected));
}

fn write_seeds(records: &[Record]) -> Result<Vec<Vec<u8>>, StorageError> {
    let file_system = MemoryFileSystem::new();
    Wal::create(Arc::new(file_system.clone()), OWNER)?;
    let (mut wal, _) = open_wal(&file_system)?;
    let mut seeds = Vec::new();
    for (key, record) in (2..11).zip(records.iter().cycle()) {
        wal.append(key, |output| record.encode(output));
        wal.sync()?;
        wal.get_releaser().release(key - 2);
        let mut parts = Vec::from_iter(file_system.read_file(MANIFEST_PATH)?);
        while let Some(contents) = file_system.read_file(&get_log_path(parts.len() as u64 - 1))? {
            parts.push(contents);
        }
        seeds.push(parts.join(PART_SEPARATOR));
    }
    Ok(seeds)
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (validators, vote, signer) = (
        GENESIS.validator_set(),
        Vote::nullify(Epoch(0), View(1)),
        ValidatorIndex(0),
    );
    write_seeds(&[
        Record::Vote(VoteMessage {
            signed: sign_vote(validators, vote, signer),
            shard: None,
        }),
        Record::Certificate(certify_vote(validators, vote, [signer])),
        Record::Block(Box::new(Block {
            header: Header::default(),
            payload: Bytes::new(),
        })),
    ])
    .expect("no fault is injected")
}
