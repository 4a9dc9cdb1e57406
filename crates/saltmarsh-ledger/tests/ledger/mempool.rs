//! Admission, selection and removal.

use std::slice::from_ref;

use saltmarsh_ledger::{
    Admission, BatchError, Mempool, MempoolLimits, MempoolStatistics, Need, QueueSize,
    RefusalCause, Source, SubmitError,
};
use saltmarsh_types::{Batch, Height, ParticipantId, View, decode_payload};

use crate::fixture::*;

#[test]
fn reports_the_result_of_each_submission() {
    let mut fixture = Fixture::default();
    let (mempool, batch, now_ms) = (
        fixture.create_mempool(),
        fixture.sign_sized_batch(0, 1),
        fixture.now_ms,
    );
    let is_rejected =
        |now_ms, predicate: fn(BatchError) -> bool| match mempool.submit_batch(&batch, now_ms) {
            Err(SubmitError::Invalid(error)) => predicate(error),
            _ => false,
        };
    assert!(is_rejected(now_ms + 60_001, |error| matches!(
        error,
        BatchError::Expired { .. }
    )));
    assert_eq!(
        mempool.submit_batch(&batch, now_ms),
        Ok(Admission::Inserted)
    );
    assert_eq!(
        mempool.check_submission(&batch),
        Ok(Some(Admission::AlreadyPending))
    );
    let expected = BatchError::InvalidSignature(ParticipantId(0));
    assert_eq!(
        mempool.submit_batch(&fixture.sign_with_rotated_key(&batch), now_ms),
        Err(expected.into())
    );
    let conflicting = fixture.sign_conflicting_batch(batch.key());
    assert_eq!(
        mempool.submit_batch(&conflicting, now_ms),
        Ok(Admission::AlreadyPending)
    );

    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(block.batches, from_ref(&batch));
    fixture.ledger.finalize_block(&block.digest);
    assert!(is_rejected(now_ms, |error| error
        == BatchError::AlreadyExecuted(Height(1))));
}

#[test]
fn eligibility_follows_the_parent_block() {
    let mut fixture = Fixture::default();
    let (mempool, genesis) = (fixture.create_mempool(), fixture.get_head());
    fixture.submit_sized_batch(&mempool, 0, 3999);
    assert!(!mempool.has_full_block(&fixture.ledger, &genesis, usize::MAX));
    fixture.submit_sized_batch(&mempool, 1, 1);
    assert!(mempool.has_full_block(&fixture.ledger, &genesis, usize::MAX));

    let abandoned = fixture.propose_block(&genesis, &mempool);
    assert!(!mempool.has_full_block(&fixture.ledger, &abandoned.digest, usize::MAX));
    assert_eq!(
        fixture.propose_block(&abandoned.digest, &mempool).batches,
        []
    );
    assert!(mempool.has_full_block(&fixture.ledger, &genesis, usize::MAX));
    let selected = fixture.propose_block(&genesis, &mempool);
    assert_eq!(selected.header.receipt_count, 4000);

    fixture.ledger.finalize_block(&selected.digest);
    mempool.set_tip(&fixture.ledger, &selected.digest);
    assert_eq!(mempool.get_statistics(), MempoolStatistics::default());
}

#[test]
fn batch_is_pending_outside_the_chain_of_the_tip_and_held_until_it_is_final() {
    let mut fixture = Fixture::default();
    let (mempool, genesis) = (fixture.create_mempool(), fixture.get_head());
    let batches = [(); 3].map(|()| fixture.submit_sized_batch(&mempool, 0, 1));
    let first = fixture.extend_chain(&genesis, &batches[..1]).digest;
    let second = fixture.extend_chain(&first, &batches[1..2]).digest;
    let fork = fixture.extend_chain(&first, &batches[2..]).digest;
    let keys = batches.each_ref().map(Batch::key);
    for (tip, expected) in [
        (second, [false, false, true]),
        (fork, [false, true, false]),
        (first, [false, true, true]),
        (second, [false, false, true]),
    ] {
        mempool.set_tip(&fixture.ledger, &tip);
        assert_eq!(keys.map(|key| mempool.is_pending(&key)), expected);
    }
    for (finalized, expected) in [(first, [false, true, true]), (fork, [false, true, false])] {
        fixture.ledger.finalize_block(&finalized);
        mempool.set_tip(&fixture.ledger, &second);
        assert_eq!(keys.map(|key| mempool.contains_batch(&key)), expected);
    }
    assert!(mempool.is_pending(&keys[1]));
}

