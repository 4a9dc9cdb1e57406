//! Guarded batches and the reference logs.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_ledger::BatchError;
use saltmarsh_types::Outcome::{
    DuplicateReference, GuardMismatch, GuardRequired, InsufficientFunds, Settled, StaleGuard,
};
use saltmarsh_types::testing::{TestConfig, build_protocol_change, build_transfer};
use saltmarsh_types::{
    Batch, BatchContent, Decode, Encode, GUARD_WINDOW_BLOCKS, GUARD_WINDOW_REFERENCES, Guard,
    Height, MAX_TRANSFERS, Operation, Outcome, ParticipantId, ProtocolVersion, Reference, Transfer,
};

use crate::fixture::{
    Fixture, INITIAL_BALANCE, build_checkpoint_config, build_config, build_version_4_config,
    select_version_4,
};

/// `guard` is (height, reference_count), and each payment is (reference, amount).
fn sign_payments(
    fixture: &Fixture,
    signer: u32,
    guard: Option<(u64, u64)>,
    payments: &[(u128, u64)],
) -> Batch {
    let transfers = payments.iter().map(|&(reference, amount)| Transfer {
        reference: Some(Reference::from_bytes(reference.to_bytes()).unwrap()),
        ..build_transfer(signer * 10, 1, amount)
    });
    let content = match guard {
        Some((height, reference_count)) => BatchContent::GuardedTransfers {
            guard: Guard {
                height: Height(height),
                reference_count,
            },
            transfers: transfers.collect(),
        },
        None => BatchContent::Transfers(transfers.collect()),
    };
    fixture
        .network
        .sign_batch(ParticipantId(signer), fixture.allocate_id(), &content)
}

fn finalize_payments(
    fixture: &mut Fixture,
    guard: Option<(u64, u64)>,
    payments: &[(u128, u64)],
) -> Vec<Outcome> {
    fixture.finalize_batches(&[sign_payments(fixture, 0, guard, payments)])
}

#[test]
fn concurrent_batches_with_one_guard_pay_each_reference_once() {
    let mut fixture = Fixture::default();
    let guard = Some((0, 0));
    let batches = [
        sign_payments(&fixture, 0, guard, &[(1, 1), (1, 1)]),
        sign_payments(&fixture, 0, guard, &[(1, 1), (2, 10)]),
        sign_payments(&fixture, 1, guard, &[(1, 0)]),
    ];
    assert_eq!(
        fixture.finalize_batches(&batches),
        [
            Settled,
            DuplicateReference,
            DuplicateReference,
            Settled,
            Settled
        ]
    );
    assert_eq!(finalize_payments(&mut fixture, None, &[(3, 20)]), [Settled]);
    assert_eq!(
        finalize_payments(&mut fixture, guard, &[(2, 10), (3, 20), (4, 100)]),
        [DuplicateReference, DuplicateReference, Settled]
    );
    assert_eq!(fixture.get_balance(1), INITIAL_BALANCE + 131);
}

#[test]
fn a_guard_is_stale_only_if_an_entry_above_it_has_left_the_window() {
    let mut fixture = Fixture::new(&build_version_4_config());
    assert_eq!(finalize_payments(&mut fixture, None, &[(1, 1)]), [Settled]);
    for _ in 0..GUARD_WINDOW_BLOCKS {
        assert_eq!(
            finalize_payments(&mut fixture, Some((0, 0)), &[(1, 1)]),
            [DuplicateReference]
        );
    }
    for (guard, expected) in [
        ((0, 0), StaleGuard),
        ((1, 0), GuardMismatch),
        ((1, 2), GuardMismatch),
        ((u64::MAX, 0), GuardMismatch),
        ((1, 1), Settled),
    ] {
        assert_eq!(
            finalize_payments(&mut fixture, Some(guard), &[(2, 1)]),
            [expected]
        );
    }
}

