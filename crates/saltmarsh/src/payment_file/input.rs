//! Turns the text of a payment file into transfers. Every nonempty record becomes a transfer, a row
//! that the mapping skips, a checked title or an error, unless it repeats the header.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};
use rangemap::RangeSet;
use saltmarsh_client::OwnerDirectory;

use super::amount::AmountFormat;
use super::columns::{Columns, RoleResolver, find_amount_unit};
use super::file::PaymentFile;
use super::invalid_bytes::count_lines;
use super::mapping::{Mapping, Role, normalize_name};
use super::row::RowParser;
use super::structure::{StructureChecker, check_text, parse_account_number, resembles_payment};
use super::table::{MAX_HEADER_RECORDS, Table};
use super::title_labels::TitleLabels;
use super::titles::{TitleChecker, TitleMatch, TitleMatcher, describe_unknown_title, join_words};
use super::total_candidates::TotalCandidateChecker;
use super::values::ValueChecker;

pub const MAX_ROWS: usize = 5_000_000;

/// The ledger facts against which rows are checked.
pub struct LedgerFacts {
    pub owned_accounts: RangeSet<u32>,
    pub account_count: u32,
    /// Empty unless the file names payees' institutions.
    pub owners: OwnerDirectory,
    pub time: jiff::Timestamp,
}

/// Parses `text` and passes each error to `report_error` with its line number.
///
/// # Errors
/// Fails if the header or any row is invalid.
pub fn parse_payments(
    text: &str,
    mut format: AmountFormat<'_>,
    mapping: &Mapping,
    ledger: &LedgerFacts,
    mut report_error: impl FnMut(usize, anyhow::Error),
) -> Result<PaymentFile> {
    let text = &*remove_byte_order_marks(text);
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
    let mut parser = FileParser {
        columns: &columns,
        format,
        header_line_number: header.line_number,
        structure: StructureChecker::new(&columns, format, ledger),
        total_candidates: TotalCandidateChecker::new(&columns, format),
        rows: RowParser::new(&columns, checker, ledger, mapping.references_per_payee),
        title_matcher: TitleMatcher::new(mapping, format),
        title_checker: TitleChecker::new(mapping, checker, columns.amount_index),
        title_labels: TitleLabels::new(mapping, format, columns.header.len()),
        file: PaymentFile {
            column_names: columns.header.iter().map(normalize_name).collect(),
            delimiter: header.delimiter,
            ignored_names: columns
                .header
                .iter()
                .zip(&columns.roles)
                .filter(|&(name, role)| *role == Role::Ignore && !name.is_empty())
                .map(|(name, _)| name.trim().into())
                .collect(),
            ..PaymentFile::default()
        },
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
    columns.describe_extra_columns(&mut file);
    file.detail_titles = parser.title_labels.list_labels();
    let lines = file.line_numbers.iter().chain(&file.skipped_line_numbers);
    let row_lines = *lines.clone().min().unwrap_or(&0)..=*lines.max().unwrap_or(&0);
    for (time, &line_number) in file.execution_times.iter_mut().zip(&file.line_numbers) {
        if time.latest_ms == 0 {
            *time = (parser.title_checker).find_execution_time(line_number, &row_lines);
        }
    }
    for (line_number, error) in parser.structure.field_counts.list_errors(header.delimiter) {
        let mut valid_lines = [&file.line_numbers, &file.skipped_line_numbers].into_iter();
        invalid_count +=
            usize::from(valid_lines.any(|lines| lines.binary_search(&line_number).is_ok()));
        report_error(line_number, error);
    }
    ensure!(
        invalid_count == 0,
        "{invalid_count} of {row_count} rows are invalid"
    );
    ensure!(
        !file.transfers.is_empty(),
        "the file has no rows to pay below its header"
    );
    parser.title_checker.check_end()?;
    parser
        .total_candidates
        .check_end(&mut file, parser.title_checker.file_sums)?;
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
    header_line_number: usize,
    structure: StructureChecker<'a>,
    rows: RowParser<'a>,
    title_matcher: TitleMatcher<'a>,
    title_checker: TitleChecker<'a>,
    title_labels: TitleLabels<'a>,
    total_candidates: TotalCandidateChecker<'a>,
    file: PaymentFile,
}

impl<'a> FileParser<'a> {
    /// Returns the title that the current record is. `account_count` of its payer and payee fields
    /// are numbers.
    fn find_title(
        &self,
        table: &Table<'_>,
        account_count: usize,
    ) -> Result<Option<TitleMatch<'a>>> {
        let match_row = || self.title_matcher.match_row(&table.record);
        let amount = table.get_field(self.columns.amount_index);
        let has_amount = amount.contains(|character: char| character.is_ascii_digit());
        if table.line_number < self.header_line_number
            || account_count + usize::from(has_amount) < 2
        {
            return Ok(match_row());
        }
        // The row can be a payment, so only a total, whose sum is checked, can be a title.
        if account_count == 1 {
            return Ok(match_row().filter(|title| *title.role == Role::Total));
        }
        if !self.title_checker.is_sum(amount) {
            return Ok(match_row().filter(|title| title.is_exact_total(&self.format)));
        }
        let title = match_row().filter(|title| self.title_checker.can_label_total(title));
        ensure!(
            title
                .as_ref()
                .is_none_or(|title| title.pattern.is_some() && *title.role == Role::Total),
            "the row can be a payment or the total of those above; give its title the role \"total\" in a mapping, or move the payment"
        );
        Ok(title)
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
        if let Some(title) = self.find_title(table, account_count)? {
            check_text(table, &self.format)?;
            if account_count < 2 {
                self.total_candidates.add_distinct_title(&title);
            }
            if title.pattern.is_some() {
                match self.title_checker.find_total_text(record, &title.value) {
                    Some(amount) if *title.role == Role::Total => {
                        self.title_labels.add_total(record, amount)
                    }
                    _ => self.title_labels.add_title(record),
                }
                if record.as_slice().contains(char::REPLACEMENT_CHARACTER) {
                    let lines = (table.line_number, count_lines(record));
                    self.file.invalid_title_lines.push(lines);
                }
                self.file.titles.push(join_words(record));
                self.file.title_row_counts.push(self.file.transfers.len());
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
        let file = &mut self.file;
        let extra_fields = self
            .columns
            .extra_indexes
            .iter()
            .map(|&index| table.get_field(index));
        let is_skipped = self.rows.is_skipped(table);
        self.title_labels.add_row(record, is_skipped);
        if is_skipped {
            let amount = self.format.parse_signed_amount(amount).unwrap_or(0);
            let payee = parse_account_number(table.get_field(self.columns.payee_index));
            self.total_candidates.check_skipped_row(table, amount)?;
            self.title_checker.add_row(amount, true);
            file.skipped_payments.push((payee, amount));
            file.skipped_line_numbers.push(table.line_number);
            file.skipped_fields.extend(extra_fields);
        } else if let Some(row) = self.rows.parse_row(table, report_error) {
            self.total_candidates.check_payment(
                table,
                row.transfer.amount,
                self.title_matcher.match_pattern(record).as_ref(),
                self.title_checker.list_sums(),
            )?;
            self.title_checker
                .add_row(row.transfer.amount.into(), false);
            file.transfers.push(row.transfer);
            file.execution_times.push(row.execution_time);
            file.has_text_reference.push(row.has_text_reference);
            file.line_numbers.push(table.line_number);
            file.extra_fields.extend(extra_fields);
        }
        file.truncation = self.structure.find_truncation(table);
        Ok(())
    }
}
