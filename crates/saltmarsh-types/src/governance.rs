//! The rules that derive the next epoch's validator set from a [`ValidatorChange`].
//!
//! Anyone can submit a change, so structural checks precede signature verification, authorizing
//! signatures precede self-signatures, and verification stops at the first invalid signature.

use std::collections::BTreeSet;

use bytes::Bytes;
use saltmarsh_crypto::Digest;

use crate::descriptor::build_tagged_message;
use crate::validator_change::{APPROVAL_TAG, UPDATE_TAG};
use crate::{
    Approval, Decode, DecodeError, DescriptorContext, DescriptorError, Height, MembershipProposal,
    NetworkId, Parameters, ValidatorChange, ValidatorDescriptor, ValidatorId, ValidatorSet,
    ValidatorSetError,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GovernanceError {
    #[error("the validator change is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the proposal is for network {actual}; expected {expected}")]
    WrongNetwork {
        actual: NetworkId,
        expected: NetworkId,
    },
    #[error("the proposal is for membership_revision {actual}; the current one is {expected}")]
    WrongRevision { actual: u32, expected: u32 },
    #[error("validator {0} is not in the current validator set")]
    UnknownValidator(ValidatorId),
    #[error("validator {0} is removed or replaced more than once")]
    RepeatedValidator(ValidatorId),
    #[error("the proposal removes, replaces and adds no validator")]
    EmptyProposal,
    #[error("the descriptor of an update was signed for {0}")]
    NotAnUpdate(DescriptorContext),
    #[error("an update cannot rename validator {0}; that requires a membership change")]
    NameChanged(ValidatorId),
    #[error(
        "validator {validator} changed at height {changed_height}; its next update is valid from height {earliest_height}"
    )]
    UpdateTooSoon {
        validator: ValidatorId,
        changed_height: Height,
        earliest_height: Height,
    },
    #[error("the update is not signed by the current administration key of validator {0}")]
    InvalidAuthorization(ValidatorId),
    #[error("the descriptor of {name:?} is invalid: {reason}")]
    InvalidDescriptor {
        name: String,
        reason: DescriptorError,
    },
    #[error("approval_count {approval_count} is below quorum {quorum}")]
    TooFewApprovals {
        approval_count: usize,
        quorum: usize,
    },
    #[error("the approvals are not in strictly ascending order of validator ID")]
    UnsortedApprovals,
    #[error("the approval of validator {0} is for another proposal")]
    WrongProposal(ValidatorId),
    #[error("the approval of validator {0} is not signed by its current administration key")]
    InvalidApproval(ValidatorId),
    #[error("{0} has reached its maximum")]
    CounterOverflow(&'static str),
    #[error("the resulting validator set is invalid: {0}")]
    InvalidSet(#[from] ValidatorSetError),
}

/// Returns the validator set that follows `current` if the block at `height` contains `change`,
/// an encoded [`ValidatorChange`].
pub fn apply_validator_change(
    current: &ValidatorSet,
    change: &Bytes,
    height: Height,
    parameters: &Parameters,
) -> Result<ValidatorSet, GovernanceError> {
    ValidatorChange::from_bytes(change.clone())?.apply(current, height, parameters)
}

impl ValidatorChange {
    /// Like [`apply_validator_change`], for a decoded change.
    pub fn apply(
        &self,
        current: &ValidatorSet,
        height: Height,
        parameters: &Parameters,
    ) -> Result<ValidatorSet, GovernanceError> {
        match self {
            Self::Update {
                descriptor,
                authorization,
            } => apply_update(current, descriptor, authorization, height, parameters),
            Self::Membership {
                proposal,
                approvals,
            } => {
                proposal.check_structure(current)?;
                verify_approvals(current, proposal, approvals)?;
                proposal.derive_validator_set(current, height)
            }
        }
    }
}

fn find_member_index(current: &ValidatorSet, id: ValidatorId) -> Result<usize, GovernanceError> {
    let index = current
        .find_index(id)
        .ok_or(GovernanceError::UnknownValidator(id))?;
    Ok(index.as_usize())
}

fn map_descriptor_error(
    descriptor: &ValidatorDescriptor,
) -> impl FnOnce(DescriptorError) -> GovernanceError {
    |reason| GovernanceError::InvalidDescriptor {
        name: descriptor.fields.name.clone(),
        reason,
    }
}

fn apply_update(
    current: &ValidatorSet,
    descriptor: &ValidatorDescriptor,
    authorization: &[u8],
    height: Height,
    parameters: &Parameters,
) -> Result<ValidatorSet, GovernanceError> {
    let DescriptorContext::Update { validator, .. } = descriptor.context else {
        return Err(GovernanceError::NotAnUpdate(descriptor.context.clone()));
    };
    let index = find_member_index(current, validator)?;
    let member = &current.members()[index];
    descriptor
        .check_fields(&DescriptorContext::for_update(current, member))
        .map_err(map_descriptor_error(descriptor))?;
    if descriptor.fields.name != member.name {
        return Err(GovernanceError::NameChanged(validator));
    }
    // Every epoch keeps a certificate permanently, so one validator's rate of epochs is limited.
    let changed_height = member.changed_height;
    let earliest_height = Height(
        changed_height
            .0
            .saturating_add(parameters.checkpoint_interval_blocks),
    );
    if changed_height > Height(0) && height < earliest_height {
        return Err(GovernanceError::UpdateTooSoon {
            validator,
            changed_height,
            earliest_height,
        });
    }
    let message = build_tagged_message(UPDATE_TAG, &descriptor.compute_digest());
    if !member.administration_key.verify(&message, authorization) {
        return Err(GovernanceError::InvalidAuthorization(validator));
    }
    descriptor
        .verify_signatures()
        .map_err(map_descriptor_error(descriptor))?;
    let mut fields = current.fields().clone();
    fields.epoch = fields.epoch.next();
    fields.members[index] = descriptor.fields.clone().into_validator(validator, height);
    Ok(ValidatorSet::new(fields)?)
}

fn verify_approvals(
    current: &ValidatorSet,
    proposal: &MembershipProposal,
    approvals: &[Approval],
) -> Result<(), GovernanceError> {
    let (approval_count, quorum) = (approvals.len(), current.quorum());
    if approval_count < quorum {
        return Err(GovernanceError::TooFewApprovals {
            approval_count,
            quorum,
        });
    }
    if !approvals.is_sorted_by(|left, right| left.validator < right.validator) {
        return Err(GovernanceError::UnsortedApprovals);
    }
    let proposal_digest = proposal.compute_digest();
    approvals
        .iter()
        .try_for_each(|approval| approval.verify(current, &proposal_digest))
}

impl Approval {
    /// Checks that a member of `current` approved the proposal with `proposal_digest`.
    pub fn verify(
        &self,
        current: &ValidatorSet,
        proposal_digest: &Digest,
    ) -> Result<(), GovernanceError> {
        if self.proposal_digest != *proposal_digest {
            return Err(GovernanceError::WrongProposal(self.validator));
        }
        let member = &current.members()[find_member_index(current, self.validator)?];
        let message = build_tagged_message(APPROVAL_TAG, proposal_digest);
        if !member.administration_key.verify(&message, &self.signature) {
            return Err(GovernanceError::InvalidApproval(self.validator));
        }
        Ok(())
    }
}

impl MembershipProposal {
    /// Checks everything except approvals, and returns the set that would result at `height`.
    pub fn preview_validator_set(
        &self,
        current: &ValidatorSet,
        height: Height,
    ) -> Result<ValidatorSet, GovernanceError> {
        self.check_structure(current)?;
        self.derive_validator_set(current, height)
    }

    fn check_structure(&self, current: &ValidatorSet) -> Result<(), GovernanceError> {
        let fields = current.fields();
        if self.network_id != fields.network_id {
            return Err(GovernanceError::WrongNetwork {
                actual: self.network_id,
                expected: fields.network_id,
            });
        }
        if self.membership_revision != fields.membership_revision {
            return Err(GovernanceError::WrongRevision {
                actual: self.membership_revision,
                expected: fields.membership_revision,
            });
        }
        if self.remove.is_empty() && self.list_descriptors().next().is_none() {
            return Err(GovernanceError::EmptyProposal);
        }
        let mut changed_ids = BTreeSet::new();
        let replaced_ids = self
            .replace
            .iter()
            .map(|replacement| &replacement.validator);
        for &id in self.remove.iter().chain(replaced_ids) {
            find_member_index(current, id)?;
            if !changed_ids.insert(id) {
                return Err(GovernanceError::RepeatedValidator(id));
            }
        }
        let context = DescriptorContext::for_membership(current);
        self.list_descriptors().try_for_each(|descriptor| {
            descriptor
                .check_fields(&context)
                .map_err(map_descriptor_error(descriptor))
        })
    }

    fn derive_validator_set(
        &self,
        current: &ValidatorSet,
        height: Height,
    ) -> Result<ValidatorSet, GovernanceError> {
        let increment = |value: u32, field| {
            value
                .checked_add(1)
                .ok_or(GovernanceError::CounterOverflow(field))
        };
        let mut fields = current.fields().clone();
        fields.epoch = fields.epoch.next();
        fields.scheme = self.scheme.unwrap_or(fields.scheme);
        fields.membership_revision = increment(fields.membership_revision, "membership_revision")?;
        for replacement in &self.replace {
            let id = replacement.validator;
            fields.members[find_member_index(current, id)?] = replacement
                .descriptor
                .fields
                .clone()
                .into_validator(id, height);
        }
        fields
            .members
            .retain(|member| !self.remove.contains(&member.id));
        for descriptor in &self.add {
            let id = fields.next_validator_id;
            fields
                .members
                .push(descriptor.fields.clone().into_validator(id, height));
            fields.next_validator_id = ValidatorId(increment(id.0, "next_validator_id")?);
        }
        let next = ValidatorSet::new(fields)?;
        for descriptor in self.list_descriptors() {
            descriptor
                .verify_signatures()
                .map_err(map_descriptor_error(descriptor))?;
        }
        Ok(next)
    }
}
