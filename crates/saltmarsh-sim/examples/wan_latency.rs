//! Estimates acknowledgement latency across four regions, in virtual time.

use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_engine::DEFAULT_FORWARD_TARGET_COUNT;
use saltmarsh_sim::{Cluster, ClusterConfig, NodeIndex};
use saltmarsh_types::testing::build_transfer;

/// Between us-east, europe, us-west and asia.
const ONE_WAY_DELAYS_MS: [[u64; 4]; 4] = [
    [0, 40, 30, 80],
    [40, 0, 70, 110],
    [30, 70, 0, 50],
    [80, 110, 50, 0],
];
const WARMUP_DURATION: Duration = Duration::from_secs(8);
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(7);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 38)]
    validators: usize,
    #[arg(long, default_value_t = 100)]
    block_interval_ms: u64,
    /// The mean time added to each message for processing and syncs.
    #[arg(long, default_value_t = 10)]
    overhead_ms: u64,
    #[arg(long, default_value_t = 8000)]
    batch_count: usize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = DEFAULT_FORWARD_TARGET_COUNT)]
    forward_target_count: usize,
}

fn get_region(node: NodeIndex) -> usize {
    node % 19 / 5
}

fn start_cluster(arguments: &Arguments) -> Cluster {
    let mut config = ClusterConfig::new(arguments.validators);
    let overhead = Duration::from_millis(arguments.overhead_ms);
    config.seed = arguments.seed;
    config.message_delay = overhead / 2..=overhead * 3 / 2;
    config.genesis.network_name = arguments.seed.to_string();
    config.genesis.parameters.block_interval_ms = arguments.block_interval_ms;
    let target_count = arguments.forward_target_count;
    config.configure_engine = Rc::new(move |engine| engine.forward_target_count = target_count);
    let mut cluster = Cluster::new(config);
    for sender in cluster.list_nodes() {
        for recipient in cluster.list_nodes() {
            let delay_ms = ONE_WAY_DELAYS_MS[get_region(sender)][get_region(recipient)];
            cluster.set_link_delay(sender, recipient, Duration::from_millis(delay_ms));
        }
    }
    cluster.start_all_nodes();
    cluster.run_for(WARMUP_DURATION);
    cluster
}

fn main() {
    let arguments = Arguments::parse();
    let mut cluster = start_cluster(&arguments);
    let mut random = ChaCha8Rng::seed_from_u64(arguments.seed);
    let first_height = cluster.chain().get_height();
    let (mut pending, mut latencies) = (Vec::new(), Vec::new());
    while latencies.len() < arguments.batch_count {
        if latencies.len() + pending.len() < arguments.batch_count {
            let ingress = random.random_range(cluster.list_nodes());
            let batch = cluster.build_batch(vec![build_transfer(0, 1, 0)]);
            let result = cluster.submit_batch(ingress, &batch);
            assert!(matches!(result, Some(Ok(_))), "submission: {result:?}");
            pending.push((ingress, batch.key(), cluster.get_time()));
        }
        let deadline = cluster.get_time() + SUBMISSION_INTERVAL;
        while let Some(node) = cluster.run_next_event(deadline) {
            let acknowledged = pending.extract_if(.., |(ingress, key, _)| {
                *ingress == node
                    && cluster
                        .chain()
                        .find_batch(key)
                        .is_some_and(|height| cluster.get_served_height(node) >= Some(height))
            });
            latencies.extend(acknowledged.map(|entry| cluster.get_time() - entry.2));
        }
        cluster.take_sent_messages();
    }
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100].as_millis();
    let block_count = cluster.chain().get_height().0 - first_height.0;
    println!(
        "p50 {} ms, p99 {} ms, {} ms per block, trace {:.12}",
        get_percentile(50),
        get_percentile(99),
        (cluster.get_time() - WARMUP_DURATION).as_millis() / u128::from(block_count),
        cluster.get_trace_digest(),
    );
}
