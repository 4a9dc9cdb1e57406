//! Builds one index file with an external bucket sort, in about 3 MB of memory.
//!
//! Each side of a transfer becomes a posting in the bucket `key % bucket_count`. Full buckets spill
//! to a temporary file. Each bucket is then aggregated into its pages, `key % page_count`.

use std::ops::Range;

use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{AccountId, DecodeError, ExecutedBlock, Height, Reader};

use super::{
    HEADER_BYTES, HEADER_PAGE_INDEX, INDEX_DIRECTORY, IndexWindow, PAGE_ENTRY_BYTES, decode_zigzag,
    encode_zigzag, get_key,
};
use crate::{BlockStore, File, Result};

const MAX_BUCKET_COUNT: u32 = 256;
const BUCKET_BUFFER_BYTES: usize = 8 << 10;
/// Three varints: slot, block offset and balance change.
const MAX_POSTING_BYTES: usize = 5 + 2 + 10;
/// Gives pages of 3 to 6 KB.
const TRANSFERS_PER_PAGE: u64 = 1024;
const MAX_PAGE_COUNT: u64 = 4096;

struct Bucket {
    buffer: Vec<u8>,
    /// Byte ranges of the spill file, in order of height.
    spilled_ranges: Vec<Range<u64>>,
    /// The checksum of `spilled_ranges`.
    checksum: crc32fast::Hasher,
}

#[derive(Default)]
struct Record {
    net_change: u64,
    last_block_offset: u64,
    /// Varint differences between block offsets; empty for an unused slot.
    height_gaps: Vec<u8>,
}

struct AccountIndexBuilder<'a> {
    store: &'a BlockStore,
    window: IndexWindow,
    account_count: u32,
    /// A power of two, and a multiple of the number of buckets.
    page_count: u32,
    buckets: Vec<Bucket>,
    spill_file: Box<dyn File>,
    spill_bytes: u64,
}

fn get_spill_path() -> String {
    format!("{INDEX_DIRECTORY}/postings.tmp")
}

fn get_output_path() -> String {
    format!("{INDEX_DIRECTORY}/output.tmp")
}

impl BlockStore {
    /// Writes the index file of `window`. One thread at a time may call this.
    ///
    /// `account_count` is that of any state at or after the window's last block. `should_continue`
    /// is called between steps of about a millisecond. Returns `false`, with no file written, if it
    /// returns `false` or a block is unavailable.
    pub fn build_account_index(
        &self,
        window: IndexWindow,
        account_count: u32,
        mut should_continue: impl FnMut() -> bool,
    ) -> Result<bool> {
        let Range { start, end } = window.heights();
        let (Some(first), Some(last)) = (
            self.get_header(start)?.into_option(),
            self.get_header(end.previous())?.into_option(),
        ) else {
            return Ok(false);
        };
        let transfer_count = last.total_transfer_count - first.total_transfer_count;
        let mut builder = AccountIndexBuilder::new(self, window, account_count, transfer_count)?;
        for height in start.0..end.0 {
            match self.get_uncached_block(Height(height))?.into_option() {
                Some(block) if should_continue() => builder.add_block(&block)?,
                _ => return Ok(false),
            }
        }
        builder.write_file(should_continue)
    }
}

impl<'a> AccountIndexBuilder<'a> {
    fn new(
        store: &'a BlockStore,
        window: IndexWindow,
        account_count: u32,
        transfer_count: u64,
    ) -> Result<Self> {
        let file_system = &store.0.directory.file_system;
        file_system.create_directory(INDEX_DIRECTORY)?;
        let page_count = (transfer_count / TRANSFERS_PER_PAGE)
            .min(MAX_PAGE_COUNT)
            .next_power_of_two() as u32;
        let buckets = (0..page_count.min(MAX_BUCKET_COUNT)).map(|_| Bucket {
            buffer: Vec::with_capacity(BUCKET_BUFFER_BYTES),
            spilled_ranges: Vec::new(),
            checksum: crc32fast::Hasher::new(),
        });
        Ok(Self {
            store,
            window,
            account_count,
            page_count,
            buckets: buckets.collect(),
            spill_file: file_system.create_file(&get_spill_path())?,
            spill_bytes: 0,
        })
    }

