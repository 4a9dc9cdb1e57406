//! Finds the row from which a retry's row without a reference was copied. Results lack its title's
//! date and the other rows of its file, but its generated reference names the instruction and the index.

use std::cell::RefCell;
use std::collections::HashMap;

use saltmarsh_types::{Reference, Transfer};

use super::file::{PaymentFile, TimeRange, remove_reference};
use super::history::{EarlierFile, History};
use super::instruction::split_generated_reference;

#[derive(Clone, Copy)]
pub struct SourceRow<'a> {
    pub file: &'a EarlierFile,
    pub execution_time: TimeRange,
}

struct StoredRow {
    content: Transfer,
    execution_time: TimeRange,
    /// Only for a dated row.
    details: Option<Vec<String>>,
}

/// Reads each source once.
pub struct SourceRows<'a> {
    history: &'a History,
    /// By instruction ID and row index.
    rows: RefCell<HashMap<Reference, Vec<StoredRow>>>,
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
            let _ = file.visit_rows(|row| {
                rows.push(StoredRow {
                    content: row.transfer,
                    execution_time: row.execution_time,
                    details: (row.execution_time.latest_ms > 0)
                        .then(|| row.list_details().map(String::from).collect()),
                })
            });
            rows
        });
        let &StoredRow {
            content,
            execution_time,
            ..
        } = rows.get(row_index)?;
        (content == remove_reference(transfer)).then_some(SourceRow {
            file,
            execution_time,
        })
    }

    /// Whether the dated row that [`Self::find_row`] has returned for `reference` differs in a detail
    /// from the row of `file` with `index`.
    pub fn has_other_details(
        &self,
        reference: Reference,
        file: &PaymentFile,
        index: usize,
    ) -> bool {
        let rows = self.rows.borrow();
        split_generated_reference(reference)
            .and_then(|(id, row_index)| rows.get(&id)?.get(row_index)?.details.as_ref())
            .is_some_and(|details| {
                !file.has_equal_details(index, details.iter().map(String::as_str))
            })
    }
}
