//! SQLite connections that several processes share.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode, TransactionBehavior};
use saltmarsh_api::files::{FileError, sync_parent_directory};
use saltmarsh_types::DecodeError;

use super::error::OutboxError;
use super::fork::{ConnectionSlot, ForkGuard, block_forks, create_connection_slot};

/// How long a transaction waits for those of other processes.
const LOCK_TIMEOUT: Duration = Duration::from_secs(120);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The extension of each file in which an open connection has a read lock, and the offset of a
/// locked byte: the first of the shared range, and the last lock of the WAL index.
const CONNECTION_LOCKS: [(&str, libc::off_t); 2] = [("sqlite", 0x4000_0002), ("sqlite-shm", 128)];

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
        use rusqlite::Error;
        match self {
            // The statements are constant, so `Unknown` means a damaged schema or file header.
            Self::Sqlite(Error::SqliteFailure(error, _) | Error::SqlInputError { error, .. }) => {
                matches!(
                    error.code,
                    ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown
                )
            }
            Self::Sqlite(error) => matches!(
                error,
                Error::QueryReturnedNoRows
                    | Error::InvalidColumnName(_)
                    | Error::InvalidColumnType(..)
                    | Error::IntegralValueOutOfRange(..)
                    | Error::FromSqlConversionFailure(..)
            ),
            Self::Io(_) | Self::File(_) => false,
            Self::Corrupt(_) => true,
        }
    }

    pub fn add_path(self, path: &Path) -> OutboxError {
        OutboxError::Record(format!("cannot use {}: {self}", path.display()))
    }
}

/// The exclusive right to create, open, write or replace a database.
///
/// SQLite's own locks do not suffice: a process loses them when it closes any descriptor of the
/// file, as an application does that copies its state directory.
pub(super) struct DatabaseLock<'a> {
    path: &'a Path,
    _file: File,
    _fork_guard: ForkGuard,
}

impl<'a> DatabaseLock<'a> {
    pub fn acquire(path: &'a Path) -> io::Result<Self> {
        let (lock_path, started_at) = (path.with_extension("lock"), Instant::now());
        while started_at.elapsed() < LOCK_TIMEOUT {
            let fork_guard = block_forks();
            create_parent_directory(path)?;
            let file = create_private_file(&lock_path)?;
            if try_lock_file(&file)? && find_inode(&lock_path)? == Some(file.metadata()?.ino()) {
                return Ok(Self {
                    path,
                    _file: file,
                    _fork_guard: fork_guard,
                });
            }
            drop((file, fork_guard));
            std::thread::sleep(LOCK_POLL_INTERVAL);
        }
        let message = format!("another process has locked it for {LOCK_TIMEOUT:?}");
        Err(io::Error::new(ErrorKind::TimedOut, message))
    }

    /// Creates the database if it does not exist.
    pub fn open_connection(&self) -> Result<Connection, DatabaseError> {
        let path = self.path;
        if !path.try_exists()? {
            for extension in ["sqlite-wal", "sqlite-shm", "sqlite-journal"] {
                ignore_absence(fs::remove_file(path.with_extension(extension)))?;
            }
            create_private_file(path)?;
            sync_ancestors(path)?;
        }
        let connection = Connection::open(path)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        Ok(connection)
    }

    /// Renames a corrupt file to `NAME.corrupt`.
    pub fn discard_file(&self) -> io::Result<()> {
        ignore_absence(fs::rename(self.path, self.path.with_extension("corrupt"))).map(drop)
    }
}

/// A connection in WAL mode.
///
/// A process that finds none of the [`CONNECTION_LOCKS`] deletes the WAL or truncates its index.
/// So they are also held as open file description locks, which no other `close` releases.
pub(super) struct WalConnection {
    connection: Connection,
    /// Closed after `connection`.
    locked_files: Vec<File>,
    inode: u64,
}

