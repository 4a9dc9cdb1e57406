//! Falcon-1024, entirely from the `fn-dsa` library.

use fn_dsa::{
    DOMAIN_NONE, FN_DSA_LOGN_1024, HASH_ID_ORIGINAL_FALCON, SigningKey1024, VerifyingKey,
    VerifyingKey1024,
};
use zeroize::Zeroizing;

use super::signer;
use crate::{SignatureScheme, Signer, Verifier};

/// Round-3 Falcon-1024: 1,793-byte public keys, 2,305-byte secret keys and 1,280-byte signatures.
#[derive(Clone, Copy, Debug)]
pub struct Falcon1024;

impl SignatureScheme for Falcon1024 {
    fn id(&self) -> u8 {
        3
    }

    fn name(&self) -> &'static str {
        "falcon-1024"
    }

    fn signature_size(&self) -> usize {
        fn_dsa::signature_size(FN_DSA_LOGN_1024)
    }

    fn public_key_size(&self) -> usize {
        fn_dsa::vrfy_key_size(FN_DSA_LOGN_1024)
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        signer::derive_secret_key(FN_DSA_LOGN_1024, seed)
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        signer::decode_secret_key::<SigningKey1024>(bytes)
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        Some(Box::new(LibraryVerifier(VerifyingKey1024::decode(bytes)?)))
    }
}

struct LibraryVerifier(VerifyingKey1024);

impl Verifier for LibraryVerifier {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        self.0
            .verify(signature, &DOMAIN_NONE, &HASH_ID_ORIGINAL_FALCON, message)
    }
}
