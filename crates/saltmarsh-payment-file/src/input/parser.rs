//! Turns the text of a payment file into transfers. Every nonempty record becomes a transfer, a row
//! that the mapping skips, a checked title or an error, unless it repeats the header.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};

use super::amount::AmountFormat;
use super::columns::{Columns, RoleResolver, find_amount_unit};
use super::encoding::{DecodedText, EncodingChecker};
use super::file::PaymentFile;
use super::ledger::LedgerFacts;
use super::mapping::{Mapping, Role, normalize_name};
use super::row::RowParser;
use super::structure::{StructureChecker, check_text, resembles_payment};
use super::table::{MAX_HEADER_RECORDS, Table};
use super::titles::{TitleChecker, TitleMatch, TitleMatcher, describe_unknown_title};
use super::values::ValueChecker;

pub const MAX_ROWS: usize = 5_000_000;

/// Parses `text` and passes each error to `report_error` with its line number.
///
/// # Errors
/// Fails if the header or any row is invalid.
pub fn parse_payments(
    text: &DecodedText<'_>,
    mut format: AmountFormat<'_>,
    mapping: &Mapping,
    ledger: &LedgerFacts,
    mut report_error: impl FnMut(usize, anyhow::Error),
) -> Result<PaymentFile> {
    let (encoding, text) = (text.checker, &*remove_byte_order_marks(&text.text));
    let resolver = RoleResolver::new(mapping, format);
    let header = resolver.find_header(text).with_context(|| {
        format!("none of the first {MAX_HEADER_RECORDS} rows is a header with the columns payer, payee and amount, or with those of a mapping; the file must be CSV, separated by commas, semicolons, tabs or vertical bars")
    })?;
    let columns = check_text(&header, &format)
        .and_then(|_| Columns::new(&header, &resolver, mapping))
        .with_context(|| format!("line {}", header.line_number))?;
    let amount_name = &columns.keys[columns.amount_index];
    let unit = find_amount_unit(&normalize_name(amount_name), &format);
    format.unit = format.unit.or(unit);
    ensure!(
        unit.is_none() || unit == format.unit,
        "the column {amount_name:?} contradicts --amount-unit or amount_unit"
    );

    let checker = ValueChecker {
        format,
        date_order: mapping.date_order,
        network_time: ledger.time,
    };
    let line_count = text.lines().take(MAX_ROWS).count();
    let mut parser = FileParser {
        columns: &columns,
        format,
        encoding,
        header_line_number: header.line_number,
        structure: StructureChecker::new(&columns, format, ledger),
        rows: RowParser::new(&columns, checker, ledger, mapping, encoding, line_count),
        title_matcher: TitleMatcher::new(mapping, format),
        title_checker: TitleChecker::new(mapping, checker, columns.amount_index),
        file: PaymentFile::new(&columns, header.delimiter, format, mapping),
    };
    let mut table = header.rewind();
    let (mut row_count, mut invalid_count) = (0, 0);
    while table.read_record()? {
        if table.record == columns.header {
            continue;
        }
        row_count += 1;
        ensure!(
            row_count <= MAX_ROWS,
            "the file exceeds the limit of {MAX_ROWS} rows"
        );
        let mut is_invalid = false;
        let mut report_row_error = |error| {
            is_invalid = true;
            report_error(table.line_number, error);
        };
        if let Err(error) = parser.parse_record(&table, &mut report_row_error) {
            report_row_error(error);
        }
        invalid_count += usize::from(is_invalid);
    }
    let mut file = parser.file;
    for (line_number, error) in parser.structure.field_counts.list_errors(header.delimiter) {
        invalid_count += usize::from(file.has_line(line_number));
        report_error(line_number, error);
    }
    ensure!(
        invalid_count == 0,
        "{invalid_count} of {row_count} rows are invalid"
    );
    ensure!(
        !file.rows.is_empty(),
        "the file has no rows to pay below its header"
    );
    parser.title_checker.check_end()?;
    file.reference_errors = parser.rows.reference_errors;
    file.has_own_total = parser.title_checker.sums.has_total();
    let row_lines = file.compute_line_range();
    for row in &mut file.rows {
        if row.execution_time.latest_ms == 0 {
            row.execution_time =
                (parser.title_checker).find_execution_time(row.line_number, &row_lines);
        }
    }
    Ok(file)
}

/// Removes the marks that the concatenation of files leaves at the start of lines.
fn remove_byte_order_marks(text: &str) -> Cow<'_, str> {
    if !text.contains('\u{feff}') {
        return text.into();
    }
    let lines = text.split_inclusive(['\r', '\n']);
    lines
        .map(|line| line.trim_start_matches('\u{feff}'))
        .collect()
}

