//! Rows that are not payments: titles above the header, and totals and footers below it. Each needs
//! a pattern in the mapping, apart from a row that only says `Total`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, bail};
use csv::StringRecord;

use super::amount::{AmountFormat, is_digits};
use super::date::TimeRange;
use super::mapping::{Mapping, Role, split_pattern};
use super::sums::SumChecker;
use super::values::ValueChecker;

fn list_values(record: &StringRecord) -> impl DoubleEndedIterator<Item = &str> {
    record
        .iter()
        .map(str::trim)
        .filter(|field| !field.is_empty())
}

/// Returns the words of all fields, separated by single spaces. Patterns match this text.
pub fn join_words<'a>(fields: impl IntoIterator<Item = &'a str>) -> String {
    let words: Vec<_> = fields.into_iter().flat_map(str::split_whitespace).collect();
    words.join(" ")
}

pub struct TitleMatch<'a> {
    /// `None` for a row that needs no mapping.
    pub pattern: Option<&'a str>,
    pub role: &'a Role,
    /// The text that the pattern's `*` matched, in upper case.
    pub value: String,
}

impl TitleMatch<'_> {
    /// Whether this is a total or subtotal of the mapping whose pattern has a word, and whose row
    /// has no other words.
    pub fn is_exact_sum(&self, format: &AmountFormat<'_>) -> bool {
        let mut words = self.value.split_whitespace();
        self.pattern
            .is_some_and(|pattern| pattern.contains(char::is_alphabetic))
            && self.role.is_sum()
            && words.all(|word| format.is_number(word) || format.is_currency(word))
    }
}

pub struct TitleMatcher<'a> {
    /// Each pattern in its normalized and its original form, from the longest to the shortest.
    patterns: Vec<(String, &'a str, &'a Role)>,
    format: AmountFormat<'a>,
}

impl<'a> TitleMatcher<'a> {
    pub fn new(mapping: &'a Mapping, format: AmountFormat<'a>) -> Self {
        let mut patterns: Vec<_> = mapping
            .titles
            .iter()
            .map(|(pattern, role)| {
                (
                    join_words([pattern.as_str()]).to_uppercase(),
                    pattern.as_str(),
                    role,
                )
            })
            .collect();
        patterns.sort_by_key(|(pattern, ..)| std::cmp::Reverse(pattern.len()));
        Self { patterns, format }
    }

    /// Matches only the patterns of the mapping.
    pub fn match_pattern(&self, record: &StringRecord) -> Option<TitleMatch<'a>> {
        if self.patterns.is_empty() {
            return None;
        }
        let text = join_words(record).to_uppercase();
        self.patterns
            .iter()
            .find_map(|(normalized, pattern, role)| {
                let value = match split_pattern(normalized) {
                    Some((prefix, suffix)) => text.strip_prefix(prefix)?.strip_suffix(suffix)?,
                    None => (*normalized == text).then_some("")?,
                };
                Some(TitleMatch {
                    pattern: Some(pattern),
                    role,
                    value: value.trim().into(),
                })
            })
    }

    pub fn match_row(&self, record: &StringRecord) -> Option<TitleMatch<'a>> {
        self.match_pattern(record).or_else(|| {
            let labels = list_values(record)
                .filter(|value| !self.format.is_number(value) && !self.format.is_currency(value));
            let role = match join_words(labels).to_uppercase().trim_end_matches(':') {
                "TOTAL" | "SUBTOTAL" | "GRAND TOTAL" => &Role::Subtotal,
                // Excel's declaration of the delimiter.
                _ if join_words(record).eq_ignore_ascii_case("SEP=") => &Role::Ignore,
                _ => return None,
            };
            Some(TitleMatch {
                pattern: None,
                role,
                value: String::new(),
            })
        })
    }
}

/// Checks the rows of one file in order.
pub struct TitleChecker<'a> {
    checker: ValueChecker<'a>,
    amount_index: usize,
    /// The patterns that no row has matched.
    missing_patterns: BTreeMap<String, Role>,
    pub sums: SumChecker<'a>,
    /// By pattern and line number: the execution dates of the titles.
    execution_times: BTreeMap<Option<&'a str>, BTreeMap<usize, TimeRange>>,
}

