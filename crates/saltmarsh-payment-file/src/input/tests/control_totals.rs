//! Control totals, subtotals, and the values in other titles.

use super::{TABLE, assert_refused, parse_text, parse_with_mapping};
use crate::input::{ControlTotal, Expectations, PaymentFile};

const SECTION_MAPPING: &str = "titles = { 'Sum *' = 'total', 'Section *' = 'subtotal' }";

fn check_total(file: &PaymentFile, total: Option<&str>) -> Result<ControlTotal, String> {
    let expected = Expectations {
        total: total.map(String::from),
        ..Expectations::default()
    };
    (file.check_control_total(&expected)).map_err(|error| error.to_string())
}

/// Asserts that `rows` are all payments, and fail the comparison with their author's `total`.
#[track_caller]
fn assert_total_exceeded(rows: &str, total: &str) {
    let file = parse_text(&format!("payer,payee,amount_EUR,note\n{rows}")).unwrap();
    assert_eq!(check_total(&file, None), Ok(ControlTotal::Missing));
    let message = check_total(&file, Some(total)).unwrap_err();
    assert!(
        message.contains("every row with both accounts is a payment"),
        "{message}"
    );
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
            Some("line 4: the total is 20.01 EUR"),
        ),
        (
            "",
            "Total,2,25.00",
            "",
            Some("line 1: the total is 25.00 EUR"),
        ),
        ("", "", "Total,,", Some("the total has no amount")),
        ("", "", "Total,USD,20.00", Some("payer \"Total\"")),
        ("", "", "Total,,20.00\n0,1,1.00", None),
        ("", "", ",,20.00", Some("\"*\" = \"?\"")),
        (
            "",
            "1,701,5.00",
            "",
            Some("can be a payment, but is above the header"),
        ),
        ("titles.'*' = 'total'", "", ",,20.00", None),
        (total_mapping, "", "Sum,,20.00", None),
        (
            total_mapping,
            "",
            "Sum,,2.00",
            Some("the total is 2.00 EUR"),
        ),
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
fn only_a_total_or_a_digest_is_a_control_total() {
    let file = parse_text(&format!("{TABLE}Grand total,,20.00\n")).unwrap();
    let check = |row_count, digest| {
        let expected = Expectations {
            row_count,
            digest,
            total: None,
        };
        (file.check_control_total(&expected)).map_err(|error| error.to_string())
    };
    assert_eq!(check(None, None), Ok(ControlTotal::Missing));
    assert_eq!(check(Some(2), None), Ok(ControlTotal::Missing));
    assert_eq!(
        check(None, Some(file.compute_digest())),
        Ok(ControlTotal::Verified)
    );
    assert!(
        check(Some(3), Some(file.compute_digest()))
            .unwrap_err()
            .contains("--expect-rows is 3")
    );
    let other_digest = parse_text(&TABLE.replace("701", "702"))
        .unwrap()
        .compute_digest();
    assert!(
        check(None, Some(other_digest))
            .unwrap_err()
            .contains("--expect-digest")
    );
    let file = parse_with_mapping(format!("{TABLE}Sum,,20.00\n"), SECTION_MAPPING).unwrap();
    assert_eq!(check_total(&file, None), Ok(ControlTotal::Verified));
    assert!(check_total(&file, Some("20.01")).is_err());
}

#[test]
fn an_expected_total_has_the_notation_of_the_file_or_major_units() {
    for (name, amount, mapping, equal_totals, other_totals) in [
        (
            "amount",
            "1250.00",
            "",
            ["1250", "1,250.00 EUR"],
            ["125000", "1,250"],
        ),
        (
            "amount_minor_units",
            "125000",
            "",
            ["125000", "1250.00"],
            ["1250", "125000.00"],
        ),
        (
            "amount",
            "1.250,00",
            "decimal_separator = 'comma'",
            ["1.250,00", "1250.00"],
            ["1,25", "-1250"],
        ),
    ] {
        let file =
            parse_with_mapping(format!("payer;payee;{name}\n0;1;{amount}\n"), mapping).unwrap();
        for total in equal_totals {
            assert_eq!(
                check_total(&file, Some(total)),
                Ok(ControlTotal::Verified),
                "{total}"
            );
        }
        for total in other_totals {
            assert!(check_total(&file, Some(total)).is_err(), "{total}");
        }
    }
}

#[test]
fn no_prefix_of_a_file_with_sections_passes_its_control_total() {
    let (header, total) = ("payer,payee,amount_EUR\n", "Sum,,48.31\n");
    let sections = "0,701,21.13\n0,702,22.17\nSection,,43.30\n0,703,5.01\nSection,,5.01\n";
    for (text, mapping, expected_total) in [
        ([header, sections, total].concat(), SECTION_MAPPING, None),
        ([total, header, sections].concat(), SECTION_MAPPING, None),
        (
            [header, sections].concat(),
            "titles.'Section *' = 'subtotal'",
            Some("48.31"),
        ),
        (
            [header, sections].concat().replace("Section", "Total"),
            "",
            Some("48.31"),
        ),
    ] {
        let count_verified_rows = |text: &str| {
            let file = parse_with_mapping(text, mapping).ok()?;
            (check_total(&file, expected_total) == Ok(ControlTotal::Verified))
                .then_some(file.rows.len())
        };
        assert_eq!(count_verified_rows(&text), Some(3), "{text}");
        for length in 0..text.len() {
            let row_count = count_verified_rows(&text[..length]);
            assert!(matches!(row_count, None | Some(3)), "{:?}", &text[..length]);
        }
    }
}

