//! The keys of executed, unexpired batches: a persistent sorted map of depth two.
//!
//! Keys sort by the time in their ID, so a block inserts into the last few leaves and expires the
//! first few. All other leaves are shared with the parent block's version.

use std::sync::Arc;

use saltmarsh_types::codec::write_varint;
use saltmarsh_types::{BatchKey, DecodeError, Encode, Height, Reader};

/// A block copies each leaf that it changes, and touches the reference count of every other one.
const MAX_LEAF_ENTRIES: usize = 2048;

/// 24 bytes.
#[derive(Clone, Copy)]
struct Entry {
    key: BatchKey,
    /// The low 32 bits of the height. The window spans fewer than 2^32 blocks.
    truncated_height: u32,
}

impl Entry {
    fn get_age_blocks(&self, current_height: Height) -> u64 {
        (current_height.0 as u32)
            .wrapping_sub(self.truncated_height)
            .into()
    }
}

#[derive(Clone)]
struct Leaf {
    last_key: BatchKey,
    /// Sorted and not empty.
    entries: Arc<[Entry]>,
}

/// Appends the sorted `entries` to `leaves`, in leaves of similar size.
fn append_leaves(leaves: &mut Vec<Leaf>, entries: &[Entry]) {
    if entries.is_empty() {
        return;
    }
    let leaf_count = entries.len().div_ceil(MAX_LEAF_ENTRIES);
    let chunks = entries.chunks(entries.len().div_ceil(leaf_count));
    leaves.extend(chunks.map(|chunk| Leaf {
        last_key: chunk[chunk.len() - 1].key,
        entries: chunk.into(),
    }));
}

/// The window after one block. Methods take that block's height as `current_height`.
#[derive(Clone, Default)]
pub(crate) struct DeduplicationWindow {
    leaves: Arc<Vec<Leaf>>,
}

impl DeduplicationWindow {
    /// Returns the height at which `key` executed.
    pub fn find_height(&self, key: &BatchKey, current_height: Height) -> Option<Height> {
        let leaf_index = self.leaves.partition_point(|leaf| leaf.last_key < *key);
        let entries = &self.leaves.get(leaf_index)?.entries;
        let index = entries.binary_search_by(|entry| entry.key.cmp(key)).ok()?;
        Some(Height(
            current_height.0 - entries[index].get_age_blocks(current_height),
        ))
    }

    pub fn count_entries(&self) -> usize {
        self.leaves.iter().map(|leaf| leaf.entries.len()).sum()
    }

    /// Returns the window after the block at `height`, which executed the distinct `new_keys`.
    /// `is_expired` must hold for a prefix of the key order, and for none of `new_keys`.
    pub fn apply_block(
        &self,
        height: Height,
        mut new_keys: Vec<BatchKey>,
        is_expired: impl Fn(&BatchKey) -> bool,
    ) -> Self {
        let has_expired_entry = |leaf: &Leaf| is_expired(&leaf.entries[0].key);
        if new_keys.is_empty() && !self.leaves.first().is_some_and(has_expired_entry) {
            return self.clone();
        }
        new_keys.sort_unstable();
        let truncated_height = height.0 as u32;
        let mut new_entries = new_keys
            .into_iter()
            .map(|key| Entry {
                key,
                truncated_height,
            })
            .peekable();
        let retained = &self.leaves[self
            .leaves
            .partition_point(|leaf| is_expired(&leaf.last_key))..];
        let mut leaves = Vec::with_capacity(retained.len() + 1);
        let mut merged = Vec::new();
        for (index, leaf) in retained.iter().enumerate() {
            let is_in_leaf =
                |entry: &Entry| index + 1 == retained.len() || entry.key < leaf.last_key;
            let is_modified = new_entries.peek().is_some_and(is_in_leaf)
                || (index == 0 && has_expired_entry(leaf));
            if !is_modified {
                leaves.push(leaf.clone());
                continue;
            }
            let expired_count = leaf.entries.partition_point(|entry| is_expired(&entry.key));
            let mut remaining = &leaf.entries[expired_count..];
            while let Some(new_entry) = new_entries.next_if(is_in_leaf) {
                let (lower, higher) = remaining
                    .split_at(remaining.partition_point(|entry| entry.key < new_entry.key));
                merged.extend_from_slice(lower);
                merged.push(new_entry);
                remaining = higher;
            }
            merged.extend_from_slice(remaining);
            append_leaves(&mut leaves, &merged);
            merged.clear();
        }
        merged.extend(new_entries);
        append_leaves(&mut leaves, &merged);
        Self {
            leaves: Arc::new(leaves),
        }
    }

    /// Appends the entry count, then each key in order with its age in blocks.
    pub fn encode(&self, current_height: Height, output: &mut Vec<u8>) {
        let entry_count = self.count_entries();
        output.reserve(entry_count * size_of::<Entry>());
        write_varint(output, entry_count as u64);
        for entry in self.leaves.iter().flat_map(|leaf| leaf.entries.iter()) {
            entry.key.encode(output);
            write_varint(output, entry.get_age_blocks(current_height));
        }
    }

    pub fn decode(current_height: Height, reader: &mut Reader) -> Result<Self, DecodeError> {
        let max_age_blocks = current_height.0.min(u32::MAX.into()) as usize;
        let mut leaves = Vec::new();
        let mut entries = Vec::new();
        let mut previous_key = None;
        for _ in 0..reader.read_varint()? {
            let key = reader.read()?;
            if previous_key.replace(key) >= Some(key) {
                return Err(DecodeError::invalid("batch key", "it is out of order"));
            }
            let age_blocks = reader.read_count("age_blocks", max_age_blocks)? as u64;
            entries.push(Entry {
                key,
                truncated_height: (current_height.0 - age_blocks) as u32,
            });
            if entries.len() == MAX_LEAF_ENTRIES {
                append_leaves(&mut leaves, &entries);
                entries.clear();
            }
        }
        append_leaves(&mut leaves, &entries);
        Ok(Self {
            leaves: Arc::new(leaves),
        })
    }
}
