//! Transition chains and pinned checkpoints. The vectors cover individual forgeries.

use saltmarsh_types::testing::*;
use saltmarsh_types::*;

use crate::{SAMPLE, assert_error_contains};

fn create_anchor(chain: &TestChain) -> TrustAnchor {
    TrustAnchor::from_chain(
        SAMPLE.network.genesis.network_id(),
        chain.transitions.clone(),
    )
    .unwrap()
}

#[test]
fn every_certificate_proves_every_earlier_block_from_the_genesis_hash() {
    let anchor = create_anchor(&SAMPLE.chain);
    for certified_height in 1..=13 {
        for block in &SAMPLE.chain.blocks[..=certified_height as usize] {
            let proof = SAMPLE
                .chain
                .prove_blocks(certified_height, &[block.header.height.0]);
            assert_eq!(
                anchor.verify_proof(&proof).unwrap().blocks()[0].header(),
                Some(&block.header)
            );
        }
    }
}

#[test]
fn two_epochs_cannot_finalize_the_same_height() {
    let anchor = create_anchor(&SAMPLE.chain);
    for (epoch, last_height) in [(0, 7), (1, 9), (2, 11)] {
        let fork = SAMPLE.build_fork(last_height - 1, 13);
        for height in last_height..=13 {
            let expected = ProofError::OutsideEpoch {
                height: Height(height),
                epoch: Epoch(epoch),
            };
            assert_eq!(
                anchor.verify_proof(&fork.prove_blocks(height, &[])),
                Err(expected)
            );
        }
    }
}

#[test]
fn epoch_cannot_have_a_second_boundary() {
    let mut fork = SAMPLE.chain.fork_at(2);
    fork.append_validator_change(&build_key_rotation(fork.validators(), ValidatorId(2), 1));
    assert_error_contains(
        create_anchor(&SAMPLE.chain).verify_proof(&fork.prove_blocks(3, &[])),
        "not within epoch 0",
    );
}

#[test]
fn transition_must_name_the_next_epoch_of_the_network_at_a_later_height() {
    let check = |expected, edit_transition: fn(&mut Header, &mut ValidatorSetFields)| {
        let mut chain = SAMPLE.chain.fork_at(8).transitions;
        let mut header = SAMPLE.chain.blocks[9].header.clone();
        let mut fields = SAMPLE.chain.get_validator_set(2).fields().clone();
        edit_transition(&mut header, &mut fields);
        let next_validators = ValidatorSet::new(fields).unwrap();
        header.next_validator_set = next_validators.digest();
        let finalization = certify_header(chain.latest_validator_set(), &header);
        assert_error_contains(
            chain.push(Transition {
                finalization,
                next_validators,
            }),
            expected,
        );
        assert_eq!(chain.transitions().len(), 1);
    };
    check("not the following one", |_, fields| fields.epoch = Epoch(1));
    check("not the following one", |_, fields| fields.epoch = Epoch(3));
    check("another network", |_, fields| {
        fields.network_id = NetworkId::default()
    });
    check("not within epoch 1", |header, _| header.height = Height(7));
}

#[test]
fn chain_file_must_abbreviate_exactly_the_unchanged_members() {
    let bytes = SAMPLE.chain.fork_at(7).transitions.to_bytes();
    let prefix = bytes.strip_suffix(&[0, 0, 0, 0, 3]).unwrap();
    let member = SAMPLE.network.validators().members()[3].to_bytes();
    assert_error_contains(
        TransitionChain::from_bytes([prefix, &[1], &member].concat()),
        "written in full",
    );
    assert_error_contains(
        TransitionChain::from_bytes([prefix, &[0, 0, 0, 0, 4]].concat()),
        "not in the previous set",
    );
}

#[test]
fn any_real_proof_can_be_linked_to_any_pin() {
    let chain = &SAMPLE.chain;
    for certified_height in 1..=13 {
        let proof = chain.prove_receipts(certified_height, &[(1, 0)]);
        for pinned_height in 0..=13 {
            let verify = |links: &[Proof]| {
                create_anchor(chain)
                    .with_pin(chain.get_pin(pinned_height), links)?
                    .verify_proof(&proof)
            };
            verify(&[chain.prove_blocks(13, &[pinned_height, certified_height])]).unwrap();
            if pinned_height == certified_height {
                verify(&[]).unwrap();
            } else {
                assert_error_contains(
                    verify(&[]),
                    &format!("block proof for heights {certified_height} and {pinned_height}"),
                );
            }
        }
    }
}

#[test]
fn pin_rejects_every_fork_that_retired_keys_sign() {
    let all_heights: Vec<u64> = (0..=13).collect();
    let real_link = SAMPLE.chain.prove_blocks(13, &all_heights);
    for common_height in 0..10 {
        let fork = SAMPLE.build_fork(common_height, 13);
        let forged_link = fork.prove_blocks(13, &all_heights);
        for certified_height in common_height + 1..=13 {
            let forged = fork.prove_receipts(certified_height, &[(common_height + 1, 0)]);
            // Without a pin, the forger's truncated chain file is enough.
            create_anchor(&fork).verify_proof(&forged).unwrap();
            for link in [None, Some(real_link.clone()), Some(forged_link.clone())] {
                let anchor =
                    create_anchor(&fork).with_pin(SAMPLE.chain.get_pin(10), link.as_slice());
                let result = anchor.and_then(|anchor| anchor.verify_proof(&forged));
                assert_error_contains(
                    result,
                    if link.is_some() {
                        "the pinned history has"
                    } else {
                        "pinned"
                    },
                );
            }
        }
    }
}

#[test]
fn pin_text_form_round_trips() {
    let pin = SAMPLE.chain.get_pin(8);
    assert_eq!(pin.to_string().parse(), Ok(pin));
    for (text, expected) in [
        ("8", "HEIGHT:DIGEST"),
        ("x:00", "pinned height"),
        ("8:00", "pinned digest"),
    ] {
        assert_error_contains(text.parse::<PinnedCheckpoint>(), expected);
    }
}
