//! Titles that have several numbers.

use super::{assert_refused, parse_with_mapping};

#[test]
fn reads_the_total_of_a_trailer_that_also_has_a_count() {
    let mapping = "columns.type = 'ignore'\ntitles.'TRAILER*' = 'total'";
    let build_text = |amount, trailer: &str| {
        format!("type;payer;payee;amount_EUR\nD;7;710;{amount}\nD;7;711;12\nTRAILER{trailer}\n")
    };
    for trailer in [
        ";2;412.00",
        ";2;412",
        ";412.00;2",
        ";412;2",
        ";;412,00;2",
        ";412.00;;2",
        ";2;412.00;EUR",
        " 412.00;EUR",
    ] {
        let file = parse_with_mapping(build_text(400, trailer), mapping).expect(trailer);
        assert!(file.has_own_total);
        assert_refused(&build_text(2400, trailer), mapping, "the total is 412.00");
    }
}

#[test]
fn a_pattern_hides_no_shifted_payment() {
    let mapping = "titles.'Page *' = 'ignore'";
    let build_text = |row| format!("name,payer,payee,amount_EUR\nMiller,7,710,10.00\n{row}\n");
    for row in [
        "Page, Smith, and Partners,7,711,500.00",
        "Page, A, B, C, D,7,711,500",
        "Page Ltd;7;711;500,00",
        "\"Page Ltd,7,711,500.00\"",
    ] {
        assert_refused(&build_text(row), mapping, "line 3: the row matches");
    }
    for row in ["Page 1 of 2", "Page ,,,,1,2", "Page ,,,,20270108,1,10.00"] {
        parse_with_mapping(build_text(row), mapping).expect(row);
    }
}
