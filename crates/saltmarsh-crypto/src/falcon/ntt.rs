//! Multiplication modulo `x^512 + 1` and `q = 12,289` with a number-theoretic transform (NTT).
//!
//! The transform has constant geometry (Pease): each forward layer combines elements `index` and
//! `index + 256` into `2 * index` and `2 * index + 1`. The compiler vectorizes that loop at any
//! width, so all backends share this code and the transformed key.
//!
//! Coefficients are `i16` residues, reduced only where the next layer could overflow. The test
//! `lazy_reduction_cannot_overflow` propagates the worst-case bounds. Arithmetic is wrapping so
//! that builds with overflow checks are also vectorized.

use std::hint::black_box;

use super::simd::Aligned;
use super::{DEGREE, MODULUS};
use crate::unroll::unroll;

pub(super) type Polynomial = Aligned<[i16; DEGREE]>;

const HALF_DEGREE: usize = DEGREE / 2;
const LAYER_COUNT: usize = DEGREE.ilog2() as usize;
const Q: i16 = MODULUS as i16;
/// The inverse of `Q` modulo `2^16`.
const Q_INVERSE: i16 = -12_287;
/// A primitive 1,024th root of unity modulo `Q`.
const ROOT_OF_UNITY: u32 = 49;

/// One layer's twiddle factors in Montgomery form, and their products with `Q_INVERSE`.
///
/// They are read through `black_box`; otherwise the compiler copies them to the stack per batch.
type Twiddles = Aligned<[[i16; HALF_DEGREE]; 2]>;

static FORWARD_TWIDDLES: [Twiddles; LAYER_COUNT] = compute_twiddles(false);
static INVERSE_TWIDDLES: [Twiddles; LAYER_COUNT] = compute_twiddles(true);

const fn compute_twiddles(is_inverse: bool) -> [Twiddles; LAYER_COUNT] {
    let mut powers = [1; 2 * DEGREE];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * ROOT_OF_UNITY % Q as u32;
        exponent += 1;
    }
    let mut twiddles = [Aligned([[0; HALF_DEGREE]; 2]); LAYER_COUNT];
    let mut entry = 0;
    while entry < LAYER_COUNT * HALF_DEGREE {
        let (layer, index) = (entry / HALF_DEGREE, entry % HALF_DEGREE);
        let node: usize = (1 << layer) + index % (1 << layer);
        let exponent = node.reverse_bits() >> (usize::BITS as usize - LAYER_COUNT);
        let factor = to_montgomery(
            powers[if is_inverse {
                2 * DEGREE - exponent
            } else {
                exponent
            }],
        );
        twiddles[layer].0[0][index] = factor;
        twiddles[layer].0[1][index] = factor.wrapping_mul(Q_INVERSE);
        entry += 1;
    }
    twiddles
}

/// Returns the centered residue of `value * 2^16`.
const fn to_montgomery(value: u32) -> i16 {
    reduce_centered(((value << 16) % Q as u32) as i16)
}

#[inline(always)]
const fn multiply_high(left: i16, right: i16) -> i16 {
    ((left as i32 * right as i32) >> 16) as i16
}

/// Returns `value * factor / 2^16` modulo `Q`, given `scaled_factor = factor * Q_INVERSE`.
#[inline(always)]
fn multiply_montgomery(value: i16, factor: i16, scaled_factor: i16) -> i16 {
    multiply_high(value, factor).wrapping_sub(multiply_high(value.wrapping_mul(scaled_factor), Q))
}

/// Returns a centered residue of `value`, by Barrett reduction: one of magnitude at most 6,145.
///
/// It has minimal magnitude, except that 6,145 can replace the equivalent -6,144 and vice versa.
/// Either magnitude alone exceeds the signature norm bound.
#[inline(always)]
pub(super) const fn reduce_centered(value: i16) -> i16 {
    const RECIPROCAL: i16 = (1_u32 << 28).div_ceil(Q as u32) as i16;
    let quotient = multiply_high(value, RECIPROCAL).wrapping_add(1 << 11) >> 12;
    value.wrapping_sub(quotient.wrapping_mul(Q))
}

const fn is_forward_layer_reduced(layer: usize) -> bool {
    matches!(layer, 3 | 6)
}

const fn is_inverse_layer_reduced(layer: usize) -> bool {
    layer % 3 != 1
}

