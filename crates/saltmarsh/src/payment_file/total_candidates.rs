//! Refuses a row that has both accounts but can be a total, which exports write with the debit
//! account and the number of payments.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};

use super::amount::AmountFormat;
use super::columns::Columns;
use super::file::PaymentFile;
use super::mapping::Role;
use super::structure::parse_account_number;
use super::table::Table;
use super::titles::{Sums, TitleMatch};
use super::unlabeled_totals::find_unlabeled_total;

/// In English, German, French, Spanish, Italian and Dutch.
const TOTAL_WORDS: &str = "TOTAL TOTALS SUBTOTAL GESAMT GESAMTSUMME GESAMTBETRAG ZWISCHENSUMME \
    TOTAUX TOTALE SUBTOTALE TOTAAL SUBTOTAAL TRAILER GRANDTOTAL SUMMEN ENDSUMME INSGESAMT";
/// The total words that also mean any amount, as in `Remaining sum of order 7`.
const AMOUNT_WORDS: &str = "SUM SUMME SOMME SUMA SOMMA";
/// The words after which one of [`AMOUNT_WORDS`] names a payment.
const PAYMENT_MODIFIERS: &str = "REMAINING LUMP OUTSTANDING RESIDUAL AGREED PRINCIPAL";
const TOTAL_MODIFIERS: &str = "SUB GRAND SOUS";
const ERROR: &str = "the row can be a payment or the total of other rows; if it is a total, empty its payee field; if it is a payment, change its label or put it in another file";

/// The features of a total that a row has.
#[derive(Clone, Copy)]
struct Candidate {
    line_number: usize,
    amount: i128,
    is_skipped: bool,
    payee: Option<u32>,
    total_word_count: usize,
    /// Whether a field has only a total word and modifiers.
    has_total_label: bool,
    /// Whether each total word is one of [`AMOUNT_WORDS`], after one of [`PAYMENT_MODIFIERS`].
    has_only_amount_words: bool,
}

impl Candidate {
    /// A payment can equal a sum by chance, so two further features are required.
    fn can_be_total(&self, sums: Sums) -> bool {
        let features = [
            self.total_word_count > 0,
            self.payee.is_some_and(|payee| sums.matches_count(payee)),
            sums.paid_count > 1,
        ];
        sums.matches_total(self.amount) && features.into_iter().filter(|&is_set| is_set).count() > 1
    }

    /// `sums` are those of adjacent rows with its payee and fewer total words.
    fn can_be_subtotal(&self, sums: Sums) -> bool {
        !self.is_skipped
            && sums.matches_total(self.amount)
            && (sums.count_rows() > 1 || !self.has_only_amount_words)
    }
}

/// Consecutive rows with one payee and equally many total words, which can be in the payee's name. An
/// export that is grouped by payee sums them in a row with more such words.
#[derive(Default)]
struct PayeeGroup {
    last_row: Option<Candidate>,
    sums: Sums,
    /// The row above the group, if it has the payee and more total words.
    leading_row: Option<Candidate>,
}

