//! Honest validators on slow disks, busy hosts and poor networks.

mod overload;
mod raised_timeout;

use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use saltmarsh_sim::{
    Cluster, ClusterConfig, FilterAction, HostLoad, Scenario, ScenarioReport, SecondSummary, Usage,
};
use saltmarsh_types::{Height, VoteKind};

fn run_scenario(arguments: &str) -> ScenarioReport {
    let defaults =
        "scenario --protocol-version 3 --validators 13 --duration-s 30 --transfers-per-s 2000";
    Scenario::parse_from(defaults.split(' ').chain(arguments.split(' '))).run()
}

/// A leader whose syncs take longer than the block interval has a proposal due in every step, and
/// must still evaluate its timers and its peers' nullify votes.
#[test]
fn busy_leader_does_not_stall_finality_after_a_voter_pauses() {
    const TIMEOUT: Duration = Duration::from_secs(10);
    for (interval_ms, sync_ms) in [(400, 500), (50, 60)] {
        for pause_index in 0..8 {
            let mut config = ClusterConfig::new(4);
            config.genesis.parameters.block_interval_ms = interval_ms;
            config.genesis.parameters.term_duration_ms = 60_000;
            config.genesis.parameters.checkpoint_interval_blocks = 1024;
            config.genesis.parameters.checkpoint_delay_blocks = 256;
            let mut cluster = Cluster::new(config);
            cluster.start_all_nodes();
            cluster.wait_for_height(TIMEOUT, &[0, 1, 2, 3], Height(3));
            let leader = cluster.get_leader(0).unwrap();
            let [stopped, paused, other] = [1, 2, 3].map(|offset| (leader + offset) % 4);
            cluster.kill_node(stopped);
            let load = HostLoad {
                disk_sync: Some(Duration::from_millis(sync_ms)),
                ..HostLoad::default()
            };
            cluster.set_host_load(leader, load);
            cluster.run_for(Duration::from_millis(1000 + 65 * pause_index));
            cluster.pause_node(paused);
            cluster.run_for(Duration::from_millis(400));
            cluster.resume_node(paused);
            for _ in 0..20 {
                let height = cluster.chain().get_height().next();
                cluster.wait_for_height(TIMEOUT / 2, &[leader, paused, other], height);
            }
        }
    }
}

#[test]
fn timeout_follows_one_slow_disk_that_the_quorum_needs() {
    for (validator_count, sync_ms) in [(4, 500), (4, 1000), (7, 300), (7, 500), (7, 1000)] {
        let report = run_scenario(&format!(
            "crash --validators {validator_count} --onset-s 0 --transfers-per-s 10 --batch-size 1 \
             --disk-sync-ms {sync_ms} --disturb-leader --disturbance-start-s 5 --duration-s 60"
        ));
        assert!(
            report.network_gap < Duration::from_secs(10)
                && report.count_failed_honest_terms() <= 6
                && report.load.unacknowledged_count == 0,
            "{validator_count} validators, sync_ms {sync_ms}: {report}"
        );
    }
}

#[test]
fn transfers_are_final_within_10_s_although_a_needed_slow_disk_pauses_for_several_syncs() {
    for seed in 0..3 {
        let report = run_scenario(&format!(
            "crash --validators 7 --onset-s 0 --transfers-per-s 10 --batch-size 1 --seed {seed} \
             --disk-sync-ms 1000 --disturb-leader --disturbance-start-s 5 --duration-s 60"
        ));
        assert!(
            report.load.max < Duration::from_secs(10),
            "{seed}: {report}"
        );
    }
}

