//! ML-DSA-44 (FIPS 204, pure mode, empty context), from the RustCrypto `ml-dsa` library.

use getrandom::SysRng;
use ml_dsa::{ExpandedSigningKey, MlDsa44 as Parameters, VerifyingKey};
use zeroize::Zeroizing;

use crate::{Signature, SignatureScheme, Signer, Verifier};

const CONTEXT: &[u8] = &[];

/// ML-DSA-44: 1,312-byte public keys and 2,420-byte signatures. The secret key is the 32-byte seed.
#[derive(Clone, Copy, Debug)]
pub struct MlDsa44;

impl SignatureScheme for MlDsa44 {
    fn id(&self) -> u8 {
        2
    }

    fn name(&self) -> &'static str {
        "ml-dsa-44"
    }

    fn signature_size(&self) -> usize {
        size_of::<ml_dsa::EncodedSignature<Parameters>>()
    }

    fn public_key_size(&self) -> usize {
        size_of::<ml_dsa::EncodedVerifyingKey<Parameters>>()
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(seed.to_vec())
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        let seed = bytes.try_into().ok()?;
        Some(Box::new(ExpandedSigningKey::<Parameters>::from_seed(seed)))
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        let encoded = bytes.try_into().ok()?;
        Some(Box::new(VerifyingKey::<Parameters>::decode(encoded)))
    }
}

impl Signer for ExpandedSigningKey<Parameters> {
    fn encode_public_key(&self) -> Vec<u8> {
        self.verifying_key().encode().to_vec()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let signature = self
            .sign_randomized(message, CONTEXT, &mut SysRng)
            .expect("the operating system provides random bytes");
        Signature::copy_from_slice(&signature.encode())
    }
}

impl Verifier for VerifyingKey<Parameters> {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        ml_dsa::Signature::try_from(signature)
            .is_ok_and(|signature| self.verify_with_context(message, CONTEXT, &signature))
    }
}
