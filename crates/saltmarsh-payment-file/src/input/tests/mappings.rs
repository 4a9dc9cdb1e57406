//! The roles of columns and titles, and the drafts of mappings.

use saltmarsh_types::testing::build_transfer;

use super::{
    TABLE, UUID, assert_refused, assert_text_refused, build_text, parse_text, parse_with_mapping,
};

/// Returns the draft in the error message for `contents`, after checking that it pays nothing.
#[track_caller]
fn extract_draft(contents: &[u8]) -> String {
    let message = parse_with_mapping(contents, "").unwrap_err();
    let (_, draft) = message.split_once("this format:\n").expect(&message);
    parse_with_mapping(contents, draft).unwrap_err();
    draft.into()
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
            file.expect(&draft).list_transfers()[0],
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
        file.list_transfers(),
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
fn a_title_pattern_hides_no_damaged_payment() {
    let mapping = "titles.'Payroll *' = 'ignore'";
    let text = "Payroll May\nnote,payer,payee,amount\nPayroll A,0,700,1.00\nPayroll B,0,701,1.00\nPayroll May\n";
    assert_eq!(
        parse_with_mapping(text, mapping)
            .unwrap()
            .list_transfers()
            .len(),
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

#[test]
fn the_run_id_column_has_one_complete_value() {
    let build_rows = |rows| format!("payer,payee,amount,note,Run ID\n0,700,1.00,a,May-17{rows}");
    let file = parse_text(&build_rows("\n0,701,1.00,b, May-17")).unwrap();
    assert_eq!(file.run_id.as_deref(), Some("May-17"));
    assert_eq!(file.source_names, ["note"]);
    assert_eq!(file.truncation, None);
    assert!(parse_text(&build_rows("")).unwrap().truncation.is_some());
    assert_text_refused(&build_rows("\n0,701,1.00,b,May-1"), "a file is one run");
    assert_text_refused(&build_rows("\n0,701,1.00,b,\n"), "line 3: Run ID is empty");
    assert_eq!(parse_text(TABLE).unwrap().run_id, None);
}

#[test]
fn returns_the_source_fields_and_the_duplicate_window() {
    let text = "Hold,payer,payee,amount,CCY,note,Batch\n,0,700,1.00,EUR,a,7\nX,0,701,2.00,EUR,b,7\n,0,702,3.00,EUR,c,7\n";
    let mapping = "duplicate_window_hours = 12\ncolumns = { Hold = { pay = [''], skip = ['X'] }, Batch = 'run_id' }";
    let file = parse_with_mapping(text, mapping).unwrap();
    assert_eq!(file.duplicate_window_hours, Some(12));
    assert_eq!(file.source_names, ["Hold", "note"]);
    assert_eq!(Vec::from_iter(file.list_source_fields(1)), ["", "c"]);
    assert_eq!(Vec::from_iter(file.list_skipped_fields(0)), ["X", "b"]);
}

#[test]
fn a_draft_keeps_the_settings_of_its_mapping() {
    let mapping = "references_per_payee = true\nhas_version_8_references = true\nduplicate_window_hours = 12\n";
    assert_refused(&build_text("Hold", "X"), mapping, mapping);
}
