//! Parsing of amounts and files, and recovery of the journal.

mod ambiguity;
mod mappings;

use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Digest, Height, NetworkId, ParticipantId};

use super::amount::{AmountFormat, AmountUnit, DecimalSeparator};
use super::arguments::append_draft;
use super::file::PaymentFile;
use super::input::{LedgerFacts, parse_payments};
use super::instruction::Instruction;
use super::journal::{Identity, Journal, Record};
use super::mapping::Mapping;

const FORMAT: AmountFormat = AmountFormat {
    currency: "EUR",
    currency_scale: 2,
    unit: None,
    decimal_separator: None,
};

fn parse_text(text: &str) -> Result<PaymentFile, String> {
    parse_with_mapping(text, "")
}

fn parse_with_mapping(
    contents: impl AsRef<[u8]>,
    mapping_text: &str,
) -> Result<PaymentFile, String> {
    parse_with_format(contents, mapping_text, FORMAT)
}

/// Returns the file, or all error messages.
fn parse_with_format(
    contents: impl AsRef<[u8]>,
    mapping_text: &str,
    format: AmountFormat<'_>,
) -> Result<PaymentFile, String> {
    let contents = contents.as_ref();
    let mut mapping = Mapping::default();
    if !mapping_text.is_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, mapping_text).unwrap();
        mapping = Mapping::read(file.path()).map_err(|error| format!("{error:#}"))?;
    }
    let format = AmountFormat {
        unit: mapping.amount_unit,
        decimal_separator: mapping.decimal_separator,
        ..format
    };
    let ledger = LedgerFacts {
        owned_accounts: std::iter::once(0..250).collect(),
        account_count: 1000,
        owners: Default::default(),
        time: "2027-01-08T12:00:00Z".parse().unwrap(),
    };
    let mut messages = String::new();
    parse_payments(
        &mapping.get_encoding().unwrap().decode(contents).0,
        format,
        &mapping,
        &ledger,
        |line_number, error| messages += &format!("line {line_number}: {error}\n"),
    )
    .and_then(|file| file.check_unlabeled_total().map(|()| file))
    .map_err(|error| {
        format!(
            "{messages}{:#}",
            append_draft(error, contents, &mapping, format)
        )
    })
}

#[test]
fn parses_amounts_that_have_one_interpretation() {
    for text in [
        "1234.5",
        "1234,50",
        "1,234.50",
        "1.234,50",
        "1 234,50",
        "1'234.50",
        "€1,234.50",
        "1234.5000 EUR",
    ] {
        assert_eq!(FORMAT.parse_amount(text).unwrap(), 123_450, "{text}");
    }
    assert_eq!(
        FORMAT.parse_amount("184467440737095516.15").unwrap(),
        u64::MAX
    );
    for (unit, separator, expected) in [
        (AmountUnit::Major, DecimalSeparator::Point, 123_000),
        (AmountUnit::Major, DecimalSeparator::Comma, 123),
        (AmountUnit::Minor, DecimalSeparator::Point, 1230),
    ] {
        let format = AmountFormat {
            unit: Some(unit),
            decimal_separator: Some(separator),
            ..FORMAT
        };
        assert_eq!(format.parse_amount("1,230").unwrap(), expected);
    }
}

