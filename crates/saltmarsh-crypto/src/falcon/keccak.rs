//! The Keccak-f\[1600\] permutation of FIPS 202, on one independent state per vector lane.

use super::simd::{MAX_LANE_COUNT, Simd};
use crate::unroll::unroll;

/// The rotation of word `(x, y)` in the rho step is `ROTATIONS[y][x]`.
const ROTATIONS: [[u32; 5]; 5] = [
    [0, 1, 62, 28, 27],
    [36, 44, 6, 55, 20],
    [3, 10, 43, 25, 39],
    [41, 45, 15, 21, 8],
    [18, 2, 61, 56, 14],
];

/// The output of the shift register in FIPS 202, algorithm 5.
const ROUND_CONSTANTS: [u64; 24] = {
    let mut constants = [0; 24];
    let (mut register, mut index) = (1_u8, 0);
    while index < 24 * 7 {
        constants[index / 7] |= (register as u64 & 1) << ((1 << (index % 7)) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x71);
        index += 1;
    }
    constants
};

/// Permutes `state`, which holds word `(x, y)` at index `x + 5 * y`.
#[inline(always)]
pub(super) fn permute_state<S: Simd>(simd: S, mut state: [S::Words; 25]) -> [S::Words; 25] {
    for &round_constant in &ROUND_CONSTANTS {
        let input = state;
        let mut parities = [input[0]; 5];
        unroll!(x, [0, 1, 2, 3, 4], {
            parities[x] = input[x];
            unroll!(y, [1, 2, 3, 4], {
                parities[x] = simd.xor(parities[x], input[x + 5 * y]);
            });
        });
        unroll!(y, [0, 1, 2, 3, 4], {
            // Theta, rho and pi: word `(x, y)` comes from word `(x + 3 * y, x)`.
            let mut row = parities;
            unroll!(x, [0, 1, 2, 3, 4], {
                let column = (x + 3 * y) % 5;
                let rotated_parity = simd.rotate_left(parities[(column + 1) % 5], 1);
                let theta = simd.xor(parities[(column + 4) % 5], rotated_parity);
                row[x] =
                    simd.rotate_left(simd.xor(input[column + 5 * x], theta), ROTATIONS[x][column]);
            });
            unroll!(x, [0, 1, 2, 3, 4], {
                state[x + 5 * y] =
                    simd.xor(row[x], simd.and_not(row[(x + 1) % 5], row[(x + 2) % 5]));
            });
        });
        state[0] = simd.xor(state[0], simd.load_words([round_constant; MAX_LANE_COUNT]));
    }
    state
}
