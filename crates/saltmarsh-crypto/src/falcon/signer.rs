//! Key generation and signing for both degrees.

use std::marker::PhantomData;

use fn_dsa::{
    DOMAIN_NONE, HASH_ID_ORIGINAL_FALCON, KeyPairGenerator, KeyPairGeneratorStandard, SigningKey,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use zeroize::Zeroizing;

use super::secret_key::check_ntru_equation;
use crate::{Signature, Signer, generate_seed, hash_parts};

const SIGNING_SEED_TAG: &[u8] = b"SM1:SEED";

pub(super) fn derive_secret_key(log_degree: u32, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
    let mut secret_key = Zeroizing::new(vec![0; fn_dsa::sign_key_size(log_degree)]);
    KeyPairGeneratorStandard::default().keygen(
        log_degree,
        &mut ChaCha20Rng::from_seed(*seed),
        &mut secret_key,
        &mut vec![0; fn_dsa::vrfy_key_size(log_degree)],
    );
    secret_key
}

/// Returns `None` unless `bytes` is a valid key of the degree of `K`.
pub(super) fn decode_secret_key<K: SigningKey + 'static>(bytes: &[u8]) -> Option<Box<dyn Signer>> {
    check_ntru_equation(K::decode(bytes)?.get_logn(), bytes)?;
    Some(Box::new(FalconSigner::<K>(
        Zeroizing::new(bytes.to_vec()),
        PhantomData,
    )))
}

/// A validated, encoded secret key.
///
/// The library's expanded key takes at least 59 KB and signs through `&mut self`. Expanding it for each
/// signature adds about 10% to the signing time and needs no lock.
struct FalconSigner<K>(Zeroizing<Vec<u8>>, PhantomData<fn() -> K>);

impl<K: SigningKey> FalconSigner<K> {
    fn expand_key(&self) -> K {
        K::decode(&self.0).expect("decode_secret_key validated the encoding")
    }

    /// Sampling twice from one seed for different messages leaks the secret key. The seed therefore
    /// depends on the key and on `message`, so that a repeated or known `entropy` is harmless.
    fn sign_with_entropy(&self, message: &[u8], entropy: &[u8; 32]) -> Signature {
        let seed = Zeroizing::new(hash_parts(&[SIGNING_SEED_TAG, &self.0, entropy, message]).0);
        let mut key = self.expand_key();
        let mut signature = vec![0; fn_dsa::signature_size(key.get_logn())];
        key.sign(
            &mut ChaCha20Rng::from_seed(*seed),
            &DOMAIN_NONE,
            &HASH_ID_ORIGINAL_FALCON,
            message,
            &mut signature,
        );
        signature.into()
    }
}

impl<K: SigningKey> Signer for FalconSigner<K> {
    fn encode_public_key(&self) -> Vec<u8> {
        let key = self.expand_key();
        let mut public_key = vec![0; fn_dsa::vrfy_key_size(key.get_logn())];
        key.to_verifying_key(&mut public_key);
        public_key
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.sign_with_entropy(message, &Zeroizing::new(generate_seed()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::falcon::NONCE_SIZE;

    #[test]
    fn nonce_depends_on_the_key_the_message_and_the_entropy() {
        let get_nonce = |key_byte, message: &[u8], entropy_byte| {
            let signer = FalconSigner::<fn_dsa::SigningKey512>(
                derive_secret_key(9, &[key_byte; 32]),
                PhantomData,
            );
            let signature = signer.sign_with_entropy(message, &[entropy_byte; 32]);
            signature.slice(1..=NONCE_SIZE)
        };
        let nonce = get_nonce(0, b"first", 0);
        assert_eq!(nonce, get_nonce(0, b"first", 0));
        assert_ne!(nonce, get_nonce(1, b"first", 0));
        assert_ne!(nonce, get_nonce(0, b"second", 0));
        assert_ne!(nonce, get_nonce(0, b"first", 1));
    }
}
