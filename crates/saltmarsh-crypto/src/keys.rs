//! Scheme-independent keys and batch verification.

use std::fmt;
use std::sync::Arc;

use zeroize::Zeroizing;

use crate::{CryptoError, Scheme, Signer, Verifier, generate_seed, hash_bytes};

/// An encoded signature. Signing is randomized, so equal messages have different signatures.
pub type Signature = bytes::Bytes;

/// A decoded public key. Clones share one allocation.
#[derive(Clone)]
pub struct PublicKey(Arc<PublicKeyInner>);

struct PublicKeyInner {
    scheme: Scheme,
    encoded: Box<[u8]>,
    verifier: Box<dyn Verifier>,
}

impl PublicKey {
    pub fn decode(scheme: Scheme, bytes: &[u8]) -> Result<Self, CryptoError> {
        if bytes.len() != scheme.public_key_size() {
            return Err(CryptoError::PublicKeyLength {
                scheme: scheme.name(),
                actual: bytes.len(),
                expected: scheme.public_key_size(),
            });
        }
        let verifier = scheme.0.decode_public_key(bytes);
        let verifier = verifier.ok_or(CryptoError::MalformedPublicKey {
            scheme: scheme.name(),
        })?;
        Ok(Self(Arc::new(PublicKeyInner {
            scheme,
            encoded: bytes.into(),
            verifier,
        })))
    }

    pub fn scheme(&self) -> Scheme {
        self.0.scheme
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0.encoded
    }

    pub(crate) fn prefetch_fields(&self) {
        crate::prefetch::prefetch_value(&*self.0);
    }

    pub(crate) fn verifier(&self) -> &dyn Verifier {
        &*self.0.verifier
    }

    /// Verifies `signature` over `message` with the scheme's library.
    #[must_use]
    pub fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        signature.len() == self.scheme().signature_size()
            && self.0.verifier.verify(message, signature)
    }
}

impl PartialEq for PublicKey {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || (self.scheme() == other.scheme() && self.as_bytes() == other.as_bytes())
    }
}

impl Eq for PublicKey {}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fingerprint = hash_bytes(self.as_bytes());
        write!(formatter, "PublicKey({}, {fingerprint:.16})", self.scheme())
    }
}

/// A secret key, zeroized when its last clone is dropped. Signing takes no lock.
#[derive(Clone)]
pub struct SecretKey(Arc<SecretKeyInner>);

struct SecretKeyInner {
    encoded: Zeroizing<Vec<u8>>,
    signer: Box<dyn Signer>,
    public_key: PublicKey,
}

impl SecretKey {
    /// Generates a key. Panics if the operating system's random number generator fails.
    pub fn generate(scheme: Scheme) -> Self {
        Self::from_seed(scheme, &Zeroizing::new(generate_seed()))
    }

    /// Derives a key deterministically. `seed` is as sensitive as the key.
    pub fn from_seed(scheme: Scheme, seed: &[u8; 32]) -> Self {
        Self::decode(scheme, &scheme.0.derive_secret_key(seed))
            .expect("a derived secret key is well formed")
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn decode(scheme: Scheme, bytes: &[u8]) -> Result<Self, CryptoError> {
        let signer = scheme.0.decode_secret_key(bytes);
        let signer = signer.ok_or(CryptoError::MalformedSecretKey {
            scheme: scheme.name(),
            length: bytes.len(),
        })?;
        let public_key = PublicKey::decode(scheme, &signer.encode_public_key())?;
        Ok(Self(Arc::new(SecretKeyInner {
            encoded: Zeroizing::new(bytes.to_vec()),
            signer,
            public_key,
        })))
    }

    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        self.0.encoded.clone()
    }

    pub fn scheme(&self) -> Scheme {
        self.0.public_key.scheme()
    }

    pub fn public_key(&self) -> &PublicKey {
        &self.0.public_key
    }

    /// Signs `message` with fresh randomness. Panics if the operating system provides none.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.0.signer.sign(message)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey({}, redacted)", self.scheme())
    }
}

/// One input of [`verify_batch`].
#[derive(Clone, Copy, Debug)]
pub struct VerifyItem<'a> {
    pub public_key: &'a PublicKey,
    pub message: &'a [u8],
    pub signature: &'a [u8],
}

impl VerifyItem<'_> {
    /// Calls [`PublicKey::verify`].
    #[must_use]
    pub fn verify(&self) -> bool {
        self.public_key.verify(self.message, self.signature)
    }
}

/// Returns [`VerifyItem::verify`] of each element of `items`, in order.
///
/// Items may differ in scheme, key and message. An invalid item does not affect the others.
#[must_use]
pub fn verify_batch(items: &[VerifyItem<'_>]) -> Vec<bool> {
    items
        .chunk_by(|left, right| left.public_key.scheme() == right.public_key.scheme())
        .flat_map(|run| run[0].public_key.scheme().0.verify_batch(run))
        .collect()
}
