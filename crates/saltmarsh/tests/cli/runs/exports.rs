//! Exports with totals, titles and mappings, which once paid a wrong row or were refused.

use super::testbed::{Testbed, format_amount};

/// Pays `lines` under a run ID of their own.
fn pay_lines(testbed: &Testbed, name: &str, lines: &str, options: &str) -> crate::support::Output {
    testbed.write_lines(&format!("a/{name}.csv"), lines);
    testbed.pay_file(&format!("a/{name}.csv --run-id {name} {options}"))
}

#[test]
fn refuses_a_cut_file_and_an_unmapped_total_by_the_control_total() {
    let testbed = Testbed::start();
    testbed.write_lines("sections.toml", "[titles]|'* Sum' = 'subtotal'");
    for (rows, options) in [
        ("0,700,4.00,", ""),
        ("0,700,4.00,|0,700,5.00,|0,700,9.00,Carried forward", ""),
        (
            "0,700,4.00,Invoice 17|0,700,4.00,Outstanding sum ACME|0,701,5.00,",
            "",
        ),
        ("0,2,9.00,Total|0,700,4.00,|0,700,5.00,", ""),
        ("0,700,5.00,|0,2,9.00,Total", ""),
        ("0,700,4.00,A|,,4.00,Sum", "--mapping sections.toml"),
    ] {
        let lines = format!("payer,payee,amount_EUR,note|{rows}");
        for control in ["", "--expect-rows 2", "--expect-total 9.00"] {
            pay_lines(&testbed, "may", &lines, &format!("{options} {control}"))
                .assert_result(1, "");
        }
        pay_lines(&testbed, "may", &lines, options).assert_result(1, "--expect-total");
    }
    assert_eq!(testbed.list_attempts(), []);
}

#[test]
fn refuses_a_cut_or_shifted_field_despite_the_control_total() {
    let testbed = Testbed::start();
    for (text, total, expected) in [
        (
            "amount_EUR,payer,payee\r\n12.50,0,700\r\n90.00,0,70",
            "102.50",
            "line 3",
        ),
        (
            "payer;description;payee;amount_EUR;note\n0;Invoice 16;156;80,00;\n0;Invoices 217; 218;157;250,00;\n",
            "237.00",
            "line 3",
        ),
    ] {
        testbed.write_file("a/1.csv", text);
        (testbed.pay_file(&format!("a/1.csv --run-id may --expect-total {total}")))
            .assert_result(1, expected);
    }
    assert_eq!(testbed.list_attempts(), []);
}

#[test]
fn pays_ordinary_files_whatever_their_notes_say() {
    let testbed = Testbed::start();
    testbed.write_lines(
        "orders.toml",
        "columns.Type = { pay = ['', 'Pay'], skip = ['Item'] }",
    );
    testbed.write_lines(
        "footer.toml",
        "[titles]|'Payments this month: *' = 'ignore'",
    );
    let header = "payer,payee,amount_EUR";
    let files = [
        (
            format!("{header},note|0,700,0.90,Trailer rental|0,700,0.01,|0,700,0.02,"),
            93,
            "",
        ),
        (
            format!(
                "{header},note,Type|0,700,0.04,,Item|0,700,0.05,,Item|0,700,0.09,Total of order 7,Pay"
            ),
            9,
            "--mapping orders.toml",
        ),
        (
            format!("{header}|0,700,0.10|Payments this month: 1"),
            10,
            "--mapping footer.toml",
        ),
        (
            format!("name,{header}|\"ACME Ltd|Accounts receivable\",0,700,0.11"),
            11,
            "",
        ),
        (
            format!("\u{feff}{header}|0,700,0.12|\u{feff}{header}|0,700,0.13"),
            25,
            "",
        ),
    ];
    for (index, (lines, total, options)) in files.iter().enumerate() {
        let path = format!("a/PAYMENTS.00{index}");
        testbed.write_lines(&path, lines);
        let total = format_amount(*total);
        (testbed.pay_file(&format!(
            "{path} --run-id {path} --expect-total {total} {options}"
        )))
        .assert_result(0, "");
        assert!(
            testbed
                .directory
                .join(format!("{path}.results.csv"))
                .exists()
        );
    }
    testbed.assert_paid(700, &[1, 2, 9, 10, 11, 12, 13, 90]);
}

#[test]
fn refuses_a_run_whose_mapping_or_title_changes_its_payments() {
    let (testbed, options) = (Testbed::start(), "--mapping erp.toml --expect-total 0.01");
    let mapping = "[columns]|Employee = 'reference'|Period = 'reference_part'|[titles]|'Value date *' = 'execution_date'";
    let lines =
        "Value date 2020-12-03|Employee;Period;payer;payee;amount_EUR|E1;2020-12;0;700;0,01";
    testbed.write_lines("erp.toml", mapping);
    pay_lines(&testbed, "december", lines, options).assert_result(0, "");
    let (resaved, later) = (
        lines.replace("E1;2020-12", "E1;Dez 20"),
        lines.replace("12-03", "12-31"),
    );
    for edited_lines in [&resaved, &later] {
        pay_lines(&testbed, "december", edited_lines, options)
            .assert_result(1, "registered with other payments");
    }
    pay_lines(&testbed, "january", &later, options).assert_result(8, "");
    testbed.assert_statuses("a/january.csv", &["duplicate"]);
    testbed.write_lines(
        "erp.toml",
        &format!("references_per_payee = true|{mapping}"),
    );
    pay_lines(&testbed, "december", lines, options)
        .assert_result(1, "registered with other payments");
    testbed.assert_paid(700, &[1]);
}

/// Its columns have names that the results have too.
#[test]
fn pays_and_retries_an_export_with_composite_references_once() {
    let (testbed, options) = (Testbed::start(), "--mapping erp.toml --no-control-total");
    let mapping = "references_per_payee = true|[columns]|line = 'ignore'|status = { pay = ['open'] }|\
                   reason = 'ignore'|Reference = 'reference'";
    testbed.write_lines("erp.toml", mapping);
    let lines = "line,status,reason,payer,payee,amount_minor_units,Reference|\
                 1,open,Rent,1,700,1,8a562c67-ca16-48ba-b074-65581be6f001|2,open,Fee,2,700,2,INV-17";
    (1..3).for_each(|payer| testbed.drain_account(payer));
    pay_lines(&testbed, "monday", lines, options).assert_result(3, "");
    let results = std::fs::read_to_string(testbed.directory.join("a/monday.results.csv")).unwrap();
    let copy = Vec::from_iter(results.lines().take(2)).join("|");
    (1..3).for_each(|payer| testbed.fund_account(payer));
    for options in [options, "--no-control-total"] {
        pay_lines(&testbed, "retry", &copy, options).assert_result(1, "");
    }
    pay_lines(
        &testbed,
        "retry",
        &copy,
        "--from-results --no-control-total",
    )
    .assert_result(0, "");
    let options = format!("{options} --skip-duplicates");
    pay_lines(
        &testbed,
        "monday",
        lines,
        &format!("{options} --retry-rejected"),
    )
    .assert_result(0, "");
    testbed.assert_statuses("a/monday.csv", &["duplicate", "settled"]);
    pay_lines(&testbed, "tuesday", lines, &options).assert_result(9, "");
    testbed.assert_paid(700, &[1, 2]);
}
