//! The rules that derive the next epoch's validator set from [`ValidatorChange`]s.
//!
//! Anyone can submit a change, so structural checks precede signature verification, authorizing
//! signatures precede self-signatures, and verification stops at the first invalid signature.

use std::collections::BTreeSet;

use saltmarsh_crypto::Digest;

use crate::descriptor::build_tagged_message;
use crate::validator_change::{APPROVAL_TAG, UPDATE_KIND, UPDATE_TAG};
use crate::{
    Approval, Batch, Decode, DecodeError, DescriptorContext, DescriptorError, DescriptorVersion,
    Epoch, Height, MembershipProposal, NOMINAL_BLOCK_INTERVAL_MS, NetworkId, Operation,
    ParticipantId, ProtocolVersion, Reader, Validator, ValidatorChange, ValidatorDescriptor,
    ValidatorId, ValidatorSet, ValidatorSetError,
};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GovernanceError {
    #[error("the scheme {scheme} requires that the current epoch has protocol_version {minimum}")]
    SchemeTooNew {
        scheme: &'static str,
        minimum: ProtocolVersion,
    },
    #[error("replacing the authority requires that the current epoch has protocol_version 3")]
    AuthorityTooNew,
    #[error(
        "a change that names a coordinated restart requires that the current epoch has protocol_version 6"
    )]
    IncarnationTooNew,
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
    #[error("a governance batch must contain a validator set change and an empty signature")]
    MalformedBatch,
    #[error("the block already contains a validator set change")]
    SecondChange,
    #[error("protocol_version {proposed} is below the minimum {minimum}")]
    ProtocolTooOld {
        proposed: ProtocolVersion,
        minimum: ProtocolVersion,
    },
    #[error("{0} is fixed at genesis")]
    ConstantChanged(&'static str),
    #[error("the proposal removes, replaces and adds no validator, and keeps the protocol")]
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

/// The validator changes of one block, which together end its epoch: one membership change, or
/// updates. A version 1 block has only one update.
pub struct EpochChange<'a> {
    current: &'a ValidatorSet,
    height: Height,
    next: Option<ValidatorSet>,
}

impl<'a> EpochChange<'a> {
    /// Starts the block at `height`, whose validator set is `current`.
    pub fn new(current: &'a ValidatorSet, height: Height) -> Self {
        Self {
            current,
            height,
            next: None,
        }
    }

    /// Adds `change` to the block. An error changes nothing.
    pub fn add_change(&mut self, change: &ValidatorChange) -> Result<(), GovernanceError> {
        let (current, height) = (self.current, self.height);
        if !change.get_incarnation().is_first() && !current.rules().binds_approvals {
            return Err(GovernanceError::IncarnationTooNew);
        }
        self.next = Some(match (change, &self.next) {
            (
                ValidatorChange::Update {
                    descriptor,
                    authorization,
                },
                None,
            ) => {
                let member = find_updated_member(current, descriptor)?;
                check_update_height(member, height, current.get_update_epoch_height(member))?;
                apply_update(
                    current,
                    current.epoch().next(),
                    descriptor,
                    authorization,
                    height,
                )?
            }
            (
                ValidatorChange::Update {
                    descriptor,
                    authorization,
                },
                Some(next),
            ) if current.rules().combines_validator_updates
                && next.fields().membership_revision == current.fields().membership_revision =>
            {
                let member = find_updated_member(next, descriptor)?;
                check_update_height(member, height, current.get_update_height(member))?;
                apply_update(next, next.epoch(), descriptor, authorization, height)?
            }
            (
                ValidatorChange::Membership {
                    proposal,
                    approvals,
                },
                None,
            ) => {
                proposal.check_structure(current)?;
                verify_approvals(current, proposal, approvals)?;
                proposal.derive_validator_set(current, height)?
            }
            (_, Some(_)) => return Err(GovernanceError::SecondChange),
        });
        Ok(())
    }

    /// Returns the validator set of the block's child.
    pub fn into_next_validator_set(self) -> ValidatorSet {
        self.next.unwrap_or_else(|| self.current.clone())
    }
}

impl ValidatorChange {
    /// Returns the validator set that follows `current` if the block at `height` contains only
    /// this change.
    pub fn apply(
        &self,
        current: &ValidatorSet,
        height: Height,
    ) -> Result<ValidatorSet, GovernanceError> {
        let mut epoch_change = EpochChange::new(current, height);
        epoch_change.add_change(self)?;
        Ok(epoch_change.into_next_validator_set())
    }

