//! Tells a repeated run of one file from that of a new export with equal payments under its name.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use saltmarsh_types::Digest;
use serde::{Deserialize, Serialize};

use super::file::compute_unordered_digest;
use super::journal::{Contents, get_journal_path};
use super::lookup::Rows;
use super::state::RowState;

/// The bytes of an input file, and when they were written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputVersion {
    /// The result of [`read_modification_time`] before the bytes were read.
    pub modification_time: Duration,
    pub size_bytes: u64,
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

    /// Whether the input can be a new export under the name of the journal with `contents`. An export
    /// keeps its format and order, so equal payments in other bytes are the file, saved or sorted.
    pub fn can_be_new_export(&self, contents: &Contents) -> Result<bool> {
        if self.arguments.accept_already_paid || self.arguments.accept_changed_details {
            return Ok(false);
        }
        let (file, version) = (self.file, self.file.input_version);
        if !contents.matches_file(file) {
            let digest = contents
                .get_instruction()
                .map(|instruction| instruction.unordered_digest);
            return Ok(digest != Some(compute_unordered_digest(&file.transfers)));
        }
        let has_invalid_bytes =
            || (0..file.transfers.len()).any(|index| file.has_invalid_bytes(index));
        let manifest = contents
            .entries
            .last()
            .and_then(|entry| entry.manifest.as_ref());
        Ok(
            match manifest.map_or(&[][..], |manifest| &manifest.input_versions) {
                // Earlier releases stored none.
                [] => {
                    let journal_path = get_journal_path(self.input_path);
                    version.modification_time > read_modification_time(&journal_path)?
                }
                versions => {
                    let has_equal_rows =
                        |other: &InputVersion| other.skipped_digest == version.skipped_digest;
                    !versions.contains(&version)
                        && (versions.iter().any(|other| other.digest == version.digest)
                            || !versions.iter().any(has_equal_rows)
                            || has_invalid_bytes())
                }
            },
        )
    }

    /// Fails if a new export would have nothing to send, only because its rows equal settled ones.
    pub fn check_new_export(&self) -> Result<()> {
        let is_repeated = |(index, state): (usize, &RowState)| {
            matches!(state, RowState::Final(receipt) if receipt.outcome.is_settled())
                && (!self.file.has_identity(index) || self.file.has_invalid_bytes(index))
        };
        ensure!(
            self.states.iter().any(RowState::can_be_sent)
                || !self.states.iter().enumerate().any(is_repeated),
            "the file was written again since its last run, and has only rows that are final. Without dates or UUIDs, they can be new payments that equal the earlier ones. \
             If they are the same payments, pass --accept-already-paid, which pays no row again. \
             New payments need a file with another name, and new references or else --allow-duplicate"
        );
        Ok(())
    }
}
