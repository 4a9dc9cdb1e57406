//! Reduces titles to their *labels*: the text that stays the same when a file is extended. A total or a
//! footer loses its amount, its row count and the sums of columns. Any other number can be a period.

use std::collections::BTreeSet;

use csv::StringRecord;

use super::amount::AmountFormat;
use super::mapping::{Mapping, Role};
use super::titles::{Sums, join_words};

/// Reads the rows of one file in order.
pub struct TitleLabels<'a> {
    format: AmountFormat<'a>,
    /// By column index. Unless the mapping has a total, only the first column counts the rows.
    file_sums: Vec<Sums>,
    /// Like `file_sums`, since the last total.
    section_sums: Vec<Sums>,
    /// The totals above the first row, each with the text of its amount.
    leading_totals: Vec<(StringRecord, String)>,
    labels: BTreeSet<String>,
}

impl<'a> TitleLabels<'a> {
    pub fn new(mapping: &Mapping, format: AmountFormat<'a>, column_count: usize) -> Self {
        let has_total = mapping.titles.values().any(|role| *role == Role::Total);
        let sum_count = match has_total {
            true => column_count,
            false => usize::from(!mapping.titles.is_empty()),
        };
        let sums = vec![Sums::default(); sum_count];
        Self {
            format,
            file_sums: sums.clone(),
            section_sums: sums,
            leading_totals: Vec::new(),
            labels: BTreeSet::new(),
        }
    }

    pub fn add_row(&mut self, record: &StringRecord, is_skipped: bool) {
        for (column, field) in record.iter().take(self.file_sums.len()).enumerate() {
            let amount = self.parse_field(field).unwrap_or(0);
            self.file_sums[column].add_amount(amount, is_skipped);
            self.section_sums[column].add_amount(amount, is_skipped);
        }
    }

    pub fn add_title(&mut self, record: &StringRecord) {
        self.labels.insert(match self.has_rows() {
            true => self.format_total(record, ""),
            false => join_words(record),
        });
    }

    /// `amount` is the text in `record` that states the total.
    pub fn add_total(&mut self, record: &StringRecord, amount: &str) {
        if !self.has_rows() {
            return self.leading_totals.push((record.clone(), amount.into()));
        }
        self.labels.insert(self.format_total(record, amount));
        self.section_sums.fill(Sums::default());
    }

    /// Returns the distinct labels in sorted order.
    pub fn list_labels(mut self) -> Vec<String> {
        for (record, amount) in &self.leading_totals {
            self.labels.insert(self.format_total(record, amount));
        }
        self.labels.into_iter().collect()
    }

    fn has_rows(&self) -> bool {
        self.file_sums.iter().any(|sums| sums.count_rows() > 0)
    }

    fn parse_field(&self, field: &str) -> Option<i128> {
        let field = Some(field.trim()).filter(|field| self.format.is_number(field))?;
        self.format.parse_signed_amount(field)
    }

    fn list_sums(&self, column: usize) -> impl Iterator<Item = &Sums> {
        let columns = [&self.file_sums, &self.section_sums].into_iter();
        columns.filter_map(move |sums| sums.get(column))
    }

    fn format_total(&self, record: &StringRecord, amount: &str) -> String {
        let is_column_sum = |column: usize, field: &str| {
            let total = self.parse_field(field);
            let mut sums = self.list_sums(column);
            total.is_some_and(|total| sums.any(|sums| sums.matches_total(total)))
        };
        let fields = record.iter().enumerate();
        let fields = fields
            .filter(|&(column, field)| field.trim() != amount && !is_column_sum(column, field))
            .map(|(_, field)| field);
        let text = join_words(fields);
        let is_own_field = record.iter().any(|field| field.trim() == amount);
        let parts = text.rsplit_once(&join_words([amount]));
        let (prefix, suffix) = parts.filter(|_| !is_own_field).unwrap_or((&text, ""));
        let is_count = |word: &str| {
            let count = word.trim_matches(|character: char| !character.is_alphanumeric());
            let mut sums = self.list_sums(0);
            (count.parse()).is_ok_and(|count| sums.any(|sums| sums.matches_count(count)))
        };
        let words = prefix.split(' ').chain(suffix.split(' '));
        join_words(words.filter(|word| !is_count(word)))
    }
}

/// Returns `title` with `new_number` in place of each word with the digits of `old_number`. The word
/// keeps its separators, and `new_number` must not have more digits.
pub fn replace_number(title: &str, old_number: u128, new_number: u128) -> String {
    let replace_word = |word: &str| {
        let digits: String = word.chars().filter(char::is_ascii_digit).collect();
        if digits.parse() != Ok(old_number) {
            return word.to_owned();
        }
        let is_digit = |character: char| character.is_ascii_digit();
        let start_offset = word.find(is_digit).unwrap_or(0);
        let mut new_digits = new_number.to_string();
        let mut characters = Vec::new();
        for character in word[start_offset..].chars().rev() {
            match is_digit(character) {
                true => characters.extend(new_digits.pop()),
                false if !new_digits.is_empty() => characters.push(character),
                false => {}
            }
        }
        word[..start_offset].to_owned() + &String::from_iter(characters.into_iter().rev())
    };
    Vec::from_iter(title.split(' ').map(replace_word)).join(" ")
}
