use saltmarsh_client::outbox::Payment;
use saltmarsh_types::{AccountId, Outcome};

use super::*;
use crate::testing::build_receipt;

const DIGEST: Digest = Digest([1; 32]);

fn build_registration(run_number: u32, digest: &Digest, height: u64) -> PaymentReceipt {
    let text = format!("{run_number:08x}-0000-8000-8052-554e35000000");
    let payment = Payment {
        reference: text.parse().unwrap(),
        payer: AccountId(0),
        payee: AccountId(0),
        amount: 0,
        options: Default::default(),
    };
    let tag = compute_digest_tag(get_run_tag(payment.reference), digest);
    build_receipt(payment, tag, height, Outcome::Settled)
}

#[test]
fn only_an_earlier_registration_of_the_digest_in_the_window_is_an_equal_run() {
    let first = build_registration(1, &DIGEST, 10);
    let other = build_registration(2, &Digest([2; 32]), 11);
    let second = build_registration(3, &DIGEST, 12);
    let registrations = Registrations::new(vec![first, other, second]);
    for (own, min_timestamp_ms, expected) in [
        (Some(&first), 0, None),
        (Some(&second), 10_000, Some(&first)),
        (Some(&second), 10_001, None),
        (None, 0, Some(&second)),
    ] {
        let found = registrations.find_equal_run(&DIGEST, own, min_timestamp_ms);
        assert_eq!(found, expected);
    }
}

#[test]
fn a_repeated_reference_does_not_replace_a_registration() {
    let first = build_registration(1, &DIGEST, 10);
    let repeated = build_registration(1, &Digest([2; 32]), 11);
    let registrations = Registrations::new(vec![first, repeated]);
    let reference = first.payment.reference;
    assert_eq!(registrations.find_registration(reference), Some(&first));
    assert!(registrations.has_run_tag(get_run_tag(reference)));
    assert!(!registrations.has_run_tag(BatchTag([9; 6])));
}
