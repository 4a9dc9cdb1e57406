//! Amounts as spreadsheets format them. A value is accepted only if it has exactly one
//! interpretation, whatever the other rows contain.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_types::Genesis;
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AmountUnit {
    /// 1250 is 1,250.00
    Major,
    /// 1250 is 12.50
    Minor,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DecimalSeparator {
    /// 1,234.50
    Point,
    /// 1.234,50
    Comma,
}

impl FromStr for AmountUnit {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::deserialize(StrDeserializer::new(text))
    }
}

impl FromStr for DecimalSeparator {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::deserialize(StrDeserializer::new(text))
    }
}

const SEPARATORS: [DecimalSeparator; 2] = [DecimalSeparator::Point, DecimalSeparator::Comma];

#[derive(Debug, Clone, Copy)]
pub struct AmountFormat<'a> {
    pub currency: &'a str,
    pub currency_scale: u8,
    pub unit: Option<AmountUnit>,
    pub decimal_separator: Option<DecimalSeparator>,
}

impl<'a> AmountFormat<'a> {
    /// Returns the format with the currency of `genesis`, and no unit or separator.
    pub fn new(genesis: &'a Genesis) -> Self {
        Self {
            currency: &genesis.fields().currency,
            currency_scale: genesis.fields().currency_scale,
            unit: None,
            decimal_separator: None,
        }
    }

    /// Formats `minor_units` as `1250.00 EUR`.
    pub fn format_amount(&self, minor_units: u128) -> String {
        let (scale, currency) = (usize::from(self.currency_scale), self.currency);
        let unit = 10u128.pow(self.currency_scale.into());
        let (integer, fraction) = (minor_units / unit, minor_units % unit);
        match scale {
            0 => format!("{integer} {currency}"),
            _ => format!("{integer}.{fraction:0scale$} {currency}"),
        }
    }

    /// Returns the minor units of `text`. An error message continues the phrase `amount "TEXT"`.
    pub fn parse_amount(&self, text: &str) -> Result<u64> {
        let currency = self.currency;
        let without_currency = self.strip_currency(text);
        let number = without_currency.unwrap_or(text);
        let candidates = SEPARATORS
            .map(|separator| split_decimal(number, self.decimal_separator.unwrap_or(separator)));
        let (integer, fraction) = match candidates {
            [Some(first), Some(second)] if first != second => bail!(
                "is ambiguous: its separator can mark decimals or thousands; pass --decimal-separator point or comma, or set decimal_separator in a mapping"
            ),
            [Some(parts), _] | [_, Some(parts)] => parts,
            _ if number.is_empty() => bail!("is empty"),
            _ if number.contains(['E', 'e']) && number.replace(',', ".").parse::<f64>().is_ok() => {
                bail!(
                    "is in scientific notation, which spreadsheets round; format the column as a number and save it again"
                )
            }
            _ => bail!("is not a non-negative decimal amount of {currency}"),
        };
        // Data frame libraries write the integers of a floating-point column as `1250.0`.
        let is_major_notation = without_currency.is_some() || !matches!(fraction, "" | "0");
        let scale = match self.unit {
            Some(AmountUnit::Minor) if is_major_notation => {
                bail!("has decimals or a currency, but the column is in minor units")
            }
            Some(AmountUnit::Minor) => 0,
            None if !is_major_notation && self.currency_scale > 0 => bail!(
                "is ambiguous: it can be {currency} or minor units; name the column amount_{currency} or amount_minor_units, pass --amount-unit major or minor, or set amount_unit in a mapping"
            ),
            _ => usize::from(self.currency_scale),
        };
        ensure!(
            fraction.trim_end_matches('0').len() <= scale,
            "has more than the {scale} decimals of {currency}"
        );
        let padded_fraction = fraction.bytes().chain(std::iter::repeat(b'0')).take(scale);
        integer
            .bytes()
            .filter(u8::is_ascii_digit)
            .chain(padded_fraction)
            .try_fold(0u64, |value, digit| {
                value.checked_mul(10)?.checked_add((digit - b'0').into())
            })
            .with_context(|| format!("exceeds the limit of {} minor units", u64::MAX))
    }

