//! What a stored block needs, beside its batches and outcomes, to reproduce its entries.
//!
//! That is the salt key, and the state before the block of each feed and account that has an entry, in
//! the order of their first entries. A start is stored as its distance from the block's first cursor.
//! If receipts open or reject holds, a third table has the owners of their payers and payees.

use std::collections::hash_map::Entry::{Occupied, Vacant};

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use saltmarsh_crypto::Digest;

use crate::codec::write_varint;
use crate::{
    AccountId, AccountValue, DecodeError, Encode, Entry, EntryState, ExecutedBlock, Height,
    MAX_BLOCK_TRANSFERS, ParticipantId, Reader, SaltedTree, Start, derive_entries,
};

const FIELD: &str = "entry_values";
/// The salt key, and each table's row count and widths.
const MAX_FIXED_BYTES: usize = 32 + (3 + 2) + (3 + 3) + (3 + 2);
/// Two rows of feeds and two of accounts. A row of owners is smaller, and excludes the latter.
const MAX_RECEIPT_BYTES: usize = 2 * (4 + 8) + 2 * (4 + 8 + 8);

/// Appends a table whose columns each have the fewest bytes, at least 1, that hold all their values.
fn write_table<const COLUMNS: usize>(output: &mut Vec<u8>, rows: &[[u64; COLUMNS]]) {
    let combine = |bits: [u64; COLUMNS], row: &[u64; COLUMNS]| {
        std::array::from_fn(|index| bits[index] | row[index])
    };
    let used_bits = rows.iter().fold([1; COLUMNS], combine);
    let widths = used_bits.map(|bits| bits.ilog2() as usize / 8 + 1);
    write_varint(output, rows.len() as u64);
    output.extend(widths.map(|width| width as u8));
    let mut offset = output.len();
    // Each value is written as 8 bytes, whose end the next value overwrites.
    output.resize(offset + rows.len() * widths.iter().sum::<usize>() + 8, 0);
    for row in rows {
        for (value, width) in row.iter().zip(widths) {
            output[offset..offset + 8].copy_from_slice(&(value << (64 - 8 * width)).to_be_bytes());
            offset += width;
        }
    }
    output.truncate(offset);
}

fn read_table<const COLUMNS: usize>(
    reader: &mut Reader,
) -> Result<Vec<[u64; COLUMNS]>, DecodeError> {
    let row_count = reader.read_count("entry value count", 2 * MAX_BLOCK_TRANSFERS)?;
    let widths = reader.read::<[u8; COLUMNS]>()?.map(usize::from);
    if widths.iter().any(|width| !(1..=8).contains(width)) {
        let reason = format!("the column widths {widths:?} are not from 1 to 8");
        return Err(DecodeError::invalid(FIELD, reason));
    }
    let row_bytes = widths.iter().sum();
    let rows = reader.read_slice(row_count * row_bytes)?.chunks(row_bytes);
    let read_row = |row: &[u8]| {
        let mut bytes = row.iter();
        let append_byte = |value, &byte| value << 8 | u64::from(byte);
        widths.map(|width| bytes.by_ref().take(width).fold(0, append_byte))
    };
    Ok(rows.map(read_row).collect())
}

/// Empty before header version 3, and in a block without receipts. A decoded value is untrusted until
/// [`ExecutedBlock::build_entries_tree`] succeeds.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct EntryValues(Bytes);

impl EntryValues {
    /// Extracts the values from the `entries` of the block at `height`.
    pub fn new(height: Height, entries: &[Entry], salt_key: &Digest) -> Self {
        if entries.is_empty() {
            return Self::default();
        }
        let block_start = Start::from_height(height).0;
        let (mut feeds, mut owners) = (Vec::new(), Vec::new());
        let (mut accounts, mut account_count) = (vec![[0; 3]; entries.len()], 0);
        for &[first, second] in entries.as_chunks().0 {
            if first.account == AccountId::ISSUANCE
                && second.account == AccountId::ISSUANCE
                && second.participant != Entry::BLANK.participant
            {
                owners.push([first, second].map(|entry| u64::from(entry.participant.0)));
            }
            for (entry, other) in [(first, Entry::BLANK), (second, first)] {
                let participant = u64::from(entry.participant.0);
                if entry.feed_start.0 <= block_start
                    && entry.participant != Entry::BLANK.participant
                    && entry.participant != other.participant
                {
                    feeds.push([participant, block_start - entry.feed_start.0]);
                }
                // Whether an account is new to the block is unpredictable, so this has no branch.
                let AccountValue { balance, start } = entry.account_value;
                accounts[account_count] = [participant, block_start.wrapping_sub(start.0), balance];
                account_count += usize::from(
                    (start.0 <= block_start)
                        & (entry.account != AccountId::ISSUANCE)
                        & (entry.account != other.account),
                );
            }
        }
        let mut output = salt_key.to_bytes();
        write_table(&mut output, &feeds);
        write_table(&mut output, &accounts[..account_count]);
        if !owners.is_empty() {
            write_table(&mut output, &owners);
        }
        Self(output.into())
    }

