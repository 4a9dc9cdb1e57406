//! The role of each column. It comes from the mapping or from one of a few exact names; any other
//! column can withhold or change a payment, so the file is refused until the user decides.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use saltmarsh_types::Reference;

use super::amount::{AmountFormat, AmountUnit};
use super::file::PaymentFile;
use super::mapping::{Condition, Mapping, Role, normalize_name};
use super::row::is_absent_reference;
use super::table::Table;

const MAX_COLUMNS: usize = 64;
const REQUIRED_ROLES: [Role; 3] = [Role::Payer, Role::Payee, Role::Amount];

/// Assigns roles to the names in a header.
pub struct RoleResolver<'a> {
    /// By normalized name.
    mapped_roles: HashMap<String, &'a Role>,
    format: AmountFormat<'a>,
}

impl<'a> RoleResolver<'a> {
    pub fn new(mapping: &'a Mapping, format: AmountFormat<'a>) -> Self {
        let entries = mapping.columns.iter();
        Self {
            mapped_roles: entries
                .map(|(name, role)| (normalize_name(name), role))
                .collect(),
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
        Some(match normalized_name {
            "PAYER" | "PAYERACCOUNT" | "FROM" | "FROMACCOUNT" => Role::Payer,
            "PAYEE" | "PAYEEACCOUNT" | "TO" | "TOACCOUNT" => Role::Payee,
            "PAYEEINSTITUTION" => Role::PayeeInstitution,
            "AMOUNT" => Role::Amount,
            name if find_amount_unit(name, &self.format).is_some() => Role::Amount,
            "ENDTOENDID" | "UETR" | "REFERENCE" | "PAYMENTREFERENCE" | "REF" => Role::Reference,
            "CURRENCY" | "CURRENCYCODE" | "CCY" => Role::Currency,
            "VALUEDATE" | "EXECUTIONDATE" => Role::ExecutionDate,
            name if is_free_text(name) => Role::Ignore,
            _ => return None,
        })
    }

    /// Returns the key and the role of each column of `table`, which is at its header.
    pub fn resolve_roles(&self, table: &Table<'_>) -> Result<Vec<(String, Role)>> {
        let column_count = table.record.len();
        ensure!(
            column_count <= MAX_COLUMNS,
            "{column_count} columns exceed the limit of {MAX_COLUMNS}"
        );
        let keys = list_keys(&table.record);
        let names: Vec<_> = keys.iter().map(|key| normalize_name(key)).collect();
        ensure!(
            !(is_results_header(&names) && names.iter().any(|name| name == "BATCHID")),
            "the column batch_id marks a results file, whose rows may be paid already; to pay them again, delete that column"
        );
        // A results file has the reference that was sent, and a copy of the text that it came from.
        let has_sent_references = is_results_header(&names)
            && names
                .iter()
                .position(|name| name == "REFERENCE")
                .is_some_and(|index| table.find_first_value(index).is_some());
        let standard_roles: Vec<_> = names
            .iter()
            .map(|name| match self.find_standard_role(name) {
                Some(Role::Reference) if has_sent_references && name != "REFERENCE" => {
                    Some(Role::Ignore)
                }
                role => role,
            })
            .collect();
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
                None => find_results_role(name).filter(|_| is_results_header(&names)),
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

fn is_results_header(normalized_names: &[String]) -> bool {
    normalized_names
        .iter()
        .take(3)
        .eq(["LINE", "STATUS", "REASON"])
}

/// Rows of a results file can be copied to a new file to retry them.
fn find_results_role(normalized_name: &str) -> Option<Role> {
    match normalized_name {
        "LINE" | "REASON" | "INDEX" | "HEIGHT" | "TIME" => Some(Role::Ignore),
        "STATUS" => Some(Role::Condition(Condition {
            pay: vec!["rejected".into(), "unsent".into()],
            skip: Vec::new(),
        })),
        _ => None,
    }
}

/// Returns how many of the leading `names` are those that a results file adds to its input.
pub fn count_results_columns(names: &[String]) -> usize {
    let names: Vec<_> = names.iter().map(|name| normalize_name(name)).collect();
    let is_added = |name: &&String| is_results_header(&names) && find_results_role(name).is_some();
    names.iter().take_while(is_added).count()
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
    /// Whether the reference column has its role only because it starts with a UUID.
    pub requires_uuids: bool,
    /// The columns that are copied to the results.
    pub extra_indexes: Vec<usize>,
    has_reference_parts: bool,
    /// The reference column if it starts with a UUID, for which release 0.3.0 copied no text.
    undigested_index: Option<usize>,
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
            "the columns {undecided_keys:?} can affect the payments, so a mapping must state their roles"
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
        let is_sent_reference = |index: usize| {
            count_results_columns(&keys) > 0
                && normalize_name(&keys[index]) == "REFERENCE"
                && table.find_first_value(index).is_some()
                && !starts_with_text(table, index)
        };
        ensure!(
            !(has_reference_parts && reference_index.is_some_and(is_sent_reference)),
            "the column reference of this retry has the references that were sent, and a derived one would pay the row again; \
             use a mapping without references_per_payee, in which each \"reference_part\" is \"ignore\". \
             If this file has run with derived references before, check its results instead"
        );
        let undigested_index = reference_index
            .filter(|&index| !has_reference_parts && !starts_with_text(table, index));
        let is_extra = |&index: &usize| match roles[index] {
            Role::Payer | Role::Payee | Role::Amount | Role::Currency => false,
            Role::Reference => undigested_index.is_none() || contains_text(table, index),
            _ => true,
        };
        Ok(Self {
            amount_index: find_column(Role::Amount)?.context("the header has no amount column")?,
            payer_index: find_column(Role::Payer)?.context("the header has no payer column")?,
            payee_index: find_column(Role::Payee)?.context("the header has no payee column")?,
            reference_index,
            requires_uuids: reference_index
                .map(|index| normalize_name(&keys[index]))
                .is_some_and(|name| {
                    name != "ENDTOENDID" && !resolver.mapped_roles.contains_key(&name)
                }),
            extra_indexes: (0..roles.len()).filter(is_extra).collect(),
            header: table.record.clone(),
            has_reference_parts,
            undigested_index,
            keys,
            roles,
        })
    }

    /// Sets the fields of `file` that describe the copied columns.
    pub fn describe_extra_columns(&self, file: &mut PaymentFile) {
        let extra_indexes = self.extra_indexes.iter().copied();
        file.set_extra_names(
            extra_indexes
                .clone()
                .map(|index| self.header[index].trim().into())
                .collect(),
        );
        file.has_reference_parts = self.has_reference_parts;
        file.undigested_column = extra_indexes
            .clone()
            .position(|index| Some(index) == self.undigested_index);
        let details = extra_indexes.skip(file.results_column_count).enumerate();
        let conditions = details
            .clone()
            .filter(|&(_, index)| matches!(self.roles[index], Role::Condition(_)));
        file.condition_columns = conditions.map(|(column, _)| column).collect();
        let dates =
            (details.clone()).filter(|&(_, index)| self.roles[index] == Role::ExecutionDate);
        file.date_columns = dates.map(|(column, _)| column).collect();
        for role in [Role::Reference, Role::ReferencePart] {
            let columns = details
                .clone()
                .filter(|&(_, index)| self.roles[index] == role);
            file.reference_columns
                .extend(columns.map(|(column, _)| column));
        }
    }
}
