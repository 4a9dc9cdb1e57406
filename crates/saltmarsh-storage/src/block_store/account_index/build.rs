//! Builds one index file with an external bucket sort, in 2 MB plus 0.6 bytes per account.
//!
//! Each side of a transfer becomes a posting in the bucket `key % bucket_count`. Full buckets spill
//! to a temporary file. Each bucket is then aggregated into its pages, `key % page_count`.

use std::ops::Range;

use bytes::Bytes;
use saltmarsh_types::codec::{write_bytes, write_varint};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, Block, DecodeError, Height, MAX_ACCOUNTS, Outcome, Reader,
    list_balance_changes, read_outcomes,
};

use super::{
    HEADER_BYTES, HEADER_PAGE_INDEX, INDEX_DIRECTORY, IndexWindow, PAGE_ENTRY_BYTES, encode_zigzag,
    get_key,
};
use crate::{BlockStore, File, Result};

const MAX_BUCKET_COUNT: u32 = 256;
const BUCKET_BUFFER_BYTES: usize = 8 << 10;
/// Keeps the records of one bucket in the processor's cache.
const SLOTS_PER_BUCKET: u32 = 8192;
const SLOT_BITS: u32 = 21;
const BLOCK_OFFSET_BITS: u32 = IndexWindow::BLOCK_COUNT.ilog2();
const _: () = assert!(MAX_ACCOUNTS as u32 / MAX_BUCKET_COUNT < 1 << SLOT_BITS);
/// Gives pages of 3 to 6 KB.
const TRANSFERS_PER_PAGE: u64 = 1024;
const MAX_PAGE_COUNT: u64 = 4096;
/// Up to two postings for each side of a transfer, and as much for the output.
const BUILD_BYTES_PER_TRANSFER: u64 = 8 * size_of::<Posting>() as u64;

struct Bucket {
    buffer: Vec<u8>,
    /// Byte ranges of the spill file, in order of height.
    spilled_ranges: Vec<Range<u64>>,
    /// The checksum of `spilled_ranges`.
    checksum: crc32fast::Hasher,
}

/// From the highest bit: a signed 32-bit balance change, whether its unit is 2^32, the block's
/// offset in the window, and the slot, which is `key / bucket_count`.
#[derive(Clone, Copy)]
struct Posting(u64);

impl Posting {
    fn new(slot: u32, block_offset: u32, change: i32, is_high_half: bool) -> Self {
        let position = u32::from(is_high_half) << 31 | block_offset << SLOT_BITS | slot;
        Self((change as u64) << 32 | u64::from(position))
    }

    fn slot(self) -> usize {
        self.0 as usize % (1 << SLOT_BITS)
    }

    fn block_offset(self) -> usize {
        (self.0 >> SLOT_BITS) as usize % (1 << BLOCK_OFFSET_BITS)
    }

    fn change(self) -> u64 {
        ((self.0 as i64 >> 32) as u64) << (32 * (self.0 >> 31 & 1))
    }
}

#[derive(Clone, Default)]
struct Record {
    net_change: u64,
    /// Has a bit for each nonzero element of `block_bitmap`.
    word_bitmap: u64,
    block_bitmap: [u64; IndexWindow::BLOCK_COUNT as usize / 64],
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
    /// Returns the disk space that [`Self::build_account_index`] can need for `window`, or `None`
    /// if a header is unavailable.
    pub fn estimate_index_build_bytes(&self, window: IndexWindow) -> Result<Option<u64>> {
        let transfer_count = self.count_window_transfers(window)?;
        Ok(transfer_count.map(|count| count * BUILD_BYTES_PER_TRANSFER))
    }

