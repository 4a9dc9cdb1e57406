//! The parser's tests, and what they share.

mod amounts;
mod control_totals;
mod dates;
mod mappings;
mod references;
mod structure;
mod titles;

use std::fs;

use saltmarsh_types::Transfer;

use super::encoding::DecodedText;
use super::parser::parse_payments;
use super::reader::append_draft;
use super::{AmountFormat, LedgerFacts, Mapping, PaymentFile};

const FORMAT: AmountFormat = AmountFormat {
    currency: "EUR",
    currency_scale: 2,
    unit: None,
    decimal_separator: None,
};
const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f001";
const TABLE: &str = "payer,payee,amount\n0,700,12.50\n1,701,7.50\n";

impl PaymentFile {
    fn list_transfers(&self) -> Vec<Transfer> {
        self.rows.iter().map(|row| row.transfer.clone()).collect()
    }

    fn list_line_numbers(&self) -> Vec<usize> {
        self.rows.iter().map(|row| row.line_number).collect()
    }
}

fn build_text(name: &str, value: &str) -> String {
    format!("payer;payee;amount;{name}\n0;700;12.50;{value}\n")
}

fn parse_text(text: &str) -> Result<PaymentFile, String> {
    parse_with_mapping(text, "")
}

fn parse_with_mapping(
    contents: impl AsRef<[u8]>,
    mapping_text: &str,
) -> Result<PaymentFile, String> {
    parse_with_format(contents, mapping_text, FORMAT)
}

/// Returns the file, or all error messages.
fn parse_with_format(
    contents: impl AsRef<[u8]>,
    mapping_text: &str,
    format: AmountFormat<'_>,
) -> Result<PaymentFile, String> {
    let mut mapping = Mapping::default();
    if !mapping_text.is_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, mapping_text).unwrap();
        mapping = Mapping::read(file.path()).map_err(|error| format!("{error:#}"))?;
    }
    parse_contents(contents.as_ref(), &mapping, format)
}

fn parse_contents(
    contents: &[u8],
    mapping: &Mapping,
    format: AmountFormat<'_>,
) -> Result<PaymentFile, String> {
    let format = AmountFormat {
        unit: mapping.amount_unit,
        decimal_separator: mapping.decimal_separator,
        ..format
    };
    let ledger = LedgerFacts {
        owned_accounts: std::iter::once(0..250).collect(),
        account_count: 1000,
        owners: Default::default(),
        time: "2027-01-08T12:00:00Z".parse().unwrap(),
    };
    let mut messages = String::new();
    parse_payments(
        &DecodedText::new(contents, mapping.get_encoding().unwrap()),
        format,
        mapping,
        &ledger,
        |line_number, error| messages += &format!("line {line_number}: {error}\n"),
    )
    .map_err(|error| {
        format!(
            "{messages}{:#}",
            append_draft(error, contents, mapping, format, ledger.time)
        )
    })
    .and_then(|file| match file.reference_errors.first() {
        Some((line_number, message)) => Err(format!("line {line_number}: {message}")),
        None => Ok(file),
    })
}

#[track_caller]
fn assert_refused(text: &str, mapping: &str, expected: &str) {
    let message = parse_with_mapping(text, mapping)
        .err()
        .unwrap_or_else(|| panic!("accepted {text:?}"));
    assert!(message.contains(expected), "{text:?}: {message}");
}

#[track_caller]
fn assert_text_refused(text: &str, expected: &str) {
    assert_refused(text, "", expected);
}
