//! Transfers, and the optional fields that they have since protocol version 5.

use std::ops::Deref;
use std::sync::Arc;

use saltmarsh_crypto::{Digest, hash_parts};

use crate::codec::write_varint;
use crate::{AccountId, Decode, DecodeError, Encode, Reader, Reference};

const MESSAGE_TAG: &[u8; 8] = b"SM5:MESG";
const MESSAGE_SALT_TAG: &[u8; 8] = b"SM5:MSLT";

// The bits of the byte that follows `amount`. The fields follow it in this order.
const REFERENCE_FLAG: u8 = 1;
const DEADLINE_FLAG: u8 = 1 << 1;
const MESSAGE_DIGEST_FLAG: u8 = 1 << 2;
const ORIGINAL_REFERENCE_FLAG: u8 = 1 << 3;
const LINKED_FLAG: u8 = 1 << 4;
const HOLD_FLAG: u8 = 1 << 5;
const MAX_FLAGS: u8 = (1 << 6) - 1;

/// An instruction to move `amount` minor units from `payer` to `payee`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Transfer {
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: u64,
    pub reference: Option<Reference>,
    pub options: SharedOptions,
}

// Execution, hashing and indexing each read all transfers of a block from memory.
const _: () = assert!(size_of::<Transfer>() <= 48);

impl Transfer {
    /// Returns a transfer without a reference or options.
    pub fn new(payer: AccountId, payee: AccountId, amount: u64) -> Self {
        Self {
            payer,
            payee,
            amount,
            reference: None,
            options: SharedOptions::default(),
        }
    }

    #[must_use]
    pub fn with_reference(self, reference: Reference) -> Self {
        let reference = Some(reference);
        Self { reference, ..self }
    }

    #[must_use]
    pub fn with_options(self, options: TransferOptions) -> Self {
        let options = options.into();
        Self { options, ..self }
    }

    #[must_use]
    pub fn without_options(&self) -> Self {
        let options = SharedOptions::default();
        Self { options, ..*self }
    }

    /// Returns the distinct references under which a search finds it.
    #[inline]
    pub fn list_references(&self) -> impl Iterator<Item = Reference> + use<> {
        let original = self.options.original_reference;
        let original = original.filter(|&original| Some(original) != self.reference);
        self.reference.into_iter().chain(original)
    }
}

/// Splits `transfers` into linked groups. An unlinked transfer is a group of one.
pub fn split_linked_groups(transfers: &[Transfer]) -> impl Iterator<Item = &[Transfer]> {
    transfers.split_inclusive(|transfer| !transfer.options.is_linked)
}

/// Makes `transfers` one linked group.
pub fn link_transfers(mut transfers: Vec<Transfer>) -> Vec<Transfer> {
    for (index_from_end, transfer) in transfers.iter_mut().rev().enumerate() {
        let is_linked = index_from_end > 0;
        transfer.options = TransferOptions {
            is_linked,
            ..*transfer.options
        }
        .into();
    }
    transfers
}

/// The fields of a transfer that need protocol version 5.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct TransferOptions {
    /// The last block timestamp at which the transfer can execute.
    pub deadline_ms: Option<u64>,
    /// Binds a message, such as an invoice: see [`compute_message_digest`]. The ledger does not check it.
    pub message_digest: Option<Digest>,
    /// The reference of the payment that this one returns. The ledger does not check it.
    pub original_reference: Option<Reference>,
    /// Joins the batch's next transfer in a linked group, which settles entirely or not at all.
    pub is_linked: bool,
    /// Only reserves the amount, until a [`Resolution`](crate::Resolution) or the deadline.
    pub is_hold: bool,
}

impl TransferOptions {
    pub const NONE: Self = Self {
        deadline_ms: None,
        message_digest: None,
        original_reference: None,
        is_linked: false,
        is_hold: false,
    };

    fn compute_flags(&self) -> u8 {
        (u8::from(self.deadline_ms.is_some()) * DEADLINE_FLAG)
            | (u8::from(self.message_digest.is_some()) * MESSAGE_DIGEST_FLAG)
            | (u8::from(self.original_reference.is_some()) * ORIGINAL_REFERENCE_FLAG)
            | (u8::from(self.is_linked) * LINKED_FLAG)
            | (u8::from(self.is_hold) * HOLD_FLAG)
    }

