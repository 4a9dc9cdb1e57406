//! Payments that name the payee's institution.

use crate::support::{INITIAL_BALANCE, Network};

#[test]
fn refuses_a_payee_of_another_institution_before_sending() {
    let network = Network::start(4);
    for arguments in [
        "key generate --output bank.key",
        "participant register --name Nordbank --public-key bank.key.pub --config authority.toml",
        "open-accounts --owner 4 --count 10 --config authority.toml",
    ] {
        network.run_command(arguments).assert_result(0, "");
    }
    let report = network.get_json("open-accounts --owner 1 --count 10 --config authority.toml");
    let run_command = |arguments: &str| {
        network.run_command(&format!("{arguments} --min-height {}", report["height"]))
    };
    run_command("owner 1009").assert_result(0, "Nordbank");
    run_command("owner 1020").assert_result(1, "account 1020 does not exist");
    for (arguments, expected_code, expected_text) in [
        (
            "1010 --payee-institution Nordbank",
            1,
            "belongs to participant 1",
        ),
        (
            "100 --payee-institution Nordbank --reference INV-1",
            1,
            "belongs to participant 0",
        ),
        ("10000 --payee-institution 4", 1, "does not exist"),
        (
            "1000 --payee-institution NORDBANK --reference INV-1",
            0,
            "SETTLED",
        ),
        ("250 --payee-institution 1", 0, "SETTLED"),
    ] {
        run_command(&format!("transfer --from 0 --amount 1 --to {arguments}"))
            .assert_result(expected_code, expected_text);
    }

    let pay_file = |rows: &str| {
        let text = format!(
            "payer,payee,amount,Payee Institution\n0,1001,1.00,nordbank\n0,700,1.00,\n{rows}"
        );
        std::fs::write(network.get_path("rows.csv"), text).unwrap();
        run_command("transfer --file rows.csv --run-id rows --no-control-total")
    };
    pay_file("0,1011,1.00,Nordbank\n")
        .assert_result(1, "line 4: account 1011 belongs to participant 1");
    pay_file("0,1011,1.00,").assert_result(1, "may be cut off");
    pay_file("0,1011,1.00,1\n").assert_result(0, "");
    crate::support::wait_until(|| network.get_balance(0) == INITIAL_BALANCE - 302);
}
