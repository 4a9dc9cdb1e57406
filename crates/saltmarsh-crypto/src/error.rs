//! Errors for malformed keys and digests. No variant contains secret bytes.

/// A key or digest could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("{scheme} public key has {actual} bytes, expected {expected}")]
    PublicKeyLength {
        scheme: &'static str,
        actual: usize,
        expected: usize,
    },
    #[error("{scheme} public key has an invalid header or coefficient")]
    MalformedPublicKey { scheme: &'static str },
    #[error("secret key of {length} bytes is not a valid {scheme} key")]
    MalformedSecretKey { scheme: &'static str, length: usize },
    #[error("digest has {actual} characters, expected 64 hexadecimal digits")]
    DigestLength { actual: usize },
    #[error("digest has the non-hexadecimal character {character:?} at index {index}")]
    DigestCharacter { character: char, index: usize },
}
