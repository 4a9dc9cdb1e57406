//! Finds rows that are another payment if an unquoted delimiter has split one of their values, or if
//! they lack a field. The field counts of the whole file decide which of these is possible.

use std::collections::BTreeMap;

use anyhow::{Error, anyhow};

use super::amount::AmountFormat;
use super::columns::Columns;
use super::ledger::{LedgerFacts, parse_account_number};
use super::mapping::Role;
use super::table::{Quoting, Table};

/// A row with a second interpretation.
struct AmbiguousRow {
    line_number: usize,
    field_count: usize,
    /// The row's field count in the second interpretation.
    other_field_count: usize,
    /// Whether the row's own text shows a split value, whatever the other rows are.
    has_evidence: bool,
}

pub struct FieldCountChecker<'a> {
    columns: &'a Columns,
    format: AmountFormat<'a>,
    ledger: &'a LedgerFacts,
    /// The number of rows by their field count.
    row_counts: BTreeMap<usize, usize>,
    /// Whether a row has one interpretation, so that its field count is that of the file's format.
    has_unambiguous_row: bool,
    ambiguous_rows: Vec<AmbiguousRow>,
}

impl<'a> FieldCountChecker<'a> {
    pub fn new(columns: &'a Columns, format: AmountFormat<'a>, ledger: &'a LedgerFacts) -> Self {
        Self {
            columns,
            format,
            ledger,
            row_counts: BTreeMap::new(),
            has_unambiguous_row: false,
            ambiguous_rows: Vec::new(),
        }
    }

    pub fn add_row(&mut self, table: &Table<'_>) {
        let (field_count, column_count) = (table.record.len(), self.columns.roles.len());
        *self.row_counts.entry(field_count).or_default() += 1;
        let split_indexes = self.list_text_indexes(&table.list_quotings());
        let missing_indexes = self.list_text_indexes(&[]);
        let find_shift = |text_indexes: &[usize], direction: isize| {
            (1..column_count.cast_signed())
                .map(|distance| distance * direction)
                .find(|&shift| {
                    let mut indexes = text_indexes.iter();
                    indexes.any(|&index| self.is_shifted_payment(table, index, shift))
                })
        };
        let split_shift = find_shift(&split_indexes, 1);
        let missing_shift = find_shift(&missing_indexes, -1);
        self.has_unambiguous_row |=
            split_shift.is_none() && (missing_shift.is_none() || field_count > column_count);
        // With surplus fields, the second interpretation can also be an invalid payment or have
        // another reference.
        let split_shift = split_shift.or_else(|| {
            let max_shift = field_count.saturating_sub(column_count).min(column_count);
            (1..=max_shift)
                .find(|&shift| {
                    let mut indexes = split_indexes.iter();
                    indexes.any(|&index| self.has_shifted_values(table, index, shift))
                })
                .map(usize::cast_signed)
        });
        for shift in [split_shift, missing_shift].into_iter().flatten() {
            self.ambiguous_rows.push(AmbiguousRow {
                line_number: table.line_number,
                field_count,
                other_field_count: field_count.saturating_add_signed(-shift),
                has_evidence: shift > 0 && self.has_one_spaced_number(table),
            });
        }
    }

    /// Whether the row is also a payment if one delimiter before its amount is part of a text.
    pub fn can_have_split_text(&self, table: &Table<'_>) -> bool {
        let mut indexes = self.list_text_indexes(&table.list_quotings()).into_iter();
        indexes.any(|index| {
            index < self.columns.amount_index && self.is_shifted_payment(table, index, 1)
        })
    }

