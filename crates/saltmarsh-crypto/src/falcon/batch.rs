//! The vectorized Falcon-512 verifier.
//!
//! Its result equals the library's on every input. Signatures are verified individually; a batch
//! shares only the Keccak permutations. All inputs are public, so timing may depend on them.

use std::any::Any;

use super::decompress::decompress_polynomial;
use super::hash_to_point::{HashInput, Point, hash_to_points};
use super::ntt::{Polynomial, TransformedKey, reduce_centered};
use super::simd::{Aligned, MAX_LANE_COUNT, Portable, Simd};
#[cfg(target_arch = "x86_64")]
use super::x86::{Avx2, Avx512};
use super::{COMPRESSED_SIZE, DEGREE, FalconVerifier, MODULUS, NONCE_SIZE};
use crate::VerifyItem;
use crate::prefetch::prefetch_value;

const SIGNATURE_HEADER: u8 = 0x39;
const MAX_SQUARED_NORM: u64 = 34_034_726;

/// A batch verifier for an instruction set that this processor supports.
///
/// [`crate::verify_batch`] uses the fastest one. Tests and benchmarks select the others.
#[derive(Clone, Copy, Debug)]
pub struct FalconBackend(InstructionSet);

#[derive(Clone, Copy, Debug)]
enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Portable,
}

impl FalconBackend {
    /// Yields the supported backends, fastest first. The portable backend is always last.
    pub fn detect_all() -> impl Iterator<Item = Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            Avx512::detect().map(InstructionSet::Avx512),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(InstructionSet::Avx2),
            Some(InstructionSet::Portable),
        ];
        candidates.into_iter().flatten().map(Self)
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(_) => "avx2",
            InstructionSet::Portable => "portable",
        }
    }

    /// Returns [`VerifyItem::verify`] of each element of `items`, in order.
    #[must_use]
    pub fn verify_batch(self, items: &[VerifyItem<'_>]) -> Vec<bool> {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512(simd) => simd.run_vectorized(
                #[inline(always)]
                || verify_items(simd, items),
            ),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(simd) => simd.run_vectorized(
                #[inline(always)]
                || verify_items(simd, items),
            ),
            InstructionSet::Portable => verify_items(Portable, items),
        }
    }
}

/// Returns the nonce and the compressed polynomial, or `None` for a wrong header or length.
fn split_signature(signature: &[u8]) -> Option<(&[u8; NONCE_SIZE], &[u8; COMPRESSED_SIZE])> {
    let (nonce, compressed) = signature
        .strip_prefix(&[SIGNATURE_HEADER])?
        .split_first_chunk()?;
    Some((nonce, compressed.try_into().ok()?))
}

#[inline(always)]
fn verify_items<S: Simd>(simd: S, items: &[VerifyItem<'_>]) -> Vec<bool> {
    let mut results = vec![false; items.len()];
    let mut points = [Aligned([0; _]); MAX_LANE_COUNT];
    let mut hash_inputs = Vec::with_capacity(S::LANE_COUNT);
    let mut pending = Vec::with_capacity(S::LANE_COUNT);
    for item in items {
        item.public_key.prefetch_fields();
    }
    for (index, item) in items.iter().enumerate() {
        if let Some(later_item) = items.get(index + S::LANE_COUNT) {
            prefetch_value(later_item.signature);
        }
        let verifier: &dyn Any = item.public_key.verifier();
        match (
            verifier.downcast_ref::<FalconVerifier>(),
            split_signature(item.signature),
        ) {
            (Some(verifier), Some((nonce, compressed))) => {
                hash_inputs.push(HashInput {
                    nonce,
                    message: item.message,
                });
                prefetch_value(&verifier.transformed_key);
                pending.push((index, &verifier.transformed_key, compressed));
            }
            // The key is from another implementation, or the header or length is wrong.
            _ => results[index] = item.verify(),
        }
        if pending.len() == S::LANE_COUNT || index + 1 == items.len() {
            hash_to_points(simd, &hash_inputs, &mut points);
            for (&(result_index, key, compressed), point) in pending.iter().zip(&points) {
                results[result_index] = verify_point(simd, key, compressed, point);
            }
            hash_inputs.clear();
            pending.clear();
        }
    }
    results
}

/// Decodes `s2` from `compressed` and checks the norm of `(point - s2 * key, s2)`.
#[inline(always)]
fn verify_point<S: Simd>(
    simd: S,
    key: &TransformedKey,
    compressed: &[u8; COMPRESSED_SIZE],
    point: &Point,
) -> bool {
    let mut polynomial = Aligned([0; DEGREE]);
    if !decompress_polynomial(simd, compressed, &mut polynomial.0) {
        return false;
    }
    let s2_squared_norm = compute_squared_norm(&polynomial);
    // The library's overflow check, `norm1 < norm2.wrapping_neg()`, also rejects a zero `s2`.
    if s2_squared_norm == 0 {
        return false;
    }
    key.multiply_polynomial(&mut polynomial);
    for (value, sample) in polynomial.0.iter_mut().zip(&point.0) {
        *value = reduce_centered(((sample % MODULUS) as i16).wrapping_sub(*value));
    }
    compute_squared_norm(&polynomial) + s2_squared_norm <= MAX_SQUARED_NORM
}

/// Returns the exact squared norm of the centered `polynomial`.
#[inline(always)]
fn compute_squared_norm(polynomial: &Polynomial) -> u64 {
    let mut total = 0_u64;
    // A partial sum is at most `8 * 6145^2`, which fits an `i32`.
    for index in 0..DEGREE / 8 {
        let mut partial_sum = 0_i32;
        for row in polynomial.0.as_chunks::<{ DEGREE / 8 }>().0 {
            partial_sum = partial_sum.wrapping_add(i32::from(row[index]) * i32::from(row[index]));
        }
        total = total.wrapping_add(partial_sum as u64);
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No known message hashes to a short point, so the differential tests cannot reach this case.
    #[test]
    fn rejects_zero_s2_even_if_the_norm_is_within_the_bound() {
        let (key, point) = (TransformedKey::new(&[0; DEGREE]), Aligned([0; _]));
        for (first_coefficient, expected) in [(1, true), (0, false)] {
            let (mut s2, mut compressed) = ([0; DEGREE], [0; COMPRESSED_SIZE]);
            s2[0] = first_coefficient;
            assert!(fn_dsa_comm::codec::comp_encode(&s2, &mut compressed));
            assert_eq!(verify_point(Portable, &key, &compressed, &point), expected);
        }
    }
}
