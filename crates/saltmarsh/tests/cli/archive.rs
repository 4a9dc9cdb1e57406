//! Validators that share an archive and prune as early as they may, under load.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc::{TryRecvError, channel};

use rustix::process::{Pid, Signal, kill_process};
use saltmarsh_api::files::write_secret_file;
use saltmarsh_node::{ArchiveConfig, NodeConfig};
use saltmarsh_types::ParticipantId;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{INITIAL_BALANCE, Network, TIMEOUT, build_command, run_command, wait_until};

const WINDOW_BLOCKS: u64 = 1024;
const CREDENTIALS: &str = "access_key_id = 'test-key'\nsecret_access_key = 'test-secret'";

/// A MinIO process that serves a temporary directory on a free loopback port.
struct S3Server {
    process: Child,
    endpoint: String,
}

impl S3Server {
    fn start(directory: &Path) -> Self {
        let address = TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let process = Command::new("minio")
            .args(["server", "--quiet", &format!("--address={address}")])
            .arg("--certs-dir")
            .args([directory.join("certificates"), directory.join("buckets")])
            .envs([
                ("MINIO_ROOT_USER", "test-key"),
                ("MINIO_ROOT_PASSWORD", "test-secret"),
                ("MINIO_BROWSER", "off"),
                ("MINIO_UPDATE", "off"),
            ])
            .spawn()
            .expect("minio is installed");
        let server = Self {
            process,
            endpoint: format!("http://{address}"),
        };
        wait_until(|| TcpStream::connect(address).is_ok());
        server
    }

    fn set_paused(&self, is_paused: bool) {
        let signal = if is_paused {
            Signal::STOP
        } else {
            Signal::CONT
        };
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.process
            .kill()
            .and_then(|()| self.process.wait())
            .unwrap();
    }
}

impl Network {
    pub fn get_gauge(&self, index: usize, name: &str) -> u64 {
        let config = NodeConfig::load(&self.generated.layout.get_node_config_file(index)).unwrap();
        let mut stream = TcpStream::connect(config.api.listen_address).unwrap();
        let request = "GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n";
        stream.write_all(request.as_bytes()).unwrap();
        let prefix = format!("saltmarsh_{name} ");
        let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
        lines
            .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
            .expect(name)
    }

    /// The timeout applies to each 100 blocks, because a window takes long on a busy machine.
    pub fn wait_for_height(&self, height: u64) {
        for height in (0..height).step_by(100).chain([height]) {
            wait_until(|| self.get_gauge(0, "finalized_height") >= height);
        }
    }

    pub fn wait_for_pruning(&self, index: usize, height: u64) {
        self.wait_for_height((height + 1).next_multiple_of(WINDOW_BLOCKS));
        wait_until(|| self.get_gauge(index, "prune_height") > height);
    }

    /// A restart seals the open segment, which otherwise takes minutes.
    pub fn restart_validators(&mut self) {
        self.cluster.stop_all();
        self.start_validators();
    }

    /// A validator that obtained the block at `height` only after the restart would not seal it.
    pub fn seal_block(&mut self, height: u64) {
        for index in 0..self.cluster.validator_count() {
            wait_until(|| self.get_gauge(index, "executed_height") >= height);
        }
        self.restart_validators();
    }

    /// Checks every read of `payment`, the only transfer to account 700, on validator `index`.
    fn assert_payment(&self, index: usize, payment: &Value) {
        let (batch_id, height) = (payment["batch_id"].as_str().unwrap(), &payment["height"]);
        let get_json = |command: &str| self.get_json(&format!("{command} --validator {index}"));
        let proof = self.verify_proof(&format!("transfer {batch_id} --validator {index}"));
        assert!(proof.to_string().contains(batch_id));
        assert_eq!(&get_json(&format!("batch {batch_id}"))["height"], height);
        self.verify_proof(&format!("block {height} --validator {index}"));
        assert_eq!(get_json("feed --account 700")["batch_id"], batch_id);
        let statement = get_json("statement 700");
        assert_eq!(statement["entries"].as_array().unwrap().len(), 1);
        assert_eq!(
            statement["closing_balance"],
            (INITIAL_BALANCE + 5).to_string()
        );
    }
}

