//! The limits of version 2, which admission also applies in version 1 epochs.

use std::slice::from_ref;

use saltmarsh_ledger::{BatchError, InvalidBlock, SubmitError};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::*;

use crate::fixture::*;

#[track_caller]
fn assert_refused(fixture: &Fixture, batch: &Batch, expected: &BatchError) {
    let result = fixture.create_mempool().submit_batch(batch, fixture.now_ms);
    assert_eq!(result, Err(SubmitError::Invalid(expected.clone())));
}

/// Checks that only version 1 blocks can contain the batch, where it has `version_1_outcome`.
fn assert_only_version_1_executes(
    sign_batch: impl Fn(&Fixture) -> Batch,
    version_1_outcome: Outcome,
    expected: BatchError,
) {
    let [mut old, mut new] =
        [build_version_1_config(), build_config()].map(|config| Fixture::new(&config));
    let (old_batch, new_batch) = (sign_batch(&old), sign_batch(&new));
    assert_refused(&old, &old_batch, &expected);
    assert_refused(&new, &new_batch, &expected);
    assert_eq!(new.get_rejection(&[new_batch]), expected);
    assert_eq!(old.finalize_batches(&[old_batch]), [version_1_outcome]);
}

fn sign_opening(fixture: &Fixture, owner: u32, first_account: u32, account_count: u32) -> Batch {
    let operation = Operation::OpenAccounts {
        owner: ParticipantId(owner),
        first_account: AccountId(first_account),
        account_count,
    };
    fixture.sign_operation(AUTHORITY, operation)
}

#[test]
fn refuses_arbitrary_bytes_signed_as_a_validator_change() {
    for (signer, size_bytes) in [(0, 1), (0, 2_000_000), (AUTHORITY, 1000)] {
        let operation = Operation::ChangeValidators(vec![7; size_bytes].into());
        assert_only_version_1_executes(
            |fixture| fixture.sign_operation(signer, operation.clone()),
            Outcome::NotAuthorized,
            BatchError::SignedValidatorChange(ParticipantId(signer)),
        );
    }
}

#[test]
fn refuses_a_rotation_of_the_own_key_without_proof_of_possession() {
    for signer in [0, AUTHORITY] {
        let operation = Operation::RotateParticipantKey {
            participant: ParticipantId(signer),
            public_key: derive_rotated_key().public_key().clone(),
            possession_proof: None,
        };
        assert_only_version_1_executes(
            |fixture| fixture.sign_operation(signer, operation.clone()),
            Outcome::Settled,
            BatchError::MissingPossessionProof(ParticipantId(signer)),
        );
    }
}

#[test]
fn proof_of_possession_binds_the_key_the_participant_and_the_network() {
    for config in [build_version_1_config(), build_config()] {
        let mut fixture = Fixture::new(&config);
        let (network_id, new_key) = (*fixture.network.genesis.network_id(), derive_rotated_key());
        for (network_id, participant, key) in [
            (NetworkId::default(), 0, new_key.clone()),
            (network_id, 1, new_key.clone()),
            (network_id, 0, fixture.network.participant_keys[0].clone()),
        ] {
            let message = build_possession_message(
                &network_id,
                ParticipantId(participant),
                new_key.public_key(),
            );
            let operation = Operation::RotateParticipantKey {
                participant: ParticipantId(0),
                public_key: new_key.public_key().clone(),
                possession_proof: Some(key.sign(&message)),
            };
            let batch = fixture.sign_operation(0, operation);
            let expected = BatchError::InvalidPossessionProof(ParticipantId(0));
            assert_refused(&fixture, &batch, &expected);
            assert_eq!(fixture.get_rejection(&[batch]), expected);
        }
        let batches = [0, AUTHORITY].map(|signer| fixture.sign_key_rotation(signer, signer));
        assert_eq!(fixture.finalize_batches(&batches), [Outcome::Settled; 2]);
    }
}

