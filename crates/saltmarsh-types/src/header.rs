//! The block header. A block's identity is its header's digest, which excludes certificates.

use saltmarsh_crypto::{Digest, hash_parts, merkle};
use serde::{Deserialize, Serialize};

use crate::{Decode, DecodeError, Encode, Epoch, Height, Reader, View, impl_struct_codec};

/// Size of an encoded header, in bytes.
pub const HEADER_BYTES: usize = 313;

const BLOCK_TAG: &[u8; 8] = b"SM1:BLCK";
const HEADER_TAG: &[u8; 8] = b"SM1:HEAD";

/// The leading byte of a versioned format. Decoding rejects every version but the current one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct FormatVersion;

impl FormatVersion {
    pub const NUMBER: u8 = 1;
}

impl Encode for FormatVersion {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(Self::NUMBER);
    }
}

impl Decode for FormatVersion {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read::<u8>()?.try_into()
    }
}

impl From<FormatVersion> for u8 {
    fn from(_: FormatVersion) -> Self {
        FormatVersion::NUMBER
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = DecodeError;

    fn try_from(number: u8) -> Result<Self, DecodeError> {
        match number {
            Self::NUMBER => Ok(Self),
            number => Err(DecodeError::unsupported("format version", number)),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Header {
    pub version: FormatVersion,
    pub epoch: Epoch,
    pub height: Height,
    /// The view in which the block was first proposed.
    pub view: View,
    /// The parent's digest; the network ID in the genesis block.
    pub parent: Digest,
    /// Unix time. It is at least the parent's.
    pub timestamp_ms: u64,
    pub payload_size: u32,
    /// SHA-256 of the payload.
    pub payload_digest: Digest,
    /// Merkle root of the payload's erasure-coded shards.
    pub shard_root: Digest,
    pub receipt_count: u32,
    pub receipts_root: Digest,
    /// Merkle root of the digests of the `height` earlier headers.
    pub history_root: Digest,
    /// Transfers, settled or rejected, in this block and all its ancestors.
    pub total_transfer_count: u64,
    /// Digest of the validator set of `epoch`.
    pub validator_set: Digest,
    /// Digest of the validator set of the child block.
    pub next_validator_set: Digest,
    /// The checkpoint that `state_root` describes; 0 until the first one enters the headers.
    pub checkpoint_height: Height,
    /// The ledger state after block `checkpoint_height`; zero while `checkpoint_height` is 0.
    pub state_root: Digest,
}

impl_struct_codec!(Header {
    version,
    epoch,
    height,
    view,
    parent,
    timestamp_ms,
    payload_size,
    payload_digest,
    shard_root,
    receipt_count,
    receipts_root,
    history_root,
    total_transfer_count,
    validator_set,
    next_validator_set,
    checkpoint_height,
    state_root,
});

/// With `receipts_root`, the preimage of a block's digest. It replaces the header in a proof of a
/// transfer, at a sixth of the size.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeaderSummary {
    pub height: Height,
    pub timestamp_ms: u64,
    pub receipt_count: u32,
    /// The hash of the complete header.
    pub header_hash: Digest,
}

impl_struct_codec!(HeaderSummary {
    height,
    timestamp_ms,
    receipt_count,
    header_hash
});

impl HeaderSummary {
    pub fn compute_block_digest(&self, receipts_root: &Digest) -> Digest {
        hash_parts(&[
            BLOCK_TAG,
            &self.height.0.to_be_bytes(),
            &self.timestamp_ms.to_be_bytes(),
            &self.receipt_count.to_be_bytes(),
            &self.header_hash.0,
            &receipts_root.0,
        ])
    }
}

impl Header {
    /// Returns the block's digest.
    pub fn compute_digest(&self) -> Digest {
        self.compute_summary()
            .compute_block_digest(&self.receipts_root)
    }

    pub fn compute_summary(&self) -> HeaderSummary {
        let mut encoding = Vec::with_capacity(HEADER_BYTES);
        self.encode(&mut encoding);
        HeaderSummary {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            receipt_count: self.receipt_count,
            header_hash: hash_parts(&[HEADER_TAG, &encoding]),
        }
    }

    /// Whether this is the last block of its epoch.
    pub fn is_epoch_boundary(&self) -> bool {
        self.validator_set != self.next_validator_set
    }
}

/// Returns the history tree's leaf hash for the block with `block_digest`.
pub fn hash_history_leaf(block_digest: &Digest) -> Digest {
    merkle::hash_leaf(&block_digest.0)
}
