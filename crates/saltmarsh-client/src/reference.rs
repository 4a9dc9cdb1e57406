//! References from text, such as an ISO 20022 `EndToEndId`.

use std::borrow::Cow;

use saltmarsh_types::Reference;
use unicode_normalization::UnicodeNormalization;
use uuid::{Builder, Uuid};

/// Returns the reference that `normalize_number(text)` spells if it is a UUID. Any other text becomes
/// the UUID of version 8 with the first 16 bytes of `SHA-256("SM1:TREF" || NFKC(normalize_number(text)))`.
/// Surrounding white space, as in a fixed-width database column, is removed first.
///
/// Empty text and `NOTPROVIDED` identify no payment. They give the nil UUID, which an outbox refuses.
pub fn parse_reference(text: &str) -> Reference {
    let text = text.trim();
    if is_placeholder_reference(text) {
        return Reference(Uuid::nil());
    }
    let text = normalize_number(text);
    Uuid::try_parse(text).map_or_else(|_| derive_reference(text), Reference)
}

/// Whether `text` stands for the absence of a reference, as in ISO 20022.
pub fn is_placeholder_reference(text: &str) -> bool {
    text.is_empty() || text.eq_ignore_ascii_case("NOTPROVIDED")
}

fn derive_reference(text: &str) -> Reference {
    // NFKC is slow, and leaves ASCII unchanged.
    let text = match text.is_ascii() {
        true => Cow::from(text),
        false => text.nfkc().collect(),
    };
    let digest = saltmarsh_crypto::hash_parts(&[b"SM1:TREF", text.as_bytes()]);
    Reference(Builder::from_custom_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid())
}

/// If `reference` spells a number of 32 digits, returns those that are derived from other spellings of
/// that number: with a final `.0`, and in the SDKs of 0.3.0 with leading zeros.
pub(crate) fn list_former_references(reference: Reference) -> Vec<Reference> {
    let mut buffer = Uuid::encode_buffer();
    let text = reference.0.simple().encode_lower(&mut buffer);
    if !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Vec::new();
    }
    let mut references = vec![derive_reference(&format!("{text}.0"))];
    references.extend((!text.starts_with('0')).then(|| derive_reference(text)));
    references
}

/// Returns a spelling of `text` that does not change when a spreadsheet saves it again, as `007`
/// becomes `7` or `7.0`.
pub fn normalize_number(text: &str) -> &str {
    let digits = text.strip_suffix(".0").unwrap_or(text);
    // A UUID without hyphens can consist of decimal digits.
    match digits.bytes().all(|byte| byte.is_ascii_digit()) && digits.len() != 32 {
        true => digits.trim_start_matches('0'),
        false => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A change of these values would pay every text reference a second time.
    #[test]
    fn parses_uuids_and_derives_a_permanent_one_from_other_text() {
        const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f001";
        for (text, expected) in [
            (UUID, UUID),
            ("{8A562C67-CA16-48BA-B074-65581BE6F001}", UUID),
            ("8a562c67ca1648bab07465581be6f001", UUID),
            (
                "02020202020202020202020202020202.0",
                "f5047c7a-834b-828b-a267-62125bb2f066",
            ),
            ("E2E-0001", "bf79ccc0-1b19-8137-96db-96b7d40542a0"),
        ] {
            assert_eq!(parse_reference(text).to_string(), expected, "{text}");
            assert_eq!(
                parse_reference(&format!(" {text} \r\n")),
                parse_reference(text)
            );
        }
        assert_eq!(parse_reference("007"), parse_reference("7.0"));
        assert_eq!(
            parse_reference("Mu\u{308}ller\u{a0}1"),
            parse_reference("Müller 1")
        );
    }
}