#[test]
fn only_governance_raises_the_account_limit() {
    let mut fixture = Fixture::new(&build_version_1_config());
    let max_accounts = Parameters::default().max_accounts;
    let excessive = sign_opening(&fixture, 0, 20, max_accounts as u32 - 19);
    assert_refused(
        &fixture,
        &excessive,
        &BatchError::TooManyAccounts(max_accounts),
    );

    fixture.change_protocol(ProtocolVersion::V2, |parameters| {
        parameters.max_accounts = 30
    });
    let batches =
        [(20, 11), (20, 10), (30, 1)].map(|(first, count)| sign_opening(&fixture, 0, first, count));
    assert_eq!(
        fixture.finalize_batches(&batches),
        [Outcome::Overflow, Outcome::Settled, Outcome::Overflow]
    );
    fixture.change_protocol(ProtocolVersion::V2, |parameters| {
        parameters.max_accounts = 31
    });
    assert_eq!(
        fixture.finalize_batches(&[sign_opening(&fixture, 0, 30, 1)]),
        [Outcome::Settled]
    );
}

#[test]
fn version_1_block_can_open_accounts_beyond_max_accounts() {
    let mut fixture = Fixture::new(&build_version_1_config());
    let account_count = Parameters::default().max_accounts as u32 - 19;
    let opening = sign_opening(&fixture, 0, 20, account_count);
    assert_eq!(fixture.finalize_batches(&[opening]), [Outcome::Settled]);
}

#[test]
fn account_limit_also_bounds_the_ranges_of_owners() {
    let mut config: TestConfig = build_config();
    config.parameters.max_accounts = 100_000;
    let mut fixture = Fixture::new(&config);
    // The genesis has two ranges, and each opening adds one.
    let batches: Vec<_> = (0..4095)
        .map(|index| sign_opening(&fixture, index % 2, 20 + index, 1))
        .collect();
    let outcomes: Vec<_> = batches
        .chunks(4000)
        .flat_map(|chunk| fixture.finalize_batches(chunk))
        .collect();
    assert_eq!(outcomes[4093..], [Outcome::Settled, Outcome::Overflow]);
    assert_eq!(
        fixture.finalize_batches(&[sign_opening(&fixture, 1, 4114, 9)]),
        [Outcome::Settled]
    );
}

#[test]
fn blocks_stay_within_max_block_bytes_and_the_leader_state_limit() {
    let mut config = build_config();
    config.parameters.max_block_bytes = 170_000;
    let mut fixture = Fixture::new(&config);
    let batches: Vec<_> = (0..4000).map(|_| fixture.sign_sized_batch(0, 1)).collect();
    let block = fixture.build_child(&fixture.get_head(), &batches);
    assert!((169_000..=170_000).contains(&block.payload.len()));
    let mut validate = |payload: &[Batch], leader_state_bytes| {
        let mut block = Block {
            payload: encode_payload(payload),
            ..block.clone()
        };
        block.header.leader_state = vec![1; leader_state_bytes].into();
        match fixture.ledger.validate_block(&block) {
            Err(InvalidBlock::TooLarge { field, .. }) => Some(field),
            result => result.map(|_| None).unwrap(),
        }
    };
    let fitting = &batches[..block.header.receipt_count as usize];
    assert_eq!(validate(fitting, 31), None);
    assert_eq!(validate(fitting, 32), Some("leader_state"));
    assert_eq!(validate(&batches[..=fitting.len()], 0), Some("payload"));

    let junk = BatchContent::Operation(Box::new(Operation::ChangeValidators(
        vec![0; 170_000].into(),
    )));
    let key = BatchKey {
        id: fixture.allocate_id(),
        participant: ParticipantId::GOVERNANCE,
    };
    let batch = Batch::assemble(key, &junk, |_| Default::default()).unwrap();
    let size_bytes = encode_payload(from_ref(&batch)).len() as u64;
    assert_refused(
        &fixture,
        &batch,
        &BatchError::TooLarge {
            size_bytes,
            max_block_bytes: 170_000,
        },
    );
}
