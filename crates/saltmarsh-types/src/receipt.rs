//! Outcomes, and the receipts that are the leaves of a block's receipts tree.
//!
//! A leaf is a receipt followed by its salt. Nothing in a leaf allows testing a guess of another
//! transfer, so the receipt of a transfer does not contain the batch digest.

use saltmarsh_crypto::{Digest, SALT_BYTES, Salt, generate_salts, merkle};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, BatchContent, BatchKey, Decision, Decode, DecodeError, Encode, Reader, Resolution,
    Transfer, impl_struct_codec,
};

/// Largest encoded receipt before protocol version 5, in bytes.
pub const MAX_RECEIPT_BYTES: usize = 62;
/// The most that a transfer's options add to its receipt, in bytes.
pub const MAX_TRANSFER_OPTIONS_BYTES: usize = 8 + 32 + 16;

/// The final result of one transfer, resolution or operation. Only `Settled` moves funds. `Held` opens a
/// hold and `HoldRejected` closes one. Every other value is a rejection, which changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Outcome {
    Settled = 0,
    /// The batch's signer does not own the payer account.
    PayerNotOwned = 1,
    UnknownAccount = 2,
    InsufficientFunds = 3,
    /// The payee's balance, or the number of accounts, participants or holds, would exceed its maximum.
    Overflow = 4,
    /// The batch's signer may not perform this operation, redemption or resolution.
    NotAuthorized = 5,
    UnknownParticipant = 6,
    /// The participant or account number to create is not the next unused one.
    NumberMismatch = 7,
    /// The signer's reference log has the reference above the guard's height.
    DuplicateReference = 8,
    /// The log has entries above the guard's height that are too old for the ledger to check.
    StaleGuard = 9,
    /// The log has another length at the guard's height than the guard states.
    GuardMismatch = 10,
    /// The signer has forbidden batches without a guard.
    GuardRequired = 11,
    /// The batch's signer was suspended after the parent block.
    ParticipantSuspended = 12,
    /// The participant to resume is not suspended, or its latest suspension has another height.
    SuspensionMismatch = 13,
    /// The block's timestamp exceeds the transfer's `deadline_ms`.
    DeadlinePassed = 14,
    /// The payer is frozen, or its owner is suspended.
    PayerBlocked = 15,
    /// The payee is frozen, or its owner is suspended.
    PayeeBlocked = 16,
    /// The payee has the status `closed`.
    PayeeClosed = 17,
    /// The payee has the status `acceptance_required` and another owner.
    AcceptanceRequired = 18,
    /// Another transfer of the linked group was rejected.
    LinkedFailed = 19,
    /// The amount is reserved, and not paid. The receipt's cursor identifies the hold.
    Held = 20,
    /// No open hold has the resolution's cursor and transfer. It may have settled earlier.
    HoldNotOpen = 21,
    /// The resolution closed the hold without paying it.
    HoldRejected = 22,
}

impl Outcome {
    /// Every outcome, indexed by its code.
    pub const ALL: [Self; 23] = [
        Self::Settled,
        Self::PayerNotOwned,
        Self::UnknownAccount,
        Self::InsufficientFunds,
        Self::Overflow,
        Self::NotAuthorized,
        Self::UnknownParticipant,
        Self::NumberMismatch,
        Self::DuplicateReference,
        Self::StaleGuard,
        Self::GuardMismatch,
        Self::GuardRequired,
        Self::ParticipantSuspended,
        Self::SuspensionMismatch,
        Self::DeadlinePassed,
        Self::PayerBlocked,
        Self::PayeeBlocked,
        Self::PayeeClosed,
        Self::AcceptanceRequired,
        Self::LinkedFailed,
        Self::Held,
        Self::HoldNotOpen,
        Self::HoldRejected,
    ];

    pub fn get_effect(self) -> Effect {
        match self {
            Self::Settled => Effect::Settled,
            Self::Held => Effect::Held,
            _ => Effect::Rejected,
        }
    }

    /// A transfer that has not settled can be held, so only [`Self::get_effect`] identifies a rejection.
    pub fn is_settled(self) -> bool {
        self == Self::Settled
    }

    /// Whether a transfer with this outcome belongs to the owners of both of its accounts. Otherwise only
    /// its signer may see it.
    #[inline]
    pub fn is_shared(self) -> bool {
        matches!(self, Self::Settled | Self::Held | Self::HoldRejected)
    }

    /// Whether the transfer was rejected before it could enter its signer's reference log.
    pub fn is_guard_rejection(self) -> bool {
        matches!(
            self,
            Self::DuplicateReference | Self::StaleGuard | Self::GuardMismatch | Self::GuardRequired
        )
    }
}

/// What an [`Outcome`] means for the payment. Whoever reports or counts outcomes matches on this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Settled,
    /// No funds have moved, but an acceptance can move them until the deadline.
    Held,
    /// This receipt moved no funds, and never will.
    Rejected,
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

