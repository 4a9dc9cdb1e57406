//! The `cpu_us_per_transfer` and `machines` sections: who used the CPU time, and what was left.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::leadership::measure_leader_times;
use super::statistics::divide;
use super::{BatchSample, Spread};
use crate::check::Analysis;
use crate::history::{History, ResourceUsage};
use crate::usage::{CoreTicks, ThreadTimes};

/// The summary omits threads with a smaller share of their process's time.
const MIN_PRINTED_SHARE: f64 = 0.02;
/// The prefixes of the names of the API's and the relay's threads.
const INGRESS_THREADS: [&str; 2] = ["api", "batch"];

/// A role is `None` if no honest validator without a fault had it.
#[derive(Debug, Serialize)]
pub struct CpuReport {
    /// The validator that led longest.
    pub leader: Option<ValidatorCpu>,
    /// Of those that never led, the one that acknowledged the fewest batches.
    pub non_leader: Option<ValidatorCpu>,
    /// Of those that never led, the one that acknowledged the most batches.
    pub ingress: Option<ValidatorCpu>,
    /// The CPU time of the API and relay threads of `ingress`, per batch that it acknowledged.
    pub ingress_us_per_batch: Option<f64>,
    /// All load generators together.
    pub generators: ProcessCpu,
}

#[derive(Debug, Serialize)]
pub struct ValidatorCpu {
    pub validator: usize,
    pub acknowledged_batch_count: u64,
    #[serde(flatten)]
    pub process: ProcessCpu,
}

#[derive(Debug, Serialize)]
pub struct ProcessCpu {
    pub total: f64,
    pub threads: BTreeMap<String, ThreadCpu>,
}

#[derive(Debug, Serialize)]
pub struct ThreadCpu {
    pub computing: f64,
    pub waiting: f64,
}

impl ProcessCpu {
    fn new(total_us: u64, threads: &ThreadTimes, transfer_count: u64) -> Self {
        let divide_time = |time_us: u64| divide(time_us as f64, transfer_count as f64);
        let threads = threads.iter().map(|(name, time)| {
            let cpu = ThreadCpu {
                computing: divide_time(time.computing_us),
                waiting: divide_time(time.waiting_us),
            };
            (name.clone(), cpu)
        });
        Self {
            total: divide_time(total_us),
            threads: threads.collect(),
        }
    }
}

impl CpuReport {
    pub(super) fn new(analysis: &Analysis, samples: &[BatchSample]) -> Self {
        let (history, duration_us) = (analysis.history, analysis.workload.get_duration_us());
        let transfer_count = analysis.count_final_transfers(duration_us);
        let mut batch_counts = vec![0; analysis.workload.network.validators];
        for sample in samples {
            if let Some((validator, time_us)) = sample.responder.zip(sample.get_ack_time_us()) {
                batch_counts[validator] += u64::from(time_us <= duration_us);
            }
        }
        let leader_times = measure_leader_times(history, duration_us);
        let get_leader_time =
            |usage: &&ResourceUsage| leader_times.get(&usage.validator).copied().unwrap_or(0);
        let get_batch_count = |usage: &&ResourceUsage| batch_counts[usage.validator];
        let (leaders, non_leaders): (Vec<_>, Vec<_>) = history
            .resources
            .iter()
            .filter(|usage| analysis.is_unaffected(usage.validator))
            .partition(|usage| get_leader_time(usage) > 0);
        let non_leader = non_leaders.iter().copied().min_by_key(get_batch_count);
        let ingress = non_leaders.iter().copied().max_by_key(get_batch_count);
        let build_entry = |usage: &ResourceUsage| ValidatorCpu {
            validator: usage.validator,
            acknowledged_batch_count: get_batch_count(&usage),
            process: ProcessCpu::new(usage.cpu_us, &usage.threads, transfer_count),
        };
        let mut generator_threads = ThreadTimes::new();
        for (name, time) in history.clients.iter().flat_map(|client| &client.threads) {
            let total = generator_threads.entry(name.clone()).or_default();
            total.computing_us += time.computing_us;
            total.waiting_us += time.waiting_us;
        }
        let generator_us = generator_threads.values().map(|time| time.computing_us);
        let submitted_count = samples.iter().map(|sample| sample.transfer_count).sum();
        Self {
            leader: leaders
                .into_iter()
                .max_by_key(get_leader_time)
                .map(build_entry),
            non_leader: non_leader.map(build_entry),
            ingress: ingress.map(build_entry),
            ingress_us_per_batch: ingress
                .filter(|usage| get_batch_count(usage) > 0)
                .map(|usage| {
                    let threads = usage.threads.iter();
                    let cpu_us: u64 = threads
                        .filter(|(name, _)| {
                            INGRESS_THREADS
                                .iter()
                                .any(|prefix| name.starts_with(prefix))
                        })
                        .map(|(_, time)| time.computing_us)
                        .sum();
                    divide(cpu_us as f64, get_batch_count(&usage) as f64)
                }),
            generators: ProcessCpu::new(generator_us.sum(), &generator_threads, submitted_count),
        }
    }
}

impl fmt::Display for ProcessCpu {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2} us per transfer", self.total)?;
        for (name, cpu) in &self.threads {
            if cpu.computing > MIN_PRINTED_SHARE * self.total {
                write!(
                    formatter,
                    "; {name} {:.2} (waits {:.2})",
                    cpu.computing, cpu.waiting
                )?;
            }
        }
        Ok(())
    }
}

/// Over the hosts and the load generators, for the load period.
#[derive(Debug, Serialize)]
pub struct MachineReport {
    pub busy_share: Spread<f64>,
    pub steal_share: Spread<f64>,
    /// The smallest of the routes to the validators' peer addresses.
    pub mtu_bytes: Option<u32>,
}

impl MachineReport {
    pub fn new(history: &History) -> Self {
        let compute_shares = |get_ticks: fn(CoreTicks) -> u64| {
            let ticks = history.machines.iter().map(|machine| machine.ticks);
            ticks
                .map(|ticks| {
                    let total = ticks.busy + ticks.idle + ticks.steal;
                    divide(get_ticks(ticks) as f64, total as f64)
                })
                .collect()
        };
        let machines = history.machines.iter();
        Self {
            busy_share: compute_shares(|ticks| ticks.busy),
            steal_share: compute_shares(|ticks| ticks.steal),
            mtu_bytes: machines.filter_map(|machine| machine.mtu_bytes).min(),
        }
    }
}

impl fmt::Display for MachineReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [busy, steal] = [self.busy_share, self.steal_share].map(|share| 100.0 * share.max);
        write!(formatter, "busy at most {busy:.0}%, steal {steal:.1}%")?;
        self.mtu_bytes
            .map_or(Ok(()), |mtu_bytes| write!(formatter, ", MTU {mtu_bytes}"))
    }
}
