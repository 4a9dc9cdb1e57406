use saltmarsh_client::parse_reference;
use saltmarsh_types::{AccountId, Transfer};

use super::*;
use crate::input::TimeRange;

fn build_row(payee: u32, amount: u64, reference: Option<Reference>) -> Row {
    Row {
        line_number: 2,
        transfer: Transfer {
            payer: AccountId(1),
            payee: AccountId(payee),
            amount,
            reference,
            options: Default::default(),
        },
        execution_time: TimeRange::default(),
    }
}

fn build_identity(run_id: &str, rows: &[Row]) -> Result<RunIdentity> {
    let network_id = NetworkId(Digest([7; 32]));
    RunIdentity::new(&network_id, ParticipantId(3), run_id.parse()?, rows)
}

#[test]
fn normalizes_run_ids_and_refuses_placeholders() {
    for (text, expected) in [
        (" Payroll-2027-01\r\n", "payroll-2027-01"),
        ("007", "7"),
        ("7.0", "7"),
        ("００７", "7"),
        ("MU\u{308}LLER", "müller"),
        (
            "{8A562C67-CA16-48BA-B074-65581BE6F001}",
            "8a562c67-ca16-48ba-b074-65581be6f001",
        ),
    ] {
        assert_eq!(RunId::from_str(text).unwrap().as_str(), expected);
    }
    let long_text = "a".repeat(MAX_RUN_ID_BYTES + 1);
    for text in [
        "",
        " ",
        "-",
        "0",
        "notprovided",
        "a\nb",
        "2E+11",
        &long_text,
    ] {
        assert!(RunId::from_str(text).is_err(), "{text:?}");
    }
}

#[test]
fn the_option_and_the_column_must_agree() {
    let select = |option: Option<&str>, column| {
        let result = RunId::select(option.map(|text| text.parse().unwrap()), column);
        result.map_or_else(|error| error.to_string(), |run_id| run_id.0)
    };
    assert_eq!(select(Some("A1"), Some("a1")), "a1");
    assert_eq!(select(None, Some("07")), "7");
    assert_eq!(select(Some("b"), None), "b");
    assert!(select(Some("a"), Some("b")).contains("but the file's run ID"));
    assert!(select(None, None).contains("add --run-id"));
}

/// The expected values were computed with Python's `hashlib`. A change would pay old runs again.
#[test]
fn derives_permanent_tags_and_references() {
    let own = "8a562c67-ca16-48ba-b074-65581be6f001".parse().unwrap();
    let mut rows = [build_row(701, 5, None), build_row(700, 9, Some(own))];
    rows[0].execution_time = TimeRange {
        earliest_ms: 1000,
        latest_ms: 2000,
    };
    let identity = build_identity("Payroll", &rows).unwrap();
    assert_eq!(identity.run_tag().to_string(), "5c5da4ca37bf");
    assert_eq!(identity.digest_tag().to_string(), "07ab2aaedd9c");
    let expected = "5c5da4ca-37bf-85ee-8e52-554e35000000";
    assert_eq!(identity.registration_reference.to_string(), expected);
    let derived = "5c5da4ca-37bf-85ee-8e52-554e35000002".parse().unwrap();
    assert_eq!(identity.references, [derived, own]);
}

#[test]
fn the_order_of_rows_changes_neither_the_digest_nor_their_references() {
    let mut rows =
        [(702, 1), (700, 2), (700, 1)].map(|(payee, amount)| build_row(payee, amount, None));
    let first = build_identity("a", &rows).unwrap();
    rows.reverse();
    let mut second = build_identity("a", &rows).unwrap();
    second.references.reverse();
    assert_eq!(first.digest_tag(), second.digest_tag());
    assert_eq!(first.references, second.references);
}

#[test]
fn each_field_of_a_payment_changes_the_digest() {
    let row = build_row(700, 1, None);
    let compute_tag = |rows: &[Row]| build_identity("a", rows).unwrap().digest_tag();
    let edits: [fn(&mut Row); 6] = [
        |row| row.transfer.payer.0 += 1,
        |row| row.transfer.payee.0 += 1,
        |row| row.transfer.amount += 1,
        |row| row.transfer.reference = Some(parse_reference("INV-1")),
        |row| row.execution_time.earliest_ms += 1,
        |row| row.execution_time.latest_ms += 1,
    ];
    for edit_row in edits {
        let mut edited = row.clone();
        edit_row(&mut edited);
        assert_ne!(
            compute_tag(&[edited]),
            compute_tag(std::slice::from_ref(&row))
        );
    }
    assert_ne!(
        compute_tag(&[row.clone(), row.clone()]),
        compute_tag(&[row])
    );
}

#[test]
fn refuses_an_own_reference_that_the_run_could_derive() {
    let row = build_row(700, 1, None);
    let identity = build_identity("a", &[row.clone(), row.clone()]).unwrap();
    assert_ne!(identity.references[0], identity.references[1]);
    for reference in [identity.references[0], identity.registration_reference] {
        let rows = [row.clone(), build_row(700, 1, Some(reference))];
        let error = build_identity("a", &rows).err().unwrap();
        assert!(error.to_string().contains("need a new --run-id"));
        assert!(build_identity("b", &rows).is_ok());
    }
}
