//! Detects damage that leaves a file valid CSV: a value that an unquoted delimiter split, rows that
//! a stray quote merged, payments above the header, and a file that ends inside a value.

use anyhow::{Result, bail, ensure};
use csv::StringRecord;
use saltmarsh_types::Reference;

use super::amount::{AmountFormat, is_digits};
use super::columns::{Columns, is_free_text};
use super::date::parse_time_range;
use super::field_counts::FieldCountChecker;
use super::ledger::{LedgerFacts, parse_account_number};
use super::mapping::{Role, contains_value, normalize_name};
use super::table::{DELIMITERS, Quoting, Table};

/// The largest amount has six group separators.
const MAX_AMOUNT_COMMAS: usize = 6;

/// The evidence that a file was cut off inside its last row.
#[derive(Debug, PartialEq, Eq)]
pub struct Truncation {
    pub evidence: String,
    /// Whether the cut can have changed nothing but the amount, which a total covers.
    pub is_only_amount: bool,
}

/// Checks the rows of one file in order.
pub struct StructureChecker<'a> {
    columns: &'a Columns,
    format: AmountFormat<'a>,
    ledger: &'a LedgerFacts,
    /// Whether a previous row has an amount with a decimal point, and one with a decimal comma.
    has_decimal_marks: [bool; 2],
    has_empty_reference: bool,
    has_terminated_row: bool,
    /// Whether the column after the amount is one of free text.
    has_text_after_amount: bool,
    /// The length of the longest execution date in the last column.
    max_date_length: usize,
    pub field_counts: FieldCountChecker<'a>,
}

impl<'a> StructureChecker<'a> {
    pub fn new(columns: &'a Columns, format: AmountFormat<'a>, ledger: &'a LedgerFacts) -> Self {
        Self {
            columns,
            format,
            ledger,
            has_decimal_marks: [false; 2],
            has_empty_reference: false,
            has_terminated_row: false,
            has_text_after_amount: columns
                .header
                .get(columns.amount_index + 1)
                .is_some_and(|name| is_free_text(&normalize_name(name))),
            max_date_length: 0,
            field_counts: FieldCountChecker::new(columns, format, ledger),
        }
    }

    pub fn check_row(&mut self, table: &Table<'_>) -> Result<()> {
        let quotings = check_text(table, &self.format)?;
        for (index, &quoting) in quotings.iter().enumerate() {
            ensure!(
                quoting != Quoting::Continued
                    || self.columns.roles.get(index) == Some(&Role::Ignore),
                "field {} continues after its closing quote",
                index + 1
            );
        }
        let Columns { amount_index, .. } = *self.columns;
        let (field_count, column_count) = (table.record.len(), self.columns.header.len());
        let split_amount = self
            .find_split_amount(table)
            .filter(|_| quotings.get(amount_index) != Some(&Quoting::Closed));
        ensure!(
            (column_count..field_count).all(|index| table.get_field(index).is_empty())
                && (field_count <= column_count || split_amount.is_none()),
            "the row has {field_count} fields, but the header has {column_count}; quote each value that contains {:?}",
            char::from(table.delimiter)
        );
        if field_count != column_count {
            self.check_empty_conditions(table)?;
        }
        let amount = table.get_field(amount_index);
        if let Some(joined) = split_amount {
            bail!("the amount is ambiguous: it can be {amount} or {joined}; put it in quotes");
        }
        // An unquoted delimiter in an earlier field moves the amount into the next column.
        let next_field = table.get_field(amount_index + 1);
        ensure!(
            !((self.has_text_after_amount
                || self.columns.reference_index == Some(amount_index + 1))
                && quotings.get(amount_index) != Some(&Quoting::Closed)
                && is_digits(amount)
                && (table.delimiter != b',' || next_field.contains('.'))
                && self
                    .format
                    .list_decimal_counts(next_field)
                    .any(|count| count >= 2 || count == 1 && self.format.is_complete(next_field))
                && (table.delimiter == b',' && self.has_text_after_amount
                    || self.field_counts.can_have_split_text(table))),
            "the amount is ambiguous: it can be {amount}, or {next_field} if an earlier value contains {:?}; put it in quotes",
            char::from(table.delimiter)
        );
        self.field_counts.add_row(table);
        if table.is_terminated() {
            self.has_terminated_row = true;
            if let Some(index) = find_decimal_mark(amount) {
                self.has_decimal_marks[index] = true;
            }
            if self.columns.roles.last() == Some(&Role::ExecutionDate) {
                let length = table.get_field(column_count - 1).len();
                self.max_date_length = self.max_date_length.max(length);
            }
            self.has_empty_reference |= self
                .columns
                .reference_index
                .is_some_and(|index| table.get_field(index).is_empty());
        }
        Ok(())
    }

