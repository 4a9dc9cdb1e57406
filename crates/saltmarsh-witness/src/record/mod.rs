//! Drives load against a running network and writes the record.
//!
//! A run has a load period and then a drain period, which ends when every batch is resolved and
//! every expected validator votes at a height that became final after the last batch.

mod api_sessions;
mod guards;
mod holds;
mod ranges;
mod reads;
pub(crate) mod responses;
mod session;
mod stream_request;
mod stream_response;
mod submit;
mod traffic;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{Duration, Instant, sleep, timeout};

use self::session::Session;
use self::submit::Submitter;
use self::traffic::LoadKind;
use crate::event::{Event, FeedFilter, RunEnd, RunInfo};
use crate::network::Network;

const MAX_QUEUED_EVENTS: usize = 65_536;

#[derive(Clone)]
pub struct ValidatorList(Vec<u32>);

fn parse_validator_list(text: &str) -> Result<ValidatorList> {
    let mut validators = Vec::new();
    for range in text.split_terminator(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last): (u16, u16) = (first.trim().parse()?, last.trim().parse()?);
        ensure!(first <= last, "range {range} is descending");
        validators.extend((first..=last).map(u32::from));
    }
    Ok(ValidatorList(validators))
}

#[derive(clap::Args)]
pub struct RecordOptions {
    /// Determines the traffic
    #[arg(long)]
    seed: u64,
    /// Length of the load period; SIGTERM ends it early
    #[arg(long)]
    duration_s: u32,
    /// Mean transfers per second
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Further transfers per second that the last participant sends for 10 of every 30 s
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    overload_rate: u32,
    /// Further transfers per second, each with its own signature
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    single_rate: u32,
    /// Participants, counted from the last, that are paid but sign nothing, so that applications can use them
    #[arg(long, default_value_t = 0)]
    application_participants: usize,
    /// Send half of the requests about one participant in an API session of that participant
    #[arg(long)]
    api_sessions: bool,
    /// Random reads, proofs and resubmissions per second, besides status probes and feeds
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    reads_per_s: u32,
    /// How long to wait for a first validator before the load, and for all batches and validators after it
    #[arg(long, default_value_t = 120)]
    drain_timeout_s: u32,
    /// Validators to which no guarantee applies, such as 3,10-20
    #[arg(long, default_value = "", value_parser = parse_validator_list)]
    byzantine: ValidatorList,
    /// Honest validators that may still be down at the end
    #[arg(long, default_value = "", value_parser = parse_validator_list)]
    absent: ValidatorList,
}

/// Records one run in a new file at `record_path`. Its tasks end with the runtime.
pub async fn record_run(
    network: Network,
    record_path: &Path,
    options: RecordOptions,
) -> Result<()> {
    let validator_count = network.genesis.validators.len() as u32;
    for validator in options.byzantine.0.iter().chain(&options.absent.0) {
        ensure!(
            *validator < validator_count,
            "validator {validator} is not below the validator count {validator_count}"
        );
    }
    let info = RunInfo {
        network_id: network.genesis.network_id,
        seed: options.seed,
        start_unix_ms: SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64,
        run_tag: rand::random(),
        byzantine_validators: options.byzantine.0.clone(),
        absent_validators: options.absent.0.clone(),
    };
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
    let submitter = Arc::new(Submitter::new(Session::new(
        network,
        info.clone(),
        Instant::now(),
        sender,
        &options,
    )?));
    let file = File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(record_path)
        .with_context(|| format!("cannot create {}", record_path.display()))?;
    let writer = tokio::task::spawn_blocking(move || write_events(file, &info, receiver));
    tokio::try_join!(
        async {
            writer
                .await?
                .with_context(|| format!("cannot write {}", record_path.display()))
        },
        run_periods(&submitter, &options),
    )?;
    Ok(())
}

