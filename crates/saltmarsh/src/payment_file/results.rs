//! The results file: one row for each payment and each skipped row of the input.

use std::borrow::Cow;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use csv::StringRecord;
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_types::{BatchId, Height, Reference, Transfer};

use super::file::PaymentFile;
use super::journal::list_journals;
use super::state::{RowReceipt, RowState};
use super::table::Table;
use crate::files::read_file;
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
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const MAX_RESULTS_BYTES: usize = 2 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The file may outlive a killed process, so it must not state that a row is unpaid.
    BeforeSending,
    AfterSending,
}

/// Keeps any extension but `.csv`, so that `PAYMENTS.001` and `PAYMENTS.002` have their own results.
fn replace_extension(input_path: &Path, extension: &str) -> PathBuf {
    match input_path.extension() {
        Some(old_extension) if old_extension.eq_ignore_ascii_case("csv") => {
            input_path.with_extension(extension)
        }
        _ => input_path.with_added_extension(extension),
    }
}

pub fn get_results_path(input_path: &Path) -> PathBuf {
    replace_extension(input_path, "results.csv")
}

pub fn get_previous_results_path(input_path: &Path) -> PathBuf {
    replace_extension(input_path, "previous-results.csv")
}

/// Returns the path of the last run's results. Releases up to 0.3.0 replaced every extension, so
/// their results are those of `input_path` unless another file with its stem has a journal.
pub fn find_results_path(input_path: &Path) -> Result<PathBuf> {
    let (path, old_path) = (
        get_results_path(input_path),
        input_path.with_extension("results.csv"),
    );
    let is_old = !path.try_exists()?
        && old_path.try_exists()?
        && list_journals(&input_path.with_file_name(""))?.all(|(journal_path, _)| {
            let other_path = journal_path.with_extension("");
            other_path == input_path || other_path.file_stem() != input_path.file_stem()
        });
    Ok(if is_old { old_path } else { path })
}

