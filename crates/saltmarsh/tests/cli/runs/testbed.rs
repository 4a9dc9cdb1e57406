//! A validator behind a [`Proxy`], and hosts that pay files as participant 0.
//!
//! The first component of a file's path names its host, which has its own state directory.

use std::any::Any;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use saltmarsh_api::FeedEntry;
use saltmarsh_client::Participant;
use saltmarsh_devnet::{LocalCluster, NetworkLayout, NetworkSpec};
use saltmarsh_node::NodeConfig;
use saltmarsh_types::{Height, Outcome};
use tokio::runtime::Runtime;

use super::proxy::{HeldBatch, Proxy};
use crate::disk_loss::parse_field;
use crate::outbox::read_feed;
use crate::support::{Network, Output, TIMEOUT, build_command, wait_until};

pub const HEADER: &str = "payer,payee,amount_minor_units,EndToEndId,note,value date";
pub const MONTH_HOURS: u64 = 720;
const PROGRAM: &str = env!("CARGO_BIN_EXE_saltmarsh");
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const RESERVE_ACCOUNT: u32 = 249;

pub type ResultsRow = std::collections::HashMap<String, String>;

pub struct Testbed {
    pub proxy: Proxy,
    pub directory: PathBuf,
    cluster: LocalCluster,
    runtime: Runtime,
    clock_offset_hours: u64,
    /// Keeps the directory and the ports.
    _owner: Box<dyn Any>,
}

impl Testbed {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(edit_spec: impl FnOnce(&mut NetworkSpec)) -> Self {
        let network = Network::generate(1, |spec| {
            spec.parameters.block_interval_ms = 10;
            edit_spec(spec);
        });
        Self::start_in(network.directory.path().into(), network)
    }

    /// `directory` has a network of one stopped validator.
    pub fn start_in(directory: PathBuf, owner: impl Any) -> Self {
        let layout = NetworkLayout::new(&directory);
        let config = NodeConfig::load(&layout.get_node_config_file(0)).unwrap();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let proxy = runtime.block_on(Proxy::start(format!(
            "http://{}",
            config.api.listen_address
        )));
        let text = fs::read_to_string(directory.join("client.toml")).unwrap();
        let mut client_config: toml::Table = text.parse().unwrap();
        let endpoint = client_config["endpoint"][0].as_table_mut().unwrap();
        endpoint.insert("url".into(), proxy.url.as_str().into());
        fs::write(directory.join("proxy.toml"), client_config.to_string()).unwrap();
        let mut testbed = Self {
            proxy,
            directory,
            cluster: LocalCluster::new(&layout, PROGRAM),
            runtime,
            clock_offset_hours: 0,
            _owner: Box::new(owner),
        };
        testbed.start_validator();
        testbed
    }

    fn start_validator(&mut self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_ready(TIMEOUT).unwrap();
        self.finalize_block();
    }

    fn list_clock_variables(&self) -> [(&str, String); 3] {
        [
            ("LD_PRELOAD", FAKETIME_LIBRARY.into()),
            ("FAKETIME", format!("+{}h", self.clock_offset_hours)),
            ("DONT_FAKE_MONOTONIC", "1".into()),
        ]
    }

    /// Advances the clocks of the validator and of all later commands.
    pub fn advance_time(&mut self, hours: u64) {
        self.cluster.stop_all();
        self.clock_offset_hours += hours;
        let variables =
            (self.list_clock_variables()).map(|(name, value)| format!("{name}='{value}'"));
        let script = format!(
            "#!/bin/sh\n{} exec '{PROGRAM}' \"$@\"\n",
            variables.join(" ")
        );
        self.write_file("node.txt", script);
        // A concurrent fork could inherit a writable descriptor of this process, which causes ETXTBSY.
        self.run_tool("install node.txt node.sh");
        (self.cluster).set_command(0, self.directory.join("node.sh"), &[""; 0]);
        self.start_validator();
    }

    /// Returns the height of a block that is in the backup.
    pub fn back_up_validator(&mut self) -> Height {
        let height = self.finalize_block();
        self.cluster.stop_all();
        self.run_validator_command("backup backup");
        self.start_validator();
        height
    }

    pub fn stop_validator(&mut self) {
        self.cluster.stop_all();
    }

