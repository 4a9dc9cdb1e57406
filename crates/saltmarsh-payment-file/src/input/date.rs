//! Dates as spreadsheets format them. A date such as `01/02/2027` has several interpretations
//! unless the mapping states the order. The zone is UTC.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};

use super::amount::is_digits;

/// The prefixes of each month's name in English, German, French, Spanish, Italian and Dutch.
const MONTHS: [&str; 12] = [
    "JAN ENE GEN",
    "FEB FÉV",
    "MAR MÄR MRZ MRT MAA",
    "APR AVR ABR",
    "MAY MAI MAG MEI",
    "JUN JUIN GIU",
    "JUL JUIL LUG",
    "AUG AOÛ AGO",
    "SEP SET",
    "OCT OKT OTT",
    "NOV",
    "DEC DEZ DÉC DIC",
];

/// The earliest and the latest Unix time that an execution date can mean, or 0 without a date.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeRange {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DateOrder {
    #[serde(rename = "day_first")]
    DayMonthYear,
    #[serde(rename = "month_first")]
    MonthDayYear,
    #[serde(rename = "year_first")]
    YearMonthDay,
}

impl DateOrder {
    const ALL: [Self; 3] = [Self::DayMonthYear, Self::MonthDayYear, Self::YearMonthDay];

    fn parse_components(self, [first, second, third]: [&str; 3]) -> Option<Date> {
        build_date(match self {
            Self::DayMonthYear => [third, second, first],
            Self::MonthDayYear => [third, first, second],
            Self::YearMonthDay => [first, second, third],
        })
    }

    /// Parses six or eight `digits` without separators.
    fn parse_digits(self, digits: &str) -> Option<Date> {
        let first_length = if self == Self::YearMonthDay {
            digits.len() - 4
        } else {
            2
        };
        let (first, rest) = digits.split_at(first_length);
        self.parse_components([first, &rest[..2], &rest[2..]])
    }
}

/// Returns the earliest and the latest time that `text` can mean.
pub fn parse_time_range(text: &str, order: Option<DateOrder>) -> Option<(Timestamp, Timestamp)> {
    let convert_range = |time| convert_to_timestamp(time).map(|timestamp| (timestamp, timestamp));
    if text.get(4..5) == Some("-") {
        // Only text that is longer than a date can have an offset.
        if let Some(Ok(timestamp)) = (text.len() > "2027-01-31".len()).then(|| text.parse()) {
            return Some((timestamp, timestamp));
        }
        // A civil time discards the name of a time zone.
        if let Ok(time) = text.parse()
            && !text.contains('[')
        {
            return convert_range(time);
        }
    }
    let digits = Some(text.strip_suffix(".0").unwrap_or(text)).filter(|text| is_digits(text));
    let (dates, time) = match digits {
        // Six digits whose leading zero a spreadsheet removed, or else its serial number of a date.
        // No serial number from 2019 to 2036 has the first interpretation.
        Some(digits) if digits.len() == 5 => {
            let date = Date::constant(1899, 12, 30) + digits.parse::<i32>().ok()?.days();
            return parse_time_range(&format!("0{digits}"), order)
                .or(convert_range(date.into()).filter(|_| date.year() >= 2019));
        }
        Some(digits) if matches!(digits.len(), 6 | 8) => (
            DateOrder::ALL.map(|order| order.parse_digits(digits)),
            Time::midnight(),
        ),
        _ => parse_separated_date(text, order)?,
    };
    // A date that starts with a four-digit year is valid under every `order`.
    let has_leading_year = text.get(..4).is_some_and(is_digits)
        && digits.is_none_or(|digits| digits.len() == 8)
        && dates[2].is_some();
    let candidates = DateOrder::ALL
        .into_iter()
        .zip(dates)
        .filter(|&(candidate, _)| has_leading_year || order.is_none_or(|order| order == candidate))
        .filter_map(|(_, date)| convert_to_timestamp(date?.to_datetime(time)));
    candidates.clone().min().zip(candidates.max())
}