fn write_events(
    file: File,
    info: &RunInfo,
    mut receiver: mpsc::Receiver<Event>,
) -> std::io::Result<()> {
    let mut writer = BufWriter::with_capacity(1 << 16, file);
    info.serialize(&mut writer)?;
    while let Some(event) = receiver.blocking_recv() {
        event.serialize(&mut writer)?;
        if matches!(event, Event::End(_)) {
            break;
        }
    }
    writer.flush()?;
    writer.get_ref().sync_all()
}

async fn run_periods(submitter: &Arc<Submitter>, options: &RecordOptions) -> Result<()> {
    let session = &submitter.session;
    let drain_timeout = Duration::from_secs(options.drain_timeout_s.into());
    let mut terminate_signal = signal(SignalKind::terminate())?;
    let mut seed_rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut fork_rng = || ChaCha8Rng::from_rng(&mut seed_rng);
    for validator in 0..session.network.endpoints.len() as u32 {
        tokio::spawn(reads::probe_validator(
            Arc::clone(submitter),
            validator,
            fork_rng(),
        ));
    }
    tokio::spawn(print_progress(Arc::clone(submitter)));
    timeout(drain_timeout, session.select_validator(&mut fork_rng()))
        .await
        .with_context(|| format!("no validator answered /v1/status within {drain_timeout:?}"))?;
    tokio::spawn(reads::generate_reads(
        Arc::clone(submitter),
        options.reads_per_s,
        fork_rng(),
    ));
    for filter in [
        FeedFilter::All,
        FeedFilter::Participant(session.traffic.sample_participant(&mut fork_rng())),
        FeedFilter::Account(0),
    ] {
        tokio::spawn(reads::consume_feed(
            Arc::clone(submitter),
            filter,
            fork_rng(),
        ));
    }

    eprintln!("load period started");
    let dropped_batch_count = AtomicU64::new(0);
    tokio::select! {
        () = submitter.generate_load(fork_rng(), LoadKind::Mixed, options.rate.into(), &dropped_batch_count) => {}
        () = submitter.generate_load(fork_rng(), LoadKind::Overload, options.overload_rate.into(), &dropped_batch_count),
            if options.overload_rate > 0 => {}
        () = submitter.generate_load(fork_rng(), LoadKind::Singles, options.single_rate.into(), &dropped_batch_count),
            if options.single_rate > 0 => {}
        () = sleep(Duration::from_secs(options.duration_s.into())) => {}
        _ = terminate_signal.recv() => {}
    }
    let load_end_us = session.get_elapsed_us();
    eprintln!("drain period started");
    tokio::select! {
        () = wait_until_drained(submitter) => {}
        () = sleep(drain_timeout) => eprintln!("the drain period timed out after {drain_timeout:?}"),
        _ = terminate_signal.recv() => {}
    }
    session
        .record_event(Event::End(RunEnd {
            load_end_us,
            dropped_batch_count: dropped_batch_count.into_inner(),
        }))
        .await;
    Ok(())
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn wait_until_drained(submitter: &Submitter) {
    let session = &submitter.session;
    wait_until(|| submitter.count_in_flight_batches() == 0).await;
    let last_height = session.get_max_height();
    wait_until(|| {
        (0..)
            .zip(session.health.lock().iter())
            .all(|(validator, health)| {
                !session.is_honest(validator)
                    || session.info.absent_validators.contains(&validator)
                    || (health.height > last_height
                        && (health.is_voting || session.network.is_follower(validator)))
            })
    })
    .await;
}

async fn print_progress(submitter: Arc<Submitter>) {
    let session = &submitter.session;
    loop {
        sleep(Duration::from_secs(10)).await;
        let health = session.health.lock().clone();
        eprintln!(
            "{:5} s: height {}, {} servers serving, {} voting, {} batches resolved, {} in flight",
            session.start.elapsed().as_secs(),
            session.get_max_height(),
            health.iter().filter(|health| health.is_serving).count(),
            health.iter().filter(|health| health.is_voting).count(),
            submitter.count_resolved_batches(),
            submitter.count_in_flight_batches(),
        );
    }
}
