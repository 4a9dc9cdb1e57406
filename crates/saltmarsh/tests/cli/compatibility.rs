//! Files of earlier releases, which every later release must open. `../compatibility/README.md` lists them.

mod migration;
mod queues;
mod version_3;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use saltmarsh_devnet::{LocalCluster, NetworkLayout, PortReservation};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::outbox::omission::start_proxy_without_payments;
use crate::support::{Output, TIMEOUT, run_command};

/// The releases whose archives have the same contents.
const RELEASES: [&str; 2] = ["0.1.0", "0.2.0"];
/// The number of transfers in the block store of `single/`, for each of [`RELEASES`].
const STORED_TRANSFER_COUNTS: [u64; 2] = [7, 12];
const INITIAL_BALANCE: u64 = 100_000_000;
/// The transfers from account 0 to account 700 in `single/`. Those that settled total 321.
const TRANSFER_NAMES: [&str; 4] = ["sealed", "rejected", "open", "unflushed"];
const DATA_DIRECTORY: &str = "validators/0/data";
const TOKEN_FILE: &str = "validators/0/keys/operator.token";

/// Returns the command that paid `amount` from account 0 to account 700 in `single/`.
fn format_recorded_transfer(amount: u64) -> String {
    format!(
        "transfer --from 0 --to 700 --amount {amount} --reference 97ed4827-7b6f-4491-a06f-{amount:012}"
    )
}

/// A copy of one network of the archive.
pub struct Fixture {
    pub cluster: LocalCluster,
    pub directory: PathBuf,
    ports: PortReservation,
    _root: TempDir,
}

impl Fixture {
    fn extract(release: &str, network_name: &str) -> Self {
        let root = TempDir::new().unwrap();
        let extension = if RELEASES.contains(&release) {
            "gz"
        } else {
            "xz"
        };
        let archive = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join(format!("tests/compatibility/{release}.tar.{extension}"));
        let mut command = Command::new("tar");
        command.arg("-xf").arg(archive).current_dir(&root);
        assert!(command.status().unwrap().success());
        let directory = root.path().join(network_name);
        Self {
            cluster: LocalCluster::new(
                &NetworkLayout::new(&directory),
                env!("CARGO_BIN_EXE_saltmarsh"),
            ),
            directory,
            ports: PortReservation::new(2).unwrap(),
            _root: root,
        }
    }

    /// Starts the validator of `single/`. Only its configuration files change.
    pub fn start(release: &str) -> Self {
        Self::extract(release, "single").start_validator()
    }

    fn start_validator(self) -> Self {
        let mut fixture = self;
        let endpoints = &fixture.ports.list_endpoints()[0];
        fixture.edit_file("validators/0/node.toml", |text| {
            let mut config: toml::Table = text.parse().unwrap();
            for removed_key in ["timeout_floor_ms", "forward_target_count"] {
                config["peer"].as_table_mut().unwrap().remove(removed_key);
            }
            config["peer"]["listen_address"] = endpoints.peer_listen_address.to_string().into();
            config["api"]["listen_address"] = endpoints.api_listen_address.to_string().into();
            config.to_string()
        });
        for path in ["client.toml", "authority.toml"] {
            let url = endpoints.get_api_url();
            fixture.edit_file(path, |text| {
                let text = text.split("[[endpoint]]").next().unwrap();
                format!("{text}[[endpoint]]\nvalidator = 0\nurl = {url:?}\ntoken_file = {TOKEN_FILE:?}\n")
            });
        }
        fixture.restart_validator();
        fixture
    }

    /// Leaves `client.toml` only the payment record as a source of payments.
    async fn hide_payments(&self) {
        let url = self.ports.list_endpoints()[0].get_api_url();
        let proxy_url = start_proxy_without_payments(url.clone()).await;
        self.edit_file("client.toml", |text| text.replace(&url, &proxy_url));
    }

    /// Stops the validator, and repeats the recorded payment of `amount`, which may have been reversed.
    #[track_caller]
    fn assert_unconfirmed_without_a_validator(&mut self, amount: u64) {
        self.cluster.stop_all();
        let arguments = format!("{} --timeout-s 1", format_recorded_transfer(amount));
        let output = run_command(&self.directory, &arguments);
        output.assert_result(1, "no batch was sent");
        assert!(
            !output.stdout.contains("SETTLED") && !output.stderr.contains("SETTLED"),
            "{output:#?}"
        );
    }

