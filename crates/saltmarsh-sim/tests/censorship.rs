//! The relay and its service rule on four regions, in virtual time.

use std::time::Duration;

use clap::Parser;
use saltmarsh_sim::{Scenario, ScenarioReport};

/// Short terms let the faulty validators lead within a short run.
fn run_scenario(arguments: &str) -> ScenarioReport {
    let defaults = "scenario --validators 7 --onset-s 0 --term-duration-ms 3000";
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
fn leader_that_includes_only_demanded_batches_is_replaced() {
    let report = run_scenario("censor-undemanded --transfers-per-s 3000 --duration-s 20");
    assert!(report.count_failed_faulty_terms() > 0, "{report}");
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
