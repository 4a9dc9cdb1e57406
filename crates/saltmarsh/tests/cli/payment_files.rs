//! `transfer --file` through crashes, changed files and lost state.

use std::fs::{self, File};
use std::process::{Child, Stdio};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use saltmarsh_client::{BatchId, Participant};
use saltmarsh_types::testing::build_transfer;
use serde_json::{Value, json};

use crate::support::{INITIAL_BALANCE, Network, build_command, wait_until};

const COMMAND: &str = "transfer --file payments.csv";
const JOURNAL: &str = "payments.csv.journal";
const RESULTS: &str = "payments.results.csv";
const HEADER_BYTES: usize = 88;

/// Each row pays one minor unit to account 700.
fn write_payments(network: &Network, row_count: usize) {
    let rows: String = (0..row_count)
        .map(|index| format!("{},700,0.01\n", index % 250))
        .collect();
    fs::write(
        network.get_path("payments.csv"),
        format!("payer,payee,amount\n{rows}"),
    )
    .unwrap();
}

fn spawn_run(network: &Network) -> Child {
    build_command(network.directory.path(), COMMAND)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap()
}

fn read_records(network: &Network) -> Vec<Value> {
    let journal = fs::read(network.get_path(JOURNAL)).unwrap();
    serde_json::Deserializer::from_slice(&journal[HEADER_BYTES..])
        .into_iter()
        .map_while(Result::ok)
        .collect()
}

/// Leaves the files as after a power loss that follows the commit of `record` alone.
fn write_journal(network: &Network, record: &Value) {
    let (path, record) = (network.get_path(JOURNAL), record.to_string());
    let checksum = crc32fast::hash(format!("SM1:PAYJ{record}").as_bytes());
    let mut contents = fs::read(&path).unwrap()[..HEADER_BYTES - 12].to_vec();
    saltmarsh_types::Encode::encode(&(record.len() as u64), &mut contents);
    saltmarsh_types::Encode::encode(&checksum, &mut contents);
    fs::write(path, [contents, record.into()].concat()).unwrap();
    fs::remove_file(network.get_path(RESULTS)).unwrap();
}

#[track_caller]
pub fn assert_paid_amount(network: &Network, expected: u64) {
    let height = &network.get_json("transfer --from 0 --to 0 --amount 0")["height"];
    let account = network.get_json(&format!("balance 700 --min-height {height}"));
    assert_eq!(account["balance"], (INITIAL_BALANCE + expected).to_string());
}

#[test]
fn pays_each_row_once_through_repeated_kills_of_concurrent_runs() {
    const ROW_COUNT: usize = 200_000;
    let network = Network::start(4);
    write_payments(&network, ROW_COUNT);
    let get_journal_size = || {
        network
            .get_path(JOURNAL)
            .metadata()
            .map_or(0, |metadata| metadata.len())
    };
    let mut random = StdRng::seed_from_u64(1);
    let mut unresolved_run_count = 0;
    for _ in 0..8 {
        let previous_size = get_journal_size();
        let mut runs = [spawn_run(&network), spawn_run(&network)];
        wait_until(|| {
            get_journal_size() > previous_size
                || runs.iter_mut().all(|run| run.try_wait().unwrap().is_some())
        });
        std::thread::sleep(Duration::from_millis(random.random_range(0..30)));
        for mut run in runs {
            run.kill().unwrap();
            run.wait().unwrap();
        }
        let records = read_records(&network);
        let signed_count = records
            .iter()
            .filter(|record| record["signed"].is_object())
            .count();
        unresolved_run_count += usize::from(2 * signed_count > records.len());
    }
    assert!(unresolved_run_count > 0);
    assert_eq!(
        network.get_json(COMMAND)["rows"]["settled_count"],
        ROW_COUNT
    );
    assert_eq!(
        fs::read_to_string(network.get_path(RESULTS))
            .unwrap()
            .matches(",settled,")
            .count(),
        ROW_COUNT
    );
    assert_paid_amount(&network, ROW_COUNT as u64);
}

