//! Deterministic signature schemes that cost one hash.
//!
//! The public key equals the secret key, so they are secure only by convention: a simulated
//! adversary signs with the keys of Byzantine validators alone.

use std::sync::LazyLock;

use saltmarsh_crypto::{
    MlDsa44, Scheme, Signature, SignatureScheme, Signer, Verifier, Zeroizing, hash_parts,
    register_scheme,
};

const KEY_BYTES: usize = 8;
/// The rest of a longer signature is zero.
const MAX_TAG_BYTES: usize = 16;

struct HashScheme {
    id: u8,
    name: &'static str,
    signature_size: usize,
}

struct HashKey {
    bytes: [u8; KEY_BYTES],
    signature_size: usize,
}

/// Returns the scheme of genesis, and a second one for a scheme change.
///
/// The first call also replaces ML-DSA-44 in this process, because its signatures in validator
/// descriptors are randomized.
pub fn get_schemes() -> [Scheme; 2] {
    [SCHEMES[0], SCHEMES[1]]
}

/// Returns a scheme whose signatures need as much bandwidth as those of Falcon-512.
pub fn get_falcon_sized_scheme() -> Scheme {
    SCHEMES[2]
}

static SCHEMES: LazyLock<[Scheme; 3]> = LazyLock::new(|| {
    let register = |id, name, signature_size| {
        register_scheme(Box::leak(Box::new(HashScheme {
            id,
            name,
            signature_size,
        })));
        Scheme::from_id(id).expect("the scheme was just registered")
    };
    register(MlDsa44.id(), MlDsa44.name(), 8);
    [
        register(200, "hash-8", 8),
        register(201, "hash-12", 12),
        register(202, "hash-padded", Scheme::falcon512().signature_size()),
    ]
});

impl HashScheme {
    fn decode_key(&self, bytes: &[u8]) -> Option<Box<HashKey>> {
        Some(Box::new(HashKey {
            bytes: bytes.try_into().ok()?,
            signature_size: self.signature_size,
        }))
    }
}

impl SignatureScheme for HashScheme {
    fn id(&self) -> u8 {
        self.id
    }

    fn name(&self) -> &'static str {
        self.name
    }

    fn signature_size(&self) -> usize {
        self.signature_size
    }

    fn public_key_size(&self) -> usize {
        KEY_BYTES
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(seed[..KEY_BYTES].to_vec())
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        Some(self.decode_key(bytes)?)
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        Some(self.decode_key(bytes)?)
    }
}

impl HashKey {
    fn compute_signature(&self, message: &[u8]) -> Vec<u8> {
        let tag_size = self.signature_size.min(MAX_TAG_BYTES);
        let mut signature = vec![0; self.signature_size];
        signature[..tag_size].copy_from_slice(&hash_parts(&[&self.bytes, message]).0[..tag_size]);
        signature
    }
}

impl Signer for HashKey {
    fn encode_public_key(&self) -> Vec<u8> {
        self.bytes.to_vec()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.compute_signature(message).into()
    }
}

impl Verifier for HashKey {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        self.compute_signature(message) == signature
    }
}
