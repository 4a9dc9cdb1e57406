//! Measures the latency of API routes at fixed request rates, on one validator with 2 million
//! accounts and 200 full blocks. The client shares the process and uses one HTTP/2 connection.
//!
//! An optional argument sets `api.blocking_threads`.

use std::error::Error;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use reqwest::Client;
use reqwest::header::CONTENT_TYPE;
use rustix::time::{ClockId, clock_gettime};
use saltmarsh_api::BINARY_CONTENT_TYPE;
use saltmarsh_api::paths::{self, build_path};
use saltmarsh_devnet::{GeneratedNetwork, NetworkSpec, generate_network};
use saltmarsh_node::{NodeConfig, read_clocks, start_node};
use saltmarsh_types::{AccountId, Batch, BatchContent, BatchId, BatchKey, ParticipantId, Transfer};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ACCOUNT_COUNT: u32 = 2_000_000;
const BLOCK_COUNT: usize = 200;
const BATCHES_PER_BLOCK: usize = 100;
const TRANSFERS_PER_BATCH: usize = 40;
const DURATION_S: u32 = 3;

async fn fill_blocks(
    client: &Client,
    url: &str,
    network: &GeneratedNetwork,
) -> Result<Vec<BatchKey>> {
    let mut keys = Vec::new();
    for _ in 0..BLOCK_COUNT {
        let mut requests = Vec::new();
        for _ in 0..BATCHES_PER_BLOCK {
            let key = BatchKey {
                id: BatchId::new(read_clocks().unix_ms, rand::random()),
                participant: ParticipantId(0),
            };
            let transfers = (0..TRANSFERS_PER_BATCH).map(|_| Transfer {
                payer: AccountId(rand::random_range(0..ACCOUNT_COUNT)),
                payee: AccountId(rand::random_range(0..ACCOUNT_COUNT)),
                amount: 1000,
                reference: Some(Default::default()),
                options: Default::default(),
            });
            let content = BatchContent::Transfers(transfers.collect());
            let batch = Batch::sign(
                network.genesis.network_id(),
                key,
                &content,
                &network.participant_keys[0],
            )?;
            let request = client
                .post(format!("{url}{}?wait_ms=60000", paths::BATCHES))
                .header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
            requests.push(time_request(request.body(batch.encoding().clone())));
            keys.push(key);
        }
        try_join_all(requests).await?;
    }
    Ok(keys)
}

async fn time_request(request: reqwest::RequestBuilder) -> reqwest::Result<Duration> {
    let started_at = Instant::now();
    request.send().await?.error_for_status()?.bytes().await?;
    Ok(started_at.elapsed())
}

/// Returns the CPU time of the validator and the client together.
fn get_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

async fn measure_route(
    client: &Client,
    url: &str,
    name: &str,
    requests_per_s: u32,
    build_next_path: &dyn Fn() -> String,
) -> Result<()> {
    let mut interval = tokio::time::interval(Duration::from_secs(1) / requests_per_s);
    let initial_cpu_time = get_cpu_time()?;
    let mut tasks = Vec::new();
    for _ in 0..DURATION_S * requests_per_s {
        interval.tick().await;
        tasks.push(tokio::spawn(time_request(
            client.get(format!("{url}{}", build_next_path())),
        )));
    }
    let mut latencies = try_join_all(tasks)
        .await?
        .into_iter()
        .collect::<reqwest::Result<Vec<_>>>()?;
    let cpu_us = (get_cpu_time()? - initial_cpu_time).as_micros() / latencies.len() as u128;
    latencies.sort();
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1000.0);
    println!(
        "{name:<36}{requests_per_s:>6}/s  p50 {p50_ms:>7.2} ms  p99 {p99_ms:>7.2} ms  CPU {cpu_us:>5} us"
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut spec = NetworkSpec {
        participant_count: 1,
        account_count: ACCOUNT_COUNT,
        ..NetworkSpec::new(directory.path(), 1)
    };
    spec.parameters.checkpoint_interval_blocks = 64;
    spec.parameters.checkpoint_delay_blocks = 16;
    if let Some(argument) = std::env::args().nth(1) {
        spec.node_config.api.blocking_threads = argument.parse()?;
    }
    let network = generate_network(&spec)?;
    let node = start_node(NodeConfig::load(&network.layout.get_node_config_file(0))?)?;
    let token = std::fs::read_to_string(network.layout.get_operator_token_file())?;
    let header = (
        reqwest::header::AUTHORIZATION,
        format!("Bearer {token}").parse()?,
    );
    let client = Client::builder()
        .default_headers([header].into_iter().collect())
        .no_proxy()
        .tls_certs_only([])
        .http2_prior_knowledge()
        .build()?;
    let url = &network.genesis.validator_set().members()[0].api_url;
    while time_request(client.get(format!("{url}{}", paths::STATUS)))
        .await
        .is_err()
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let keys = fill_blocks(&client, url, &network).await?;
    let build_proof_path = |keys: &[BatchKey]| {
        let key = keys.choose(&mut rand::rng()).expect("keys is not empty");
        build_path(paths::TRANSFER_PROOF, &[&key.participant, &key.id, &7])
    };
    let build_account_path =
        |template| build_path(template, &[&rand::random_range(0..ACCOUNT_COUNT)]);
    let routes: [(&str, u32, &dyn Fn() -> String); 9] = [
        ("balance", 20_000, &|| build_account_path(paths::ACCOUNT)),
        ("status", 20_000, &|| paths::STATUS.to_owned()),
        ("transfer proof, 10 blocks (cached)", 1000, &|| {
            build_proof_path(&keys[..10 * BATCHES_PER_BLOCK])
        }),
        ("transfer proof, 200 blocks", 1000, &|| {
            build_proof_path(&keys)
        }),
        ("transfer proof, 200 blocks", 100, &|| {
            build_proof_path(&keys)
        }),
        ("balance proof", 1000, &|| {
            build_account_path(paths::BALANCE_PROOF)
        }),
        ("full block as JSON", 50, &|| {
            "/v1/blocks/100?include_batches=true".to_owned()
        }),
        ("200 headers", 50, &|| {
            "/v1/headers?from_height=0&limit=200".to_owned()
        }),
        ("metrics", 50, &|| paths::METRICS.to_owned()),
    ];
    for (name, requests_per_s, build_next_path) in routes {
        measure_route(&client, url, name, requests_per_s, build_next_path).await?;
    }
    Ok(node.stop()?)
}
