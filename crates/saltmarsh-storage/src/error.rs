//! The error type of every storage operation.

use std::io;

use saltmarsh_types::{DecodeError, Height, RestartRecordError};

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A storage failure. After a failed write or sync, the validator must stop.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        operation: &'static str,
        path: String,
        cause: io::Error,
    },
    #[error("cannot {operation} {path}: the disk is full ({cause}); free space and restart")]
    DiskFull {
        operation: &'static str,
        path: String,
        cause: io::Error,
    },
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: String, reason: String },
    #[error("data directory {path} is in use by another process")]
    Locked { path: String },
    /// An intact file has a version or a type that this build does not know.
    #[error("{path} has {field} {value}, which a later release wrote; install that release")]
    NewerFormat {
        path: String,
        field: &'static str,
        value: u64,
    },
    /// An intact file belongs to another network or validator.
    #[error("{path} has {field} {actual}; expected {expected}")]
    Mismatch {
        path: String,
        field: &'static str,
        actual: String,
        expected: String,
    },
    /// No block and no WAL was removed.
    #[error(
        "cannot verify restarts.bin in key_directory: {0}; if it is of another network, delete it. \
         Otherwise copy restarts.bin and restart-signers.json from the keys of a current validator"
    )]
    UnverifiedRestarts(RestartRecordError),
    /// The call changed nothing.
    #[error("cannot {operation}: {reason}")]
    InvalidArgument {
        operation: &'static str,
        reason: String,
    },
    #[error("cannot commit a snapshot: chunk {index} at height {height} is missing")]
    MissingChunk { height: Height, index: u32 },
    #[error("cannot write {path}: an earlier write or sync failed{}; restart the validator", cause.as_ref().map_or(String::new(), |cause| format!(" ({cause})")))]
    Poisoned {
        path: &'static str,
        cause: Option<String>,
    },
    /// The object store failed or returned false data. The validator continues.
    #[error("cannot use /{name} in the archive: {reason}")]
    Archive { name: String, reason: String },
}

impl StorageError {
    /// Classifies `cause` as [`Self::DiskFull`] or [`Self::Io`].
    pub fn from_io(operation: &'static str, path: impl ToString, cause: io::Error) -> Self {
        let path = path.to_string();
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull {
                operation,
                path,
                cause,
            },
            _ => Self::Io {
                operation,
                path,
                cause,
            },
        }
    }

    /// Returns the error for a later write to `path`. Another thread may report it before this one.
    pub(crate) fn build_repetition(&self, path: &'static str) -> Self {
        match self {
            Self::DiskFull {
                operation,
                path,
                cause,
            } => Self::from_io(
                operation,
                path,
                io::Error::new(cause.kind(), cause.to_string()),
            ),
            Self::Poisoned { cause, .. } => Self::Poisoned {
                path,
                cause: cause.clone(),
            },
            _ => Self::Poisoned {
                path,
                cause: Some(self.to_string()),
            },
        }
    }

    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::DiskFull { .. })
    }

    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub fn archive(name: &str, reason: impl ToString) -> Self {
        Self::Archive {
            name: name.to_owned(),
            reason: reason.to_string(),
        }
    }

    pub(crate) fn corrupt(path: &str, reason: impl ToString) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}

/// Returns [`StorageError::NewerFormat`] if `decoded`, whose bytes in `path` have a valid checksum,
/// reports an unknown version or type. Treating that as damage would discard intact data.
pub fn reject_newer_format<T>(
    path: &str,
    decoded: Result<T, DecodeError>,
) -> Result<Result<T, DecodeError>> {
    match decoded {
        Err(DecodeError::Unsupported { field, value }) => Err(StorageError::NewerFormat {
            path: path.to_owned(),
            field,
            value,
        }),
        decoded => Ok(decoded),
    }
}

/// Returns [`StorageError::Mismatch`] unless `actual` equals `expected`.
pub(crate) fn check_match<T: PartialEq + ToString>(
    path: &str,
    field: &'static str,
    actual: T,
    expected: T,
) -> Result<()> {
    if actual == expected {
        return Ok(());
    }
    Err(StorageError::Mismatch {
        path: path.to_owned(),
        field,
        actual: actual.to_string(),
        expected: expected.to_string(),
    })
}

/// Returns [`StorageError::InvalidArgument`] from the caller unless the condition holds.
macro_rules! check_argument {
    ($condition:expr, $operation:expr, $($reason:tt)+) => {
        if !$condition {
            return Err($crate::StorageError::InvalidArgument {
                operation: $operation,
                reason: format!($($reason)+),
            });
        }
    };
}
pub(crate) use check_argument;
