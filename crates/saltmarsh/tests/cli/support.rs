//! Runs the program, and a network of validator processes in a temporary directory.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use saltmarsh_devnet::{GeneratedNetwork, LocalCluster, NetworkSpec, generate_network};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_saltmarsh");
pub const STATE_DIRECTORY: &str = "state";
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The timeout of a hold that a test opens, and whose deadline it then waits for.
pub const EXPIRING_HOLD_TIMEOUT: Duration = Duration::from_secs(20);
pub const INITIAL_BALANCE: u64 = 100_000;

#[derive(Debug)]
pub struct Output {
    pub exit_code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    /// Asserts the exit code, and that either stream contains `expected_text`.
    #[track_caller]
    pub fn assert_result(&self, expected_code: i32, expected_text: &str) {
        assert!(
            self.exit_code == expected_code
                && (self.stdout.contains(expected_text) || self.stderr.contains(expected_text)),
            "{self:#?}"
        );
    }

    #[track_caller]
    pub fn parse_json(&self, expected_code: i32) -> Value {
        self.assert_result(expected_code, "");
        serde_json::from_str(&self.stdout).unwrap()
    }
}

/// `arguments` are separated by spaces.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .current_dir(directory)
        .env_remove("SALTMARSH_CONFIG")
        .env_remove("SALTMARSH_PASSPHRASE_FILE")
        .env("SALTMARSH_STATE_DIRECTORY", directory.join(STATE_DIRECTORY))
        .args(arguments.split_whitespace());
    command
}

pub fn run_command(directory: &Path, arguments: &str) -> Output {
    collect_output(&mut build_command(directory, arguments))
}

pub fn collect_output(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    Output {
        exit_code: (output.status.code())
            .unwrap_or_else(|| panic!("{command:?} has no exit code: {output:?}")),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Participant `i` of 4 owns accounts `250 * i` to `250 * i + 249`.
pub struct Network {
    pub cluster: LocalCluster,
    pub generated: GeneratedNetwork,
    pub directory: TempDir,
}

impl Network {
    pub fn generate(validator_count: usize, edit_spec: impl FnOnce(&mut NetworkSpec)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut spec = NetworkSpec::new(directory.path(), validator_count);
        spec.initial_balance = INITIAL_BALANCE;
        spec.parameters.block_interval_ms = 50;
        spec.parameters.checkpoint_interval_blocks = 16;
        spec.parameters.checkpoint_delay_blocks = 4;
        spec.node_config.storage.min_free_bytes = 0;
        edit_spec(&mut spec);
        let generated = generate_network(&spec).unwrap();
        let cluster = LocalCluster::new(&generated.layout, PROGRAM);
        Self {
            cluster,
            generated,
            directory,
        }
    }

    pub fn start(validator_count: usize) -> Self {
        let mut network = Self::generate(validator_count, |_| {});
        network.start_validators();
        network
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn start_validators(&mut self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_ready(TIMEOUT).unwrap();
    }

    /// Runs the program in the network's directory, where `client.toml` is that of participant 0.
    pub fn run_command(&self, arguments: &str) -> Output {
        run_command(self.directory.path(), arguments)
    }

    #[track_caller]
    pub fn get_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --json"))
            .parse_json(0)
    }

    pub fn get_balance(&self, account: u32) -> u64 {
        self.get_json(&format!("balance {account}"))["balance"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    }

    /// Downloads the proof of `subject` and returns the report of its offline verification.
    #[track_caller]
    pub fn verify_proof(&self, subject: &str) -> Value {
        self.run_command(&format!("proof {subject}"))
            .assert_result(0, "Wrote proof.bin");
        self.get_json("verify proof.bin --genesis genesis.json")
    }
}