#[test]
fn reports_every_invalid_row_and_then_every_outcome() {
    let network = Network::start(1);
    let path = network.get_path("payments.csv");
    fs::write(
        &path,
        "payer,payee,amount\n0,700,1.00\n300,5000,1.00\n\n0,700,\"1,234\"\n",
    )
    .unwrap();
    let output = network.run_command(COMMAND);
    for expected in [
        "line 3: payer 300",
        "line 3: payee 5000",
        "line 5: amount \"1,234\" is ambiguous",
        "2 of 3 rows",
    ] {
        output.assert_result(1, expected);
    }
    let text = "\u{feff}Payer;Payee;Amount;-Note\r\n0;700;12,50;=1+1\r\n0;700;9.999,00;Müller\r\n";
    fs::write(
        &path,
        text.encode_utf16()
            .flat_map(u16::to_le_bytes)
            .collect::<Vec<_>>(),
    )
    .unwrap();
    assert_eq!(
        network.get_json(&format!("{COMMAND} --check"))["total"],
        "1001150"
    );
    assert!(!network.get_path(JOURNAL).exists());
    network
        .run_command(COMMAND)
        .assert_result(3, "2, for 10011.50 EUR");
    let results = fs::read_to_string(network.get_path(RESULTS)).unwrap();
    for expected in [
        ";'-Note\n2;settled;;0;700;1250;",
        ";'=1+1\n3;rejected;insufficient_funds;0;700;999900;",
        ";Müller\n",
    ] {
        assert!(results.contains(expected), "{results}");
    }
    for arguments in [
        "--file payments.csv --amount 1",
        "--from 0 --to 700 --amount 1 --check",
        "--from 0 --to 700",
    ] {
        network
            .run_command(&format!("transfer {arguments}"))
            .assert_result(2, "Usage");
    }
    assert_paid_amount(&network, 1250);
}

#[test]
fn accepts_a_resaved_file_but_not_a_changed_or_renamed_one() {
    let network = Network::start(1);
    write_payments(&network, 2);
    network.get_json(COMMAND);
    for name in ["payments.csv", "copy.csv"] {
        fs::write(
            network.get_path(name),
            "AMOUNT;Payer;Payee\r\n0,01;0;700\r\n;;\r\n0,01;1;700",
        )
        .unwrap();
    }
    assert_eq!(network.get_json(COMMAND)["previously_final_count"], 2);
    network
        .run_command("transfer --file copy.csv")
        .assert_result(1, "payments.csv had exactly the same payments");
    network
        .run_command(&format!("transfer --file {RESULTS}"))
        .assert_result(1, "marks a results file");
    write_payments(&network, 3);
    network
        .run_command(COMMAND)
        .assert_result(1, "payments or their order changed");
    assert_paid_amount(&network, 2);
    network.get_json("transfer --file copy.csv --allow-duplicate");
    assert_paid_amount(&network, 4);
}

#[test]
fn sends_nothing_if_the_journal_is_locked_lost_or_outdated() {
    let network = Network::start(1);
    write_payments(&network, 1001);
    network.get_json(&format!("{COMMAND} --sequential"));
    let lock = File::open(network.get_path(JOURNAL)).unwrap();
    lock.lock().unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "another process");
    lock.unlock().unwrap();
    let results = fs::read(network.get_path(RESULTS)).unwrap();
    write_journal(&network, &read_records(&network)[0]);
    fs::write(network.get_path(RESULTS), results).unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "the journal is older");
    fs::write(network.get_path(JOURNAL), "").unwrap();
    network
        .run_command(COMMAND)
        .assert_result(1, "missing or empty");
    fs::remove_file(network.get_path(JOURNAL)).unwrap();
    for _ in 0..2 {
        network
            .run_command(COMMAND)
            .assert_result(1, "missing or empty");
    }
    assert_paid_amount(&network, 1001);
}

#[test]
fn signs_again_after_an_expiry_but_not_after_pruning() {
    let mut network = Network::generate(1, |spec| {
        spec.parameters.batch_ttl_ms = 6000;
        spec.node_config.storage.max_payload_bytes = Some(0);
    });
    network.start_validators();
    let wait_for_status = |record: &Value, expected: &str| {
        let command = format!(
            "batch {} --json",
            record["signed"]["batch_id"].as_str().unwrap()
        );
        wait_until(|| {
            let output = network.run_command(&command);
            (output.stdout + &output.stderr).contains(expected)
        });
    };
    write_payments(&network, 5);
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    fs::write(
        network.get_path("wrong-key.toml"),
        config.replace("0.key", "1.key"),
    )
    .unwrap();
    network
        .run_command(&format!("{COMMAND} --config wrong-key.toml"))
        .assert_result(4, "was refused");
    wait_for_status(&read_records(&network)[0], "expired");

    assert_eq!(network.get_json(COMMAND)["rows"]["settled_count"], 5);
    let records = read_records(&network);
    assert!(records[1]["expired"].is_object());
    let executed = &records[records.len() - 2];
    wait_for_status(executed, "history_pruned");
    assert_eq!(network.get_json(COMMAND)["previously_final_count"], 5);

    write_journal(&network, executed);
    network
        .run_command(&format!("{COMMAND} --timeout-s 10"))
        .assert_result(4, "have pruned");
    assert_eq!(
        fs::read_to_string(network.get_path(RESULTS))
            .unwrap()
            .matches(",unknown,")
            .count(),
        5
    );
    assert_paid_amount(&network, 5);
}

