//! Reasons for which a step of a coordinated restart is refused.

use saltmarsh_ledger::InvalidBlock;
use saltmarsh_storage::StorageError;
use saltmarsh_types::{
    Digest, Epoch, Height, RestartRecordError, ValidatorId, ValidatorIndex, View,
};

use crate::EngineError;

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Record(#[from] RestartRecordError),
    #[error(
        "the stored block at height {0} is missing or damaged; mount its archive, or start the validator so that peers repair it"
    )]
    MissingBlock(Height),
    #[error("this validator has no voting key of epoch {0}")]
    MissingVotingKey(Epoch),
    #[error("the report of validator {validator} is invalid: {reason}")]
    InvalidReport {
        validator: ValidatorId,
        reason: String,
    },
    #[error("the reports lack a current one of this validator; write a new report after every run")]
    StaleOwnReport,
    #[error(
        "validator {validator} has a final block at height {height} that is not in this validator's chain; \
         start both until this one has caught up, then write new reports"
    )]
    UncoveredTip {
        validator: ValidatorId,
        height: Height,
    },
    #[error(
        "view {0} is final, but the reports do not connect its block to this validator's chain"
    )]
    UncoveredFinalization(View),
    #[error("the reported block at height {height} does not execute: {cause}")]
    InvalidBlock { height: Height, cause: InvalidBlock },
    #[error(
        "{intact_count} reports are of intact WALs, but {required_count} are needed to rule out the loss of \
         acknowledged transfers"
    )]
    PossibleDataLoss {
        intact_count: usize,
        required_count: usize,
    },
    #[error(
        "the median time of the reports is {lead_ms} ms ahead of this clock, and block time would follow it; \
         correct the clocks, and write new reports if theirs were wrong"
    )]
    FutureReports { lead_ms: u64 },
    #[error(
        "height {height} is not above the earlier restart records; expected at least {min_height}"
    )]
    RecordedHeight { height: Height, min_height: Height },
    #[error("this validator has no header at height {0}")]
    MissingHeader(Height),
    #[error(
        "the block at height {0} is not a restart block of this validator's chain; \
         expected the restart height that `recover plan` printed"
    )]
    NotRestartBlock(Height),
    #[error("the files have different restart records, or lack those of this validator")]
    DifferentRecords,
    #[error(
        "the chain has completed the window of height {0} since these files were signed; \
         every operator must repeat `recover sign-earlier`"
    )]
    CompletedWindow(Height),
    #[error(
        "this validator lacks headers in the window of height {0}; start it until it has backfilled them"
    )]
    MissingWindow(Height),
    #[error("this validator has already signed the restart block {0}; use the same reports again")]
    AlreadySigned(Digest),
    #[error("this validator has signed no restart block, or has run since the restart")]
    NotSigned,
    #[error("the vote of signer index {} is invalid, or is not for the restart block {expected_digest}", signer.0)]
    InvalidVote {
        signer: ValidatorIndex,
        expected_digest: Digest,
    },
    #[error("{signer_count} validators have signed, but the quorum is {quorum}")]
    NoQuorum { signer_count: usize, quorum: usize },
}
