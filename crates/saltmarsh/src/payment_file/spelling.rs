//! Whether two fields can be one value, which a spreadsheet or an encoding has rewritten. A match
//! only ever refuses a file, so doubtful cases match.

use super::amount::is_digits;
use super::date::parse_month_name;
use super::row::{is_absent_reference, is_scientific};

/// Spreadsheets keep this many digits of a number.
const SIGNIFICANT_DIGITS: usize = 15;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Format {
    Integer,
    /// A rounded number such as `2.02601E+17`.
    Scientific,
    /// Has the separators and the kinds of the components, such as `Y-9` for `2026-12`.
    Date(String),
    /// A date if its one word is a month in some language.
    PossibleDate,
    Text,
}

pub struct Spelling {
    pub format: Format,
    /// Omits letter case, most punctuation, leading zeros, and the order of a date's components.
    pub key: String,
    /// The keys of what rounding, a number format, a wrong encoding or removed punctuation leaves of the value.
    pub lossy_keys: Vec<String>,
    is_convertible: bool,
}

impl Spelling {
    pub fn new(text: &str) -> Self {
        let text =
            saltmarsh_client::normalize_number(if is_absent_reference(text) { "" } else { text });
        let (format, key) = classify_text(text);
        let mut lossy_keys = Vec::new();
        if format == Format::Integer && key.len() > SIGNIFICANT_DIGITS {
            lossy_keys.extend(round_integer(&key).into_iter().flatten());
        }
        if text.contains(['.', ',']) && !text.contains(char::is_alphabetic) {
            lossy_keys.push(classify_text(text.trim_end_matches('0')).1);
        }
        if matches!(format, Format::Date(_)) {
            lossy_keys.push(text.chars().filter(char::is_ascii_alphanumeric).collect());
        }
        if !key.is_ascii() {
            lossy_keys.push(key.chars().filter(char::is_ascii).collect());
        }
        let is_convertible = !lossy_keys.is_empty();
        if key.contains('-') {
            lossy_keys.push(key.replace('-', ""));
        }
        Self {
            format,
            key,
            lossy_keys,
            is_convertible,
        }
    }

    /// Whether a spreadsheet or an encoding can have produced the value from another one.
    pub fn is_convertible(&self) -> bool {
        self.is_convertible
    }

    pub fn has_equal_key(&self, other: &Self) -> bool {
        self.key == other.key
            || self.lossy_keys.contains(&other.key)
            || other.lossy_keys.contains(&self.key)
    }

    /// A date in another format is not compared, because its components can have any order.
    pub fn can_equal(&self, other: &Self) -> bool {
        let formats = [&self.format, &other.format];
        self.has_equal_key(other)
            || (self.format != other.format
                && !formats.contains(&&Format::Text)
                && formats
                    .iter()
                    .any(|format| matches!(format, Format::Date(_) | Format::Scientific)))
    }
}

/// Whether saving a file again can turn one of the values into the other. It keeps ASCII text.
pub fn can_be_resaved_value(left: &str, right: &str) -> bool {
    let is_text = |value: &str, spelling: &Spelling| {
        value.is_ascii() && value.contains(char::is_alphabetic) && spelling.format == Format::Text
    };
    let [first, second] = [left, right].map(Spelling::new);
    match is_text(left, &first) && is_text(right, &second) {
        true => left.eq_ignore_ascii_case(right),
        false => first.can_equal(&second),
    }
}

/// Returns `digits` after truncation, after rounding, and as the nearest `f64` in both its forms.
fn round_integer(digits: &str) -> Option<[String; 4]> {
    let (leading, rest) = digits.split_at(SIGNIFICANT_DIGITS);
    let rounded = leading.parse::<u64>().ok()? + u64::from(rest >= "5");
    let (zeros, float) = ("0".repeat(rest.len()), digits.parse::<f64>().ok()?);
    Some([
        format!("{leading}{zeros}"),
        format!("{rounded}{zeros}"),
        format!("{float}"),
        format!("{float:.0}"),
    ])
}

