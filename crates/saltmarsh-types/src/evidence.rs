//! Evidence of equivocation that a third party can verify.

use crate::{SignedVote, Validator, ValidatorSet, impl_struct_codec};

/// Two conflicting votes of one validator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Evidence {
    pub first: SignedVote,
    pub second: SignedVote,
}

impl_struct_codec!(Evidence { first, second });

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the votes have different signers")]
    DifferentSigners,
    #[error("the votes do not conflict")]
    NoConflict,
    #[error("a vote is not validly signed by a member of the validator set")]
    InvalidSignature,
}

impl Evidence {
    /// Returns the member of `validators` that signed both votes.
    pub fn verify<'a>(&self, validators: &'a ValidatorSet) -> Result<&'a Validator, EvidenceError> {
        if self.first.signer != self.second.signer {
            return Err(EvidenceError::DifferentSigners);
        }
        if !self.first.vote.conflicts_with(&self.second.vote) {
            return Err(EvidenceError::NoConflict);
        }
        validators
            .get_member(self.first.signer)
            .filter(|_| self.first.is_valid(validators) && self.second.is_valid(validators))
            .ok_or(EvidenceError::InvalidSignature)
    }
}
