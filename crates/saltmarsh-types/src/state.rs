//! The ledger state commitment: the preimage of a header's `state_root`.

use saltmarsh_crypto::{Digest, Salt, hash_parts, merkle};

use crate::{
    AccountId, AccountRestrictions, Decode, DecodeError, Encode, Height, ParticipantId, Reader,
    Start, impl_struct_codec,
};

/// Largest encoded [`AccountRecord`], in bytes. Up to 54, its leaf hash needs one SHA-256 block.
const MAX_ACCOUNT_RECORD_BYTES: usize = 41;

const STATE_TAG: &[u8; 8] = b"SM1:STAT";

/// A leaf of the accounts tree. Its leaf index is `account`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountRecord {
    pub account: AccountId,
    pub owner: ParticipantId,
    pub balance: u64,
    /// Hides `balance` from the holder of an adjacent leaf's proof. It differs in each checkpoint.
    pub salt: Salt,
    /// Present exactly if the checkpoint block executed under protocol version 5 or later. The
    /// enclosing format states that.
    pub extension: Option<AccountExtension>,
}

/// The fields that end an [`AccountRecord`] since protocol version 5.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AccountExtension {
    pub restrictions: AccountRestrictions,
    /// The balance has not changed since this cursor.
    pub start: Start,
}

impl_struct_codec!(AccountExtension {
    restrictions,
    start
});

impl Encode for AccountRecord {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.account.encode(output);
        self.owner.encode(output);
        self.balance.encode(output);
        self.salt.encode(output);
        if let Some(extension) = &self.extension {
            extension.encode(output);
        }
    }
}

/// Reads a record without an extension.
impl Decode for AccountRecord {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            account: reader.read()?,
            owner: reader.read()?,
            balance: reader.read()?,
            salt: reader.read()?,
            extension: None,
        })
    }
}

/// Reads a record with an extension.
pub(crate) struct ExtendedRecord(pub AccountRecord);

impl Decode for ExtendedRecord {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut record: AccountRecord = reader.read()?;
        record.extension = Some(reader.read()?);
        Ok(Self(record))
    }
}

/// Returns the Merkle leaf hash of each element of `records`.
pub fn hash_account_leaves(records: &[AccountRecord]) -> Vec<Digest> {
    // A chunk's encodings stay in the processor's cache until they are hashed.
    const CHUNK_RECORDS: usize = 1024;
    let mut leaf_hashes = Vec::with_capacity(records.len());
    let mut buffer =
        Vec::with_capacity(records.len().min(CHUNK_RECORDS) * MAX_ACCOUNT_RECORD_BYTES);
    let mut ranges = Vec::new();
    for chunk in records.chunks(CHUNK_RECORDS) {
        buffer.clear();
        for record in chunk {
            let start_offset = buffer.len();
            record.encode(&mut buffer);
            ranges.push(start_offset..buffer.len());
        }
        let leaves: Vec<&[u8]> = ranges.drain(..).map(|range| &buffer[range]).collect();
        leaf_hashes.extend(merkle::hash_leaves(&leaves));
    }
    leaf_hashes
}

/// The ledger state after block `checkpoint_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StateSummary {
    pub checkpoint_height: Height,
    pub account_count: u64,
    /// Merkle root of the `account_count` account records.
    pub accounts_root: Digest,
    /// Digest of all other ledger state. Proofs treat it as opaque.
    pub metadata_digest: Digest,
}

impl_struct_codec!(StateSummary {
    checkpoint_height,
    account_count,
    accounts_root,
    metadata_digest
});

impl StateSummary {
    /// Returns the `state_root` of the headers with this `checkpoint_height`.
    pub fn compute_root(&self) -> Digest {
        hash_parts(&[STATE_TAG, &self.to_bytes()])
    }
}
