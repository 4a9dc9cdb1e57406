//! Every decoder accepts only canonical bytes and never panics.

use std::fmt::Debug;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::TestRunner;
use saltmarsh_crypto::Scheme;
use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, build_seeded_config};

/// Checks `value`, a bit flip and a truncation at up to about 1,500 offsets, and seeded splices.
fn check_decoder<T: Encode + Decode + PartialEq + Debug>(value: &T) {
    let encoding = value.to_bytes();
    assert_eq!(T::from_slice(&encoding).as_ref(), Ok(value));
    assert!(T::from_bytes([&encoding[..], &[0]].concat()).is_err());
    let check_canonical = |bytes: &[u8]| {
        if let Ok(decoded) = T::from_slice(bytes) {
            assert_eq!(decoded.to_bytes(), bytes);
        }
    };
    for offset in (0..encoding.len()).step_by(encoding.len().div_ceil(1500)) {
        assert!(
            T::from_slice(&encoding[..offset]).is_err(),
            "truncated at {offset}"
        );
        let mut bytes = encoding.clone();
        bytes[offset] ^= 1 << (offset % 7);
        check_canonical(&bytes);
    }
    let byte = prop_oneof![0..4_u8, Just(0x80), Just(0xff), any::<u8>()];
    let splice = (
        any::<Index>(),
        0..4_usize,
        prop::collection::vec(byte, 0..4),
    );
    let result = TestRunner::new(build_seeded_config(500)).run(
        &prop::collection::vec(splice, 1..4),
        |splices| {
            let mut bytes = encoding.clone();
            for (index, removed_count, inserted) in splices {
                let start = index.index(bytes.len() + 1);
                bytes.splice(start..bytes.len().min(start + removed_count), inserted);
            }
            check_canonical(&bytes);
            Ok(())
        },
    );
    result.unwrap();
}

#[test]
fn batch_and_block_decoders_are_canonical() {
    let public_key = SAMPLE.network.authority_key.public_key().clone();
    let participant = ParticipantId(2);
    check_decoder(&public_key);
    check_decoder(&Operation::RegisterParticipant {
        participant,
        name: "Crédit".to_owned(),
        public_key: public_key.clone(),
    });
    check_decoder(&Operation::RotateParticipantKey {
        participant,
        public_key,
        possession_proof: None,
    });
    check_decoder(&Operation::build_key_rotation(
        &NetworkId::default(),
        ParticipantId(1),
        &SAMPLE.network.authority_key,
    ));
    check_decoder(&Operation::ChangeValidators(vec![1, 2, 3].into()));
    for block in &SAMPLE.chain.blocks[..5] {
        check_decoder(block);
        check_decoder(&block.header);
        check_decoder(&block.header.compute_summary());
        check_decoder(&Block {
            header: block.header.clone(),
            payload: block.payload.clone(),
        });
        list_receipts(&block.batches, &block.outcomes).for_each(|receipt| check_decoder(&receipt));
        for batch in &block.batches {
            check_decoder(batch);
            check_decoder(&batch.key());
            check_decoder(batch.content());
        }
    }
    check_decoder(&SAMPLE.records[3]);
    check_decoder(&SAMPLE.state_summary);
}

#[test]
fn vote_and_certificate_decoders_are_canonical() {
    let sign = |vote| sign_vote(SAMPLE.network.validators(), vote, ValidatorIndex(1));
    let finalization = SAMPLE.chain.certify_block(1);
    let (finalize, nullify) = (
        finalization.certificate.vote,
        Vote::nullify(Epoch(0), View(1)),
    );
    check_decoder(&finalize);
    check_decoder(&nullify);
    check_decoder(&sign(nullify));
    check_decoder(&EvidenceFile(Evidence {
        first: sign(finalize),
        second: sign(nullify),
    }));
    check_decoder(
        &[0, 9, 16]
            .into_iter()
            .map(ValidatorIndex)
            .collect::<Bitmap>(),
    );
    check_decoder(&finalization.certificate);
    check_decoder(&finalization);
}

#[test]
fn genesis_and_validator_set_decoders_are_canonical() {
    check_decoder(&SAMPLE.network.genesis);
    check_decoder(SAMPLE.network.genesis.parameters());
    check_decoder(SAMPLE.network.validators());
    check_decoder(&SAMPLE.chain.get_validator_set(3).members()[0]);
}

#[test]
fn governance_decoders_are_canonical() {
    let current = SAMPLE.network.validators();
    check_decoder(&DescriptorContext::Genesis {
        network_name: "test".to_owned(),
    });
    check_decoder(&DescriptorContext::for_update(
        current,
        &current.members()[1],
    ));
    check_decoder(&DescriptorContext::for_membership(current));
    let member = &current.members()[0];
    check_decoder(&DescriptorContext::for_replacement(
        current,
        member,
        &member.administration_key,
    ));
    check_decoder(&MembershipProposal {
        remove: vec![ValidatorId(1)],
        ..MembershipProposal::new(current)
    });
    check_decoder(&build_key_rotation(current, ValidatorId(1), 1));
    check_decoder(&build_membership_change(
        current,
        &[0, 1, 2].map(ValidatorId),
        1,
        Some(Scheme::falcon512()),
    ));
}

#[test]
fn proof_decoders_are_canonical() {
    let bundle = SAMPLE.chain.prove_receipts(6, &[(1, 0), (3, 0), (6, 1)]);
    check_decoder(&bundle);
    check_decoder(&bundle.claims);
    check_decoder(&SAMPLE.prove_batch(6, 5, 0).claims);
    check_decoder(&SAMPLE.prove_balances(8, 6, &[1, 9]).claims);
}

#[test]
fn transition_decoders_are_canonical() {
    let chain = SAMPLE.chain.fork_at(9).transitions;
    check_decoder(&chain.transitions()[0]);
    check_decoder(&chain);
}

#[test]
fn formats_of_both_protocol_versions_decode_canonically() {
    let network = TestNetwork::new(&TestConfig {
        protocol_version: ProtocolVersion::V1,
        validator_count: 1,
        ..TestConfig::default()
    });
    let mut chain = TestChain::new(&network.genesis);
    let change = build_protocol_change(chain.validators(), ProtocolVersion::V2, |_| {});
    chain.append_validator_change(&change);
    chain.append_block_with(Vec::new(), Vec::new(), |header| {
        header.leader_state = vec![1; 20].into()
    });
    check_decoder(&network.genesis);
    check_decoder(network.validators());
    check_decoder(&change);
    check_decoder(&chain.transitions);
    chain
        .blocks
        .iter()
        .for_each(|block| check_decoder(&block.header));
}
