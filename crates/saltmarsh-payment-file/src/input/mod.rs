//! Parses and checks a payment file. `docs/reference/payment-file-format.md` describes the format.
//!
//! [`parse_payment_file`] returns a [`PaymentFile`] only if every row is valid and has one
//! interpretation. [`PaymentFile::check_control_total`] then checks that the file is complete.

mod amount;
mod columns;
mod control_total;
mod date;
mod draft;
mod encoding;
mod field_counts;
mod file;
mod ledger;
mod mapping;
mod parser;
mod reader;
mod reference;
mod row;
mod structure;
mod sums;
mod table;
#[cfg(test)]
mod tests;
mod titles;
mod values;

pub use amount::{AmountFormat, AmountUnit, DecimalSeparator};
pub use columns::{OPTIONAL_RESULTS_COLUMNS, RESULTS_COLUMNS};
pub use control_total::{ControlTotal, Expectations};
pub use date::TimeRange;
pub use file::PaymentFile;
pub use ledger::LedgerFacts;
pub use mapping::{Mapping, normalize_name};
pub use parser::MAX_ROWS;
pub use reader::{FormatOptions, MAX_INPUT_BYTES, draft_mapping, parse_payment_file, read_input};
pub use reference::{
    PART_SEPARATOR, check_reference, is_absent_reference, is_missing_value, normalize_reference,
};
pub use row::Row;
pub use table::Table;
pub use values::parse_execution_date;