    fn restart_validator(&mut self) {
        self.cluster.restart_validator(0).unwrap();
        self.cluster.wait_until_ready(TIMEOUT).unwrap();
    }

    fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.directory.join(relative_path)).unwrap()
    }

    fn edit_file(&self, relative_path: &str, edit_text: impl FnOnce(String) -> String) {
        let text = edit_text(self.read_file(relative_path));
        fs::write(self.directory.join(relative_path), text).unwrap();
    }

    /// Returns the acknowledgement that the old release printed.
    fn read_acknowledgement(&self, transfer_name: &str) -> Value {
        serde_json::from_str(&self.read_file(&format!("{transfer_name}.json"))).unwrap()
    }

    fn run_command(&self, arguments: &str) -> Output {
        run_command(&self.directory, arguments)
    }

    #[track_caller]
    pub fn get_json(&self, arguments: &str) -> Value {
        run_command(&self.directory, &format!("{arguments} --json")).parse_json(0)
    }

    #[track_caller]
    fn assert_balance(&self, account: u32, expected: u64) {
        assert_eq!(
            self.get_json(&format!("balance {account}"))["balance"],
            expected.to_string()
        );
    }

    #[track_caller]
    fn verify_proof(&self, proof_name: &str) -> Value {
        self.get_json(&format!(
            "verify proofs/{proof_name}.proof --genesis genesis.json --chain chain.bin --allow-rejected"
        ))
    }

    #[track_caller]
    fn assert_receipt(&self, proof_name: &str, acknowledgement: &Value) {
        let receipt = &self.verify_proof(proof_name)["receipts"][0];
        for field in ["participant", "batch_id", "height", "outcome", "transfer"] {
            assert_eq!(
                receipt.get(field),
                Some(&acknowledgement[field]),
                "{field} of {proof_name}"
            );
        }
    }

    #[track_caller]
    fn audit_history(&self, data_directory: &str) -> Value {
        let report = self.get_json(&format!("audit {data_directory} --genesis genesis.json"));
        assert_eq!(
            report["replayed_ranges"],
            json!([[1, report["tip_height"]]])
        );
        report
    }
}

#[test]
fn verifies_stored_proofs_from_genesis_and_from_a_validator_set() {
    for release in RELEASES {
        for (network_name, transfer_names) in [
            ("single", &TRANSFER_NAMES[..]),
            ("quorum", &["falcon", "ml-dsa"]),
        ] {
            let fixture = Fixture::extract(release, network_name);
            for name in transfer_names {
                fixture.assert_receipt(name, &fixture.read_acknowledgement(name));
            }
            let first = fixture.read_acknowledgement(transfer_names[0]);
            fixture.assert_receipt("batch", &first);
            let block = &fixture.verify_proof("block")["blocks"][0];
            assert_eq!(block["height"], first["height"]);
            assert_eq!(block["timestamp_ms"], first["timestamp_ms"]);
            let report = fixture.verify_proof("balance");
            assert_eq!(
                report["balances"][0]["balance"],
                (INITIAL_BALANCE + 21).to_string()
            );
            assert_eq!(
                fixture.get_json("verify proofs/balance.proof --validators validators.json"),
                report
            );
        }
    }
}

#[test]
fn audits_stored_histories() {
    for (release, transfer_count) in RELEASES.into_iter().zip(STORED_TRANSFER_COUNTS) {
        let report = Fixture::extract(release, "quorum").audit_history("history");
        assert_eq!([&report["epoch"], &report["transfer_count"]], [2, 2]);

        let fixture = Fixture::extract(release, "single");
        let report = fixture.audit_history(DATA_DIRECTORY);
        assert_eq!(
            [&report["epoch"], &report["transfer_count"]],
            [2, transfer_count]
        );
        // The audit reads no WAL, so the other tests find this transfer only by replaying that.
        let unflushed_height = fixture.read_acknowledgement("unflushed")["height"].as_u64();
        assert!(report["tip_height"].as_u64() < unflushed_height);
    }
}

