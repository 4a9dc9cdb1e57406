//! Finds the titles of a retry's rows, which the results that it was copied from lack.
//!
//! A *source* of such a row is an earlier file, other than a retry, that has a row with its reference
//! and details. The row's titles are known only if all its sources have the same ones, and one had the
//! rejection that the retry repeats, directly or through rejected retries. The true source can be on another host.

use std::collections::{BTreeSet, HashMap};

use saltmarsh_types::{BatchId, Height};

use super::attribution::{FileMatch, RowIndex, compare_titles};
use super::history::{EarlierFile, History};
use super::journal::Entry;
use super::lookup::Rows;
use super::manifest::{Claim, Manifest};

#[derive(Clone, Copy)]
enum Sources<'a> {
    Absent,
    /// One of them, how they relate to the current file, and whether any had the repeated rejection.
    Consistent(&'a Manifest, FileMatch, bool),
    Ambiguous,
}

/// The heights of the rejections that retries repeat, which are empty if a retry has not kept them.
#[derive(Default)]
struct Retries<'a> {
    by_batch: HashMap<BatchId, &'a BTreeSet<Height>>,
    /// By row index: the height at which a retry had the row rejected again, and what it repeated.
    by_row: HashMap<usize, Vec<(Height, &'a BTreeSet<Height>)>>,
}

impl Retries<'_> {
    /// Whether a retry that repeats the rejections at `heights` can continue that of the row with `index`
    /// at `height`.
    fn can_continue_rejection(
        &self,
        heights: &BTreeSet<Height>,
        index: usize,
        height: Height,
    ) -> bool {
        let mut chain = vec![heights];
        // Each rejection is above the one that its retry repeats, so one pass suffices.
        for &(retry_height, repeated_heights) in self.by_row.get(&index).into_iter().flatten() {
            if chain.iter().any(|heights| heights.contains(&retry_height)) {
                chain.push(repeated_heights);
            }
        }
        (chain.iter()).any(|heights| heights.is_empty() || heights.contains(&height))
    }
}

impl Rows<'_> {
    /// Returns, by row index, how the current file relates to the retry that paid the row's reference.
    pub(super) fn compare_source_titles(
        &self,
        history: &History,
        row_index: &RowIndex,
    ) -> Vec<FileMatch> {
        let mut retries = Retries::default();
        for earlier in history.files.values() {
            let Entry {
                manifest, batches, ..
            } = &earlier.entry;
            let Some(manifest) = manifest.as_ref().filter(|manifest| manifest.is_retry) else {
                continue;
            };
            let heights = &manifest.rejection_heights;
            (retries.by_batch).extend(batches.keys().map(|&batch_id| (batch_id, heights)));
            // An unreadable retry ends its chain, which leaves the sources ambiguous.
            let _ = earlier.visit_rows(|row| {
                if let (Claim::Rejected(receipt), Some(index)) =
                    (row.claim, row_index.find_row(row))
                {
                    retries
                        .by_row
                        .entry(index)
                        .or_default()
                        .push((receipt.height, heights));
                }
            });
        }
        for rejections in retries.by_row.values_mut() {
            rejections.sort_unstable_by_key(|&(height, _)| std::cmp::Reverse(height));
        }
        let mut sources = vec![Sources::Absent; self.states.len()];
        let mut is_complete = history.unreadable_journals.is_empty();
        for earlier in history.files.values().filter(|file| !file.omits_titles()) {
            is_complete &= self.add_source(earlier, row_index, &retries, &mut sources);
        }
        let compare_sources = |sources| match sources {
            Sources::Absent | Sources::Ambiguous | Sources::Consistent(.., false) => {
                FileMatch::default()
            }
            // A file whose rows are unknown can be a source with other titles.
            Sources::Consistent(_, result, true) => FileMatch {
                has_equal_titles: result
                    .has_equal_titles
                    .filter(|is_equal| is_complete || !is_equal),
                ..result
            },
        };
        sources.into_iter().map(compare_sources).collect()
    }

    /// Returns whether the rows of `earlier` are known.
    fn add_source<'a>(
        &self,
        earlier: &'a EarlierFile,
        row_index: &RowIndex,
        retries: &Retries<'_>,
        sources: &mut [Sources<'a>],
    ) -> bool {
        let Some(manifest) = &earlier.entry.manifest else {
            return false;
        };
        let file = self.file;
        let has_equal_titles = std::cell::LazyCell::new(|| compare_titles(earlier, file));
        let is_continued = self.continues_version(earlier, row_index);
        let result = earlier.visit_rows(|row| {
            if let Some(index) = row_index.find_row(row)
                && let Some(receipt) = self.states[index].get_receipt()
                // A file that began after a transfer is no source of the retry that sent it.
                && earlier.entry.instruction.previous_height < receipt.height
                && file.has_equal_details(index, row.list_details())
            {
                let heights = retries.by_batch.get(&receipt.batch_id).copied();
                let is_possible = match row.claim {
                    _ if heights.is_none_or(BTreeSet::is_empty) => true,
                    Claim::Rejected(rejection) => heights.is_some_and(|heights| {
                        retries.can_continue_rejection(heights, index, rejection.height)
                    }),
                    claim => claim == Claim::Position(receipt.batch_id, receipt.index),
                };
                let mut result = FileMatch {
                    has_equal_titles: has_equal_titles.filter(|&is_equal| {
                        !is_equal || file.has_equal_bytes(index, row.raw_checksum)
                    }),
                    is_own_retry: is_continued && is_possible,
                };
                sources[index] = match sources[index] {
                    Sources::Absent => Sources::Consistent(manifest, result, is_possible),
                    Sources::Consistent(other, known, has_rejection)
                        if other.titles == manifest.titles
                            && known.has_equal_titles == result.has_equal_titles =>
                    {
                        result.is_own_retry &= known.is_own_retry;
                        Sources::Consistent(other, result, has_rejection || is_possible)
                    }
                    _ => Sources::Ambiguous,
                };
            }
        });
        result.is_ok()
    }
}
