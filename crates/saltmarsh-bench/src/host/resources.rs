//! Measures the validators' resource use during the load period, across restarts.
//!
//! Each sample adds its difference from the previous one. A process is sampled before a fault
//! stops it, and its successor starts from zero.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use saltmarsh_client::Client;
use saltmarsh_types::ValidatorId;
use tokio::runtime::Runtime;

use super::processes::Processes;
use crate::files::measure_directory;
use crate::history::ResourceUsage;
use crate::network::Network;
use crate::usage::ThreadMeter;
use crate::workload::Behavior;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const COUNTER_SUFFIXES: [&str; 3] = ["_total", "_sum", "_count"];

#[derive(Default)]
struct Measurement {
    usage: ResourceUsage,
    threads: ThreadMeter,
    last_disk_bytes: u64,
    last_counters: BTreeMap<String, f64>,
}

impl Measurement {
    fn add_process_sample(&mut self, process_id: u32) -> procfs::ProcResult<()> {
        let process = procfs::process::Process::new(process_id as i32)?;
        self.usage.cpu_us += self.threads.add_sample(&process, &mut self.usage.threads)?;
        let peak_rss_bytes = process.status()?.vmhwm.unwrap_or(0) << 10;
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(peak_rss_bytes);
        Ok(())
    }

    fn add_metrics_sample(&mut self, text: &str) {
        for (series, value) in text.lines().filter_map(parse_counter) {
            let increase = value
                - self
                    .last_counters
                    .insert(series.into(), value)
                    .unwrap_or(0.0);
            if increase > 0.0 {
                *self.usage.counters.entry(series.into()).or_default() += increase;
            }
        }
    }
}

/// Returns the series and value of a Prometheus line that belongs to a counter or a histogram total.
fn parse_counter(line: &str) -> Option<(&str, f64)> {
    let (series, value) = line.rsplit_once(' ')?;
    let name = series.split(['{', ' ']).next()?;
    let is_counter = COUNTER_SUFFIXES.iter().any(|suffix| name.ends_with(suffix));
    is_counter.then_some((series, value.parse().ok()?))
}

pub struct ResourceMeter {
    client: Client,
    runtime: Runtime,
    measurements: BTreeMap<usize, Measurement>,
    has_ended: bool,
}

impl ResourceMeter {
    pub fn new(network: &Network) -> Result<Self> {
        Ok(Self {
            client: network.create_client(None, None, None)?,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()?,
            measurements: BTreeMap::new(),
            has_ended: false,
        })
    }

    pub fn start_measurement(&mut self, processes: &Processes, validators: &BTreeSet<usize>) {
        self.add_samples(processes, validators);
        for (&validator, measurement) in &mut self.measurements {
            measurement.usage = ResourceUsage {
                validator,
                ..ResourceUsage::default()
            };
        }
    }

    pub fn end_measurement(&mut self, processes: &Processes, validators: &BTreeSet<usize>) {
        self.add_samples(processes, validators);
        self.has_ended = true;
    }

    pub fn add_samples(&mut self, processes: &Processes, validators: &BTreeSet<usize>) {
        if self.has_ended {
            return;
        }
        let scrapes = validators.iter().map(async |&validator| {
            processes
                .cluster
                .get_process_id(validator)
                .filter(|_| !processes.get_state(validator).is_paused)?;
            let client = self.client.pin_validator(ValidatorId(validator as u32));
            let scrape = async {
                anyhow::Ok(tokio::time::timeout(SCRAPE_TIMEOUT, client.get_metrics()).await??)
            };
            scrape
                .await
                .inspect_err(|error| {
                    eprintln!("cannot read the metrics of validator {validator}: {error}")
                })
                .ok()
        });
        for (&validator, metrics) in validators
            .iter()
            .zip(self.runtime.block_on(join_all(scrapes)))
        {
            let measurement = self.measurements.entry(validator).or_default();
            measurement.add_metrics_sample(&metrics.unwrap_or_default());
            if let Some(process_id) = processes.cluster.get_process_id(validator)
                && let Err(error) = measurement.add_process_sample(process_id)
            {
                eprintln!("cannot read the resource use of validator {validator}: {error}");
            }
            let disk_bytes =
                measure_directory(&processes.cluster.layout().get_data_directory(validator));
            measurement.usage.disk_growth_bytes +=
                disk_bytes as i64 - measurement.last_disk_bytes as i64;
            measurement.last_disk_bytes = disk_bytes;
        }
    }

    /// Reports that the process of `validator` was killed.
    pub fn reset_process(&mut self, validator: usize) {
        let measurement = self.measurements.entry(validator).or_default();
        measurement.threads = ThreadMeter::default();
        measurement.last_counters.clear();
    }

    pub fn add_byzantine_actions(&mut self, validator: usize, counts: BTreeMap<Behavior, u64>) {
        let usage = &mut self.measurements.entry(validator).or_default().usage;
        for (behavior, count) in counts {
            *usage.byzantine_actions.entry(behavior).or_default() += count;
        }
    }

    /// Returns nothing unless the measurement covered the whole load period.
    pub fn list_usages(&self) -> impl Iterator<Item = ResourceUsage> {
        self.measurements
            .values()
            .filter(|_| self.has_ended)
            .map(|measurement| measurement.usage.clone())
    }
}
