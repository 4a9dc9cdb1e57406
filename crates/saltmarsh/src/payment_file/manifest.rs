//! The rows of an instruction, as a journal stores them. Later runs compare their rows with these,
//! because users move and edit results files.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use csv::StringRecord;
use saltmarsh_types::{BatchId, Digest, Height, NetworkId, ParticipantId, Reference, Transfer};
use serde::{Deserialize, Serialize};

use super::compared_files::ComparedFiles;
use super::file::{PaymentFile, TimeRange};
use super::input_version::InputVersion;
use super::results::format_optional;
use super::state::RowReceipt;

/// The fields of a row that precede its details.
const FIXED_FIELD_COUNT: usize = 8;

/// Describes the rows, which follow it in the journal as CSV without a header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Repeats that of the journal's header, which has no checksum.
    pub owner: (NetworkId, ParticipantId),
    /// Only for messages.
    pub input_path: String,
    /// The highest one supersedes the other manifests of an instruction.
    pub revision: u64,
    /// `None` if the details are unknown, as for an earlier release's run without its results.
    pub detail_names: Option<Vec<String>>,
    /// [`PaymentFile::column_names`]. Earlier releases stored none.
    #[serde(default)]
    pub column_names: BTreeSet<String>,
    /// Earlier releases stored none.
    #[serde(default)]
    pub delimiter: Option<u8>,
    /// [`PaymentFile::detail_titles`], which earlier releases did not store.
    pub titles: Option<Vec<String>>,
    /// [`PaymentFile::compute_titles_digest`]
    #[serde(default)]
    pub titles_digest: Option<Digest>,
    /// Whether the rows were copied from a results file, which has no titles.
    #[serde(default)]
    pub is_retry: bool,
    /// [`PaymentFile::list_rejection_heights`]
    #[serde(default)]
    pub rejection_heights: BTreeSet<Height>,
    /// Those that its runs have read. Earlier releases stored none.
    #[serde(default)]
    pub input_versions: Vec<InputVersion>,
    /// Earlier releases stored none.
    #[serde(default)]
    pub compared_files: ComparedFiles,
    pub size_bytes: u64,
    pub checksum: u32,
}

/// Which transfer, if any, pays a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    /// The row's reference belongs to another payment.
    Unpaid,
    /// The payment record keeps only a reference's last rejection, and can be lost.
    Rejected(RowReceipt),
    /// The transfer with its reference in any batch that its instruction has sent or will send.
    Open,
    /// The transfer with this batch ID and index, which another instruction or release sent.
    Position(BatchId, u16),
}

impl Claim {
    pub fn may_be_paid(self) -> bool {
        matches!(self, Self::Open | Self::Position(..))
    }
}

pub struct ManifestRow<'a> {
    /// Has no reference.
    pub transfer: Transfer,
    pub reference: Reference,
    pub claim: Claim,
    pub execution_time: TimeRange,
    /// [`PaymentFile::get_raw_checksum`]
    pub raw_checksum: Option<u32>,
    record: &'a StringRecord,
}

impl<'a> ManifestRow<'a> {
    fn parse_record(record: &'a StringRecord) -> Option<Self> {
        let claim = match record.get(4)? {
            "unpaid" => Claim::Unpaid,
            "open" => Claim::Open,
            text if text.starts_with('{') => Claim::Rejected(serde_json::from_str(text).ok()?),
            text => {
                let (batch_id, index) = text.split_once(' ')?;
                Claim::Position(batch_id.parse().ok()?, index.parse().ok()?)
            }
        };
        Some(Self {
            transfer: Transfer {
                payer: record[0].parse().ok()?,
                payee: record[1].parse().ok()?,
                amount: record[2].parse().ok()?,
                reference: None,
            },
            reference: record[3].parse().ok()?,
            claim,
            execution_time: TimeRange {
                earliest_ms: record.get(5)?.parse().ok()?,
                latest_ms: record.get(6)?.parse().ok()?,
            },
            raw_checksum: record.get(7)?.parse().ok(),
            record,
        })
    }

    pub fn list_details(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.record.iter().skip(FIXED_FIELD_COUNT)
    }

    pub fn get_detail(&self, column_index: usize) -> &'a str {
        &self.record[FIXED_FIELD_COUNT + column_index]
    }
}

/// `rows` has the reference and the claim of each transfer in `file`.
pub fn encode_rows(
    file: &PaymentFile,
    rows: impl Iterator<Item = (Reference, Claim)>,
) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for (row_index, (reference, claim)) in rows.enumerate() {
        let (transfer, time) = (&file.transfers[row_index], file.execution_times[row_index]);
        for field in [
            transfer.payer.to_string(),
            transfer.payee.to_string(),
            transfer.amount.to_string(),
            reference.to_string(),
            match claim {
                Claim::Unpaid => "unpaid".into(),
                Claim::Open => "open".into(),
                Claim::Rejected(receipt) => serde_json::to_string(&receipt)?,
                Claim::Position(batch_id, index) => format!("{batch_id} {index}"),
            },
            time.earliest_ms.to_string(),
            time.latest_ms.to_string(),
            format_optional(file.get_raw_checksum(row_index)),
        ] {
            writer.write_field(field)?;
        }
        writer.write_record(file.list_details(row_index))?;
    }
    Ok(writer.into_inner()?)
}

pub fn decode_rows(encoding: &[u8], mut handle_row: impl FnMut(&ManifestRow<'_>)) -> Result<()> {
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .from_reader(encoding);
    let mut record = StringRecord::new();
    while reader.read_record(&mut record)? {
        handle_row(&ManifestRow::parse_record(&record).context("a stored row is invalid")?);
    }
    Ok(())
}