/// What a receipt reports the outcome of.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReceiptSubject {
    Operation { batch_digest: Digest },
    Transfer(Transfer),
    Resolution(Box<Resolution>),
}

impl Encode for ReceiptSubject {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Operation { batch_digest } => {
                output.push(0);
                batch_digest.encode(output);
            }
            Self::Transfer(transfer) => {
                output.push(1);
                transfer.encode(output);
            }
            Self::Resolution(resolution) => {
                output.push(2);
                resolution.encode(output);
            }
        }
    }
}

impl Decode for ReceiptSubject {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => Ok(Self::Operation {
                batch_digest: reader.read()?,
            }),
            1 => Ok(Self::Transfer(reader.read()?)),
            2 => Ok(Self::Resolution(Box::new(reader.read()?))),
            kind => Err(DecodeError::unsupported("receipt subject kind", kind)),
        }
    }
}

/// The record of one executed transfer, resolution or operation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Receipt {
    pub batch_key: BatchKey,
    /// The transfer's index in its batch.
    pub index: u16,
    /// Whether this is the batch's last receipt. It prevents claiming a prefix as a whole batch.
    pub is_last: bool,
    pub subject: ReceiptSubject,
    pub outcome: Outcome,
}

impl Receipt {
    /// `index` is below the receipt count of `batch`.
    #[inline]
    pub fn new(batch: &Batch, index: usize, outcome: Outcome) -> Self {
        Self {
            batch_key: batch.key(),
            index: index as u16,
            is_last: index + 1 == batch.receipt_count(),
            subject: match batch.content() {
                BatchContent::Transfers(transfers)
                | BatchContent::GuardedTransfers { transfers, .. } => {
                    ReceiptSubject::Transfer(transfers[index].clone())
                }
                BatchContent::Resolutions(list) => {
                    ReceiptSubject::Resolution(Box::new(Resolution {
                        transfer: list.transfers()[index].clone(),
                        decision: list.decisions()[index],
                    }))
                }
                BatchContent::Operation(_) => ReceiptSubject::Operation {
                    batch_digest: batch.digest(),
                },
            },
            outcome,
        }
    }

    /// `None` for an operation. A resolution has the transfer of its hold, which its signer does not pay.
    pub fn transfer(&self) -> Option<Transfer> {
        match &self.subject {
            ReceiptSubject::Transfer(transfer) => Some(transfer.clone()),
            ReceiptSubject::Resolution(resolution) => Some(resolution.transfer.clone()),
            ReceiptSubject::Operation { .. } => None,
        }
    }

    /// `None` unless it is the receipt of a resolution.
    pub fn decision(&self) -> Option<Decision> {
        match &self.subject {
            ReceiptSubject::Resolution(resolution) => Some(resolution.decision),
            _ => None,
        }
    }

    /// `None` unless it is the receipt of an operation.
    pub fn batch_digest(&self) -> Option<Digest> {
        match self.subject {
            ReceiptSubject::Transfer(_) | ReceiptSubject::Resolution(_) => None,
            ReceiptSubject::Operation { batch_digest } => Some(batch_digest),
        }
    }
}

impl_struct_codec!(Receipt {
    batch_key,
    index,
    is_last,
    subject,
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

/// Returns the Merkle leaf hash of each receipt of `batches`, which have their signatures.
pub fn hash_receipts(batches: &[Batch], outcomes: &[Outcome]) -> Vec<Digest> {
    let mut salts = Vec::with_capacity(outcomes.len());
    for batch in batches {
        salts.extend(generate_salts(batch.derive_salt_key(), 0).take(batch.receipt_count()));
    }
    hash_receipt_leaves(list_receipts(batches, outcomes), &salts)
}

/// Returns the Merkle leaf hash of each of `receipts`. `salts` has one item per receipt.
pub(crate) fn hash_receipt_leaves(
    mut receipts: impl Iterator<Item = Receipt>,
    salts: &[Salt],
) -> Vec<Digest> {
    // A chunk's encodings stay in the processor's cache until they are hashed.
    const CHUNK_RECEIPTS: usize = 256;
    const MAX_LEAF_BYTES: usize = MAX_RECEIPT_BYTES + SALT_BYTES;
    let mut leaf_hashes = Vec::with_capacity(salts.len());
    let mut buffer = Vec::with_capacity(salts.len().min(CHUNK_RECEIPTS) * MAX_LEAF_BYTES);
    let mut ranges = Vec::new();
    for chunk in salts.chunks(CHUNK_RECEIPTS) {
        buffer.clear();
        for (salt, receipt) in chunk.iter().zip(&mut receipts) {
            let start_offset = buffer.len();
            receipt.encode(&mut buffer);
            salt.encode(&mut buffer);
            ranges.push(start_offset..buffer.len());
        }
        let leaves: Vec<&[u8]> = ranges.drain(..).map(|range| &buffer[range]).collect();
        leaf_hashes.extend(merkle::hash_leaves(&leaves));
    }
    leaf_hashes
}
