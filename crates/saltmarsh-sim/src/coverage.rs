//! Counts of the faults that took effect and of the code paths that ran.

use std::collections::BTreeMap;

use saltmarsh_types::Outcome;
use strum::{EnumIter, IntoStaticStr};

/// A reaction of an honest validator, or a check that had something to verify.
#[derive(Debug, Clone, Copy, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "path/")]
pub(crate) enum CodePath {
    NotarizationRepair,
    NullificationRepair,
    FinalizationRepair,
    BlockRepair,
    RefusedRequest,
    Timeout,
    ImmediateSkip,
    RecoveredProposal,
    Suspicion,
    RaisedTimeout,
    /// Two honest validators took different ones for the leader of a term.
    LeaderDisagreement,
    InvalidBlock,
    OptimisticVote,
    FinalizeAfterNullify,
    IndirectFinalization,
    Evidence,
    ConsensusSuspension,
    SyncSuspension,
    BlockImport,
    SnapshotImport,
    Backfill,
    PrunedResponse,
    AwaitingBlocks,
    StorageFailure,
    StorageFailureAtStart,
    DiskFull,
    LostWalRecovery,
    DetectedRollback,
    UndetectedRollback,
    EpochChange,
    EpochChangeWhileLost,
    /// A recent protocol has version 4 or later.
    UpgradeToRecentProtocol,
    EpochChangeUnderRecentProtocol,
    SeveralEpochsBehind,
    RepeatedBoundaryProposal,
    SettledTransfer,
    RejectedTransfer,
    VerifiedProof,
    DurabilityAudit,
    Twins,
    CompleteRestart,
    RestartWithDataLoss,
    AdoptedRestartRecord,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage {
    event_counts: BTreeMap<&'static str, u64>,
    /// Indexed by code.
    outcome_counts: [u64; Outcome::ALL.len()],
}

impl Coverage {
    pub(crate) fn record_event(&mut self, event: impl Into<&'static str>) {
        *self.event_counts.entry(event.into()).or_default() += 1;
    }

    pub(crate) fn record_event_if(&mut self, has_occurred: bool, event: impl Into<&'static str>) {
        if has_occurred {
            self.record_event(event);
        }
    }

    pub(crate) fn record_outcome(&mut self, outcome: Outcome) {
        self.outcome_counts[outcome as usize] += 1;
    }

    /// Returns the number of final receipts with `outcome`.
    pub fn get_outcome_count(&self, outcome: Outcome) -> u64 {
        self.outcome_counts[outcome as usize]
    }

    /// Returns the count of `name`, such as `path/snapshot_import`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.event_counts.get(name).copied().unwrap_or(0)
    }

    /// Returns the names with a nonzero count, in ascending order.
    pub fn list_names(&self) -> impl Iterator<Item = &'static str> {
        self.event_counts.keys().copied()
    }
}
