//! The signature scheme interface and the process-wide table of schemes.

use std::any::Any;
use std::fmt;
use std::sync::{LazyLock, PoisonError, RwLock};

use zeroize::Zeroizing;

use crate::{Falcon512, Falcon1024, MlDsa44, Signature, VerifyItem};

/// A signature scheme with fixed-size public keys and signatures.
pub trait SignatureScheme: Send + Sync {
    /// The identifier used in binary formats.
    fn id(&self) -> u8;

    /// The identifier used in text formats.
    fn name(&self) -> &'static str;

    fn signature_size(&self) -> usize;

    fn public_key_size(&self) -> usize;

    /// Returns an encoded secret key that depends only on `seed`.
    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>>;

    /// Returns `None` if `bytes` is malformed.
    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>>;

    /// Returns `None` if `bytes` is malformed.
    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>>;

    /// Returns [`VerifyItem::verify`] of each element of `items`, whose keys have this scheme's id.
    fn verify_batch(&self, items: &[VerifyItem<'_>]) -> Vec<bool> {
        items.iter().map(VerifyItem::verify).collect()
    }
}

/// A scheme's decoded secret key. It zeroizes its secrets on drop.
pub trait Signer: Send + Sync {
    fn encode_public_key(&self) -> Vec<u8>;

    fn sign(&self, message: &[u8]) -> Signature;
}

/// A scheme's decoded public key.
pub trait Verifier: Any + Send + Sync {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool;
}

/// At most one entry per id.
static SCHEMES: LazyLock<RwLock<Vec<Scheme>>> = LazyLock::new(|| {
    RwLock::new(vec![
        Scheme(&Falcon512),
        Scheme(&MlDsa44),
        Scheme(&Falcon1024),
    ])
});

/// Adds `implementation` to this process, replacing any scheme with the same id.
///
/// Call it at startup: existing [`Scheme`] handles and keys keep their implementation.
/// A wrapper around a built-in scheme delegates to [`Falcon512`] or [`MlDsa44`].
pub fn register_scheme(implementation: &'static dyn SignatureScheme) {
    let id = implementation.id();
    let mut schemes = SCHEMES.write().unwrap_or_else(PoisonError::into_inner);
    schemes.retain(|scheme| scheme.id() != id);
    schemes.push(Scheme(implementation));
}

/// A handle to a registered scheme. Handles with the same id are equal.
#[derive(Clone, Copy)]
pub struct Scheme(pub(crate) &'static dyn SignatureScheme);

impl Scheme {
    /// The scheme registered with id 1, by default [`Falcon512`].
    pub fn falcon512() -> Self {
        Self::from_id(Falcon512.id()).expect("built-in ids are always registered")
    }

    /// The scheme registered with id 2, by default [`MlDsa44`].
    pub fn ml_dsa44() -> Self {
        Self::from_id(MlDsa44.id()).expect("built-in ids are always registered")
    }

    /// The scheme registered with id 3, by default [`Falcon1024`].
    pub fn falcon1024() -> Self {
        Self::from_id(Falcon1024.id()).expect("built-in ids are always registered")
    }

    pub fn from_id(id: u8) -> Option<Self> {
        Self::find_registered(|scheme| scheme.id() == id)
    }

    /// Looks up a scheme by `name`, ignoring ASCII case.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::find_registered(|scheme| scheme.name().eq_ignore_ascii_case(name))
    }

    fn find_registered(predicate: impl FnMut(&Self) -> bool) -> Option<Self> {
        let schemes = SCHEMES.read().unwrap_or_else(PoisonError::into_inner);
        schemes.iter().copied().find(predicate)
    }

    pub fn id(self) -> u8 {
        self.0.id()
    }

    pub fn name(self) -> &'static str {
        self.0.name()
    }

    pub fn signature_size(self) -> usize {
        self.0.signature_size()
    }

    pub fn public_key_size(self) -> usize {
        self.0.public_key_size()
    }
}

impl PartialEq for Scheme {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Scheme {}

impl fmt::Display for Scheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

impl fmt::Debug for Scheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}
