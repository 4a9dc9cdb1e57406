//! The files that release 0.4.0 wrote before and after a restart with data loss, once that restart
//! has a record. `../compatibility/README.md` lists them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use saltmarsh_api::files::read_secret_key;
use saltmarsh_node::read_json;
use saltmarsh_storage::{
    BlockStore, BlockStoreConfig, DiskFileSystem, RestartConfig, WalPolicy, apply_restart_history,
};
use saltmarsh_types::testing::{TestConfig, TestNetwork, build_restart_record, certify_restart};
use saltmarsh_types::{Encode, Genesis, Height, RestartHistory, RestartRecord, ValidatorIndex};
use tempfile::TempDir;

use crate::support::{Network, Output, run_command};

const RESTART_HEIGHT: Height = Height(60);
const HISTORY_PATH: &str = "blocks/restart-history";
const ARCHIVE: &str = "validators/0/archive";

struct Fixture {
    directory: PathBuf,
    genesis: Genesis,
    /// Also in `restarts.bin`.
    history: RestartHistory,
    _root: TempDir,
}

pub fn open_store(directory: &Path, genesis: &Genesis) -> BlockStore {
    let file_system = Arc::new(DiskFileSystem::open_read_only(directory).unwrap());
    BlockStore::open(file_system, genesis, BlockStoreConfig::default()).unwrap()
}

impl Fixture {
    fn extract() -> Self {
        let root = TempDir::new().unwrap();
        let path = "tests/compatibility/0.4.0-restart.tar.xz";
        let mut command = Command::new("tar");
        command
            .arg("-xf")
            .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(path));
        assert!(command.current_dir(&root).status().unwrap().success());
        let directory = root.path().join("single");
        let genesis = read_json(&directory.join("genesis.json")).unwrap();
        let store = open_store(&directory.join("later-backup"), &genesis);
        let header = store
            .get_header(RESTART_HEIGHT)
            .unwrap()
            .into_option()
            .unwrap();
        let empty = RestartHistory::default();
        let record = RestartRecord {
            is_retroactive: true,
            ..build_restart_record(&empty, &header)
        };
        let signers = store.get_validator_set(header.epoch).unwrap();
        let signers = signers.into_option().unwrap();
        let key = read_secret_key(&directory.join("validators/0/keys/voting-0.key")).unwrap();
        let signature = record.sign(&signers, ValidatorIndex(0), &key);
        let history = RestartHistory::assemble(vec![record], &signers, [signature]).unwrap();
        fs::write(directory.join("restarts.bin"), history.to_bytes()).unwrap();
        Self {
            directory,
            genesis,
            history,
            _root: root,
        }
    }

    fn run_command(&self, arguments: &str) -> Output {
        run_command(&self.directory, arguments)
    }

    /// Does what the start of a validator does, and returns the directory of the reversed data.
    fn apply_history(&self, name: &str) -> Option<String> {
        let file_system = Arc::new(DiskFileSystem::open(self.directory.join(name)).unwrap());
        let restarts = RestartConfig::new(self.history.clone(), self.genesis.validator_set());
        let (config, select_policy) = (BlockStoreConfig::default(), || Ok(WalPolicy::SetAside));
        apply_restart_history(file_system, &self.genesis, config, &restarts, select_policy).unwrap()
    }

    /// Stores the records and an unsigned one for block 1 in the data directory `name`.
    fn write_unsigned_record(&self, name: &str) {
        let store = open_store(&self.directory.join(name), &self.genesis);
        let header = store.get_header(Height(1)).unwrap().into_option().unwrap();
        let record = build_restart_record(&self.history, &header);
        let signers = TestNetwork::new(&TestConfig::default()).genesis;
        let history = certify_restart(&self.history, record, signers.validator_set());
        let network_id = self.genesis.network_id().to_bytes();
        let mut contents = [b"SM5:RHIS\x01", &*network_id, &history.to_bytes()].concat();
        contents.extend(crc32fast::hash(&contents).to_be_bytes());
        fs::write(self.directory.join(name).join(HISTORY_PATH), contents).unwrap();
    }

    /// Returns the tip's height and the number of transfers that a passing audit reports.
    #[track_caller]
    fn audit_history(&self, arguments: &str) -> [u64; 2] {
        let report = self.run_command(&format!("audit {arguments} --json"));
        let report = report.parse_json(0);
        ["tip_height", "transfer_count"].map(|name| report[name].as_u64().unwrap())
    }
}

#[test]
fn audit_with_the_records_fails_exactly_on_the_reversed_chain() {
    let fixture = Fixture::extract();
    for name in ["earlier-backup", "restarted-data", "later-backup", ARCHIVE] {
        let expected = fixture.audit_history(name);
        let arguments = format!("{name} --restarts restarts.bin");
        assert_eq!(fixture.audit_history(&arguments), expected);
    }
    for name in ["survivor-data", "reversed-backup", "earlier-archive"] {
        let arguments = format!("{name} --state-directory {name}.state");
        assert_eq!(fixture.audit_history(&arguments)[1], 2);
        for arguments in [name, &arguments] {
            let output = fixture.run_command(&format!("audit {arguments} --restarts restarts.bin"));
            output.assert_result(1, "conflicts with the pin");
        }
    }
}

