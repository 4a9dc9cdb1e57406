//! A valid payment file, and the digests by which later runs recognize it.

use std::collections::{BTreeSet, HashMap, HashSet};

use csv::StringRecord;
use saltmarsh_client::parse_reference;
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{Digest, Encode, Height, Reference, Transfer};

use super::columns::count_results_columns;
use super::input_version::InputVersion;
use super::manifest::ManifestRow;
use super::mapping::normalize_name;
use super::results::{format_optional, unescape_formula};
use super::structure::Truncation;

/// The earliest and the latest Unix time that an execution date can mean, or 0 without a date.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeRange {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl TimeRange {
    pub fn from_time(time_ms: u64) -> Self {
        Self {
            earliest_ms: time_ms,
            latest_ms: time_ms,
        }
    }

    /// Another spelling of one date has fewer or more readings, which moves only one end later.
    pub fn is_after(self, other: Self) -> bool {
        other.latest_ms > 0
            && self.earliest_ms > other.earliest_ms
            && self.latest_ms > other.latest_ms
    }
}

#[derive(Debug, Default)]
pub struct PaymentFile {
    pub input_version: InputVersion,
    pub delimiter: u8,
    pub transfers: Vec<Transfer>,
    pub line_numbers: Vec<usize>,
    /// By row index: the date in its columns, or else in the titles.
    pub execution_times: Vec<TimeRange>,
    /// By row index: whether the reference is derived from text, which can recur or be reformatted.
    pub has_text_reference: Vec<bool>,
    /// The normalized names of all columns.
    pub column_names: BTreeSet<String>,
    pub ignored_names: Vec<String>,
    /// The names of the columns that are copied to the results.
    pub extra_names: Vec<String>,
    /// How many leading `extra_names` come from a results file. The others are *details*.
    pub results_column_count: usize,
    /// The details from which text references are derived, with the reference column first.
    pub reference_columns: Vec<usize>,
    pub has_reference_parts: bool,
    /// The details that permit a payment, such as a status.
    pub condition_columns: Vec<usize>,
    /// The details that are execution dates.
    pub date_columns: Vec<usize>,
    /// The index in `extra_names` of a column that [`Self::compute_details_digest`] omits.
    pub undigested_column: Option<usize>,
    /// `extra_names.len()` fields per transfer.
    pub extra_fields: StringRecord,
    /// The lines of the rows that the mapping skips.
    pub skipped_line_numbers: Vec<usize>,
    /// `extra_names.len()` fields per skipped row.
    pub skipped_fields: StringRecord,
    /// The payee and the amount of each skipped row.
    pub skipped_payments: Vec<(Option<u32>, i128)>,
    /// The text of the rows that match a title of the mapping.
    pub titles: Vec<String>,
    /// By index in `titles`: the number of payments above that title.
    pub title_row_counts: Vec<usize>,
    /// The [labels](super::title_labels) of `titles`.
    pub detail_titles: Vec<String>,
    /// The first line number and the line count of each title with bytes that decoding has replaced.
    pub invalid_title_lines: Vec<(usize, usize)>,
    /// By row index: a checksum of the bytes that decoding has replaced. It is empty if no row has any.
    pub raw_checksums: Vec<Option<u32>>,
    /// The line of a row that can be a total by its amount alone.
    pub unlabeled_total_line: Option<usize>,
    pub truncation: Option<Truncation>,
}

impl PaymentFile {
    pub fn compute_total(&self) -> u128 {
        self.transfers
            .iter()
            .map(|transfer| u128::from(transfer.amount))
            .sum()
    }

    pub fn count_references(&self) -> usize {
        self.transfers
            .iter()
            .filter_map(|transfer| transfer.reference)
            .count()
    }

    pub fn list_extra_fields(&self, row_index: usize) -> impl Iterator<Item = &str> {
        let field_count = self.extra_names.len();
        (0..field_count).map(move |index| &self.extra_fields[row_index * field_count + index])
    }

    pub fn index_references(&self) -> HashMap<Reference, usize> {
        let rows = self.transfers.iter().enumerate();
        rows.filter_map(|(index, transfer)| Some((transfer.reference?, index)))
            .collect()
    }

    pub fn set_extra_names(&mut self, names: Vec<String>) {
        (self.results_column_count, self.extra_names) = (count_results_columns(&names), names);
    }

