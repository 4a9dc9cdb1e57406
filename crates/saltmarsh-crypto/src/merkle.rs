//! Merkle trees and inclusion paths as specified in RFC 9162, section 2.1.
//!
//! The complete subtree `(level, index)` covers the `2^level` leaves that start at
//! `index * 2^level`. Level 0 holds the leaf hashes. Paths list siblings from leaf to root.

use crate::{Digest, Sha256Backend, hash_bytes, hash_parts, parallel};

const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;
/// A worker hashes at least this many pairs of nodes, which takes about 0.1 ms.
const MIN_CHUNK_PAIRS: usize = 2048;

/// Returns `SHA-256(0x00 || leaf)`.
pub fn hash_leaf(leaf: &[u8]) -> Digest {
    hash_parts(&[&[LEAF_PREFIX], leaf])
}

/// Returns [`hash_leaf`] of each element of `leaves`.
pub fn hash_leaves(leaves: &[&[u8]]) -> Vec<Digest> {
    let backend = Sha256Backend::detect_fastest();
    let hash_chunk = |chunk: &[&[u8]]| backend.hash_prefixed(LEAF_PREFIX, chunk);
    if leaves.iter().map(|leaf| leaf.len()).sum::<usize>() < parallel::MIN_PARALLEL_BYTES {
        return hash_chunk(leaves);
    }
    parallel::map_chunks(leaves, backend.get_group_length(leaves.len()), &hash_chunk)
}

/// Returns `SHA-256(0x01 || left || right)`.
pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[NODE_PREFIX], &left.0, &right.0])
}

/// Hashes adjacent pairs of `nodes`. An unpaired last node is promoted unchanged.
fn compute_parents(nodes: &[Digest]) -> Vec<Digest> {
    let (pairs, unpaired) = nodes.as_chunks::<2>();
    let mut parents = parallel::map_chunks(pairs, MIN_CHUNK_PAIRS, &|pairs| {
        let bodies: Vec<_> = pairs
            .iter()
            .map(|pair| Digest::flatten_slice(pair))
            .collect();
        Sha256Backend::detect_fastest().hash_prefixed(NODE_PREFIX, &bodies)
    });
    parents.extend_from_slice(unpaired);
    parents
}

/// Returns the root over `leaf_hashes`. The empty tree's root is SHA-256 of the empty string.
pub fn compute_root(leaf_hashes: &[Digest]) -> Digest {
    match leaf_hashes {
        [] => hash_bytes(&[]),
        [root] => *root,
        _ => compute_root(&compute_parents(leaf_hashes)),
    }
}

/// A tree with all its nodes in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// The leaf hashes come first. The last level has at most one node.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn new(leaf_hashes: Vec<Digest>) -> Self {
        let mut levels = vec![leaf_hashes];
        while let Some(nodes) = levels.last().filter(|nodes| nodes.len() > 1) {
            levels.push(compute_parents(nodes));
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        compute_root(&self.levels[self.levels.len() - 1])
    }

    pub fn leaf_count(&self) -> usize {
        self.levels[0].len()
    }

    /// Returns the node `index` of `level`. Level 0 has the leaf hashes.
    ///
    /// # Panics
    ///
    /// Panics if the tree has no such node.
    pub fn get_node(&self, level: usize, index: usize) -> Digest {
        self.levels[level][index]
    }

    /// Returns the inclusion path of leaf `index`.
    ///
    /// # Panics
    ///
    /// Panics if `index` is not below the leaf count.
    pub fn get_path(&self, index: usize) -> Vec<Digest> {
        assert_leaf_exists(index as u64, self.leaf_count() as u64);
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(level, nodes)| nodes.get((index >> level) ^ 1).copied())
            .collect()
    }
}

fn assert_leaf_exists(index: u64, leaf_count: u64) {
    assert!(
        index < leaf_count,
        "index {index} is not below leaf_count {leaf_count}"
    );
}