impl<'a> TitleChecker<'a> {
    pub fn new(mapping: &'a Mapping, checker: ValueChecker<'a>, amount_index: usize) -> Self {
        Self {
            checker,
            amount_index,
            missing_patterns: mapping.titles.clone(),
            sums: SumChecker::new(checker.format),
            execution_times: BTreeMap::new(),
        }
    }

    pub fn check_row(
        &mut self,
        title: &TitleMatch<'a>,
        record: &StringRecord,
        line_number: usize,
    ) -> Result<()> {
        if let Some(pattern) = title.pattern {
            self.missing_patterns.remove(pattern);
        }
        let TitleMatch { role, value, .. } = title;
        match role {
            Role::Undecided => Err(describe_unknown_title(record)),
            Role::Total => {
                let total = self.parse_sum(record, value)?;
                (self.sums).add_total(title.pattern.unwrap_or_default(), total, line_number)
            }
            Role::Subtotal => {
                (self.sums).check_subtotal(self.parse_sum(record, value)?, line_number)
            }
            _ => match self.checker.check_value(role, value) {
                Ok(None) => Ok(()),
                Ok(Some(time)) => {
                    let times = self.execution_times.entry(title.pattern).or_default();
                    times.insert(line_number, time);
                    Ok(())
                }
                Err(reason) => bail!("{value:?} {reason}"),
            },
        }
    }

    /// Returns the date of the payment on `line_number`. A pattern gives it that of the nearest title
    /// above, or below if no such title precedes `row_lines`, the lines of all paid and skipped rows.
    pub fn find_execution_time(
        &self,
        line_number: usize,
        row_lines: &RangeInclusive<usize>,
    ) -> TimeRange {
        let find_time = |times: &BTreeMap<usize, TimeRange>| {
            let above = times.range(..line_number).next_back();
            let below = times.range(line_number..).next();
            let has_heading = times.range(..row_lines.start()).next().is_some();
            match (above, below) {
                (Some((_, &above)), below) if has_heading => {
                    // A title below the last row is a footer, or heads an empty section.
                    let footer = below.filter(|&(number, _)| number > row_lines.end());
                    let latest_ms = footer.map_or(0, |(_, time)| time.latest_ms);
                    Some(TimeRange {
                        latest_ms: latest_ms.max(above.latest_ms),
                        ..above
                    })
                }
                _ => below.or(above).map(|(_, &time)| time),
            }
        };
        let times = self.execution_times.values().filter_map(find_time);
        times.max().unwrap_or_default()
    }

    /// Returns the amount in the amount column of `record`, or else at the `*`, or else the last one.
    /// Among several numbers, it prefers one with decimals, and avoids the number of rows.
    fn parse_sum(&self, record: &StringRecord, matched_value: &str) -> Result<u64> {
        let format = self.checker.format;
        let amount = record.get(self.amount_index).unwrap_or_default().trim();
        // A space between two fields is no group separator.
        let matched_number = format
            .strip_currency(matched_value)
            .unwrap_or(matched_value);
        let is_one_field =
            list_values(record).any(|field| join_words([field]).contains(matched_number));
        let get_rank = |text: &&str| {
            let is_count = text.parse() == Ok(self.sums.row_count());
            (is_count, *text != amount, is_digits(text))
        };
        let text = [amount]
            .into_iter()
            .chain(is_one_field.then_some(matched_value))
            .chain(list_values(record).rev())
            .filter(|text| format.is_number(text))
            .min_by_key(get_rank)
            .context("the total has no amount")?;
        (format.parse_amount(text)).map_err(|reason| anyhow!("the total {text:?} {reason}"))
    }

    /// Checks what depends on the whole file.
    pub fn check_end(&self) -> Result<()> {
        let is_required = |role: &Role| !matches!(role, Role::Ignore | Role::Subtotal);
        let mut missing_patterns = self.missing_patterns.iter();
        if let Some((pattern, _)) = missing_patterns.find(|(_, role)| is_required(role)) {
            bail!("no row matches the mapping's title {pattern:?}; the file may be cut off");
        }
        self.sums.check_end()
    }
}

pub fn describe_unknown_title(record: &StringRecord) -> anyhow::Error {
    anyhow!(
        "the row {:?} can affect the payments, so a mapping must state its role",
        join_words(record)
    )
}