#[test]
fn omits_and_then_removes_batches_that_became_invalid() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    fixture.submit_sized_batch(&mempool, 1, 1);
    fixture.now_ms += 60_001;
    let stale_key_batch = fixture.submit_sized_batch(&mempool, 0, 4000);
    let superseded = fixture.submit_sized_batch(&mempool, 1, 1);
    let [change, stale_change, other_change] =
        [0, 0, 1].map(|validator| fixture.build_governance_batch(validator));
    for batch in [&stale_change, &other_change] {
        mempool.submit_batch(batch, fixture.now_ms).unwrap();
    }
    let batches = [
        fixture.sign_key_rotation(0, 0),
        change,
        fixture.sign_conflicting_batch(superseded.key()),
    ];
    let parent = fixture.extend_chain(&fixture.get_head(), &batches).digest;
    assert!(!mempool.has_full_block(&fixture.ledger, &parent, usize::MAX));
    assert_eq!(
        fixture.propose_block(&parent, &mempool).batches,
        from_ref(&other_change)
    );
    assert_eq!(mempool.get_statistics().batch_count, 5);

    fixture.ledger.finalize_block(&parent);
    let resigned = fixture.sign_with_rotated_key(&stale_key_batch);
    assert_eq!(
        mempool.submit_batch(&resigned, fixture.now_ms),
        Ok(Admission::Inserted)
    );
    let child = fixture.propose_block(&parent, &mempool);
    assert_eq!(mempool.get_statistics().batch_count, 2);
    assert_eq!(child.batches, [other_change]);
    assert_eq!(
        fixture.propose_block(&child.digest, &mempool).batches,
        [resigned]
    );
}

#[test]
fn packs_oldest_first_without_starving_a_large_batch() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let [first, large, second, third] = [100, 4000, 3000, 900]
        .map(|transfer_count| fixture.submit_sized_batch(&mempool, 0, transfer_count));
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(block.batches, [first, second, third]);
    for _ in 0..100 {
        fixture.submit_sized_batch(&mempool, 1, 100);
    }
    let block = fixture.propose_block(&block.digest, &mempool);
    assert_eq!(
        fixture.propose_block(&block.digest, &mempool).batches,
        [large]
    );
}

#[test]
fn large_batches_and_fair_shares_alternate_under_contention() {
    let fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let large = [(); 3].map(|()| fixture.submit_sized_batch(&mempool, 1, 4000));
    let small = [0, 0].map(|signer| fixture.submit_sized_batch(&mempool, signer, 1));
    let build_batches = |view| {
        let block =
            fixture
                .ledger
                .build_block(&fixture.get_head(), View(view), 0, &mempool, usize::MAX);
        decode_payload(&block.unwrap().payload).unwrap()
    };
    for view in [2, 4, 6] {
        assert_eq!(build_batches(view), small);
        assert_eq!(build_batches(view + 1), large[..1]);
    }
}

#[test]
fn participant_with_an_unused_deficit_precedes_one_that_was_served() {
    let fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let backlog = [(); 20].map(|()| fixture.submit_sized_batch(&mempool, 0, 100));
    let other = fixture.submit_sized_batch(&mempool, 1, 100);
    let (head, budget_bytes) = (fixture.get_head(), other.encoding().len() * 3 / 2);
    for (view, expected) in [(1, &backlog[0]), (3, &other)] {
        let block = fixture
            .ledger
            .build_block(&head, View(view), 0, &mempool, budget_bytes);
        let batches = decode_payload(&block.unwrap().payload).unwrap();
        assert_eq!(batches, from_ref(expected));
    }
}

#[test]
fn large_batch_does_not_wait_for_the_backlog_of_another_participant() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    for _ in 0..400 {
        fixture.submit_sized_batch(&mempool, 0, 100);
    }
    let large = fixture.submit_sized_batch(&mempool, 1, 4000);
    let first = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(
        fixture.propose_block(&first.digest, &mempool).batches,
        [large]
    );
}

#[test]
fn ingress_limit_refuses_the_heaviest_participant_first() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let backlog = [(); 10].map(|()| fixture.submit_sized_batch(&mempool, 0, 100));
    fixture.submit_sized_batch(&mempool, 1, 100);
    let check_signers = |fixture: &Fixture| {
        [0, 1].map(|signer| mempool.check_submission(&fixture.sign_sized_batch(signer, 1)))
    };
    assert_eq!(check_signers(&fixture), [Ok(None), Ok(None)]);
    mempool.set_ingress_limit(Some(8 * QueueSize::from_batch(&backlog[0]).cost()));
    let expected = SubmitError::Overloaded {
        cause: RefusalCause::Saturated,
        retry_after_ms: 400,
    };
    assert_eq!(check_signers(&fixture), [Err(expected), Ok(None)]);
    let batch = fixture.sign_sized_batch(0, 1);
    assert_eq!(
        receive_batch(&fixture, &mempool, &batch, Source::Peer),
        Ok(Admission::Inserted)
    );

    // A block frees the share before it is final.
    let tip = fixture.extend_chain(&fixture.get_head(), &backlog[..7]);
    mempool.set_tip(&fixture.ledger, &tip.digest);
    assert_eq!(check_signers(&fixture), [Ok(None), Ok(None)]);
}