/// Node 0 holds every block, and learns of finalizations only from catch-up. Each of its steps takes one sync.
#[test]
fn catch_up_does_not_delay_the_votes_of_a_needed_slow_disk() {
    const SYNC_DURATION: Duration = Duration::from_secs(1);
    let mut config = ClusterConfig::new(4);
    config.configure_engine = Rc::new(|engine| {
        // A new WAL file takes three more syncs. The archiver's flush would leave none to an import.
        engine.wal = Default::default();
        engine.archiver.flush_interval = Duration::from_secs(600);
    });
    let mut cluster = Cluster::new(config);
    cluster.start_all_nodes();
    cluster.run_for(Duration::from_secs(3));
    cluster.kill_node(3);
    let load = HostLoad {
        disk_sync: Some(SYNC_DURATION),
        // An import then precedes the step that would finalize its blocks.
        consensus_delay: Duration::from_millis(200),
        ..HostLoad::default()
    };
    cluster.set_host_load(0, load);
    cluster.add_filter(|envelope| match envelope.payload.get_signed_vote_kind() {
        Some(VoteKind::Finalize) if envelope.recipient == 0 => FilterAction::Drop,
        _ => FilterAction::Deliver,
    });
    let expected_height = Height(cluster.chain().get_height().0 + 40);
    cluster.wait_for_height(Duration::from_secs(120), &[0], expected_height);
    let messages = cluster.list_sent_messages().iter();
    let send_times = Vec::from_iter(
        messages
            .filter(|message| message.sender == 0 && message.payload.message.is_some())
            .map(|message| message.time),
    );
    let gaps = send_times.windows(2).map(|times| times[1] - times[0]);
    let gap = gaps.max().unwrap();
    assert!(
        gap < 2 * SYNC_DURATION,
        "node 0 sends no consensus message for {gap:?}"
    );
}

#[test]
fn timeout_far_below_the_round_trip_grows_until_blocks_are_final() {
    for attack in ["none", "crash"] {
        let report = run_scenario(&format!(
            "{attack} --view-timeout-ms 10 --duration-s 60 --transfers-per-s 500"
        ));
        assert_eq!(report.load.unacknowledged_count, 0, "{attack}: {report}");
        assert!(
            report.network_gap < Duration::from_secs(10),
            "{attack}: {report}"
        );
    }
}

/// A validator needs 1.4% of a core here, in bursts that 2% cannot serve within the timeouts.
#[test]
fn cpu_contention_amplifies_no_traffic_and_leaves_no_backlog() {
    let report = run_scenario(
        "withhold-votes --validators 31 --transfers-per-s 10000 --onset-s 0 --cpu-percent 2 \
         --disturbance-start-s 5 --disturbance-end-s 15",
    );
    let timeline = report.format_timeline();
    let [before, during, after] = [0..5, 5..15, 25..30].map(|seconds| &report.timeline[seconds]);
    let get_max_latency = |seconds: &[SecondSummary]| {
        seconds
            .iter()
            .map(|second| second.max_latency)
            .max()
            .unwrap()
    };
    assert!(
        get_max_latency(during) > Duration::from_secs(2),
        "{timeline}"
    );
    assert!(
        get_max_latency(after) < Duration::from_secs(1),
        "{timeline}"
    );
    let [normal_bytes, contended_bytes] = [before, during].map(|seconds| {
        SecondSummary::compute_mean_usage(seconds)
            .values()
            .sum::<Usage>()
            .sent_bytes
    });
    assert!(2 * contended_bytes <= 3 * normal_bytes, "{timeline}");
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
}

/// Returns the bytes of the relay's messages that one validator sent for each unit of executed cost.
fn get_relay_bytes_per_cost(report: &ScenarioReport) -> f64 {
    let usage = SecondSummary::compute_mean_usage(&report.timeline);
    let relay_usage = usage.iter().filter(|(name, _)| name.contains("batch"));
    let bytes_per_s: u64 = relay_usage.map(|(_, usage)| usage.sent_bytes).sum();
    bytes_per_s as f64 * report.timeline.len() as f64 / report.executed_cost as f64
}

