//! A generated network whose validators run in the test's process.

use std::fmt::Display;
use std::time::{Duration, Instant};

use reqwest::header::{AUTHORIZATION, CONTENT_TYPE};
use reqwest::{Client, RequestBuilder};
use saltmarsh_api::paths::{self, build_path};
use saltmarsh_api::{
    AccountResponse, BINARY_CONTENT_TYPE, BatchResponse, BatchStatus, ErrorCode, ErrorResponse,
    Execution, HealthResponse, Readiness,
};
use saltmarsh_devnet::{GeneratedNetwork, NetworkSpec, generate_network};
use saltmarsh_node::{NodeConfig, RunningNode, read_clocks, start_node};
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{
    Batch, BatchContent, BatchId, BatchKey, Decode, Height, ParticipantId, Transfer,
};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const INITIAL_BALANCE: u64 = 1000;

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Generates a network in which participant `p` of 3 owns accounts `10p` to `10p + 9`.
pub fn generate_test_network(
    validator_count: usize,
    configure: impl FnOnce(&mut NetworkSpec),
) -> (GeneratedNetwork, TempDir) {
    let directory = TempDir::new().unwrap();
    let mut spec = NetworkSpec {
        participant_count: 3,
        account_count: 30,
        initial_balance: INITIAL_BALANCE,
        ..NetworkSpec::new(directory.path(), validator_count)
    };
    spec.parameters.block_interval_ms = 30;
    // An idle chain has ten blocks per term.
    spec.parameters.term_duration_ms = 300;
    spec.node_config.storage.min_free_bytes = 0;
    configure(&mut spec);
    (generate_network(&spec).unwrap(), directory)
}

pub fn generate_batch_id() -> BatchId {
    BatchId::new(read_clocks().unix_ms, rand::random())
}

pub async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> T {
    serde_json::from_slice(&fetch_bytes(request).await).unwrap()
}

pub async fn fetch_binary<T: Decode>(request: RequestBuilder) -> T {
    T::from_bytes(fetch_bytes(request).await).unwrap()
}

pub async fn fetch_bytes(request: RequestBuilder) -> Vec<u8> {
    let response = request.send().await.unwrap();
    let (status, body) = (response.status(), response.bytes().await.unwrap());
    assert_eq!(status, 200, "{}", String::from_utf8_lossy(&body));
    body.into()
}

/// Checks that `request` fails with `expected_code` and its status, and returns the error.
pub async fn expect_error(request: RequestBuilder, expected_code: ErrorCode) -> ErrorResponse {
    let response = request.send().await.unwrap();
    let (url, status) = (response.url().clone(), response.status());
    let body = response.text().await.unwrap();
    assert_eq!(status, expected_code.http_status(), "{url}: {body}");
    let error: ErrorResponse = serde_json::from_str(&body).unwrap();
    assert_eq!(error.code, expected_code, "{url}: {body}");
    error
}

/// One validator's API.
#[derive(Clone)]
pub struct Endpoint {
    pub client: Client,
    pub url: String,
}

impl Endpoint {
    pub fn build_get(&self, template: &str, values: &[&dyn Display]) -> RequestBuilder {
        self.client
            .get(format!("{}{}", self.url, build_path(template, values)))
    }

    pub fn build_post(&self, path: &str) -> RequestBuilder {
        self.client.post(format!("{}{path}", self.url))
    }

    pub fn build_submission(&self, batch: &Batch, wait_ms: u64) -> RequestBuilder {
        self.build_post(paths::BATCHES)
            .query(&[("wait_ms", wait_ms)])
            .header(CONTENT_TYPE, BINARY_CONTENT_TYPE)
            .body(batch.encoding().clone())
    }

    /// `template` has the parameters `participant` and `batch_id`.
    pub fn build_batch_get(&self, template: &str, batch: &Batch) -> RequestBuilder {
        self.build_get(template, &[&batch.key().participant, &batch.key().id])
    }

    pub fn build_transfer_proof_get(&self, batch: &Batch, index: u16) -> RequestBuilder {
        self.build_get(
            paths::TRANSFER_PROOF,
            &[&batch.key().participant, &batch.key().id, &index],
        )
    }

    pub async fn submit_batch(&self, batch: &Batch) -> BatchStatus {
        fetch_json::<BatchResponse>(self.build_submission(batch, 50_000))
            .await
            .status
    }

    pub async fn finalize_batch(&self, batch: &Batch) -> Execution {
        match self.submit_batch(batch).await {
            BatchStatus::Final(execution) => execution,
            status => panic!("the status is {status:?}, expected final"),
        }
    }

    pub async fn get_batch_status(&self, batch: &Batch) -> BatchStatus {
        fetch_json::<BatchResponse>(self.build_batch_get(paths::BATCH, batch))
            .await
            .status
    }

