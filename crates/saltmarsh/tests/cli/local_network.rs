//! `demo`, `devnet`, and the log of their validators.

use std::fs::{self, File};
use std::path::Path;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tempfile::TempDir;

use crate::support::{Network, TIMEOUT, build_command, run_command, wait_until};

#[test]
fn demo_leaves_a_proof_that_verifies_offline() {
    let directory = TempDir::new().unwrap();
    run_command(directory.path(), "demo --output-directory results")
        .assert_result(0, "Settled 10000 transfers");
    let output_directory = directory.path().join("results");
    run_command(
        &output_directory,
        "verify proof.bin --validators validators.json --require-settled",
    )
    .assert_result(0, "SETTLED");
    assert_eq!(fs::read_dir(output_directory).unwrap().count(), 2);
}

struct Devnet {
    process: Child,
    validator_process_ids: Vec<Pid>,
}

impl Devnet {
    fn start(directory: &Path, arguments: &str) -> Self {
        let output_file = directory.join("devnet.txt");
        let process = build_command(directory, arguments)
            .stdout(File::create(&output_file).unwrap())
            .spawn()
            .unwrap();
        let mut devnet = Self {
            process,
            validator_process_ids: Vec::new(),
        };
        let read_output = || fs::read_to_string(&output_file).unwrap();
        wait_until(|| {
            assert_eq!(devnet.process.try_wait().unwrap(), None);
            read_output().contains("The network is ready")
        });
        let parse_id = |text: &str| Pid::from_raw(text.split(' ').next()?.parse().ok()?);
        devnet.validator_process_ids = read_output()
            .split("process ")
            .filter_map(parse_id)
            .collect();
        devnet
    }

    fn assert_clean_shutdown(mut self, signal: Signal) {
        assert_eq!(self.validator_process_ids.len(), 2);
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        assert!(self.process.wait().unwrap().success());
        assert!(
            self.validator_process_ids
                .iter()
                .all(|&id| test_kill_process(id).is_err())
        );
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

#[test]
fn devnet_stops_its_validators_and_resumes_with_its_ledger() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let devnet = Devnet::start(path, "devnet --validators 2");
    run_command(path, "transfer --from 0 --to 999 --amount 1250").assert_result(0, "12.50 EUR");
    devnet.assert_clean_shutdown(Signal::INT);

    run_command(path, "devnet --validators 3")
        .assert_result(1, "the existing network in devnet has 2");
    run_command(path, "devnet --profile high-throughput")
        .assert_result(1, "--profile sets block_interval_ms to 100");
    let devnet = Devnet::start(path, "devnet");
    run_command(path, "balance 999").assert_result(0, "1000012.50 EUR");
    devnet.assert_clean_shutdown(Signal::TERM);
}

#[test]
fn devnet_adds_a_follower_to_a_resumed_network() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let mut devnet = Devnet::start(path, "devnet --validators 1");
    kill_process(Pid::from_child(&devnet.process), Signal::INT).unwrap();
    devnet.process.wait().unwrap();
    let devnet = Devnet::start(path, "devnet --followers 1");
    let config = "--config devnet/followers/0/client.toml";
    run_command(
        path,
        &format!("transfer --from 0 --to 999 --amount 1250 {config}"),
    )
    .assert_result(0, "12.50 EUR");
    run_command(path, &format!("status {config}")).assert_result(0, "lag");
    devnet.assert_clean_shutdown(Signal::INT);
    run_command(path, "devnet --followers 2")
        .assert_result(1, "the existing network in devnet has 1");
}

#[test]
fn validator_counts_log_lines_that_standard_error_refuses() {
    use std::io::{Write, read_to_string};

    let mut network = Network::generate(1, |_| {});
    let layout = network.generated.layout.clone();
    std::os::unix::fs::symlink("/dev/full", layout.get_log_file(0)).unwrap();
    network.cluster.start_all().unwrap();
    // A failure report would read the device without end.
    std::fs::remove_file(layout.get_log_file(0)).unwrap();
    network.cluster.wait_until_ready(TIMEOUT).unwrap();
    let config = saltmarsh_node::NodeConfig::load(&layout.get_node_config_file(0)).unwrap();
    wait_until(|| {
        let mut stream = std::net::TcpStream::connect(config.api.listen_address).unwrap();
        stream
            .write_all(b"GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n")
            .unwrap();
        let metrics = read_to_string(stream).unwrap();
        let (_, value) = metrics
            .split_once("\nsaltmarsh_dropped_log_lines ")
            .unwrap();
        !value.starts_with('0')
    });
}
