//! `network.verify_cost_us`: Falcon-512 with each verification padded to a minimum CPU time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use saltmarsh_crypto::{Falcon512, SignatureScheme, Signer, Verifier, Zeroizing, register_scheme};

/// Affects the keys that are decoded afterwards.
pub fn register_padded_scheme(cost: Duration) {
    register_scheme(Box::leak(Box::new(PaddedFalcon { cost })));
}

struct PaddedFalcon {
    cost: Duration,
}

impl SignatureScheme for PaddedFalcon {
    fn id(&self) -> u8 {
        Falcon512.id()
    }

    fn name(&self) -> &'static str {
        Falcon512.name()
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
        let inner = Falcon512.decode_public_key(bytes)?;
        Some(Box::new(PaddedVerifier {
            inner,
            cost: self.cost,
        }))
    }
}

struct PaddedVerifier {
    inner: Box<dyn Verifier>,
    cost: Duration,
}

impl Verifier for PaddedVerifier {
    fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        let deadline = get_thread_cpu_time() + self.cost;
        let is_valid = self.inner.verify(message, signature);
        while get_thread_cpu_time() < deadline {
            std::hint::spin_loop();
        }
        is_valid
    }
}

fn get_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pads_cpu_time_and_keeps_the_verdict() {
        let scheme = PaddedFalcon {
            cost: Duration::from_millis(5),
        };
        let signer = scheme
            .decode_secret_key(&scheme.derive_secret_key(&[1; 32]))
            .unwrap();
        let verifier = scheme
            .decode_public_key(&signer.encode_public_key())
            .unwrap();
        let signature = signer.sign(b"signed");
        let start_time = get_thread_cpu_time();
        assert!(verifier.verify(b"signed", &signature));
        assert!(!verifier.verify(b"other", &signature));
        assert!(get_thread_cpu_time() - start_time >= 2 * scheme.cost);
    }
}
