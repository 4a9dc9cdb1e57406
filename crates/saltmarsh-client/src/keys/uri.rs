//! PKCS#11 URIs (RFC 7512). No error quotes a value, which could be a PIN.

use std::collections::BTreeMap;
use std::path::Path;

use percent_encoding::percent_decode_str;

use crate::ConfigError;

const PATH_ATTRIBUTES: &[&str] = &[
    "token",
    "manufacturer",
    "model",
    "serial",
    "object",
    "id",
    "type",
];
const QUERY_ATTRIBUTES: &[&str] = &["module-path"];

/// Names a module, a token and a key pair, as in `pkcs11:token=bank;object=pay?module-path=/lib/hsm.so`.
#[derive(Debug, Clone)]
pub struct Pkcs11Uri(BTreeMap<&'static str, Vec<u8>>);

impl Pkcs11Uri {
    /// Returns `None` if `location` does not start with `pkcs11:`.
    pub fn parse_location(location: &Path) -> Result<Option<Self>, ConfigError> {
        let text = location
            .to_str()
            .and_then(|text| text.strip_prefix("pkcs11:"));
        text.map(Self::parse_attributes)
            .transpose()
            .map_err(|reason| ConfigError::Key(format!("the PKCS#11 URI is invalid: {reason}")))
    }

    fn parse_attributes(text: &str) -> Result<Self, String> {
        if text.contains("pin-value=") || text.contains("pin-source=") {
            return Err("supply the PIN as the passphrase, not in the URI".into());
        }
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut attributes = BTreeMap::new();
        for (part, separator, names) in
            [(path, ';', PATH_ATTRIBUTES), (query, '&', QUERY_ATTRIBUTES)]
        {
            for attribute in part.split_terminator(separator) {
                let (name, value) = attribute
                    .split_once('=')
                    .ok_or("an attribute is not NAME=VALUE")?;
                let Some(&name) = names.iter().find(|&&known| known == name) else {
                    return Err(format!("the attribute {name:?} is not one of {names:?}"));
                };
                if attributes
                    .insert(name, percent_decode_str(value).collect())
                    .is_some()
                {
                    return Err(format!("the attribute {name} is repeated"));
                }
            }
        }
        let has_attribute = |name| attributes.contains_key(name);
        if !(has_attribute("module-path") && (has_attribute("object") || has_attribute("id"))) {
            return Err("expected pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY".into());
        }
        Ok(Self(attributes))
    }

    #[cfg_attr(not(feature = "pkcs11"), allow(dead_code))]
    pub(super) fn get_attribute(&self, name: &str) -> Option<&[u8]> {
        self.0.get(name).map(Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_attributes_and_rejects_ambiguous_uris() {
        let uri =
            Pkcs11Uri::parse_attributes("token=My%20Bank;id=%00%ff?module-path=/a+b.so").unwrap();
        let values = ["token", "id", "module-path"].map(|name| uri.get_attribute(name).unwrap());
        assert_eq!(values, [&b"My Bank"[..], b"\x00\xff", b"/a+b.so"]);
        for (text, expected) in [
            ("object=a", "module-path=LIBRARY"),
            ("token=a?module-path=/m.so", "object=LABEL"),
            ("object=a;object=b?module-path=/m.so", "repeated"),
            ("tokn=a;object=b?module-path=/m.so", "\"tokn\""),
            ("object=a?module-path=/m.so&pin-value=4711", "passphrase"),
        ] {
            let error = Pkcs11Uri::parse_attributes(text).unwrap_err();
            assert!(
                error.contains(expected) && !error.contains("4711"),
                "{error}"
            );
        }
    }
}
