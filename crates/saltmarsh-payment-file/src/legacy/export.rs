//! The two files that a migration writes: the status of every row, and the rows that remain to be paid.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::replace_private_file;

use super::rows::OldRow;
use super::status::{Status, Verdict};
use crate::results::{escape_formula, format_timestamp};

/// A run needs no mapping for these.
const PAYMENT_COLUMNS: [&str; 6] = [
    "payer",
    "payee",
    "amount_minor_units",
    "reference",
    "execution_date",
    "note",
];
const STATUS_COLUMNS: [&str; 3] = ["status", "reason", "batch_id"];

pub fn write_statuses(path: &Path, rows: &[OldRow], verdicts: &[Verdict]) -> Result<()> {
    let records = rows.iter().zip(verdicts).map(|(row, verdict)| {
        let batch_id = verdict
            .batch_id
            .map(|id| id.to_string())
            .unwrap_or_default();
        let fields = [
            verdict.status.as_str().into(),
            verdict.reason.clone(),
            batch_id,
        ];
        fields.into_iter().chain(format_row(row))
    });
    let contents = encode_csv(&[&STATUS_COLUMNS[..], &PAYMENT_COLUMNS].concat(), records)?;
    Ok(replace_private_file(path, &contents)?)
}

/// It never replaces a file, because the user may have edited it, or begun to pay it.
pub fn write_remaining_rows(path: &Path, rows: &[OldRow], verdicts: &[Verdict]) -> Result<()> {
    let rows = rows
        .iter()
        .zip(verdicts)
        .filter(|(_, verdict)| verdict.status == Status::Remaining);
    let contents = encode_csv(&PAYMENT_COLUMNS, rows.map(|(row, _)| format_row(row)))?;
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Ok(replace_private_file(path, &contents)?)
        }
        result => {
            ensure!(
                result.with_context(|| format!("cannot read {}", path.display()))? == contents,
                "{} exists with other contents; move it to another directory, and repeat the command. A row that is in both files is paid once",
                path.display()
            );
            Ok(())
        }
    }
}

fn format_row(row: &OldRow) -> [String; PAYMENT_COLUMNS.len()] {
    let date = (row.execution_time_ms > 0).then(|| format_timestamp(row.execution_time_ms));
    let note = row.details.join(" ").replace(char::is_control, " ");
    [
        row.payment.payer.to_string(),
        row.payment.payee.to_string(),
        row.payment.amount.to_string(),
        row.payment.reference.to_string(),
        date.unwrap_or_default(),
        note.trim().into(),
    ]
}

fn encode_csv(
    header: &[&str],
    records: impl Iterator<Item = impl IntoIterator<Item = String>>,
) -> Result<Vec<u8>> {
    // Spreadsheets need the byte order mark to recognize UTF-8.
    let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
    writer.write_record(header)?;
    for record in records {
        writer.write_record(
            record
                .into_iter()
                .map(|field| escape_formula(&field).into_owned()),
        )?;
    }
    Ok(writer.into_inner()?)
}
