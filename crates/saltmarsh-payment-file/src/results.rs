//! The results file: one row for each payment and each skipped row of the input. No run reads it.

use std::borrow::Cow;
use std::fmt::{Display, Write as _};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use saltmarsh_api::files::sync_parent_directory;
use saltmarsh_client::TransferReceipt;
use saltmarsh_client::outbox::BatchTag;
use saltmarsh_types::ParticipantId;
use tempfile::NamedTempFile;

use crate::input::{OPTIONAL_RESULTS_COLUMNS, RESULTS_COLUMNS, Row};
use crate::row_state::RowState;
use crate::rows::Rows;

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Keeps any extension but `.csv`, so that `PAYMENTS.001` and `PAYMENTS.002` get distinct paths.
pub(crate) fn replace_extension(input_path: &Path, extension: &str) -> PathBuf {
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

/// Prefixes an apostrophe if a spreadsheet would evaluate `text`, which is trimmed.
pub(crate) fn escape_formula(text: &str) -> Cow<'_, [u8]> {
    match text.starts_with(FORMULA_PREFIXES) {
        true => format!("'{text}").into_bytes().into(),
        false => text.as_bytes().into(),
    }
}

/// Removes the apostrophe that keeps a spreadsheet from evaluating a field of the results.
pub(crate) fn unescape_formula(text: &str) -> &str {
    (text.strip_prefix('\''))
        .filter(|rest| rest.starts_with(FORMULA_PREFIXES))
        .unwrap_or(text)
}

/// Formats a Unix time as RFC 3339 in UTC.
pub fn format_timestamp(timestamp_ms: u64) -> String {
    i64::try_from(timestamp_ms)
        .ok()
        .and_then(|timestamp_ms| jiff::Timestamp::from_millisecond(timestamp_ms).ok())
        .map_or_else(
            || format!("{timestamp_ms} ms"),
            |timestamp| format!("{timestamp:.3}"),
        )
}

pub(crate) fn write_results(path: &Path, rows: &Rows<'_>, is_registered: bool) -> Result<()> {
    replace_results_file(path, |output| {
        // Spreadsheets need the byte order mark to recognize UTF-8.
        output.write_all("\u{feff}".as_bytes())?;
        write_rows(output, rows, is_registered)
    })
}

