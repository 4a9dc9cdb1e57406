//! The `per_validator` section: resource use and metrics of the honest validators.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::Spread;
use super::statistics::divide;
use crate::check::Analysis;
use crate::history::ResourceUsage;

const METRIC_PREFIX: &str = "saltmarsh_";
const SOCKET_BYTES: &str = "socket_sent_bytes_total";
const MESSAGE_BYTES: &str = "sent_message_bytes_total";
const VOTE_VERIFICATIONS: &str = "vote_verifications_total";
const STAGE_SECONDS: &str = "stage_latency_seconds_sum";
const STAGE_COUNT: &str = "stage_latency_seconds_count";

#[derive(Debug, Serialize)]
pub struct PerValidator {
    pub sent_bytes_per_block: Spread<i64>,
    pub sent_mbit_s: Spread<f64>,
    /// Only the emulator counts packets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sent_packets_per_block: Option<Spread<i64>>,
    pub vote_verifications_per_block: Spread<f64>,
    pub cpu_ms_per_block: Spread<f64>,
    pub disk_growth_bytes_per_block: Spread<i64>,
    pub peak_rss_bytes: Spread<i64>,
    pub sent_bytes_per_block_by_type: BTreeMap<String, Spread<i64>>,
    pub stage_mean_ms: BTreeMap<String, Spread<f64>>,
    /// The increase of every counter during the load period, summed over its labels.
    pub counters: BTreeMap<String, Spread<i64>>,
}

struct Sample<'a> {
    usage: &'a ResourceUsage,
    block_count: u64,
    /// Keyed by metric name and first label value. The empty label has the sum over all labels.
    counters: BTreeMap<(&'a str, &'a str), f64>,
}

impl<'a> Sample<'a> {
    fn new(usage: &'a ResourceUsage, block_count: u64) -> Self {
        let mut counters = BTreeMap::new();
        for (series, increase) in &usage.counters {
            let series = series.trim_start_matches(METRIC_PREFIX);
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            for label in labels.split('"').nth(1).into_iter().chain([""]) {
                *counters.entry((name, label)).or_default() += increase;
            }
        }
        Self {
            usage,
            block_count,
            counters,
        }
    }

    fn get_counter(&self, name: &str, label: &str) -> f64 {
        self.counters.get(&(name, label)).copied().unwrap_or(0.0)
    }
}

impl PerValidator {
    pub fn new(analysis: &Analysis) -> Self {
        let samples = list_samples(analysis);
        let keys: BTreeSet<_> = samples
            .iter()
            .flat_map(|sample| sample.counters.keys().copied())
            .collect();
        let list_labels = |name| {
            keys.iter()
                .filter(move |key| key.0 == name && !key.1.is_empty())
                .map(|key| key.1)
        };
        let divide_by_blocks = |get_total: &dyn Fn(&Sample) -> f64| -> Spread<f64> {
            let samples = samples.iter().filter(|sample| sample.block_count > 0);
            samples
                .map(|sample| get_total(sample) / sample.block_count as f64)
                .collect()
        };
        let message_bytes = list_labels(MESSAGE_BYTES).map(|label| {
            (
                label.into(),
                divide_by_blocks(&|sample| sample.get_counter(MESSAGE_BYTES, label)).round(),
            )
        });
        let stage_means = list_labels(STAGE_COUNT).map(|label| {
            let means = samples.iter().map(|sample| {
                1000.0 * sample.get_counter(STAGE_SECONDS, label)
                    / sample.get_counter(STAGE_COUNT, label)
            });
            (
                label.into(),
                means.filter(|mean| mean.is_finite()).collect(),
            )
        });
        let counters = keys
            .iter()
            .filter(|key| key.1.is_empty())
            .filter_map(|&(name, _)| {
                let increases = samples.iter().map(|sample| sample.get_counter(name, ""));
                Some((
                    name.strip_suffix("_total")?.into(),
                    Spread::from_iter(increases).round(),
                ))
            });
        Self {
            sent_bytes_per_block: divide_by_blocks(&|sample| sample.get_counter(SOCKET_BYTES, ""))
                .round(),
            sent_mbit_s: samples
                .iter()
                .map(|sample| {
                    let bit_count = 8.0 * sample.get_counter(SOCKET_BYTES, "");
                    divide(bit_count, analysis.workload.get_duration_us() as f64)
                })
                .collect(),
            sent_packets_per_block: analysis.history.emulator.as_ref().map(|emulator| {
                let get_count =
                    |sample: &Sample| emulator.sent_packet_counts[sample.usage.validator] as f64;
                divide_by_blocks(&get_count).round()
            }),
            vote_verifications_per_block: divide_by_blocks(&|sample| {
                sample.get_counter(VOTE_VERIFICATIONS, "")
            }),
            cpu_ms_per_block: divide_by_blocks(&|sample| sample.usage.cpu_us as f64 / 1000.0),
            disk_growth_bytes_per_block: divide_by_blocks(&|sample| {
                sample.usage.disk_growth_bytes as f64
            })
            .round(),
            peak_rss_bytes: Spread::from_iter(
                samples
                    .iter()
                    .map(|sample| sample.usage.peak_rss_bytes as f64),
            )
            .round(),
            sent_bytes_per_block_by_type: message_bytes.collect(),
            stage_mean_ms: stage_means.collect(),
            counters: counters.collect(),
        }
    }
}

/// A validator's blocks are those that it finalized during the load period, by catch-up too.
fn list_samples<'a>(analysis: &Analysis<'a>) -> Vec<Sample<'a>> {
    let (start_height, duration_us) = (
        analysis.get_height_at(0),
        analysis.workload.get_duration_us(),
    );
    let mut block_counts = BTreeMap::new();
    for event in analysis
        .list_honest_finalizations()
        .filter(|event| event.time_us <= duration_us)
    {
        let block_count = block_counts.entry(event.validator).or_default();
        *block_count = event.height.saturating_sub(start_height).max(*block_count);
    }
    let usages = analysis
        .history
        .resources
        .iter()
        .filter(|usage| analysis.is_honest(usage.validator));
    usages
        .map(|usage| {
            Sample::new(
                usage,
                block_counts.get(&usage.validator).copied().unwrap_or(0),
            )
        })
        .collect()
}
