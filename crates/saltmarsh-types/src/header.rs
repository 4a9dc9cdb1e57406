//! The block header. A block's identity is its header's digest, which excludes certificates.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, hash_parts, merkle};

use crate::codec::check_limit;
use crate::{
    Decode, DecodeError, Encode, Epoch, Height, MAX_VALIDATORS, Reader, View,
    define_format_version, get_max_faulty, impl_struct_codec,
};

/// Size of an encoded version 1 header, in bytes. Version 2 appends the leader state.
pub const HEADER_BYTES: usize = 313;

const BLOCK_TAG: &[u8; 8] = b"SM1:BLCK";
const HEADER_TAG: &[u8; 8] = b"SM1:HEAD";

define_format_version! {
    #[derive(Default)]
    pub HeaderVersion("header version") {
        V1 = 1,
        #[default]
        V2 = 2,
    }
}

/// Returns the largest size of [`Header::leader_state`] in an epoch of `validator_count` validators.
pub fn get_max_leader_state_bytes(validator_count: usize) -> usize {
    24 + 7 * get_max_faulty(validator_count)
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Header {
    pub version: HeaderVersion,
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
    /// Only consensus sets and interprets it. Empty in version 1, whose encoding omits it.
    pub leader_state: Bytes,
}

fn read_leader_state(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    let length = reader.read::<u16>()?.into();
    check_limit(
        "leader_state length",
        length,
        get_max_leader_state_bytes(MAX_VALIDATORS),
    )?;
    // The copy prevents a header from retaining the allocation of its block or message.
    Ok(Bytes::copy_from_slice(reader.read_slice(length)?))
}

macro_rules! impl_header_codec {
    ($($field:ident),+) => {
        impl Encode for Header {
            fn encode(&self, output: &mut Vec<u8>) {
                self.version.encode(output);
                $(self.$field.encode(output);)+
                if self.version != HeaderVersion::V1 {
                    (self.leader_state.len() as u16).encode(output);
                    output.extend_from_slice(&self.leader_state);
                }
            }
        }

        impl Decode for Header {
            fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
                let version = reader.read()?;
                Ok(Self {
                    version,
                    $($field: reader.read()?,)+
                    leader_state: match version {
                        HeaderVersion::V1 => Bytes::new(),
                        HeaderVersion::V2 => read_leader_state(reader)?,
                    },
                })
            }
        }
    };
}

impl_header_codec!(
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
    state_root
);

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
        let mut encoding = Vec::with_capacity(self.size_bytes());
        self.encode(&mut encoding);
        HeaderSummary {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            receipt_count: self.receipt_count,
            header_hash: hash_parts(&[HEADER_TAG, &encoding]),
        }
    }

    /// The size of the encoding.
    pub fn size_bytes(&self) -> usize {
        match self.version {
            HeaderVersion::V1 => HEADER_BYTES,
            HeaderVersion::V2 => HEADER_BYTES + size_of::<u16>() + self.leader_state.len(),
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
