//! The results file: one row per payment, derived from the input and the journal.

use std::borrow::Cow;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_types::{BatchId, Height};

use super::input::PaymentFile;
use super::journal::{BatchState, FirstPayment, Journal, RowState};
use super::table::Table;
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
    /// The settled rows whose references another file or command paid.
    pub already_paid_count: usize,
    pub rejected_count: usize,
    pub unknown_count: usize,
    pub unsent_count: usize,
}

pub fn count_rows(journal: &Journal) -> Counts {
    let mut counts = Counts::default();
    for row in journal.list_rows() {
        *match row {
            RowState::Repeated(_) => &mut counts.already_paid_count,
            RowState::InBatch(BatchState::Unsent, _) => &mut counts.unsent_count,
            RowState::InBatch(BatchState::Signed(_), _) => &mut counts.unknown_count,
            RowState::InBatch(BatchState::Final(_, execution), index)
                if execution.outcomes[index].is_settled() =>
            {
                &mut counts.settled_count
            }
            RowState::InBatch(BatchState::Final(..), _) => &mut counts.rejected_count,
        } += 1;
    }
    counts.settled_count += counts.already_paid_count;
    counts
}

/// Replaces the file at `path` atomically and durably. It gets mode 0600.
pub fn write_results(
    path: &Path,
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
        let _ = std::fs::remove_file(&temporary_path);
        let mut output = std::fs::File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(&temporary_path)?;
        // Spreadsheets need the byte order mark to recognize UTF-8.
        output.write_all("\u{feff}".as_bytes())?;
        write_rows(&mut output, file, journal, phase)?;
        output.sync_all()?;
        std::fs::rename(&temporary_path, path)?;
        anyhow::Ok(sync_parent_directory(path)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

fn write_rows(
    output: impl Write,
    file: &PaymentFile,
    journal: &Journal,
    phase: Phase,
) -> Result<()> {
    let mut writer = csv::WriterBuilder::new()
        .delimiter(file.delimiter)
        .buffer_capacity(1 << 20)
        .from_writer(output);
    let extra_names = file.extra_names.iter().map(|name| escape_formula(name));
    writer.write_record(COLUMNS.map(escape_formula).into_iter().chain(extra_names))?;
    let mut extra_fields = file.extra_fields.iter().map(escape_formula);
    let rows = file.transfers.iter().zip(&file.line_numbers);
    // Consecutive rows mostly share their batch, whose fields are formatted once.
    let mut batch_fields = (None, <[String; 3]>::default());
    for ((transfer, line_number), row) in rows.zip(journal.list_rows()) {
        let (status, reason, position) = describe_row(row, phase);
        let batch = position.map(|position| (position.batch_id, position.block));
        if batch_fields.0 != batch {
            let block = batch.and_then(|(_, block)| block);
            let fields = [
                format_optional(batch.map(|(batch_id, _)| batch_id)),
                format_optional(block.map(|(height, _)| height)),
                format_optional(block.map(|(_, timestamp_ms)| format_timestamp(timestamp_ms))),
            ];
            batch_fields = (batch, fields);
        }
        let [batch_id, height, time] = &batch_fields.1;
        for field in [
            &line_number.to_string(),
            status,
            &reason,
            &transfer.payer.to_string(),
            &transfer.payee.to_string(),
            &transfer.amount.to_string(),
            &format_optional(transfer.reference),
            batch_id,
            &format_optional(position.map(|position| position.index)),
            height,
            time,
        ] {
            writer.write_field(field)?;
        }
        writer.write_record(extra_fields.by_ref().take(file.extra_names.len()))?;
    }
    Ok(writer.flush()?)
}

#[derive(Clone, Copy)]
struct Position {
    batch_id: BatchId,
    index: usize,
    /// The height and timestamp, if the batch is final.
    block: Option<(Height, u64)>,
}

/// Returns the row's `status`, its `reason`, and where it was sent.
fn describe_row(row: RowState<'_>, phase: Phase) -> (&'static str, String, Option<Position>) {
    let locate_row = |batch_id, index, block| {
        Some(Position {
            batch_id,
            index,
            block,
        })
    };
    match row {
        RowState::Repeated(FirstPayment(batch_id, index, height, timestamp_ms)) => (
            "settled",
            "already_paid".into(),
            locate_row(batch_id, index.into(), Some((height, timestamp_ms))),
        ),
        RowState::InBatch(BatchState::Unsent, _) if phase == Phase::AfterSending => {
            ("unsent", String::new(), None)
        }
        RowState::InBatch(BatchState::Unsent, _) => ("unknown", String::new(), None),
        RowState::InBatch(BatchState::Signed(batch), index) => (
            "unknown",
            String::new(),
            locate_row(batch.key().id, index, None),
        ),
        RowState::InBatch(BatchState::Final(batch_id, execution), index) => {
            let position = locate_row(
                *batch_id,
                index,
                Some((execution.height, execution.timestamp_ms)),
            );
            match execution.outcomes[index] {
                outcome if outcome.is_settled() => ("settled", String::new(), position),
                outcome => ("rejected", outcome.to_string(), position),
            }
        }
    }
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
    let contents = crate::files::read_file(path, MAX_RESULTS_BYTES)?;
    let text = encoding_rs::UTF_8.decode(&contents).0;
    let find_column =
        |record: &csv::StringRecord| record.iter().position(|name| name == "batch_id");
    let mut table = Table::find_header(&text, |table| find_column(&table.record).is_some())
        .with_context(|| {
            format!(
                "{} has no batch_id column and would be overwritten; rename it",
                path.display()
            )
        })?;
    let column_index = find_column(&table.record).expect("the header has the column");
    while table.read_record()? {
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
