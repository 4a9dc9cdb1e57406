//! Turns the fields of one row into a transfer.

use std::borrow::Cow;
use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use saltmarsh_client::parse_reference;
use saltmarsh_types::{AccountId, Reference, Transfer, TransferOptions};

use super::amount::is_digits;
use super::columns::Columns;
use super::date::TimeRange;
use super::encoding::EncodingChecker;
use super::ledger::{LedgerFacts, parse_account_number};
use super::mapping::{Mapping, Role, contains_value};
use super::reference::{
    append_part, check_reference, is_absent_reference, is_hyphenated_version_8_uuid,
    is_missing_part, is_missing_value, normalize_reference,
};
use super::table::Table;
use super::values::ValueChecker;
use crate::identity::is_registration_reference;
use crate::results::unescape_formula;

const MAX_REFERENCE_ERROR_COUNT: usize = 1000;
const MAX_CACHED_DATE_COUNT: usize = 4096;

/// One payment of a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    pub line_number: usize,
    /// Its reference is the row's *own reference*, which no other row of the file has.
    pub transfer: Transfer,
    /// The date in the row's columns, or else in a title.
    pub execution_time: TimeRange,
}

pub struct RowParser<'a> {
    columns: &'a Columns,
    checker: ValueChecker<'a>,
    ledger: &'a LedgerFacts,
    encoding: EncodingChecker,
    has_version_8_references: bool,
    is_from_results: bool,
    reference_lines: HashMap<Reference, u32>,
    /// See [`super::PaymentFile::reference_errors`].
    pub reference_errors: Vec<(usize, String)>,
    /// The values of the first valid dates, by text. Most rows repeat one, and parsing is slow.
    dates: HashMap<Box<str>, TimeRange>,
}

impl<'a> RowParser<'a> {
    pub fn new(
        columns: &'a Columns,
        checker: ValueChecker<'a>,
        ledger: &'a LedgerFacts,
        mapping: &Mapping,
        encoding: EncodingChecker,
        expected_row_count: usize,
    ) -> Self {
        Self {
            columns,
            checker,
            ledger,
            encoding,
            has_version_8_references: mapping.has_version_8_references,
            is_from_results: mapping.is_from_results,
            reference_errors: Vec::new(),
            dates: HashMap::new(),
            // A table that grows needs its old and its new memory at once.
            reference_lines: HashMap::with_capacity(
                columns.reference_index.map_or(0, |_| expected_row_count),
            ),
        }
    }

    /// Returns how many of the payer and payee fields are account numbers.
    pub fn count_accounts(&self, table: &Table<'_>) -> usize {
        [self.columns.payer_index, self.columns.payee_index]
            .into_iter()
            .filter_map(|index| parse_account_number(table.get_field(index)))
            .count()
    }

    pub fn is_skipped(&self, table: &Table<'_>) -> bool {
        self.columns.roles.iter().enumerate().any(|(index, role)| {
            matches!(role, Role::Condition(condition) if contains_value(&condition.skip, table.get_field(index)))
        })
    }

    pub fn parse_row(
        &mut self,
        table: &Table<'_>,
        report_error: &mut impl FnMut(anyhow::Error),
    ) -> Option<Row> {
        let payer = self
            .parse_payer(table.get_field(self.columns.payer_index))
            .map_err(&mut *report_error);
        let payee = self.parse_payee(table).map_err(&mut *report_error);
        let amount = self.parse_amount(table).map_err(&mut *report_error);
        let reference = self.parse_reference(table).map_err(&mut *report_error);
        let options = self.parse_options(table).map_err(&mut *report_error);
        let execution_time = self
            .check_other_columns(table)
            .map_err(&mut *report_error)
            .ok()?;
        Some(Row {
            line_number: table.line_number,
            transfer: Transfer {
                payer: payer.ok()?,
                payee: payee.ok()?,
                amount: amount.ok()?,
                reference: reference.ok()?,
                options: options.ok()?.into(),
            },
            execution_time,
        })
    }

