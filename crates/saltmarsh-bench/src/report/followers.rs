//! How far each follower was behind the first validator that finalized a block.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Latency;
use crate::check::Analysis;
use crate::clock::{Microseconds, SECOND, to_milliseconds};

/// A follower has caught up once it gets a block within this time.
const MAX_CAUGHT_UP_LAG: Microseconds = SECOND;

#[derive(Debug, Serialize)]
pub struct FollowerReport {
    /// Of the blocks of the load period, except from the outage until the follower has caught up.
    pub lag_ms: Latency,
    /// The time from the end of the outage. It is absent without one, or if the follower never caught up.
    pub catch_up_ms: Option<f64>,
}

pub(super) fn build_follower_reports(analysis: &Analysis) -> Vec<FollowerReport> {
    let (history, duration_us) = (analysis.history, analysis.workload.get_duration_us());
    let mut final_times = BTreeMap::new();
    for event in &history.finalizations {
        let time_us = final_times.entry(event.height).or_insert(event.time_us);
        *time_us = event.time_us.min(*time_us);
    }
    let end_us = final_times.values().copied().max().unwrap_or_default();
    final_times.retain(|_, time_us| (0..duration_us).contains(time_us));
    let followers = analysis.workload.followers.iter().enumerate();
    let reports = followers.map(|(index, follower)| {
        let blocks = (history.follower_blocks.iter()).filter(|block| block.follower == index);
        let import_times = BTreeMap::from_iter(blocks.map(|block| (block.height, block.time_us)));
        // A snapshot skips blocks, and a block that never arrives is late until the end of the run.
        let times = final_times.iter().map(|(&height, &final_us)| {
            let import = import_times.range(height..).next();
            (final_us, import.map(|(_, &time_us)| time_us))
        });
        let outage = follower.get_outage_us();
        let caught_up = outage.as_ref().and_then(|outage| {
            times.clone().find_map(|(final_us, import_us)| {
                let is_recent =
                    |&time_us: &_| time_us >= outage.end && time_us - final_us <= MAX_CAUGHT_UP_LAG;
                Some((final_us, import_us.filter(is_recent)?))
            })
        });
        let lags = times.filter_map(|(final_us, import_us)| {
            let import_us = import_us.unwrap_or(end_us);
            let is_excluded =
                (outage.as_ref().zip(caught_up)).is_some_and(|(outage, caught_up)| {
                    import_us >= outage.start && final_us < caught_up.0
                });
            (!is_excluded).then_some(((import_us - final_us).max(0), 1))
        });
        FollowerReport {
            lag_ms: Latency::from_weighted(lags),
            catch_up_ms: (outage.zip(caught_up))
                .map(|(outage, (_, import_us))| to_milliseconds(import_us - outage.end)),
        }
    });
    reports.collect()
}
