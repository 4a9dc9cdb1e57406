//! Checks P5 without knowledge of the faults, from what honest validators reported.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use super::CheckOptions;
use super::report::{Promise, Report};
use crate::event::{BatchKind, BatchStatus, Exchange, Record, Request, Response, ValidatorBitmap};
use crate::format::validators::compute_quorum;

pub const SECOND_US: u64 = 1_000_000;

fn list_honest_exchanges(record: &Record) -> impl Iterator<Item = &Exchange> {
    record.exchanges.iter().filter(|exchange| {
        !record
            .info
            .byzantine_validators
            .contains(&exchange.validator)
    })
}

/// A period in which no honest validator showed a height above `height`.
pub struct Gap {
    pub height: u64,
    pub period_us: Range<u64>,
}

/// Divides the run, from its first height to its last response, into consecutive gaps.
pub fn list_gaps(record: &Record) -> Vec<Gap> {
    let mut gaps: Vec<Gap> = Vec::new();
    for exchange in list_honest_exchanges(record) {
        if let Some(gap) = gaps.last_mut() {
            gap.period_us.end = exchange.end_us;
        }
        if let Some(height) = exchange.finalized_height
            && gaps.last().is_none_or(|gap| gap.height < height)
        {
            gaps.push(Gap {
                height,
                period_us: exchange.end_us..exchange.end_us,
            });
        }
    }
    gaps
}

/// Returns whether `quorum` honest validators each reported, in the second from `start_us`, that
/// they vote and are connected to `quorum - 1` others of them.
fn has_connected_quorum(record: &Record, start_us: u64, quorum: usize) -> bool {
    let first_index = record
        .exchanges
        .partition_point(|exchange| exchange.end_us < start_us);
    let mut voters = BTreeMap::<u32, &ValidatorBitmap>::new();
    for exchange in record.exchanges[first_index..]
        .iter()
        .take_while(|exchange| exchange.end_us < start_us + SECOND_US)
    {
        if let Response::Status {
            is_voting: true,
            connected_peers,
            ..
        } = &exchange.response
            && !record
                .info
                .byzantine_validators
                .contains(&exchange.validator)
        {
            voters.insert(exchange.validator, connected_peers);
        }
    }
    loop {
        let members: Vec<u32> = voters.keys().copied().collect();
        voters.retain(|voter, peers| {
            members
                .iter()
                .filter(|&member| member == voter || peers.contains(*member))
                .count()
                >= quorum
        });
        if voters.len() == members.len() {
            return !voters.is_empty();
        }
    }
}

pub fn check_gaps(
    record: &Record,
    gaps: &[Gap],
    validator_count: usize,
    options: &CheckOptions,
    report: &mut Report,
) {
    let timeout_s = options.resume_timeout_s;
    let start_unix_s = record.info.start_unix_ms as f64 / 1e3;
    for Gap { height, period_us } in gaps {
        let (mut connected_s, mut max_connected_s) = (0u32, 0);
        for second in 0..(period_us.end - period_us.start) / SECOND_US {
            let is_connected = has_connected_quorum(
                record,
                period_us.start + second * SECOND_US,
                compute_quorum(validator_count),
            );
            connected_s = if is_connected { connected_s + 1 } else { 0 };
            max_connected_s = max_connected_s.max(connected_s);
        }
        let (start_s, duration_s) = (
            period_us.start as f64 / 1e6,
            (period_us.end - period_us.start) as f64 / 1e6,
        );
        let describe_gap = || {
            format!(
                "finality gap of {duration_s:.1} s after height {height}, from {start_s:.1} s (Unix {:.1}); a quorum was connected for {max_connected_s} s of it",
                start_unix_s + start_s
            )
        };
        if duration_s >= 2.0 {
            report.notes.push(describe_gap());
        }
        report.check_condition(
            Promise::Liveness,
            max_connected_s <= timeout_s
                && options.max_gap_s.is_none_or(|limit| duration_s <= limit),
            describe_gap,
        );
    }
    for healed_unix_s in &options.healed_at {
        // The first new height may have been final, but not shown, before the fault.
        let healed_us = ((healed_unix_s - start_unix_s) * 1e6) as u64;
        let stalled_height = gaps
            .iter()
            .rfind(|gap| gap.period_us.start <= healed_us)
            .map_or(0, |gap| gap.height);
        let resume_s = gaps
            .iter()
            .find(|gap| gap.height >= stalled_height + 2)
            .map(|gap| (gap.period_us.start - healed_us) as f64 / 1e6);
        let description = format!(
            "healed at Unix {healed_unix_s:.1}: two new blocks were final after {:.1} s",
            resume_s.unwrap_or(f64::INFINITY)
        );
        report.notes.push(description.clone());
        report.check_condition(
            Promise::Liveness,
            resume_s.is_some_and(|resume_s| resume_s <= timeout_s.into()),
            || description,
        );
    }
}