    /// Whether the current row, under any delimiter and without its quotes, has one of the
    /// participant's accounts, another account and an amount, in any fields.
    pub fn has_shifted_payment(&self, table: &Table<'_>) -> bool {
        DELIMITERS.into_iter().any(|delimiter| {
            let fields = table.get_text().split(char::from(delimiter));
            let record =
                StringRecord::from_iter(fields.map(|field| field.trim().trim_matches('"')));
            let accounts = record.iter().filter_map(parse_account_number);
            let accounts =
                Vec::from_iter(accounts.filter(|&number| number < self.ledger.account_count));
            resembles_payment(&record, &self.format)
                && accounts.len() >= 2
                && accounts
                    .iter()
                    .any(|number| self.ledger.owned_accounts.contains(number))
        })
    }

    /// Fails if a column permits payment by being empty, while a missing or surplus delimiter can
    /// have moved its value into an ignored column.
    fn check_empty_conditions(&self, table: &Table<'_>) -> Result<()> {
        let Columns { roles, keys, .. } = self.columns;
        let (field_count, column_count) = (table.record.len(), roles.len());
        for index in (0..column_count).filter(|&index| table.get_field(index).is_empty()) {
            let shifted_index = (index + field_count).saturating_sub(column_count);
            let mut values = (index.min(shifted_index)..=index.max(shifted_index))
                .filter(|&other| roles.get(other) == Some(&Role::Ignore))
                .map(|other| table.get_field(other))
                .filter(|value| !value.is_empty());
            if let Some(value) = values.find(|value| match &roles[index] {
                // Some exports end every row, but not the header, with a delimiter.
                Role::Condition(condition) => {
                    field_count < column_count || contains_value(&condition.skip, value)
                }
                Role::ExecutionDate => parse_time_range(value, None).is_some(),
                _ => false,
            }) {
                bail!(
                    "the row has {field_count} fields, but the header has {column_count}, so {value:?} can belong to the column {:?}",
                    keys[index]
                );
            }
        }
        Ok(())
    }

    /// Returns the amount that the row has if the commas after its amount field are part of it.
    fn find_split_amount(&self, table: &Table<'_>) -> Option<String> {
        let columns = self.columns;
        let next_field = table.get_field(columns.amount_index + 1);
        if table.delimiter != b',' || !next_field.starts_with(|c: char| c.is_ascii_digit()) {
            return None;
        }
        let mut joined = table.get_field(columns.amount_index).to_owned();
        let max_comma_count = MAX_AMOUNT_COMMAS.min(table.record.len() - columns.amount_index - 1);
        (1..=max_comma_count).find_map(|comma_count| {
            let part = table.get_field(columns.amount_index + comma_count);
            joined = format!("{joined},{part}");
            let has_accounts = [columns.payer_index, columns.payee_index]
                .into_iter()
                .filter(|&index| index > columns.amount_index)
                .all(|index| parse_account_number(table.get_field(index + comma_count)).is_some());
            (has_accounts && self.format.resembles_amount(&joined)).then(|| joined.clone())
        })
    }

    pub fn find_truncation(&self, table: &Table<'_>) -> Option<Truncation> {
        if table.is_terminated() {
            return None;
        }
        let index = table.record.len() - 1;
        let value = table.get_field(index);
        let can_continue = match self.columns.roles.get(index)? {
            _ if table.list_quotings().get(index) == Some(&Quoting::Closed) => false,
            Role::Amount => {
                self.can_be_group(value, table.delimiter) || !self.format.is_complete(value)
            }
            Role::Payer | Role::Payee => {
                is_digits(value)
                    && u64::from(parse_account_number(value)?) * 10
                        < self.ledger.account_count.into()
            }
            Role::PayeeInstitution => value.is_empty() || is_digits(value),
            Role::Reference if value.is_empty() => !self.has_empty_reference,
            Role::Reference | Role::ReferencePart => value.parse::<Reference>().is_err(),
            Role::RunId => !self.has_terminated_row,
            Role::ExecutionDate => self.can_continue_date(value),
            Role::Condition(condition) => {
                let prefix = value.to_lowercase();
                let mut values = condition
                    .pay
                    .iter()
                    .chain(&condition.skip)
                    .map(|other| other.to_lowercase());
                value.is_empty()
                    || values.any(|other| other != prefix && other.starts_with(&prefix))
            }
            _ => false,
        };
        let name = &self.columns.keys[index];
        let missing_roles = &self.columns.roles[index + 1..];
        let evidence = match (missing_roles, can_continue) {
            ([], false) => return None,
            ([], true) => format!("{name} {value:?} can be the start of a longer value"),
            _ => "it has fewer fields than the header".into(),
        };
        Some(Truncation {
            evidence: format!(
                "line {}: the file may be cut off: the row has no line break, and {evidence}",
                table.line_number
            ),
            is_only_amount: (!can_continue || index == self.columns.amount_index)
                && missing_roles.iter().all(|role| *role == Role::Ignore),
        })
    }

