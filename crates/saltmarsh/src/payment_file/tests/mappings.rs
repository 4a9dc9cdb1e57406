//! Mappings, their drafts, titles, totals and text references.

use saltmarsh_client::parse_reference;
use saltmarsh_types::testing::build_transfer;

use super::{parse_text, parse_with_mapping};

const UUID: &str = "8a562c67-ca16-48ba-b074-65581be6f001";
const TABLE: &str = "payer,payee,amount\n0,700,12.50\n1,701,7.50\n";

fn build_text(name: &str, value: &str) -> String {
    format!("payer;payee;amount;{name}\n0;700;12.50;{value}\n")
}

#[track_caller]
fn assert_refused(text: &str, mapping: &str, expected: &str) {
    let message = parse_with_mapping(text, mapping)
        .err()
        .unwrap_or_else(|| panic!("accepted {text:?}"));
    assert!(message.contains(expected), "{text:?}: {message}");
}

/// Returns the draft in the error message for `contents`, after checking that it pays nothing.
#[track_caller]
fn extract_draft(contents: &[u8]) -> String {
    let message = parse_with_mapping(contents, "").unwrap_err();
    let (_, draft) = message.split_once("this format:\n").expect(&message);
    parse_with_mapping(contents, draft).unwrap_err();
    draft.into()
}

#[test]
fn every_unknown_column_and_title_needs_a_decision_that_the_draft_leaves_open() {
    let columns = [
        ("Approval Status", "Rejected"),
        ("Do Not Pay", "X"),
        ("Document Type", "Credit Note"),
        ("PAYDATE", "20270301"),
        ("Approved", ""),
        ("承認", "却下"),
        ("Charge Bearer", "SLEV"),
        ("VAT Amount", "2.00"),
        ("Batch ID", "17"),
        ("Payment Order UETR", UUID),
        ("Employee UUID", UUID),
        ("Reference", "Rent"),
        ("", "cancelled"),
        ("note;note", "a;b"),
        ("\"a \"\"b\"\"\n\\ = 1\"", "\"x\n[titles]\""),
    ];
    let titles = [
        "All amounts in US dollars",
        "*** DRAFT ***",
        "Payroll, January 2027",
        "Beträge in TEUR,,",
        "1,7O1,5.00",
    ];
    let texts = columns
        .map(|(name, value)| build_text(name, value))
        .into_iter()
        .chain(titles.map(|title| format!("{title}\n{TABLE}")))
        .chain(["Not approved yet", "Rows,2"].map(|footer| format!("{TABLE}{footer}\n")));
    for text in texts {
        let draft = extract_draft(text.as_bytes());
        let file = parse_with_mapping(&text, &draft.replace("\" = \"?\"", "\" = \"ignore\""));
        assert_eq!(
            file.expect(&draft).transfers[0],
            build_transfer(0, 700, 1250)
        );
    }
}

#[test]
fn pays_a_windows_1252_export_with_its_completed_draft() {
    let text = "Zahlungslauf Januar\r\nKonto;Empfänger;Betrag;Ausführung;Prüfung\r\n\
        0;700;1.250,00 €;08/01/2027;geprüft\r\n0;701;-50,00 €;;Gutschrift\r\n0;702;1.000 €;07/01/2027;GEPRÜFT\r\n\
        Summe;;2.200,00 €;;\r\n";
    let contents = encoding_rs::WINDOWS_1252.encode(text).0;
    let mut mapping = extract_draft(&contents);
    for (key, value) in [
        ("encoding", "'windows-1252'"),
        ("# decimal_separator", "'comma'"),
        ("# date_order", "'day_first'"),
        ("\"Konto\"", "'payer'"),
        ("\"Empfänger\"", "'payee'"),
        ("\"Betrag\"", "'amount'"),
        ("\"Ausführung\"", "'execution_date'"),
        (
            "\"Prüfung\"",
            "{ pay = ['geprüft'], skip = ['Gutschrift'] }",
        ),
        ("\"Zahlungslauf Januar\"", "'ignore'"),
        ("\"Summe *\"", "'total'"),
    ] {
        parse_with_mapping(&contents, &mapping).unwrap_err();
        let entry = format!("{} = {value}", key.trim_start_matches("# "));
        mapping = mapping.replace(&format!("{key} = \"?\""), &entry);
    }
    let file = parse_with_mapping(&contents, &mapping).unwrap();
    assert_eq!(
        file.transfers,
        [
            build_transfer(0, 700, 125_000),
            build_transfer(0, 702, 100_000)
        ]
    );
    assert_eq!(file.skipped_line_numbers, [4]);
}

