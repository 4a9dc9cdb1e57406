//! Slow disks and outages while faulty validators withhold votes or advertise false delays (L7).

use std::collections::BTreeSet;
use std::time::Duration;

use saltmarsh_consensus::{Body, FailureCause, Message, TermLayout, VoteMessage};
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, HostLoad, NodeIndex, Payload};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Digest, Height, Parameters, View, Vote, VoteKind};

/// The nodes below `faulty_count` advertise `delay_ms`, and exchange no signatures of `withheld_kinds`.
fn withhold_votes(
    cluster: &mut Cluster,
    faulty_count: usize,
    withheld_kinds: &'static [VoteKind],
    delay_ms: u16,
) {
    cluster.add_filter(move |envelope| match envelope.payload.message.clone() {
        Some(Message {
            mut status,
            mut body,
        }) if envelope.sender.min(envelope.recipient) < faulty_count => {
            if envelope.sender < faulty_count {
                status.delay_ms = delay_ms;
            }
            let kind = envelope.payload.get_signed_vote_kind();
            if kind.is_some_and(|kind| withheld_kinds.contains(&kind)) {
                body = Body::Status;
            }
            FilterAction::Replace(Payload::from_message(Message { status, body }))
        }
        _ => FilterAction::Deliver,
    });
}

/// Calls `install_faults` with f, and makes node f take 1 s per sync. Returns the longest of 20 gaps in finality.
fn measure_gap_with_needed_slow_disk(
    config: ClusterConfig,
    install_faults: impl FnOnce(&mut Cluster, usize),
) -> Duration {
    let faulty_count = (config.genesis.validator_count as usize - 1) / 3;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(5));
    install_faults(&mut cluster, faulty_count);
    let load = HostLoad {
        disk_sync: Some(Duration::from_secs(1)),
        ..HostLoad::default()
    };
    cluster.set_host_load(faulty_count, load);
    let gaps = (0..20).map(|_| {
        let (start_time, height) = (cluster.get_time(), cluster.chain().get_height());
        cluster.wait_until(Duration::from_secs(100), |cluster| {
            cluster.chain().get_height() > height
        });
        cluster.get_time() - start_time
    });
    gaps.max().unwrap()
}