    /// Only results have options.
    fn parse_options(&self, table: &Table<'_>) -> Result<TransferOptions> {
        let mut options = TransferOptions::NONE;
        if let Some(text) = self.find_results_field(table, &Role::OriginalReference) {
            let reference = text.parse().ok();
            options.original_reference = Some(
                reference.with_context(|| format!("original_reference {text:?} is not a UUID"))?,
            );
        }
        if let Some(text) = self.find_results_field(table, &Role::MessageDigest) {
            let digest = text.parse().ok();
            options.message_digest =
                Some(digest.with_context(|| format!("message_digest {text:?} is not a digest"))?);
        }
        Ok(options)
    }

    /// Returns the nonempty field with `role`, if the row is copied from results.
    fn find_results_field<'t>(&self, table: &'t Table<'_>, role: &Role) -> Option<&'t str> {
        let index =
            (self.columns.roles.iter()).position(|other| self.is_from_results && other == role)?;
        Some(table.get_field(index)).filter(|field| !field.is_empty())
    }

    /// Only a rejection on the chain connects a corrected payee with the one in the reference. Without
    /// it, an export that has the corrected payee would pay the invoice again.
    fn check_corrected_payee(&self, table: &Table<'_>, payee: AccountId) -> Result<()> {
        let Some(text) = self.find_results_field(table, &Role::ReferencePayee) else {
            return Ok(());
        };
        let is_unknown = (self.columns.roles.iter().enumerate()).any(|(index, role)| {
            matches!(role, Role::Condition(_))
                && table.get_field(index).eq_ignore_ascii_case("unknown")
        });
        ensure!(
            !is_unknown || parse_account_number(text) == Some(payee.0),
            "the reference includes payee {text}, so the row can get another payee only once it is rejected; repeat the command of its run"
        );
        Ok(())
    }

    /// Returns [`Row::execution_time`].
    fn check_other_columns(&mut self, table: &Table<'_>) -> Result<TimeRange> {
        let mut execution_time = None;
        for (index, (name, role)) in self
            .columns
            .keys
            .iter()
            .zip(&self.columns.roles)
            .enumerate()
        {
            let value = table.get_field(index);
            if matches!(role, Role::ExecutionDate)
                && let Some(&time) = self.dates.get(value)
            {
                execution_time = execution_time.max(Some(time));
                continue;
            }
            let time = (self.checker.check_value(role, value))
                .map_err(|reason| anyhow!("{name} {value:?} {reason}"))?;
            if let Some(time) = time.filter(|_| self.dates.len() < MAX_CACHED_DATE_COUNT) {
                self.dates.insert(value.into(), time);
            }
            execution_time = execution_time.max(time);
        }
        Ok(execution_time.unwrap_or_default())
    }

    fn parse_account(&self, name: &str, text: &str) -> Result<AccountId> {
        let account = parse_account_number(text)
            .with_context(|| format!("{name} {text:?} is not an account number"))?;
        self.ledger.check_account(name, AccountId(account))
    }

    fn parse_payee(&self, table: &Table<'_>) -> Result<AccountId> {
        let payee = self.parse_account("payee", table.get_field(self.columns.payee_index))?;
        for (index, role) in self.columns.roles.iter().enumerate() {
            if *role == Role::PayeeInstitution && !table.get_field(index).is_empty() {
                self.ledger.owners.confirm_payee(
                    payee,
                    match self.is_from_results {
                        true => unescape_formula(table.get_field(index)),
                        false => table.get_field(index),
                    },
                )?;
            }
        }
        self.check_corrected_payee(table, payee)?;
        Ok(payee)
    }

    fn parse_payer(&self, text: &str) -> Result<AccountId> {
        self.ledger.check_payer(self.parse_account("payer", text)?)
    }

