//! A payment file whose rows are all valid.

use std::ops::RangeInclusive;

use csv::StringRecord;
use saltmarsh_client::{normalize_number, parse_reference};
use saltmarsh_types::{AccountId, Digest, Encode, Reference};
use uuid::Version;

use super::amount::{AmountFormat, AmountUnit, DecimalSeparator};
use super::columns::Columns;
use super::mapping::{Mapping, Role};
use super::reference::append_part;
use super::row::Row;
use super::structure::Truncation;

#[derive(Debug)]
pub struct PaymentFile {
    pub delimiter: u8,
    /// The payments, in line order. There is at least one.
    pub rows: Vec<Row>,
    /// The lines of the rows that the mapping skips, in ascending order.
    pub skipped_line_numbers: Vec<usize>,
    /// The value of the column with the role "run_id". It is not normalized.
    pub run_id: Option<String>,
    /// The mapping's setting.
    pub duplicate_window_hours: Option<u32>,
    pub ignored_names: Vec<String>,
    /// The names of the columns that are copied to the results.
    pub source_names: Vec<String>,
    pub is_from_results: bool,
    /// Line numbers, with the reason why a new run must not use their references. A run that release
    /// 0.5.0 has registered with them can continue, because its file cannot be edited.
    pub(crate) reference_errors: Vec<(usize, String)>,
    /// Whether the file is results whose references include a payee.
    pub(crate) has_reference_payees: bool,
    /// Whether the reference column is named `UETR`.
    pub(crate) has_uetr_column: bool,
    /// With `references_per_payee`, the source fields that precede the payee in a reference's text.
    reference_text_indexes: Vec<usize>,
    /// Whether the input itself proves that it is complete.
    pub(super) has_own_total: bool,
    pub(super) truncation: Option<Truncation>,
    /// `source_names.len()` fields per payment.
    source_fields: StringRecord,
    /// `source_names.len()` fields per skipped row.
    skipped_fields: StringRecord,
    currency: String,
    currency_scale: u8,
    amount_unit: Option<AmountUnit>,
    decimal_separator: Option<DecimalSeparator>,
}

impl PaymentFile {
    /// Returns a file without rows, for a format whose parser has verified that the input is complete.
    pub fn new_complete(source_names: Vec<String>, format: AmountFormat<'_>) -> Self {
        Self {
            delimiter: b',',
            rows: Vec::new(),
            skipped_line_numbers: Vec::new(),
            run_id: None,
            duplicate_window_hours: None,
            ignored_names: Vec::new(),
            source_names,
            has_own_total: true,
            reference_text_indexes: Vec::new(),
            is_from_results: false,
            reference_errors: Vec::new(),
            has_reference_payees: false,
            has_uetr_column: false,
            truncation: None,
            source_fields: StringRecord::new(),
            skipped_fields: StringRecord::new(),
            currency: format.currency.into(),
            currency_scale: format.currency_scale,
            amount_unit: format.unit,
            decimal_separator: format.decimal_separator,
        }
    }

    pub(super) fn new(
        columns: &Columns,
        delimiter: u8,
        format: AmountFormat<'_>,
        mapping: &Mapping,
    ) -> Self {
        let ignored_indexes = (0..columns.roles.len()).filter(|&index| {
            columns.roles[index] == Role::Ignore && !columns.header[index].is_empty()
        });
        let source_names = columns.list_source_names();
        let find_source_index = |index| {
            columns
                .source_indexes
                .iter()
                .position(|other| other == index)
        };
        let text_indexes = (columns.reference_index.iter().chain(&columns.part_indexes))
            .filter(|&&index| mapping.references_per_payee && index != columns.payee_index);
        Self {
            delimiter,
            duplicate_window_hours: mapping.duplicate_window_hours,
            ignored_names: columns.list_names(ignored_indexes),
            has_own_total: false,
            reference_text_indexes: text_indexes.filter_map(find_source_index).collect(),
            is_from_results: mapping.is_from_results,
            has_reference_payees: columns.roles.contains(&Role::ReferencePayee),
            has_uetr_column: (columns.reference_index)
                .is_some_and(|index| columns.keys[index].eq_ignore_ascii_case("UETR")),
            ..Self::new_complete(source_names, format)
        }
    }

