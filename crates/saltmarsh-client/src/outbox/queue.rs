//! The durable queue of payments that have no result yet.
//!
//! Each process locks a slot, which owns a range of row IDs. It adopts the rows of every slot that
//! no running process has locked. One thread writes the changes, with one sync for all that wait.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc;

use rusqlite::{Connection, TransactionBehavior, params};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{Encode, Height, MAX_TRANSFERS, Reader};
use tokio::sync::oneshot;

use super::database::{Database, DatabaseError, create_private_file};
use super::{OutboxError, Payment};

const SCHEMA: &str = "
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    CREATE TABLE IF NOT EXISTS queue (id INTEGER PRIMARY KEY, data BLOB NOT NULL) STRICT;";
/// A row's slot is its ID shifted by this many bits.
const SLOT_SHIFT: u32 = 48;

/// The payments of one group, which stay stored until all of them have a result.
pub(super) struct QueueRow {
    pub id: i64,
    /// A rejection above this height is a result of these payments, and not of earlier ones.
    pub enqueued_height: Height,
    pub payments: Vec<Payment>,
}

pub(super) type Completion = oneshot::Sender<Result<(), OutboxError>>;

enum Command {
    Insert {
        id: i64,
        data: Vec<u8>,
        completion: Completion,
    },
    Delete {
        id: i64,
    },
    Close(Completion),
}

pub(super) struct Queue {
    commands: mpsc::Sender<Command>,
    next_id: AtomicI64,
}

impl Queue {
    /// Returns the queue at `path`, and the rows that it adopted. It blocks.
    pub fn open(path: PathBuf) -> Result<(Self, Vec<QueueRow>), OutboxError> {
        let mut database = Database::new(path.clone(), SCHEMA);
        let (slot, lock, rows) = match database
            .run_transaction(TransactionBehavior::Immediate, |connection| {
                adopt_rows(connection, &path)
            }) {
            Err(error) if error.is_corruption() && database.discard_file().is_ok() => {
                return Err(OutboxError::Record(format!(
                    "{}; its unfinished payments are lost, so open the outbox again and repeat them",
                    error.add_path(&path)
                )));
            }
            result => result.map_err(|error| error.add_path(&path))?,
        };
        let (commands, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name("outbox-queue".into())
            .spawn(move || run_writer(database, lock, &receiver))
            .map_err(|error| DatabaseError::from(error).add_path(&path))?;
        let next_id = AtomicI64::new((slot << SLOT_SHIFT) + rows.len() as i64);
        Ok((Self { commands, next_id }, rows))
    }

    pub fn allocate_row_id(&self) -> i64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// `completion` gets the result once the row is durable.
    pub fn insert_row(
        &self,
        id: i64,
        enqueued_height: Height,
        payments: &[Payment],
        completion: Completion,
    ) {
        let mut data = enqueued_height.to_bytes();
        write_list(&mut data, payments);
        // After `close`, the dropped completion reports the failure.
        let _ = self.commands.send(Command::Insert {
            id,
            data,
            completion,
        });
    }

    /// A row that outlives its results is harmless, because the chain has them.
    pub fn delete_row(&self, id: i64) {
        let _ = self.commands.send(Command::Delete { id });
    }

    /// Writes the outstanding changes and releases the slot.
    pub async fn close(&self) -> Result<(), OutboxError> {
        let (completion, receiver) = oneshot::channel();
        let _ = self.commands.send(Command::Close(completion));
        receiver.await.unwrap_or(Ok(()))
    }
}

fn try_lock_slot(path: &Path, slot: i64) -> Result<Option<File>, DatabaseError> {
    let file = create_private_file(&path.with_extension(format!("{slot}.lock")))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Locks the first free slot, and moves the rows of all free slots to its first IDs.
fn adopt_rows(
    connection: &Connection,
    path: &Path,
) -> Result<(i64, File, Vec<QueueRow>), DatabaseError> {
    let mut statement = connection.prepare("SELECT DISTINCT id >> ?1 FROM queue")?;
    let slots = statement.query_map([SLOT_SHIFT], |row| row.get(0))?;
    let mut encoded_rows: Vec<(i64, Vec<u8>)> = Vec::new();
    // Slots are only locked in this transaction, so a free one stays free until it ends.
    for slot in slots.collect::<Result<Vec<i64>, _>>()? {
        if try_lock_slot(path, slot)?.is_some() {
            let mut statement =
                connection.prepare("DELETE FROM queue WHERE id >> ?1 = ?2 RETURNING id, data")?;
            for row in statement.query_map(params![SLOT_SHIFT, slot], |row| row.try_into())? {
                encoded_rows.push(row?);
            }
        }
    }
    encoded_rows.sort_unstable();
    let mut slot = 0;
    let lock = loop {
        match try_lock_slot(path, slot)? {
            Some(lock) => break lock,
            None => slot += 1,
        }
    };
    let mut rows = Vec::new();
    for (id, (_, data)) in (slot << SLOT_SHIFT..).zip(encoded_rows) {
        write_row(connection, id, &data)?;
        let mut reader = Reader::new(data.into());
        rows.push(QueueRow {
            id,
            enqueued_height: reader.read()?,
            payments: reader.read_list("payment count", MAX_TRANSFERS)?,
        });
    }
    Ok((slot, lock, rows))
}

fn write_row(connection: &Connection, id: i64, data: &[u8]) -> rusqlite::Result<usize> {
    connection
        .prepare_cached("REPLACE INTO queue VALUES (?1, ?2)")?
        .execute(params![id, data])
}

fn run_writer(mut database: Database, slot_lock: File, receiver: &mpsc::Receiver<Command>) {
    let mut closure = None;
    while closure.is_none()
        && let Ok(first) = receiver.recv()
    {
        let commands: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
        let result = database.run_transaction(TransactionBehavior::Immediate, |connection| {
            let mut deletion = connection.prepare_cached("DELETE FROM queue WHERE id = ?1")?;
            for command in &commands {
                match command {
                    Command::Insert { id, data, .. } => write_row(connection, *id, data)?,
                    Command::Delete { id } => deletion.execute([id])?,
                    Command::Close(_) => 0,
                };
            }
            Ok(())
        });
        let result = result.map_err(|error| error.add_path(&database.path));
        for command in commands {
            match command {
                Command::Insert { completion, .. } => _ = completion.send(result.clone()),
                Command::Delete { .. } => {}
                Command::Close(completion) => closure = Some((completion, result.clone())),
            }
        }
    }
    drop((database, slot_lock));
    if let Some((completion, result)) = closure {
        let _ = completion.send(result);
    }
}
