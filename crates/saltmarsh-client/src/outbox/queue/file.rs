//! The queue's file, which the outboxes of several processes share.
//!
//! Each outbox is a session with a random ID and a lock file, and adopts the rows of every session
//! whose lock is free. A session whose lock file was deleted can lose its rows in that way. It then
//! writes them again and both outboxes send them, which is safe.
//!
//! Each row has a checksum, and each session the XOR of its rows' checksums, so that neither an altered
//! nor a missing row goes unnoticed. The file has a rollback journal, because SQLite silently drops
//! the damaged end of a WAL, and it is open only during a transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rusqlite::{Connection, ErrorCode, Row, params};
use saltmarsh_crypto::{generate_seed, hash_parts};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{DecodeError, Encode, MAX_TRANSFERS, Reader};

use super::QueueRow;
use crate::outbox::database::{
    DatabaseError, DatabaseLock, create_private_file, find_inode, ignore_absence, try_lock_file,
};
use crate::outbox::fork::CloseOnForkFile;
use crate::outbox::origin::{KnownBlocks, Origin};
use crate::outbox::record::Owner;
use crate::outbox::{OutboxError, Payment};

/// Only release 0.3.0 adds rows to `queue`.
const SCHEMA: &str = "
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA secure_delete = FAST;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS queue (id INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS sessions (id INTEGER PRIMARY KEY, checksum INTEGER) STRICT;
    CREATE TABLE IF NOT EXISTS payment_groups
        (id INTEGER PRIMARY KEY, session_id INTEGER, checksum INTEGER, data BLOB) STRICT;";
/// Adds a session whose rows are missing, so that the next `open` reports a loss.
const MARK_LOST_ROWS: &str = "REPLACE INTO sessions VALUES (-1, 1)";
/// In release 0.3.0, a row's session is its ID shifted by this many bits.
const SLOT_SHIFT: u32 = 48;
/// Above those of release 0.3.0. A session's row IDs count up from its own ID.
const SESSION_IDS: std::ops::Range<i64> = 1 << 16..1 << 62;

type Result<T, E = DatabaseError> = std::result::Result<T, E>;

/// The rows of one session. Its methods block.
pub(super) struct QueueFile {
    path: PathBuf,
    owner: Owner,
    pub session_id: i64,
    /// Each with its inode. There are several after the file was deleted or moved.
    lock_files: Vec<(CloseOnForkFile, u64)>,
    /// The checksum and the data, by row ID.
    rows: BTreeMap<i64, (i64, Vec<u8>)>,
    /// Of `rows`.
    checksum: i64,
    /// The value of `checksum` at the last successful write, and the rows that changed since.
    written_checksum: i64,
    changed_ids: BTreeSet<i64>,
}

impl QueueFile {
    /// Also returns the adopted rows, the oldest first.
    pub fn open(path: &Path, owner: Owner) -> Result<(Self, Vec<QueueRow>), OutboxError> {
        let mut file = Self {
            path: path.into(),
            owner,
            // The generator of a thread would repeat its values in a forked child.
            session_id: StdRng::from_seed(generate_seed()).random_range(SESSION_IDS),
            lock_files: Vec::new(),
            rows: BTreeMap::new(),
            checksum: 0,
            written_checksum: 0,
            changed_ids: BTreeSet::new(),
        };
        let add_path = |error: DatabaseError| error.add_path(path);
        let lock = DatabaseLock::acquire(path).map_err(|error| add_path(error.into()))?;
        let mut intact_rows = Vec::new();
        match file.adopt_rows(&lock, &mut intact_rows) {
            Ok(rows) => Ok((file, rows)),
            Err(error) if error.is_corruption() => {
                let count: usize = intact_rows.iter().map(|(_, row)| row.payments.len()).sum();
                let consequence = match file.replace_file(&lock, intact_rows) {
                    Ok(()) => format!("except for {count} intact ones, which will be resumed"),
                    Err(error) => format!("and it cannot be replaced: {error}"),
                };
                Err(OutboxError::Record(format!(
                    "{}; its unfinished payments are lost, {consequence}; open the outbox again and repeat them",
                    add_path(error)
                )))
            }
            Err(error) => Err(add_path(error)),
        }
    }

    pub fn insert_row(&mut self, row: &QueueRow) {
        let mut data = row.origin.to_bytes();
        write_list(&mut data, &row.payments);
        let checksum = self.compute_checksum(self.session_id, row.id, &data);
        self.delete_row(row.id);
        self.checksum ^= checksum;
        self.rows.insert(row.id, (checksum, data));
    }

    /// Does nothing if the row was deleted.
    pub fn retain_payments(&mut self, id: i64, should_retain: impl Fn(&Payment) -> bool) {
        if let Some((_, data)) = self.rows.get(&id) {
            let mut row = decode_data(id, data.clone(), false).expect("insert_row encoded it");
            row.payments.retain(should_retain);
            self.insert_row(&row);
        }
    }

    pub fn delete_row(&mut self, id: i64) {
        self.checksum ^= self.rows.remove(&id).map_or(0, |(checksum, _)| checksum);
        self.changed_ids.insert(id);
    }

    /// After a success, the file at the path has exactly the rows of this session.
    pub fn write_changes(&mut self) -> Result<(), OutboxError> {
        if self.rows.is_empty() && self.changed_ids.is_empty() {
            return Ok(());
        }
        let path = self.path.clone();
        let owner = self.owner;
        let mut write_file = |first_statement| {
            let lock = DatabaseLock::acquire(&path)?;
            let connection = begin_transaction(&lock)?;
            connection.execute_batch(first_statement)?;
            self.commit_rows(&lock, connection)
        };
        let result = match write_file("") {
            Err(error) if error.is_corruption() => {
                // This moves the intact rows of all sessions to a new file.
                drop(Self::open(&path, owner));
                write_file(MARK_LOST_ROWS)
            }
            result => result,
        };
        result.map_err(|error| error.add_path(&path))
    }

    fn compute_checksum(&self, session_id: i64, id: i64, data: &[u8]) -> i64 {
        let ids = [session_id, id].map(i64::to_be_bytes);
        let (network_id, signer) = (self.owner.0.to_bytes(), self.owner.1.to_bytes());
        let digest = hash_parts(&[b"SM3:QROW", &network_id, &signer, ids.as_flattened(), data]);
        i64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
    }

    fn get_lock_path(&self, session_id: i64) -> PathBuf {
        self.path.with_extension(format!("{session_id}.lock"))
    }

    fn commit_rows(&mut self, lock: &DatabaseLock<'_>, connection: Connection) -> Result<()> {
        let (session_id, lock_path) = (self.session_id, self.get_lock_path(self.session_id));
        let inode = find_inode(&lock_path)?;
        if !self.lock_files.iter().any(|file| Some(file.1) == inode) {
            let file = create_private_file(&lock_path)?;
            file.try_lock().map_err(io::Error::from)?;
            let inode = file.metadata()?.ino();
            self.lock_files
                .push((CloseOnForkFile::new(file, &lock.fork_guard), inode));
        }
        let sql = "SELECT coalesce((SELECT checksum FROM sessions WHERE id = ?1), 0)";
        let stored_checksum: i64 = connection.query_row(sql, [session_id], |row| row.get(0))?;
        if stored_checksum != self.written_checksum {
            let sql = "DELETE FROM payment_groups WHERE session_id = ?1";
            connection.execute(sql, [session_id])?;
            self.changed_ids.extend(self.rows.keys());
        }
        for id in &self.changed_ids {
            match self.rows.get(id) {
                Some((checksum, data)) => connection
                    .prepare_cached("REPLACE INTO payment_groups VALUES (?1, ?2, ?3, ?4)")?
                    .execute(params![id, session_id, checksum, data])?,
                None => connection
                    .prepare_cached("DELETE FROM payment_groups WHERE id = ?1")?
                    .execute([id])?,
            };
        }
        if stored_checksum != self.checksum {
            let sql = "REPLACE INTO sessions VALUES (?1, ?2)";
            connection.execute(sql, [session_id, self.checksum])?;
        }
        connection.execute_batch("COMMIT")?;
        self.written_checksum = self.checksum;
        self.changed_ids.clear();
        Ok(())
    }

    /// Also deletes the lock files of ended sessions.
    fn list_running_sessions(&self) -> io::Result<BTreeSet<i64>> {
        let mut session_ids = BTreeSet::new();
        for entry in self.path.with_file_name(".").read_dir()? {
            let path = self.path.with_file_name(entry?.file_name());
            let name = path.with_extension("");
            let number = name.extension().and_then(|text| text.to_str());
            if let Some(Ok(session_id)) = number.map(str::parse)
                && path == self.get_lock_path(session_id)
                && let Some(file) = ignore_absence(File::open(&path))?
            {
                if !try_lock_file(&file)? {
                    session_ids.insert(session_id);
                } else if SESSION_IDS.contains(&session_id) {
                    ignore_absence(fs::remove_file(path))?;
                }
            }
        }
        Ok(session_ids)
    }

    /// Moves the rows of ended sessions to this one. `intact_rows` gets those of all sessions.
    fn adopt_rows(
        &mut self,
        lock: &DatabaseLock<'_>,
        intact_rows: &mut Vec<(i64, QueueRow)>,
    ) -> Result<Vec<QueueRow>> {
        let connection = begin_transaction(lock)?;
        let session_ids = self.read_rows(&connection, intact_rows)?;
        let ended_ids = &session_ids - &self.list_running_sessions()?;
        for session_id in &ended_ids {
            for sql in [
                &format!("DELETE FROM queue WHERE id >> {SLOT_SHIFT} = ?1"),
                "DELETE FROM payment_groups WHERE session_id = ?1",
                "DELETE FROM sessions WHERE id = ?1",
            ] {
                connection.execute(sql, [session_id])?;
            }
        }
        let rows = intact_rows.iter().filter(|(id, _)| ended_ids.contains(id));
        let rows = self.renumber_rows(rows.map(|(_, row)| row.clone()).collect());
        self.commit_rows(lock, connection).map(|()| rows)
    }

    /// Makes `rows` the first ones of this session.
    fn renumber_rows(&mut self, mut rows: Vec<QueueRow>) -> Vec<QueueRow> {
        rows.sort_by_key(|row| (row.origin.time.unix_ms, row.id));
        for (id, row) in (self.session_id..).zip(&mut rows) {
            row.id = id;
            self.insert_row(row);
        }
        rows
    }

    fn replace_file(&mut self, lock: &DatabaseLock<'_>, rows: Vec<(i64, QueueRow)>) -> Result<()> {
        self.renumber_rows(rows.into_iter().map(|(_, row)| row).collect());
        lock.discard_file()?;
        self.commit_rows(lock, begin_transaction(lock)?)
    }

    /// Returns the IDs of all sessions. `output` gets each intact row with its session's ID, also if
    /// another row is corrupt.
    fn read_rows(
        &self,
        connection: &Connection,
        output: &mut Vec<(i64, QueueRow)>,
    ) -> Result<BTreeSet<i64>> {
        let (mut checksums, mut result) = (BTreeMap::<i64, i64>::new(), Ok(()));
        let mut statement = connection.prepare(&format!(
            "SELECT id, id >> {SLOT_SHIFT}, 0, data, TRUE FROM queue
             UNION ALL SELECT id, session_id, checksum, data, FALSE FROM payment_groups"
        ))?;
        for row in statement.query_map([], |row| Ok(self.decode_row(row)))? {
            match row? {
                Ok((session_id, checksum, row)) => {
                    *checksums.entry(session_id).or_default() ^= checksum;
                    output.push((session_id, row));
                }
                Err(error) => result = Err(error),
            }
        }
        result?;
        let mut statement = connection.prepare("SELECT id, checksum FROM sessions")?;
        for row in statement.query_map([], |row| <(i64, i64)>::try_from(row))? {
            let (session_id, checksum) = row?;
            *checksums.entry(session_id).or_default() ^= checksum;
        }
        // Damage outside the rows, as in the list of free pages, would fail or spoil later writes.
        let sql = "SELECT quick_check = 'ok' FROM pragma_quick_check";
        if checksums.values().any(|&checksum| checksum != 0)
            || !connection.query_row(sql, [], |row| row.get::<_, bool>(0))?
        {
            return Err(DecodeError::invalid("queue", "rows are missing or damaged").into());
        }
        Ok(checksums.into_keys().collect())
    }

    /// Also returns the row's session ID and checksum.
    fn decode_row(&self, row: &Row<'_>) -> Result<(i64, i64, QueueRow)> {
        let (id, session_id, checksum, data, is_old_format): (_, _, i64, Vec<u8>, bool) =
            row.try_into()?;
        if !is_old_format && checksum != self.compute_checksum(session_id, id, &data) {
            return Err(DecodeError::invalid("checksum", "it differs from that of the row").into());
        }
        Ok((session_id, checksum, decode_data(id, data, is_old_format)?))
    }
}

fn decode_data(id: i64, data: Vec<u8>, is_old_format: bool) -> Result<QueueRow> {
    let mut reader = Reader::new(data.into());
    let origin = match is_old_format {
        true => Origin {
            known_blocks: KnownBlocks::from_height(reader.read()?),
            ..Origin::default()
        },
        false => reader.read()?,
    };
    let payments = reader.read_list("payment count", MAX_TRANSFERS)?;
    reader.finish()?;
    Ok(QueueRow {
        id,
        origin,
        payments,
    })
}

impl Drop for QueueFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.get_lock_path(self.session_id));
    }
}

/// Dropping the connection without a `COMMIT` rolls the transaction back.
fn begin_transaction(lock: &DatabaseLock<'_>) -> Result<Connection> {
    let connection = lock.open_connection()?;
    // A journal that comes and goes would fail a copy of the directory.
    match connection.pragma_update(None, "journal_mode", "TRUNCATE") {
        // The file stays in WAL mode while a process of release 0.3.0 has it open.
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {}
        result => result?,
    }
    connection.execute_batch(SCHEMA)?;
    Ok(connection)
}
