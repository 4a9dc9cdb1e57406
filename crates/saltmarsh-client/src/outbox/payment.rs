//! Payments, the requests to make them, and their results.

use std::collections::BTreeSet;
use std::fmt;

use saltmarsh_api::{Cursor, FeedEntry};
use saltmarsh_types::{
    AccountId, BatchId, BatchKey, Decode, DecodeError, Encode, Height, Outcome, Reader, Reference,
    Transfer, TransferOptions,
};

use crate::{HoldOutcome, TransferReceipt, parse_reference};

/// Bytes 9 to 12 of each reference that a run of a payment file derives. Such a reference names a row of
/// that run and no invoice, also after it was copied into another file.
pub const DERIVED_REFERENCE_MARKER: [u8; 4] = *b"RUN5";

/// Precedes the options of an encoded [`PaymentReceipt`], if it has any. No outcome has this code.
const OPTIONS_MARKER: u8 = u8::MAX;

/// The last bytes of a batch ID. Every receipt has that ID, so the tag tells who sent a payment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchTag(pub [u8; 6]);

impl BatchTag {
    pub fn from_id(id: BatchId) -> Self {
        Self(std::array::from_fn(|index| id.as_bytes()[10 + index]))
    }

    /// The result keeps the time of `id`, and 26 of its random bits.
    pub(super) fn tag_id(self, id: BatchId) -> BatchId {
        let mut random_bytes = std::array::from_fn(|index| id.as_bytes()[6 + index]);
        random_bytes[4..].copy_from_slice(&self.0);
        BatchId::new(id.timestamp_ms(), random_bytes)
    }
}

impl fmt::Display for BatchTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = self.0.iter();
        bytes.try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// A payment without its reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PaymentContent {
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: u64,
}

/// Selects the settled payments with `content`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ContentQuery {
    pub content: PaymentContent,
    /// Whether to select only those for which [`PaymentReceipt::is_derived`] holds.
    pub is_derived_only: bool,
}

/// A transfer with the reference that identifies it among its signer's payments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Payment {
    pub reference: Reference,
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: u64,
    /// They need protocol version 5. [`Outbox::send_linked_payments`](super::Outbox::send_linked_payments)
    /// sets `is_linked`, and every other call refuses it.
    pub options: TransferOptions,
}

impl Payment {
    /// Returns a payment without options.
    pub fn new(reference: Reference, payer: AccountId, payee: AccountId, amount: u64) -> Self {
        Self {
            reference,
            payer,
            payee,
            amount,
            options: TransferOptions::NONE,
        }
    }

    #[must_use]
    pub fn with_options(self, options: TransferOptions) -> Self {
        Self { options, ..self }
    }

    /// Returns the payment as a hold, which the payee's bank can accept until `deadline_ms`.
    #[must_use]
    pub fn with_hold(mut self, deadline_ms: u64) -> Self {
        (self.options.is_hold, self.options.deadline_ms) = (true, Some(deadline_ms));
        self
    }

    /// Whether both can be attempts of one payment: they differ at most in `deadline_ms`, `is_linked`
    /// and `is_hold`.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        let options = TransferOptions {
            deadline_ms: other.options.deadline_ms,
            is_linked: other.options.is_linked,
            is_hold: other.options.is_hold,
            ..self.options
        };
        self.with_options(options) == *other
    }

    /// Whether the reference has UUID version 8 and the [`DERIVED_REFERENCE_MARKER`].
    pub fn has_derived_reference(&self) -> bool {
        let uuid = self.reference.0;
        uuid.get_version_num() == 8 && uuid.as_bytes()[9..13] == DERIVED_REFERENCE_MARKER
    }

    pub fn content(&self) -> PaymentContent {
        PaymentContent {
            payer: self.payer,
            payee: self.payee,
            amount: self.amount,
        }
    }

    /// Returns `None` if `transfer` has no reference.
    pub fn from_transfer(transfer: Transfer) -> Option<Self> {
        Some(Self {
            reference: transfer.reference?,
            payer: transfer.payer,
            payee: transfer.payee,
            amount: transfer.amount,
            options: *transfer.options,
        })
    }

    /// Returns the key under which [`Outbox::import_payments`](super::Outbox::import_payments) stores a
    /// transfer whose row had this reference in a column that may not hold references.
    pub fn derive_alias(&self) -> Reference {
        let Self {
            reference,
            payer,
            payee,
            amount,
            ..
        } = self;
        parse_reference(&format!("\0{reference} {payer} {payee} {amount}"))
    }
}

/// The encoding of release 0.4.0, without the options. That of a [`PaymentReceipt`] has them.
impl Encode for Payment {
    fn encode(&self, output: &mut Vec<u8>) {
        self.reference.encode(output);
        self.payer.encode(output);
        self.payee.encode(output);
        self.amount.encode(output);
    }
}

impl Decode for Payment {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self::new(
            reader.read()?,
            reader.read()?,
            reader.read()?,
            reader.read()?,
        ))
    }
}

impl From<Payment> for Transfer {
    fn from(payment: Payment) -> Self {
        Self {
            payer: payment.payer,
            payee: payment.payee,
            amount: payment.amount,
            reference: Some(payment.reference),
            options: payment.options.into(),
        }
    }
}

/// A payment, and the condition under which it is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PaymentRequest {
    pub payment: Payment,
    /// The payment is sent if its reference has no result, or if the result is this batch's rejection.
    pub rejected_batch_id: Option<BatchId>,
    /// Whether to pay although a transfer of an earlier release can be the same payment.
    pub allow_duplicate: bool,
}

