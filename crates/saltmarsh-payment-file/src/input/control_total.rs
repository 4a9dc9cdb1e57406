//! Compares a file with its author's figures. Only they show that no row is missing, and that no
//! total is mistaken for a payment.

use anyhow::{Result, anyhow, bail, ensure};
use saltmarsh_types::Digest;

use super::amount::{AmountFormat, AmountUnit};
use super::file::PaymentFile;

/// The values of `--expect-total`, `--expect-digest` and `--expect-rows`.
#[derive(Debug, Clone, Default)]
pub struct Expectations {
    pub total: Option<String>,
    pub digest: Option<Digest>,
    pub row_count: Option<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a file without a control total needs a confirmation"]
pub enum ControlTotal {
    /// The payments match an expected total or digest, or a title with the role "total".
    Verified,
    /// None of those is given. A row count or a subtotal does not replace them.
    Missing,
}

impl PaymentFile {
    /// # Errors
    /// Fails if the file differs from `expected`, or may end inside a value that `expected` and the
    /// file's total do not cover.
    pub fn check_control_total(&self, expected: &Expectations) -> Result<ControlTotal> {
        if let Some(expected_count) = expected.row_count {
            let row_count = self.rows.len();
            ensure!(
                row_count == expected_count,
                "the file has {row_count} payments, but --expect-rows is {expected_count}"
            );
        }
        if let Some(text) = &expected.total {
            self.check_total(text)?;
        }
        if let Some(expected_digest) = expected.digest {
            let digest = self.compute_digest();
            ensure!(
                digest == expected_digest,
                "the digest is {digest}, but --expect-digest is {expected_digest}"
            );
            return Ok(ControlTotal::Verified);
        }
        let has_total = self.has_own_total || expected.total.is_some();
        match &self.truncation {
            Some(truncation) if !(truncation.is_only_amount && has_total) => bail!(
                "{}. If the file is complete, add the line break, or pass {} {}",
                truncation.evidence,
                match truncation.is_only_amount {
                    true => "--expect-total or --expect-digest",
                    false => "--expect-digest",
                },
                self.compute_digest()
            ),
            _ if has_total => Ok(ControlTotal::Verified),
            _ => Ok(ControlTotal::Missing),
        }
    }

    /// `text` is written like the file's amounts, or else as a decimal number of major units.
    fn check_total(&self, text: &str) -> Result<()> {
        let format = self.get_amount_format();
        let major_format = AmountFormat {
            unit: Some(AmountUnit::Major),
            decimal_separator: None,
            ..format
        };
        let expected_total = (format.parse_amount(text))
            .or_else(|_| major_format.parse_amount(text))
            .map_err(|reason| anyhow!("--expect-total {text:?} {reason}"))?;
        let (total, expected_total) = (self.compute_total(), u128::from(expected_total));
        ensure!(
            total == expected_total,
            "the total is {}, but --expect-total is {}; {}",
            format.format_amount(total),
            format.format_amount(expected_total),
            match total < expected_total {
                true => "the file may be cut off, or --expect-total may include skipped rows",
                false =>
                    "every row with both accounts is a payment, unless a mapping gives it the role \"total\" or \"subtotal\"",
            }
        );
        Ok(())
    }
}
