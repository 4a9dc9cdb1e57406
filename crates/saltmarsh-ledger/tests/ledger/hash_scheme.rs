//! A signature scheme for tests that sign many batches.

use saltmarsh_crypto::{
    Scheme, Signature, SignatureScheme, Signer, Verifier, Zeroizing, hash_parts, register_scheme,
};

/// An insecure, fast scheme: a signature is the hash of the public key and the message.
struct HashScheme;
struct HashKey(Vec<u8>);

impl SignatureScheme for HashScheme {
    fn id(&self) -> u8 {
        201
    }
    fn name(&self) -> &'static str {
        "insecure-hash"
    }
    fn signature_size(&self) -> usize {
        32
    }
    fn public_key_size(&self) -> usize {
        32
    }
    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        seed.to_vec().into()
    }
    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        Some(Box::new(HashKey(bytes.to_vec())))
    }
    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        Some(Box::new(HashKey(bytes.to_vec())))
    }
}

impl Signer for HashKey {
    fn encode_public_key(&self) -> Vec<u8> {
        self.0.clone()
    }
    fn sign(&self, message: &[u8]) -> Signature {
        hash_parts(&[&self.0, message]).0.to_vec().into()
    }
}

impl Verifier for HashKey {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        self.sign(message) == signature
    }
}

pub fn register_hash_scheme() -> Scheme {
    register_scheme(&HashScheme);
    Scheme::from_id(HashScheme.id()).unwrap()
}
