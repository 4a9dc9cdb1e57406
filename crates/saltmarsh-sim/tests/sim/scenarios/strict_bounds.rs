//! The bounds without the allowances of the parent module, and known violations of them.
//!
//! Each test with `should_panic` is an expected failure: it asserts the right behavior, which the system lacks.
//! `journal/bugs/eased-tests.md` has the measured values.

use std::time::Duration;

use super::{assert_within_bounds, list_violations, run_scenario};

/// Like [`assert_within_bounds`], but asserts the latency bounds last and with their own message,
/// so that an expected failure of them hides no other violation.
#[track_caller]
fn assert_within_latency_bounds(command: &str) {
    let report = run_scenario(&format!("{command} --faulty-leader"));
    let (latency_violations, other_violations): (Vec<_>, Vec<_>) =
        list_violations(&report).into_iter().partition(|violation| {
            let prefixes = ["p99_ms", "latency_ms", "gap"];
            prefixes.iter().any(|prefix| violation.starts_with(prefix))
        });
    assert!(
        other_violations.is_empty(),
        "{other_violations:?}\n{report}"
    );
    assert!(
        latency_violations.is_empty(),
        "the latency exceeds its bounds: {latency_violations:?}\n{report}"
    );
}

fn assert_bytes_within_bounds(commands: &[&str]) {
    let commands = ["crash"].iter().chain(commands);
    let reports = assert_within_bounds(
        commands
            .clone()
            .map(|command| format!("--transfers-per-s 500 --duration-s 120 {command}")),
    );
    for (command, report) in commands.zip(&reports) {
        let ratio = report.get_bytes_per_cost() / reports[0].get_bytes_per_cost();
        assert!(
            ratio <= 1.5,
            "{command} causes {ratio} times the bytes of an outage\n{report}"
        );
    }
}

#[test]
fn floods_of_colluding_participants_stay_within_the_bounds_in_long_runs() {
    assert_bytes_within_bounds(&[
        "unpaced-blocks --duration-s 30",
        "demand-flood --term-duration-ms 5000",
        "starved-requests --term-duration-ms 4000",
        "fragmented-blocks --term-duration-ms 4000",
    ]);
}

#[test]
fn flood_of_single_transfers_stays_within_the_bounds_for_120_s() {
    assert_bytes_within_bounds(&["single-transfer-flood --term-duration-ms 4000"]);
}

#[test]
#[should_panic(expected = "times the bytes of an outage")]
fn request_flood_stays_within_the_bytes_of_other_attacks() {
    assert_bytes_within_bounds(&["request-flood"]);
}

#[test]
fn slow_censor_stays_within_the_bytes_of_other_attacks() {
    assert_bytes_within_bounds(&["slow-censor"]);
}

/// An hour has 60 terms of the default duration.
#[test]
fn all_of_151_validators_lead_at_most_6_of_60_terms() {
    let report = run_scenario(
        "none --validators 151 --onset-s 0 --term-duration-ms 100 --duration-s 36 --transfers-per-s 1",
    );
    let mut leaders = Vec::from_iter(report.terms[..60].iter().map(|term| term.leader));
    leaders.sort_unstable();
    assert!(
        leaders
            .chunk_by(PartialEq::eq)
            .all(|terms| terms.len() <= 6),
        "{leaders:?}"
    );
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
}

#[test]
fn consecutive_failures_that_stop_finality_for_2_s_stay_within_the_bounds() {
    let report = run_scenario("consecutive-failures --transfers-per-s 200 --duration-s 360");
    assert!(report.list_violations().is_empty(), "{report}");
    assert_eq!(report.count_failed_honest_terms(), 0, "{report}");
    assert!(
        report.network_gap > Duration::from_secs(2),
        "the attack had too little effect: {report}"
    );
}

fn assert_consecutive_failures_within_bounds(seed: u64) {
    assert_within_latency_bounds(&format!(
        "consecutive-failures --transfers-per-s 200 --duration-s 120 --seed {seed}"
    ));
}

