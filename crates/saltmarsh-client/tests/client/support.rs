//! A mock network with a client whose requests are recorded.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_client::*;
use saltmarsh_types::testing::build_transfer;

use crate::mock::{MockNetwork, Timing};

pub const PAYEE: AccountId = AccountId(9);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Clone)]
pub struct RecordedRequest {
    pub validator: ValidatorId,
    pub route: &'static str,
    pub target: String,
    pub body: Option<Bytes>,
    pub started_at: Instant,
}

#[derive(Default)]
pub struct Recorder {
    requests: Mutex<Vec<RecordedRequest>>,
    pub attachment_count: Mutex<usize>,
    /// The route and the status or error of each completed exchange.
    pub results: Mutex<Vec<(&'static str, Result<u16, TransportError>)>>,
}

/// A batch has the route `BATCHES`, whether or not it is on a stream.
fn get_route(exchange: &Exchange<'_>) -> &'static str {
    match exchange.request.route {
        api::paths::BATCH_STREAM => api::paths::BATCHES,
        route => route,
    }
}

impl Observer for Recorder {
    fn observe_request(&self, exchange: &Exchange<'_>) {
        self.requests.lock().push(RecordedRequest {
            validator: exchange.validator,
            route: get_route(exchange),
            target: exchange.request.target.clone(),
            body: exchange.request.body.clone().map(|(_, body)| body),
            started_at: exchange.started_at,
        });
    }

    fn observe_response(
        &self,
        exchange: &Exchange<'_>,
        result: Result<&Response, &TransportError>,
    ) {
        let attachment = result
            .ok()
            .and_then(|response| response.attachment.as_ref());
        *self.attachment_count.lock() +=
            usize::from(attachment.is_some_and(|bytes| !bytes.is_empty()));
        self.results.lock().push((
            get_route(exchange),
            result.map(|response| response.status).map_err(Clone::clone),
        ));
    }
}

pub struct Fixture {
    pub network: MockNetwork,
    pub client: Client,
    pub recorder: Arc<Recorder>,
}

impl Fixture {
    pub async fn start(validator_count: usize) -> Self {
        Self::start_with(&vec![0; validator_count], |_| {}).await
    }

    /// Starts four validators, of which the client prefers validator 0 because it is the nearest.
    pub async fn start_near_first() -> Self {
        let fixture = Self::start_with(&[0, 80, 80, 80], |_| {}).await;
        fixture.client.connect_all().await;
        fixture
    }

    pub async fn start_with(
        round_trips_ms: &[u64],
        edit_options: impl FnOnce(&mut ClientOptions),
    ) -> Self {
        Self::start_with_parameters(round_trips_ms, types::Parameters::default(), edit_options)
            .await
    }

    /// Starts a client that copies no batch to its backups.
    pub async fn start_without_backups(validator_count: usize) -> Self {
        Self::start_with(&vec![0; validator_count], |options| {
            options.confirmation_count = std::num::NonZeroUsize::new(1);
        })
        .await
    }

    pub async fn start_with_parameters(
        round_trips_ms: &[u64],
        parameters: types::Parameters,
        edit_options: impl FnOnce(&mut ClientOptions),
    ) -> Self {
        Self::start_with_members(
            round_trips_ms,
            parameters,
            round_trips_ms.len(),
            edit_options,
        )
        .await
    }

    pub async fn start_with_members(
        round_trips_ms: &[u64],
        parameters: types::Parameters,
        member_count: usize,
        edit_options: impl FnOnce(&mut ClientOptions),
    ) -> Self {
        let round_trips: Vec<_> = round_trips_ms
            .iter()
            .copied()
            .map(Duration::from_millis)
            .collect();
        let timing = Timing {
            block_interval: Duration::from_millis(30),
            forwarding_delays_ms: &[0],
            finality_delay: Duration::from_millis(5),
        };
        let network = MockNetwork::start(&round_trips, timing, parameters, member_count).await;
        let recorder = Arc::new(Recorder::default());
        let mut options = ClientOptions {
            endpoints: network.list_endpoints(),
            observer: Some(recorder.clone()),
            read_timeout: WAIT_TIMEOUT,
            submit_timeout: WAIT_TIMEOUT,
            ..ClientOptions::default()
        };
        edit_options(&mut options);
        let client = Client::new(network.keys.genesis.clone(), options).unwrap();
        Self {
            network,
            client,
            recorder,
        }
    }

    pub fn build_participant(&self) -> Participant {
        Participant::new(
            self.client.clone(),
            ParticipantId(0),
            self.network.keys.participant_keys[0].clone(),
        )
    }

    /// Signs one transfer to [`PAYEE`] for each of `amounts`.
    pub fn sign_batch(&self, id: BatchId, amounts: &[u64]) -> Batch {
        let transfers: Vec<_> = amounts
            .iter()
            .map(|&amount| build_transfer(0, PAYEE.0, amount))
            .collect();
        self.build_participant()
            .sign_transfers(id, &transfers)
            .unwrap()
    }

    /// Submits `batch` to validator 0 first.
    pub async fn submit_batch(&self, batch: &Batch) -> Result<Execution, SubmitError> {
        self.client
            .pin_validator(ValidatorId(0))
            .submit_batch(batch)
            .await
    }

    /// Submits a new batch of `amounts`, and checks its acknowledgement against the mock's ledger.
    pub async fn settle_amounts(&self, amounts: &[u64]) -> (Batch, Execution) {
        let batch = self.sign_batch(generate_batch_id(), amounts);
        let execution = self.submit_batch(&batch).await.unwrap();
        assert_eq!(
            execution,
            self.network.ledger.state().executions[&batch.key()]
        );
        (batch, execution)
    }

    pub fn list_requests(&self, route: &str) -> Vec<RecordedRequest> {
        self.recorder
            .requests
            .lock()
            .iter()
            .filter(|request| request.route == route)
            .cloned()
            .collect()
    }

    /// Polls `operation` until the client has sent `count` requests to `route`, and asserts that it
    /// has not completed by then.
    pub async fn assert_retrying<T: std::fmt::Debug>(
        &self,
        operation: impl Future<Output = T>,
        route: &str,
        count: usize,
    ) {
        tokio::select! {
            result = operation => panic!("expected no result, got {result:?}"),
            () = wait_until(|| self.list_requests(route).len() >= count) => {}
        }
    }
}

/// Paused time advances to the next timer while bytes cross a socket. This limits each crossing to 1 ms.
pub fn start_clock_ticks() {
    tokio::spawn(async {
        loop {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(
            started_at.elapsed() < WAIT_TIMEOUT,
            "the condition is false after {WAIT_TIMEOUT:?}"
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Returns a batch ID whose validity range ended an hour ago.
pub fn build_expired_id() -> BatchId {
    BatchId::new(
        generate_batch_id().timestamp_ms() - 3_660_000,
        rand::random(),
    )
}
