//! Salts for Merkle leaves. One salt reveals neither its key nor another salt of that key.

use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};

use crate::Digest;

pub const SALT_BYTES: usize = 16;

pub type Salt = [u8; SALT_BYTES];

/// Returns the salts of `key` from index `first_index`. They are consecutive slices of the ChaCha20
/// keystream of RFC 8439 with a zero nonce and an initial counter of 0.
pub fn generate_salts(key: Digest, first_index: u32) -> impl Iterator<Item = Salt> {
    let mut keystream = start_keystream(key, first_index);
    std::iter::repeat_with(move || {
        let mut salt = Salt::default();
        for half in salt.as_chunks_mut().0 {
            *half = keystream.next_u64().to_le_bytes();
        }
        salt
    })
}

/// Like [`generate_salts`], and faster for many salts.
pub fn fill_salts(key: Digest, first_index: u32, salts: &mut [Salt]) {
    start_keystream(key, first_index).fill_bytes(salts.as_flattened_mut());
}

fn start_keystream(key: Digest, first_index: u32) -> ChaCha20Rng {
    const WORDS_PER_SALT: u128 = SALT_BYTES as u128 / 4;
    let mut keystream = ChaCha20Rng::from_seed(key.0);
    keystream.set_word_pos(u128::from(first_index) * WORDS_PER_SALT);
    keystream
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn salts_match_the_keystream_of_rfc_8439() {
        // Appendix A.1, test vector 4: its block counter is 2.
        let mut key = Digest::ZERO;
        key.0[1] = 0xff;
        let salts: Vec<_> = generate_salts(key, 8).take(2).flatten().collect();
        assert_eq!(
            hex::encode(salts),
            "72d54dfbf12ec44b362692df94137f328fea8da73990265ec1bbbea1ae9af0ca"
        );
    }

    #[test]
    fn first_index_equals_skipping_salts() {
        let key = Digest([7; 32]);
        for first_index in 0..40 {
            let expected = generate_salts(key, 0).skip(first_index as usize).take(40);
            assert!(expected.eq(generate_salts(key, first_index).take(40)));
            let mut salts = [Salt::default(); 40];
            fill_salts(key, first_index, &mut salts);
            assert!(generate_salts(key, first_index).take(40).eq(salts));
        }
    }
}
