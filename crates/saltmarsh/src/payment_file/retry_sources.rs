//! Finds the titles of a retry's rows, which the results that it was copied from lack.
//!
//! A *source* of such a row is an earlier file, other than a retry, that has a row with its reference
//! and details. The row's titles are known only if all its sources have the same ones, and had the
//! rejection that the retry repeats. The true source can be on another host.

use std::collections::{BTreeSet, HashMap};

use saltmarsh_types::BatchId;

use super::attribution::{FileMatch, RowIndex, compare_titles};
use super::history::{EarlierFile, History};
use super::journal::Entry;
use super::lookup::Rows;
use super::manifest::{Claim, Manifest};

#[derive(Clone, Copy)]
enum Sources<'a> {
    Absent,
    /// One of them, and how they relate to the current file.
    Consistent(&'a Manifest, FileMatch),
    Ambiguous,
}

impl Rows<'_> {
    /// Returns, by row index, how the current file relates to the retry that paid the row's reference.
    pub(super) fn compare_source_titles(
        &self,
        history: &History,
        row_index: &RowIndex,
    ) -> Vec<FileMatch> {
        let mut retries = HashMap::new();
        for Entry {
            manifest, batches, ..
        } in history.files.values().map(|file| &file.entry)
        {
            if let Some(manifest) = manifest.as_ref().filter(|manifest| manifest.is_retry) {
                retries.extend(batches.keys().map(|&batch_id| (batch_id, manifest)));
            }
        }
        let mut sources = vec![Sources::Absent; self.states.len()];
        let mut is_complete = history.unreadable_journals.is_empty();
        for earlier in history.files.values().filter(|file| !file.omits_titles()) {
            is_complete &= self.add_source(earlier, row_index, &retries, &mut sources);
        }
        let compare_sources = |sources| match sources {
            Sources::Absent | Sources::Ambiguous => FileMatch::default(),
            // A file whose rows are unknown can be a source with other titles.
            Sources::Consistent(_, result) => FileMatch {
                has_equal_titles: result
                    .has_equal_titles
                    .filter(|is_equal| is_complete || !is_equal),
                ..result
            },
        };
        sources.into_iter().map(compare_sources).collect()
    }

    /// `retries` has the sender of each batch of a retry. Returns whether the rows of `earlier` are known.
    fn add_source<'a>(
        &self,
        earlier: &'a EarlierFile,
        row_index: &RowIndex,
        retries: &HashMap<BatchId, &Manifest>,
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
                && earlier.entry.instruction.previous_height < receipt.height
                && file.has_equal_details(index, row.list_details())
            {
                let heights = retries
                    .get(&receipt.batch_id)
                    .map(|retry| &retry.rejection_heights);
                let is_possible = match row.claim {
                    _ if heights.is_none_or(BTreeSet::is_empty) => true,
                    Claim::Rejected(rejection) => {
                        heights.is_some_and(|heights| heights.contains(&rejection.height))
                    }
                    claim => claim == Claim::Position(receipt.batch_id, receipt.index),
                };
                let mut result = FileMatch {
                    has_equal_titles: *has_equal_titles,
                    is_own_retry: earlier.is_version,
                };
                sources[index] = match sources[index] {
                    Sources::Absent if is_possible => Sources::Consistent(manifest, result),
                    Sources::Consistent(other, known)
                        if is_possible
                            && other.titles == manifest.titles
                            && known.has_equal_titles == result.has_equal_titles =>
                    {
                        result.is_own_retry &= known.is_own_retry;
                        Sources::Consistent(other, result)
                    }
                    _ => Sources::Ambiguous,
                };
            }
        });
        result.is_ok()
    }
}
