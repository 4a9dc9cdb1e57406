//! The vector operations that the compiler cannot derive from scalar loops, and their portable form.
//!
//! Everything generic over [`Simd`] is `#[inline(always)]`, so that it is compiled with the target
//! features of the backend's entry point.

/// The largest [`Simd::LANE_COUNT`].
pub(super) const MAX_LANE_COUNT: usize = 8;

/// The number of 16-bit values that [`Simd::compress_below`] filters per call.
pub(super) const CHUNK_LENGTH: usize = 32;

/// Aligns a buffer to a cache line, which is also the widest vector.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Aligned<T>(pub T);

/// An instruction set. A value of the type proves that the processor supports it.
pub(super) trait Simd: Copy {
    const LANE_COUNT: usize;

    /// `LANE_COUNT` 64-bit words.
    type Words: Copy;

    /// Loads the first `LANE_COUNT` elements of `words`.
    fn load_words(self, words: [u64; MAX_LANE_COUNT]) -> Self::Words;

    /// The inverse of [`Self::load_words`]. Elements past `LANE_COUNT` are unspecified.
    fn store_words(self, words: Self::Words) -> [u64; MAX_LANE_COUNT];

    fn xor(self, left: Self::Words, right: Self::Words) -> Self::Words;

    /// Returns `!left & right`.
    fn and_not(self, left: Self::Words, right: Self::Words) -> Self::Words;

    fn rotate_left(self, words: Self::Words, bit_count: u32) -> Self::Words;

    /// Copies the `values` below `limit` to the start of `output`, in order, and returns their
    /// count. The rest of `output` is unspecified.
    fn compress_below(
        self,
        values: &[u16; CHUNK_LENGTH],
        limit: u16,
        output: &mut [u16; CHUNK_LENGTH],
    ) -> usize;

    /// Like [`Self::compress_below`], for an `output` of at least `CHUNK_LENGTH` elements.
    #[inline(always)]
    fn compress_into_slice(
        self,
        values: &[u16; CHUNK_LENGTH],
        limit: u16,
        output: &mut [u16],
    ) -> usize {
        let output = output
            .first_chunk_mut()
            .expect("output has CHUNK_LENGTH elements");
        self.compress_below(values, limit, output)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Portable;

impl Simd for Portable {
    const LANE_COUNT: usize = 1;
    type Words = u64;

    #[inline(always)]
    fn load_words(self, words: [u64; MAX_LANE_COUNT]) -> u64 {
        words[0]
    }

    #[inline(always)]
    fn store_words(self, word: u64) -> [u64; MAX_LANE_COUNT] {
        [word; MAX_LANE_COUNT]
    }

    #[inline(always)]
    fn xor(self, left: u64, right: u64) -> u64 {
        left ^ right
    }

    #[inline(always)]
    fn and_not(self, left: u64, right: u64) -> u64 {
        !left & right
    }

    #[inline(always)]
    fn rotate_left(self, word: u64, bit_count: u32) -> u64 {
        word.rotate_left(bit_count)
    }

    #[inline(always)]
    fn compress_below(
        self,
        values: &[u16; CHUNK_LENGTH],
        limit: u16,
        output: &mut [u16; CHUNK_LENGTH],
    ) -> usize {
        let mut output_count = 0;
        for &value in values {
            output[output_count] = value;
            output_count += usize::from(value < limit);
        }
        output_count
    }
}
