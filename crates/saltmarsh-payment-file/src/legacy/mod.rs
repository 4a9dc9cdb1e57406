//! Payment files that releases 0.1.0 to 0.4.0 paid or began. `docs/participants/migration.md` describes the rules.
//!
//! A run calls only [`check_journal`] and `check_legacy_payments`, which can only refuse.
//! [`Migration`] reads the old formats, and sends nothing.

mod batches;
mod check;
mod comparison;
mod export;
mod generated;
mod journal;
mod migration;
mod rows;
mod status;

pub(crate) use check::check_legacy_payments;
pub use journal::{check_journal, list_journals};
pub use migration::{Migration, Report};
pub use status::Status;
