//! The references that releases 0.3.0 and 0.4.0 generated for rows without one: a file's *first
//! reference*, whose last three bytes are 0, plus the row's index.

use saltmarsh_types::{BatchId, Encode, Reference};
use uuid::{Builder, Uuid, Version};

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

/// Returns the first reference with which release 0.4.0 continues a journal of release 0.1.0 or 0.2.0.
pub fn derive_first_reference(first_batch_id: BatchId) -> Reference {
    let digest = saltmarsh_crypto::hash_parts(&[b"SM1:PAYR", &first_batch_id.to_bytes()]);
    let uuid = Builder::from_custom_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid();
    Reference(Uuid::from_u128(uuid.as_u128() & !INDEX_MASK))
}
