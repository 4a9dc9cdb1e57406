//! SHA-256 of 16 messages, one per 32-bit lane of an AVX-512 register.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::sha256::{INITIAL_STATE, ROUND_CONSTANTS, encode_bit_length};
use super::{BLOCK_SIZE, Sha256Backend, count_blocks, count_max_blocks};
use crate::Digest;
use crate::unroll::unroll;

const LANE_COUNT: usize = 16;

// Truth tables for `vpternlogd`.
const PARITY: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

pub(super) fn detect_backend() -> Option<Sha256Backend> {
    is_x86_feature_detected!("avx512bw").then_some(Sha256Backend {
        name: "avx512",
        lane_count: LANE_COUNT,
        min_total_percent: match is_x86_feature_detected!("sha") {
            true => 1000,
            false => 600,
        },
        hash_group,
    })
}

#[target_feature(enable = "avx512bw")]
fn hash_group(prefix: u8, bodies: &[&[u8]], digests: &mut [Digest]) {
    let mut state = [_mm512_setzero_si512(); 8];
    for (words, initial_word) in state.iter_mut().zip(INITIAL_STATE) {
        *words = _mm512_set1_epi32(initial_word.cast_signed());
    }
    let mut blocks = [_mm512_setzero_si512(); LANE_COUNT];
    for block_index in 0..count_max_blocks(bodies) {
        let mut active_lanes = 0;
        for (lane, body) in bodies.iter().enumerate() {
            blocks[lane] = load_block(prefix, body, block_index);
            active_lanes |= u16::from(block_index < count_blocks(body)) << lane;
        }
        let addends = apply_rounds(state, transpose_big_endian(blocks));
        for (words, addend) in state.iter_mut().zip(addends) {
            *words = _mm512_mask_add_epi32(*words, active_lanes, *words, addend);
        }
    }
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    rows[..8].copy_from_slice(&state);
    for (digest, row) in digests.iter_mut().zip(&transpose_big_endian(rows)) {
        // SAFETY: every bit pattern is valid for both types.
        digest.0 = unsafe { transmute::<__m256i, [u8; 32]>(_mm512_castsi512_si256(*row)) };
    }
}

/// Returns block `block_index` of the padded message `prefix || body`, or zeros past its end.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load_block(prefix: u8, body: &[u8], block_index: usize) -> __m512i {
    let offset = block_index * BLOCK_SIZE;
    // The prefix takes the first byte of the message, so block 0 starts one byte before `body`.
    let source = body.as_ptr().wrapping_add(offset).wrapping_sub(1);
    let mut block = _mm512_setzero_si512();
    if let Some(remaining_size) = (1 + body.len()).checked_sub(offset) {
        let prefix_mask = u64::from(block_index == 0);
        let end_mask: u64 = if remaining_size < BLOCK_SIZE {
            1 << remaining_size
        } else {
            0
        };
        let body_mask = end_mask.wrapping_sub(1) & !prefix_mask;
        // SAFETY: `body_mask` selects only bytes of `body`, and other bytes are not accessed.
        block = unsafe { _mm512_maskz_loadu_epi8(body_mask, source.cast()) };
        if body_mask == u64::MAX {
            return block;
        }
        block = _mm512_mask_set1_epi8(block, prefix_mask, prefix.cast_signed());
        block = _mm512_mask_set1_epi8(block, end_mask, 0x80_u8.cast_signed());
    }
    let length_mask = u8::from(block_index + 1 == count_blocks(body)) << 7;
    _mm512_mask_set1_epi64(
        block,
        length_mask,
        i64::from_le_bytes(encode_bit_length(body)),
    )
}

/// Transposes a 16 by 16 matrix of 32-bit words and reverses the bytes of each word.
#[inline]
#[target_feature(enable = "avx512bw")]
fn transpose_big_endian(mut rows: [__m512i; 16]) -> [__m512i; 16] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    // A perfect shuffle rotates each word's 8-bit index by one bit; four exchange row and column.
    unroll!(_pass, [0, 1, 2, 3], {
        let input = rows;
        unroll!(index, [0, 1, 2, 3, 4, 5, 6, 7], {
            rows[2 * index] = _mm512_permutex2var_epi32(input[index], low, input[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(input[index], high, input[index + 8]);
        });
    });
    // Without `black_box`, the compiler merges both shuffles into a slower sequence.
    let byte_swap = std::hint::black_box(_mm512_set4_epi32(
        0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203,
    ));
    for row in &mut rows {
        *row = _mm512_shuffle_epi8(*row, byte_swap);
    }
    rows
}

/// Returns the working variables after the 64 rounds of FIPS 180-4, section 6.2.2.
#[target_feature(enable = "avx512bw")]
fn apply_rounds(mut state: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        unroll!(
            index,
            [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
            {
                let constant = _mm512_set1_epi32(constants[index].cast_signed());
                state = apply_round(state, _mm512_add_epi32(schedule[index], constant));
                if pass < 3 {
                    schedule[index] = expand_schedule(&schedule, index);
                }
            }
        );
    }
    state
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn apply_round([a, b, c, d, e, f, g, h]: [__m512i; 8], input: __m512i) -> [__m512i; 8] {
    let sigma0 = _mm512_ternarylogic_epi32::<PARITY>(
        _mm512_ror_epi32::<2>(a),
        _mm512_ror_epi32::<13>(a),
        _mm512_ror_epi32::<22>(a),
    );
    let sigma1 = _mm512_ternarylogic_epi32::<PARITY>(
        _mm512_ror_epi32::<6>(e),
        _mm512_ror_epi32::<11>(e),
        _mm512_ror_epi32::<25>(e),
    );
    let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
    let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
    let t1 = _mm512_add_epi32(_mm512_add_epi32(_mm512_add_epi32(h, input), choice), sigma1);
    let t2 = _mm512_add_epi32(sigma0, majority);
    let (next_a, next_e) = (_mm512_add_epi32(t1, t2), _mm512_add_epi32(t1, d));
    [next_a, a, b, c, next_e, e, f, g]
}

/// Returns the word 16 rounds after `schedule[index]`. `schedule` is a ring buffer.
#[inline]
#[target_feature(enable = "avx512bw")]
fn expand_schedule(schedule: &[__m512i; 16], index: usize) -> __m512i {
    let (older, newer) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let sigma0 = _mm512_ternarylogic_epi32::<PARITY>(
        _mm512_ror_epi32::<7>(older),
        _mm512_ror_epi32::<18>(older),
        _mm512_srli_epi32::<3>(older),
    );
    let sigma1 = _mm512_ternarylogic_epi32::<PARITY>(
        _mm512_ror_epi32::<17>(newer),
        _mm512_ror_epi32::<19>(newer),
        _mm512_srli_epi32::<10>(newer),
    );
    _mm512_add_epi32(
        _mm512_add_epi32(schedule[index], sigma0),
        _mm512_add_epi32(schedule[(index + 9) % 16], sigma1),
    )
}