impl PaymentRequest {
    /// Whether the payment is sent although its reference has `result`.
    pub(super) fn is_retry_of(&self, result: &PaymentReceipt) -> bool {
        !result.is_settled()
            && !result.is_open_hold()
            && self.rejected_batch_id == Some(result.batch_id())
    }
}

impl From<Payment> for PaymentRequest {
    fn from(payment: Payment) -> Self {
        Self {
            payment,
            rejected_batch_id: None,
            allow_duplicate: false,
        }
    }
}

/// One final attempt of a payment, which settled or was rejected.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a final payment moved funds only if its outcome is `Settled`"]
pub struct PaymentReceipt {
    pub payment: Payment,
    /// For a hold, this is the receipt that opened it, with the final outcome: see [`HoldOutcome::to_outcome`].
    pub receipt: TransferReceipt,
    /// `None` unless the payment was held.
    pub hold_outcome: Option<HoldOutcome>,
    /// Whether this is the result of another call, process or host.
    pub is_repeated: bool,
}

impl PaymentReceipt {
    /// Returns `None` if `entry` has no reference, was rejected by a guard rule, or is a resolution.
    /// A resolution repeats the payer's reference, and is no payment of its signer.
    pub(super) fn from_entry(entry: &FeedEntry) -> Option<Self> {
        (!entry.outcome.is_guard_rejection() && entry.hold_cursor.is_none()).then_some(Self {
            payment: Payment::from_transfer(entry.to_transfer())?,
            receipt: TransferReceipt {
                batch_key: BatchKey {
                    id: entry.batch_id,
                    participant: entry.participant,
                },
                index: entry.transfer_index,
                cursor: entry.cursor,
                timestamp_ms: entry.timestamp_ms,
                outcome: entry.outcome,
            },
            hold_outcome: None,
            is_repeated: true,
        })
    }

    /// Whether this is a hold whose outcome the record lacks. It can be accepted already.
    pub(super) fn is_open_hold(&self) -> bool {
        self.receipt.outcome == Outcome::Held
    }

    pub(super) fn with_hold_outcome(mut self, outcome: HoldOutcome) -> Self {
        (self.receipt.outcome, self.hold_outcome) = (outcome.to_outcome(), Some(outcome));
        self
    }

    /// The record has a row for each hold, and later one for its outcome. This removes the former.
    pub(super) fn remove_closed_holds(payments: &mut Vec<Self>) {
        let closed = payments.iter().filter(|found| found.hold_outcome.is_some());
        let cursors = BTreeSet::from_iter(closed.map(|found| found.receipt.cursor));
        payments.retain(|found| !found.is_open_hold() || !cursors.contains(&found.receipt.cursor));
    }

    pub fn height(&self) -> Height {
        self.receipt.cursor.height
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.receipt.timestamp_ms
    }

    pub fn batch_id(&self) -> BatchId {
        self.receipt.batch_key.id
    }

    pub fn batch_tag(&self) -> BatchTag {
        BatchTag::from_id(self.batch_id())
    }

    pub fn is_settled(&self) -> bool {
        self.receipt.outcome.is_settled()
    }

    /// Whether a run of a payment file has derived the reference.
    pub fn is_derived(&self) -> bool {
        self.payment.has_derived_reference()
    }

    /// Whether this registers a run of a payment file: a settled zero transfer from an account to
    /// itself, whose reference is derived and ends with three zero bytes.
    pub fn is_registration(&self) -> bool {
        let (payment, uuid) = (self.payment, self.payment.reference.0);
        self.is_settled()
            && (payment.amount, payment.payer) == (0, payment.payee)
            && self.is_derived()
            && uuid.as_bytes().ends_with(&[0; 3])
    }

    /// Returns the first settled one of a reference's `attempts`, or else an open hold, or else the last
    /// rejected one.
    pub fn select_result(attempts: impl IntoIterator<Item = Self>) -> Option<Self> {
        attempts.into_iter().reduce(|left, right| {
            let (earlier, later) = match left.receipt.cursor < right.receipt.cursor {
                true => (left, right),
                false => (right, left),
            };
            if earlier.is_settled() || (earlier.is_open_hold() && !later.is_settled()) {
                earlier
            } else {
                later
            }
        })
    }
}

impl Encode for PaymentReceipt {
    fn encode(&self, output: &mut Vec<u8>) {
        self.payment.encode(output);
        self.receipt.batch_key.encode(output);
        self.receipt.index.encode(output);
        self.receipt.cursor.height.encode(output);
        self.receipt.cursor.index.encode(output);
        self.receipt.timestamp_ms.encode(output);
        if self.payment.options != TransferOptions::NONE {
            output.push(OPTIONS_MARKER);
            self.payment.options.encode(output);
        }
        self.receipt.outcome.encode(output);
        if self.payment.options.is_hold {
            self.hold_outcome.encode(output);
        }
    }
}

impl Decode for PaymentReceipt {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut payment: Payment = reader.read()?;
        let (batch_key, index) = (reader.read()?, reader.read()?);
        let cursor = Cursor {
            height: reader.read()?,
            index: reader.read()?,
        };
        let timestamp_ms = reader.read()?;
        if reader.skip_marker(OPTIONS_MARKER) {
            payment.options = reader.read()?;
        }
        Ok(Self {
            payment,
            receipt: TransferReceipt {
                batch_key,
                index,
                cursor,
                timestamp_ms,
                outcome: reader.read()?,
            },
            hold_outcome: if payment.options.is_hold {
                reader.read()?
            } else {
                None
            },
            is_repeated: true,
        })
    }
}
