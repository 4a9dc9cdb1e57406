//! Refuses a new instruction whose unpaid rows can be earlier payments under other references. The
//! chain cannot tell, so each row is compared with the stored rows that have its accounts and amount.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, anyhow, bail, ensure};
use saltmarsh_types::{Reference, Transfer};

use super::attribution::compare_titles;
use super::build_error_reporter;
use super::file::{PaymentFile, TimeRange, remove_reference};
use super::history::{EarlierFile, History};
use super::instruction::Instruction;
use super::lookup::Rows;
use super::manifest::{Claim, ManifestRow};
use super::mapping::normalize_name;
use super::row::is_absent_reference;
use super::spelling::{Format, Spelling, can_equal_title};
use super::state::RowState;

const UNKNOWN_ROWS_HELP: &str =
    "or check with `saltmarsh statement` that the rows are unpaid, and pass --allow-duplicate";

impl Rows<'_> {
    /// `previous` is the instruction that `instruction` replaces in the file's journal.
    pub fn check_for_duplicates(
        &self,
        history: &History,
        instruction: &Instruction,
        previous: Option<Reference>,
    ) -> Result<()> {
        let (file, sent_count) = (self.file, self.count_sent_rows());
        if self.arguments.allow_duplicate || sent_count == self.states.len() {
            return Ok(());
        }
        if previous.is_none() {
            check_siblings(history, file, instruction)?;
        }
        let unreferenced_count = self.states.len() - file.count_references();
        ensure!(
            sent_count == 0 || unreferenced_count == 0,
            "the references of {sent_count} rows were already sent, so the {unreferenced_count} rows without a reference may be paid too. Delete those that are, or pass --allow-duplicate to pay them all"
        );
        let unpaid = UnpaidRows::new(self);
        for journal in &history.unreadable_journals {
            ensure!(
                journal.is_forbidden() && unpaid.has_only_stable_references(),
                "cannot read the journal {}, whose file may have paid these rows already: {:#}. Make it readable or restore it, {UNKNOWN_ROWS_HELP}. Later files are refused too, until it is readable or moved to another directory",
                journal.path.display(),
                journal.error
            );
        }
        for (&id, earlier) in &history.files {
            if id != instruction.first_reference {
                unpaid.check_file(earlier, instruction, Some(id) == previous)?;
            }
        }
        Ok(())
    }
}

/// Fails if another file in the directory had the payments of `file`, in any order, and references
/// cannot tell whether they are the same ones.
fn check_siblings(history: &History, file: &PaymentFile, instruction: &Instruction) -> Result<()> {
    let digests = [
        file.compute_unreferenced_digest(),
        instruction.payments_digest,
        instruction.unordered_digest,
    ];
    for sibling in &history.siblings {
        ensure!(
            !digests
                .iter()
                .any(|digest| sibling.digests.contains(digest))
                || (sibling.has_only_own_references && !instruction.has_generated_references),
            "{} had exactly the same payments. To resume, use that file name; to pay every row a second time, pass --allow-duplicate",
            sibling.input_path.file_name().unwrap_or_default().display()
        );
    }
    Ok(())
}

