//! The options, results and exit codes of `transfer --file`. `runs/` has the long sequences.

mod input;
mod iso20022;
mod kills;
mod pruning;
mod retries;

use std::fs;
use std::path::Path;

use saltmarsh_client::read_genesis;
use saltmarsh_payment_file::RunIdentity;
use saltmarsh_types::ParticipantId;

use crate::support::{INITIAL_BALANCE, Network, Output, STATE_DIRECTORY};

const COMMAND: &str = "transfer --file payments.csv --run-id first --no-control-total";
const RESULTS: &str = "payments.results.csv";

/// Returns the derived reference with `index` of participant 0's run.
pub fn derive_reference(genesis_path: &Path, run_id: &str, index: u32) -> String {
    let (genesis, run_id) = (read_genesis(genesis_path).unwrap(), run_id.parse().unwrap());
    let identity = RunIdentity::new(genesis.network_id(), ParticipantId(0), run_id, &[]).unwrap();
    let registration_reference = identity.registration_reference.to_string();
    format!("{}{index:06x}", &registration_reference[..30])
}

/// Each row pays one minor unit to account 700.
fn write_payments(network: &Network, row_count: usize) {
    let rows: String = (0..row_count)
        .map(|index| format!("{},700,0.01\n", index % 250))
        .collect();
    let text = format!("payer,payee,amount\n{rows}");
    fs::write(network.get_path("payments.csv"), text).unwrap();
}

/// Pays `rows` of `payer,payee,amount,EndToEndId`. `arguments` start with the run ID.
fn pay_rows(network: &Network, rows: &[&str], arguments: &str) -> Output {
    let text = format!("payer,payee,amount,EndToEndId\n{}\n", rows.join("\n"));
    fs::write(network.get_path("payments.csv"), text).unwrap();
    network.run_command(&format!(
        "transfer --file payments.csv --no-control-total --run-id {arguments}"
    ))
}

/// Returns the values of one column of comma-separated results.
fn read_column(network: &Network, name: &str) -> Vec<String> {
    let text = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    let mut rows = text.lines().map(|line| line.split(','));
    let index = rows
        .next()
        .unwrap()
        .position(|other| other == name)
        .unwrap();
    Vec::from_iter(rows.map(|mut fields| fields.nth(index).unwrap().to_owned()))
}

#[track_caller]
pub fn assert_paid_amount(network: &Network, expected: u64) {
    let height = &network.get_json("transfer --from 0 --to 0 --amount 0")["height"];
    let account = network.get_json(&format!("balance 700 --min-height {height}"));
    assert_eq!(account["balance"], (INITIAL_BALANCE + expected).to_string());
}

#[test]
fn accepts_a_resaved_file_but_not_a_changed_or_renamed_one() {
    let network = Network::start(1);
    write_payments(&network, 2);
    assert_eq!(network.get_json(COMMAND)["previously_paid_count"], 0);
    let text = "AMOUNT;Payer;Payee\r\n0,01;1;700\r\n;;\r\n0,01;0;700\r\n";
    fs::write(network.get_path("copy.csv"), text).unwrap();
    let pay_copy = |arguments: &str| {
        network.run_command(&format!(
            "transfer --file copy.csv --expect-total 0.02 {arguments}"
        ))
    };
    pay_copy("").assert_result(1, "add --run-id");
    pay_copy("--run-id=").assert_result(2, "empty or a placeholder");
    pay_copy("--run-id FIRST").assert_result(9, "--accept-already-paid");
    let report = pay_copy("--run-id first --accept-already-paid --json").parse_json(0);
    assert_eq!(report["previously_paid_count"], 2);
    for expected in ["line 2: batch", "line 4: batch", "--allow-duplicate"] {
        pay_copy("--run-id second").assert_result(1, expected);
    }
    write_payments(&network, 3);
    for arguments in ["", "--allow-duplicate", "--check"] {
        network
            .run_command(&format!("{COMMAND} {arguments}"))
            .assert_result(1, "registered with other payments");
    }
    assert_paid_amount(&network, 2);
    pay_copy("--run-id second --allow-duplicate").assert_result(0, "");
    assert_paid_amount(&network, 4);
    pay_copy("--run-id third --duplicate-window-hours 0").assert_result(0, "");
    assert_paid_amount(&network, 6);
}

