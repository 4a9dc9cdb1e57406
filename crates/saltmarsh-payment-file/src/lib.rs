//! Payment files: CSV exports whose rows are each paid once.
//!
//! The user names a file's payments with a [`RunId`], and the chain binds that name to them. [`input`]
//! parses the file, and a [`Run`] checks, registers and sends it. See `docs/participants/payment-files.md`.

mod corrections;
mod duplicates;
mod error;
mod identity;
pub mod input;
pub mod legacy;
mod registration;
mod results;
mod row_state;
mod rows;
mod run;
#[cfg(test)]
mod testing;
mod unreferenced;

pub use duplicates::DEFAULT_DUPLICATE_WINDOW_HOURS;
pub use error::{DuplicateRemedy, RunError};
pub use identity::{RunId, RunIdentity, is_derived_reference};
pub use results::{format_timestamp, get_results_path, replace_results_file};
pub use row_state::{RowCounts, RowState};
pub use run::{Run, RunOptions};
