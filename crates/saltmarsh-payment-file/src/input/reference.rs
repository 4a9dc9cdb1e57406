//! The checks of a reference as a user writes it.

use anyhow::{Result, ensure};
use saltmarsh_client::normalize_number;
use saltmarsh_types::Reference;
use uuid::fmt::Hyphenated;
use uuid::{Variant, Version};

/// The `EndToEndId` that ISO 20022 programs write for a payment without one.
const ABSENT_REFERENCE: &str = "NOTPROVIDED";
/// Joins the parts of a reference, none of which contains a control character.
pub const PART_SEPARATOR: char = '\u{1f}';

/// Whether `field` has the form in which results show a reference from text or from a run.
pub fn is_hyphenated_version_8_uuid(field: &str) -> bool {
    field.len() == Hyphenated::LENGTH
        && field.parse().is_ok_and(|Reference(uuid)| {
            uuid.get_version() == Some(Version::Custom) && uuid.get_variant() == Variant::RFC4122
        })
}

pub fn is_absent_reference(field: &str) -> bool {
    field.is_empty() || field.eq_ignore_ascii_case(ABSENT_REFERENCE)
}

fn is_scientific(field: &str) -> bool {
    field.contains('+')
        && field.contains(['E', 'e'])
        && field.replace(',', ".").parse::<f64>().is_ok()
}

/// Returns [`normalize_number`] of `field`, or fails if an export has damaged it.
pub fn normalize_reference(field: &str) -> Result<&str> {
    ensure!(
        !field
            .contains(|character: char| character == char::REPLACEMENT_CHARACTER
                || character.is_control()),
        "reference {field:?} has a control character, or needs the encoding in a mapping"
    );
    ensure!(
        !is_scientific(field),
        "reference {field:?} is in scientific notation, which spreadsheets round; export the column as text"
    );
    Ok(normalize_number(field))
}

/// Programs write the nil and the max UUID for "no value". Paying one once would skip every later payment.
pub fn check_reference(reference: Reference) -> Result<()> {
    ensure!(
        !reference.0.is_nil() && !reference.0.is_max(),
        "reference {reference} is a placeholder; omit it, or use a unique value"
    );
    Ok(())
}
