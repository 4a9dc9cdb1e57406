//! A valid payment file, and the digests by which later runs recognize it.

use csv::StringRecord;
use saltmarsh_crypto::hash_parts;
use saltmarsh_types::{Digest, Encode, Transfer};

use super::structure::Truncation;

#[derive(Debug, Default)]
pub struct PaymentFile {
    pub delimiter: u8,
    pub transfers: Vec<Transfer>,
    pub line_numbers: Vec<usize>,
    /// By row index: the earliest Unix time that the execution date can mean, or 0.
    pub execution_times_ms: Vec<u64>,
    /// By row index: whether the reference is derived from text, which can recur or be reformatted.
    pub has_text_reference: Vec<bool>,
    pub ignored_names: Vec<String>,
    /// The names of the columns that are copied to the results.
    pub extra_names: Vec<String>,
    /// `extra_names.len()` fields per transfer.
    pub extra_fields: StringRecord,
    /// The lines of the rows that the mapping skips.
    pub skipped_line_numbers: Vec<usize>,
    /// `extra_names.len()` fields per skipped row.
    pub skipped_fields: StringRecord,
    /// The text of the rows that match a title of the mapping.
    pub titles: Vec<String>,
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

    /// Covers the transfers and their order, but not the file's formatting.
    pub fn compute_digest(&self) -> Digest {
        hash_transfers(self.transfers.iter().copied())
    }

    /// The digest under which a release that ignored the reference column paid this file.
    pub fn compute_unreferenced_digest(&self) -> Digest {
        hash_transfers(self.transfers.iter().map(remove_reference))
    }

    /// Covers the titles and each row's values that are not sent, in any order of the columns.
    pub fn compute_details_digest(&self) -> Digest {
        // No field contains NUL.
        let mut text = self.titles.join("\n") + "\0";
        for row_index in 0..self.transfers.len() {
            for value in sort_details(self.list_extra_fields(row_index)) {
                text.extend([value, "\0"]);
            }
            text.push('\0');
        }
        hash_parts(&[b"SM1:PAYD", text.as_bytes()])
    }
}

/// Returns the nonempty `fields` in sorted order.
pub fn sort_details<'a>(fields: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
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

fn remove_reference(transfer: &Transfer) -> Transfer {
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