    /// Returns the change of a [`ParticipantId::GOVERNANCE`] batch, or `None` for another signer.
    pub fn from_batch(batch: &Batch) -> Option<Result<Self, GovernanceError>> {
        if batch.key().participant != ParticipantId::GOVERNANCE {
            return None;
        }
        Some(match batch.operation() {
            Some(Operation::ChangeValidators(change)) if batch.signature().is_empty() => {
                Self::from_bytes(change.clone()).map_err(GovernanceError::from)
            }
            _ => Err(GovernanceError::MalformedBatch),
        })
    }

    /// Returns the validator that `batch` updates, without the cost of decoding keys.
    pub fn find_updated_validator(batch: &Batch) -> Option<ValidatorId> {
        let Operation::ChangeValidators(change) = batch.operation()? else {
            return None;
        };
        let mut reader = Reader::new(change.clone());
        match (
            reader.read().ok()?,
            reader.read().ok()?,
            reader.read().ok()?,
        ) {
            (UPDATE_KIND, DescriptorVersion::V1, DescriptorContext::Update { validator, .. }) => {
                Some(validator)
            }
            _ => None,
        }
    }
}

impl ValidatorSet {
    /// Returns the set of the child of the block at `height`, which is in this set's epoch and
    /// contains `batches`.
    pub fn derive_next_set(
        &self,
        batches: &[Batch],
        height: Height,
    ) -> Result<Self, GovernanceError> {
        let mut epoch_change = EpochChange::new(self, height);
        for change in batches.iter().filter_map(ValidatorChange::from_batch) {
            epoch_change.add_change(&change?)?;
        }
        Ok(epoch_change.into_next_validator_set())
    }

    /// Returns the number of blocks between two updates of one validator. It lasts at least as long
    /// as a checkpoint interval of nominal blocks.
    fn get_update_interval_blocks(&self) -> u64 {
        /// Networks do not sustain a shorter interval.
        const MIN_BLOCK_INTERVAL_MS: u64 = 25;
        let schedule = self.get_checkpoint_schedule();
        let block_interval_ms = self
            .parameters()
            .block_interval_ms
            .max(MIN_BLOCK_INTERVAL_MS);
        let timed_blocks = schedule.min_interval_ms.div_ceil(block_interval_ms);
        schedule.interval_blocks.max(timed_blocks)
    }

    /// Returns the height at which a change must apply to be queued before the block at `height`.
    /// An update can so wait in the mempool for the next shared epoch, for half of its validity.
    pub fn get_admission_height(&self, height: Height) -> Height {
        let parameters = self.parameters();
        let block_interval_ms = parameters.block_interval_ms.max(NOMINAL_BLOCK_INTERVAL_MS);
        Height(
            height
                .0
                .saturating_add(parameters.batch_ttl_ms / 2 / block_interval_ms),
        )
    }

    /// Returns the first height at which an update of `member` can join another one's block.
    pub fn get_update_height(&self, member: &Validator) -> Height {
        match member.changed_height {
            Height(0) => Height(0),
            Height(height) => Height(height.saturating_add(self.get_update_interval_blocks())),
        }
    }

    /// Returns the first height at which an update of `member` can end this epoch by itself.
    ///
    /// Every epoch keeps a certificate permanently, so in version 2 all members share one epoch per
    /// interval. Others can take that epoch first, so each member can also end one with its first
    /// update, and `validator_count` intervals after its latest change.
    pub fn get_update_epoch_height(&self, member: &Validator) -> Height {
        if !self.rules().combines_validator_updates || member.changed_height == Height(0) {
            return self.get_update_height(member);
        }
        let reserved_blocks = self.get_update_interval_blocks() * self.validator_count() as u64;
        let reserved_height = Height(member.changed_height.0.saturating_add(reserved_blocks));
        let shared_heights = self
            .members()
            .iter()
            .map(|other| self.get_update_height(other));
        shared_heights
            .fold(Height(0), Height::max)
            .min(reserved_height)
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

/// Returns the member whose current entry `descriptor` replaces.
fn find_updated_member<'a>(
    current: &'a ValidatorSet,
    descriptor: &ValidatorDescriptor,
) -> Result<&'a Validator, GovernanceError> {
    let DescriptorContext::Update {
        validator,
        incarnation,
        ..
    } = descriptor.context
    else {
        return Err(GovernanceError::NotAnUpdate(descriptor.context.clone()));
    };
    let member = &current.members()[find_member_index(current, validator)?];
    descriptor
        .check_fields(&DescriptorContext::for_update_in(
            current,
            member,
            incarnation,
        ))
        .map_err(map_descriptor_error(descriptor))?;
    if descriptor.fields.name != member.name {
        return Err(GovernanceError::NameChanged(validator));
    }
    Ok(member)
}

