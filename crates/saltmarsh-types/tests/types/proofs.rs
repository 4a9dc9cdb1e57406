//! Building and verifying claims, and the size bounds.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::sample::Index;
use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, assert_error_contains, build_network, build_seeded_config};

proptest! {
    #![proptest_config(build_seeded_config(300))]

    #[test]
    fn proof_authenticates_exactly_the_requested_receipts(
        block_shapes in prop::collection::vec(prop::collection::vec(1..20_u64, 1..4), 1..20),
        requests in prop::collection::vec(any::<(Index, Index, bool, bool)>(), 0..12),
    ) {
        let network = build_network(1);
        let mut chain = TestChain::new(&network.genesis);
        for (timestamp_ms, batch_sizes) in (0..).zip(&block_shapes) {
            let batches = (0..).zip(batch_sizes).map(|(sequence, &size)| {
                let key = BatchKey { id: build_batch_id(timestamp_ms, sequence), participant: ParticipantId(0) };
                let transfers = (0..size).map(|amount| build_transfer(0, 1, amount));
                let content = BatchContent::Transfers(transfers.collect());
                Batch::assemble(key, &content, |_| vec![1].into()).unwrap()
            });
            let receipt_count = batch_sizes.iter().sum::<u64>() as usize;
            let outcomes = (0..receipt_count).map(|index| Outcome::ALL[index / 3 % 8]);
            chain.append_block(batches.collect(), outcomes.collect());
        }

        let certified_height = block_shapes.len() as u64;
        let mut expected = BTreeSet::new();
        let proof = chain.build_proof(certified_height, |builder| {
            for (block_index, index, is_batch, is_full) in requests {
                let block = block_index.get(&chain.blocks[1..]);
                let height = block.header.height.0;
                let path = chain.build_history_path(height, certified_height);
                let (first, count) = if is_batch {
                    let executed = block.list_batches().nth(index.index(block.batches.len())).unwrap();
                    let tree = block.build_receipts_tree();
                    builder.add_batch(block, &path, &executed.batch.key(), Some(&tree)).unwrap();
                    (executed.first_receipt_index, executed.outcomes.len())
                } else {
                    let position = index.index(block.outcomes.len());
                    builder.add_receipt(block, &path, position, None).unwrap();
                    (position, 1)
                };
                expected.extend((first..first + count).map(|position| (height, position)));
                if is_full {
                    builder.add_block(&block.header, &path).unwrap();
                }
            }
        });

        let proof = Proof::from_bytes(proof.to_bytes()).unwrap();
        let verified = proof.verify(network.validators()).unwrap();
        prop_assert_eq!(verified.list_receipts().count(), expected.len());
        for (actual, (height, position)) in verified.list_receipts().zip(expected) {
            let block = &chain.blocks[height as usize];
            let receipt = list_receipts(&block.batches, &block.outcomes).nth(position).unwrap();
            prop_assert_eq!((actual.position(), actual.receipt()), (position, &receipt));
            prop_assert_eq!(actual.block().digest(), block.digest);
            prop_assert_eq!(actual.block().timestamp_ms(), block.header.timestamp_ms);
        }
    }
}

#[test]
fn changing_any_byte_invalidates_a_proof() {
    for proof in [
        SAMPLE.chain.prove_receipts(6, &[(1, 0), (3, 0), (6, 3)]),
        SAMPLE.prove_batch(6, 5, 0),
        SAMPLE.prove_balances(7, 6, &[2, 19]),
    ] {
        let is_valid = |bytes: &[u8]| {
            Proof::from_slice(bytes)
                .is_ok_and(|proof| proof.verify(SAMPLE.network.validators()).is_ok())
        };
        let mut bytes = proof.to_bytes();
        assert!(is_valid(&bytes));
        for offset in 0..bytes.len() {
            for mask in [0x01, 0x80] {
                bytes[offset] ^= mask;
                assert!(!is_valid(&bytes), "offset {offset}, mask {mask:#x}");
                bytes[offset] ^= mask;
            }
        }
    }
}

