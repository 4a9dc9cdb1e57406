//! Own references, and rows that are copied from results.

use saltmarsh_client::parse_reference;
use saltmarsh_types::Reference;

use super::{
    FORMAT, UUID, assert_refused, build_text, parse_contents, parse_text, parse_with_mapping,
};
use crate::input::{FormatOptions, PaymentFile, RESULTS_COLUMNS};

/// The reference of the text `E2E-0001`.
const VERSION_8_UUID: &str = "bf79ccc0-1b19-8137-96db-96b7d40542a0";

fn get_first_reference(file: &PaymentFile) -> Option<Reference> {
    file.rows[0].transfer.reference
}

fn parse_results(text: &str) -> Result<PaymentFile, String> {
    let options = FormatOptions {
        is_from_results: true,
        ..FormatOptions::default()
    };
    parse_contents(text.as_bytes(), &options.build_mapping().unwrap(), FORMAT)
}

/// Returns results whose source has the columns `EndToEndId`, `Reference` and `Status`.
fn build_results(status: &str) -> String {
    format!(
        "{},EndToEndId,Reference,Status\n2,{status},,0,700,5,{VERSION_8_UUID},,,,,may,0a0b0c0d0e0f,E2E-1,Rent,Approved\n",
        RESULTS_COLUMNS.join(",")
    )
}

