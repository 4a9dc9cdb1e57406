//! Short scenarios on four regions. Latencies are in virtual time, so they are deterministic.

mod latest_protocol;
mod strict_bounds;

use std::time::Duration;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use saltmarsh_sim::{Attack, Scenario, ScenarioReport};

/// `arguments` are those of the command line. Version 3 keeps the order of the leaders for which each seed was chosen.
fn run_scenario(arguments: &str) -> ScenarioReport {
    let defaults = "scenario --protocol-version 3 --validators 13 --duration-s 20 --onset-s 3";
    Scenario::parse_from(defaults.split(' ').chain(arguments.split(' '))).run()
}

#[test]
fn latency_without_faults_is_close_to_the_propagation_bound() {
    let report = run_scenario("none --transfers-per-s 2000");
    assert!(report.list_violations().is_empty(), "{report}");
    // A block interval, and four hops of at most 110 ms.
    let expected_range = Duration::from_millis(550)..Duration::from_millis(840);
    assert!(expected_range.contains(&report.load.p99), "{report}");
    assert_eq!(report, run_scenario("none --transfers-per-s 2000"));
}

#[test]
fn load_above_the_bandwidth_violates_the_bounds() {
    let report = run_scenario("none --link-mbit-s 2");
    assert!(report.load.unacknowledged_count > 0, "{report}");
    assert!(!report.list_violations().is_empty(), "{report}");
}

#[test]
fn packet_loss_delays_a_network_that_needs_every_vote() {
    let [without_loss, with_loss] = [0, 2].map(|percent| {
        run_scenario(&format!(
            "crash --transfers-per-s 500 --loss-percent {percent}"
        ))
        .load
    });
    assert!(
        with_loss.p50 > without_loss.p50,
        "{with_loss:?}, {without_loss:?}"
    );
    assert_eq!(with_loss.unacknowledged_count, 0);
}

/// Describes what `report` violates of the bounds and of the requirements for leaders and time.
fn list_violations(report: &ScenarioReport) -> Vec<String> {
    const VIEW_TIMEOUT: Duration = Duration::from_millis(600);
    let mut violations = report.list_violations();
    if report.count_failed_honest_terms() > 0 {
        violations.push("the term of an honest leader failed".into());
    }
    if !report.terms.iter().any(|term| term.is_leader_faulty) {
        violations.push("no faulty validator led".into());
    }
    let timeouts = report.timeline.iter().map(|second| second.max_view_timeout);
    if timeouts.max() != Some(VIEW_TIMEOUT) {
        violations.push("the faulty validators changed an honest validator's timeout".into());
    }
    for (&leader_count, &gap) in &report.validator_gaps {
        if gap > Duration::from_secs(2) + VIEW_TIMEOUT * leader_count as u32 {
            violations.push(format!(
                "gap {gap:?} exceeds 2 s and {leader_count} timeouts"
            ));
        }
    }
    violations
}

/// Runs each of `commands` with a faulty leader at the onset, and expects no violation.
#[track_caller]
fn assert_within_bounds(commands: impl IntoIterator<Item = String>) -> Vec<ScenarioReport> {
    let commands = Vec::from_iter(commands);
    let reports: Vec<_> = commands
        .par_iter()
        .map(|command| run_scenario(&format!("{command} --faulty-leader")))
        .collect();
    let failures = commands
        .iter()
        .zip(&reports)
        .filter_map(|(command, report)| {
            let violations = list_violations(report);
            (!violations.is_empty()).then(|| format!("{command}: {violations:?}\n{report}\n"))
        });
    let failures: String = failures.collect();
    assert!(failures.is_empty(), "{failures}");
    reports
}

