//! Finds a total with both accounts by its amount, whatever its label is.

use std::collections::HashMap;

use anyhow::{Result, bail};
use num_integer::Integer;

use super::file::PaymentFile;

/// Round amounts often add up by chance, as 10, 20 and 30 do. A row is unlikely to equal a sum that is
/// at least this many times the greatest common divisor of its terms.
const MIN_DIVISOR_MULTIPLE: u64 = 100;

impl PaymentFile {
    /// Applies only if a row is unpaid, because an earlier release can have paid the file.
    pub fn check_unlabeled_total(&self) -> Result<()> {
        if let Some(line_number) = self.unlabeled_total_line {
            bail!(
                "line {line_number}: the row can be a payment or the total of other rows, whose sum it equals; if it is a total, empty its payee field; if it is a payment, put it in another file, or add a last row `Total` with the sum of all payments"
            );
        }
        Ok(())
    }
}

/// Returns the line of a row that can be a total. `labeled_lines` are the sorted lines with a total word.
pub fn find_unlabeled_total(file: &PaymentFile, labeled_lines: &[usize]) -> Option<usize> {
    let index = find_file_total(file).or_else(|| find_payee_total(file, labeled_lines));
    index.map(|index| file.line_numbers[index])
}

/// Whether the row with `total_index`, whose amount is the sum of those with `indexes`, moves no funds,
/// or has one of their payers and is no coincidence. A row that funds or forwards them has another payer.
fn is_evident_total(
    file: &PaymentFile,
    total_index: usize,
    indexes: impl Iterator<Item = usize> + Clone,
) -> bool {
    let (total, mut rows) = (
        file.transfers[total_index],
        indexes.map(|index| file.transfers[index]),
    );
    let divisor = (rows.clone()).fold(total.amount, |divisor, row| divisor.gcd(&row.amount));
    rows.clone().nth(1).is_some()
        && (total.payer == total.payee
            || total.amount.checked_div(divisor) >= Some(MIN_DIVISOR_MULTIPLE)
                && rows.any(|row| row.payer == total.payer))
}

/// Returns the index of a row that sums all rows above it, or of the first row if it sums the others.
fn find_file_total(file: &PaymentFile) -> Option<usize> {
    let row_count = file.transfers.len();
    let mut skipped_rows = (file.skipped_line_numbers.iter())
        .zip(&file.skipped_payments)
        .peekable();
    let (mut paid_sum, mut skipped_sum) = (0, 0);
    for (index, transfer) in file.transfers.iter().enumerate() {
        let line_number = &file.line_numbers[index];
        while let Some((_, (_, amount))) = skipped_rows.next_if(|row| row.0 < line_number) {
            skipped_sum += amount;
        }
        let amount = i128::from(transfer.amount);
        if amount > 0
            && [paid_sum, paid_sum + skipped_sum].contains(&amount)
            && is_evident_total(file, index, 0..index)
        {
            return Some(index);
        }
        paid_sum += amount;
    }
    skipped_sum += skipped_rows.map(|(_, (_, amount))| amount).sum::<i128>();
    let first_amount = i128::from(file.transfers.first()?.amount);
    let is_sum = [paid_sum, paid_sum + skipped_sum].contains(&(2 * first_amount));
    (is_sum && is_evident_total(file, 0, 1..row_count)).then_some(0)
}

/// Returns the index of a row that sums the other rows of its payee. Among many payees that happens by
/// chance, so most of those with several rows must have such a row, as in an export with subtotals.
fn find_payee_total(file: &PaymentFile, labeled_lines: &[usize]) -> Option<usize> {
    let mut skipped_sums = HashMap::<_, i128>::new();
    for &(payee, amount) in &file.skipped_payments {
        *skipped_sums.entry(payee).or_default() += amount;
    }
    let is_labeled =
        |index: usize| (labeled_lines.binary_search(&file.line_numbers[index])).is_ok();
    let get_payee = |index: usize| file.transfers[index].payee;
    let get_amount = |index: usize| i128::from(file.transfers[index].amount);
    let mut indexes = Vec::from_iter(0..file.transfers.len());
    indexes.sort_by_key(|&index| get_payee(index));
    let (mut group_count, mut total_count) = (0, 0);
    let (mut evident_index, mut labeled_indexes) = (None, Vec::new());
    let groups = indexes.chunk_by(|&index, &next| get_payee(index) == get_payee(next));
    for group in groups.clone().filter(|group| group.len() > 1) {
        let rows = group.iter().copied();
        let total_index =
            (rows.clone()).max_by_key(|&index| (get_amount(index), is_labeled(index)))?;
        let others = rows.filter(|&index| index != total_index);
        let paid_sum = others.clone().map(get_amount).sum();
        let skipped_sum = skipped_sums.get(&Some(get_payee(total_index).0));
        group_count += 1;
        if [paid_sum, paid_sum + skipped_sum.unwrap_or(&0)].contains(&get_amount(total_index)) {
            total_count += 1;
            if is_evident_total(file, total_index, others.clone()) {
                evident_index.get_or_insert(total_index);
            }
            if is_labeled(total_index) && !others.clone().any(is_labeled) {
                labeled_indexes.push(total_index);
            }
        }
    }
    // A word that can also name a payment, as in `Outstanding sum`, counts if every payee has it.
    let labeled_index =
        (labeled_indexes.first()).filter(|_| labeled_indexes.len() == groups.count());
    (evident_index.filter(|_| 2 * total_count > group_count)).or(labeled_index.copied())
}
