//! The encoding of the transfer fields of protocol version 5.

use proptest::prelude::*;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::*;

use crate::assert_error_contains;

#[test]
fn options_follow_the_reference_in_the_order_of_their_flags() {
    let [reference, original] = [1, 4].map(|byte| Reference::from_slice(&[byte; 16]).unwrap());
    let plain = build_transfer(7, 8, 9).with_reference(reference);
    assert_eq!(plain.to_bytes(), [&[7, 8, 9, 1][..], &[1; 16]].concat());
    assert_eq!(plain.clone().with_options(TransferOptions::NONE), plain);
    let transfer = plain.clone().with_options(TransferOptions {
        deadline_ms: Some(0x0202_0202_0202_0202),
        message_digest: Some(Digest([3; 32])),
        original_reference: Some(original),
        is_linked: true,
        is_hold: false,
    });
    let expected = [&[7, 8, 9, 31][..], &[1; 16], &[2; 8], &[3; 32], &[4; 16]].concat();
    assert_eq!(transfer.to_bytes(), expected);
    assert_eq!(
        expected.len() - plain.to_bytes().len(),
        MAX_TRANSFER_OPTIONS_BYTES
    );
    assert_eq!(Transfer::from_bytes(expected), Ok(transfer));
}

#[test]
fn reserved_flags_and_outcomes_are_invalid() {
    for flags in [64, 128] {
        assert_error_contains(Transfer::from_slice(&[7, 8, 9, flags]), "transfer flags");
    }
    assert_error_contains(Outcome::from_slice(&[23]), "outcome");
}

#[test]
fn batch_cannot_end_with_a_linked_transfer() {
    let mut transfers = link_transfers(vec![build_transfer(0, 1, 1); 2]);
    transfers.pop();
    let bytes = BatchContent::Transfers(transfers).to_bytes();
    assert_error_contains(BatchContent::from_bytes(bytes), "no next transfer");
}

#[test]
fn options_cannot_make_a_batch_larger_than_the_largest_plain_one() {
    let reference = Reference::from_slice(&[1; 16]).unwrap();
    let plain = build_transfer(u32::MAX, u32::MAX, u64::MAX).with_reference(reference);
    let largest = plain.clone().with_options(TransferOptions {
        deadline_ms: Some(0),
        message_digest: Some(Digest::ZERO),
        original_reference: Some(reference),
        ..TransferOptions::NONE
    });
    let decode =
        |transfers| BatchContent::from_bytes(BatchContent::Transfers(transfers).to_bytes());
    assert!(decode(vec![plain; MAX_TRANSFERS]).is_ok());
    assert!(decode(vec![largest.clone(); 1612]).is_ok());
    assert_error_contains(decode(vec![largest; 1613]), "exceeds the limit 150000");
}

proptest! {
    #[test]
    fn each_transfer_has_one_encoding(flags in 0..64u8, fields in any::<[[u8; 24]; 3]>()) {
        let bytes = [&[1, 2, 3, flags], fields.as_flattened()].concat();
        let mut reader = Reader::new(bytes.into());
        let transfer: Transfer = reader.read().unwrap();
        prop_assert_eq!(transfer.to_bytes(), reader.slice_from(0));
    }

    #[test]
    fn each_restriction_has_one_encoding(code: u8) {
        let result = AccountRestrictions::from_slice(&[code]).map(|value| value.to_bytes());
        prop_assert_eq!(result.ok(), [0, 1, 2, 4, 5, 6].contains(&code).then(|| vec![code]));
    }
}
