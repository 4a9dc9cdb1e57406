//! The rows of an old payment file. A journal of release 0.4.0 has them. Earlier journals have only their
//! digest, so the rows come from the results or the payment file, and must match that digest.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use csv::StringRecord;
use saltmarsh_api::files::read_bytes;
use saltmarsh_client::outbox::Payment;
use saltmarsh_client::{Participant, parse_reference};
use saltmarsh_types::{BatchId, Digest, Encode, Outcome, Reference, Transfer};
use serde::Deserialize;

use super::generated::{find_first_reference, generate_reference};
use super::journal::Version;
use crate::input::{
    FormatOptions, PaymentFile, RESULTS_COLUMNS, Table, check_reference, normalize_name,
    read_payment_file,
};
use crate::results::get_results_path;

/// Old results have this many of the [`RESULTS_COLUMNS`], and then the payment file's other columns.
const RESULTS_COLUMN_COUNT: usize = 11;
/// The fields of a manifest's row that precede its details.
const MANIFEST_FIELD_COUNT: usize = 8;
const MAX_RESULTS_BYTES: usize = 2 << 30;

/// What the earlier release knew about a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    /// Its result, if any, is under its reference.
    Open,
    /// Another payment had its reference.
    Unpaid,
    Rejected(Rejection),
    /// This batch has paid it or may have, possibly without its reference.
    Sent(BatchId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Rejection {
    pub batch_id: BatchId,
    pub outcome: Outcome,
}

pub struct OldRow {
    /// It has the reference that release 0.4.0 would send.
    pub payment: Payment,
    pub claim: Claim,
    /// The earliest reading of its execution date, or 0 if that is absent or unknown.
    pub execution_time_ms: u64,
    /// The values of its other columns.
    pub details: Vec<String>,
}

#[derive(Default)]
pub struct OldFile {
    pub rows: Vec<OldRow>,
    pub detail_names: Vec<String>,
}

impl OldFile {
    pub async fn load(
        input_path: &Path,
        version: &Version,
        format: &FormatOptions,
        participant: &Participant,
    ) -> Result<Self> {
        if let Some((detail_names, encoding)) = &version.manifest {
            return Self::decode_manifest(detail_names, encoding);
        }
        // Releases up to 0.3.0 replaced every extension.
        let paths: [PathBuf; 2] = [
            get_results_path(input_path),
            input_path.with_extension("results.csv"),
        ];
        if let Some(file) = paths
            .iter()
            .find_map(|path| Self::read_results(path, version))
        {
            return Ok(file);
        }
        let input = read_payment_file(input_path, format, participant, |_, _| {}).await;
        match input
            .ok()
            .and_then(|input| Self::from_input(&input, version))
        {
            Some(file) => Ok(file),
            None => bail!(
                "its rows are unknown, because neither {} nor {} has the payments that it was created for. Restore one of them, and pass --mapping if the payment file needs one; or compare the rows with `saltmarsh statement`, pay the unpaid ones from a new file, and move the journal to another directory",
                paths[1].display(),
                input_path.display()
            ),
        }
    }

    fn decode_manifest(detail_names: &[String], encoding: &[u8]) -> Result<Self> {
        let mut reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .from_reader(encoding);
        let rows = (reader.records())
            .map(|record| parse_manifest_row(&record?).context("a stored row is invalid"));
        Ok(Self {
            rows: rows.collect::<Result<_>>()?,
            detail_names: detail_names.into(),
        })
    }

    /// Returns `None` unless the file at `path` has the payments of `version`, in any order.
    fn read_results(path: &Path, version: &Version) -> Option<Self> {
        let contents = read_bytes(path, MAX_RESULTS_BYTES).ok()?;
        let text = encoding_rs::UTF_8.decode(&contents).0;
        let columns = &RESULTS_COLUMNS[..RESULTS_COLUMN_COUNT];
        let mut table = Table::find_header(&text, |table| {
            table
                .record
                .iter()
                .take(columns.len())
                .eq(columns.iter().copied())
        })?;
        let detail_names =
            Vec::from_iter(table.record.iter().skip(columns.len()).map(String::from));
        let mut rows = Vec::new();
        while table.read_record().ok()? {
            let [
                line,
                status,
                reason,
                payer,
                payee,
                amount,
                reference,
                batch_id,
            ] = std::array::from_fn(|index| table.get_field(index));
            let outcome = serde_json::from_value(reason.into()).ok();
            let claim = match (status, batch_id.parse().ok(), outcome) {
                ("skipped", ..) => continue,
                ("rejected", Some(batch_id), Some(outcome)) => {
                    Claim::Rejected(Rejection { batch_id, outcome })
                }
                ("rejected" | "unconfirmed", ..) => Claim::Unpaid,
                (_, Some(batch_id), _) => Claim::Sent(batch_id),
                _ => Claim::Open,
            };
            let is_own = |reference: &Reference| {
                find_first_reference(*reference) != Some(version.first_reference)
            };
            let transfer = Transfer {
                payer: payer.parse().ok()?,
                payee: payee.parse().ok()?,
                amount: amount.parse().ok()?,
                reference: reference.parse().ok().filter(is_own),
            };
            let details = (0..detail_names.len())
                .map(|index| unescape_formula(table.get_field(columns.len() + index)).into());
            rows.push((
                line.parse::<usize>().ok()?,
                (transfer, claim, 0, details.collect()),
            ));
        }
        rows.sort_by_key(|(line_number, _)| *line_number);
        Self::verify_rows(
            rows.into_iter().map(|(_, row)| row).collect(),
            detail_names,
            version,
        )
    }

    fn from_input(input: &PaymentFile, version: &Version) -> Option<Self> {
        let rows = input.rows.iter().enumerate().map(|(index, row)| {
            let details = input.list_source_fields(index).map(String::from).collect();
            (
                row.transfer,
                Claim::Open,
                row.execution_time.earliest_ms,
                details,
            )
        });
        Self::verify_rows(rows.collect(), input.source_names.clone(), version)
    }

    /// Each row has its transfer with its own reference, its claim, its execution time and its details.
    fn verify_rows(
        rows: Vec<(Transfer, Claim, u64, Vec<String>)>,
        detail_names: Vec<String>,
        version: &Version,
    ) -> Option<Self> {
        let transfers = rows.iter().map(|row| row.0);
        // Releases 0.1.0 and 0.2.0 ignored most reference columns.
        let unreferenced = transfers.clone().map(|transfer| Transfer {
            reference: None,
            ..transfer
        });
        let digest = version.payments_digest;
        if compute_digest(transfers) != digest && compute_digest(unreferenced) != digest {
            return None;
        }
        let column =
            find_end_to_end_column(&detail_names).filter(|_| version.has_ignored_columns());
        let rows = rows.into_iter().enumerate().map(
            |(index, (transfer, claim, execution_time_ms, details))| {
                let ignored = column.and_then(|column| parse_ignored_reference(&details[column]));
                let reference = (transfer.reference.or(ignored))
                    .unwrap_or_else(|| generate_reference(version.first_reference, index));
                OldRow {
                    payment: build_payment(&transfer, reference),
                    claim,
                    execution_time_ms,
                    details,
                }
            },
        );
        Some(Self {
            rows: rows.collect(),
            detail_names,
        })
    }
}

/// Releases since 0.3.0 take this column as the reference without a mapping.
pub fn find_end_to_end_column(detail_names: &[String]) -> Option<usize> {
    (detail_names.iter()).position(|name| normalize_name(name) == "ENDTOENDID")
}

/// Returns `None` for a placeholder, and for a value whose bytes were invalid in the file's encoding.
pub fn parse_ignored_reference(value: &str) -> Option<Reference> {
    let reference = parse_reference(value);
    (check_reference(reference).is_ok() && !value.contains(char::REPLACEMENT_CHARACTER))
        .then_some(reference)
}

pub fn build_payment(transfer: &Transfer, reference: Reference) -> Payment {
    Payment {
        reference,
        payer: transfer.payer,
        payee: transfer.payee,
        amount: transfer.amount,
    }
}

fn parse_manifest_row(record: &StringRecord) -> Option<OldRow> {
    let claim = match record.get(4)? {
        "open" => Claim::Open,
        "unpaid" => Claim::Unpaid,
        text if text.starts_with('{') => Claim::Rejected(serde_json::from_str(text).ok()?),
        text => Claim::Sent(text.split_once(' ')?.0.parse().ok()?),
    };
    Some(OldRow {
        payment: Payment {
            payer: record[0].parse().ok()?,
            payee: record[1].parse().ok()?,
            amount: record[2].parse().ok()?,
            reference: record[3].parse().ok()?,
        },
        claim,
        execution_time_ms: record.get(5)?.parse().ok()?,
        details: record
            .iter()
            .skip(MANIFEST_FIELD_COUNT)
            .map(String::from)
            .collect(),
    })
}

fn compute_digest(transfers: impl Iterator<Item = Transfer>) -> Digest {
    let mut encoding = Vec::new();
    transfers.for_each(|transfer| transfer.encode(&mut encoding));
    saltmarsh_crypto::hash_parts(&[b"SM1:PAYF", &encoding])
}

/// Removes the apostrophe that keeps a spreadsheet from evaluating a field of the results.
fn unescape_formula(text: &str) -> &str {
    (text.strip_prefix('\''))
        .filter(|rest| rest.starts_with(crate::results::FORMULA_PREFIXES))
        .unwrap_or(text)
}