#[test]
fn changes_keep_a_copy_of_the_pending_batches_current_across_a_fork() {
    let mut fixture = Fixture::default();
    let (mempool, genesis) = (fixture.create_mempool(), fixture.get_head());
    let take_keys = || {
        let changes = mempool.take_changes(true);
        let added = changes.added.iter();
        let added_keys = Vec::from_iter(added.map(|pending| pending.batch().key()));
        (changes.removed, added_keys, changes.executed_ingress_cost)
    };
    let reported = fixture.submit_sized_batch(&mempool, 0, 100);
    assert_eq!(take_keys(), (vec![], vec![reported.key()], 0));
    let unreported = fixture.submit_sized_batch(&mempool, 0, 100);
    assert_eq!(mempool.list_reported().len(), 1);
    let (keys, cost) = (vec![reported.key(), unreported.key()], 200 * 40);
    let tip = fixture.extend_chain(&genesis, &[reported, unreported]);
    mempool.set_tip(&fixture.ledger, &tip.digest);
    assert_eq!(take_keys(), (keys[..1].to_vec(), vec![], cost));
    mempool.set_tip(&fixture.ledger, &genesis);
    assert_eq!(take_keys(), (vec![], keys, 0));
    assert_eq!(take_keys(), (vec![], vec![], 0));
}

fn receive_batch(
    fixture: &Fixture,
    mempool: &Mempool,
    batch: &Batch,
    source: Source,
) -> Result<Admission, SubmitError> {
    mempool
        .receive_batches(from_ref(batch), source, fixture.now_ms)
        .remove(0)
        .result
}

#[test]
fn keeps_the_cheapest_variant_that_a_peer_sends() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let large = fixture.submit_sized_batch(&mempool, 0, 4000);
    let small = fixture.sign_conflicting_batch(large.key());
    let get_need = |batch: &Batch| mempool.get_need(&batch.key(), QueueSize::from_batch(batch));
    assert_eq!([&large, &small].map(get_need), [Need::None, Need::Now]);
    assert_eq!(
        receive_batch(&fixture, &mempool, &small, Source::Peer),
        Ok(Admission::Inserted)
    );
    assert_eq!(
        receive_batch(&fixture, &mempool, &large, Source::Peer),
        Ok(Admission::AlreadyPending)
    );
    assert_eq!(
        mempool.submit_batch(&large, fixture.now_ms),
        Ok(Admission::AlreadyPending)
    );
    assert_eq!(
        mempool.get_statistics().eligible,
        QueueSize::from_batch(&small)
    );
    assert_eq!(
        fixture.propose_block(&fixture.get_head(), &mempool).batches,
        [small]
    );
}

#[test]
fn batch_that_no_block_can_contain_is_no_backlog() {
    let mut fixture = Fixture::default();
    let (mempool, parent, now_ms) = (
        fixture.create_mempool(),
        fixture.get_head(),
        fixture.now_ms + 60_000,
    );
    for (id_time_ms, is_kept) in [
        (now_ms + 5001, false),
        (now_ms - 60_001, false),
        (now_ms - 59_990, true),
    ] {
        fixture.now_ms = id_time_ms;
        let batch = fixture.sign_sized_batch(0, 4000);
        fixture.now_ms = now_ms;
        assert_eq!(
            receive_batch(&fixture, &mempool, &batch, Source::Peer).is_ok(),
            is_kept
        );
        assert!(!mempool.has_full_block(&fixture.ledger, &parent, usize::MAX));
    }
}

#[test]
fn full_queue_of_peers_batches_evicts_those_of_the_heaviest_participant() {
    let fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let is_received = |signer, transfer_count| {
        receive_batch(
            &fixture,
            &mempool,
            &fixture.sign_sized_batch(signer, transfer_count),
            Source::Peer,
        )
        .is_ok()
    };
    assert_eq!((0..50).filter(|_| is_received(0, 4000)).count(), 40);
    assert!(is_received(1, 1));
    let statistics = mempool.get_statistics();
    assert_eq!(
        (statistics.batch_count, statistics.eligible.transfer_count),
        (21, 80_001)
    );
}

#[test]
fn next_block_is_due_at_once_if_an_old_batch_did_not_fit() {
    for (age_ms, is_due) in [(49, false), (50, true)] {
        let mut fixture = Fixture::default();
        let mempool = fixture.create_mempool();
        fixture.submit_sized_batch(&mempool, 0, 4000);
        fixture.submit_sized_batch(&mempool, 1, 1);
        fixture.now_ms += age_ms;
        let block = fixture.propose_block(&fixture.get_head(), &mempool);
        assert_eq!(
            mempool.has_full_block(&fixture.ledger, &block.digest, usize::MAX),
            is_due
        );
    }
}