/// Replaces the file at `path` atomically and durably, with mode 0600. `rows` has the state and the
/// reference of each transfer in `file`.
pub fn write_results<'a>(
    path: &Path,
    file: &PaymentFile,
    rows: impl Iterator<Item = (&'a RowState, Option<Reference>)>,
    phase: Phase,
) -> Result<()> {
    let replace_file = || {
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
        write_rows(&mut output, file, rows, phase)?;
        output.sync_all()?;
        std::fs::rename(&temporary_path, path)?;
        anyhow::Ok(sync_parent_directory(path)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

fn write_rows<'a>(
    output: impl Write,
    file: &PaymentFile,
    rows: impl Iterator<Item = (&'a RowState, Option<Reference>)>,
    phase: Phase,
) -> Result<()> {
    let mut writer = csv::WriterBuilder::new()
        .delimiter(file.delimiter)
        .buffer_capacity(1 << 20)
        .from_writer(output);
    // A reader that finds columns by name must not take the input's status for the row's.
    let format_name = |name: &String| match COLUMNS.contains(&name.as_str()) {
        true => format!("input_{name}"),
        false => name.clone(),
    };
    let names: Vec<_> = file.get_detail_names().iter().map(format_name).collect();
    let extra_names = names.iter().map(|name| escape_formula(name));
    writer.write_record(COLUMNS.map(escape_formula).into_iter().chain(extra_names))?;
    let mut skipped_line_numbers = file.skipped_line_numbers.iter().peekable();
    let mut skipped_fields = file.skipped_fields.iter().map(escape_formula);
    let mut write_skipped_rows = |writer: &mut csv::Writer<_>, end_line_number: usize| {
        while let Some(line_number) =
            skipped_line_numbers.next_if(|&&number| number < end_line_number)
        {
            let fields = [line_number.to_string(), "skipped".into()];
            for index in 0..COLUMNS.len() {
                writer.write_field(fields.get(index).map_or("", String::as_str))?;
            }
            let fields = skipped_fields.by_ref().take(file.extra_names.len());
            writer.write_record(fields.skip(file.results_column_count))?;
        }
        csv::Result::Ok(())
    };
    // Consecutive rows mostly share their batch, whose fields are formatted once.
    let mut batch_fields = (None, <[String; 3]>::default());
    for (row_index, (state, reference)) in rows.enumerate() {
        let (transfer, line_number) = (&file.transfers[row_index], file.line_numbers[row_index]);
        write_skipped_rows(&mut writer, line_number)?;
        let (status, reason) = describe_state(state, phase);
        let (batch_id, index) = state.get_position().unzip();
        if batch_fields.0 != batch_id {
            let receipt = state.get_receipt();
            let fields = [
                format_optional(batch_id),
                format_optional(receipt.map(|receipt| receipt.height)),
                format_optional(receipt.map(|receipt| format_timestamp(receipt.timestamp_ms))),
            ];
            batch_fields = (batch_id, fields);
        }
        let [batch_id, height, time] = &batch_fields.1;
        for field in [
            &line_number.to_string(),
            status,
            &reason,
            &transfer.payer.to_string(),
            &transfer.payee.to_string(),
            &transfer.amount.to_string(),
            &format_optional(reference),
            batch_id,
            &format_optional(index),
            height,
            time,
        ] {
            writer.write_field(field)?;
        }
        writer.write_record(file.list_details(row_index).map(escape_formula))?;
    }
    write_skipped_rows(&mut writer, usize::MAX)?;
    Ok(writer.flush()?)
}

/// Returns the row's `status` and `reason`.
fn describe_state(state: &RowState, phase: Phase) -> (&'static str, Cow<'static, str>) {
    match state {
        RowState::Unsent if phase == Phase::AfterSending => ("unsent", "".into()),
        RowState::Unsent | RowState::Unknown | RowState::Unverifiable | RowState::Blocked(..) => {
            ("unknown", "".into())
        }
        RowState::Unconfirmed(_) => ("unconfirmed", "reference_already_used".into()),
        RowState::Withheld => ("unconfirmed", "equal_transfer_exists".into()),
        RowState::Conflict => ("rejected", "reference_conflict".into()),
        RowState::Final(receipt) if !receipt.outcome.is_settled() => {
            ("rejected", receipt.outcome.to_string().into())
        }
        RowState::Final(receipt) if receipt.is_repeated => ("settled", "already_paid".into()),
        RowState::Final(_) => ("settled", "".into()),
    }
}

pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Prefixes an apostrophe if a spreadsheet would evaluate `text`, which is trimmed.
fn escape_formula(text: &str) -> Cow<'_, [u8]> {
    if text.starts_with(FORMULA_PREFIXES) {
        format!("'{text}").into_bytes().into()
    } else {
        text.as_bytes().into()
    }
}

pub fn unescape_formula(text: &str) -> &str {
    text.strip_prefix('\'')
        .filter(|rest| rest.starts_with(FORMULA_PREFIXES))
        .unwrap_or(text)
}

/// A payment in a results file.
pub struct ResultsRow<'a> {
    header: &'a StringRecord,
    table: &'a Table<'a>,
}

impl ResultsRow<'_> {
    pub fn get_field(&self, name: &str) -> &str {
        let index = COLUMNS.iter().position(|column| *column == name);
        self.table.get_field(index.expect("name is one of COLUMNS"))
    }

    pub fn is_rejected(&self) -> bool {
        self.get_field("status") == "rejected"
    }

    pub fn get_reference(&self) -> Option<Reference> {
        self.get_field("reference").parse().ok()
    }

    pub fn get_transfer(&self) -> Option<Transfer> {
        Some(Transfer {
            payer: self.get_field("payer").parse().ok()?,
            payee: self.get_field("payee").parse().ok()?,
            amount: self.get_field("amount_minor_units").parse().ok()?,
            reference: self.get_reference(),
        })
    }

    /// Returns the batch ID, and the index in that batch.
    pub fn get_position(&self) -> Option<(BatchId, u16)> {
        self.get_field("batch_id")
            .parse()
            .ok()
            .zip(self.get_field("index").parse().ok())
    }

    pub fn get_rejection(&self) -> Option<RowReceipt> {
        let (batch_id, index) = self.get_position()?;
        let time: jiff::Timestamp = self.get_field("time").parse().ok()?;
        Some(RowReceipt {
            batch_id,
            index,
            height: Height(self.get_field("height").parse().ok()?),
            timestamp_ms: time.as_millisecond().try_into().ok()?,
            outcome: serde_json::from_value(self.get_field("reason").into()).ok()?,
            is_repeated: false,
        })
        .filter(|receipt| !receipt.outcome.is_settled())
    }

    pub fn list_extra_names(&self) -> impl Iterator<Item = &str> {
        self.header.iter().skip(COLUMNS.len())
    }

    pub fn list_extra_fields(&self) -> impl Iterator<Item = &str> {
        (COLUMNS.len()..self.header.len())
            .map(|index| unescape_formula(self.table.get_field(index)))
    }
}

/// Passes each payment in the results file at `path` to `handle_row`.
pub fn read_results(
    path: &Path,
    mut handle_row: impl FnMut(&ResultsRow<'_>) -> Result<()>,
) -> Result<()> {
    let contents = read_file(path, MAX_RESULTS_BYTES)?;
    let text = encoding_rs::UTF_8.decode(&contents).0;
    let mut table = Table::find_header(&text, |table| {
        table.record.iter().take(COLUMNS.len()).eq(COLUMNS)
    })
    .with_context(|| {
        format!(
            "{} lacks the columns of a results file; rename it",
            path.display()
        )
    })?;
    let header = table.record.clone();
    while table.read_record()? {
        let row = ResultsRow {
            header: &header,
            table: &table,
        };
        if row.get_field("status") != "skipped" {
            handle_row(&row)?;
        }
    }
    Ok(())
}
