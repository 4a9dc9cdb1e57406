use saltmarsh_client::parse_reference;
use saltmarsh_types::{AccountId, Outcome};

use super::*;
use crate::testing::build_receipt;

const RUN_TAG: BatchTag = BatchTag([1; 6]);
const OTHER_TAG: BatchTag = BatchTag([2; 6]);

fn build_payment(amount: u64) -> Payment {
    Payment {
        reference: parse_reference("INV-1"),
        payer: AccountId(0),
        payee: AccountId(700),
        amount,
        options: Default::default(),
    }
}

fn build_rejection(tag: BatchTag, amount: u64, height: u64) -> PaymentReceipt {
    build_receipt(
        build_payment(amount),
        tag,
        height,
        Outcome::InsufficientFunds,
    )
}

fn compute_state(attempts: &[PaymentReceipt], retried: Option<&PaymentReceipt>) -> RowState {
    let retried_batch_id = retried.map(PaymentReceipt::batch_id);
    RowState::from_attempts(build_payment(5), RUN_TAG, attempts, retried_batch_id)
}

#[test]
fn a_row_is_settled_only_with_the_runs_tag_and_its_content() {
    for (tag, amount, expected) in [
        (RUN_TAG, 5, "settled"),
        (OTHER_TAG, 5, "duplicate"),
        (RUN_TAG, 6, "conflict"),
        (OTHER_TAG, 6, "conflict"),
    ] {
        let settlement = build_receipt(build_payment(amount), tag, 2, Outcome::Settled);
        let state = compute_state(&[build_rejection(RUN_TAG, 5, 1), settlement], None);
        assert_eq!(state.get_status(true), expected);
        assert_eq!(state.get_receipt(), Some(&settlement.receipt));
    }
}

#[test]
fn a_later_rejection_of_another_run_does_not_reopen_a_row() {
    let (own, other) = (
        build_rejection(RUN_TAG, 5, 1),
        build_rejection(OTHER_TAG, 6, 2),
    );
    let open = RowState::Open {
        rejected_batch_id: Some(other.batch_id()),
    };
    assert_eq!(compute_state(&[other], None), open);
    assert_eq!(
        compute_state(&[own, other], None),
        RowState::Rejected(own.receipt)
    );
    assert_eq!(compute_state(&[own, other], Some(&own)), open);
}

#[test]
fn a_retry_by_another_host_ends_the_retry_of_a_row() {
    let attempts = [1, 2].map(|height| build_rejection(RUN_TAG, 5, height));
    let expected = RowState::Rejected(attempts[1].receipt);
    assert_eq!(compute_state(&attempts, Some(&attempts[0])), expected);
}

#[test]
fn an_option_causes_a_conflict_only_if_the_row_states_another() {
    let mut payments = [build_payment(5); 4];
    payments[3].options.message_digest = Some(saltmarsh_types::Digest([1; 32]));
    payments[0].options.deadline_ms = Some(1);
    payments[1].options.is_linked = true;
    payments[2].options.original_reference = Some(parse_reference("INV-0"));
    let statuses = payments.map(|payment| {
        let settlement = build_receipt(payment, OTHER_TAG, 2, Outcome::Settled);
        compute_state(&[settlement], None).get_status(true)
    });
    assert_eq!(statuses, ["duplicate"; 4]);
    let settlement = build_receipt(build_payment(5), OTHER_TAG, 2, Outcome::Settled);
    for row in &payments[2..] {
        let state = RowState::from_attempts(*row, RUN_TAG, &[settlement], None);
        assert_eq!(state, RowState::Conflict(settlement.receipt));
    }
}

#[test]
fn a_row_that_a_hold_paid_has_the_receipt_of_its_acceptance() {
    let payment = build_payment(5).with_hold(9000);
    let acceptance = build_receipt(payment, BatchTag([3; 6]), 3, Outcome::Settled).receipt;
    let hold = PaymentReceipt {
        hold_outcome: Some(saltmarsh_client::HoldOutcome::Accepted(acceptance)),
        ..build_receipt(payment, OTHER_TAG, 2, Outcome::Settled)
    };
    assert_eq!(
        compute_state(&[hold], None),
        RowState::Duplicate(acceptance)
    );
}