#[test]
fn a_condition_pays_only_its_listed_values() {
    let mapping =
        "columns.Approval = { pay = ['Approved'], skip = ['Rejected', 'Approved later'] }";
    for value in ["Pending", "", "Not approved"] {
        assert_refused(
            &build_text("Approval", value),
            mapping,
            "values that permit payment",
        );
    }
    assert_refused(
        &build_text("Approval", "Rejected"),
        mapping,
        "no rows to pay",
    );
    assert_refused(TABLE, mapping, "lacks the mapping's column \"Approval\"");
    assert_refused(
        &build_text("Approval;Hold", "Approved;yes"),
        mapping,
        "[\"Hold\"] can affect",
    );
    let text = build_text("APPROVAL", "approved");
    assert_eq!(parse_with_mapping(&text, mapping).unwrap().truncation, None);
    assert!(
        parse_with_mapping(text.trim_end(), mapping)
            .unwrap()
            .truncation
            .is_some()
    );
}

#[test]
fn an_execution_date_must_have_begun_under_every_permitted_order() {
    for (order, value, expected) in [
        ("", "2027-01-08", None),
        ("", "", None),
        ("", "08.01.2027", None),
        ("", "31-Dec-26", None),
        ("", "12/31/2026 1:30 PM", None),
        ("", "20270108", None),
        ("", "08/01/2027", Some("date_order = \"?\"")),
        ("", "080227", Some("is ambiguous")),
        ("", "27/02/08", Some("is ambiguous")),
        ("", "2027-01-09", Some("executes at once")),
        ("", "20270109", Some("executes at once")),
        ("", "46400", Some("executes at once")),
        ("", "Jan 9, 2027", Some("executes at once")),
        ("", "1. März 2027", Some("executes at once")),
        ("", "2027-01-08T13:00:00Z", Some("executes at once")),
        ("", "08.01.2027 11:00 EST", Some("is not a date")),
        ("", "1/8/2027 11:00 AM EST", Some("is not a date")),
        ("", "08.01.2027 11:00 UTC-5", Some("is not a date")),
        ("", "08.01.2027 11:00 AM UTC", None),
        ("", "27032", Some("is not a date")),
        ("", "46395", None),
        ("", "40227", Some("is ambiguous")),
        ("day_first", "10227", Some("executes at once")),
        ("day_first", "80127", None),
        ("", "next Friday", Some("is not a date")),
        ("day_first", "08/01/2027", None),
        ("day_first", "08012027", None),
        ("day_first", "20270108", None),
        ("day_first", "01/08/2027", Some("executes at once")),
        ("day_first", "12/31/2026", Some("contradicts date_order")),
        ("month_first", "1/8/27", None),
        ("month_first", "08/01/2027", Some("executes at once")),
        ("year_first", "270108", None),
    ] {
        let mapping = if order.is_empty() {
            String::new()
        } else {
            format!("date_order = '{order}'")
        };
        let text = build_text("Value Date", value);
        match expected {
            Some(expected) => assert_refused(&text, &mapping, expected),
            None => drop(parse_with_mapping(&text, &mapping).unwrap()),
        }
    }
}

