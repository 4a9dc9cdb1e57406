//! Checks a record against the final ledger and each promise of `docs/guarantees.md`.

mod answers;
pub mod applications;
mod authority_record;
pub mod download;
mod feeds;
mod liveness;
mod model;
pub mod queries;
mod ranges;
mod registry;
pub mod replay;
pub mod report;
mod statistics;

use std::io::Read;

use anyhow::{Context, Result, ensure};

use self::queries::Queries;
use self::replay::Ledger;
use self::report::Report;
use crate::event::Record;
use crate::format::validators::Genesis;

#[derive(clap::Args)]
pub struct CheckOptions {
    /// How long finality may stall while a quorum is connected, or after a time of --healed-at
    #[arg(long, default_value_t = 10)]
    pub resume_timeout_s: u32,
    /// Unix times in seconds, on the recorder's clock, from which a quorum was running and reachable again
    #[arg(long, value_delimiter = ',')]
    pub healed_at: Vec<f64>,
    /// The longest permitted finality gap, whatever its cause
    #[arg(long)]
    pub max_gap_s: Option<f64>,
    /// Length of a row of the latency table
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub interval_s: u32,
}

/// Checks `record` against the file of `download::download_ledger`, without using the network.
pub fn check_record(
    genesis: &Genesis,
    record: &Record,
    ledger_file: impl Read,
    options: &CheckOptions,
) -> Result<Report> {
    let start_unix_s = record.info.start_unix_ms as f64 / 1e3;
    for healed_unix_s in &options.healed_at {
        ensure!(
            *healed_unix_s >= start_unix_s,
            "--healed-at {healed_unix_s} precedes the start of the record, Unix {start_unix_s}"
        );
    }
    let mut report = Report::default();
    report.notes.push(format!(
        "record: seed {}, started at Unix {start_unix_s:.1}, {} exchanges",
        record.info.seed,
        record.exchanges.len()
    ));
    let mut queries = Queries::new(&record.exchanges);
    let participants = record.applications.list_participants();
    queries.feeds = participants
        .map(|participant| (participant, Vec::new()))
        .collect();
    let mut ledger = Ledger::new(genesis, queries);
    ledger
        .replay_file(ledger_file, &mut report)
        .context("cannot replay the downloaded ledger")?;
    answers::check_answers(record, &ledger, &mut report);
    applications::check_applications(&record.applications, &ledger.queries.feeds, &mut report);

    let gaps = liveness::list_gaps(record);
    report
        .notes
        .extend(statistics::describe_coverage(record, &ledger));
    report.notes.extend(statistics::describe_latency(
        record,
        &gaps,
        options.interval_s,
    ));
    liveness::check_gaps(
        record,
        &gaps,
        genesis.validators.len(),
        options,
        &mut report,
    );
    match record.end {
        Some(end) => {
            liveness::check_drain(
                record,
                &gaps,
                end.load_end_us,
                genesis.validators.len(),
                &mut report,
            );
            if end.dropped_batch_count > 0 {
                report.notes.push(format!(
                    "{} batches were not sent because too many were unsigned or in flight",
                    end.dropped_batch_count
                ));
            }
        }
        None => report
            .notes
            .push("INCOMPLETE record: the drain period was not checked".into()),
    }
    Ok(report)
}