    /// Restarts the network from the backup, which reverses all later blocks.
    pub fn restart_with_data_loss(&mut self) {
        self.cluster.stop_all();
        self.run_tool("rm -r validators/0/data");
        self.run_tool("mv backup validators/0/data");
        self.run_validator_command("recover report");
        let plan = self.run_validator_command("recover plan 0.report");
        let digest = parse_field(&plan, "Restart block");
        self.run_validator_command(&format!(
            "recover sign 0.report --block {digest} --accept-data-loss"
        ));
        self.run_validator_command("recover finish 0.vote");
        self.start_validator();
    }

    #[track_caller]
    fn run_validator_command(&self, arguments: &str) -> Output {
        self.run_command(&format!(
            "validator --config validators/0/node.toml {arguments}"
        ))
    }

    #[track_caller]
    pub fn run_tool(&self, command_line: &str) {
        let mut words = command_line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        let status = command.args(words).current_dir(&self.directory).status();
        assert!(status.unwrap().success(), "{command_line}");
    }

    pub fn spawn_command(&self, state_directory: &str, arguments: &str) -> Child {
        let mut command = build_command(&self.directory, arguments);
        if self.clock_offset_hours > 0 {
            command.envs(self.list_clock_variables());
        }
        command.env(
            "SALTMARSH_STATE_DIRECTORY",
            self.directory.join(state_directory),
        );
        command
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command.spawn().unwrap()
    }

