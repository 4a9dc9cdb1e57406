//! Validation of encoded Falcon secret keys.
//!
//! On AVX2 processors, `fn-dsa` 0.3.0 accepts corrupted keys: its range check on the recomputed
//! polynomial `G` tests the wrong bits. See `journal/signature-library.md`.

use fn_dsa_comm::{codec, mq};
use zeroize::Zeroizing;

use super::MODULUS;

/// Returns `Some` if the polynomials in `bytes` satisfy the NTRU equation `f·G - g·F = q`.
pub(super) fn check_ntru_equation(log_degree: u32, bytes: &[u8]) -> Option<()> {
    let degree = 1 << log_degree;
    let small_bit_width = if degree == 512 { 6 } else { 5 };
    let mut basis = Zeroizing::new([(); 4].map(|()| vec![0_i8; degree]));
    let mut transforms = Zeroizing::new([(); 3].map(|()| vec![0_u16; degree]));
    let mut offset = 1;
    for (index, bit_width) in [small_bit_width, small_bit_width, 8]
        .into_iter()
        .enumerate()
    {
        offset += codec::trim_i8_decode(bytes.get(offset..)?, &mut basis[index], bit_width)?;
        mq::mqpoly_small_to_int(log_degree, &basis[index], &mut transforms[index]);
        mq::mqpoly_int_to_NTT(log_degree, &mut transforms[index]);
    }

    // The encoding omits `G`, which is `g·F / f` modulo `q`.
    let [f, g, big_f, big_g] = &mut *basis;
    let [f_transform, quotient, big_f_transform] = &mut *transforms;
    mq::mqpoly_mul_ntt(log_degree, quotient, big_f_transform);
    mq::mqpoly_div_ntt(log_degree, quotient, f_transform).then_some(())?;
    mq::mqpoly_NTT_to_int(log_degree, quotient);
    mq::mqpoly_int_to_small(log_degree, quotient, big_g).then_some(())?;

    let mut difference = Zeroizing::new(vec![0_i32; 2 * degree]);
    difference[0] = -i32::from(MODULUS);
    for row in 0..degree {
        for column in 0..degree {
            difference[row + column] += i32::from(f[row]) * i32::from(big_g[column])
                - i32::from(g[row]) * i32::from(big_f[column]);
        }
    }
    // Modulo `x^degree + 1`, the upper half is subtracted from the lower half.
    (difference[..degree] == difference[degree..]).then_some(())
}
