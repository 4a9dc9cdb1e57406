//! The report of a run. `journal/workload-runner.md` defines each figure.

mod cpu;
mod emulator;
mod faults;
mod followers;
mod holds;
mod leadership;
mod phases;
mod plot;
mod recovery;
mod resources;
mod stages;
mod statistics;
mod summary;
mod validity;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

pub use cpu::{CpuReport, MachineReport, ProcessCpu, ThreadCpu, ValidatorCpu};
pub use emulator::EmulatorReport;
pub use faults::FaultReport;
pub use followers::FollowerReport;
pub use holds::HoldReport;
pub use leadership::LeadershipReport;
pub use phases::PhaseReport;
pub use recovery::RecoveryReport;
pub use resources::PerValidator;
pub use stages::{AckStages, Stage};
pub use statistics::{Latency, Spread};

use self::statistics::round_to_thousandths;
use crate::check::Analysis;
use crate::clock::{Microseconds, SECOND, to_milliseconds, to_seconds};
use crate::history::{BatchResult, History, ReadResult};

const FILE_NAMES: [&str; 2] = ["report.json", "timeline.svg"];

#[derive(Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    pub violations: Vec<String>,
    /// Why the figures are not those of the product. A valid run has none.
    pub void_reasons: Vec<String>,
    pub warnings: Vec<String>,
    pub transfers: TransferCounts,
    pub refusal_count: usize,
    pub honest_refusal_count: usize,
    pub transfers_per_s: f64,
    pub blocks_per_s: f64,
    pub ack_latency_ms: Latency,
    pub small_participant_ack_latency_ms: Latency,
    pub ack_stages_ms: AckStages,
    pub finality_latency_ms: Latency,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed_latency_ms: Option<Latency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed_catch_up_ms: Option<Latency>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holds: Option<HoldReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerReport>,
    pub max_finality_gap_ms: f64,
    pub max_proof_bytes: usize,
    pub phases: Vec<PhaseReport>,
    pub faults: Vec<FaultReport>,
    pub recoveries: Vec<RecoveryReport>,
    pub leadership: LeadershipReport,
    pub per_validator: PerValidator,
    pub cpu_us_per_transfer: CpuReport,
    pub machines: MachineReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub emulator: Option<EmulatorReport>,
    pub client_count: usize,
    pub generator_delay_ms: Latency,
    /// Retried submission requests, by error.
    pub failed_attempts: BTreeMap<String, usize>,
    pub reads: BTreeMap<&'static str, ReadReport>,
    pub timeline: Vec<TimelineEntry>,
}

/// Transfers of validly signed batches, each counted once.
#[derive(Debug, Default, Serialize)]
pub struct TransferCounts {
    pub submitted: u64,
    pub acknowledged: u64,
    pub expired: u64,
    pub unanswered: u64,
}

#[derive(Debug, Serialize)]
pub struct ReadReport {
    pub count: usize,
    pub latency_ms: Latency,
}

#[derive(Debug, Serialize)]
pub struct TimelineEntry {
    pub second: i64,
    pub acknowledged: u64,
    pub ack_p99_ms: f64,
    pub ack_stages_ms: AckStages,
    pub finalized_height: u64,
}

/// The first submission of a validly signed batch.
struct BatchSample<'a> {
    sequence: u64,
    attempt_count: u32,
    scheduled_us: Microseconds,
    delay_us: Microseconds,
    latency_us: Microseconds,
    transfer_count: u64,
    is_small_participant: bool,
    responder: Option<usize>,
    result: &'a BatchResult,
}

impl BatchSample<'_> {
    fn get_ack_time_us(&self) -> Option<Microseconds> {
        matches!(self.result, BatchResult::Final(_)).then_some(self.scheduled_us + self.latency_us)
    }
}

fn compute_ack_latency<'a>(samples: impl IntoIterator<Item = &'a BatchSample<'a>>) -> Latency {
    Latency::from_weighted(
        samples
            .into_iter()
            .map(|sample| (sample.latency_us, sample.transfer_count)),
    )
}

