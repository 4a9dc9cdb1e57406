//! Dates as spreadsheets format them. A date such as `01/02/2027` has several interpretations
//! unless the mapping states the order. The zone is UTC.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ToSpan};
use serde::{Deserialize, Serialize};

use super::amount::is_digits;

/// Each month's names in English, German, French, Spanish, Italian, Dutch, Portuguese and the
/// Scandinavian languages. Names in other languages can start like another month's.
const MONTHS: [&str; 12] = [
    "JANUARY JÄNNER JANVIER ENERO GENNAIO JANUARI JANEIRO",
    "FEBRUARY FÉVRIER FEVRIER FEBRERO FEBBRAIO FEBRUARI FEVEREIRO",
    "MARCH MÄRZ MAERZ MRZ MARS MARZO MAART MRT MARÇO MARTS",
    "APRILE AVRIL ABRIL",
    "MAYO MAIO MAGGIO MEI MAJ",
    "JUNE JUNIO JUIN GIUGNO JUNHO",
    "JULY JULIO JUILLET LUGLIO JULHO",
    "AUGUSTUS AOÛT AOUT AGOSTO AUGUSTI",
    "SEPTEMBER SEPTEMBRE SEPTIEMBRE SETTEMBRE SETEMBRO SETIEMBRE",
    "OCTOBER OKTOBER OCTOBRE OCTUBRE OTTOBRE OUTUBRO",
    "NOVEMBER NOVEMBRE NOVIEMBRE NOVEMBRO",
    "DECEMBER DEZEMBER DÉCEMBRE DECEMBRE DICIEMBRE DICEMBRE DEZEMBRO DESEMBER",
];
/// How far ahead a date is always taken to be a possible due date.
const PLANNING_PERIOD: SignedDuration = SignedDuration::from_hours(183 * 24);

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

/// The times that the text of a date can mean.
#[derive(Clone, Copy)]
pub struct Readings {
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// The reading of `08.01.27` or `08-Jan-27` as a day of 2008, which is less common.
    year_first: Option<Timestamp>,
}

impl Readings {
    fn from_timestamp(timestamp: Timestamp) -> Self {
        Self {
            earliest: timestamp,
            latest: timestamp,
            year_first: None,
        }
    }

    /// Returns a reading after `now`. The less common one counts if it is within [`PLANNING_PERIOD`],
    /// or nearer than the others. Otherwise every date from the 28th of a month would be ambiguous.
    pub fn find_future_time(&self, now: Timestamp) -> Option<Timestamp> {
        let max_delay = now.duration_since(self.latest).max(PLANNING_PERIOD);
        let year_first = (self.year_first).filter(|time| time.duration_since(now) <= max_delay);
        year_first.max(Some(self.latest)).filter(|&time| time > now)
    }
}

pub fn parse_time_range(text: &str, order: Option<DateOrder>) -> Option<Readings> {
    let convert_range = |time| convert_to_timestamp(time).map(Readings::from_timestamp);
    if text.get(4..5) == Some("-") {
        // Only text that is longer than a date can have an offset.
        if let Some(Ok(timestamp)) = (text.len() > "2027-01-31".len()).then(|| text.parse()) {
            return Some(Readings::from_timestamp(timestamp));
        }
        // A civil time discards the name of a time zone.
        if let Ok(time) = text.parse()
            && !text.contains('[')
        {
            return convert_range(time);
        }
    }
    let digits = Some(text.strip_suffix(".0").unwrap_or(text)).filter(|text| is_digits(text));
    let (dates, time, is_day_first) = match digits {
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
            false,
        ),
        _ => parse_separated_date(text, order)?,
    };
    // A date that starts with a four-digit year is valid under every `order`.
    let has_leading_year = text.get(..4).is_some_and(is_digits)
        && digits.is_none_or(|digits| digits.len() == 8)
        && dates[2].is_some();
    let convert_date = |date: Option<Date>| convert_to_timestamp(date?.to_datetime(time));
    if is_day_first {
        return Some(Readings {
            year_first: convert_date(dates[2]),
            ..Readings::from_timestamp(convert_date(dates[0])?)
        });
    }
    let candidates = DateOrder::ALL
        .into_iter()
        .zip(dates)
        .filter(|&(candidate, _)| has_leading_year || order.is_none_or(|order| order == candidate))
        .filter_map(|(_, date)| convert_date(date));
    Some(Readings {
        earliest: candidates.clone().min()?,
        latest: candidates.max()?,
        year_first: None,
    })
}

/// Returns the date under each of [`DateOrder::ALL`], the time that follows it, and whether its
/// notation usually has the day first.
fn parse_separated_date(
    text: &str,
    order: Option<DateOrder>,
) -> Option<([Option<Date>; 3], Time, bool)> {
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
        && (!is_digits(second)
            || (text.split_once(first))
                .is_some_and(|(_, rest)| rest.trim_start().starts_with('.')));
    let dates = DateOrder::ALL.map(|order| order.parse_components(components));
    Some((dates, time, is_day_first))
}

fn is_weekday(text: &str) -> bool {
    ["MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN"]
        .iter()
        .any(|name| text.starts_with(name))
}

/// Returns the number of the only month that has a name which starts with `text`, in upper case.
fn parse_month_name(text: &str) -> Option<i8> {
    if text.chars().count() < 3 {
        return None;
    }
    let mut months = (1..)
        .zip(MONTHS)
        .filter(|(_, names)| names.split(' ').any(|name| name.starts_with(text)));
    let (number, _) = months.next()?;
    months.next().is_none().then_some(number)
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