    /// Whether it is a retry: its rows were copied from results, without their titles.
    pub fn omits_titles(&self) -> bool {
        self.results_column_count > 0 && self.detail_titles.is_empty()
    }

    /// Returns the heights of the rejections that a retry repeats, as far as it has kept them.
    pub fn list_rejection_heights(&self) -> BTreeSet<Height> {
        let mut names = self.extra_names[..self.results_column_count].iter();
        let Some(column) = names.position(|name| name.eq_ignore_ascii_case("height")) else {
            return BTreeSet::new();
        };
        let fields = self
            .extra_fields
            .iter()
            .skip(column)
            .step_by(self.extra_names.len());
        fields.filter_map(|field| field.parse().ok()).collect()
    }

    /// Whether the row's reference is a UUID that the user chose. Results, and so any row that is
    /// copied from them, have text references and generated ones as UUIDs of version 8.
    pub fn has_uuid(&self, row_index: usize) -> bool {
        let reference = self.transfers[row_index].reference;
        reference.is_some_and(|reference| {
            let is_derived = reference.0.get_version() == Some(uuid::Version::Custom);
            !(self.has_text_reference[row_index] || is_derived)
        })
    }

    /// Whether the row has a UUID or a date. An equal row of a later export can otherwise be the next
    /// one of recurring payments.
    pub fn has_identity(&self, row_index: usize) -> bool {
        self.execution_times[row_index].latest_ms > 0 || self.has_uuid(row_index)
    }

    /// Whether its rows can be the next ones of recurring payments, below the titles of earlier periods:
    /// one has no UUID, or has the payee and the amount of a skipped one. A date need not name the period.
    pub fn can_be_next_period(&self) -> bool {
        let skipped_payments: HashSet<_> = self.skipped_payments.iter().copied().collect();
        self.transfers.iter().enumerate().any(|(index, transfer)| {
            let payment = (Some(transfer.payee.0), transfer.amount.into());
            !self.has_uuid(index) || skipped_payments.contains(&payment)
        })
    }

