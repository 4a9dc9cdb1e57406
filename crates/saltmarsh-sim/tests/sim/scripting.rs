//! The scripting interface, which these tests also illustrate.

use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status, VoteMessage};
use saltmarsh_sim::{Cluster, DiskFault, FilterAction, LinkState};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Digest, Epoch, Height, Vote, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(20);
const ALL_NODES: [usize; 4] = [0, 1, 2, 3];

fn start_serving_cluster() -> Cluster {
    let mut cluster = Cluster::start_default(4);
    cluster.wait_for_height(TIMEOUT, &ALL_NODES, Height(1));
    cluster
}

#[test]
fn executed_batch_survives_power_loss_of_all_nodes() {
    let mut cluster = start_serving_cluster();
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 5)]);
    cluster.submit_batch(0, &batch).unwrap().unwrap();
    cluster.wait_until(TIMEOUT, |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
    ALL_NODES
        .into_iter()
        .for_each(|node| cluster.cut_power(node));
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &ALL_NODES, cluster.chain().get_height());
    assert!(cluster.submit_batch(3, &batch).unwrap().is_err());
}

#[test]
fn held_finalize_votes_delay_finality_until_released() {
    let mut cluster = Cluster::start_default(4);
    cluster.add_filter(|envelope| match envelope.payload.get_vote() {
        Some(signed) if signed.vote.kind == VoteKind::Finalize => FilterAction::Hold,
        _ => FilterAction::Deliver,
    });
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.chain().get_height(), Height(0));
    cluster.release_held_messages(|envelope| envelope.recipient == 0);
    cluster.wait_for_height(Duration::ZERO, &[0], Height(3));
}

#[test]
fn partitioned_node_catches_up_from_a_snapshot() {
    let mut cluster = start_serving_cluster();
    cluster.partition_nodes(&[3], LinkState::Disconnected);
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2], Height(30));
    assert_eq!(cluster.get_served_height(3), Some(Height(1)));
    cluster.heal_network();
    cluster.wait_for_height(TIMEOUT, &[3], Height(31));
    assert!(cluster.coverage().get_count("path/snapshot_import") > 0);
}

#[test]
fn failed_sync_stops_the_node_until_it_is_restarted() {
    let mut cluster = start_serving_cluster();
    cluster.inject_disk_fault(2, DiskFault::FailAfterSyncs(0));
    cluster.wait_until(TIMEOUT, |cluster| cluster.get_exit_error(2).is_some());
    assert!(!cluster.is_running(2));
    cluster.start_node(2);
    cluster.wait_for_height(TIMEOUT, &ALL_NODES, Height(5));
}

#[test]
fn injected_conflicting_votes_become_evidence() {
    let mut cluster = start_serving_cluster();
    cluster.mark_byzantine(3);
    let view = cluster.get_view(0).unwrap().next();
    for digest in [Digest([1; 32]), Digest([2; 32])] {
        let signed = cluster.sign_vote(3, Vote::notarize(Epoch(0), view, digest));
        let body = Body::Vote(VoteMessage {
            signed,
            shard: None,
        });
        cluster.inject_message(
            3,
            0,
            Message {
                status: Status::default(),
                body,
            },
        );
    }
    cluster.run_for(Duration::ZERO);
    assert_eq!(
        cluster
            .get_services(0)
            .unwrap()
            .evidence
            .list_evidence()
            .len(),
        1
    );
}