/// A key under which [`UnpaidRows`] finds the values that can equal another one in constant time.
#[derive(Hash)]
enum ValueKey<'a> {
    Exact(&'a str),
    Lossy(&'a str),
    /// The first value of each format, since a date in one format can equal any value in another.
    FirstOfFormat,
}

/// The rows that a run would send. A *content* is a transfer without its reference.
struct UnpaidRows<'a> {
    file: &'a PaymentFile,
    states: &'a [RowState],
    /// The row indexes, sorted by content, then by the kind of reference, then by date.
    row_indexes: Vec<usize>,
    /// Has the paid rows too.
    indexes_by_reference: OnceCell<HashMap<Reference, usize>>,
    /// By detail column: the sorted hashes of each row's content and [`ValueKey`]s, with its index.
    columns: Vec<OnceCell<Vec<(u64, usize)>>>,
    hasher: RandomState,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReferenceKind {
    Absent,
    Text,
    Uuid,
}

/// Orders rows by their content, and then by `kind`.
fn build_sort_key(transfer: &Transfer, kind: ReferenceKind) -> (u32, u32, u64, ReferenceKind) {
    (transfer.payer.0, transfer.payee.0, transfer.amount, kind)
}

fn get_sort_key(file: &PaymentFile, index: usize) -> (u32, u32, u64, ReferenceKind) {
    let kind = match file.transfers[index].reference {
        None => ReferenceKind::Absent,
        Some(_) if file.has_text_reference[index] => ReferenceKind::Text,
        Some(_) => ReferenceKind::Uuid,
    };
    build_sort_key(&file.transfers[index], kind)
}

impl<'a> UnpaidRows<'a> {
    fn new(rows: &'a Rows<'a>) -> Self {
        let file = rows.file;
        let mut row_indexes: Vec<_> = (0..rows.states.len())
            .filter(|&index| rows.states[index].can_be_sent())
            .collect();
        row_indexes.sort_by_key(|&index| {
            (
                get_sort_key(file, index),
                file.execution_times[index].earliest_ms,
            )
        });
        Self {
            file,
            states: &rows.states,
            row_indexes,
            indexes_by_reference: OnceCell::new(),
            columns: vec![OnceCell::new(); file.get_detail_names().len()],
            hasher: RandomState::new(),
        }
    }

    /// Whether every user's run derives the same references from the rows, so that the chain alone
    /// shows that they are unpaid.
    fn has_only_stable_references(&self) -> bool {
        let file = self.file;
        self.row_indexes.iter().all(|&index| {
            let is_convertible = |&column: &usize| {
                let value = file.get_detail(index, column);
                !value.is_ascii() || Spelling::new(value).is_convertible()
            };
            match get_sort_key(file, index).3 {
                ReferenceKind::Absent => false,
                ReferenceKind::Text => {
                    !file.has_reference_parts && !file.reference_columns.iter().any(is_convertible)
                }
                ReferenceKind::Uuid => true,
            }
        })
    }

    /// Returns the rows with `content` and a kind of reference from `min_kind` to `max_kind`.
    fn find_rows(
        &self,
        content: &Transfer,
        min_kind: ReferenceKind,
        max_kind: ReferenceKind,
    ) -> &[usize] {
        let [start, end] = [min_kind, max_kind].map(|kind| build_sort_key(content, kind));
        find_range(
            &self.row_indexes,
            |&index| get_sort_key(self.file, index),
            start,
            end,
        )
    }

    /// Returns rows with `content` whose value in `column` can equal `value`; one at least, if any can.
    fn find_values(
        &self,
        content: &Transfer,
        column: usize,
        value: &str,
    ) -> impl Iterator<Item = usize> {
        let entries = self.columns[column].get_or_init(|| self.index_column(column));
        let spelling = Spelling::new(value);
        let keys = spelling.lossy_keys.iter().map(|key| ValueKey::Exact(key));
        let hashes: Vec<_> = keys
            .chain([
                ValueKey::Exact(&spelling.key),
                ValueKey::Lossy(&spelling.key),
            ])
            .chain((spelling.format != Format::Text).then_some(ValueKey::FirstOfFormat))
            .map(|key| self.hasher.hash_one((content, key)))
            .collect();
        hashes
            .into_iter()
            .flat_map(|hash| find_range(entries, |entry| entry.0, hash, hash))
            .map(|&(_, index)| index)
            .filter(move |&index| {
                Spelling::new(self.file.get_detail(index, column)).can_equal(&spelling)
            })
    }

    fn index_column(&self, column: usize) -> Vec<(u64, usize)> {
        let (mut entries, mut formats) = (Vec::new(), HashSet::new());
        for &index in &self.row_indexes {
            let content = remove_reference(&self.file.transfers[index]);
            let spelling = Spelling::new(self.file.get_detail(index, column));
            let is_first = spelling.format != Format::Text
                && formats.insert(self.hasher.hash_one((content, &spelling.format)));
            let keys = spelling.lossy_keys.iter().map(|key| ValueKey::Lossy(key));
            let keys = keys
                .chain([ValueKey::Exact(&spelling.key)])
                .chain(is_first.then_some(ValueKey::FirstOfFormat));
            entries.extend(keys.map(|key| (self.hasher.hash_one((&content, key)), index)));
        }
        entries.sort_unstable();
        entries
    }

    /// Fails if `earlier` may have paid one of the rows.
    fn check_file(
        &self,
        earlier: &EarlierFile,
        instruction: &Instruction,
        is_previous: bool,
    ) -> Result<()> {
        let (file, name) = (self.file, earlier.get_name());
        let other = earlier.entry.instruction;
        let has_equal_contents = other.unordered_digest == instruction.unordered_digest;
        let Some(manifest) = &earlier.entry.manifest else {
            let time = TimeRange::from_time(other.max_execution_time_ms);
            let is_new = |&index: &usize| {
                get_sort_key(file, index).3 == ReferenceKind::Uuid
                    || file.execution_times[index].is_after(time)
            };
            ensure!(
                !(is_previous || has_equal_contents) || self.row_indexes.iter().all(is_new),
                "an earlier release may have paid these rows from {name} under other references, and its results file is missing or edited. Restore that, {UNKNOWN_ROWS_HELP}"
            );
            return Ok(());
        };
        let names = manifest.detail_names.iter().flatten();
        let names: Vec<_> = names.map(|name| normalize_name(name)).collect();
        let find_column = |name: &String| {
            names
                .iter()
                .position(|other| *other == normalize_name(name))
        };
        let comparison = Comparison {
            unpaid: self,
            earlier,
            columns: file.get_detail_names().iter().map(find_column).collect(),
            has_details: manifest.detail_names.is_some(),
            has_equal_titles: compare_titles(earlier, file) == Some(true),
            has_other_titles: manifest.titles.as_ref().is_some_and(|titles| {
                let mut pairs = titles.iter().zip(&file.detail_titles);
                titles.len() == file.detail_titles.len()
                    && !pairs.all(|(left, right)| can_equal_title(left, right))
            }),
        };
        let row_indexes = comparison
            .find_duplicates(is_previous, has_equal_contents)
            .with_context(|| format!("{name} may have paid these rows already. Restore its journal, {UNKNOWN_ROWS_HELP}"))?;
        if row_indexes.is_empty() {
            return Ok(());
        }
        let mut report_error = build_error_reporter();
        for &index in &row_indexes {
            report_error(
                file.line_numbers[index],
                anyhow!("{name} had this payer, payee and amount under another reference or none"),
            );
        }
        bail!(
            "{} rows may be paid already; see the results of {name}, or `saltmarsh statement`. To resume that file, use its name, references and mapping. Otherwise delete the rows that are paid. If all are new payments, pass --allow-duplicate",
            row_indexes.len()
        )
    }
}

/// Returns the `items`, which are sorted by `get_key`, from key `start` to key `end`.
fn find_range<T, K: Ord>(items: &[T], get_key: impl Fn(&T) -> K, start: K, end: K) -> &[T] {
    let items = &items[items.partition_point(|item| get_key(item) < start)..];
    match items.first() {
        Some(first) if get_key(first) <= end => {
            &items[..items.partition_point(|item| get_key(item) <= end)]
        }
        _ => &[],
    }
}

/// Compares the unpaid rows with those of one earlier file.
struct Comparison<'a> {
    unpaid: &'a UnpaidRows<'a>,
    earlier: &'a EarlierFile,
    /// By detail column: the earlier file's column with that name.
    columns: Vec<Option<usize>>,
    has_details: bool,
    has_equal_titles: bool,
    /// Whether the titles differ in more than their spelling.
    has_other_titles: bool,
}

