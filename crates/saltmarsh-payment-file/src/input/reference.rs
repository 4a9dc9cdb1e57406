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

/// Whether `field` is what a spreadsheet or a database writes for a failed formula, such as `#N/A`,
/// `#DIV/0!` or `#Error`.
fn is_spreadsheet_error(field: &str) -> bool {
    const NAMES: &str = "ERROR ERRORE ERRO ERREUR FEHLER FOUT DELETED GETTING_DATA";
    if !field.starts_with('#') {
        return field.starts_with("Err:");
    }
    let name = field.trim_matches('#');
    name.ends_with(['!', '?'])
        || (name.chars().count() <= 3
            && !name.contains(|character: char| character.is_ascii_digit()))
        || (NAMES.split(' ')).any(|other| other.eq_ignore_ascii_case(name))
}

/// Like [`is_missing_value`], for a part of a reference. That can also be empty, zero, a Boolean or a
/// code of two letters.
pub fn is_missing_part(field: &str) -> bool {
    let is_word = field.len() > 2
        && field.contains(char::is_alphabetic)
        && !["TRUE", "FALSE"]
            .iter()
            .any(|value| value.eq_ignore_ascii_case(field));
    is_spreadsheet_error(field) || field == "\\N" || (is_word && is_missing_value(field))
}

/// Whether `field` is what a program or a user writes instead of an identifier.
pub fn is_missing_value(field: &str) -> bool {
    const MARKERS: &str = "NULL DBNULL NIL NONE NAN NAT NA NV ND KA NONREF NOREF NOREFERENCE NOTPROVIDED \
        NOTAVAILABLE NOTAPPLICABLE NOTSET UNDEFINED UNKNOWN MISSING EMPTY BLANK TBD TBA TRUE FALSE";
    if is_spreadsheet_error(field) || field == "\\N" {
        return true;
    }
    if field.bytes().any(|byte| matches!(byte, b'1'..=b'9')) {
        return false;
    }
    let word = field.replace(|character: char| !character.is_alphanumeric(), "");
    word.bytes().all(|byte| byte == b'0')
        || (MARKERS.split(' ')).any(|marker| marker.eq_ignore_ascii_case(&word))
}

/// Appends `part`, which is normalized, to the text of a reference.
pub fn append_part(text: &mut String, part: &str) {
    text.push(PART_SEPARATOR);
    text.push_str(part);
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
