//! The protocol version of an epoch, and the version bytes of the formats.

use std::fmt;
use std::ops::RangeInclusive;

use saltmarsh_crypto::{PublicKey, Scheme};
use serde::{Deserialize, Serialize};

use crate::impl_struct_codec;

/// Selects the [rules](Self::rules) of one epoch. Every number is representable, so that a
/// build can recognize an epoch that it cannot execute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ProtocolVersion(pub u16);

impl_struct_codec!(ProtocolVersion { 0 });

impl ProtocolVersion {
    /// The protocol of release 0.1.0.
    pub const V1: Self = Self(1);
    /// The protocol of release 0.2.0.
    pub const V2: Self = Self(2);
    /// The protocol of release 0.3.0.
    pub const V3: Self = Self(3);
    /// The protocol of release 0.4.0.
    pub const V4: Self = Self(4);
    /// The protocol of release 0.5.0.
    pub const V5: Self = Self(5);
    /// The protocol of release 0.6.0.
    pub const V6: Self = Self(6);
    /// The version of new networks.
    pub const LATEST: Self = Self::V6;

    /// Returns the versions whose epochs this build can execute.
    pub fn get_supported_range() -> RangeInclusive<Self> {
        Self::V1..=Self::LATEST
    }

    pub fn check_supported(self) -> Result<(), UnsupportedProtocol> {
        Self::get_supported_range()
            .contains(&self)
            .then_some(())
            .ok_or(UnsupportedProtocol(self))
    }

    /// Returns the first version whose blocks can introduce `public_key`.
    pub fn get_minimum_for_key(public_key: &PublicKey) -> Self {
        match public_key.scheme() == Scheme::falcon1024() {
            true => Self::V3,
            false => Self::V1,
        }
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol_version {0} is outside the range {first} to {last} that this build supports",
    first = ProtocolVersion::get_supported_range().start(),
    last = ProtocolVersion::get_supported_range().end()
)]
pub struct UnsupportedProtocol(pub ProtocolVersion);

/// Defines the leading byte of a format, as an enumeration of the versions that can be decoded.
/// `$field` names the byte in errors.
#[macro_export]
macro_rules! define_format_version {
    ($(#[$attribute:meta])* $visibility:vis $name:ident($field:literal) {
        $($(#[$variant_attribute:meta])* $variant:ident = $number:literal),+ $(,)?
    }) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        $(#[$attribute])*
        $visibility enum $name {
            $($(#[$variant_attribute])* $variant = $number),+
        }

        impl From<$name> for u8 {
            fn from(version: $name) -> Self {
                version as Self
            }
        }

        impl TryFrom<u8> for $name {
            type Error = $crate::DecodeError;

            fn try_from(number: u8) -> Result<Self, Self::Error> {
                match number {
                    $($number => Ok(Self::$variant),)+
                    _ => Err($crate::DecodeError::unsupported($field, number)),
                }
            }
        }

        impl $crate::Encode for $name {
            fn encode(&self, output: &mut Vec<u8>) {
                output.push(*self as u8);
            }
        }

        impl $crate::Decode for $name {
            fn decode(reader: &mut $crate::Reader) -> Result<Self, $crate::DecodeError> {
                reader.read::<u8>()?.try_into()
            }
        }
    };
}