#[test]
fn checks_totals_and_the_values_in_titles() {
    let total_mapping = "titles.'Sum *' = 'total'";
    let currency_mapping = "titles.'Amounts in *' = 'currency'";
    let date_mapping = "titles.'Pay on *' = 'execution_date'";
    for (mapping, title, footer, expected) in [
        ("", "", "Total,,20.00", None),
        ("", "", "TOTAL:,2,20.00 EUR", None),
        ("", "Total,20.00", "", None),
        (
            "",
            "",
            "Subtotal,,20.00\n0,1,1.00\nSubtotal,,1.00\nGrand total,,21.00",
            None,
        ),
        (
            "",
            "",
            "Total,,20.01",
            Some("line 4: the total is 2001 minor units"),
        ),
        (
            "",
            "Total,2,25.00",
            "",
            Some("line 1: the total is 2500 minor units"),
        ),
        ("", "", "Total,,", Some("the total has no amount")),
        ("", "", "Total,USD,20.00", Some("payer \"Total\"")),
        (
            "",
            "",
            "Total,,20.00\n0,1,1.00",
            Some("payments follow the last total"),
        ),
        ("", "", ",,20.00", Some("\"*\" = \"?\"")),
        (
            "",
            "1,701,5.00",
            "",
            Some("can be a payment, but is above the header"),
        ),
        ("titles.'*' = 'total'", "", ",,20.00", None),
        (total_mapping, "", "Sum,,20.00", None),
        (total_mapping, "", "Sum,,2.00", Some("the total is 200")),
        (total_mapping, "", "", Some("the file may be cut off")),
        (currency_mapping, "Amounts in EUR", "", None),
        (
            currency_mapping,
            "Amounts in US dollars",
            "",
            Some("is not the network's currency"),
        ),
        (date_mapping, "Pay on,2027-01-08", "", None),
        (
            date_mapping,
            "Pay on,2027-02-08",
            "",
            Some("executes at once"),
        ),
    ] {
        let text = format!("{title}\n{TABLE}{footer}\n");
        match expected {
            Some(expected) => assert_refused(text.trim_start(), mapping, expected),
            None => drop(parse_with_mapping(&text, mapping).unwrap()),
        }
    }
}

#[test]
fn names_the_cause_of_an_invalid_mapping() {
    for (mapping, expected) in [
        ("encoding = 'ebcdic'", "is not a label"),
        ("date-order = 'day_first'", "unknown field"),
        ("columns.note = 'skip'", "expected \"payer\""),
        (
            "columns.note = { pay = ['a'], omit = ['b'] }",
            "expected \"payer\"",
        ),
        (
            "columns = { Note = 'ignore', note = 'reference' }",
            "two entries",
        ),
        (
            "columns = { note = 'amount', amount = 'amount' }",
            "the same role",
        ),
        ("columns.note = 'amount'", "[\"amount\"] can affect"),
        (
            "columns.note = 'reference_part'",
            "need a column with the role",
        ),
        ("titles.'*' = 'ignore'", "can match a damaged payment"),
        ("titles.Payroll = 'currency'", "with a * for its value"),
    ] {
        assert_refused(&build_text("note", "a"), mapping, expected);
    }
}