    pub async fn get_balance(&self, account: u32) -> u64 {
        fetch_json::<AccountResponse>(self.build_get(paths::ACCOUNT, &[&account]))
            .await
            .balance
    }

    pub async fn get_health(&self) -> HealthResponse {
        fetch_json(self.build_get(paths::LIVENESS, &[])).await
    }

    pub async fn wait_for_readiness(&self, expected: Readiness) {
        wait_until(&format!("readiness is {expected}"), async || {
            self.get_health().await.readiness == expected
        })
        .await;
    }

    pub async fn wait_for_metric(&self, expected_line: &str) {
        wait_until(&format!("the metrics have {expected_line}"), async || {
            let text = String::from_utf8(fetch_bytes(self.build_get(paths::METRICS, &[])).await);
            text.unwrap().lines().any(|line| line == expected_line)
        })
        .await;
    }

    pub async fn wait_for_height(&self, height: u64) {
        let is_reached = async || self.get_health().await.finalized_height >= Some(Height(height));
        wait_until(&format!("height {height} is final"), is_reached).await;
    }
}

pub struct TestCluster {
    nodes: Vec<Option<RunningNode>>,
    client: Client,
    pub network: GeneratedNetwork,
    /// The value of the `Authorization` header with the operator's token.
    pub authorization: String,
    _directory: TempDir,
}

impl TestCluster {
    /// Returns a cluster in which no validator runs yet.
    pub fn generate(validator_count: usize, configure: impl FnOnce(&mut NetworkSpec)) -> Self {
        let (network, directory) = generate_test_network(validator_count, configure);
        let token = std::fs::read_to_string(network.layout.get_operator_token_file()).unwrap();
        let authorization = format!("Bearer {token}");
        let header = (AUTHORIZATION, authorization.parse().unwrap());
        Self {
            nodes: (0..validator_count).map(|_| None).collect(),
            // Without pooled connections, a request after a restart reaches the new listener.
            client: configure_client()
                .default_headers([header].into_iter().collect())
                .pool_max_idle_per_host(0)
                .build()
                .unwrap(),
            network,
            authorization,
            _directory: directory,
        }
    }

    /// Returns a cluster whose validators are all ready.
    pub async fn start(validator_count: usize, configure: impl FnOnce(&mut NetworkSpec)) -> Self {
        let mut cluster = Self::generate(validator_count, configure);
        (0..validator_count).for_each(|index| cluster.start_validator(index));
        for index in 0..validator_count {
            cluster
                .get_endpoint(index)
                .wait_for_readiness(Readiness::Ready)
                .await;
        }
        cluster
    }

    pub fn load_config(&self, index: usize) -> NodeConfig {
        NodeConfig::load(&self.network.layout.get_node_config_file(index)).unwrap()
    }

    pub fn start_validator(&mut self, index: usize) {
        self.nodes[index] = Some(start_node(self.load_config(index)).unwrap());
    }

    pub fn stop_validator(&mut self, index: usize) {
        self.nodes[index].take().unwrap().stop().unwrap();
    }

    pub fn get_endpoint(&self, index: usize) -> Endpoint {
        Endpoint {
            client: self.client.clone(),
            url: self.network.genesis.validator_set().members()[index]
                .api_url
                .clone(),
        }
    }

    /// Signs `(payer, payee, amount)` transfers as participant 0, with a new ID.
    pub fn sign_batch(&self, transfers: &[(u32, u32, u64)]) -> Batch {
        self.sign_batch_with_id(generate_batch_id(), transfers)
    }

    pub fn sign_batch_with_id(&self, id: BatchId, transfers: &[(u32, u32, u64)]) -> Batch {
        let transfers = transfers
            .iter()
            .map(|&(payer, payee, amount)| build_transfer(payer, payee, amount));
        self.sign_transfers(id, transfers.collect())
    }

    pub fn sign_transfers(&self, id: BatchId, transfers: Vec<Transfer>) -> Batch {
        let key = BatchKey {
            id,
            participant: ParticipantId(0),
        };
        let content = BatchContent::Transfers(transfers);
        Batch::sign(
            self.network.genesis.network_id(),
            key,
            &content,
            &self.network.participant_keys[0],
        )
        .unwrap()
    }
}

/// Returns a builder that uses neither proxies nor the system's certificates.
pub fn configure_client() -> reqwest::ClientBuilder {
    Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .timeout(TIMEOUT)
}

pub fn configure_frequent_checkpoints(spec: &mut NetworkSpec) {
    spec.parameters.checkpoint_interval_blocks = 16;
    spec.parameters.checkpoint_delay_blocks = 4;
}
