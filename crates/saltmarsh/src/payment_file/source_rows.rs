//! Finds the row from which a retry's row without a reference was copied. Results lack its title's
//! date and the other rows of its file, but its generated reference names the instruction and the index.

use std::cell::RefCell;
use std::collections::HashMap;

use saltmarsh_types::{Reference, Transfer};

use super::file::{TimeRange, remove_reference};
use super::history::{EarlierFile, History};
use super::instruction::split_generated_reference;

#[derive(Clone, Copy)]
pub struct SourceRow<'a> {
    pub file: &'a EarlierFile,
    pub execution_time: TimeRange,
}

/// Reads each source once.
pub struct SourceRows<'a> {
    history: &'a History,
    /// By instruction ID and row index.
    rows: RefCell<HashMap<Reference, Vec<(Transfer, TimeRange)>>>,
}

impl<'a> SourceRows<'a> {
    pub fn new(history: &'a History) -> Self {
        Self {
            history,
            rows: RefCell::default(),
        }
    }

    /// Returns the row for which `reference` was generated, if it is known and has the accounts and
    /// the amount of `transfer`.
    pub fn find_row(&self, reference: Reference, transfer: &Transfer) -> Option<SourceRow<'a>> {
        let (id, row_index) = split_generated_reference(reference)?;
        let file = self.history.files.get(&id)?;
        let mut rows = self.rows.borrow_mut();
        let rows = rows.entry(id).or_insert_with(|| {
            let mut rows = Vec::new();
            // The comparison with `file` reports an error.
            let _ = file.visit_rows(|row| rows.push((row.transfer, row.execution_time)));
            rows
        });
        let &(content, execution_time) = rows.get(row_index)?;
        (content == remove_reference(transfer)).then_some(SourceRow {
            file,
            execution_time,
        })
    }
}
