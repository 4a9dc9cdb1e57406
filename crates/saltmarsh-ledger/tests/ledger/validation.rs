//! Block validity, forks and replay.

use std::slice::from_ref;
use std::sync::Arc;

use saltmarsh_ledger::{BatchError, ExecutionStatus, InvalidBlock};
use saltmarsh_types::testing::TestConfig;
use saltmarsh_types::{
    Batch, BatchKey, Block, Decode, Encode, Epoch, GovernanceError, HEADER_BYTES, Header, Height,
    Outcome, ParticipantId,
};

use crate::fixture::*;

#[test]
fn rejects_a_change_to_any_derived_header_byte() {
    let mut fixture = Fixture::default();
    let block = fixture.build_child(&fixture.get_head(), &[fixture.sign_sized_batch(0, 3)]);
    for index in 1..HEADER_BYTES {
        let mut bytes = block.header.to_bytes();
        bytes[index] ^= 0x40;
        let header = Header::from_bytes(bytes).unwrap();
        let is_valid = header.shard_root != block.header.shard_root
            || header.view > block.header.view
            || (1..=60_000).contains(&header.timestamp_ms.wrapping_sub(block.header.timestamp_ms));
        let result = fixture.ledger.validate_block(&Block {
            header,
            ..block.clone()
        });
        assert_eq!(result.is_ok(), is_valid, "byte {index}: {result:?}");
    }
}

#[test]
fn rejects_a_view_that_does_not_increase() {
    let mut fixture = Fixture::default();
    let parent = fixture.extend_chain(&fixture.get_head(), &[]);
    assert_eq!(
        fixture
            .ledger
            .build_empty_block(&parent.digest, parent.header.view, 0),
        None
    );
    let mut block = fixture.build_child(&parent.digest, &[]);
    block.header.view = parent.header.view;
    assert!(matches!(
        fixture.ledger.validate_block(&block),
        Err(InvalidBlock::ViewNotIncreasing { .. })
    ));
}

#[test]
fn validation_is_idempotent_only_for_the_same_payload() {
    let mut fixture = Fixture::default();
    let mut block = fixture.build_child(&fixture.get_head(), &[fixture.sign_sized_batch(0, 3)]);
    let executed = fixture.validate_block(&block);
    assert!(Arc::ptr_eq(&executed, &fixture.validate_block(&block)));
    let truncated = Block {
        payload: block.payload.slice(..30),
        ..block.clone()
    };
    assert!(matches!(
        fixture.ledger.validate_block(&truncated),
        Err(InvalidBlock::MalformedPayload(_))
    ));
    fixture.ledger.finalize_block(&executed.digest);
    assert!(Arc::ptr_eq(&executed, &fixture.validate_block(&block)));
    block.payload.clear();
    assert!(fixture.ledger.validate_block(&block).is_err());
}

#[test]
fn rejects_invalid_falcon_signatures_and_unknown_signers() {
    let mut fixture = Fixture::new(&TestConfig::default());
    let valid = fixture.sign_sized_batch(0, 1);
    for (participant, expected) in [
        (1, BatchError::InvalidSignature(ParticipantId(1))),
        (2, BatchError::UnknownParticipant(ParticipantId(2))),
        (
            ParticipantId::GOVERNANCE.0,
            GovernanceError::MalformedBatch.into(),
        ),
    ] {
        let key = BatchKey {
            participant: ParticipantId(participant),
            ..valid.key()
        };
        for signature in [valid.signature().clone(), "".into()] {
            let invalid = Batch::assemble(key, valid.content(), |_| signature).unwrap();
            assert_eq!(fixture.get_rejection(&[valid.clone(), invalid]), expected);
        }
    }
}

#[test]
fn validity_range_includes_both_bounds() {
    let mut fixture = Fixture::default();
    let start_ms = fixture.now_ms;
    fixture.now_ms += 5001;
    let [first, second, third] = [(); 3].map(|()| [fixture.sign_sized_batch(0, 1)]);
    fixture.now_ms = start_ms;
    assert!(matches!(
        fixture.get_rejection(&first),
        BatchError::NotYetValid { .. }
    ));
    fixture.now_ms += 1;
    assert_eq!(fixture.finalize_batches(&first), [Outcome::Settled]);
    fixture.now_ms += 65_000;
    assert_eq!(fixture.finalize_batches(&second), [Outcome::Settled]);
    fixture.now_ms += 1;
    assert!(matches!(
        fixture.get_rejection(&third),
        BatchError::Expired { .. }
    ));
}

#[test]
fn executes_a_key_at_most_once() {
    let mut fixture = Fixture::default();
    let (reader, batch) = (fixture.ledger.get_reader(), fixture.sign_sized_batch(0, 1));
    let get_status = || reader.find_batch(&batch.key()).status;
    let batches = [batch.clone(), fixture.sign_conflicting_batch(batch.key())];
    assert_eq!(
        fixture.get_rejection(&batches),
        BatchError::AlreadyExecuted(Height(1))
    );
    let block = fixture.extend_chain(&fixture.get_head(), &batches);
    assert_eq!(fixture.extend_chain(&block.digest, &batches).batches, []);
    assert_eq!(get_status(), ExecutionStatus::NotExecuted);
    fixture.ledger.finalize_block(&block.digest);

    fixture.now_ms += 60_000;
    fixture.finalize_batches(&[]);
    assert_eq!(get_status(), ExecutionStatus::Executed(Height(1)));
    assert_eq!(
        fixture.get_rejection(&batches[1..]),
        BatchError::AlreadyExecuted(Height(1))
    );
    fixture.now_ms += 1;
    fixture.finalize_batches(&[]);
    assert_eq!(get_status(), ExecutionStatus::OutsideWindow);
    assert!(matches!(
        fixture.get_rejection(from_ref(&batch)),
        BatchError::Expired { .. }
    ));
}