    /// Also accepts `-1.00`, `1.00-` and `(1.00)`, for rows that only count toward a total.
    pub fn parse_signed_amount(&self, text: &str) -> Option<i128> {
        let magnitude = text.replace(['-', '(', ')'], "");
        let amount = i128::from(self.parse_amount(magnitude.trim()).ok()?);
        Some(if magnitude == text { amount } else { -amount })
    }

    pub fn is_currency(&self, text: &str) -> bool {
        text == self.currency || self.strip_currency(&text.to_uppercase()) == Some("")
    }

    /// Whether `text` is a decimal number in any notation, with any sign and currency.
    pub fn is_number(&self, text: &str) -> bool {
        let number = self.strip_currency(text).unwrap_or(text);
        let number = number.trim_matches(['+', '-', '(', ')', '$', '£', '¥', '€']);
        SEPARATORS
            .into_iter()
            .any(|separator| split_decimal(number, separator).is_some())
    }

    /// Whether a user can have meant `text`, which contains a comma, as one amount.
    pub fn resembles_amount(&self, text: &str) -> bool {
        // `is_number` spares most rows the construction of an error.
        let is_valid = self.is_number(text)
            && SEPARATORS.into_iter().any(|separator| {
                let format = Self {
                    unit: self.unit.or(Some(AmountUnit::Major)),
                    decimal_separator: self.decimal_separator.or(Some(separator)),
                    ..*self
                };
                format.parse_amount(text).is_ok()
            });
        // A grouped number with a decimal point counts whatever follows, as in `1,250.00 USD`.
        let has_grouped_prefix = text.split_once('.').is_some_and(|(integer, _)| {
            let integer = self.strip_currency(integer).unwrap_or(integer);
            integer.contains(',') && split_decimal(integer, DecimalSeparator::Point).is_some()
        });
        is_valid || has_grouped_prefix
    }

    /// Whether no digit can follow `text`, which is a valid amount, and change its value.
    pub fn is_complete(&self, text: &str) -> bool {
        let mut decimal_counts = self.list_decimal_counts(text).peekable();
        let has_all_decimals = self.unit != Some(AmountUnit::Minor)
            && self.currency_scale > 0
            && decimal_counts.peek().is_some()
            && decimal_counts.all(|count| count == usize::from(self.currency_scale));
        has_all_decimals || !text.ends_with(|character: char| character.is_ascii_digit())
    }

    /// Returns the number of decimals in each interpretation of `text` as a number.
    pub fn list_decimal_counts(&self, text: &str) -> impl Iterator<Item = usize> {
        let number = self.strip_currency(text).unwrap_or(text);
        SEPARATORS.into_iter().filter_map(move |separator| {
            Some(
                split_decimal(number, self.decimal_separator.unwrap_or(separator))?
                    .1
                    .len(),
            )
        })
    }

    /// Returns the rest of `text` if it starts or ends with the currency's code or symbol.
    pub fn strip_currency<'t>(&self, text: &'t str) -> Option<&'t str> {
        let symbol = match self.currency {
            "EUR" => "€",
            "GBP" => "£",
            "JPY" => "¥",
            "USD" => "$",
            code => code,
        };
        [self.currency, symbol]
            .into_iter()
            .find_map(|affix| text.strip_prefix(affix).or(text.strip_suffix(affix)))
            .map(str::trim)
    }
}

/// Returns the integer part, with its group separators, and the fraction's digits.
fn split_decimal(number: &str, separator: DecimalSeparator) -> Option<(&str, &str)> {
    let (decimal_mark, group_mark) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let (integer, fraction) = match number.split_once(decimal_mark) {
        Some((_, fraction)) if !is_digits(fraction) => return None,
        parts => parts.unwrap_or((number, "")),
    };
    let mut groups = integer.split([group_mark, ' ', '\u{a0}', '\u{202f}', '\'', '’']);
    let is_grouped = groups
        .next()
        .is_some_and(|group| is_digits(group) && group.len() <= 3 && !group.starts_with('0'))
        && groups.all(|group| is_digits(group) && group.len() == 3);
    let is_fraction = integer.is_empty() && !fraction.is_empty();
    (is_grouped || is_digits(integer) || is_fraction).then_some((integer, fraction))
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
