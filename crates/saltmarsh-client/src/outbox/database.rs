//! The location of the outbox's files, and SQLite connections that several processes share.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, ErrorCode, TransactionBehavior};
use saltmarsh_api::files::{FileError, sync_parent_directory};
use saltmarsh_types::DecodeError;

use super::OutboxError;

/// Overrides the default of [`find_state_directory`].
pub const STATE_DIRECTORY_VARIABLE: &str = "SALTMARSH_STATE_DIRECTORY";
/// How long a transaction waits for those of other processes.
const LOCK_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns `$SALTMARSH_STATE_DIRECTORY`, `$XDG_STATE_HOME/saltmarsh` or `~/.local/state/saltmarsh`.
/// A relative path is an error, because each working directory would have its own outbox.
pub fn find_state_directory() -> Result<PathBuf, OutboxError> {
    let get_path = |name| std::env::var_os(name).map(PathBuf::from);
    let get_default = || {
        let state_home = get_path("XDG_STATE_HOME").filter(|path| path.is_absolute());
        let state_home = state_home.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        Some(state_home?.join("saltmarsh"))
    };
    get_path(STATE_DIRECTORY_VARIABLE)
        .or_else(get_default)
        .filter(|path| path.is_absolute())
        .ok_or_else(|| {
            OutboxError::Record(format!(
                "the outbox has no directory: set {STATE_DIRECTORY_VARIABLE} to an absolute path"
            ))
        })
}

#[derive(Debug, thiserror::Error)]
pub(super) enum DatabaseError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Corrupt(#[from] DecodeError),
}

impl DatabaseError {
    /// Whether the file's contents are at fault, and not the system.
    pub fn is_corruption(&self) -> bool {
        match self {
            Self::Sqlite(error) => error.sqlite_error_code().is_none_or(|code| {
                // `Unknown` includes a missing table.
                matches!(
                    code,
                    ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown
                )
            }),
            Self::Io(_) | Self::File(_) => false,
            Self::Corrupt(_) => true,
        }
    }

    pub fn add_path(self, path: &Path) -> OutboxError {
        OutboxError::Record(format!("cannot use {}: {self}", path.display()))
    }
}

/// A database that is created or opened on demand, also after its file was deleted or replaced.
pub(super) struct Database {
    pub path: PathBuf,
    /// Runs on each new connection.
    schema: &'static str,
    /// With the inode of its file.
    connection: Option<(Connection, u64)>,
}

impl Database {
    pub fn new(path: PathBuf, schema: &'static str) -> Self {
        Self {
            path,
            schema,
            connection: None,
        }
    }

    pub fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        run_queries: impl FnOnce(&Connection) -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        let is_replaced = self.is_replaced();
        let (connection, _) = match self.connection.take().filter(|_| !is_replaced) {
            Some(current) => self.connection.insert(current),
            None => self.connection.insert(self.open_connection()?),
        };
        let transaction = connection.transaction_with_behavior(behavior)?;
        let value = run_queries(&transaction)?;
        transaction.commit()?;
        Ok(value)
    }

    /// Renames a corrupt file to `NAME.corrupt`, unless another connection has replaced it already.
    pub fn discard_file(&mut self) -> Result<(), DatabaseError> {
        let _lock = self.lock_directory()?;
        if !self.is_replaced() {
            ignore_absence(fs::rename(&self.path, self.path.with_extension("corrupt")))?;
        }
        self.connection = None;
        Ok(())
    }

    fn is_replaced(&self) -> bool {
        let current_inode = self.path.metadata().ok().map(|metadata| metadata.ino());
        matches!(self.connection, Some((_, inode)) if Some(inode) != current_inode)
    }

    fn lock_directory(&self) -> io::Result<File> {
        let directory = self.path.with_file_name("");
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let lock = File::open(directory)?;
        lock.lock().map(|()| lock)
    }

    fn open_connection(&self) -> Result<(Connection, u64), DatabaseError> {
        // SQLite does not wait for another process that switches a new database to WAL mode.
        let (_lock, path) = (self.lock_directory()?, &self.path);
        // Closing an existing file would drop the POSIX locks of this process's connections.
        if !path.exists() {
            for extension in ["sqlite-wal", "sqlite-shm"] {
                ignore_absence(fs::remove_file(path.with_extension(extension)))?;
            }
            create_private_file(path)?;
            // A directory that cannot be opened was not created here.
            let _ = path.ancestors().skip(1).try_for_each(sync_parent_directory);
            sync_parent_directory(path)?;
        }
        let connection = Connection::open(path)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.execute_batch(self.schema)?;
        Ok((connection, path.metadata()?.ino()))
    }
}

pub(super) fn create_private_file(path: &Path) -> io::Result<File> {
    File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
