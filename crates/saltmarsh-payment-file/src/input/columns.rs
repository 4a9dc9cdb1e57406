//! The role of each column. It comes from the mapping or from one of a few exact names; any other
//! column can withhold or change a payment, so the file is refused until the user decides.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use saltmarsh_types::Reference;

use super::amount::{AmountFormat, AmountUnit};
use super::mapping::{Condition, Mapping, Role, normalize_name};
use super::reference::is_absent_reference;
use super::table::Table;

/// The leading columns of a results file.
pub const RESULTS_COLUMNS: [&str; 13] = [
    "line",
    "status",
    "reason",
    "payer",
    "payee",
    "amount_minor_units",
    "reference",
    "batch_id",
    "index",
    "height",
    "time",
    "run_id",
    "run_tag",
];
/// The last columns of a results file. It has each one only if a row needs it.
pub const OPTIONAL_RESULTS_COLUMNS: [&str; 3] =
    ["original_reference", "message_digest", "participant"];
const REFERENCE_PAYEE_COLUMN: &str = "reference_payee";
const MAX_COLUMNS: usize = 64;
const REQUIRED_ROLES: [Role; 3] = [Role::Payer, Role::Payee, Role::Amount];

/// Assigns roles to the names in a header.
pub struct RoleResolver<'a> {
    /// By normalized name.
    mapped_roles: HashMap<String, &'a Role>,
    is_from_results: bool,
    format: AmountFormat<'a>,
}

impl<'a> RoleResolver<'a> {
    pub fn new(mapping: &'a Mapping, format: AmountFormat<'a>) -> Self {
        let entries = mapping.columns.iter();
        Self {
            mapped_roles: entries
                .map(|(name, role)| (normalize_name(name), role))
                .collect(),
            is_from_results: mapping.is_from_results,
            format,
        }
    }

    /// Returns the table at the first row that names two of the payer, the payee and the amount.
    pub fn find_header<'t>(&self, text: &'t str) -> Option<Table<'t>> {
        Table::find_header(text, |table| {
            let names = table.record.iter().map(normalize_name);
            let roles: Vec<_> = names
                .filter_map(|name| match self.mapped_roles.get(&name) {
                    Some(&role) => REQUIRED_ROLES.contains(role).then(|| role.clone()),
                    None => self.find_standard_role(&name),
                })
                .collect();
            REQUIRED_ROLES
                .iter()
                .filter(|role| roles.contains(role))
                .count()
                >= 2
        })
    }

    /// Whether the header of `text` has a column with `role`.
    pub fn has_column(&self, text: &str, role: &Role) -> bool {
        let columns = self
            .find_header(text)
            .and_then(|table| self.resolve_roles(&table).ok());
        columns.is_some_and(|columns| columns.iter().any(|column| column.1 == *role))
    }

    fn find_standard_role(&self, normalized_name: &str) -> Option<Role> {
        if self.is_from_results {
            return Some(get_results_role(normalized_name));
        }
        Some(match normalized_name {
            "PAYER" | "PAYERACCOUNT" | "FROM" | "FROMACCOUNT" => Role::Payer,
            "PAYEE" | "PAYEEACCOUNT" | "TO" | "TOACCOUNT" => Role::Payee,
            "PAYEEINSTITUTION" => Role::PayeeInstitution,
            "AMOUNT" => Role::Amount,
            name if find_amount_unit(name, &self.format).is_some() => Role::Amount,
            "ENDTOENDID" | "UETR" | "REFERENCE" | "PAYMENTREFERENCE" | "REF" => Role::Reference,
            "CURRENCY" | "CURRENCYCODE" | "CCY" => Role::Currency,
            "VALUEDATE" | "EXECUTIONDATE" => Role::ExecutionDate,
            "RUNID" => Role::RunId,
            name if is_free_text(name) => Role::Ignore,
            _ => return None,
        })
    }

    /// Returns the key and the role of each column of `table`, which is at its header.
    pub fn resolve_roles(&self, table: &Table<'_>) -> Result<Vec<(String, Role)>> {
        let column_count = table.record.len();
        let max_count = match self.is_from_results {
            true => MAX_COLUMNS + RESULTS_COLUMNS.len() + OPTIONAL_RESULTS_COLUMNS.len(),
            false => MAX_COLUMNS,
        };
        ensure!(
            column_count <= max_count,
            "{column_count} columns exceed the limit of {max_count}"
        );
        let keys = list_keys(&table.record);
        let names: Vec<_> = keys.iter().map(|key| normalize_name(key)).collect();
        let mut standard_roles =
            Vec::from_iter(names.iter().map(|name| self.find_standard_role(name)));
        // A run pays each row under the reference in its results, unlike releases without run tags.
        if self.is_from_results && names.iter().any(|name| name == "RUNTAG") {
            for role in standard_roles.iter_mut().flatten() {
                if let Role::Condition(statuses) = role {
                    statuses.pay.push("unknown".into());
                }
            }
        }
        let count_columns = |role: &Role| {
            let roles = names
                .iter()
                .zip(&standard_roles)
                .map(|(name, standard_role)| {
                    self.mapped_roles
                        .get(name)
                        .copied()
                        .or(standard_role.as_ref())
                });
            roles.filter(|&other| other == Some(role)).count()
        };
        let resolve_role = |index: usize| {
            let name = names[index].as_str();
            if let Some(&role) = self.mapped_roles.get(name) {
                return Some(role.clone());
            }
            match standard_roles[index].clone() {
                Some(role @ (Role::Payer | Role::Payee | Role::Amount | Role::Reference))
                    if count_columns(&role) > 1 =>
                {
                    None
                }
                // Text under `Reference` is often the same every month, such as `Rent`.
                Some(Role::Reference) if name != "ENDTOENDID" && starts_with_text(table, index) => {
                    None
                }
                Some(role) => Some(role),
                None if table.get_field(index).is_empty() => table
                    .find_first_value(index)
                    .is_none()
                    .then_some(Role::Ignore),
                None => None,
            }
        };
        let roles = (0..column_count).map(|index| resolve_role(index).unwrap_or(Role::Undecided));
        Ok(keys.into_iter().zip(roles).collect())
    }
}

