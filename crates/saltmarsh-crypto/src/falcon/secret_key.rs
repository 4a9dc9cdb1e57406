//! Validation of encoded Falcon secret keys.
//!
//! On AVX2 processors, `fn-dsa` 0.3.0 accepts corrupted keys: its range check on the recomputed
//! polynomial `G` tests the wrong bits. See `journal/signature-library.md`.

use fn_dsa::FN_DSA_LOGN_512 as LOG_DEGREE;
use fn_dsa_comm::{codec, mq};
use zeroize::Zeroizing;

use super::{DEGREE, MODULUS};

/// Returns `Some` if the polynomials in `bytes` satisfy the NTRU equation `f·G - g·F = q`.
pub(super) fn check_ntru_equation(bytes: &[u8]) -> Option<()> {
    let mut basis = Zeroizing::new([[0_i8; DEGREE]; 4]);
    let mut transforms = Zeroizing::new([[0_u16; DEGREE]; 3]);
    let mut offset = 1;
    for (index, bit_width) in [6, 6, 8].into_iter().enumerate() {
        offset += codec::trim_i8_decode(bytes.get(offset..)?, &mut basis[index], bit_width)?;
        mq::mqpoly_small_to_int(LOG_DEGREE, &basis[index], &mut transforms[index]);
        mq::mqpoly_int_to_NTT(LOG_DEGREE, &mut transforms[index]);
    }

    // The encoding omits `G`, which is `g·F / f` modulo `q`.
    let [f, g, big_f, big_g] = &mut *basis;
    let [f_transform, quotient, big_f_transform] = &mut *transforms;
    mq::mqpoly_mul_ntt(LOG_DEGREE, quotient, big_f_transform);
    mq::mqpoly_div_ntt(LOG_DEGREE, quotient, f_transform).then_some(())?;
    mq::mqpoly_NTT_to_int(LOG_DEGREE, quotient);
    mq::mqpoly_int_to_small(LOG_DEGREE, quotient, big_g).then_some(())?;

    let mut difference = Zeroizing::new([0_i32; 2 * DEGREE]);
    difference[0] = -i32::from(MODULUS);
    for row in 0..DEGREE {
        for column in 0..DEGREE {
            difference[row + column] += i32::from(f[row]) * i32::from(big_g[column])
                - i32::from(g[row]) * i32::from(big_f[column]);
        }
    }
    // Modulo `x^DEGREE + 1`, the upper half is subtracted from the lower half.
    (difference[..DEGREE] == difference[DEGREE..]).then_some(())
}
