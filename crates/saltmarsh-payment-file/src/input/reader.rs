//! Reads a payment file from a path, in the format that the user describes.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use jiff::Timestamp;
use saltmarsh_api::files::read_bytes;
use saltmarsh_client::Participant;

use super::amount::{AmountFormat, AmountUnit, DecimalSeparator};
use super::columns::RoleResolver;
use super::draft::Draft;
use super::encoding::DecodedText;
use super::file::PaymentFile;
use super::ledger::LedgerFacts;
use super::mapping::{Mapping, Role, normalize_name};
use super::parser::parse_payments;

/// The limit of a payment file, and of any message that a transfer binds.
pub const MAX_INPUT_BYTES: usize = 512 << 20;

/// The command-line options that describe a file's format.
#[derive(Debug, Clone, Default)]
pub struct FormatOptions {
    pub mapping_path: Option<PathBuf>,
    pub amount_unit: Option<AmountUnit>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub ignored_columns: Vec<String>,
    /// Whether the header and the rows are copied from a results file.
    pub is_from_results: bool,
}

impl FormatOptions {
    /// Returns the mapping, extended with the other options.
    pub(super) fn build_mapping(&self) -> Result<Mapping> {
        ensure!(
            !self.is_from_results || self.mapping_path.is_none() && self.ignored_columns.is_empty(),
            "results have a fixed format, so --from-results excludes --mapping and --ignore-column"
        );
        let mapping = self.mapping_path.as_deref().map(Mapping::read);
        let mut mapping = mapping.transpose()?.unwrap_or_default();
        mapping.is_from_results = self.is_from_results;
        mapping.amount_unit = merge_setting("amount_unit", mapping.amount_unit, self.amount_unit)?;
        mapping.decimal_separator = merge_setting(
            "decimal_separator",
            mapping.decimal_separator,
            self.decimal_separator,
        )?;
        for name in &self.ignored_columns {
            let is_mapped = |(other, role): (&String, &Role)| {
                normalize_name(other) == normalize_name(name) && *role != Role::Ignore
            };
            ensure!(
                !mapping.columns.iter().any(is_mapped),
                "--ignore-column {name:?} contradicts the mapping"
            );
            mapping.columns.insert(name.clone(), Role::Ignore);
        }
        Ok(mapping)
    }
}

pub fn read_input(path: &Path) -> Result<Bytes> {
    Ok(read_bytes(path, MAX_INPUT_BYTES)?.into())
}

/// Checks every row against the ledger, and passes each error to `report_error` with its line
/// number. The caller must then call [`PaymentFile::check_control_total`].
///
/// # Errors
/// Fails if the header or any row is invalid. The error has the draft of a mapping if one is needed.
pub async fn parse_payment_file(
    contents: &[u8],
    options: &FormatOptions,
    participant: &Participant,
    report_error: impl FnMut(usize, anyhow::Error),
) -> Result<PaymentFile> {
    let mapping = options.build_mapping()?;
    let format = build_amount_format(participant, &mapping);
    let text = DecodedText::new(contents, mapping.get_encoding()?);
    let needs_owners =
        RoleResolver::new(&mapping, format).has_column(&text.text, &Role::PayeeInstitution);
    let ledger = LedgerFacts::fetch(participant, needs_owners).await?;
    parse_payments(&text, format, &mapping, &ledger, report_error)
        .map_err(|error| append_draft(error, contents, &mapping, format, ledger.time))
}

/// Returns the mapping of `options` as TOML, with `"?"` for each decision that the file needs.
pub fn draft_mapping(
    contents: &[u8],
    options: &FormatOptions,
    participant: &Participant,
) -> Result<String> {
    let mapping = options.build_mapping()?;
    let format = build_amount_format(participant, &mapping);
    Ok(Draft::new(contents, &mapping, format, Timestamp::now())?.format_toml())
}

fn merge_setting<T: PartialEq>(
    key: &str,
    mapped: Option<T>,
    option: Option<T>,
) -> Result<Option<T>> {
    ensure!(
        mapped.is_none() || option.is_none() || mapped == option,
        "--{} contradicts {key} in the mapping",
        key.replace('_', "-")
    );
    Ok(mapped.or(option))
}

fn build_amount_format<'a>(participant: &'a Participant, mapping: &Mapping) -> AmountFormat<'a> {
    AmountFormat {
        unit: mapping.amount_unit,
        decimal_separator: mapping.decimal_separator,
        ..AmountFormat::new(participant.client().genesis())
    }
}

/// Adds the draft of a mapping to `error` if the file with `contents` needs a decision.
pub(super) fn append_draft(
    error: anyhow::Error,
    contents: &[u8],
    mapping: &Mapping,
    format: AmountFormat<'_>,
    now: Timestamp,
) -> anyhow::Error {
    match Draft::new(contents, mapping, format, now) {
        Ok(draft) if draft.undecided_count > 0 && !mapping.is_from_results => anyhow!(
            "{error:#}\nSave this draft, which --print-mapping also prints, replace each \"?\", and pass it as --mapping FILE for every file of this format:\n\n{}",
            draft.format_toml()
        ),
        _ => error,
    }
}
