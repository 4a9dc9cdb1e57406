//! An index of the rows that a run would send, by their content and by the spelling of their values.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use saltmarsh_types::{Reference, Transfer};

use super::file::{PaymentFile, TimeRange, remove_reference};
use super::foreign_files::ChainPosition;
use super::history::{EarlierFile, History};
use super::instruction::get_source_id;
use super::lookup::Rows;
use super::manifest::ManifestRow;
use super::mapping::normalize_name;
use super::source_rows::{SourceRow, SourceRows};
use super::spelling::{Format, Spelling};
use super::state::RowState;

/// A key under which [`UnpaidRows`] finds the values that can equal another one in constant time.
#[derive(Hash)]
enum ValueKey<'a> {
    Exact(&'a str),
    Lossy(&'a str),
    /// The first value of each format, since a date in one format can equal any value in another.
    FirstOfFormat,
}

/// The rows that a run would send. A *content* is a transfer without its reference.
pub struct UnpaidRows<'a> {
    pub file: &'a PaymentFile,
    pub states: &'a [RowState],
    /// The row indexes, sorted by content, then by the kind of reference, then by date.
    pub row_indexes: Vec<usize>,
    /// Has the paid rows too.
    pub indexes_by_reference: OnceCell<HashMap<Reference, usize>>,
    /// The instructions that can have generated the references of the file.
    source_ids: OnceCell<HashSet<Reference>>,
    pub source_rows: SourceRows<'a>,
    /// By row index, for the rows of a retry.
    pub sources: HashMap<usize, SourceRow<'a>>,
    /// By content: the lowest position up to which its rows' sources were compared, or `None` if one is unknown.
    pub source_positions: HashMap<Transfer, Option<ChainPosition>>,
    /// By detail column: whether it is a status or a running number, which two exports of a row can differ in.
    volatile_columns: Vec<bool>,
    /// By detail column: the sorted hashes of each row's content and [`ValueKey`]s, with its index.
    columns: Vec<OnceCell<Vec<(u64, usize)>>>,
    hasher: RandomState,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReferenceKind {
    Absent,
    Text,
    Uuid,
}

/// Orders rows by their content, and then by `kind`.
fn build_sort_key(transfer: &Transfer, kind: ReferenceKind) -> (u32, u32, u64, ReferenceKind) {
    (transfer.payer.0, transfer.payee.0, transfer.amount, kind)
}

pub fn get_sort_key(file: &PaymentFile, index: usize) -> (u32, u32, u64, ReferenceKind) {
    let kind = match file.transfers[index].reference {
        None => ReferenceKind::Absent,
        Some(_) if file.has_text_reference[index] => ReferenceKind::Text,
        Some(_) => ReferenceKind::Uuid,
    };
    build_sort_key(&file.transfers[index], kind)
}

/// Returns the date of the row with `index`, or else that of its source.
fn get_execution_time(
    file: &PaymentFile,
    sources: &HashMap<usize, SourceRow<'_>>,
    index: usize,
) -> TimeRange {
    let time = file.execution_times[index];
    let source = sources.get(&index).filter(|_| time.latest_ms == 0);
    source.map_or(time, |source| source.execution_time)
}

impl<'a> UnpaidRows<'a> {
    pub fn new(rows: &'a Rows<'a>, history: &'a History) -> Self {
        let file = rows.file;
        let mut row_indexes: Vec<_> = (0..rows.states.len())
            .filter(|&index| rows.states[index].can_be_sent())
            .collect();
        let source_rows = SourceRows::new(history);
        let find_source = |&index: &usize| {
            let transfer = &file.transfers[index];
            Some((index, source_rows.find_row(transfer.reference?, transfer)?))
        };
        let sources = HashMap::from_iter(row_indexes.iter().filter_map(find_source));
        let mut source_positions = HashMap::new();
        for index in row_indexes.iter().filter(|_| !sources.is_empty()) {
            let source = sources.get(index);
            let position = source.and_then(|source| source.file.entry.instruction.compared_until);
            let entry = source_positions.entry(remove_reference(&file.transfers[*index]));
            let min_position = entry.or_insert(position);
            *min_position = position.min(*min_position);
        }
        row_indexes.sort_by_key(|&index| {
            let time = get_execution_time(file, &sources, index);
            (get_sort_key(file, index), time.earliest_ms)
        });
        let is_volatile = |(column, name): (usize, &String)| {
            normalize_name(name).contains("STATUS") || file.is_running_number(column)
        };
        let names = file.get_detail_names().iter().enumerate();
        Self {
            file,
            states: &rows.states,
            row_indexes,
            indexes_by_reference: OnceCell::new(),
            source_ids: OnceCell::new(),
            source_rows,
            sources,
            source_positions,
            volatile_columns: names.map(is_volatile).collect(),
            columns: vec![OnceCell::new(); file.get_detail_names().len()],
            hasher: RandomState::new(),
        }
    }

    pub fn get_execution_time(&self, index: usize) -> TimeRange {
        get_execution_time(self.file, &self.sources, index)
    }

    /// Returns the row that `row` of `earlier` retries.
    pub fn find_source(
        &self,
        earlier: &EarlierFile,
        row: &ManifestRow<'_>,
    ) -> Option<SourceRow<'a>> {
        match earlier.entry.instruction.is_generated(row.reference) {
            true => None,
            false => self.source_rows.find_row(row.reference, &row.transfer),
        }
    }

    /// Whether the file has a reference that the instruction with `id` can have generated.
    pub fn has_source(&self, id: Reference) -> bool {
        let references = self
            .file
            .transfers
            .iter()
            .filter_map(|transfer| transfer.reference);
        let list_ids = || references.filter_map(get_source_id).collect();
        self.source_ids.get_or_init(list_ids).contains(&id)
    }

    /// Whether another value in the detail `column` means another payment.
    pub fn can_distinguish_rows(&self, column: usize) -> bool {
        !self.volatile_columns[column] && !self.file.condition_columns.contains(&column)
    }

    /// Returns the details, other than dates, in which another value means another payment.
    pub fn list_note_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.file.get_detail_names().len()).filter(|column| {
            self.can_distinguish_rows(*column) && !self.file.date_columns.contains(column)
        })
    }

    /// Whether every run derives the same reference from the row, so that the chain alone shows that
    /// it is unpaid.
    pub fn has_stable_reference(&self, index: usize) -> bool {
        let file = self.file;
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
    }

    /// Returns the rows with `content` and a kind of reference from `min_kind` to `max_kind`.
    pub fn find_rows(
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
    pub fn find_values(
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

    pub fn has_value(&self, content: &Transfer, column: usize, value: &str) -> bool {
        self.find_values(content, column, value).next().is_some()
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
