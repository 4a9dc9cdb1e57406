//! Holds and resolutions.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_ledger::BatchError;
use saltmarsh_types::Outcome::*;
use saltmarsh_types::testing::{LedgerModel, TestConfig, build_hold, build_transfer};
use saltmarsh_types::*;

use crate::fixture::*;

const TIMEOUT_MS: u64 = 10_000;

impl Fixture {
    fn get_held_amount(&self, account: u32) -> u64 {
        let state = self.ledger.get_reader().get_account(AccountId(account));
        state.unwrap().held_amount
    }

    fn execute_content(&mut self, signer: u32, content: BatchContent) -> Vec<Outcome> {
        self.finalize_batches(&[self.sign_content(signer, &content)])
    }

    fn execute_transfer(&mut self, signer: u32, transfer: Transfer) -> Outcome {
        self.execute_content(signer, BatchContent::Transfers(vec![transfer]))[0]
    }

    fn execute_operation(&mut self, signer: u32, operation: Operation) {
        let outcomes = self.execute_content(signer, BatchContent::Operation(operation.into()));
        assert_eq!(outcomes, [Settled]);
    }

    /// Opens a hold of participant 0, and returns its acceptance.
    fn open_hold(&mut self, payer: u32, payee: u32, amount: u64) -> Resolution {
        let hold = build_hold(payer, payee, amount, self.now_ms + TIMEOUT_MS);
        assert_eq!(self.execute_transfer(0, hold.clone()), Held);
        let height = self.ledger.get_finalized_header().height;
        Resolution::new(Cursor::from_height(height), hold, None)
    }

    fn resolve_hold(&mut self, signer: u32, resolution: &Resolution) -> Outcome {
        self.execute_content(signer, build_content(resolution))[0]
    }
}

fn build_content(resolution: &Resolution) -> BatchContent {
    BatchContent::Resolutions([resolution.clone()].into_iter().collect())
}

fn build_rejection(acceptance: &Resolution) -> Resolution {
    let (cursor, transfer) = (acceptance.decision.hold_cursor, &acceptance.transfer);
    Resolution::new(cursor, transfer.clone(), "AC04".parse().ok())
}

fn create_fixture() -> Fixture {
    Fixture::new(&build_version_5_config())
}

#[test]
fn hold_reserves_its_amount_against_every_debit() {
    let mut fixture = create_fixture();
    fixture.open_hold(0, 10, 100);
    assert_eq!([0, 10].map(|id| fixture.get_balance(id)), [1000, 1000]);
    assert_eq!([0, 10].map(|id| fixture.get_held_amount(id)), [100, 0]);
    for (signer, transfer) in [
        (0, build_transfer(0, 10, 901)),
        (0, build_transfer(0, 0, 901)),
        (0, build_hold(0, 10, 901, fixture.now_ms)),
        (AUTHORITY, build_transfer(0, ISSUANCE, 901)),
    ] {
        assert_eq!(
            fixture.execute_transfer(signer, transfer),
            InsufficientFunds
        );
    }
    let group = link_transfers(vec![build_transfer(0, 10, 900), build_transfer(0, 10, 1)]);
    assert_eq!(
        fixture.execute_content(0, BatchContent::Transfers(group)),
        [LinkedFailed, InsufficientFunds]
    );
    assert_eq!(
        fixture.execute_transfer(0, build_transfer(0, 10, 900)),
        Settled
    );
}

#[test]
fn first_hold_of_a_signer_binds_the_rest_of_its_batch() {
    let mut fixture = create_fixture();
    let transfers = vec![
        build_hold(0, 10, 1, fixture.now_ms),
        build_transfer(0, 10, 1000),
    ];
    assert_eq!(
        fixture.execute_content(0, BatchContent::Transfers(transfers)),
        [Held, InsufficientFunds]
    );
}

#[test]
fn acceptance_settles_at_the_deadline_and_not_after_it() {
    for (delay_ms, expected, paid_amount) in [(0, Settled, 100), (1, HoldNotOpen, 0)] {
        let mut fixture = create_fixture();
        let acceptance = fixture.open_hold(0, 10, 100);
        fixture.now_ms += TIMEOUT_MS + delay_ms;
        assert_eq!(fixture.resolve_hold(1, &acceptance), expected);
        assert_eq!(fixture.get_balance(0), 1000 - paid_amount);
        assert_eq!(fixture.get_balance(10), 1000 + paid_amount);
        assert_eq!(fixture.get_held_amount(0), 0);
    }
}