/// Returns the format and the key of `text`.
fn classify_text(text: &str) -> (Format, String) {
    if is_digits(text) {
        return (Format::Integer, text.into());
    }
    let text = text.to_uppercase();
    let characters: Vec<_> = text.chars().collect();
    let get_class = |character: &char| (character.is_ascii_digit(), character.is_alphabetic());
    let (mut pattern, mut numbers, mut word_count) = (String::new(), Vec::new(), 0);
    let mut has_other_number = false;
    for run in characters.chunk_by(|left, right| get_class(left) == get_class(right)) {
        let token = String::from_iter(run);
        if let (Ok(number), 1 | 2 | 4) = (token.parse::<u16>(), token.len()) {
            pattern.push(if token.len() == 4 { 'Y' } else { '9' });
            numbers.push(number);
        } else if run[0].is_ascii_digit() {
            has_other_number = true;
        } else if let Some(month) = parse_month_name(&token) {
            pattern.push('M');
            numbers.push(month as u16);
        } else {
            word_count += usize::from(run[0].is_alphabetic());
            pattern += &token;
        }
    }
    let format = match (has_other_number, word_count, numbers.len()) {
        _ if is_scientific(&text) => Format::Scientific,
        (false, 0, 2..) if pattern.matches('Y').count() <= 1 => {
            numbers.sort_unstable();
            return (Format::Date(pattern), format!("{numbers:?}"));
        }
        (false, 1, 1..) => Format::PossibleDate,
        _ => Format::Text,
    };
    // Text in a wrong encoding consists of Latin letters with diacritics.
    let is_retained = |character: &char| {
        character.is_alphanumeric() && !('\u{80}'..'\u{370}').contains(character)
    };
    // No program regroups the digits within text, so `RUN-11-192` is not `RUN-111-92`.
    let has_letters = text.contains(|character: char| character.is_ascii_alphabetic());
    let mut key = String::new();
    for part in characters.split(|character| !is_retained(character)) {
        let is_digit = |character: char| character.is_ascii_digit();
        if has_letters && key.ends_with(is_digit) && part.first().copied().is_some_and(is_digit) {
            key.push('-');
        }
        key.extend(part);
    }
    (format, key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_rewritten_values_but_not_successive_ones() {
        for (left, right, expected) in [
            ("2026-12", "Dez 26", true),
            ("2026-12", "gru 26", true),
            ("2026-12", "46357", true),
            ("December 2026", "Dec-26", true),
            ("Dec-26", "Dez-26", true),
            ("03/12/2026", "12/3/2026", true),
            ("2026.10", "2026.1", true),
            ("202601280000025678", "202601280000025000", true),
            ("202601280000025678", "202601280000026000", true),
            ("202601280000025678", "202601280000025664", true),
            ("1234567", "1,234,567", true),
            ("202601280000025678", "2,02601E+17", true),
            ("1.250,50", "1250.50", true),
            ("125,50", "125.5", true),
            ("007", "7.0", true),
            ("MÜLLER-1", "M\u{fffd}LLER-1", true),
            ("MÜLLER-1", "MÃœLLER-1", true),
            ("Счет-1", "????-1", true),
            ("'=A1", "=a1", true),
            ("INV-2026-17", "INV202617", true),
            ("Invoices 217; 218", "invoices 217,218", true),
            ("2026-12", "2027-01", false),
            ("9/2026", "10/2026", false),
            ("December 2026", "January 2027", false),
            ("January", "February", false),
            ("一月", "二月", false),
            ("INV-99", "INV-100", false),
            ("SEPA-99", "SEPA-100", false),
            ("RENT", "RENT-2", false),
            ("RUN-11-192", "RUN-111-92", false),
            ("2026-0412", "88231", false),
            ("999", "1000", false),
            ("202601280000025678", "202601280000025679", false),
        ] {
            let [first, second] = [left, right].map(Spelling::new);
            let results = [first.can_equal(&second), second.can_equal(&first)];
            assert_eq!(results, [expected; 2], "{left} and {right}");
        }
    }
}
