//! Compares the totals and subtotals in a file with its rows.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

use super::amount::AmountFormat;

/// Sums of minor units. An export's total can include or exclude the rows that the mapping skips.
#[derive(Clone, Copy, Default)]
struct Sums {
    paid: u128,
    skipped: i128,
}

impl Sums {
    fn matches_total(self, total: u64) -> bool {
        let total = u128::from(total);
        self.paid == total || self.paid.checked_add_signed(self.skipped) == Some(total)
    }
}

/// Checks the rows of one file in order.
pub struct SumChecker<'a> {
    format: AmountFormat<'a>,
    file_sums: Sums,
    /// The sums since the last total or subtotal.
    section_sums: Sums,
    /// Of the paid and the skipped rows so far.
    row_count: usize,
    /// The line number and the amount of each row that states the sum of the whole file.
    file_totals: Vec<(usize, u64)>,
    /// By pattern with the role "total": the number of the line that matches it.
    total_lines: BTreeMap<&'a str, usize>,
}

impl<'a> SumChecker<'a> {
    pub fn new(format: AmountFormat<'a>) -> Self {
        Self {
            format,
            file_sums: Sums::default(),
            section_sums: Sums::default(),
            row_count: 0,
            file_totals: Vec::new(),
            total_lines: BTreeMap::new(),
        }
    }

    pub fn add_payment(&mut self, amount: u64) {
        self.row_count += 1;
        self.file_sums.paid += u128::from(amount);
        self.section_sums.paid += u128::from(amount);
    }

    pub fn add_skipped_row(&mut self, amount: i128) {
        self.row_count += 1;
        self.file_sums.skipped += amount;
        self.section_sums.skipped += amount;
    }

    /// Fails for the second match of `pattern`: a file that is cut after the first would pass.
    pub fn add_total(&mut self, pattern: &'a str, total: u64, line_number: usize) -> Result<()> {
        self.section_sums = Sums::default();
        if let Some(other_line_number) = self.total_lines.insert(pattern, line_number) {
            bail!(
                "line {other_line_number} also matches the title {pattern:?}, but only one row can be the \"total\"; give the sums of sections the role \"subtotal\""
            );
        }
        self.file_totals.push((line_number, total));
        Ok(())
    }

    /// A subtotal is the sum of its section, or of all rows above it. Above the first row, it is
    /// the sum of the file.
    pub fn check_subtotal(&mut self, subtotal: u64, line_number: usize) -> Result<()> {
        let section_sums = std::mem::take(&mut self.section_sums);
        if self.row_count == 0 {
            self.file_totals.push((line_number, subtotal));
            return Ok(());
        }
        if self.file_sums.matches_total(subtotal) {
            return Ok(());
        }
        match section_sums.paid {
            0 if !section_sums.matches_total(subtotal) => {
                self.compare_sums(subtotal, self.file_sums, "above it")
            }
            _ => self.compare_sums(subtotal, section_sums, "of its section"),
        }
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn has_total(&self) -> bool {
        !self.total_lines.is_empty()
    }

    pub fn check_end(&self) -> Result<()> {
        self.file_totals
            .iter()
            .try_for_each(|&(line_number, total)| {
                self.compare_sums(total, self.file_sums, "of the file")
                    .with_context(|| format!("line {line_number}"))
            })
    }

    fn compare_sums(&self, total: u64, sums: Sums, scope: &str) -> Result<()> {
        ensure!(
            sums.matches_total(total),
            "the total is {}, but the valid payments {scope} sum to {}",
            self.format.format_amount(total.into()),
            self.format.format_amount(sums.paid)
        );
        Ok(())
    }
}
