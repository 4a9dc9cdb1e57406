//! Mock validators on loopback. They share one chain with real certificates and proofs, and each
//! has a behavior that can change at any time.

mod ledger;
mod routes;

use std::sync::Arc;
use std::time::Duration;

use axum::serve::ListenerExt;
use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;
use saltmarsh_client::{EndpointOptions, ValidatorId};
use saltmarsh_types::testing::{TestConfig, TestNetwork};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use ledger::{Ledger, Timing};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Resets every stream.
    Reset,
    /// Keeps connections open and never answers.
    Silent,
    /// Accepts batches and drops them.
    DropBatches,
    /// Answers every `/v1` request with this error.
    Refuse(ErrorCode),
    /// Omits the claims from a final status.
    OmitClaims,
    /// Retains only the latest finalization.
    PruneFinalizations,
    /// Reports every transfer as rejected, with the genuine proof.
    FalseOutcome,
    /// Drops batches and answers with the status and proof of the ledger's first batch.
    SubstituteBatch,
    /// Drops batches and reports them as expired.
    FalseExpiry,
    /// Serves finalizations with an invalid signature.
    ForgeCertificate,
    /// Reports this finalized height and a false balance, whatever `min_height` is.
    FalseHeight(u64),
    InflateFeedAmounts,
    OmitFeedEntries,
    RepeatFeedEntries,
    /// Serves statements whose closing balance is wrong.
    FalseStatement,
}

pub struct MockValidator {
    ledger: Arc<Ledger>,
    behavior: Mutex<Behavior>,
    round_trip: Duration,
    url: String,
    /// The distinct `Authorization` headers received.
    pub authorizations: Mutex<std::collections::BTreeSet<String>>,
}

pub struct MockNetwork {
    pub keys: TestNetwork,
    pub ledger: Arc<Ledger>,
    pub validators: Vec<Arc<MockValidator>>,
    _tasks: JoinSet<()>,
}

impl MockNetwork {
    /// Starts one validator per element of `round_trips`, which delays its responses.
    pub async fn start(round_trips: &[Duration], timing: Timing) -> Self {
        let keys = TestNetwork::new(&TestConfig {
            validator_count: round_trips.len() as u32,
            ..TestConfig::default()
        });
        let ledger = Arc::new(Ledger::new(&keys.genesis, timing));
        let mut tasks = JoinSet::new();
        tasks.spawn(ledger.clone().produce_blocks());
        let mut validators = Vec::new();
        for &round_trip in round_trips {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let validator = Arc::new(MockValidator {
                ledger: ledger.clone(),
                behavior: Mutex::new(Behavior::Honest),
                round_trip,
                url: format!("http://{}", listener.local_addr().unwrap()),
                authorizations: Mutex::default(),
            });
            let router = routes::build_router(validator.clone());
            let listener = listener.tap_io(|stream| stream.set_nodelay(true).unwrap());
            tasks.spawn(async move { axum::serve(listener, router).await.unwrap() });
            validators.push(validator);
        }
        Self {
            keys,
            ledger,
            validators,
            _tasks: tasks,
        }
    }

    pub fn set_behavior(&self, indexes: impl IntoIterator<Item = usize>, behavior: Behavior) {
        for index in indexes {
            *self.validators[index].behavior.lock() = behavior;
        }
    }

    pub fn list_endpoints(&self) -> Vec<EndpointOptions> {
        (0..)
            .zip(&self.validators)
            .map(|(id, validator)| EndpointOptions {
                validator: ValidatorId(id),
                url: Some(validator.url.clone()),
                token: None,
            })
            .collect()
    }
}