    pub(crate) fn read(reader: &mut Reader, receipt_count: usize) -> Result<Self, DecodeError> {
        let limit = MAX_FIXED_BYTES + receipt_count * MAX_RECEIPT_BYTES;
        reader.read_bytes("entry_values size", limit).map(Self)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether the block may have an entry of `participant`. It does unless the values are damaged.
    pub fn may_have_feed(&self, participant: ParticipantId) -> bool {
        let mut reader = Reader::new(self.0.clone());
        let feeds = reader
            .read::<Digest>()
            .and_then(|_| read_table::<2>(&mut reader));
        let is_match = |row: &[u64; 2]| row[0] == u64::from(participant.0);
        !self.0.is_empty() && feeds.ok().is_none_or(|feeds| feeds.iter().any(is_match))
    }
}

/// Takes the next row of a table whenever a feed or an account first appears.
struct StoredState {
    block_start: Start,
    feed_rows: std::vec::IntoIter<[u64; 2]>,
    account_rows: std::vec::IntoIter<[u64; 3]>,
    owner_rows: std::vec::IntoIter<[u64; 2]>,
    feed_starts: HashMap<ParticipantId, Start>,
    accounts: HashMap<AccountId, (ParticipantId, AccountValue)>,
}

impl EntryState for StoredState {
    fn find_account(
        &mut self,
        account: AccountId,
        _: usize,
        _: usize,
    ) -> Option<(ParticipantId, &mut AccountValue)> {
        let (owner, value) = match self.accounts.entry(account) {
            Occupied(entry) => entry.into_mut(),
            Vacant(entry) => {
                let [owner, distance, balance] = self.account_rows.next()?;
                let start = Start(self.block_start.0.checked_sub(distance)?);
                let owner = ParticipantId(owner.try_into().ok()?);
                entry.insert((owner, AccountValue { balance, start }))
            }
        };
        Some((*owner, value))
    }

    fn find_owners(&mut self, _: usize) -> Option<[ParticipantId; 2]> {
        let [payer_owner, payee_owner] = self.owner_rows.next()?.map(u32::try_from);
        Some([payer_owner.ok()?, payee_owner.ok()?].map(ParticipantId))
    }

    fn find_feed_start(&mut self, participant: ParticipantId) -> Option<&mut Start> {
        Some(match self.feed_starts.entry(participant) {
            Occupied(entry) => entry.into_mut(),
            Vacant(entry) => {
                let [_, distance] = self.feed_rows.next()?;
                entry.insert(Start(self.block_start.0.checked_sub(distance)?))
            }
        })
    }
}

impl ExecutedBlock {
    /// Returns the tree of the block's entries. Fails unless its root is `entries_root`, and
    /// `entry_values` is the one encoding of its values.
    pub fn build_entries_tree(&self) -> Result<SaltedTree<Entry>, DecodeError> {
        let height = self.header.height;
        let (mut entries, mut salt_key) = (Vec::new(), Digest::ZERO);
        if !self.outcomes.is_empty() {
            let mut reader = Reader::new(self.entry_values.0.clone());
            salt_key = reader.read()?;
            let (feed_rows, account_rows) = (read_table(&mut reader)?, read_table(&mut reader)?);
            let owner_rows = match reader.remaining() {
                0 => Vec::new(),
                _ => read_table(&mut reader)?,
            };
            let mut state = StoredState {
                owner_rows: owner_rows.into_iter(),
                block_start: Start::from_height(height),
                feed_starts: HashMap::with_capacity(feed_rows.len()),
                accounts: HashMap::with_capacity(account_rows.len()),
                feed_rows: feed_rows.into_iter(),
                account_rows: account_rows.into_iter(),
            };
            entries = derive_entries(height, &self.batches, &self.outcomes, &mut state)
                .ok_or_else(|| DecodeError::invalid(FIELD, "a row is missing or out of range"))?;
        }
        if EntryValues::new(height, &entries, &salt_key) != self.entry_values {
            return Err(DecodeError::invalid(FIELD, "the encoding is not canonical"));
        }
        let tree = SaltedTree::new(entries, salt_key);
        // The header of block 0 has zero in both of the roots that version 3 adds.
        if tree.root() != self.header.entries_root && height != Height(0) {
            return Err(DecodeError::invalid(
                FIELD,
                "their root differs from entries_root",
            ));
        }
        Ok(tree)
    }
}
