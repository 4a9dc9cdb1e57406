//! Properties of the erasure code for 1 to 1,000 validators.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select, subsequence};
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};
use saltmarsh_consensus::{Coder, Dispersal};
use saltmarsh_crypto::parallel::WorkerPool;
use saltmarsh_types::{Digest, Header, MAX_VALIDATORS, ValidatorIndex, get_max_faulty, get_quorum};

use crate::fixture::build_property_config;

fn build_header(payload_size: usize, shards: &[Bytes]) -> Header {
    Header {
        payload_size: payload_size as u32,
        shard_root: Dispersal::new(shards.to_vec()).root(),
        ..Header::default()
    }
}

/// Returns k of protocol versions 1 and 2.
fn list_data_counts(validator_count: usize) -> [usize; 2] {
    [
        get_quorum(validator_count),
        get_max_faulty(validator_count) + 1,
    ]
}

fn encode_shards(validator_count: usize, data_count: usize, payload: &[u8]) -> Vec<Bytes> {
    let dispersal = Coder::with_shard_counts(validator_count, data_count)
        .encode_payload(&Bytes::copy_from_slice(payload));
    (0..)
        .map_while(|index| dispersal.get_shard(ValidatorIndex(index)))
        .map(|shard| shard.data)
        .collect()
}

fn select_shards(
    shards: &[Bytes],
    indexes: impl IntoIterator<Item = usize>,
) -> BTreeMap<ValidatorIndex, Bytes> {
    indexes
        .into_iter()
        .map(|index| (ValidatorIndex(index as u16), shards[index].clone()))
        .collect()
}

/// Generates a validator count and k of its indexes, for either protocol version.
fn generate_subset(min_validator_count: usize) -> impl Strategy<Value = (usize, Vec<usize>)> {
    prop_oneof![
        min_validator_count..=20,
        min_validator_count..=MAX_VALIDATORS
    ]
    .prop_flat_map(|count| (Just(count), select(list_data_counts(count).to_vec())))
    .prop_flat_map(|(count, data_count)| {
        (
            Just(count),
            subsequence(Vec::from_iter(0..count), data_count),
        )
    })
}

fn generate_payload() -> impl Strategy<Value = Vec<u8>> {
    let sizes = prop_oneof![1..64usize, 1..100_000usize];
    (vec(any::<u8>(), 251), sizes)
        .prop_map(|(pattern, size)| pattern.into_iter().cycle().take(size).collect())
}

proptest! {
    #![proptest_config(build_property_config(256))]

    #[test]
    fn any_k_shards_decode_and_fewer_do_not((count, indexes) in generate_subset(1), payloads in vec(generate_payload(), 2)) {
        // The second payload reuses the work buffers of the first.
        let mut coder = Coder::with_shard_counts(count, indexes.len());
        for payload in payloads {
            let shards = encode_shards(count, indexes.len(), &payload);
            let header = build_header(payload.len(), &shards);
            let mut selected = select_shards(&shards, indexes.clone());
            prop_assert_eq!(coder.decode_payload(&header, &selected), Some(payload.into()));
            selected.pop_first();
            prop_assert_eq!(coder.decode_payload(&header, &selected), None);
        }
    }

    #[test]
    fn shards_equal_those_of_the_default_library_engine((count, indexes) in generate_subset(4), payload in generate_payload()) {
        let (shards, data_count) = (encode_shards(count, indexes.len(), &payload), indexes.len());
        let mut encoder = HighRateEncoder::new(data_count, count - data_count, shards[0].len(), DefaultEngine::new(), None).unwrap();
        shards[..data_count].iter().for_each(|shard| encoder.add_original_shard(shard).unwrap());
        prop_assert!(encoder.encode().unwrap().recovery_iter().eq(&shards[data_count..]));
        let mut decoder = HighRateDecoder::new(data_count, count - data_count, shards[0].len(), DefaultEngine::new(), None).unwrap();
        for index in indexes {
            match index.checked_sub(data_count) {
                None => decoder.add_original_shard(index, &shards[index]).unwrap(),
                Some(parity_index) => decoder.add_recovery_shard(parity_index, &shards[index]).unwrap(),
            }
        }
        for (index, restored) in decoder.decode().unwrap().restored_original_iter() {
            prop_assert_eq!(&shards[index], restored);
        }
    }

    #[test]
    fn root_over_a_changed_shard_decodes_from_no_subset((count, indexes) in generate_subset(4), payload in generate_payload(), shard_index: Index, offset: Index) {
        let mut shards = encode_shards(count, indexes.len(), &payload);
        let shard = shard_index.get_mut(&mut shards);
        let mut changed = shard.to_vec();
        *offset.get_mut(&mut changed) ^= 1;
        *shard = changed.into();
        let header = build_header(payload.len(), &shards);
        prop_assert_eq!(Coder::with_shard_counts(count, indexes.len()).decode_payload(&header, &select_shards(&shards, indexes)), None);
    }
}