impl Report {
    pub fn new(analysis: &Analysis) -> Self {
        let history = analysis.history;
        let violations = analysis.find_violations().list_messages();
        let samples = list_samples(analysis);
        let block_times = stages::index_block_times(history);
        let duration_us = analysis.workload.get_duration_us();
        let compute_rate =
            |count: u64| round_to_thousandths(count as f64 / to_seconds(duration_us.max(1)));
        let timely_samples = samples.iter().filter(|sample| {
            sample
                .get_ack_time_us()
                .is_some_and(|time_us| time_us <= duration_us)
        });
        let attempts = history
            .clients
            .iter()
            .flat_map(|client| &client.failed_attempts);
        let mut failed_attempts = BTreeMap::new();
        for attempt in attempts.clone() {
            *failed_attempts.entry(attempt.error.clone()).or_default() += 1;
        }
        let refusals = attempts.filter(|attempt| attempt.is_refusal);
        let faults: Vec<_> = (0..analysis.workload.faults.len())
            .map(|index| faults::build_fault_report(analysis, &samples, index))
            .collect();
        let emulator = history
            .emulator
            .as_ref()
            .map(|statistics| EmulatorReport::new(statistics, duration_us));
        let generator_delay_ms = Latency::from_weighted(
            samples
                .iter()
                .map(|sample| (sample.delay_us, sample.transfer_count)),
        );
        Self {
            passed: violations.is_empty(),
            violations,
            void_reasons: validity::list_void_reasons(
                history,
                generator_delay_ms,
                emulator.as_ref(),
            ),
            warnings: list_warnings(analysis, &samples),
            transfers: count_transfers(&samples),
            refusal_count: refusals.clone().count(),
            honest_refusal_count: refusals
                .filter(|attempt| analysis.is_honest(attempt.validator))
                .count(),
            transfers_per_s: compute_rate(timely_samples.map(|sample| sample.transfer_count).sum()),
            blocks_per_s: compute_rate(
                analysis
                    .get_height_at(duration_us)
                    .saturating_sub(analysis.get_height_at(0)),
            ),
            ack_latency_ms: compute_ack_latency(&samples),
            small_participant_ack_latency_ms: compute_ack_latency(
                samples.iter().filter(|sample| sample.is_small_participant),
            ),
            ack_stages_ms: AckStages::new(&block_times, &samples),
            finality_latency_ms: compute_finality_latency(analysis),
            feed_latency_ms: (!history.feeds.is_empty()).then(|| {
                Latency::from_weighted(
                    history
                        .feeds
                        .iter()
                        .flat_map(|feed| feed.deliveries.iter().copied()),
                )
            }),
            feed_catch_up_ms: (analysis.workload.traffic.feed_start_s > 0.0).then(|| {
                Latency::from_weighted(history.feeds.iter().map(|feed| (feed.catch_up_us, 1)))
            }),
            holds: HoldReport::new(history),
            followers: followers::build_follower_reports(analysis),
            max_finality_gap_ms: to_milliseconds(analysis.find_longest_gap(0, duration_us).1),
            max_proof_bytes: history
                .list_proofs()
                .map(|(_, proof)| proof.size_bytes)
                .max()
                .unwrap_or(0),
            phases: phases::build_phase_reports(analysis, &samples),
            recoveries: recovery::build_recovery_reports(analysis.workload, &faults, &samples),
            faults,
            leadership: LeadershipReport::new(analysis),
            per_validator: PerValidator::new(analysis),
            cpu_us_per_transfer: CpuReport::new(analysis, &samples),
            machines: MachineReport::new(history),
            emulator,
            client_count: history
                .clients
                .iter()
                .map(|client| client.counts.client_count)
                .sum(),
            generator_delay_ms,
            failed_attempts,
            reads: build_read_reports(history),
            timeline: build_timeline(analysis, &block_times, &samples),
        }
    }