#[test]
fn version_5_window_has_the_latest_blocks_within_the_reference_limit() {
    let mut fixture = Fixture::new(&select_version_4(build_checkpoint_config(300, 20)));
    // Reference 1 has entries at heights 1 and 2, and reference 2 only at height 1.
    finalize_payments(&mut fixture, None, &[(1, 0), (2, 0)]);
    finalize_payments(&mut fixture, None, &[(1, 0)]);
    fixture.change_protocol(ProtocolVersion::V5, |_| {});
    let payments: Vec<_> = (3..GUARD_WINDOW_REFERENCES as u128)
        .map(|reference| (reference, 0))
        .collect();
    for chunk in payments.chunks(MAX_TRANSFERS) {
        fixture.finalize_batches(&[sign_payments(&fixture, 1, None, chunk)]);
    }
    while fixture.ledger.get_finalized_header().height < Height(300) {
        fixture.finalize_batches(&[]);
    }
    let checkpoint = fixture.ledger.take_checkpoint_jobs().pop().unwrap().run();
    let restored = fixture.restore_checkpoint(&checkpoint);
    let check_window = |fixture: &mut Fixture| {
        // Every tenth block of signer 1 has one of these references.
        let repeated: Vec<_> = payments
            .iter()
            .copied()
            .step_by(10 * MAX_TRANSFERS)
            .collect();
        let batch = sign_payments(fixture, 1, Some((0, 0)), &repeated);
        assert_eq!(fixture.finalize_batches(&[batch]), [DuplicateReference; 27]);
        let mut pay = |guard, reference| finalize_payments(fixture, Some(guard), &[(reference, 0)]);
        assert_eq!(pay((0, 0), 2), [DuplicateReference]);
        // This entry exceeds the limit, which removes both entries of height 1.
        assert_eq!(pay((0, 0), 3), [Settled]);
        assert_eq!(pay((0, 0), 2), [StaleGuard]);
        assert_eq!(pay((1, 1), 2), [GuardMismatch]);
        assert_eq!(pay((1, 2), 1), [DuplicateReference]);
        assert_eq!(pay((1, 2), 2), [Settled]);
        assert_eq!(pay((1, 2), 4), [Settled]);
        assert_eq!(pay((1, 2), 1), [StaleGuard]);
        assert_eq!(pay((2, 3), 3), [DuplicateReference]);
    };
    check_window(&mut fixture);
    fixture.ledger = restored;
    check_window(&mut fixture);
}

#[test]
fn a_late_copy_of_a_rejected_transfer_does_not_settle() {
    let mut fixture = Fixture::default();
    let payments = [(1, INITIAL_BALANCE + 1)];
    assert_eq!(
        finalize_payments(&mut fixture, Some((0, 0)), &payments),
        [InsufficientFunds]
    );
    fixture.finalize_batches(&[fixture.sign_transfers(1, &[(10, 0, 1)])]);
    assert_eq!(
        finalize_payments(&mut fixture, Some((0, 0)), &payments),
        [DuplicateReference]
    );
    assert_eq!(
        finalize_payments(&mut fixture, Some((1, 1)), &payments),
        [Settled]
    );
}

#[test]
fn the_signature_covers_the_guard_although_the_digest_does_not() {
    let fixture = Fixture::default();
    let signed = sign_payments(&fixture, 0, Some((0, 0)), &[(1, 1)]);
    for guard in [None, Some((1, 0)), Some((0, 1))] {
        let other = sign_payments(&fixture, 0, guard, &[(1, 1)]);
        let altered = Batch::assemble(signed.key(), other.content(), |_| {
            signed.signature().clone()
        })
        .unwrap();
        assert_eq!(altered.digest(), signed.digest());
        let result = fixture
            .ledger
            .get_reader()
            .verify_batch(&altered, fixture.now_ms);
        assert_eq!(
            result.unwrap_err(),
            BatchError::InvalidSignature(ParticipantId(0))
        );
    }
}

#[test]
fn forks_have_separate_logs() {
    let mut fixture = Fixture::default();
    let [first, second] = [(); 2].map(|()| [sign_payments(&fixture, 0, Some((0, 0)), &[(1, 1)])]);
    let parent = fixture.extend_chain(&fixture.get_head(), &first);
    assert_eq!(
        fixture.extend_chain(&parent.digest, &second).outcomes,
        [DuplicateReference]
    );
    assert_eq!(
        fixture.extend_chain(&fixture.get_head(), &second).outcomes,
        [Settled]
    );
}

#[test]
fn guards_and_logs_start_with_protocol_version_3() {
    let mut fixture = Fixture::new(&TestConfig {
        protocol_version: ProtocolVersion::V2,
        ..build_config()
    });
    assert_eq!(finalize_payments(&mut fixture, None, &[(1, 1)]), [Settled]);
    let batches = [
        sign_payments(&fixture, 0, Some((1, 0)), &[(2, 1)]),
        fixture.sign_operation(
            0,
            Operation::SetGuardPolicy {
                is_guard_required: true,
            },
        ),
    ];
    for batch in batches.chunks(1) {
        assert_eq!(
            fixture.get_rejection(batch),
            BatchError::ProtocolTooOld(ProtocolVersion::V3)
        );
    }
    fixture.change_protocol(ProtocolVersion::V3, |_| {});
    assert_eq!(fixture.finalize_batches(&batches), [Settled; 2]);
    let unguarded = [
        fixture.sign_transfers(0, &[(0, 1, 1)]),
        fixture.sign_transfers(1, &[(10, 1, 1)]),
    ];
    assert_eq!(
        fixture.finalize_batches(&unguarded),
        [GuardRequired, Settled]
    );
}