#[test]
fn audit_and_backup_refuse_a_damaged_or_unsigned_record() {
    let fixture = Fixture::extract();
    fixture.write_unsigned_record("reversed-backup");
    let output = fixture.run_command("audit reversed-backup --restarts restarts.bin");
    output.assert_result(1, "conflicts with the pin");

    let name = "validators/0/data";
    let data_directory = fixture.directory.join(name);
    fs::rename(fixture.directory.join("later-backup"), &data_directory).unwrap();
    let assert_refusals = |expected_finding| {
        let output = fixture.run_command(&format!("audit {name}"));
        output.assert_result(1, expected_finding);
        let output = fixture.run_command("validator backup --config validators/0/node.toml new");
        output.assert_result(1, "blocks/restart-history is corrupt");
    };
    fixture.write_unsigned_record(name);
    assert_refusals("the stored restart records");
    fs::write(data_directory.join(HISTORY_PATH), "SM5:RHIS").unwrap();
    assert_refusals("corrupt at height 1080: blocks/restart-history");
}

#[test]
fn audit_continues_without_the_header_of_an_audited_restart_block() {
    let fixture = Fixture::extract();
    let arguments = "later-backup --state-directory state --restarts restarts.bin";
    let expected = fixture.audit_history(arguments);
    let store = open_store(&fixture.directory.join("later-backup"), &fixture.genesis);
    let child = store.get_header(RESTART_HEIGHT).unwrap().into_option();
    let (path, parent) = (
        fixture.directory.join("later-backup/blocks/headers"),
        child.unwrap().parent,
    );
    let mut contents = fs::read(&path).unwrap();
    let offset = contents.windows(32).position(|bytes| bytes == parent.0);
    contents[offset.unwrap()] ^= 1;
    fs::write(path, contents).unwrap();
    assert_eq!(fixture.audit_history(arguments), expected);
}

#[test]
fn verify_with_the_records_rejects_the_reversed_payment() {
    let fixture = Fixture::extract();
    let verify_proof = |arguments| {
        let anchor = "--genesis genesis.json --chain chain.bin";
        fixture.run_command(&format!("verify {arguments} {anchor}"))
    };
    verify_proof("reversed.proof").assert_result(0, "SETTLED");
    verify_proof("reversed.proof --restarts restarts.bin")
        .assert_result(1, "the pinned history has");
    verify_proof("kept.proof --restarts restarts.bin").assert_result(0, "SETTLED");
    verify_proof("later.proof --restarts restarts.bin").assert_result(1, "supply it as a link");

    let report = verify_proof("later.proof --json").parse_json(0);
    let blocks = format!(
        "--block {RESTART_HEIGHT} --block {}",
        report["certified_height"]
    );
    let output = fixture.run_command(&format!(
        "audit later-backup extract {blocks} --output link.proof"
    ));
    output.assert_result(0, "");
    let arguments = "later.proof --restarts restarts.bin --link link.proof";
    verify_proof(arguments).assert_result(0, "SETTLED");
}

#[test]
fn record_moves_only_the_reversed_chain_aside() {
    let fixture = Fixture::extract();
    for name in ["earlier-backup", "restarted-data", "later-backup"] {
        let expected = fixture.audit_history(name);
        assert_eq!(fixture.apply_history(name), None);
        assert_eq!(fixture.audit_history(name), expected);
    }
    assert!(
        fixture
            .directory
            .join("restarted-data/wal/manifest")
            .exists()
    );

    for name in ["survivor-data", "reversed-backup"] {
        let expected = fixture.audit_history(name);
        let reversed = fixture.apply_history(name).unwrap();
        assert_eq!(
            fixture.audit_history(&format!("{name}/{reversed}")),
            expected
        );
        let store = open_store(&fixture.directory.join(name), &fixture.genesis);
        assert_eq!(store.get_tip().height, RESTART_HEIGHT.previous());
        assert_eq!(store.find_blocks_above_tip().unwrap(), Default::default());
    }
    let has_wal = |name| fixture.directory.join(name).join("wal/manifest").exists();
    assert_eq!(
        ["survivor-data", "survivor-data/reversed/1"].map(has_wal),
        [false, true]
    );
}

#[test]
fn backup_from_before_the_record_can_be_the_previous_one() {
    let fixture = Fixture::extract();
    fixture.apply_history("later-backup");
    let data_directory = fixture.directory.join("validators/0/data");
    fs::rename(fixture.directory.join("later-backup"), data_directory).unwrap();
    for (previous, is_reversed) in [("restarted-data", false), ("reversed-backup", true)] {
        let arguments =
            format!("--config validators/0/node.toml {previous}.next --previous {previous}");
        let output = fixture.run_command(&format!("validator backup {arguments}"));
        output.assert_result(0, "with blocks 0 to 1080");
        assert_eq!(output.stderr.contains("from height 60 on"), is_reversed);
        fixture.audit_history(&format!("{previous}.next --restarts restarts.bin"));
    }
}

#[test]
fn export_never_removes_a_record_from_its_file() {
    let (network, fixture) = (Network::start(1), Fixture::extract());
    let output = network.run_command("export restarts");
    output.assert_result(0, "0 restart records");
    fs::write(network.get_path("restarts.bin"), fixture.history.to_bytes()).unwrap();
    let output = network.run_command("export restarts");
    output.assert_result(0, "Restart 1 at block 60:");
}
