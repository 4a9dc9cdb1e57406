//! Offers individual payments to an outbox at a fixed rate, and prints their latency.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::StreamExt;
use saltmarsh_client::outbox::{ContentQuery, Outbox, OutboxOptions, Payment};
use saltmarsh_client::{AccountId, Participant, Reference, Transfer};

/// The batching interval of `--mode direct`, which gives about as many batches as an outbox sends.
const DIRECT_BATCH_INTERVAL_MS: u64 = 4;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Mode {
    /// One task and one `send_payment` per payment
    Individual,
    /// The baseline: unguarded batches, each timed from its signing, with nothing stored
    Direct,
    /// All payments through `send_payments`, as fast as possible
    Bulk,
    /// One `find_payments`, which first rebuilds a missing record
    Rebuild,
    /// The queries of a small payment file, whose window covers the whole record
    Query,
}

#[derive(Parser)]
struct Arguments {
    /// A devnet's client.toml
    config: PathBuf,
    #[arg(long, default_value = "individual")]
    mode: Mode,
    /// Payments per second
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

fn generate_payment() -> Payment {
    Payment {
        reference: Reference(uuid::Builder::from_random_bytes(rand::random()).into_uuid()),
        payer: AccountId(rand::random_range(0..250)),
        payee: AccountId(rand::random_range(0..1000)),
        amount: 1,
        options: Default::default(),
    }
}

/// Returns each task's time from its scheduled start to its verified result.
async fn offer_payments(
    arguments: &Arguments,
    bank: &Participant,
    outbox: &Outbox,
) -> Vec<Duration> {
    let task_size = match arguments.mode {
        Mode::Direct => (arguments.rate * DIRECT_BATCH_INTERVAL_MS / 1000).max(1),
        _ => 1,
    };
    let (started_at, (sender, receiver)) = (Instant::now(), std::sync::mpsc::channel());
    for index in (0..arguments.rate * arguments.duration_s).step_by(task_size as usize) {
        let scheduled_at = started_at + Duration::from_secs(index).div_f64(arguments.rate as f64);
        // This thread runs no other task, and the runtime's timers have a resolution of 1 ms.
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let sender = sender.clone();
        if arguments.mode == Mode::Direct {
            let bank = bank.clone();
            tokio::spawn(async move {
                let transfers =
                    Vec::from_iter((0..task_size).map(|_| Transfer::from(generate_payment())));
                let results = bank.send_transfers(&transfers).await;
                sender.send((
                    scheduled_at.elapsed(),
                    results[0]
                        .as_ref()
                        .is_ok_and(|receipt| receipt.outcome.is_settled()),
                ))
            });
        } else {
            let outbox = outbox.clone();
            tokio::spawn(async move {
                let result = outbox.send_payment(generate_payment()).await;
                sender.send((
                    scheduled_at.elapsed(),
                    result.is_ok_and(|paid| paid.receipt.outcome.is_settled()),
                ))
            });
        }
    }
    drop(sender);
    let results = receiver
        .into_iter()
        .inspect(|(_, is_settled)| assert!(is_settled));
    results.map(|(latency, _)| latency).collect()
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let bank = Participant::from_config_file(&arguments.config)?;
    let started_at = Instant::now();
    let outbox = Outbox::open(bank.clone(), OutboxOptions::default()).await?;
    match arguments.mode {
        Mode::Direct => outbox.close().await?,
        _ => drop(outbox.find_payments(&[]).await?),
    }
    println!("start: {:.3?}", started_at.elapsed());
    bank.client().connect_all().await;
    let started_at = Instant::now();
    match arguments.mode {
        Mode::Rebuild => {}
        Mode::Query => {
            let status = outbox.update_record().await?;
            let queries = Vec::from_iter((0..100).map(|index| ContentQuery {
                content: generate_payment().content(),
                is_derived_only: index % 2 == 0,
            }));
            let registration_count = outbox.list_registrations(&status).await?.len();
            let matches = outbox.find_equal_payments(&status, queries, 0, |_| true);
            let match_count = matches.await?.len();
            println!("{registration_count} registrations, {match_count} matches");
        }
        Mode::Bulk => {
            let payments = (0..arguments.rate * arguments.duration_s).map(|_| generate_payment());
            let results = outbox.send_payments(payments);
            assert!(
                results
                    .all(async |result| result.is_ok_and(|paid| paid.receipt.outcome.is_settled()))
                    .await
            );
        }
        Mode::Individual | Mode::Direct => {
            let mut latencies = offer_payments(&arguments, &bank, &outbox).await;
            latencies.sort_unstable();
            let [p50, p99, max] =
                [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
            println!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
        }
    }
    println!("total: {:.3?}", started_at.elapsed());
    Ok(outbox.close().await?)
}
