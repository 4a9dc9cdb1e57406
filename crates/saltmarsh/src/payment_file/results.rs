//! The results file: one row per payment, derived from the input and the journal.

use std::borrow::Cow;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::sync_parent_directory;

use super::input::PaymentFile;
use super::journal::{BatchState, Journal, ROWS_PER_BATCH};
use super::table::{Table, read_text};
use crate::output::format_timestamp;

const COLUMNS: [&str; 11] = [
    "line",
    "status",
    "reason",
    "payer",
    "payee",
    "amount_minor_units",
    "reference",
    "batch_id",
    "index",
    "height",
    "time",
];
const MAX_RESULTS_BYTES: usize = 2 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The file may outlive a killed process, so it must not state that a row is unpaid.
    BeforeSending,
    AfterSending,
}

#[derive(Default, serde::Serialize)]
pub struct Counts {
    pub settled_count: usize,
    pub rejected_count: usize,
    pub unknown_count: usize,
    pub unsent_count: usize,
}

pub fn count_rows(journal: &Journal, file: &PaymentFile) -> Counts {
    let mut counts = Counts::default();
    for (state, transfers) in journal
        .states()
        .iter()
        .zip(file.transfers.chunks(ROWS_PER_BATCH))
    {
        match state {
            BatchState::Unsent => counts.unsent_count += transfers.len(),
            BatchState::Signed(_) => counts.unknown_count += transfers.len(),
            BatchState::Final(_, execution) => {
                let settled_count = execution
                    .outcomes
                    .iter()
                    .filter(|outcome| outcome.is_settled())
                    .count();
                counts.settled_count += settled_count;
                counts.rejected_count += transfers.len() - settled_count;
            }
        }
    }
    counts
}

/// Replaces the file at `path` atomically and durably. It gets the permissions of `input_path`.
pub fn write_results(
    path: &Path,
    input_path: &Path,
    file: &PaymentFile,
    journal: &Journal,
    phase: Phase,
) -> Result<()> {
    let replace_file = || {
        ensure!(
            journal.is_committed(),
            "the journal has uncommitted records"
        );
        // The journal's lock excludes other writers, and a fixed name leaves no orphaned files.
        let temporary_path = path.with_added_extension("tmp");
        let mode = input_path
            .metadata()
            .map_or(0, |metadata| metadata.mode() & 0o666)
            | 0o600;
        let mut output = std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(mode)
            .open(&temporary_path)?;
        // Spreadsheets need the byte order mark to recognize UTF-8.
        output.write_all("\u{feff}".as_bytes())?;
        write_rows(&mut output, file, journal.states(), phase)?;
        output.sync_all()?;
        std::fs::rename(&temporary_path, path)?;
        anyhow::Ok(sync_parent_directory(path)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

fn write_rows(
    output: impl Write,
    file: &PaymentFile,
    states: &[BatchState],
    phase: Phase,
) -> Result<()> {
    let mut writer = csv::WriterBuilder::new()
        .delimiter(file.delimiter)
        .buffer_capacity(1 << 20)
        .from_writer(output);
    let extra_names = file.extra_names.iter().map(|name| escape_formula(name));
    writer.write_record(COLUMNS.map(escape_formula).into_iter().chain(extra_names))?;
    let mut extra_fields = file.extra_fields.iter().map(escape_formula);
    let mut rows = file.transfers.iter().zip(&file.line_numbers);
    for state in states {
        let (batch_id, execution) = match state {
            BatchState::Unsent => (None, None),
            BatchState::Signed(batch_id) => (Some(batch_id), None),
            BatchState::Final(batch_id, execution) => (Some(batch_id), Some(execution)),
        };
        let batch_id_text = format_optional(batch_id);
        let height = format_optional(execution.map(|execution| execution.height));
        let time =
            format_optional(execution.map(|execution| format_timestamp(execution.timestamp_ms)));
        for (index, (transfer, line_number)) in rows.by_ref().take(ROWS_PER_BATCH).enumerate() {
            let (status, reason) = match execution.map(|execution| execution.outcomes[index]) {
                Some(outcome) if outcome.is_settled() => ("settled", None),
                Some(outcome) => ("rejected", Some(outcome)),
                None if batch_id.is_none() && phase == Phase::AfterSending => ("unsent", None),
                None => ("unknown", None),
            };
            for field in [
                &line_number.to_string(),
                status,
                &format_optional(reason),
                &transfer.payer.to_string(),
                &transfer.payee.to_string(),
                &transfer.amount.to_string(),
                &format_optional(transfer.reference),
                &batch_id_text,
                &format_optional(batch_id.and(Some(index))),
                &height,
                &time,
            ] {
                writer.write_field(field)?;
            }
            writer.write_record(extra_fields.by_ref().take(file.extra_names.len()))?;
        }
    }
    Ok(writer.flush()?)
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Prefixes an apostrophe if a spreadsheet would evaluate `text`, which is trimmed.
fn escape_formula(text: &str) -> Cow<'_, [u8]> {
    if text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
        format!("'{text}").into_bytes().into()
    } else {
        text.as_bytes().into()
    }
}

/// Fails if the results at `path` name a batch that `journal` lacks, as an old backup of it would.
pub fn check_journal_coverage(path: &Path, journal: &Journal) -> Result<()> {
    let text = read_text(path, MAX_RESULTS_BYTES)?;
    let find_column =
        |record: &csv::StringRecord| record.iter().position(|name| name == "batch_id");
    let mut table = Table::find_header(&text, |record| find_column(record).is_some())
        .with_context(|| {
            format!(
                "{} has no batch_id column and would be overwritten; rename it",
                path.display()
            )
        })?;
    let column_index = find_column(&table.record).expect("the header has the column");
    while table.read_record() {
        if let Ok(batch_id) = table.get_field(column_index).parse()
            && !journal.has_batch(&batch_id)
        {
            bail!(
                "the journal is older than {}: it lacks batch {batch_id}; restore the latest journal",
                path.display()
            );
        }
    }
    Ok(())
}
