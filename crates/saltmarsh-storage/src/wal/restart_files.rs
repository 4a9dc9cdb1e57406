//! The small files beside the WAL that a coordinated restart reads. They are lost with the WAL.

use std::collections::BTreeMap;

use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Encode, Reader, RestartRecord, ValidatorId, impl_struct_codec,
};

use crate::Result;
use crate::envelope::{DataDirectory, Tag};

const LOST_PROCESS_PATH: &str = "wal/lost-process";
const LOST_PROCESS_TAG: Tag = b"SM5:WALL";
const PEER_PROCESSES_PATH: &str = "wal/peer-processes";
const PEER_PROCESSES_TAG: Tag = b"SM5:WALP";
const SIGNED_RECORD_PATH: &str = "wal/signed-restart";
const SIGNED_RECORD_TAG: Tag = b"SM5:WALR";
const MAX_PROCESS_COUNT: usize = 1 << 16;

/// The random ID of the latest known process of each validator.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ProcessIds(pub BTreeMap<ValidatorId, u128>);

struct ProcessEntry(ValidatorId, u128);

impl_struct_codec!(ProcessEntry { 0, 1 });

impl Encode for ProcessIds {
    fn encode(&self, output: &mut Vec<u8>) {
        let entries = self.0.iter();
        let entries = entries.map(|(&validator, &id)| ProcessEntry(validator, id));
        write_list(output, &Vec::from_iter(entries));
    }
}

impl Decode for ProcessIds {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let entries: Vec<ProcessEntry> = reader.read_list("process count", MAX_PROCESS_COUNT)?;
        if !entries.is_sorted_by(|first, second| first.0 < second.0) {
            let reason = "the validator IDs are not ascending";
            return Err(DecodeError::invalid("process IDs", reason));
        }
        Ok(Self(
            entries.iter().map(|entry| (entry.0, entry.1)).collect(),
        ))
    }
}

/// A handle for any thread. Every write is durable, and a damaged file reads as absent.
#[derive(Clone)]
pub struct RestartFiles(pub(super) DataDirectory);

impl RestartFiles {
    /// Returns the ID of the latest process that has run with a lost WAL, unless the WAL has recovered.
    pub fn read_lost_process_id(&self) -> Result<Option<u128>> {
        self.0.read_value(LOST_PROCESS_PATH, LOST_PROCESS_TAG)
    }

    pub fn write_lost_process_id(&self, process_id: Option<u128>) -> Result<()> {
        match process_id {
            Some(id) => self.0.write_value(LOST_PROCESS_PATH, LOST_PROCESS_TAG, &id),
            None if self.read_lost_process_id()?.is_none() => Ok(()),
            None => {
                self.0.file_system.remove_file(LOST_PROCESS_PATH)?;
                self.0.file_system.sync_directory(super::DIRECTORY)
            }
        }
    }

    pub fn read_peer_process_ids(&self) -> Result<ProcessIds> {
        let ids = self.0.read_value(PEER_PROCESSES_PATH, PEER_PROCESSES_TAG)?;
        Ok(ids.unwrap_or_default())
    }

    pub fn write_peer_process_ids(&self, ids: &ProcessIds) -> Result<()> {
        self.0
            .write_value(PEER_PROCESSES_PATH, PEER_PROCESSES_TAG, ids)
    }

    /// Returns the restart record that this validator has signed last.
    pub fn read_signed_record(&self) -> Result<Option<RestartRecord>> {
        self.0.read_value(SIGNED_RECORD_PATH, SIGNED_RECORD_TAG)
    }

    pub fn write_signed_record(&self, record: &RestartRecord) -> Result<()> {
        self.0
            .write_value(SIGNED_RECORD_PATH, SIGNED_RECORD_TAG, record)
    }
}
