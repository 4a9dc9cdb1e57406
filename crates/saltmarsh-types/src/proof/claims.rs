//! The unverified statements of a proof, and their encoding.

use std::ops::Range;

use saltmarsh_crypto::{Digest, Salt};

use crate::codec::write_list;
use crate::state::ExtendedRecord;
use crate::{
    AccountRecord, Batch, Decode, DecodeError, Encode, Header, HeaderSummary, Height,
    MAX_BLOCK_TRANSFERS, Outcome, Reader, Receipt, impl_struct_codec, read_outcomes,
    write_outcomes,
};

/// Largest number of blocks in a proof, and of balances in one of its blocks.
pub const MAX_CLAIMS: usize = 1 << 20;
/// Largest number of digests in one multiproof.
pub const MAX_SIBLINGS: usize = 1 << 23;

/// Statements about the block at `certified_height` and its ancestors.
///
/// They are encoded without the certificate, so one verified finalization serves many of them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Claims {
    pub certified_height: Height,
    /// In strictly ascending order of height.
    pub blocks: Vec<BlockClaim>,
    /// The multiproof of all ancestors in `blocks` under the certified `history_root`.
    pub history_siblings: Vec<Digest>,
}

impl Encode for Claims {
    fn encode(&self, output: &mut Vec<u8>) {
        self.certified_height.encode(output);
        write_list(output, &self.blocks);
        write_list(output, &self.history_siblings);
    }
}

impl Decode for Claims {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            certified_height: reader.read()?,
            blocks: reader.read_list("block claim count", MAX_CLAIMS)?,
            history_siblings: reader.read_list("history sibling count", MAX_SIBLINGS)?,
        })
    }
}

/// One block, with the receipts and balances that are claimed under its header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockClaim {
    pub header: ClaimedHeader,
    /// In ascending order of position, without overlap.
    pub receipts: Vec<ReceiptClaim>,
    /// The multiproof of `receipts`.
    pub receipt_siblings: Vec<Digest>,
    pub balances: Option<BalanceClaims>,
}

impl Encode for BlockClaim {
    fn encode(&self, output: &mut Vec<u8>) {
        self.header.encode(output);
        write_list(output, &self.receipts);
        write_list(output, &self.receipt_siblings);
        BalanceClaims::write_optional(self.balances.as_ref(), output);
    }
}

impl Decode for BlockClaim {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            header: reader.read()?,
            receipts: reader.read_list("receipt claim count", MAX_BLOCK_TRANSFERS)?,
            receipt_siblings: reader.read_list("receipt sibling count", MAX_SIBLINGS)?,
            balances: BalanceClaims::read_optional(reader)?,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClaimedHeader {
    /// The certified header itself.
    Certified,
    /// An ancestor's header.
    Full(Box<Header>),
    /// An ancestor whose `receipts_root` the verifier derives from the claimed receipts.
    Summary(HeaderSummary),
}

impl Encode for ClaimedHeader {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Certified => output.push(0),
            Self::Full(header) => {
                output.push(1);
                header.encode(output);
            }
            Self::Summary(summary) => {
                output.push(2);
                summary.encode(output);
            }
        }
    }
}

impl Decode for ClaimedHeader {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => Ok(Self::Certified),
            1 => Ok(Self::Full(Box::new(reader.read()?))),
            2 => Ok(Self::Summary(reader.read()?)),
            kind => Err(DecodeError::unsupported("claimed header kind", kind)),
        }
    }
}

/// Consecutive receipts of a block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReceiptClaim {
    /// The first receipt's index in the block.
    pub position: u16,
    pub content: ClaimedReceipts,
}

impl_struct_codec!(ReceiptClaim { position, content });

