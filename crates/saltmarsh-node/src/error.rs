//! The failures that stop a node, and their exit codes.

use std::fmt::Display;
use std::io;
use std::path::Path;

use saltmarsh_api::files::FileError;
use saltmarsh_engine::EngineError;
use saltmarsh_engine::restart::RestartError;
use saltmarsh_net::TransportError;
use saltmarsh_storage::StorageError;
use saltmarsh_types::GenesisError;

pub type Result<T, E = NodeError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("{0}")]
    Config(String),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Engine(EngineError),
    #[error(transparent)]
    Restart(#[from] RestartError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(
        "{peer_count} peers are connected to another running process with the keys of validator \
         {validator}; run only one process with these keys"
    )]
    Duplicate { validator: u32, peer_count: usize },
    #[error("cannot {operation}: {cause}")]
    System { operation: String, cause: io::Error },
    #[error("thread {thread} panicked: {message}")]
    Panic { thread: String, message: String },
}

impl From<EngineError> for NodeError {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Storage(error) => Self::Storage(error),
            error => Self::Engine(error),
        }
    }
}

impl NodeError {
    /// Whether the validator has learned of a restart of the network, and rejoins at its next start.
    pub fn needs_new_process(&self) -> bool {
        matches!(self, Self::Engine(EngineError::LaterIncarnation(_)))
    }

    /// Returns the process exit code, with the meanings of `sysexits.h`.
    pub fn get_exit_code(&self) -> u8 {
        const DATA_ERROR: u8 = 65;
        const SOFTWARE_ERROR: u8 = 70;
        const SYSTEM_ERROR: u8 = 71;
        const CANNOT_CREATE: u8 = 73;
        const IO_ERROR: u8 = 74;
        const TEMPORARY_FAILURE: u8 = 75;
        const PROTOCOL_ERROR: u8 = 76;
        const CONFIG_ERROR: u8 = 78;
        match self {
            Self::Engine(EngineError::Forked(_)) => PROTOCOL_ERROR,
            Self::Engine(EngineError::LaterIncarnation(_)) => TEMPORARY_FAILURE,
            Self::File(_)
            | Self::Config(_)
            | Self::Genesis(_)
            | Self::Duplicate { .. }
            | Self::Engine(
                EngineError::DisputedRestart { .. }
                | EngineError::ForeignVote { .. }
                | EngineError::UnfinishedRestart { .. },
            )
            | Self::Storage(
                StorageError::Locked { .. }
                | StorageError::Mismatch { .. }
                | StorageError::UnverifiedRestarts(_)
                | StorageError::NewerFormat { .. },
            ) => CONFIG_ERROR,
            Self::Engine(_) | Self::Restart(_) | Self::Storage(StorageError::Corrupt { .. }) => {
                DATA_ERROR
            }
            Self::Storage(StorageError::DiskFull { .. }) => CANNOT_CREATE,
            Self::Storage(_) => IO_ERROR,
            Self::Transport(_) | Self::System { .. } => SYSTEM_ERROR,
            Self::Panic { .. } => SOFTWARE_ERROR,
        }
    }

    pub(crate) fn from_invalid_file(path: &Path, reason: impl Display) -> Self {
        FileError::invalid(path, reason).into()
    }
}

pub(crate) trait IoContext<T> {
    /// Converts an error to [`NodeError::File`].
    fn add_file_context(self, operation: &'static str, path: &Path) -> Result<T>;

    /// Converts an error to [`NodeError::System`].
    fn add_context(self, operation: impl Display) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn add_file_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| FileError::io(operation, path, cause.into()).into())
    }

    fn add_context(self, operation: impl Display) -> Result<T> {
        self.map_err(|cause| NodeError::System {
            operation: operation.to_string(),
            cause: cause.into(),
        })
    }
}
