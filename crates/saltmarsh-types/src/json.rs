//! Field encodings of the JSON file forms, for `#[serde(with = "...")]`.
//!
//! JSON is never hashed or signed: digests are computed from the canonical binary encoding.

use data_encoding::HEXLOWER_PERMISSIVE;
use saltmarsh_crypto::{PublicKey, Scheme};

use crate::DecodeError;

/// Returns the text form of `public_key`: the scheme's name, a colon and hexadecimal digits.
pub fn format_public_key(public_key: &PublicKey) -> String {
    format!(
        "{}:{}",
        public_key.scheme(),
        hex::encode(public_key.as_bytes())
    )
}

/// Parses the output of [`format_public_key`].
pub fn parse_public_key(text: &str) -> Result<PublicKey, DecodeError> {
    let (name, digits) = text
        .split_once(':')
        .ok_or_else(|| DecodeError::invalid("public key", "expected SCHEME:HEXADECIMAL"))?;
    let bytes = hex::decode(digits).map_err(|error| DecodeError::invalid("public key", error))?;
    PublicKey::decode(parse_scheme(name)?, &bytes)
        .map_err(|error| DecodeError::invalid("public key", error))
}

/// Parses a signature scheme's name.
pub fn parse_scheme(name: &str) -> Result<Scheme, DecodeError> {
    Scheme::from_name(name).ok_or_else(|| {
        DecodeError::invalid(
            "signature scheme",
            format!("{name:?} is not a supported name"),
        )
    })
}

/// Several times faster than the `hex` crate, which matters for the claims of acknowledgements.
fn encode_hex(bytes: &bytes::Bytes) -> String {
    HEXLOWER_PERMISSIVE.encode(bytes)
}

fn decode_hex(text: &str) -> Result<bytes::Bytes, DecodeError> {
    let result = HEXLOWER_PERMISSIVE.decode(text.as_bytes());
    result
        .map(bytes::Bytes::from)
        .map_err(|error| DecodeError::invalid("hexadecimal string", error))
}

fn parse_amount(text: &str) -> Result<u64, DecodeError> {
    text.parse()
        .ok()
        .filter(|amount: &u64| amount.to_string() == text)
        .ok_or_else(|| {
            let reason = format!(
                "{text:?} is not a decimal integer of minor units from 0 to {}",
                u64::MAX
            );
            DecodeError::invalid("amount", reason)
        })
}

macro_rules! define_string_form {
    ($(#[$attribute:meta])* $name:ident: $type:ty, $format:expr, $parse:expr) => {
        $(#[$attribute])*
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serializer, de::Error};

            pub fn serialize<S: Serializer>(value: &$type, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&$format(value))
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<$type, D::Error> {
                $parse(&String::deserialize(deserializer)?).map_err(D::Error::custom)
            }
        }
    };
}

define_string_form! {
    /// An amount as a decimal string, because many JSON parsers round integers above 2^53.
    amount: u64, u64::to_string, super::parse_amount
}
define_string_form! {
    /// A byte string as hexadecimal digits.
    hex_bytes: bytes::Bytes, super::encode_hex, super::decode_hex
}
define_string_form! {
    /// A public key in the form of [`format_public_key`].
    public_key: saltmarsh_crypto::PublicKey, super::format_public_key, super::parse_public_key
}
define_string_form! {
    /// A signature scheme as its name.
    scheme: saltmarsh_crypto::Scheme, ToString::to_string, super::parse_scheme
}

macro_rules! define_optional_string_form {
    ($(#[$attribute:meta])* $name:ident: $type:ty, $format:expr, $parse:expr) => {
        $(#[$attribute])*
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

            pub fn serialize<S: Serializer>(value: &Option<$type>, serializer: S) -> Result<S::Ok, S::Error> {
                value.as_ref().map($format).serialize(serializer)
            }

            pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<$type>, D::Error> {
                let text = Option::<String>::deserialize(deserializer)?;
                text.as_deref().map($parse).transpose().map_err(D::Error::custom)
            }
        }
    };
}

define_optional_string_form! {
    /// An optional signature scheme as its name or `null`.
    optional_scheme: saltmarsh_crypto::Scheme, ToString::to_string, super::parse_scheme
}
define_optional_string_form! {
    /// An optional byte string as hexadecimal digits or `null`.
    optional_hex_bytes: bytes::Bytes, super::encode_hex, super::decode_hex
}
define_optional_string_form! {
    /// An optional public key in the form of [`format_public_key`], or `null`.
    optional_public_key: saltmarsh_crypto::PublicKey, super::format_public_key, super::parse_public_key
}

/// An array of public keys in the form of [`format_public_key`].
pub mod public_keys {
    use saltmarsh_crypto::PublicKey;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(keys: &[PublicKey], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(keys.iter().map(super::format_public_key))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<PublicKey>, D::Error> {
        let parse_key = |text: String| super::parse_public_key(&text).map_err(D::Error::custom);
        Vec::deserialize(deserializer)?
            .into_iter()
            .map(parse_key)
            .collect()
    }
}
