//! Configuration files, key directories and generated networks.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use saltmarsh_api::files::{ClientFile, read_secret_key};
use saltmarsh_crypto::Scheme;
use saltmarsh_devnet::{NetworkSpec, PortReservation, generate_network};
use saltmarsh_node::{KeyDirectory, NodeConfig, read_json, start_node};
use saltmarsh_types::{Genesis, ParticipantId, ValidatorId};
use tempfile::TempDir;

use crate::support::*;

#[test]
fn resolves_paths_from_the_directory_of_the_file() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, "data_directory = '/var/lib/saltmarsh'").unwrap();
    let config = NodeConfig::load(&path).unwrap();
    assert_eq!(config.key_directory, directory.path().join("keys"));
    assert_eq!(config.data_directory.to_str(), Some("/var/lib/saltmarsh"));
}

#[test]
fn invalid_configuration_names_the_file_and_the_key() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    for (text, expected_text) in [
        ("data_dir = 'data'", "unknown field `data_dir`"),
        ("api.port = 80", "unknown field `port`"),
        ("api.worker_threads = 0", "api.worker_threads is 0"),
        (
            "key_directory = 'data/keys'",
            "must be outside data_directory",
        ),
        (
            "archive.location = './data/archive'",
            "must be outside data_directory",
        ),
        (
            "key_directory = './data/keys'",
            "must be outside data_directory",
        ),
        ("api.tls_key_file = 'key.pem'", "must be set together"),
        (
            "api.listen_address = '0.0.0.0:7401'",
            "not a loopback address",
        ),
    ] {
        fs::write(&path, text).unwrap();
        let message = NodeConfig::load(&path).unwrap_err().to_string();
        assert!(
            message.contains("node.toml") && message.contains(expected_text),
            "{message}"
        );
    }
}

#[test]
fn catch_up_rates_that_an_earlier_release_generated_are_not_fixed() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    let load_upload_rate = |text: &str| {
        fs::write(&path, text).unwrap();
        NodeConfig::load(&path).unwrap().catch_up.upload_bytes_per_s
    };
    let generated = "[catch_up]
        download_bytes_per_s = 50331648
        backfill_bytes_per_s = 4194304
        upload_bytes_per_s = 4194304
        serve_peer_bytes_per_s = 262144
        serve_shared_bytes_per_s = 6291456
        serve_total_bytes_per_s = 805306368";
    assert_eq!(load_upload_rate(generated), None);
    let edited = generated.replace("50331648", "10000000");
    assert_eq!(load_upload_rate(&edited), Some(4 << 20));
    let chosen = "catch_up.upload_bytes_per_s = 4194304";
    assert_eq!(load_upload_rate(chosen), Some(4 << 20));
}

#[test]
fn sizes_that_an_earlier_release_generated_are_derived() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("node.toml");
    let load_sizes = |text: &str| {
        fs::write(&path, text).unwrap();
        let NodeConfig { api, storage, .. } = NodeConfig::load(&path).unwrap();
        [
            api.max_memory_bytes,
            api.max_connections,
            api.max_connections_per_address,
            storage.cache_size_bytes,
        ]
    };
    let generated = "api.max_memory_bytes = 1073741824
        api.max_connections = 1024
        api.max_connections_per_address = 256
        storage.cache_size_bytes = 8388608";
    assert_eq!(load_sizes(generated), [None; 4]);
    let edited = generated.replace("= 256", "= 64");
    assert_eq!(load_sizes(&edited), [1 << 30, 1024, 64, 8 << 20].map(Some));
    let chosen = "api.max_memory_bytes = 1073741824";
    assert_eq!(load_sizes(chosen), [Some(1 << 30), None, None, None]);
}

#[test]
fn documented_configuration_shows_the_defaults() {
    let (_, example) = include_str!("../../../../docs/operators/node.md")
        .split_once("```toml")
        .unwrap();
    let (example, _) = example.split_once("```").unwrap();
    assert_eq!(
        toml::from_str::<toml::Table>(example).unwrap(),
        toml::Table::try_from(NodeConfig::default()).unwrap()
    );
}

