//! Counts of the faults that took effect and of the code paths that ran.

use std::collections::BTreeMap;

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
    UpgradeToLatestProtocol,
    EpochChangeUnderLatestProtocol,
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
pub struct Coverage(BTreeMap<&'static str, u64>);

impl Coverage {
    pub(crate) fn record_event(&mut self, event: impl Into<&'static str>) {
        *self.0.entry(event.into()).or_default() += 1;
    }

    pub(crate) fn record_event_if(&mut self, has_occurred: bool, event: impl Into<&'static str>) {
        if has_occurred {
            self.record_event(event);
        }
    }

    /// Returns the count of `name`, such as `path/snapshot_import`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Returns the names with a nonzero count, in ascending order.
    pub fn list_names(&self) -> impl Iterator<Item = &'static str> {
        self.0.keys().copied()
    }
}