    fn parse_amount(&self, table: &Table<'_>) -> Result<u64> {
        let text = table.get_field(self.columns.amount_index);
        self.checker
            .format
            .parse_amount(text)
            .map_err(|reason| anyhow!("amount {text:?} {reason}"))
    }

    /// Returns the row's own reference, and adds an error of its spelling to `reference_errors`.
    fn parse_reference(&mut self, table: &Table<'_>) -> Result<Option<Reference>> {
        let reference = self.derive_reference(table);
        if !matches!(reference, Ok(None))
            && let Err(error) = self.check_spelling(table)
        {
            if reference.is_err() {
                return Err(error);
            }
            if self.reference_errors.len() < MAX_REFERENCE_ERROR_COUNT {
                (self.reference_errors).push((table.line_number, error.to_string()));
            }
        }
        reference
    }

    /// Fails if another payment can have the row's reference, or another export can spell it differently.
    fn check_spelling(&self, table: &Table<'_>) -> Result<()> {
        let columns = self.columns;
        for &index in columns.reference_index.iter().chain(&columns.part_indexes) {
            // Trimming can remove the last byte of a misread character.
            (self.encoding).check_identifier(
                table.record.get(index).unwrap_or_default(),
                table.get_text(),
            )?;
            let part = table.get_field(index);
            let (is_placeholder, remedy) = match Some(index) == columns.reference_index {
                true => (
                    !is_absent_reference(part) && is_missing_value(part),
                    "omit it, or use a unique value",
                ),
                false => (
                    is_missing_part(part),
                    "state the part's value, because an empty part can recur too",
                ),
            };
            ensure!(
                !is_placeholder,
                "{} {part:?} is a placeholder; {remedy}. \
                 That changes the reference, so remove the row if an earlier file has paid it",
                columns.keys[index]
            );
            ensure!(
                columns.part_indexes.is_empty()
                    || !part
                        .strip_suffix(".0")
                        .is_some_and(|digits| digits.len() == 32 && is_digits(digits)),
                "{part:?} has 32 digits and a final .0, so it can be rounded, and gives another reference than the number itself; \
                 export the column as text, and remove the rows that were paid with this spelling"
            );
        }
        Ok(())
    }

    /// A change of this derivation would pay old invoices again.
    fn derive_reference(&mut self, table: &Table<'_>) -> Result<Option<Reference>> {
        let columns = self.columns;
        let field = columns
            .reference_index
            .map_or("", |index| table.get_field(index));
        if is_absent_reference(field) {
            ensure!(
                !self.is_from_results,
                "reference is missing; with --from-results, a row needs the reference of its results, or both runs could pay it"
            );
            return Ok(None);
        }
        ensure!(
            columns.part_indexes.is_empty()
                || self.has_version_8_references
                || !is_hyphenated_version_8_uuid(field),
            "reference {field:?} is a UUID of version 8, as in results, and references_per_payee or a \"reference_part\" would change it. \
             If it is copied from results, copy its whole row and pass --from-results instead of the mapping. \
             If it is the export's own value, add has_version_8_references = true to the mapping"
        );
        let mut text = Cow::from(normalize_reference(field)?);
        for &index in &columns.part_indexes {
            append_part(text.to_mut(), normalize_reference(table.get_field(index))?);
        }
        let is_text = text.parse::<Reference>().is_err();
        ensure!(
            !(is_text && columns.requires_uuids && field.parse::<Reference>().is_err()),
            "reference {field:?} is not a UUID like the first one; to use text, give the column the role \"reference\" in a mapping"
        );
        let reference = parse_reference(&text);
        check_reference(reference)?;
        ensure!(
            !is_registration_reference(reference),
            "reference {field:?} is reserved for the registration of a run"
        );
        match self
            .reference_lines
            .insert(reference, table.line_number.try_into()?)
        {
            Some(line_number) => bail!("reference {field:?} is also on line {line_number}"),
            None => Ok(Some(reference)),
        }
    }
}
