//! The proof that several batches of a stream executed in one block.
//!
//! It omits the batches, because the client has them. The client combines it with them to ordinary
//! [`Claims`], so it proves exactly what the claims of a status prove.

use saltmarsh_types::codec::{write_list, write_varint};
use saltmarsh_types::{
    Batch, BlockClaim, ClaimedHeader, Claims, Decode, DecodeError, Digest, Encode, HeaderSummary,
    Height, MAX_BLOCK_TRANSFERS, Outcome, ProofError, Reader, ReceiptClaim, VerifiedFinalization,
    read_outcomes, write_outcomes,
};

use crate::Execution;

/// The depth of a tree with 2^64 leaves.
const MAX_HISTORY_SIBLINGS: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AcknowledgedBatch {
    pub sequence: u64,
    /// The index of the batch's first receipt in the block.
    pub position: u16,
    pub outcomes: Vec<Outcome>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Acknowledgement {
    /// The height of the finalization under which it verifies.
    pub certified_height: Height,
    pub block: HeaderSummary,
    /// The path of the block under the certified `history_root`; empty for the certified block.
    pub history_siblings: Vec<Digest>,
    /// In strictly ascending order of position.
    pub batches: Vec<AcknowledgedBatch>,
    /// The multiproof of all receipts of `batches`.
    pub receipt_siblings: Vec<Digest>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AcknowledgementError {
    #[error("the acknowledgement names batch {0}, which awaits no answer")]
    UnknownSequence(u64),
    #[error("the number of outcomes of batch {0} differs from its number of transfers")]
    WrongOutcomeCount(u64),
    #[error("the acknowledgement misstates the header of block {0}")]
    WrongSummary(Height),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl Acknowledgement {
    /// Returns the proven execution of each batch, with its sequence number. `get_batch` returns
    /// the signed batch that the client sent with a sequence number.
    pub fn verify<'a>(
        &self,
        finalization: &VerifiedFinalization,
        mut get_batch: impl FnMut(u64) -> Option<&'a Batch>,
    ) -> Result<Vec<(u64, Execution)>, AcknowledgementError> {
        let mut receipts = Vec::with_capacity(self.batches.len());
        let mut executions = Vec::with_capacity(self.batches.len());
        for entry in &self.batches {
            let batch = entry.find_batch(&mut get_batch)?;
            let outcomes = entry.outcomes.clone();
            receipts.push(ReceiptClaim::for_batch(batch, entry.position, outcomes));
            executions.push(self.build_execution(entry, batch));
        }
        let header = match self.block.height == self.certified_height {
            false => ClaimedHeader::Summary(self.block),
            true if self.block == finalization.header().compute_summary() => {
                ClaimedHeader::Certified
            }
            true => return Err(AcknowledgementError::WrongSummary(self.block.height)),
        };
        finalization.verify_claims(&Claims {
            certified_height: self.certified_height,
            blocks: vec![BlockClaim {
                header,
                receipts,
                receipt_siblings: self.receipt_siblings.clone(),
                balances: None,
            }],
            history_siblings: self.history_siblings.clone(),
        })?;
        Ok(executions)
    }

    /// Returns what [`Self::verify`] would, for a client that trusts the validator.
    pub fn list_unverified_executions<'a>(
        &self,
        mut get_batch: impl FnMut(u64) -> Option<&'a Batch>,
    ) -> Result<Vec<(u64, Execution)>, AcknowledgementError> {
        let build = |entry: &AcknowledgedBatch| {
            Ok(self.build_execution(entry, entry.find_batch(&mut get_batch)?))
        };
        self.batches.iter().map(build).collect()
    }

    fn build_execution(&self, entry: &AcknowledgedBatch, batch: &Batch) -> (u64, Execution) {
        let execution = Execution {
            digest: batch.digest(),
            height: self.block.height,
            timestamp_ms: self.block.timestamp_ms,
            first_index: entry.position,
            outcomes: entry.outcomes.clone(),
        };
        (entry.sequence, execution)
    }
}

impl AcknowledgedBatch {
    fn find_batch<'a>(
        &self,
        get_batch: impl FnOnce(u64) -> Option<&'a Batch>,
    ) -> Result<&'a Batch, AcknowledgementError> {
        let sequence = self.sequence;
        let batch = get_batch(sequence).ok_or(AcknowledgementError::UnknownSequence(sequence))?;
        match batch.receipt_count() == self.outcomes.len() {
            true => Ok(batch),
            false => Err(AcknowledgementError::WrongOutcomeCount(sequence)),
        }
    }
}

impl Encode for Acknowledgement {
    fn encode(&self, output: &mut Vec<u8>) {
        self.certified_height.encode(output);
        self.block.encode(output);
        write_list(output, &self.history_siblings);
        write_varint(output, self.batches.len() as u64);
        for batch in &self.batches {
            write_varint(output, batch.sequence);
            batch.position.encode(output);
            write_varint(output, batch.outcomes.len() as u64);
            write_outcomes(output, &batch.outcomes);
        }
        write_list(output, &self.receipt_siblings);
    }
}

impl Decode for Acknowledgement {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (certified_height, block) = (reader.read()?, reader.read()?);
        let history_siblings = reader.read_list("history sibling count", MAX_HISTORY_SIBLINGS)?;
        // Outcomes are run-length encoded, so only this limit bounds their memory.
        let mut max_outcome_count = MAX_BLOCK_TRANSFERS;
        let mut batches = Vec::new();
        for _ in 0..reader.read_count("batch count", MAX_BLOCK_TRANSFERS)? {
            let (sequence, position) = (reader.read_varint()?, reader.read()?);
            let outcome_count = reader.read_count("outcome count", max_outcome_count)?;
            max_outcome_count -= outcome_count;
            batches.push(AcknowledgedBatch {
                sequence,
                position,
                outcomes: read_outcomes(reader, outcome_count)?,
            });
        }
        Ok(Self {
            certified_height,
            block,
            history_siblings,
            batches,
            receipt_siblings: reader.read_list("receipt sibling count", MAX_BLOCK_TRANSFERS)?,
        })
    }
}