    /// Omits the transfers of the first block, because the header before it may be unavailable.
    fn count_window_transfers(&self, window: IndexWindow) -> Result<Option<u64>> {
        let Range { start, end } = window.heights();
        let first = self.get_header(start)?.into_option();
        let last = self.get_header(end.previous())?.into_option();
        Ok(first
            .zip(last)
            .map(|(first, last)| last.total_transfer_count - first.total_transfer_count))
    }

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
        let Some(transfer_count) = self.count_window_transfers(window)? else {
            return Ok(false);
        };
        let mut builder = AccountIndexBuilder::new(self, window, account_count, transfer_count)?;
        for height in start.0..end.0 {
            let encoding = self.get_encoded_block(Height(height))?.into_option();
            match encoding.map(decode_contents) {
                Some(Ok((contents, outcomes))) if should_continue() => {
                    builder.add_block((height - start.0) as u32, &contents, &outcomes)?;
                }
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
        let min_page_count = (account_count / SLOTS_PER_BUCKET).min(MAX_BUCKET_COUNT);
        let page_count = (transfer_count / TRANSFERS_PER_PAGE)
            .clamp(min_page_count.into(), MAX_PAGE_COUNT)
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

    fn add_block(
        &mut self,
        block_offset: u32,
        contents: &[BatchContent],
        outcomes: &[Outcome],
    ) -> Result<()> {
        let mut remaining = outcomes;
        for content in contents {
            let outcomes = remaining
                .split_off(..content.receipt_count())
                .unwrap_or_default();
            list_balance_changes(content, outcomes).try_for_each(|change| {
                self.add_change(change.account, block_offset, change.get_net_change())
            })?;
        }
        Ok(())
    }

    #[inline(always)]
    fn add_change(&mut self, account: AccountId, block_offset: u32, change: u64) -> Result<()> {
        let key = get_key(account, self.account_count);
        let change = if key == self.account_count { 0 } else { change };
        let bucket_index = key as usize & (self.buckets.len() - 1);
        let slot = key >> self.buckets.len().trailing_zeros();
        let low_half = change as i32;
        let high_half = (change.wrapping_sub(low_half as u64) >> 32) as i32;
        let buffer = &mut self.buckets[bucket_index].buffer;
        buffer.extend(
            Posting::new(slot, block_offset, low_half, false)
                .0
                .to_le_bytes(),
        );
        if high_half != 0 {
            buffer.extend(
                Posting::new(slot, block_offset, high_half, true)
                    .0
                    .to_le_bytes(),
            );
        }
        if buffer.len() + 2 * size_of::<Posting>() > BUCKET_BUFFER_BYTES {
            self.spill_bucket(bucket_index)?;
        }
        Ok(())
    }

    #[cold]
    fn spill_bucket(&mut self, bucket_index: usize) -> Result<()> {
        let (bucket, start) = (&mut self.buckets[bucket_index], self.spill_bytes);
        self.spill_file.write_at(start, &bucket.buffer)?;
        self.spill_bytes += bucket.buffer.len() as u64;
        bucket.spilled_ranges.push(start..self.spill_bytes);
        bucket.checksum.update(&bucket.buffer);
        bucket.buffer.clear();
        Ok(())
    }

    /// Adds the postings of `bucket` to `records`. Returns whether the spill file was intact.
    fn aggregate_bucket(&self, bucket: Bucket, records: &mut [Record]) -> Result<bool> {
        let mut checksum = crc32fast::Hasher::new();
        for range in bucket.spilled_ranges {
            let postings = self
                .spill_file
                .read_at(range.start, (range.end - range.start) as usize)?;
            checksum.update(&postings);
            aggregate_postings(&postings, records);
        }
        aggregate_postings(&bucket.buffer, records);
        Ok(checksum.finalize() == bucket.checksum.finalize())
    }

    fn write_file(mut self, mut should_continue: impl FnMut() -> bool) -> Result<bool> {
        let file_system = &self.store.0.directory.file_system;
        let file = file_system.create_file(&get_output_path())?;
        let (page_count, bucket_count) = (self.page_count as usize, self.buckets.len());
        let pages_per_bucket = page_count / bucket_count;
        let mut page_offsets = vec![[0; 2]; page_count];
        let mut file_bytes = HEADER_BYTES + page_count * PAGE_ENTRY_BYTES;
        let mut records = vec![Record::default(); self.account_count as usize / bucket_count + 1];
        let mut output = Vec::new();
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

/// Returns the batch contents and the outcomes of an encoded `ExecutedBlock`.
pub fn decode_contents(encoding: Bytes) -> Result<(Vec<BatchContent>, Vec<Outcome>), DecodeError> {
    let mut reader = Reader::new(encoding);
    let Block { header, payload } = reader.read()?;
    let (mut payload_reader, mut contents) = (Reader::new(payload), Vec::new());
    while payload_reader.remaining() > 0 {
        contents.push(Batch::read_content(&mut payload_reader)?);
    }
    Ok((
        contents,
        read_outcomes(&mut reader, header.receipt_count as usize)?,
    ))
}

/// Ignores a slot outside `records`, which only damage causes and the caller's checksum detects.
fn aggregate_postings(postings: &[u8], records: &mut [Record]) {
    for &bytes in postings.as_chunks().0 {
        let posting = Posting(u64::from_le_bytes(bytes));
        if let Some(record) = records.get_mut(posting.slot()) {
            let word_index = posting.block_offset() / 64;
            record.net_change = record.net_change.wrapping_add(posting.change());
            record.word_bitmap |= 1 << word_index;
            record.block_bitmap[word_index] |= 1 << (posting.block_offset() % 64);
        }
    }
}

/// Clears `bitmap` and returns the indexes of its set bits in ascending order.
fn drain_bits(bitmap: &mut u64) -> impl Iterator<Item = u64> + use<> {
    let mut bits = std::mem::take(bitmap);
    std::iter::from_fn(move || {
        let index = bits.trailing_zeros();
        bits &= bits.checked_sub(1)?;
        Some(index.into())
    })
}

/// Appends the used elements of `records` as one page, and resets them.
fn drain_records<'a>(records: impl Iterator<Item = &'a mut Record>, output: &mut Vec<u8>) {
    let (mut previous_slot, mut height_gaps) = (0, Vec::new());
    for (slot, record) in (0..)
        .zip(records)
        .filter(|(_, record)| record.word_bitmap != 0)
    {
        let mut previous_offset = 0;
        for word_index in drain_bits(&mut record.word_bitmap) {
            for bit_index in drain_bits(&mut record.block_bitmap[word_index as usize]) {
                let block_offset = 64 * word_index + bit_index;
                write_varint(&mut height_gaps, block_offset - previous_offset);
                previous_offset = block_offset;
            }
        }
        write_varint(output, slot - previous_slot);
        write_varint(
            output,
            encode_zigzag(std::mem::take(&mut record.net_change)),
        );
        write_bytes(output, &height_gaps);
        previous_slot = slot;
        height_gaps.clear();
    }
}