/// Yields `(level, index)` of each sibling on the path of leaf `index`, which is below
/// `leaf_count`. The last right sibling may be incomplete.
fn iterate_siblings(index: u64, leaf_count: u64) -> impl Iterator<Item = (u32, u64)> {
    let last_index = leaf_count - 1;
    (0..u64::BITS - last_index.leading_zeros())
        .map(move |level| (level, (index >> level) ^ 1))
        .filter(move |&(level, sibling_index)| sibling_index <= last_index >> level)
}

/// Returns whether `path` proves that `leaf_hash` is leaf `index` of the tree with `root`.
///
/// The caller must authenticate `leaf_count` together with `root`.
#[must_use]
pub fn verify_path(
    leaf_hash: &Digest,
    index: u64,
    leaf_count: u64,
    path: &[Digest],
    root: &Digest,
) -> bool {
    if index >= leaf_count || iterate_siblings(index, leaf_count).count() != path.len() {
        return false;
    }
    let mut node = *leaf_hash;
    for ((_, sibling_index), sibling) in iterate_siblings(index, leaf_count).zip(path) {
        node = if sibling_index & 1 == 0 {
            hash_node(sibling, &node)
        } else {
            hash_node(&node, sibling)
        };
    }
    node == *root
}

/// Builds the inclusion path of leaf `index` in the tree over the first `leaf_count` leaves.
///
/// `get_subtree_root(level, index)` is called only for complete subtrees of that tree, as
/// reported by [`Frontier::push_with`].
///
/// # Panics
///
/// Panics if `index` is not below `leaf_count`.
pub fn build_path<E>(
    index: u64,
    leaf_count: u64,
    mut get_subtree_root: impl FnMut(u32, u64) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    assert_leaf_exists(index, leaf_count);
    iterate_siblings(index, leaf_count)
        .map(|(level, sibling_index)| {
            if sibling_index < leaf_count >> level {
                return get_subtree_root(level, sibling_index);
            }
            // An incomplete sibling consists of the tree's peaks below `level`.
            let peaks = (0..level)
                .rev()
                .filter(|peak_level| (leaf_count >> peak_level) & 1 == 1)
                .map(|peak_level| get_subtree_root(peak_level, (leaf_count >> peak_level) - 1))
                .collect::<Result<Vec<_>, E>>()?;
            Ok(fold_peaks(&peaks))
        })
        .collect()
}

/// Returns the root over adjacent complete subtrees of decreasing size.
fn fold_peaks(peaks: &[Digest]) -> Digest {
    let root = peaks
        .iter()
        .rev()
        .copied()
        .reduce(|right, left| hash_node(&left, &right));
    root.unwrap_or_else(|| compute_root(&[]))
}

/// An append-only tree that stores one complete subtree root per set bit of its leaf count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    leaf_count: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// Restores a frontier. Returns `None` unless `peaks` has one entry per set bit of `leaf_count`.
    pub fn from_peaks(leaf_count: u64, peaks: Vec<Digest>) -> Option<Self> {
        (peaks.len() == leaf_count.count_ones() as usize).then_some(Self { leaf_count, peaks })
    }

    /// Appends a leaf. Panics if the leaf count is already `u64::MAX`.
    pub fn push(&mut self, leaf_hash: Digest) {
        self.push_with(leaf_hash, |_, _, _| {});
    }

    /// Like [`Self::push`], and calls `on_subtree(level, index, root)` for each subtree that the
    /// leaf completes, in increasing `level`, starting with the leaf itself at level 0.
    pub fn push_with(&mut self, leaf_hash: Digest, mut on_subtree: impl FnMut(u32, u64, Digest)) {
        let index = self.leaf_count;
        self.leaf_count = index.checked_add(1).expect("leaf_count is below u64::MAX");
        let mut node = leaf_hash;
        on_subtree(0, index, node);
        for level in 1..=index.trailing_ones() {
            let left = self
                .peaks
                .pop()
                .expect("each set bit of leaf_count has a peak");
            node = hash_node(&left, &node);
            on_subtree(level, index >> level, node);
        }
        self.peaks.push(node);
    }

    pub fn root(&self) -> Digest {
        fold_peaks(&self.peaks)
    }

    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// The roots of the maximal complete subtrees, largest first.
    pub fn peaks(&self) -> &[Digest] {
        &self.peaks
    }
}
