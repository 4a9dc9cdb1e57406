//! Signals, exit codes and logs of the `node` command, under the process supervisor.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use saltmarsh_devnet::{LocalCluster, NetworkSpec, PortReservation, generate_network};
use saltmarsh_node::{LogFormat, NodeConfig};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_saltmarsh");
const TIMEOUT: Duration = Duration::from_secs(60);

fn build_spec(directory: &TempDir, validator_count: usize) -> NetworkSpec {
    let mut spec = NetworkSpec::new(directory.path(), validator_count);
    spec.node_config.storage.min_free_bytes = 0;
    spec.node_config.log.format = LogFormat::Json;
    spec
}

#[test]
fn restarts_after_sigkill_and_exits_cleanly_on_sigterm() {
    let directory = TempDir::new().unwrap();
    let network = generate_network(&build_spec(&directory, 2)).unwrap();
    let mut cluster = LocalCluster::new(&network.layout, PROGRAM);
    // The children must outlive the thread that started them.
    std::thread::scope(|scope| scope.spawn(|| cluster.start_all().unwrap()).join().unwrap());
    cluster.wait_until_ready(TIMEOUT).unwrap();
    let process_id = cluster.get_process_id(1);
    cluster.restart_validator(1).unwrap();
    assert_ne!(cluster.get_process_id(1), process_id);
    cluster.wait_until_ready(TIMEOUT).unwrap();

    cluster.pause_validator(0);
    assert!(
        cluster
            .stop_all()
            .iter()
            .all(|status| status.unwrap().success())
    );
    let log = fs::read_to_string(network.layout.get_log_file(0)).unwrap();
    let events: Vec<serde_json::Value> = log
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect();
    assert_eq!(events.last().unwrap()["message"], "the validator stopped");
}

#[test]
fn reports_the_exit_code_and_log_of_a_validator_whose_port_is_taken() {
    let directory = TempDir::new().unwrap();
    let network = generate_network(&build_spec(&directory, 1)).unwrap();
    let config = NodeConfig::load(&network.layout.get_node_config_file(0)).unwrap();
    let _listener = TcpListener::bind(config.api.listen_address).unwrap();
    let mut cluster = LocalCluster::new(&network.layout, PROGRAM);
    cluster.start_all().unwrap();
    let message = cluster.wait_until_ready(TIMEOUT).unwrap_err().to_string();
    assert!(
        message.contains("exit status: 71") && message.contains("api.listen_address"),
        "{message}"
    );
}

#[test]
fn probes_readiness_over_tls() {
    let directory = TempDir::new().unwrap();
    let reservation = PortReservation::new(2).unwrap();
    let mut endpoints = reservation.list_endpoints();
    endpoints[0]
        .api_listen_address
        .set_ip(Ipv4Addr::UNSPECIFIED.into());
    let network = generate_network(&NetworkSpec {
        endpoints: Some(endpoints),
        ..build_spec(&directory, 1)
    })
    .unwrap();
    let config_file = network.layout.get_node_config_file(0);
    let mut config = NodeConfig::load(&config_file).unwrap();
    assert!(config.api.tls_certificate_file.is_some());
    config.api.listen_address.set_ip(Ipv4Addr::LOCALHOST.into());
    config.save(&config_file).unwrap();
    let mut cluster = LocalCluster::new(&network.layout, PROGRAM);
    cluster.start_all().unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn validators_exit_when_their_supervisor_is_killed() {
    let directory = TempDir::new().unwrap();
    let network = generate_network(&build_spec(&directory, 1)).unwrap();
    let config = NodeConfig::load(&network.layout.get_node_config_file(0)).unwrap();
    let wait_for_listener = |should_exist| {
        let deadline = Instant::now() + TIMEOUT;
        let is_reached = || TcpStream::connect(config.api.listen_address).is_ok() == should_exist;
        while !is_reached() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        is_reached()
    };
    let mut supervisor = Command::new(PROGRAM)
        .args(["devnet", "--validators", "1", "--output-directory"])
        .arg(directory.path())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let has_started = wait_for_listener(true);
    supervisor.kill().unwrap();
    supervisor.wait().unwrap();
    assert!(has_started);
    assert!(wait_for_listener(false));
}

fn build_limited_command(config_file: &Path, file_limit: usize) -> Command {
    let script = format!("ulimit -n {file_limit} && exec \"$0\" node --config \"$1\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, PROGRAM]).arg(config_file);
    command
}

#[test]
fn refuses_a_limit_of_open_files_that_cannot_work() {
    let directory = TempDir::new().unwrap();
    let network = generate_network(&build_spec(&directory, 4)).unwrap();
    let config_file = network.layout.get_node_config_file(0);
    let output = build_limited_command(&config_file, 256).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(78), "{message}");
    assert!(
        message.contains("is 256, expected at least 696") && message.contains("LimitNOFILE"),
        "{message}"
    );
}

#[cfg(target_os = "linux")]
#[test]
fn idle_connections_on_both_ports_leave_the_descriptors_of_storage() {
    const FILE_LIMIT: usize = 700;
    const MIN_FREE_COUNT: usize = 400;
    let directory = TempDir::new().unwrap();
    let network = generate_network(&build_spec(&directory, 1)).unwrap();
    let config_file = network.layout.get_node_config_file(0);
    let config = NodeConfig::load(&config_file).unwrap();
    let mut command = build_limited_command(&config_file, FILE_LIMIT);
    let mut validator = command.stderr(Stdio::null()).spawn().unwrap();
    let check_readiness = || {
        let (mut stream, mut response) = (
            TcpStream::connect(config.api.listen_address)?,
            String::new(),
        );
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(b"GET /health/ready HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut response)?;
        std::io::Result::Ok(response.contains("200 OK"))
    };
    let wait_until_ready = || {
        let deadline = Instant::now() + TIMEOUT;
        while !check_readiness().unwrap_or(false) {
            if Instant::now() > deadline {
                return Err(std::io::Error::other("the validator is not ready"));
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    };
    let count_descriptors = || {
        wait_until_ready()?;
        let mut streams = Vec::new();
        for address in [config.peer.listen_address, config.api.listen_address].repeat(350) {
            streams.push(TcpStream::connect(address)?);
        }
        // Each listener accepts in order, so its reaction to a further connection follows the others.
        let mut stream = TcpStream::connect(config.peer.listen_address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(b"no ClientHello")?;
        stream.read_to_end(&mut Vec::new())?;
        wait_until_ready()?;
        fs::read_dir(format!("/proc/{}/fd", validator.id())).map(Iterator::count)
    };
    let result = count_descriptors();
    validator.kill().unwrap();
    validator.wait().unwrap();
    let descriptor_count = result.unwrap();
    assert!(
        descriptor_count <= FILE_LIMIT - MIN_FREE_COUNT,
        "descriptor_count = {descriptor_count}"
    );
}
