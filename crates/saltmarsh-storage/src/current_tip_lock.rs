//! Tells other processes that a running validator's stored tip is current.

use std::fs;
use std::path::{Path, PathBuf};

use crate::Result;
use crate::file_system::is_file_locked;

const FILE_NAME: &str = "current-tip.lock";

/// A file lock that a validator holds while it has reached its peers, and has flushed the tip that it
/// had at that time. Unlike the contents of a file, it ends with the process.
pub struct CurrentTipLock {
    path: PathBuf,
    file: Option<fs::File>,
}

impl CurrentTipLock {
    pub fn new(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { path, file: None }
    }

    pub fn is_held(data_directory: &Path) -> Result<bool> {
        is_file_locked(&data_directory.join(FILE_NAME))
    }

    /// Acquires or releases the lock. If acquiring fails, as during [`Self::is_held`], the next call
    /// tries again.
    pub fn set_held(&mut self, is_held: bool) {
        if !is_held {
            self.file = None;
        } else if self.file.is_none() {
            let file = fs::File::create(&self.path).ok();
            self.file = file.filter(|file| file.try_lock().is_ok());
        }
    }
}
