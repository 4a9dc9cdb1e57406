//! Positions of receipts in the ledger.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{DecodeError, Height, impl_struct_codec};

/// A receipt's position in the ledger, the same on every validator. The text form is
/// `HEIGHT:INDEX`; `HEIGHT` alone means index 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor {
    pub height: Height,
    /// The receipt's index in the block.
    pub index: u16,
}

impl Cursor {
    /// Returns the position of the first receipt at `height`.
    pub fn from_height(height: Height) -> Self {
        Self { height, index: 0 }
    }

    /// The following position. An index past the end of a block continues at the next block.
    #[must_use]
    pub fn next(self) -> Self {
        match self.index.checked_add(1) {
            Some(index) => Self { index, ..self },
            None => Self::from_height(self.height.next()),
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.index)
    }
}

impl FromStr for Cursor {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let (height, index) = text.split_once(':').unwrap_or((text, "0"));
        match (height.parse(), index.parse()) {
            (Ok(height), Ok(index)) => Ok(Self { height, index }),
            _ => Err(DecodeError::invalid(
                "cursor",
                format!("{text:?} is not HEIGHT or HEIGHT:INDEX"),
            )),
        }
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl_struct_codec!(Cursor { height, index });

/// The cursor after the latest receipt of a feed or an account, as `65536 * height + index`.
///
/// Heights stay below 2^48, which is 8,900 years at a block per millisecond.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Start(pub u64);

impl_struct_codec!(Start { 0 });

impl Start {
    /// Returns the position of the first receipt at `height`.
    pub fn from_height(height: Height) -> Self {
        Self(height.0 << u16::BITS)
    }

    pub fn to_cursor(self) -> Cursor {
        Cursor {
            height: Height(self.0 >> u16::BITS),
            index: self.0 as u16,
        }
    }
}