impl PayeeGroup {
    /// Fails if `row` completes a subtotal above or below the rows that it sums.
    fn add_row(&mut self, row: Candidate) -> Result<()> {
        let last_row = self.last_row.filter(|last| last.payee == row.payee);
        let order = last_row.map(|last| row.total_word_count.cmp(&last.total_word_count));
        ensure!(
            order != Some(Ordering::Greater) || !row.can_be_subtotal(self.sums),
            ERROR
        );
        if order != Some(Ordering::Equal) {
            self.sums = Sums::default();
            self.leading_row = last_row.filter(|_| order == Some(Ordering::Less));
        }
        self.last_row = Some(row);
        self.sums.add_amount(row.amount, row.is_skipped);
        match (self.leading_row).filter(|total| total.can_be_subtotal(self.sums)) {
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
    /// By payee: the payments with a total word.
    labeled_rows: BTreeMap<u32, Vec<Candidate>>,
    /// The lines of the payments with a total word, also with one that can name a payment.
    labeled_lines: Vec<usize>,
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
            labeled_rows: BTreeMap::new(),
            labeled_lines: Vec::new(),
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

    fn build_candidate(&self, table: &Table<'_>, amount: i128, is_skipped: bool) -> Candidate {
        let mut candidate = Candidate {
            line_number: table.line_number,
            amount,
            is_skipped,
            payee: parse_account_number(table.get_field(self.columns.payee_index)),
            total_word_count: 0,
            has_total_label: false,
            has_only_amount_words: true,
        };
        let fields = (table.record.iter().zip(&self.columns.roles))
            .filter(|(_, role)| !matches!(role, Role::Condition(_) | Role::ExecutionDate));
        for (field, _) in fields {
            let words = field.split(|character: char| !character.is_alphabetic());
            let words = words.filter(|&word| {
                !word.is_empty()
                    && word != self.format.currency
                    && !contains_word(TOTAL_MODIFIERS, word)
            });
            for (previous_word, word) in [""].into_iter().chain(words.clone()).zip(words.clone()) {
                let is_amount_word = contains_word(AMOUNT_WORDS, word);
                if is_amount_word || contains_word(TOTAL_WORDS, word) {
                    let word_count = words.clone().count();
                    candidate.total_word_count += 1;
                    candidate.has_total_label |= word_count == 1;
                    candidate.has_only_amount_words &=
                        is_amount_word && contains_word(PAYMENT_MODIFIERS, previous_word);
                }
            }
        }
        candidate
    }

    pub fn check_skipped_row(&mut self, table: &Table<'_>, amount: i128) -> Result<()> {
        let candidate = self.build_candidate(table, amount, true);
        self.payee_group.add_row(candidate)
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
        let candidate = self.build_candidate(table, amount.into(), false);
        ensure!(
            !candidate.has_total_label && !sums.any(|sums| candidate.can_be_total(sums)),
            ERROR
        );
        self.payee_group.add_row(candidate)?;
        if let Some(payee) = candidate.payee.filter(|_| !candidate.has_only_amount_words) {
            self.labeled_rows.entry(payee).or_default().push(candidate);
        }
        if candidate.total_word_count > 0 {
            self.labeled_lines.push(table.line_number);
        }
        self.first_row.get_or_insert(candidate);
        self.last_row = Some(candidate);
        let total = title.filter(|title| *title.role == Role::Total);
        if let Some(pattern) = total.and_then(|title| title.pattern) {
            let entry = self.matching_lines.entry(pattern);
            entry.or_insert(table.line_number);
        }
        Ok(())
    }

    /// Fails if a row with a total word sums all rows of its payee without one, as in a summary.
    fn check_summary(&self, file: &PaymentFile) -> Result<()> {
        let mut sums_by_payee = BTreeMap::<u32, Sums>::new();
        let paid_rows = (file.transfers.iter())
            .map(|transfer| (Some(transfer.payee.0), transfer.amount.into(), false));
        let skipped_rows =
            (file.skipped_payments.iter()).map(|&(payee, amount)| (payee, amount, true));
        for (payee, amount, is_skipped) in paid_rows.chain(skipped_rows) {
            if let Some(payee) = payee.filter(|payee| self.labeled_rows.contains_key(payee)) {
                let sums = sums_by_payee.entry(payee).or_default();
                sums.add_amount(amount, is_skipped);
            }
        }
        for (payee, mut sums) in sums_by_payee {
            let rows = &self.labeled_rows[&payee];
            sums.paid -= rows.iter().map(|row| row.amount).sum::<i128>();
            sums.paid_count -= rows.len() as u32;
            if let Some(row) = rows
                .iter()
                .find(|row| sums.count_rows() > 0 && row.can_be_subtotal(sums))
            {
                bail!("line {}: {ERROR}", row.line_number);
            }
        }
        Ok(())
    }

    /// Checks what depends on the whole `file`, whose rows have `file_sums`.
    pub fn check_end(&self, file: &mut PaymentFile, file_sums: Sums) -> Result<()> {
        if !self.has_distinct_total {
            self.check_summary(file)?;
            file.unlabeled_total_line = find_unlabeled_total(file, &self.labeled_lines);
        }
        // A checked total covers every payment, so none of them is another total.
        let outer_rows = self.first_row.iter().chain(&self.last_row);
        for row in outer_rows.filter(|_| !self.has_distinct_total) {
            let other_sums = Sums {
                paid: file_sums.paid - row.amount,
                paid_count: file_sums.paid_count - 1,
                ..file_sums
            };
            // The total of a file that has lost rows exceeds their sum.
            let is_larger_total = !row.has_only_amount_words
                && other_sums.paid_count > 1
                && row.amount > other_sums.paid;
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

/// `words` are separated by spaces.
pub fn contains_word(words: &str, word: &str) -> bool {
    let mut words = words.split(' ');
    words.any(|other| word.eq_ignore_ascii_case(other))
}