#[inline(always)]
fn apply_forward_layer(layer: usize, input: &Polynomial, output: &mut Polynomial) {
    let Aligned([factors, scaled_factors]) = black_box(&FORWARD_TWIDDLES[layer]);
    for index in 0..HALF_DEGREE {
        let mut low = input.0[index];
        if is_forward_layer_reduced(layer) {
            low = reduce_centered(low);
        }
        let product = multiply_montgomery(
            input.0[index + HALF_DEGREE],
            factors[index],
            scaled_factors[index],
        );
        output.0[2 * index] = low.wrapping_add(product);
        output.0[2 * index + 1] = low.wrapping_sub(product);
    }
}

#[inline(always)]
fn apply_inverse_layer(layer: usize, input: &Polynomial, output: &mut Polynomial) {
    let Aligned([factors, scaled_factors]) = black_box(&INVERSE_TWIDDLES[layer]);
    for index in 0..HALF_DEGREE {
        let (even, odd) = (input.0[2 * index], input.0[2 * index + 1]);
        let mut sum = even.wrapping_add(odd);
        if is_inverse_layer_reduced(layer) {
            sum = reduce_centered(sum);
        }
        output.0[index] = sum;
        output.0[index + HALF_DEGREE] = multiply_montgomery(
            even.wrapping_sub(odd),
            factors[index],
            scaled_factors[index],
        );
    }
}

/// Writes the transform of `input` to `output`. `input` is centered, and is overwritten.
#[inline(always)]
fn transform_forward(input: &mut Polynomial, output: &mut Polynomial) {
    apply_forward_layer(0, input, output);
    unroll!(layer, [1, 3, 5, 7], {
        apply_forward_layer(layer, output, input);
        apply_forward_layer(layer + 1, input, output);
    });
}

/// The transform of a public key polynomial: centered, in Montgomery form, and divided by `DEGREE`
/// to cancel the scaling of the inverse transform.
pub(super) struct TransformedKey(Polynomial);

impl TransformedKey {
    /// Transforms `coefficients`, which are below `MODULUS`.
    pub fn new(coefficients: &[u16; DEGREE]) -> Self {
        const SCALE: i16 = to_montgomery((1 << 16) / DEGREE as u32);
        let mut centered = Aligned(coefficients.map(|value| reduce_centered(value as i16)));
        let mut transformed = Aligned([0; DEGREE]);
        transform_forward(&mut centered, &mut transformed);
        for value in &mut transformed.0 {
            *value = reduce_centered(multiply_montgomery(
                *value,
                SCALE,
                SCALE.wrapping_mul(Q_INVERSE),
            ));
        }
        Self(transformed)
    }

    /// Multiplies the centered `polynomial` by the key. The result's magnitudes are below `MODULUS`.
    #[inline(always)]
    pub fn multiply_polynomial(&self, polynomial: &mut Polynomial) {
        let transformed = &mut Aligned([0; DEGREE]);
        transform_forward(polynomial, transformed);
        for (value, &factor) in transformed.0.iter_mut().zip(&self.0.0) {
            *value = multiply_montgomery(*value, factor, factor.wrapping_mul(Q_INVERSE));
        }
        apply_inverse_layer(8, transformed, polynomial);
        unroll!(layer, [7, 5, 3, 1], {
            apply_inverse_layer(layer, polynomial, transformed);
            apply_inverse_layer(layer - 1, transformed, polynomial);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CENTERED_BOUND: i32 = 6145;

    #[test]
    fn reduction_is_congruent_and_centered_for_every_input() {
        for value in i16::MIN..=i16::MAX {
            let residue = i32::from(reduce_centered(value));
            assert_eq!(
                (residue - i32::from(value)) % i32::from(Q),
                0,
                "value {value}"
            );
            assert!(residue.abs() <= CENTERED_BOUND, "value {value}");
        }
    }

    #[test]
    fn lazy_reduction_cannot_overflow() {
        // A Montgomery product is `(value * factor - m * Q) / 2^16` with `|m| <= 2^15`.
        let get_product_bound = |value_bound: i32| {
            assert!(value_bound <= i16::MAX.into());
            (value_bound * CENTERED_BOUND + (i32::from(Q) << 15)) >> 16
        };
        assert_eq!(Q.wrapping_mul(Q_INVERSE), 1);
        let mut bound = CENTERED_BOUND;
        for layer in 0..LAYER_COUNT {
            let low_bound = if is_forward_layer_reduced(layer) {
                CENTERED_BOUND
            } else {
                bound
            };
            bound = low_bound + get_product_bound(bound);
        }
        bound = get_product_bound(bound);
        for layer in (0..LAYER_COUNT).rev() {
            let sum_bound = if is_inverse_layer_reduced(layer) {
                CENTERED_BOUND
            } else {
                2 * bound
            };
            bound = sum_bound.max(get_product_bound(2 * bound));
        }
        assert!(bound < Q.into());
    }
}