#[test]
fn a_text_reference_survives_a_spreadsheet_and_can_have_parts() {
    let get_reference = |name, value, mapping| {
        parse_with_mapping(build_text(name, value), mapping)
            .unwrap()
            .list_transfers()[0]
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
fn a_row_from_results_keeps_its_reference_and_loses_its_run_id() {
    for status in ["rejected", "unknown"] {
        let file = parse_results(&build_results(status)).unwrap();
        assert_eq!(get_first_reference(&file), VERSION_8_UUID.parse().ok());
        assert_eq!(file.run_id, None);
        assert_eq!(file.source_names, ["EndToEndId", "Reference", "Status"]);
    }
}

#[test]
fn only_unpaid_rows_with_their_references_can_be_copied_from_results() {
    let old_results = build_results("unknown").replace("run_tag", "note");
    let results = ["settled", "duplicate", "conflict", "unsent", "skipped"].map(build_results);
    for text in results.iter().chain([&old_results]) {
        let message = parse_results(text).unwrap_err();
        assert!(message.contains("values that permit payment"), "{message}");
    }
    for (text, expected) in [
        (
            "payer,payee,amount_minor_units,EndToEndId\n0,700,5,E2E-1\n",
            "needs the column reference",
        ),
        (
            "payer,payee,amount_minor_units,reference\n0,700,5,E2E-1\n",
            "can affect the payments",
        ),
    ] {
        let message = parse_results(text).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn undeclared_results_are_refused_with_the_option_to_add() {
    for mapping in ["", "columns.EndToEndId = 'reference'"] {
        assert_refused(&build_results("rejected"), mapping, "pass --from-results");
    }
}

#[test]
fn a_reference_from_results_is_unchanged_or_refused_in_any_other_file() {
    let text = build_text("Month;EndToEndId", &format!("May;{VERSION_8_UUID}"));
    let file = parse_with_mapping(&text, "columns.Month = 'ignore'").unwrap();
    assert_eq!(get_first_reference(&file), VERSION_8_UUID.parse().ok());
    let file = parse_text(&build_text("reference", VERSION_8_UUID)).unwrap();
    assert_eq!(get_first_reference(&file), VERSION_8_UUID.parse().ok());
    for (mapping, part) in [
        ("columns.Month = 'reference_part'", "May"),
        (
            "columns.Month = 'ignore'\nreferences_per_payee = true",
            "700",
        ),
    ] {
        assert_refused(&text, mapping, "pass --from-results");
        let file = parse_with_mapping(
            &text,
            &format!("{mapping}\nhas_version_8_references = true"),
        );
        let expected = parse_reference(&format!("{VERSION_8_UUID}\u{1f}{part}"));
        assert_eq!(get_first_reference(&file.unwrap()), Some(expected));
    }
}

#[test]
fn an_export_with_the_column_names_of_results_keeps_its_derived_references() {
    let text = format!(
        "line,status,reason,payer,payee,amount_minor_units,reference\n1,Approved,Rent,0,700,5,{UUID}\n"
    );
    let mapping = "references_per_payee = true\ncolumns = { line = 'ignore', status = { pay = ['Approved'] }, reason = 'ignore' }";
    let file = parse_with_mapping(text, mapping).unwrap();
    let expected = parse_reference(&format!("{UUID}\u{1f}700"));
    assert_eq!(get_first_reference(&file), Some(expected));
}

#[test]
fn refuses_markers_of_missing_values_as_references() {
    for value in [
        "NULL",
        "(null)",
        "\\N",
        "None",
        "nan",
        "<NA>",
        "n/a",
        "NONREF",
        "Not provided",
        "#N/A",
        "#REF!",
        "#DIV/0!",
        "#WERT!",
        "#NAME?",
        "Err:502",
        "#Error",
        "#Н/Д",
    ] {
        assert_refused(&build_text("EndToEndId", value), "", "is a placeholder");
    }
    for value in ["NULL-1", "#17", "NANCY", "#INV-A", "Rent May"] {
        parse_text(&build_text("EndToEndId", value)).unwrap();
    }
    let mapping = "columns.Month = 'reference_part'";
    for part in ["#REF!", "NULL", "nan", "n/a", "\\N"] {
        let text = build_text("Month;EndToEndId", &format!("{part};A1"));
        assert_refused(&text, mapping, "is a placeholder");
    }
    for part in ["NA", "", "0", "000", "TRUE", "May"] {
        let text = build_text("Month;EndToEndId", &format!("{part};A1"));
        parse_with_mapping(text, mapping).unwrap();
    }
}

#[test]
fn refuses_an_identifier_that_was_decoded_with_another_encoding() {
    let legacy = "encoding = 'windows-1252'\n";
    for (name, value, mapping) in [
        ("EndToEndId", "MÜLLER-17", legacy),
        ("EndToEndId", "17-à", legacy),
        ("run_id", "März", legacy),
        ("EndToEndId", "請求-17", "encoding = 'gbk'"),
        // A spreadsheet has opened UTF-8 as windows-1252, and saved the result.
        ("EndToEndId", "MÃœLLER-17", ""),
        ("EndToEndId;note", "MÃœLLER-17;Müller", ""),
        ("EndToEndId;note", "Ð¡Ð§-17;Müller", ""),
        (
            "Month;EndToEndId",
            "März;17",
            &format!("{legacy}columns.Month = 'reference_part'"),
        ),
    ] {
        assert_refused(&build_text(name, value), mapping, "UTF-8");
    }
    let header = b"payer;payee;amount;EndToEndId;note\n0;1;1.00;M\xdcLLER-1;\n";
    let file = parse_with_mapping(header, legacy).unwrap();
    assert_eq!(
        get_first_reference(&file),
        Some(parse_reference("MÜLLER-1"))
    );
    let concatenated = [header, "0;1;1.00;MÜLLER-2;\n".as_bytes()].concat();
    let message = parse_with_mapping(concatenated, legacy).unwrap_err();
    assert!(message.contains("line 3"), "{message}");
    parse_with_mapping(build_text("EndToEndId;note", "A1;Müller"), legacy).unwrap();
    parse_with_mapping(
        format!("\u{feff}{}", build_text("EndToEndId", "Ü1")),
        legacy,
    )
    .unwrap();
    parse_text(&build_text("EndToEndId", "SÃO-JOÃO-1")).unwrap();
    parse_text(&build_text("EndToEndId;note", "TVÅ–1;Müller")).unwrap();
}

#[test]
fn a_number_of_32_digits_keeps_its_final_zero_or_is_refused() {
    let number = "02".repeat(16);
    let text = build_text("EndToEndId", &format!("{number}.0"));
    assert_eq!(
        get_first_reference(&parse_text(&text).unwrap()),
        "f5047c7a-834b-828b-a267-62125bb2f066".parse().ok()
    );
    assert_refused(&text, "references_per_payee = true", "32 digits");
}

#[test]
fn refuses_the_reference_of_a_registration() {
    let text = build_text("EndToEndId", "bf79ccc0-1b19-8137-9652-554e35000000");
    assert_refused(&text, "", "reserved");
}

#[test]
fn reads_the_results_of_a_file_with_the_most_columns() {
    let names = String::from_iter((0..58).map(|index| format!(",note {index}")));
    let text = build_results("rejected").replacen('\n', &format!("{names}\n"), 1);
    let text = format!("{}{}\n", text.trim_end(), ",".repeat(58));
    assert_eq!(parse_results(&text).unwrap().source_names.len(), 61);
}

#[test]
fn refuses_the_marker_of_a_missing_value_as_a_reference_part() {
    let text = build_text("Month;EndToEndId", "NULL;A1");
    assert_refused(&text, "columns.Month = 'reference_part'", "NULL");
}

#[test]
fn refuses_a_misread_reference_beside_valid_text() {
    let text = build_text("EndToEndId;name", "MÃœLLER-17;Müller");
    assert_refused(&text, "", "UTF-8");
}

#[test]
fn accepts_a_letter_before_typographic_punctuation() {
    for reference in ["CAFÉ–12", "JOSÉ’S 12", "TVÅ–1", "JOSÉ’S CAFÉ–1"] {
        let file = parse_text(&build_text("EndToEndId", reference)).unwrap();
        assert_eq!(get_first_reference(&file), Some(parse_reference(reference)));
    }
    let cyrillic = "encoding = 'windows-1251'";
    for reference in ["Р–15", "Р№16"] {
        let text = build_text("EndToEndId;note", &format!("{reference};Аренда"));
        let file = parse_with_mapping(encoding_rs::WINDOWS_1251.encode(&text).0, cyrillic).unwrap();
        assert_eq!(get_first_reference(&file), Some(parse_reference(reference)));
    }
    assert_refused(&build_text("EndToEndId", "Ж15"), cyrillic, "UTF-8");
    for value in ["Ã–L-1;Müller", "PETRAITÄ–-1;Rent", "Ð–15;Rent", "Å‚-1;Rent"] {
        assert_refused(&build_text("EndToEndId;note", value), "", "UTF-8");
    }
}

#[test]
fn error_for_a_missing_part_does_not_advise_an_empty_part() {
    let text = build_text("Month;EndToEndId", "NULL;A1");
    let message = parse_with_mapping(text, "columns.Month = 'reference_part'").unwrap_err();
    assert!(!message.contains("omit it"), "{message}");
}

#[test]
#[should_panic(expected = "a missing part gives a recurring reference")]
fn missing_part_gives_no_recurring_reference() {
    for part in ["0000-00-00", "-", "NA", ""] {
        let text = build_text("Month;EndToEndId", &format!("{part};A1"));
        let result = parse_with_mapping(text, "columns.Month = 'reference_part'");
        assert!(
            !result.is_ok_and(|file| get_first_reference(&file).is_some()),
            "a missing part gives a recurring reference: {part:?}"
        );
    }
}
