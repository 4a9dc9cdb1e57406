//! Mock validators on loopback. They share one chain with real certificates and proofs, and each
//! has a behavior that can change at any time.

mod identity;
mod ledger;
mod routes;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use saltmarsh_api::ErrorCode;
use saltmarsh_client::{AccountId, EndpointOptions, ParticipantId, ValidatorId};
use saltmarsh_types::Parameters;
use saltmarsh_types::testing::{TestConfig, TestNetwork};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use ledger::{Ledger, Timing};
pub use stream::AcknowledgementField;

/// An account that is not in genesis.
pub const OPENED_ACCOUNT: AccountId = AccountId(900_000);
pub const OPENED_ACCOUNT_OWNER: ParticipantId = ParticipantId(98);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Is honest, and answers a request with a future `min_height` as a real validator does.
    WaitForMinHeight,
    /// Resets every stream.
    Reset,
    /// Keeps connections open and never answers.
    Silent,
    /// Answers as the proxy of a stopped validator does.
    BadGateway,
    /// Answers 503 with this body, as a proxy does.
    ProxyUnavailable(&'static str),
    /// Answers 429 with this `Retry-After`, as a proxy does.
    ProxyRateLimit(&'static str),
    /// Needs this many further requests to finish its search for a feed page.
    ContinueSearch(u32),
    /// Accepts batches and drops them.
    DropBatches,
    /// Drops batches, never acknowledges one, and never answers a request for a finalization.
    WithholdAcknowledgements,
    /// Drops batches, and acknowledges them without ever supplying the certificate.
    WithholdCertificates,
    /// Forwards batches after this many milliseconds.
    DelayBatches(u64),
    /// Accepts batches without forwarding them, and reports that it is stalled.
    Isolated,
    /// Answers every `/v1` request with this error.
    Refuse(ErrorCode),
    /// Omits the claims from a final status.
    OmitClaims,
    /// Ignores the certificate session header.
    OmitAttachments,
    /// Retains only the latest finalization.
    PruneFinalizations,
    /// Reports every transfer as rejected, with the genuine proof.
    FalseOutcome,
    /// Acknowledges each batch of a stream under the sequence number of the next one.
    FalseSequence,
    /// Changes one field of each acknowledgement on a stream.
    FalseField(AcknowledgementField),
    /// Drops batches and answers with the status and proof of the ledger's first batch.
    SubstituteBatch,
    /// Drops batches and reports them as expired.
    FalseExpiry,
    /// Reports batches as final in the next block, and never answers a request for a finalization.
    AnnounceNextBlock,
    /// Serves finalizations with an invalid signature.
    ForgeCertificate,
    /// Reports this finalized height and a false balance, whatever `min_height` is.
    FalseHeight(u64),
    /// Serves genuine proofs that are certified at this height, whatever `min_height` is.
    StaleProof(u64),
    IgnoreFeedFilters,
    /// Answers in JSON, as release 0.2.0 does, with amounts multiplied by this factor.
    UnprovenFeed(u64),
    /// Proves the feed under a block whose finalization it has dropped.
    OutdatedFeedCertificate,
    InflateFeedAmounts,
    OmitFeedEntries,
    RepeatFeedEntries,
    /// Serves statements whose closing balance is wrong.
    FalseStatement,
    /// Reports another owner for the accounts that were opened after genesis.
    FalseOwner,
    /// Gives the owner of those accounts the name of participant 0.
    DuplicateOwnerName,
    /// Names a batch for every proposal of the authority, although none has executed.
    FalseProposalBatch(saltmarsh_types::BatchId),
    /// Pretends that the chain ends at height 1, with a false owner and an empty feed, and refuses batches.
    HideLaterBlocks,
    /// States the true height, but serves the finalization of height 1 as the latest.
    ReplayFinalization,
    /// Serves a false balance, supply, block and reconciling statement, at the true height.
    FalseState,
    /// States the true balance with this height.
    MisdatedBalance(u64),
    /// Serves empty feed pages of one block.
    ShortenFeedPages,
    /// Lacks the blocks below this height.
    PruneBelow(u64),
    /// Forwards one batch without a response, and then refuses the token.
    LoseResponse,
    /// Ignores the nonce, as release 0.4.0 does.
    OmitAddressProof,
    /// Serves a genuine proof of the current address for another nonce.
    ReplayAddressProof,
    /// Signs the address of genesis with the key of genesis, and states epoch 0.
    SignGenesisAddress,
    WithholdTransitions,
    /// Never answers a request for a transition.
    IgnoreTransitionRequests,
    /// Proves no block by its height, as if all headers were in an unavailable archive.
    LoseArchive,
    /// Knows only genesis, but has the keys of the latest epoch too.
    MissKeyRotation,
}

pub struct MockValidator {
    /// The limit of concurrent streams on new connections.
    pub max_streams: Mutex<u32>,
    /// As release 0.4.0 does.
    pub lacks_stream_route: Mutex<bool>,
    /// Whether it ignores a request body without a length, as behind some proxies.
    pub drops_open_bodies: Mutex<bool>,
    pub stream_count: Mutex<usize>,
    /// The requests for a proof of its address.
    pub proof_count: Mutex<usize>,
    index: usize,
    /// The session ID and height of each certificate that was attached to an acknowledgement.
    pub attachments: Mutex<std::collections::HashSet<(String, u64)>>,
    ledger: Arc<Ledger>,
    behavior: Mutex<Behavior>,
    round_trip: Duration,
    url: String,
    /// `None` if the validator lacks that route, as release 0.4.0 does.
    pub restart_history: Mutex<Option<saltmarsh_types::RestartHistory>>,
    /// What its responses name. `None` stands for release 0.5.0.
    pub incarnation: Mutex<Option<saltmarsh_types::Incarnation>>,
    /// Replaces the transitions of the shared chain.
    pub transitions: Mutex<Option<saltmarsh_types::TransitionChain>>,
    /// The distinct `Authorization` headers received.
    pub authorizations: Mutex<std::collections::BTreeSet<String>>,
    /// `notify_waiters` closes the open connections.
    pub disconnection: tokio::sync::Notify,
    /// After `notify_waiters`, the open connections carry no further bytes, as behind a firewall that has lost its state.
    pub packet_loss: tokio::sync::Notify,
}

pub struct MockNetwork {
    pub keys: TestNetwork,
    pub ledger: Arc<Ledger>,
    pub validators: Vec<Arc<MockValidator>>,
    /// Each open connection and each listener holds a reference.
    connection_counter: Arc<()>,
    _tasks: JoinSet<()>,
}

const MAX_STREAMS: u32 = 16_384;

async fn serve_connections(listener: TcpListener, validator: Arc<MockValidator>, counter: Arc<()>) {
    let router = routes::build_router(validator.clone());
    loop {
        let (stream, _) = listener.accept().await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .http2()
            .max_concurrent_streams(*validator.max_streams.lock())
            .max_pending_accept_reset_streams(MAX_STREAMS as usize);
        let service = TowerToHyperService::new(router.clone());
        let (counter, validator) = (counter.clone(), validator.clone());
        tokio::spawn(async move {
            let _counter = counter;
            let mut connection = Box::pin(builder.serve_connection(TokioIo::new(stream), service));
            tokio::select! {
                _ = &mut connection => {}
                () = validator.packet_loss.notified() => std::future::pending().await,
                () = validator.disconnection.notified() => {}
            }
        });
    }
}

impl MockNetwork {
    /// Starts one validator per element of `round_trips`, which delays its responses.
    /// Only the first `member_count` validators are in the genesis.
    pub async fn start(
        round_trips: &[Duration],
        timing: Timing,
        parameters: Parameters,
        member_count: usize,
    ) -> Self {
        let mut keys = TestNetwork::new(&TestConfig {
            parameters,
            validator_count: member_count as u32,
            ..TestConfig::default()
        });
        let mut listeners = Vec::new();
        for _ in round_trips {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            listeners.push((listener, url));
        }
        let mut fields = keys.genesis.fields().clone();
        for (member, (_, url)) in fields.validators.iter_mut().zip(&listeners) {
            member.api_url.clone_from(url);
        }
        keys.genesis = saltmarsh_types::Genesis::new(fields).unwrap();
        let ledger = Arc::new(Ledger::new(&keys.genesis, timing));
        let mut tasks = JoinSet::new();
        tasks.spawn(ledger.clone().produce_blocks());
        let (mut validators, connection_counter) = (Vec::new(), Arc::new(()));
        for (&round_trip, (listener, url)) in round_trips.iter().zip(listeners) {
            let validator = Arc::new(MockValidator {
                index: validators.len(),
                attachments: Mutex::default(),
                lacks_stream_route: Mutex::default(),
                drops_open_bodies: Mutex::default(),
                stream_count: Mutex::default(),
                proof_count: Mutex::default(),
                ledger: ledger.clone(),
                behavior: Mutex::new(Behavior::Honest),
                round_trip,
                url,
                restart_history: Mutex::default(),
                incarnation: Mutex::default(),
                transitions: Mutex::default(),
                authorizations: Mutex::default(),
                max_streams: MAX_STREAMS.into(),
                disconnection: Default::default(),
                packet_loss: Default::default(),
            });
            tasks.spawn(serve_connections(
                listener,
                validator.clone(),
                connection_counter.clone(),
            ));
            validators.push(validator);
        }
        Self {
            keys,
            ledger,
            validators,
            connection_counter,
            _tasks: tasks,
        }
    }

    pub fn count_connections(&self) -> usize {
        Arc::strong_count(&self.connection_counter) - 1 - self.validators.len()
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
