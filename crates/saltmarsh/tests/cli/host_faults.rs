//! A suspend, a slow or damaged disk and a forbidden TCP algorithm, as `host_faults.c` emulates them.

use std::fs;
use std::process::Command;

use saltmarsh_client::{Client, ValidatorId};
use serde_json::Value;

use crate::support::{Network, wait_until};

const SUSPEND_DURATION_S: u64 = 8 * 3600;

/// Returns four validators, of which the first `faulty_count` have the faults.
fn generate_network(faulty_count: usize) -> Network {
    let mut network = Network::generate(4, |_| {});
    let library = network.get_path("host_faults.so");
    let mut command = Command::new("cc");
    command
        .arg(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/cli/host_faults.c"
        ))
        .arg(format!("-DFAULT_DIRECTORY={:?}", network.directory.path()))
        .arg(format!("-DSUSPEND_DURATION_S={SUSPEND_DURATION_S}"))
        .args(["-shared", "-fPIC", "-o"])
        .arg(&library);
    assert!(command.status().unwrap().success());
    let (script_file, program) = (network.get_path("node.sh"), env!("CARGO_BIN_EXE_saltmarsh"));
    let script = format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {program:?} \"$@\"\n");
    fs::write(network.get_path("node.txt"), script).unwrap();
    // A concurrent fork could inherit a writable descriptor of this process, which causes ETXTBSY.
    let mut command = Command::new("install");
    command.args([&network.get_path("node.txt"), &script_file]);
    assert!(command.status().unwrap().success());
    for index in 0..faulty_count {
        network.cluster.set_command(index, &script_file, &[""; 0]);
    }
    network
}

fn start_network(faulty_count: usize) -> Network {
    let mut network = generate_network(faulty_count);
    network.start_validators();
    network
}

fn get_height(network: &Network) -> u64 {
    network.get_json("block latest")["header"]["height"]
        .as_u64()
        .unwrap()
}

#[test]
fn transfer_after_a_suspend_has_the_current_time() {
    let network = start_network(4);
    let settle_transfer = || network.get_json("transfer --from 0 --to 700 --amount 1");
    let resumed_at_ms =
        settle_transfer()["timestamp_ms"].as_u64().unwrap() + 1000 * SUSPEND_DURATION_S;
    fs::write(network.get_path("suspend"), "").unwrap();
    // The blocks that were proposed before the suspend become final first.
    let min_height = get_height(&network) + 20;
    wait_until(|| get_height(&network) >= min_height);
    assert!(settle_transfer()["timestamp_ms"].as_u64() >= Some(resumed_at_ms));
}

#[test]
fn status_metrics_and_log_name_a_blocked_disk() {
    let network = start_network(1);
    let get_status = || {
        let output = network.run_command("status --validator 0 --json");
        serde_json::from_str::<Value>(&output.stdout).unwrap_or_default()
    };
    let read_log = || fs::read_to_string(network.generated.layout.get_log_file(0)).unwrap();
    fs::write(network.get_path("blocked-sync"), "").unwrap();
    wait_until(|| {
        let status = get_status();
        let reason = status["reason"].to_string();
        status["is_voting"] == false
            && reason.contains("the disk of data_directory has not completed a sync")
            && !reason.contains("4 of 4 connected")
            && read_log().contains("the disk is blocked")
    });
    let client = Client::from_config_file(network.get_path("client.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let metrics = runtime.block_on(client.pin_validator(ValidatorId(0)).get_metrics());
    assert!(metrics.unwrap().contains("\nsaltmarsh_voting 0"));

    fs::remove_file(network.get_path("blocked-sync")).unwrap();
    wait_until(|| {
        let status = get_status();
        status["is_voting"] == true
            && status["readiness"] == "ready"
            && read_log().contains("the disk responds again")
    });
}

#[test]
fn governance_refuses_a_view_timeout_below_the_measured_latency() {
    let network = start_network(4);
    fs::write(network.get_path("slow-sync"), "").unwrap();
    let min_height = 2 * get_height(&network) + 10;
    wait_until(|| get_height(&network) >= min_height);
    for arguments in [
        "export validators",
        "governance propose --parameter view_timeout_ms=100",
        "governance approve proposal.json --administration-key administration/0.key",
        "governance approve proposal.json --administration-key administration/1.key",
        "governance approve proposal.json --administration-key administration/2.key",
    ] {
        network.run_command(arguments).assert_result(0, "");
    }
    network
        .run_command(
            "governance submit proposal.json approval-0.json approval-1.json approval-2.json",
        )
        .assert_result(1, "view_timeout_ms 100 is below the median");
}

#[test]
fn backup_copies_by_sector_after_a_read_error() {
    let mut network = start_network(0);
    network.settle_transfer();
    network.cluster.stop_all();
    fs::create_dir(network.get_path("failed-copy")).unwrap();
    let output = Command::new(network.get_path("node.sh"))
        .args("validator --config validators/0/node.toml backup copy".split(' '))
        .current_dir(network.directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(network.get_path("failed-copy/called").exists());
    let read_stored_height = || {
        let output = network.run_validator_command(0, "recover report");
        let mut lines = output.stdout.lines();
        lines
            .find(|line| line.starts_with("Stored height"))
            .unwrap()
            .to_owned()
    };
    let expected = read_stored_height();
    network.restore_backup(0, "copy");
    assert_eq!(read_stored_height(), expected);
}

#[test]
fn forbidden_tcp_algorithm_is_logged_once_with_its_remedy() {
    let mut network = generate_network(1);
    fs::write(network.get_path("forbidden-congestion-control"), "").unwrap();
    network.start_validators();
    let read_log = || fs::read_to_string(network.generated.layout.get_log_file(0)).unwrap();
    let count_warnings = |subject: &str| {
        let remedy = "net.ipv4.tcp_allowed_congestion_control (see deploy/60-saltmarsh.conf)";
        let is_warning = |line: &&str| line.contains(subject) && line.contains(remedy);
        read_log().lines().filter(is_warning).count()
    };
    let restarts_slow_start =
        fs::read("/proc/sys/net/ipv4/tcp_slow_start_after_idle").ok() != Some(b"0\n".into());
    wait_until(|| {
        ["peer connections", "idle API connection"].map(count_warnings)
            == [1, restarts_slow_start.into()]
    });
}
