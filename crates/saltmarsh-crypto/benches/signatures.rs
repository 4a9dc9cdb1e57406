//! Times verification per signature, over 151 keys and distinct 80-byte messages.

mod support;

use saltmarsh_crypto::{FalconBackend, PublicKey, Scheme, SecretKey, VerifyItem};
use support::Comparison;

const SIGNATURE_COUNT: usize = 960;

fn main() {
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        let keys: Vec<_> = (0..151).map(|_| SecretKey::generate(scheme)).collect();
        let inputs: Vec<_> = keys
            .iter()
            .cycle()
            .take(SIGNATURE_COUNT)
            .map(|key| {
                let message: [u8; 80] = rand::random();
                (key.public_key(), message, key.sign(&message))
            })
            .collect();
        let items: &Vec<_> = &inputs
            .iter()
            .map(|(public_key, message, signature)| VerifyItem {
                public_key,
                message,
                signature,
            })
            .collect();

        let mut comparison = Comparison::default();
        comparison.add_operation("decode public key", || {
            assert!(
                items
                    .iter()
                    .all(|item| PublicKey::decode(scheme, item.public_key.as_bytes()).is_ok())
            );
        });
        comparison.add_operation("library", || assert!(items.iter().all(VerifyItem::verify)));
        for backend in FalconBackend::detect_all().filter(|_| scheme == Scheme::falcon512()) {
            for batch_size in [1, 2, 3, 8, 64] {
                comparison.add_operation(
                    format!("{}, batch size {batch_size}", backend.name()),
                    move || {
                        for batch in items.chunks(batch_size) {
                            assert!(!backend.verify_batch(batch).contains(&false));
                        }
                    },
                );
            }
        }
        comparison.print_timings(scheme.name(), SIGNATURE_COUNT);
    }
}