#[test]
fn only_one_row_can_be_the_total_of_the_whole_file() {
    for (rows, expected) in [
        (
            "Sum,,20.00\n0,1,1.00\nSum,,1.00\n",
            "line 6: line 4 also matches the title \"Sum *\"",
        ),
        (
            "Sum,,20.00\n0,1,1.00\nSum,,21.00\n",
            "the role \"subtotal\"",
        ),
        (
            "Sum,,20.00\n0,1,1.00\n",
            "line 4: the total is 20.00 EUR, but the valid payments of the file sum to 21.00 EUR",
        ),
        (
            "Section,,20.00\n0,1,1.00\nSum,,1.00\n",
            "line 6: the total is 1.00 EUR",
        ),
        (
            "Section,,20.00\n0,1,1.00\nSection,,2.00\nSum,,21.00\n",
            "of its section sum to 1.00 EUR",
        ),
        (
            "Section,,20.00\n",
            "no row matches the mapping's title \"Sum *\"",
        ),
    ] {
        assert_refused(&format!("{TABLE}{rows}"), SECTION_MAPPING, expected);
    }
}

#[test]
fn a_total_can_include_or_exclude_the_skipped_rows() {
    let mapping = "titles.'Sum *' = 'total'\ncolumns.Hold = { pay = [''], skip = ['X'] }";
    for (total, is_valid) in [("9.00", true), ("7.00", true), ("11.00", false)] {
        let text = format!("payer,payee,amount,Hold\n0,1,9.00,\n0,2,-2.00,X\nSum,,{total},\n");
        assert_eq!(
            parse_with_mapping(text, mapping).is_ok(),
            is_valid,
            "{total}"
        );
    }
}

#[test]
fn a_row_with_both_accounts_is_a_total_only_if_a_pattern_has_all_its_words() {
    let list_amounts = |rows: &str, mapping| {
        let file = parse_with_mapping(
            format!("name,payer,payee,amount\nA,0,7,1.00\n{rows}"),
            mapping,
        )?;
        Ok::<_, String>(Vec::from_iter(
            file.rows.iter().map(|row| row.transfer.amount),
        ))
    };
    assert_eq!(
        list_amounts("Section,0,7,1.00\nSum,0,1,1.00\n", SECTION_MAPPING),
        Ok(vec![100])
    );
    assert_eq!(
        list_amounts("Sum Ltd,0,9,1.00\nSum,,,2.00\n", SECTION_MAPPING),
        Ok(vec![100, 100])
    );
    assert_eq!(
        list_amounts(",0,9,1.00\n,,,2.00\n", "titles.'*' = 'total'"),
        Ok(vec![100, 100])
    );
    assert_eq!(
        list_amounts("End,0,9,1.00\n", "titles.'End *' = 'ignore'"),
        Ok(vec![100, 100])
    );
    assert_eq!(list_amounts("Total,0,9,1.00\n", ""), Ok(vec![100, 100]));
    assert!(list_amounts("Sum,0,1,2.00\n", SECTION_MAPPING).is_err());
}

#[test]
fn a_total_in_the_file_excuses_only_a_cut_amount() {
    for (table, is_verified) in [
        ("payer,payee,amount_EUR\n0,25,9", true),
        ("payer,amount_EUR,payee\n0,9.00,25", false),
    ] {
        let file = parse_with_mapping(format!("Sum,9.00\n{table}"), SECTION_MAPPING).unwrap();
        assert_eq!(check_total(&file, None).is_ok(), is_verified, "{table}");
    }
}

#[test]
fn refuses_a_total_with_both_accounts_and_an_unknown_label() {
    let payments = "0,101,4.00,\n0,102,5.00,\n";
    for row in [
        "0,103,9.00,Carried forward\n",
        "1,2,9.00,\n",
        "0,2,9.00,Total\n",
    ] {
        assert_total_exceeded(&[payments, row].concat(), "9.00");
        assert_total_exceeded(&[row, payments].concat(), "9.00");
    }
}

#[test]
fn refuses_a_subtotal_of_one_invoice_that_is_labeled_as_an_outstanding_sum() {
    let rows = "0,101,9.00,Invoice 17\n0,101,9.00,Outstanding sum ACME\n0,102,50.00,\n";
    assert_total_exceeded(rows, "59.00");
}

#[test]
fn pays_an_approved_total_of_skipped_rows() {
    let text = "payer,payee,amount_EUR,note,Type\n0,102,1.00,,\n0,101,4.00,,Item\n0,101,5.00,,Item\n0,101,9.00,Total of order 7,Pay\n0,103,50.00,,\n";
    let mapping = "columns.Type = { pay = ['', 'Pay'], skip = ['Item'] }";
    let file = parse_with_mapping(text, mapping).unwrap();
    assert_eq!(
        check_total(&file, Some("60.00")),
        Ok(ControlTotal::Verified)
    );
}

#[test]
fn pays_a_large_first_row_with_a_total_word() {
    for (first_row, total) in [
        ("0,101,90.00,Trailer rental", "189.57"),
        ("0,101,99.57,Total", "199.14"),
    ] {
        let text =
            format!("payer,payee,amount_EUR,note\n{first_row}\n0,102,41.37,\n0,103,58.20,\n");
        let file = parse_text(&text).unwrap();
        assert_eq!(check_total(&file, Some(total)), Ok(ControlTotal::Verified));
    }
}
