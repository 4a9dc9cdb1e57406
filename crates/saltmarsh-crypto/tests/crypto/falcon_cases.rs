//! Generates Falcon inputs at the acceptance boundary and compares each backend with the library.
//!
//! A random mutation almost always fails the norm check, which would hide a decoder defect.
//! The generator therefore chooses `s1` and `s2` first and solves `s1 + s2 * h = c` for the public
//! key `h`, so that most rejected inputs violate exactly one rule.

use fn_dsa_comm::{DOMAIN_NONE, HASH_ID_ORIGINAL_FALCON, codec, hash_to_point, mq};
use rand::prelude::*;
use saltmarsh_crypto::{FalconBackend, PublicKey, Scheme, SecretKey, VerifyItem};

const DEGREE: usize = 512;
const LOG_DEGREE: u32 = 9;
const MODULUS: i32 = 12_289;
const MAX_SQUARED_NORM: i64 = 34_034_726;
const COMPRESSED_BITS: usize = 5000;

type Polynomial = [i32; DEGREE];

#[derive(Clone)]
struct Case {
    public_key: PublicKey,
    message: Vec<u8>,
    signature: Vec<u8>,
}

fn compute_squared_norm(polynomial: &Polynomial) -> i64 {
    polynomial
        .iter()
        .map(|&value| i64::from(value).pow(2))
        .sum()
}

fn count_encoded_bits(magnitudes: &Polynomial) -> usize {
    magnitudes
        .iter()
        .map(|&magnitude| 9 + magnitude as usize / 128)
        .sum()
}

fn generate_s2_magnitudes(rng: &mut StdRng) -> Polynomial {
    let limit = *[2, 128, 300, 300].choose(rng).unwrap();
    let mut magnitudes = std::array::from_fn(|_| rng.random_range(0..limit));
    let index = *[0, DEGREE - 1, rng.random_range(0..DEGREE)]
        .choose(rng)
        .unwrap();
    match rng.random_range(0..8) {
        0 => magnitudes[index] = rng.random_range(2046..2050),
        1 => magnitudes[index] = rng.random_range(0..5000),
        // Congruent to a small value modulo `q` or modulo `2^16`.
        2 => magnitudes[index] += [MODULUS, 1 << 15, 1 << 16].choose(rng).unwrap(),
        3 => magnitudes[index.saturating_sub(4)..=index].fill(2047),
        4 => {
            // The encoding ends within a few bits of the end of the signature.
            magnitudes = std::array::from_fn(|_| rng.random_range(0..40));
            for _ in 9 * DEGREE..rng.random_range(COMPRESSED_BITS - 10..COMPRESSED_BITS + 10) {
                *magnitudes.choose_mut(rng).unwrap() += 128;
            }
        }
        _ => magnitudes[index] = 0,
    }
    magnitudes
}

/// Usually returns a polynomial whose squared norm is within 1 of `target_norm`.
fn generate_s1(rng: &mut StdRng, target_norm: i64) -> Polynomial {
    let mut s1 = [0; DEGREE];
    let mut remaining = match rng.random_range(0..10) {
        0 => {
            // The largest centered residues.
            s1[0] = rng.random_range(6140..=6144);
            0
        }
        // A 32-bit accumulator would overflow to a small or negative value.
        1 => rng.random_range(1..=4) << 31,
        _ => (target_norm + rng.random_range(-1..=1)).max(0),
    };
    let limit = (remaining / 256).isqrt();
    for (index, value) in s1.iter_mut().enumerate().skip(1) {
        let magnitude = if index < DEGREE - 12 && limit < 1000 {
            rng.random_range(0..=limit)
        } else {
            6144
        };
        let magnitude = magnitude.min(remaining.isqrt());
        remaining -= magnitude.pow(2);
        *value = if rng.random() { magnitude } else { -magnitude } as i32;
    }
    s1.shuffle(rng);
    s1
}

/// Encodes without range checks, and truncates or pads the result to `COMPRESSED_BITS`.
fn encode_s2(magnitudes: &Polynomial, signs: &[bool; DEGREE]) -> Vec<bool> {
    let mut bits = Vec::with_capacity(COMPRESSED_BITS);
    for (&magnitude, &is_negative) in magnitudes.iter().zip(signs) {
        bits.push(is_negative);
        bits.extend((0..7).rev().map(|shift| (magnitude >> shift) & 1 == 1));
        bits.extend((0..magnitude / 128).map(|_| false));
        bits.push(true);
    }
    bits.resize(COMPRESSED_BITS, false);
    bits
}

/// Returns the key `h = (c - s1) / s2`, or `None` if `s2` is not invertible.
fn solve_public_key(
    nonce: &[u8],
    message: &[u8],
    s1: &Polynomial,
    s2: &Polynomial,
) -> Option<PublicKey> {
    let mut point = [0; DEGREE];
    hash_to_point(
        nonce,
        &[0; 64],
        &DOMAIN_NONE,
        &HASH_ID_ORIGINAL_FALCON,
        message,
        &mut point,
    );
    let difference = std::array::from_fn(|index| i32::from(point[index]) - s1[index]);
    let [mut key, divisor] = [difference, *s2].map(|polynomial| {
        let mut residues = polynomial.map(|value| value.rem_euclid(MODULUS) as u16);
        mq::mqpoly_ext_to_int(LOG_DEGREE, &mut residues);
        mq::mqpoly_int_to_NTT(LOG_DEGREE, &mut residues);
        residues
    });
    mq::mqpoly_div_ntt(LOG_DEGREE, &mut key, &divisor).then_some(())?;
    mq::mqpoly_NTT_to_int(LOG_DEGREE, &mut key);
    mq::mqpoly_int_to_ext(LOG_DEGREE, &mut key);
    let mut encoded = [LOG_DEGREE as u8; 897];
    codec::modq_encode(&key, &mut encoded[1..]);
    Some(PublicKey::decode(Scheme::falcon512(), &encoded).unwrap())
}

