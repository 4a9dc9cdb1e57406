//! Errors that stop a validator.

use saltmarsh_ledger::InvalidBlock;
use saltmarsh_storage::StorageError;
use saltmarsh_types::{DecodeError, Height};

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("a WAL record with a valid checksum does not decode: {0}")]
    UnreadableRecord(DecodeError),
    #[error("the finalized block at height {height} does not execute on the local state: {cause}")]
    ReplayFailed { height: Height, cause: InvalidBlock },
}
