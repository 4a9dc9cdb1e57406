//! The `ack_stages_ms` section: where the acknowledgement latency was spent.

use std::collections::HashMap;
use std::fmt;

use serde::Serialize;

use super::statistics::round_to_thousandths;
use super::{BatchSample, Latency};
use crate::clock::{Microseconds, to_milliseconds};
use crate::history::{BatchResult, History};

/// The three stages of a transfer add up to its latency, and so do their means.
#[derive(Debug, Serialize)]
pub struct AckStages {
    pub submission_to_proposal: Stage,
    /// Finality is that of the validator that acknowledged the batch.
    pub proposal_to_finality: Stage,
    pub finality_to_ack: Stage,
}

#[derive(Debug, Serialize)]
pub struct Stage {
    #[serde(flatten)]
    pub latency: Latency,
    pub mean: f64,
    /// The mean over the 1% of the transfers with the highest total latency.
    pub tail_mean: f64,
}

/// The times of the proposal and of finality, by validator and height.
pub(super) type BlockTimes = HashMap<(usize, u64), (Microseconds, Microseconds)>;

pub(super) fn index_block_times(history: &History) -> BlockTimes {
    // A restarted validator reports a block again; the reverse order keeps its first report.
    let events = history.finalizations.iter().rev();
    let entries = events.map(|event| {
        let times = (event.proposed_us, event.time_us);
        ((event.validator, event.height), times)
    });
    entries.collect()
}

impl AckStages {
    pub(super) fn new<'a>(
        block_times: &BlockTimes,
        samples: impl IntoIterator<Item = &'a BatchSample<'a>>,
    ) -> Self {
        let split_latency = |sample: &BatchSample| {
            let BatchResult::Final(execution) = sample.result else {
                return None;
            };
            let (proposed_us, final_us) =
                block_times.get(&(sample.responder?, execution.height))?;
            let durations = [
                proposed_us - sample.scheduled_us,
                final_us - proposed_us,
                sample.get_ack_time_us()? - final_us,
            ];
            Some((sample.latency_us, durations, sample.transfer_count))
        };
        let rows: Vec<_> = samples.into_iter().filter_map(split_latency).collect();
        let tail_start_ms = Latency::from_weighted(rows.iter().map(|row| (row.0, row.2))).p99;
        let build_stage = |index: usize| {
            let list_durations = |min_total_ms: f64| {
                rows.iter()
                    .filter(move |row| to_milliseconds(row.0) >= min_total_ms)
                    .map(move |row| (row.1[index], row.2))
            };
            Stage {
                latency: Latency::from_weighted(list_durations(0.0)),
                mean: compute_mean_ms(list_durations(0.0)),
                tail_mean: compute_mean_ms(list_durations(tail_start_ms)),
            }
        };
        Self {
            submission_to_proposal: build_stage(0),
            proposal_to_finality: build_stage(1),
            finality_to_ack: build_stage(2),
        }
    }
}

/// `samples` are (duration, weight).
fn compute_mean_ms(samples: impl Iterator<Item = (Microseconds, u64)>) -> f64 {
    let (mut sum_ms, mut total_weight) = (0.0, 0);
    for (duration_us, weight) in samples {
        sum_ms += to_milliseconds(duration_us) * weight as f64;
        total_weight += weight;
    }
    round_to_thousandths(sum_ms / total_weight.max(1) as f64)
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}; mean {:.1}, of the slowest 1% {:.1}",
            self.latency, self.mean, self.tail_mean
        )
    }
}