    /// Like [`Self::find_truncation`], for a title that ends in the execution date `value`.
    pub fn find_date_truncation(&self, table: &Table<'_>, value: &str) -> Option<Truncation> {
        (!table.is_terminated() && self.can_continue_date(value)).then(|| Truncation {
            evidence: format!(
                "line {}: the file may be cut off: the row has no line break, and {value:?} can be the start of a longer date",
                table.line_number
            ),
            is_only_amount: false,
        })
    }

    fn can_continue_date(&self, value: &str) -> bool {
        let complete_date = if is_digits(value) {
            "20270131"
        } else {
            "2027-01-31"
        };
        value.len() < complete_date.len().max(self.max_date_length)
            || value.contains(char::is_alphabetic) && !value.ends_with('Z')
    }

    /// Whether the last separator of `amount` can mark thousands, as `1.25` starts `1.250,00`.
    fn can_be_group(&self, amount: &str, delimiter: u8) -> bool {
        let Some(mark) = find_decimal_mark(amount) else {
            return false;
        };
        // Programs that write decimal commas use semicolons as delimiters, and never unquoted commas.
        let has_decimal_comma = self.has_decimal_marks[1] || delimiter == b';';
        let has_decimal_point = self.has_decimal_marks[0] || delimiter == b',';
        let is_decimal_mark = match mark {
            0 => has_decimal_point && !has_decimal_comma,
            _ => self.has_decimal_marks[1] && !has_decimal_point,
        };
        let continued_amount = format!("{amount}0{}00", [',', '.'][mark]);
        self.format.decimal_separator.is_none()
            && !is_decimal_mark
            && self.format.is_number(&continued_amount)
    }
}

/// Checks what applies to headers and titles too, and returns [`Table::list_quotings`].
pub fn check_text(table: &Table<'_>, format: &AmountFormat<'_>) -> Result<Vec<Quoting>> {
    ensure!(
        !table.get_text().contains('\0'),
        "the row contains NUL characters, so a part of the file may be overwritten"
    );
    let is_payment_row = |line: &str| {
        let fields = line.split(char::from(table.delimiter));
        resembles_payment(
            &fields.map(|field| field.trim_matches([' ', '"'])).collect(),
            format,
        )
    };
    let count_payment_rows = |text: &str, skipped_count| {
        let lines = text.split(['\r', '\n']).skip(skipped_count);
        lines.filter(|line| is_payment_row(line)).count()
    };
    // A row may continue after the stray quote, so the lines of the whole record count too. One of
    // them can be the record's own payment, after a cell with a line break.
    let has_merged_rows = |field: &str| {
        let own_count = usize::from(resembles_payment(&table.record, format));
        count_payment_rows(table.get_text(), 1) > 0
            && (count_payment_rows(field, 0) > 0
                || count_payment_rows(table.get_text(), 0) > own_count)
    };
    let multiline_fields: Vec<_> = (table.record.iter())
        .filter(|field| field.contains(['\r', '\n']))
        .collect();
    ensure!(
        multiline_fields.is_empty() || !has_merged_rows(&multiline_fields.join("\n")),
        "a quoted field contains the following rows; add the closing quote"
    );
    let quotings = table.list_quotings();
    ensure!(
        !quotings.contains(&Quoting::Unclosed),
        "a quoted field has no closing quote; the file may be cut off"
    );
    Ok(quotings)
}

/// Returns 0 if the last separator of `amount` is a decimal point, and 1 for a decimal comma.
fn find_decimal_mark(amount: &str) -> Option<usize> {
    let offset = amount.rfind(['.', ','])?;
    let digit_count = amount[offset + 1..]
        .bytes()
        .take_while(u8::is_ascii_digit)
        .count();
    (digit_count != 3).then(|| usize::from(amount[offset..].starts_with(',')))
}

/// Whether `record` has two account numbers and a third number, in any order.
pub fn resembles_payment(record: &StringRecord, format: &AmountFormat<'_>) -> bool {
    let mut numbers = record.iter().filter(|field| format.is_number(field.trim()));
    has_two_accounts(record) && numbers.nth(2).is_some()
}

pub fn has_two_accounts(record: &StringRecord) -> bool {
    let mut accounts = record
        .iter()
        .map(str::trim)
        .filter_map(parse_account_number);
    accounts.nth(1).is_some()
}
