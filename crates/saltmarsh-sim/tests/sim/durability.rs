//! What a validator has signed or served binds it after a power loss (R6, D2).

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use saltmarsh_consensus::Body;
use saltmarsh_engine::restart::StoppedValidator;
use saltmarsh_engine::{EngineError, Now};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, Lane, NodeIndex};
use saltmarsh_storage::MemoryFileSystem;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Height, View, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(60);

fn get_complete_view(cluster: &Cluster, node: NodeIndex) -> View {
    cluster
        .get_consensus(node)
        .unwrap()
        .get_status()
        .complete_view
}

fn open_stopped_validator(
    cluster: &Cluster,
    node: NodeIndex,
    disk: &MemoryFileSystem,
) -> StoppedValidator {
    let now = Now {
        monotonic: Duration::ZERO,
        unix_ms: 0,
    };
    StoppedValidator::open(
        cluster.get_engine_config(node).clone(),
        Arc::new(disk.clone()),
        now,
    )
    .unwrap()
}

/// Nodes 0 and 1 report intact WALs, node 2 has lost its disk, and node 3 is down during the reports.
#[test]
fn signer_of_a_restart_block_finalizes_no_conflicting_block() {
    let mut cluster = Cluster::start_default(4);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(3));
    // Only node 3 obtains the notarization of the block with `batch`.
    let filter_id = cluster.add_filter(|envelope| match envelope.payload.get_body() {
        Some(Body::Vote(_) | Body::Signatures(_)) if envelope.recipient != 3 => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(0, &batch).unwrap().unwrap();
    cluster.wait_until(TIMEOUT, |cluster| {
        get_complete_view(cluster, 3) > get_complete_view(cluster, 0)
    });
    (0..4).for_each(|node| cluster.cut_power(node));
    cluster.remove_filter(filter_id);
    cluster.wipe_disk(2);

    // Nodes 0 and 1 sign on the disks that they later start from.
    let mut disks = [0, 1, 2].map(|node| cluster.copy_disk(node));
    for node in [0, 1] {
        cluster.damage_disk(node, |disk| disks[node] = disk.clone());
    }
    disks[2] = copy_without_wal(&disks[1]);
    let reports =
        [0, 1, 2].map(|node| open_stopped_validator(&cluster, node, &disks[node]).sign_report());
    let votes = [0, 1, 2].map(|node| {
        let mut validator = open_stopped_validator(&cluster, node, &disks[node]);
        let plan = validator.build_plan(&reports).unwrap();
        validator.sign_plan(plan, true).unwrap()
    });

    // Node 3 returns, so nodes 0 and 1 are started without `finish_restart`. Node 2 runs it.
    [0, 1, 3]
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(5));

    let restart_header = open_stopped_validator(&cluster, 2, &disks[2])
        .finish_restart(&votes)
        .unwrap()
        .header;
    let height = restart_header.height;
    for node in [0, 1] {
        assert!(matches!(
            cluster.get_exit_error(node),
            Some(EngineError::UnfinishedRestart { digest }) if *digest == restart_header.compute_digest()
        ));
    }
    assert!(
        cluster
            .get_services(3)
            .unwrap()
            .ledger
            .get_finalized_height()
            < height
    );

    // The refused start has left the restart possible.
    for node in [0, 1] {
        let validator = open_stopped_validator(&cluster, node, &disks[node]);
        assert_eq!(
            validator.finish_restart(&votes).unwrap().header,
            restart_header
        );
    }
}

/// Returns the disk of a validator that has lost its WAL and has copied the history of `disk`.
fn copy_without_wal(disk: &MemoryFileSystem) -> MemoryFileSystem {
    let copy = disk.deep_copy();
    saltmarsh_sim::remove_wal(&copy);
    copy
}

#[test]
fn block_without_a_certificate_is_durable_before_it_is_served() {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters.term_duration_ms = 60_000;
    config.genesis.parameters.checkpoint_interval_blocks = 1024;
    config.configure_engine = Rc::new(|engine| engine.block_store.segment_block_count = 1024);
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(2));
    let leader = cluster.get_leader(0).unwrap();
    let node = (leader + 1) % 4;
    // `node` completes 50 blocks without a finalization.
    cluster.add_filter(move |envelope| match envelope.payload.get_body() {
        _ if envelope.recipient != node => FilterAction::Deliver,
        Some(Body::Vote(message)) if message.signed.vote.kind == VoteKind::Finalize => {
            FilterAction::Hold
        }
        Some(Body::Signatures(_)) => FilterAction::Drop,
        None if envelope.payload.lane == Lane::Sync => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    cluster.wait_for_height(TIMEOUT, &[leader], Height(52));
    // It executes two more without a notarization, and obtains the finalization of the second.
    cluster.add_filter(move |envelope| match envelope.payload.get_body() {
        Some(Body::Vote(_)) if envelope.recipient == node => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let peers: Vec<_> = (0..4).filter(|&peer| peer != node).collect();
    cluster.wait_for_height(TIMEOUT, &peers, Height(54));
    let view = cluster.chain().get_block(Height(54)).header.view;
    cluster.release_held_messages(|envelope| {
        envelope
            .payload
            .get_vote()
            .is_some_and(|signed| signed.vote.view == view)
    });
    cluster.wait_for_height(Duration::from_millis(10), &[node], Height(54));
    cluster.cut_power(node);
    // The checker asserts D2 at each start.
    cluster.start_node(node);
}
