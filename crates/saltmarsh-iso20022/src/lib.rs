//! Translates between ISO 20022 messages and the ledger. See `docs/participants/iso20022.md`.
//!
//! [`parse_message`] turns a payment message into a payment file, which a run then pays. The writers
//! produce status reports, statements and notifications.

mod input;
mod mapping;
mod output;

pub use input::{Message, MessageHeader, is_xml, parse_message};
pub use mapping::Mapping;
pub use output::{NotificationWriter, StatementPeriod, write_statement, write_status_report};
