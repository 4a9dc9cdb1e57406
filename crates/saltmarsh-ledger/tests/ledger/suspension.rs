//! Suspension, resumption and offline keys.

use saltmarsh_crypto::SecretKey;
use saltmarsh_ledger::{BatchError, ObservedBlock};
use saltmarsh_types::Outcome::{
    NotAuthorized, ParticipantSuspended, PayeeBlocked, Settled, SuspensionMismatch,
    UnknownParticipant,
};
use saltmarsh_types::testing::{TestConfig, derive_key};
use saltmarsh_types::{
    Batch, BatchKey, Height, Operation, Outcome, ParticipantId, ProtocolVersion,
};

use crate::fixture::*;
use crate::hash_scheme::register_hash_scheme;

const PARTICIPANT: ParticipantId = ParticipantId(0);

fn derive_named_key(label: &str) -> SecretKey {
    derive_key(register_hash_scheme(), label)
}

fn sign_offline_key_change(fixture: &Fixture, signer: u32, label: &str) -> Batch {
    let public_key = derive_named_key(label).public_key().clone();
    fixture.sign_operation(
        signer,
        Operation::SetOfflineKey {
            participant: PARTICIPANT,
            public_key,
        },
    )
}

/// Returns a ledger at height 1, in which participant 0 has an offline key.
fn start_with_offline_key(config: &TestConfig) -> Fixture {
    let mut fixture = Fixture::new(config);
    assert_eq!(
        fixture.finalize_batches(&[sign_offline_key_change(&fixture, 0, "offline")]),
        [Settled]
    );
    fixture
}

/// Returns the ID and content of `batch`, signed with the offline key of participant 0.
fn sign_with_offline_key(fixture: &Fixture, batch: &Batch) -> Batch {
    let key = BatchKey {
        participant: PARTICIPANT.get_offline_signer(),
        ..batch.key()
    };
    Batch::sign(
        fixture.network.genesis.network_id(),
        key,
        batch.content(),
        &derive_named_key("offline"),
    )
    .unwrap()
}

fn sign_suspension(fixture: &Fixture, signer: u32, participant: u32) -> Batch {
    fixture.sign_operation(
        signer,
        Operation::SuspendParticipant {
            participant: ParticipantId(participant),
        },
    )
}

fn sign_own_suspension(fixture: &Fixture) -> Batch {
    sign_with_offline_key(fixture, &sign_suspension(fixture, 0, 0))
}

fn sign_resumption(fixture: &Fixture, signer: u32, height: u64) -> Batch {
    fixture.sign_operation(
        signer,
        Operation::ResumeParticipant {
            participant: PARTICIPANT,
            suspension_height: Height(height),
        },
    )
}

#[test]
fn suspension_and_resumption_apply_from_the_next_block_and_survive_a_snapshot() {
    let config = build_checkpoint_config(2, 2);
    check_suspension_and_resumption(&config, PayeeBlocked, INITIAL_BALANCE - 1);
    check_suspension_and_resumption(&select_version_4(config), Settled, INITIAL_BALANCE + 6);
}

/// `credit_outcome` is that of a payment to the suspended participant.
fn check_suspension_and_resumption(
    config: &TestConfig,
    credit_outcome: Outcome,
    expected_balance: u64,
) {
    let mut fixture = start_with_offline_key(config);
    let pay = |fixture: &Fixture| fixture.sign_transfers(0, &[(0, 10, 1)]);
    assert_eq!(
        fixture.finalize_batches(&[sign_own_suspension(&fixture), pay(&fixture)]),
        [Settled; 2]
    );
    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    fixture.ledger = fixture.restore_checkpoint(&checkpoint);

    let batches = [
        fixture.sign_transfers(1, &[(10, 0, 7)]),
        sign_resumption(&fixture, 0, 2),
        sign_resumption(&fixture, 1, 2),
        sign_resumption(&fixture, AUTHORITY, 2),
        pay(&fixture),
        fixture.sign_key_rotation(0, 0),
    ];
    assert_eq!(
        fixture.finalize_batches(&batches),
        [
            credit_outcome,
            ParticipantSuspended,
            NotAuthorized,
            Settled,
            ParticipantSuspended,
            ParticipantSuspended
        ]
    );
    assert_eq!(fixture.get_balance(0), expected_balance);
    assert_eq!(
        fixture.finalize_batches(&[pay(&fixture), sign_own_suspension(&fixture)]),
        [Settled; 2]
    );
}