#[test]
fn one_verified_finalization_serves_claims_without_a_certificate() {
    let finalization =
        VerifiedFinalization::new(&SAMPLE.chain.certify_block(6), SAMPLE.network.validators())
            .unwrap();
    for height in [1, 5, 6] {
        let bytes = SAMPLE.prove_batch(6, height, 1).claims.to_bytes();
        assert!(bytes.len() < 400);
        let verified = finalization
            .verify_claims(&Claims::from_bytes(bytes).unwrap())
            .unwrap();
        let block = &SAMPLE.chain.blocks[height as usize];
        let batch = verified.find_batch(&block.batches[1].key()).unwrap();
        assert_eq!(
            (batch.digest(), batch.content()),
            (block.batches[1].digest(), block.batches[1].content())
        );
        assert_eq!(
            (
                batch.block().height(),
                batch.first_position(),
                batch.outcomes()
            ),
            (Height(height), 5, &block.outcomes[5..])
        );
        assert!(verified.find_batch(&block.batches[0].key()).is_none());
    }
    assert_error_contains(
        finalization.verify_claims(&SAMPLE.prove_batch(5, 1, 0).claims),
        "for certified height 5",
    );
}

#[test]
fn constructed_batch_claim_needs_one_outcome_per_receipt() {
    for outcome_count in [0, 4, 6] {
        let mut proof = SAMPLE.prove_batch(5, 5, 0);
        if let ClaimedReceipts::Batch { outcomes, .. } =
            &mut proof.claims.blocks[0].receipts[0].content
        {
            outcomes.resize(outcome_count, Outcome::Settled);
        }
        assert_error_contains(
            proof.verify(SAMPLE.network.validators()),
            "one outcome per receipt",
        );
    }
}

#[test]
fn builder_refuses_inconsistent_input_and_adds_nothing() {
    let blocks = &SAMPLE.chain.blocks;
    let (block, certified) = (&blocks[1], &blocks[6].header);
    let path = SAMPLE.chain.build_history_path(1, 6);
    let (summary, account_path) = (&SAMPLE.state_summary, SAMPLE.accounts_tree.get_path(0));
    let mut builder = ClaimsBuilder::new(certified);
    assert_error_contains(
        builder.add_block(&blocks[2].header, &path),
        "does not link block 2",
    );
    assert_error_contains(
        builder.add_block(&blocks[8].header, &[]),
        "does not link block 8",
    );
    assert_error_contains(
        builder.add_receipt(block, &[], 0, None),
        "does not link block 1",
    );
    assert_error_contains(
        builder.add_receipt(block, &path, 7, None),
        "no receipt at position 7",
    );
    assert_error_contains(
        builder.add_receipt(block, &path, 0, Some(&blocks[5].build_receipts_tree())),
        "receipts tree",
    );
    assert_error_contains(
        builder.add_batch(block, &path, &blocks[5].batches[0].key(), None),
        "has no batch",
    );
    assert_error_contains(
        builder.add_balance(
            &block.header,
            &path,
            summary,
            SAMPLE.records[0],
            &account_path,
        ),
        "state summary",
    );
    assert_error_contains(
        builder.add_balance(certified, &[], summary, SAMPLE.records[1], &account_path),
        "account 1",
    );
    assert_eq!(builder.build(), ClaimsBuilder::new(certified).build());
}

fn measure_largest_proof(network: &TestNetwork, certified_height: u64, heights: &[u64]) -> usize {
    let proof = build_largest_proof(network, certified_height, heights);
    let verified = proof.verify(network.validators()).unwrap();
    let receipt_sizes: Vec<_> = verified
        .list_receipts()
        .map(|verified| verified.receipt().to_bytes().len())
        .collect();
    assert_eq!(receipt_sizes, vec![MAX_RECEIPT_BYTES; heights.len()]);
    proof.to_bytes().len()
}

