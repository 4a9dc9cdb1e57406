//! One wrong clock, while f other validators do not vote (L5).

use std::time::Duration;

use saltmarsh_consensus::{FailureCause, Message};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, NodeIndex, Payload};
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{Height, ParticipantId, ProtocolVersion, VoteKind};

const TIMEOUT: Duration = Duration::from_secs(200);

/// Submits a transfer to `node`, and runs until it is final. Panics after `timeout`.
#[track_caller]
fn settle_transfer(cluster: &mut Cluster, node: NodeIndex, timeout: Duration) {
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(node, &batch).unwrap().unwrap();
    cluster.wait_until(timeout, |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
}

#[test]
fn leader_whose_clock_is_ahead_admits_forwarded_and_submitted_batches() {
    for (offset_ms, ingress_node) in [(70_000, 1), (70_000, 0), (3_600_000, 1)] {
        let mut cluster = Cluster::start_default(4);
        cluster.set_clock_offset(0, offset_ms);
        cluster.wait_for_height(TIMEOUT, &[0, 1, 2], Height(2));
        cluster.kill_node(3);
        for is_leader in [false, true] {
            cluster.wait_until(TIMEOUT, |cluster| {
                (cluster.get_leader(1) == Some(0)) == is_leader
            });
        }
        settle_transfer(&mut cluster, ingress_node, Duration::from_secs(1));
    }
}

/// Starts 4 nodes with terms of 10 minutes, and sets the leader's clock back by that much. Returns the leader too.
fn start_cluster_with_slow_leader() -> (Cluster, NodeIndex) {
    let mut config = ClusterConfig::new(4);
    config.genesis.parameters.term_duration_ms = 600_000;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(3));
    let leader = cluster.get_leader(0).unwrap();
    cluster.set_clock_offset(leader, -600_000);
    (cluster, leader)
}

fn get_block_time_ms(cluster: &Cluster) -> u64 {
    let chain = cluster.chain();
    chain.get_block(chain.get_height()).header.timestamp_ms
}

#[test]
#[should_panic(expected = "block time lags by")]
fn leader_is_replaced_before_its_block_time_is_too_old_for_followers() {
    const STALL_TIMEOUT_MS: u64 = 5_000;
    let (mut cluster, leader) = start_cluster_with_slow_leader();
    falsify_clock(&mut cluster, (leader + 1) % 4, leader, 600);
    let parameters = cluster.test_network().genesis.parameters();
    let max_lag_ms = STALL_TIMEOUT_MS + parameters.max_clock_skew_ms;
    for _ in 0..60 {
        cluster.run_for(Duration::from_secs(1));
        let lag_ms = (cluster.get_true_unix_ms()).saturating_sub(get_block_time_ms(&cluster));
        assert!(lag_ms <= max_lag_ms, "block time lags by {lag_ms} ms");
    }
}

