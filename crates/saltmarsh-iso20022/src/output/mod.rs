//! Writes the messages that report on payments and accounts.

mod reports;
mod status_report;
mod xml;

pub use reports::{NotificationWriter, StatementPeriod, write_statement};
pub use status_report::write_status_report;