impl ReceiptClaim {
    pub(super) fn list_positions(&self) -> Range<u64> {
        let receipt_count = match &self.content {
            ClaimedReceipts::Single { .. } => 1,
            ClaimedReceipts::Batch { batch, .. } => batch.receipt_count() as u64,
        };
        u64::from(self.position)..u64::from(self.position) + receipt_count
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClaimedReceipts {
    Single {
        receipt: Receipt,
        salt: Salt,
    },
    /// All receipts of `batch`. It lacks its signature, authorization and guard, which no receipt authenticates.
    Batch {
        batch: Batch,
        /// [`Batch::derive_salt_key`] of the signed batch.
        salt_key: Digest,
        outcomes: Vec<Outcome>,
    },
}

impl Encode for ClaimedReceipts {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Single { receipt, salt } => {
                output.push(0);
                receipt.encode(output);
                salt.encode(output);
            }
            Self::Batch {
                batch,
                salt_key,
                outcomes,
            } => {
                output.push(1);
                batch.encode(output);
                salt_key.encode(output);
                write_outcomes(output, outcomes);
            }
        }
    }
}

impl Decode for ClaimedReceipts {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => Ok(Self::Single {
                receipt: reader.read()?,
                salt: reader.read()?,
            }),
            1 => {
                let batch: Batch = reader.read()?;
                if batch.content().guard().is_some() {
                    return Err(DecodeError::invalid("claimed batch", "it has a guard"));
                }
                if batch.authorization().is_some() {
                    return Err(DecodeError::invalid("claimed batch", "it has approvals"));
                }
                let salt_key = reader.read()?;
                let outcomes = read_outcomes(reader, batch.receipt_count())?;
                Ok(Self::Batch {
                    batch,
                    salt_key,
                    outcomes,
                })
            }
            kind => Err(DecodeError::unsupported("receipt claim kind", kind)),
        }
    }
}

/// Accounts at the `checkpoint_height` of a header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BalanceClaims {
    pub account_count: u64,
    pub metadata_digest: Digest,
    /// At least one, in strictly ascending order of account. All or none have an extension.
    pub records: Vec<AccountRecord>,
    /// The multiproof of `records`.
    pub siblings: Vec<Digest>,
}

impl BalanceClaims {
    // The first byte of optional claims.
    const ABSENT_KIND: u8 = 0;
    const BASIC_KIND: u8 = 1;
    const EXTENDED_KIND: u8 = 2;

    fn write_optional(claims: Option<&Self>, output: &mut Vec<u8>) {
        let Some(claims) = claims else {
            return output.push(Self::ABSENT_KIND);
        };
        output.push(
            match claims.records.first().and_then(|record| record.extension) {
                Some(_) => Self::EXTENDED_KIND,
                None => Self::BASIC_KIND,
            },
        );
        claims.account_count.encode(output);
        claims.metadata_digest.encode(output);
        write_list(output, &claims.records);
        write_list(output, &claims.siblings);
    }

    fn read_optional(reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        const COUNT_FIELD: &str = "balance claim count";
        let is_extended = match reader.read()? {
            Self::ABSENT_KIND => return Ok(None),
            Self::BASIC_KIND => false,
            Self::EXTENDED_KIND => true,
            kind => return Err(DecodeError::unsupported("balance claims kind", kind)),
        };
        let (account_count, metadata_digest) = (reader.read()?, reader.read()?);
        let records = if is_extended {
            let records = reader.read_list(COUNT_FIELD, MAX_CLAIMS)?;
            // An empty list has the basic kind, so that it has one encoding.
            if records.is_empty() {
                return Err(DecodeError::invalid(
                    COUNT_FIELD,
                    "0 is below the minimum 1",
                ));
            }
            records
                .into_iter()
                .map(|ExtendedRecord(record)| record)
                .collect()
        } else {
            reader.read_list(COUNT_FIELD, MAX_CLAIMS)?
        };
        Ok(Some(Self {
            account_count,
            metadata_digest,
            records,
            siblings: reader.read_list("account sibling count", MAX_SIBLINGS)?,
        }))
    }
}