/// One signer's whole log, as (height, reference).
#[derive(Default)]
struct LogModel {
    entries: Vec<(u64, u128)>,
    is_guard_required: bool,
}

impl LogModel {
    fn count_entries(&self, height: u64) -> usize {
        self.entries.partition_point(|entry| entry.0 <= height)
    }

    /// No entry leaves the window after `upgrade_height`, because the logs are short.
    fn execute_payment(
        &mut self,
        height: u64,
        upgrade_height: u64,
        guard: Option<(u64, u64)>,
        (reference, amount): (u128, u64),
    ) -> Outcome {
        if let Some((guard_height, reference_count)) = guard {
            let (checked, unchecked) = self.entries.split_at(self.count_entries(guard_height));
            if unchecked
                .iter()
                .any(|entry| entry.0 + GUARD_WINDOW_BLOCKS < height.min(upgrade_height + 1))
            {
                return StaleGuard;
            } else if checked.len() as u64 != reference_count {
                return GuardMismatch;
            } else if unchecked.iter().any(|entry| entry.1 == reference) {
                return DuplicateReference;
            }
        } else if self.is_guard_required {
            return GuardRequired;
        }
        self.entries.push((height, reference));
        if amount == 0 {
            Settled
        } else {
            InsufficientFunds
        }
    }
}

#[test]
fn random_batches_match_a_model_of_the_whole_log_across_snapshots() {
    check_random_batches(1000, 2000);
}

#[test]
fn random_batches_match_the_model_across_the_upgrade_to_version_5() {
    // Only the first upgrade is in a checkpoint's block.
    check_random_batches(2000, 1000);
    check_random_batches(2000, 1001);
}

/// The block at `upgrade_height` is the last one of protocol version 4.
fn check_random_batches(block_count: u64, upgrade_height: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut fixture = Fixture::new(&select_version_4(build_checkpoint_config(50, 10)));
    let mut models = [LogModel::default(), LogModel::default()];
    let (mut outcome_counts, mut snapshot_count) = ([0; Outcome::ALL.len()], 0);
    for height in 1..=block_count {
        let (mut batches, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..random.random_range(0..5) {
            let signer = random.random_range(0..2);
            let model = &mut models[signer as usize];
            if random.random_ratio(1, 20) {
                let is_guard_required = random.random();
                model.is_guard_required = is_guard_required;
                batches.push(
                    fixture.sign_operation(signer, Operation::SetGuardPolicy { is_guard_required }),
                );
                expected.push(Settled);
                continue;
            }
            let guard_height = height.saturating_sub(random.random_range(1..80));
            let count =
                model.count_entries(guard_height) as u64 ^ u64::from(random.random_ratio(1, 10));
            let guard = random.random_ratio(4, 5).then_some((guard_height, count));
            let payments = [0, 0, u64::MAX].map(|amount| (random.random_range(0..400), amount));
            batches.push(sign_payments(&fixture, signer, guard, &payments));
            expected.extend(
                payments
                    .map(|payment| model.execute_payment(height, upgrade_height, guard, payment)),
            );
        }
        if height == upgrade_height {
            let current = fixture.ledger.get_validator_set();
            let change = build_protocol_change(current, ProtocolVersion::V5, |_| {});
            batches.push(fixture.build_change_batch(&change));
            expected.push(Settled);
        }
        assert_eq!(
            fixture.finalize_batches(&batches),
            expected,
            "height {height}"
        );
        expected
            .iter()
            .for_each(|&outcome| outcome_counts[outcome as usize] += 1);
        if let Some(job) = fixture.ledger.take_checkpoint_jobs().pop() {
            fixture.ledger = fixture.restore_checkpoint(&job.run());
            snapshot_count += 1;
        }
    }
    assert_eq!(snapshot_count, block_count / 50);
    for outcome in [
        Settled,
        DuplicateReference,
        StaleGuard,
        GuardMismatch,
        GuardRequired,
    ] {
        assert!(outcome_counts[outcome as usize] > 100, "{outcome}");
    }
}