/// Returns a case and its validity according to the specification.
fn generate_boundary_case(rng: &mut StdRng) -> Option<(Case, bool)> {
    let magnitudes = generate_s2_magnitudes(rng);
    let mut signs = magnitudes.map(|magnitude| magnitude != 0 && rng.random());
    let s2 = std::array::from_fn(|index| magnitudes[index] * if signs[index] { -1 } else { 1 });
    let s1 = generate_s1(rng, MAX_SQUARED_NORM - compute_squared_norm(&s2));
    let bit_count = count_encoded_bits(&magnitudes);
    let mut is_valid = compute_squared_norm(&s1) + compute_squared_norm(&s2) <= MAX_SQUARED_NORM
        && bit_count <= COMPRESSED_BITS
        && magnitudes.iter().all(|&magnitude| magnitude < 2048);

    if rng.random_bool(0.1)
        && let Some(index) = (0..DEGREE)
            .filter(|&index| magnitudes[index] == 0)
            .choose(rng)
    {
        signs[index] = true;
        is_valid = false;
    }
    let mut bits = encode_s2(&magnitudes, &signs);
    if rng.random_bool(0.1) && bit_count < COMPRESSED_BITS {
        let end = if rng.random() {
            COMPRESSED_BITS.min(bit_count + 10)
        } else {
            COMPRESSED_BITS
        };
        bits[rng.random_range(bit_count..end)] = true;
        is_valid = false;
    }

    let nonce: [u8; 40] = rng.random();
    let message = generate_message(rng);
    let public_key = solve_public_key(&nonce, &message, &s1, &s2)?;
    let compressed = bits.chunks(8).map(|bits| {
        bits.iter()
            .fold(0, |byte, &bit| (byte << 1) | u8::from(bit))
    });
    let signature = [0x39].into_iter().chain(nonce).chain(compressed).collect();
    Some((
        Case {
            public_key,
            message,
            signature,
        },
        is_valid,
    ))
}

fn generate_message(rng: &mut StdRng) -> Vec<u8> {
    let length = match rng.random_range(0..16) {
        0 => rng.random_range(0..3000),
        // The nonce and message end near a SHAKE256 block boundary.
        1..4 => 136 * rng.random_range(0..3) + rng.random_range(94..99),
        _ => rng.random_range(0..96),
    };
    (0..length).map(|_| rng.random()).collect()
}

fn mutate_signature(rng: &mut StdRng, signature: &mut Vec<u8>) {
    let index = rng.random_range(0..signature.len());
    match rng.random_range(0..16) {
        0 => signature.truncate(index),
        1 => signature.push(0),
        2 => signature[0] ^= rng.random_range(1..=u8::MAX),
        3 => signature[index..].fill(*[0, 1, 0x80, 0xff].choose(rng).unwrap()),
        4 => rng.fill(&mut signature[index..]),
        5 => signature[index..].rotate_left(1),
        6..8 => signature[index] ^= rng.random_range(1..=u8::MAX),
        _ => signature[index] ^= 1 << rng.random_range(0..8),
    }
}

/// Verifies a shuffled set of signatures, half of them mutated, in random batch sizes on every
/// backend. Returns the library's results, and panics with the input if any result differs.
pub fn compare_backends(seed: u64, secret_key: &SecretKey) -> Vec<bool> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let message = generate_message(rng);
    let signature = secret_key.sign(&message).to_vec();
    let mut cases = vec![Case {
        public_key: secret_key.public_key().clone(),
        message,
        signature,
    }];
    for (case, is_valid) in std::iter::repeat_with(|| generate_boundary_case(rng))
        .flatten()
        .take(19)
    {
        assert_eq!(
            case.public_key.verify(&case.message, &case.signature),
            is_valid,
            "seed {seed}"
        );
        cases.push(case);
    }
    for mut case in cases.clone() {
        mutate_signature(rng, &mut case.signature);
        cases.push(case);
    }
    cases.shuffle(rng);

    let items: Vec<_> = cases
        .iter()
        .map(|case| VerifyItem {
            public_key: &case.public_key,
            message: &case.message,
            signature: &case.signature,
        })
        .collect();
    let expected: Vec<_> = items.iter().map(VerifyItem::verify).collect();
    for backend in FalconBackend::detect_all() {
        let batch_size = rng.random_range(1..=items.len());
        let actual: Vec<_> = items
            .chunks(batch_size)
            .flat_map(|batch| backend.verify_batch(batch))
            .collect();
        for (index, item) in items.iter().enumerate() {
            assert_eq!(
                actual[index],
                expected[index],
                "seed {seed}, backend {}, [public_key, message, signature] {:?}",
                backend.name(),
                [item.public_key.as_bytes(), item.message, item.signature].map(hex::encode),
            );
        }
    }
    expected
}
