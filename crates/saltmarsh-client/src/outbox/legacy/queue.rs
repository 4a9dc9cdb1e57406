//! The queue in which the outboxes of releases 0.3.0 and 0.4.0 stored their unfinished payments.
//!
//! Release 0.3.0 wrote the table `queue`. Release 0.4.0 wrote `payment_groups`, whose rows have checksums,
//! and `sessions`, which has the XOR of each process's checksums. A migration replaces the file with a
//! directory, which neither release can open or discard.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{DecodeError, Encode, Height, MAX_TRANSFERS, Reader};

use crate::outbox::anchor::Anchor;
use crate::outbox::database::{DatabaseError, DatabaseLock, ignore_absence, try_lock_file};
use crate::outbox::error::OutboxError;
use crate::outbox::payment::Payment;
use crate::outbox::record::Owner;

/// The size of the call's time and the outbox's batch tag, which precede the payments in a row of release 0.4.0.
const CALL_BYTES: usize = 52;

/// The contents of the queue of release 0.3.0 or 0.4.0.
#[derive(Debug, PartialEq, Eq)]
pub struct OldQueue {
    pub path: PathBuf,
    /// The intact ones. They can have results. Each has a height that was final before it was stored.
    pub payments: Vec<(Payment, Height)>,
    /// Whether a checksum covers each of `payments`.
    pub has_checksums: bool,
    /// Whether payments can be missing.
    pub is_damaged: bool,
}

/// The queue's file. Its methods block.
#[derive(Clone)]
pub(super) struct QueueFile {
    pub path: PathBuf,
    pub owner: Owner,
}

impl QueueFile {
    /// Fails if the queue can have a payment.
    pub fn check_empty(&self) -> Result<(), OutboxError> {
        if !self.path.is_file() {
            return Ok(());
        }
        let queue = self.run_locked(|lock| self.read_contents(lock))?;
        match queue.payments.is_empty() && !queue.is_damaged {
            true => Ok(()),
            false => Err(OutboxError::UnmigratedQueue { path: queue.path }),
        }
    }

    pub fn read_queue(&self) -> Result<OldQueue, OutboxError> {
        self.run_locked(|lock| {
            self.check_sessions()?;
            self.read_contents(lock)
        })
    }

    /// Fails if the contents differ from `exported`. The file is kept under another name.
    pub fn mark_queue(&self, exported: &OldQueue) -> Result<(), OutboxError> {
        self.run_locked(|lock| {
            self.check_sessions()?;
            if self.read_contents(lock)? != *exported {
                return Err(std::io::Error::other("it has changed during the migration; stop every earlier release, and repeat the command").into());
            }
            if self.path.is_file() {
                fs::rename(&self.path, self.path.with_extension("migrated"))?;
            }
            fs::create_dir_all(&self.path)?;
            Ok(sync_parent_directory(&self.path)?)
        })
    }

    fn run_locked<T>(
        &self,
        operation: impl FnOnce(&DatabaseLock<'_>) -> Result<T, DatabaseError>,
    ) -> Result<T, OutboxError> {
        (DatabaseLock::acquire(&self.path).map_err(DatabaseError::from))
            .and_then(|lock| operation(&lock))
            .map_err(|error| error.add_path(&self.path))
    }

    /// Fails if an outbox of an earlier release is open. Each one locks a file `NAME.queue.NUMBER.lock`.
    fn check_sessions(&self) -> Result<(), DatabaseError> {
        for entry in self.path.with_file_name("").read_dir()? {
            let path = entry?.path();
            if self.is_session_lock(&path)
                && let Some(file) = ignore_absence(File::open(&path))?
                && !try_lock_file(&file)?
            {
                return Err(std::io::Error::other(
                    "an outbox of an earlier release has it open; stop that process first",
                )
                .into());
            }
        }
        Ok(())
    }

    fn is_session_lock(&self, path: &Path) -> bool {
        path.extension() == Some("lock".as_ref())
            && path.with_extension("").file_stem() == self.path.file_stem()
    }

    fn read_contents(&self, lock: &DatabaseLock<'_>) -> Result<OldQueue, DatabaseError> {
        let mut queue = OldQueue {
            path: self.path.clone(),
            payments: Vec::new(),
            has_checksums: true,
            is_damaged: false,
        };
        if self.path.is_file() {
            match (lock.open_connection())
                .and_then(|connection| self.read_rows(&connection, &mut queue))
            {
                Err(error) if error.is_corruption() => queue.is_damaged = true,
                result => result?,
            }
        }
        Ok(queue)
    }

    fn read_rows(
        &self,
        connection: &Connection,
        queue: &mut OldQueue,
    ) -> Result<(), DatabaseError> {
        // The transaction is rolled back. It supplies the tables that the file's release did not create.
        connection.execute_batch(
            "BEGIN;
             CREATE TABLE IF NOT EXISTS queue (id, data);
             CREATE TABLE IF NOT EXISTS sessions (id, checksum);
             CREATE TABLE IF NOT EXISTS payment_groups (id, session_id, checksum, data);",
        )?;
        let mut checksums = BTreeMap::<i64, i64>::new();
        let mut statement = connection.prepare(
            "SELECT id, 0, NULL, data FROM queue
             UNION ALL SELECT id, session_id, coalesce(checksum, 0), data FROM payment_groups",
        )?;
        for row in
            statement.query_map([], |row| <(i64, i64, Option<i64>, Vec<u8>)>::try_from(row))?
        {
            let (id, session_id, checksum, data) = row?;
            *checksums.entry(session_id).or_default() ^= checksum.unwrap_or(0);
            queue.has_checksums &= checksum.is_some();
            let is_intact =
                checksum.is_none_or(|value| value == self.compute_checksum(session_id, id, &data));
            match decode_payments(data, checksum.is_some()) {
                Ok((height, payments)) if is_intact => {
                    let payments = payments.into_iter().map(|payment| (payment, height));
                    queue.payments.extend(payments);
                }
                _ => queue.is_damaged = true,
            }
        }
        let mut statement = connection.prepare("SELECT id, checksum FROM sessions")?;
        for row in statement.query_map([], |row| <(i64, i64)>::try_from(row))? {
            let (session_id, checksum) = row?;
            *checksums.entry(session_id).or_default() ^= checksum;
        }
        let sql = "SELECT quick_check = 'ok' FROM pragma_quick_check";
        queue.is_damaged |= checksums.values().any(|&checksum| checksum != 0)
            || !connection.query_row(sql, [], |row| row.get::<_, bool>(0))?;
        Ok(())
    }

    fn compute_checksum(&self, session_id: i64, id: i64, data: &[u8]) -> i64 {
        let ids = [session_id, id].map(i64::to_be_bytes);
        let (network_id, signer) = (self.owner.0.to_bytes(), self.owner.1.to_bytes());
        let digest = hash_parts(&[b"SM3:QROW", &network_id, &signer, ids.as_flattened(), data]);
        i64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
    }
}

/// Also returns a height that was final at the call.
fn decode_payments(
    data: Vec<u8>,
    has_call_details: bool,
) -> Result<(Height, Vec<Payment>), DecodeError> {
    let mut reader = Reader::new(data.into());
    let height = reader.read()?;
    if has_call_details {
        let _: (u64, Option<Anchor>, [u8; CALL_BYTES]) =
            (reader.read()?, reader.read()?, reader.read()?);
    }
    let payments = reader.read_list("payment count", MAX_TRANSFERS)?;
    reader.finish().map(|()| (height, payments))
}
