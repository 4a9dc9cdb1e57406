//! Migrates one journal, or the outbox's queue. Each step can be interrupted and repeated.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use saltmarsh_client::Participant;
use saltmarsh_client::outbox::{Outbox, OutboxOptions};
use serde::Serialize;

use super::batches::import_batches;
use super::comparison::{ComparedRow, Scope, find_equal_payments};
use super::export::{write_remaining_rows, write_statuses};
use super::generated::find_first_reference;
use super::journal::{Contents, Journal, Version};
use super::rows::{Claim, OldFile, OldRow};
use super::status::{Status, Verdict, decide_verdicts};
use crate::input::FormatOptions;
use crate::results::replace_extension;

/// The result for one journal or queue.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// The number of rows with each status.
    pub rows: BTreeMap<Status, usize>,
    /// The sum of the remaining rows in minor units.
    #[serde(skip)]
    pub remaining_total: u128,
    /// Whether a row without a known result has turned out to be a duplicate or a conflict.
    #[serde(skip)]
    pub has_used_references: bool,
    pub remaining_file: Option<PathBuf>,
    pub status_file: Option<PathBuf>,
    /// The queue, if its undecided payments still block the outbox.
    pub blocking_file: Option<PathBuf>,
    /// Why it has no rows, or what to check in them.
    pub note: Option<&'static str>,
}

impl Report {
    fn from_note(note: &'static str) -> Self {
        Self {
            note: Some(note),
            ..Self::default()
        }
    }

    pub fn has_status(&self, status: Status) -> bool {
        self.rows.contains_key(&status)
    }

    /// Whether a repetition can export no further row.
    fn is_complete(&self) -> bool {
        !self.has_status(Status::Unknown) && !self.has_status(Status::Withheld)
    }
}

pub struct Migration {
    outbox: Outbox,
    participant: Participant,
    /// For the payment file of a journal whose results are lost.
    format: FormatOptions,
    /// Whether to export rows that can repeat other payments.
    allow_duplicate: bool,
}

impl Migration {
    pub async fn open(
        participant: Participant,
        options: OutboxOptions,
        format: FormatOptions,
        allow_duplicate: bool,
    ) -> Result<Self> {
        let outbox = Outbox::open_for_migration(participant.clone(), options).await?;
        // A migration that cannot read the chain marks nothing.
        outbox.update_record().await?;
        outbox.legacy().load_unreferenced_transfers().await?;
        outbox.legacy().resolve_stored_batches().await?;
        Ok(Self {
            outbox,
            participant,
            format,
            allow_duplicate,
        })
    }

    /// Imports the batches that release 0.1.0 or 0.2.0 stored in the journal at `path`, and marks nothing.
    /// Call it for all journals first, because the status of a row depends on the other files' references.
    pub async fn import_journal(&self, path: &Path) -> Result<()> {
        let journal = Journal::open(path)?;
        if let Some(contents) = &journal.contents
            && let Some(version) = &contents.version
            && self.is_owner(contents)
            && !contents.batches.is_empty()
        {
            let input_path = path.with_extension("");
            // `migrate_journal` reports unknown rows.
            let _ = self.import_payments(&input_path, contents, version).await?;
        }
        Ok(())
    }

    fn is_owner(&self, contents: &Contents) -> bool {
        let network_id = *self.participant.client().genesis().network_id();
        contents.owner == (network_id, self.participant.id())
    }

    /// Returns the file's rows, or the reason why they are unknown.
    async fn import_payments(
        &self,
        input_path: &Path,
        contents: &Contents,
        version: &Version,
    ) -> Result<Result<OldFile>> {
        if version.has_generated_references || !contents.batches.is_empty() {
            self.outbox
                .legacy()
                .import_first_reference(version.first_reference)
                .await?;
        }
        let mut file = OldFile::load(input_path, version, &self.format, &self.participant).await;
        let mut no_rows = OldFile::default();
        let rows = file.as_mut().unwrap_or(&mut no_rows);
        import_batches(&self.outbox, contents, version, rows).await?;
        Ok(file)
    }

    /// The mark precedes the export, so that no earlier release can pay an exported row. The file stays
    /// blocked while a row is unknown or withheld. After that, a repetition only imports its payments.
    pub async fn migrate_journal(&self, path: &Path) -> Result<Report> {
        let (journal, input_path) = (Journal::open(path)?, path.with_extension(""));
        if journal
            .contents
            .as_ref()
            .is_some_and(|contents| !self.is_owner(contents))
        {
            return Ok(Report::from_note(
                "skipped: it belongs to another participant or network, whose --config migrates it",
            ));
        }
        let Some((contents, version)) = (journal.contents.as_ref())
            .and_then(|contents| Some((contents, contents.version.as_ref()?)))
        else {
            journal.mark_finished()?;
            return Ok(Report::from_note(
                "it records no batch; if the file is due, pay it as an ordinary run",
            ));
        };
        if !journal.is_finished {
            journal.mark_started()?;
        }
        let file = self.import_payments(&input_path, contents, version).await?;
        if journal.is_finished {
            return Ok(Report::from_note("already migrated"));
        }
        let paths = ["migration.csv", "remaining.csv"]
            .map(|extension| replace_extension(&input_path, extension));
        let report = self.export_rows(&file?.rows, version, paths).await?;
        if report.is_complete() {
            journal.mark_finished()?;
        }
        Ok(report)
    }

