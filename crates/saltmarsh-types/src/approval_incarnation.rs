//! Binds approvals to the incarnation in which they were made.
//!
//! A restart with data loss rewinds every counter that prevents the replay of an approval. The
//! incarnation is the only value that it changes for certain.

use saltmarsh_crypto::Digest;

use crate::{
    Batch, DecodeError, DescriptorContext, Height, Incarnation, MAX_ACCOUNTS, MembershipProposal,
    Parameters, ProposalContext, Protocol, ProtocolVersion, Reader, RestartHistory,
    ValidatorChange, ValidatorSet,
};

/// The number of leading bytes of [`ProposalContext::nonce`] that name the incarnation.
const NONCE_PREFIX_BYTES: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum IncarnationError {
    #[error(
        "it does not name the network's latest coordinated restart, which has cancelled all earlier \
         approvals; if its effect is still needed, create it again from current data"
    )]
    Cancelled,
    #[error(
        "after a coordinated restart, protocol_version {0} cannot tell a new proposal from a reversed \
         one; first approve a proposal that changes only protocol_version, to version {minimum} or later",
        minimum = ProtocolVersion::V6
    )]
    UpgradeRequired(ProtocolVersion),
}

impl Incarnation {
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }

    pub(crate) fn get_first() -> Self {
        Self::FIRST
    }

    /// Decodes the field of a format that omits the first incarnation.
    pub(crate) fn decode_later(reader: &mut Reader) -> Result<Self, DecodeError> {
        let incarnation: Self = reader.read()?;
        (!incarnation.is_first())
            .then_some(incarnation)
            .ok_or_else(|| DecodeError::invalid("incarnation", "the first one must be omitted"))
    }
}

impl RestartHistory {
    /// Returns the incarnation that the approvals in the current chain's block at `height` name.
    ///
    /// A restart block that has approvals was proposed before its restart. A retroactive record does
    /// not count, because it must not invalidate the blocks that precede its signing.
    pub fn get_approval_incarnation(&self, height: Height) -> Incarnation {
        let mut records = self.records().iter();
        records
            .rfind(|record| record.height < height && !record.is_retroactive)
            .map_or(Incarnation::FIRST, |record| record.compute_incarnation())
    }

    /// Returns the incarnation that a new approval must name.
    pub fn get_new_approval_incarnation(&self) -> Incarnation {
        self.get_approval_incarnation(Height(u64::MAX))
    }
}

impl ProposalContext {
    /// Returns the `nonce` of a proposal for `incarnation`.
    pub fn build_nonce(incarnation: Incarnation, mut random_bytes: [u8; 32]) -> Digest {
        random_bytes[..NONCE_PREFIX_BYTES].copy_from_slice(&incarnation.0.0[..NONCE_PREFIX_BYTES]);
        Digest(random_bytes)
    }

    /// Any nonce is valid in the first incarnation, which no reversed chain precedes.
    pub fn check_incarnation(&self, expected: Incarnation) -> Result<(), IncarnationError> {
        (expected.is_first() || self.nonce == Self::build_nonce(expected, self.nonce.0))
            .then_some(())
            .ok_or(IncarnationError::Cancelled)
    }
}

impl ValidatorSet {
    /// Returns the value that a change of this set states for `incarnation`. The formats before
    /// protocol version 6 can state only the first.
    pub fn get_stated_incarnation(&self, incarnation: Incarnation) -> Incarnation {
        match self.rules().binds_approvals {
            true => incarnation,
            false => Incarnation::FIRST,
        }
    }

    /// Whether `protocol` binds approvals, and changes only the parameters that any upgrade does.
    fn is_plain_upgrade(&self, protocol: &Protocol) -> bool {
        let (mut expected, actual) = (*self.parameters(), protocol.parameters);
        if expected.term_duration_ms == Parameters::default().term_duration_ms
            && actual.term_duration_ms == Parameters::for_new_network().term_duration_ms
        {
            expected.term_duration_ms = actual.term_duration_ms;
        }
        if !self.rules().has_configurable_limits && actual.max_accounts == MAX_ACCOUNTS as u64 {
            expected.max_accounts = actual.max_accounts;
        }
        protocol.version.rules().binds_approvals && actual == expected
    }

    fn check_stated_incarnation(
        &self,
        actual: Incarnation,
        expected: Incarnation,
    ) -> Result<(), IncarnationError> {
        (actual == self.get_stated_incarnation(expected))
            .then_some(())
            .ok_or(IncarnationError::Cancelled)
    }
}

impl MembershipProposal {
    /// Checks that this proposal for `current` was made in the incarnation `expected`, or that its
    /// replay is harmless.
    pub fn check_incarnation(
        &self,
        current: &ValidatorSet,
        expected: Incarnation,
    ) -> Result<(), IncarnationError> {
        current.check_stated_incarnation(self.incarnation, expected)?;
        let is_upgrade = (self.protocol)
            .is_some_and(|protocol| current.is_plain_upgrade(&protocol))
            && self.authority.is_none()
            && self.remove.is_empty()
            && self.list_descriptors().next().is_none();
        (self.incarnation == expected || is_upgrade)
            .then_some(())
            .ok_or(IncarnationError::UpgradeRequired(
                current.protocol_version(),
            ))
    }
}

impl ValidatorChange {
    /// Returns the incarnation that the change states.
    pub fn get_incarnation(&self) -> Incarnation {
        match self {
            Self::Membership { proposal, .. } => proposal.incarnation,
            Self::Update { descriptor, .. } => descriptor.context.get_incarnation(),
        }
    }

    /// Like [`MembershipProposal::check_incarnation`]. Before protocol version 6, every update passes:
    /// it is how an operator replaces a stolen key that the restart has reinstated.
    pub fn check_incarnation(
        &self,
        current: &ValidatorSet,
        expected: Incarnation,
    ) -> Result<(), IncarnationError> {
        match self {
            Self::Membership { proposal, .. } => proposal.check_incarnation(current, expected),
            Self::Update { .. } => {
                current.check_stated_incarnation(self.get_incarnation(), expected)
            }
        }
    }
}

impl DescriptorContext {
    /// Only an update states one. A proposal's approvals cover its descriptors.
    pub fn get_incarnation(&self) -> Incarnation {
        match self {
            Self::Update { incarnation, .. } => *incarnation,
            _ => Incarnation::FIRST,
        }
    }
}

impl Batch {
    /// Checks the approvals, if any, of a batch in the epoch of `current`. Other batches need no check,
    /// because a restart block's timestamp is past their validity.
    pub fn check_incarnation(
        &self,
        current: &ValidatorSet,
        expected: Incarnation,
    ) -> Result<(), IncarnationError> {
        match (self.authorization(), ValidatorChange::from_batch(self)) {
            (Some(authorization), _) => authorization.context.check_incarnation(expected),
            (None, Some(Ok(change))) => change.check_incarnation(current, expected),
            (None, _) => Ok(()),
        }
    }
}
