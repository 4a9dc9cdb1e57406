//! The relay and its service rule on four regions, in virtual time.

use std::time::Duration;

use clap::Parser;
use saltmarsh_sim::{Cluster, ClusterConfig, LinkState, Scenario, ScenarioReport, WanConfig};
use saltmarsh_types::Parameters;
use saltmarsh_types::testing::build_transfer;

/// Short terms let the faulty validators lead within a short run.
fn run_scenario(arguments: &str) -> ScenarioReport {
    let defaults =
        "scenario --protocol-version 3 --validators 7 --onset-s 0 --term-duration-ms 3000";
    Scenario::parse_from(defaults.split(' ').chain(arguments.split(' '))).run()
}

#[test]
fn censoring_leaders_are_replaced() {
    for attack in ["censor", "censor-participants", "delay-batches"] {
        let report = run_scenario(&format!("{attack} --transfers-per-s 5000 --duration-s 20"));
        assert!(
            report.abandonment_counts.contains_key("censorship")
                && report.count_failed_faulty_terms() > 0
                && report.count_failed_honest_terms() == 0
                && report.load.max < Duration::from_millis(2500),
            "{attack}: {report}"
        );
    }
}

#[test]
fn leader_that_includes_only_demanded_batches_is_bypassed() {
    let report = run_scenario("censor-undemanded --transfers-per-s 3000 --duration-s 20");
    assert!(
        report.terms.iter().any(|term| term.is_leader_faulty),
        "{report}"
    );
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert!(report.list_violations().is_empty(), "{report}");
}

#[test]
fn false_complaints_with_nullify_votes_replace_no_honest_leader() {
    let report = run_scenario("false-complaints --transfers-per-s 3000 --duration-s 20");
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert!(report.list_violations().is_empty(), "{report}");
}

#[test]
fn overload_is_not_censorship() {
    let report = run_scenario("none --transfers-per-s 200000 --duration-s 6");
    assert!(report.load.refusal_count > 0, "{report}");
    assert!(
        !report.abandonment_counts.contains_key("censorship"),
        "{report}"
    );
}

#[test]
fn batches_are_relayed_around_a_failed_link_to_the_leader() {
    for validator_count in [4, 7, 31] {
        let mut config = ClusterConfig::new(validator_count);
        config.wan = Some(WanConfig {
            round_trips: vec![vec![Duration::from_millis(100)]],
            ..WanConfig::default()
        });
        config.genesis.parameters = Parameters {
            term_duration_ms: 60_000,
            ..Parameters::default()
        };
        let mut cluster = Cluster::new(config);
        cluster.start_all_nodes();
        cluster.run_for(Duration::from_secs(5));
        cluster.take_sent_messages();
        let leader = cluster.get_leader(0).unwrap();
        let ingress = (leader + 1) % validator_count;
        cluster.set_link_state(ingress, leader, LinkState::Disconnected);
        for _ in 0..20 {
            let batch = cluster.build_batch(vec![build_transfer(0, 1, 1)]);
            cluster.submit_batch(ingress, &batch).unwrap().unwrap();
            cluster.wait_until(Duration::from_secs(1), |cluster| {
                cluster.chain().find_batch(&batch.key()).is_some()
            });
            cluster.run_for(Duration::from_millis(
                20 * cluster.chain().get_height().0 % 400,
            ));
        }
        assert_eq!(cluster.get_leader(leader), Some(leader));
    }
}

fn run_overload(link_mbit_s: u32, transfers_per_s: u32) -> ScenarioReport {
    let report = run_scenario(&format!(
        "none --validators 13 --term-duration-ms 60000 --duration-s 15 --link-mbit-s {link_mbit_s} --transfers-per-s {transfers_per_s}"
    ));
    assert!(report.load.refusal_count > 0, "{report}");
    let failed_count = report.count_failed_honest_terms();
    assert_eq!(failed_count, 0, "honest terms failed: {report}");
    report
}

/// These links carry about 20,000 transfers/s.
#[test]
fn twofold_overload_on_links_of_20_mbit_s_keeps_the_leader_and_the_goodput() {
    let report = run_overload(20, 40_000);
    assert!(report.load.goodput_per_s > 15_000.0, "{report}");
}

/// These links carry about 5,000 transfers/s with a p99 of 1.5 s.
#[test]
fn twofold_overload_on_links_of_8_mbit_s_keeps_the_leader() {
    let report = run_overload(8, 14_000);
    assert!(report.load.goodput_per_s > 3750.0, "{report}");
}

/// Expected failure: the first block with a payload takes longer to send than its proposal may be late.
#[test]
#[should_panic(expected = "honest terms failed")]
fn sudden_load_on_links_of_8_mbit_s_keeps_the_leader() {
    for seed in 0..3 {
        let report = run_scenario(&format!(
            "none --validators 13 --term-duration-ms 60000 --duration-s 3 --link-mbit-s 8 --transfers-per-s 5000 \
             --protocol-version 5 --seed {seed}"
        ));
        let failed_count = report.count_failed_honest_terms();
        assert_eq!(failed_count, 0, "honest terms failed: {report}");
    }
}
