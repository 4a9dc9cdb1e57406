//! The account index: for each window of blocks, every account's net balance change and the blocks
//! that name it.
//!
//! A file is immutable and derived from its window's blocks alone. A lookup that finds damage
//! removes the file, so losing any file costs time and never changes an answer.
//!
//! # Format
//!
//! `account-index/WINDOW.index` covers 1,024 blocks. Integers are big-endian. An account's key is
//! `min(account, account_count)`, its page is `key % page_count`, and its slot is `key / page_count`.
//!
//! | Part | Contents |
//! |---|---|
//! | Header | `page_count u32`, `account_count u32`, checksum |
//! | Table | Each page's start and end offsets, `u32` |
//! | Page | Records in order of slot, checksum |
//! | Record | Varints: the slot's difference from the previous one, the zigzag net change, the size of the list, and the list of differences between block offsets |
//!
//! A checksum is the CRC-32 of `SM1:AIDX`, the network ID, `window u64`, `page u32` (all ones for the
//! header) and the contents.

mod build;

use std::ops::Range;

use saltmarsh_types::{AccountId, DecodeError, Height, Reader};

pub(super) use self::build::decode_contents;
use super::BlockStore;
use super::archive::{IndexFileId, IndexKind};
use crate::envelope::{CHECKSUM_BYTES, compute_checksum};
use crate::{File, Result};

pub(crate) const INDEX_DIRECTORY: &str = "account-index";
const INDEX_SUFFIX: &str = ".index";
/// Part of every checksum, so a file of another format version is rebuilt.
const INDEX_TAG: &[u8; 8] = b"SM1:AIDX";
/// `page_count`, `account_count` and their checksum.
const HEADER_BYTES: usize = 8 + CHECKSUM_BYTES;
/// The page index in the header's checksum.
const HEADER_PAGE_INDEX: u32 = u32::MAX;
/// A page's start and end offsets, in the table that follows the header.
const PAGE_ENTRY_BYTES: usize = 8;

/// [`Self::BLOCK_COUNT`] consecutive heights, starting at a multiple of that count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexWindow(u64);

impl IndexWindow {
    pub const BLOCK_COUNT: u64 = 1024;

    /// Returns the window that contains `height`.
    pub fn from_height(height: Height) -> Self {
        Self(height.0 / Self::BLOCK_COUNT)
    }

    pub fn heights(self) -> Range<Height> {
        let start = self.0 * Self::BLOCK_COUNT;
        Height(start)..Height(start.saturating_add(Self::BLOCK_COUNT))
    }

    pub(super) fn get_path(self) -> String {
        format!("{INDEX_DIRECTORY}/{}", self.format_name())
    }

    pub(super) fn get_file_id(self) -> IndexFileId {
        IndexFileId {
            kind: IndexKind::Account,
            path: self.get_path(),
            first_height: self.heights().start.0,
            slot_index: Some(self.0),
        }
    }

    fn format_name(self) -> String {
        format!("{:012}{INDEX_SUFFIX}", self.0)
    }
}

/// What happened to one account in one [`IndexWindow`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AccountActivity {
    /// Credits minus debits, modulo 2^64. It is 0 for [`AccountId::ISSUANCE`].
    pub net_change: u64,
    /// Ascending. Includes every block with a settled or rejected transfer that names the account.
    pub heights: Vec<Height>,
}

impl BlockStore {
    /// Returns `None` if `window` has no intact index file.
    pub fn find_account_activity(
        &self,
        window: IndexWindow,
        account: AccountId,
    ) -> Result<Option<AccountActivity>> {
        let id = window.get_file_id();
        let Some(file) = self.open_index_file(&id)? else {
            return Ok(None);
        };
        let activity = self.read_activity(&*file, window, account)?;
        if activity.is_none() {
            self.0.archive.remove_index_file(&id)?;
        }
        Ok(activity)
    }

    /// Returns, in ascending order, the windows that have all their blocks and no index file.
    pub fn list_unindexed_windows(&self) -> Result<Vec<IndexWindow>> {
        let directory = &self.0.directory;
        let local = directory.list_numbers(INDEX_DIRECTORY, INDEX_SUFFIX)?;
        let mut indexed = self.0.archive.list_index_files(IndexKind::Account);
        indexed.extend(
            local
                .into_iter()
                .filter_map(|number| Some(number..number.checked_add(1)?)),
        );
        let complete = self.list_available_ranges().into_iter().map(|range| {
            range.start().0.div_ceil(IndexWindow::BLOCK_COUNT)
                ..range.end().next().0 / IndexWindow::BLOCK_COUNT
        });
        Ok(complete
            .flat_map(|numbers| Vec::from_iter(indexed.gaps(&numbers).flatten()))
            .map(IndexWindow)
            .collect())
    }

    /// Removes the index files of the windows whose payloads are all pruned, unless they move to
    /// an archive.
    pub fn prune_account_index(&self) -> Result<()> {
        if self.has_archive() {
            return Ok(());
        }
        let mut windows = self.list_pruned_index_windows()?.into_iter();
        windows.try_for_each(|window| self.0.archive.remove_index_file(&window.get_file_id()))
    }

