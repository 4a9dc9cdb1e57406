//! The operations of section 4, and the authority's proposals of section 10.

use anyhow::{Result, bail};
use serde::Deserialize;

use super::codec::Reader;
use super::validators::PublicKey;
use super::{Digest, hash_parts};

#[derive(Clone, Deserialize)]
pub struct Authority {
    pub threshold: u8,
    pub keys: Vec<PublicKey>,
}

impl Authority {
    pub fn from_key(key: PublicKey) -> Self {
        Self {
            threshold: 1,
            keys: vec![key],
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self> {
        if reader.remaining.first() != Some(&0) {
            return PublicKey::decode(reader).map(Self::from_key);
        }
        reader.read_u8()?;
        Ok(Self {
            threshold: reader.read_u8()?,
            keys: reader.read_list(32, PublicKey::decode)?,
        })
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum AccountStatus {
    #[default]
    Open,
    Closed,
    AcceptanceRequired,
}

pub enum Operation {
    SetGuardPolicy {
        is_required: bool,
    },
    SetAuthority(Authority),
    SetOfflineKey {
        participant: u32,
        key: PublicKey,
    },
    Suspend {
        participant: u32,
    },
    Resume {
        participant: u32,
        suspension_height: u64,
    },
    SetAccountStatus {
        account: u32,
        status: AccountStatus,
    },
    SetAccountFrozen {
        account: u32,
        is_frozen: bool,
    },
    /// A registration, a key rotation, new accounts or a validator change.
    Other,
}

impl Operation {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        Ok(match reader.read_u8()? {
            kind @ (0 | 1 | 4) => {
                reader.read_u32()?;
                if kind == 0 {
                    str::from_utf8(reader.read_bytes(255)?)?;
                }
                PublicKey::decode(reader)?;
                if kind == 4 {
                    reader.read_bytes(2420)?;
                }
                Self::Other
            }
            2 => reader.read_slice(12).map(|_| Self::Other)?,
            3 => reader.read_bytes(12_000_000).map(|_| Self::Other)?,
            5 => Self::SetGuardPolicy {
                is_required: reader.read_option(|_| Ok(()))?.is_some(),
            },
            6 => Self::SetAuthority(Authority::decode(reader)?),
            7 => Self::SetOfflineKey {
                participant: reader.read_u32()?,
                key: PublicKey::decode(reader)?,
            },
            8 => Self::Suspend {
                participant: reader.read_u32()?,
            },
            9 => Self::Resume {
                participant: reader.read_u32()?,
                suspension_height: reader.read_u64()?,
            },
            10 => Self::SetAccountStatus {
                account: reader.read_u32()?,
                status: match reader.read_u8()? {
                    0 => AccountStatus::Open,
                    1 => AccountStatus::Closed,
                    2 => AccountStatus::AcceptanceRequired,
                    code => bail!("account status {code} is unknown"),
                },
            },
            11 => Self::SetAccountFrozen {
                account: reader.read_u32()?,
                is_frozen: reader.read_option(|_| Ok(()))?.is_some(),
            },
            kind => bail!("operation kind {kind} is unknown"),
        })
    }
}

pub struct Approval {
    pub proposal_digest: Digest,
    pub key_index: u32,
    pub signature: Vec<u8>,
}

pub struct Authorization {
    pub network_id: Digest,
    pub authority_revision: u64,
    pub valid_until_ms: u64,
    nonce: Digest,
    pub approvals: Vec<Approval>,
}

impl Authorization {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        Ok(Self {
            network_id: reader.read_array()?,
            authority_revision: reader.read_u64()?,
            valid_until_ms: reader.read_u64()?,
            nonce: reader.read_array()?,
            approvals: reader.read_list(32, |reader| {
                Ok(Approval {
                    proposal_digest: reader.read_array()?,
                    key_index: reader.read_u32()?,
                    signature: reader.read_bytes(2420)?.to_vec(),
                })
            })?,
        })
    }

    pub fn compute_proposal_digest(&self, content: &[u8]) -> Digest {
        hash_parts(&[
            b"SM3:AUTH",
            &self.network_id,
            &self.authority_revision.to_be_bytes(),
            &self.valid_until_ms.to_be_bytes(),
            &self.nonce,
            content,
        ])
    }
}