/// Returns the date under each of [`DateOrder::ALL`], and the time that follows it.
fn parse_separated_date(text: &str, order: Option<DateOrder>) -> Option<([Option<Date>; 3], Time)> {
    let text = text.to_uppercase();
    let mut parts = text
        .split(|character: char| character.is_whitespace() || "-/.,".contains(character))
        .filter(|part| !part.is_empty())
        .skip_while(|part| is_weekday(part));
    let components @ [first, second, _] = [parts.next()?, parts.next()?, parts.next()?];
    let time = match parts.next() {
        None => Time::midnight(),
        Some(time) => parse_time(time, parts)?,
    };
    // Common locales put the day first in `08.01.27` and `08-Jan-27`.
    let is_day_first = order.is_none()
        && is_digits(first)
        && first.len() <= 2
        && (text.contains('.') || !is_digits(second));
    let parse_date = |candidate: DateOrder| {
        candidate
            .parse_components(components)
            .filter(|_| !is_day_first || candidate == DateOrder::DayMonthYear)
    };
    Some((DateOrder::ALL.map(parse_date), time))
}

fn is_weekday(text: &str) -> bool {
    ["MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN"]
        .iter()
        .any(|name| text.starts_with(name))
}

/// Returns the number of the month whose name is `text`, which is in upper case.
fn parse_month_name(text: &str) -> Option<i8> {
    let mut months = MONTHS.iter();
    let index = months.position(|names| names.split(' ').any(|name| text.starts_with(name)))?;
    Some(index as i8 + 1)
}

fn build_date([year, month, day]: [&str; 3]) -> Option<Date> {
    let year = match year.len() {
        2 => 2000 + year.parse::<i16>().ok()?,
        4 => year
            .parse()
            .ok()
            .filter(|year| (1900..2200).contains(year))?,
        _ => return None,
    };
    let month = parse_month_name(month).or_else(|| month.parse().ok())?;
    let day = day.trim_end_matches(['S', 'T', 'N', 'D', 'R', 'H']);
    Date::new(year, month, day.parse().ok()?).ok()
}

/// Parses `H:M`, `H:M:S` or `H:M:S:MS`. An attached suffix and `suffixes` can be `AM` or `PM`, and
/// names of UTC.
fn parse_time<'a>(text: &'a str, suffixes: impl Iterator<Item = &'a str>) -> Option<Time> {
    let numbers = text.trim_end_matches(char::is_alphabetic);
    let attached_suffix = Some(&text[numbers.len()..]).filter(|suffix| !suffix.is_empty());
    let mut suffixes = attached_suffix.into_iter().chain(suffixes).peekable();
    let parts: Vec<_> = numbers.split(':').collect();
    let (hour, minute, second, millisecond) = match parts[..] {
        _ if !parts.iter().all(|part| is_digits(part)) => return None,
        [hour, minute] => (hour, minute, "0", "0"),
        [hour, minute, second] => (hour, minute, second, "0"),
        [hour, minute, second, millisecond] => (hour, minute, second, millisecond),
        _ => return None,
    };
    let hour: i8 = hour.parse().ok().filter(|&hour| hour < 24)?;
    let hour = match suffixes.next_if(|suffix| matches!(*suffix, "AM" | "PM")) {
        Some("AM") => (hour <= 12).then_some(hour % 12)?,
        Some(_) => hour % 12 + 12,
        None => hour,
    };
    if suffixes.any(|suffix| !matches!(suffix, "UTC" | "GMT" | "Z")) {
        return None;
    }
    let nanosecond = millisecond.parse::<i32>().ok()?.checked_mul(1_000_000)?;
    Time::new(hour, minute.parse().ok()?, second.parse().ok()?, nanosecond).ok()
}

fn convert_to_timestamp(time: DateTime) -> Option<Timestamp> {
    TimeZone::UTC.to_timestamp(time).ok()
}