    /// Runs a command that must succeed, without the proxy.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Output {
        let output = wait_for_output(self.spawn_command("operator", arguments));
        output.assert_result(0, "");
        output
    }

    pub fn finalize_block(&self) -> Height {
        let output = self.run_command("transfer --from 0 --to 0 --amount 0 --json");
        Height(output.parse_json(0)["height"].as_u64().unwrap())
    }

    /// Moves the whole balance of `payer` away.
    pub fn drain_account(&self, payer: u32) {
        let account = self
            .run_command(&format!("balance {payer} --json"))
            .parse_json(0);
        let amount = account["balance"].as_str().unwrap();
        self.run_command(&format!(
            "transfer --from {payer} --to {RESERVE_ACCOUNT} --amount {amount}"
        ));
    }

    pub fn fund_account(&self, payer: u32) {
        self.run_command(&format!(
            "transfer --from {RESERVE_ACCOUNT} --to {payer} --amount 10000"
        ));
    }

    /// Hides every block so far from the hosts, and returns a height that covers them.
    pub fn prune_blocks(&self) -> Height {
        let height = self.finalize_block();
        self.proxy.hide_blocks(height);
        self.finalize_block();
        height
    }

    pub fn write_file(&self, path: &str, contents: impl AsRef<[u8]>) {
        let path = self.directory.join(path);
        fs::create_dir_all(path.with_file_name("")).unwrap();
        fs::write(path, contents).unwrap();
    }

    /// `lines` are separated by `|`.
    pub fn write_lines(&self, path: &str, lines: &str) {
        self.write_file(path, lines.replace('|', "\n") + "\n");
    }

    /// `arguments` begin with the path of the file.
    pub fn spawn_file(&self, arguments: &str) -> Child {
        let host_name = arguments.split('/').next().unwrap();
        let arguments = format!("transfer --config proxy.toml --file {arguments}");
        self.spawn_command(&format!("{host_name}/state"), &arguments)
    }

    /// Writes `rows` under [`HEADER`]. `arguments` begin with the path and the run ID.
    pub fn spawn_rows(&self, arguments: &str, rows: &str) -> Child {
        let (path, arguments) = arguments.split_once(' ').unwrap();
        self.write_lines(path, &format!("{HEADER}|{rows}"));
        let amounts = rows.split('|').map(|row| row.split(',').nth(2).unwrap());
        let total: u64 = amounts.map(|amount| amount.parse::<u64>().unwrap()).sum();
        self.spawn_file(&format!(
            "{path} --expect-total {} --run-id {arguments}",
            format_amount(total)
        ))
    }

    /// Like [`Self::spawn_rows`], and waits for the command.
    pub fn pay_rows(&self, arguments: &str, rows: &str) -> Output {
        wait_for_output(self.spawn_rows(arguments, rows))
    }

    pub fn pay_file(&self, arguments: &str) -> Output {
        wait_for_output(self.spawn_file(arguments))
    }

    /// Waits until each of `runs` has exited or has a held batch.
    pub fn wait_for_batches(&self, runs: &mut [Child]) -> Vec<HeldBatch> {
        wait_until(|| {
            let statuses = runs.iter_mut().map(|run| run.try_wait().unwrap());
            statuses.filter(Option::is_none).count() <= self.proxy.count_held_batches()
        });
        self.proxy.take_held_batches()
    }

    pub fn release_batches(&self, batches: Vec<HeldBatch>) {
        for batch in batches {
            self.runtime.block_on(self.proxy.release_batch(batch));
        }
    }

    /// Pays files so that each has signed its first batch before any executes. Returns their exit codes.
    pub fn pay_together<const N: usize>(&self, files: [(&str, &str); N]) -> [i32; N] {
        self.proxy.hold_batches(0);
        let mut runs = files.map(|(arguments, rows)| self.spawn_rows(arguments, rows));
        let batches = self.wait_for_batches(&mut runs);
        assert_eq!(batches.len(), N, "a command ended before its first batch");
        self.release_batches(batches);
        runs.map(|run| wait_for_output(run).exit_code)
    }

    /// Kills a new run after its registration, and returns the signed batch of its rows.
    pub fn kill_run(&self, arguments: &str, rows: &str) -> Vec<HeldBatch> {
        self.proxy.hold_batches(1);
        let mut runs = [self.spawn_rows(arguments, rows)];
        let batches = self.wait_for_batches(&mut runs);
        let [mut run] = runs;
        run.kill().unwrap();
        let output = run.wait_with_output().unwrap();
        assert_eq!(batches.len(), 1, "{output:?}");
        batches
    }

    /// Returns the reference log of participant 0.
    pub fn list_attempts(&self) -> Vec<FeedEntry> {
        let mut entries = self.runtime.block_on(async {
            let participant = Participant::from_config_file(self.directory.join("client.toml"));
            read_feed(&participant.unwrap()).await
        });
        entries.retain(|entry| {
            let is_logged = matches!(entry.outcome, Outcome::Settled | Outcome::InsufficientFunds);
            is_logged && entry.participant.0 == 0 && entry.reference.is_some()
        });
        entries
    }

    /// Asserts the settled amounts to `payee` in the feed, in ascending order.
    #[track_caller]
    pub fn assert_paid(&self, payee: u32, expected: &[u64]) {
        let entries = self.list_attempts().into_iter();
        let settled = entries.filter(|entry| entry.payee.0 == payee && entry.outcome.is_settled());
        let mut amounts = Vec::from_iter(settled.map(|entry| entry.amount));
        amounts.sort_unstable();
        assert_eq!(amounts, expected, "the payments to account {payee}");
    }

    pub fn count_attempts(&self, payee: u32) -> usize {
        (self.list_attempts().iter())
            .filter(|entry| entry.payee.0 == payee)
            .count()
    }

    /// Returns the results of the file at `path`, or no rows if it has none.
    pub fn read_results(&self, path: &str) -> Vec<ResultsRow> {
        let path = self
            .directory
            .join(Path::new(path).with_extension("results.csv"));
        let Ok(text) = fs::read_to_string(path) else {
            return Vec::new();
        };
        let text = text.trim_start_matches('\u{feff}').as_bytes();
        let mut reader =
            (csv::ReaderBuilder::new().delimiter(text["line".len()])).from_reader(text);
        reader.deserialize().map(Result::unwrap).collect()
    }

    #[track_caller]
    pub fn assert_statuses(&self, path: &str, expected: &[&str]) {
        let results = self.read_results(path);
        assert_eq!(
            Vec::from_iter(results.iter().map(|row| &row["status"])),
            expected
        );
    }
}

pub fn format_amount(minor_units: u64) -> String {
    format!("{}.{:02}", minor_units / 100, minor_units % 100)
}

pub fn wait_for_output(child: Child) -> Output {
    let output = child.wait_with_output().unwrap();
    Output {
        exit_code: output.status.code().expect("a signal ended the command"),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}
