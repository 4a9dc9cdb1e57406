//! The options of `saltmarsh transfer --file`, and the reading of the file that they describe.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use saltmarsh_client::{OwnerDirectory, Participant};
use saltmarsh_types::{Digest, ParticipantId};

use super::amount::{AmountFormat, AmountUnit, DecimalSeparator};
use super::build_error_reporter;
use super::columns::RoleResolver;
use super::draft::Draft;
use super::file::PaymentFile;
use super::input::{LedgerFacts, parse_payments};
use super::input_version::{InputVersion, read_modification_time};
use super::mapping::{Mapping, Role, normalize_name};
use crate::files::read_file;
use crate::output::format_amount;

const MAX_INPUT_BYTES: usize = 512 << 20;

#[derive(clap::Args)]
#[command(next_help_heading = "Payment files")]
#[group(requires = "file", conflicts_with_all = ["from", "to", "amount", "reference", "batch_id", "proof"])]
pub struct FileArguments {
    /// Pay each row of this CSV file once. Repeating the command resumes it and never pays twice
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// Check every row and print the total, but send and write nothing
    #[arg(long, alias = "dry-run")]
    pub(super) check: bool,
    /// A TOML file with the roles of the columns and titles. An error message drafts it
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Print a draft of the mapping, and send nothing
    #[arg(long, conflicts_with_all = ["check", "json"])]
    pub(super) print_mapping: bool,
    /// The unit of the amounts, if the column's name does not state it
    #[arg(long, value_name = "UNIT")]
    amount_unit: Option<AmountUnit>,
    /// Resolves amounts such as 1,234
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Execute the rows in order, by sending one batch of 1,000 at a time
    #[arg(long)]
    pub(super) sequential: bool,
    /// The option of that name, which single transfers have too.
    #[arg(skip)]
    pub allow_duplicate: bool,
    /// State that rows are the earlier payments although their dates, notes or titles changed
    #[arg(long)]
    pub(super) accept_changed_details: bool,
    /// State that rows that equal earlier payments are those payments, and not new ones
    #[arg(long)]
    pub(super) accept_already_paid: bool,
    /// State that this column does not affect the payments. Repeat it for several columns
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Send nothing unless the file has this many payments
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// Send nothing unless the payments have this total, such as 1250.00
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<String>,
    /// Send nothing unless the payments have this digest, which --check prints
    #[arg(long, value_name = "HEX")]
    expect_digest: Option<Digest>,
}

impl FileArguments {
    pub(super) fn draft_mapping(&self, path: &Path, participant: &Participant) -> Result<Draft> {
        let (mapping, contents) = (self.build_mapping()?, read_file(path, MAX_INPUT_BYTES)?);
        let mapping = adapt_mapping(mapping, &contents, participant);
        let format = build_amount_format(participant, &mapping);
        Draft::new(&contents, &mapping, format)
    }

