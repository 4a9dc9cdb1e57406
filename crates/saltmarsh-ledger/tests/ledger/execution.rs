//! Outcomes of transfers and operations, and concurrent reads.

use std::sync::Barrier;

use saltmarsh_ledger::{AccountState, Supply};
use saltmarsh_types::Outcome::*;
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{
    AccountId, Batch, Cursor, Height, Operation, Outcome, ParticipantId, ProtocolVersion,
};

use crate::fixture::*;

fn assert_outcomes<const N: usize>(fixture: &mut Fixture, cases: [(Batch, Outcome); N]) {
    let (batches, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    assert_eq!(fixture.finalize_batches(&batches), expected);
}

#[test]
fn gives_each_transfer_its_own_outcome() {
    let mut fixture = Fixture::default();
    let (transfers, expected): (Vec<_>, Vec<_>) = [
        ((0, 10, 600), Settled),
        ((0, 10, 401), InsufficientFunds),
        ((0, 0, 400), Settled),
        ((0, 0, 401), InsufficientFunds),
        ((0, 1, 400), Settled),
        ((0, 1, 0), Settled),
        ((1, 2, 1400), Settled),
        ((10, 0, 1), PayerNotOwned),
        ((10, 20, 1), PayerNotOwned),
        ((20, 0, 1), UnknownAccount),
        ((3, 20, 5000), UnknownAccount),
        ((ISSUANCE, 3, 1), PayerNotOwned),
        ((3, ISSUANCE, 1), NotAuthorized),
    ]
    .into_iter()
    .unzip();
    assert_eq!(
        fixture.finalize_batches(&[fixture.sign_transfers(0, &transfers)]),
        expected
    );
    assert_eq!(
        [0, 1, 2, 3, 10].map(|account| fixture.get_balance(account)),
        [0, 0, 2400, 1000, 1600]
    );
}

#[test]
fn authority_only_issues_and_redeems() {
    let mut fixture = Fixture::default();
    let cases = [
        (AUTHORITY, (ISSUANCE, 0, u64::MAX - 1000), Settled),
        (AUTHORITY, (ISSUANCE, 0, 1), Overflow),
        (0, (1, 0, 1), Overflow),
        (0, (0, 0, u64::MAX), Settled),
        (AUTHORITY, (2, ISSUANCE, 300), Settled),
        (AUTHORITY, (2, ISSUANCE, 701), InsufficientFunds),
        (AUTHORITY, (2, 3, 1), PayerNotOwned),
        (AUTHORITY, (ISSUANCE, 20, 1), UnknownAccount),
        (AUTHORITY, (20, ISSUANCE, 0), UnknownAccount),
        (AUTHORITY, (ISSUANCE, ISSUANCE, 1), UnknownAccount),
    ]
    .map(|(signer, transfer, outcome)| (fixture.sign_transfers(signer, &[transfer]), outcome));
    assert_outcomes(&mut fixture, cases);
    assert_eq!(
        [0, 1, 2].map(|account| fixture.get_balance(account)),
        [u64::MAX, 1000, 700]
    );
    let expected = Supply {
        issued: u128::from(u64::MAX) + 19_000,
        redeemed: 300,
    };
    assert_eq!(fixture.ledger.get_reader().get_state().supply(), expected);
}

#[test]
fn registers_participants_and_opens_accounts() {
    let mut fixture = Fixture::default();
    let register_participant = |signer, participant| {
        let public_key = derive_rotated_key().public_key().clone();
        let (participant, name) = (ParticipantId(participant), "new".to_owned());
        fixture.sign_operation(
            signer,
            Operation::RegisterParticipant {
                participant,
                name,
                public_key,
            },
        )
    };
    let open_accounts = |signer, owner, first_account, account_count| {
        let (owner, first_account) = (ParticipantId(owner), AccountId(first_account));
        fixture.sign_operation(
            signer,
            Operation::OpenAccounts {
                owner,
                first_account,
                account_count,
            },
        )
    };
    let cases = [
        (register_participant(0, 2), NotAuthorized),
        (register_participant(AUTHORITY, 3), NumberMismatch),
        (open_accounts(AUTHORITY, 2, 20, 5000), UnknownParticipant),
        (register_participant(AUTHORITY, 2), Settled),
        (register_participant(AUTHORITY, 2), NumberMismatch),
        (open_accounts(0, 0, 20, 5000), NotAuthorized),
        (open_accounts(AUTHORITY, 2, 21, 5000), NumberMismatch),
        (open_accounts(AUTHORITY, 2, 20, u32::MAX), Overflow),
        (open_accounts(AUTHORITY, 2, 20, 5000), Settled),
        (fixture.sign_transfers(0, &[(0, 5019, 7)]), Settled),
        (fixture.sign_transfers(0, &[(0, 5020, 7)]), UnknownAccount),
        (fixture.sign_key_rotation(0, 1), NotAuthorized),
        (fixture.sign_key_rotation(0, AUTHORITY), NotAuthorized),
        (fixture.sign_key_rotation(AUTHORITY, 3), UnknownParticipant),
    ];
    assert_outcomes(&mut fixture, cases);
    let state = fixture.ledger.get_reader().get_state();
    let expected = AccountState {
        held_amount: 0,
        start: Some(Cursor {
            height: Height(1),
            index: 10,
        }),
        restrictions: Default::default(),
        owner: ParticipantId(2),
        balance: 7,
        height: Height(1),
    };
    assert_eq!(state.get_account(AccountId(5019)), Some(expected));
    assert_eq!(state.get_account(AccountId(5020)), None);
    assert_eq!(fixture.get_balance(20), 0);
    assert_eq!(
        (state.participants().len(), state.account_ranges().len()),
        (3, 3)
    );
}

#[test]
fn rotated_key_applies_from_the_next_block() {
    // Since version 4, no batch of the authority can follow its own rotation.
    for (signer, participant, protocol_version) in [
        (0, 0, ProtocolVersion::LATEST),
        (AUTHORITY, 0, ProtocolVersion::LATEST),
        (AUTHORITY, AUTHORITY, ProtocolVersion::V3),
    ] {
        let mut fixture = Fixture::new(&TestConfig {
            protocol_version,
            ..build_config()
        });
        let [first, second] = [(); 2].map(|()| fixture.sign_transfers(participant, &[(0, 1, 1)]));
        let (rotation, resigned) = (
            fixture.sign_key_rotation(signer, participant),
            fixture.sign_with_rotated_key(&second),
        );
        let batches = [rotation, first, resigned.clone()];
        let parent = fixture.extend_chain(&fixture.get_head(), &batches);
        assert_eq!(parent.batches, batches[..2]);
        assert_eq!(
            fixture
                .extend_chain(&parent.digest, &[second, resigned.clone()])
                .batches,
            [resigned]
        );
    }
}

#[test]
fn concurrent_reads_match_their_height() {
    const BLOCK_COUNT: u64 = 1000;
    let mut fixture = Fixture::default();
    let (reader, barrier) = (fixture.ledger.get_reader(), Barrier::new(2));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            barrier.wait();
            let transfers: Vec<_> = (0..10).map(|payer| (payer, payer + 10, 1)).collect();
            for _ in 0..BLOCK_COUNT {
                fixture.finalize_batches(&[fixture.sign_transfers(0, &transfers)]);
            }
        });
        barrier.wait();
        for account in (0..10)
            .map(AccountId)
            .cycle()
            .take_while(|_| !writer.is_finished())
        {
            let AccountState {
                balance, height, ..
            } = reader.get_account(account).unwrap();
            assert_eq!(balance, INITIAL_BALANCE - height.0);
        }
    });
    assert_eq!(reader.get_finalized_height(), Height(BLOCK_COUNT));
}

#[test]
fn retained_state_is_immutable_and_drops_without_recursion() {
    let mut fixture = Fixture::new(&build_checkpoint_config(1 << 20, 1));
    let genesis_state = fixture.ledger.get_reader().get_state();
    for _ in 0..50_000 {
        fixture.now_ms += 1000;
        fixture.finalize_batches(&[fixture.sign_transfers(AUTHORITY, &[(ISSUANCE, 0, 1)])]);
    }
    assert_eq!(
        genesis_state.get_account(AccountId(0)).unwrap().balance,
        INITIAL_BALANCE
    );
    drop(genesis_state);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE + 50_000);
}
