//! The Merkle trees and multiproofs of section 3.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{Digest, hash_parts};

pub fn hash_leaf(leaf: &[u8]) -> Digest {
    hash_parts(&[&[0], leaf])
}

fn hash_parent(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[1], left, right])
}

/// Returns the root of a tree from the roots of its complete subtrees, smallest first.
pub fn fold_peaks(peaks: impl Iterator<Item = Digest>) -> Digest {
    peaks
        .reduce(|right, left| hash_parent(&left, &right))
        .unwrap_or_else(|| hash_parts(&[]))
}

/// An append-only tree that stores only the roots of its complete subtrees.
#[derive(Default)]
pub struct Accumulator {
    peaks: Vec<Digest>,
    leaf_count: u64,
}

impl Accumulator {
    pub fn push_leaf(&mut self, leaf_hash: Digest) {
        let kept_count = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        let peak = self
            .peaks
            .drain(kept_count..)
            .rfold(leaf_hash, |right, left| hash_parent(&left, &right));
        self.peaks.push(peak);
        self.leaf_count += 1;
    }

    pub fn compute_root(&self) -> Digest {
        fold_peaks(self.peaks.iter().rev().copied())
    }
}

pub struct Multiproof {
    pub root: Digest,
    /// Every node that was a left child, by level and index.
    pub left_children: BTreeMap<(u32, u64), Digest>,
}

/// Derives the root of a tree of `leaf_count` leaves from `(index, leaf hash)` pairs.
pub fn evaluate_multiproof(
    mut nodes: Vec<(u64, Digest)>,
    leaf_count: u64,
    siblings: &[Digest],
) -> Result<Multiproof> {
    ensure!(
        nodes.is_sorted_by(|left, right| left.0 < right.0)
            && nodes.last().is_some_and(|node| node.0 < leaf_count),
        "leaf indexes are absent, not ascending, or not below leaf_count {leaf_count}"
    );
    let mut siblings = siblings.iter().copied();
    let mut take_sibling = || {
        siblings
            .next()
            .context("the multiproof has too few siblings")
    };
    let mut left_children = BTreeMap::new();
    let (mut width, mut level) = (leaf_count, 0);
    while width > 1 {
        let mut children = std::mem::take(&mut nodes).into_iter().peekable();
        while let Some((index, node)) = children.next() {
            let (left, right) = if index % 2 == 1 {
                (take_sibling()?, node)
            } else if let Some((_, right)) = children.next_if(|next| next.0 == index + 1) {
                (node, right)
            } else if index + 1 < width {
                (node, take_sibling()?)
            } else {
                nodes.push((index / 2, node));
                continue;
            };
            left_children.insert((level, index & !1), left);
            nodes.push((index / 2, hash_parent(&left, &right)));
        }
        width = width.div_ceil(2);
        level += 1;
    }
    ensure!(
        siblings.next().is_none(),
        "the multiproof has unused siblings"
    );
    Ok(Multiproof {
        root: nodes[0].1,
        left_children,
    })
}
