//! Outcomes, and the receipts that are the leaves of a block's receipts tree.

use saltmarsh_crypto::{Digest, merkle};
use serde::{Deserialize, Serialize};

use crate::{Batch, BatchKey, Decode, DecodeError, Encode, Reader, Transfer, impl_struct_codec};

/// Largest encoded receipt, in bytes.
pub const MAX_RECEIPT_BYTES: usize = 93;

/// The final result of one transfer or operation. Every value but `Settled` is a rejection, which
/// changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Outcome {
    Settled = 0,
    /// The batch's signer does not own the payer account.
    PayerNotOwned = 1,
    UnknownAccount = 2,
    InsufficientFunds = 3,
    /// The payee's balance, or the number of accounts or participants, would exceed its maximum.
    Overflow = 4,
    /// The batch's signer may not perform this operation or redemption.
    NotAuthorized = 5,
    UnknownParticipant = 6,
    /// The participant or account number to create is not the next unused one.
    NumberMismatch = 7,
}

impl Outcome {
    /// Every outcome, indexed by its code.
    pub const ALL: [Self; 8] = [
        Self::Settled,
        Self::PayerNotOwned,
        Self::UnknownAccount,
        Self::InsufficientFunds,
        Self::Overflow,
        Self::NotAuthorized,
        Self::UnknownParticipant,
        Self::NumberMismatch,
    ];

    pub fn is_settled(self) -> bool {
        self == Self::Settled
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl Encode for Outcome {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }
}

impl Decode for Outcome {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let code: u8 = reader.read()?;
        Self::ALL
            .get(usize::from(code))
            .copied()
            .ok_or(DecodeError::unsupported("outcome", code))
    }
}

/// The record of one executed transfer or operation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Receipt {
    pub batch_key: BatchKey,
    pub batch_digest: Digest,
    /// The transfer's index in its batch.
    pub index: u16,
    /// `None` for an operation, which `batch_digest` identifies.
    pub transfer: Option<Transfer>,
    pub outcome: Outcome,
}

impl Receipt {
    /// `index` is below the receipt count of `batch`.
    pub(crate) fn new(batch: &Batch, index: usize, outcome: Outcome) -> Self {
        Self {
            batch_key: batch.key(),
            batch_digest: batch.digest(),
            index: index as u16,
            transfer: batch.transfers().get(index).copied(),
            outcome,
        }
    }
}

impl_struct_codec!(Receipt {
    batch_key,
    batch_digest,
    index,
    transfer,
    outcome
});

/// Returns the receipts of `batches` in order. `outcomes` has one item per receipt.
pub fn list_receipts<'a>(
    batches: &'a [Batch],
    outcomes: &'a [Outcome],
) -> impl Iterator<Item = Receipt> + 'a {
    batches
        .iter()
        .flat_map(|batch| (0..batch.receipt_count()).map(move |index| (batch, index)))
        .zip(outcomes)
        .map(|((batch, index), &outcome)| Receipt::new(batch, index, outcome))
}

/// Returns the Merkle leaf hash of each receipt of `batches`.
pub fn hash_receipts(batches: &[Batch], outcomes: &[Outcome]) -> Vec<Digest> {
    // A chunk's encodings stay in the processor's cache until they are hashed.
    const CHUNK_RECEIPTS: usize = 256;
    let mut leaf_hashes = Vec::with_capacity(outcomes.len());
    let mut receipts = list_receipts(batches, outcomes).peekable();
    let mut buffer = Vec::with_capacity(outcomes.len().min(CHUNK_RECEIPTS) * MAX_RECEIPT_BYTES);
    let mut ranges = Vec::new();
    while receipts.peek().is_some() {
        buffer.clear();
        for receipt in receipts.by_ref().take(CHUNK_RECEIPTS) {
            let start_offset = buffer.len();
            receipt.encode(&mut buffer);
            ranges.push(start_offset..buffer.len());
        }
        let leaves: Vec<&[u8]> = ranges.drain(..).map(|range| &buffer[range]).collect();
        leaf_hashes.extend(merkle::hash_leaves(&leaves));
    }
    leaf_hashes
}
