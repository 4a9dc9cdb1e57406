//! The canonical binary encoding.
//!
//! Fixed-width integers are big-endian. Lengths and counts are minimal unsigned LEB128 varints.
//! An option is a 0 byte, or a 1 byte followed by the value. Decoders reject every other form, and
//! allocate in proportion to the input that they have read.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, PublicKey, Scheme};

/// Largest encoded string, in bytes.
pub const MAX_STRING_BYTES: usize = 255;
/// Largest signature of any scheme, in bytes.
pub const MAX_SIGNATURE_BYTES: usize = 2420;
/// Largest number of list items allocated before they are decoded.
const MAX_PREALLOCATED_ITEMS: usize = 4096;

/// The reason why bytes are not a canonical encoding.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("input is truncated: {needed} bytes needed at offset {offset}")]
    Truncated { offset: usize, needed: usize },
    #[error("{count} trailing bytes follow the value")]
    TrailingBytes { count: usize },
    #[error("{field} {value} exceeds the limit {limit}")]
    LimitExceeded {
        field: &'static str,
        value: u64,
        limit: u64,
    },
    #[error("{field} has the unsupported value {value}")]
    Unsupported { field: &'static str, value: u64 },
    #[error("{field} is invalid: {reason}")]
    Invalid { field: &'static str, reason: String },
}

impl DecodeError {
    /// Reports an unknown tag or version.
    pub fn unsupported(field: &'static str, value: impl Into<u64>) -> Self {
        Self::Unsupported {
            field,
            value: value.into(),
        }
    }

    /// Reports a value that violates a constraint of its format.
    pub fn invalid(field: &'static str, reason: impl ToString) -> Self {
        Self::Invalid {
            field,
            reason: reason.to_string(),
        }
    }
}

/// A value with a canonical encoding.
pub trait Encode {
    /// Appends the encoding to `output`.
    fn encode(&self, output: &mut Vec<u8>);

    /// Returns the encoding.
    fn to_bytes(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode(&mut output);
        output
    }
}

/// A value that can be decoded from untrusted bytes without a panic.
pub trait Decode: Sized {
    /// Decodes one value and advances `reader` past it.
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError>;

    /// Decodes the whole of `bytes`. Byte strings in the result share its allocation.
    fn from_bytes(bytes: impl Into<Bytes>) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes.into());
        let value = Self::decode(&mut reader)?;
        reader.finish()?;
        Ok(value)
    }

    /// Decodes a copy of the whole of `bytes`.
    fn from_slice(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::from_bytes(Bytes::copy_from_slice(bytes))
    }
}

/// A cursor over encoded bytes.
pub struct Reader {
    input: Bytes,
    offset: usize,
}

impl Reader {
    pub fn new(input: Bytes) -> Self {
        Self { input, offset: 0 }
    }

    /// The number of bytes consumed.
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// The number of bytes not yet consumed.
    pub fn remaining(&self) -> usize {
        self.input.len() - self.offset
    }

    /// Fails unless all input was consumed.
    pub fn finish(self) -> Result<(), DecodeError> {
        match self.remaining() {
            0 => Ok(()),
            count => Err(DecodeError::TrailingBytes { count }),
        }
    }

    /// Returns the bytes consumed since `start_offset`, without copying.
    pub fn slice_from(&self, start_offset: usize) -> Bytes {
        self.input.slice(start_offset..self.offset)
    }

    #[inline]
    pub fn read<T: Decode>(&mut self) -> Result<T, DecodeError> {
        T::decode(self)
    }

    #[inline]
    pub fn read_slice(&mut self, length: usize) -> Result<&[u8], DecodeError> {
        let offset = self.offset;
        if length > self.remaining() {
            return Err(DecodeError::Truncated {
                offset,
                needed: length,
            });
        }
        self.offset += length;
        Ok(&self.input[offset..self.offset])
    }

    /// Consumes the next byte if it is `marker`, and returns whether it was.
    #[inline]
    pub fn skip_marker(&mut self, marker: u8) -> bool {
        let is_present = self.input.get(self.offset) == Some(&marker);
        self.offset += usize::from(is_present);
        is_present
    }

