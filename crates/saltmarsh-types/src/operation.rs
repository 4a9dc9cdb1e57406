//! Administrative operations. None changes a balance: issuance and redemption are transfers from
//! and to [`AccountId::ISSUANCE`].

use bytes::Bytes;
use saltmarsh_crypto::{PublicKey, SecretKey, Signature};

use crate::codec::write_bytes;
use crate::{
    AccountId, AccountStatus, Authority, Decode, DecodeError, Encode, Height, NetworkId,
    ParticipantId, Reader,
};

/// Largest encoded validator set change: new ML-DSA-44 keys for 850 validators, with the approvals.
pub const MAX_VALIDATOR_CHANGE_BYTES: usize = 12_000_000;

const POSSESSION_TAG: &[u8; 8] = b"SM2:KPOP";

/// A change to the participants, accounts or validators. New keys and suspensions apply from the
/// next block.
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
        /// The new key's signature of [`build_possession_message`]. A signer that replaces its own
        /// key needs one, because a key that it does not hold would lock it out.
        possession_proof: Option<Signature>,
    },
    /// Signed by the authority. `first_account` must be the next unused number.
    OpenAccounts {
        owner: ParticipantId,
        first_account: AccountId,
        account_count: u32,
    },
    /// An encoded validator set change, submitted as [`ParticipantId::GOVERNANCE`].
    ChangeValidators(Bytes),
    /// Sets whether the signer's own transfers are rejected unless their batch has a guard.
    SetGuardPolicy { is_guard_required: bool },
    /// Signed by the authority, which it replaces.
    SetAuthority(Authority),
    /// Sets the key of [`ParticipantId::get_offline_signer`]. Signed by the authority, or by
    /// `participant` while it has no such key.
    SetOfflineKey {
        participant: ParticipantId,
        public_key: PublicKey,
    },
    /// Signed by the authority or with the offline key of `participant`.
    SuspendParticipant { participant: ParticipantId },
    /// Signed by the authority.
    ResumeParticipant {
        participant: ParticipantId,
        /// The height of the latest suspension, so that a delayed resumption cannot end a later one.
        suspension_height: Height,
    },
    /// Signed by the owner of `account`. It applies immediately.
    SetAccountStatus {
        account: AccountId,
        status: AccountStatus,
    },
    /// Signed by the authority. It applies immediately.
    SetAccountFrozen { account: AccountId, is_frozen: bool },
}

/// Returns the message with which the holder of `public_key` accepts it as the key of `participant`.
pub fn build_possession_message(
    network_id: &NetworkId,
    participant: ParticipantId,
    public_key: &PublicKey,
) -> Vec<u8> {
    let mut message = POSSESSION_TAG.to_vec();
    network_id.encode(&mut message);
    participant.encode(&mut message);
    public_key.encode(&mut message);
    message
}

impl Operation {
    /// Returns the rotation of the key of `participant` to `new_key`, with its proof of possession.
    pub fn build_key_rotation(
        network_id: &NetworkId,
        participant: ParticipantId,
        new_key: &SecretKey,
    ) -> Self {
        let public_key = new_key.public_key().clone();
        let message = build_possession_message(network_id, participant, &public_key);
        Self::RotateParticipantKey {
            participant,
            public_key,
            possession_proof: Some(new_key.sign(&message)),
        }
    }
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
                possession_proof,
            } => {
                output.push(if possession_proof.is_some() { 4 } else { 1 });
                participant.encode(output);
                public_key.encode(output);
                if let Some(proof) = possession_proof {
                    write_bytes(output, proof);
                }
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
            Self::SetGuardPolicy { is_guard_required } => {
                output.push(5);
                is_guard_required.encode(output);
            }
            Self::SetAuthority(authority) => {
                output.push(6);
                authority.encode(output);
            }
            Self::SetOfflineKey {
                participant,
                public_key,
            } => {
                output.push(7);
                participant.encode(output);
                public_key.encode(output);
            }
            Self::SuspendParticipant { participant } => {
                output.push(8);
                participant.encode(output);
            }
            Self::ResumeParticipant {
                participant,
                suspension_height,
            } => {
                output.push(9);
                participant.encode(output);
                suspension_height.encode(output);
            }
            Self::SetAccountStatus { account, status } => {
                output.push(10);
                account.encode(output);
                status.encode(output);
            }
            Self::SetAccountFrozen { account, is_frozen } => {
                output.push(11);
                account.encode(output);
                is_frozen.encode(output);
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
            kind @ (1 | 4) => Self::RotateParticipantKey {
                participant: reader.read()?,
                public_key: reader.read()?,
                possession_proof: (kind == 4).then(|| reader.read_signature()).transpose()?,
            },
            2 => Self::OpenAccounts {
                owner: reader.read()?,
                first_account: reader.read()?,
                account_count: reader.read()?,
            },
            3 => Self::ChangeValidators(
                reader.read_bytes("validator change length", MAX_VALIDATOR_CHANGE_BYTES)?,
            ),
            5 => Self::SetGuardPolicy {
                is_guard_required: reader.read()?,
            },
            6 => Self::SetAuthority(reader.read()?),
            7 => Self::SetOfflineKey {
                participant: reader.read()?,
                public_key: reader.read()?,
            },
            8 => Self::SuspendParticipant {
                participant: reader.read()?,
            },
            9 => Self::ResumeParticipant {
                participant: reader.read()?,
                suspension_height: reader.read()?,
            },
            10 => Self::SetAccountStatus {
                account: reader.read()?,
                status: reader.read()?,
            },
            11 => Self::SetAccountFrozen {
                account: reader.read()?,
                is_frozen: reader.read()?,
            },
            kind => return Err(DecodeError::unsupported("operation kind", kind)),
        })
    }
}