    /// Returns the mapping, extended with the options that describe the file.
    fn build_mapping(&self) -> Result<Mapping> {
        let mut mapping = self
            .mapping
            .as_deref()
            .map(Mapping::read)
            .transpose()?
            .unwrap_or_default();
        mapping.amount_unit = merge_setting("amount_unit", mapping.amount_unit, self.amount_unit)?;
        mapping.decimal_separator = merge_setting(
            "decimal_separator",
            mapping.decimal_separator,
            self.decimal_separator,
        )?;
        for name in &self.ignore_column {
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

    pub(super) async fn read_payments(
        &self,
        path: &Path,
        participant: &Participant,
    ) -> Result<PaymentFile> {
        ensure!(
            participant.id() != ParticipantId::AUTHORITY,
            "the authority owns no accounts; use a participant's configuration"
        );
        let mapping = self.build_mapping()?;
        let modification_time = read_modification_time(path)?;
        let contents = read_file(path, MAX_INPUT_BYTES)?;
        let mapping = adapt_mapping(mapping, &contents, participant);
        ensure!(
            self.check || path.is_file(),
            "the input must be a regular file, because its journal is stored beside it"
        );
        let client = participant.client();
        let (owner, supply, current_id) = tokio::try_join!(
            client.get_participant(participant.id()),
            client.get_supply(),
            client.generate_batch_id()
        )?;
        let ranges = owner.accounts.iter().map(|range| {
            range.first_account.0..range.first_account.0.saturating_add(range.account_count)
        });
        let format = build_amount_format(participant, &mapping);
        // Invalid bytes become U+FFFD, which no account, amount or reference accepts.
        let text = mapping.get_encoding()?.decode(&contents).0;
        let owners =
            match RoleResolver::new(&mapping, format).has_column(&text, &Role::PayeeInstitution) {
                true => client.get_owner_directory().await?,
                false => OwnerDirectory::default(),
            };
        // Block time stays ahead after the validators' clocks were corrected.
        let max_skew_ms = client.genesis().parameters().max_clock_skew_ms;
        let local_time_ms = jiff::Timestamp::now().as_millisecond();
        let max_time_ms = local_time_ms.saturating_add_unsigned(max_skew_ms);
        let time_ms = max_time_ms.min(current_id.timestamp_ms().try_into()?);
        let ledger = LedgerFacts {
            owners,
            owned_accounts: ranges.filter(|range| !range.is_empty()).collect(),
            account_count: supply.account_count,
            time: jiff::Timestamp::from_millisecond(time_ms)?,
        };
        let mut file = parse_payments(&text, format, &mapping, &ledger, build_error_reporter())
            .map_err(|error| append_draft(error, &contents, &mapping, format))?;
        file.set_raw_checksums(&contents);
        file.input_version = InputVersion {
            modification_time,
            size_bytes: contents.len() as u64,
            digest: saltmarsh_crypto::hash_bytes(contents.trim_ascii_end()),
            skipped_digest: file.compute_skipped_digest(),
        };
        self.check_expectations(&file, format, participant)?;
        Ok(file)
    }

    fn check_expectations(
        &self,
        file: &PaymentFile,
        format: AmountFormat<'_>,
        participant: &Participant,
    ) -> Result<()> {
        let row_count = file.transfers.len();
        if let Some(expected) = self.expect_rows {
            ensure!(
                row_count == expected,
                "the file has {row_count} payments, but --expect-rows is {expected}"
            );
        }
        if let Some(text) = &self.expect_total {
            let expected = format
                .parse_amount(text)
                .map_err(|reason| anyhow!("--expect-total {text:?} {reason}"))?;
            let [actual, expected] = [file.compute_total(), expected.into()]
                .map(|amount| format_amount(participant.client().genesis(), amount));
            ensure!(
                actual == expected,
                "the total is {actual}, but --expect-total is {expected}"
            );
        }
        if let Some(expected) = self.expect_digest {
            let digest = file.compute_digest();
            ensure!(
                digest == expected,
                "the digest is {digest}, but --expect-digest is {expected}"
            );
        }
        Ok(())
    }

    pub(super) fn check_truncation(&self, file: &PaymentFile) -> Result<()> {
        let (Some(truncation), None) = (&file.truncation, self.expect_digest) else {
            return Ok(());
        };
        let options = match truncation.is_only_amount {
            true if self.expect_total.is_some() => return Ok(()),
            true => "--expect-total or --expect-digest",
            false => "--expect-digest",
        };
        bail!(
            "{}. If the file is complete, add the line break, or pass {options}",
            truncation.evidence
        )
    }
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

fn adapt_mapping(mapping: Mapping, contents: &[u8], participant: &Participant) -> Mapping {
    let format = build_amount_format(participant, &mapping);
    mapping.adapt_to_retry(contents, format).unwrap_or(mapping)
}

fn build_amount_format<'a>(participant: &'a Participant, mapping: &Mapping) -> AmountFormat<'a> {
    let fields = participant.client().genesis().fields();
    AmountFormat {
        currency: &fields.currency,
        currency_scale: fields.currency_scale,
        unit: mapping.amount_unit,
        decimal_separator: mapping.decimal_separator,
    }
}

/// Adds the draft of a mapping to `error` if the file with `contents` needs a decision.
pub fn append_draft(
    error: anyhow::Error,
    contents: &[u8],
    mapping: &Mapping,
    format: AmountFormat<'_>,
) -> anyhow::Error {
    match Draft::new(contents, mapping, format) {
        Ok(draft) if draft.undecided_count > 0 => anyhow!(
            "{error:#}\nSave this draft, which --print-mapping also prints, replace each \"?\", and pass it as --mapping FILE for every file of this format:\n\n{}",
            draft.format_toml()
        ),
        _ => error,
    }
}