#[test]
fn only_the_payees_owner_closes_a_hold_and_only_once() {
    let mut fixture = create_fixture();
    let [first, second] = [(); 2].map(|()| fixture.open_hold(0, 10, 100));
    for signer in [0, AUTHORITY] {
        assert_eq!(fixture.resolve_hold(signer, &first), NotAuthorized);
        assert_eq!(
            fixture.resolve_hold(signer, &build_rejection(&first)),
            NotAuthorized
        );
    }
    let mut altered = [(); 3].map(|()| first.clone());
    altered[0].transfer.amount += 1;
    altered[1].transfer.payee.0 += 1;
    altered[2].decision.hold_cursor.index += 1;
    for resolution in &altered {
        assert_eq!(fixture.resolve_hold(1, resolution), HoldNotOpen);
    }
    let resolutions = [
        first.clone(),
        first.clone(),
        build_rejection(&first),
        build_rejection(&second),
        second,
    ];
    assert_eq!(
        fixture.execute_content(
            1,
            BatchContent::Resolutions(resolutions.into_iter().collect())
        ),
        [Settled, HoldNotOpen, HoldNotOpen, HoldRejected, HoldNotOpen]
    );
    assert_eq!(
        (fixture.get_balance(0), fixture.get_held_amount(0)),
        (900, 0)
    );
}

#[test]
fn refused_acceptance_leaves_the_hold_open() {
    let freeze = |account| Operation::SetAccountFrozen {
        account: AccountId(account),
        is_frozen: true,
    };
    let suspend = |participant| Operation::SuspendParticipant {
        participant: ParticipantId(participant),
    };
    let close = Operation::SetAccountStatus {
        account: AccountId(10),
        status: AccountStatus::Closed,
    };
    for (signer, operation, expected, after_rejection) in [
        (AUTHORITY, freeze(0), PayerBlocked, HoldRejected),
        (AUTHORITY, suspend(0), PayerBlocked, HoldRejected),
        (AUTHORITY, freeze(10), PayeeBlocked, HoldRejected),
        (
            AUTHORITY,
            suspend(1),
            ParticipantSuspended,
            ParticipantSuspended,
        ),
        (1, close, PayeeClosed, HoldRejected),
    ] {
        let mut fixture = create_fixture();
        let acceptance = fixture.open_hold(0, 10, 100);
        fixture.execute_operation(signer, operation);
        assert_eq!(fixture.resolve_hold(1, &acceptance), expected);
        assert_eq!(fixture.get_held_amount(0), 100);
        assert_eq!(
            fixture.resolve_hold(1, &build_rejection(&acceptance)),
            after_rejection
        );
        assert_eq!(fixture.get_balance(0), 1000);
    }
    let mut fixture = create_fixture();
    let issuance = build_transfer(ISSUANCE, 10, u64::MAX - 1099);
    assert_eq!(fixture.execute_transfer(AUTHORITY, issuance), Settled);
    let acceptance = fixture.open_hold(0, 10, 100);
    assert_eq!(fixture.resolve_hold(1, &acceptance), Overflow);
    assert_eq!(
        fixture.execute_transfer(1, build_transfer(10, 11, 1)),
        Settled
    );
    assert_eq!(fixture.resolve_hold(1, &acceptance), Settled);
}

#[test]
fn resolution_ignores_the_guard_policy_and_enters_no_reference_log() {
    let mut fixture = create_fixture();
    let (account, status) = (AccountId(10), AccountStatus::AcceptanceRequired);
    fixture.execute_operation(1, Operation::SetAccountStatus { account, status });
    let is_guard_required = true;
    fixture.execute_operation(1, Operation::SetGuardPolicy { is_guard_required });
    let acceptance = fixture.open_hold(0, 10, 100);
    assert_eq!(fixture.resolve_hold(1, &acceptance), Settled);
    let state = fixture.ledger.get_reader().get_state();
    let count_references = |id| {
        state
            .get_reference_log(ParticipantId(id))
            .end
            .reference_count
    };
    assert_eq!([0, 1].map(count_references), [1, 0]);

    let (guard, transfers) = (Guard::default(), vec![acceptance.transfer]);
    let repetition = BatchContent::GuardedTransfers { guard, transfers };
    assert_eq!(fixture.execute_content(0, repetition), [DuplicateReference]);
    assert_eq!(fixture.get_held_amount(0), 0);
}