fn check_archive(archive: ArchiveConfig, audit_arguments: &str, set_unavailable: impl Fn(bool)) {
    let mut network = Network::generate(4, |spec| {
        spec.parameters.block_interval_ms = 5;
        spec.parameters.checkpoint_interval_blocks = 128;
        spec.parameters.checkpoint_delay_blocks = 32;
        spec.node_config.log.level = "info,saltmarsh_node::api::services=debug".to_owned();
        spec.node_config.archive = Some(archive);
        spec.node_config.storage.max_payload_bytes = Some(0);
    });
    network.start_validators();
    let payment = network.get_json("transfer --from 0 --to 700 --amount 5");
    let payment_height = payment["height"].as_u64().unwrap();
    network.seal_block(payment_height);

    let ((stop_sender, stop_receiver), directory) = (channel::<()>(), network.get_path(""));
    let load_config = network
        .generated
        .layout
        .get_participant_config_file(ParticipantId(1));
    let load_command = format!(
        "transfer --from 250 --to 251 --amount 1 --config {}",
        load_config.display()
    );
    let load = std::thread::spawn(move || {
        while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
            run_command(&directory, &load_command).assert_result(0, "");
        }
    });
    (0..4).for_each(|index| network.wait_for_pruning(index, payment_height));
    network.assert_payment(0, &payment);
    let audit_command = format!("audit {audit_arguments} --state-directory audit");
    let first_report = network.get_json(&audit_command);
    assert!(first_report["transfer_count"].as_u64() >= Some(1));

    set_unavailable(true);
    let outage_payment = network.get_json("transfer --from 1 --to 3 --amount 1");
    let outage_height = outage_payment["height"].as_u64().unwrap();
    network.seal_block(outage_height);
    network.wait_for_height((outage_height + 1).next_multiple_of(WINDOW_BLOCKS) + WINDOW_BLOCKS);
    let batch_command = format!(
        "batch {} --validator 0 --timeout-s 8",
        payment["batch_id"].as_str().unwrap()
    );
    let output = network.run_command(&batch_command);
    assert!(![0, 6].contains(&output.exit_code), "{output:?}");
    network.wait_for_log(0, "cannot read the archive");
    network.get_json("transfer --from 1 --to 3 --amount 1");
    assert!(network.get_gauge(0, "prune_height") <= outage_height);
    assert!(network.get_gauge(0, "archive_failures") > 0);

    set_unavailable(false);
    network.wait_for_pruning(0, outage_height);
    network.assert_payment(0, &payment);
    // The archived snapshot is nearer to this height than the genesis and the latest state.
    network.wait_for_height(2 * outage_height);
    let statement = network.get_json(&format!(
        "statement 0 --from-height {outage_height} --validator 0"
    ));
    assert_eq!(
        statement["opening_balance"],
        (INITIAL_BALANCE - 5).to_string()
    );
    network.wait_for_log(0, "read a balance from an archived snapshot");
    let report = network.get_json(&audit_command);
    assert!(report["start_height"].as_u64() > Some(0));
    assert!(report["tip_height"].as_u64() > first_report["tip_height"].as_u64());

    // Validator 3 loses its disk, and backfills without and then with access to the archive.
    (1..3).for_each(|index| network.wait_for_pruning(index, outage_height));
    for index in 0..3 {
        wait_until(|| network.get_gauge(index, "header_prune_height") > payment_height);
    }
    network.assert_payment(1, &payment);
    let config_path = network.generated.layout.get_node_config_file(3);
    let original_config = fs::read(&config_path).unwrap();
    network.edit_config(3, |config| {
        (config.archive, config.storage.max_payload_bytes) = (None, None)
    });
    for _ in 0..2 {
        network.cluster.stop_validators(&[3]);
        network.erase_disk(3);
        network.cluster.start_validator(3).unwrap();
        network.cluster.wait_until_ready(TIMEOUT).unwrap();
        wait_until(|| network.get_gauge(3, "sync_missing_blocks") == 0);
        network.assert_payment(3, &payment);
        fs::write(&config_path, &original_config).unwrap();
    }
    drop(stop_sender);
    load.join().unwrap();
}

