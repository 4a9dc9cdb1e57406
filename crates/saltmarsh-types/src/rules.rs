//! The rules of consensus, execution and governance that differ between protocol versions.
//!
//! Code that depends on such a rule reads its field here, and compares no version numbers. Only
//! encodings, and errors that name the first version of a feature, refer to versions themselves.

use crate::{HeaderVersion, ProtocolVersion};

/// The rules of one protocol version. A released version's values never change, because its blocks
/// must execute and verify as they did.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProtocolRules {
    /// Since header version 3, receipts have entries and feeds have heads.
    pub header_version: HeaderVersion,
    /// A leader proposes for a term of many views, and headers carry the leader state. Otherwise each
    /// view has its own leader.
    pub has_terms: bool,
    /// f + 1 shards decode a payload. Otherwise it takes a quorum of shards.
    pub decodes_from_minority: bool,
    /// `max_block_bytes` and `max_accounts` apply, and the number of account ranges is limited.
    /// Otherwise only the limits of the formats apply.
    pub has_configurable_limits: bool,
    /// An operation with the wrong signer, or without its possession proof, makes its batch invalid.
    /// Opening too many accounts has the outcome `overflow`; without this rule, it is invalid.
    pub validates_operations: bool,
    /// The updates of several validators share one change of epoch.
    pub combines_validator_updates: bool,
    /// Checkpoints have a minimum distance in block time.
    pub has_timed_checkpoints: bool,
    /// Each participant has a reference log, which guarded batches are checked against.
    pub has_guards: bool,
    /// The authority can have several keys and a revision, and governance can replace it.
    pub has_authority_quorum: bool,
    /// A key that a block has replaced cannot overwrite its replacement in that block.
    pub protects_rotated_keys: bool,
    /// No batch of the authority follows its replacement in a block.
    pub stops_replaced_authority: bool,
    /// A proposal does not repeat a recorded transfer of the authority.
    pub records_authority_transfers: bool,
    /// An executed proposal stays in the state after its expiry, until the record is full.
    pub retains_expired_proposals: bool,
    /// A validator's update revokes its pending replacement.
    pub revokes_pending_replacements: bool,
    /// Checkpoints have a maximum distance in blocks, so they continue at constant block time.
    pub has_max_checkpoint_distance: bool,
    /// Voters require a block's timestamp to reach the time that their peers attest.
    pub has_attested_block_time: bool,
    /// `max_block_transfers` can exceed its default.
    pub has_large_blocks: bool,
    /// Notarize votes may run 16 views ahead, so that the payload window limits the pipeline. Otherwise
    /// that number follows from the block interval.
    pub has_fixed_lookahead: bool,
    /// The guard window is limited by its number of references. Otherwise it has a fixed number of
    /// blocks.
    pub counts_window_references: bool,
    /// Accounts have a status and can be frozen, and a suspended participant's accounts receive nothing.
    pub has_account_restrictions: bool,
    /// A validator change can state its incarnation, and a block is invalid with an approval of another.
    pub binds_approvals: bool,
}

impl ProtocolRules {
    const V1: Self = Self {
        header_version: HeaderVersion::V1,
        has_terms: false,
        decodes_from_minority: false,
        has_configurable_limits: false,
        validates_operations: false,
        combines_validator_updates: false,
        has_timed_checkpoints: false,
        has_guards: false,
        has_authority_quorum: false,
        protects_rotated_keys: false,
        stops_replaced_authority: false,
        records_authority_transfers: false,
        retains_expired_proposals: false,
        revokes_pending_replacements: false,
        has_max_checkpoint_distance: false,
        has_attested_block_time: false,
        has_large_blocks: false,
        has_fixed_lookahead: false,
        counts_window_references: false,
        has_account_restrictions: false,
        binds_approvals: false,
    };
    const V2: Self = Self {
        header_version: HeaderVersion::V2,
        has_terms: true,
        decodes_from_minority: true,
        has_configurable_limits: true,
        validates_operations: true,
        combines_validator_updates: true,
        has_timed_checkpoints: true,
        ..Self::V1
    };
    const V3: Self = Self {
        has_guards: true,
        has_authority_quorum: true,
        protects_rotated_keys: true,
        ..Self::V2
    };
    const V4: Self = Self {
        stops_replaced_authority: true,
        records_authority_transfers: true,
        retains_expired_proposals: true,
        revokes_pending_replacements: true,
        has_max_checkpoint_distance: true,
        has_attested_block_time: true,
        ..Self::V3
    };
    const V5: Self = Self {
        header_version: HeaderVersion::V3,
        has_large_blocks: true,
        has_fixed_lookahead: true,
        counts_window_references: true,
        has_account_restrictions: true,
        ..Self::V4
    };
    const V6: Self = Self {
        binds_approvals: true,
        ..Self::V5
    };
}

impl ProtocolVersion {
    /// An unsupported version gets the latest rules, so that its validator set can be read. Nothing
    /// executes a block without [`Self::check_supported`].
    pub fn rules(self) -> &'static ProtocolRules {
        match self {
            Self::V1 => &ProtocolRules::V1,
            Self::V2 => &ProtocolRules::V2,
            Self::V3 => &ProtocolRules::V3,
            Self::V4 => &ProtocolRules::V4,
            Self::V5 => &ProtocolRules::V5,
            _ => &ProtocolRules::V6,
        }
    }
}
