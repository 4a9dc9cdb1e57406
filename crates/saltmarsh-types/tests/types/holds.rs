//! The encodings of holds and resolutions.

use proptest::prelude::*;
use saltmarsh_types::testing::{build_hold, build_transfer};
use saltmarsh_types::*;

use crate::assert_error_contains;

fn decode_content(content: BatchContent) -> Result<BatchContent, DecodeError> {
    BatchContent::from_bytes(content.to_bytes())
}

fn build_resolutions(transfer: Transfer, count: usize) -> BatchContent {
    let cursor = "258:3".parse().unwrap();
    let resolution = Resolution::new(cursor, transfer, "AC04".parse().ok());
    BatchContent::Resolutions(std::iter::repeat_n(resolution, count).collect())
}

#[test]
fn resolution_has_the_cursor_the_transfer_and_the_reason() {
    let hold = build_hold(7, 8, 9, 1);
    assert_eq!(hold.to_bytes()[..4], [7, 8, 9, 35]);
    let content = build_resolutions(hold.clone(), 1);
    let prefix = [4, 1, 0, 0, 0, 0, 0, 0, 1, 2, 0, 3];
    let expected = [&prefix[..], &hold.to_bytes(), b"\x01AC04"].concat();
    assert_eq!(content.to_bytes(), expected);
    assert_eq!(
        expected.len() - 2 - hold.to_bytes().len(),
        MAX_DECISION_BYTES
    );
    assert_eq!(content.get_min_protocol_version(), ProtocolVersion::V5);
    assert_eq!(BatchContent::from_bytes(expected), Ok(content));
}

#[test]
fn malformed_hold_makes_its_batch_invalid() {
    let hold = build_hold(7, 8, 9, 1);
    let edit_hold = |edit: fn(&mut Transfer, &mut TransferOptions)| {
        let (mut transfer, mut options) = (hold.clone(), *hold.options);
        edit(&mut transfer, &mut options);
        transfer.with_options(options)
    };
    let plain = build_transfer(1, 2, 3);
    for (transfer, message) in [
        (
            edit_hold(|hold, _| hold.reference = None),
            "needs a reference",
        ),
        (
            edit_hold(|_, options| options.deadline_ms = None),
            "needs deadline_ms",
        ),
        (
            edit_hold(|_, options| options.is_linked = true),
            "linked group",
        ),
        (
            edit_hold(|hold, _| hold.payer = AccountId::ISSUANCE),
            "issuance",
        ),
        (
            edit_hold(|hold, _| hold.payee = AccountId::ISSUANCE),
            "issuance",
        ),
    ] {
        let transfers = BatchContent::Transfers(vec![transfer.clone(), plain.clone()]);
        assert_error_contains(decode_content(transfers), message);
        assert_error_contains(decode_content(build_resolutions(transfer, 1)), message);
    }
    let group = BatchContent::Transfers(link_transfers(vec![plain.clone(), hold.clone()]));
    assert_error_contains(decode_content(group), "linked group");
    assert_error_contains(decode_content(build_resolutions(plain, 1)), "no hold");
    assert_error_contains(
        decode_content(build_resolutions(hold.clone(), 0)),
        "minimum 1",
    );
    assert_error_contains(
        decode_content(build_resolutions(hold, 4000)),
        "limit 150000",
    );
}

#[test]
fn rejection_reason_is_four_capital_letters_or_digits() {
    for text in ["AC04", "3204"] {
        assert_eq!(text.parse::<RejectionReason>().unwrap().to_string(), text);
    }
    for text in ["", "AC0", "AC045", "ac04", "=A+1", "ÄÖ"] {
        assert_error_contains(text.parse::<RejectionReason>(), "4 capital letters");
    }
}

proptest! {
    #[test]
    fn each_resolution_has_one_encoding(offset in 0..45usize, byte: u8) {
        let mut bytes = build_resolutions(build_hold(7, 8, 9, 1), 1).to_bytes();
        bytes[offset] = byte;
        if let Ok(content) = BatchContent::from_slice(&bytes) {
            prop_assert_eq!(content.to_bytes(), bytes);
        }
    }
}
