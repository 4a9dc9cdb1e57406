//! Copies of a validator's keys, validators that cannot dial, and forked chains.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use saltmarsh_api::{Readiness, paths};
use saltmarsh_node::{NodeConfig, NodeError, RunningNode, start_node};
use saltmarsh_types::{Decode, Finalization};

use crate::epochs::rotate_keys;
use crate::support::*;

fn find_free_address() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.local_addr().unwrap()
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().flatten() {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &destination);
        } else {
            fs::copy(source, destination).unwrap();
        }
    }
}

async fn wait_for_failure(node: RunningNode) -> NodeError {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(node.wait()));
    let result = tokio::time::timeout(TIMEOUT, receiver).await;
    result.unwrap().unwrap().unwrap_err()
}

/// Returns the configuration of a copy of validator `index`, with its current keys and no data.
fn configure_copy(cluster: &TestCluster, index: usize) -> NodeConfig {
    let mut config = cluster.load_config(index);
    let directory = cluster.network.layout.directory().join("copy");
    copy_directory(&config.key_directory, &directory.join("keys"));
    config.key_directory = directory.join("keys");
    config.data_directory = directory.join("data");
    config.peer.listen_address = find_free_address();
    config.api.listen_address = find_free_address();
    config
}

#[tokio::test]
async fn standby_with_the_same_keys_stops_and_the_original_continues() {
    let mut cluster = TestCluster::start(4, |_| {}).await;
    // Once validator 3 is stopped, no block becomes final without the original.
    cluster.stop_validator(3);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    cluster.get_endpoint(1).finalize_batch(&batch).await;
    let standby = start_node(configure_copy(&cluster, 1)).unwrap();
    let error = wait_for_failure(standby).await;
    assert!(
        matches!(error, NodeError::Duplicate { validator: 1, .. }),
        "{error}"
    );
    assert_eq!(error.get_exit_code(), 78);

    let batch = cluster.sign_batch(&[(0, 10, 6)]);
    cluster.get_endpoint(1).finalize_batch(&batch).await;
    cluster.stop_validator(1);
    cluster.start_validator(1);
    let batch = cluster.sign_batch(&[(0, 10, 7)]);
    cluster.get_endpoint(0).finalize_batch(&batch).await;
}

#[tokio::test]
async fn copy_with_rotated_out_keys_gets_nothing_after_its_last_block() {
    let mut cluster = TestCluster::start(4, configure_frequent_checkpoints).await;
    let config = configure_copy(&cluster, 1);
    let data_directory = config.data_directory.clone();
    rotate_keys(&cluster, 1).await;
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    cluster.get_endpoint(0).finalize_batch(&batch).await;
    cluster.stop_validator(1);

    // The peer cache shows that the copy has connected and has learnt how its epoch ended.
    let peer_cache_file = config.key_directory.join("peers.json");
    let copy = start_node(config).unwrap();
    wait_until("the copy knows the next epoch", async || {
        peer_cache_file.exists()
    })
    .await;
    let height = cluster.get_endpoint(0).get_health().await.finalized_height;
    cluster
        .get_endpoint(0)
        .wait_for_height(height.unwrap().0 + 10)
        .await;

    cluster.start_validator(1);
    cluster.stop_validator(2);
    let batch = cluster.sign_batch(&[(0, 10, 6)]);
    cluster.get_endpoint(0).finalize_batch(&batch).await;
    copy.stop().unwrap();
    let file_system = saltmarsh_storage::DiskFileSystem::open_read_only(data_directory).unwrap();
    let store = saltmarsh_storage::BlockStore::open(
        std::sync::Arc::new(file_system),
        &cluster.network.genesis,
        Default::default(),
    );
    assert_eq!(store.unwrap().get_tip().epoch.0, 0);
}

#[tokio::test]
async fn validator_that_cannot_dial_catches_up() {
    let mut cluster = TestCluster::start(4, configure_frequent_checkpoints).await;
    cluster.stop_validator(3);
    let batch = cluster.sign_batch(&[(0, 10, 5)]);
    cluster.get_endpoint(0).finalize_batch(&batch).await;
    let mut config = cluster.load_config(3);
    fs::remove_dir_all(&config.data_directory).unwrap();
    cluster.get_endpoint(0).wait_for_height(40).await;
    // A socket that is bound to this source cannot connect to the peers' IPv4 addresses.
    config.peer.source_address = Some(std::net::Ipv6Addr::LOCALHOST.into());
    let _node = start_node(config).unwrap();
    let endpoint = cluster.get_endpoint(3);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    assert_eq!(endpoint.get_balance(10).await, INITIAL_BALANCE + 5);
}

