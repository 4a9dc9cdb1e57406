//! Running a range of seeds on several threads.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use crate::swarm::{Conclusion, list_coverage_names};
use crate::{RunOptions, RunReport, run_seed};

/// The number of seeds with the longest resumption times that a report lists.
const REPORTED_SEED_COUNT: usize = 5;

#[derive(Debug, Clone)]
pub struct Campaign {
    pub seeds: Range<u64>,
    pub options: RunOptions,
    pub thread_count: usize,
    /// No further seed starts after this many failures.
    pub max_failure_count: usize,
}

#[derive(Debug, Default)]
pub struct CampaignReport {
    pub passed_count: u64,
    /// The panic message of each failed seed.
    pub failures: BTreeMap<u64, String>,
    /// For every coverage counter, the number of passed seeds in which it is nonzero.
    pub coverage: BTreeMap<&'static str, u64>,
    options: RunOptions,
    block_count: u64,
    virtual_time: Duration,
    /// With their seeds, in ascending order.
    resumption_times: Vec<(Duration, u64)>,
}

impl Campaign {
    /// Runs the seeds, and passes the incomplete report to `report_progress` after each.
    pub fn run_seeds(&self, report_progress: impl Fn(&CampaignReport) + Sync) -> CampaignReport {
        let report = CampaignReport {
            coverage: list_coverage_names().map(|name| (name, 0)).collect(),
            options: self.options,
            ..CampaignReport::default()
        };
        let state = Mutex::new((self.seeds.clone(), report));
        let lock_state = || state.lock().expect("no run holds the lock");
        let take_seed = || {
            let (seeds, report) = &mut *lock_state();
            seeds
                .next()
                .filter(|_| report.failures.len() < self.max_failure_count)
        };
        thread::scope(|scope| {
            for _ in 0..self.thread_count {
                scope.spawn(|| {
                    while let Some(seed) = take_seed() {
                        let result = catch_unwind(|| run_seed(seed, &self.options));
                        let report = &mut lock_state().1;
                        report.add_result(seed, result);
                        report_progress(report);
                    }
                });
            }
        });
        let mut report = std::mem::take(&mut lock_state().1);
        report.resumption_times.sort_unstable();
        report
    }
}

impl CampaignReport {
    /// Returns the number of passed seeds that ended before the liveness check was complete.
    pub fn count_safety_only_seeds(&self) -> u64 {
        self.passed_count - self.coverage[<&str>::from(Conclusion::Recovered)]
    }

    fn add_result(&mut self, seed: u64, result: thread::Result<RunReport>) {
        match result {
            Ok(run) => {
                self.passed_count += 1;
                self.block_count += run.block_count;
                self.virtual_time += run.virtual_time;
                self.resumption_times
                    .extend(run.resumption_time.map(|time| (time, seed)));
                for name in run.coverage.list_names() {
                    *self.coverage.entry(name).or_default() += 1;
                }
            }
            Err(payload) => {
                let message = payload
                    .downcast_ref::<String>()
                    .map(String::as_str)
                    .or(payload.downcast_ref().copied());
                self.failures.insert(
                    seed,
                    message.unwrap_or("a panic without a message").to_owned(),
                );
            }
        }
    }
}

impl fmt::Display for CampaignReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (seed, message) in &self.failures {
            writeln!(formatter, "seed {seed} failed: {message}")?;
            write!(
                formatter,
                "  replay: cargo run --release -p saltmarsh-sim -- {seed} --trace"
            )?;
            if let Some(count) = self.options.validator_count {
                write!(formatter, " --validators {count}")?;
            }
            if self.options.skips_rule_checks {
                write!(formatter, " --skip-rule-checks")?;
            }
            if let Some(version) = self.options.protocol_version {
                write!(formatter, " --protocol-version {version}")?;
            }
            if self.options.has_holds {
                write!(formatter, " --holds")?;
            }
            if self.options.has_unlimited_disk_loss {
                write!(formatter, " --unlimited-disk-loss")?;
            }
            writeln!(formatter)?;
        }
        if !self.resumption_times.is_empty() {
            let slowest_runs = self.resumption_times.iter().rev().take(REPORTED_SEED_COUNT);
            let get_quantile = |per_mille: usize| {
                self.resumption_times[self.resumption_times.len() * per_mille / 1000].0
            };
            writeln!(
                formatter,
                "time for exactly a quorum to resume: p50 {:?}, p99 {:?}, p99.9 {:?}; slowest (time, seed): {:?}",
                get_quantile(500),
                get_quantile(990),
                get_quantile(999),
                Vec::from_iter(slowest_runs),
            )?;
        }
        write!(
            formatter,
            "{} seeds passed, {} of them without the liveness check, and {} failed; {} blocks in {:.1} virtual hours",
            self.passed_count,
            self.count_safety_only_seeds(),
            self.failures.len(),
            self.block_count,
            self.virtual_time.as_secs_f64() / 3600.0,
        )
    }
}
