//! The SDK's dispatcher against real consensus, on four regions.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use saltmarsh_sim::{IngressFault, Scenario, ScenarioReport, SdkSummary};

/// The default is the batch rate of the reference workload, in smaller batches.
fn run_scenario(arguments: &str) -> (ScenarioReport, SdkSummary) {
    let defaults = "scenario --protocol-version 3 --validators 13 --sdk-clients 200 --batch-size 2 --transfers-per-s 500";
    let report = Scenario::parse_from(defaults.split(' ').chain(arguments.split(' '))).run();
    assert_eq!(report.load.unacknowledged_count, 0, "{arguments}: {report}");
    let summary = report.load.sdk.clone().unwrap();
    (report, summary)
}

#[test]
fn opens_no_connection_and_sends_fewer_than_two_requests_per_batch_without_faults() {
    let (report, sdk) = run_scenario("none --duration-s 30");
    assert_eq!(
        (sdk.handshake_count, sdk.primary_change_count),
        (0, 0),
        "{report}"
    );
    assert!(sdk.get_requests_per_batch() < 2.0, "{report}");
}

#[test]
fn p99_stays_within_one_second_when_a_third_of_the_ingress_validators_turn_faulty() {
    IngressFault::value_variants().par_iter().for_each(|fault| {
        let value = fault.to_possible_value().unwrap();
        let arguments = format!("none --duration-s 120 --ingress-fault {}", value.get_name());
        let (report, sdk) = run_scenario(&arguments);
        assert!(sdk.fault_action_count > 0, "{fault:?}: {report}");
        assert!(
            report.load.p99 <= Duration::from_secs(1),
            "{fault:?}: {report}"
        );
        assert!(
            report.load.max <= Duration::from_secs(3),
            "{fault:?}: {report}"
        );
        assert!(sdk.get_requests_per_batch() < 2.0, "{fault:?}: {report}");
    });
}

#[test]
fn dropped_requests_cause_fewer_than_two_requests_per_batch_with_another_genesis() {
    let (report, sdk) =
        run_scenario("none --duration-s 120 --ingress-fault drop --idle-participants 30");
    let ratio = sdk.get_requests_per_batch();
    assert!(
        ratio < 2.0,
        "{ratio} requests per batch exceed the limit: {report}"
    );
}

#[test]
fn new_batches_are_prompt_five_seconds_after_a_total_outage() {
    let (report, sdk) = run_scenario(
        "none --duration-s 40 --outage-s 15 --transfers-per-s 5000 --batch-size 5 --link-mbit-s 100",
    );
    let after_outage = report.timeline.iter().skip(20);
    let seconds: Vec<_> = after_outage
        .skip_while(|second| second.block_count == 0)
        .collect();
    assert!(
        report.network_gap >= Duration::from_secs(15) && seconds.len() > 10,
        "{report}"
    );
    for second in &seconds[5..] {
        assert!(
            second.max_latency < Duration::from_secs(1),
            "{}",
            report.format_timeline()
        );
    }
    assert!(sdk.get_requests_per_batch() < 2.0, "{report}");
}
