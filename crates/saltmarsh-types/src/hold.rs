//! Holds, which reserve an amount, and the resolutions with which the payee's owner closes them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{AccountId, Cursor, Decode, DecodeError, Encode, Reader, Transfer};

/// Bounds the open holds of a ledger. A signer opens one only while it has fewer than the free slots.
pub const MAX_OPEN_HOLDS: usize = 1 << 18;
/// The most that a resolution adds to the receipt of its transfer, in bytes.
pub const MAX_DECISION_BYTES: usize = 10 + 1 + 4;

/// Why a hold was rejected: four capital letters or digits, such as the ISO 20022 code `AC04`. The
/// ledger does not interpret it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RejectionReason([u8; 4]);

impl RejectionReason {
    fn parse_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let is_allowed = |byte: &u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        match bytes.try_into() {
            Ok(code) if bytes.iter().all(is_allowed) => Ok(Self(code)),
            _ => Err(DecodeError::invalid(
                "rejection_reason",
                "expected 4 capital letters or digits, such as AC04",
            )),
        }
    }
}

impl FromStr for RejectionReason {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Self::parse_bytes(text.as_bytes())
    }
}

impl fmt::Display for RejectionReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

impl Serialize for RejectionReason {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for RejectionReason {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl Encode for RejectionReason {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.0);
    }
}

impl Decode for RejectionReason {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::parse_bytes(reader.read_slice(4)?)
    }
}

impl Transfer {
    /// Checks the constraints of a hold that depend on no other transfer and no parameter.
    pub fn check_hold(&self) -> Result<(), DecodeError> {
        let reason = if !self.options.is_hold {
            "the transfer is no hold"
        } else if self.reference.is_none() {
            "a hold needs a reference"
        } else if self.options.deadline_ms.is_none() {
            "a hold needs deadline_ms"
        } else if self.options.is_linked {
            "a hold cannot be in a linked group"
        } else if [self.payer, self.payee].contains(&AccountId::ISSUANCE) {
            "a hold cannot name the issuance account"
        } else {
            return Ok(());
        };
        Err(DecodeError::invalid("is_hold", reason))
    }
}

/// Checks each hold among the `transfers` of one batch.
pub(crate) fn check_holds(transfers: &[Transfer]) -> Result<(), DecodeError> {
    for (index, transfer) in transfers.iter().enumerate() {
        if !transfer.options.is_empty() && transfer.options.is_hold {
            transfer.check_hold()?;
            if index > 0 && transfers[index - 1].options.is_linked {
                let reason = "a hold cannot be in a linked group";
                return Err(DecodeError::invalid("is_hold", reason));
            }
        }
    }
    Ok(())
}

/// The part of a [`Resolution`] that does not repeat the hold's transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Decision {
    /// The cursor of the receipt with the outcome `held`.
    pub hold_cursor: Cursor,
    /// `None` accepts the hold.
    pub rejection_reason: Option<RejectionReason>,
}

/// The answer of the payee's owner to a hold.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Resolution {
    /// Exactly the hold's transfer, so that the resolution's receipt alone proves the payment.
    pub transfer: Transfer,
    pub decision: Decision,
}

impl Resolution {
    pub fn new(
        hold_cursor: Cursor,
        transfer: Transfer,
        rejection_reason: Option<RejectionReason>,
    ) -> Self {
        let decision = Decision {
            hold_cursor,
            rejection_reason,
        };
        Self { transfer, decision }
    }
}

impl Encode for Resolution {
    fn encode(&self, output: &mut Vec<u8>) {
        self.decision.hold_cursor.encode(output);
        self.transfer.encode(output);
        self.decision.rejection_reason.encode(output);
    }
}

impl Decode for Resolution {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let resolution = Self::new(reader.read()?, reader.read()?, reader.read()?);
        resolution.transfer.check_hold()?;
        Ok(resolution)
    }
}

/// The resolutions of one batch. Their transfers are contiguous, so that indexes, entries and statements
/// read them like those of any other batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ResolutionList {
    transfers: Vec<Transfer>,
    /// One per transfer.
    decisions: Vec<Decision>,
}

impl ResolutionList {
    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn decisions(&self) -> &[Decision] {
        &self.decisions
    }

    pub fn to_vec(&self) -> Vec<Resolution> {
        let pairs = self.transfers.iter().cloned().zip(&self.decisions);
        Vec::from_iter(pairs.map(|(transfer, &decision)| Resolution { transfer, decision }))
    }
}

impl FromIterator<Resolution> for ResolutionList {
    fn from_iter<I: IntoIterator<Item = Resolution>>(resolutions: I) -> Self {
        let pairs = resolutions.into_iter();
        let (transfers, decisions) = pairs.map(|item| (item.transfer, item.decision)).unzip();
        Self {
            transfers,
            decisions,
        }
    }
}
