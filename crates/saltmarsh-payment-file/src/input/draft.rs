//! Drafts the mapping for a file. The draft decides nothing: each column and title without a role
//! gets `"?"`, with which the file is refused.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::Serialize;

use super::amount::AmountFormat;
use super::columns::RoleResolver;
use super::date::parse_time_range;
use super::mapping::{Mapping, Role, normalize_name};
use super::structure::{has_two_accounts, resembles_payment};
use super::table::Table;
use super::titles::{TitleMatcher, join_words};

const MAX_EXAMPLE_COUNT: usize = 4;
const MAX_EXAMPLE_CHARACTERS: usize = 40;
const MAX_TITLE_COUNT: usize = 100;

const COLUMNS_HELP: &str = r#"
[columns]
# "payer", "payee", "amount": one column each
# "payee_institution": must be the name or number of the payee account's owner
# "reference": identifies one payment and never recurs. A reference is paid once.
# "reference_part": the reference is unique only together with this column
# "currency", "execution_date": must be the network's currency, and not in the future
# "run_id": the run ID, which is equal in all rows
# { pay = ["Approved"], skip = ["Rejected", ""] }: any other value is an error
# "ignore": no value can withhold or change a payment"#;

const TITLES_HELP: &str = r#"
[titles]
# Rows that are not payments. Write * for the part that changes between files.
# "total": the one row with the sum of the whole file. "subtotal": the sum of a section.
# "ignore", or for the text at the *: "currency", "execution_date", { pay = [...] }"#;

pub struct Draft {
    lines: Vec<String>,
    pub undecided_count: usize,
}

impl Draft {
    /// Extends `mapping` with what the file with `contents` needs.
    pub fn new(
        contents: &[u8],
        mapping: &Mapping,
        format: AmountFormat<'_>,
        now: Timestamp,
    ) -> Result<Self> {
        let (mut text, _, is_malformed) = mapping.get_encoding()?.decode(contents);
        let needs_encoding = is_malformed && mapping.encoding.is_none();
        if needs_encoding {
            text = encoding_rs::WINDOWS_1252.decode(contents).0;
        }
        let resolver = RoleResolver::new(mapping, format);
        let mut table = resolver
            .find_header(&text)
            .or_else(|| Table::find_header(&text, |table| precedes_payment(table, &format)))
            .context("the file has no header above a row with two account numbers and an amount")?;
        let columns = resolver.resolve_roles(&table)?;

        let (header, header_line_number) = (table.record.clone(), table.line_number);
        let matcher = TitleMatcher::new(mapping, format);
        let mut titles = mapping.titles.clone();
        let mut examples = vec![Vec::<String>::new(); columns.len()];
        table = table.rewind();
        while table.read_record()? {
            let is_below_header = table.line_number > header_line_number;
            if is_below_header && has_two_accounts(&table.record) {
                for (index, values) in examples.iter_mut().enumerate() {
                    let value = table.get_field(index);
                    if values.len() <= MAX_EXAMPLE_COUNT
                        && !values.iter().any(|other| other == value)
                    {
                        values.push(value.into());
                    }
                }
            } else if table.record != header
                && titles.len() < MAX_TITLE_COUNT
                && matcher.match_row(&table.record).is_none()
            {
                titles.insert(
                    build_pattern(&table, is_below_header, &format),
                    Role::Undecided,
                );
            }
        }

        let is_ambiguous_date = |value: &String| {
            parse_time_range(value, None).is_some_and(|readings| {
                readings.earliest != readings.latest
                    || readings.latest <= now && readings.find_future_time(now).is_some()
            })
        };
        let needs_date_order = columns.iter().zip(&examples).any(|((_, role), values)| {
            matches!(role, Role::ExecutionDate) && values.iter().any(is_ambiguous_date)
        });
        let mut draft = Self {
            lines: Vec::new(),
            undecided_count: 0,
        };
        draft.add_setting(
            "encoding",
            mapping.encoding.as_ref(),
            needs_encoding,
            &["windows-1252", "utf-8"],
        )?;
        draft.add_setting(
            "decimal_separator",
            mapping.decimal_separator,
            false,
            &["point", "comma"],
        )?;
        draft.add_setting(
            "amount_unit",
            mapping.amount_unit,
            false,
            &["major", "minor"],
        )?;
        draft.add_setting(
            "date_order",
            mapping.date_order,
            needs_date_order,
            &["day_first", "month_first", "year_first"],
        )?;
        if mapping.references_per_payee {
            draft.lines.push("references_per_payee = true".into());
        }
        if mapping.has_version_8_references {
            draft.lines.push("has_version_8_references = true".into());
        }
        if let Some(hours) = mapping.duplicate_window_hours {
            (draft.lines).push(format!("duplicate_window_hours = {hours}"));
        }
        draft.lines.push(COLUMNS_HELP.into());
        let mut absent_columns: BTreeMap<_, _> = mapping
            .columns
            .iter()
            .map(|entry| (normalize_name(entry.0), entry))
            .collect();
        for ((key, role), values) in columns.iter().zip(&examples) {
            let is_mapped = absent_columns.remove(&normalize_name(key)).is_some();
            // An empty column can have a role that its values in a later file would not get.
            if is_mapped || *role == Role::Undecided || *values != [""] {
                draft.add_entry(key, role, &format_examples(values))?;
            }
        }
        for (key, role) in absent_columns.into_values() {
            draft.add_entry(key, role, "  # not in this file")?;
        }
        if !titles.is_empty() {
            draft.lines.push(TITLES_HELP.into());
        }
        for (pattern, role) in &titles {
            draft.add_entry(pattern, role, "")?;
        }
        Ok(draft)
    }