#[test]
fn serves_and_audits_pruned_history_from_a_directory() {
    let directory = TempDir::new().unwrap();
    let [location, unmounted] = ["archive", "unmounted"].map(|name| directory.path().join(name));
    fs::create_dir(&location).unwrap();
    let archive = ArchiveConfig {
        location: location.clone(),
        ..ArchiveConfig::default()
    };
    check_archive(
        archive,
        location.to_str().unwrap(),
        |is_unavailable| match is_unavailable {
            true => fs::rename(&location, &unmounted)
                .and_then(|()| fs::write(&location, ""))
                .unwrap(),
            false => fs::remove_file(&location)
                .and_then(|()| fs::rename(&unmounted, &location))
                .unwrap(),
        },
    );
}

#[test]
#[ignore = "needs the MinIO server"]
fn serves_and_audits_pruned_history_from_an_s3_server() {
    let directory = TempDir::new().unwrap();
    fs::create_dir_all(directory.path().join("buckets/history")).unwrap();
    let server = S3Server::start(directory.path());
    let credentials_file = directory.path().join("credentials.toml");
    write_secret_file(&credentials_file, CREDENTIALS.as_bytes()).unwrap();
    let (location, endpoint) = ("s3://history/saltmarsh", &server.endpoint);
    let arguments = format!(
        "{location} --endpoint {endpoint} --credentials-file {}",
        credentials_file.display()
    );
    let archive = ArchiveConfig {
        location: location.into(),
        endpoint: Some(endpoint.clone()),
        region: None,
        credentials_file: Some(credentials_file),
    };
    check_archive(archive, &arguments, |is_unavailable| {
        server.set_paused(is_unavailable)
    });
}

/// Returns a running validator that has pruned the header of its only payment, and its archive.
fn start_pruned_validator(directory: &TempDir) -> (Network, PathBuf) {
    let location = directory.path().join("archive");
    fs::create_dir(&location).unwrap();
    let mut network = Network::generate(1, |spec| {
        spec.parameters.block_interval_ms = 2;
        // An idle chain has ten blocks per term.
        spec.parameters.term_duration_ms = 50;
        spec.parameters.checkpoint_interval_blocks = 128;
        spec.node_config.archive =
            Some(toml::from_str(&format!("location = {location:?}")).unwrap());
        spec.node_config.storage.max_payload_bytes = Some(0);
    });
    network.start_validators();
    let payment = network.get_json("transfer --from 0 --to 700 --amount 5");
    network.restart_validators();
    network.wait_for_pruning(0, payment["height"].as_u64().unwrap());
    wait_until(|| network.get_gauge(0, "header_prune_height") >= WINDOW_BLOCKS);
    (network, location)
}

#[test]
fn validator_without_snapshots_replays_its_archive() {
    let directory = TempDir::new().unwrap();
    let (mut network, _) = start_pruned_validator(&directory);
    network.cluster.stop_all();
    let data_directory = network.generated.layout.get_data_directory(0);
    fs::remove_dir_all(data_directory.join("snapshots")).unwrap();
    network
        .run_validator_command(0, "recover report")
        .assert_result(0, "Wrote");
    network.start_validators();
    let statement = network.get_json("statement 700");
    assert_eq!(
        statement["closing_balance"],
        (INITIAL_BALANCE + 5).to_string()
    );
}

#[test]
fn a_statement_of_local_blocks_needs_no_archive() {
    let directory = TempDir::new().unwrap();
    let (mut network, location) = start_pruned_validator(&directory);
    fs::rename(&location, location.with_extension("moved")).unwrap();
    // This empties the caches of the archive.
    network.restart_validators();
    let height = network.get_gauge(0, "finalized_height");
    // The genesis is now nearer to `height` than the latest state.
    network.wait_for_height(2 * height + 10);
    let statement = network.get_json(&format!("statement 700 --from-height {height}"));
    assert_eq!(
        statement["opening_balance"],
        (INITIAL_BALANCE + 5).to_string()
    );
}

#[test]
fn validator_with_a_replaced_disk_creates_no_archive_at_an_empty_mount_point() {
    assert_no_archive_is_created_after_loss(|network| network.erase_disk(0));
}

#[test]
fn validator_with_a_replaced_machine_creates_no_archive_at_an_empty_mount_point() {
    assert_no_archive_is_created_after_loss(|network| {
        let layout = &network.generated.layout;
        fs::remove_dir_all(layout.get_data_directory(0)).unwrap();
        fs::remove_dir_all(layout.get_key_directory(0)).unwrap();
        run_command(&layout.get_validator_directory(0), "validator init").assert_result(0, "");
    });
}

