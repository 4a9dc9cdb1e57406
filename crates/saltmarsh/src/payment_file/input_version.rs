//! Tells a repeated run of one file from that of a new export with equal payments under its name.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use saltmarsh_types::Digest;
use serde::{Deserialize, Serialize};

use super::file::compute_unordered_digest;
use super::journal::{Contents, get_journal_path};
use super::lookup::Rows;
use super::results::{find_results_path, read_results};
use super::state::RowState;

/// The shortest time after which a payment recurs in an export that is equal in every byte.
const MIN_RECURRENCE_INTERVAL: Duration = Duration::from_secs(60 * 60);

/// The bytes of an input file, and when they were written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputVersion {
    /// The result of [`read_modification_time`] before the bytes were read.
    pub modification_time: Duration,
    pub size_bytes: u64,
    /// Omits trailing whitespace.
    pub digest: Digest,
    /// [`PaymentFile::compute_skipped_digest`](super::file::PaymentFile::compute_skipped_digest)
    pub skipped_digest: Digest,
}

/// An input that can be a new export under the name of an earlier one.
#[derive(Clone, Copy)]
pub struct Export {
    change: Change,
    /// When a run last wrote the journal.
    run_time: Duration,
}

#[derive(Clone, Copy)]
enum Change {
    ModificationTime,
    SkippedRows,
    /// `is_sorted` tells whether the accounts and amounts are the earlier ones.
    Payments {
        is_sorted: bool,
    },
}

/// Returns the distance from the Unix epoch.
pub fn read_modification_time(path: &Path) -> Result<Duration> {
    let time = path.metadata().and_then(|metadata| metadata.modified());
    let time = time.with_context(|| format!("cannot read {}", path.display()))?;
    let distance = time.duration_since(SystemTime::UNIX_EPOCH);
    Ok(distance.unwrap_or_else(|error| error.duration()))
}

impl Rows<'_> {
    /// Fails if the input has changed since it was read, as during an upload.
    pub fn check_input_version(&self) -> Result<()> {
        let (version, path) = (self.file.input_version, self.input_path);
        ensure!(
            read_modification_time(path)? == version.modification_time
                && path.metadata()?.len() == version.size_bytes,
            "the file has changed since this run read it; wait until it is completely written"
        );
        Ok(())
    }

    /// Returns `None` if the input is the file whose journal has `contents`, and no new export.
    ///
    /// An export keeps its format, so equal rows in other bytes are the file, saved again. Equal bytes
    /// with a later modification time have both meanings.
    pub fn find_export(&self, contents: &Contents) -> Result<Option<Export>> {
        if self.arguments.accept_already_paid || self.arguments.accept_changed_details {
            return Ok(None);
        }
        let (file, version) = (self.file, self.file.input_version);
        let run_time = read_modification_time(&get_journal_path(self.input_path))?;
        let build_export = |change| Export { change, run_time };
        if !contents.matches_file(file) {
            let digest = contents
                .get_instruction()
                .map(|instruction| instruction.unordered_digest);
            let is_sorted = digest == Some(compute_unordered_digest(&file.transfers));
            return Ok(Some(build_export(Change::Payments { is_sorted })));
        }
        let manifest = contents
            .entries
            .last()
            .and_then(|entry| entry.manifest.as_ref());
        let versions = manifest.map_or(&[][..], |manifest| &manifest.input_versions);
        let has_equal_rows = |other: &InputVersion| other.skipped_digest == version.skipped_digest;
        let known_time = match versions {
            // Earlier releases stored none.
            [] => Some(run_time),
            _ if !versions.iter().any(has_equal_rows) => {
                return Ok(Some(build_export(Change::SkippedRows)));
            }
            _ => (versions.iter())
                .filter(|other| other.digest == version.digest)
                .map(|other| other.modification_time)
                .max(),
        };
        let is_later = known_time.is_some_and(|time| version.modification_time > time);
        Ok(is_later.then(|| build_export(Change::ModificationTime)))
    }

    /// Whether the results show that the last run did not finish, so that the next one resumes it.
    fn is_unfinished(&self) -> bool {
        let mut is_unfinished = false;
        let result = find_results_path(self.input_path).and_then(|path| {
            read_results(&path, |row| {
                is_unfinished |= matches!(row.get_field("status"), "unknown" | "unsent");
                Ok(())
            })
        });
        result.is_ok() && is_unfinished
    }

    /// Whether the input was written so close to the receipts in `states` that no payment has recurred.
    /// Their block time can be ahead, so the host's `run_time` of their journal bounds it.
    pub fn is_written_near_receipts(&self, states: &[RowState], run_time: Duration) -> bool {
        let receipts = states.iter().filter_map(RowState::get_receipt);
        let times = receipts.map(|receipt| Duration::from_millis(receipt.timestamp_ms));
        let start_time = times.clone().min().unwrap_or_default();
        self.is_written_near(start_time, times.max().unwrap_or_default().min(run_time))
    }

    fn is_written_near(&self, start_time: Duration, end_time: Duration) -> bool {
        let time = self.file.input_version.modification_time;
        time < end_time + MIN_RECURRENCE_INTERVAL
            && time > start_time.saturating_sub(MIN_RECURRENCE_INTERVAL)
    }

    /// Fails if rows of `export` would be settled only because they equal earlier ones.
    pub fn check_new_export(&self, Export { change, run_time }: Export) -> Result<()> {
        let is_repeated = |(index, state): (usize, &RowState)| {
            matches!(state, RowState::Final(receipt) if receipt.outcome.is_settled())
                && !self.file.has_identity(index)
        };
        let has_unpaid_rows = self.states.iter().any(RowState::can_be_sent);
        let is_same_file = match change {
            // Without a number such as an invoice's, the files of any two periods are equal, and a
            // user who catches up pays them in succession.
            Change::ModificationTime => {
                self.is_written_near_receipts(&self.states, run_time)
                    && (0..self.states.len()).any(|index| self.file.has_number(index))
            }
            Change::SkippedRows => false,
            Change::Payments { is_sorted } => {
                has_unpaid_rows
                    || (is_sorted && self.is_written_near_receipts(&self.states, run_time))
            }
        };
        ensure!(
            is_same_file
                || !self.states.iter().enumerate().any(is_repeated)
                || (self.is_written_near(run_time, run_time)
                    && (has_unpaid_rows || self.is_unfinished())),
            "the file was written again since its last run, and has rows that are settled. Without dates or UUIDs, they can be new payments that equal the earlier ones. \
             If they are the same payments, pass --accept-already-paid, which pays no row again. \
             New payments need a file with another name, and new references or else --allow-duplicate"
        );
        Ok(())
    }
}