#[test]
fn every_validator_count_decodes_from_its_highest_indexes() {
    let payload: Vec<u8> = (0..=250).cycle().take(3001).collect();
    for (count, data_count) in (1..=MAX_VALIDATORS)
        .flat_map(|count| list_data_counts(count).map(|data_count| (count, data_count)))
    {
        let shards = encode_shards(count, data_count, &payload);
        assert_eq!(shards.len(), count);
        let selected = select_shards(&shards, count - data_count..count);
        let decoded = Coder::with_shard_counts(count, data_count)
            .decode_payload(&build_header(payload.len(), &shards), &selected);
        assert_eq!(
            decoded.as_deref(),
            Some(&payload[..]),
            "validator count {count}"
        );
    }
}

#[test]
fn every_subset_of_a_small_set_gives_the_same_verdict() {
    for (count, data_count) in
        (4..=10).flat_map(|count| list_data_counts(count).map(|data_count| (count, data_count)))
    {
        let codeword = encode_shards(count, data_count, &[7; 99]);
        let nonzero_padding = encode_shards(count, data_count, &[7; 100]);
        let mut cases = vec![(codeword.clone(), true), (nonzero_padding, false)];
        for index in 0..count {
            let mut shards = codeword.clone();
            shards[index] = shards[index].iter().map(|byte| !byte).collect();
            cases.push((shards, false));
        }
        let mut coder = Coder::with_shard_counts(count, data_count);
        for (shards, expected) in cases {
            let header = build_header(99, &shards);
            for subset in
                (0u32..1 << count).filter(|subset| subset.count_ones() as usize >= data_count)
            {
                let selected =
                    select_shards(&shards, (0..count).filter(|index| subset >> index & 1 == 1));
                assert_eq!(
                    coder.decode_payload(&header, &selected).is_some(),
                    expected,
                    "subset {subset:b} of {count}"
                );
            }
        }
    }
}

#[test]
fn empty_payload_needs_no_shard_and_a_zero_root() {
    let mut coder = Coder::with_shard_counts(4, 2);
    let mut header = build_header(0, &encode_shards(4, 2, &[]));
    assert_eq!(header.shard_root, Digest::ZERO);
    assert_eq!(
        coder.decode_payload(&header, &BTreeMap::new()),
        Some(Bytes::new())
    );
    header.shard_root = Digest([1; 32]);
    assert_eq!(coder.decode_payload(&header, &BTreeMap::new()), None);
}

#[test]
fn workers_decode_a_large_payload_and_detect_a_changed_shard() {
    let check_payloads = || {
        let _workers = WorkerPool::attach(3).unwrap();
        let payload: Vec<u8> = (0..3_000_001_u32)
            .map(|index| (index % 251) as u8)
            .collect();
        for (count, indexes) in [(4, vec![0, 1]), (4, vec![1, 3]), (13, vec![2, 5, 8, 9, 12])] {
            let mut shards = encode_shards(count, indexes.len(), &payload);
            let header = build_header(payload.len(), &shards);
            let mut coder = Coder::with_shard_counts(count, indexes.len());
            let decoded = coder.decode_payload(&header, &select_shards(&shards, indexes.clone()));
            assert!(decoded.is_some_and(|decoded| decoded == payload));

            let mut changed = shards[count - 2].to_vec();
            *changed.last_mut().unwrap() ^= 1;
            shards[count - 2] = changed.into();
            let header = build_header(payload.len(), &shards);
            assert!(
                coder
                    .decode_payload(&header, &select_shards(&shards, indexes))
                    .is_none()
            );
        }
    };
    std::thread::spawn(check_payloads).join().unwrap();
}