/// Replaces the file at `path` atomically and durably, with mode 0600.
pub fn replace_results_file(
    path: &Path,
    write: impl FnOnce(&mut File) -> Result<()>,
) -> Result<()> {
    let replace_file = || {
        let mut output = NamedTempFile::new_in(path.with_file_name("."))?;
        write(output.as_file_mut())?;
        output.as_file().sync_all()?;
        output.persist(path).map_err(|failure| failure.error)?;
        anyhow::Ok(sync_parent_directory(path)?)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

fn write_rows(output: impl Write, rows: &Rows<'_>, is_registered: bool) -> Result<()> {
    let (file, identity) = (rows.file, &rows.identity);
    let mut writer = RowWriter {
        output: csv::WriterBuilder::new()
            .delimiter(file.delimiter)
            .buffer_capacity(1 << 20)
            .from_writer(output),
        buffer: String::new(),
    };
    // A reader that finds columns by name must not take the input's status for the row's.
    let source_names = file.source_names.iter().map(|name| {
        match RESULTS_COLUMNS.contains(&name.to_lowercase().as_str()) {
            true => format!("input_{name}"),
            false => name.clone(),
        }
    });
    let source_names: Vec<_> = source_names.collect();
    let source_names = source_names.iter().map(String::as_str);
    let optional_indexes = Vec::from_iter((0..OPTIONAL_RESULTS_COLUMNS.len()).filter(|&index| {
        (file.rows.iter().zip(rows.list_states())).any(|(row, state)| {
            list_optional_values(row, state, identity.participant)[index].is_some()
        })
    }));
    let optional_names = optional_indexes
        .iter()
        .map(|&index| OPTIONAL_RESULTS_COLUMNS[index]);
    writer.write_texts(
        RESULTS_COLUMNS
            .into_iter()
            .chain(source_names)
            .chain(optional_names),
    )?;
    writer.finish_row()?;

    let (run_id, run_tag) = (identity.run_id.as_str(), identity.run_tag());
    let no_batch = BatchFields::new(None, run_tag);
    let mut skipped_rows = file.skipped_line_numbers.iter().enumerate().peekable();
    let mut write_skipped_rows = |writer: &mut RowWriter<_>, end_line_number: usize| {
        while let Some((skipped_index, line_number)) =
            skipped_rows.next_if(|(_, line_number)| **line_number < end_line_number)
        {
            writer.write_values(&[line_number, &"skipped"])?;
            let fields = [""; 9].into_iter().chain([run_id, &no_batch.tag]);
            writer.write_texts(fields.chain(file.list_skipped_fields(skipped_index)))?;
            writer.write_texts(optional_indexes.iter().map(|_| ""))?;
            writer.finish_row()?;
        }
        anyhow::Ok(())
    };
    // Consecutive rows mostly share their batch, whose fields are formatted once.
    let (mut batch_key, mut batch) = (None, BatchFields::new(None, run_tag));
    for (row_index, (row, state)) in file.rows.iter().zip(rows.list_states()).enumerate() {
        write_skipped_rows(&mut writer, row.line_number)?;
        let receipt = state.get_receipt();
        if batch_key != receipt.map(|receipt| receipt.batch_key) {
            batch_key = receipt.map(|receipt| receipt.batch_key);
            batch = BatchFields::new(receipt, run_tag);
        }
        writer.write_values(&[
            &row.line_number,
            &state.get_status(is_registered),
            match state {
                RowState::Rejected(receipt) => &receipt.outcome,
                _ => &"",
            },
            &row.transfer.payer,
            &row.transfer.payee,
            &row.transfer.amount,
            // Until the registration, an edit of the file can give a derived reference to another row.
            match is_registered || !state.is_open() || row.transfer.reference.is_some() {
                true => &identity.references[row_index],
                false => &"",
            },
            &batch.id,
            receipt.map_or(&"", |receipt| &receipt.index),
        ])?;
        let fields = [&batch.height, &batch.time, run_id, &batch.tag].into_iter();
        writer.write_texts(fields.chain(file.list_source_fields(row_index)))?;
        let values = list_optional_values(row, state, identity.participant);
        for &index in &optional_indexes {
            writer.write_values(&[values[index].unwrap_or(&"")])?;
        }
        writer.finish_row()?;
    }
    write_skipped_rows(&mut writer, usize::MAX)?;
    Ok(writer.output.flush()?)
}

/// Returns the values under [`OPTIONAL_RESULTS_COLUMNS`]. The batch that accepted a hold can have
/// another signer than `participant`.
fn list_optional_values<'a>(
    row: &'a Row,
    state: &'a RowState,
    participant: ParticipantId,
) -> [Option<&'a dyn Display>; OPTIONAL_RESULTS_COLUMNS.len()] {
    let options = &row.transfer.options;
    let signer = state
        .get_receipt()
        .map(|receipt| &receipt.batch_key.participant);
    [
        options.original_reference.as_ref().map(|value| value as _),
        options.message_digest.as_ref().map(|value| value as _),
        signer
            .filter(|&&signer| signer != participant)
            .map(|value| value as _),
    ]
}

#[derive(Default)]
struct BatchFields {
    id: String,
    height: String,
    time: String,
    tag: String,
}

impl BatchFields {
    fn new(receipt: Option<&TransferReceipt>, run_tag: BatchTag) -> Self {
        match receipt {
            Some(receipt) => Self {
                id: receipt.batch_key.id.to_string(),
                height: receipt.cursor.height.to_string(),
                time: format_timestamp(receipt.timestamp_ms),
                tag: BatchTag::from_id(receipt.batch_key.id).to_string(),
            },
            None => Self {
                tag: run_tag.to_string(),
                ..Self::default()
            },
        }
    }
}

struct RowWriter<W: Write> {
    output: csv::Writer<W>,
    buffer: String,
}

impl<W: Write> RowWriter<W> {
    /// Appends `values`, which contain no text of the user, to the current row.
    fn write_values(&mut self, values: &[&dyn Display]) -> Result<()> {
        for value in values {
            self.buffer.clear();
            write!(self.buffer, "{value}")?;
            self.output.write_field(&self.buffer)?;
        }
        Ok(())
    }

    fn write_texts<'a>(&mut self, mut fields: impl Iterator<Item = &'a str>) -> Result<()> {
        Ok(fields.try_for_each(|field| self.output.write_field(escape_formula(field)))?)
    }

    fn finish_row(&mut self) -> Result<()> {
        Ok(self.output.write_record(None::<&[u8]>)?)
    }
}
