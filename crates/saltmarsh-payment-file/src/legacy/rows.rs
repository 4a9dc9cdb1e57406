//! The rows of an old payment file. A journal of release 0.4.0 has them. Earlier journals have only their
//! digest, so the rows come from the results or the payment file, and must match that digest.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use csv::StringRecord;
use saltmarsh_api::files::read_bytes;
use saltmarsh_client::outbox::Payment;
use saltmarsh_client::{Participant, parse_reference};
use saltmarsh_types::{BatchId, Digest, Encode, Height, Outcome, Reference, Transfer};
use serde::Deserialize;

use super::generated::{find_first_reference, generate_reference};
use super::journal::Version;
use crate::input::{
    FormatOptions, PaymentFile, RESULTS_COLUMNS, Table, check_reference, normalize_name,
    parse_payment_file, read_input,
};
use crate::results::{get_results_path, unescape_formula};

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
    /// Likewise, for a payment that was queued after the block at this height.
    Queued(Height),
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
    /// `None` unless the details are known to be those that the earlier release read.
    pub detail_names: Option<Vec<String>>,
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
        let input = async {
            parse_payment_file(&read_input(input_path)?, format, participant, |_, _| {}).await
        }
        .await;
        let file = input.and_then(|input| {
            Self::from_input(&input, version).context("the payment file has other payments")
        });
        file.map_err(|cause| anyhow!(
            "its rows are unknown, because neither {} nor {} has the payments that it was created for ({}). Restore one of them, and pass --mapping if the payment file needs one; or compare the rows with `saltmarsh statement`, pay the unpaid ones from a new file, and move the journal to another directory",
            paths[1].display(),
            input_path.display(),
            // Further lines are the draft of a mapping.
            format!("{cause:#}").lines().next().unwrap_or_default()
        ))
    }

    fn decode_manifest(detail_names: &[String], encoding: &[u8]) -> Result<Self> {
        let mut reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .from_reader(encoding);
        let rows = (reader.records())
            .map(|record| parse_manifest_row(&record?).context("a stored row is invalid"));
        Ok(Self {
            rows: rows.collect::<Result<_>>()?,
            detail_names: Some(detail_names.into()),
        })
    }

    /// Returns `None` unless an earlier release wrote the file at `path` for `version`. It can be sorted.
    fn read_results(path: &Path, version: &Version) -> Option<Self> {
        let contents = read_bytes(path, MAX_RESULTS_BYTES).ok()?;
        let text = encoding_rs::UTF_8.decode(&contents).0;
        let mut table = Table::find_header(&text, |table| {
            let names = table.record.iter().zip(RESULTS_COLUMNS);
            names
                .take_while(|(name, expected)| name == expected)
                .count()
                == RESULTS_COLUMN_COUNT
        })?;
        let names = table.record.iter().skip(RESULTS_COLUMN_COUNT);
        let detail_names = Vec::from_iter(names.map(String::from));
        let mut rows = Vec::new();
        while table.read_record().ok()? {
            if table.get_field(1) != "skipped" {
                rows.push(ResultsRow::parse_row(&table, detail_names.len())?);
            }
        }
        rows.sort_by_key(|row| row.line_number);
        let is_own = |reference: &Reference| {
            find_first_reference(*reference) != Some(version.first_reference)
        };
        let transfers = rows.iter().map(|row| Transfer {
            reference: row.transfer.reference.filter(is_own),
            ..row.transfer.clone()
        });
        // Results that a later release restored have the references that release 0.1.0 or 0.2.0 ignored.
        if match_digest(transfers, version)? == DigestMatch::WithoutReferences
            && !version.has_ignored_columns()
        {
            return None;
        }
        let ignored_references =
            list_ignored_references(&rows, &detail_names).filter(|_| version.has_ignored_columns());
        let rows = rows.into_iter().enumerate().map(|(index, row)| {
            let ignored = ignored_references
                .as_ref()
                .and_then(|references| references[index]);
            let generated = generate_reference(version.first_reference, index);
            OldRow {
                payment: build_payment(
                    &row.transfer,
                    row.transfer.reference.or(ignored).unwrap_or(generated),
                ),
                claim: row.claim,
                execution_time_ms: 0,
                details: row.details,
            }
        });
        Some(Self {
            rows: rows.collect(),
            detail_names: Some(detail_names),
        })
    }

    /// The digest covers no date and no other column, so `input` can be the next period's equal file.
    /// Its details are therefore only copied to the export.
    fn from_input(input: &PaymentFile, version: &Version) -> Option<Self> {
        let digest_match =
            match_digest(input.rows.iter().map(|row| row.transfer.clone()), version)?;
        let rows = input.rows.iter().enumerate().map(|(index, row)| {
            let own =
                (row.transfer.reference).filter(|_| digest_match == DigestMatch::WithReferences);
            let generated = generate_reference(version.first_reference, index);
            OldRow {
                payment: build_payment(&row.transfer, own.unwrap_or(generated)),
                claim: Claim::Open,
                execution_time_ms: 0,
                details: input.list_source_fields(index).map(String::from).collect(),
            }
        });
        Some(Self {
            rows: rows.collect(),
            detail_names: None,
        })
    }
}

struct ResultsRow {
    line_number: usize,
    /// It has the reference that was or would be sent, if any.
    transfer: Transfer,
    claim: Claim,
    details: Vec<String>,
}

impl ResultsRow {
    fn parse_row(table: &Table<'_>, detail_count: usize) -> Option<Self> {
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
        let details = (RESULTS_COLUMN_COUNT..).take(detail_count);
        Some(Self {
            line_number: line.parse().ok()?,
            transfer: Transfer {
                payer: payer.parse().ok()?,
                payee: payee.parse().ok()?,
                amount: amount.parse().ok()?,
                reference: reference.parse().ok(),
                options: Default::default(),
            },
            claim: match (status, batch_id.parse().ok(), outcome) {
                ("rejected", Some(batch_id), Some(outcome)) => {
                    Claim::Rejected(Rejection { batch_id, outcome })
                }
                ("rejected" | "unconfirmed", ..) => Claim::Unpaid,
                (_, Some(batch_id), _) => Claim::Sent(batch_id),
                _ => Claim::Open,
            },
            details: details
                .map(|index| unescape_formula(table.get_field(index)).into())
                .collect(),
        })
    }
}

/// Returns the `EndToEndId` of each row, unless the column is absent or repeats a value. Release 0.4.0
/// could pay such a file only with generated references.
fn list_ignored_references(
    rows: &[ResultsRow],
    detail_names: &[String],
) -> Option<Vec<Option<Reference>>> {
    let (column, mut seen) = (find_end_to_end_column(detail_names)?, HashSet::new());
    let references = Vec::from_iter(
        rows.iter()
            .map(|row| parse_ignored_reference(&row.details[column])),
    );
    let is_unique = references
        .iter()
        .flatten()
        .all(|&reference| seen.insert(reference));
    is_unique.then_some(references)
}

#[derive(PartialEq, Eq)]
enum DigestMatch {
    WithReferences,
    /// The run ignored the reference column.
    WithoutReferences,
}

fn match_digest(
    transfers: impl Iterator<Item = Transfer> + Clone,
    version: &Version,
) -> Option<DigestMatch> {
    if compute_digest(transfers.clone()) == version.payments_digest {
        return Some(DigestMatch::WithReferences);
    }
    let unreferenced = transfers.map(|transfer| Transfer {
        reference: None,
        ..transfer
    });
    (compute_digest(unreferenced) == version.payments_digest)
        .then_some(DigestMatch::WithoutReferences)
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
        options: Default::default(),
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
            options: Default::default(),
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