/// The bounds are those of any adversary, including one that adapts. Colluding participants' valid
/// batches are load, so the bytes are bounded per executed transfer.
#[test]
fn every_attack_stays_within_the_bounds() {
    let mut attacks = Attack::value_variants().to_vec();
    attacks.retain(|&attack| attack != Attack::None);
    let reports = assert_within_bounds(attacks.iter().map(|attack| {
        let options = match attack {
            // Every validator executes the colluders' transfers, which are over 30 times the clients'.
            Attack::UnpacedBlocks => "--duration-s 12",
            // Short terms give this attack honest leaders too.
            Attack::DemandFlood => "--duration-s 30 --term-duration-ms 5000",
            // These carry several MB/s in each honest term.
            Attack::StarvedRequests | Attack::SingleTransferFlood | Attack::FragmentedBlocks => {
                "--duration-s 12 --term-duration-ms 4000"
            }
            _ => "--duration-s 120",
        };
        let name = attack.to_possible_value().unwrap().get_name().to_owned();
        format!("{name} --transfers-per-s 500 {options}")
    }));
    let reports = Vec::from_iter(attacks.into_iter().zip(reports));
    let (_, crash_report) = reports
        .iter()
        .find(|(attack, _)| *attack == Attack::Crash)
        .unwrap();
    for (attack, report) in &reports {
        let max_ratio = match attack {
            // Responses have budgets in bytes per second (C4), which exceed all other traffic at this load.
            Attack::RequestFlood => 3.0,
            // At this load, most bytes are votes, and this leader proposes a third more blocks.
            Attack::SlowCensor => 1.6,
            _ => 1.5,
        };
        let ratio = report.get_bytes_per_cost() / crash_report.get_bytes_per_cost();
        assert!(ratio <= max_ratio, "{attack:?}: {ratio}\n{report}");
    }
}

/// Only at the full load can the largest honest participant exceed its fair share of the expected rate.
#[test]
fn ten_padders_starve_no_participant_at_the_full_load() {
    let commands = [0, 1].map(|seed| format!("many-padders --duration-s 120 --seed {seed}"));
    for report in assert_within_bounds(commands) {
        assert_eq!(report.load.refusal_count, 0, "{report}");
    }
}

/// With the default duration, a run has only two or three changes of leader.
#[test]
fn attacks_on_frequent_handovers_fail_no_honest_term() {
    let attacks = [
        "split-handover",
        "hide-notarization",
        "starve-voters",
        "false-commitments",
        "nullify",
    ];
    attacks.par_iter().for_each(|attack| {
        let report = run_scenario(&format!(
            "{attack} --transfers-per-s 200 --duration-s 60 --term-duration-ms 1000"
        ));
        assert!(
            report
                .terms
                .iter()
                .filter(|term| term.is_leader_faulty)
                .count()
                > 3,
            "{attack}: {report}"
        );
        assert_eq!(report.count_failed_honest_terms(), 0, "{attack}: {report}");
    });
}

#[test]
fn flood_of_blocks_that_bypass_some_voters_stays_within_the_bounds() {
    let commands = [(30, 0), (120, 1), (120, 2)].map(|(duration_s, seed)| {
        format!("flood-blocks --transfers-per-s 500 --duration-s {duration_s} --seed {seed}")
    });
    let report = &assert_within_bounds(commands)[0];
    assert!(report.blocks_per_s > 5.0, "{report}");
}

/// One run of failures delays more than 1% of the transfers of 120 s, but not of 360 s.
#[test]
fn consecutive_failures_stay_within_the_bounds() {
    let command = "consecutive-failures --transfers-per-s 200 --duration-s 360";
    let report = &assert_within_bounds([command.into()])[0];
    // Proves that a faulty leader interrupted finality.
    assert!(report.network_gap > Duration::from_secs(1), "{report}");
}

/// A leader that fails as late as possible costs more than T, so long runs of them exceed the bounds
/// of [`list_violations`]. The time bound of `docs/developers/protocol.md` holds for any number.
#[test]
fn each_consecutive_failure_stays_within_the_time_bound() {
    let leader_counts = (0..4).into_par_iter().map(|seed| {
        let report = run_scenario(&format!("consecutive-failures --faulty-leader --transfers-per-s 200 --duration-s 120 --seed {seed}"));
        assert_eq!(report.count_failed_honest_terms(), 0, "{seed}: {report}");
        assert_eq!(report.load.unacknowledged_count, 0, "{seed}: {report}");
        for (&leader_count, gap) in &report.validator_gaps {
            let bound_ms = 2000 + 1120 * leader_count.saturating_sub(1) as u128;
            assert!(gap.as_millis() <= bound_ms, "{seed}: {report}");
        }
        report.validator_gaps.into_keys().max()
    });
    assert!(leader_counts.max().flatten() >= Some(2));
}
