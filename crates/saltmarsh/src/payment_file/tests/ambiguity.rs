//! Rows with a second interpretation: shifted fields, totals with accounts, cuts and times of day.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use saltmarsh_types::testing::build_transfer;

use super::{
    AmountFormat, FORMAT, assert_refused, parse_text, parse_with_format, parse_with_mapping,
};

#[test]
fn refuses_a_row_whose_field_count_allows_another_payment() {
    let header = "payer;description;payee;amount_EUR;note";
    for rows in [
        "0;Invoice 16;156;80,00;\n0;Invoices 217; 218;157;2500,00;",
        "0;Invoices 215; 216;156;80,00;\n0;Invoices 217; 218;157;2500,00;",
        "0;Invoice 16;156;80,00;;\n0;Invoices 217; 218;157;2500;;",
        "0;Invoice 16;156;80,00\n0;Invoices 217; 218;157;2500",
        "0;Invoice 16;156;80,00;\n0;Invoices 217; 218;157;2500 USD;",
        "0;Invoice 16;156;80,00;19\n0;157;250;19",
    ] {
        assert_refused(&format!("{header}\n{rows}\n"), "line 3: the ");
    }
    assert_refused(
        &format!("{header}\n0;Invoices 217; 218;157;2500,00\n"),
        "line 2: the amount is ambiguous",
    );
    for row in [
        "0;Invoices 217;218;157;2500,00",
        "0;Invoices 217; 218;157;2500",
    ] {
        let text = format!("payer;note;payee;amount_EUR;EndToEndId\n0;Rent;150;10,00;R-1\n{row}\n");
        assert_refused(&text, "line 3: the ");
    }
    assert_refused(
        "payer,payee,amount,name,EndToEndId,note\n0,1,1.00,Ann,E1,\n0,2,1.00,Lee, Bob,E2,\n",
        "line 3: the row has 7 fields",
    );
    for rows in [
        "0;Invoice 16;156;80;19\n0;17;157;250;19",
        "0;Invoice 16;156;80,00;a;\n0;Invoice 17;157;250;19;",
        "0;Invoice 16;156;80,00\n0;Invoice 17;157;250;Rent",
        "0;Invoice 16;156;80,00;\n0;Invoice 17;157;250;;;",
        "0;\"Invoice 16\";156;80\n0;\"Invoice 17\";157;250;19",
    ] {
        assert_eq!(
            parse_text(&format!("{header}\n{rows}\n"))
                .unwrap()
                .transfers,
            [build_transfer(0, 156, 8000), build_transfer(0, 157, 25_000)]
        );
    }
}

/// Generates exports that never quote, with any column order, delimiter and row ending.
#[test]
fn an_export_without_quotes_is_refused_or_read_as_intended() {
    let mut random = StdRng::seed_from_u64(1);
    let mut refused_count = 0;
    for _ in 0..10_000 {
        let mut names = ["payer", "payee", "amount_EUR", "note", "memo", "name"];
        names.shuffle(&mut random);
        let delimiter = *[",", ";", "\t", "|"].choose(&mut random).unwrap();
        let row_ending = *["full", "trimmed", "delimiter"]
            .choose(&mut random)
            .unwrap();
        let (mut text, mut expected) = (names.join(delimiter) + "\n", Vec::new());
        let mut has_split_value = false;
        for row_index in 0..3 {
            let (payer, payee) = (random.random_range(0..250), random.random_range(10..1000));
            let amount = random.random_range(1..1000);
            let decimals = if row_index == 0 || random.random() {
                ".00"
            } else {
                ""
            };
            expected.push(build_transfer(payer, payee, amount * 100));
            let fields = names.map(|name| match name {
                "payer" => payer.to_string(),
                "payee" => payee.to_string(),
                "amount_EUR" => format!("{amount}{decimals}"),
                _ if row_index == 0 => String::new(),
                _ => {
                    let values = match random.random_bool(0.2) {
                        true => ["No. 7# 18", "5#6#7", "Lee# Ann"],
                        false => ["", "", "Rent"],
                    };
                    let value = values.choose(&mut random).unwrap();
                    has_split_value |= value.contains('#');
                    value.replace('#', delimiter)
                }
            });
            let row = fields.join(delimiter);
            text += &match row_ending {
                "trimmed" => format!("{}\n", row.trim_end_matches(delimiter)),
                "delimiter" => format!("{row}{delimiter}\n"),
                _ => format!("{row}\n"),
            };
        }
        match parse_text(&text) {
            Ok(file) => assert_eq!(file.transfers, expected, "{text}"),
            Err(message) => {
                assert!(has_split_value, "{text}{message}");
                refused_count += 1;
            }
        }
    }
    assert!((1000..9000).contains(&refused_count));
}

