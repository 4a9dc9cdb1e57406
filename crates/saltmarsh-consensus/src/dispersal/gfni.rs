//! The library's field operations with AVX-512 and GFNI. The results are the same.
//!
//! A chunk holds the low bytes of 32 symbols and then their high bytes. Multiplication by a constant
//! is linear over GF(2), so each byte of a product is the sum of two 8-by-8 bit matrix products.

use std::arch::x86_64::*;
use std::array;
use std::sync::LazyLock;

use fearless_simd::{Avx512, Level, SimdFrom, kernel, u8x64, u64x8};
use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};

use super::engine::{Chunk, add_derivative};

/// The bit matrices from the low to the low byte, high to high, high to low, and low to high.
type Matrices = [u64; 4];

/// The matrices of each factor with one nonzero nibble, by that nibble's index and value.
static NIBBLE_MATRICES: LazyLock<[[Matrices; 16]; 4]> = LazyLock::new(|| {
    array::from_fn(|index| array::from_fn(|value| build_matrices(value << (4 * index))))
});

fn build_matrices(factor: usize) -> Matrices {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    [(0, 0), (8, 8), (8, 0), (0, 8)].map(|(input_shift, output_shift)| {
        // The instruction takes the row of output bit 0 from the most significant byte.
        let mut rows = [0; 8];
        for input_bit in (0..8).filter(|_| factor != 0) {
            let product = tables::mul(1 << (input_shift + input_bit), log[factor], exp, log);
            for (output_bit, row) in rows.iter_mut().enumerate() {
                *row |= ((product >> (output_shift + output_bit)) as u8 & 1) << input_bit;
            }
        }
        u64::from_be_bytes(rows)
    })
}

#[derive(Clone, Copy)]
pub(super) struct GfniEngine(Avx512);

impl GfniEngine {
    pub fn detect() -> Option<Self> {
        let avx512 = Level::new().as_avx512()?;
        LazyLock::force(&NIBBLE_MATRICES);
        tables::get_skew();
        Some(Self(avx512))
    }

    pub fn add_derivative(self, data: &mut ShardsRefMut) {
        add_vectorized_derivative(self.0, data);
    }

    /// Runs the butterflies between the shards at `distance` from each other.
    fn transform_layer<const IS_INVERSE: bool>(
        self,
        data: &mut ShardsRefMut,
        distance: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        for start in (0..truncated_size).step_by(2 * distance) {
            let factor = match tables::get_skew()[start + distance + skew_delta - 1] {
                GF_MODULUS => 0,
                logarithm => tables::get_exp_log().exp[usize::from(logarithm)],
            };
            run_butterflies::<IS_INVERSE>(self.0, data, start, distance, factor);
        }
    }
}

impl Engine for GfniEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        start: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        let data = &mut data.split_at_mut(start).1;
        for layer in (0..size.ilog2()).rev() {
            self.transform_layer::<false>(data, 1 << layer, truncated_size, skew_delta);
        }
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        start: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        let data = &mut data.split_at_mut(start).1;
        for layer in 0..size.ilog2() {
            self.transform_layer::<true>(data, 1 << layer, truncated_size, skew_delta);
        }
    }

    fn mul(&self, chunks: &mut [Chunk], logarithm: GfElement) {
        let factor = tables::get_exp_log().exp[usize::from(logarithm)];
        multiply_chunks(self.0, chunks, factor);
    }
}

#[inline(always)]
fn load_chunk(avx512: Avx512, chunk: &Chunk) -> __m512i {
    u8x64::simd_from(avx512, *chunk).into()
}

#[inline(always)]
fn store_chunk(avx512: Avx512, vector: __m512i, chunk: &mut Chunk) {
    *chunk = u8x64::simd_from(avx512, vector).into();
}

/// Returns the matrices of `factor` for a chunk, and for a chunk with its halves exchanged.
#[inline(always)]
fn load_matrices(avx512: Avx512, factor: GfElement) -> [__m512i; 2] {
    let mut sum = Matrices::default();
    for (index, table) in NIBBLE_MATRICES.iter().enumerate() {
        let matrices = table[usize::from(factor >> (4 * index)) % 16];
        sum = array::from_fn(|index| sum[index] ^ matrices[index]);
    }
    [0, 2].map(|first| {
        let lanes: [u64; 8] = array::from_fn(|lane| sum[first + lane / 4]);
        u64x8::simd_from(avx512, lanes).into()
    })
}

#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn multiply_vector(vector: __m512i, matrices: [__m512i; 2]) -> __m512i {
    let exchanged = _mm512_shuffle_i64x2::<0b01_00_11_10>(vector, vector);
    _mm512_xor_si512(
        _mm512_gf2p8affine_epi64_epi8::<0>(vector, matrices[0]),
        _mm512_gf2p8affine_epi64_epi8::<0>(exchanged, matrices[1]),
    )
}

kernel!(
    fn multiply_chunks(avx512: Avx512, chunks: &mut [Chunk], factor: GfElement) {
        let matrices = load_matrices(avx512, factor);
        for chunk in chunks {
            let product = multiply_vector(load_chunk(avx512, chunk), matrices);
            store_chunk(avx512, product, chunk);
        }
    }
);

kernel!(
    fn run_butterflies<const IS_INVERSE: bool>(
        avx512: Avx512,
        data: &mut ShardsRefMut<'_>,
        start: usize,
        distance: usize,
        factor: GfElement,
    ) {
        let matrices = load_matrices(avx512, factor);
        for index in start..start + distance {
            let (left_shard, right_shard) = data.dist2_mut(index, distance);
            for (left_chunk, right_chunk) in left_shard.iter_mut().zip(right_shard) {
                let mut left = load_chunk(avx512, left_chunk);
                let mut right = load_chunk(avx512, right_chunk);
                if IS_INVERSE {
                    right = _mm512_xor_si512(right, left);
                    left = _mm512_xor_si512(left, multiply_vector(right, matrices));
                } else {
                    left = _mm512_xor_si512(left, multiply_vector(right, matrices));
                    right = _mm512_xor_si512(right, left);
                }
                store_chunk(avx512, left, left_chunk);
                store_chunk(avx512, right, right_chunk);
            }
        }
    }
);

kernel!(
    fn add_vectorized_derivative(_avx512: Avx512, data: &mut ShardsRefMut<'_>) {
        add_derivative(data);
    }
);
