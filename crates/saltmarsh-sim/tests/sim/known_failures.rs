//! Failures of other BFT engines that need a whole network. `journal/known-failures.md` lists them.
//!
//! The cluster checks agreement, durability and the absence of conflicting votes by itself. Most
//! tests run exactly a quorum, because a spare vote hides a lost one.

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_sim::{Cluster, ClusterConfig, DiskFault, FilterAction, LinkState, NodeIndex};
use saltmarsh_storage::FileSystem;
use saltmarsh_types::testing::{build_batch_id, build_key_rotation, build_transfer};
use saltmarsh_types::{Batch, Epoch, Height, ValidatorId, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(30);
const SECOND: Duration = Duration::from_secs(1);
const QUORUM_NODES: [NodeIndex; 3] = [0, 1, 2];

fn start_quorum(config: ClusterConfig) -> Cluster {
    let mut cluster = Cluster::new(config);
    QUORUM_NODES
        .into_iter()
        .for_each(|node| cluster.start_node(node));
    cluster
}

fn start_serving_quorum(seed: u64) -> Cluster {
    let mut cluster = start_quorum(ClusterConfig {
        seed,
        ..ClusterConfig::new(4)
    });
    wait_for_new_block(&mut cluster);
    cluster
}

#[track_caller]
fn wait_for_new_block(cluster: &mut Cluster) {
    cluster.wait_for_height(TIMEOUT, &QUORUM_NODES, cluster.chain().get_height().next());
}

fn submit_transfer(cluster: &mut Cluster) -> Batch {
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(0, &batch).unwrap().unwrap();
    batch
}

fn submit_key_rotation(cluster: &mut Cluster) {
    let change = build_key_rotation(cluster.test_network().validators(), ValidatorId(3), 1);
    let batch = change
        .build_batch(build_batch_id(cluster.get_true_unix_ms(), 0))
        .unwrap();
    cluster.submit_batch(1, &batch).unwrap().unwrap();
}

fn get_epoch(cluster: &Cluster, node: NodeIndex) -> Option<Epoch> {
    Some(cluster.get_validator(node)?.validators().epoch())
}

fn drop_finalize_votes(cluster: &mut Cluster, recipients: &'static [NodeIndex]) {
    cluster.add_filter(|envelope| match envelope.payload.get_vote() {
        Some(signed)
            if signed.vote.kind == VoteKind::Finalize
                && recipients.contains(&envelope.recipient) =>
        {
            FilterAction::Drop
        }
        _ => FilterAction::Deliver,
    });
}

#[test]
fn failure_of_each_disk_operation_stops_all_messages_until_a_restart() {
    for operation_count in 0..80 {
        let mut cluster = start_serving_quorum(operation_count);
        submit_transfer(&mut cluster);
        cluster.inject_disk_fault(0, DiskFault::FailAfterOperations(operation_count));
        let deadline = cluster.get_time() + TIMEOUT;
        while cluster.get_exit_error(0).is_none() {
            cluster.take_sent_messages();
            cluster.run_next_event(deadline).expect("the fault occurs");
        }
        cluster.run_for(SECOND);
        assert!(
            cluster
                .list_sent_messages()
                .iter()
                .all(|message| message.sender != 0)
        );
        cluster.cut_power(0);
        cluster.start_node(0);
        wait_for_new_block(&mut cluster);
    }
}

#[test]
fn full_disk_under_load_stops_a_validator_until_space_is_freed_and_loses_no_batch() {
    for seed in 0..20 {
        let mut cluster = start_serving_quorum(seed);
        cluster.inject_disk_fault(1, DiskFault::FullAfterBytes(seed * 100));
        let mut batches = Vec::new();
        while cluster.get_exit_error(1).is_none() {
            assert!(batches.len() < 1000, "the disk did not fill");
            batches.push(submit_transfer(&mut cluster));
            cluster.run_for(SECOND / 10);
        }
        cluster.take_sent_messages();
        cluster.run_for(SECOND);
        assert!(
            cluster
                .list_sent_messages()
                .iter()
                .all(|message| message.sender != 1)
        );
        cluster.clear_disk_fault(1);
        cluster.start_node(1);
        cluster.wait_until(TIMEOUT, |cluster| {
            batches
                .iter()
                .all(|batch| cluster.chain().find_batch(&batch.key()).is_some())
        });
        wait_for_new_block(&mut cluster);
    }
}

#[test]
fn served_height_survives_power_loss_between_any_two_disk_operations() {
    for operation_count in 0..160 {
        let mut cluster = start_serving_quorum(operation_count);
        submit_transfer(&mut cluster);
        cluster.inject_disk_fault(0, DiskFault::FailAfterOperations(operation_count));
        let mut served_height = None;
        cluster.wait_until(TIMEOUT, |cluster| {
            served_height = served_height.max(cluster.get_served_height(0));
            !cluster.is_running(0)
        });
        QUORUM_NODES
            .into_iter()
            .for_each(|node| cluster.cut_power(node));
        // Node 0 restores its blocks and their finalization without any peer.
        cluster.start_node(0);
        cluster.run_for(SECOND);
        let finalization = cluster
            .get_services(0)
            .unwrap()
            .block_store
            .get_latest_finalization();
        assert!(finalization.map(|finalization| finalization.header.height) >= served_height);
        QUORUM_NODES
            .into_iter()
            .for_each(|node| cluster.start_node(node));
        wait_for_new_block(&mut cluster);
    }
}

#[test]
fn batch_whose_finalize_votes_were_lost_becomes_final_without_client_activity() {
    let mut cluster = start_serving_quorum(0);
    drop_finalize_votes(&mut cluster, &QUORUM_NODES);
    let key = submit_transfer(&mut cluster).key();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.chain().find_batch(&key), None);
    cluster.heal_network();
    cluster.wait_until(2 * SECOND, |cluster| {
        cluster.chain().find_batch(&key).is_some()
    });
}

