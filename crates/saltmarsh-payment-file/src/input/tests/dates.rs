//! Execution dates in columns and titles.

use super::{assert_refused, assert_text_refused, build_text, parse_text, parse_with_mapping};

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
        assert_text_refused(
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
        assert_text_refused(&build_text(format!("Jan 08 2027 {time}")), "is not a date");
    }
    assert_text_refused(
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
        let rows = parse_with_mapping(text, mapping).unwrap().rows;
        let get_day = |time_ms| time_ms / 86_400_000 - 18_261;
        let days = rows
            .iter()
            .map(|row| row.execution_time)
            .map(|time| (get_day(time.earliest_ms), get_day(time.latest_ms)));
        assert_eq!(Vec::from_iter(days), expected_days, "{lines:?}");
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

#[test]
fn refuses_a_date_whose_less_common_reading_is_due_soon() {
    for value in [
        "27.02.15",
        "27. 1. 15.",
        "27-Jan-15",
        "27.12.01",
        "27.02.26",
        "27.01.08 13:00",
        "Mon. 02/01/2027",
    ] {
        assert_text_refused(&build_text("Value Date", value), "date_order = \"?\"");
    }
    for (value, mapping) in [
        ("27.02.15", "date_order = 'day_first'"),
        ("27.01.07", ""),
        ("28.12.26", ""),
        ("Fri. 08.01.2027", ""),
    ] {
        parse_with_mapping(build_text("Value Date", value), mapping).unwrap();
    }
    // The digest of a run covers this range.
    let rows = parse_text(&build_text("Value Date", "08.01.27"))
        .unwrap()
        .rows;
    let time = rows[0].execution_time;
    assert_eq!([time.earliest_ms, time.latest_ms], [1_799_366_400_000; 2]);
}

#[test]
fn reads_only_known_names_of_months() {
    for name in ["marraskuuta", "marras", "Meitheamh", "jui"] {
        let text = build_text("Value Date", &format!("1. {name} 2026"));
        assert_text_refused(&text, "is not a date");
    }
    for name in ["Sept", "févr", "Mrz", "maart", "marzo", "août", "Jänner"] {
        parse_text(&build_text("Value Date", &format!("1. {name} 2026"))).unwrap();
    }
}
