//! What an account's owner and the authority permit it to do, since protocol version 5.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{Decode, DecodeError, Encode, Reader};

const FROZEN_FLAG: u8 = 1 << 2;

/// Which payments an account receives. Its owner sets it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum AccountStatus {
    #[default]
    Open = 0,
    /// It receives nothing, but can still pay.
    Closed = 1,
    /// It receives transfers only from its owner's accounts.
    AcceptanceRequired = 2,
}

impl AccountStatus {
    /// Every status, indexed by its code.
    pub const ALL: [Self; 3] = [Self::Open, Self::Closed, Self::AcceptanceRequired];

    pub fn is_open(&self) -> bool {
        *self == Self::Open
    }

    fn from_code(code: u8) -> Result<Self, DecodeError> {
        let status = Self::ALL.get(usize::from(code)).copied();
        status.ok_or(DecodeError::unsupported("account status", code))
    }
}

impl fmt::Display for AccountStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for AccountStatus {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl Encode for AccountStatus {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }
}

impl Decode for AccountStatus {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::from_code(reader.read()?)
    }
}

/// The encoding is one byte: the status, plus 4 if the account is frozen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountRestrictions {
    pub status: AccountStatus,
    /// Set by the authority. A frozen account neither pays nor receives.
    pub is_frozen: bool,
}

impl fmt::Display for AccountRestrictions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if self.is_frozen { " (FROZEN)" } else { "" };
        write!(formatter, "{}{suffix}", self.status)
    }
}

impl Encode for AccountRestrictions {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.status as u8 | (u8::from(self.is_frozen) * FROZEN_FLAG));
    }
}

impl Decode for AccountRestrictions {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let code: u8 = reader.read()?;
        Ok(Self {
            status: AccountStatus::from_code(code & !FROZEN_FLAG)?,
            is_frozen: code & FROZEN_FLAG != 0,
        })
    }
}