struct FileParser<'a> {
    columns: &'a Columns,
    format: AmountFormat<'a>,
    encoding: EncodingChecker,
    header_line_number: usize,
    structure: StructureChecker<'a>,
    rows: RowParser<'a>,
    title_matcher: TitleMatcher<'a>,
    title_checker: TitleChecker<'a>,
    file: PaymentFile,
}

impl<'a> FileParser<'a> {
    /// Returns the title that the current record is. `account_count` of its payer and payee fields
    /// are numbers.
    fn find_title(&self, table: &Table<'_>, account_count: usize) -> Option<TitleMatch<'a>> {
        let match_row = || self.title_matcher.match_row(&table.record);
        let amount = table.get_field(self.columns.amount_index);
        let has_amount = amount.contains(|character: char| character.is_ascii_digit());
        // A pattern must not hide a payment, so a row that resembles one can only be a checked sum.
        match (account_count, has_amount) {
            _ if table.line_number < self.header_line_number => match_row(),
            (0, _) | (1, false) => match_row(),
            (1, true) => match_row().filter(|title| title.role.is_sum()),
            _ => (self.title_matcher.match_pattern(&table.record))
                .filter(|title| title.is_exact_sum(&self.format)),
        }
    }

    /// Fails unless the current record has the run ID of all previous ones.
    fn check_run_id(&mut self, table: &Table<'_>) -> Result<()> {
        let Some(index) = self.columns.run_id_index else {
            return Ok(());
        };
        let (name, value) = (&self.columns.keys[index], table.get_field(index));
        ensure!(
            !value.is_empty(),
            "{name} is empty, but every row must have the run ID"
        );
        ensure!(
            !value.contains(char::REPLACEMENT_CHARACTER),
            "{name} {value:?} needs the encoding in a mapping"
        );
        self.encoding
            .check_identifier(&table.record[index], table.get_text())?;
        let run_id = self.file.run_id.get_or_insert_with(|| value.into());
        ensure!(
            run_id == value,
            "{name} {value:?} differs from {run_id:?} above, but a file is one run"
        );
        Ok(())
    }

    /// Adds the current record of `table` to the file. Errors of single fields go to `report_error`.
    fn parse_record(
        &mut self,
        table: &Table<'_>,
        report_error: &mut impl FnMut(anyhow::Error),
    ) -> Result<()> {
        let record = &table.record;
        let is_above_header = table.line_number < self.header_line_number;
        let account_count = self.rows.count_accounts(table);
        let amount = table.get_field(self.columns.amount_index);
        if let Some(title) = self.find_title(table, account_count) {
            check_text(table, &self.format)?;
            if let Some(pattern) = title.pattern.filter(|pattern| pattern.contains('*')) {
                ensure!(
                    is_above_header
                        || title.role.is_sum()
                        || !self.structure.has_shifted_payment(table),
                    "the row matches the title {pattern:?}, but can be a payment whose fields are shifted; quote each value that contains {:?}",
                    char::from(table.delimiter)
                );
            }
            if *title.role == Role::ExecutionDate
                && title.pattern.is_some_and(|pattern| pattern.ends_with('*'))
            {
                self.file.truncation = self.structure.find_date_truncation(table, &title.value);
            }
            return self
                .title_checker
                .check_row(&title, record, table.line_number);
        }
        if is_above_header || account_count < 2 {
            check_text(table, &self.format)?;
            ensure!(
                !(is_above_header && resembles_payment(record, &self.format)),
                "the row can be a payment, but is above the header on line {}",
                self.header_line_number
            );
            if is_above_header || (account_count == 0 && !self.format.is_number(amount)) {
                return Err(describe_unknown_title(record));
            }
        }
        self.structure.check_row(table)?;
        self.check_run_id(table)?;
        let source_indexes = self.columns.source_indexes.iter();
        let source_fields = source_indexes.map(|&index| table.get_field(index));
        let sums = &mut self.title_checker.sums;
        if self.rows.is_skipped(table) {
            sums.add_skipped_row(self.format.parse_signed_amount(amount).unwrap_or(0));
            self.file.add_skipped_row(table.line_number, source_fields);
        } else if let Some(row) = self.rows.parse_row(table, report_error) {
            sums.add_payment(row.transfer.amount);
            self.file.add_row(row, source_fields);
        }
        self.file.truncation = self.structure.find_truncation(table);
        Ok(())
    }
}
