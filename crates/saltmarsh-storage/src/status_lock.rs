//! Tells other processes about the state of a running node.

use std::fs;
use std::path::{Path, PathBuf};

use crate::Result;
use crate::file_system::is_file_locked;

#[derive(Debug, Clone, Copy)]
pub enum NodeStatus {
    /// The node has reached its peers, and has flushed the tip that it had at that time.
    CurrentTip,
    /// Peers may supply blocks that the store records as pruned.
    RegainingHistory,
}

impl NodeStatus {
    fn get_lock_path(self, data_directory: &Path) -> PathBuf {
        data_directory.join(match self {
            Self::CurrentTip => "current-tip.lock",
            Self::RegainingHistory => "regaining-history.lock",
        })
    }

    /// Whether a node with `data_directory` holds the [`StatusLock`] of this status.
    pub fn is_set(self, data_directory: &Path) -> Result<bool> {
        is_file_locked(&self.get_lock_path(data_directory))
    }
}

/// A file lock that a node holds while it has a status. Unlike the contents of a file, it ends with
/// the process.
pub struct StatusLock {
    path: PathBuf,
    file: Option<fs::File>,
}

impl StatusLock {
    pub fn new(data_directory: &Path, status: NodeStatus) -> Self {
        let path = status.get_lock_path(data_directory);
        Self { path, file: None }
    }

    /// Acquires or releases the lock. If acquiring fails, as during [`NodeStatus::is_set`], the next call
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
