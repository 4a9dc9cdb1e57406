//! A Merkle tree of small, salted items, with half the hashing of a tree that has a leaf for each.
//!
//! An item's hash is `H(00 || item || salt)`, which takes one SHA-256 block. A leaf is the
//! concatenation of the hashes of a *group* of [`GROUP_ITEMS`] items; the last group can be shorter.
//! No item with its salt has a multiple of 32 bytes, so an item's hash is never that of a leaf.

use saltmarsh_crypto::merkle::{self, MerkleTree};
use saltmarsh_crypto::{Digest, SALT_BYTES, Salt, fill_salts, parallel};

use crate::codec::write_list;
use crate::proof::multiproof::compute_root;
use crate::{Decode, DecodeError, Encode, Reader, build_tree_multiproof};

const GROUP_ITEMS: usize = 8;
/// A chunk's encodings stay in the processor's cache until they are hashed.
const CHUNK_ITEMS: usize = 64 * GROUP_ITEMS;
/// A worker hashes at least this many chunks, which takes about 0.1 ms.
const MIN_WORKER_CHUNKS: usize = 4;
/// An item's index has 16 bits.
const MAX_ITEMS: usize = 1 << u16::BITS;

/// `items` have encodings of one size, and one of `salts` each.
fn hash_items<'a, Item: Encode + 'a>(
    items: impl Iterator<Item = &'a Item>,
    salts: &[Salt],
) -> Vec<Digest> {
    let mut buffer = Vec::with_capacity(salts.len() * 4 * SALT_BYTES);
    for (item, salt) in items.zip(salts) {
        item.encode(&mut buffer);
        salt.encode(&mut buffer);
    }
    let item_bytes = buffer.len().checked_div(salts.len()).unwrap_or(1);
    merkle::hash_leaves(&Vec::from_iter(buffer.chunks_exact(item_bytes)))
}

fn hash_groups(item_hashes: &[Digest]) -> Vec<Digest> {
    let groups = item_hashes.chunks(GROUP_ITEMS).map(Digest::flatten_slice);
    merkle::hash_leaves(&Vec::from_iter(groups))
}

/// At most 65,536 items, and the nodes above their groups.
#[derive(Debug, Clone)]
pub struct SaltedTree<Item> {
    items: Vec<Item>,
    salt_key: Digest,
    groups: MerkleTree,
}

impl<Item: Encode + Copy + Sync> SaltedTree<Item> {
    pub fn new(items: Vec<Item>, salt_key: Digest) -> Self {
        let chunks = Vec::from_iter(items.chunks(CHUNK_ITEMS).enumerate());
        let leaf_hashes = parallel::map_chunks(&chunks, MIN_WORKER_CHUNKS, &|chunks| {
            let (mut leaf_hashes, mut salts) = (Vec::new(), Vec::new());
            for &(chunk_index, chunk) in chunks {
                salts.resize(chunk.len(), Salt::default());
                fill_salts(salt_key, (chunk_index * CHUNK_ITEMS) as u32, &mut salts);
                leaf_hashes.extend(hash_groups(&hash_items(chunk.iter(), &salts)));
            }
            leaf_hashes
        });
        Self {
            groups: MerkleTree::new(leaf_hashes),
            items,
            salt_key,
        }
    }

    pub fn root(&self) -> Digest {
        self.groups.root()
    }

    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// Returns the claims of the items at `indexes`.
    ///
    /// # Panics
    /// Panics unless `indexes` are strictly ascending and in range.
    pub fn build_claims(&self, indexes: &[u16]) -> ItemClaims<Item> {
        let mut group_indexes = Vec::from_iter(indexes.iter().map(get_group_index));
        group_indexes.dedup();
        let (mut group_items, mut salts) = (Vec::new(), Vec::new());
        for &group_index in &group_indexes {
            let range = list_group_indexes(group_index, self.items.len());
            let offset = salts.len();
            salts.resize(offset + range.len(), Salt::default());
            fill_salts(self.salt_key, range.start as u32, &mut salts[offset..]);
            group_items.extend(range);
        }
        let hashes = hash_items(group_items.iter().map(|&index| &self.items[index]), &salts);
        let mut remaining_indexes = indexes.iter().copied().peekable();
        let (mut items, mut neighbors) = (Vec::new(), Vec::new());
        for ((item_index, salt), hash) in group_items.into_iter().zip(salts).zip(hashes) {
            match remaining_indexes.next_if(|&index| usize::from(index) == item_index) {
                Some(index) => items.push(ItemClaim {
                    index,
                    item: self.items[item_index],
                    salt,
                }),
                None => neighbors.push(hash),
            }
        }
        assert_eq!(items.len(), indexes.len(), "indexes are {indexes:?}");
        ItemClaims {
            items,
            neighbors,
            siblings: build_tree_multiproof(&self.groups, group_indexes),
        }
    }
}

