//! Distinct types for counters and identifiers.

use std::fmt;
use std::str::FromStr;

use saltmarsh_crypto::Digest;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Decode, DecodeError, Encode, Reader, impl_struct_codec};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl_struct_codec!($name { 0 });

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl FromStr for $name {
            type Err = <$inner as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_id! {
    /// The number of validator set changes since genesis.
    Epoch(u64)
}
define_id! {
    /// One leader's opportunity to propose a block.
    View(u64)
}
define_id! {
    /// A block's distance from the genesis block.
    Height(u64)
}
define_id! {
    /// A validator's index in the validator set of one epoch.
    ValidatorIndex(u16)
}
define_id! {
    /// A validator's permanent number. It equals the index at genesis and is never reused.
    ValidatorId(u32)
}

impl ValidatorId {
    /// IDs from this one on name followers and their sources. No validator set contains one.
    pub const FIRST_FOLLOWER: Self = Self(1 << 31);

    pub fn is_follower(self) -> bool {
        self >= Self::FIRST_FOLLOWER
    }
}

define_id! {
    /// A member institution. Participants are numbered consecutively from 0.
    ParticipantId(u32)
}
define_id! {
    /// An account. Accounts are numbered consecutively from 0.
    AccountId(u32)
}
define_id! {
    /// The hash of the genesis encoding. Every signed message contains it.
    NetworkId(Digest)
}
define_id! {
    /// The chain between two coordinated restarts: the digest of its [`crate::RestartRecord`].
    Incarnation(Digest)
}
define_id! {
    /// A transfer's 16-byte reference, such as an ISO 20022 UETR.
    Reference(Uuid)
}

macro_rules! impl_counter {
    ($($name:ident),+) => {$(
        impl $name {
            /// The following value, saturating at the maximum.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            /// The preceding value, saturating at 0.
            #[must_use]
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }
        }
    )+};
}

impl_counter!(Epoch, View, Height);

impl ValidatorIndex {
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

impl ParticipantId {
    /// The authority named in genesis, which issues and redeems funds and registers participants.
    pub const AUTHORITY: Self = Self(u32::MAX);
    /// The submitter of validator set changes. They contain their own approvals, so its batches
    /// have an empty signature.
    pub const GOVERNANCE: Self = Self(u32::MAX - 1);
    const FIRST_OFFLINE_SIGNER: u32 = 1 << 31;

    /// Returns the signer of the batches that this participant signs with its offline key. As a
    /// separate signer it has its own batch IDs and fair share, which a stolen signing key cannot use up.
    pub fn get_offline_signer(self) -> Self {
        Self(self.0 | Self::FIRST_OFFLINE_SIGNER)
    }

    /// The inverse of [`Self::get_offline_signer`]; `None` for every other signer.
    #[inline]
    pub fn get_offline_key_owner(self) -> Option<Self> {
        let owner = self.0.checked_sub(Self::FIRST_OFFLINE_SIGNER)?;
        ((owner as usize) < crate::MAX_PARTICIPANTS).then_some(Self(owner))
    }
}

impl AccountId {
    /// The payer of an issuance and the payee of a redemption. It has no balance.
    pub const ISSUANCE: Self = Self(u32::MAX);
}

impl Encode for Uuid {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.as_bytes().encode(output);
    }
}

impl Decode for Uuid {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read().map(Uuid::from_bytes)
    }
}

/// A UUIDv7. Its timestamp determines the blocks in which the batch is valid, and IDs sort by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Uuid")]
pub struct BatchId(Uuid);

impl BatchId {
    /// Builds an ID from the low 48 bits of a Unix time and 74 of the bits of `random_bytes`.
    pub fn new(timestamp_ms: u64, random_bytes: [u8; 10]) -> Self {
        Self(uuid::Builder::from_unix_timestamp_millis(timestamp_ms, &random_bytes).into_uuid())
    }

    pub fn timestamp_ms(&self) -> u64 {
        (self.0.as_u128() >> 80) as u64
    }

    pub fn as_bytes(&self) -> &[u8; 16] {
        self.0.as_bytes()
    }
}

impl TryFrom<Uuid> for BatchId {
    type Error = DecodeError;

    fn try_from(uuid: Uuid) -> Result<Self, DecodeError> {
        if uuid.get_version_num() != 7 || uuid.get_variant() != uuid::Variant::RFC4122 {
            return Err(DecodeError::invalid(
                "batch_id",
                format!("{uuid} is not a UUIDv7"),
            ));
        }
        Ok(Self(uuid))
    }
}

impl FromStr for BatchId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Uuid::parse_str(text)
            .map_err(|error| DecodeError::invalid("batch_id", error))?
            .try_into()
    }
}

impl fmt::Display for BatchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Encode for BatchId {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
    }
}

impl Decode for BatchId {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read::<Uuid>()?.try_into()
    }
}

/// A batch's identity: at most one batch executes per key. Keys sort by the ID's timestamp.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchKey {
    pub id: BatchId,
    pub participant: ParticipantId,
}

impl_struct_codec!(BatchKey { participant, id });