    /// Deletes the report of an earlier run, which a run that ends in an error would leave.
    pub fn remove_files(output_directory: &Path) -> Result<()> {
        for path in FILE_NAMES.map(|name| output_directory.join(name)) {
            if path.exists() {
                std::fs::remove_file(&path)
                    .with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// Writes `report.json` and `timeline.svg`.
    pub fn write_files(&self, output_directory: &Path) -> Result<()> {
        let contents = [
            serde_json::to_string_pretty(self)? + "\n",
            plot::TimelinePlot(self).to_string(),
        ];
        for (name, contents) in FILE_NAMES.into_iter().zip(contents) {
            let path = output_directory.join(name);
            std::fs::create_dir_all(output_directory)
                .and_then(|()| std::fs::write(&path, contents))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

fn list_samples<'a>(analysis: &Analysis<'a>) -> Vec<BatchSample<'a>> {
    let samples = analysis
        .history
        .list_submissions()
        .filter_map(|submission| {
            let plan = &analysis.plans[submission.sequence as usize];
            (plan.has_valid_signature && !submission.is_duplicate).then_some(BatchSample {
                sequence: submission.sequence,
                attempt_count: submission.attempt_count,
                scheduled_us: plan.scheduled_us,
                delay_us: submission.delay_us,
                latency_us: submission.latency_us,
                transfer_count: plan.transfer_count as u64,
                is_small_participant: analysis.traffic.has_small_signer(plan),
                responder: submission.validator,
                result: &submission.result,
            })
        });
    samples.collect()
}

fn list_warnings(analysis: &Analysis, samples: &[BatchSample]) -> Vec<String> {
    let mut warnings = Vec::from_iter(validity::list_shared_clients(analysis.history));
    if let Some(sample) = samples
        .iter()
        .find(|sample| matches!(sample.result, BatchResult::Rejected(_)))
    {
        warnings.push(format!(
            "a valid batch counts as unanswered after {:?}",
            sample.result
        ));
    }
    warnings
}

fn count_transfers(samples: &[BatchSample]) -> TransferCounts {
    let mut counts = TransferCounts::default();
    for sample in samples {
        counts.submitted += sample.transfer_count;
        *match sample.result {
            BatchResult::Final(_) => &mut counts.acknowledged,
            BatchResult::Expired => &mut counts.expired,
            _ => &mut counts.unanswered,
        } += sample.transfer_count;
    }
    counts
}

/// A restarted validator reports the blocks that it replays again; only the first report counts.
fn compute_finality_latency(analysis: &Analysis) -> Latency {
    let load_period = 0..analysis.workload.get_duration_us();
    let mut samples: BTreeMap<usize, BTreeMap<u64, _>> = BTreeMap::new();
    for event in analysis.list_honest_finalizations() {
        if load_period.contains(&event.proposed_us) {
            let samples_by_height = samples.entry(event.validator).or_default();
            samples_by_height
                .entry(event.height)
                .or_insert((event.time_us - event.proposed_us, 1));
        }
    }
    let latencies = samples
        .into_values()
        .map(|samples| Latency::from_weighted(samples.into_values()));
    Latency::from_medians(&Vec::from_iter(latencies))
}

fn build_read_reports(history: &History) -> BTreeMap<&'static str, ReadReport> {
    let mut samples: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for read in history.list_reads() {
        let kind = match read.result {
            ReadResult::Header { .. } => "header",
            ReadResult::Balance { .. } => "balance",
            ReadResult::Supply { .. } => "supply",
            ReadResult::Batch { .. } => "batch",
            ReadResult::Proof(_) => "proof",
            ReadResult::Failed(_) | ReadResult::AuditTimeout { .. } => "failed",
        };
        samples.entry(kind).or_default().push((read.latency_us, 1));
    }
    let reports = samples.into_iter().map(|(kind, samples)| {
        (
            kind,
            ReadReport {
                count: samples.len(),
                latency_ms: Latency::from_weighted(samples),
            },
        )
    });
    reports.collect()
}

fn build_timeline(
    analysis: &Analysis,
    block_times: &stages::BlockTimes,
    samples: &[BatchSample],
) -> Vec<TimelineEntry> {
    let mut samples_by_second: BTreeMap<i64, Vec<_>> = BTreeMap::new();
    for sample in samples {
        if let Some(time_us) = sample.get_ack_time_us() {
            samples_by_second
                .entry(time_us / SECOND)
                .or_default()
                .push(sample);
        }
    }
    let last_load_second = (analysis.workload.get_duration_us() - 1) / SECOND;
    let last_second = samples_by_second
        .keys()
        .copied()
        .fold(last_load_second, Ord::max);
    let entries = (0..=last_second).map(|second| {
        let samples = samples_by_second.remove(&second).unwrap_or_default();
        TimelineEntry {
            second,
            acknowledged: samples.iter().map(|sample| sample.transfer_count).sum(),
            ack_stages_ms: AckStages::new(block_times, samples.iter().copied()),
            ack_p99_ms: compute_ack_latency(samples).p99,
            finalized_height: analysis.get_height_at((second + 1) * SECOND),
        }
    });
    entries.collect()
}