#[test]
fn refuses_a_total_with_both_accounts_at_any_position() {
    let (header, payments) = (
        "name,payer,payee,amount_EUR,note\n",
        "Ann,0,100,10.00,\nBob,0,101,20.00,\nEve,0,102,40.00,\n",
    );
    for row in [
        "Total,0,3,70.00,",
        "Total,0,4,90.00,",
        "Sub-total (EUR):,0,4,90.00,January",
        "Summe,0,4,90.00,",
        "Total of January,0,17,70.00,",
        ",0,3,70.00,",
        "Batch total,0,4,90.00,",
        "T,0,4,9.00,Total",
        "TRAILER,0,5,70.00,",
    ] {
        for rows in [format!("{row}\n{payments}"), format!("{payments}{row}\n")] {
            assert_refused(&format!("{header}{rows}"), "a payment or the total");
        }
    }
    for row in [
        "Total Energies,0,3,9.00,",
        "Joe,0,103,70.00,",
        "Joe,0,3,9.00,Total due",
    ] {
        let file = parse_text(&format!("{header}{payments}{row}\n")).unwrap();
        assert_eq!(file.transfers.len(), 4, "{row}");
    }
    let count_payments = |before: &str, after: &str| {
        let text = format!("{header}{before}{payments}{after}");
        parse_with_mapping(text, "titles.'Run *' = 'total'").map(|file| file.transfers.len())
    };
    assert_eq!(count_payments("Run,0,3,70.00,\n", ""), Ok(3));
    assert_eq!(
        count_payments("", "Run Ltd,0,9,1.00,\nRun,,,71.00,\n"),
        Ok(4)
    );
    for (rows, expected) in [
        (
            "Run,0,3,70.00,\nJoe,0,9,1.00,\nRun,0,2,5.00,\n",
            "the total is 500",
        ),
        (
            "Run A,0,4,90.00,\nRun B,0,4,160.00,\n",
            "line 5: the row matches the mapping's total",
        ),
    ] {
        let message = count_payments("", rows).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

/// The network's time is 12:00:00 on that day.
#[test]
fn every_part_of_a_time_of_day_is_read_or_refused() {
    let build_text = |time| format!("payer;payee;amount;value date\n0;1;1.00;{time}\n");
    for time in [
        "11:13:00PM",
        "11:13pm",
        "11:13:00\u{202f}PM",
        "11:13:00:000PM",
        "12:00:01",
    ] {
        assert_refused(
            &build_text(format!("Jan 08 2027 {time}")),
            "executes at once",
        );
    }
    for time in [
        "11:13:00EST",
        "11:13:00P",
        "11:13:00+05:00",
        "13:00 AM",
        "11:13:61",
    ] {
        assert_refused(&build_text(format!("Jan 08 2027 {time}")), "is not a date");
    }
    assert_refused(
        &build_text("2027-01-08T11:00[America/New_York]".into()),
        "is not a date",
    );
    for time in [
        "11:13:00AM",
        "12:30AM",
        "11:13:00Z",
        "11:13:00:000AM",
        "12:00:00 PM UTC",
    ] {
        parse_text(&build_text(format!("Jan 08 2027 {time}"))).unwrap();
    }
}

#[test]
fn detects_a_cut_that_removes_a_time_of_day() {
    let text = "payer;payee;amount;value date\n0;1;1.00;2027-01-08 09:00\n0;2;1.00;2027-01-08";
    assert!(parse_text(text).unwrap().truncation.is_some());
}

#[test]
fn accepts_line_breaks_in_cells_and_concatenated_files() {
    for text in [
        "name,payer,payee,amount\n\"ACME Ltd\nAccounts\",0,100,1.00\nBob,0,101,2.00\n",
        "name,payer,payee,amount,note\n\"A\r\nB\",0,100,1.00,\"C\r\nD\"\nBob,0,101,2.00,\n",
        "payer,payee,amount\n0,100,1.00\n\u{feff}payer,payee,amount\n0,101,2.00\n",
        "\"payer\",payee,amount\r0,100,1.00\r\u{feff}\"payer\",payee,amount\r0,101,2.00\r",
    ] {
        assert_eq!(
            parse_text(text).unwrap().transfers,
            [build_transfer(0, 100, 100), build_transfer(0, 101, 200)]
        );
    }
    for text in [
        "name,payer,payee,amount\n\"Ann,0,100,1.00\nBob\",0,101,2.00\n",
        "payer,name,payee,amount\n0,\"Ann,100,1.00\n0,\"Bob\",101,2.00\n",
        "payer,name,payee,amount,note\n0,\"A\nB\",100,1.00,\"C\n0,Bob,101,2.00,D\"\n",
    ] {
        assert_refused(text, "a quoted field contains the following rows");
    }
}

#[test]
fn detects_cuts_and_shifted_amounts_with_any_number_of_decimals() {
    for (currency_scale, amount) in [(0, "1,002,500"), (2, "1,002,500.75"), (3, "1,002,500.750")] {
        let format = AmountFormat {
            currency_scale,
            ..FORMAT
        };
        for mapping in ["", "decimal_separator = 'point'"] {
            for length in 1..amount.len() {
                let text = format!("payer|payee|amount_EUR\n0|1|{}", &amount[..length]);
                if let Ok(file) = parse_with_format(&text, mapping, format) {
                    assert!(file.truncation.is_some(), "{currency_scale}: {text}");
                }
            }
            for note in ["12.500", "1250.00"] {
                let text = format!("payer,payee,amount_EUR,note\n0,1,234,{note}\n");
                let message = parse_with_format(text, mapping, format).unwrap_err();
                assert!(message.contains("the amount is ambiguous"), "{message}");
            }
        }
    }
}

#[test]
fn refuses_a_subtotal_of_the_payments_to_one_payee() {
    let header = "payer,payee,amount_EUR,note\n0,100,1.00,Invoice 1\n";
    for (payments, total) in [
        ("0,101,9.00,Invoice 2\n", "0,101,9.00,Total ACME\n"),
        (
            "0,101,4.00,Invoice 2\n0,101,5.00,Invoice 3\n",
            "0,101,9.00,Summe Beta GmbH\n",
        ),
    ] {
        for rows in [[payments, total].concat(), [total, payments].concat()] {
            assert_refused(
                &format!("{header}{rows}0,102,50.00,\n"),
                "a payment or the total",
            );
        }
    }
    let rows =
        "0,101,9.00,Total Energies 1\n0,101,9.00,Total Energies 2\n0,102,9.00,Total Energies 3\n";
    assert_eq!(
        parse_text(&format!("{header}{rows}"))
            .unwrap()
            .transfers
            .len(),
        4
    );
}

#[test]
fn refuses_a_subtotal_with_skipped_rows_or_of_a_payee_with_a_total_word() {
    let parse_rows = |rows: &str| {
        let text = format!("payer,payee,amount_EUR,note,Hold\n0,100,1.00,,\n{rows}0,102,50.00,,\n");
        parse_with_mapping(text, "columns.Hold = { pay = [''], skip = ['X'] }")
    };
    for rows in [
        "0,101,4.00,Invoice 2,\n0,101,5.00,Invoice 3,X\n0,101,9.00,Total ACME,\n",
        "0,101,9.00,Total ACME,\n0,101,4.00,Invoice 2,\n0,101,5.00,Invoice 3,X\n",
        "0,101,9.00,Total Energies 1,\n0,101,9.00,Subtotal Total Energies,\n",
        "0,101,4.00,Invoice 2,\n0,101,5.00,Invoice 3,\n0,101,9.00,Control sum ACME,\n",
    ] {
        let message = parse_rows(rows)
            .err()
            .unwrap_or_else(|| panic!("accepted {rows:?}"));
        assert!(message.contains("a payment or the total"), "{message}");
    }
    let rows = "0,101,9.00,Deposit of order 7,\n0,101,9.00,Remaining sum of order 7,\n";
    assert_eq!(parse_rows(rows).unwrap().transfers.len(), 4);
}

/// The total is not the sum of all rows of its payee.
#[test]
fn refuses_a_subtotal_of_one_of_two_sections_of_a_payee() {
    for rows in [
        "0,101,4.00,,\n0,101,5.00,,\n0,101,9.00,Total ACME,\n",
        "0,101,9.00,Total ACME,\n0,101,4.00,,\n0,101,5.00,,\n",
        "0,101,4.00,,\n0,101,5.00,,X\n0,101,9.00,Total ACME,\n",
    ] {
        let text = format!(
            "payer,payee,amount_EUR,note,Hold\n0,101,2.00,,\n0,100,1.00,,\n{rows}0,102,50.00,,\n"
        );
        let message = parse_with_mapping(text, "columns.Hold = { pay = [''], skip = ['X'] }").err();
        let message = message.unwrap_or_else(|| panic!("accepted {rows:?}"));
        assert!(message.contains("a payment or the total"), "{message}");
    }
}

#[test]
fn refuses_a_subtotal_with_an_inner_sum_word_or_in_a_summary() {
    for rows in [
        "0,101,9.00,Invoice 1\n0,101,9.00,Vendor sum ACME\n0,102,50.00,\n",
        "0,101,4.00,\n0,101,5.00,\n0,102,50.00,\n0,101,9.00,Total ACME\n",
        "0,101,4.00,\n0,102,5.00,\n0,103,9.00,GrandTotal\n",
    ] {
        let text = format!("payer,payee,amount_EUR,note\n{rows}");
        let message = parse_with_mapping(text, "").err();
        let message = message.unwrap_or_else(|| panic!("accepted {rows:?}"));
        assert!(message.contains("a payment or the total"), "{message}");
    }
}

#[test]
fn pays_a_lump_sum_and_a_remaining_sum() {
    for (rows, expected_count) in [
        ("0,101,90.00,Lump sum,\n0,102,1.00,,\n0,103,2.00,,\n", 3),
        (
            "0,101,9.00,Deposit,\n0,101,9.00,Remaining sum,\n0,102,50.00,,\n",
            3,
        ),
    ] {
        let text = format!("payer,payee,amount_EUR,note,Type\n{rows}");
        let file = parse_with_mapping(
            text,
            "columns.Type = { pay = ['', 'Pay'], skip = ['Item'] }",
        );
        assert_eq!(file.unwrap().transfers.len(), expected_count);
    }
}

/// An approved subtotal of held invoices looks the same.
#[test]
#[should_panic(expected = "the payment is refused")]
fn pays_an_approved_total_of_skipped_rows() {
    let text = "payer,payee,amount_EUR,note,Type\n0,102,1.00,,\n0,101,4.00,,Item\n0,101,5.00,,Item\n0,101,9.00,Total of order 7,Pay\n0,103,50.00,,\n";
    let file = parse_with_mapping(
        text,
        "columns.Type = { pay = ['', 'Pay'], skip = ['Item'] }",
    );
    assert!(file.is_ok(), "the payment is refused");
}

#[test]
fn refuses_a_total_with_any_label_whose_amount_is_no_coincidence() {
    let (first, second) = ("0,101,41.37,A,\n", "0,102,58.20,B,\n");
    let skipped = "0,104,7.00,C,X\n";
    for (rows, line_number) in [
        (format!("{first}{second}0,103,99.57,Carried forward,\n"), 4),
        (format!("{first}{second}0,0,99.57,,\n0,105,1.00,,\n"), 4),
        ("0,101,4.00,,\n0,102,5.00,,\n0,0,9.00,Control,\n".into(), 4),
        (format!("0,103,99.57,Razem,\n{first}{second}"), 2),
        (format!("{first}{skipped}{second}0,103,106.57,,\n"), 5),
        (format!("{first}{skipped}{second}0,103,99.57,,\n"), 5),
        (
            format!("{second}{first}0,101,1.00,,\n0,101,42.37,ACME,\n"),
            5,
        ),
        (
            format!("{first}{second}0,101,41.37,Outstanding sum,\n0,102,58.20,Outstanding sum,\n"),
            4,
        ),
    ] {
        let text = format!("payer,payee,amount_EUR,note,Hold\n{rows}");
        let message = parse_with_mapping(text, "columns.Hold = { pay = [''], skip = ['X'] }").err();
        let message = message.unwrap_or_else(|| panic!("accepted {rows:?}"));
        let expected = format!("line {line_number}: the row can be a payment or the total");
        assert!(message.contains(&expected), "{message}");
    }
}

#[test]
fn pays_a_row_that_funds_or_forwards_the_sum_of_others_or_equals_it_by_chance() {
    for rows in [
        "1,0,99.57,\n0,101,41.37,\n0,102,58.20,\n",
        "1,0,41.37,\n2,0,58.20,\n0,101,99.57,\n",
        "0,101,1000.00,\n0,102,2500.00,\n0,103,3500.00,\n",
        "0,101,41.37,May\n0,101,41.37,June\n0,102,58.20,May\n0,102,58.20,June\n",
        "0,102,3.00,\n0,102,4.00,\n0,101,41.37,\n0,101,1.00,\n0,101,42.37,\n",
        "0,101,41.37,\n0,102,58.20,\n0,103,99.57,\nTotal,,199.14,\n",
    ] {
        let result = parse_text(&format!("payer,payee,amount_EUR,note\n{rows}"));
        assert_eq!(result.err(), None, "{rows}");
    }
}

/// A payment can equal the sum of a few round amounts by chance.
#[test]
#[should_panic(expected = "the total is paid")]
fn refuses_a_total_with_both_accounts_and_an_unknown_label() {
    let text =
        "payer,payee,amount_EUR,note\n0,101,4.00,\n0,102,5.00,\n0,103,9.00,Carried forward\n";
    assert!(parse_with_mapping(text, "").is_err(), "the total is paid");
}

/// The total of a file that has lost a row looks the same.
#[test]
#[should_panic(expected = "the payment is refused")]
fn pays_a_large_first_row_with_a_total_word() {
    let text =
        "payer,payee,amount_EUR,note\n0,101,90.00,Trailer rental\n0,102,1.00,\n0,103,2.00,\n";
    assert!(
        parse_with_mapping(text, "").is_ok(),
        "the payment is refused"
    );
}

#[test]
fn gives_each_section_the_date_of_its_own_title() {
    let [first, second] = ["Due 2020-01-01\n", "Due 2020-01-02\n"];
    let [paid, skipped] = ["0,1,1.00,\n", "0,2,2.00,X\n"];
    for (lines, expected_days) in [
        (&[first, paid, second, paid][..], [(1, 1), (2, 2)]),
        (&[paid, first, paid, second], [(1, 1), (2, 2)]),
        (&[paid, second, paid, first], [(2, 2), (1, 1)]),
        (&[first, paid, paid, second], [(1, 2); 2]),
        (&[first, paid, paid, second, skipped], [(1, 1); 2]),
        (&[second, skipped, first, paid, paid], [(1, 1); 2]),
        (&[second, first, paid, paid], [(1, 1); 2]),
    ] {
        let text = format!("payer,payee,amount_EUR,Hold\n{}", lines.concat());
        let mapping =
            "titles.'Due *' = 'execution_date'\ncolumns.Hold = { pay = [''], skip = ['X'] }";
        let times = parse_with_mapping(text, mapping).unwrap().execution_times;
        let get_day = |time_ms| time_ms / 86_400_000 - 18_261;
        let days = times
            .iter()
            .map(|time| (get_day(time.earliest_ms), get_day(time.latest_ms)));
        assert_eq!(Vec::from_iter(days), expected_days, "{lines:?}");
    }
}

#[test]
fn omits_column_sums_and_row_counts_from_the_label_of_a_total() {
    let rows = "payer,payee,amount_EUR,VAT\n0,101,12.00,2.00\n0,102,24.00,4.00\n";
    for (text, expected) in [
        (format!("{rows}Sum,,36.00,6.00\n"), "Sum"),
        (format!("{rows}Sum,,36.00,11.26\n"), "Sum 11.26"),
        (format!("{rows}Sum (2 payments),,36.00,\n"), "Sum payments)"),
        (
            format!("Sum of 2 payments,,36.00,6.00\n{rows}"),
            "Sum of payments",
        ),
    ] {
        let file = parse_with_mapping(text, "titles.'Sum *' = 'total'\ncolumns.VAT = 'ignore'");
        assert_eq!(file.unwrap().detail_titles, [expected]);
    }
}

#[test]
fn omits_the_row_count_from_a_footer_but_not_from_a_title_above_the_rows() {
    let text = "Run 1\npayer,payee,amount_EUR\n0,101,12.00\nRecords: 1\n";
    let file = parse_with_mapping(
        text,
        "titles = { 'Run *' = 'ignore', 'Records: *' = 'ignore' }",
    );
    assert_eq!(file.unwrap().detail_titles, ["Records:", "Run 1"]);
}

#[test]
fn keeps_the_period_of_a_total_but_not_its_amount_or_row_count() {
    for (total, expected) in [
        ("Summe Lohn 11.2026;;1 234,50", "Summe Lohn 11.2026"),
        ("Summe week 49;2;1 234,50", "Summe week 49"),
        ("Summe 1234,50", "Summe"),
    ] {
        let text = format!("payer;payee;amount_EUR\n0;101;1234,00\n0;102;0,50\n{total}\n");
        let file = parse_with_mapping(text, "titles.'Summe *' = 'total'").unwrap();
        assert_eq!(file.detail_titles, [expected]);
    }
}

#[test]
fn notices_a_cut_in_the_date_of_a_footer() {
    for (date, is_cut) in [
        ("2027-01-2", true),
        ("2027-01-2\n", false),
        ("2027-01-02", false),
    ] {
        let text = format!("payer,payee,amount_EUR\n0,1,1.00\nDue {date}");
        let file = parse_with_mapping(text, "titles.'Due *' = 'execution_date'").unwrap();
        assert_eq!(file.truncation.is_some(), is_cut, "{date}");
    }
}

/// The second of two equal installments looks the same.
#[test]
#[should_panic(expected = "the subtotal is paid")]
fn refuses_a_subtotal_of_one_invoice_that_is_labeled_as_an_outstanding_sum() {
    let text = "payer,payee,amount_EUR,note\n0,101,9.00,Invoice 17\n0,101,9.00,Outstanding sum ACME\n0,102,50.00,\n";
    assert!(
        parse_with_mapping(text, "").is_err(),
        "the subtotal is paid"
    );
}
