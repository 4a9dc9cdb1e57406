//! Times the Merkle hashing that a validator performs for one block.

mod support;

use saltmarsh_crypto::Sha256Backend;
use saltmarsh_crypto::merkle::{Frontier, MerkleTree, hash_leaf, hash_leaves};
use support::Comparison;

fn main() {
    for (leaf_count, leaf_size) in [(4000, 64), (4000, 110), (151, 1984), (151, 27_776)] {
        let bytes: Vec<u8> = rand::random_iter().take(leaf_count * leaf_size).collect();
        let leaves: &Vec<_> = &bytes.chunks(leaf_size).collect();
        let mut comparison = Comparison::default();
        for backend in Sha256Backend::detect_all() {
            let label = format!("leaves, {}", backend.name());
            comparison.add_operation(label, move || backend.hash_prefixed(0, leaves));
        }
        comparison.add_operation("leaves and tree", || MerkleTree::new(hash_leaves(leaves)));
        comparison.add_operation("leaves and tree, library", || {
            let mut frontier = Frontier::default();
            for leaf in leaves {
                frontier.push(hash_leaf(leaf));
            }
            frontier.root()
        });
        comparison.print_timings(&format!("{leaf_count} leaves of {leaf_size} bytes"), 1);
    }
}
