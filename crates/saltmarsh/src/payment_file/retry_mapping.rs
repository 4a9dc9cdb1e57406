//! Adapts the mapping of an export to a retry, whose rows are copied from that export's results.
//!
//! Results have their own columns for the accounts, the amount and the reference, and no titles.

use super::amount::{AmountFormat, AmountUnit};
use super::columns::count_results_columns;
use super::mapping::{Mapping, Role, normalize_name};
use super::table::Table;
use super::titles::TitleMatcher;

impl Mapping {
    /// Returns the mapping for `contents`, if that is a retry to which `self` cannot apply. A mapping
    /// that can apply must stay as it is, because it determines the references of earlier runs.
    pub fn adapt_to_retry(&self, contents: &[u8], format: AmountFormat<'_>) -> Option<Self> {
        let text = self.get_encoding().ok()?.decode(contents).0;
        let header = Table::find_header(&text, |table| {
            count_results_columns(&Vec::from_iter(table.record.iter().map(String::from))) > 0
        })?;
        let names = Vec::from_iter(header.record.iter().map(normalize_name));
        let find_column = |name: &str| {
            names
                .iter()
                .position(|other| *other == normalize_name(name))
        };
        find_column("amount_minor_units")?;
        // The role of this column would apply to the sent reference, and derive another one from it.
        if (self.columns.keys()).any(|name| normalize_name(name) == "REFERENCE") {
            return None;
        }
        let mut mapping = self.clone();
        mapping.columns.retain(|name, role| {
            use Role::{Amount, Currency, Payee, Payer, Reference};
            find_column(name).is_some()
                || !matches!(role, Payer | Payee | Amount | Currency | Reference)
        });
        let has_sent_references =
            find_column("reference").is_some_and(|index| header.find_first_value(index).is_some());
        let has_mapped_reference = self.columns.values().any(|role| *role == Role::Reference);
        if has_mapped_reference && find_column("reference").is_none() {
            return None;
        }
        let is_of_export = mapping.columns.len() < self.columns.len()
            || self.amount_unit == Some(AmountUnit::Major)
            || (has_sent_references && has_mapped_reference)
            || self.lacks_title(&header, format);
        if !is_of_export {
            return None;
        }
        if has_sent_references {
            mapping.references_per_payee = false;
            for role in mapping.columns.values_mut() {
                if matches!(role, Role::Reference | Role::ReferencePart) {
                    *role = Role::Ignore;
                }
            }
        }
        mapping
            .encoding
            .take_if(|_| str::from_utf8(contents).is_ok());
        mapping.amount_unit = None;
        mapping.titles.clear();
        Some(mapping)
    }

    /// Whether it requires a title, and the file of `header` has none.
    fn lacks_title(&self, header: &Table<'_>, format: AmountFormat<'_>) -> bool {
        let (matcher, mut table) = (TitleMatcher::new(self, format), header.rewind());
        if self.titles.values().all(|role| *role == Role::Ignore) {
            return false;
        }
        while matches!(table.read_record(), Ok(true)) {
            if matcher.match_pattern(&table.record).is_some() {
                return false;
            }
        }
        true
    }
}
