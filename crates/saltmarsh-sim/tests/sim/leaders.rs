//! The requirements for leaders and time that single attacks do not cover.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use clap::Parser;
use saltmarsh_consensus::{Body, LeaderState, TermLayout, TicketGenerator};
use saltmarsh_engine::Activity;
use saltmarsh_sim::{Cluster, ClusterConfig, FilterAction, Scenario, ScenarioReport, WanConfig};
use saltmarsh_types::testing::{build_batch_id, build_key_rotation, derive_validator_keys};
use saltmarsh_types::{Height, ValidatorId};

fn run_scenario(arguments: &str) -> ScenarioReport {
    let defaults =
        "scenario --protocol-version 3 --validators 13 --onset-s 0 --transfers-per-s 500";
    Scenario::parse_from(defaults.split(' ').chain(arguments.split(' '))).run()
}

/// The faulty validators suspect and nullify every honest leader, so each honest vote is needed.
#[test]
fn suspected_honest_leader_keeps_its_term_while_one_voter_pauses() {
    for interval_ms in [400, 50] {
        let report = run_scenario(&format!(
            "nullify --block-interval-ms {interval_ms} --term-duration-ms 10000 \
             --pause-interval-ms 300 --pause-duration-ms 400 --pause-one-voter"
        ));
        assert!(
            report.pause_count > 20 && report.get_faulty_leader_share() < 0.9,
            "{report}"
        );
        assert_eq!(
            report.count_failed_honest_terms(),
            0,
            "{interval_ms}: {report}"
        );
    }
}

#[test]
fn suspected_honest_leader_keeps_its_term_while_one_voter_loses_packets() {
    let reports = (0..4).map(|seed| {
        run_scenario(&format!(
            "nullify --voter-loss-percent 5 --duration-s 30 --seed {seed}"
        ))
    });
    let mut honest_share = 0.0;
    for report in reports {
        assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
        honest_share += 1.0 - report.get_faulty_leader_share();
    }
    assert!(honest_share > 0.5, "{honest_share}");
}

/// About 500 terms give a standard deviation of 2%.
#[test]
fn faulty_validators_lead_for_at_most_half_of_the_time() {
    let report = run_scenario(
        "raise-alert --validators 7 --duration-s 4000 --term-duration-ms 8000 \
         --block-interval-ms 1000 --transfers-per-s 1",
    );
    assert!(
        (0.2..=0.5).contains(&report.get_faulty_leader_share()),
        "{report}"
    );
}

#[test]
fn no_validator_leads_more_than_a_tenth_of_the_terms() {
    let report = run_scenario(
        "none --validators 31 --term-duration-ms 100 --duration-s 120 --transfers-per-s 1",
    );
    let mut term_counts = BTreeMap::<_, usize>::new();
    for term in &report.terms {
        *term_counts.entry(term.leader).or_default() += 1;
    }
    assert!(
        term_counts
            .values()
            .all(|&count| 10 * count <= report.terms.len()),
        "{term_counts:?}"
    );
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
}

#[test]
fn failure_of_the_most_likely_leaders_stops_finality_for_less_than_5_s() {
    for attack in ["next-leaders", "paused-next-leaders"] {
        for seed in 0..3 {
            let report = run_scenario(&format!(
                "{attack} --validators 31 --onset-s 1 --duration-s 10 --seed {seed}"
            ));
            assert!(
                report.count_failed_faulty_terms() > 0,
                "{attack} {seed}: {report}"
            );
            assert!(
                report.network_gap < Duration::from_secs(5),
                "{attack} {seed}: {report}"
            );
        }
    }
}

