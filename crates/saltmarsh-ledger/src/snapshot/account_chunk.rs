//! A snapshot chunk of consecutive accounts, which is a subtree of the accounts tree.
//!
//! The encoding is the root of each group of accounts, the owners as maximal (varint owner, varint
//! length) runs, the balances, and since snapshot version 2 the restrictions and the starts. With the
//! group roots, a proof hashes one group only.

use std::ops::Range;

use bytes::Bytes;
use saltmarsh_crypto::generate_salts;
use saltmarsh_crypto::merkle::{self, MerkleTree};
use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{
    AccountExtension, AccountId, AccountRecord, AccountValue, DecodeError, Digest, Encode,
    MAX_PARTICIPANTS, ParticipantId, Reader, Start, hash_account_leaves,
};

use crate::feeds::{read_start, write_starts};
use crate::registry::{Ownership, Registry};
use crate::restrictions::RestrictionTable;

/// Accounts per chunk. A power of two.
pub(super) const CHUNK_ACCOUNTS: usize = 1 << 17;
/// Accounts per group. A power of two.
const GROUP_ACCOUNTS: usize = 1 << 10;

pub(super) struct AccountChunk {
    first_account: u32,
    salt_seed: Digest,
    group_roots: Vec<Digest>,
    /// Numbers accounts from the start of the chunk.
    pub ownership: Ownership,
    pub values: Vec<AccountValue>,
    /// `None` in snapshot version 1.
    first_start: Option<Start>,
    /// Covers at least the chunk, with the accounts' own numbers. `None` in snapshot version 1.
    pub restrictions: Option<RestrictionTable>,
}

impl AccountChunk {
    /// Builds and hashes chunk `chunk_index` of the accounts in `registry`.
    pub fn new(
        chunk_index: usize,
        salt_seed: Digest,
        registry: &Registry,
        values: Vec<AccountValue>,
        first_start: Option<Start>,
    ) -> Self {
        let first_account = (chunk_index * CHUNK_ACCOUNTS) as u32;
        let end = first_account + values.len() as u32;
        let mut ownership = Ownership::default();
        let ranges = registry
            .ownership
            .get_ranges_from(AccountId(first_account))
            .iter();
        for range in ranges.take_while(|range| range.first_account.0 < end) {
            let account_count = range.end().min(end) - range.first_account.0.max(first_account);
            ownership.append_accounts(range.owner, account_count);
        }
        let mut chunk = Self {
            first_account,
            salt_seed,
            group_roots: Vec::new(),
            ownership,
            values,
            first_start,
            restrictions: registry.restrictions.clone(),
        };
        chunk.group_roots = chunk.compute_group_roots();
        chunk
    }

    pub fn decode(
        chunk_index: usize,
        salt_seed: Digest,
        account_count: usize,
        first_start: Option<Start>,
        bytes: Bytes,
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let group_roots = (0..account_count.div_ceil(GROUP_ACCOUNTS))
            .map(|_| reader.read())
            .collect::<Result<_, _>>()?;
        let mut ownership = Ownership::default();
        while let remaining @ 1.. = account_count - ownership.account_count() as usize {
            let owner = ParticipantId(reader.read_count("owner", MAX_PARTICIPANTS)? as u32);
            let run_length = reader.read_count("owner run length", remaining)?;
            if run_length == 0
                || ownership
                    .ranges()
                    .last()
                    .is_some_and(|last| last.owner == owner)
            {
                return Err(DecodeError::invalid(
                    "owner run",
                    "it is empty or not maximal",
                ));
            }
            ownership.append_accounts(owner, run_length as u32);
        }
        let (encoded_balances, _) = reader
            .read_slice(account_count * size_of::<u64>())?
            .as_chunks();
        let decode_value = |&bytes| AccountValue {
            balance: u64::from_be_bytes(bytes),
            start: Start::default(),
        };
        let mut values = Vec::from_iter(encoded_balances.iter().map(decode_value));
        let first_account = (chunk_index * CHUNK_ACCOUNTS) as u32;
        let accounts = first_account..first_account + account_count as u32;
        let restrictions = first_start
            .map(|_| RestrictionTable::decode_range(accounts, &mut reader))
            .transpose()?;
        if let Some(first_start) = first_start {
            for value in &mut values {
                value.start = read_start(&mut reader, first_start)?;
            }
        }
        reader.finish()?;
        Ok(Self {
            first_account,
            salt_seed,
            group_roots,
            ownership,
            values,
            first_start,
            restrictions,
        })
    }

    /// The numbers of the chunk's accounts.
    pub fn accounts(&self) -> Range<u32> {
        self.first_account..self.first_account + self.values.len() as u32
    }

    /// Returns the root of the chunk's subtree according to the stored group roots.
    pub fn compute_root(&self) -> Digest {
        merkle::compute_root(&self.group_roots)
    }

    /// Whether the stored group roots are those of the accounts.
    pub fn has_valid_group_roots(&self) -> bool {
        self.group_roots == self.compute_group_roots()
    }

    fn compute_group_roots(&self) -> Vec<Digest> {
        (0..self.values.len().div_ceil(GROUP_ACCOUNTS))
            .map(|group_index| {
                merkle::compute_root(&hash_account_leaves(&self.list_records(group_index)))
            })
            .collect()
    }

    fn list_records(&self, group_index: usize) -> Vec<AccountRecord> {
        let start = (group_index * GROUP_ACCOUNTS) as u32;
        let end = (start + GROUP_ACCOUNTS as u32).min(self.values.len() as u32);
        let mut ranges = self.ownership.get_ranges_from(AccountId(start));
        (start..end)
            .zip(generate_salts(self.salt_seed, self.first_account + start))
            .map(|(index, salt)| {
                if index == ranges[0].end() {
                    ranges = &ranges[1..];
                }
                let account = AccountId(self.first_account + index);
                let AccountValue { balance, start } = self.values[index as usize];
                AccountRecord {
                    account,
                    owner: ranges[0].owner,
                    balance,
                    salt,
                    extension: self.restrictions.as_ref().map(|table| AccountExtension {
                        restrictions: table.get_restrictions(account),
                        start: start.max(self.first_start.unwrap_or_default()),
                    }),
                }
            })
            .collect()
    }

    /// Returns the record of `account`, which is in this chunk, and its path to the chunk's root.
    pub fn build_path(&self, account: AccountId) -> (AccountRecord, Vec<Digest>) {
        let index = (account.0 - self.first_account) as usize;
        let (group_index, record_index) = (index / GROUP_ACCOUNTS, index % GROUP_ACCOUNTS);
        let records = self.list_records(group_index);
        let mut path = MerkleTree::new(hash_account_leaves(&records)).get_path(record_index);
        path.extend(MerkleTree::new(self.group_roots.clone()).get_path(group_index));
        (records[record_index], path)
    }
}

impl Encode for AccountChunk {
    fn encode(&self, output: &mut Vec<u8>) {
        self.group_roots.iter().for_each(|root| root.encode(output));
        for range in self.ownership.ranges() {
            write_varint(output, range.owner.0.into());
            write_varint(output, range.account_count.into());
        }
        let mut extension = Vec::new();
        if let (Some(table), Some(first_start)) = (&self.restrictions, self.first_start) {
            table.encode_range(self.accounts(), &mut extension);
            write_starts(
                &mut extension,
                first_start,
                self.values.iter().map(|value| value.start),
            );
        }
        output.reserve_exact(self.values.len() * size_of::<u64>() + extension.len());
        self.values
            .iter()
            .for_each(|value| value.balance.encode(output));
        output.extend(extension);
    }
}