#[test]
fn hold_needs_version_5_and_lasts_at_most_batch_ttl_ms() {
    let mut fixture = create_fixture();
    let max_deadline_ms = fixture.now_ms + fixture.network.genesis.parameters().batch_ttl_ms;
    let deadline_ms = max_deadline_ms + 1;
    let hold = build_hold(0, 10, 1, deadline_ms);
    let batch = fixture.sign_content(0, &BatchContent::Transfers(vec![hold.clone()]));
    let expected = BatchError::HoldTooLong {
        deadline_ms,
        max_deadline_ms,
    };
    let result = fixture
        .ledger
        .get_reader()
        .verify_batch(&batch, fixture.now_ms);
    assert_eq!(result.unwrap_err(), expected);
    assert_eq!(fixture.get_rejection(&[batch]), expected);
    let longest = build_hold(0, 10, 1, max_deadline_ms);
    assert_eq!(fixture.execute_transfer(0, longest.clone()), Held);
    // The limit does not bind a resolution, whose batch ID can be older than that of the hold.
    let resolution = Resolution::new(Cursor::default(), hold, None);
    assert_eq!(fixture.resolve_hold(1, &resolution), HoldNotOpen);

    let mut fixture = Fixture::new(&TestConfig {
        protocol_version: ProtocolVersion::V4,
        ..build_config()
    });
    for content in [
        BatchContent::Transfers(vec![longest]),
        build_content(&resolution),
    ] {
        assert_eq!(
            fixture.get_rejection(&[fixture.sign_content(0, &content)]),
            BatchError::ProtocolTooOld(ProtocolVersion::V5)
        );
    }
}

#[test]
fn signer_takes_half_of_the_table_and_one_block_expires_all_after_a_restore() {
    const HOLD_COUNT: usize = 131_072;
    let mut config = build_version_5_config();
    config.initial_balance = 100_000_000;
    config.parameters = build_checkpoint_config(34, 2).parameters;
    let mut fixture = Fixture::new(&config);
    let (deadline_ms, mut outcomes) = (fixture.now_ms + TIMEOUT_MS, Vec::new());
    for transfers in vec![build_hold(0, 10, 1, deadline_ms); HOLD_COUNT + 1].chunks(MAX_TRANSFERS) {
        outcomes.extend(fixture.execute_content(0, BatchContent::Transfers(transfers.into())));
    }
    assert_eq!(outcomes.pop(), Some(Overflow));
    assert_eq!(outcomes, vec![Held; HOLD_COUNT]);
    assert_eq!(
        fixture.execute_transfer(1, build_hold(10, 0, 7, deadline_ms)),
        Held
    );

    let checkpoint = fixture.ledger.take_checkpoint_jobs().remove(0).run();
    assert_eq!(
        checkpoint.height(),
        fixture.ledger.get_finalized_header().height
    );
    fixture.ledger = fixture.restore_checkpoint(&checkpoint);
    fixture.now_ms = deadline_ms;
    assert_eq!(
        fixture.execute_transfer(0, build_hold(1, 10, 1, deadline_ms)),
        Overflow
    );
    assert_eq!(
        [0, 10].map(|id| fixture.get_held_amount(id)),
        [HOLD_COUNT as u64, 7]
    );
    fixture.now_ms += 1;
    fixture.finalize_batches(&[]);
    assert_eq!([0, 10].map(|id| fixture.get_held_amount(id)), [0, 0]);
    fixture.open_hold(0, 10, 100_000_000);
}