    fn add_block(&mut self, block: &ExecutedBlock) -> Result<()> {
        let block_offset = block.header.height.0 % IndexWindow::BLOCK_COUNT;
        for executed in block.list_batches() {
            for (transfer, outcome) in executed.batch.transfers().iter().zip(executed.outcomes) {
                let amount = if outcome.is_settled() {
                    transfer.amount
                } else {
                    0
                };
                self.add_posting(transfer.payer, block_offset, amount.wrapping_neg())?;
                self.add_posting(transfer.payee, block_offset, amount)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn add_posting(&mut self, account: AccountId, block_offset: u64, change: u64) -> Result<()> {
        let key = get_key(account, self.account_count);
        let change = if key == self.account_count { 0 } else { change };
        let bucket_count = self.buckets.len();
        let bucket = &mut self.buckets[key as usize & (bucket_count - 1)];
        let slot = key >> bucket_count.trailing_zeros();
        for value in [slot.into(), block_offset, encode_zigzag(change)] {
            write_varint(&mut bucket.buffer, value);
        }
        if bucket.buffer.len() + MAX_POSTING_BYTES > BUCKET_BUFFER_BYTES {
            let start = self.spill_bytes;
            self.spill_file.write_at(start, &bucket.buffer)?;
            self.spill_bytes += bucket.buffer.len() as u64;
            bucket.spilled_ranges.push(start..self.spill_bytes);
            bucket.checksum.update(&bucket.buffer);
            bucket.buffer.clear();
        }
        Ok(())
    }

    /// Adds the postings of `bucket` to `records`. Returns whether the spill file was intact.
    fn aggregate_bucket(&self, bucket: Bucket, records: &mut Vec<Record>) -> Result<bool> {
        let max_slot = (self.account_count / self.page_count.min(MAX_BUCKET_COUNT)) as usize;
        let mut checksum = crc32fast::Hasher::new();
        for range in bucket.spilled_ranges {
            let postings = self
                .spill_file
                .read_at(range.start, (range.end - range.start) as usize)?;
            checksum.update(&postings);
            if aggregate_postings(postings, max_slot, records).is_err() {
                return Ok(false);
            }
        }
        Ok(checksum.finalize() == bucket.checksum.finalize()
            && aggregate_postings(bucket.buffer, max_slot, records).is_ok())
    }

    fn write_file(mut self, mut should_continue: impl FnMut() -> bool) -> Result<bool> {
        let file_system = &self.store.0.directory.file_system;
        let file = file_system.create_file(&get_output_path())?;
        let (page_count, bucket_count) = (self.page_count as usize, self.buckets.len());
        let pages_per_bucket = page_count / bucket_count;
        let mut page_offsets = vec![[0; 2]; page_count];
        let mut file_bytes = HEADER_BYTES + page_count * PAGE_ENTRY_BYTES;
        let (mut records, mut output) = (Vec::new(), Vec::new());
        for (bucket_index, bucket) in std::mem::take(&mut self.buckets).into_iter().enumerate() {
            if !should_continue() || !self.aggregate_bucket(bucket, &mut records)? {
                return Ok(false);
            }
            for remainder in 0..pages_per_bucket {
                let (page_index, start) = (remainder * bucket_count + bucket_index, output.len());
                drain_records(
                    records.iter_mut().skip(remainder).step_by(pages_per_bucket),
                    &mut output,
                );
                output.extend(self.store.compute_page_checksum(
                    self.window,
                    page_index as u32,
                    &output[start..],
                ));
                page_offsets[page_index] =
                    [start, output.len()].map(|offset| (file_bytes + offset) as u32);
            }
            file.write_at(file_bytes as u64, &output)?;
            file_bytes += output.len();
            output.clear();
        }
        output.extend(
            [self.page_count, self.account_count]
                .into_iter()
                .flat_map(u32::to_be_bytes),
        );
        output.extend(
            self.store
                .compute_page_checksum(self.window, HEADER_PAGE_INDEX, &output),
        );
        output.extend(
            page_offsets
                .into_iter()
                .flatten()
                .flat_map(u32::to_be_bytes),
        );
        file.write_at(0, &output)?;
        file.sync()?;
        file_system.rename_file(&get_output_path(), &self.window.get_path())?;
        Ok(true)
    }
}

impl Drop for AccountIndexBuilder<'_> {
    fn drop(&mut self) {
        for path in [get_spill_path(), get_output_path()] {
            // The next build replaces a file that remains.
            let _ = self.store.0.directory.file_system.remove_file(&path);
        }
    }
}

fn aggregate_postings(
    postings: Vec<u8>,
    max_slot: usize,
    records: &mut Vec<Record>,
) -> Result<(), DecodeError> {
    let mut reader = Reader::new(postings.into());
    while reader.remaining() > 0 {
        let slot = reader.read_count("slot", max_slot)?;
        let (block_offset, change) = (reader.read_varint()?, decode_zigzag(reader.read_varint()?));
        if slot >= records.len() {
            records.resize_with(slot + 1, Record::default);
        }
        let record = &mut records[slot];
        record.net_change = record.net_change.wrapping_add(change);
        if record.height_gaps.is_empty() || block_offset > record.last_block_offset {
            write_varint(
                &mut record.height_gaps,
                block_offset - record.last_block_offset,
            );
            record.last_block_offset = block_offset;
        }
    }
    Ok(())
}

/// Appends the used elements of `records` as one page, and resets them.
fn drain_records<'a>(records: impl Iterator<Item = &'a mut Record>, output: &mut Vec<u8>) {
    let mut previous_slot = 0;
    for (slot, record) in (0..)
        .zip(records)
        .filter(|(_, record)| !record.height_gaps.is_empty())
    {
        write_varint(output, slot - previous_slot);
        write_varint(output, encode_zigzag(record.net_change));
        write_bytes(output, &record.height_gaps);
        previous_slot = slot;
        record.height_gaps.clear();
        (record.net_change, record.last_block_offset) = (0, 0);
    }
}