#[test]
fn egress_stays_constant_through_ten_minutes_of_views_without_finality() {
    let mut cluster = start_serving_quorum(0);
    drop_finalize_votes(&mut cluster, &QUORUM_NODES);
    // The share of one validator varies with the number of lotteries that it wins in a minute.
    let sum_sent_bytes = |cluster: &Cluster| -> u64 {
        QUORUM_NODES
            .into_iter()
            .map(|node| cluster.get_sent_bytes(node))
            .sum()
    };
    let count_views = |cluster: &Cluster| {
        BTreeSet::from_iter(cluster.list_votes(0).map(|vote| vote.view)).len() as u64
    };
    let minutes = [(); 10].map(|()| {
        let (earlier_bytes, earlier_view_count) = (sum_sent_bytes(&cluster), count_views(&cluster));
        cluster.run_for(60 * SECOND);
        let bytes = sum_sent_bytes(&cluster) - earlier_bytes;
        (bytes, bytes / (count_views(&cluster) - earlier_view_count))
    });
    assert!(count_views(&cluster) > 500 && cluster.chain().get_height() == Height(1));
    // The first minute has more views, because the timeout still grows (L7).
    for (index, &(bytes, bytes_per_view)) in minutes.iter().enumerate() {
        assert!(bytes_per_view < minutes[1].1 * 5 / 4, "{minutes:?}");
        for (earlier_bytes, _) in &minutes[..index] {
            assert!(bytes < earlier_bytes * 5 / 4, "{minutes:?}");
        }
    }
    cluster.heal_network();
    cluster.wait_for_height(6 * SECOND, &QUORUM_NODES, Height(300));
}

#[test]
fn timeouts_grow_until_a_delay_above_the_initial_timeout_permits_finality() {
    let mut cluster = start_quorum(ClusterConfig {
        message_delay: 2 * SECOND..=2 * SECOND,
        ..ClusterConfig::new(4)
    });
    cluster.wait_for_height(10 * TIMEOUT, &QUORUM_NODES, Height(3));
    assert!(cluster.get_validator(0).unwrap().counters().timeouts > 0);
}

