//! Measures acknowledgement latency against 151 mock validators with wide-area delays, while the
//! 50 busiest ones fail for the middle half of the run. Consensus is not simulated: a batch reaches
//! the leader within 110 ms, and a block is proposed every 400 ms and final 200 ms later.

#[allow(dead_code)]
#[path = "../tests/client/mock/mod.rs"]
mod mock;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use mock::{Behavior, MockNetwork, Timing};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use saltmarsh_api::paths;
use saltmarsh_client::*;
use saltmarsh_types::BatchContent;
use saltmarsh_types::testing::build_transfer;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

const VALIDATOR_COUNT: usize = 151;
const FAULTY_COUNT: usize = 50;
const ROUND_TRIPS_MS: [u64; 4] = [2, 60, 80, 160];

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Fault {
    None,
    Reset,
    Silent,
    Drop,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value = "none")]
    fault: Fault,
    #[arg(long, default_value_t = 63)]
    batches_per_s: u32,
    #[arg(long, default_value_t = 0)]
    reads_per_batch: u32,
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    #[arg(long)]
    no_verification: bool,
}

#[derive(Default)]
struct SubmissionCounter(AtomicU64);

impl Observer for SubmissionCounter {
    fn observe_response(&self, exchange: &Exchange<'_>, _: Result<&Response, &TransportError>) {
        self.0.fetch_add(
            (exchange.request.route == paths::BATCHES).into(),
            Ordering::Relaxed,
        );
    }
}

fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let build_runtime = |name: &str| {
        Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(3)
            .enable_all()
            .build()
    };
    let round_trips: Vec<_> = ROUND_TRIPS_MS
        .into_iter()
        .cycle()
        .take(VALIDATOR_COUNT)
        .map(Duration::from_millis)
        .collect();
    // The mock needs a further 30 ms to sign the certificate.
    let timing = Timing {
        block_interval: Duration::from_millis(400),
        max_forwarding_delay: Duration::from_millis(110),
        finality_delay: Duration::from_millis(170),
    };
    let mock_runtime = build_runtime("mock")?;
    let network = mock_runtime.block_on(MockNetwork::start(&round_trips, timing));
    build_runtime("client")?.block_on(measure_latency(&network, &arguments));
    Ok(())
}

async fn measure_latency(network: &MockNetwork, arguments: &Arguments) {
    let counter = Arc::new(SubmissionCounter::default());
    let options = ClientOptions {
        endpoints: network.list_endpoints(),
        observer: Some(counter.clone()),
        verify_proofs: !arguments.no_verification,
        ..ClientOptions::default()
    };
    let client = Client::new(network.keys.genesis.clone(), options).unwrap();
    client.connect_all().await;
    // The client is in one region, and first submits to the validators there.
    let local_indexes: Vec<_> = (0..VALIDATOR_COUNT as u32)
        .step_by(ROUND_TRIPS_MS.len())
        .collect();
    let ingress = WeightedIndex::new(
        local_indexes
            .iter()
            .map(|&index| f64::from(index + 1).powf(-0.8)),
    )
    .unwrap();
    let behavior = match arguments.fault {
        Fault::None => Behavior::Honest,
        Fault::Reset => Behavior::Reset,
        Fault::Silent => Behavior::Silent,
        Fault::Drop => Behavior::DropBatches,
    };
    let batch_count = arguments.batches_per_s * arguments.duration_s;
    let started_at = Instant::now();
    let (mut submissions, mut reads) = (JoinSet::new(), JoinSet::new());
    for index in 0..batch_count {
        let scheduled_at = started_at + Duration::from_secs(index.into()) / arguments.batches_per_s;
        tokio::time::sleep_until(scheduled_at.into()).await;
        if index == batch_count / 4 {
            network.set_behavior(0..FAULTY_COUNT, behavior);
        } else if index == batch_count * 3 / 4 {
            network.set_behavior(0..FAULTY_COUNT, Behavior::Honest);
        }
        let first_validator = ValidatorId(local_indexes[ingress.sample(&mut rand::rng())]);
        submissions.spawn(submit_batch(
            client.pin_validator(first_validator),
            scheduled_at,
        ));
        for _ in 0..arguments.reads_per_batch {
            let client = client.clone();
            reads.spawn(async move {
                client
                    .get_finalized_height()
                    .await
                    .map(|_| scheduled_at.elapsed())
                    .unwrap()
            });
        }
    }
    print_percentiles("acknowledgement", submissions.join_all().await);
    print_percentiles("read", reads.join_all().await);
    let metrics = Handle::current().metrics();
    let busy_time: Duration = (0..metrics.num_workers())
        .map(|worker| metrics.worker_total_busy_duration(worker))
        .sum();
    println!(
        "{:.3} requests per batch, {:.2} busy client cores",
        counter.0.load(Ordering::Relaxed) as f64 / f64::from(batch_count),
        busy_time.as_secs_f64() / f64::from(arguments.duration_s)
    );
}

/// Submits a batch of one transfer. The mock does not check its signature.
async fn submit_batch(client: Client, scheduled_at: Instant) -> Duration {
    let key = BatchKey {
        id: generate_batch_id(),
        participant: ParticipantId(0),
    };
    let content = BatchContent::Transfers(vec![build_transfer(0, 1, 1)]);
    let batch = Batch::assemble(key, &content, |_| {
        vec![0; Scheme::falcon512().signature_size()].into()
    })
    .unwrap();
    client.submit_batch(&batch).await.unwrap();
    scheduled_at.elapsed()
}

fn print_percentiles(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    if let Some(last_index) = latencies.len().checked_sub(1) {
        let [p50, p99, maximum] =
            [50, 99, 100].map(|percent| latencies[last_index * percent / 100].as_millis());
        println!("{name} latency: p50 {p50} ms, p99 {p99} ms, max {maximum} ms");
    }
}