#[test]
fn small_participant_bypasses_a_backlog() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let backlog: Vec<_> = (0..300)
        .map(|_| fixture.submit_sized_batch(&mempool, 0, 100))
        .collect();
    let small = fixture.submit_sized_batch(&mempool, 1, 100);
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(
        block.batches,
        [&backlog[..1], &[small], &backlog[1..39]].concat()
    );
}

#[test]
fn full_queue_keeps_a_reserve_for_other_participants() {
    let fixture = Fixture::default();
    let size_bytes = fixture.sign_sized_batch(0, 100).encoding().len();
    for ingress in [
        QueueSize {
            transfer_count: 400,
            size_bytes: usize::MAX,
        },
        QueueSize {
            transfer_count: usize::MAX,
            size_bytes: 4 * size_bytes,
        },
    ] {
        let mempool = Mempool::new(
            fixture.ledger.get_reader(),
            MempoolLimits {
                ingress,
                ..MempoolLimits::default()
            },
        );
        let submit_batch =
            |signer| mempool.submit_batch(&fixture.sign_sized_batch(signer, 100), fixture.now_ms);
        assert_eq!(
            [0, 0, 0, 0, 1].map(|signer| submit_batch(signer).is_ok()),
            [true, true, true, false, true]
        );
        let expected = SubmitError::Overloaded {
            cause: RefusalCause::QueueFull,
            retry_after_ms: 400,
        };
        assert_eq!(
            mempool.check_submission(&fixture.sign_key_rotation(AUTHORITY, 0)),
            Err(expected)
        );
    }
}

#[test]
fn builds_a_block_to_the_byte_budget() {
    let fixture = Fixture::default();
    let (mempool, parent) = (fixture.create_mempool(), fixture.get_head());
    let batches = [(); 3].map(|()| fixture.submit_sized_batch(&mempool, 0, 10));
    let size_bytes = batches[0].encoding().len();
    let update = fixture.build_governance_batch(0);
    mempool.submit_batch(&update, fixture.now_ms).unwrap();
    for (max_payload_bytes, batch_count, is_full) in [
        (0, 0, true),
        (size_bytes - 1, 0, true),
        (size_bytes, 1, true),
        (3 * size_bytes - 1, 2, true),
        (3 * size_bytes, 3, true),
        (3 * size_bytes + 1, 3, false),
    ] {
        let block = fixture
            .ledger
            .build_block(&parent, View(1), 0, &mempool, max_payload_bytes);
        assert_eq!(
            block.unwrap().payload.len(),
            batch_count * size_bytes + update.encoding().len()
        );
        assert_eq!(
            mempool.has_full_block(&fixture.ledger, &parent, max_payload_bytes),
            is_full
        );
    }
}

#[test]
fn small_participant_bypasses_a_backlog_of_bytes() {
    let fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    for _ in 0..500 {
        fixture.submit_sized_batch(&mempool, 0, 1);
    }
    let small = fixture.submit_sized_batch(&mempool, 1, 1);
    let max_payload_bytes = 20 * small.encoding().len();
    let block =
        fixture
            .ledger
            .build_block(&fixture.get_head(), View(1), 0, &mempool, max_payload_bytes);
    assert_eq!(decode_payload(&block.unwrap().payload).unwrap()[1], small);
}

/// The slots behind a batch that stays pending are compacted, which renumbers it.
#[test]
fn order_and_changes_survive_many_blocks_behind_an_omitted_batch() {
    let mut fixture = Fixture::default();
    let mempool = fixture.create_mempool();
    let omitted = fixture.submit_sized_batch(&mempool, 1, 1);
    assert_eq!(mempool.take_changes(true).added.len(), 1);
    for _ in 0..3 {
        let batches = [(); 400].map(|()| fixture.submit_sized_batch(&mempool, 0, 1));
        fixture.finalize_batches(&batches);
        mempool.set_tip(&fixture.ledger, &fixture.get_head());
    }
    let latest = fixture.submit_sized_batch(&mempool, 0, 1);
    let added = mempool.take_changes(true).added;
    assert_eq!(
        Vec::from_iter(added.iter().map(|pending| pending.batch())),
        [&latest]
    );
    let block = fixture.propose_block(&fixture.get_head(), &mempool);
    assert_eq!(block.batches, [omitted, latest]);
    fixture.ledger.finalize_block(&block.digest);
    mempool.set_tip(&fixture.ledger, &block.digest);
    assert_eq!(mempool.take_changes(true).removed.len(), 2);
    assert_eq!(mempool.get_statistics(), MempoolStatistics::default());
}
