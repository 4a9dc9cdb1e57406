//! The entries, heads, salted trees and entry values of section 13.

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::Digest;
use super::batch::{GOVERNANCE_PARTICIPANT, ISSUANCE_ACCOUNT};
use super::codec::{Reader, write_varint};
use super::merkle::{Accumulator, evaluate_multiproof, hash_leaf};

const ITEMS_PER_LEAF: usize = 8;
const SALT_BYTES: usize = 16;
pub const ENTRY_BYTES: usize = 32;
pub const HEAD_BYTES: usize = 29;

/// Returns the `Start` of the cursor with `height` and `position`.
pub fn build_start(height: u64, position: u32) -> u64 {
    (height << 16) + u64::from(position)
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub participant: u32,
    pub account: u32,
    pub feed_start: u64,
    pub account_start: u64,
    pub balance: u64,
}

impl Entry {
    pub const BLANK: Self = Self {
        participant: GOVERNANCE_PARTICIPANT,
        account: ISSUANCE_ACCOUNT,
        feed_start: 0,
        account_start: 0,
        balance: 0,
    };

    pub fn decode(reader: &mut Reader) -> Result<Self> {
        Ok(Self {
            participant: reader.read_u32()?,
            account: reader.read_u32()?,
            feed_start: reader.read_u64()?,
            account_start: reader.read_u64()?,
            balance: reader.read_u64()?,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let ids = [self.participant, self.account].map(u32::to_be_bytes);
        let values = [self.feed_start, self.account_start, self.balance].map(u64::to_be_bytes);
        [ids.concat(), values.concat()].concat()
    }
}

/// Returns the root of the salted tree of the encoded `items`.
pub fn compute_salted_root(salt_key: Digest, items: impl Iterator<Item = Vec<u8>>) -> Digest {
    let mut keystream = ChaCha20Rng::from_seed(salt_key);
    let item_hashes = Vec::from_iter(items.map(|item| {
        let mut salt = [0; SALT_BYTES];
        keystream.fill_bytes(&mut salt);
        hash_leaf(&[&item[..], &salt].concat())
    }));
    let mut tree = Accumulator::default();
    for leaf in item_hashes.chunks(ITEMS_PER_LEAF) {
        tree.push_leaf(hash_leaf(leaf.as_flattened()));
    }
    tree.compute_root()
}

/// Some items of a salted tree, and the root that they determine.
pub struct ItemClaims<'a> {
    /// Each index and encoding, in ascending order.
    pub items: Vec<(usize, &'a [u8])>,
    pub root: Digest,
}

impl<'a> ItemClaims<'a> {
    /// The tree has `item_count` items of `item_bytes` each.
    pub fn decode(reader: &mut Reader<'a>, item_bytes: usize, item_count: usize) -> Result<Self> {
        let salted_items = reader.read_list(1 << 16, |reader| {
            Ok((
                usize::from(reader.read_u16()?),
                reader.read_slice(item_bytes + SALT_BYTES)?,
            ))
        })?;
        ensure!(
            salted_items.is_sorted_by(|left, right| left.0 < right.0)
                && salted_items.last().is_some_and(|last| last.0 < item_count),
            "item indexes are absent, not ascending, or not below {item_count}"
        );
        let mut neighbors = reader
            .read_list(1 << 16, Reader::read_array::<32>)?
            .into_iter();
        let siblings = reader.read_list(1 << 16, Reader::read_array)?;
        let mut leaves = Vec::new();
        for claimed in
            salted_items.chunk_by(|left, right| left.0 / ITEMS_PER_LEAF == right.0 / ITEMS_PER_LEAF)
        {
            let leaf_index = claimed[0].0 / ITEMS_PER_LEAF;
            let first_index = leaf_index * ITEMS_PER_LEAF;
            let mut leaf = Vec::new();
            for index in first_index..item_count.min(first_index + ITEMS_PER_LEAF) {
                leaf.extend(match claimed.iter().find(|item| item.0 == index) {
                    Some((_, item)) => hash_leaf(item),
                    None => neighbors
                        .next()
                        .context("the items have too few neighbors")?,
                });
            }
            leaves.push((leaf_index as u64, hash_leaf(&leaf)));
        }
        ensure!(
            neighbors.next().is_none(),
            "the items have unused neighbors"
        );
        let leaf_count = item_count.div_ceil(ITEMS_PER_LEAF) as u64;
        let items = salted_items
            .iter()
            .map(|&(index, item)| (index, &item[..item_bytes]));
        Ok(Self {
            items: items.collect(),
            root: evaluate_multiproof(leaves, leaf_count, &siblings)?.root,
        })
    }
}

/// Appends a `Table<N>` of the entry values.
pub fn write_table<const N: usize>(output: &mut Vec<u8>, rows: &[[u64; N]]) {
    let widths: [usize; N] = std::array::from_fn(|column| {
        let max_value = rows.iter().map(|row| row[column]).max().unwrap_or(0);
        (8 - max_value.leading_zeros() as usize / 8).max(1)
    });
    write_varint(output, rows.len() as u64);
    output.extend(widths.map(|width| width as u8));
    for (value, width) in rows.iter().flat_map(|row| row.iter().zip(widths)) {
        output.extend(&value.to_be_bytes()[8 - width..]);
    }
}
