//! Short campaigns. A failure prints its seed and the command that replays it.

use std::ops::Range;
use std::thread::available_parallelism;

use saltmarsh_sim::{Campaign, CampaignReport, RunOptions, run_seed};
use saltmarsh_types::Outcome;
use saltmarsh_types::ProtocolVersion;

const MAX_THREAD_COUNT: usize = 8;

fn build_options(protocol_version: u16) -> RunOptions {
    RunOptions {
        protocol_version: Some(protocol_version),
        ..RunOptions::default()
    }
}

fn run_campaign(seeds: Range<u64>, options: RunOptions) -> CampaignReport {
    let campaign = Campaign {
        seeds,
        options,
        thread_count: available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT)),
        max_failure_count: 1,
    };
    let report = campaign.run_seeds(|_| {});
    assert!(report.failures.is_empty(), "{report}");
    report
}

#[test]
fn promises_hold_and_every_fault_and_path_occurs() {
    let report = run_campaign(0..3000, build_options(3));
    assert!(
        report.count_safety_only_seeds() * 20 < report.passed_count,
        "{report}"
    );
    let mut coverage = report.coverage;
    coverage.retain(|_, seed_count| *seed_count == 0);
    assert!(coverage.is_empty(), "no seed reaches {:?}", coverage.keys());
}

#[test]
fn promises_hold_from_a_genesis_of_protocol_version_4() {
    let options = build_options(4);
    let report = run_campaign(4000..4300, options);
    let seed_count = report.coverage["path/epoch_change_under_recent_protocol"];
    assert!(seed_count >= 20, "{report}");
}

#[test]
fn promises_hold_in_protocol_version_5_and_each_of_its_outcomes_occurs() {
    let options = build_options(5);
    run_campaign(7000..7250, options);
    let outcomes = Outcome::DeadlinePassed as usize..Outcome::Held as usize;
    assert_outcomes_occur(7250..7300, options, &Outcome::ALL[outcomes]);
}

#[test]
fn promises_hold_with_holds_and_each_of_their_outcomes_occurs() {
    let options = RunOptions {
        has_holds: true,
        ..build_options(5)
    };
    run_campaign(8000..8080, options);
    assert_outcomes_occur(8080..8100, options, &Outcome::ALL[Outcome::Held as usize..]);
}

#[test]
fn default_campaign_alternates_the_protocol_versions_and_holds() {
    let with_holds = RunOptions {
        has_holds: true,
        ..build_options(ProtocolVersion::LATEST.0)
    };
    let cases = [
        with_holds,
        build_options(ProtocolVersion::LATEST.0),
        build_options(4),
        build_options(3),
    ];
    for (seed, options) in (8000..).zip(cases) {
        let report = run_seed(seed, &RunOptions::default());
        assert_eq!(report, run_seed(seed, &options), "seed {seed}");
    }
}

fn assert_outcomes_occur(seeds: Range<u64>, options: RunOptions, outcomes: &[Outcome]) {
    let reports = Vec::from_iter(seeds.map(|seed| run_seed(seed, &options)));
    for &outcome in outcomes {
        let mut counts = reports
            .iter()
            .map(|report| report.coverage.get_outcome_count(outcome));
        assert!(counts.any(|count| count > 0), "no seed has {outcome}");
    }
}

#[test]
fn promises_hold_with_any_number_of_lost_disks() {
    let options = RunOptions {
        has_unlimited_disk_loss: true,
        ..build_options(3)
    };
    run_campaign(3000..4000, options);
    let protocol_version = Some(5);
    run_campaign(
        8000..8300,
        RunOptions {
            protocol_version,
            ..options
        },
    );
}

#[test]
fn promises_hold_with_fewer_than_four_validators() {
    for validator_count in 1..=3 {
        let options = RunOptions {
            validator_count: Some(validator_count),
            has_unlimited_disk_loss: true,
            ..build_options(3)
        };
        run_campaign(0..200, options);
        let protocol_version = Some(5);
        run_campaign(
            200..250,
            RunOptions {
                protocol_version,
                ..options
            },
        );
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let options = RunOptions::default();
    let mut previous_digest = None;
    for seed in 0..100 {
        let report = run_seed(seed, &options);
        assert_eq!(report, run_seed(seed, &options), "seed {seed}");
        assert_ne!(
            previous_digest.replace(report.trace_digest),
            Some(report.trace_digest)
        );
    }
}

#[test]
fn damaged_disk_after_a_key_change_causes_no_second_ticket() {
    let options = RunOptions {
        has_unlimited_disk_loss: true,
        ..build_options(3)
    };
    for seed in [5822, 6095] {
        run_seed(seed, &options);
    }
}

#[test]
fn validator_rejoins_after_a_restart_reversed_the_rotations_of_most_signers() {
    run_seed(7_001_419, &build_options(3));
}