pub fn is_free_text(normalized_name: &str) -> bool {
    matches!(
        normalized_name,
        "NOTE" | "NOTES" | "MEMO" | "DESCRIPTION" | "NAME" | "PAYERNAME" | "PAYEENAME"
    )
}

/// Returns the name of each column, or `column N` if it is empty or that of an earlier column.
fn list_keys(header: &StringRecord) -> Vec<String> {
    let mut names = HashSet::from([String::new()]);
    let get_key = |(index, name): (usize, &str)| match names.insert(normalize_name(name)) {
        true => name.trim().to_owned(),
        false => format!("column {}", index + 1),
    };
    header.iter().enumerate().map(get_key).collect()
}

/// Returns the role of a column of a results file. The columns from its source have been checked
/// and have determined `reference`, so they are ignored, unless a changed payee must match them.
fn get_results_role(normalized_name: &str) -> Role {
    match normalized_name {
        "PAYER" => Role::Payer,
        "PAYEE" => Role::Payee,
        name if is_institution_column(name) => Role::PayeeInstitution,
        "ORIGINALREFERENCE" => Role::OriginalReference,
        "MESSAGEDIGEST" => Role::MessageDigest,
        "REFERENCEPAYEE" => Role::ReferencePayee,
        "AMOUNTMINORUNITS" => Role::Amount,
        "REFERENCE" => Role::Reference,
        "STATUS" => Role::Condition(Condition {
            pay: vec!["rejected".into()],
            skip: Vec::new(),
        }),
        _ => Role::Ignore,
    }
}

fn is_results_column(name: &str) -> bool {
    let name = normalize_name(name);
    let mut columns = RESULTS_COLUMNS.iter().chain(&OPTIONAL_RESULTS_COLUMNS);
    columns.any(|column| normalize_name(column) == name)
}

/// In results, a number distinguishes several such columns.
fn is_institution_column(normalized_name: &str) -> bool {
    normalized_name.trim_end_matches(|character: char| character.is_ascii_digit())
        == "PAYEEINSTITUTION"
}

/// Whether the column with `index` has a reference that is not a UUID.
fn contains_text(header: &Table<'_>, index: usize) -> bool {
    let mut table = header.open_remainder();
    while matches!(table.read_record(), Ok(true)) {
        let value = table.get_field(index);
        if !is_absent_reference(value)
            && value.parse::<Reference>().is_err()
            && table.record != header.record
        {
            return true;
        }
    }
    false
}

/// Whether the first value of the column with `index` is not a UUID.
fn starts_with_text(table: &Table<'_>, index: usize) -> bool {
    table
        .find_first_value(index)
        .is_some_and(|value| value.parse::<Reference>().is_err())
}

/// Returns the unit that a name such as `amount_EUR` states.
pub fn find_amount_unit(normalized_name: &str, format: &AmountFormat<'_>) -> Option<AmountUnit> {
    match normalized_name.strip_prefix("AMOUNT")? {
        "MINOR" | "MINORUNITS" | "INMINORUNITS" => Some(AmountUnit::Minor),
        suffix => matches!(format.strip_currency(suffix)?, "" | "IN").then_some(AmountUnit::Major),
    }
}

/// A header in which every column has a role.
pub struct Columns {
    pub header: StringRecord,
    pub keys: Vec<String>,
    pub roles: Vec<Role>,
    pub payer_index: usize,
    pub payee_index: usize,
    pub amount_index: usize,
    pub reference_index: Option<usize>,
    pub run_id_index: Option<usize>,
    /// Whether the reference column has its role only because it starts with a UUID.
    pub requires_uuids: bool,
    /// The columns that are copied to the results.
    pub source_indexes: Vec<usize>,
    /// The columns whose values are appended to the reference, in that order.
    pub part_indexes: Vec<usize>,
}

