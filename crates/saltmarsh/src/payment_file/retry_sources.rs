//! Finds the titles of a retry's rows, which the results that it was copied from lack.
//!
//! A *source* of such a row is an earlier file, other than a retry, that has a row with its reference
//! and details. The row's titles are known only if all its sources have the same ones.

use super::attribution::{RowIndex, compare_titles};
use super::history::{EarlierFile, History};
use super::lookup::Rows;
use super::manifest::Manifest;

#[derive(Clone, Copy)]
enum Sources<'a> {
    Absent,
    /// One of them, and the result of [`compare_titles`] for it.
    Consistent(&'a Manifest, Option<bool>),
    Ambiguous,
}

impl Rows<'_> {
    /// Returns, by row index, what replaces [`compare_titles`] if either file is a retry.
    pub(super) fn compare_source_titles(
        &self,
        history: &History,
        row_index: &RowIndex,
    ) -> Vec<Option<bool>> {
        let mut sources = vec![Sources::Absent; self.states.len()];
        let mut is_complete = history.unreadable_journals.is_empty();
        for earlier in history.files.values().filter(|file| !file.omits_titles()) {
            is_complete &= self.add_source(earlier, row_index, &mut sources);
        }
        let is_untitled = self.file.detail_titles.is_empty();
        let compare_sources = |sources| match sources {
            Sources::Absent => is_untitled.then_some(true),
            Sources::Ambiguous => None,
            Sources::Consistent(_, Some(true)) if is_untitled => Some(true),
            // A file whose rows are unknown can be a source with other titles.
            Sources::Consistent(..) if self.file.omits_titles() => is_complete.then_some(true),
            Sources::Consistent(_, result) => result.filter(|is_equal| is_complete || !is_equal),
        };
        sources.into_iter().map(compare_sources).collect()
    }

    /// Returns whether the rows of `earlier` are known.
    fn add_source<'a>(
        &self,
        earlier: &'a EarlierFile,
        row_index: &RowIndex,
        sources: &mut [Sources<'a>],
    ) -> bool {
        let Some(manifest) = &earlier.entry.manifest else {
            return false;
        };
        let file = self.file;
        let has_equal_titles = std::cell::LazyCell::new(|| compare_titles(earlier, file));
        let result = earlier.visit_rows(|row| {
            if let Some(index) = row_index.find_row(row)
                && let Some(receipt) = self.states[index].get_receipt()
                // A file that began after a transfer is no source of the retry that sent it.
                && (file.omits_titles()
                    || earlier.entry.instruction.previous_height < receipt.height)
                && file.has_equal_details(index, row.list_details())
            {
                sources[index] = match sources[index] {
                    Sources::Absent => Sources::Consistent(manifest, *has_equal_titles),
                    Sources::Consistent(other, result)
                        if other.titles == manifest.titles && result == *has_equal_titles =>
                    {
                        return;
                    }
                    _ => Sources::Ambiguous,
                };
            }
        });
        result.is_ok()
    }
}