#[tokio::test]
async fn intact_validator_stops_with_evidence_when_it_meets_a_forked_chain() {
    let mut cluster = TestCluster::generate(4, |_| {});
    let layout = cluster.network.layout.clone();
    let get_backup_directory = |index: usize| layout.directory().join(format!("backup-{index}"));
    for index in 0..4 {
        copy_directory(
            &layout.get_data_directory(index),
            &get_backup_directory(index),
        );
        cluster.start_validator(index);
    }
    let endpoint = cluster.get_endpoint(3);
    endpoint.wait_for_readiness(Readiness::Ready).await;
    let execution = endpoint
        .finalize_batch(&cluster.sign_batch(&[(0, 10, 5)]))
        .await;
    cluster.stop_validator(3);
    (0..3).for_each(|index| cluster.stop_validator(index));

    // More than f validators return to the genesis, and finalize another chain.
    for index in 0..3 {
        fs::remove_dir_all(layout.get_data_directory(index)).unwrap();
        fs::rename(
            get_backup_directory(index),
            layout.get_data_directory(index),
        )
        .unwrap();
        cluster.start_validator(index);
    }
    cluster
        .get_endpoint(0)
        .wait_for_height(execution.height.0 + 20)
        .await;
    for _ in 0..2 {
        let error = wait_for_failure(start_node(cluster.load_config(3)).unwrap()).await;
        assert_eq!(error.get_exit_code(), 76, "{error}");
        assert!(
            error
                .to_string()
                .starts_with("the chain has forked: at height")
        );
    }
    let evidence = fs::read(layout.get_data_directory(3).join("fork-evidence.json")).unwrap();
    let evidence: serde_json::Value = serde_json::from_slice(&evidence).unwrap();
    assert_ne!(
        evidence["stored"]["block_digest"],
        evidence["other"]["block_digest"]
    );
    for chain in ["stored", "other"] {
        let encoding = evidence[chain]["finalization"]["encoding"]
            .as_str()
            .unwrap();
        let finalization = Finalization::from_bytes(hex::decode(encoding).unwrap()).unwrap();
        finalization
            .verify(cluster.network.genesis.validator_set())
            .unwrap();
    }
}

#[tokio::test]
async fn duplicate_reports_of_f_peers_stop_no_process() {
    let mut cluster = TestCluster::generate(4, |_| {});
    (0..2).for_each(|index| cluster.start_validator(index));
    let endpoint = cluster.get_endpoint(0);
    let read_metric = async |name: &str| {
        let text =
            String::from_utf8(fetch_bytes(endpoint.build_get(paths::METRICS, &[])).await).unwrap();
        let mut lines = text.lines().filter(|line| !line.starts_with('#'));
        let line = lines.find(|line| line.contains(name)).unwrap();
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    wait_until("validator 1 is connected", async || {
        read_metric("completed_handshakes").await >= 2.0
    })
    .await;
    let copy = start_node(configure_copy(&cluster, 1)).unwrap();
    wait_until("validator 0 has refused the copy repeatedly", async || {
        read_metric("refused_handshakes").await >= 20.0
    })
    .await;
    copy.stop().unwrap();
}

#[tokio::test]
async fn names_the_missing_quorum_that_delays_catch_up() {
    let mut cluster = TestCluster::start(4, |_| {}).await;
    cluster.get_endpoint(0).wait_for_height(3).await;
    (1..4).for_each(|index| cluster.stop_validator(index));
    fs::remove_dir_all(cluster.network.layout.get_data_directory(3)).unwrap();
    cluster.start_validator(3);
    let endpoint = cluster.get_endpoint(3);
    endpoint.wait_for_readiness(Readiness::CatchingUp).await;
    let reason = endpoint.get_health().await.reason.unwrap();
    assert!(
        reason.ends_with("downloads start once a quorum is connected; 2 of 4 connected, 3 needed"),
        "{reason}"
    );

    (1..3).for_each(|index| cluster.start_validator(index));
    endpoint.wait_for_readiness(Readiness::Ready).await;
}
