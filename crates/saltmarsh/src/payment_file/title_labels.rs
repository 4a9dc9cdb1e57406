//! Reduces titles to their *labels*: the text that stays the same when a file is extended. A total or a
//! footer loses its amount, its row count and the sums of columns. Any other number can be a period.

use std::collections::BTreeSet;

use csv::StringRecord;

use super::amount::AmountFormat;
use super::file::PaymentFile;
use super::mapping::{Mapping, Role};
use super::titles::{Sums, join_words};
use super::total_candidates::contains_word;

/// A number beside one of these can be a row count.
const COUNT_WORDS: &str = "COUNT RECORD RECORDS ROW ROWS LINE LINES ITEM ITEMS ENTRY ENTRIES PAYMENT PAYMENTS \
    TRANSACTION TRANSACTIONS TRANSFER TRANSFERS TRAILER TRL EOF END ANZAHL ZAHLUNGEN POSTEN NOMBRE PAIEMENTS PAGOS \
    PAGAMENTI AANTAL BETALINGEN INVOICES EMPLOYEES";
/// A number after one of these is no row count.
const PERIOD_WORDS: &str = "DAY WEEK MONTH QUARTER PERIOD RUN KW WOCHE MONAT SEMAINE MOIS SEMANA MES \
    SETTIMANA MESE MAAND";

/// Bounds the candidates of [`list_original_titles`], each of which costs passes over the stored rows.
const MAX_FOOTER_COUNT: usize = 3;

/// Reads the rows of one file in order.
pub struct TitleLabels<'a> {
    format: AmountFormat<'a>,
    /// By column index. Unless the mapping has a total, only the first column counts the rows.
    file_sums: Vec<Sums>,
    /// Like `file_sums`, since the last total.
    section_sums: Vec<Sums>,
    /// The titles above the first row, each with the text of its amount if it is a total.
    leading_titles: Vec<(StringRecord, Option<String>)>,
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
            leading_titles: Vec::new(),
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
        if !self.has_rows() {
            return self.leading_titles.push((record.clone(), None));
        }
        self.labels.insert(self.format_total(record, ""));
    }

    /// `amount` is the text in `record` that states the total.
    pub fn add_total(&mut self, record: &StringRecord, amount: &str) {
        if !self.has_rows() {
            return self
                .leading_titles
                .push((record.clone(), Some(amount.into())));
        }
        self.labels.insert(self.format_total(record, amount));
        self.section_sums.fill(Sums::default());
    }

    /// Returns the distinct labels in sorted order.
    pub fn list_labels(mut self) -> Vec<String> {
        for (record, amount) in &self.leading_titles {
            self.labels.insert(match amount {
                Some(amount) => self.format_total(record, amount),
                None => self.remove_counts(&join_words(record), false),
            });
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
        self.remove_counts(&join_words([prefix, suffix]), !amount.is_empty())
    }

    /// A period can equal the row count, so outside a total, an adjacent word must name the count.
    fn remove_counts(&self, text: &str, is_total: bool) -> String {
        let words = Vec::from_iter(text.split(' '));
        let get_word = |index: usize| {
            let word = words.get(index).copied().unwrap_or_default();
            word.trim_matches(|character: char| !character.is_alphanumeric())
        };
        let is_count = |index: usize| {
            let previous_word = (0..index)
                .rev()
                .map(get_word)
                .find(|word| !word.is_empty())
                .unwrap_or_default();
            let is_count_word = |word| contains_word(COUNT_WORDS, word);
            let mut sums = self.list_sums(0);
            (get_word(index).parse()).is_ok_and(|count| sums.any(|sums| sums.matches_count(count)))
                && !contains_word(PERIOD_WORDS, previous_word)
                && (is_total || is_count_word(previous_word) || is_count_word(get_word(index + 1)))
        };
        let indexes = (0..words.len()).filter(|&index| !is_count(index));
        join_words(indexes.map(|index| words[index]))
    }
}

/// Whether the sorted `labels` have all `old_labels`, and otherwise only further sections or subtotals:
/// labels that start with the word that an old one starts with.
pub fn extends_labels(old_labels: &[String], labels: &[String]) -> bool {
    let first_words = BTreeSet::from_iter(old_labels.iter().map(|label| label.split(' ').next()));
    (old_labels.iter()).all(|label| labels.binary_search(label).is_ok())
        && (labels.iter()).all(|label| first_words.contains(&label.split(' ').next()))
}

/// Returns the titles that `file` can have had before sections were appended to its first `row_count`
/// payments: all titles above the last of those, some that directly follow it, and some final ones.
pub fn list_original_titles(
    file: &PaymentFile,
    row_count: usize,
) -> impl Iterator<Item = Vec<String>> {
    let (titles, row_counts) = (&file.titles, &file.title_row_counts);
    let count_titles = |row_count| row_counts.partition_point(|&count| count < row_count);
    let prefix_lengths = count_titles(row_count)..=count_titles(row_count + 1);
    let suffix_indexes = (count_titles(file.transfers.len())..=titles.len()).rev();
    let candidates = (prefix_lengths.take(MAX_FOOTER_COUNT + 1)).flat_map(move |length| {
        let indexes = suffix_indexes.clone().take(MAX_FOOTER_COUNT + 1);
        indexes.map(move |index| [&titles[..length], &titles[index..]].concat())
    });
    let sort_titles = |titles: &[String]| Vec::from_iter(BTreeSet::from_iter(titles.to_vec()));
    let (sorted_titles, has_new_rows) = (sort_titles(titles), row_count < file.transfers.len());
    candidates.filter(move |old| has_new_rows && extends_labels(&sort_titles(old), &sorted_titles))
}

/// Returns the digits of the decimal number `value` as an integer, or 0 for any other text.
pub fn parse_digits(value: &str) -> u128 {
    let digits = value.replace(['.', ','], "");
    let number = digits.parse::<u64>().ok();
    number.filter(|_| digits != value).map_or(0, u128::from)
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
