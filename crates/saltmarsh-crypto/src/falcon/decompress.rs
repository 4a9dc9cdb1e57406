//! Falcon's `Decompress`, without data-dependent branches.
//!
//! A coefficient is coded as an 8-bit prefix (the sign and the low 7 bits of the magnitude),
//! `magnitude >> 7` zero bits, and a set stop bit. A code has at least 9 bits, so a byte contains at
//! most one stop bit. A finite automaton finds the stop bits with one shift per byte; the other
//! steps are data-parallel.

use super::simd::{Aligned, CHUNK_LENGTH, Simd};
use super::{COMPRESSED_SIZE, DEGREE};

/// The input with one leading byte, rounded up to whole chunks.
const PADDED_SIZE: usize = (1 + COMPRESSED_SIZE).next_multiple_of(CHUNK_LENGTH);
const MIN_CODE_BITS: u16 = 9;
const MAX_ZERO_COUNT: u16 = 2047 >> 7;
const NEGATIVE_ZERO_PREFIX: u16 = 0x80;
const NO_STOP_BIT: u16 = u16::MAX;
const STATE_BITS: u32 = 6;

/// A state is the number of prefix bits at the start of the next byte. That equals the stop bit's
/// position in the current byte (1 to 8, from the most significant bit), or 0 if it has none.
///
/// States are stored multiplied by `STATE_BITS`, so that the next state is in the low bits of
/// `TRANSITIONS[byte] >> state`.
static TRANSITIONS: [u64; 256] = {
    let mut transitions = [0; 256];
    let mut index = 0;
    while index < 256 * 8 {
        let (byte, state) = (index / 8, index as u32 % 8);
        let unary_bits = byte as u8 & (u8::MAX >> state);
        if unary_bits != 0 {
            let next_state = unary_bits.leading_zeros() + 1;
            transitions[byte] |= ((next_state * STATE_BITS) as u64) << (state * STATE_BITS);
        }
        index += 1;
    }
    transitions
};

/// Returns whether `encoded` is the canonical, zero-padded encoding of `DEGREE` coefficients of
/// magnitude at most 2,047, and if so writes them to `coefficients`.
#[inline(always)]
pub(super) fn decompress_polynomial<S: Simd>(
    simd: S,
    encoded: &[u8; COMPRESSED_SIZE],
    coefficients: &mut [i16; DEGREE],
) -> bool {
    // A sentinel stop bit before the input makes every prefix follow a stop bit.
    let Aligned(bytes) = &mut Aligned([0; PADDED_SIZE + 1]);
    bytes[0] = 1;
    bytes[1..=COMPRESSED_SIZE].copy_from_slice(encoded);

    let Aligned(states) = &mut Aligned([0; PADDED_SIZE]);
    let mut state = 0;
    for index in 0..PADDED_SIZE {
        state = TRANSITIONS[usize::from(bytes[index])].wrapping_shr(state as u32);
        states[index] = state as u16;
    }

    // For each byte, the bit offset and value of the prefix that follows its stop bit.
    let Aligned([byte_offsets, byte_prefixes]) = &mut Aligned([[0; PADDED_SIZE]; 2]);
    for index in 0..PADDED_SIZE {
        let position = states[index] % (1 << STATE_BITS) / STATE_BITS as u16;
        let marker = if position == 0 { NO_STOP_BIT } else { 0 };
        let window = (u16::from(bytes[index]) << 8) | u16::from(bytes[index + 1]);
        byte_offsets[index] = (8 * index as u16 + position) | marker;
        byte_prefixes[index] = ((window << position) >> 8) | marker;
    }

    let Aligned([offsets, prefixes]) = &mut Aligned([[0; PADDED_SIZE]; 2]);
    let mut stop_bit_count = 0;
    for (offset_chunk, prefix_chunk) in byte_offsets
        .as_chunks()
        .0
        .iter()
        .zip(byte_prefixes.as_chunks().0)
    {
        simd.compress_into_slice(offset_chunk, NO_STOP_BIT, &mut offsets[stop_bit_count..]);
        stop_bit_count +=
            simd.compress_into_slice(prefix_chunk, NO_STOP_BIT, &mut prefixes[stop_bit_count..]);
    }
    // A set padding bit is either in the prefix after the last code, or an additional stop bit.
    if stop_bit_count != DEGREE + 1 || prefixes[DEGREE] != 0 {
        return false;
    }

    let mut is_malformed = false;
    for index in 0..DEGREE {
        let prefix = prefixes[index];
        let zero_count = offsets[index + 1]
            .wrapping_sub(offsets[index])
            .wrapping_sub(MIN_CODE_BITS);
        is_malformed |= zero_count > MAX_ZERO_COUNT;
        is_malformed |= (zero_count == 0) & (prefix == NEGATIVE_ZERO_PREFIX);
        let magnitude = ((zero_count << 7) | (prefix & 0x7f)) as i16;
        coefficients[index] = if prefix & 0x80 == 0 {
            magnitude
        } else {
            magnitude.wrapping_neg()
        };
    }
    !is_malformed
}
