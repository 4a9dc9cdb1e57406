//! Small versions of the shipped workloads, on real validator processes.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use parking_lot::Mutex;
use saltmarsh_bench::check::Analysis;
use saltmarsh_bench::clock::get_unix_ms;
use saltmarsh_bench::history::{History, HoldEnd, HoldObservation, HoldParty};
use saltmarsh_bench::workload::Workload;
use saltmarsh_devnet::{NetworkLayout, PortReservation};
use serde_json::Value;
use tempfile::TempDir;

use crate::get_workload_file;

const SMALL_NETWORK: [&str; 7] = [
    "network.validators=4",
    "network.accounts=200",
    "network.participants=3",
    "network.block_interval_ms=100",
    "traffic.reads_per_s=100",
    "traffic.batch_size={min=1,mean=5,max=50}",
    "phase=[{duration_s=5,transfers_per_s=250}]",
];

/// No term ends by itself during a test, not even the shorter one of a distant leader.
const LONG_TERMS: &str = "network.term_duration_ms=600000";

/// The validator that leads when the load starts has the first fault.
const FAULTY_LEADER: [&str; 5] = [
    LONG_TERMS,
    "fault.0.at_s=0",
    "fault.0.validators=0",
    "fault.0.include_leader=true",
    "phase.0.duration_s=8",
];

/// Concurrent clusters would starve each other on 2 cores.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

fn start_command(directory: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_saltmarsh-bench"));
    command
        .args(arguments)
        .current_dir(directory)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[track_caller]
fn assert_success(child: Child) {
    let output = child.wait_with_output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stderr, output.stdout].concat())
    );
}

/// Runs the `run` or `generate` command in `arguments` for the small version of a workload.
fn execute_workload(arguments: &[&str], name: &str, overrides: &[&str]) -> TempDir {
    let (directory, workload_file) = (TempDir::new().unwrap(), get_workload_file(name));
    let mut arguments = [
        arguments,
        &[workload_file.to_str().unwrap(), "--output-directory=output"],
    ]
    .concat();
    arguments.extend(
        SMALL_NETWORK
            .iter()
            .chain(overrides)
            .flat_map(|assignment| ["--set", assignment]),
    );
    assert_success(start_command(directory.path(), &arguments));
    directory
}

struct CompletedRun {
    report: Value,
    history: History,
    directory: TempDir,
}

impl CompletedRun {
    /// Asserts what holds for every workload of this file.
    fn load(directory: TempDir) -> Self {
        let report: Value =
            saltmarsh_node::read_json(&directory.path().join("output/report.json")).unwrap();
        assert_eq!(report["passed"], true);
        assert_eq!(report["warnings"], Value::Array(Vec::new()));
        assert_eq!(
            report["transfers"]["acknowledged"],
            report["transfers"]["submitted"]
        );
        for kind in ["header", "balance", "supply"] {
            assert!(
                report["reads"][kind]["count"].as_u64() > Some(0),
                "{report:#}"
            );
        }
        for fault in report["faults"].as_array().unwrap() {
            assert!(
                fault["validator_count"].as_u64() > Some(0) && fault["action_count"] != 0,
                "the fault had no effect, as when a leader loses its term first: {fault:#}\n{:#}",
                report["leadership"]
            );
        }
        Self {
            report,
            history: History::load(&[directory.path().into()]).unwrap(),
            directory,
        }
    }

