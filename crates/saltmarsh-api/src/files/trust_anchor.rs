//! The JSON trust anchors of offline verification, in exactly the forms of `docs/reference/proof-format.md`.

use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::{FileError, MAX_JSON_BYTES, MAX_JSON_VALUES, parse_json_file, read_bytes};

/// The keys that state the document's own hash, and can be `null`.
const HASH_KEYS: [&str; 2] = ["network_id", "digest"];

/// Reads a genesis or a validator set. Serde alone also accepts an array for a structure, and `null`
/// or a default for a key of another format version.
pub fn read_trust_anchor<T: Serialize + DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let contents = read_bytes(path, MAX_JSON_BYTES)?;
    let anchor = parse_json_file(path, &contents, MAX_JSON_VALUES)?;
    let mut document: Value = parse_json_file(path, &contents, MAX_JSON_VALUES)?;
    // An exported set has it for new approvals. The anchor's parser has checked it.
    if let Some(fields) = document.as_object_mut() {
        fields.remove("incarnation");
    }
    let canonical =
        serde_json::to_value(&anchor).map_err(|error| FileError::invalid(path, error))?;
    match find_mismatch("the document", &document, &canonical) {
        Some(reason) => Err(FileError::invalid(path, reason)),
        None => Ok(anchor),
    }
}

/// Describes the first key or container of `value` that `canonical` lacks.
fn find_mismatch(name: &str, value: &Value, canonical: &Value) -> Option<String> {
    match (value, canonical) {
        (Value::Object(fields), Value::Object(canonical)) => {
            fields
                .iter()
                .find_map(|(key, value)| match canonical.get(key) {
                    Some(canonical) => find_mismatch(key, value, canonical),
                    None => Some(format!("{name} has the unexpected key {key}")),
                })
        }
        (Value::Array(elements), Value::Array(canonical)) => (elements.iter().zip(canonical))
            .find_map(|(element, canonical)| find_mismatch(name, element, canonical)),
        (Value::Null, _) if HASH_KEYS.contains(&name) => None,
        _ => (std::mem::discriminant(value) != std::mem::discriminant(canonical))
            .then(|| format!("{name} has a value of the wrong JSON type")),
    }
}