/// Restarts a validator after `erase_files`, while its archive is not mounted.
fn assert_no_archive_is_created_after_loss(erase_files: impl FnOnce(&Network)) {
    let directory = TempDir::new().unwrap();
    let [location, unmounted] = ["archive", "unmounted"].map(|name| directory.path().join(name));
    fs::create_dir(&location).unwrap();
    let mut network = Network::generate(1, |spec| {
        spec.node_config.archive =
            Some(toml::from_str(&format!("location = {location:?}")).unwrap());
        spec.node_config.storage.max_payload_bytes = Some(0);
    });
    let is_empty = || fs::read_dir(&location).unwrap().next().is_none();
    network.start_validators();
    wait_until(|| !is_empty());
    network.cluster.stop_all();
    erase_files(&network);
    fs::rename(&location, unmounted).unwrap();
    fs::create_dir(&location).unwrap();
    network.cluster.start_validator(0).unwrap();
    let log_file = network.generated.layout.get_log_file(0);
    let has_refused = || {
        fs::read_to_string(&log_file)
            .unwrap()
            .contains("identity/accepted")
    };
    wait_until(|| has_refused() || !is_empty());
    assert!(is_empty());
}

#[test]
fn refuses_a_configuration_that_loses_or_exposes_history() {
    let network = Network::generate(1, |_| {});
    write_secret_file(&network.get_path("keys.toml"), b"test-secret = 1").unwrap();
    let bucket = "[archive]\nlocation = 's3://history'\ncredentials_file = 'keys.toml'";
    for (config, expected_text) in [
        ("[storage]\nmax_payload_age_s = 1", "prune_without_archive"),
        ("[archive]\nlocation = ''", "is empty"),
        (
            "[archive]\nlocation = 'gs://history'",
            "neither a directory nor",
        ),
        (
            "[archive]\nlocation = 'history'\nregion = 'a'",
            "is a directory",
        ),
        (bucket, "needs an endpoint"),
        (
            &format!("{bucket}\nendpoint = '127.0.0.1:0'"),
            "must be an https URL",
        ),
        (
            &format!("{bucket}\nendpoint = 'http://127.0.0.1:0'"),
            "access_key_id and",
        ),
    ] {
        fs::write(network.get_path("invalid.toml"), config).unwrap();
        let output = network.run_command("node --config invalid.toml");
        output.assert_result(78, expected_text);
        assert!(!output.stderr.contains("test-secret"));
    }
}

#[test]
fn loopback_archive_ignores_the_proxies_of_the_environment() {
    let network = Network::generate(1, |_| {});
    write_secret_file(&network.get_path("keys.toml"), CREDENTIALS.as_bytes()).unwrap();
    let [endpoint, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    for listener in [&endpoint, &proxy] {
        listener.set_nonblocking(true).unwrap();
    }
    let [endpoint_url, proxy_url] =
        [&endpoint, &proxy].map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let arguments =
        format!("audit s3://history --credentials-file keys.toml --endpoint {endpoint_url}");
    let mut audit = build_command(&network.get_path(""), &arguments)
        .envs(["HTTP_PROXY", "http_proxy", "ALL_PROXY"].map(|name| (name, &proxy_url)))
        .envs(["NO_PROXY", "no_proxy"].map(|name| (name, "")))
        .spawn()
        .unwrap();
    let mut have_connections = [false; 2];
    wait_until(|| {
        have_connections = [&endpoint, &proxy].map(|listener| listener.accept().is_ok());
        have_connections.contains(&true)
    });
    audit.kill().unwrap();
    audit.wait().unwrap();
    assert_eq!(have_connections, [true, false]);
}

#[test]
fn only_an_https_archive_needs_root_certificates_and_its_error_says_so() {
    let network = Network::generate(1, |_| {});
    write_secret_file(&network.get_path("keys.toml"), CREDENTIALS.as_bytes()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    drop(listener);
    for (scheme, expected) in [
        ("http", "error sending request"),
        ("https", "SSL_CERT_FILE"),
    ] {
        let arguments = format!(
            "audit s3://history --credentials-file keys.toml --endpoint {scheme}://{address}"
        );
        let output = build_command(&network.get_path(""), &arguments)
            .env("SSL_CERT_FILE", "/dev/null")
            .env("SSL_CERT_DIR", network.get_path("missing"))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(expected), "{message}");
    }
}