#[test]
fn serves_old_balances_and_statements() {
    for release in RELEASES {
        let fixture = Fixture::start(release);
        fixture.assert_balance(0, INITIAL_BALANCE - 321);
        fixture.assert_balance(700, INITIAL_BALANCE + 321);
        fixture.assert_balance(1000, 3000);
        assert_eq!(
            fixture.get_json("participant show 4")["name"],
            "Example Bank"
        );
        for (name, credit) in [("open", 21), ("sealed", 1), ("unflushed", 321)] {
            let height = &fixture.read_acknowledgement(name)["height"];
            let statement = fixture.get_json(&format!("statement 700 --to-height {height}"));
            assert_eq!(
                statement["closing_balance"],
                (INITIAL_BALANCE + credit).to_string()
            );
        }
    }
}

#[test]
fn serves_old_outcomes_with_new_proofs() {
    for release in RELEASES {
        let fixture = Fixture::start(release);
        for name in TRANSFER_NAMES {
            let expected = fixture.read_acknowledgement(name);
            let batch_id = expected["batch_id"].as_str().unwrap();
            let status = run_command(&fixture.directory, &format!("batch {batch_id} --json"))
                .parse_json(if name == "rejected" { 3 } else { 0 });
            assert_eq!(status["height"], expected["height"]);
            assert_eq!(status["outcomes"], json!([expected["outcome"]]));
            let arguments = format!("proof transfer {batch_id} --output proofs/new.proof");
            run_command(&fixture.directory, &arguments).assert_result(0, "Wrote");
            fixture.assert_receipt("new", &expected);
        }
    }
}

#[test]
fn extends_the_old_history_with_the_old_keys() {
    for (release, transfer_count) in RELEASES.into_iter().zip(STORED_TRANSFER_COUNTS) {
        let mut fixture = Fixture::start(release);
        let acknowledgement =
            fixture.get_json("transfer --from 0 --to 1000 --amount 4000 --proof proofs/new.proof");
        fixture.assert_receipt("new", &acknowledgement);
        fixture.get_json("redeem --account 1000 --amount 500 --config authority.toml");
        fixture.restart_validator();
        fixture.assert_balance(1000, 6500);
        fixture.cluster.stop_all();
        let report = fixture.audit_history(DATA_DIRECTORY);
        assert_eq!(report["transfer_count"], transfer_count + 3);
        assert_eq!(
            report["supply"],
            (1000 * INITIAL_BALANCE + 2500).to_string()
        );
    }
}

#[test]
fn pays_no_reference_of_release_0_2_0_again() {
    let fixture = Fixture::start_upgraded("0.2.0");
    let pay_reference = |payer: u32, amount: u64| {
        let payee = 700 + payer;
        fixture.get_json(&format!(
            "transfer --from {payer} --to {payee} --amount {amount} --reference 97ed4827-7b6f-4491-a06f-{amount:012}"
        ))
    };
    for (name, payer, amount) in [
        ("sealed", 0, 1),
        ("unflushed", 0, 300),
        ("interrupted", 3, 8),
    ] {
        let report = pay_reference(payer, amount);
        assert_eq!(report["already_paid"], true, "{name}");
        assert_eq!(
            report["batch_id"],
            fixture.read_acknowledgement(name)["batch_id"]
        );
    }
    // The record has no result for this payment, whose batch expired.
    assert_eq!(pay_reference(3, 7)["already_paid"], false);
    fixture.get_json("migrate .");
    fixture
        .pay_file("references.csv --run-id again")
        .assert_result(8, "");
    fixture.assert_balance(700, INITIAL_BALANCE + 321);
    fixture.assert_balance(702, INITIAL_BALANCE + 110);
    fixture.assert_balance(703, INITIAL_BALANCE + 15);
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_from_the_migrated_payment_record_without_the_feed() {
    let mut fixture = Fixture::start_upgraded("0.2.0");
    for (name, amount) in [("sealed", 1), ("open", 20), ("unflushed", 300)] {
        let report = fixture.get_json(&format_recorded_transfer(amount));
        let expected = fixture.read_acknowledgement(name);
        for field in ["batch_id", "index", "height", "timestamp_ms", "outcome"] {
            assert_eq!(report[field], expected[field], "{field} of {name}");
        }
        // Only the migration reads the status of the unresolved batches.
        fixture.hide_payments().await;
    }
    fixture.assert_unconfirmed_without_a_validator(1);
}