/// The nodes below `faulty_count` stay connected, advertise no delay and send no votes.
fn drop_votes(cluster: &mut Cluster, faulty_count: usize) {
    cluster.add_filter(move |envelope| match envelope.payload.get_vote() {
        Some(_) if envelope.sender < faulty_count => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
}

fn list_configs_of_seven_nodes() -> impl Iterator<Item = ClusterConfig> {
    (0..8).map(|seed| {
        let mut config = ClusterConfig::new(7);
        (config.seed, config.genesis.network_name) = (seed, seed.to_string());
        config
    })
}

#[test]
fn finality_continues_with_a_needed_slow_disk_while_faulty_validators_withhold_votes() {
    for config in list_configs_of_seven_nodes().chain([ClusterConfig::new(7)]) {
        let gap = measure_gap_with_needed_slow_disk(config, drop_votes);
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

/// Like [`drop_votes`], but each recipient gets one notarize vote with an invalid signature for each
/// view that `select_view` returns. Its argument is the view of the dropped vote.
fn forge_votes(
    cluster: &mut Cluster,
    faulty_count: usize,
    select_view: impl Fn(View) -> View + 'static,
) {
    let mut sent_votes = BTreeSet::new();
    cluster.add_filter(move |envelope| {
        if envelope.sender >= faulty_count || envelope.payload.get_vote().is_none() {
            return FilterAction::Deliver;
        }
        let mut message = envelope.payload.message.clone().unwrap();
        if let Body::Vote(vote_message) = &mut message.body
            && vote_message.signed.vote.kind == VoteKind::Notarize
            && let view = select_view(vote_message.signed.vote.view)
            && sent_votes.insert((envelope.sender, envelope.recipient, view))
        {
            vote_message.signed.vote.view = view;
            vote_message.shard = None;
            return FilterAction::Replace(Payload::from_message(message));
        }
        FilterAction::Drop
    });
}

/// Asserts that no gap in finality reaches 10 s while the faulty nodes [`forge_votes`].
fn assert_finality_despite_forged_votes(select_view: fn(TermLayout, View) -> View) {
    for config in list_configs_of_seven_nodes() {
        let gap = measure_gap_with_needed_slow_disk(config, |cluster, faulty_count| {
            let layout = cluster.get_consensus(faulty_count).unwrap().layout();
            forge_votes(cluster, faulty_count, move |view| select_view(layout, view));
            cluster.run_for(Duration::from_secs(2));
        });
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

#[test]
fn vote_beyond_the_window_does_not_hide_omitted_votes() {
    assert_finality_despite_forged_votes(|_, _| View(u64::MAX));
}

#[test]
fn forged_vote_in_each_term_does_not_hide_omitted_votes() {
    assert_finality_despite_forged_votes(|layout, view| {
        View(layout.get_next_term_start(view).0 - 1)
    });
}

#[test]
fn finality_continues_with_a_needed_slow_disk_while_faulty_validators_only_nullify() {
    let mut config = ClusterConfig::new(7);
    (config.seed, config.genesis.network_name) = (7, "7".into());
    let gap = measure_gap_with_needed_slow_disk(config, |cluster, faulty_count| {
        withhold_votes(
            cluster,
            faulty_count,
            &[VoteKind::Notarize, VoteKind::Finalize],
            0,
        );
    });
    assert!(
        gap < Duration::from_secs(10),
        "a slow disk stops finality for {gap:?}"
    );
}

/// The nodes below `faulty_count` advertise no delay, and send their notarize and finalize votes 1.2 s late.
fn delay_votes(cluster: &mut Cluster, faulty_count: usize) {
    withhold_votes(cluster, faulty_count, &[], 0);
    cluster.add_filter(
        move |envelope| match envelope.payload.get_signed_vote_kind() {
            Some(VoteKind::Notarize | VoteKind::Finalize) if envelope.sender < faulty_count => {
                FilterAction::Delay(Duration::from_millis(1200))
            }
            _ => FilterAction::Deliver,
        },
    );
}

#[test]
fn finality_continues_with_a_needed_slow_disk_while_faulty_validators_vote_late() {
    for config in list_configs_of_seven_nodes() {
        let gap = measure_gap_with_needed_slow_disk(config, delay_votes);
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

/// The nodes below `faulty_count` sign notarize votes for another block than the proposed one, and send no other signature.
fn vote_for_other_blocks(cluster: &mut Cluster, faulty_count: usize) {
    let network_id = *cluster.test_network().validators().network_id();
    let keys = cluster.test_network().validator_keys.clone();
    (0..faulty_count).for_each(|node| cluster.mark_byzantine(node));
    withhold_votes(
        cluster,
        faulty_count,
        &[VoteKind::Finalize, VoteKind::Nullify],
        0,
    );
    cluster.add_filter(move |envelope| {
        if envelope.sender >= faulty_count || envelope.payload.get_signed_vote_kind().is_none() {
            return FilterAction::Deliver;
        }
        let mut message = envelope.payload.message.clone().unwrap();
        let Body::Vote(VoteMessage { signed, shard }) = &mut message.body else {
            return FilterAction::Drop;
        };
        let vote = Vote::notarize(signed.vote.epoch, signed.vote.view, Digest::default());
        let key = &keys[envelope.sender].voting_key;
        (*signed, *shard) = (vote.sign(&network_id, signed.signer, key), None);
        FilterAction::Replace(Payload::from_message(message))
    });
}

/// Expected failure: the honest voters cannot tell this from a leader that equivocates, which must not get a longer T.
#[test]
#[should_panic(expected = "a slow disk stops finality")]
fn finality_continues_with_a_needed_slow_disk_while_faulty_validators_vote_for_other_blocks() {
    for config in list_configs_of_seven_nodes() {
        let gap = measure_gap_with_needed_slow_disk(config, vote_for_other_blocks);
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

#[test]
fn finality_continues_with_a_needed_slow_disk_while_late_voters_advertise_slow_clocks() {
    for config in list_configs_of_seven_nodes() {
        let gap = measure_gap_with_needed_slow_disk(config, |cluster, faulty_count| {
            cluster.add_filter(move |envelope| match envelope.payload.message.clone() {
                Some(mut message) if envelope.sender < faulty_count => {
                    (message.status.unix_s, message.status.suspects_leader) = (0, true);
                    FilterAction::Replace(Payload::from_message(message))
                }
                _ => FilterAction::Deliver,
            });
            delay_votes(cluster, faulty_count);
        });
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

#[test]
fn finality_continues_while_a_needed_slow_disk_and_a_faulty_validator_lead_in_turn() {
    for config in list_configs_of_seven_nodes() {
        let gap = measure_gap_with_needed_slow_disk(config, |cluster, faulty_count| {
            withhold_votes(cluster, faulty_count, &[], u16::MAX);
            drop_votes(cluster, faulty_count);
        });
        assert!(
            gap < Duration::from_secs(10),
            "a slow disk stops finality for {gap:?}"
        );
    }
}

fn get_timeout_ms(cluster: &Cluster, node: NodeIndex) -> u128 {
    let timeouts = cluster.get_consensus(node).unwrap().get_timeouts();
    timeouts.view_timeout.as_millis()
}

/// Nodes 0 and 1 send only nullify votes, so terms fail while node 2 is paused.
#[test]
fn faulty_validators_raise_no_timeout_during_an_outage() {
    for (seed, config) in list_configs_of_seven_nodes().enumerate() {
        let mut cluster = Cluster::new(config);
        cluster.start_all_nodes();
        cluster.run_for(Duration::from_secs(5));
        let delay_ms = [0, 9000][seed % 2];
        withhold_votes(
            &mut cluster,
            2,
            &[VoteKind::Notarize, VoteKind::Finalize],
            delay_ms,
        );
        cluster.pause_node(2);
        cluster.run_for(Duration::from_secs(100));
        assert_eq!(get_timeout_ms(&cluster, 3), 600, "seed {seed}");
        let height = cluster.chain().get_height();
        cluster.resume_node(2);
        cluster.run_for(Duration::from_secs(1));
        for node in 2..7 {
            assert_eq!(
                get_timeout_ms(&cluster, node),
                600,
                "seed {seed}, node {node}"
            );
        }
        cluster.wait_for_height(Duration::from_secs(5), &[2, 3], Height(height.0 + 2));
    }
}

/// Node 2 returns briefly while node 3 is paused, so no quorum runs between its two outages.
#[test]
fn faulty_validators_raise_no_timeout_during_a_second_outage() {
    for (seed, config) in list_configs_of_seven_nodes().enumerate() {
        let mut cluster = Cluster::new(config);
        cluster.start_all_nodes();
        cluster.run_for(Duration::from_secs(5));
        let withheld_kinds = &[VoteKind::Notarize, VoteKind::Finalize];
        withhold_votes(&mut cluster, 2, withheld_kinds, 0);
        cluster.pause_node(2);
        cluster.run_for(Duration::from_secs(6));
        for (paused_node, resumed_node, duration_s) in [(3, 2, 2), (2, 3, 60)] {
            cluster.pause_node(paused_node);
            cluster.run_for(Duration::from_secs(1));
            cluster.resume_node(resumed_node);
            cluster.run_for(Duration::from_secs(duration_s));
        }
        let height = cluster.chain().get_height();
        assert_eq!(get_timeout_ms(&cluster, 4), 600, "seed {seed}");
        cluster.resume_node(2);
        cluster.run_for(Duration::from_secs(1));
        let timeouts_ms = [2, 3, 4, 5, 6].map(|node| get_timeout_ms(&cluster, node));
        assert_eq!(timeouts_ms, [600; 5], "seed {seed}");
        cluster.wait_for_height(Duration::from_secs(5), &[2, 3], Height(height.0 + 2));
    }
}

/// Starts 7 nodes with long terms. The first two leaders send no proposals.
/// Node 2 takes 800 ms per sync. Nodes 0 and 1 advertise a long delay, and withhold `withheld_kinds`.
fn start_cluster_with_slow_disk(withheld_kinds: &'static [VoteKind]) -> Cluster {
    let mut config = ClusterConfig::new(7);
    config.genesis.parameters = Parameters::for_new_network();
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    let load = HostLoad {
        disk_sync: Some(Duration::from_millis(800)),
        ..HostLoad::default()
    };
    cluster.set_host_load(2, load);
    cluster.run_for(Duration::from_secs(10));
    let last_view = View(cluster.get_view(3).unwrap().0 + 20_000);
    withhold_votes(&mut cluster, 2, withheld_kinds, u16::MAX);
    cluster.add_filter(move |envelope| match envelope.payload.get_vote() {
        Some(signed) if signed.vote.kind == VoteKind::Notarize && signed.vote.view < last_view => {
            FilterAction::Drop
        }
        _ => FilterAction::Deliver,
    });
    cluster
}

#[test]
fn timeout_ignores_a_slow_disk_that_no_quorum_needs() {
    let mut cluster = start_cluster_with_slow_disk(&[]);
    for _ in 0..250 {
        cluster.run_for(Duration::from_millis(100));
        let timeout = cluster.get_consensus(3).unwrap().get_service_timeout();
        assert_eq!(timeout.as_millis(), 600);
    }
    assert!(cluster.get_consensus(2).unwrap().get_status().delay_ms > 120);
}

#[test]
fn censor_is_suspected_within_2_s_while_voters_wait_for_a_needed_slow_disk() {
    let mut cluster = start_cluster_with_slow_disk(&[VoteKind::Notarize, VoteKind::Finalize]);
    cluster.run_for(Duration::from_secs(20));
    let leader = cluster.get_leader(3).unwrap();
    let ingress = if leader == 3 { 4 } else { 3 };
    cluster.wait_until(Duration::from_secs(10), |cluster| {
        let consensus = cluster.get_consensus(ingress).unwrap();
        consensus.get_finalization_timeout() > Duration::from_secs(4)
    });
    cluster.add_filter(move |envelope| {
        if envelope.recipient == leader && envelope.payload.message.is_none() {
            FilterAction::Drop
        } else {
            FilterAction::Deliver
        }
    });
    let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
    cluster.submit_batch(ingress, &batch).unwrap().unwrap();
    cluster.wait_until(Duration::from_secs(2), |cluster| {
        cluster.get_consensus(ingress).unwrap().get_suspicion() == Some(FailureCause::Censorship)
    });
}
