//! Seeded mutation of encodings, for the decoders that checksums hide from corruption tests.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Calls `is_accepted` on mutations of `encoding`, and asserts that both results occur.
pub(crate) fn check_mutations(encoding: &[u8], is_accepted: impl Fn(Bytes) -> bool) {
    const CASE_COUNT: usize = 20_000;
    assert!(is_accepted(Bytes::copy_from_slice(encoding)));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..CASE_COUNT {
        let mut bytes = encoding.to_vec();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..encoding.len())] = random.random();
        }
        bytes.truncate(random.random_range(0..4 * encoding.len()));
        accepted_count += usize::from(is_accepted(bytes.into()));
    }
    assert!((1..CASE_COUNT).contains(&accepted_count));
}