fn get_group_index(index: &u16) -> u64 {
    u64::from(*index) / GROUP_ITEMS as u64
}

fn list_group_indexes(group_index: u64, item_count: usize) -> std::ops::Range<usize> {
    let first_index = group_index as usize * GROUP_ITEMS;
    first_index..item_count.min(first_index + GROUP_ITEMS)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ItemClaim<Item> {
    pub index: u16,
    pub item: Item,
    pub salt: Salt,
}

impl<Item: Encode> Encode for ItemClaim<Item> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.index.encode(output);
        self.item.encode(output);
        self.salt.encode(output);
    }
}

impl<Item: Decode> Decode for ItemClaim<Item> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            index: reader.read()?,
            item: reader.read()?,
            salt: reader.read()?,
        })
    }
}

/// Some items of a [`SaltedTree`], unverified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ItemClaims<Item> {
    /// At least one, in strictly ascending order of index.
    pub items: Vec<ItemClaim<Item>>,
    /// The hashes of the other items of their groups, in order.
    pub neighbors: Vec<Digest>,
    /// The multiproof of their groups.
    pub siblings: Vec<Digest>,
}

impl<Item: Encode> ItemClaims<Item> {
    /// Returns the root that the claims determine, or `None` unless they fit a tree of `item_count` items.
    pub fn compute_root(&self, item_count: usize) -> Option<Digest> {
        let mut group_indexes =
            Vec::from_iter(self.items.iter().map(|claim| get_group_index(&claim.index)));
        group_indexes.dedup();
        let salts = Vec::from_iter(self.items.iter().map(|claim| claim.salt));
        let hashes = hash_items(self.items.iter().map(|claim| &claim.item), &salts);
        let mut claims = self.items.iter().zip(hashes).peekable();
        let (mut neighbors, mut item_hashes) = (self.neighbors.iter().copied(), Vec::new());
        for &group_index in &group_indexes {
            for index in list_group_indexes(group_index, item_count) {
                let claim = claims.next_if(|(claim, _)| usize::from(claim.index) == index);
                item_hashes.push(claim.map(|(_, hash)| hash).or_else(|| neighbors.next())?);
            }
        }
        // A short group that is not the last would shift the later ones.
        let is_ascending = group_indexes.is_sorted();
        if !is_ascending || claims.next().is_some() || neighbors.next().is_some() {
            return None;
        }
        let leaves = group_indexes.into_iter().zip(hash_groups(&item_hashes));
        let leaf_count = item_count.div_ceil(GROUP_ITEMS) as u64;
        compute_root(leaves.collect(), leaf_count, &self.siblings, |_, _| {})
    }
}

impl<Item: Encode> Encode for ItemClaims<Item> {
    fn encode(&self, output: &mut Vec<u8>) {
        write_list(output, &self.items);
        write_list(output, &self.neighbors);
        write_list(output, &self.siblings);
    }
}

impl<Item: Decode> Decode for ItemClaims<Item> {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            items: reader.read_list("item claim count", MAX_ITEMS)?,
            neighbors: reader.read_list("neighbor count", MAX_ITEMS)?,
            siblings: reader.read_list("group sibling count", MAX_ITEMS)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_reproduce_the_root_only_with_their_own_indexes_and_digests() {
        for item_count in [1, 2, 7, 8, 9, 17, 1031] {
            let tree = SaltedTree::new(Vec::from_iter(0..item_count as u64), Digest([7; 32]));
            for (first_index, step) in [(0, 1), (0, 3), (item_count - 1, 1), (item_count / 2, 20)] {
                let indexes = Vec::from_iter((first_index as u16..item_count as u16).step_by(step));
                let claims = tree.build_claims(&indexes);
                assert_eq!(claims.compute_root(item_count), Some(tree.root()));
                let edits: [fn(&mut ItemClaims<u64>); 6] = [
                    |claims| claims.items[0].index += 1,
                    |claims| claims.items[0].item += 1,
                    |claims| claims.items.push(claims.items[0]),
                    |claims| claims.items.clear(),
                    |claims| claims.neighbors.push(Digest::ZERO),
                    |claims| claims.siblings.push(Digest::ZERO),
                ];
                for edit in edits {
                    let mut edited = claims.clone();
                    edit(&mut edited);
                    assert_ne!(edited.compute_root(item_count), Some(tree.root()));
                }
            }
        }
    }
}