    /// `source_fields` has one field for each of [`Self::source_names`].
    pub fn add_row<'a>(&mut self, row: Row, source_fields: impl Iterator<Item = &'a str>) {
        self.rows.push(row);
        self.source_fields.extend(source_fields);
    }

    pub(super) fn add_skipped_row<'a>(
        &mut self,
        line_number: usize,
        source_fields: impl Iterator<Item = &'a str>,
    ) {
        self.skipped_line_numbers.push(line_number);
        self.skipped_fields.extend(source_fields);
    }

    /// Whether a payment or a skipped row starts on `line_number`.
    pub(super) fn has_line(&self, line_number: usize) -> bool {
        let row_index = (self.rows).binary_search_by_key(&line_number, |row| row.line_number);
        row_index.is_ok()
            || self
                .skipped_line_numbers
                .binary_search(&line_number)
                .is_ok()
    }

    /// Returns the lines from the first to the last payment or skipped row.
    pub(super) fn compute_line_range(&self) -> RangeInclusive<usize> {
        let lines = self.rows.iter().map(|row| row.line_number);
        let lines = lines.chain(self.skipped_line_numbers.iter().copied());
        lines.clone().min().unwrap_or(0)..=lines.max().unwrap_or(0)
    }

    pub(super) fn get_amount_format(&self) -> AmountFormat<'_> {
        AmountFormat {
            currency: &self.currency,
            currency_scale: self.currency_scale,
            unit: self.amount_unit,
            decimal_separator: self.decimal_separator,
        }
    }

    /// Returns the fields under [`Self::source_names`] of `rows[row_index]`.
    pub fn list_source_fields(&self, row_index: usize) -> impl Iterator<Item = &str> {
        self.list_fields(&self.source_fields, row_index)
    }

    /// Like [`Self::list_source_fields`], for `skipped_line_numbers[skipped_index]`.
    pub fn list_skipped_fields(&self, skipped_index: usize) -> impl Iterator<Item = &str> {
        self.list_fields(&self.skipped_fields, skipped_index)
    }

    fn list_fields<'a>(
        &self,
        fields: &'a StringRecord,
        row_index: usize,
    ) -> impl Iterator<Item = &'a str> + use<'a> {
        let field_count = self.source_names.len();
        (0..field_count).map(move |index| &fields[row_index * field_count + index])
    }

    pub(crate) fn has_references_per_payee(&self) -> bool {
        !self.reference_text_indexes.is_empty()
    }

    /// Whether the reference of `rows[row_index]`, a row from results, can include a payee. Results of
    /// release 0.5.0 do not state that, so it holds for any hashed text that is not one source field.
    pub(crate) fn can_include_payee(&self, row_index: usize) -> bool {
        self.has_reference_payees
            || (self.rows[row_index].transfer.reference).is_some_and(|reference| {
                reference.0.get_version() == Some(Version::Custom)
                    && !self.list_source_fields(row_index).any(|field| {
                        field.parse::<Reference>().is_err()
                            && parse_reference(normalize_number(field)) == reference
                    })
            })
    }

    /// Returns the reference that `references_per_payee` would give `rows[row_index]` with `payee`.
    pub(crate) fn derive_payee_reference(&self, row_index: usize, payee: AccountId) -> Reference {
        let (offset, payee) = (row_index * self.source_names.len(), payee.to_string());
        let fields =
            (self.reference_text_indexes.iter()).map(|index| &self.source_fields[offset + index]);
        let mut parts = fields.chain([payee.as_str()]).map(normalize_number);
        let mut text = String::from(parts.next().unwrap_or_default());
        parts.for_each(|part| append_part(&mut text, part));
        parse_reference(&text)
    }

    pub fn compute_total(&self) -> u128 {
        let amounts = self.rows.iter().map(|row| row.transfer.amount);
        amounts.map(u128::from).sum()
    }

    pub fn count_references(&self) -> usize {
        let references = self.rows.iter().map(|row| row.transfer.reference);
        references.flatten().count()
    }

    /// Covers the transfers and their order, but not the file's formatting.
    pub fn compute_digest(&self) -> Digest {
        let mut encoding = Vec::new();
        for row in &self.rows {
            row.transfer.encode(&mut encoding);
        }
        saltmarsh_crypto::hash_parts(&[b"SM1:PAYF", &encoding])
    }
}