#[test]
fn restores_lost_or_outdated_results_without_paying_again() {
    let network = Network::start(1);
    write_payments(&network, 1001);
    network.get_json(&format!("{COMMAND} --sequential"));
    let heights = read_column(&network, "height");
    let heights = Vec::from_iter(heights.iter().map(|text| text.parse::<u64>().unwrap()));
    assert!(heights[0] == heights[999] && heights[999] < heights[1000]);
    let tag = &read_column(&network, "run_tag")[0];
    assert!((read_column(&network, "batch_id").iter()).all(|id| id.ends_with(tag)));

    let path = network.get_path(RESULTS);
    let results = fs::read_to_string(&path).unwrap();
    fs::write(&path, results.replace("settled", "unsent")).unwrap();
    fs::remove_dir_all(network.get_path(STATE_DIRECTORY)).unwrap();
    network.run_command(COMMAND).assert_result(9, "");
    assert_eq!(fs::read_to_string(&path).unwrap(), results);
    assert_paid_amount(&network, 1001);
}

#[test]
fn sends_no_row_without_writable_results_or_the_right_key() {
    let network = Network::start(1);
    write_payments(&network, 2);
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    let config = config.replace("0.key", "1.key");
    fs::write(network.get_path("wrong-key.toml"), config).unwrap();
    let wrong_command = format!("{COMMAND} --config wrong-key.toml");
    (network.run_command(&wrong_command)).assert_result(1, "was refused");

    let path = network.get_path(RESULTS);
    fs::create_dir(&path).unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "cannot write");
    fs::remove_dir(&path).unwrap();
    (network.run_command(&wrong_command)).assert_result(4, "was refused");
    assert_eq!(read_column(&network, "status"), ["unknown"; 2]);
    assert_paid_amount(&network, 0);

    network.get_json(COMMAND);
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    network
        .run_command(COMMAND)
        .assert_result(5, "cannot write");
    assert_paid_amount(&network, 2);
}

#[test]
fn refuses_a_new_run_whose_references_recur() {
    let network = Network::start(1);
    let (paid, new) = ("0,700,0.01,INV-1", "0,700,0.01,INV-2");
    pay_rows(&network, &[paid], "monday").assert_result(0, "");
    let first_payment = ["batch_id", "run_tag"].map(|name| read_column(&network, name).remove(0));

    let changed_rows = ["0,700,0.02,INV-1", new];
    pay_rows(&network, &changed_rows, "tuesday --skip-duplicates").assert_result(8, "conflicts");
    assert_eq!(read_column(&network, "status"), ["conflict", "unsent"]);
    pay_rows(&network, &[paid, new], "tuesday --check").assert_result(8, "--skip-duplicates");
    assert_eq!(read_column(&network, "status"), ["conflict", "unsent"]);
    pay_rows(&network, &[paid, new], "tuesday --allow-duplicate").assert_result(8, "");
    assert_eq!(read_column(&network, "status"), ["duplicate", "unsent"]);
    let shown_payment = ["batch_id", "run_tag"].map(|name| read_column(&network, name).remove(0));
    assert_eq!(shown_payment, first_payment);
    assert_paid_amount(&network, 1);

    pay_rows(&network, &[paid, new], "tuesday --skip-duplicates").assert_result(0, "");
    assert_eq!(read_column(&network, "status"), ["duplicate", "settled"]);
    pay_rows(&network, &[paid, new], "wednesday --skip-duplicates").assert_result(9, "");
    pay_rows(&network, &["0,700,0.01,"], "thursday").assert_result(1, "--allow-duplicate");
    assert_paid_amount(&network, 2);
}

#[test]
fn does_not_take_registrations_and_zero_payments_for_each_other() {
    let network = Network::start(1);
    pay_rows(&network, &["0,700,0.01,"], "first").assert_result(0, "");
    pay_rows(&network, &["0,0,0.00,"], "zero").assert_result(0, "");
    assert_eq!(read_column(&network, "status"), ["settled"]);

    pay_rows(&network, &["1,700,0.01,INV-1"], "second").assert_result(0, "");
    let rows = ["2,700,0.01,", "1,700,0.01,INV-1"];
    for (run_id, transfer, expected) in [
        ("third", "--to 1 --amount 1", "use another --run-id"),
        (
            "fourth",
            "--to 0 --amount 0",
            "registered with other payments",
        ),
    ] {
        let reference = derive_reference(&network.get_path("genesis.json"), run_id, 0);
        network.get_json(&format!(
            "transfer --from 0 {transfer} --reference {reference}"
        ));
        let arguments = format!("{run_id} --skip-duplicates");
        pay_rows(&network, &rows, &arguments).assert_result(1, expected);
    }
    assert_paid_amount(&network, 2);
}
