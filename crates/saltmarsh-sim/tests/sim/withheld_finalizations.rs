//! While an honest validator is unreachable, a faulty one withholds its finalize votes, so that it
//! alone holds the finalizations. Whatever it serves or requests, the honest quorum must resume (P5).

use std::time::Duration;

use saltmarsh_consensus::{Body, Message};
use saltmarsh_engine::sync::{Request, SyncMessage};
use saltmarsh_sim::{
    Cluster, ClusterConfig, FilterAction, Lane, LinkState, NodeIndex, Payload,
    get_falcon_sized_scheme,
};
use saltmarsh_types::testing::{build_batch_id, build_membership_change, build_transfer};
use saltmarsh_types::{Bitmap, Encode, Epoch, Height, ValidatorId, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(20);
/// The limit of P5.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);
const LAGGING_NODE: NodeIndex = 2;
const FAULTY_NODE: NodeIndex = 3;

/// Returns a cluster that has finalized blocks without [`LAGGING_NODE`].
fn start_partitioned_cluster(validator_count: usize) -> Cluster {
    let mut config = ClusterConfig::new(validator_count);
    config.genesis.scheme = get_falcon_sized_scheme();
    // A higher rate exceeds the checker's egress bound.
    config.genesis.parameters.max_payload_bytes_per_s = 6_500_000;
    config.genesis.parameters.checkpoint_interval_blocks = 1024;
    let mut cluster = Cluster::new(config);
    cluster.mark_byzantine(FAULTY_NODE);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[LAGGING_NODE], Height(2));
    cluster.partition_nodes(&[LAGGING_NODE], LinkState::Disconnected);
    for height in 3..30 {
        submit_transfer(&mut cluster);
        cluster.wait_for_height(TIMEOUT, &[0], Height(height));
    }
    cluster
}

fn submit_transfer(cluster: &mut Cluster) {
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    let leader = cluster.get_leader(0).filter(|&node| node != LAGGING_NODE);
    cluster
        .submit_batch(leader.unwrap_or(0), &batch)
        .unwrap()
        .unwrap();
}