    fn read_log(&self, validator: usize) -> String {
        let name = format!("output/logs/validator-{validator}.log");
        std::fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    /// Returns the largest increase of a counter among the honest validators.
    fn get_counter(&self, name: &str) -> u64 {
        self.report["per_validator"]["counters"][name]["max"]
            .as_u64()
            .unwrap_or(0)
    }

    /// Asserts that the only validator of the fault at `fault_index` led while that was active: one
    /// of its blocks became final, or a vote to end its term was cast. Returns that validator.
    #[track_caller]
    fn assert_faulty_leader(&self, fault_index: usize) -> usize {
        let history = &self.history;
        let mut changes = history.fault_changes.iter();
        let onset = changes
            .find(|change| change.fault_index == fault_index && change.is_active)
            .unwrap();
        let validator = *onset.validators.first().unwrap();
        let has_final_block = history.finalizations.iter().any(|block| {
            let start = history
                .term_starts
                .iter()
                .rfind(|start| start.proposed_us <= block.proposed_us);
            block.proposed_us > onset.time_us
                && start.is_some_and(|start| start.leader == validator)
        });
        let mut votes = history.term_end_votes.iter();
        assert!(
            has_final_block
                || votes.any(|vote| vote.leader == validator && vote.time_us > onset.time_us),
            "validator {validator} did not lead: {:#}",
            self.report["leadership"]
        );
        validator
    }

    /// Asserts that the faulty leader's term failed, and that an honest validator found `cause`.
    #[track_caller]
    fn assert_replacement(&self, cause: &str) {
        let validator = self.assert_faulty_leader(0);
        let leadership = &self.report["leadership"];
        let demoted_validators = leadership["demoted_validators"].as_array().unwrap();
        assert!(
            demoted_validators.contains(&validator.into())
                && leadership["failed_term_count"].as_u64() > Some(0)
                && leadership["term_end_causes"][cause].as_u64() > Some(0),
            "{leadership:#}"
        );
    }
}

fn run_workload(name: &str, overrides: &[&str]) -> CompletedRun {
    run_workload_with(&["run"], name, overrides)
}

fn run_workload_with(arguments: &[&str], name: &str, overrides: &[&str]) -> CompletedRun {
    let _guard = CLUSTER_LOCK.lock();
    let directory = execute_workload(arguments, name, overrides);
    let mut entries = directory.path().join("output").read_dir().unwrap();
    assert!(!entries.any(|entry| {
        entry
            .unwrap()
            .file_name()
            .to_string_lossy()
            .starts_with("data-")
    }));
    CompletedRun::load(directory)
}

/// The first leader has `behavior` throughout the load.
fn run_behavior(behavior: &str) -> CompletedRun {
    let behavior = format!("fault.0.behavior={behavior}");
    let run = run_workload("attack", &[&FAULTY_LEADER[..], &[&behavior]].concat());
    run.assert_faulty_leader(0);
    run
}

/// On the standard WAN, the first leader has the behavior of `overrides` throughout the load.
fn run_attack(overrides: &[&str]) -> CompletedRun {
    let run = run_workload_with(
        &["run", "--wan"],
        "attack",
        &[overrides, &FAULTY_LEADER].concat(),
    );
    run.assert_faulty_leader(0);
    run
}

#[test]
fn wan_delays_finality_and_supports_loss_and_partitions() {
    let overrides = [
        "links.loss_percent=2",
        "traffic.feed_consumers=2",
        "traffic.feed_start_s=1",
        "fault=[{at_s=1,duration_s=2,kind='partition',validators='0-1'}]",
    ];
    let report = run_workload_with(&["run", "--wan"], "reference", &overrides).report;
    // The fastest quorum, us-east, us-west and europe, needs two hops of at least 40 ms.
    assert!(report["finality_latency_ms"]["p50"].as_f64() >= Some(80.0));
    assert!(report["max_finality_gap_ms"].as_f64() > Some(1000.0));
    assert!(report["reads"]["balance"]["latency_ms"]["p50"].as_f64() >= Some(2.0));
    assert!(report["feed_catch_up_ms"]["p50"].as_f64() >= Some(2.0));
    assert!(report["emulator"]["loss_drop_count"].as_u64() > Some(0));
    assert!(report["emulator"]["lateness_ms"]["max"].as_f64() > Some(0.0));
    assert!(report["per_validator"]["sent_packets_per_block"]["median"].as_u64() >= Some(3));
    assert!(report["client_count"].as_u64() >= Some(3));
    assert_eq!(report["machines"]["mtu_bytes"], 1500);
    assert!(report["phases"][0]["attempts_per_batch"].as_f64() >= Some(1.0));
    for pointer in ["/generators/threads/load/computing", "/generators/total"] {
        assert!(
            report["cpu_us_per_transfer"]
                .pointer(pointer)
                .unwrap()
                .as_f64()
                > Some(0.0)
        );
    }
}

#[test]
fn wan_survives_a_request_flood() {
    let run = run_attack(&["fault.0.behavior=request_flood"]);
    assert!(run.get_counter("refused_repair_requests") > 0);
}

#[test]
fn wan_survives_a_byte_flood() {
    run_attack(&["fault.0.behavior=byte_flood"]);
}

#[test]
fn wan_survives_a_pulsed_flood() {
    run_attack(&["fault.0.behavior=pulsed_flood"]);
}

#[test]
fn wan_survives_censorship_of_one_participant() {
    run_attack(&["fault.0.behavior=censor", "fault.0.participants=1"]);
}

#[test]
fn wan_survives_withheld_shards() {
    assert!(run_attack(&["fault.0.behavior=withhold_shards"]).get_counter("repair_requests") > 0);
}

#[test]
fn wan_survives_oversized_blocks() {
    let run = run_attack(&["fault.0.behavior=oversized_block"]);
    let blocks = &run.history.clients[0].blocks;
    assert!(blocks.iter().any(|block| block.padding_count > 0));
}

#[test]
fn wan_survives_a_slow_leader_that_withholds_votes() {
    let faults = "fault=[{at_s=0,kind='byzantine',validators='0',behavior='slow_leader'},\
                  {at_s=0,kind='byzantine',validators='0',behavior='withhold_votes'}]";
    run_attack(&[faults]);
}

#[test]
fn wan_replaces_a_silent_leader() {
    run_attack(&["fault.0.behavior=silent_leader"]).assert_replacement("proposal_timeout");
}

#[test]
fn runs_protocol_version_1_on_a_generated_chain() {
    let run = run_workload(
        "reference",
        &["network.protocol_version=1", "network.history_blocks=2"],
    );
    // Each block has a term of its own.
    let terms = &run.history.term_starts;
    assert!(terms.len() + 1 >= run.history.clients[0].blocks.len());
}

#[test]
fn reference_workload_checks_rejections_duplicates_and_proofs() {
    let overrides = [
        "network.initial_balance=20000",
        "network.verify_cost_us=300",
        "traffic.duplicate_ratio=0.2",
        "traffic.invalid_signature_ratio=0.1",
    ];
    let run = run_workload("reference", &overrides);
    assert!(
        run.history
            .list_submissions()
            .any(|submission| submission.is_duplicate)
    );
    assert!(run.report["failed_attempts"]["invalid_signature"].as_u64() > Some(0));
    assert!(run.report["max_proof_bytes"].as_u64() > Some(0));
    for figure in [
        "sent_bytes_per_block",
        "vote_verifications_per_block",
        "cpu_ms_per_block",
        "peak_rss_bytes",
    ] {
        assert!(
            run.report["per_validator"][figure]["median"].as_f64() > Some(0.0),
            "{figure}"
        );
    }
}

#[test]
fn survives_an_outage_and_a_paused_leader() {
    let faults = "fault=[{at_s=0.5,duration_s=1.5,kind='kill',validators='0'},\
                  {at_s=3,duration_s=1,kind='pause',validators='next_leaders:1'}]";
    let run = run_workload(
        "outage",
        &[
            faults,
            "phase.0.duration_s=7",
            "contention=[{at_s=5,duration_s=0.5,thread_count=1}]",
        ],
    );
    assert!(run.report["reads"]["failed"]["count"].as_u64() > Some(0));
}

#[test]
fn survives_a_partition_and_a_restart_of_all_validators() {
    let faults = "fault=[{at_s=0.5,duration_s=4,kind='partition',validators='0-1'},\
                  {at_s=6,duration_s=0.2,kind='kill',validators='all'}]";
    let run = run_workload("partition_restart", &[faults, "phase.0.duration_s=8"]);
    assert!(
        run.report["max_finality_gap_ms"].as_f64() > Some(2000.0),
        "the partition did not stop finality"
    );
}

#[test]
fn suspends_a_sender_of_junk_signatures() {
    assert!(run_behavior("junk_signatures").get_counter("suspensions") > 0);
}

#[test]
fn rejects_invalid_blocks() {
    let run = run_behavior("invalid_block");
    assert!(run.get_counter("invalid_blocks") > 0);
    run.assert_replacement("invalid_block");
}

#[test]
fn survives_combined_byzantine_behaviors_with_short_terms() {
    let assignments = [(0, 7), (1, 8), (2, 9), (3, 9), (4, 7), (5, 8), (6, 8)];
    let overrides: Vec<_> = assignments
        .iter()
        .flat_map(|(index, validator)| {
            [
                format!("fault.{index}.validators={validator}"),
                format!("fault.{index}.at_s=0"),
            ]
        })
        .chain([
            "network.validators=10".into(),
            "network.term_duration_ms=100".into(),
            "phase.0.duration_s=20".into(),
        ])
        .collect();
    let run = run_workload(
        "byzantine",
        &Vec::from_iter(overrides.iter().map(String::as_str)),
    );
    assert!(
        run.read_log(0)
            .contains("signed conflicting votes validator=7")
    );
    assert!(run.get_counter("refused_repair_requests") > 0);
}

#[test]
fn survives_combined_byzantine_behaviors() {
    // Three leaders in turn become faulty. The first two are replaced before the next onset.
    let assignments = [(0, 0), (1, 1), (2, 2), (3, 2), (4, 0), (5, 1), (6, 1)];
    let overrides: Vec<_> = assignments
        .iter()
        .flat_map(|(index, role)| {
            [
                format!("fault.{index}.validators={role}"),
                format!("fault.{index}.at_s={}", 5 * role),
                format!("fault.{index}.include_leader=true"),
            ]
        })
        .chain([
            "network.validators=10".into(),
            LONG_TERMS.into(),
            "phase.0.duration_s=20".into(),
        ])
        .collect();
    let run = run_workload(
        "byzantine",
        &Vec::from_iter(overrides.iter().map(String::as_str)),
    );
    let faulty_validators = [0, 1, 2].map(|index| run.assert_faulty_leader(index));
    let honest_validator = (0..10).find(|validator| !faulty_validators.contains(validator));
    let expected = format!(
        "signed conflicting votes validator={}",
        faulty_validators[0]
    );
    assert!(run.read_log(honest_validator.unwrap()).contains(&expected));
    assert!(run.get_counter("refused_repair_requests") > 0);
}

#[test]
fn recovers_from_wiped_and_rolled_back_disks() {
    let faults = "fault=[{at_s=2,duration_s=0.2,kind='wipe_disk',validators='0'},\
                  {at_s=2,duration_s=0.2,kind='rollback_disk',validators='1'}]";
    let run = run_workload("disks", &[faults, "network.validators=7"]);
    for validator in [0, 1] {
        let log = run.read_log(validator);
        assert!(
            log.contains("recovery from the lost WAL is complete"),
            "{log}"
        );
    }
}

#[test]
fn rejoins_a_generated_chain_with_an_empty_and_an_old_disk() {
    let overrides = [
        "network.validators=7",
        "network.empty_history_blocks=300",
        "network.history_blocks=10",
        "network.checkpoint_interval_blocks=16",
        "traffic.batch_size={min=1,mean=100,max=1000}",
        "phase.0.transfers_per_s=2000",
        "fault=[{at_s=1,duration_s=0.2,kind='wipe_disk',validators='0'},\
         {at_s=0,duration_s=1,kind='old_disk',validators='1',disk_age_blocks=250}]",
    ];
    let run = run_workload("rejoin", &overrides);
    assert_eq!(run.history.clients[0].blocks[0].height, 311);
}

#[test]
fn separate_parts_produce_one_report() {
    let _guard = CLUSTER_LOCK.lock();
    let reservations = std::iter::repeat_with(|| PortReservation::new(8).unwrap());
    let reservation = reservations
        .take(100)
        .find(|reservation| reservation.ports()[7] == reservation.ports()[0] + 7)
        .unwrap();
    let (hosts, base_port) = (
        ["127.0.0.1", "127.0.0.2"],
        reservation.ports()[0].to_string(),
    );
    let arguments = [
        "generate",
        "--hosts",
        &hosts.join(","),
        "--base-port",
        &base_port,
    ];
    let directory = execute_workload(&arguments, "reference", &["network.history_blocks=1"]);

    let start_at = format!("--start-at={}", get_unix_ms() / 1000 + 10);
    let [validator_hosts, load_hosts] = ["host", "load"].map(|command| {
        hosts.map(|host| {
            start_command(
                directory.path(),
                &[
                    command,
                    "output",
                    &start_at,
                    "--hosts",
                    host,
                    "--output-directory",
                    &format!("output/{host}"),
                ],
            )
        })
    });
    load_hosts.into_iter().for_each(assert_success);
    for child in validator_hosts {
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&child),
            rustix::process::Signal::TERM,
        )
        .unwrap();
        assert_success(child);
    }
    let check_arguments = ["check", "output", ".", "--output-directory=output"];
    assert_success(start_command(directory.path(), &check_arguments));
    let run = CompletedRun::load(directory);
    assert_eq!(run.history.starts.len(), 4);

    let directory = run.directory.path();
    std::fs::remove_file(directory.join("output/127.0.0.2/history-host-1.jsonl.zst")).unwrap();
    let output = start_command(directory, &check_arguments)
        .wait_with_output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the record is incomplete"));
    assert!(!directory.join("output/report.json").exists());
}