fn check_update_height(
    member: &Validator,
    height: Height,
    earliest_height: Height,
) -> Result<(), GovernanceError> {
    if height < earliest_height {
        return Err(GovernanceError::UpdateTooSoon {
            validator: member.id,
            changed_height: member.changed_height,
            earliest_height,
        });
    }
    Ok(())
}

fn apply_update(
    current: &ValidatorSet,
    next_epoch: Epoch,
    descriptor: &ValidatorDescriptor,
    authorization: &[u8],
    height: Height,
) -> Result<ValidatorSet, GovernanceError> {
    let member = find_updated_member(current, descriptor)?;
    let (validator, index) = (member.id, find_member_index(current, member.id)?);
    check_schemes(current, descriptor)?;
    let message = build_tagged_message(UPDATE_TAG, &descriptor.compute_digest());
    if !member.administration_key.verify(&message, authorization) {
        return Err(GovernanceError::InvalidAuthorization(validator));
    }
    descriptor
        .verify_signatures()
        .map_err(map_descriptor_error(descriptor))?;
    let mut fields = current.fields().clone();
    fields.epoch = next_epoch;
    fields.members[index] = descriptor.fields.clone().into_validator(validator, height);
    Ok(ValidatorSet::new(fields)?)
}

/// Fails if a release that supports the protocol of `current` may not know a scheme of `descriptor`.
fn check_schemes(
    current: &ValidatorSet,
    descriptor: &ValidatorDescriptor,
) -> Result<(), GovernanceError> {
    for key in [
        &descriptor.fields.administration_key,
        &descriptor.fields.voting_key,
    ] {
        let minimum = ProtocolVersion::get_minimum_for_key(key);
        if current.protocol_version() < minimum {
            return Err(GovernanceError::SchemeTooNew {
                scheme: key.scheme().name(),
                minimum,
            });
        }
    }
    Ok(())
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
        if let Some(protocol) = &self.protocol {
            let minimum = current.protocol_version().max(ProtocolVersion::V2);
            if protocol.version < minimum {
                let proposed = protocol.version;
                return Err(GovernanceError::ProtocolTooOld { proposed, minimum });
            }
            // A release that supports only the current version cannot decode such a proposal.
            if protocol.parameters.has_block_limit() && !current.rules().has_large_blocks {
                return Err(ValidatorSetError::FixedBlockLimit(current.protocol_version()).into());
            }
            if let Some(name) = current
                .parameters()
                .find_changed_constant(&protocol.parameters)
            {
                return Err(GovernanceError::ConstantChanged(name));
            }
        }
        if self.authority.is_some() && !current.rules().has_authority_quorum {
            return Err(GovernanceError::AuthorityTooNew);
        }
        if self.remove.is_empty()
            && self.authority.is_none()
            && self.list_descriptors().next().is_none()
            && self
                .protocol
                .is_none_or(|protocol| protocol == fields.protocol)
        {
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
        let check_descriptor = |descriptor: &ValidatorDescriptor, context| {
            check_schemes(current, descriptor)?;
            descriptor
                .check_fields(&context)
                .map_err(map_descriptor_error(descriptor))
        };
        for replacement in &self.replace {
            let member = &current.members()[find_member_index(current, replacement.validator)?];
            let key = &replacement.descriptor.fields.administration_key;
            let context = DescriptorContext::for_replacement(current, member, key);
            check_descriptor(&replacement.descriptor, context)?;
        }
        self.add.iter().try_for_each(|descriptor| {
            check_descriptor(descriptor, DescriptorContext::for_membership(current))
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
        fields.protocol = self.protocol.unwrap_or(fields.protocol);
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