    pub fn format_toml(&self) -> String {
        self.lines.join("\n")
    }

    fn add_setting(
        &mut self,
        key: &str,
        value: Option<impl Serialize>,
        is_needed: bool,
        choices: &[&str],
    ) -> Result<()> {
        let placeholder = format!("{key} = \"?\"  # \"{}\"", choices.join("\" or \""));
        self.undecided_count += usize::from(is_needed && value.is_none());
        self.lines.push(match value {
            Some(value) => format!("{key} = {}", toml::Value::try_from(value)?),
            None if is_needed => placeholder,
            None => format!("# {placeholder}"),
        });
        Ok(())
    }

    fn add_entry(&mut self, key: &str, role: &Role, comment: &str) -> Result<()> {
        self.undecided_count += usize::from(*role == Role::Undecided);
        let key = toml_writer::TomlKeyBuilder::new(key).as_basic();
        let key = toml_writer::ToTomlKey::to_toml_key(&key);
        self.lines
            .push(format!("{key} = {}{comment}", toml::Value::try_from(role)?));
        Ok(())
    }
}

/// Whether the current row of `table` has three names and no number, and the next can be a payment.
fn precedes_payment(table: &Table<'_>, format: &AmountFormat<'_>) -> bool {
    let mut names = table
        .record
        .iter()
        .map(str::trim)
        .filter(|name| !name.is_empty());
    let mut following = table.open_remainder();
    names.clone().count() >= 3
        && !names.any(|name| format.is_number(name))
        && following.read_record().unwrap_or(false)
        && resembles_payment(&following.record, format)
}

/// Returns the text of the current row. In a footer, `*` replaces it from the first number on.
fn build_pattern(table: &Table<'_>, is_footer: bool, format: &AmountFormat<'_>) -> String {
    let fields = table.record.iter();
    match fields
        .clone()
        .position(|field| is_footer && format.is_number(field.trim()))
    {
        Some(index) => join_words(fields.take(index).chain(["*"])),
        None => join_words(fields),
    }
}

fn format_examples(values: &[String]) -> String {
    let format_value = |(index, value): (usize, &String)| match index {
        MAX_EXAMPLE_COUNT => "...".into(),
        _ => format!(
            "{:?}",
            value
                .chars()
                .take(MAX_EXAMPLE_CHARACTERS)
                .collect::<String>()
        ),
    };
    let examples: Vec<_> = values.iter().enumerate().map(format_value).collect();
    format!("  # {}", examples.join(", "))
}
