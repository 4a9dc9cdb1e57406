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

    /// Returns `None` if the input is the file whose journal has `contents`. Otherwise it can be a new
    /// export, and the result is its modification time, or `Duration::MAX` if its rows differ.
    ///
    /// An export keeps its format and order, so equal rows in other bytes are the file, saved or
    /// sorted. Equal bytes with a later modification time have both meanings.
    pub fn find_export_time(&self, contents: &Contents) -> Result<Option<Duration>> {
        if self.arguments.accept_already_paid || self.arguments.accept_changed_details {
            return Ok(None);
        }
        let (file, version) = (self.file, self.file.input_version);
        if !contents.matches_file(file) {
            let digest = contents
                .get_instruction()
                .map(|instruction| instruction.unordered_digest);
            let has_other_rows = digest != Some(compute_unordered_digest(&file.transfers));
            return Ok(has_other_rows.then_some(Duration::MAX));
        }
        let manifest = contents
            .entries
            .last()
            .and_then(|entry| entry.manifest.as_ref());
        let versions = manifest.map_or(&[][..], |manifest| &manifest.input_versions);
        let has_equal_rows = |other: &InputVersion| other.skipped_digest == version.skipped_digest;
        let known_time = match versions {
            // Earlier releases stored none.
            [] => Some(read_modification_time(&get_journal_path(self.input_path))?),
            _ if !versions.iter().any(has_equal_rows) => return Ok(Some(Duration::MAX)),
            _ => (versions.iter())
                .filter(|other| other.digest == version.digest)
                .map(|other| other.modification_time)
                .max(),
        };
        let time = version.modification_time;
        Ok(known_time.filter(|&known| time > known).map(|_| time))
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

    /// Fails if a new export would have nothing to send, only because its rows equal settled ones.
    /// `export_time` is a result of [`Self::find_export_time`].
    pub fn check_new_export(&self, export_time: Duration) -> Result<()> {
        let is_repeated = |(index, state): (usize, &RowState)| {
            matches!(state, RowState::Final(receipt) if receipt.outcome.is_settled())
                && !self.file.has_identity(index)
        };
        let receipts = self.states.iter().filter_map(RowState::get_receipt);
        let times = receipts.map(|receipt| Duration::from_millis(receipt.timestamp_ms));
        let start_time = times.clone().min().unwrap_or_default();
        let end_time = times.max().unwrap_or_default();
        // Without a number such as an invoice's, the files of any two periods are equal, and a user who
        // catches up pays them in succession.
        let is_too_early = export_time < end_time + MIN_RECURRENCE_INTERVAL
            && export_time > start_time.saturating_sub(MIN_RECURRENCE_INTERVAL)
            && (0..self.states.len()).any(|index| self.file.has_number(index));
        ensure!(
            is_too_early
                || self.states.iter().any(RowState::can_be_sent)
                || !self.states.iter().enumerate().any(is_repeated)
                || self.is_unfinished(),
            "the file was written again since its last run, and has only rows that are final. Without dates or UUIDs, they can be new payments that equal the earlier ones. \
             If they are the same payments, pass --accept-already-paid, which pays no row again. \
             New payments need a file with another name, and new references or else --allow-duplicate"
        );
        Ok(())
    }
}