    /// Returns the error of each row whose second interpretation the other rows do not exclude, with
    /// its line number.
    pub fn list_errors(mut self, delimiter: u8) -> impl Iterator<Item = (usize, Error)> {
        let column_count = self.columns.roles.len();
        let row_count: usize = self.row_counts.values().sum();
        let is_uniform = self.row_counts.len() == 1 && self.has_unambiguous_row;
        // A format that omits trailing empty fields has rows of any length.
        let has_short_rows = self.row_counts.range(..column_count).next().is_some();
        self.ambiguous_rows.retain(|row| {
            let other_count = row.other_field_count;
            let is_possible = if other_count < row.field_count {
                other_count >= column_count || has_short_rows
            } else {
                // Some exports end every row, but not the header, with a delimiter.
                let matching_count = self.row_counts.get(&other_count).unwrap_or(&0);
                other_count <= column_count || matching_count * 2 > row_count
            };
            row.has_evidence || is_possible && !is_uniform
        });
        self.ambiguous_rows.dedup_by_key(|row| row.line_number);
        self.ambiguous_rows.into_iter().map(move |row| {
            let (field_count, delimiter) = (row.field_count, char::from(delimiter));
            let cause = if row.other_field_count > field_count {
                "the row has fewer fields than the header or other rows, and is another payment if an earlier field is missing".into()
            } else {
                format!("the row has {field_count} fields, and is another payment if one {delimiter:?} is part of a text")
            };
            let error = anyhow!(
                "{cause}; quote each value that contains {delimiter:?}, and give every row the header's {column_count} fields"
            );
            (row.line_number, error)
        })
    }

    /// Returns the first unquoted column of each run of text columns that precedes a sent value.
    fn list_text_indexes(&self, quotings: &[Quoting]) -> Vec<usize> {
        let (mut indexes, mut candidate) = (Vec::new(), None);
        for (index, role) in self.columns.roles.iter().enumerate() {
            if is_sent(role) {
                indexes.extend(candidate.take());
            }
            if !is_numeric(role) && quotings.get(index) != Some(&Quoting::Closed) {
                candidate.get_or_insert(index);
            }
        }
        indexes
    }

    /// Whether a space follows the delimiter before only one of the row's numbers, as in a text.
    fn has_one_spaced_number(&self, table: &Table<'_>) -> bool {
        let fields = table.record.iter().enumerate();
        let mut numbers = fields
            .filter(|(_, field)| field.starts_with(' ') && self.format.is_number(field.trim()));
        let (Some((index @ 1.., field)), None) = (numbers.next(), numbers.next()) else {
            return false;
        };
        !field.starts_with("  ")
            && self
                .columns
                .roles
                .get(index - 1)
                .is_some_and(|role| !is_numeric(role))
    }

    fn list_columns_after(&self, index: usize) -> impl Iterator<Item = (usize, &Role)> {
        self.columns.roles.iter().enumerate().skip(index + 1)
    }

    /// Whether the row is a payment if each column after `text_index` has its value `shift` fields
    /// to the right.
    fn is_shifted_payment(&self, table: &Table<'_>, text_index: usize, shift: isize) -> bool {
        let mut has_shifted_number = false;
        let is_valid = self.list_columns_after(text_index).all(|(index, role)| {
            let value = index
                .checked_add_signed(shift)
                .filter(|&field_index| field_index >= text_index)
                .map_or("", |field_index| table.get_field(field_index));
            has_shifted_number |= is_numeric(role);
            match role {
                Role::Payer => parse_account_number(value)
                    .is_some_and(|account| self.ledger.owned_accounts.contains(&account)),
                Role::Payee => parse_account_number(value)
                    .is_some_and(|account| account < self.ledger.account_count),
                Role::Amount => self.format.is_number(value),
                Role::Currency => value.is_empty() || self.format.is_currency(value),
                _ => true,
            }
        });
        // No value may end up right of the last named column.
        let has_surplus_value = || {
            let names = self.columns.header.iter().rev();
            let named_count = names.skip_while(|name| name.trim().is_empty()).count();
            let mut indexes = named_count.saturating_add_signed(shift)..named_count;
            indexes.any(|index| !table.get_field(index).is_empty())
        };
        is_valid && has_shifted_number && !has_surplus_value()
    }

    /// Whether each sent column after `text_index` has any value `shift` fields to the right.
    fn has_shifted_values(&self, table: &Table<'_>, text_index: usize, shift: usize) -> bool {
        self.list_columns_after(text_index)
            .filter(|(_, role)| is_sent(role))
            .all(|(index, _)| !table.get_field(index + shift).is_empty())
    }
}

fn is_numeric(role: &Role) -> bool {
    matches!(role, Role::Payer | Role::Payee | Role::Amount)
}

fn is_sent(role: &Role) -> bool {
    is_numeric(role) || matches!(role, Role::Reference | Role::ReferencePart)
}
