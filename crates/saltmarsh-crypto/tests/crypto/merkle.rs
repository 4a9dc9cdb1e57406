//! Merkle trees, compared with the recursive definitions of RFC 9162.

use std::collections::BTreeMap;

use saltmarsh_crypto::merkle::{
    Frontier, MerkleTree, build_path, compute_root, hash_leaf, hash_leaves, hash_node, verify_path,
};
use saltmarsh_crypto::{Digest, hash_bytes};

fn create_leaf_hashes(leaf_count: u64) -> Vec<Digest> {
    (0..leaf_count)
        .map(|index| hash_leaf(&index.to_be_bytes()))
        .collect()
}

fn split_subtrees(leaf_hashes: &[Digest]) -> (&[Digest], &[Digest]) {
    leaf_hashes.split_at(leaf_hashes.len().next_power_of_two() / 2)
}

/// `MTH` of section 2.1.1.
fn compute_reference_root(leaf_hashes: &[Digest]) -> Digest {
    match leaf_hashes {
        [] => hash_bytes(b""),
        [leaf_hash] => *leaf_hash,
        _ => {
            let (left, right) = split_subtrees(leaf_hashes);
            hash_node(
                &compute_reference_root(left),
                &compute_reference_root(right),
            )
        }
    }
}

/// `PATH` of section 2.1.3.1.
fn compute_reference_path(index: usize, leaf_hashes: &[Digest]) -> Vec<Digest> {
    if leaf_hashes.len() == 1 {
        return Vec::new();
    }
    let (left, right) = split_subtrees(leaf_hashes);
    let (mut path, sibling) = match index.checked_sub(left.len()) {
        None => (compute_reference_path(index, left), right),
        Some(right_index) => (compute_reference_path(right_index, right), left),
    };
    path.push(compute_reference_root(sibling));
    path
}

#[test]
fn matches_the_certificate_transparency_vectors() {
    let leaves = [
        "",
        "00",
        "10",
        "2021",
        "3031",
        "40414243",
        "5051525354555657",
        "606162636465666768696a6b6c6d6e6f",
    ]
    .map(|leaf| hex::decode(leaf).unwrap());
    let expected_roots = [
        "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
        "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
        "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
        "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
        "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
        "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
        "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
        "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
        "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
    ];
    let leaf_hashes = hash_leaves(&leaves.each_ref().map(Vec::as_slice));
    for (leaf_count, expected) in expected_roots.into_iter().enumerate() {
        assert_eq!(
            compute_root(&leaf_hashes[..leaf_count]).to_string(),
            expected
        );
    }
}

#[test]
fn all_tree_representations_match_the_reference() {
    let all_hashes = create_leaf_hashes(71);
    let mut frontier = Frontier::default();
    let mut subtrees = BTreeMap::new();
    for (leaf_count, next_hash) in (0..).zip(&all_hashes) {
        let leaf_hashes = &all_hashes[..leaf_count as usize];
        let root = compute_reference_root(leaf_hashes);
        let tree = MerkleTree::new(leaf_hashes.to_vec());
        assert_eq!(
            [compute_root(leaf_hashes), tree.root(), frontier.root()],
            [root; 3]
        );
        assert_eq!(
            [tree.leaf_count() as u64, frontier.leaf_count()],
            [leaf_count; 2]
        );
        for (index, leaf_hash) in leaf_hashes.iter().enumerate() {
            let path = compute_reference_path(index, leaf_hashes);
            assert_eq!(tree.get_path(index), path);
            assert!(verify_path(
                leaf_hash,
                index as u64,
                leaf_count,
                &path,
                &root
            ));
            let get_subtree_root =
                |level, index| subtrees.get(&(level, index)).copied().ok_or((level, index));
            assert_eq!(
                build_path(index as u64, leaf_count, get_subtree_root),
                Ok(path)
            );
        }
        frontier = Frontier::from_peaks(leaf_count, frontier.peaks().to_vec()).unwrap();
        frontier.push_with(*next_hash, |level, index, root| {
            assert_eq!(subtrees.insert((level, index), root), None);
        });
    }
}

#[test]
fn rejects_altered_paths() {
    for leaf_count in 1..20 {
        let leaf_hashes = create_leaf_hashes(leaf_count);
        let tree = MerkleTree::new(leaf_hashes.clone());
        for (index, leaf_hash) in (0..).zip(&leaf_hashes) {
            let is_accepted = |index, path: &[Digest]| {
                verify_path(leaf_hash, index, leaf_count, path, &tree.root())
            };
            let path = tree.get_path(index as usize);
            for other_index in (0..64).chain([u64::MAX]) {
                assert_eq!(is_accepted(other_index, &path), other_index == index);
            }
            assert!(!is_accepted(index, &[&path[..], &[Digest::ZERO]].concat()));
            for level in 0..path.len() {
                assert!(!is_accepted(index, &path[..level]));
                let mut altered = path.clone();
                altered[level].0[0] ^= 1;
                assert!(!is_accepted(index, &altered));
            }
            assert!(!verify_path(
                &Digest::ZERO,
                index,
                leaf_count,
                &path,
                &tree.root()
            ));
            for other_count in [0, 2 * leaf_count, u64::MAX] {
                assert!(!verify_path(
                    leaf_hash,
                    index,
                    other_count,
                    &path,
                    &tree.root()
                ));
            }
        }
    }
}

#[test]
fn supports_the_maximum_leaf_count() {
    // All leaves are equal, so a complete subtree's root depends only on its level.
    let roots: Vec<_> =
        std::iter::successors(Some(Digest::ZERO), |node| Some(hash_node(node, node)))
            .take(64)
            .collect();
    let frontier = Frontier::from_peaks(u64::MAX, roots.iter().rev().copied().collect()).unwrap();
    for index in [0, 1 << 63, u64::MAX - 1] {
        let path = build_path(index, u64::MAX, |level, _| {
            Ok::<_, ()>(roots[level as usize])
        })
        .unwrap();
        assert!(verify_path(
            &Digest::ZERO,
            index,
            u64::MAX,
            &path,
            &frontier.root()
        ));
    }
}

#[test]
fn build_path_returns_the_lookup_error() {
    assert_eq!(
        build_path(0, 3, |_, _| Err("read error")),
        Err("read error")
    );
}

#[test]
fn frontier_rejects_an_incorrect_peak_count() {
    assert_eq!(Frontier::from_peaks(3, vec![Digest::ZERO]), None);
}
