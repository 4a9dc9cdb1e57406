//! Refuses a row that has both accounts but can be a total, which exports write with the debit
//! account and the number of payments.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};

use super::amount::AmountFormat;
use super::columns::Columns;
use super::mapping::Role;
use super::structure::parse_account_number;
use super::table::Table;
use super::titles::{Sums, TitleMatch};

/// In English, German, French, Spanish, Italian and Dutch.
const TOTAL_WORDS: &str = "TOTAL TOTALS SUBTOTAL SUM SUMME GESAMT GESAMTSUMME GESAMTBETRAG ZWISCHENSUMME \
    SOMME TOTAUX SUMA TOTALE SUBTOTALE SOMMA TOTAAL SUBTOTAAL TRAILER";
const TOTAL_MODIFIERS: [&str; 3] = ["SUB", "GRAND", "SOUS"];
const ERROR: &str = "the row can be a payment or the total of other rows; if it is a total, empty its payee field; if it is a payment, change its label or put it in another file";

/// The features of a total that a row has.
#[derive(Clone, Copy)]
struct Candidate {
    line_number: usize,
    amount: u64,
    payee: Option<u32>,
    has_total_word: bool,
}

impl Candidate {
    /// A payment can equal a sum by chance, so two further features are required.
    fn can_be_total(&self, sums: Sums) -> bool {
        let row_counts = [sums.paid_count, sums.paid_count + sums.skipped_count];
        let features = [
            self.has_total_word,
            self.payee.is_some_and(|payee| row_counts.contains(&payee)),
            sums.paid_count > 1,
        ];
        sums.matches_total(self.amount) && features.into_iter().filter(|&is_set| is_set).count() > 1
    }
}

/// Consecutive payments to one payee, which an export that is grouped by payee sums in a subtotal.
#[derive(Default)]
struct PayeeGroup {
    payee: Option<u32>,
    /// Of the rows without a total word, since the last row with one.
    sum: Option<u128>,
    /// That last row.
    leading_row: Option<Candidate>,
}

impl PayeeGroup {
    /// Fails if `row` completes a subtotal above or below the rows that it sums.
    fn add_row(&mut self, row: Candidate) -> Result<()> {
        if self.payee != row.payee {
            *self = Self {
                payee: row.payee,
                ..Self::default()
            };
        }
        if row.has_total_word {
            self.leading_row = Some(row);
            ensure!(self.sum.take() != Some(row.amount.into()), ERROR);
            return Ok(());
        }
        let sum = *self
            .sum
            .insert(self.sum.unwrap_or(0) + u128::from(row.amount));
        match self.leading_row.filter(|total| sum == total.amount.into()) {
            Some(total) => bail!("line {}: {ERROR}", total.line_number),
            None => Ok(()),
        }
    }
}

pub struct TotalCandidateChecker<'a> {
    columns: &'a Columns,
    format: AmountFormat<'a>,
    first_row: Option<Candidate>,
    last_row: Option<Candidate>,
    payee_group: PayeeGroup,
    has_distinct_total: bool,
    /// The first line that matches each pattern of a total, but was taken for a payment.
    matching_lines: BTreeMap<&'a str, usize>,
    /// The patterns that matched a total without a payee, which a payment cannot be confused with.
    distinct_patterns: BTreeSet<&'a str>,
}

impl<'a> TotalCandidateChecker<'a> {
    pub fn new(columns: &'a Columns, format: AmountFormat<'a>) -> Self {
        Self {
            columns,
            format,
            first_row: None,
            last_row: None,
            payee_group: PayeeGroup::default(),
            has_distinct_total: false,
            matching_lines: BTreeMap::new(),
            distinct_patterns: BTreeSet::new(),
        }
    }

    /// Adds a title that lacks an account.
    pub fn add_distinct_title(&mut self, title: &TitleMatch<'a>) {
        self.has_distinct_total |= *title.role == Role::Total;
        self.distinct_patterns.extend(title.pattern);
    }

    /// Checks a payment of `amount`, whose text matches `title`. A correct total at its position
    /// would equal one of `sums`.
    pub fn check_payment(
        &mut self,
        table: &Table<'_>,
        amount: u64,
        title: Option<&TitleMatch<'a>>,
        mut sums: impl Iterator<Item = Sums>,
    ) -> Result<()> {
        let labels = (table.record.iter().zip(&self.columns.roles))
            .filter(|(_, role)| !matches!(role, Role::Condition(_) | Role::ExecutionDate))
            .map(|(field, _)| {
                let words = field.split(|character: char| !character.is_alphabetic());
                words.filter(|word| !word.is_empty() && *word != self.format.currency)
            })
            .filter(|words| words.clone().next().is_some());
        let is_labeled_total = labels.clone().any(|words| {
            let is_modifier = |word: &str| {
                let mut modifiers = TOTAL_MODIFIERS.iter();
                modifiers.any(|modifier| word.eq_ignore_ascii_case(modifier))
            };
            let mut words = words.filter(|word| !is_modifier(word));
            words.next().is_some_and(is_total_word) && words.next().is_none()
        });
        let candidate = Candidate {
            line_number: table.line_number,
            amount,
            payee: parse_account_number(table.get_field(self.columns.payee_index)),
            has_total_word: labels.flatten().any(is_total_word),
        };
        ensure!(
            !is_labeled_total && !sums.any(|sums| candidate.can_be_total(sums)),
            ERROR
        );
        self.payee_group.add_row(candidate)?;
        self.first_row.get_or_insert(candidate);
        self.last_row = Some(candidate);
        let total = title.filter(|title| *title.role == Role::Total);
        if let Some(pattern) = total.and_then(|title| title.pattern) {
            let entry = self.matching_lines.entry(pattern);
            entry.or_insert(table.line_number);
        }
        Ok(())
    }

    /// Checks what depends on the whole file, whose rows have `file_sums`.
    pub fn check_end(&self, file_sums: Sums) -> Result<()> {
        // A checked total covers every payment, so none of them is another total.
        let outer_rows = self.first_row.iter().chain(&self.last_row);
        for row in outer_rows.filter(|_| !self.has_distinct_total) {
            let other_sums = Sums {
                paid: file_sums.paid - i128::from(row.amount),
                paid_count: file_sums.paid_count - 1,
                ..file_sums
            };
            // The total of a file that has lost rows exceeds their sum.
            let is_larger_total = row.has_total_word
                && other_sums.paid_count > 1
                && i128::from(row.amount) > other_sums.paid;
            ensure!(
                !is_larger_total && !row.can_be_total(other_sums),
                "line {}: {ERROR}",
                row.line_number
            );
        }
        for (pattern, line_number) in &self.matching_lines {
            if !self.distinct_patterns.contains(pattern) {
                bail!(
                    "line {line_number}: the row matches the mapping's total {pattern:?}, but its amount is not the sum of the payments above; if it is a payment, make that pattern more specific"
                );
            }
        }
        Ok(())
    }
}

fn is_total_word(word: &str) -> bool {
    let mut total_words = TOTAL_WORDS.split(' ');
    total_words.any(|total_word| word.eq_ignore_ascii_case(total_word))
}
