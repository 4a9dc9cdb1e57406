//! The references that releases 0.3.0 and 0.4.0 generated for rows without one: a file's *first
//! reference*, whose last three bytes are 0, plus the row's index.

use std::collections::{HashMap, HashSet};

use saltmarsh_client::outbox::{Outbox, OutboxError, RecordStatus};
use saltmarsh_types::{BatchId, Encode, Reference};
use uuid::{Builder, Uuid, Version};

use super::status::LOOKUP_ROW_COUNT;
use crate::input::MAX_ROWS;

const INDEX_MASK: u128 = (1 << 24) - 1;

pub fn generate_reference(first_reference: Reference, row_index: usize) -> Reference {
    Reference(Uuid::from_u128(
        first_reference.0.as_u128() | row_index as u128,
    ))
}

/// Inverts [`generate_reference`], unless `reference` cannot be a generated one.
pub fn find_first_reference(reference: Reference) -> Option<Reference> {
    let value = reference.0.as_u128();
    (reference.0.get_version() == Some(Version::Custom) && value & INDEX_MASK < MAX_ROWS as u128)
        .then_some(Reference(Uuid::from_u128(value & !INDEX_MASK)))
}

/// Whether `reference` can be the generated one of any of a file's first 4,096 rows. Of the references
/// that are hashed from text, one in 4,096 can.
pub fn has_low_index(reference: Reference) -> bool {
    find_first_reference(reference).is_some() && reference.0.as_u128() & INDEX_MASK < 4096
}

/// The first references of the files that are known to have generated references.
pub struct Sources(HashSet<Reference>);

impl Sources {
    /// Finds the sources of `references`, besides those of the migrated journals. Two hashes of text never
    /// share a first reference. So a source is proven by two of `references`, or by an attempt of its first
    /// reference or of an adjacent one.
    pub async fn load(
        outbox: &Outbox,
        record: &RecordStatus,
        references: impl Iterator<Item = Reference>,
    ) -> Result<Self, OutboxError> {
        let mut sources = outbox.legacy().list_first_references().await?;
        let mut isolated = HashMap::new();
        for reference in references {
            if let Some(first) = find_first_reference(reference)
                && *isolated.entry(first).or_insert(reference) != reference
            {
                sources.insert(first);
            }
        }
        isolated.retain(|first, _| !sources.contains(first));
        let probes = Vec::from_iter(isolated.into_iter().flat_map(|(first, reference)| {
            let index = (reference.0.as_u128() & INDEX_MASK) as usize;
            [0, index.saturating_sub(1), index + 1].map(|index| generate_reference(first, index))
        }));
        for chunk in probes.chunks(LOOKUP_ROW_COUNT) {
            let attempts = outbox.list_attempts(record, chunk).await?;
            let references = attempts
                .iter()
                .flatten()
                .map(|found| found.payment.reference);
            sources.extend(references.filter_map(find_first_reference));
        }
        Ok(Self(sources))
    }

    /// Returns the first reference of the file that generated `reference`, if that is known.
    pub fn find_source(&self, reference: Reference) -> Option<Reference> {
        find_first_reference(reference).filter(|first| self.0.contains(first))
    }
}

/// Returns the first reference with which release 0.4.0 continues a journal of release 0.1.0 or 0.2.0.
pub fn derive_first_reference(first_batch_id: BatchId) -> Reference {
    let digest = saltmarsh_crypto::hash_parts(&[b"SM1:PAYR", &first_batch_id.to_bytes()]);
    let uuid = Builder::from_custom_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid();
    Reference(Uuid::from_u128(uuid.as_u128() & !INDEX_MASK))
}
