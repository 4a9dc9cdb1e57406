//! Latency per interval, and counts that show which cases a run exercised. Nothing here is a verdict.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::liveness::{Gap, SECOND_US};
use super::replay::Ledger;
use crate::event::{BatchKind, BatchStatus, RangeTarget, Record, Request, Response};

pub fn describe_coverage(record: &Record, ledger: &Ledger) -> Vec<String> {
    let mut batch_counts = BTreeMap::<BatchKind, (u64, u64)>::new();
    for batch in &record.batches {
        let (executed_count, built_count) = batch_counts.entry(batch.kind).or_default();
        *executed_count += u64::from(
            ledger
                .executions
                .get(&batch.key)
                .is_some_and(|execution| execution.digest == batch.digest),
        );
        *built_count += 1;
    }
    let (mut response_counts, mut error_counts) =
        (BTreeMap::<&str, u64>::new(), BTreeMap::<&str, u64>::new());
    for exchange in &record.exchanges {
        let name = match &exchange.response {
            Response::Unanswered => "unanswered",
            Response::Error(code) => code,
            Response::Invalid(_) => "invalid",
            Response::Batch {
                status,
                proven_block,
            } => match status {
                BatchStatus::Final(_) if proven_block.is_some() => "final",
                BatchStatus::Final(_) => "final_without_certificate",
                BatchStatus::Conflict(_) => "conflict",
                BatchStatus::Expired => "expired",
                BatchStatus::Pending => "pending",
                BatchStatus::Unknown => "unknown",
                BatchStatus::HistoryMissing => "history_missing",
            },
            Response::Status { .. } => "status",
            Response::Account(_) | Response::AccountWithHolds(..) => "balance",
            Response::Supply(_) => "supply",
            Response::Blocks(_) => "blocks",
            Response::Proof(_) => "proof",
            Response::Entries { balances: None, .. } => "feed_page",
            Response::Entries { .. } => "statement",
            Response::Evidence(_) => "evidence",
            Response::Range(range) => match exchange.request {
                Request::Range(RangeTarget::Statement { .. }) => "proven_statement",
                Request::Range(RangeTarget::PastBalance { .. }) => "proven_past_balance",
                _ if range.is_expired => "proven_expiry",
                _ => "proven_feed",
            },
        };
        let counts = if matches!(exchange.response, Response::Unanswered | Response::Error(_)) {
            &mut error_counts
        } else {
            &mut response_counts
        };
        *counts.entry(name).or_default() += 1;
    }
    let mut frame_counts = BTreeMap::<&str, u64>::new();
    for (name, count) in record
        .streams
        .iter()
        .flat_map(|stream| &stream.frame_counts)
    {
        *frame_counts.entry(name).or_default() += count;
    }
    let single_rate = record.end.zip(batch_counts.get(&BatchKind::Single));
    let single_rate = single_rate.map(|(end, (executed_count, _))| {
        let load_s = end.load_end_us as f64 / 1e6;
        let rate = *executed_count as f64 / load_s;
        format!(
            "{rate:.0} singly signed transfers executed per second of the load of {load_s:.0} s"
        )
    });
    let notes = [
        format!("batches (executed, built): {batch_counts:?}"),
        format!("responses: {response_counts:?}"),
        format!("errors: {error_counts:?}"),
        format!(
            "frames of {} streams: {frame_counts:?}",
            record.streams.len()
        ),
    ];
    notes.into_iter().chain(single_rate).collect()
}

#[derive(Default)]
struct Interval {
    /// The latency in microseconds and the transfer count of each acknowledged batch.
    latencies: Vec<(u64, u64)>,
    unacknowledged_count: u64,
    max_gap_us: u64,
}

impl Interval {
    fn format_row(&mut self, label: &str) -> String {
        self.latencies.sort_unstable();
        let acknowledged_count: u64 = self.latencies.iter().map(|sample| sample.1).sum();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let mut cumulative_count = 0;
            let sample = self.latencies.iter().find(|sample| {
                cumulative_count += sample.1;
                cumulative_count * 100 >= acknowledged_count * percent
            });
            sample.map_or("-".into(), |sample| (sample.0 / 1000).to_string())
        });
        format!(
            "{label:>7} {acknowledged_count:>12} {:>14} {p50:>8} {p99:>8} {max:>8} {:>10}",
            self.unacknowledged_count,
            self.max_gap_us / 1000
        )
    }
}

/// Tabulates the transfers of ordinary, single and duplicated batches by their scheduled time, from which
/// latency runs to the first `final` response. The overloading participant is excluded.
pub fn describe_latency(record: &Record, gaps: &[Gap], interval_s: u32) -> Vec<String> {
    let mut acknowledgement_times = HashMap::new();
    for exchange in &record.exchanges {
        if let (
            Request::Submit { key, .. },
            Response::Batch {
                status: BatchStatus::Final(_),
                ..
            },
        ) = (exchange.request, &exchange.response)
        {
            acknowledgement_times.entry(key).or_insert(exchange.end_us);
        }
    }
    let interval_us = u64::from(interval_s) * SECOND_US;
    let (mut intervals, mut total, mut counted_keys) = (
        BTreeMap::<u64, Interval>::new(),
        Interval::default(),
        HashSet::new(),
    );
    let overloading_participant = record
        .batches
        .iter()
        .find(|batch| batch.kind == BatchKind::Overload)
        .map(|batch| batch.key.participant);
    for batch in record.batches.iter().filter(|batch| {
        Some(batch.key.participant) != overloading_participant
            && (matches!(batch.kind, BatchKind::Ordinary | BatchKind::Single)
                || (batch.kind == BatchKind::Duplicated && counted_keys.insert(batch.key)))
    }) {
        for interval in [
            intervals
                .entry(batch.scheduled_us / interval_us)
                .or_default(),
            &mut total,
        ] {
            match acknowledgement_times.get(&batch.key) {
                Some(end_us) => interval.latencies.push((
                    end_us.saturating_sub(batch.scheduled_us),
                    batch.transfer_count.into(),
                )),
                None => interval.unacknowledged_count += u64::from(batch.transfer_count),
            }
        }
    }
    for Gap { period_us, .. } in gaps {
        for interval in [
            intervals.entry(period_us.start / interval_us).or_default(),
            &mut total,
        ] {
            interval.max_gap_us = interval.max_gap_us.max(period_us.end - period_us.start);
        }
    }
    let mut rows = vec![
        " from_s acknowledged unacknowledged   p50_ms   p99_ms   max_ms max_gap_ms".to_owned(),
    ];
    rows.extend(intervals.iter_mut().map(|(index, interval)| {
        interval.format_row(&(index * u64::from(interval_s)).to_string())
    }));
    rows.push(total.format_row("all"));
    rows
}
