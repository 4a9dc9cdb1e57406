//! SHA-256 of two interleaved messages, with the x86 SHA extensions.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::sha256::{INITIAL_STATE, ROUND_CONSTANTS, encode_bit_length};
use super::{BLOCK_SIZE, Sha256Backend, count_blocks, count_max_blocks};
use crate::Digest;
use crate::unroll::unroll;

const LANE_COUNT: usize = 2;

/// The words `a, b, e, f` and `c, d, g, h`, each from the most significant element.
type State = [__m128i; 2];

pub(super) fn detect_backend() -> Option<Sha256Backend> {
    let is_supported = is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3");
    is_supported.then_some(Sha256Backend {
        name: "sha-ni",
        lane_count: LANE_COUNT,
        min_total_percent: 125,
        hash_group,
    })
}

#[target_feature(enable = "sha,ssse3")]
fn hash_group(prefix: u8, bodies: &[&[u8]], digests: &mut [Digest]) {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE.map(u32::cast_signed);
    let mut states = [[_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)]; LANE_COUNT];
    let mut buffers = [[0; BLOCK_SIZE]; LANE_COUNT];
    for block_index in 0..count_max_blocks(bodies) {
        let mut blocks = [&[0; BLOCK_SIZE]; LANE_COUNT];
        for ((block, buffer), body) in blocks.iter_mut().zip(&mut buffers).zip(bodies) {
            *block = get_block(prefix, body, block_index, buffer);
        }
        compress_blocks(&mut states, blocks);
        for ((digest, state), body) in digests.iter_mut().zip(states).zip(bodies) {
            if block_index + 1 == count_blocks(body) {
                *digest = encode_state(state);
            }
        }
    }
}

#[target_feature(enable = "sha,ssse3")]
fn compress_blocks(states: &mut [State; LANE_COUNT], blocks: [&[u8; BLOCK_SIZE]; LANE_COUNT]) {
    // SAFETY: every bit pattern is valid for both types.
    let round_constants: [__m128i; 16] = unsafe { transmute(ROUND_CONSTANTS) };
    // SAFETY: every bit pattern is valid for both types.
    let mut schedules: [[__m128i; 4]; LANE_COUNT] = unsafe { transmute([*blocks[0], *blocks[1]]) };
    let byte_swap = _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
    let mut working_states = *states;
    unroll!(
        step,
        [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
        {
            unroll!(lane, [0, 1], {
                let schedule = &mut schedules[lane];
                schedule[step % 4] = if step < 4 {
                    _mm_shuffle_epi8(schedule[step % 4], byte_swap)
                } else {
                    let previous = schedule[(step + 3) % 4];
                    let partial =
                        _mm_sha256msg1_epu32(schedule[step % 4], schedule[(step + 1) % 4]);
                    let addend = _mm_alignr_epi8::<4>(previous, schedule[(step + 2) % 4]);
                    _mm_sha256msg2_epu32(_mm_add_epi32(partial, addend), previous)
                };
                let words = _mm_add_epi32(schedule[step % 4], round_constants[step]);
                let [abef, cdgh] = &mut working_states[lane];
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, words);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_unpackhi_epi64(words, words));
            });
        }
    );
    for (words, &addend) in states
        .as_flattened_mut()
        .iter_mut()
        .zip(working_states.as_flattened())
    {
        *words = _mm_add_epi32(*words, addend);
    }
}

#[target_feature(enable = "ssse3")]
fn encode_state([abef, cdgh]: State) -> Digest {
    let reversal = _mm_set_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f);
    let abcd = _mm_shuffle_epi8(_mm_unpackhi_epi64(cdgh, abef), reversal);
    let efgh = _mm_shuffle_epi8(_mm_unpacklo_epi64(cdgh, abef), reversal);
    // SAFETY: every bit pattern is valid for both types.
    Digest(unsafe { transmute::<[__m128i; 2], [u8; 32]>([abcd, efgh]) })
}

/// Returns block `block_index` of the padded message `prefix || body`, or zeros past its end.
///
/// A block that lies within `body` is borrowed. Any other is assembled in `buffer`.
#[inline(always)]
pub(super) fn get_block<'a>(
    prefix: u8,
    body: &'a [u8],
    block_index: usize,
    buffer: &'a mut [u8; BLOCK_SIZE],
) -> &'a [u8; BLOCK_SIZE] {
    let offset = usize::from(block_index == 0);
    let remaining = body.get(block_index * BLOCK_SIZE + offset - 1..);
    if offset == 0
        && let Some(block) = remaining.and_then(<[u8]>::first_chunk)
    {
        return block;
    }
    buffer.fill(0);
    if offset == 1 {
        buffer[0] = prefix;
    }
    if let Some(remaining) = remaining {
        if offset + remaining.len() >= BLOCK_SIZE {
            buffer[1..].copy_from_slice(&remaining[..BLOCK_SIZE - 1]);
        } else {
            buffer[offset..offset + remaining.len()].copy_from_slice(remaining);
            buffer[offset + remaining.len()] = 0x80;
        }
    }
    if block_index + 1 == count_blocks(body) {
        buffer[BLOCK_SIZE - 8..].copy_from_slice(&encode_bit_length(body));
    }
    buffer
}
