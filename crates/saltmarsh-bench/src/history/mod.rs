//! History files: one JSON [`Record`] per line, compressed with zstd.
//!
//! Each host and each load generator writes one file, and the checker merges them.

mod holds;
mod record;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

pub use holds::*;
pub use record::*;

use crate::emulator::EmulatorStatistics;
use crate::usage::ThreadTimes;

const FILE_SUFFIX: &str = ".jsonl.zst";
const COMPRESSION_LEVEL: i32 = 1;
/// Beyond this many unwritten records, appending blocks.
const MAX_QUEUED_RECORDS: usize = 1 << 18;
/// The writer sleeps this long between bursts, so that appending rarely has to wake it.
const WRITE_INTERVAL: Duration = Duration::from_millis(50);

/// Appends records to a history file, which a background thread writes. Clones share the file.
#[derive(Clone)]
pub struct Recorder {
    sender: SyncSender<Record>,
    writer: Arc<Mutex<Option<JoinHandle<Result<PathBuf>>>>>,
}

impl Recorder {
    /// Creates a file in `output_directory` whose name is unique in the run.
    pub fn create(output_directory: &Path, start: Start) -> Result<Self> {
        let first_validator = start.validators.first().copied().unwrap_or_default();
        let path = output_directory.join(format!(
            "history-{}-{first_validator}{FILE_SUFFIX}",
            start.role
        ));
        let file = fs::create_dir_all(output_directory)
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, receiver) = sync_channel(MAX_QUEUED_RECORDS);
        let writer = thread::Builder::new()
            .name("history".into())
            .spawn(move || {
                write_records(file, &receiver)
                    .with_context(|| format!("cannot write {}", path.display()))?;
                Ok(path)
            })?;
        let recorder = Self {
            sender,
            writer: Arc::new(Mutex::new(Some(writer))),
        };
        recorder.append_record(Record::Start(start));
        Ok(recorder)
    }

    pub fn append_record(&self, record: Record) {
        // The writer is gone only after `finish`, or after an error that `finish` returns.
        let _ = self.sender.send(record);
    }

    /// Completes the file and returns its path. Later records are discarded.
    pub fn finish(&self) -> Result<PathBuf> {
        self.append_record(Record::End);
        let writer = self
            .writer
            .lock()
            .take()
            .context("the history is already complete")?;
        writer
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn write_records(file: File, receiver: &Receiver<Record>) -> Result<()> {
    let mut encoder = BufWriter::new(zstd::Encoder::new(file, COMPRESSION_LEVEL)?);
    loop {
        let first_record = receiver.recv()?;
        thread::sleep(WRITE_INTERVAL);
        for record in std::iter::once(first_record).chain(receiver.try_iter()) {
            serde_json::to_writer(&mut encoder, &record)?;
            encoder.write_all(b"\n")?;
            if record == Record::End {
                encoder
                    .into_inner()
                    .map_err(|error| error.into_error())?
                    .finish()?;
                return Ok(());
            }
        }
    }
}

/// The records of one load generator. Their times are from one monotonic clock.
#[derive(Debug, Clone, Default)]
pub struct ClientHistory {
    pub counts: ClientCounts,
    pub threads: ThreadTimes,
    pub submissions: Vec<Submission>,
    pub failed_attempts: Vec<FailedAttempt>,
    pub reads: Vec<Read>,
    pub blocks: Vec<LedgerBlock>,
}

/// The merged files of one run.
#[derive(Debug, Clone, Default)]
pub struct History {
    pub starts: Vec<Start>,
    pub clients: Vec<ClientHistory>,
    pub feeds: Vec<FeedConsumption>,
    pub holds: Vec<HoldObservation>,
    pub download_failures: Vec<DownloadFailure>,
    pub finalizations: Vec<Finalization>,
    pub follower_blocks: Vec<FollowerBlock>,
    pub term_starts: Vec<TermStart>,
    pub term_end_votes: Vec<TermEndVote>,
    pub fault_changes: Vec<FaultChange>,
    pub process_changes: Vec<ProcessChange>,
    pub resources: Vec<ResourceUsage>,
    pub machines: Vec<MachineUsage>,
    pub emulator: Option<EmulatorStatistics>,
}

impl History {
    /// Reads the history files among `paths`, searching directories recursively.
    pub fn load(paths: &[PathBuf]) -> Result<Self> {
        let mut history = Self::default();
        let entries = paths
            .iter()
            .flat_map(|path| walkdir::WalkDir::new(path).sort_by_file_name());
        for entry in entries {
            let path = entry?.into_path();
            if path.to_string_lossy().ends_with(FILE_SUFFIX) {
                let mut read_file = || {
                    history.read_records(BufReader::new(zstd::Decoder::new(File::open(&path)?)?))
                };
                read_file().with_context(|| format!("cannot read {}", path.display()))?;
            }
        }
        Ok(history)
    }

    /// Adds the decompressed contents of one file.
    pub fn read_records(&mut self, input: impl BufRead) -> Result<()> {
        let mut client = ClientHistory::default();
        for (line, line_number) in input.lines().zip(1..) {
            let record = serde_json::from_str(&line?)
                .with_context(|| format!("line {line_number} is invalid"))?;
            ensure!(
                matches!(record, Record::Start(_)) == (line_number == 1),
                "line {line_number} is invalid: exactly the first line must be a start record"
            );
            match record {
                Record::Start(start) => self.starts.push(start),
                Record::Submission(submission) => client.submissions.push(submission),
                Record::FailedAttempt(attempt) => client.failed_attempts.push(attempt),
                Record::Read(read) => client.reads.push(read),
                Record::Feed(feed) => self.feeds.push(feed),
                Record::Hold(observation) => self.holds.push(observation),
                Record::Block(block) => client.blocks.push(block),
                Record::DownloadFailure(failure) => self.download_failures.push(failure),
                Record::Finalization(finalization) => self.finalizations.push(finalization),
                Record::FollowerBlock(block) => self.follower_blocks.push(block),
                Record::TermStart(start) => self.term_starts.push(start),
                Record::TermEndVote(vote) => self.term_end_votes.push(vote),
                Record::Fault(change) => self.fault_changes.push(change),
                Record::Process(change) => self.process_changes.push(change),
                Record::Resources(usage) => self.resources.push(usage),
                Record::Emulator(statistics) => self.emulator = Some(statistics),
                Record::Clients(counts) => client.counts = counts,
                Record::GeneratorThreads(threads) => client.threads = threads,
                Record::Machine(machine) => self.machines.push(machine),
                Record::End => {
                    if self
                        .starts
                        .last()
                        .is_some_and(|start| start.role == Role::Load)
                    {
                        self.clients.push(client);
                    }
                    return Ok(());
                }
            }
        }
        bail!("the record is incomplete: the file has no end record")
    }

    pub fn list_submissions(&self) -> impl Iterator<Item = &Submission> {
        self.clients.iter().flat_map(|client| &client.submissions)
    }

    pub fn list_reads(&self) -> impl Iterator<Item = &Read> {
        self.clients.iter().flat_map(|client| &client.reads)
    }

    /// Returns each proof with the validator that served it.
    pub fn list_proofs(&self) -> impl Iterator<Item = (usize, &ProofResult)> {
        self.list_reads().filter_map(|read| match &read.result {
            ReadResult::Proof(proof) => Some((read.validator, &**proof)),
            _ => None,
        })
    }
}
