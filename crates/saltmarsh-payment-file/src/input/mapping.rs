//! The user's description of one export format, which `--mapping` reads from a TOML file.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use serde::{Deserialize, Serialize};

use super::amount::{AmountUnit, DecimalSeparator};
use super::date::DateOrder;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mapping {
    /// A label of the WHATWG Encoding Standard. A byte order mark overrides it.
    pub encoding: Option<String>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub amount_unit: Option<AmountUnit>,
    pub date_order: Option<DateOrder>,
    /// Whether different payees can use the same reference, as with their invoice numbers.
    pub references_per_payee: bool,
    /// Whether the export's own references can be UUIDs of version 8, like those in results.
    pub has_version_8_references: bool,
    pub duplicate_window_hours: Option<u32>,
    /// Whether the user has declared that the rows are copied from results.
    #[serde(skip)]
    pub is_from_results: bool,
    pub columns: BTreeMap<String, Role>,
    /// The keys are patterns for rows that are not payments. See [`split_pattern`].
    pub titles: BTreeMap<String, Role>,
}

/// The meaning of a column or title.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "expected \"payer\", \"payee\", \"payee_institution\", \"amount\", \"reference\", \"reference_part\", \"currency\", \"execution_date\", \"run_id\", \"total\", \"subtotal\", \"ignore\" or a table with the lists pay and skip"
)]
pub enum Role {
    Payer,
    Payee,
    /// Empty, or the name or number of the participant that owns the payee account.
    PayeeInstitution,
    Amount,
    Reference,
    /// The reference identifies a payment only together with this value.
    ReferencePart,
    Currency,
    ExecutionDate,
    /// Has one value in the whole file.
    RunId,
    /// The sum of the whole file, which is a control total.
    Total,
    /// The sum of a section.
    Subtotal,
    Ignore,
    /// In results: an option of the transfer.
    #[serde(skip)]
    OriginalReference,
    /// In results: an option of the transfer.
    #[serde(skip)]
    MessageDigest,
    /// In results: the payee that `references_per_payee` has made a part of the reference.
    #[serde(skip)]
    ReferencePayee,
    /// The placeholder of a draft. A file that has this column or title is refused.
    #[serde(rename = "?")]
    Undecided,
    #[serde(untagged)]
    Condition(Condition),
}

impl Role {
    pub fn is_sum(&self) -> bool {
        matches!(self, Self::Total | Self::Subtotal)
    }
}

/// A row is paid if its value is in `pay`, omitted if it is in `skip`, and invalid otherwise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    pub pay: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skip: Vec<String>,
}

/// Whether `values` has `value`, in any letter case.
pub fn contains_value(values: &[String], value: &str) -> bool {
    values.iter().any(|listed| {
        let [first, second] =
            [listed.trim(), value].map(|text| text.chars().flat_map(char::to_lowercase));
        first.eq(second)
    })
}

/// Removes what differs between spellings of one column name.
pub fn normalize_name(name: &str) -> String {
    name.to_uppercase().replace(
        |character: char| character.is_whitespace() || "_-.()[]\"".contains(character),
        "",
    )
}

/// Returns the text around the wildcard of `pattern`, which is its last `*` that adjoins no other.
pub fn split_pattern(pattern: &str) -> Option<(&str, &str)> {
    let mut parts = pattern
        .rmatch_indices('*')
        .map(|(offset, _)| (&pattern[..offset], &pattern[offset + 1..]));
    parts.find(|(prefix, suffix)| !prefix.ends_with('*') && !suffix.starts_with('*'))
}

impl Mapping {
    pub fn read(path: &Path) -> Result<Self> {
        let mapping: Self = saltmarsh_api::files::read_toml(path)?;
        mapping
            .check_entries()
            .with_context(|| format!("{} is invalid", path.display()))?;
        Ok(mapping)
    }

    fn check_entries(&self) -> Result<()> {
        self.get_encoding()?;
        let mut names = HashSet::new();
        for (name, role) in &self.columns {
            ensure!(
                names.insert(normalize_name(name)),
                "column {name:?} has two entries"
            );
            ensure!(
                !role.is_sum(),
                "column {name:?} has the role \"total\" or \"subtotal\", which is for rows under [titles]"
            );
        }
        for (pattern, role) in &self.titles {
            let has_wildcard = split_pattern(pattern).is_some();
            ensure!(
                !has_wildcard
                    || role.is_sum()
                    || *role == Role::Undecided
                    || pattern.contains(char::is_alphabetic),
                "title {pattern:?} can match a damaged payment; add a word of the title"
            );
            let is_valid = match role {
                Role::Total | Role::Subtotal | Role::Ignore | Role::Undecided => true,
                Role::Currency | Role::ExecutionDate => has_wildcard,
                Role::Condition(condition) => has_wildcard && condition.skip.is_empty(),
                _ => false,
            };
            ensure!(
                is_valid,
                "title {pattern:?} must be \"ignore\", \"total\" or \"subtotal\"; with a * for its value, it can also be \"currency\", \"execution_date\" or {{ pay = [...] }}"
            );
        }
        Ok(())
    }

    pub fn get_encoding(&self) -> Result<&'static Encoding> {
        let label = self.encoding.as_deref().unwrap_or("utf-8");
        Encoding::for_label_no_replacement(label.as_bytes()).with_context(|| {
            format!("encoding {label:?} is not a label such as \"utf-8\" or \"windows-1252\"")
        })
    }
}
