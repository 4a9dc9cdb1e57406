//! Account status, frozen accounts and blocked payees, in execution, snapshots and proofs.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use saltmarsh_ledger::Checkpoint;
use saltmarsh_types::Outcome::*;
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::*;

use crate::fixture::*;

fn sign_status(fixture: &Fixture, signer: u32, account: u32, status: AccountStatus) -> Batch {
    let account = AccountId(account);
    fixture.sign_operation(signer, Operation::SetAccountStatus { account, status })
}

fn sign_freeze(fixture: &Fixture, signer: u32, account: u32, is_frozen: bool) -> Batch {
    let account = AccountId(account);
    fixture.sign_operation(signer, Operation::SetAccountFrozen { account, is_frozen })
}

#[test]
fn only_the_owner_sets_a_status_and_only_the_authority_freezes() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let batches = [
        sign_status(&fixture, 1, 0, AccountStatus::Closed),
        sign_status(&fixture, AUTHORITY, 0, AccountStatus::Closed),
        sign_status(&fixture, 0, 20, AccountStatus::Closed),
        sign_freeze(&fixture, 0, 0, true),
        sign_freeze(&fixture, AUTHORITY, ISSUANCE, true),
        sign_freeze(&fixture, AUTHORITY, 1, true),
        // The owner's status does not lift the freeze.
        sign_status(&fixture, 0, 1, AccountStatus::Open),
    ];
    assert_eq!(
        fixture.finalize_batches(&batches),
        [
            NotAuthorized,
            NotAuthorized,
            UnknownAccount,
            NotAuthorized,
            UnknownAccount,
            Settled,
            Settled
        ]
    );
    let reader = fixture.ledger.get_reader();
    let [first, second] =
        [0, 1].map(|account| reader.get_account(AccountId(account)).unwrap().restrictions);
    assert_eq!(first, AccountRestrictions::default());
    assert!(second.is_frozen);
}

#[test]
fn restrictions_apply_immediately_and_in_order() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let cases = [
        ((1, 11, 1), PayerBlocked),
        ((0, 11, 1), PayeeBlocked),
        ((0, 12, u64::MAX), PayeeClosed),
        ((0, 13, u64::MAX), AcceptanceRequired),
        ((0, 2, 1), PayeeClosed),
        ((0, 3, 1), Settled),
        ((2, 10, 1), Settled),
        ((1, 1, 1), Settled),
        ((2, 2, 1), Settled),
        ((1, 1, u64::MAX), InsufficientFunds),
    ];
    let batches = [
        sign_freeze(&fixture, AUTHORITY, 1, true),
        sign_freeze(&fixture, AUTHORITY, 11, true),
        sign_status(&fixture, 1, 11, AccountStatus::Closed),
        sign_status(&fixture, 1, 12, AccountStatus::Closed),
        sign_status(&fixture, 1, 13, AccountStatus::AcceptanceRequired),
        sign_status(&fixture, 0, 2, AccountStatus::Closed),
        sign_status(&fixture, 0, 3, AccountStatus::AcceptanceRequired),
        fixture.sign_transfers(AUTHORITY, &[(ISSUANCE, 11, 5), (11, ISSUANCE, 5)]),
        fixture.sign_transfers(0, &cases.map(|case| case.0)),
        sign_freeze(&fixture, AUTHORITY, 1, false),
        fixture.sign_transfers(0, &[(1, 10, 1)]),
    ];
    let expected = [&[Settled; 9][..], &cases.map(|case| case.1), &[Settled; 2]].concat();
    assert_eq!(fixture.finalize_batches(&batches), expected);
}

#[test]
fn suspended_payee_is_blocked_from_the_next_block_since_version_5() {
    for (config, expected) in [
        (build_version_4_config(), Settled),
        (build_version_5_config(), PayeeBlocked),
    ] {
        let mut fixture = Fixture::new(&config);
        let participant = ParticipantId(1);
        let mut execute_before_payment = |operation| {
            let payment = fixture.sign_transfers(0, &[(0, 10, 1)]);
            fixture.finalize_batches(&[fixture.sign_operation(AUTHORITY, operation), payment])
        };
        assert_eq!(
            execute_before_payment(Operation::SuspendParticipant { participant }),
            [Settled; 2]
        );
        let resumption = Operation::ResumeParticipant {
            participant,
            suspension_height: Height(1),
        };
        assert_eq!(execute_before_payment(resumption), [Settled, expected]);
        let payment = fixture.sign_transfers(0, &[(0, 10, 1)]);
        assert_eq!(fixture.finalize_batches(&[payment]), [Settled]);
    }
}

