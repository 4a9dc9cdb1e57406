//! Tells another program's export with equal accounts and amounts from a copy.

use anyhow::Result;

use super::history::EarlierFile;
use super::mapping::normalize_name;
use super::row::is_absent_reference;
use super::spelling::can_be_resaved_value;
use super::unpaid_rows::{ReferenceKind, UnpaidRows};

impl UnpaidRows<'_> {
    /// Whether the file, which has the payments of `earlier`, is undated, is in another directory, and has
    /// other columns, another format and other notes. With another separator or amount unit, no note
    /// may recur. With both, half of the rows must have another note.
    pub fn is_other_export(&self, earlier: &EarlierFile) -> Result<bool> {
        let file = self.file;
        let Some(manifest) = &earlier.entry.manifest else {
            return Ok(false);
        };
        let unit_name = normalize_name("amount_minor_units");
        let has_other_unit =
            manifest.column_names.contains(&unit_name) != file.column_names.contains(&unit_name);
        let has_other_delimiter = (manifest.delimiter).is_some_and(|other| other != file.delimiter);
        if earlier.is_in_searched_directory
            || manifest.is_retry
            || manifest.column_names.is_empty()
            || manifest.column_names == file.column_names
            || !(has_other_unit || has_other_delimiter)
            || file.count_references() > 0
            || file.execution_times.iter().any(|time| time.latest_ms > 0)
        {
            return Ok(false);
        }
        let (mut changed_count, mut replaced_count) = (0, 0);
        earlier.visit_rows(|row| {
            let kind = ReferenceKind::Absent;
            if let &[index] = self.find_rows(&row.transfer, kind, kind) {
                let columns = 0..file.get_detail_names().len();
                let columns = columns.filter(|&column| self.can_distinguish_rows(column));
                let notes = list_notes(columns.map(|column| file.get_detail(index, column)));
                let all_notes = list_notes(file.list_details(index));
                let stored_notes = list_notes(row.list_details());
                let missing_count = count_missing_notes(&stored_notes, &all_notes);
                // A column that only one file has is no other note.
                if missing_count > 0 && count_missing_notes(&notes, &stored_notes) > 0 {
                    changed_count += 1;
                    replaced_count += usize::from(missing_count == stored_notes.len());
                }
            }
        })?;
        let row_count = file.transfers.len();
        Ok(replaced_count == row_count
            || (has_other_unit && has_other_delimiter && 2 * changed_count >= row_count))
    }
}

fn list_notes<'a>(values: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    values.filter(|value| !is_absent_reference(value)).collect()
}

/// Counts the `notes` that `others` lack in every spelling.
fn count_missing_notes(notes: &[&str], others: &[&str]) -> usize {
    let can_recur = |note| (others.iter()).any(|other| can_be_resaved_value(note, other));
    notes.iter().filter(|note| !can_recur(note)).count()
}