    /// Exports the queue's payments to `output_directory`, and then replaces the queue with a mark,
    /// unless a payment is unknown or withheld.
    pub async fn migrate_queue(&self, output_directory: &Path) -> Result<Report> {
        let queue = self.outbox.legacy().read_queue().await?;
        // The latest call of a repeated payment counts, because it can retry the rejection of the others.
        let mut heights = HashMap::new();
        for &(payment, height) in &queue.payments {
            let latest = heights.entry((payment.reference, payment.content()));
            let latest = latest.or_insert(height);
            *latest = height.max(*latest);
        }
        let rows = Vec::from_iter(queue.payments.iter().filter_map(|&(payment, _)| {
            Some(OldRow {
                payment,
                claim: Claim::Queued(heights.remove(&(payment.reference, payment.content()))?),
                execution_time_ms: 0,
                details: Vec::new(),
            })
        }));
        let mut report = Report::from_note("no queued payments");
        if let Some(first_height) = queue.payments.iter().map(|(_, height)| *height).min() {
            let status_name = format!("queue.participant-{}.migration.csv", self.participant.id());
            let paths =
                [&status_name, "queue.remaining.csv"].map(|name| output_directory.join(name));
            report = self
                .export_rows(&rows, &Version::from_queue(first_height), paths)
                .await?;
            report.note = Some(match queue.has_checksums {
                true => "pay only the rows that your application still has as due",
                false => {
                    "release 0.3.0 stored no checksums; pay only the rows that your application has as due, with these accounts and amounts"
                }
            });
        }
        ensure!(
            !queue.is_damaged,
            "{} is damaged, and only its {} intact payments were exported. Repeat the unfinished payments from your application's records, after moving that file to another directory",
            queue.path.display(),
            rows.len()
        );
        match report.is_complete() {
            true => self.outbox.legacy().mark_queue(queue).await?,
            false => report.blocking_file = Some(queue.path),
        }
        Ok(report)
    }

    async fn export_rows(
        &self,
        rows: &[OldRow],
        version: &Version,
        [status_path, remaining_path]: [PathBuf; 2],
    ) -> Result<Report> {
        let record = self.outbox.update_record().await?;
        let mut verdicts = decide_verdicts(&self.outbox, &record, rows, version).await?;
        let is_generated = |row: &OldRow| {
            find_first_reference(row.payment.reference) == Some(version.first_reference)
        };
        let (compared_rows, compared_verdicts): (Vec<_>, Vec<_>) = (rows.iter().zip(&mut verdicts))
            .filter(|(row, verdict)| verdict.status == Status::Remaining && is_generated(row))
            .map(|(row, verdict)| {
                let row = ComparedRow {
                    content: row.payment.content(),
                    reference: row.payment.reference,
                    scope: Scope::All,
                    execution_time_ms: row.execution_time_ms,
                };
                (row, verdict)
            })
            .unzip();
        let matches = find_equal_payments(&self.outbox, &record, &compared_rows, None).await?;
        for (verdict, found) in compared_verdicts.into_iter().zip(matches) {
            if let Some(found) = found {
                let status = if self.allow_duplicate {
                    Status::Remaining
                } else {
                    Status::Withheld
                };
                *verdict = Verdict::new(status, found.describe_payment(), Some(found.batch_id));
            }
        }

        let mut report = Report::default();
        for (row, verdict) in rows.iter().zip(&verdicts) {
            *report.rows.entry(verdict.status).or_default() += 1;
            report.has_used_references |= matches!(row.claim, Claim::Open | Claim::Queued(_))
                && matches!(verdict.status, Status::Duplicate | Status::Conflict);
            if verdict.status == Status::Remaining {
                report.remaining_total += u128::from(row.payment.amount);
            }
        }
        if report.has_status(Status::Remaining) {
            write_remaining_rows(&remaining_path, rows, &verdicts)?;
            report.remaining_file = Some(remaining_path);
        }
        write_statuses(&status_path, rows, &verdicts)?;
        report.status_file = Some(status_path);
        Ok(report)
    }

    pub async fn close(self) -> Result<()> {
        Ok(self.outbox.close().await?)
    }
}
