//! The records of the hold flow. Resolutions depend on cursors, so the checker cannot derive them from the seed.

use saltmarsh_client::HoldOutcome;
use saltmarsh_crypto::Signature;
use saltmarsh_types::{Batch, BatchContent, BatchKey, Cursor, Decode, Encode, Resolution};
use serde::{Deserialize, Serialize};

use crate::clock::Microseconds;

/// A batch of resolutions in the ledger, without its signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResolutionBatch {
    key: Vec<u8>,
    resolutions: Vec<Vec<u8>>,
}

impl ResolutionBatch {
    /// Returns `None` if `batch` has other content.
    pub fn from_batch(batch: &Batch) -> Option<Self> {
        let BatchContent::Resolutions(list) = batch.content() else {
            return None;
        };
        Some(Self {
            key: batch.key().to_bytes(),
            resolutions: list.to_vec().iter().map(Encode::to_bytes).collect(),
        })
    }

    pub fn to_batch(&self) -> Option<Batch> {
        let decode = |bytes: &Vec<u8>| Resolution::from_bytes(bytes.clone()).ok();
        let list = self.resolutions.iter().map(decode).collect::<Option<_>>()?;
        let key = BatchKey::from_bytes(self.key.clone()).ok()?;
        Batch::assemble(key, &BatchContent::Resolutions(list), |_| Signature::new()).ok()
    }

    pub fn receipt_count(&self) -> usize {
        self.resolutions.len()
    }
}

/// How a hold has ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldEnd {
    /// With the cursor of the resolution.
    Accepted(Cursor),
    /// With the cursor of the resolution, and its reason.
    Rejected(Cursor, String),
    Expired,
}

impl From<HoldOutcome> for HoldEnd {
    fn from(outcome: HoldOutcome) -> Self {
        match outcome {
            HoldOutcome::Accepted(receipt) => Self::Accepted(receipt.cursor),
            HoldOutcome::Rejected(receipt, reason) => {
                Self::Rejected(receipt.cursor, reason.to_string())
            }
            HoldOutcome::Expired { .. } => Self::Expired,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldParty {
    Payer { scheduled_us: Microseconds },
    Payee,
}

/// What one of the two banks learned about a hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldObservation {
    pub party: HoldParty,
    pub hold_cursor: Cursor,
    /// When the bank got the hold's acknowledgement or feed entry.
    pub held_us: Microseconds,
    /// When it got `result`.
    pub ended_us: Microseconds,
    pub result: Result<HoldEnd, String>,
}
