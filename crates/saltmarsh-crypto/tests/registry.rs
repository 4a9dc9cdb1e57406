//! Scheme registration. It changes process-wide state, so it has its own test binary.

use std::sync::atomic::{AtomicUsize, Ordering};

use saltmarsh_crypto::{
    Falcon512, Scheme, SecretKey, SignatureScheme, Signer, Verifier, VerifyItem, Zeroizing,
    register_scheme, verify_batch,
};

static VERIFIED_COUNT: AtomicUsize = AtomicUsize::new(0);

struct CountingFalcon(u8, &'static str);

impl SignatureScheme for CountingFalcon {
    fn id(&self) -> u8 {
        self.0
    }

    fn name(&self) -> &'static str {
        self.1
    }

    fn signature_size(&self) -> usize {
        Falcon512.signature_size()
    }

    fn public_key_size(&self) -> usize {
        Falcon512.public_key_size()
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        Falcon512.derive_secret_key(seed)
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        Falcon512.decode_secret_key(bytes)
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        Falcon512.decode_public_key(bytes)
    }

    fn verify_batch(&self, items: &[VerifyItem<'_>]) -> Vec<bool> {
        VERIFIED_COUNT.fetch_add(items.len(), Ordering::Relaxed);
        Falcon512.verify_batch(items)
    }
}

#[test]
fn registration_overrides_or_adds_an_id() {
    for implementation in &[
        CountingFalcon(1, "overridden"),
        CountingFalcon(200, "added"),
    ] {
        register_scheme(implementation);
        register_scheme(implementation);
        let scheme = Scheme::from_id(implementation.id()).unwrap();
        assert_eq!(Scheme::from_name(implementation.name()), Some(scheme));

        let key = SecretKey::generate(scheme);
        let item = VerifyItem {
            public_key: key.public_key(),
            message: b"vote",
            signature: &key.sign(b"vote"),
        };
        assert_eq!(verify_batch(&[item; 3]), [true; 3]);
        assert_eq!(VERIFIED_COUNT.swap(0, Ordering::Relaxed), 3);
    }
    assert_eq!(Scheme::falcon512().name(), "overridden");
    assert_eq!(Scheme::ml_dsa44().name(), "ml-dsa-44");
}