#[test]
fn account_of_a_suspended_owner_is_blocked_in_the_block_that_opens_it() {
    let (mut fixture, owner) = (Fixture::new(&build_version_5_config()), ParticipantId(1));
    let suspension = Operation::SuspendParticipant { participant: owner };
    fixture.finalize_batches(&[fixture.sign_operation(AUTHORITY, suspension)]);
    let account = fixture.ledger.get_reader().get_state().account_count();
    let opening = Operation::OpenAccounts {
        owner,
        first_account: AccountId(account),
        account_count: 1,
    };
    let batches = [
        fixture.sign_operation(AUTHORITY, opening),
        fixture.sign_transfers(0, &[(0, account, 1)]),
    ];
    assert_eq!(fixture.finalize_batches(&batches), [Settled, PayeeBlocked]);
}

fn build_record(checkpoint: &Checkpoint, account: u32) -> AccountRecord {
    let (manifest, account) = (checkpoint.manifest(), AccountId(account));
    let chunk = checkpoint.get_chunk(manifest.find_account_chunk(account).unwrap());
    manifest
        .build_account_path(account, chunk.unwrap())
        .unwrap()
        .record
}

fn take_checkpoint(fixture: &mut Fixture) -> Checkpoint {
    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    fixture
        .ledger
        .set_state_root(checkpoint.block_digest(), checkpoint.state_root());
    checkpoint
}

/// The previous release computes the root of the last block of version 4 too.
#[test]
fn record_has_the_version_of_its_checkpoint_block() {
    let mut fixture = Fixture::new(&select_version_4(build_checkpoint_config(2, 1)));
    fixture.finalize_batches(&[]);
    fixture.change_protocol(ProtocolVersion::V5, |_| {});
    let checkpoint = take_checkpoint(&mut fixture);
    assert_eq!(build_record(&checkpoint, 0).extension, None);
    let restored = fixture.restore_checkpoint(&checkpoint);
    fixture.ledger.replace_state(restored);
    fixture.finalize_batches(&[]);
    fixture.finalize_batches(&[]);
    assert!(
        build_record(&take_checkpoint(&mut fixture), 0)
            .extension
            .is_some()
    );
}

#[test]
fn snapshot_authenticates_and_restores_restrictions() {
    const LAST_ACCOUNT: u32 = (1 << 17) + 9;
    let mut fixture = Fixture::new(&TestConfig {
        account_count: LAST_ACCOUNT + 1,
        parameters: build_checkpoint_config(2, 1).parameters,
        ..build_version_5_config()
    });
    let accounts = [0, 1, 4096, (1 << 17) - 1, 1 << 17, LAST_ACCOUNT];
    fixture
        .finalize_batches(&accounts.map(|account| sign_freeze(&fixture, AUTHORITY, account, true)));
    fixture.finalize_batches(&[sign_status(
        &fixture,
        1,
        LAST_ACCOUNT,
        AccountStatus::Closed,
    )]);
    let checkpoint = take_checkpoint(&mut fixture);
    let (original, restored) = (
        fixture.ledger.get_reader(),
        fixture.restore_checkpoint(&checkpoint).get_reader(),
    );
    for account in (0..=LAST_ACCOUNT).map(AccountId) {
        assert_eq!(restored.get_account(account), original.get_account(account));
    }
    let expected = AccountRestrictions {
        status: AccountStatus::Closed,
        is_frozen: true,
    };
    assert_eq!(
        build_record(&checkpoint, LAST_ACCOUNT)
            .extension
            .unwrap()
            .restrictions,
        expected
    );

    let (chunk, mut rng) = (
        checkpoint.get_chunk(1).unwrap(),
        ChaCha8Rng::seed_from_u64(0),
    );
    for _ in 0..3000 {
        let bytes = mutate_bytes(&chunk, &mut rng).into();
        assert!(checkpoint.manifest().verify_chunk(1, &bytes).is_err());
    }
}