#[test]
fn largest_transfer_proof_meets_the_stated_bound_exactly() {
    for (validator_count, scheme, expected) in [
        (4, Scheme::falcon512(), 4_216),
        (4, Scheme::ml_dsa44(), 9_478),
        (151, Scheme::falcon512(), 69_845),
        (151, Scheme::ml_dsa44(), 246_999),
        (151, Scheme::falcon1024(), 131_859),
    ] {
        let network = TestNetwork::new(&TestConfig {
            validator_count,
            scheme,
            ..TestConfig::default()
        });
        assert_eq!(
            measure_largest_proof(&network, (1 << 40) - 1, &[1]),
            expected
        );
        assert_eq!(
            get_max_proof_bytes(validator_count as usize, scheme, ProtocolVersion::V4),
            expected
        );
    }
}

#[test]
fn each_further_transfer_of_a_bundle_meets_the_stated_bound() {
    for depth in [32, 40] {
        let limit = MAX_FURTHER_TRANSFER_BYTES + 32 * (depth - 32);
        // In bit-reversed order, each block shares as little as possible with the earlier ones.
        let heights: Vec<u64> = (0..9_u64)
            .map(|index| (index.reverse_bits() >> (64 - depth)) + 1)
            .collect();
        let sizes: Vec<_> = (1..=9)
            .map(|count| measure_largest_proof(&SAMPLE.network, 1 << depth, &heights[..count]))
            .collect();
        let largest_increase = sizes.windows(2).map(|pair| pair[1] - pair[0]).max();
        // Longer list lengths in larger bundles need up to 4 of the other 19 bytes.
        assert_eq!(largest_increase, Some(limit - 19), "{sizes:?}");
    }
}

#[test]
fn file_kinds_are_told_apart() {
    let vote = sign_vote(
        SAMPLE.network.validators(),
        Vote::nullify(Epoch(0), View(1)),
        ValidatorIndex(0),
    );
    let evidence = EvidenceFile(Evidence {
        first: vote.clone(),
        second: vote,
    })
    .to_bytes();
    assert_eq!(FileKind::detect(&evidence), Some(FileKind::Evidence));
    assert_eq!(
        FileKind::detect(&SAMPLE.chain.prove_blocks(1, &[]).to_bytes()),
        Some(FileKind::Proof)
    );
    assert_eq!(
        FileKind::detect(&SAMPLE.chain.transitions.to_bytes()),
        Some(FileKind::TransitionChain)
    );
    assert_eq!(FileKind::detect(b"SALT"), None);
    assert_error_contains(
        Proof::from_bytes(evidence),
        "the file kind is evidence; expected proof",
    );
}

#[test]
fn oversized_proof_file_is_refused_before_decoding() {
    assert_error_contains(
        Proof::from_bytes(vec![0; MAX_PROOF_FILE_BYTES + 1]),
        "proof size 268435457 exceeds",
    );
}

/// The batch could execute after the outage if `batch_ttl_ms` exceeds the default, which a set of version 1 lacks.
#[test]
fn blocks_around_an_outage_prove_no_expiry_under_protocol_version_1() {
    for (protocol_version, is_proven) in [(ProtocolVersion::V1, false), (ProtocolVersion::V2, true)]
    {
        let network = TestNetwork::new(&TestConfig {
            protocol_version,
            ..TestConfig::default()
        });
        let mut chain = TestChain::new(&network.genesis);
        let start_ms = network.genesis.fields().timestamp_ms;
        for offset_ms in [1, 100_000] {
            chain.append_block_with(Vec::new(), Vec::new(), |header| {
                header.timestamp_ms = start_ms + offset_ms;
            });
        }
        let key = BatchKey {
            id: build_batch_id(start_ms + 10_000, 0),
            participant: ParticipantId(0),
        };
        let proof = chain.prove_blocks(2, &[1, 2]);
        let page = RangePage {
            claims: proof.claims,
            subject: RangeSubject::Feed(key.participant),
            cursor: Cursor::from_height(Height(2)),
            entries: Vec::new(),
            head: None,
        };
        let anchor = TrustAnchor::from_validator_set(network.validators().clone());
        let range = anchor.verify_range(&RangeProof {
            finalization: proof.finalization,
            pages: vec![page],
        });
        let is_expired = range
            .unwrap()
            .is_batch_expired(&key, &Parameters::default());
        assert_eq!(is_expired, is_proven, "{protocol_version:?}");
    }
}
