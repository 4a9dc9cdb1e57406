//! The block header. A block's identity is its header's digest, which excludes certificates.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, hash_parts, merkle};

use crate::codec::check_limit;
use crate::{
    Decode, DecodeError, Encode, Epoch, Height, MAX_VALIDATORS, Reader, View,
    define_format_version, get_max_faulty, impl_struct_codec,
};

/// Size of an encoded version 1 header, in bytes. Version 2 appends the leader state, and version 3
/// then two roots.
pub const HEADER_BYTES: usize = 313;
/// Size of `entries_root` and `heads_root`.
pub const FEED_ROOTS_BYTES: usize = 2 * size_of::<Digest>();

const BLOCK_TAG: &[u8; 8] = b"SM1:BLCK";
const HEADER_TAG: &[u8; 8] = b"SM1:HEAD";
const OUTER_HEADER_TAG: &[u8; 8] = b"SM5:HEAD";

define_format_version! {
    #[derive(Default)]
    pub HeaderVersion("header version") {
        V1 = 1,
        #[default]
        V2 = 2,
        V3 = 3,
    }
}

impl HeaderVersion {
    /// Whether a header has `entries_root` and `heads_root`, and its stored block has entry values.
    pub fn has_entries(self) -> bool {
        !matches!(self, Self::V1 | Self::V2)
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
    /// The root of the block's [`crate::Entry`] values. Zero before version 3, whose encoding adds it.
    pub entries_root: Digest,
    /// The root of the block's [`crate::FeedHead`] values. Zero before version 3, like `entries_root`.
    pub heads_root: Digest,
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

fn read_feed_root(version: HeaderVersion, reader: &mut Reader) -> Result<Digest, DecodeError> {
    match version.has_entries() {
        true => reader.read(),
        false => Ok(Digest::ZERO),
    }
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
                if self.version.has_entries() {
                    self.entries_root.encode(output);
                    self.heads_root.encode(output);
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
                        _ => read_leader_state(reader)?,
                    },
                    entries_root: read_feed_root(version, reader)?,
                    heads_root: read_feed_root(version, reader)?,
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
        let encoding_hash = self.hash_encoding();
        HeaderSummary {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            receipt_count: self.receipt_count,
            header_hash: match self.version.has_entries() {
                true => compute_header_hash(&encoding_hash, &self.entries_root),
                false => encoding_hash,
            },
        }
    }

    pub(crate) fn hash_encoding(&self) -> Digest {
        let mut encoding = Vec::with_capacity(self.size_bytes());
        self.encode(&mut encoding);
        hash_parts(&[HEADER_TAG, &encoding])
    }

    /// The size of the encoding.
    pub fn size_bytes(&self) -> usize {
        let version_2_bytes = HEADER_BYTES + size_of::<u16>() + self.leader_state.len();
        match self.version {
            HeaderVersion::V1 => HEADER_BYTES,
            HeaderVersion::V2 => version_2_bytes,
            HeaderVersion::V3 => version_2_bytes + FEED_ROOTS_BYTES,
        }
    }

    /// Whether this is the last block of its epoch.
    pub fn is_epoch_boundary(&self) -> bool {
        self.validator_set != self.next_validator_set
    }
}

/// Returns the `header_hash` of a version 3 header. Its form lets a summary authenticate entries.
pub(crate) fn compute_header_hash(encoding_hash: &Digest, entries_root: &Digest) -> Digest {
    hash_parts(&[OUTER_HEADER_TAG, &encoding_hash.0, &entries_root.0])
}

/// Returns the history tree's leaf hash for the block with `block_digest`.
pub fn hash_history_leaf(block_digest: &Digest) -> Digest {
    merkle::hash_leaf(&block_digest.0)
}
