//! The acknowledgement frame of `POST /v1/batches/stream`.

use anyhow::{Result, ensure};

use super::Digest;
use super::batch::{Batch, MAX_RECEIPT_COUNT, Outcome, decode_outcomes};
use super::block::{Header, HeaderSummary};
use super::codec::Reader;
use super::merkle::{evaluate_multiproof, hash_leaf};
use super::proof::read_siblings;

pub struct AcknowledgedBatch {
    pub sequence: u64,
    pub position: u16,
    pub outcomes: Vec<Outcome>,
}

pub struct Acknowledgement {
    pub certified_height: u64,
    pub block: HeaderSummary,
    history_siblings: Vec<Digest>,
    pub batches: Vec<AcknowledgedBatch>,
    receipt_siblings: Vec<Digest>,
}

impl Acknowledgement {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        Ok(Self {
            certified_height: reader.read_u64()?,
            block: HeaderSummary::decode(reader)?,
            history_siblings: read_siblings(reader)?,
            batches: reader.read_list(MAX_RECEIPT_COUNT, |reader| {
                let (sequence, position) = (reader.read_varint(u64::MAX)?, reader.read_u16()?);
                let outcome_count = reader.read_varint(MAX_RECEIPT_COUNT)? as usize;
                Ok(AcknowledgedBatch {
                    sequence,
                    position,
                    outcomes: decode_outcomes(reader, outcome_count)?,
                })
            })?,
            receipt_siblings: read_siblings(reader)?,
        })
    }

    /// Returns the digest of the block that has the receipts of `sent_batches`, which correspond to
    /// [`Self::batches`]. It is `certified` or an ancestor.
    pub fn verify_receipts(&self, sent_batches: &[Batch], certified: &Header) -> Result<Digest> {
        let mut leaves = Vec::new();
        for (entry, batch) in self.batches.iter().zip(sent_batches) {
            ensure!(
                entry.outcomes.len() == batch.count_receipts(),
                "batch {} has {} outcomes",
                batch.key,
                entry.outcomes.len()
            );
            let receipts = batch.build_receipts(batch.derive_salt_key(), &entry.outcomes);
            let hashes = receipts.map(|receipt| receipt.compute_leaf_hash());
            leaves.extend((u64::from(entry.position)..).zip(hashes));
        }
        let (height, receipt_count) = (self.block.height, self.block.receipt_count.into());
        let receipts = evaluate_multiproof(leaves, receipt_count, &self.receipt_siblings)?;
        let digest = self.block.compute_block_digest(&receipts.root);
        let is_certified = if height == certified.height {
            digest == certified.compute_digest() && self.history_siblings.is_empty()
        } else {
            let leaves = vec![(height, hash_leaf(&digest))];
            evaluate_multiproof(leaves, certified.height, &self.history_siblings)?.root
                == certified.history_root
        };
        ensure!(
            is_certified,
            "the receipts of block {height} do not match certified block {}",
            certified.height
        );
        Ok(digest)
    }
}