/// Returns transfers, holds, a change of restrictions, or resolutions of `hold_history`.
fn generate_batch(
    fixture: &Fixture,
    model: &LedgerModel,
    hold_history: &[(Cursor, Transfer)],
    rng: &mut impl Rng,
) -> Batch {
    let (mut signer, kind) = (rng.random_range(0..2), rng.random_range(0..10));
    let account = AccountId(rng.random_range(0..4));
    let content = match (kind, model.holds().iter().choose(rng)) {
        (0, _) => {
            let status = *AccountStatus::ALL.choose(rng).unwrap();
            BatchContent::Operation(Operation::SetAccountStatus { account, status }.into())
        }
        (1, _) => {
            signer = AUTHORITY;
            let is_frozen = rng.random_bool(0.2);
            BatchContent::Operation(Operation::SetAccountFrozen { account, is_frozen }.into())
        }
        (2..6, Some((&cursor, hold))) => {
            let holds = [
                (cursor, hold.clone()),
                hold_history.choose(rng).unwrap().clone(),
            ];
            let resolve = |(cursor, hold)| {
                Resolution::new(
                    cursor,
                    hold,
                    "AM04".parse().ok().filter(|_| rng.random_bool(0.3)),
                )
            };
            BatchContent::Resolutions(holds.into_iter().map(resolve).collect())
        }
        _ => BatchContent::Transfers(Vec::from_iter((0..3).map(|_| {
            let (payer, payee) = (2 * signer + rng.random_range(0..2), rng.random_range(0..5));
            let (amount, timeout_ms) = (rng.random_range(0..400), rng.random_range(0..8));
            match rng.random_bool(0.6) {
                true => build_hold(payer, payee, amount, fixture.now_ms + timeout_ms - 1),
                false => build_transfer(payer, payee, amount),
            }
        }))),
    };
    fixture.sign_content(signer, &content)
}

/// Each block has an abandoned sibling. A replica replays the final blocks, and restores each snapshot.
#[test]
fn forks_replays_and_snapshots_match_the_model() {
    let mut counts = [0; Outcome::ALL.len()];
    for seed in 0..30 {
        println!("seed {seed}");
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut config = build_version_5_config();
        (config.account_count, config.parameters) = (4, build_checkpoint_config(4, 2).parameters);
        let (mut fixture, mut replica) = (Fixture::new(&config), Fixture::new(&config).ledger);
        let (mut model, mut hold_history) =
            (LedgerModel::new(&fixture.network.genesis), Vec::new());
        for _ in 0..50 {
            let [_, (block, child_model)] = [(); 2].map(|()| {
                fixture.now_ms += rng.random_range(0..2);
                let mut model = model.clone();
                let height = fixture.ledger.get_finalized_header().height.next();
                model.start_block(height, fixture.now_ms, ProtocolVersion::V5);
                let (mut batches, mut expected) = (Vec::new(), Vec::new());
                for _ in 0..rng.random_range(0..5) {
                    let batch = generate_batch(&fixture, &model, &hold_history, rng);
                    expected.extend(model.execute_batch(batch.key().participant, batch.content()));
                    hold_history.extend(model.holds().clone());
                    batches.push(batch);
                }
                let block = fixture.extend_chain(&fixture.get_head(), &batches);
                assert_eq!(block.outcomes, expected);
                (block, model)
            });
            model = child_model;
            fixture.ledger.finalize_block(&block.digest);
            let stored = ExecutedBlock::from_bytes(block.to_bytes()).unwrap();
            assert_eq!(stored.verify_contents(), Ok(()));
            replica.replay_block(&stored).unwrap();
            for checkpoint in fixture
                .ledger
                .take_checkpoint_jobs()
                .into_iter()
                .map(|job| job.run())
            {
                let digest = checkpoint.block_digest();
                fixture
                    .ledger
                    .set_state_root(digest, checkpoint.state_root());
                if digest == block.digest {
                    let replayed = replica.take_checkpoint_jobs().remove(0).run();
                    assert_eq!(replayed.state_root(), checkpoint.state_root());
                    replica = fixture.restore_checkpoint(&checkpoint);
                }
            }
            for (account, &balance) in (0..).map(AccountId).zip(model.balances()) {
                let state = replica.get_reader().get_account(account).unwrap();
                let held_amount = model.get_held_amount(account);
                assert_eq!((state.balance, state.held_amount), (balance, held_amount));
                assert!(held_amount <= balance);
            }
            block
                .outcomes
                .iter()
                .for_each(|&outcome| counts[outcome as usize] += 1);
        }
    }
    for outcome in [
        Held,
        HoldNotOpen,
        HoldRejected,
        NotAuthorized,
        PayerBlocked,
        PayeeClosed,
    ] {
        assert!(counts[outcome as usize] > 20, "{outcome}: {counts:?}");
    }
}
