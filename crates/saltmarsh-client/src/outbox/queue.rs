//! The durable queue of payments that have no result yet.
//!
//! One thread keeps the file equal to this outbox's rows, with one transaction for all changes that
//! wait. It repeats a failed write, and writes the rows again if the file has lost them.

mod file;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use foldhash::HashSet;
use saltmarsh_types::Reference;
use tokio::sync::oneshot;

use super::database::DatabaseError;
use super::origin::Origin;
use super::record::Owner;
use super::{OutboxError, Payment};
use file::QueueFile;

/// How often the file is compared with the rows while they do not change.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The payments of one group, which stay stored until all of them have a result.
#[derive(Clone)]
pub(super) struct QueueRow {
    pub id: i64,
    pub origin: Origin,
    pub payments: Vec<Payment>,
}

pub(super) type Completion = oneshot::Sender<Result<(), OutboxError>>;

enum Command {
    Insert(QueueRow),
    Delete { id: i64 },
    RemovePayment { id: i64, reference: Reference },
    Flush(Box<dyn FnOnce(Result<(), OutboxError>) + Send>),
    Close(Completion),
}

pub(super) struct Queue {
    commands: mpsc::Sender<Command>,
    next_id: AtomicI64,
}

impl Queue {
    /// Returns the queue at `path`, and the rows that it adopted. It blocks.
    pub fn open(path: PathBuf, owner: Owner) -> Result<(Self, Vec<QueueRow>), OutboxError> {
        let (file, rows) = QueueFile::open(&path, owner)?;
        let next_id = AtomicI64::new(file.session_id + rows.len() as i64);
        let (commands, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name("outbox-queue".into())
            .spawn(move || run_writer(file, &receiver))
            .map_err(|error| DatabaseError::from(error).add_path(&path))?;
        Ok((Self { commands, next_id }, rows))
    }

    pub fn allocate_row_id(&self) -> i64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn insert_row(&self, row: QueueRow) {
        let _ = self.commands.send(Command::Insert(row));
    }

    /// A row that outlives its results is harmless, because the chain has them.
    pub fn delete_row(&self, id: i64) {
        let _ = self.commands.send(Command::Delete { id });
    }

    pub fn remove_payment(&self, id: i64, reference: Reference) {
        let _ = self.commands.send(Command::RemovePayment { id, reference });
    }

    /// `completion` succeeds once all earlier changes are durable. After `close`, it is dropped.
    pub fn flush_changes(&self, completion: Completion) {
        self.run_after_flush(move |result| _ = completion.send(result));
    }

    /// Like [`Self::flush_changes`]. `callback` runs on the queue's thread.
    pub fn run_after_flush(&self, callback: impl FnOnce(Result<(), OutboxError>) + Send + 'static) {
        let _ = self.commands.send(Command::Flush(Box::new(callback)));
    }

    /// Writes the outstanding changes, and lets another outbox adopt the rows.
    pub async fn close(&self) -> Result<(), OutboxError> {
        let (completion, receiver) = oneshot::channel();
        let _ = self.commands.send(Command::Close(completion));
        receiver.await.unwrap_or(Ok(()))
    }
}

fn run_writer(mut file: QueueFile, receiver: &mpsc::Receiver<Command>) {
    let (closure, result) = loop {
        let first = receiver.recv_timeout(CHECK_INTERVAL);
        let is_dropped = matches!(first, Err(RecvTimeoutError::Disconnected));
        let (mut completions, mut closure) = (Vec::new(), None);
        let mut removals = BTreeMap::<_, HashSet<_>>::new();
        for command in Vec::from_iter(first.into_iter().chain(receiver.try_iter())) {
            match command {
                Command::Insert(row) => file.insert_row(&row),
                Command::Delete { id } => file.delete_row(id),
                Command::RemovePayment { id, reference } => {
                    _ = removals.entry(id).or_default().insert(reference)
                }
                Command::Flush(completion) => completions.push(completion),
                Command::Close(completion) => closure = Some(completion),
            }
        }
        for (id, references) in removals {
            file.retain_payments(id, |payment| !references.contains(&payment.reference));
        }
        let result = file.write_changes();
        for callback in completions {
            callback(result.clone());
        }
        if is_dropped || closure.is_some() {
            break (closure, result);
        }
    };
    drop(file);
    if let Some(completion) = closure {
        let _ = completion.send(result);
    }
}
