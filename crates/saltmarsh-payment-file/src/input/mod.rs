//! Parses and checks a payment file.

mod table;

pub use table::Table;