    /// Returns a sentence for an error message if the date of one of the rows has several readings.
    pub fn describe_ambiguous_dates<'a>(
        &self,
        row_indexes: impl IntoIterator<Item = &'a usize>,
    ) -> &'static str {
        let mut times = (row_indexes.into_iter()).map(|&index| self.execution_times[index]);
        match times.any(|time| time.earliest_ms != time.latest_ms) {
            true => {
                "Their dates have several readings; if they are later ones, set date_order in the mapping. "
            }
            false => "",
        }
    }

    /// Whether the row has a date, or a digit in a detail such as `Invoice 17`.
    pub fn has_number(&self, row_index: usize) -> bool {
        let mut details = self.list_details(row_index);
        self.execution_times[row_index].latest_ms > 0
            || details.any(|value| value.bytes().any(|byte| byte.is_ascii_digit()))
    }

    /// Whether the detail `column` numbers the rows from 1, so that its value depends on their order.
    pub fn is_running_number(&self, column: usize) -> bool {
        let row_count = self.transfers.len();
        let numbers = (0..row_count).map(|index| self.get_detail(index, column).parse().ok());
        let max_first_number = 1 + self.skipped_line_numbers.len();
        let mut pairs = numbers.clone().zip(numbers.clone().skip(1));
        row_count > 1
            && (numbers.clone().next().flatten()).is_some_and(|first| max_first_number >= first)
            && pairs.all(|(number, next): (Option<usize>, _)| number < next)
    }

    /// Returns, by detail column, the index of its name in `names`. Equal names correspond in their order.
    pub fn match_columns(&self, names: Option<&[String]>) -> Vec<Option<usize>> {
        let names = names.into_iter().flatten();
        let mut names: Vec<_> = names.map(|name| Some(normalize_name(name))).collect();
        let find_column = |name: &String| {
            let name = normalize_name(name);
            names
                .iter_mut()
                .position(|other| other.take_if(|other| *other == name).is_some())
        };
        self.get_detail_names().iter().map(find_column).collect()
    }

    /// Whether a value differs from that of `row` in the same column, as after two columns have
    /// exchanged their values. `columns` is a result of [`Self::match_columns`].
    pub fn has_changed_column(
        &self,
        row_index: usize,
        row: &ManifestRow<'_>,
        columns: &[Option<usize>],
    ) -> bool {
        let reference = self.transfers[row_index].reference;
        self.list_details(row_index)
            .zip(columns)
            .any(|(value, column)| {
                column.is_some_and(|column| {
                    unescape_formula(value) != unescape_formula(row.get_detail(column))
                }) && Some(parse_reference(value)) != reference
            })
    }

    pub fn get_detail_names(&self) -> &[String] {
        &self.extra_names[self.results_column_count..]
    }

    pub fn list_details(&self, row_index: usize) -> impl Iterator<Item = &str> {
        self.list_extra_fields(row_index)
            .skip(self.results_column_count)
    }

    pub fn get_detail(&self, row_index: usize, column_index: usize) -> &str {
        &self.extra_fields
            [row_index * self.extra_names.len() + self.results_column_count + column_index]
    }

    /// Ignores the order of the columns, and whether one of them repeats the reference.
    pub fn has_equal_details<'a>(
        &'a self,
        row_index: usize,
        details: impl Iterator<Item = &'a str>,
    ) -> bool {
        let mut values = [
            sort_details(self.list_details(row_index).map(unescape_formula)),
            sort_details(details.map(unescape_formula)),
        ];
        if values[0] != values[1] {
            let reference = self.transfers[row_index].reference;
            for values in &mut values {
                values.retain(|value| Some(parse_reference(value)) != reference);
            }
        }
        values[0] == values[1]
    }

    /// Covers the transfers and their order, but not the file's formatting.
    pub fn compute_digest(&self) -> Digest {
        hash_transfers(self.transfers.iter().copied())
    }

    /// The digest under which a release that ignored the reference column paid this file.
    pub fn compute_unreferenced_digest(&self) -> Digest {
        hash_transfers(self.transfers.iter().map(remove_reference))
    }

    /// Covers the payees, amounts and details of the skipped rows, in any order of the columns.
    pub fn compute_skipped_digest(&self) -> Digest {
        let mut details = DetailsText::new(&[]);
        details.add_row(self.skipped_fields.iter());
        for (payee, amount) in &self.skipped_payments {
            let payee = format_optional(*payee);
            details.add_row([&*format!("{payee} {amount}")].into_iter());
        }
        details.compute_digest()
    }

    /// Covers the whole text of the titles, whose labels depend on the row count.
    pub fn compute_titles_digest(&self) -> Digest {
        DetailsText::new(&self.titles).compute_digest()
    }

    /// Covers the titles and each row's values that are not sent, in any order of the columns.
    pub fn compute_details_digest(&self) -> Digest {
        let mut details = DetailsText::new(&self.titles);
        for row_index in 0..self.transfers.len() {
            let fields = self.list_extra_fields(row_index).enumerate();
            let fields = fields.filter(|&(index, _)| Some(index) != self.undigested_column);
            details.add_row(fields.map(|(_, field)| field));
        }
        details.compute_digest()
    }
}

/// The input of [`PaymentFile::compute_details_digest`]. No field contains NUL.
pub struct DetailsText(String);

impl DetailsText {
    pub fn new(titles: &[String]) -> Self {
        Self(titles.join("\n") + "\0")
    }

    pub fn add_row<'a>(&mut self, fields: impl Iterator<Item = &'a str>) {
        for value in sort_details(fields) {
            self.0.extend([value, "\0"]);
        }
        self.0.push('\0');
    }

    pub fn compute_digest(&self) -> Digest {
        hash_parts(&[b"SM1:PAYD", self.0.as_bytes()])
    }
}

/// Returns the nonempty `fields` in sorted order.
fn sort_details<'a>(fields: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
    let mut values: Vec<_> = fields.filter(|field| !field.is_empty()).collect();
    values.sort_unstable();
    values
}

/// Covers the accounts and amounts of `transfers`, in any order.
pub fn compute_unordered_digest<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> Digest {
    let mut transfers: Vec<_> = transfers.into_iter().map(remove_reference).collect();
    transfers.sort_unstable_by_key(|transfer| (transfer.payer, transfer.payee, transfer.amount));
    hash_transfers(transfers.into_iter())
}

pub fn remove_reference(transfer: &Transfer) -> Transfer {
    Transfer {
        reference: None,
        ..*transfer
    }
}

fn hash_transfers(transfers: impl Iterator<Item = Transfer>) -> Digest {
    let mut encoding = Vec::new();
    transfers.for_each(|transfer| transfer.encode(&mut encoding));
    hash_parts(&[b"SM1:PAYF", &encoding])
}