/// Drops the votes and certificates of `kinds` that [`FAULTY_NODE`] sends.
fn withhold_signatures(cluster: &mut Cluster, kinds: &'static [VoteKind]) {
    cluster.add_filter(|envelope| match envelope.payload.get_signed_vote_kind() {
        Some(kind) if envelope.sender == FAULTY_NODE && kinds.contains(&kind) => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
}

/// Makes [`FAULTY_NODE`] serve catch-up every block except that of the target.
fn withhold_target_block(cluster: &mut Cluster) {
    cluster.add_filter(|envelope| match envelope.payload.decode_sync_message() {
        Some(SyncMessage::Request {
            id,
            request: Request::Range(mut range),
        }) if envelope.recipient == FAULTY_NODE => {
            range.last_height = range.last_height.min(range.anchor_height.previous());
            let request = Request::Range(range);
            let bytes = SyncMessage::Request { id, request }.to_bytes();
            FilterAction::Replace(Payload::from_bytes(Lane::Sync, bytes))
        }
        _ => FilterAction::Deliver,
    });
}

/// Runs until [`FAULTY_NODE`] alone has finalized `batch_count` batches and two more blocks.
/// It then stops voting.
fn finalize_privately(cluster: &mut Cluster, batch_count: usize) {
    withhold_signatures(cluster, &[VoteKind::Finalize]);
    let filter_id = cluster.add_filter(|envelope| match envelope.payload.lane {
        Lane::Sync if envelope.recipient == FAULTY_NODE => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let count_transfers = |cluster: &Cluster| {
        let chain = cluster.chain();
        chain
            .get_block(chain.get_height())
            .header
            .total_transfer_count
    };
    let expected_count = count_transfers(cluster) + batch_count as u64;
    (0..batch_count).for_each(|_| submit_transfer(cluster));
    cluster.wait_until(TIMEOUT, |cluster| {
        count_transfers(cluster) >= expected_count
    });
    let height = Height(cluster.chain().get_height().0 + 2);
    cluster.wait_for_height(TIMEOUT, &[FAULTY_NODE], height);
    withhold_signatures(cluster, &VoteKind::ALL);
    cluster.run_for(Duration::from_secs(1));
    cluster.remove_filter(filter_id);
}

fn restart_nodes(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

#[track_caller]
fn assert_resumption(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    cluster.partition_nodes(&[LAGGING_NODE], LinkState::Open);
    let height = cluster.chain().get_height().next();
    cluster.wait_for_height(RESUMPTION_TIMEOUT, nodes, height);
}

#[test]
fn quorum_resumes_after_importing_all_blocks_but_that_of_the_target() {
    for should_restart in [false, true] {
        let mut cluster = start_partitioned_cluster(4);
        withhold_target_block(&mut cluster);
        finalize_privately(&mut cluster, 1);
        let height = cluster.chain().get_height().previous();
        cluster.wait_until(TIMEOUT, |cluster| {
            let get_tip = |node| cluster.get_services(node).unwrap().block_store.get_tip();
            (0..2).all(|node| get_tip(node).height >= height)
        });
        cluster.kill_node(FAULTY_NODE);
        if should_restart {
            restart_nodes(&mut cluster, &[0, 1, LAGGING_NODE]);
        }
        assert_resumption(&mut cluster, &[0, 1, LAGGING_NODE]);
    }
}

/// Release 0.3.0 imported blocks without journaling the finalization that authenticated them.
#[test]
fn quorum_resumes_from_stored_blocks_whose_finalization_nobody_holds() {
    let mut cluster = start_partitioned_cluster(4);
    finalize_privately(&mut cluster, 1);
    cluster.kill_node(FAULTY_NODE);
    for node in 0..2 {
        let (store, chain) = (
            &cluster.get_services(node).unwrap().block_store,
            cluster.chain(),
        );
        let heights = store.get_tip().height.next().0..chain.get_height().0;
        let blocks = Vec::from_iter(heights.map(|height| chain.get_block(Height(height)).clone()));
        store.append_blocks(&blocks, None).unwrap();
        store.flush().unwrap();
    }
    restart_nodes(&mut cluster, &[0, 1, LAGGING_NODE]);
    assert_resumption(&mut cluster, &[0, 1, LAGGING_NODE]);
}

/// Runs until [`FAULTY_NODE`] alone has finalized the removal of [`LAGGING_NODE`].
fn finalize_removal_privately(mut cluster: Cluster) -> Cluster {
    withhold_signatures(&mut cluster, &[VoteKind::Finalize]);
    withhold_target_block(&mut cluster);
    let removed_ids = [ValidatorId(LAGGING_NODE as u32)];
    let batch = build_membership_change(cluster.test_network().validators(), &removed_ids, 0, None)
        .build_batch(build_batch_id(cluster.get_true_unix_ms(), 0))
        .unwrap();
    cluster.submit_batch(0, &batch).unwrap().unwrap();
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
    // The transport sends no consensus message to a key that a verified transition has retired.
    cluster.add_filter(|envelope| match envelope.payload.lane {
        Lane::Consensus if envelope.recipient == LAGGING_NODE => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    cluster
}

#[test]
fn epoch_ends_with_a_transition_whose_block_no_peer_serves() {
    let mut cluster = finalize_removal_privately(start_partitioned_cluster(5));
    let store = cluster.get_services(0).unwrap().block_store.clone();
    cluster.wait_until(TIMEOUT, |_| {
        store
            .get_epoch_finalization(Epoch(0))
            .unwrap()
            .is_available()
    });
    cluster.kill_node(FAULTY_NODE);
    assert_resumption(&mut cluster, &[0, 1, 4]);
}

#[test]
fn epoch_ends_with_a_transition_that_was_stored_before_a_restart() {
    let mut cluster = finalize_removal_privately(start_partitioned_cluster(5));
    let get_store = |node| cluster.get_services(node).unwrap().block_store.clone();
    let finalization = get_store(FAULTY_NODE).get_latest_finalization().unwrap();
    let next_validators = cluster.chain().get_latest_validator_set().clone();
    get_store(0)
        .backfill_validator_set(next_validators)
        .unwrap();
    get_store(0).backfill_finalization(finalization).unwrap();
    cluster.kill_node(FAULTY_NODE);
    restart_nodes(&mut cluster, &[0, 1, 4]);
    assert_resumption(&mut cluster, &[0, 1, 4]);
}

/// A restart with data loss by release 0.3.0 kept the stored transition of the reversed chain.
#[test]
fn stored_transition_that_the_chain_has_passed_is_not_adopted() {
    let mut reversed_cluster = start_partitioned_cluster(5);
    reversed_cluster.add_filter(|envelope| match envelope.payload.get_vote() {
        Some(signed) if signed.vote.kind == VoteKind::Notarize && signed.vote.view.0 < 120_000 => {
            FilterAction::Drop
        }
        _ => FilterAction::Deliver,
    });
    reversed_cluster.wait_for_height(TIMEOUT, &[0], Height(31));
    let reversed_cluster = finalize_removal_privately(reversed_cluster);
    let reversed_store = &reversed_cluster
        .get_services(FAULTY_NODE)
        .unwrap()
        .block_store;
    let finalization = reversed_store.get_latest_finalization().unwrap();

    let mut cluster = start_partitioned_cluster(5);
    let store = cluster.get_services(0).unwrap().block_store.clone();
    store.backfill_finalization(finalization.clone()).unwrap();
    cluster.wait_for_height(TIMEOUT, &[0], finalization.header.height);
    assert!(cluster.get_view(0) < Some(finalization.header.view));
    store.flush().unwrap();
    restart_nodes(&mut cluster, &[0]);
    assert_resumption(&mut cluster, &[0, 1, LAGGING_NODE]);
}

#[test]
fn quorum_resumes_while_a_peer_keeps_requesting_the_largest_unfinalized_block() {
    let mut cluster = start_partitioned_cluster(4);
    finalize_privately(&mut cluster, 14_000);
    cluster.add_filter(|envelope| match envelope.payload.get_body() {
        None | Some(Body::Shards { .. }) if envelope.sender == FAULTY_NODE => FilterAction::Drop,
        Some(Body::Shards { .. }) if envelope.recipient == FAULTY_NODE => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let height = cluster.chain().get_height();
    let blocks = (0..=height.0).map(|height| cluster.chain().get_block(Height(height)));
    let largest = blocks.max_by_key(|block| block.payload.len()).unwrap();
    // It takes the shared budget longer to refill than that of its requester.
    assert!(largest.payload.len() > 900_000, "{:?}", largest.header);
    let request = Message {
        status: cluster.get_consensus(0).unwrap().get_status(),
        body: Body::BlockRequest {
            digest: largest.digest,
            held_shards: Bitmap::default(),
        },
    };
    let send_requests = |cluster: &mut Cluster, duration: Duration| {
        let interval = Duration::from_millis(7);
        for _ in 0..duration.div_duration_f64(interval) as u32 {
            (0..2).for_each(|node| cluster.inject_message(FAULTY_NODE, node, request.clone()));
            cluster.run_for(interval);
        }
    };
    send_requests(&mut cluster, Duration::from_secs(3));
    cluster.partition_nodes(&[LAGGING_NODE], LinkState::Open);
    send_requests(&mut cluster, RESUMPTION_TIMEOUT);
    assert!(cluster.is_connected(FAULTY_NODE, 0));
    cluster.wait_for_height(Duration::ZERO, &[0, 1, LAGGING_NODE], height.next());
}
