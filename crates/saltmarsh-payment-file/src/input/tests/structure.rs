//! CSV dialects, and rows with a second interpretation: shifted fields, stray quotes and cuts.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use saltmarsh_types::testing::build_transfer;

use super::{FORMAT, assert_text_refused, parse_text, parse_with_format, parse_with_mapping};
use crate::input::AmountFormat;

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
            file.list_transfers(),
            [
                build_transfer(0, 700, 1250),
                build_transfer(1, 701, 100_000)
            ]
        );
        assert_eq!(file.list_line_numbers(), expected_lines, "{text:?}");
    }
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
            parse_text(text).unwrap().list_transfers(),
            [build_transfer(0, 100, 100), build_transfer(0, 101, 200)]
        );
    }
    for text in [
        "name,payer,payee,amount\n\"Ann,0,100,1.00\nBob\",0,101,2.00\n",
        "payer,name,payee,amount\n0,\"Ann,100,1.00\n0,\"Bob\",101,2.00\n",
        "payer,name,payee,amount,note\n0,\"A\nB\",100,1.00,\"C\n0,Bob,101,2.00,D\"\n",
    ] {
        assert_text_refused(text, "a quoted field contains the following rows");
    }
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
        assert_text_refused(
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
        assert_text_refused(text, expected);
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
        assert_text_refused(&format!("{header}\n{rows}\n"), "line 3: the ");
    }
    assert_text_refused(
        &format!("{header}\n0;Invoices 217; 218;157;2500,00\n"),
        "line 2: the amount is ambiguous",
    );
    for row in [
        "0;Invoices 217;218;157;2500,00",
        "0;Invoices 217; 218;157;2500",
    ] {
        let text = format!("payer;note;payee;amount_EUR;EndToEndId\n0;Rent;150;10,00;R-1\n{row}\n");
        assert_text_refused(&text, "line 3: the ");
    }
    assert_text_refused(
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
                .list_transfers(),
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
            Ok(file) => assert_eq!(file.list_transfers(), expected, "{text}"),
            Err(message) => {
                assert!(has_split_value, "{text}{message}");
                refused_count += 1;
            }
        }
    }
    assert!((1000..9000).contains(&refused_count));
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
                    file.truncation.is_some() || file.list_transfers() == complete.list_transfers(),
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
                file.list_transfers().len(),
                rows.matches("2.50").count(),
                "{rows:?}"
            );
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 100);
}
