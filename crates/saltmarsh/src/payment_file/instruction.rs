//! The decision to pay one version of a file, and the references that it generates.

use saltmarsh_types::{Digest, Height, Reference};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::file::{PaymentFile, compute_unordered_digest};
use super::foreign_files::ChainPosition;
use super::input::MAX_ROWS;

/// The leading bytes that the generated references of an instruction share.
const PREFIX_BYTES: usize = 13;

/// It is committed before any row is sent, and never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instruction {
    /// Identifies the instruction. A row without a reference gets this one plus its index.
    pub first_reference: Reference,
    pub has_generated_references: bool,
    pub payments_digest: Digest,
    pub unordered_digest: Digest,
    pub details_digest: Digest,
    /// The latest execution date of a row in its earliest reading, as Unix time, or 0.
    pub max_execution_time_ms: u64,
    /// Receipts up to this height come from other files and commands.
    pub previous_height: Height,
    /// Whether the journal has the ID of every batch, unlike that of release 0.3.0.
    #[serde(default)]
    pub records_batches: bool,
    /// Up to this position, its rows were compared with the files whose journals are unknown.
    #[serde(default)]
    pub compared_until: Option<ChainPosition>,
    /// Whether an equal file on another host [generates the same references](super::shared_references).
    #[serde(default)]
    pub has_shared_references: bool,
    /// Random if it has shared references, so that it differs from the instruction of another host.
    #[serde(default)]
    pub nonce: u64,
}

impl Instruction {
    pub fn new(file: &PaymentFile, previous_height: Height) -> Self {
        let times_ms = file.execution_times.iter().map(|time| time.earliest_ms);
        Self {
            first_reference: derive_first_reference(&saltmarsh_crypto::generate_seed()),
            has_generated_references: file.count_references() < file.transfers.len(),
            payments_digest: file.compute_digest(),
            unordered_digest: compute_unordered_digest(&file.transfers),
            details_digest: file.compute_details_digest(),
            max_execution_time_ms: times_ms.max().unwrap_or(0),
            previous_height,
            records_batches: true,
            compared_until: None,
            has_shared_references: false,
            nonce: 0,
        }
    }

    pub fn set_shared_id(&mut self, id: Reference) {
        let seed = saltmarsh_crypto::generate_seed();
        (self.first_reference, self.has_shared_references) = (id, true);
        self.nonce = u64::from_le_bytes(std::array::from_fn(|index| seed[index]));
    }

    pub fn generate_reference(&self, row_index: usize) -> Reference {
        generate_reference(self.first_reference, row_index)
    }

    pub fn get_reference(&self, file: &PaymentFile, row_index: usize) -> Reference {
        let reference = file.transfers[row_index].reference;
        reference.unwrap_or_else(|| self.generate_reference(row_index))
    }

    pub fn is_generated(&self, reference: Reference) -> bool {
        reference.0.as_bytes()[..PREFIX_BYTES] == self.first_reference.0.as_bytes()[..PREFIX_BYTES]
    }

    /// Whether a batch that the journal lacks can have executed for it at `height`.
    pub fn can_omit_batch(&self, height: Height) -> bool {
        !self.records_batches && height > self.previous_height
    }
}

/// Consecutive references are adjacent in the outbox's index.
pub fn generate_reference(first_reference: Reference, row_index: usize) -> Reference {
    Reference(Uuid::from_u128(
        first_reference.0.as_u128() | row_index as u128,
    ))
}

/// Inverts [`generate_reference`], unless `reference` cannot be a generated one.
pub fn split_generated_reference(reference: Reference) -> Option<(Reference, usize)> {
    let value = reference.0.as_u128();
    let row_index = value % (1 << (8 * (16 - PREFIX_BYTES)));
    (reference.0.get_version() == Some(uuid::Version::Custom) && row_index < MAX_ROWS as u128)
        .then_some((
            Reference(Uuid::from_u128(value - row_index)),
            row_index as usize,
        ))
}

/// Returns the `first_reference` of the instruction that can have generated `reference`.
pub fn get_source_id(reference: Reference) -> Option<Reference> {
    split_generated_reference(reference).map(|(id, _)| id)
}

/// Whether `reference` is probably that of one of an instruction's first rows. Of the references that
/// are derived from text, one in 4,096 passes.
pub fn has_low_index(reference: Reference) -> bool {
    split_generated_reference(reference).is_some_and(|(_, row_index)| row_index < 1 << 12)
}

pub fn derive_first_reference(seed: &[u8]) -> Reference {
    let digest = saltmarsh_crypto::hash_parts(&[b"SM1:PAYR", seed]);
    let bytes = std::array::from_fn(|index| {
        if index < PREFIX_BYTES {
            digest.0[index]
        } else {
            0
        }
    });
    Reference(uuid::Builder::from_custom_bytes(bytes).into_uuid())
}
