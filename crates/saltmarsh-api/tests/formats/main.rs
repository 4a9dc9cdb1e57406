//! The JSON and text forms, which are a stable interface.

mod files;
mod stream;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use saltmarsh_api::*;
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};
use saltmarsh_types::{
    AccountId, Batch, BatchContent, BatchKey, Encode, Height, Operation, Outcome, ParticipantId,
    Transfer,
};
use serde_json::{Value, json};

fn parse_batch(value: Value) -> Result<Batch, String> {
    let json: BatchJson = serde_json::from_value(value).map_err(|error| error.to_string())?;
    Batch::try_from(json).map_err(|error| error.to_string())
}

fn assert_round_trip(content: &BatchContent) {
    let key = BatchKey {
        id: build_batch_id(1, 1),
        participant: ParticipantId(3),
    };
    let batch = Batch::assemble(key, content, |_| vec![1, 2, 3].into()).unwrap();
    assert_eq!(parse_batch(json!(BatchJson::from(&batch))), Ok(batch));
}

#[test]
fn operations_round_trip_through_json() {
    let public_key = TestNetwork::new(&TestConfig::default())
        .authority_key
        .public_key()
        .clone();
    let participant = ParticipantId(5);
    for operation in [
        Operation::RegisterParticipant {
            participant,
            name: "Bank \"A\"".into(),
            public_key: public_key.clone(),
        },
        Operation::RotateParticipantKey {
            participant,
            public_key,
            possession_proof: Some(vec![6, 7].into()),
        },
        Operation::OpenAccounts {
            owner: participant,
            first_account: AccountId(7),
            account_count: 9,
        },
        Operation::ChangeValidators(vec![4, 5].into()),
    ] {
        assert_round_trip(&BatchContent::Operation(Box::new(operation)));
    }
}

#[test]
fn rejects_ambiguous_amounts_and_malformed_batches() {
    let build_transfers = |amount: Value, count| {
        json!(vec![
            json!({ "payer": 0, "payee": 1, "amount": amount });
            count
        ])
    };
    for (transfers, expected) in [
        (build_transfers(json!(1250), 1), "expected a string"),
        (build_transfers(json!("12.50"), 1), "minor units"),
        (build_transfers(json!("1,250"), 1), "minor units"),
        (build_transfers(json!("1"), 0), "transfer_count"),
        (build_transfers(json!("1"), 4001), "4000"),
        (
            json!([{ "payer": 0, "payee": 1, "amount": "1", "memo": "" }]),
            "unknown field `memo`",
        ),
        (
            Value::Null,
            "exactly one of transfers, resolutions and operation",
        ),
    ] {
        let message = parse_batch(json!({ "participant": 0, "batch_id": build_batch_id(1, 1), "transfers": transfers, "signature": "" })).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn batch_response_is_one_flat_object() {
    let expected = json!({
        "status": "final", "digest": "00".repeat(32), "height": 3, "timestamp_ms": 4, "first_index": 5,
        "outcomes": ["settled", "insufficient_funds"], "claims": "abcd", "finalized_height": 6,
    });
    let response: BatchResponse = serde_json::from_value(expected.clone()).unwrap();
    assert!(response.status.is_terminal());
    assert_eq!(json!(response), expected);
}

#[test]
fn treats_an_error_code_of_a_later_version_as_retryable() {
    let response: ErrorResponse = serde_json::from_value(
        json!({ "code": "new_code", "message": "a\u{1b}b", "finalized_height": 1, "detail": 2 }),
    )
    .unwrap();
    assert!(response.code.is_retryable());
    assert_eq!(response.to_string(), "unrecognized: a b");
}

#[test]
fn statement_csv_has_opening_and_closing_rows() {
    let (account, batch_id) = (AccountId(1), build_batch_id(1, 1));
    let transfer = FeedEntry {
        is_hold: false,
        hold_cursor: None,
        rejection_reason: None,
        deadline_ms: None,
        message_digest: None,
        original_reference: None,
        is_linked: false,
        cursor: "4:2".parse().unwrap(),
        timestamp_ms: 99,
        participant: ParticipantId(0),
        batch_id,
        transfer_index: 0,
        payer: account,
        payee: AccountId(8),
        amount: 30,
        reference: None,
        outcome: Outcome::Settled,
    };
    let statement = StatementResponse {
        account,
        from_height: Height(3),
        to_height: Height(5),
        opening_balance: 100,
        closing_balance: 70,
        total_credits: 0,
        total_debits: 30,
        entries: vec![StatementEntry {
            transfer,
            balance: 70,
        }],
        next_height: None,
        finalized_height: Height(5),
    };
    let csv = statement.format_csv();
    let expected = [
        "1,opening,3,,,,,,,,,,,100,,,,,",
        &format!("1,transfer,4,2,99,0,{batch_id},0,1,8,,30,0,70,,,,,false"),
        "1,closing,5,,,,,,,,,30,0,70,,,,,",
    ];
    assert_eq!(Vec::from_iter(csv.lines().skip(1)), expected);
    assert!(csv.lines().all(|line| line.split(',').count() == 19));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn transfers_round_trip_through_json(fields in prop::collection::vec(any::<(u32, u32, u64)>(), 1..20)) {
        let transfers = fields.into_iter().map(|(payer, payee, amount)| build_transfer(payer, payee, amount));
        assert_round_trip(&BatchContent::Transfers(transfers.collect()));
    }

    #[test]
    fn accepted_cursor_text_round_trips(text in "[0-9]{0,21}[:x-]{0,2}[0-9]{0,6}") {
        if let Ok(cursor) = text.parse::<Cursor>() {
            prop_assert_eq!(cursor.to_string().parse(), Ok(cursor));
        }
    }
}

#[test]
fn json_of_a_transfer_has_exactly_its_options() {
    let plain = json!({"payer": 0, "payee": 1, "amount": "2"});
    let options = json!({
        "deadline_ms": 3,
        "message_digest": "04".repeat(32),
        "original_reference": "05050505-0505-0505-0505-050505050505",
        "is_linked": true,
    });
    let mut extended = plain.clone();
    extended
        .as_object_mut()
        .unwrap()
        .extend(options.as_object().unwrap().clone());
    let fields = [&[30][..], &3u64.to_be_bytes(), &[4; 32], &[5; 16]].concat();
    for (json, expected_suffix) in [(plain, vec![0]), (extended, fields)] {
        let transfer =
            Transfer::from(serde_json::from_value::<TransferJson>(json.clone()).unwrap());
        assert_eq!(
            transfer.to_bytes(),
            [vec![0, 1, 2], expected_suffix].concat()
        );
        assert_eq!(
            serde_json::to_value(TransferJson::from(transfer)).unwrap(),
            json
        );
    }
}