#[test]
fn both_banks_learn_each_hold_outcome_and_the_check_detects_altered_records() {
    let _guard = CLUSTER_LOCK.lock();
    let overrides = ["traffic.feed_consumers=3", "phase.0.duration_s=2"];
    let run = CompletedRun::load(execute_workload(&["run"], "held_payments", &overrides));
    let find_index = |is_payee: bool, is_expected: fn(&HoldEnd) -> bool| {
        let index = run.history.holds.iter().position(|hold| {
            (hold.party == HoldParty::Payee) == is_payee
                && hold.result.as_ref().is_ok_and(is_expected)
        });
        index.unwrap()
    };
    let accepted_index = find_index(false, |end| matches!(end, HoldEnd::Accepted(_)));
    let rejected_index = find_index(true, |end| matches!(end, HoldEnd::Rejected(..)));
    let directory = run.directory.path().join("output");
    let workload = Workload::load(&directory.join("resolved-workload.toml"), &[]).unwrap();
    let genesis =
        saltmarsh_node::read_json(&NetworkLayout::new(&directory).get_genesis_file()).unwrap();
    let assert_violation = |expected: &str, alter_holds: &dyn Fn(&mut Vec<HoldObservation>)| {
        let mut history = run.history.clone();
        alter_holds(&mut history.holds);
        let analysis = Analysis::new(&workload, &genesis, &history).unwrap();
        let messages = analysis.find_violations().list_messages();
        assert!(
            matches!(&messages[..], [message] if message.contains(expected)),
            "{messages:?}"
        );
    };
    assert_violation("got Ok(Expired)", &|holds| {
        holds[accepted_index].result = Ok(HoldEnd::Expired)
    });
    assert_violation("got Ok(Accepted", &|holds| {
        holds[rejected_index].result = holds[accepted_index].result.clone()
    });
    assert_violation("never submitted", &|holds| {
        drop(holds.remove(rejected_index))
    });
}
