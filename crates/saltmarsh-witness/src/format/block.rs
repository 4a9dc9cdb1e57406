//! The headers of section 4, and the binary response of `GET /v1/blocks/{height}`.

use anyhow::{Result, ensure};

use super::batch::{Batch, MAX_RECEIPT_COUNT, Outcome, decode_outcomes};
use super::codec::Reader;
use super::merkle::Accumulator;
use super::{Digest, hash_parts};

const MAX_LEADER_STATE_BYTES: u16 = 2355;

#[derive(Clone, Copy)]
pub struct HeaderSummary {
    pub height: u64,
    pub timestamp_ms: u64,
    pub receipt_count: u32,
    pub header_hash: Digest,
}

impl HeaderSummary {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        Ok(Self {
            height: reader.read_u64()?,
            timestamp_ms: reader.read_u64()?,
            receipt_count: reader.read_u32()?,
            header_hash: reader.read_array()?,
        })
    }

    pub fn compute_block_digest(&self, receipts_root: &Digest) -> Digest {
        hash_parts(&[
            b"SM1:BLCK",
            &self.height.to_be_bytes(),
            &self.timestamp_ms.to_be_bytes(),
            &self.receipt_count.to_be_bytes(),
            &self.header_hash,
            receipts_root,
        ])
    }
}

#[derive(Clone, Copy)]
pub struct FeedRoots {
    pub entries: Digest,
    pub heads: Digest,
}

#[derive(Clone)]
pub struct Header {
    pub epoch: u64,
    pub height: u64,
    pub view: u64,
    pub parent: Digest,
    pub timestamp_ms: u64,
    pub payload_size: u32,
    pub payload_digest: Digest,
    pub shard_root: Digest,
    pub receipt_count: u32,
    pub receipts_root: Digest,
    pub history_root: Digest,
    pub total_transfer_count: u64,
    pub validator_set: Digest,
    pub next_validator_set: Digest,
    pub checkpoint_height: u64,
    pub state_root: Digest,
    /// `None` before header version 3.
    pub feed_roots: Option<FeedRoots>,
    header_hash: Digest,
}

impl Header {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        let start = reader.remaining;
        let version = reader.read_u8()?;
        ensure!(
            matches!(version, 1..=3),
            "version {version} is not from 1 to 3"
        );
        let mut header = Self {
            epoch: reader.read_u64()?,
            height: reader.read_u64()?,
            view: reader.read_u64()?,
            parent: reader.read_array()?,
            timestamp_ms: reader.read_u64()?,
            payload_size: reader.read_u32()?,
            payload_digest: reader.read_array()?,
            shard_root: reader.read_array()?,
            receipt_count: reader.read_u32()?,
            receipts_root: reader.read_array()?,
            history_root: reader.read_array()?,
            total_transfer_count: reader.read_u64()?,
            validator_set: reader.read_array()?,
            next_validator_set: reader.read_array()?,
            checkpoint_height: reader.read_u64()?,
            state_root: reader.read_array()?,
            feed_roots: None,
            header_hash: Digest::default(),
        };
        if version >= 2 {
            let length = u16::from_be_bytes(reader.read_array()?);
            ensure!(
                length <= MAX_LEADER_STATE_BYTES,
                "leader_state length {length} exceeds {MAX_LEADER_STATE_BYTES}"
            );
            reader.read_slice(length.into())?;
        }
        if version == 3 {
            let (entries, heads) = (reader.read_array()?, reader.read_array()?);
            header.feed_roots = Some(FeedRoots { entries, heads });
        }
        let encoding_hash = hash_parts(&[b"SM1:HEAD", reader.get_consumed_bytes(start)]);
        header.header_hash = match header.feed_roots {
            Some(roots) => hash_parts(&[b"SM5:HEAD", &encoding_hash, &roots.entries]),
            None => encoding_hash,
        };
        Ok(header)
    }

    pub fn build_summary(&self) -> HeaderSummary {
        HeaderSummary {
            height: self.height,
            timestamp_ms: self.timestamp_ms,
            receipt_count: self.receipt_count,
            header_hash: self.header_hash,
        }
    }

    pub fn compute_digest(&self) -> Digest {
        self.build_summary()
            .compute_block_digest(&self.receipts_root)
    }

    pub fn is_boundary(&self) -> bool {
        self.next_validator_set != self.validator_set
    }
}

/// A block whose payload and outcomes match its header.
pub struct Block {
    pub header: Header,
    pub batches: Vec<(Batch, Vec<Outcome>)>,
    /// Unchecked, because they depend on the earlier blocks.
    pub entry_values: Vec<u8>,
}

impl Block {
    /// Decodes an `ExecutedBlock`, which has one run-length encoding of all its outcomes.
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        let header = Header::decode(reader)?;
        let (height, receipt_count) = (header.height, header.receipt_count);
        let mut payload = Reader {
            remaining: reader.read_slice(header.payload_size as usize)?,
        };
        ensure!(
            hash_parts(&[payload.remaining]) == header.payload_digest,
            "the payload of block {height} does not match payload_digest"
        );
        ensure!(
            u64::from(receipt_count) <= MAX_RECEIPT_COUNT,
            "receipt_count {receipt_count} of block {height} exceeds {MAX_RECEIPT_COUNT}"
        );
        let mut block_outcomes = decode_outcomes(reader, receipt_count as usize)?.into_iter();
        let entry_values = match header.feed_roots.is_some() && receipt_count > 0 {
            true => reader.read_bytes(1 << 22)?.to_vec(),
            false => Vec::new(),
        };
        let (mut batches, mut receipts, mut payload_receipt_count) =
            (Vec::new(), Accumulator::default(), 0);
        while !payload.remaining.is_empty() {
            let batch = Batch::decode(&mut payload)?;
            payload_receipt_count += batch.count_receipts();
            let outcomes: Vec<_> = block_outcomes
                .by_ref()
                .take(batch.count_receipts())
                .collect();
            for receipt in batch.build_receipts(batch.derive_salt_key(), &outcomes) {
                receipts.push_leaf(receipt.compute_leaf_hash());
            }
            batches.push((batch, outcomes));
        }
        ensure!(
            payload_receipt_count == receipt_count as usize
                && receipts.compute_root() == header.receipts_root,
            "the receipts of block {height} do not match receipt_count and receipts_root"
        );
        Ok(Self {
            header,
            batches,
            entry_values,
        })
    }
}
