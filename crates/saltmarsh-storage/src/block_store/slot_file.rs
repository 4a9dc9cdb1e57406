//! A sparse array of fixed-size, individually checksummed values.
//!
//! A slot that was never written, was torn or is damaged reads as absent.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_types::{Decode, Encode};

use crate::envelope::{CHECKSUM_BYTES, DataDirectory, ENVELOPE_BYTES, Tag, compute_checksum};
use crate::{File, Result};

pub(super) struct SlotFile {
    /// `None` if a read-only directory lacks the file.
    file: Option<Box<dyn File>>,
    /// Receives the writes if the directory is read-only.
    overlay: Option<Mutex<BTreeMap<u64, Bytes>>>,
    /// The empty envelope at the start of the file.
    envelope: Vec<u8>,
    value_bytes: usize,
    /// Whether the envelope was intact at open.
    pub was_initialized: bool,
}

impl SlotFile {
    /// Opens or creates `path`.
    pub fn open(
        directory: &DataDirectory,
        path: &str,
        tag: Tag,
        value_bytes: usize,
    ) -> Result<Self> {
        let file_system = &directory.file_system;
        let mut file = file_system.open_file(path)?;
        let mut was_initialized = false;
        if let Some(file) = &file {
            was_initialized = directory
                .decode_envelope(path, tag, file.read_at(0, ENVELOPE_BYTES)?.into())?
                .is_some();
        } else if !file_system.is_read_only() {
            file = Some(file_system.create_file(path)?);
        }
        Ok(Self {
            file,
            overlay: file_system.is_read_only().then(Mutex::default),
            envelope: directory.encode_envelope(tag, &[]),
            value_bytes,
            was_initialized,
        })
    }

    fn get_writable_file(&self) -> Option<&dyn File> {
        self.file.as_deref().filter(|_| self.overlay.is_none())
    }

    /// Durably sets the value that `was_initialized` has at the next open.
    pub fn set_initialized(&self, is_initialized: bool) -> Result<()> {
        if let Some(file) = self.get_writable_file() {
            file.write_at(
                0,
                if is_initialized {
                    &self.envelope
                } else {
                    &[0; ENVELOPE_BYTES]
                },
            )?;
        }
        self.sync()
    }

    fn get_offset(&self, index: u64) -> u64 {
        ENVELOPE_BYTES as u64 + index * (self.value_bytes + CHECKSUM_BYTES) as u64
    }

    fn compute_slot_checksum(&self, index: u64, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
        compute_checksum(&[
            &self.envelope[..ENVELOPE_BYTES - CHECKSUM_BYTES],
            &index.to_be_bytes(),
            value,
        ])
    }

    /// Returns the number of slots, present or absent, that the file's size covers.
    pub fn get_slot_count(&self) -> Result<u64> {
        let size_bytes = self.file.as_ref().map_or(Ok(0), |file| file.get_size())?;
        Ok(size_bytes.saturating_sub(ENVELOPE_BYTES as u64)
            / (self.value_bytes + CHECKSUM_BYTES) as u64)
    }

    pub fn read_slot<T: Decode>(&self, index: u64) -> Result<Option<T>> {
        let mut value = self
            .overlay
            .as_ref()
            .and_then(|overlay| overlay.lock().get(&index).cloned());
        if value.is_none()
            && let Some(file) = &self.file
        {
            let slot = Bytes::from(
                file.read_at(self.get_offset(index), self.value_bytes + CHECKSUM_BYTES)?,
            );
            value = slot
                .split_at_checked(self.value_bytes)
                .filter(|_| slot.iter().any(|&byte| byte != 0))
                .filter(|(value, checksum)| *checksum == self.compute_slot_checksum(index, value))
                .map(|(value, _)| slot.slice_ref(value));
        }
        Ok(value.and_then(|value| T::from_bytes(value).ok()))
    }

    /// Writes `values` by index, with one write per run of consecutive indexes.
    pub fn write_slots<T: Encode>(&self, values: &BTreeMap<u64, T>) -> Result<()> {
        if let Some(overlay) = &self.overlay {
            overlay.lock().extend(
                values
                    .iter()
                    .map(|(&index, value)| (index, value.to_bytes().into())),
            );
        }
        let Some(file) = self.get_writable_file() else {
            return Ok(());
        };
        let mut run = Vec::new();
        for (&index, value) in values {
            value.encode(&mut run);
            let checksum = self.compute_slot_checksum(index, &run[run.len() - self.value_bytes..]);
            run.extend_from_slice(&checksum);
            if !values.contains_key(&(index + 1)) {
                file.write_at(self.get_offset(index + 1) - run.len() as u64, &run)?;
                run.clear();
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<()> {
        self.get_writable_file().map_or(Ok(()), File::sync)
    }
}
