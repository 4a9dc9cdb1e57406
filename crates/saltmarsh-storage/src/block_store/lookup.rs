//! The result of reading history that may be incomplete.

use crate::{Result, StorageError};

/// A stored value, or the reason why the store cannot provide it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lookup<T> {
    Available(T),
    /// This validator, or the peers from which it backfilled, pruned a required payload.
    Pruned,
    /// Required data is not yet backfilled.
    Missing,
    /// Required data is damaged and not yet repaired.
    Corrupt,
    /// The chain does not extend that far.
    AboveTip,
}

impl<T> Lookup<T> {
    /// Returns the value if it is available.
    pub fn into_option(self) -> Option<T> {
        match self {
            Self::Available(value) => Some(value),
            _ => None,
        }
    }

    pub fn is_available(&self) -> bool {
        matches!(self, Self::Available(_))
    }
}

/// The unavailable cases of [`Lookup`] in a form that `?` propagates.
pub(super) enum ReadError {
    Pruned,
    Missing,
    Corrupt,
    AboveTip,
    Storage(StorageError),
}

pub(super) type ReadResult<T> = Result<T, ReadError>;

impl From<StorageError> for ReadError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

pub(super) fn convert_to_lookup<T>(result: ReadResult<T>) -> Result<Lookup<T>> {
    Ok(match result {
        Ok(value) => Lookup::Available(value),
        Err(ReadError::Pruned) => Lookup::Pruned,
        Err(ReadError::Missing) => Lookup::Missing,
        Err(ReadError::Corrupt) => Lookup::Corrupt,
        Err(ReadError::AboveTip) => Lookup::AboveTip,
        Err(ReadError::Storage(error)) => return Err(error),
    })
}
