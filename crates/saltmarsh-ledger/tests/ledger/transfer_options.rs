//! Deadlines and linked groups, and their refusal before protocol version 5.

use saltmarsh_crypto::{hash_bytes, merkle};
use saltmarsh_ledger::{BatchError, InvalidBlock};
use saltmarsh_types::Outcome::*;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::*;

use crate::fixture::*;

fn build_reference(number: u128) -> Reference {
    Reference::from_slice(&number.to_be_bytes()).unwrap()
}

fn add_deadline(transfer: Transfer, deadline_ms: u64) -> Transfer {
    transfer.with_options(TransferOptions {
        deadline_ms: Some(deadline_ms),
        ..TransferOptions::NONE
    })
}

/// Each transfer is (payer, payee, amount).
fn build_group(transfers: &[(u32, u32, u64)]) -> Vec<Transfer> {
    let build = |&(payer, payee, amount)| build_transfer(payer, payee, amount);
    link_transfers(transfers.iter().map(build).collect())
}

fn execute_transfers(fixture: &mut Fixture, signer: u32, transfers: Vec<Transfer>) -> Vec<Outcome> {
    fixture.finalize_batches(&[fixture.sign_content(signer, &BatchContent::Transfers(transfers))])
}

#[test]
fn deadline_is_inclusive_and_follows_the_ownership_checks() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let now_ms = fixture.now_ms;
    for (signer, (payer, payee, amount), deadline_ms, expected) in [
        (0, (0, 10, 1), now_ms, Settled),
        (0, (0, 10, 1), now_ms - 1, DeadlinePassed),
        (0, (0, 0, 1), now_ms - 1, DeadlinePassed),
        (0, (0, 10, u64::MAX), now_ms - 1, DeadlinePassed),
        (1, (0, 10, 1), now_ms - 1, PayerNotOwned),
        (0, (0, 20, 1), now_ms - 1, UnknownAccount),
        (AUTHORITY, (ISSUANCE, 0, 1), now_ms - 1, DeadlinePassed),
        (AUTHORITY, (0, ISSUANCE, 1), now_ms - 1, DeadlinePassed),
    ] {
        let transfer = add_deadline(build_transfer(payer, payee, amount), deadline_ms);
        assert_eq!(
            execute_transfers(&mut fixture, signer, vec![transfer]),
            [expected]
        );
    }
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - 1);
}

#[test]
fn linked_group_settles_entirely_or_not_at_all() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let transfers = [
        build_group(&[(0, 10, 1000), (0, 11, 20), (1, 12, 5)]),
        build_group(&[(0, 10, 980), (0, 11, 20)]),
        // The second transfer spends the first one's credit.
        build_group(&[(1, 0, 7), (0, 0, 7), (0, 13, 7), (0, 13, 1)]),
    ];
    assert_eq!(
        execute_transfers(&mut fixture, 0, transfers.concat()),
        [
            LinkedFailed,
            InsufficientFunds,
            LinkedFailed,
            Settled,
            Settled,
            LinkedFailed,
            LinkedFailed,
            LinkedFailed,
            InsufficientFunds
        ]
    );
    let balances = [0, 1, 10, 11, 12, 13].map(|account| fixture.get_balance(account));
    assert_eq!(balances, [0, 1000, 1980, 1020, 1000, 1000]);
}

#[test]
fn failed_group_restores_the_supply() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let supply = fixture.ledger.get_reader().get_state().supply();
    let group = build_group(&[(ISSUANCE, 0, 50), (1, ISSUANCE, 30), (2, ISSUANCE, 1001)]);
    assert_eq!(
        execute_transfers(&mut fixture, AUTHORITY, group),
        [LinkedFailed, LinkedFailed, InsufficientFunds]
    );
    assert_eq!(fixture.ledger.get_reader().get_state().supply(), supply);
    assert_eq!(
        [0, 1].map(|account| fixture.get_balance(account)),
        [1000; 2]
    );
}

#[test]
fn guard_rejection_fails_its_group_and_the_log_keeps_the_other_references() {
    let mut fixture = Fixture::new(&build_version_5_config());
    let mut execute_group = |references: &[u128]| {
        let build = |&number| build_transfer(0, 10, 1).with_reference(build_reference(number));
        let content = BatchContent::GuardedTransfers {
            guard: Guard::default(),
            transfers: link_transfers(references.iter().map(build).collect()),
        };
        fixture.finalize_batches(&[fixture.sign_content(0, &content)])
    };
    assert_eq!(execute_group(&[1]), [Settled]);
    assert_eq!(
        execute_group(&[2, 1, 3]),
        [LinkedFailed, DuplicateReference, LinkedFailed]
    );
    assert_eq!(execute_group(&[2, 3]), [DuplicateReference; 2]);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE - 1);
}

#[test]
fn earlier_version_refuses_each_new_field_in_admission_validation_and_replay() {
    let none = TransferOptions::NONE;
    let options = [
        TransferOptions {
            deadline_ms: Some(u64::MAX),
            ..none
        },
        TransferOptions {
            message_digest: Some(Digest::ZERO),
            ..none
        },
        TransferOptions {
            original_reference: Some(build_reference(1)),
            ..none
        },
        TransferOptions {
            is_linked: true,
            ..none
        },
    ];
    let transfer = build_transfer(0, 10, 1);
    let transfers = options.map(|options| {
        BatchContent::Transfers(vec![
            transfer.clone().with_options(options),
            transfer.clone(),
        ])
    });
    let (account, status) = (AccountId(0), AccountStatus::Closed);
    let operations = [
        Operation::SetAccountStatus { account, status },
        Operation::SetAccountFrozen {
            account,
            is_frozen: true,
        },
    ];
    let operations = operations.map(|operation| BatchContent::Operation(operation.into()));
    let expected = BatchError::ProtocolTooOld(ProtocolVersion::V5);
    for content in transfers.iter().chain(&operations) {
        let mut fixture = Fixture::new(&build_version_4_config());
        let batches = [fixture.sign_content(0, content)];
        let result = fixture
            .ledger
            .get_reader()
            .verify_batch(&batches[0], fixture.now_ms);
        assert_eq!(result.unwrap_err(), expected);
        assert_eq!(fixture.get_rejection(&batches), expected);

        let mut block = fixture.build_child(&fixture.get_head(), &[]);
        let outcomes = vec![Settled; content.receipt_count()];
        block.payload = encode_payload(&batches);
        block.header.payload_size = block.payload.len() as u32;
        block.header.payload_digest = hash_bytes(&block.payload);
        block.header.receipt_count = outcomes.len() as u32;
        block.header.receipts_root = merkle::compute_root(&hash_receipts(&batches, &outcomes));
        let mut encoding = block.to_bytes();
        write_outcomes(&mut encoding, &outcomes);
        let result = fixture
            .ledger
            .replay_block(&ExecutedBlock::from_bytes(encoding).unwrap());
        assert!(
            matches!(result, Err(InvalidBlock::InvalidBatch { cause, .. }) if cause == expected)
        );
    }
}