#[test]
fn each_key_has_only_its_own_permissions() {
    let mut fixture = start_with_offline_key(&build_config());
    for batch in [
        fixture.sign_transfers(0, &[(0, 10, 1)]),
        sign_suspension(&fixture, 0, 1),
        sign_resumption(&fixture, 0, 1),
        sign_offline_key_change(&fixture, 0, "other"),
    ] {
        let batch = sign_with_offline_key(&fixture, &batch);
        assert_eq!(
            fixture.get_rejection(&[batch]),
            BatchError::OfflineKeyMisused(PARTICIPANT)
        );
    }
    for (batch, expected) in [
        (sign_offline_key_change(&fixture, 0, "other"), NotAuthorized),
        (sign_offline_key_change(&fixture, 1, "other"), NotAuthorized),
        (
            sign_offline_key_change(&fixture, AUTHORITY, "participant/0"),
            NotAuthorized,
        ),
        (sign_suspension(&fixture, 0, 0), NotAuthorized),
        (sign_suspension(&fixture, 1, 0), NotAuthorized),
        (
            sign_suspension(&fixture, AUTHORITY, AUTHORITY),
            UnknownParticipant,
        ),
        (sign_own_suspension(&fixture), Settled),
        (
            sign_offline_key_change(&fixture, AUTHORITY, "other"),
            Settled,
        ),
    ] {
        assert_eq!(fixture.finalize_batches(&[batch]), [expected]);
    }
    assert_eq!(
        fixture.get_rejection(&[sign_own_suspension(&fixture)]),
        BatchError::InvalidSignature(PARTICIPANT.get_offline_signer())
    );
}

#[test]
fn resumption_ends_only_the_suspension_that_it_names() {
    let mut fixture = start_with_offline_key(&build_config());
    let resume = |fixture: &Fixture, height| sign_resumption(fixture, AUTHORITY, height);
    let batches = [
        resume(&fixture, 1),
        sign_suspension(&fixture, AUTHORITY, 0),
        resume(&fixture, 2),
    ];
    assert_eq!(
        fixture.finalize_batches(&batches),
        [SuspensionMismatch, Settled, SuspensionMismatch]
    );
    let batches = [sign_own_suspension(&fixture), resume(&fixture, 2)];
    assert_eq!(
        fixture.finalize_batches(&batches),
        [Settled, SuspensionMismatch]
    );
    assert_eq!(fixture.finalize_batches(&[resume(&fixture, 3)]), [Settled]);
}

#[test]
fn replaced_key_cannot_overwrite_its_replacement_in_the_same_block_since_version_3() {
    let public_key = derive_named_key("replacement").public_key().clone();
    let own_key = derive_rotated_key().public_key().clone();
    for (protocol_version, expected_outcome, expected_key) in [
        (ProtocolVersion::V2, Settled, &own_key),
        (ProtocolVersion::V3, NotAuthorized, &public_key),
        (ProtocolVersion::LATEST, NotAuthorized, &public_key),
    ] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let replacement = Operation::RotateParticipantKey {
            participant: PARTICIPANT,
            public_key: public_key.clone(),
            possession_proof: None,
        };
        let batches = [
            fixture.sign_operation(AUTHORITY, replacement),
            fixture.sign_key_rotation(0, 0),
        ];
        assert_eq!(
            fixture.finalize_batches(&batches),
            [Settled, expected_outcome]
        );
        let state = fixture.ledger.get_reader().get_state();
        assert_eq!(state.get_public_key(PARTICIPANT), Some(expected_key));
    }
}

#[test]
fn full_queue_of_the_signing_key_neither_delays_nor_outlasts_its_suspension() {
    let mut fixture = start_with_offline_key(&build_config());
    let (mempool, suspension) = (fixture.create_mempool(), sign_own_suspension(&fixture));
    let same_id = fixture.sign_conflicting_batch(BatchKey {
        participant: PARTICIPANT,
        ..suspension.key()
    });
    mempool.submit_batch(&same_id, fixture.now_ms).unwrap();
    for transfer_count in [1000, 1] {
        while mempool
            .submit_batch(&fixture.sign_sized_batch(0, transfer_count), fixture.now_ms)
            .is_ok()
        {}
    }
    mempool.submit_batch(&suspension, fixture.now_ms).unwrap();
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert!(
        fixture
            .ledger
            .finalize_block(&block.digest)
            .batches
            .contains(&suspension)
    );

    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert!(
        !block.outcomes.is_empty()
            && block
                .outcomes
                .iter()
                .all(|&outcome| outcome == ParticipantSuspended)
    );
    let batch = fixture.sign_sized_batch(0, 1);
    assert_eq!(
        fixture
            .create_mempool()
            .submit_batch(&batch, fixture.now_ms),
        Err(BatchError::ParticipantSuspended(PARTICIPANT).into())
    );
    let observed = ObservedBlock::new(&fixture.ledger, &block.digest).unwrap();
    let verified = fixture
        .ledger
        .get_reader()
        .verify_batches(&[batch, fixture.sign_sized_batch(1, 1)], fixture.now_ms);
    let omissions = verified
        .into_iter()
        .map(|batch| observed.omits_batch(&batch.unwrap(), fixture.now_ms));
    assert_eq!(Vec::from_iter(omissions), [false, true]);
}

#[test]
fn suspension_precedes_full_blocks_that_arrived_earlier() {
    let mut fixture = start_with_offline_key(&build_config());
    let (mempool, suspension) = (fixture.create_mempool(), sign_own_suspension(&fixture));
    fixture.submit_sized_batch(&mempool, 0, 4000);
    mempool.submit_batch(&suspension, fixture.now_ms).unwrap();
    assert_eq!(
        fixture.propose_block(&fixture.get_head(), &mempool).batches,
        [suspension]
    );
}