impl Comparison<'_> {
    /// Returns the indexes of the rows that the earlier file may have paid.
    fn find_duplicates(
        &self,
        is_previous: bool,
        has_equal_contents: bool,
    ) -> Result<BTreeSet<usize>> {
        use ReferenceKind::{Absent, Text, Uuid};
        let (unpaid, file) = (self.unpaid, self.unpaid.file);
        let references = unpaid
            .indexes_by_reference
            .get_or_init(|| file.index_references());
        let (mut duplicates, mut replaced_rows, mut copied_rows) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        let (mut row_count, mut shares_references) = (0, false);
        let mut copy_counts = HashMap::<Transfer, usize>::new();
        self.earlier.visit_rows(|row| {
            row_count += usize::from(row.claim != Claim::Unpaid);
            let is_shared = references.contains_key(&row.reference);
            shares_references |= is_shared;
            let find_rows =
                |min_kind, max_kind| unpaid.find_rows(&row.transfer, min_kind, max_kind);
            if is_shared || row.claim == Claim::Unpaid || find_rows(Absent, Uuid).is_empty() {
                return;
            }
            let is_due = |index: &usize| !self.is_later(*index, row);
            duplicates.extend(
                self.find_reference_sources(row, references)
                    .into_iter()
                    .filter(is_due),
            );
            replaced_rows.extend(find_rows(Text, Text).first().copied().filter(is_due));
            let is_unreferenced = self.earlier.entry.instruction.is_generated(row.reference);
            let candidates = find_rows(Absent, if is_unreferenced { Uuid } else { Absent });
            if is_unreferenced && !self.has_details {
                duplicates.extend(find_rows(Text, Uuid).first().copied().filter(is_due));
            }
            if !candidates.is_empty() && self.has_similar_details(row) {
                let count = copy_counts.entry(row.transfer).or_default();
                if let Some(index) = candidates.get(*count).copied().filter(is_due) {
                    copied_rows.push(index);
                    *count += 1;
                }
            }
        })?;
        // In another version of one file, any change of a text reference can be a correction.
        if is_previous || (has_equal_contents && shares_references) {
            duplicates.extend(replaced_rows);
        }
        // Unrelated files can share some payments, but an edited copy shares most.
        if 2 * copied_rows.len() > file.transfers.len().min(row_count) {
            duplicates.extend(copied_rows);
        }
        Ok(duplicates)
    }

    /// Whether the row with `index` has a later execution date than `row`, and not only under
    /// another `date_order`.
    fn is_later(&self, index: usize, row: &ManifestRow<'_>) -> bool {
        let file = self.unpaid.file;
        file.execution_times[index].is_after(row.execution_time)
            && !(self.has_equal_titles && file.has_equal_details(index, row.list_details()))
    }

    /// Whether no title or column distinguishes `row` from the unpaid rows with its content.
    fn has_similar_details(&self, row: &ManifestRow<'_>) -> bool {
        let has_value = |column, value| {
            self.unpaid
                .find_values(&row.transfer, column, value)
                .next()
                .is_some()
        };
        !self.has_other_titles
            && self
                .columns
                .iter()
                .enumerate()
                .all(|(column, other_column)| {
                    let value = other_column.map_or("", |column| row.get_detail(column));
                    value.is_empty() || has_value(column, value) || has_value(column, "")
                })
    }

    /// Returns unpaid rows with the content of `row` whose references consist of its values, as
    /// after a change of the mapping, of the encoding, or by a spreadsheet.
    fn find_reference_sources(
        &self,
        row: &ManifestRow<'_>,
        references: &HashMap<Reference, usize>,
    ) -> Vec<usize> {
        let (unpaid, file) = (self.unpaid, self.unpaid.file);
        let uuids = row.list_details().filter_map(|value| value.parse().ok());
        let mut row_indexes: Vec<_> = uuids
            .filter_map(|uuid: Reference| references.get(&uuid).copied())
            .filter(|&index| {
                unpaid.states[index].can_be_sent()
                    && remove_reference(&file.transfers[index]) == row.transfer
            })
            .collect();
        let Some((&first_column, part_columns)) = file.reference_columns.split_first() else {
            return row_indexes;
        };
        let reference = row.reference.to_string();
        // In a column with another name, only the value itself shows that it is the same one.
        let has_field = |index: usize, column: usize| {
            let field = Spelling::new(file.get_detail(index, column));
            match self.columns[column] {
                Some(column) => field.can_equal(&Spelling::new(row.get_detail(column))),
                None => row
                    .list_details()
                    .chain([&*reference])
                    .any(|value| field.has_equal_key(&Spelling::new(value))),
            }
        };
        let values = match self.columns[first_column] {
            Some(column) => vec![row.get_detail(column)],
            None => row.list_details().chain([&*reference]).collect(),
        };
        for value in values
            .into_iter()
            .filter(|value| !is_absent_reference(value))
        {
            let candidates = unpaid.find_values(&row.transfer, first_column, value);
            row_indexes.extend(candidates.filter(|&index| {
                file.has_text_reference[index]
                    && has_field(index, first_column)
                    && part_columns.iter().all(|&column| has_field(index, column))
            }));
        }
        row_indexes
    }
}
