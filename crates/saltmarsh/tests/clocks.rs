//! Validator and client processes whose wall clocks are wrong or step, under libfaketime.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use saltmarsh_devnet::{GeneratedNetwork, LocalCluster, NetworkSpec, generate_network};
use saltmarsh_node::{NodeConfig, read_clocks};
use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_saltmarsh");
const TIMEOUT: Duration = Duration::from_secs(120);
const VALIDATOR_COUNT: usize = 4;
const HOUR_S: i64 = 3600;
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const SINGLE_TRANSFER: &str = "transfer --from 0 --to 700 --amount 1";

struct ClockCluster {
    cluster: LocalCluster,
    network: GeneratedNetwork,
    directory: TempDir,
}

impl ClockCluster {
    fn start(offsets_s: [i64; VALIDATOR_COUNT]) -> Self {
        let directory = TempDir::new().unwrap();
        let mut spec = NetworkSpec::new(directory.path(), VALIDATOR_COUNT);
        spec.node_config.storage.min_free_bytes = 0;
        let network = generate_network(&spec).unwrap();
        let mut result = Self {
            cluster: LocalCluster::new(&network.layout, PROGRAM),
            network,
            directory,
        };
        for (index, offset_s) in offsets_s.into_iter().enumerate() {
            result.set_clock(index, offset_s);
            let offset_file = result.get_offset_file(index);
            let script_file = offset_file.with_extension("sh");
            let script = format!(
                "#!/bin/sh\nexport LD_PRELOAD='{FAKETIME_LIBRARY}' FAKETIME_NO_CACHE=1 \
                 DONT_FAKE_MONOTONIC=1 FAKETIME_TIMESTAMP_FILE='{}'\nexec '{PROGRAM}' \"$@\"\n",
                offset_file.display()
            );
            fs::write(&script_file, script).unwrap();
            fs::set_permissions(&script_file, fs::Permissions::from_mode(0o700)).unwrap();
            result.cluster.set_command(index, script_file, &[""; 0]);
        }
        result.cluster.start_all().unwrap();
        result
    }

