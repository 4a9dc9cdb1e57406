//! The reuse of a built block's execution, and validation with workers.

use std::thread;

use saltmarsh_crypto::parallel::{MIN_PARALLEL_BYTES, WorkerPool};
use saltmarsh_ledger::{BatchError, InvalidBlock};
use saltmarsh_types::{Batch, Block, Header, MAX_TRANSFERS, ParticipantId, encode_payload};

use crate::fixture::*;

fn build_from_mempool(fixture: &Fixture, batches: &[Batch]) -> Block {
    let mempool = fixture.create_mempool();
    for batch in batches {
        mempool.submit_batch(batch, fixture.now_ms).unwrap();
    }
    let (parent, view) = (fixture.get_head(), fixture.allocate_view());
    let ledger = &fixture.ledger;
    let block = ledger.build_block(&parent, view, fixture.now_ms, &mempool, usize::MAX);
    block.unwrap()
}

fn forge_signature(batch: &Batch) -> Batch {
    Batch::assemble(batch.key(), batch.content(), |_| vec![0; 32].into()).unwrap()
}

#[test]
fn reused_execution_equals_that_of_another_validator() {
    let (mut leader, mut voter) = (Fixture::default(), Fixture::default());
    let batches = [
        leader.sign_transfers(0, &[(0, 10, 700), (0, 11, 700)]),
        leader.sign_key_rotation(1, 1),
    ];
    let block = build_from_mempool(&leader, &batches);
    while voter.allocate_view() < block.header.view {}
    let executed = leader.validate_block(&block);
    assert_eq!(executed.batches, batches);
    assert_eq!(executed, voter.validate_block(&block));
    for fixture in [&mut leader, &mut voter] {
        fixture.ledger.finalize_block(&executed.digest);
        assert_eq!(
            [0, 10, 11].map(|account| fixture.get_balance(account)),
            [300, 1700, 1000]
        );

        let error = fixture.get_rejection(&batches[..1]);
        assert!(matches!(error, BatchError::AlreadyExecuted(_)), "{error}");
    }
}

#[test]
fn built_block_is_not_reused_for_another_payload_or_timestamp() {
    let mut fixture = Fixture::default();
    let batch = fixture.sign_sized_batch(0, 1);
    let mut block = build_from_mempool(&fixture, std::slice::from_ref(&batch));
    block.payload = encode_payload(&[forge_signature(&batch)]);
    assert!(fixture.ledger.validate_block(&block).is_err());

    let block = build_from_mempool(&fixture, &[batch]);
    let header = Header {
        timestamp_ms: fixture.now_ms + 61_000,
        ..block.header
    };
    let result = fixture.ledger.validate_block(&Block { header, ..block });
    let Err(InvalidBlock::InvalidBatch { cause, .. }) = result else {
        panic!("expected an invalid batch, got {result:?}");
    };
    assert!(matches!(cause, BatchError::Expired { .. }), "{cause}");
}

#[test]
fn workers_reach_the_verdicts_of_one_thread() {
    let mut sequential = Fixture::default();
    let sign_batch = |index| sequential.sign_transfers(0, &[(index % 10, 19, u64::MAX)]);
    let mut batches: Vec<_> = (0..MAX_TRANSFERS as u32).map(sign_batch).collect();
    batches[1500] = sequential.sign_key_rotation(1, 1);
    batches[2500] = sequential.sign_transfers(0, &[(0, 19, 1)]);
    let block = sequential.build_child(&sequential.get_head(), &batches);
    assert!(block.payload.len() >= MIN_PARALLEL_BYTES);
    let expected = sequential.validate_block(&block);

    let check_verdicts = move || {
        let _workers = WorkerPool::attach(3).unwrap();
        let mut fixture = Fixture::default();
        for index in [0, 255, 256, 1500, 1501, MAX_TRANSFERS - 1] {
            let mut forged = batches.clone();
            forged[index] = forge_signature(&batches[index]);
            let (header, payload) = (block.header.clone(), encode_payload(&forged));
            let expected_error = InvalidBlock::InvalidBatch {
                key: batches[index].key(),
                cause: BatchError::InvalidSignature(ParticipantId(u32::from(index == 1500))),
            };
            let result = fixture.ledger.validate_block(&Block { header, payload });
            assert_eq!(result, Err(expected_error));
        }
        assert_eq!(fixture.validate_block(&block), expected);
        let (parent, header) = (fixture.get_head(), &block.header);
        let ledger = &fixture.ledger;
        let built =
            ledger.build_block_from_batches(&parent, header.view, header.timestamp_ms, &batches);
        assert_eq!(built, Some(block));
    };
    thread::spawn(check_verdicts).join().unwrap();
}