/// The leaders of `crash` are honest, and those of `nullify` include every batch.
/// The last two disturbances limit the throughput to less than the load.
#[test]
fn late_validators_suspect_no_censorship_and_relay_no_more_per_batch() {
    let disturbances = [
        "--relay-delay-ms 300",
        "--relay-delay-ms 600",
        "--relay-delay-ms 100 --consensus-delay-ms 60",
        "--relay-delay-ms 100 --consensus-delay-ms 300",
        "--relay-delay-ms 400 --consensus-delay-ms 200",
        "--cpu-percent 0.6",
        "--cpu-percent 0.6 --protocol-version 5",
    ];
    for attack in ["crash", "nullify"] {
        let command = format!(
            "{attack} --transfers-per-s 5000 --duration-s 24 --onset-s 0 --term-duration-ms 8000 \
             --disturbance-start-s 4 --disturbance-end-s 14"
        );
        let normal_bytes = get_relay_bytes_per_cost(&run_scenario(&command));
        disturbances.par_iter().for_each(|disturbance| {
            let report = run_scenario(&format!("{command} {disturbance}"));
            let ratio = get_relay_bytes_per_cost(&report) / normal_bytes;
            assert!(
                !report.abandonment_counts.contains_key("censorship")
                    && report.load.unacknowledged_count == 0
                    && ratio <= 1.5,
                "{attack} {disturbance}: {ratio}\n{report}"
            );
        });
    }
}

/// The time until a batch is due grows by up to 7/3 of the excess of T, and the handover takes less than T.
#[test]
fn late_validators_still_replace_a_censor() {
    let report = run_scenario(
        "censor --faulty-leader --onset-s 5 --relay-delay-ms 100 --consensus-delay-ms 200",
    );
    assert!(report.count_failed_faulty_terms() > 0, "{report}");
    let timeouts = report.timeline.iter().map(|second| second.max_view_timeout);
    let timeout = timeouts.max().unwrap();
    for term in report.terms.iter().filter(|term| term.is_leader_faulty) {
        let duration = term.period.end - term.period.start.max(report.onset_time);
        assert!(duration < 3 * timeout, "{term:?}\n{report}");
    }
}

#[track_caller]
fn assert_stable_terms(arguments: &str) {
    let report = run_scenario(arguments);
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert!(
        !report.abandonment_counts.contains_key("censorship"),
        "{report}"
    );
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
}

#[test]
fn terms_are_stable_behind_tcp_proxies() {
    assert_stable_terms("none --tcp-proxies");
}

#[test]
fn terms_are_stable_on_slow_disks_with_a_long_timeout() {
    assert_stable_terms("none --disk-sync-ms 300 --view-timeout-ms 5000");
}

/// The leader's request and a pause together exceed the budget of some hidden batches.
#[test]
fn terms_are_stable_while_batches_are_hidden_and_a_needed_voter_pauses() {
    (0..2).into_par_iter().for_each(|seed| {
        assert_stable_terms(&format!(
            "hidden-batches --validators 31 --transfers-per-s 10000 --duration-s 60 --onset-s 1 --seed {seed} \
             --pause-one-voter --pause-duration-ms 400 --pause-interval-ms 500"
        ));
    });
}

#[test]
fn terms_are_stable_on_narrow_links() {
    assert_stable_terms("none --link-mbit-s 20 --transfers-per-s 10000 --duration-s 60");
}

#[test]
fn terms_are_stable_after_a_partition_heals() {
    let report = run_scenario("none --partition --disturbance-start-s 5 --disturbance-end-s 15");
    // The startup takes 2 s. The term that the partition interrupts may fail.
    let healed_at = Duration::from_secs(17);
    let mut later_terms = report
        .terms
        .iter()
        .filter(|term| term.period.start >= healed_at);
    assert!(
        !later_terms.any(|term| term.has_failed),
        "{}",
        report.format_timeline()
    );
    assert!(
        !report.abandonment_counts.contains_key("censorship"),
        "{report}"
    );
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
}
