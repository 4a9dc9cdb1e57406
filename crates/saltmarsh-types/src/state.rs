//! The ledger state commitment: the preimage of a header's `state_root`.

use saltmarsh_crypto::{Digest, Salt, hash_parts, merkle};

use crate::{AccountId, Encode, Height, ParticipantId, impl_struct_codec};

/// Size of an encoded [`AccountRecord`], in bytes.
pub const ACCOUNT_RECORD_BYTES: usize = 32;

const STATE_TAG: &[u8; 8] = b"SM1:STAT";

/// A leaf of the accounts tree. Its leaf index is `account`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountRecord {
    pub account: AccountId,
    pub owner: ParticipantId,
    pub balance: u64,
    /// Hides `balance` from the holder of an adjacent leaf's proof. It differs in each checkpoint.
    pub salt: Salt,
}

impl_struct_codec!(AccountRecord {
    account,
    owner,
    balance,
    salt
});

/// Returns the Merkle leaf hash of each element of `records`.
pub fn hash_account_leaves(records: &[AccountRecord]) -> Vec<Digest> {
    // A chunk's encodings stay in the processor's cache until they are hashed.
    const CHUNK_RECORDS: usize = 1024;
    let mut leaf_hashes = Vec::with_capacity(records.len());
    let mut buffer = Vec::with_capacity(records.len().min(CHUNK_RECORDS) * ACCOUNT_RECORD_BYTES);
    for chunk in records.chunks(CHUNK_RECORDS) {
        buffer.clear();
        chunk.iter().for_each(|record| record.encode(&mut buffer));
        let leaves: Vec<&[u8]> = buffer.chunks(ACCOUNT_RECORD_BYTES).collect();
        leaf_hashes.extend(merkle::hash_leaves(&leaves));
    }
    leaf_hashes
}

/// The ledger state after block `checkpoint_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateSummary {
    pub checkpoint_height: Height,
    pub account_count: u64,
    /// Merkle root of the `account_count` account records.
    pub accounts_root: Digest,
    /// Digest of all other ledger state. Proofs treat it as opaque.
    pub metadata_digest: Digest,
}

impl_struct_codec!(StateSummary {
    checkpoint_height,
    account_count,
    accounts_root,
    metadata_digest
});

impl StateSummary {
    /// Returns the `state_root` of the headers with this `checkpoint_height`.
    pub fn compute_root(&self) -> Digest {
        hash_parts(&[STATE_TAG, &self.to_bytes()])
    }
}