/// Checks that the drain period resolved every batch, and that every expected server rejoined.
pub fn check_drain(
    record: &Record,
    gaps: &[Gap],
    load_end_us: u64,
    validator_count: usize,
    report: &mut Report,
) {
    let mut resolved = HashSet::new();
    for exchange in &record.exchanges {
        if let (
            Request::Submit { key, digest },
            Response::Batch {
                status: BatchStatus::Final(_) | BatchStatus::Conflict(_) | BatchStatus::Expired,
                proven_block,
            },
        ) = (exchange.request, &exchange.response)
            && (proven_block.is_some()
                || !record
                    .info
                    .byzantine_validators
                    .contains(&exchange.validator))
        {
            resolved.insert((key, digest));
        }
    }
    for batch in record
        .batches
        .iter()
        .filter(|batch| batch.kind != BatchKind::InvalidSignature)
    {
        report.check_condition(
            Promise::Liveness,
            resolved.contains(&(batch.key, batch.digest)),
            || {
                format!(
                    "{:?} batch {}, scheduled at {} s, never got a terminal status",
                    batch.kind,
                    batch.key,
                    batch.scheduled_us / SECOND_US
                )
            },
        );
    }

    let load_end_height = gaps
        .iter()
        .rfind(|gap| gap.period_us.start < load_end_us)
        .map_or(0, |gap| gap.height);
    let (mut voting_heights, mut first_available_heights) = (BTreeMap::new(), BTreeMap::new());
    for exchange in list_honest_exchanges(record) {
        if let Response::Status {
            is_voting: true,
            first_available_height,
            ..
        } = exchange.response
        {
            voting_heights.insert(exchange.validator, exchange.finalized_height.unwrap_or(0));
            first_available_heights.insert(exchange.validator, first_available_height);
        }
    }
    for validator in (0..validator_count as u32).filter(|validator| {
        !record.info.byzantine_validators.contains(validator)
            && !record.info.absent_validators.contains(validator)
    }) {
        let height = voting_heights.get(&validator);
        report.check_condition(Promise::Liveness, height > Some(&load_end_height), || format!("validator {validator} last voted at height {height:?}; the load ended at height {load_end_height}"));
    }
    let mut follower_heights = BTreeMap::new();
    for exchange in &record.exchanges {
        if exchange.validator as usize >= validator_count {
            let height = follower_heights.entry(exchange.validator).or_default();
            *height = exchange.finalized_height.max(*height);
        }
    }
    for (follower, height) in follower_heights {
        report.check_condition(Promise::Liveness, height > Some(load_end_height), || format!("follower {follower} last served height {height:?}; the load ended at height {load_end_height}"));
    }
    first_available_heights.retain(|_, height| *height > 1);
    if !first_available_heights.is_empty() {
        report.notes.push(format!("first available height of validators that lack history at the end: {first_available_heights:?}"));
    }
}
