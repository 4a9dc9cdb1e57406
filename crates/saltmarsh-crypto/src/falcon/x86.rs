//! The AVX2 and AVX-512 implementations of [`Simd`]: all `unsafe` operations of the verifier.
//!
//! `detect` is the only constructor of each type, so `self` proves that its features are available.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::simd::{CHUNK_LENGTH, MAX_LANE_COUNT, Simd};

#[derive(Clone, Copy, Debug)]
pub(super) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then_some(Self(()))
    }

    /// Calls `operation`, which must be `#[inline(always)]` to be compiled with AVX2.
    pub fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi2,popcnt")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        // SAFETY: `self` proves that these features are available.
        unsafe { run_operation(operation) }
    }
}

/// For each 8-bit mask, the byte shuffle that moves the selected 16-bit elements to the start.
static COMPRESS_SHUFFLES: [[u16; 8]; 256] = {
    let mut shuffles = [[0; 8]; 256];
    let mut mask = 0_usize;
    while mask < 256 {
        let (mut remaining, mut index) = (mask, 0);
        while remaining != 0 {
            shuffles[mask][index] = 0x0100 + 0x0202 * remaining.trailing_zeros() as u16;
            remaining &= remaining - 1;
            index += 1;
        }
        mask += 1;
    }
    shuffles
};

impl Simd for Avx2 {
    const LANE_COUNT: usize = 4;
    type Words = __m256i;

    #[inline(always)]
    fn load_words(self, words: [u64; MAX_LANE_COUNT]) -> __m256i {
        // SAFETY: every bit pattern is valid for both types.
        unsafe { transmute::<[u64; 8], [__m256i; 2]>(words)[0] }
    }

    #[inline(always)]
    fn store_words(self, words: __m256i) -> [u64; MAX_LANE_COUNT] {
        // SAFETY: every bit pattern is valid for both types.
        unsafe { transmute([words; 2]) }
    }

    #[inline(always)]
    fn xor(self, left: __m256i, right: __m256i) -> __m256i {
        // SAFETY: `self` proves AVX2 support.
        unsafe { _mm256_xor_si256(left, right) }
    }

    #[inline(always)]
    fn and_not(self, left: __m256i, right: __m256i) -> __m256i {
        // SAFETY: `self` proves AVX2 support.
        unsafe { _mm256_andnot_si256(left, right) }
    }

    #[inline(always)]
    fn rotate_left(self, words: __m256i, bit_count: u32) -> __m256i {
        // SAFETY: `self` proves AVX2 support.
        unsafe {
            _mm256_or_si256(
                _mm256_sllv_epi64(words, _mm256_set1_epi64x(bit_count.into())),
                _mm256_srlv_epi64(words, _mm256_set1_epi64x((64 - bit_count).into())),
            )
        }
    }

    #[inline(always)]
    fn compress_below(
        self,
        values: &[u16; CHUNK_LENGTH],
        limit: u16,
        output: &mut [u16; CHUNK_LENGTH],
    ) -> usize {
        let mut output_count = 0;
        for chunk in values.as_chunks::<8>().0 {
            let destination = &mut output[output_count..output_count + 8];
            // SAFETY: `self` proves AVX2 support, and each pointer addresses eight `u16` values.
            unsafe {
                let vector = _mm_loadu_si128(chunk.as_ptr().cast());
                let rejected =
                    _mm_cmpeq_epi16(vector, _mm_max_epu16(vector, _mm_set1_epi16(limit as i16)));
                let mask = !_mm_movemask_epi8(_mm_packs_epi16(rejected, rejected)) as u8;
                let shuffle = _mm_loadu_si128(COMPRESS_SHUFFLES[usize::from(mask)].as_ptr().cast());
                _mm_storeu_si128(
                    destination.as_mut_ptr().cast(),
                    _mm_shuffle_epi8(vector, shuffle),
                );
                output_count += mask.count_ones() as usize;
            }
        }
        output_count
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        Avx2::detect()?;
        let is_supported = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi2");
        is_supported.then_some(Self(()))
    }

    /// Calls `operation`, which must be `#[inline(always)]` to be compiled with AVX-512.
    pub fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        // SAFETY: `self` proves that these features are available.
        unsafe { run_operation(operation) }
    }
}

impl Simd for Avx512 {
    const LANE_COUNT: usize = 8;
    type Words = __m512i;

    #[inline(always)]
    fn load_words(self, words: [u64; MAX_LANE_COUNT]) -> __m512i {
        // SAFETY: every bit pattern is valid for both types.
        unsafe { transmute(words) }
    }

    #[inline(always)]
    fn store_words(self, words: __m512i) -> [u64; MAX_LANE_COUNT] {
        // SAFETY: every bit pattern is valid for both types.
        unsafe { transmute(words) }
    }

    #[inline(always)]
    fn xor(self, left: __m512i, right: __m512i) -> __m512i {
        // SAFETY: `self` proves AVX-512 support.
        unsafe { _mm512_xor_si512(left, right) }
    }

    #[inline(always)]
    fn and_not(self, left: __m512i, right: __m512i) -> __m512i {
        // SAFETY: `self` proves AVX-512 support.
        unsafe { _mm512_andnot_si512(left, right) }
    }

    #[inline(always)]
    fn rotate_left(self, words: __m512i, bit_count: u32) -> __m512i {
        // SAFETY: `self` proves AVX-512 support.
        unsafe { _mm512_rolv_epi64(words, _mm512_set1_epi64(bit_count.into())) }
    }

    #[inline(always)]
    fn compress_below(
        self,
        values: &[u16; CHUNK_LENGTH],
        limit: u16,
        output: &mut [u16; CHUNK_LENGTH],
    ) -> usize {
        // SAFETY: `self` proves AVX-512 VBMI2 support, and both arrays have 64 bytes.
        unsafe {
            let vector = _mm512_loadu_si512(values.as_ptr().cast());
            let mask = _mm512_cmplt_epu16_mask(vector, _mm512_set1_epi16(limit as i16));
            _mm512_storeu_si512(
                output.as_mut_ptr().cast(),
                _mm512_mask_compress_epi16(vector, mask, vector),
            );
            mask.count_ones() as usize
        }
    }
}
