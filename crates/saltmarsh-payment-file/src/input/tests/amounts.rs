//! The notations of amounts.

use super::FORMAT;
use crate::input::{AmountFormat, AmountUnit, DecimalSeparator};

#[test]
fn parses_amounts_that_have_one_interpretation() {
    for text in [
        "1234.5",
        "1234,50",
        "1,234.50",
        "1.234,50",
        "1 234,50",
        "1'234.50",
        "€1,234.50",
        "1234.5000 EUR",
    ] {
        assert_eq!(FORMAT.parse_amount(text).unwrap(), 123_450, "{text}");
    }
    assert_eq!(
        FORMAT.parse_amount("184467440737095516.15").unwrap(),
        u64::MAX
    );
    for (unit, separator, expected) in [
        (AmountUnit::Major, DecimalSeparator::Point, 123_000),
        (AmountUnit::Major, DecimalSeparator::Comma, 123),
        (AmountUnit::Minor, DecimalSeparator::Point, 1230),
    ] {
        let format = AmountFormat {
            unit: Some(unit),
            decimal_separator: Some(separator),
            ..FORMAT
        };
        assert_eq!(format.parse_amount("1,230").unwrap(), expected);
    }
}

#[test]
fn rejects_ambiguous_inexact_and_malformed_amounts() {
    for (texts, expected) in [
        (&["1,234", "1.230", "€1.000"][..], "--decimal-separator"),
        (&["1250", "1250.0", "1,000,000"], "--amount-unit"),
        (&["1.2E+11", "1,2e3"], "scientific notation"),
        (&["", "€"], "is empty"),
        (&["0.005", "1234.567"], "2 decimals"),
        (&["184467440737095516.16"], "exceeds the limit"),
        (
            &["-1.00", "(1.00)", "$1.00", "1,2,3", "12 50", "1.", "NaN"],
            "not a non-negative",
        ),
    ] {
        for text in texts {
            let message = FORMAT.parse_amount(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}

#[test]
fn parses_an_amount_without_an_integer_part() {
    for text in [".50", ",50", ".5", "€.50", ".500"] {
        assert_eq!(FORMAT.parse_amount(text).unwrap(), 50, "{text}");
    }
    assert!(FORMAT.parse_amount(".").is_err());
}
