//! Short campaigns. A failure prints its seed and the command that replays it.

use std::ops::Range;
use std::thread::available_parallelism;

use saltmarsh_sim::{Campaign, CampaignReport, RunOptions, run_seed};

const MAX_THREAD_COUNT: usize = 8;

fn run_campaign(seeds: Range<u64>, validator_count: Option<usize>) -> CampaignReport {
    let campaign = Campaign {
        seeds,
        options: RunOptions {
            validator_count,
            ..RunOptions::default()
        },
        thread_count: available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT)),
        max_failure_count: 1,
    };
    let report = campaign.run_seeds(|_| {});
    assert!(report.failures.is_empty(), "{report}");
    report
}

#[test]
fn promises_hold_and_every_fault_and_path_occurs() {
    let mut coverage = run_campaign(0..3000, None).coverage;
    coverage.retain(|_, seed_count| *seed_count == 0);
    assert!(coverage.is_empty(), "no seed reaches {:?}", coverage.keys());
}

#[test]
fn promises_hold_with_fewer_than_four_validators() {
    for validator_count in 1..=3 {
        run_campaign(0..200, Some(validator_count));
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