#[test]
fn one_validator_change_ends_a_version_1_epoch() {
    let config = build_version_1_config();
    let mut fixture = Fixture::new(&config);
    let [change, stale_copy, other_change] =
        [0, 0, 1].map(|validator| fixture.build_governance_batch(validator));
    let both = [change, other_change.clone()];
    assert_eq!(
        fixture.get_rejection(&both),
        BatchError::from(GovernanceError::SecondChange)
    );
    assert_eq!(fixture.finalize_batches(&both), [Outcome::Settled]);
    let boundary = fixture
        .ledger
        .get_block(&fixture.get_head())
        .unwrap()
        .clone();
    assert!(boundary.header.is_epoch_boundary() && boundary.header.epoch == Epoch(0));
    assert!(matches!(
        fixture.get_rejection(&[stale_copy]),
        BatchError::InvalidValidatorChange(_)
    ));
    let child = fixture.extend_chain(&boundary.digest, &[other_change]);
    assert_eq!(
        (child.header.epoch, child.header.validator_set),
        (Epoch(1), boundary.header.next_validator_set)
    );

    let mut replica = Fixture::new(&config).ledger;
    replica.replay_block(&boundary).unwrap();
    replica.replay_block(&child).unwrap();
    assert_eq!(replica.get_validator_set().epoch(), Epoch(2));
}

#[test]
fn replay_keeps_descendants_and_prunes_other_forks() {
    let mut fixture = Fixture::default();
    let [abandoned, selected] = [1, 2].map(|payee| {
        fixture.extend_chain(
            &fixture.get_head(),
            &[fixture.sign_transfers(0, &[(0, payee, 500)])],
        )
    });
    let withdrawal = [fixture.sign_transfers(0, &[(2, 3, 1500)])];
    let abandoned_child = fixture.extend_chain(&abandoned.digest, &withdrawal);
    let selected_child = fixture.extend_chain(&selected.digest, &withdrawal);
    assert_eq!(abandoned_child.outcomes, [Outcome::InsufficientFunds]);
    assert_eq!(fixture.get_balance(0), INITIAL_BALANCE);

    let orphan = fixture.build_child(&abandoned_child.digest, &[]);
    fixture.ledger.replay_block(&selected).unwrap();
    assert_eq!(
        fixture.ledger.validate_block(&orphan),
        Err(InvalidBlock::UnknownParent(abandoned_child.digest))
    );
    fixture.ledger.finalize_block(&selected_child.digest);
    assert_eq!(
        [0, 1, 2, 3].map(|account| fixture.get_balance(account)),
        [500, 1000, 0, 2500]
    );
}

#[test]
fn reader_of_an_old_state_retains_no_receipts_tree() {
    let mut fixture = Fixture::default();
    let states = [(); 9].map(|()| {
        let batches = [fixture.sign_transfers(0, &[(0, 1, 5)])];
        let block = fixture.extend_chain(&fixture.get_head(), &batches);
        fixture.ledger.finalize_block(&block.digest);
        fixture.ledger.get_reader().get_state()
    });
    assert_eq!(states[0].find_receipts_tree(&states[0].digest()), None);
}

#[test]
fn finalized_state_keeps_the_receipts_trees_of_the_last_eight_blocks() {
    let mut fixture = Fixture::default();
    let blocks = [(); 9].map(|()| {
        let batches = [fixture.sign_transfers(0, &[(0, 1, 5), (0, 2, 6), (0, 3, 7)])];
        let block = fixture.extend_chain(&fixture.get_head(), &batches);
        fixture.ledger.finalize_block(&block.digest)
    });
    let state = fixture.ledger.get_reader().get_state();
    assert_eq!(state.find_receipts_tree(&blocks[0].digest), None);
    for block in &blocks[1..] {
        assert_eq!(
            state.find_receipts_tree(&block.digest).as_deref(),
            Some(&block.build_receipts_tree())
        );
    }
}

#[test]
fn failed_replay_changes_nothing() {
    let (mut source, mut replica) = (Fixture::default(), Fixture::default());
    let block = source.extend_chain(
        &source.get_head(),
        &[source.sign_transfers(0, &[(0, 1, 5)])],
    );
    let mut corrupted = block.as_ref().clone();
    corrupted.outcomes[0] = Outcome::Overflow;
    assert_eq!(
        replica.ledger.replay_block(&corrupted),
        Err(InvalidBlock::OutcomeMismatch(Height(1)))
    );
    replica.ledger.replay_block(&block).unwrap();
    assert!(matches!(
        replica.ledger.replay_block(&block),
        Err(InvalidBlock::ParentNotFinalized { .. })
    ));
    assert_eq!(replica.get_balance(0), INITIAL_BALANCE - 5);
}
