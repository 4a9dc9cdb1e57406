//! The limit `max_block_transfers` of protocol version 5.

use saltmarsh_crypto::{hash_bytes, merkle};
use saltmarsh_ledger::{BatchError, InvalidBlock};
use saltmarsh_types::testing::{TestConfig, build_protocol_change, build_transfer};
use saltmarsh_types::*;

use crate::fixture::*;

fn raise_block_limit(config: &TestConfig, max_block_transfers: u64) -> Fixture {
    let mut fixture = Fixture::new(config);
    fixture.change_protocol(ProtocolVersion::LATEST, |parameters| {
        parameters.max_block_transfers = max_block_transfers
    });
    fixture
}

#[test]
fn block_above_max_block_transfers_is_invalid() {
    for (mut fixture, batch_sizes, limit) in [
        (Fixture::default(), &[4000, 1][..], 4000),
        (Fixture::new(&build_version_4_config()), &[4000, 1], 4000),
        (
            raise_block_limit(&build_config(), 10_000),
            &[4000, 4000, 2000, 1],
            10_000,
        ),
    ] {
        let sign_batch = |&size: &usize| fixture.sign_sized_batch(0, size);
        let batches: Vec<_> = batch_sizes.iter().map(sign_batch).collect();
        let mut block = fixture.build_child(&fixture.get_head(), &batches);
        assert_eq!(fixture.validate_block(&block).outcomes.len() as u64, limit);
        block.payload = encode_payload(&batches);
        block.header.receipt_count += 1;
        let expected = InvalidBlock::from(DecodeError::LimitExceeded {
            field: "receipt_count",
            value: limit + 1,
            limit,
        });
        assert_eq!(fixture.ledger.validate_block(&block), Err(expected));
    }
}

#[test]
fn replay_rejects_a_block_above_max_block_transfers() {
    let mut fixture = Fixture::new(&build_version_4_config());
    let batches = [4000, 1].map(|size| fixture.sign_sized_batch(0, size));
    let mut block = fixture.build_child(&fixture.get_head(), &batches);
    let mut outcomes = fixture.validate_block(&block).outcomes.clone();
    outcomes.push(outcomes[0]);
    block.payload = encode_payload(&batches);
    block.header.payload_size = block.payload.len() as u32;
    block.header.payload_digest = hash_bytes(&block.payload);
    block.header.receipt_count += 1;
    block.header.total_transfer_count += 1;
    block.header.receipts_root = merkle::compute_root(&hash_receipts(&batches, &outcomes));
    let mut encoding = block.to_bytes();
    write_outcomes(&mut encoding, &outcomes);
    let executed = ExecutedBlock::from_bytes(encoding).unwrap();
    let expected = InvalidBlock::from(DecodeError::LimitExceeded {
        field: "receipt_count",
        value: 4001,
        limit: 4000,
    });
    assert_eq!(fixture.ledger.validate_block(&block), Err(expected.clone()));
    assert_eq!(fixture.ledger.replay_block(&executed), Err(expected));
}

#[test]
fn upgrade_cannot_raise_max_block_transfers() {
    let mut fixture = Fixture::new(&build_version_4_config());
    let current = fixture.ledger.get_validator_set();
    let change = build_protocol_change(current, ProtocolVersion::V5, |parameters| {
        parameters.max_block_transfers = 10_000
    });
    let error: BatchError = fixture.get_rejection(&[fixture.build_change_batch(&change)]);
    let expected = "max_block_transfers is fixed at 4000 in protocol_version 4";
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn mempool_has_a_full_block_at_max_block_transfers() {
    let mut fixture = raise_block_limit(&build_config(), 10_000);
    let mempool = fixture.create_mempool();
    for (transfer_count, is_full) in [(4000, false), (4000, false), (1999, false), (1, true)] {
        fixture.submit_sized_batch(&mempool, 0, transfer_count);
        assert_eq!(mempool.has_full_block_at_tip(usize::MAX), is_full);
    }
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(block.outcomes.len(), 10_000);
}

#[test]
fn largest_block_executes_with_distinct_accounts_and_enters_a_snapshot() {
    let config = TestConfig {
        account_count: 64_000,
        participant_count: 1,
        ..build_checkpoint_config(3, 3)
    };
    let mut fixture = raise_block_limit(&config, 32_000);
    let transfers: Vec<_> = (0..32_000)
        .map(|index| Transfer {
            reference: Some(Reference::from_bytes(u128::from(index + 1).to_bytes()).unwrap()),
            ..build_transfer(index, 32_000 + index, 7)
        })
        .collect();
    let sign_batch = |transfers: &[Transfer]| {
        let network = &fixture.network;
        network.sign_transfers(ParticipantId(0), fixture.allocate_id(), transfers.to_vec())
    };
    let batches: Vec<_> = transfers.chunks(MAX_TRANSFERS).map(sign_batch).collect();
    assert_eq!(
        fixture.finalize_batches(&batches),
        vec![Outcome::Settled; 32_000]
    );
    fixture.finalize_batches(&[]);
    let checkpoint = fixture.ledger.take_checkpoint_jobs().pop().unwrap().run();
    fixture.ledger = fixture.restore_checkpoint(&checkpoint);
    let balances = [31_999, 63_999].map(|account| fixture.get_balance(account));
    assert_eq!(balances, [INITIAL_BALANCE - 7, INITIAL_BALANCE + 7]);
}
