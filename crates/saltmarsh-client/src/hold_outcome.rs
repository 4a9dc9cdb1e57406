//! The three ends of a hold.

use saltmarsh_types::{
    Decision, Decode, DecodeError, Encode, Height, Outcome, Reader, RejectionReason,
    impl_struct_codec,
};

use crate::TransferReceipt;

/// How a hold has ended. Only `Accepted` moved funds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a hold moved funds only if it is `Accepted`"]
pub enum HoldOutcome {
    /// With the receipt of the resolution, whose proof is that of the payment.
    Accepted(TransferReceipt),
    Rejected(TransferReceipt, RejectionReason),
    /// The feed has no closing resolution up to the deadline. That was proven under this block.
    Expired {
        height: Height,
        timestamp_ms: u64,
    },
}

impl HoldOutcome {
    /// Returns `None` unless the resolution with `decision` and `receipt` has closed its hold.
    pub(crate) fn from_resolution(decision: Decision, receipt: TransferReceipt) -> Option<Self> {
        match (receipt.outcome, decision.rejection_reason) {
            (Outcome::Settled, _) => Some(Self::Accepted(receipt)),
            (Outcome::HoldRejected, Some(reason)) => Some(Self::Rejected(receipt, reason)),
            _ => None,
        }
    }

    /// Returns `settled`, `hold_rejected` or, after an expiry, `deadline_passed`.
    pub fn to_outcome(self) -> Outcome {
        self.get_resolution()
            .map_or(Outcome::DeadlinePassed, |receipt| receipt.outcome)
    }

    pub fn get_resolution(self) -> Option<TransferReceipt> {
        match self {
            Self::Accepted(receipt) | Self::Rejected(receipt, _) => Some(receipt),
            Self::Expired { .. } => None,
        }
    }

    pub fn get_rejection_reason(self) -> Option<RejectionReason> {
        match self {
            Self::Rejected(_, reason) => Some(reason),
            _ => None,
        }
    }

    /// Returns the height and timestamp of a block whose chain has this outcome.
    pub fn get_block(self) -> (Height, u64) {
        match self {
            Self::Accepted(receipt) | Self::Rejected(receipt, _) => {
                (receipt.cursor.height, receipt.timestamp_ms)
            }
            Self::Expired {
                height,
                timestamp_ms,
            } => (height, timestamp_ms),
        }
    }
}

impl_struct_codec!(TransferReceipt {
    batch_key,
    index,
    cursor,
    timestamp_ms,
    outcome
});

impl Encode for HoldOutcome {
    fn encode(&self, output: &mut Vec<u8>) {
        self.get_resolution().encode(output);
        match self {
            Self::Expired {
                height,
                timestamp_ms,
            } => {
                height.encode(output);
                timestamp_ms.encode(output);
            }
            _ => self.get_rejection_reason().encode(output),
        }
    }
}

impl Decode for HoldOutcome {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read()? {
            Some(receipt) => match reader.read()? {
                Some(reason) => Self::Rejected(receipt, reason),
                None => Self::Accepted(receipt),
            },
            None => Self::Expired {
                height: reader.read()?,
                timestamp_ms: reader.read()?,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use saltmarsh_types::{BatchId, BatchKey, Cursor, ParticipantId};

    use super::*;

    #[test]
    fn decodes_its_encoding_and_no_prefix_or_mutation_as_the_same_outcome() {
        let mut generator = StdRng::seed_from_u64(0);
        let receipt = TransferReceipt {
            batch_key: BatchKey {
                id: BatchId::new(1, generator.random()),
                participant: ParticipantId(2),
            },
            index: 3,
            cursor: Cursor::from_height(Height(4)),
            timestamp_ms: 5,
            outcome: Outcome::Settled,
        };
        let rejection = TransferReceipt {
            outcome: Outcome::HoldRejected,
            ..receipt
        };
        for outcome in [
            HoldOutcome::Accepted(receipt),
            HoldOutcome::Rejected(rejection, "AC04".parse().unwrap()),
            HoldOutcome::Expired {
                height: Height(6),
                timestamp_ms: 7,
            },
        ] {
            let bytes = outcome.to_bytes();
            assert_eq!(HoldOutcome::from_bytes(bytes.clone()), Ok(outcome));
            for index in 0..bytes.len() {
                assert!(HoldOutcome::from_bytes(bytes[..index].to_vec()).is_err());
                let mut mutated = bytes.clone();
                mutated[index] ^= generator.random_range(1..=u8::MAX);
                assert_ne!(HoldOutcome::from_bytes(mutated), Ok(outcome));
            }
        }
    }
}