    /// Durably removes the index files that cover a block above `tip_height`. A restart with data
    /// loss can replace that block, and nothing in a file identifies its chain.
    pub(super) fn remove_account_indexes_above(&self, tip_height: Height) -> Result<()> {
        let directory = &self.0.directory;
        let mut numbers = directory.list_numbers(INDEX_DIRECTORY, INDEX_SUFFIX)?;
        numbers.retain(|&number| number >= IndexWindow::from_height(tip_height.next()).0);
        for &number in &numbers {
            self.0
                .archive
                .remove_index_file(&IndexWindow(number).get_file_id())?;
        }
        if !numbers.is_empty() {
            directory.file_system.sync_directory(INDEX_DIRECTORY)?;
        }
        Ok(())
    }

    /// Returns the windows that have a local index file and whose payloads are all pruned.
    pub(super) fn list_pruned_index_windows(&self) -> Result<Vec<IndexWindow>> {
        let numbers = self
            .0
            .directory
            .list_numbers(INDEX_DIRECTORY, INDEX_SUFFIX)?;
        let mut windows: Vec<_> = numbers.into_iter().map(IndexWindow).collect();
        windows.retain(|window| {
            let heights = window.heights();
            self.are_payloads_pruned(heights.start.0..heights.end.0)
        });
        Ok(windows)
    }

    fn read_activity(
        &self,
        file: &dyn File,
        window: IndexWindow,
        account: AccountId,
    ) -> Result<Option<AccountActivity>> {
        let header =
            self.read_index_page(file, window, HEADER_PAGE_INDEX, 0..HEADER_BYTES as u32)?;
        let Some([page_count @ 1..=u32::MAX, account_count]) =
            header.as_deref().and_then(decode_pair)
        else {
            return Ok(None);
        };
        let key = get_key(account, account_count);
        let page_index = key % page_count;
        let table_offset = HEADER_BYTES + page_index as usize * PAGE_ENTRY_BYTES;
        let Some([start, end]) = decode_pair(&file.read_at(table_offset as u64, PAGE_ENTRY_BYTES)?)
        else {
            return Ok(None);
        };
        if u64::from(end) > file.get_size()? {
            return Ok(None);
        }
        let page = self.read_index_page(file, window, page_index, start..end)?;
        Ok(page.and_then(|page| find_record(page, window, key / page_count).ok()))
    }

    /// Returns the page at `offsets` without its checksum, or `None` if it is damaged.
    fn read_index_page(
        &self,
        file: &dyn File,
        window: IndexWindow,
        page_index: u32,
        offsets: Range<u32>,
    ) -> Result<Option<Vec<u8>>> {
        let mut page = file.read_at(offsets.start.into(), offsets.len())?;
        let checksum = page.split_off(page.len().saturating_sub(CHECKSUM_BYTES));
        Ok((checksum == self.compute_page_checksum(window, page_index, &page)).then_some(page))
    }

    fn compute_page_checksum(
        &self,
        window: IndexWindow,
        page_index: u32,
        page: &[u8],
    ) -> [u8; CHECKSUM_BYTES] {
        compute_checksum(&[
            INDEX_TAG,
            &self.0.directory.network_id.0.0,
            &window.0.to_be_bytes(),
            &page_index.to_be_bytes(),
            page,
        ])
    }
}

/// All numbers that are not accounts, [`AccountId::ISSUANCE`] included, share the last key.
fn get_key(account: AccountId, account_count: u32) -> u32 {
    account.0.min(account_count)
}

fn decode_pair(bytes: &[u8]) -> Option<[u32; 2]> {
    Some(bytes.as_chunks().0.first_chunk()?.map(u32::from_be_bytes))
}

/// Maps two's complement values of small magnitude to small unsigned values.
fn encode_zigzag(value: u64) -> u64 {
    (value << 1) ^ (value >> 63).wrapping_neg()
}

fn decode_zigzag(value: u64) -> u64 {
    (value >> 1) ^ (value & 1).wrapping_neg()
}

/// Returns the record of `page` whose key divided by `page_count` is `slot`.
fn find_record(
    page: Vec<u8>,
    window: IndexWindow,
    slot: u32,
) -> Result<AccountActivity, DecodeError> {
    let mut reader = Reader::new(page.into());
    let mut remaining_slots = u64::from(slot);
    while reader.remaining() > 0 {
        let Some(difference) = remaining_slots.checked_sub(reader.read_varint()?) else {
            break;
        };
        remaining_slots = difference;
        let net_change = decode_zigzag(reader.read_varint()?);
        let list_bytes = reader.read_count("height list size", reader.remaining())?;
        if remaining_slots > 0 {
            reader.read_slice(list_bytes)?;
            continue;
        }
        let mut gaps = Reader::new(reader.read_raw(list_bytes)?);
        let (
            Range {
                start: mut height,
                end,
            },
            mut heights,
        ) = (window.heights(), Vec::new());
        while gaps.remaining() > 0 {
            height.0 += gaps.read_count("height gap", (end.0 - 1 - height.0) as usize)? as u64;
            heights.push(height);
        }
        return Ok(AccountActivity {
            net_change,
            heights,
        });
    }
    Ok(AccountActivity::default())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn random_pages_never_yield_heights_outside_the_window() {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (window, mut height_count) = (IndexWindow(3), 0);
        for _ in 0..50_000 {
            let page = (0..generator.random_range(0..40))
                .map(|_| generator.random::<u8>() >> generator.random_range(0..8))
                .collect();
            let heights = find_record(page, window, 1).unwrap_or_default().heights;
            assert!(
                heights
                    .iter()
                    .all(|height| window.heights().contains(height))
            );
            height_count += heights.len();
        }
        assert!(height_count > 0);
    }
}