impl Columns {
    pub fn new(table: &Table<'_>, resolver: &RoleResolver<'_>, mapping: &Mapping) -> Result<Self> {
        let (keys, roles): (Vec<_>, Vec<_>) = resolver.resolve_roles(table)?.into_iter().unzip();
        let list_indexes = |role: Role| {
            (0..roles.len())
                .filter(|&index| roles[index] == role)
                .collect::<Vec<_>>()
        };
        let undecided_keys: Vec<_> = list_indexes(Role::Undecided)
            .into_iter()
            .map(|index| &keys[index])
            .collect();
        ensure!(
            undecided_keys.is_empty(),
            "the columns {undecided_keys:?} can affect the payments, so a mapping must state their roles{}",
            match ["line", "status", "reason"].map(|name| keys.contains(&name.into())) {
                [true, true, true] =>
                    "; if the rows are copied from results, pass --from-results instead",
                _ => "",
            }
        );
        let names: HashSet<_> = keys.iter().map(|key| normalize_name(key)).collect();
        for (name, role) in &mapping.columns {
            ensure!(
                *role == Role::Ignore || names.contains(&normalize_name(name)),
                "the header lacks the mapping's column {name:?}"
            );
        }
        let find_column = |role| match list_indexes(role)[..] {
            [first, second, ..] => bail!(
                "the columns {:?} and {:?} have the same role",
                keys[first],
                keys[second]
            ),
            ref indexes => Ok(indexes.first().copied()),
        };
        let reference_index = find_column(Role::Reference)?;
        let has_reference_parts =
            mapping.references_per_payee || roles.contains(&Role::ReferencePart);
        ensure!(
            reference_index.is_some() || !has_reference_parts,
            "\"reference_part\" and references_per_payee need a column with the role \"reference\""
        );
        ensure!(
            reference_index.is_some() || !mapping.is_from_results,
            "--from-results needs the column reference of the results"
        );
        let is_source = |&index: &usize| match roles[index] {
            _ if mapping.is_from_results => !is_results_column(&keys[index]),
            Role::Payer | Role::Payee | Role::Amount | Role::Currency | Role::RunId => false,
            Role::Reference => has_reference_parts || contains_text(table, index),
            _ => true,
        };
        let payee_index = find_column(Role::Payee)?.context("the header has no payee column")?;
        let mut source_indexes = Vec::from_iter((0..roles.len()).filter(is_source));
        source_indexes.extend(mapping.references_per_payee.then_some(payee_index));
        let mut part_indexes = list_indexes(Role::ReferencePart);
        // A reference must not depend on the order of the columns.
        part_indexes.sort_by_key(|&index| normalize_name(&keys[index]));
        part_indexes.extend(mapping.references_per_payee.then_some(payee_index));
        Ok(Self {
            amount_index: find_column(Role::Amount)?.context("the header has no amount column")?,
            payer_index: find_column(Role::Payer)?.context("the header has no payer column")?,
            payee_index,
            reference_index,
            run_id_index: find_column(Role::RunId)?,
            requires_uuids: reference_index
                .map(|index| normalize_name(&keys[index]))
                .is_some_and(|name| {
                    name != "ENDTOENDID" && !resolver.mapped_roles.contains_key(&name)
                }),
            source_indexes,
            part_indexes,
            header: table.record.clone(),
            keys,
            roles,
        })
    }

    /// Returns the names of [`Self::source_indexes`] in the results. With `--from-results`, a column gets
    /// its role from that name alone, so it must have a reserved one exactly if it has that role.
    pub fn list_source_names(&self) -> Vec<String> {
        let mut institution_count = 0;
        let get_name = |&index: &usize| {
            let name = self.header[index].trim();
            let normalized_name = normalize_name(name);
            match self.roles[index] {
                Role::PayeeInstitution => {
                    institution_count += 1;
                    match institution_count {
                        1 if normalized_name == "PAYEEINSTITUTION" => name.into(),
                        1 => "payee_institution".into(),
                        number => format!("payee_institution_{number}"),
                    }
                }
                Role::Payee | Role::ReferencePayee => REFERENCE_PAYEE_COLUMN.into(),
                _ if is_institution_column(&normalized_name)
                    || (OPTIONAL_RESULTS_COLUMNS
                        .iter()
                        .chain([&REFERENCE_PAYEE_COLUMN]))
                    .any(|column| normalize_name(column) == normalized_name) =>
                {
                    format!("input_{name}")
                }
                _ => name.into(),
            }
        };
        self.source_indexes.iter().map(get_name).collect()
    }

    /// Returns the names in the header of the columns with `indexes`.
    pub fn list_names(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<String> {
        let names = indexes.into_iter().map(|index| self.header[index].trim());
        names.map(String::from).collect()
    }
}
