//! Falcon-512 in which a batch's signature covers a constant instead of the batch.
//!
//! Signing takes a hundred times as long as verifying, so the generator signs once per participant.
//! Verification does the same work as for a real signature. Votes are unaffected.

use saltmarsh_crypto::{
    Falcon512, SignatureScheme, Signer, Verifier, VerifyItem, Zeroizing, register_scheme,
};

/// It has the length of a batch's signing message.
pub const CONSTANT_MESSAGE: &[u8] = &[0; 72];
const BATCH_SIGNING_TAG: &[u8] = b"SM1:BTCH";

pub fn register_constant_message_scheme() {
    register_scheme(&ConstantMessageFalcon);
}

struct ConstantMessageFalcon;

impl SignatureScheme for ConstantMessageFalcon {
    fn verify_batch(&self, items: &[VerifyItem<'_>]) -> Vec<bool> {
        let mut items = items.to_vec();
        for item in &mut items {
            if item.message.starts_with(BATCH_SIGNING_TAG) {
                item.message = CONSTANT_MESSAGE;
            }
        }
        Falcon512.verify_batch(&items)
    }

    fn decode_public_key(&self, bytes: &[u8]) -> Option<Box<dyn Verifier>> {
        Falcon512.decode_public_key(bytes)
    }

    fn decode_secret_key(&self, bytes: &[u8]) -> Option<Box<dyn Signer>> {
        Falcon512.decode_secret_key(bytes)
    }

    fn derive_secret_key(&self, seed: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        Falcon512.derive_secret_key(seed)
    }

    fn public_key_size(&self) -> usize {
        Falcon512.public_key_size()
    }

    fn signature_size(&self) -> usize {
        Falcon512.signature_size()
    }

    fn name(&self) -> &'static str {
        Falcon512.name()
    }

    fn id(&self) -> u8 {
        Falcon512.id()
    }
}
