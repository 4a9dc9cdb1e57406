//! Inclusion proofs for any set of leaves of an RFC 9162 tree.
//!
//! A multiproof lists the siblings that the leaves do not determine, by ascending level and then
//! index. For one leaf it is the RFC's inclusion path; for a range it has at most two per level.

use std::collections::BTreeMap;

use saltmarsh_crypto::{Digest, merkle};

/// The `(level, index)` of a node. Level 0 holds the leaves.
pub(crate) type NodeId = (u32, u64);

/// Reduces `nodes`, which are `(index, leaf)` pairs, to the root.
///
/// `combine` receives the left child's ID and both children. Returns `None` if `nodes` is empty,
/// not strictly ascending or out of range, or if `get_sibling` does.
fn reduce_leaves<T: Copy>(
    mut nodes: Vec<(u64, T)>,
    leaf_count: u64,
    mut get_sibling: impl FnMut(NodeId) -> Option<T>,
    mut combine: impl FnMut(NodeId, &T, &T) -> T,
) -> Option<T> {
    if nodes.last()?.0 >= leaf_count || !nodes.is_sorted_by(|left, right| left.0 < right.0) {
        return None;
    }
    let last_index = leaf_count - 1;
    for level in 0..u64::BITS - last_index.leading_zeros() {
        let mut parents = Vec::with_capacity(nodes.len() / 2 + 1);
        let mut children = nodes.into_iter().peekable();
        while let Some((index, node)) = children.next() {
            let left_id = (level, index & !1);
            let parent = if index & 1 == 1 {
                combine(left_id, &get_sibling(left_id)?, &node)
            } else if let Some((_, right)) = children.next_if(|next| next.0 == index + 1) {
                combine(left_id, &node, &right)
            } else if index < last_index >> level {
                combine(left_id, &node, &get_sibling((level, index + 1))?)
            } else {
                node
            };
            parents.push((index / 2, parent));
        }
        nodes = parents;
    }
    Some(nodes[0].1)
}

/// Returns the root that `leaves` and exactly all of `siblings` determine, or `None` if they do
/// not fit a tree of `leaf_count` leaves. Calls `on_left_child` for every left child that it hashes.
pub(crate) fn compute_root(
    leaves: Vec<(u64, Digest)>,
    leaf_count: u64,
    siblings: &[Digest],
    mut on_left_child: impl FnMut(NodeId, &Digest),
) -> Option<Digest> {
    let mut siblings = siblings.iter().copied();
    let combine = |left_id, left: &Digest, right: &Digest| {
        on_left_child(left_id, left);
        merkle::hash_node(left, right)
    };
    let root = reduce_leaves(leaves, leaf_count, |_| siblings.next(), combine)?;
    siblings.next().is_none().then_some(root)
}

fn list_sibling_ids(indexes: impl IntoIterator<Item = u64>, leaf_count: u64) -> Vec<NodeId> {
    let mut sibling_ids = Vec::new();
    let leaves = indexes.into_iter().map(|index| (index, ())).collect();
    let record_sibling = |id| {
        sibling_ids.push(id);
        Some(())
    };
    reduce_leaves(leaves, leaf_count, record_sibling, |_, _, _| ());
    sibling_ids
}

/// Returns the multiproof of the leaves `indexes` of `tree`. It is empty unless they are strictly
/// ascending and in range.
pub fn build_tree_multiproof(
    tree: &merkle::MerkleTree,
    indexes: impl IntoIterator<Item = u64>,
) -> Vec<Digest> {
    list_sibling_ids(indexes, tree.leaf_count() as u64)
        .into_iter()
        .map(|(level, index)| tree.get_node(level as usize, index as usize))
        .collect()
}

/// The nodes of the inclusion paths collected for one tree.
#[derive(Debug, Default)]
pub(super) struct PathNodes(BTreeMap<NodeId, Digest>);

impl PathNodes {
    pub fn insert_path(&mut self, index: u64, leaf_count: u64, path: &[Digest]) {
        self.0.extend(
            list_sibling_ids([index], leaf_count)
                .into_iter()
                .zip(path.iter().copied()),
        );
    }

    /// Returns the multiproof of the ascending `indexes`.
    ///
    /// # Panics
    /// Panics unless the paths of both ends of every run of consecutive indexes were inserted.
    pub fn build_multiproof(
        &self,
        indexes: impl IntoIterator<Item = u64>,
        leaf_count: u64,
    ) -> Vec<Digest> {
        list_sibling_ids(indexes, leaf_count)
            .iter()
            .map(|id| self.0[id])
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_small_trees_reproduces_the_root() {
        for leaf_count in 1..=11_u64 {
            let hashes: Vec<_> = (0..leaf_count)
                .map(|index| merkle::hash_leaf(&[index as u8]))
                .collect();
            let tree = merkle::MerkleTree::new(hashes.clone());
            for subset in 1..1_u32 << leaf_count {
                let indexes = (0..leaf_count).filter(|index| subset >> index & 1 == 1);
                let mut nodes = PathNodes::default();
                for index in indexes.clone() {
                    nodes.insert_path(index, leaf_count, &tree.get_path(index as usize));
                }
                let leaves: Vec<_> = indexes
                    .clone()
                    .map(|index| (index, hashes[index as usize]))
                    .collect();
                let compute = |siblings: &[Digest]| {
                    compute_root(leaves.clone(), leaf_count, siblings, |_, _| {})
                };
                let siblings = nodes.build_multiproof(indexes.clone(), leaf_count);
                assert_eq!(build_tree_multiproof(&tree, indexes), siblings);
                assert_eq!(compute(&siblings), Some(tree.root()));
                assert_eq!(compute(&[&siblings[..], &[Digest::ZERO]].concat()), None);
                if let Some((_, truncated)) = siblings.split_last() {
                    assert_eq!(compute(truncated), None);
                }
            }
        }
    }

    #[test]
    fn rejects_empty_repeated_unsorted_and_out_of_range_leaves() {
        for indexes in [&[][..], &[0, 0], &[1, 0], &[0, 2], &[u64::MAX]] {
            let leaves = indexes.iter().map(|&index| (index, ())).collect();
            assert_eq!(
                reduce_leaves(leaves, 2, |_| Some(()), |_, _, _| ()),
                None,
                "{indexes:?}"
            );
        }
    }
}
