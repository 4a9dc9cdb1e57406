//! The formats of `docs/reference/proof-format.md`. Only Falcon-512 signatures can be verified.

pub mod acknowledgement;
pub mod batch;
pub mod block;
pub mod codec;
pub mod entries;
pub mod merkle;
pub mod operation;
pub mod proof;
pub mod protocol;
pub mod range;
pub mod validators;

use sha2::{Digest as _, Sha256};

pub type Digest = [u8; 32];

/// Returns the SHA-256 digest of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}