    /// Reads exactly `length` bytes, without copying.
    pub fn read_raw(&mut self, length: usize) -> Result<Bytes, DecodeError> {
        let start_offset = self.offset;
        self.read_slice(length)?;
        Ok(self.slice_from(start_offset))
    }

    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte: u8 = self.read()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                    break;
                }
                return Ok(value);
            }
        }
        Err(DecodeError::invalid(
            "varint",
            "not the minimal encoding of a 64-bit value",
        ))
    }

    /// Reads a varint that is at most `limit`.
    #[inline]
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, DecodeError> {
        let (value, limit) = (self.read_varint()?, limit as u64);
        if value > limit {
            return Err(DecodeError::LimitExceeded {
                field,
                value,
                limit,
            });
        }
        Ok(value as usize)
    }

    /// Reads a byte string written by [`write_bytes`], of at most `limit` bytes.
    pub fn read_bytes(&mut self, field: &'static str, limit: usize) -> Result<Bytes, DecodeError> {
        let length = self.read_count(field, limit)?;
        self.read_raw(length)
    }

    /// Reads a signature written by [`write_bytes`].
    pub fn read_signature(&mut self) -> Result<Bytes, DecodeError> {
        self.read_bytes("signature length", MAX_SIGNATURE_BYTES)
    }

    /// Reads a list written by [`write_list`], of at most `limit` items.
    pub fn read_list<T: Decode>(
        &mut self,
        field: &'static str,
        limit: usize,
    ) -> Result<Vec<T>, DecodeError> {
        let count = self.read_count(field, limit)?;
        let mut items = Vec::with_capacity(count.min(self.remaining()).min(MAX_PREALLOCATED_ITEMS));
        for _ in 0..count {
            items.push(self.read()?);
        }
        Ok(items)
    }
}

pub(crate) fn check_limit(
    field: &'static str,
    value: usize,
    limit: usize,
) -> Result<usize, DecodeError> {
    if value > limit {
        return Err(DecodeError::LimitExceeded {
            field,
            value: value as u64,
            limit: limit as u64,
        });
    }
    Ok(value)
}

#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends the length of `bytes`, then `bytes`.
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Appends the number of `items`, then each item.
pub fn write_list<T: Encode>(output: &mut Vec<u8>, items: &[T]) {
    write_varint(output, items.len() as u64);
    for item in items {
        item.encode(output);
    }
}

/// Implements [`Encode`] and [`Decode`] for a struct as the concatenation of the listed fields.
#[macro_export]
macro_rules! impl_struct_codec {
    ($name:ident { $($field:tt),+ $(,)? }) => {
        impl $crate::Encode for $name {
            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                $($crate::Encode::encode(&self.$field, output);)+
            }
        }

        impl $crate::Decode for $name {
            #[inline]
            fn decode(reader: &mut $crate::Reader) -> Result<Self, $crate::DecodeError> {
                Ok(Self { $($field: reader.read()?),+ })
            }
        }
    };
}

macro_rules! impl_integer_codec {
    ($($integer:ty),+) => {$(
        impl Encode for $integer {
            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&self.to_be_bytes());
            }
        }

        impl Decode for $integer {
            #[inline]
            fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
                reader.read().map(Self::from_be_bytes)
            }
        }
    )+};
}

impl_integer_codec!(u8, u16, u32, u64, u128);
impl_struct_codec!(Digest { 0 });

impl<const N: usize> Encode for [u8; N] {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }
}

impl<const N: usize> Decode for [u8; N] {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(reader
            .read_slice(N)?
            .try_into()
            .expect("the slice has N bytes"))
    }
}

impl Encode for bool {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(u8::from(*self));
    }
}

impl Decode for bool {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.read::<u8>()? {
            0 => Ok(false),
            1 => Ok(true),
            value => Err(DecodeError::unsupported("flag", value)),
        }
    }
}

impl<T: Encode> Encode for Option<T> {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.is_some().encode(output);
        if let Some(value) = self {
            value.encode(output);
        }
    }
}

impl<T: Decode> Decode for Option<T> {
    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read::<bool>()?.then(|| reader.read()).transpose()
    }
}

impl Encode for String {
    fn encode(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.as_bytes());
    }
}

impl Decode for String {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let bytes = reader.read_bytes("string length", MAX_STRING_BYTES)?;
        Self::from_utf8(bytes.to_vec()).map_err(|error| DecodeError::invalid("string", error))
    }
}

impl Encode for Scheme {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.id());
    }
}

impl Decode for Scheme {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id: u8 = reader.read()?;
        Self::from_id(id).ok_or(DecodeError::unsupported("signature scheme", id))
    }
}

impl Encode for PublicKey {
    fn encode(&self, output: &mut Vec<u8>) {
        self.scheme().encode(output);
        output.extend_from_slice(self.as_bytes());
    }
}

impl Decode for PublicKey {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let scheme: Scheme = reader.read()?;
        PublicKey::decode(scheme, reader.read_slice(scheme.public_key_size())?)
            .map_err(|error| DecodeError::invalid("public key", error))
    }
}