#[test]
fn isolated_failures_stay_within_the_bounds_in_short_runs() {
    for seed in [1, 2] {
        assert_consecutive_failures_within_bounds(seed);
    }
}

/// Six faulty validators lead in a row.
#[test]
#[should_panic(expected = "the latency exceeds its bounds")]
fn consecutive_failures_stay_within_the_bounds_in_short_runs() {
    assert_consecutive_failures_within_bounds(3);
}

/// Four faulty validators lead in a row.
#[test]
#[should_panic(expected = "the latency exceeds its bounds")]
fn bounds_do_not_depend_on_the_order_of_the_leaders() {
    assert_within_latency_bounds(
        "consecutive-failures --transfers-per-s 200 --duration-s 360 --idle-participants 30",
    );
}

/// Four faulty validators lead in a row.
#[test]
#[should_panic(expected = "the latency exceeds its bounds")]
fn silent_leaders_stay_within_the_bounds_in_another_order() {
    assert_within_latency_bounds(
        "silent-leader --transfers-per-s 500 --duration-s 120 --idle-participants 30",
    );
}

/// With the genesis of version 4, faulty validators lead for nearly the whole run.
#[test]
fn censor_of_the_largest_participant_stays_within_the_bounds_while_it_leads_throughout() {
    assert_within_latency_bounds(
        "censor-largest --transfers-per-s 500 --duration-s 120 --protocol-version 4",
    );
}

#[test]
fn censor_of_the_largest_participant_stays_within_the_bounds_under_the_latest_protocol() {
    for seed in 0..3 {
        assert_within_latency_bounds(&format!(
            "censor-largest --transfers-per-s 500 --duration-s 120 --protocol-version 5 --seed {seed}"
        ));
    }
}

/// Even without an attack, the leader sends 11.5 MB/s for this load.
#[test]
fn late_votes_do_not_limit_the_payload_below_the_capacity() {
    let report = run_scenario(
        "stale-votes --link-mbit-s 1000 --batch-size 1 --transfers-per-s 8000 --duration-s 10 \
         --max-sent-kb-per-s 12000",
    );
    assert_eq!(report.load.unacknowledged_count, 0, "{report}");
    assert!(
        report.list_violations().is_empty(),
        "late votes delayed the load: {report}"
    );
}

#[test]
fn overload_on_narrow_links_replaces_no_honest_leader() {
    for version in [3, 5] {
        let report = run_scenario(&format!(
            "crash --transfers-per-s 80000 --link-mbit-s 50 --duration-s 8 --onset-s 2 --protocol-version {version}"
        ));
        assert_eq!(report.load.unacknowledged_count, 0, "{report}");
        assert_eq!(
            report.count_failed_honest_terms(),
            0,
            "honest terms failed: {report}"
        );
    }
}

#[test]
fn twenty_padders_starve_no_participant_at_the_full_load() {
    assert_within_latency_bounds("many-padders --validators 16 --duration-s 25 --padding-factor 2");
}

/// Each leader carries less than the load, or leaves the largest participant less than it needs.
#[test]
fn leaders_that_imitate_narrow_links_lose_their_terms() {
    let commands = [
        "throttle",
        "late-throttle",
        "flooded-throttle",
        "padded-throttle --throttled-kb-per-s 500",
        "padded-throttle --throttled-kb-per-s 1000",
    ];
    for report in assert_within_bounds(commands.map(String::from)) {
        assert!(report.load.max < Duration::from_secs(3), "{report}");
        assert_eq!(report.load.refusal_count, 0, "{report}");
    }
}

/// Three faulty validators lead in a row.
#[test]
fn consecutive_leaders_that_imitate_narrow_links_stay_within_the_bounds() {
    assert_within_latency_bounds(
        "padded-throttle --throttled-kb-per-s 500 --duration-s 90 --term-duration-ms 10000 --seed 1",
    );
}