#[test]
fn validators_that_start_minutes_apart_serve_genesis_and_then_finalize() {
    let mut cluster = Cluster::new(ClusterConfig::new(4));
    for node in QUORUM_NODES {
        cluster.run_for(180 * SECOND);
        cluster.start_node(node);
    }
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.get_served_height(0) == Some(Height(0))
    });
    let block_store = &cluster.get_services(0).unwrap().block_store;
    assert!(
        block_store
            .get_block(Height(0))
            .unwrap()
            .into_option()
            .is_some()
    );
    assert!(block_store.get_latest_finalization().is_none());
    wait_for_new_block(&mut cluster);
}

#[test]
fn validator_that_is_an_hour_behind_rejoins_and_backfills_under_load() {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters = Default::default();
    config.configure_engine =
        std::rc::Rc::new(|engine| (engine.sync, engine.block_store) = Default::default());
    let mut cluster = start_quorum(config);
    cluster.run_for(3600 * SECOND);
    cluster.start_node(3);
    for _ in 0..600 {
        submit_transfer(&mut cluster);
        cluster.run_for(SECOND / 20);
    }
    cluster.wait_for_height(SECOND, &[3], cluster.chain().get_height());
    let block_store = &cluster.get_services(3).unwrap().block_store;
    assert!((0..9000).all(|height| {
        block_store
            .get_block(Height(height))
            .unwrap()
            .into_option()
            .is_some()
    }));
}

#[test]
fn epoch_never_decreases_after_power_loss_at_each_step_of_a_transition() {
    let mut epochs = BTreeSet::new();
    for operation_count in 0..80 {
        let mut cluster = start_serving_quorum(operation_count);
        submit_key_rotation(&mut cluster);
        cluster.inject_disk_fault(0, DiskFault::FailAfterOperations(operation_count));
        let mut epoch = None;
        cluster.wait_until(TIMEOUT, |cluster| {
            epoch = epoch.max(get_epoch(cluster, 0));
            !cluster.is_running(0)
        });
        epochs.extend(epoch);
        cluster.cut_power(0);
        cluster.start_node(0);
        assert!(get_epoch(&cluster, 0) >= epoch);
        cluster.wait_until(TIMEOUT, |cluster| get_epoch(cluster, 0) == Some(Epoch(1)));
        wait_for_new_block(&mut cluster);
    }
    assert_eq!(epochs, [Epoch(0), Epoch(1)].into());
}

#[test]
fn validator_that_misses_the_last_finalization_of_an_epoch_joins_the_next() {
    let mut cluster = start_serving_quorum(0);
    drop_finalize_votes(&mut cluster, &[0]);
    submit_key_rotation(&mut cluster);
    cluster.wait_until(TIMEOUT, |cluster| {
        [1, 2].map(|node| get_epoch(cluster, node)) == [Some(Epoch(1)); 2]
    });
    assert_eq!(get_epoch(&cluster, 0), Some(Epoch(0)));
    wait_for_new_block(&mut cluster);
}

#[test]
fn votes_of_a_later_epoch_are_replayed_after_a_rollback_of_the_block_store_alone() {
    let mut config = ClusterConfig::new(4);
    // No WAL file is recycled, so the WAL does not reveal the rollback.
    config.configure_engine = std::rc::Rc::new(|engine| engine.wal.file_size_bytes = 1 << 20);
    let mut cluster = start_quorum(config);
    wait_for_new_block(&mut cluster);
    let backup = cluster.copy_disk(0);
    submit_key_rotation(&mut cluster);
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster
            .list_votes(0)
            .any(|vote| vote.epoch == Epoch(1) && vote.kind == VoteKind::Finalize)
    });
    let expected = cluster.get_view(0);
    let disk = cluster.copy_disk(0);
    for (path, _) in disk
        .list_files()
        .iter()
        .filter(|(path, _)| path.starts_with("wal/"))
    {
        backup
            .replace_file(path, &disk.read_file(path).unwrap().unwrap())
            .unwrap();
    }
    cluster.roll_back_disk(0, &backup);
    cluster.partition_nodes(&[0], LinkState::Disconnected);
    cluster.start_node(0);
    cluster.run_for(SECOND);
    assert_eq!(
        (get_epoch(&cluster, 0), cluster.get_view(0)),
        (Some(Epoch(1)), expected)
    );
    cluster.heal_network();
    wait_for_new_block(&mut cluster);
}
