//! The shard format of `docs/developers/protocol.md`, implemented without the Reed-Solomon library.
//!
//! `shard_root` is part of every block's digest, so a library update must not change these bytes.

use bytes::Bytes;
use saltmarsh_consensus::Coder;
use saltmarsh_crypto::merkle;
use saltmarsh_types::{get_max_faulty, get_quorum};

const FIELD_POLYNOMIAL: u32 = 0x1002D;
const CANTOR_BASIS: [u16; 16] = [
    0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012, 0x6C98, 0x10D8, 0x6A72, 0xB900,
    0xFDB8, 0xFB34, 0xFF38, 0x991E,
];

fn convert_to_element(symbol: usize) -> u16 {
    (0..16)
        .filter(|bit| symbol >> bit & 1 == 1)
        .fold(0, |sum, bit| sum ^ CANTOR_BASIS[bit])
}

fn multiply_elements(left: u16, right: u16) -> u16 {
    let product = (0..16).rev().fold(0, |product: u32, bit| {
        (product << 1) ^ ((product >> 15) * FIELD_POLYNOMIAL) ^ u32::from(left * (right >> bit & 1))
    });
    product as u16
}

/// Returns `element` to the power of 2^16 - 2.
fn invert_element(element: u16) -> u16 {
    (0..15).fold(1, |power, _| {
        let root = multiply_elements(power, element);
        multiply_elements(root, root)
    })
}

/// Returns the value at `target` of the Lagrange basis polynomial of each of `points`.
fn compute_weights(points: &[u16], target: u16) -> Vec<u16> {
    let multiply_differences = |point: u16, value: u16| {
        points
            .iter()
            .filter(|&&other| other != point)
            .fold(1, |product, other| {
                multiply_elements(product, value ^ other)
            })
    };
    points
        .iter()
        .map(|&point| {
            multiply_elements(
                multiply_differences(point, target),
                invert_element(multiply_differences(point, point)),
            )
        })
        .collect()
}

fn encode_as_documented(validator_count: usize, data_count: usize, payload: &[u8]) -> Vec<Vec<u8>> {
    let shard_size = 2 * payload.len().div_ceil(2 * data_count);
    let mut padded = payload.to_vec();
    padded.resize(data_count * shard_size, 0);
    let mut shards: Vec<Vec<u8>> = padded.chunks(shard_size).map(Vec::from).collect();

    let mut symbols: Vec<u16> = (0..=u16::MAX).collect();
    symbols.sort_by_cached_key(|&symbol| convert_to_element(symbol.into()));
    let first_point = (validator_count - data_count).next_power_of_two();
    let points: Vec<u16> = (first_point..(first_point + data_count).next_power_of_two())
        .map(convert_to_element)
        .collect();
    for parity_index in 0..validator_count - data_count {
        let weights = compute_weights(&points, convert_to_element(parity_index));
        let mut parity = vec![0; shard_size];
        for chunk_start in (0..shard_size).step_by(64) {
            let symbol_count = (shard_size - chunk_start).min(64) / 2;
            for (low, high) in (chunk_start..)
                .zip(chunk_start + symbol_count..)
                .take(symbol_count)
            {
                let value =
                    shards[..data_count]
                        .iter()
                        .zip(&weights)
                        .fold(0, |sum, (shard, &weight)| {
                            sum ^ multiply_elements(
                                weight,
                                convert_to_element(
                                    u16::from_le_bytes([shard[low], shard[high]]).into(),
                                ),
                            )
                        });
                [parity[low], parity[high]] = symbols[usize::from(value)].to_le_bytes();
            }
        }
        shards.push(parity);
    }
    shards
}

#[test]
fn shard_root_matches_the_documented_format() {
    for validator_count in [1, 2, 3, 4, 5, 6, 7, 10, 13, 16, 49, 151, 193] {
        // The codes of protocol versions 1 and 2.
        let data_counts = [
            get_quorum(validator_count),
            get_max_faulty(validator_count) + 1,
        ];
        for (data_count, payload_size) in data_counts
            .into_iter()
            .flat_map(|count| [1, 777, 20_000].map(|size| (count, size)))
        {
            let payload: Bytes = (0..payload_size)
                .map(|index: u32| (index * index / 7 + 1) as u8)
                .collect();
            let leaves: Vec<_> = encode_as_documented(validator_count, data_count, &payload)
                .iter()
                .map(|shard| merkle::hash_leaf(shard))
                .collect();
            let root = Coder::with_shard_counts(validator_count, data_count)
                .encode_payload(&payload)
                .root();
            assert_eq!(
                root,
                merkle::MerkleTree::new(leaves).root(),
                "validator_count {validator_count}, data_count {data_count}, payload_size {payload_size}"
            );
        }
    }
}