/// Without its peers' entries, each validator wins its own lottery.
#[test]
fn rotation_takes_over_if_no_lottery_has_a_common_winner() {
    let mut config = ClusterConfig::new(7);
    config.genesis.parameters.term_duration_ms = 1000;
    let mut cluster = Cluster::new(config);
    cluster.add_filter(|envelope| match envelope.payload.get_body() {
        Some(Body::LotteryEntry(_)) => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    cluster.start_all_nodes();
    for height in (1..=20).map(Height) {
        cluster.wait_for_height(Duration::from_secs(15), &[0], height);
    }
    assert!(cluster.coverage().get_count("path/leader_disagreement") > 0);
}

#[test]
fn smallest_timing_parameters_do_not_stop_the_chain() {
    for (view_timeout_ms, term_duration_ms, block_interval_ms) in [
        (10, 60_000, 400),
        (600, 1, 400),
        (600, 60_000, 0),
        (10, 1, 0),
    ] {
        let mut config = ClusterConfig::new(4);
        config.wan = Some(WanConfig::default());
        let parameters = &mut config.genesis.parameters;
        parameters.view_timeout_ms = view_timeout_ms;
        parameters.term_duration_ms = term_duration_ms;
        parameters.block_interval_ms = block_interval_ms;
        let mut cluster = Cluster::new(config);
        (1..4).for_each(|node| cluster.start_node(node));
        for height in (1..=100).map(Height) {
            cluster.wait_for_height(Duration::from_secs(15), &[1, 2, 3], height);
        }
    }
}

fn start_lottery_cluster(mut config: ClusterConfig) -> Cluster {
    config.genesis.parameters.term_duration_ms = 1000;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    // The first minute accepts late commitments.
    cluster.run_for(Duration::from_secs(70));
    cluster
}

fn rotate_key(cluster: &mut Cluster, node: usize, generation: u32) {
    let timeout = Duration::from_secs(20);
    let validators = cluster.chain().get_latest_validator_set();
    let batch = build_key_rotation(validators, ValidatorId(node as u32), generation)
        .build_batch(build_batch_id(cluster.get_true_unix_ms(), 0))
        .unwrap();
    cluster.submit_batch(6, &batch).unwrap().unwrap();
    cluster.wait_until(timeout, |cluster| {
        cluster.chain().find_batch(&batch.key()).is_some()
    });
    cluster.wait_for_height(timeout, &[node, 6], cluster.chain().get_height().next());
}

/// Runs for 50 s, and returns the leader of each term.
fn record_term_leaders(cluster: &mut Cluster) -> BTreeMap<u64, u32> {
    let first_height = cluster.chain().get_height().0;
    cluster.run_for(Duration::from_secs(50));
    let (chain, mut leaders) = (cluster.chain(), BTreeMap::new());
    let layout = TermLayout::new(chain.get_latest_validator_set());
    for height in first_height..chain.get_height().0 {
        let header = &chain.get_block(Height(height)).header;
        let leader = LeaderState::from_header(header).unwrap().leader;
        leaders.insert(layout.get_term(header.view).0, leader.0);
    }
    leaders
}

#[test]
fn validators_keep_winning_lotteries_after_key_rotations_and_restarts() {
    for (rotation_count, should_restart) in [(1, false), (2, true)] {
        let mut cluster = start_lottery_cluster(ClusterConfig::new(7));
        for (generation, node) in
            (1..=rotation_count).flat_map(|generation| (0..5).map(move |node| (generation, node)))
        {
            rotate_key(&mut cluster, node, generation);
            if should_restart {
                cluster.cut_power(node);
                cluster.start_node(node);
            }
        }
        let leaders = record_term_leaders(&mut cluster);
        // The two validators that kept their keys should lead 2/7 of the terms.
        let term_count = leaders.values().filter(|&&leader| leader >= 5).count();
        assert!(2 * term_count < leaders.len(), "{leaders:?}");
    }
}

/// Returns a cluster whose node 0 votes again after it rotated its key and lost its disk.
fn rotate_key_and_wipe_disk(is_old_key_retired: bool) -> Cluster {
    let mut config = ClusterConfig::new(7);
    let old_key = derive_validator_keys(config.genesis.scheme, ValidatorId(0), 0).voting_key;
    let retired_key = Arc::new(OnceLock::new());
    let shared_key = retired_key.clone();
    config.configure_engine = Rc::new(move |engine| {
        let (find_key, retired_key) = (engine.find_voting_key.clone(), shared_key.clone());
        engine.find_voting_key =
            Arc::new(move |key| find_key(key).filter(|_| retired_key.get() != Some(key)));
    });
    let mut cluster = start_lottery_cluster(config);
    rotate_key(&mut cluster, 0, 1);
    if is_old_key_retired {
        retired_key.set(old_key.public_key().clone()).unwrap();
    }
    cluster.wipe_disk(0);
    cluster.start_node(0);
    cluster.wait_until(Duration::from_secs(60), |cluster| {
        cluster.get_validator(0).unwrap().get_activity() == Activity::Voting
    });
    cluster
}

#[test]
fn wiped_validator_reveals_the_committed_tickets_or_none() {
    for is_old_key_retired in [false, true] {
        let mut cluster = rotate_key_and_wipe_disk(is_old_key_retired);
        let validators = cluster.chain().get_latest_validator_set();
        let old_key = derive_validator_keys(validators.scheme(), ValidatorId(0), 0).voting_key;
        let committed = TicketGenerator::new(validators.network_id(), ValidatorId(0), &old_key);
        let ticket_count = Rc::new(Cell::new(0));
        let shared_count = ticket_count.clone();
        cluster.add_filter(move |envelope| {
            if let Some(Body::LotteryEntry(entry)) = envelope.payload.get_body()
                && let Some(ticket) = entry.ticket.filter(|_| envelope.sender == 0)
            {
                assert_eq!(ticket, committed.derive_ticket(entry.term));
                shared_count.set(shared_count.get() + 1);
            }
            FilterAction::Deliver
        });
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(ticket_count.get() == 0, is_old_key_retired);
    }
}

/// Expected failure: only the data directory holds the ticket secret of a retired key.
#[test]
#[should_panic(expected = "the wiped validator wins too few lotteries")]
fn validator_keeps_winning_lotteries_after_a_key_rotation_and_a_disk_loss() {
    let mut cluster = rotate_key_and_wipe_disk(true);
    let leaders = record_term_leaders(&mut cluster);
    assert!(leaders.len() > 20, "{leaders:?}");
    // It should lead 1/7 of the terms.
    let term_count = leaders.values().filter(|&&leader| leader == 0).count();
    assert!(
        14 * term_count > leaders.len(),
        "the wiped validator wins too few lotteries: {leaders:?}"
    );
}

#[test]
fn planned_handover_at_the_peak_delays_no_transfer_to_700_ms() {
    let report = run_scenario(
        "none --protocol-version 5 --profile high-throughput --link-mbit-s 1000 --validators 7 \
         --batch-size 1 --transfers-per-s 25000 --term-duration-ms 3500 --duration-s 4",
    );
    let timeline = report.format_timeline();
    // The load starts at 2 s, and the window opens during its first second.
    let peak = Duration::from_millis(3500)..Duration::from_millis(5500);
    let mut term_starts = report.terms.iter().map(|term| term.period.start);
    assert!(term_starts.any(|time| peak.contains(&time)), "{timeline}");
    for second in &report.timeline[1..] {
        assert!(second.max_latency.as_millis() < 700, "{timeline}");
    }
    assert_eq!(report.load.refusal_count, 0, "{report}");
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
}

#[test]
fn planned_successor_is_secret_until_t_before_the_end_of_the_term() {
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    let mut config = ClusterConfig::new(7);
    config.genesis.parameters.term_duration_ms = 4000;
    config.genesis.parameters.block_interval_ms = 100;
    config.genesis.parameters.view_timeout_ms = 600;
    config.message_delay = POLL_INTERVAL..=POLL_INTERVAL;
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(2));
    let mut leads = BTreeMap::<_, Duration>::new();
    while cluster.get_time() < Duration::from_secs(14) {
        cluster.run_for(POLL_INTERVAL);
        if let [_, (term, _)] = cluster.get_consensus(0).unwrap().list_upcoming_leaders()[..] {
            *leads.entry(term).or_default() += POLL_INTERVAL;
        }
    }
    // An idle leader's last block can be one idle interval late.
    let is_expected = |lead: &Duration| (450..=1050).contains(&lead.as_millis());
    assert!(
        leads.len() == 3 && leads.values().all(is_expected),
        "{leads:?}"
    );
}