impl WalConnection {
    fn open(lock: &DatabaseLock<'_>, schema: &str) -> Result<Self, DatabaseError> {
        let connection = lock.open_connection()?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.execute_batch(schema)?;
        let mut locked_files = Vec::new();
        for (extension, offset) in CONNECTION_LOCKS {
            let file = File::open(lock.path.with_extension(extension))?;
            set_byte_lock(&file, offset, libc::F_RDLCK)?;
            locked_files.push(file);
        }
        Ok(Self {
            connection,
            inode: locked_files[0].metadata()?.ino(),
            locked_files,
        })
    }
}

impl Drop for WalConnection {
    /// Lets the last connection move the WAL into the database.
    fn drop(&mut self) {
        for (file, (_, offset)) in self.locked_files.iter().zip(CONNECTION_LOCKS) {
            let _ = set_byte_lock(file, offset, libc::F_UNLCK);
        }
    }
}

fn set_byte_lock(file: &File, offset: libc::off_t, lock_type: libc::c_int) -> io::Result<()> {
    let lock = libc::flock {
        l_type: lock_type as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: offset,
        l_len: 1,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and the command reads one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A database in WAL mode that is created or opened on demand, also after its file was deleted or
/// replaced.
pub(super) struct Database {
    pub path: PathBuf,
    /// Runs on each new connection.
    schema: &'static str,
    slot: Arc<ConnectionSlot<WalConnection>>,
}

impl Database {
    pub fn new(path: PathBuf, schema: &'static str) -> Self {
        Self {
            path,
            schema,
            slot: create_connection_slot(),
        }
    }

    /// Starts again with an empty database if `run_queries` finds the file corrupt. A deferred
    /// transaction must only read, and does not wait for a writer.
    pub fn run_transaction<T>(
        &mut self,
        behavior: TransactionBehavior,
        mut run_queries: impl FnMut(&Connection) -> Result<T, DatabaseError>,
    ) -> Result<T, DatabaseError> {
        let mut run_on_connection = |open: &mut WalConnection| {
            let transaction = open.connection.transaction_with_behavior(behavior)?;
            let value = run_queries(&transaction)?;
            transaction.commit()?;
            Ok::<_, DatabaseError>(value)
        };
        if matches!(behavior, TransactionBehavior::Deferred) {
            let (_guard, inode) = (block_forks(), find_inode(&self.path)?);
            let mut slot = self.slot.lock();
            if let Some(open) = slot.as_mut().filter(|open| Some(open.inode) == inode) {
                match run_on_connection(open) {
                    Err(error) if error.is_corruption() => {}
                    result => return result,
                }
            }
        }
        let lock = DatabaseLock::acquire(&self.path)?;
        let mut run_attempt = || {
            let (mut slot, inode) = (self.slot.lock(), find_inode(&self.path)?);
            run_on_connection(match slot.take().filter(|open| Some(open.inode) == inode) {
                Some(current) => slot.insert(current),
                None => slot.insert(WalConnection::open(&lock, self.schema)?),
            })
        };
        match run_attempt() {
            Err(error) if error.is_corruption() => {
                lock.discard_file()?;
                run_attempt()
            }
            result => result,
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let _guard = block_forks();
        *self.slot.lock() = None;
    }
}

pub(super) fn create_parent_directory(path: &Path) -> io::Result<()> {
    let directory = path.with_file_name("");
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
}

/// Makes a new file durable, with the directories that were created for it.
pub(super) fn sync_ancestors(path: &Path) -> Result<(), FileError> {
    // A directory that cannot be opened was not created here.
    let _ = path.ancestors().skip(1).try_for_each(sync_parent_directory);
    sync_parent_directory(path)
}

pub(super) fn create_private_file(path: &Path) -> io::Result<File> {
    File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)
}

/// Returns false if another open file has the lock.
pub(super) fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

pub(super) fn find_inode(path: &Path) -> io::Result<Option<u64>> {
    ignore_absence(path.metadata().map(|metadata| metadata.ino()))
}

pub(super) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, OutboxError> + Send + 'static,
) -> Result<T, OutboxError> {
    match tokio::task::spawn_blocking(operation).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(OutboxError::Closed),
    }
}