#[test]
fn rejects_ambiguous_inexact_and_malformed_amounts() {
    for (texts, expected) in [
        (&["1,234", "1.230", "€1.000"][..], "--decimal-separator"),
        (&["1250", "1250.0", "1,000,000"], "--amount-unit"),
        (&["1.2E+11", "1,2e3"], "scientific notation"),
        (&["", "€"], "is empty"),
        (&["0.005", "1234.567"], "2 decimals"),
        (&["184467440737095516.16"], "exceeds the limit"),
        (
            &["-1.00", "(1.00)", "$1.00", "1,2,3", "12 50", "1.", "NaN"],
            "not a non-negative",
        ),
    ] {
        for text in texts {
            let message = FORMAT.parse_amount(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}

#[test]
fn reads_spreadsheet_dialects_with_their_line_numbers() {
    for (text, expected_lines) in [
        ("payer,payee,amount\n0,700,12.50\n1,701,1000.00", [2, 3]),
        (
            "sep=;\r\nPayroll, May;;\r\n\r\nPAYER;Payee ;Amount (€)\r\n0;700;12,5\r\n;;\r\n\r\n1;701;1000\r\n",
            [5, 8],
        ),
        (
            "amount_minor_units\tTo account\tFrom\r1250.0\t700.0\t0\r\r100000\t701\t001\r",
            [2, 4],
        ),
        (
            "payer,payee,amount,note\n0,700,12.50,\"a\nb\"\npayer,payee,amount,note\n1,701,\"1,000.00\"\n",
            [2, 5],
        ),
    ] {
        let mapping = "titles.'Payroll, *' = 'ignore'";
        let file = parse_with_mapping(text, mapping).unwrap();
        assert_eq!(
            file.transfers,
            [
                build_transfer(0, 700, 1250),
                build_transfer(1, 701, 100_000)
            ]
        );
        assert_eq!(file.line_numbers, expected_lines, "{text:?}");
    }
}

#[test]
fn names_the_cause_of_an_invalid_file() {
    let row = "0,1,1.00,8a562c67-ca16-48ba-b074-65581be6f001\n";
    for (text, expected) in [
        ("0,700,12.50", "is a header"),
        (
            "payer,payee,amount,uetr\n0,1,1.00,00000000-0000-0000-0000-000000000000\n",
            "is a placeholder",
        ),
        ("payer,payee,amount\n", "no rows"),
        (
            "payer,amount\n0,1.00",
            "line 1: the header has no payee column",
        ),
        (
            "payer,payee,amount,amount_eur\n",
            r#"["amount", "amount_eur"] can affect"#,
        ),
        (
            "payer,payee,Amount (USD)\n0,1,1.00",
            r#"["Amount (USD)"] can affect"#,
        ),
        (
            "payer,payee,amount,currency\n0,1,1.00,USD",
            "line 2: currency \"USD\"",
        ),
        (
            "payer,payee,amount_eur\n0,1,12,50",
            "line 2: the row has 4 fields",
        ),
        (
            "payer,payee,amount_eur,note\n0,1,12,50,",
            "line 2: the row has 5 fields",
        ),
        (
            "payer,payee,amount,note\n0,1,1.00,\"a\n0,2,1.00,b\n",
            "line 2: a quoted field",
        ),
        (
            "payer,payee,amount\n0,1,1.00\nAlice,Bob,1.00",
            "line 3: payer \"Alice\"",
        ),
        (
            &format!("payer,payee,amount,uetr\n{row}{row}"),
            "is also on line 2",
        ),
    ] {
        let message = parse_text(text).unwrap_err();
        assert!(message.contains(expected), "{text:?}: {message}");
    }
}

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    let message = parse_text(text)
        .err()
        .unwrap_or_else(|| panic!("accepted {text:?}"));
    assert!(message.contains(expected), "{text:?}: {message}");
}

#[test]
fn refuses_rows_whose_structure_is_ambiguous() {
    for row in [
        "0,701,1,250.00",
        "0,701,12,50",
        "0,701,1,250",
        "0,701,1.250,00",
        "0,701,€1,250.00",
        "0,701,1,250.00 USD",
        "0,701,1,250,000.00",
        "0,701,1,25,000.00",
        "0,701,1,250.00,Rent",
    ] {
        assert_refused(
            &format!("payer,payee,amount_EUR,note,memo\n{row}\n"),
            "line 2: the amount is ambiguous",
        );
    }
    for (text, expected) in [
        (
            "payer,amount_EUR,payee,note\n0,12,50,701\n",
            "it can be 12 or 12,50",
        ),
        (
            "payer,payee,amount_minor_units,note\n0,701,1,250\n",
            "it can be 1 or 1,250",
        ),
        (
            "payer,payee,amount_EUR\n0,701,\"1\"250.00\n",
            "after its closing quote",
        ),
        ("payer,payee,amount_EUR\n0,701,\"1,25", "no closing quote"),
        (
            "payer,payee,note,amount_EUR,memo\n0,700,Invoices 17,18,12.50\n",
            "it can be 18, or 12.50",
        ),
        (
            "payer,payee,amount_EUR,note\n0,1,234,12.50\n",
            "it can be 234, or 12.50",
        ),
        ("payer,payee,amount,note\n0,700,12.50,a\0\0\0\0b\n", "NUL"),
        (
            "payer,payee,amount,\"note\n0,700,1.00,a\"\n0,701,1.00,b\n",
            "line 1: a quoted field",
        ),
        (
            "payer,payee,memo,amount,note\n0,700,17,9.00,1.00\n0,701,9.00,1.00\n",
            "line 3: the row has fewer",
        ),
    ] {
        assert_refused(text, expected);
    }
    for text in [
        "payer,payee,amount_EUR,note\n0,701,\"100\",250.00\n0,701,100.00,17\n0,701,100,2027\n0,701,100,17 High Street\n",
        "payer,amount_EUR,payee,note\n0,100,701,Rent\n0,100,701,\n",
        "payer;payee;amount_EUR;note\n0;701;1;250\n",
        "payer,payee,amount_EUR,tax\n0,701,100,19.00\n",
        "payer,payee,amount_minor_units,invoice\n0,701,1250,17\n",
    ] {
        parse_with_mapping(text, "columns = { tax = 'ignore', invoice = 'ignore' }").unwrap();
    }
}

#[test]
fn detects_every_cut_that_changes_the_last_payment() {
    for text in [
        "payer,payee,amount_EUR\n0,700,12.50\n1,701,1250.75\n",
        "payer,payee,amount_EUR,note\r\n0,700,12.50,a\r\n1,701,\"1,250.75\",b\r\n",
        "payer;payee;amount_EUR\n0;700;12.50\n1;701;1,250.75\n",
        "payer\tpayee\tamount_minor_units\n0\t700\t1250\n1\t701\t125075\n",
        "payer;payee;amount_EUR\n0;701;1.250,00\n",
        "payer;payee;amount_EUR\n0;700;12.50\n0;701;1.250,00\n",
        "payer;payee;amount_EUR\n0;700;12\n0;701;1,250.00\n",
        "payer|payee|amount_EUR\n0|701|1.250,00\n",
        "payer,payee,amount,EndToEndId\n0,700,1.00,E2E-9\n0,701,1.00,E2E-10\n",
        "amount,payer,payee\n12.50,0,700\n1250.75,1,701\n",
        "payer,payee,amount,uetr\n0,700,12.50,8a562c67-ca16-48ba-b074-65581be6f001\n1,701,1250.75,8a562c67-ca16-48ba-b074-65581be6f002\n",
    ] {
        let complete = parse_text(text).unwrap();
        assert_eq!(complete.truncation, None);
        let last_row_offset = text.trim_end().rfind('\n').unwrap() + 1;
        for length in last_row_offset + 1..text.len() {
            if let Ok(file) = parse_text(&text[..length]) {
                assert!(
                    file.truncation.is_some() || file.transfers == complete.transfers,
                    "{:?}",
                    &text[..length]
                );
            }
        }
    }
    for text in [
        "payer,payee,amount\r\n0,700,12.50",
        "payer;payee;amount\n0;700;7,00\n0;700;12,50",
        "payer;payee;amount\n0;700;1250,00",
        "payer;payee;amount\n0;700;1.250,00",
        "payer,payee,amount_EUR,note\n0,700,12,Rent",
    ] {
        assert_eq!(parse_text(text).unwrap().truncation, None, "{text:?}");
    }
}

#[test]
fn random_rows_become_transfers_or_errors() {
    let tokens = [
        "0,1,2.50\n",
        "0,1,2.50\r\n",
        "\n",
        "\r",
        ",",
        "\"",
        "1",
        ".",
        "€",
        " ",
        "\u{feff}",
    ];
    let mut random = StdRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..3000 {
        let rows: String = (0..random.random_range(0..6))
            .map(|_| *tokens.choose(&mut random).unwrap())
            .collect();
        if let Ok(file) = parse_text(&format!("payer,payee,amount\n{rows}")) {
            assert_eq!(
                file.transfers.len(),
                rows.matches("2.50").count(),
                "{rows:?}"
            );
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 100);
}

#[test]
fn journal_ignores_an_interrupted_commit_and_detects_all_other_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("payments.csv.journal");
    let identity = Identity {
        network_id: NetworkId(Digest([1; 32])),
        participant: ParticipantId(0),
        payments_digest: Digest([2; 32]),
    };
    let file = parse_text("payer,payee,amount\n0,1,0.02\n").unwrap();
    let [first, second] = [0, 1].map(|height| Instruction::new(&file, Height(height)));
    let open_journal = || Journal::open(&path, identity);
    let mut journal = open_journal().unwrap();
    let mut commit_record = |instruction| {
        journal
            .commit_record(Record::Instruction(instruction))
            .unwrap();
        fs::read(&path).unwrap()
    };
    let committed = commit_record(first);
    let extended = commit_record(second);
    drop(journal);
    let recover_state = |contents: &[u8]| {
        fs::remove_file(&path).unwrap();
        fs::write(&path, contents).unwrap();
        open_journal()
            .ok()
            .map(|journal| journal.contents().get_instruction())
    };
    assert_eq!(recover_state(&extended), Some(Some(second)));
    let tail = &extended[committed.len()..];
    for uncommitted in [&[][..], &tail[..9], tail, &[0; 100]] {
        assert_eq!(
            recover_state(&[&committed, uncommitted].concat()),
            Some(Some(first))
        );
    }
    for offset in 1..committed.len() {
        assert_eq!(recover_state(&committed[..offset]), None, "length {offset}");
        let mut damaged = committed.clone();
        damaged[offset] ^= 1;
        // The instruction supersedes the digest in the header.
        let expected = (44..76).contains(&offset).then_some(Some(first));
        assert_eq!(recover_state(&damaged), expected, "offset {offset}");
    }
}