#[test]
fn refuses_a_cut_off_file_and_one_that_differs_from_the_expected_totals() {
    let network = Network::start(1);
    let path = network.get_path("payments.csv");
    let text = "payer,payee,note,amount_EUR\n0,700,a,5.00\n1,700,b,125";
    fs::write(&path, format!("{text}\n")).unwrap();
    let report = network.get_json(&format!("{COMMAND} --check"));
    assert_eq!(report["ignored_columns"], json!(["note"]));
    let digest = format!("--expect-digest {}", report["digest"].as_str().unwrap());
    fs::write(&path, &text[..text.len() - 1]).unwrap();
    for (arguments, expected) in [
        ("", "line 3: the file may be cut off"),
        ("--expect-rows 2", "line 3: the file may be cut off"),
        ("--expect-rows 3", "has 2 payments"),
        ("--expect-total 130.00", "the total is 17.00 EUR"),
        (&digest, "but --expect-digest is"),
    ] {
        network
            .run_command(&format!("{COMMAND} {arguments}"))
            .assert_result(1, expected);
    }
    fs::write(&path, text).unwrap();
    network.get_json(&format!(
        "{COMMAND} --expect-rows 2 --expect-total 130.00 {digest}"
    ));
    assert_paid_amount(&network, 13_000);
}

#[test]
fn signs_a_batch_from_the_future_again_only_after_a_key_rotation() {
    const DAY_MS: u64 = 86_400_000;
    let network = Network::start(1);
    write_payments(&network, 1);
    let config = fs::read_to_string(network.get_path("client.toml")).unwrap();
    network
        .run_command("key generate --output participants/new.key")
        .assert_result(0, "Wrote");
    fs::write(
        network.get_path("new.toml"),
        config.replace("0.key", "new.key"),
    )
    .unwrap();
    let command_with_new_key = format!("{COMMAND} --config new.toml");
    network
        .run_command(&command_with_new_key)
        .assert_result(4, "was refused");

    let participant = Participant::from_config_file(network.get_path("client.toml")).unwrap();
    let batch_id = BatchId::new(
        saltmarsh_client::generate_batch_id().timestamp_ms() + DAY_MS,
        [1; 10],
    );
    let batch = participant
        .sign_transfers(batch_id, &[build_transfer(0, 700, 1)])
        .unwrap();
    let encoding: String = batch
        .encoding()
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect();
    let record =
        json!({ "signed": { "batch_index": 0, "batch_id": batch_id, "encoding": encoding } });
    write_journal(&network, &record);
    for command in [COMMAND, &command_with_new_key] {
        network
            .run_command(command)
            .assert_result(4, "was signed with the future time");
    }
    network.get_json("participant rotate-key --public-key participants/new.key.pub");
    assert_eq!(
        network.get_json(&command_with_new_key)["rows"]["settled_count"],
        1
    );
    assert_eq!(network.get_balance(700), INITIAL_BALANCE + 1);
}

#[test]
fn pays_one_of_several_copies_that_start_together() {
    const ROUND_COUNT: u64 = 5;
    let network = Network::start(1);
    for round in 0..ROUND_COUNT {
        let runs = [0, 1, 2, 3, 4, 5, 6, 7].map(|copy| {
            let name = format!("{round}-{copy}.csv");
            let text = format!("payer,payee,amount\n{round},700,0.01\n");
            fs::write(network.get_path(&name), text).unwrap();
            let mut command = build_command(network.directory.path(), "transfer --file");
            command
                .arg(name)
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            command.spawn().unwrap()
        });
        let statuses = runs.map(|mut run| run.wait().unwrap());
        assert_eq!(statuses.iter().filter(|status| status.success()).count(), 1);
    }
    assert_paid_amount(&network, ROUND_COUNT);
}