    fn encode_fields(&self, output: &mut Vec<u8>) {
        write_field(output, &self.deadline_ms);
        write_field(output, &self.message_digest);
        write_field(output, &self.original_reference);
    }

    fn decode_fields(reader: &mut Reader, flags: u8) -> Result<Self, DecodeError> {
        if flags > MAX_FLAGS {
            return Err(DecodeError::unsupported("transfer flags", flags));
        }
        Ok(Self {
            deadline_ms: read_field(reader, flags & DEADLINE_FLAG)?,
            message_digest: read_field(reader, flags & MESSAGE_DIGEST_FLAG)?,
            original_reference: read_field(reader, flags & ORIGINAL_REFERENCE_FLAG)?,
            is_linked: flags & LINKED_FLAG != 0,
            is_hold: flags & HOLD_FLAG != 0,
        })
    }
}

/// The flags and the fields, for storing options apart from their transfer.
impl Encode for TransferOptions {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.compute_flags());
        self.encode_fields(output);
    }
}

impl Decode for TransferOptions {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let flags = reader.read()?;
        Self::decode_fields(reader, flags)
    }
}

/// [`TransferOptions`] behind a pointer, which is null if none is set. This keeps plain transfers small.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct SharedOptions(Option<Arc<TransferOptions>>);

impl SharedOptions {
    /// The heap memory of a value that is not empty, with its two reference counts.
    pub const ALLOCATION_BYTES: usize = size_of::<TransferOptions>() + 2 * size_of::<usize>();

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

impl From<TransferOptions> for SharedOptions {
    fn from(options: TransferOptions) -> Self {
        Self((options != TransferOptions::NONE).then(|| Arc::new(options)))
    }
}

impl Deref for SharedOptions {
    type Target = TransferOptions;

    #[inline]
    fn deref(&self) -> &TransferOptions {
        self.0.as_deref().unwrap_or(&TransferOptions::NONE)
    }
}

/// Returns the `message_digest` of `message`. Without `salt`, nobody can test a guess of the message.
pub fn compute_message_digest(salt: &Digest, message: &[u8]) -> Digest {
    hash_parts(&[MESSAGE_TAG, &salt.0, message])
}

/// Returns a salt that is the same in each repetition of a payment. It hides a message only as well
/// as the message's own entropy does.
pub fn derive_message_salt(reference: Reference, message: &[u8]) -> Digest {
    hash_parts(&[MESSAGE_SALT_TAG, reference.0.as_bytes(), message])
}

#[inline]
fn write_field<T: Encode>(output: &mut Vec<u8>, field: &Option<T>) {
    if let Some(value) = field {
        value.encode(output);
    }
}

#[inline]
fn read_field<T: Decode>(reader: &mut Reader, flag: u8) -> Result<Option<T>, DecodeError> {
    (flag != 0).then(|| reader.read()).transpose()
}

impl Encode for Transfer {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.payer.0.into());
        write_varint(output, self.payee.0.into());
        write_varint(output, self.amount);
        let Some(options) = &self.options.0 else {
            return self.reference.encode(output);
        };
        output.push(u8::from(self.reference.is_some()) | options.compute_flags());
        write_field(output, &self.reference);
        options.encode_fields(output);
    }
}

impl Decode for Transfer {
    #[inline(always)]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let payer = AccountId(reader.read_count("payer", u32::MAX as usize)? as u32);
        let payee = AccountId(reader.read_count("payee", u32::MAX as usize)? as u32);
        let (amount, flags) = (reader.read_varint()?, reader.read::<u8>()?);
        Ok(Self {
            payer,
            payee,
            amount,
            reference: read_field(reader, flags & REFERENCE_FLAG)?,
            options: match flags {
                0 | REFERENCE_FLAG => SharedOptions::default(),
                _ => TransferOptions::decode_fields(reader, flags)?.into(),
            },
        })
    }
}
