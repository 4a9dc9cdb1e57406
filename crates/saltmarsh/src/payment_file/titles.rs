//! Rows that are not payments: titles above the header, and totals and footers below it. Each needs
//! a pattern in the mapping, apart from a row that only says `Total`. Totals are checked.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;

use super::amount::AmountFormat;
use super::file::TimeRange;
use super::mapping::{Mapping, Role, split_pattern};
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
    /// Whether this is a total of the mapping that has no word besides those of its pattern.
    pub fn is_exact_total(&self, format: &AmountFormat<'_>) -> bool {
        let mut words = self.value.split_whitespace();
        self.pattern
            .is_some_and(|pattern| pattern.contains(char::is_alphabetic))
            && *self.role == Role::Total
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
                "TOTAL" | "SUBTOTAL" | "GRAND TOTAL" => &Role::Total,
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

/// Sums of minor units. An export's total can include or exclude the rows that the mapping skips.
#[derive(Clone, Copy, Default)]
pub struct Sums {
    pub paid: i128,
    pub skipped: i128,
    pub paid_count: u32,
    pub skipped_count: u32,
}

impl Sums {
    pub fn add_amount(&mut self, amount: i128, is_skipped: bool) {
        let (sum, count) = match is_skipped {
            true => (&mut self.skipped, &mut self.skipped_count),
            false => (&mut self.paid, &mut self.paid_count),
        };
        *sum += amount;
        *count += 1;
    }

    pub fn count_rows(self) -> u32 {
        self.paid_count + self.skipped_count
    }

    pub fn matches_total(self, total: impl Into<i128>) -> bool {
        [self.paid, self.paid + self.skipped].contains(&total.into())
    }

    pub fn matches_count(self, count: u32) -> bool {
        [self.paid_count, self.count_rows()].contains(&count)
    }
}

/// Checks the rows of one file in order.
pub struct TitleChecker<'a> {
    checker: ValueChecker<'a>,
    amount_index: usize,
    /// The patterns that no row has matched.
    missing_patterns: BTreeMap<String, Role>,
    pub file_sums: Sums,
    /// The sums since the last total, or `None` if no row has followed it.
    section_sums: Option<Sums>,
    has_payments: bool,
    has_trailing_total: bool,
    /// The totals above the first payment, with their line numbers.
    leading_totals: Vec<(usize, u64)>,
    /// By pattern and line number: the execution dates of the titles.
    execution_times: BTreeMap<Option<&'a str>, BTreeMap<usize, TimeRange>>,
}

impl<'a> TitleChecker<'a> {
    pub fn new(mapping: &'a Mapping, checker: ValueChecker<'a>, amount_index: usize) -> Self {
        Self {
            checker,
            amount_index,
            missing_patterns: mapping.titles.clone(),
            file_sums: Sums::default(),
            section_sums: None,
            has_payments: false,
            has_trailing_total: false,
            leading_totals: Vec::new(),
            execution_times: BTreeMap::new(),
        }
    }

    pub fn add_row(&mut self, amount: i128, is_skipped: bool) {
        self.has_payments = true;
        self.file_sums.add_amount(amount, is_skipped);
        (self.section_sums.get_or_insert_default()).add_amount(amount, is_skipped);
    }

    /// Returns the sums that a total at the current row can state.
    pub fn list_sums(&self) -> impl Iterator<Item = Sums> + use<> {
        self.section_sums.into_iter().chain([self.file_sums])
    }

    /// Whether `amount` would be a correct total at the current row.
    pub fn is_sum(&self, amount: &str) -> bool {
        let mut sums = self.list_sums();
        let total = self.checker.format.parse_amount(amount);
        self.has_payments && total.is_ok_and(|total| sums.any(|sums| sums.matches_total(total)))
    }

    /// Whether `title` has a word, and is a total's or has matched no earlier row.
    pub fn can_label_total(&self, title: &TitleMatch<'_>) -> bool {
        title.pattern.is_none_or(|pattern| {
            pattern.contains(char::is_alphabetic)
                && (*title.role == Role::Total || self.missing_patterns.contains_key(pattern))
        })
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
            Role::Total => self.check_total(record, value, line_number),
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

    pub fn find_total_text<'r>(
        &self,
        record: &'r StringRecord,
        matched_value: &'r str,
    ) -> Option<&'r str> {
        [
            record.get(self.amount_index).unwrap_or_default().trim(),
            matched_value,
        ]
        .into_iter()
        .chain(list_values(record).rev())
        .find(|text| self.checker.format.is_number(text))
    }

    fn check_total(
        &mut self,
        record: &StringRecord,
        matched_value: &str,
        line_number: usize,
    ) -> Result<()> {
        let text = self
            .find_total_text(record, matched_value)
            .context("the total has no amount")?;
        let total = self
            .checker
            .format
            .parse_amount(text)
            .map_err(|reason| anyhow!("the total {text:?} {reason}"))?;
        if !self.has_payments {
            self.leading_totals.push((line_number, total));
            return Ok(());
        }
        self.has_trailing_total = true;
        let is_subtotal = self
            .section_sums
            .take()
            .is_some_and(|sums| sums.matches_total(total));
        if is_subtotal {
            Ok(())
        } else {
            self.compare_total(total)
        }
    }

    fn compare_total(&self, total: u64) -> Result<()> {
        ensure!(
            self.file_sums.matches_total(total),
            "the total is {total} minor units, but the valid payments sum to {}",
            self.file_sums.paid
        );
        Ok(())
    }

    /// Checks what depends on the whole file.
    pub fn check_end(&self) -> Result<()> {
        for &(line_number, total) in &self.leading_totals {
            self.compare_total(total)
                .with_context(|| format!("line {line_number}"))?;
        }
        let mut missing_patterns = self.missing_patterns.iter();
        if let Some((pattern, _)) = missing_patterns.find(|(_, role)| **role != Role::Ignore) {
            bail!("no row matches the mapping's title {pattern:?}; the file may be cut off");
        }
        ensure!(
            !(self.has_trailing_total && self.section_sums.is_some()),
            "payments follow the last total, which does not cover them"
        );
        Ok(())
    }
}

pub fn describe_unknown_title(record: &StringRecord) -> anyhow::Error {
    anyhow!(
        "the row {:?} can affect the payments, so a mapping must state its role",
        join_words(record)
    )
}
