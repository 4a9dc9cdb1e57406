//! Round-3 Falcon with padded signatures.
//!
//! Key generation, signing and single verification use the `fn-dsa` library. Batch verification
//! of Falcon-512 uses the vectorized verifier in [`batch`].

mod batch;
mod decompress;
mod degree_1024;
mod hash_to_point;
mod keccak;
mod ntt;
mod secret_key;
mod signer;
mod simd;
#[cfg(target_arch = "x86_64")]
mod x86;

use fn_dsa::{
    DOMAIN_NONE, FN_DSA_LOGN_512, HASH_ID_ORIGINAL_FALCON, SigningKey512, VerifyingKey,
    VerifyingKey512,
};
use zeroize::Zeroizing;

pub use self::batch::FalconBackend;
pub use self::degree_1024::Falcon1024;
use self::ntt::TransformedKey;
use crate::{SignatureScheme, Signer, Verifier, VerifyItem};

const DEGREE: usize = 1 << FN_DSA_LOGN_512;
const MODULUS: u16 = 12_289;
const SIGNATURE_SIZE: usize = fn_dsa::signature_size(FN_DSA_LOGN_512);
const NONCE_SIZE: usize = 40;
const COMPRESSED_SIZE: usize = SIGNATURE_SIZE - 1 - NONCE_SIZE;
const PUBLIC_KEY_SIZE: usize = fn_dsa::vrfy_key_size(FN_DSA_LOGN_512);

/// Round-3 Falcon-512: 897-byte public keys, 1,281-byte secret keys and 666-byte signatures.
///
/// The scheme hashes neither a context nor the public key, so messages need a domain tag.
#[derive(Clone, Copy, Debug)]
pub struct Falcon512;

impl SignatureScheme for Falcon512 {
    fn id(&self) -> u8 {
        1
    }

    fn name(&self) -> &'static str {
        "falcon-512"
    }

    fn signature_size(&self) -> usize {
        SIGNATURE_SIZE
    }

    fn public_key_size(&self) -> usize {
        PUBLIC_KEY_SIZE
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        signer::derive_secret_key(FN_DSA_LOGN_512, seed)
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        signer::decode_secret_key::<SigningKey512>(bytes)
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        let library_key = VerifyingKey512::decode(bytes)?;
        let mut coefficients = [0; DEGREE];
        fn_dsa_comm::codec::modq_decode(bytes.get(1..)?, &mut coefficients)?;
        Some(Box::new(FalconVerifier {
            library_key,
            transformed_key: TransformedKey::new(&coefficients),
        }))
    }

    fn verify_batch(&self, items: &[VerifyItem<'_>]) -> Vec<bool> {
        let fastest = FalconBackend::detect_all().next();
        fastest
            .expect("the portable backend is always supported")
            .verify_batch(items)
    }
}

struct FalconVerifier {
    library_key: VerifyingKey512,
    transformed_key: TransformedKey,
}

impl Verifier for FalconVerifier {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        self.library_key
            .verify(signature, &DOMAIN_NONE, &HASH_ID_ORIGINAL_FALCON, message)
    }
}
