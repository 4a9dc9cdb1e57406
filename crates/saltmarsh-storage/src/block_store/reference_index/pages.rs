//! The file of one run: ascending entries in checksummed pages of a fixed size.

use std::ops::RangeInclusive;

use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{Digest, Height, Reader};

use super::{DIRECTORY, FINGERPRINT_BITS, Run, RunError};
use crate::envelope::{CHECKSUM_BYTES, compute_checksum};
use crate::{BlockStore, File, Result};

/// Part of every checksum, so a file of another format version is rebuilt.
const INDEX_TAG: &[u8; 8] = b"SM3:RIDX";
const PAGE_BYTES: usize = 4096;
const CONTENT_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
/// An entry has at most 53 bits.
const MAX_VARINT_BYTES: usize = 8;
/// Uniform fingerprints need two or three probes. Bisection then bounds the cost of skewed ones.
const INTERPOLATION_PROBE_COUNT: u32 = 6;
/// Bounds the unsynced data behind which a sync of the WAL can queue.
const WRITE_BUFFER_BYTES: usize = 256 * PAGE_BYTES;

pub(super) struct RunFile<'a> {
    store: &'a BlockStore,
    pub run: Run,
    /// That of the run's last block, which commits to all its blocks.
    block_digest: Digest,
    file: Box<dyn File>,
    pub page_count: u64,
}

impl<'a> RunFile<'a> {
    pub fn open(store: &'a BlockStore, run: Run) -> Result<Self, RunError> {
        let file = store.open_index_file(&run.get_file_id())?;
        Self::new(store, run, file.ok_or(RunError::Unavailable)?)
    }

    fn new(store: &'a BlockStore, run: Run, file: Box<dyn File>) -> Result<Self, RunError> {
        let block_digest = store.get_block_digest(Height(run.heights().end - 1))?;
        Ok(Self {
            store,
            run,
            block_digest: block_digest.into_option().ok_or(RunError::Unavailable)?,
            page_count: file.get_size()?.div_ceil(PAGE_BYTES as u64).max(1),
            file,
        })
    }

    /// `is_last` reveals a file that was truncated between pages.
    fn compute_checksum(
        &self,
        page_index: u64,
        is_last: bool,
        contents: &[u8],
    ) -> [u8; CHECKSUM_BYTES] {
        compute_checksum(&[
            INDEX_TAG,
            &self.block_digest.0,
            &[self.run.level as u8, is_last.into()],
            &page_index.to_be_bytes(),
            contents,
        ])
    }

    /// Returns the entries of a page, or removes the file if the page is damaged.
    pub fn read_page(&self, page_index: u64) -> Result<Vec<u64>, RunError> {
        let offset = page_index * PAGE_BYTES as u64;
        let mut page = self.file.read_at(offset, PAGE_BYTES)?;
        let checksum = page.split_off(page.len().saturating_sub(CHECKSUM_BYTES));
        if checksum == self.compute_checksum(page_index, page_index + 1 == self.page_count, &page)
            && let Some(entries) = decode_entries(page)
        {
            return Ok(entries);
        }
        self.store
            .0
            .archive
            .remove_index_file(&self.run.get_file_id())?;
        Err(RunError::Unavailable)
    }

    pub fn find_entries(&self, range: RangeInclusive<u64>) -> Result<Vec<u64>, RunError> {
        let mut matches = Vec::new();
        for page_index in self.find_page(*range.start())?..self.page_count {
            let entries = self.read_page(page_index)?;
            matches.extend(entries.iter().filter(|entry| range.contains(entry)));
            if entries.last() >= Some(range.end()) {
                break;
            }
        }
        Ok(matches)
    }

    /// Returns the index of the first page with an entry of at least `target`, or `page_count`.
    fn find_page(&self, target: u64) -> Result<u64, RunError> {
        let mut pages = 0..self.page_count;
        let mut values = 0..1 << (FINGERPRINT_BITS + self.run.offset_bits());
        let mut probe_count = 0;
        while !pages.is_empty() {
            let page_count = u128::from(pages.end - pages.start);
            let distance = match probe_count < INTERPOLATION_PROBE_COUNT {
                true => {
                    page_count * u128::from(target - values.start)
                        / u128::from(values.end - values.start)
                }
                false => page_count / 2,
            };
            let page_index = pages.start + distance as u64;
            match self.read_page(page_index)?[..] {
                [.., last] if last < target => (pages.start, values.start) = (page_index + 1, last),
                [first, ..] if first > target => (pages.end, values.end) = (page_index, first),
                _ => return Ok(page_index),
            }
            probe_count += 1;
        }
        Ok(pages.start)
    }
}

/// Each varint is the difference from the previous entry, which is -1 at first. Zeros are padding.
fn decode_entries(contents: Vec<u8>) -> Option<Vec<u64>> {
    let mut entries = Vec::with_capacity(contents.len() / 3);
    let (mut reader, mut sum) = (Reader::new(contents.into()), 0_u64);
    while reader.remaining() > 0 {
        if let difference @ 1.. = reader.read_varint().ok()? {
            sum = sum.checked_add(difference)?;
            entries.push(sum - 1);
        }
    }
    Some(entries)
}

pub(super) fn get_temporary_path() -> String {
    format!("{DIRECTORY}/output.tmp")
}

pub(super) struct RunWriter<'a> {
    output: RunFile<'a>,
    page: Vec<u8>,
    /// The sum of the varints in `page`.
    page_sum: u64,
    /// Complete pages that follow the first `written_bytes` of the file.
    buffer: Vec<u8>,
    written_bytes: u64,
}

impl<'a> RunWriter<'a> {
    pub fn create(store: &'a BlockStore, run: Run) -> Result<Self, RunError> {
        let file_system = &store.0.directory.file_system;
        let file = file_system.create_file(&get_temporary_path())?;
        Ok(Self {
            output: RunFile::new(store, run, file)?,
            page: Vec::new(),
            page_sum: 0,
            buffer: Vec::new(),
            written_bytes: 0,
        })
    }

    /// `entry` must exceed the previous one.
    pub fn append_entry(&mut self, entry: u64) -> Result<()> {
        assert!(entry >= self.page_sum, "entry {entry} is out of order");
        if self.page.len() + MAX_VARINT_BYTES > CONTENT_BYTES {
            self.page.resize(CONTENT_BYTES, 0);
            self.finish_page(false)?;
        }
        write_varint(&mut self.page, entry + 1 - self.page_sum);
        self.page_sum = entry + 1;
        Ok(())
    }

    fn finish_page(&mut self, is_last: bool) -> Result<()> {
        let output = &self.output;
        let page_index = (self.written_bytes + self.buffer.len() as u64) / PAGE_BYTES as u64;
        let checksum = output.compute_checksum(page_index, is_last, &self.page);
        self.buffer.append(&mut self.page);
        self.buffer.extend(checksum);
        self.page_sum = 0;
        if is_last || self.buffer.len() >= WRITE_BUFFER_BYTES {
            output.file.write_at(self.written_bytes, &self.buffer)?;
            self.written_bytes += self.buffer.len() as u64;
            self.buffer.clear();
            // Rebuilding a file of level 0 after a power loss costs less than syncing each one.
            if output.run.level > 0 {
                output.file.sync()?;
            }
        }
        Ok(())
    }

    pub fn finish_file(mut self) -> Result<()> {
        self.finish_page(true)?;
        let file_system = &self.output.store.0.directory.file_system;
        file_system.rename_file(&get_temporary_path(), &self.output.run.get_path())
    }
}