#[test]
fn a_text_reference_survives_a_spreadsheet_and_can_have_parts() {
    let get_reference = |name, value, mapping| {
        parse_with_mapping(build_text(name, value), mapping)
            .unwrap()
            .transfers[0]
            .reference
    };
    for (name, value, mapping, expected) in [
        ("EndToEndId", "E2E-0001", "", "E2E-0001"),
        ("End-to-End ID", "007", "", "7"),
        ("End-to-End ID", "7.0", "", "7"),
        ("Payment Reference", UUID, "", UUID),
        (
            "Reference",
            "INV-1001",
            "columns.Reference = 'reference'",
            "INV-1001",
        ),
        (
            "EndToEndId",
            "A",
            "references_per_payee = true",
            "A\u{1f}700",
        ),
        (
            "Month;EndToEndId",
            "May;A",
            "columns.Month = 'reference_part'",
            "A\u{1f}May",
        ),
    ] {
        assert_eq!(
            get_reference(name, value, mapping),
            Some(parse_reference(expected)),
            "{value}"
        );
    }
    assert_eq!(get_reference("EndToEndId", "NOTPROVIDED", ""), None);
    for (value, expected) in [
        ("1.23457E+11", "scientific notation"),
        ("M\u{fffd}ller-1", "needs the encoding"),
        ("-", "is a placeholder"),
        ("0", "is a placeholder"),
        ("01\n0;701;1.00;1", "is also on line 2"),
    ] {
        assert_refused(&build_text("EndToEndId", value), "", expected);
    }
    assert_refused(
        &build_text("UETR", &format!("{UUID}\n0;701;1.00;{}", &UUID[1..])),
        "",
        "is not a UUID",
    );
}

#[test]
fn retries_only_unpaid_rows_of_a_results_file() {
    let build_results = |status| {
        format!(
            "line,status,reason,payer,payee,amount_minor_units,reference,index,height,time\n2,{status},,0,700,5,,0,1,\n"
        )
    };
    assert_eq!(
        parse_text(&build_results("rejected")).unwrap().transfers,
        [build_transfer(0, 700, 5)]
    );
    for status in ["settled", "unknown", "skipped"] {
        assert_refused(&build_results(status), "", "values that permit payment");
    }
}

#[test]
fn retries_a_row_with_a_text_reference_under_the_reference_that_was_sent() {
    let text = format!(
        "line,status,reason,payer,payee,amount_minor_units,reference,EndToEndId\n2,rejected,,0,700,5,{UUID},E2E-1\n"
    );
    let file = parse_text(&text).unwrap();
    assert_eq!(file.transfers[0].reference, Some(parse_reference(UUID)));
}

#[test]
fn a_title_pattern_hides_no_damaged_payment() {
    let mapping = "titles.'Payroll *' = 'ignore'";
    let text = "Payroll May\nnote,payer,payee,amount\nPayroll A,0,700,1.00\nPayroll B,0,701,1.00\nPayroll May\n";
    assert_eq!(
        parse_with_mapping(text, mapping).unwrap().transfers.len(),
        2
    );
    for fields in ["0,,2.00", "0,DE89370400,2.00", ",702,2.00 USD"] {
        assert_refused(
            &format!("{text}Payroll C,{fields}\n"),
            mapping,
            "is not an account number",
        );
    }
}

#[test]
fn does_not_pay_a_total_that_has_numbers_in_both_account_columns() {
    let build_text = |row| format!("name,payer,payee,amount\nA,0,7,1.00\nB,1,8,2.00\n{row}\n");
    let trailer = build_text("End,1,2,3.00");
    assert_refused(&build_text("Total,1,15,3.00"), "", "a payment or the total");
    assert_refused(
        &trailer,
        "titles.'End *' = 'ignore'",
        "a payment or the total",
    );
    let file = parse_with_mapping(trailer, "titles.'End *' = 'total'").unwrap();
    assert_eq!(file.compute_total(), 300);
    assert_refused(&build_text("Total,1,15,4.00"), "", "a payment or the total");
}

#[test]
fn refuses_a_row_whose_condition_or_date_can_be_in_another_column() {
    let mapping = "columns.Hold = { pay = [''], skip = ['X'] }";
    let build_text =
        |fields| format!("payer;payee;amount;note;Hold;memo;Value Date\n0;700;1.00;{fields}\n");
    for fields in ["X", "a;;X;;", "a;;2027-03-01"] {
        assert_refused(&build_text(fields), mapping, "can belong to the column");
    }
    for fields in ["", ";;b", "a;;b;;", "X;;2027-03-01;"] {
        parse_with_mapping(build_text(fields), mapping).unwrap();
    }
}
