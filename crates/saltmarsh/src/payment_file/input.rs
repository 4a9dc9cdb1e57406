//! Turns the text of a payment file into transfers. Every nonempty record below the header becomes
//! a transfer or an error, unless it repeats the header.

use std::collections::HashMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use rangemap::RangeSet;
use saltmarsh_types::{AccountId, Reference, Transfer};

use super::amount::{AmountFormat, AmountUnit, is_digits};
use super::table::{MAX_HEADER_RECORDS, Table};

const MAX_ROWS: usize = 5_000_000;

/// The ledger facts against which rows are checked.
pub struct Accounts {
    pub owned: RangeSet<u32>,
    pub account_count: u32,
}

#[derive(Debug, Default)]
pub struct PaymentFile {
    pub delimiter: u8,
    pub transfers: Vec<Transfer>,
    pub line_numbers: Vec<usize>,
    /// The names of the columns that are only copied to the results.
    pub extra_names: Vec<String>,
    /// `extra_names.len()` fields per transfer.
    pub extra_fields: StringRecord,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Column {
    Payer,
    Payee,
    Amount,
    Reference,
    Currency,
    BatchId,
    Extra,
}

fn normalize_name(name: &str) -> String {
    name.to_uppercase().replace(
        |character: char| character.is_whitespace() || "_-.()[]\"".contains(character),
        "",
    )
}

fn classify_column(name: &str) -> Column {
    match normalize_name(name).trim_end_matches("ACCOUNT") {
        "PAYER" | "FROM" => Column::Payer,
        "PAYEE" | "TO" => Column::Payee,
        "REFERENCE" | "UETR" => Column::Reference,
        "CURRENCY" | "CURRENCYCODE" | "CCY" => Column::Currency,
        "BATCHID" => Column::BatchId,
        name if name.starts_with("AMOUNT") => Column::Amount,
        _ => Column::Extra,
    }
}

fn list_columns(header: &StringRecord, column: Column) -> Vec<usize> {
    (0..header.len())
        .filter(|&index| classify_column(&header[index]) == column)
        .collect()
}

struct RowParser<'a> {
    header: StringRecord,
    payer_index: usize,
    payee_index: usize,
    amount_index: usize,
    reference_index: Option<usize>,
    currency_index: Option<usize>,
    format: AmountFormat<'a>,
    accounts: &'a Accounts,
    reference_lines: HashMap<Reference, usize>,
}

/// Parses `text` and passes each error to `report_error` with its line number.
///
/// # Errors
/// Fails if the header or any row is invalid.
pub fn parse_payments(
    text: &str,
    format: AmountFormat<'_>,
    accounts: &Accounts,
    mut report_error: impl FnMut(usize, anyhow::Error),
) -> Result<PaymentFile> {
    let is_header = |record: &StringRecord| {
        let required = [Column::Payer, Column::Payee, Column::Amount].into_iter();
        required
            .filter(|&column| !list_columns(record, column).is_empty())
            .count()
            >= 2
    };
    let mut table = Table::find_header(text, is_header).with_context(|| {
        format!("none of the first {MAX_HEADER_RECORDS} rows is a header with the columns payer, payee and amount; the file must be CSV in UTF-8, separated by commas, semicolons, tabs or vertical bars")
    })?;
    let mut parser = RowParser::new(table.record.clone(), format, accounts)
        .with_context(|| format!("line {}", table.line_number))?;
    let extra_indexes = list_columns(&parser.header, Column::Extra);
    let mut file = PaymentFile {
        delimiter: table.delimiter,
        extra_names: extra_indexes
            .iter()
            .map(|&index| table.get_field(index).into())
            .collect(),
        ..PaymentFile::default()
    };
    let mut row_count = 0;
    while table.read_record() {
        if table.record == parser.header {
            continue;
        }
        row_count += 1;
        ensure!(
            row_count <= MAX_ROWS,
            "the file exceeds the limit of {MAX_ROWS} rows"
        );
        let report_row_error = &mut |error| report_error(table.line_number, error);
        if let Some(transfer) = parser.parse_row(&table, report_row_error) {
            file.transfers.push(transfer);
            file.line_numbers.push(table.line_number);
            file.extra_fields
                .extend(extra_indexes.iter().map(|&index| table.get_field(index)));
        }
    }
    let invalid_count = row_count - file.transfers.len();
    ensure!(
        invalid_count == 0,
        "{invalid_count} of {row_count} rows are invalid"
    );
    ensure!(row_count > 0, "the file has no rows below its header");
    Ok(file)
}