    fn get_offset_file(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("clock-{index}"))
    }

    fn set_clock(&self, index: usize, offset_s: i64) {
        let offset = format!("{offset_s:+}");
        saltmarsh_api::files::replace_file(&self.get_offset_file(index), offset.as_bytes())
            .unwrap();
    }

    fn set_all_clocks(&self, offset_s: i64) {
        (0..VALIDATOR_COUNT).for_each(|index| self.set_clock(index, offset_s));
    }

    /// Starts a command of participant 0 whose clock is `offset_s` ahead.
    fn spawn_client(&self, offset_s: i64, arguments: &str) -> Child {
        Command::new(PROGRAM)
            .args(arguments.split(' '))
            .arg("--json")
            .current_dir(self.directory.path())
            .env_remove("SALTMARSH_CONFIG")
            .env(
                "SALTMARSH_STATE_DIRECTORY",
                self.directory.path().join("state"),
            )
            .env("LD_PRELOAD", FAKETIME_LIBRARY)
            .env("DONT_FAKE_MONOTONIC", "1")
            .env("FAKETIME", format!("{offset_s:+}"))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    /// Pays single transfers and a new file with a shifted clock, then repeats the file unshifted.
    fn assert_payments_settle(&self, offset_s: i64, payer: usize) {
        let text = format!("payer,payee,amount\n{payer},700,0.01\n");
        fs::write(self.directory.path().join(format!("{payer}.csv")), text).unwrap();
        let read_balance = |height: &Value| {
            let arguments = format!("balance 700 --min-height {height}");
            let account = wait_for_report(self.spawn_client(0, &arguments));
            account["balance"].as_str().unwrap().parse::<u64>().unwrap()
        };
        let first = wait_for_report(self.spawn_client(offset_s, SINGLE_TRANSFER));
        let previous_balance = read_balance(&first["height"]);
        for offset_s in [offset_s, 0] {
            let arguments = format!(
                "transfer --file {payer}.csv --run-id payer-{payer} --expect-total 0.01 --accept-already-paid"
            );
            let report = wait_for_report(self.spawn_client(offset_s, &arguments));
            assert_eq!(report["rows"]["settled_count"], 1);
        }
        let last = wait_for_report(self.spawn_client(offset_s, SINGLE_TRANSFER));
        assert_eq!(read_balance(&last["height"]), previous_balance + 2);
    }

    /// Returns the first JSON response of validator `index` to `path` that satisfies `is_expected`.
    fn wait_for_json(
        &self,
        index: usize,
        path: &str,
        is_expected: impl Fn(&Value) -> bool,
    ) -> Value {
        let config = NodeConfig::load(&self.network.layout.get_node_config_file(index)).unwrap();
        let fetch_json = || {
            let mut stream = TcpStream::connect(config.api.listen_address).ok()?;
            write!(stream, "GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n").ok()?;
            let response = std::io::read_to_string(stream).ok()?;
            serde_json::from_str::<Value>(response.split_once("\r\n\r\n")?.1).ok()
        };
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match fetch_json() {
                Some(json) if is_expected(&json) => return json,
                json => assert!(
                    Instant::now() < deadline,
                    "validator {index} answers {json:?}"
                ),
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn wait_for_reason(&self, index: usize, expected_text: &str) {
        self.wait_for_json(index, "/health/ready", |health| {
            health["readiness"] == "clock_skew"
                && health["reason"].as_str().unwrap().contains(expected_text)
        });
    }

    /// Returns the time of the block `block_count` blocks from now, minus the true time.
    fn measure_block_time_lead_s(&self, block_count: u64) -> i64 {
        let get_height = |status: &Value| status["finalized_height"].as_u64();
        let start = self.wait_for_json(0, "/v1/status", |status| get_height(status).is_some());
        let end_height = get_height(&start).map(|height| height + block_count);
        let status = self.wait_for_json(0, "/v1/status", |status| get_height(status) >= end_height);
        (status["finalized_timestamp_ms"].as_i64().unwrap() - read_clocks().unix_ms as i64) / 1000
    }
}

#[track_caller]
fn wait_for_report(client: Child) -> Value {
    let output = client.wait_with_output().unwrap();
    // The dynamic loader only warns if the library is missing.
    let is_preloaded = !String::from_utf8_lossy(&output.stderr).contains("LD_PRELOAD");
    assert!(output.status.success() && is_preloaded, "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
fn the_cli_pays_once_with_a_wrong_clock_and_while_block_time_is_ahead() {
    let mut network = ClockCluster::start([0; VALIDATOR_COUNT]);
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    network.assert_payments_settle(24 * HOUR_S, 1);
    network.assert_payments_settle(-24 * HOUR_S, 2);

    network.cluster.stop_all();
    network.set_all_clocks(8 * HOUR_S);
    network.cluster.start_all().unwrap();
    assert!(network.measure_block_time_lead_s(6) > 7 * HOUR_S);
    network.cluster.stop_all();
    network.set_all_clocks(0);
    network.cluster.start_all().unwrap();
    assert!(network.measure_block_time_lead_s(6) > 7 * HOUR_S);
    network.assert_payments_settle(0, 3);

    // Account 700 has transfers with future timestamps, and account 1 has none.
    let spawn_statement = |account| {
        let now = jiff::Timestamp::now();
        network.spawn_client(0, &format!("statement {account} --to-time {now}"))
    };
    let output = spawn_statement(700).wait_with_output().unwrap();
    assert!(
        output.status.code() == Some(1)
            && String::from_utf8_lossy(&output.stderr).contains("would omit the transfer"),
        "{output:?}"
    );
    assert_eq!(wait_for_report(spawn_statement(1))["total_debits"], "1");
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
fn block_time_ignores_a_brief_step_but_follows_a_lasting_one_and_an_outage() {
    let mut network = ClockCluster::start([0; VALIDATOR_COUNT]);
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    network.set_all_clocks(8 * HOUR_S);
    assert!(network.measure_block_time_lead_s(6) <= 0);

    network.set_all_clocks(HOUR_S);
    let min_timestamp_ms = read_clocks().unix_ms + 1000 * HOUR_S as u64;
    network.wait_for_json(0, "/v1/status", |status| {
        status["finalized_timestamp_ms"].as_u64() > Some(min_timestamp_ms)
    });

    network.cluster.stop_all();
    network.set_all_clocks(48 * HOUR_S);
    network.cluster.start_all().unwrap();
    assert!(network.measure_block_time_lead_s(6) > 47 * HOUR_S);

    network.cluster.stop_all();
    network.set_all_clocks(0);
    network.cluster.start_all().unwrap();
    network.wait_for_reason(0, "ahead of this validator's clock");
}

#[test]
#[ignore = "needs libfaketime; .ci/run installs it and runs this test"]
fn readiness_names_the_clock_that_stops_block_time() {
    let mut network = ClockCluster::start([0, 0, -300, 0]);
    network.wait_for_reason(2, "behind the median of its peers");
    network
        .cluster
        .wait_until_validator_ready(0, TIMEOUT)
        .unwrap();
    network.wait_for_json(0, "/v1/status/validators", |response| {
        let offset_ms = response["validators"][2]["clock_offset_ms"].as_i64();
        offset_ms.is_some_and(|offset_ms| offset_ms.abs_diff(-300_000) < 1000)
    });
    network.cluster.kill_validator(3);
    network.wait_for_reason(0, "the clock of validator 2 is");
}