/// Like [`settle_transfer`], with the latest ID that is valid at the block time, as the SDK selects it.
#[track_caller]
fn settle_transfer_of_block_time(cluster: &mut Cluster, node: NodeIndex) {
    let network = cluster.test_network();
    let id_time_ms = get_block_time_ms(cluster) + network.genesis.parameters().max_clock_skew_ms;
    let id = build_batch_id(id_time_ms, 0);
    let batch = network.sign_transfers(ParticipantId(0), id, vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(node, &batch).unwrap().unwrap();
    cluster.wait_until(Duration::from_secs(10), |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
}

#[test]
fn idle_leader_cannot_hold_block_time_back_until_new_batches_expire() {
    let (mut cluster, leader) = start_cluster_with_slow_leader();
    // Otherwise the leader would follow its peers' clocks.
    falsify_clock(&mut cluster, (leader + 1) % 4, leader, 600);
    let ttl_ms = cluster.test_network().genesis.parameters().batch_ttl_ms;
    for _ in 0..70 {
        cluster.run_for(Duration::from_secs(1));
        let lag_ms = cluster.get_true_unix_ms() - get_block_time_ms(&cluster);
        assert!(lag_ms < ttl_ms / 2, "block time is {lag_ms} ms behind");
    }
    settle_transfer_of_block_time(&mut cluster, (leader + 1) % 4);
}

#[test]
fn blocks_from_before_an_outage_do_not_count_against_their_leader() {
    let (mut cluster, leader) = start_cluster_with_slow_leader();
    cluster.set_clock_offset(leader, 0);
    (0..4).for_each(|node| cluster.kill_node(node));
    cluster.run_for(Duration::from_secs(70));
    cluster.start_all_nodes();
    let height = Height(cluster.chain().get_height().0 + 10);
    cluster.wait_until(TIMEOUT, |cluster| {
        for consensus in (0..4).filter_map(|node| cluster.get_consensus(node)) {
            assert_ne!(
                consensus.get_suspicion(),
                Some(FailureCause::StaleTimestamp)
            );
        }
        cluster.chain().get_height() >= height
    });
}

/// Block time must follow the slow clock, because another node is down.
#[test]
fn batches_of_block_time_become_final_while_a_needed_clock_holds_it_back() {
    let (mut cluster, leader) = start_cluster_with_slow_leader();
    cluster.kill_node((leader + 1) % 4);
    cluster.run_for(Duration::from_secs(70));
    assert_eq!(cluster.get_leader(leader), Some(leader));
    settle_transfer_of_block_time(&mut cluster, (leader + 2) % 4);
}

/// Starts 7 nodes. Nodes 0 and 1 advertise `can_lead` and do not vote, so a quorum needs node 2,
/// whose clock differs by `offset_ms`.
fn start_cluster_with_needed_clock(offset_ms: i64, can_lead: bool) -> Cluster {
    let mut cluster = Cluster::start_default(7);
    cluster.set_clock_offset(2, offset_ms);
    cluster.run_for(Duration::from_secs(20));
    cluster.add_filter(move |envelope| match envelope.payload.message.clone() {
        Some(_) if envelope.sender < 2 && envelope.payload.get_vote().is_some() => {
            FilterAction::Drop
        }
        Some(Message { mut status, body }) if envelope.sender < 2 => {
            status.can_lead = can_lead;
            FilterAction::Replace(Payload::from_message(Message { status, body }))
        }
        _ => FilterAction::Deliver,
    });
    cluster.run_for(Duration::from_secs(10));
    cluster
}

#[test]
fn leaders_adapt_to_a_slow_clock_whose_vote_is_needed() {
    // Faulty validators claim to be live. Honest ones that lag do not.
    for (offset_ms, can_lead) in [(-8000, true), (-8000, false), (-10_000, false)] {
        let mut cluster = start_cluster_with_needed_clock(offset_ms, can_lead);
        let list_notarize_votes = |cluster: &Cluster, node| {
            let votes = cluster.list_votes(node).copied();
            Vec::from_iter(votes.filter(|vote| vote.kind == VoteKind::Notarize))
        };
        let earlier_count = list_notarize_votes(&cluster, 3).len();
        for _ in 0..40 {
            settle_transfer(&mut cluster, 3, Duration::from_secs(5));
        }
        let mut votes = list_notarize_votes(&cluster, 3).split_off(earlier_count);
        let (vote_count, slow_votes) = (votes.len(), list_notarize_votes(&cluster, 2));
        votes.retain(|vote| !slow_votes.contains(vote));
        assert!(votes.len() * 10 < vote_count, "node 2 omitted {votes:?}");
    }
}

/// Makes `sender` advertise a clock to `recipient` that is behind by `lag_s`.
fn falsify_clock(cluster: &mut Cluster, sender: NodeIndex, recipient: NodeIndex, lag_s: u32) {
    cluster.add_filter(move |envelope| match envelope.payload.message.clone() {
        Some(Message { mut status, body })
            if (envelope.sender, envelope.recipient) == (sender, recipient) =>
        {
            status.unix_s -= lag_s;
            FilterAction::Replace(Payload::from_message(Message { status, body }))
        }
        _ => FilterAction::Deliver,
    });
}

/// The first f nodes do not vote, so a quorum needs node f, whose clock is behind by `lag_s`.
/// If `is_clock_falsified`, they advertise the same wrong time to that node.
fn settle_transfers_with_needed_slow_clock(
    validator_count: usize,
    lag_s: u32,
    is_clock_falsified: bool,
) {
    let slow_node = (validator_count - 1) / 3;
    let mut cluster = Cluster::start_default(validator_count);
    cluster.set_clock_offset(slow_node, -1000 * i64::from(lag_s));
    cluster.run_for(Duration::from_secs(20));
    cluster.add_filter(move |envelope| match envelope.payload.get_vote() {
        Some(_) if envelope.sender < slow_node => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    for sender in (0..slow_node).filter(|_| is_clock_falsified) {
        falsify_clock(&mut cluster, sender, slow_node, lag_s);
    }
    cluster.run_for(Duration::from_secs(10));
    for index in 0..60 {
        let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
        cluster
            .submit_batch(slow_node + 1, &batch)
            .unwrap()
            .unwrap();
        let is_final = cluster.run_until(Duration::from_secs(5), |cluster| {
            cluster.chain().find_batch(&batch.key()).is_some()
        });
        assert!(
            is_final,
            "a slow clock delays finality of batch {index} by over 5 s: validator_count {validator_count}, lag_s {lag_s}"
        );
    }
}

#[test]
fn transfers_become_final_while_a_needed_clock_is_far_behind() {
    for lag_s in [30, 3600] {
        settle_transfers_with_needed_slow_clock(4, lag_s, false);
        settle_transfers_with_needed_slow_clock(7, lag_s, false);
        for validator_count in [5, 6, 7, 10] {
            settle_transfers_with_needed_slow_clock(validator_count, lag_s, true);
        }
    }
}

/// Expected failure: the slow node cannot tell this from a correct clock, a fast one and a faulty peer.
#[test]
#[should_panic(expected = "a slow clock delays finality")]
fn transfers_become_final_while_one_of_four_validators_confirms_a_needed_slow_clock() {
    settle_transfers_with_needed_slow_clock(4, 30, true);
}

/// Starts 4 nodes. The leader repeats its parent's timestamp but advertises the true time, and the
/// clock of the next node is 10 minutes behind. Returns the leader too.
fn start_cluster_with_stale_leader_and_slow_voter() -> (Cluster, NodeIndex) {
    let (mut cluster, leader) = start_cluster_with_slow_leader();
    cluster.set_clock_offset((leader + 1) % 4, -600_000);
    cluster.add_filter(move |envelope| match envelope.payload.message.clone() {
        Some(Message { mut status, body }) if envelope.sender == leader => {
            status.unix_s += 600;
            FilterAction::Replace(Payload::from_message(Message { status, body }))
        }
        _ => FilterAction::Deliver,
    });
    (cluster, leader)
}

#[test]
fn validator_with_a_slow_clock_suspects_a_leader_whose_block_time_is_stale() {
    let (mut cluster, leader) = start_cluster_with_stale_leader_and_slow_voter();
    cluster.wait_until(Duration::from_secs(40), |cluster| {
        cluster.get_leader((leader + 2) % 4) != Some(leader)
    });
}

#[test]
fn validator_with_a_slow_clock_admits_and_monitors_batches_of_the_attested_time() {
    for ingress_offset in [2, 1] {
        let (mut cluster, leader) = start_cluster_with_stale_leader_and_slow_voter();
        // The batch's ID is then too late for the leader's blocks, which are not yet stale.
        let parameters = cluster.test_network().genesis.parameters();
        let lag = Duration::from_millis(parameters.max_clock_skew_ms + 2000);
        cluster.run_for(lag);
        assert_eq!(cluster.get_leader(leader), Some(leader));
        let ingress = (leader + ingress_offset) % 4;
        settle_transfer(&mut cluster, ingress, Duration::from_secs(10));
    }
}

/// Starts a cluster with terms of 10 minutes. The clock of the node after the leader is 10 minutes
/// behind. Returns the leader and the f nodes after the slow one too.
fn start_cluster_with_slow_voter(
    validator_count: usize,
    protocol_version: ProtocolVersion,
) -> (Cluster, NodeIndex, Vec<NodeIndex>) {
    let mut config = ClusterConfig::new(validator_count);
    config.genesis.protocol_version = protocol_version;
    config.genesis.parameters.term_duration_ms = 600_000;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.wait_for_height(TIMEOUT, &Vec::from_iter(cluster.list_nodes()), Height(3));
    let leader = cluster.get_leader(0).unwrap();
    cluster.set_clock_offset((leader + 1) % validator_count, -600_000);
    let faulty_nodes =
        (0..(validator_count - 1) / 3).map(|index| (leader + 2 + index) % validator_count);
    (cluster, leader, faulty_nodes.collect())
}

/// The slow node has an attested time, but block time follows its clock, because f nodes are down
/// and it may run release 0.3.0.
#[test]
fn leader_keeps_its_term_while_it_follows_a_needed_slow_clock() {
    let (mut cluster, leader, faulty_nodes) = start_cluster_with_slow_voter(7, ProtocolVersion::V3);
    for node in faulty_nodes {
        cluster.kill_node(node);
    }
    cluster.run_for(Duration::from_secs(70));
    settle_transfer_of_block_time(&mut cluster, (leader + 1) % 7);
    assert_eq!(cluster.get_leader(leader), Some(leader));
}

/// Asserts that block time keeps up with the true time, and that `leader` finalizes a transfer of that
/// time from itself and from the slow node, in the same term.
fn assert_current_block_time(cluster: &mut Cluster, leader: NodeIndex) {
    let term = cluster.get_consensus(leader).unwrap().get_leadership().term;
    cluster.run_for(Duration::from_secs(20));
    let lag_ms = cluster.get_true_unix_ms() - get_block_time_ms(cluster);
    let parameters = cluster.test_network().genesis.parameters();
    assert!(
        lag_ms < parameters.max_clock_skew_ms,
        "a slow clock holds block time {lag_ms} ms behind"
    );
    for node in [leader, (leader + 1) % cluster.list_nodes().len()] {
        settle_transfer(cluster, node, Duration::from_secs(1));
    }
    let leadership = cluster.get_consensus(leader).unwrap().get_leadership();
    assert_eq!(leadership.term, term);
}

fn assert_current_block_time_while_f_nodes_are_down(validator_count: usize) {
    let (mut cluster, leader, faulty_nodes) =
        start_cluster_with_slow_voter(validator_count, ProtocolVersion::V4);
    for node in faulty_nodes {
        cluster.kill_node(node);
    }
    assert_current_block_time(&mut cluster, leader);
}

#[test]
fn block_time_advances_despite_a_slow_clock_while_f_validators_are_down() {
    for validator_count in [5, 6, 7, 10] {
        assert_current_block_time_while_f_nodes_are_down(validator_count);
    }
}

/// Expected failure: the slow node cannot tell its two peers from a fast clock and a faulty validator.
#[test]
#[should_panic(expected = "a slow clock holds block time")]
fn block_time_advances_despite_a_slow_clock_while_one_of_four_validators_is_down() {
    assert_current_block_time_while_f_nodes_are_down(4);
}

#[test]
fn block_time_advances_while_faulty_validators_advertise_the_time_of_a_slow_clock() {
    for validator_count in [5, 6, 7, 10] {
        let (mut cluster, leader, faulty_nodes) =
            start_cluster_with_slow_voter(validator_count, ProtocolVersion::V4);
        for sender in faulty_nodes {
            for recipient in cluster.list_nodes() {
                falsify_clock(&mut cluster, sender, recipient, 600);
            }
        }
        assert_current_block_time(&mut cluster, leader);
    }
}

/// The leader and one more faulty node have the slow node's time, and hear no other time.
#[test]
fn leader_cannot_hold_block_time_back_by_advertising_the_time_of_a_slow_clock() {
    let (mut cluster, leader, faulty_nodes) = start_cluster_with_slow_voter(7, ProtocolVersion::V4);
    for faulty_node in [leader, faulty_nodes[0]] {
        cluster.set_clock_offset(faulty_node, -600_000);
        for offset in 3..7 {
            falsify_clock(&mut cluster, (leader + offset) % 7, faulty_node, 600);
        }
    }
    cluster.wait_until(Duration::from_secs(40), |cluster| {
        cluster.get_leader((leader + 3) % 7) != Some(leader)
    });
}

/// The leader's clock is the fast one.
#[test]
fn one_fast_clock_and_f_faulty_validators_do_not_move_block_time_forward() {
    for validator_count in [4, 5, 7, 10] {
        let (mut cluster, leader, faulty_nodes) =
            start_cluster_with_slow_voter(validator_count, ProtocolVersion::V4);
        cluster.set_clock_offset((leader + 1) % validator_count, 0);
        for node in faulty_nodes.into_iter().chain([leader]) {
            cluster.set_clock_offset(node, 600_000);
        }
        let height = Height(cluster.chain().get_height().0 + 20);
        cluster.wait_for_height(Duration::from_secs(10), &[leader], height);
        let skew_ms = cluster
            .test_network()
            .genesis
            .parameters()
            .max_clock_skew_ms;
        assert!(get_block_time_ms(&cluster) <= cluster.get_true_unix_ms() + skew_ms);
        assert_eq!(cluster.get_leader(leader), Some(leader));
    }
}
