//! Selects the fastest implementation of the code's field operations for this processor.

use reed_solomon_simd::engine::utils::xor_within;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GfElement, ShardsRefMut};

#[cfg(target_arch = "x86_64")]
use super::gfni::GfniEngine;

pub(super) const CHUNK_BYTES: usize = 64;

pub(super) type Chunk = [u8; CHUNK_BYTES];

pub(super) enum FieldEngine {
    #[cfg(target_arch = "x86_64")]
    Gfni(GfniEngine),
    Library(DefaultEngine),
}

impl FieldEngine {
    /// The first call builds tables, for up to 15 ms.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = GfniEngine::detect() {
            return Self::Gfni(engine);
        }
        Self::Library(DefaultEngine::new())
    }

    fn get_engine(&self) -> &dyn Engine {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Gfni(engine) => engine,
            Self::Library(engine) => engine,
        }
    }

    pub fn add_derivative(&self, data: &mut ShardsRefMut) {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Gfni(engine) => engine.add_derivative(data),
            Self::Library(_) => add_derivative(data),
        }
    }
}

/// Adds its formal derivative to the polynomial with the coefficients `data`.
#[inline(always)]
pub(super) fn add_derivative(data: &mut ShardsRefMut) {
    for index in 1..data.len() {
        let width = 1 << index.trailing_zeros();
        xor_within(data, index - width, index, width);
    }
}

impl Engine for FieldEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        start: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.get_engine()
            .fft(data, start, size, truncated_size, skew_delta);
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        start: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.get_engine()
            .ifft(data, start, size, truncated_size, skew_delta);
    }

    fn mul(&self, chunks: &mut [Chunk], logarithm: GfElement) {
        self.get_engine().mul(chunks, logarithm);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use reed_solomon_simd::engine::Naive;

    use super::*;

    /// Multiplication is linear, so the symbols with one set bit determine all products.
    #[test]
    fn every_product_matches_the_reference_engine() {
        let mut basis = [0; CHUNK_BYTES];
        for index in 0..CHUNK_BYTES / 2 {
            [basis[index], basis[CHUNK_BYTES / 2 + index]] = (1_u16 << (index % 16)).to_le_bytes();
        }
        let (engine, reference_engine) = (FieldEngine::detect(), Naive::new());
        for logarithm in 0..=GfElement::MAX {
            let (mut actual, mut expected) = ([basis], [basis]);
            engine.mul(&mut actual, logarithm);
            reference_engine.mul(&mut expected, logarithm);
            assert_eq!(actual, expected, "logarithm {logarithm}");
        }
    }

    proptest! {
        #[test]
        fn transforms_match_the_reference_engine(
            bytes in vec(any::<u8>(), 40 * 2 * CHUNK_BYTES),
            start in 0..=8_usize,
            truncated_size in 1..=32_usize,
            skew_delta in 0..2048_usize,
            is_inverse: bool,
        ) {
            let size = truncated_size.next_power_of_two();
            let run_transform = |engine: &dyn Engine| {
                let mut chunks = bytes.as_chunks().0.to_vec();
                let data = &mut ShardsRefMut::new(40, 2, &mut chunks);
                data.zero(start + truncated_size..);
                match is_inverse {
                    true => engine.ifft(data, start, size, truncated_size, skew_delta),
                    false => engine.fft(data, start, size, truncated_size, skew_delta),
                }
                chunks.truncate(2 * (start + truncated_size));
                chunks
            };
            prop_assert_eq!(run_transform(&FieldEngine::detect()), run_transform(&Naive::new()));
        }
    }
}
