//! A sparse array of fixed-size, individually checksummed values.
//!
//! A slot that was never written, was torn or is damaged reads as absent.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_types::{Decode, Encode};

use crate::envelope::{CHECKSUM_BYTES, DataDirectory, ENVELOPE_BYTES, Tag, compute_checksum};
use crate::{File, Result};

const SLOTS_PER_READ: u64 = 8192;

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
        let overlay = self.overlay.as_ref();
        match overlay.and_then(|overlay| overlay.lock().get(&index).cloned()) {
            Some(value) => Ok(T::from_bytes(value).ok()),
            None => Ok(self.read_slots(index..index + 1)?.pop().flatten()),
        }
    }

    /// Returns one element for each of `indexes`, after one read. It ignores the overlay.
    pub fn read_slots<T: Decode>(&self, indexes: Range<u64>) -> Result<Vec<Option<T>>> {
        let offset = self.get_offset(indexes.start);
        let length = (self.get_offset(indexes.end) - offset) as usize;
        let contents = self.file.as_ref().map(|file| file.read_at(offset, length));
        let contents = Bytes::from(contents.transpose()?.unwrap_or_default());
        let mut slots = contents.chunks_exact(self.value_bytes + CHECKSUM_BYTES);
        let values = indexes.map(|index| {
            let slot = slots
                .next()
                .filter(|slot| slot.iter().any(|&byte| byte != 0))?;
            let (value, checksum) = slot.split_at(self.value_bytes);
            let is_intact = checksum == self.compute_slot_checksum(index, value);
            is_intact.then(|| T::from_bytes(contents.slice_ref(value)).ok())?
        });
        Ok(values.collect())
    }

    /// Calls `visit` with the index and the value of each intact slot of the file.
    pub fn visit_slots<T: Decode>(&self, mut visit: impl FnMut(u64, T)) -> Result<()> {
        for start in (0..self.get_slot_count()?).step_by(SLOTS_PER_READ as usize) {
            for (index, value) in (start..).zip(self.read_slots(start..start + SLOTS_PER_READ)?) {
                if let Some(value) = value {
                    visit(index, value);
                }
            }
        }
        Ok(())
    }

    /// Durably makes slot `index` absent.
    pub fn erase_slot(&self, index: u64) -> Result<()> {
        if let Some(file) = self.get_writable_file() {
            let zeros = vec![0; self.value_bytes + CHECKSUM_BYTES];
            file.write_at(self.get_offset(index), &zeros)?;
        }
        self.sync()
    }

    /// Durably makes every slot from `first_index` on absent.
    pub fn erase_slots_from(&self, first_index: u64) -> Result<()> {
        let (Some(file), end_index) = (self.get_writable_file(), self.get_slot_count()?) else {
            return Ok(());
        };
        if end_index <= first_index {
            return Ok(());
        }
        for start in (first_index..end_index).step_by(SLOTS_PER_READ as usize) {
            let offset = self.get_offset(start);
            let length = self.get_offset(end_index.min(start + SLOTS_PER_READ)) - offset;
            let mut contents = file.read_at(offset, length as usize)?;
            // This keeps holes unallocated.
            if contents.iter().any(|&byte| byte != 0) {
                contents.fill(0);
                file.write_at(offset, &contents)?;
            }
        }
        file.sync()
    }

    /// Frees the disk space of the slots at `indexes`. A crash can restore them.
    pub fn remove_slots(&self, indexes: Range<u64>) -> Result<()> {
        let offsets = self.get_offset(indexes.start)..self.get_offset(indexes.end);
        let file = self.get_writable_file();
        file.map_or(Ok(()), |file| file.punch_hole(offsets))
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