#[test]
fn refuses_to_start_with_files_of_another_validator_or_readable_keys() {
    let cluster = TestCluster::generate(2, |_| {});
    let expect_refusal = |config, expected_text| {
        let error = start_node(config).err().unwrap();
        assert!(error.to_string().contains(expected_text), "{error}");
        assert_eq!(error.get_exit_code(), 78);
    };
    let config = cluster.load_config(0);
    expect_refusal(
        NodeConfig {
            validator_id: Some(ValidatorId(1)),
            ..config.clone()
        },
        "voting key of validator 0",
    );
    expect_refusal(
        NodeConfig {
            data_directory: cluster.network.layout.get_data_directory(1),
            ..config.clone()
        },
        "owner",
    );
    fs::set_permissions(
        config.key_directory.join("transport-0.key"),
        Permissions::from_mode(0o640),
    )
    .unwrap();
    expect_refusal(config, "chmod 600");
}

#[test]
fn never_overwrites_keys_or_a_wal() {
    let (network, directory) = generate_test_network(1, |_| {});
    let keys = KeyDirectory::new(network.layout.get_key_directory(0));
    assert!(generate_network(&NetworkSpec::new(directory.path(), 1)).is_err());
    assert!(
        keys.initialize(Scheme::falcon512(), &directory.path().join("new-data"))
            .is_err()
    );
    let new_keys = KeyDirectory::new(directory.path().join("new-keys"));
    assert!(
        new_keys
            .initialize(Scheme::falcon512(), &network.layout.get_data_directory(0))
            .is_err()
    );
    let voting_key = keys.read_latest_keys().unwrap().voting_key;
    assert_eq!(
        voting_key.public_key(),
        network.validator_keys[0].voting_key.public_key()
    );
}

#[test]
fn client_files_name_the_genesis_and_the_key_of_their_signer() {
    let (network, _directory) = generate_test_network(1, |_| {});
    let (layout, fields) = (&network.layout, network.genesis.fields());
    for (path, expected_key) in [
        (
            layout.get_client_config_file(),
            &fields.participants[0].public_key,
        ),
        (
            layout.get_participant_config_file(ParticipantId(2)),
            &fields.participants[2].public_key,
        ),
        (
            layout.get_participant_config_file(ParticipantId::AUTHORITY),
            &fields.authority.keys()[0],
        ),
    ] {
        let file = ClientFile::read(&path).unwrap();
        assert_eq!(
            read_json::<Genesis>(&file.genesis_file).unwrap(),
            network.genesis
        );
        assert_eq!(
            read_secret_key(&file.key_file.unwrap())
                .unwrap()
                .public_key(),
            expected_key
        );
    }
}

#[test]
fn concurrent_port_reservations_are_disjoint() {
    let reservations: Vec<_> = (0..100)
        .map(|_| PortReservation::new(40).unwrap())
        .collect();
    let ports: BTreeSet<_> = reservations
        .iter()
        .flat_map(PortReservation::ports)
        .collect();
    assert_eq!(ports.len(), 4000);
}

#[test]
fn refuses_the_certificate_of_an_authority_as_its_own() {
    let (network, directory) = generate_test_network(1, |_| {});
    let mut parameters = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    let [chain_file, key_file] = ["tls.pem", "tls.key"].map(|name| directory.path().join(name));
    std::fs::write(&chain_file, parameters.self_signed(&key).unwrap().pem()).unwrap();
    saltmarsh_api::files::write_secret_file(&key_file, key.serialize_pem().as_bytes()).unwrap();
    let mut config = NodeConfig::load(&network.layout.get_node_config_file(0)).unwrap();
    (config.api.tls_certificate_file, config.api.tls_key_file) = (Some(chain_file), Some(key_file));
    let message = start_node(config).err().unwrap().to_string();
    assert!(message.contains("CA:FALSE"), "{message}");
}