impl<'a> RowParser<'a> {
    fn new(
        header: StringRecord,
        mut format: AmountFormat<'a>,
        accounts: &'a Accounts,
    ) -> Result<Self> {
        const MAX_COLUMNS: usize = 64;
        ensure!(
            header.len() <= MAX_COLUMNS,
            "{} columns exceed the limit of {MAX_COLUMNS}",
            header.len()
        );
        let find_column = |column| match list_columns(&header, column)[..] {
            [first, second, ..] => bail!(
                "the columns {:?} and {:?} have the same meaning; rename one",
                &header[first],
                &header[second]
            ),
            ref indexes => Ok(indexes.first().copied()),
        };
        ensure!(
            find_column(Column::BatchId)?.is_none(),
            "the column batch_id marks a results file, whose rows may be paid already; to pay them again, delete that column"
        );
        let amount_index =
            find_column(Column::Amount)?.context("the header has no amount column")?;
        let (name, currency) = (&header[amount_index], format.currency);
        let unit = match normalize_name(name).trim_start_matches("AMOUNT") {
            "" => None,
            "MINOR" | "MINORUNITS" | "INMINORUNITS" => Some(AmountUnit::Minor),
            suffix if matches!(format.strip_currency(suffix), Some("" | "IN")) => {
                Some(AmountUnit::Major)
            }
            _ => {
                bail!("the column {name:?} is not amount, amount_{currency} or amount_minor_units")
            }
        };
        format.unit = format.unit.or(unit);
        ensure!(
            unit.is_none() || unit == format.unit,
            "the column {name:?} contradicts --amount-unit"
        );
        Ok(Self {
            payer_index: find_column(Column::Payer)?.context("the header has no payer column")?,
            payee_index: find_column(Column::Payee)?.context("the header has no payee column")?,
            amount_index,
            reference_index: find_column(Column::Reference)?,
            currency_index: find_column(Column::Currency)?,
            header,
            format,
            accounts,
            reference_lines: HashMap::new(),
        })
    }

    fn parse_row(
        &mut self,
        table: &Table<'_>,
        report_error: &mut impl FnMut(anyhow::Error),
    ) -> Option<Transfer> {
        self.check_structure(table)
            .map_err(&mut *report_error)
            .ok()?;
        let payer = self
            .parse_payer(table.get_field(self.payer_index))
            .map_err(&mut *report_error);
        let payee = self
            .parse_account("payee", table.get_field(self.payee_index))
            .map_err(&mut *report_error);
        let amount = self.parse_amount(table).map_err(&mut *report_error);
        let reference = self.parse_reference(table).map_err(&mut *report_error);
        Some(Transfer {
            payer: payer.ok()?,
            payee: payee.ok()?,
            amount: amount.ok()?,
            reference: reference.ok()?,
        })
    }

    /// Detects a field that an unquoted delimiter split, and rows that a stray quote merged.
    fn check_structure(&self, table: &Table<'_>) -> Result<()> {
        let (field_count, column_count) = (table.record.len(), self.header.len());
        let delimiter = char::from(table.delimiter);
        if field_count != column_count {
            let may_be_split = delimiter == ','
                && table
                    .get_field(self.amount_index + 1)
                    .split(['.', ' '])
                    .next()
                    .is_some_and(is_digits);
            ensure!(
                !may_be_split
                    && (column_count..field_count).all(|index| table.get_field(index).is_empty()),
                "the row has {field_count} fields, but the header has {column_count}; quote each value that contains {delimiter:?}"
            );
        }
        let is_payment_row = |line: &str| {
            [self.payer_index, self.payee_index]
                .into_iter()
                .all(|index| {
                    let field = line.split(delimiter).nth(index).unwrap_or_default();
                    is_digits(field.trim_matches([' ', '"']))
                })
        };
        let has_merged_row = |field: &str| field.split(['\r', '\n']).skip(1).any(is_payment_row);
        ensure!(
            !table.record.iter().any(has_merged_row),
            "a quoted field contains the following rows; add the closing quote"
        );
        Ok(())
    }

    fn parse_account(&self, name: &str, text: &str) -> Result<AccountId> {
        let account_count = self.accounts.account_count;
        let account: u32 = text
            .strip_suffix(".0")
            .unwrap_or(text)
            .parse()
            .map_err(|_| anyhow!("{name} {text:?} is not an account number"))?;
        ensure!(
            account < account_count,
            "{name} {account} does not exist: the ledger has {account_count} accounts"
        );
        Ok(AccountId(account))
    }

    fn parse_payer(&self, text: &str) -> Result<AccountId> {
        let payer = self.parse_account("payer", text)?;
        ensure!(
            self.accounts.owned.contains(&payer.0),
            "payer {payer} belongs to another participant"
        );
        Ok(payer)
    }

    fn parse_amount(&self, table: &Table<'_>) -> Result<u64> {
        let expected = self.format.currency;
        let currency = self
            .currency_index
            .map_or(expected, |index| table.get_field(index));
        ensure!(
            currency.eq_ignore_ascii_case(expected),
            "currency {currency:?} is not the network's currency {expected}"
        );
        let text = table.get_field(self.amount_index);
        self.format
            .parse_amount(text)
            .map_err(|reason| anyhow!("amount {text:?} {reason}"))
    }

    fn parse_reference(&mut self, table: &Table<'_>) -> Result<Option<Reference>> {
        let text = self
            .reference_index
            .map_or("", |index| table.get_field(index));
        if text.is_empty() {
            return Ok(None);
        }
        let reference = text.parse().map_err(|_| {
            anyhow!("reference {text:?} is not a UUID; put free text in a column with another name")
        })?;
        match self.reference_lines.insert(reference, table.line_number) {
            Some(line_number) => bail!("reference {reference} is also on line {line_number}"),
            None => Ok(Some(reference)),
        }
    }
}
