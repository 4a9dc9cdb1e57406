//! Errors that stop a validator.

use saltmarsh_ledger::InvalidBlock;
use saltmarsh_storage::{RestartConfig, StorageError};
use saltmarsh_types::{
    DecodeError, Digest, Epoch, Height, Incarnation, RestartHistory, UnsupportedProtocol,
    ValidatorSet, View,
};

use crate::Fork;

/// Verified restart records that extend the stored ones.
#[derive(Debug)]
pub struct LaterIncarnation {
    pub history: RestartHistory,
    /// The validator set that signed them. Later sets that this validator knows may be reversed.
    pub signers: ValidatorSet,
}

impl LaterIncarnation {
    pub fn to_config(&self) -> RestartConfig {
        RestartConfig::new(self.history.clone(), &self.signers)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "this validator cannot execute epoch {epoch}: {cause}; install a release that supports it, and restart with the same data"
    )]
    UnsupportedEpoch {
        epoch: Epoch,
        cause: UnsupportedProtocol,
    },
    #[error(
        "peers hold a vote in view {view} that has this validator's signature but is absent from its WAL; another process uses the same voting key"
    )]
    ForeignVote { view: View },
    #[error(
        "this validator has signed the restart block {digest}, and must not vote before that block is final; run `saltmarsh validator recover finish` with a quorum of votes"
    )]
    UnfinishedRestart { digest: Digest },
    #[error(
        "{0}; keep the data directory, and follow \"A forked chain\" in docs/operators/incidents.md"
    )]
    Forked(Box<Fork>),
    /// The caller stores the history with the keys, and opens the engine again with it.
    #[error(
        "the network was restarted, and is in incarnation {}; this validator must start again",
        .0.history.get_incarnation()
    )]
    LaterIncarnation(Box<LaterIncarnation>),
    #[error(
        "validators {peer_ids:?} state a restart into incarnation {incarnation}, which reverses the keys or members that this validator knows; \
         ask their operators, and follow \"Restart records\" in docs/operators/recovery.md"
    )]
    DisputedRestart {
        incarnation: Incarnation,
        peer_ids: Vec<u32>,
    },
    #[error("a WAL record with a valid checksum does not decode: {0}")]
    UnreadableRecord(DecodeError),
    #[error("the finalized block at height {height} does not execute on the local state: {cause}")]
    ReplayFailed { height: Height, cause: InvalidBlock },
}
