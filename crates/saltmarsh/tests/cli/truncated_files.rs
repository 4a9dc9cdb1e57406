//! Payment files that are cut off.

use std::fs;

use crate::support::{INITIAL_BALANCE, Network};

#[test]
fn a_correct_total_excuses_only_a_cut_amount() {
    let network = Network::start(1);
    let pay_file = |text| {
        fs::write(network.get_path("payments.csv"), text).unwrap();
        network.run_command(
            "transfer --file payments.csv --run-id first --expect-rows 1 --expect-total 9.00",
        )
    };
    for text in [
        "amount_EUR,payer,payee\n9.00,0,25",
        "amount_EUR,payer,payee,note\n9.00,0,25",
        "amount_EUR,payee,payer\n9.00,25,1",
        "payer,payee,amount_EUR,EndToEndId\n0,25,9.00,E2E-1",
        "payer,payee,amount_EUR,value date\n0,25,9.00",
    ] {
        pay_file(text).assert_result(1, "add the line break, or pass --expect-digest");
    }
    pay_file("payer,payee,amount_EUR,note\n0,25,9").assert_result(0, "");
    assert_eq!(network.get_balance(25), INITIAL_BALANCE + 900);
}

/// A complete file with one row has the same bytes, so only a control total tells them apart.
#[test]
fn refuses_a_file_that_is_cut_between_two_rows() {
    let network = Network::start(1);
    let text = "payer,payee,amount_EUR\n0,25,9.00\n0,26,1.00\n";
    let end_offset = text.find("0,26").unwrap();
    fs::write(network.get_path("payments.csv"), &text[..end_offset]).unwrap();
    for (arguments, expected) in [
        ("", "no control total"),
        ("--expect-total 10.00", "the total is"),
    ] {
        let command = format!("transfer --file payments.csv --run-id first {arguments}");
        network.run_command(&command).assert_result(1, expected);
    }
}

#[test]
fn refuses_a_file_that_is_cut_after_a_subtotal() {
    let network = Network::start(1);
    let first_section = "payer,payee,amount_EUR,note\n0,25,21.13,A\n0,26,22.17,B\n,,43.30,Sum\n";
    let complete_text = format!("{first_section}0,27,5.01,C\n,,5.01,Sum\n");
    let pay_file = |text: &str, role: &str, arguments: &str| {
        let mapping = format!("titles.'* Sum' = '{role}'");
        fs::write(network.get_path("mapping.toml"), mapping).unwrap();
        fs::write(network.get_path("payments.csv"), text).unwrap();
        network.run_command(&format!(
            "transfer --file payments.csv --mapping mapping.toml --run-id first {arguments}"
        ))
    };
    pay_file(&complete_text, "total", "").assert_result(1, "the role \"subtotal\"");
    pay_file(first_section, "subtotal", "").assert_result(1, "no control total");
    pay_file(first_section, "subtotal", "--expect-total 48.31").assert_result(1, "may be cut off");
    assert_eq!(network.get_balance(25), INITIAL_BALANCE);
    pay_file(&complete_text, "subtotal", "--expect-total 48.31").assert_result(0, "");
    assert_eq!(network.get_balance(27), INITIAL_BALANCE + 501);
}

#[test]
fn pays_a_file_that_ends_in_a_reference_with_the_digest_of_its_error() {
    let network = Network::start(1);
    let text = "payer,payee,amount_EUR,EndToEndId\n0,700,0.50,INV-1";
    std::fs::write(network.get_path("pay.csv"), text).unwrap();
    let command = "transfer --file pay.csv --run-id may";
    let output = network.run_command(&format!("{command} --expect-total 0.50"));
    output.assert_result(1, "may be cut off");
    let digest = output.stderr.split_whitespace().last().unwrap();
    (network.run_command(&format!("{command} --expect-digest {digest}"))).assert_result(0, "");
}
