//! Administrative operations. None changes a balance: issuance and redemption are transfers from
//! and to [`AccountId::ISSUANCE`].

use bytes::Bytes;
use saltmarsh_crypto::PublicKey;

use crate::codec::write_bytes;
use crate::{AccountId, Decode, DecodeError, Encode, ParticipantId, Reader};

/// Largest encoded validator set change: new ML-DSA-44 keys for 850 validators, with the approvals.
pub const MAX_VALIDATOR_CHANGE_BYTES: usize = 12_000_000;

/// A change to the participants, accounts or validators. New keys apply from the next block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Operation {
    /// Signed by the authority. `participant` must be the next unused number.
    RegisterParticipant {
        participant: ParticipantId,
        name: String,
        public_key: PublicKey,
    },
    /// Signed by `participant` or by the authority.
    RotateParticipantKey {
        participant: ParticipantId,
        public_key: PublicKey,
    },
    /// Signed by the authority. `first_account` must be the next unused number.
    OpenAccounts {
        owner: ParticipantId,
        first_account: AccountId,
        account_count: u32,
    },
    /// An encoded validator set change, submitted as [`ParticipantId::GOVERNANCE`].
    ChangeValidators(Bytes),
}

impl Encode for Operation {
    fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::RegisterParticipant {
                participant,
                name,
                public_key,
            } => {
                output.push(0);
                participant.encode(output);
                name.encode(output);
                public_key.encode(output);
            }
            Self::RotateParticipantKey {
                participant,
                public_key,
            } => {
                output.push(1);
                participant.encode(output);
                public_key.encode(output);
            }
            Self::OpenAccounts {
                owner,
                first_account,
                account_count,
            } => {
                output.push(2);
                owner.encode(output);
                first_account.encode(output);
                account_count.encode(output);
            }
            Self::ChangeValidators(change) => {
                output.push(3);
                write_bytes(output, change);
            }
        }
    }
}

impl Decode for Operation {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read::<u8>()? {
            0 => Self::RegisterParticipant {
                participant: reader.read()?,
                name: reader.read()?,
                public_key: reader.read()?,
            },
            1 => Self::RotateParticipantKey {
                participant: reader.read()?,
                public_key: reader.read()?,
            },
            2 => Self::OpenAccounts {
                owner: reader.read()?,
                first_account: reader.read()?,
                account_count: reader.read()?,
            },
            3 => Self::ChangeValidators(
                reader.read_bytes("validator change length", MAX_VALIDATOR_CHANGE_BYTES)?,
            ),
            kind => return Err(DecodeError::unsupported("operation kind", kind)),
        })
    }
}
