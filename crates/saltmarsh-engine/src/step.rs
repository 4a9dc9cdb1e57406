//! The result of a validator's step.

use std::sync::Arc;

use saltmarsh_consensus::{AbandonedTerm, EndedTerm, Message, Suspension};
use saltmarsh_ledger::CheckpointJob;
use saltmarsh_types::{ExecutedBlock, ValidatorId, ValidatorSet, View};

use crate::ReadGrants;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// Every connected peer.
    All,
    Peer(ValidatorId),
}

/// What the caller must do after a step.
#[derive(Default)]
pub struct StepOutput {
    pub read_grants: ReadGrants,
    pub messages: Vec<(Destination, Message)>,
    /// Blocks that became final, by consensus or by import, in ascending order.
    pub finalized: Vec<Arc<ExecutedBlock>>,
    pub suspensions: Vec<(ValidatorId, Suspension)>,
    /// Run each job elsewhere; pass its result to
    /// [`Validator::handle_state_root`](crate::Validator::handle_state_root) and then to
    /// [`Archiver::add_checkpoint`](crate::Archiver::add_checkpoint).
    pub checkpoint_jobs: Vec<CheckpointJob>,
    /// The new validator set, if the epoch changed.
    pub validator_set: Option<ValidatorSet>,
    /// Whether the [`BatchRelay`](crate::BatchRelay) may have new messages to send.
    pub should_wake_relay: bool,
    /// Whether records wait for the [`LogWriter`](crate::LogWriter).
    pub should_wake_log: bool,
    /// The terms that this validator voted to end, each with its leader.
    pub abandoned_terms: Vec<(ValidatorId, AbandonedTerm)>,
    /// The terms that this validator has left, each with its leader if that was known.
    pub ended_terms: Vec<(Option<ValidatorId>, EndedTerm)>,
    /// The current leader, if known, with its term's first view, if they changed.
    pub forward_targets: Option<Vec<(View, ValidatorId)>>,
}
