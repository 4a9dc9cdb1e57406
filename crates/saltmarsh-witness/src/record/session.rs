//! The state that all recording tasks share, and the path by which a single request is sent and recorded.
//!
//! `start_us` is taken before a request is sent and `end_us` after its response has arrived, so
//! `a.end_us < b.start_us` implies that the validator answered `a` before it received `b`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::time::{Duration, Instant, sleep, timeout};

use super::RecordOptions;
use super::api_sessions::ApiSessions;
use super::ranges::{ProvableBlocks, build_range_path};
use super::responses::parse_response;
use super::traffic::{Traffic, sample_zipf};
use crate::event::{Event, Exchange, FeedFilter, ProofTarget, Request, Response, RunInfo};
use crate::format::block::Header;
use crate::format::codec::Reader;
use crate::http::Lane;
use crate::network::Network;

const MAX_CACHED_HEADERS: usize = 4096;
/// How long a request waits for another task's download of the same certificate.
const SHARED_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a validator may hold a request before the recorder tries another validator.
pub const WAIT_MS: u64 = 2500;

/// The result of the latest status request to one validator.
#[derive(Clone, Copy, Default)]
pub struct Health {
    pub is_serving: bool,
    pub is_voting: bool,
    pub height: u64,
}

#[derive(Default, Deserialize)]
pub struct CommonFields {
    pub finalized_height: Option<u64>,
    pub code: Option<String>,
}

pub struct Session {
    pub network: Network,
    pub info: RunInfo,
    pub traffic: Traffic,
    pub start: Instant,
    /// Indexed by validator ID.
    pub health: Mutex<Vec<Health>>,
    pub provable_blocks: Mutex<Option<ProvableBlocks>>,
    api_sessions: Option<ApiSessions>,
    max_height: AtomicU64,
    certified_headers: Mutex<BTreeMap<u64, Arc<tokio::sync::Mutex<Option<Header>>>>>,
    events: mpsc::Sender<Event>,
}

impl Session {
    pub fn new(
        network: Network,
        info: RunInfo,
        start: Instant,
        events: mpsc::Sender<Event>,
        options: &RecordOptions,
    ) -> Result<Self> {
        Ok(Self {
            traffic: Traffic::new(&network, &info, options.application_participants)?,
            health: Mutex::new(vec![Health::default(); network.endpoints.len()]),
            network,
            info,
            start,
            provable_blocks: Mutex::default(),
            api_sessions: options.api_sessions.then(ApiSessions::default),
            max_height: AtomicU64::new(0),
            certified_headers: Mutex::default(),
            events,
        })
    }

    pub fn get_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns the highest height that an honest validator has shown.
    pub fn get_max_height(&self) -> u64 {
        self.max_height.load(Ordering::Relaxed)
    }

    pub fn is_honest(&self, validator: u32) -> bool {
        !self.info.byzantine_validators.contains(&validator)
    }

    /// Whether `request` is for a feed page in the binary form, as about half of them are.
    pub fn is_binary_page(&self, request: Request) -> bool {
        self.traffic.has_version_3
            && matches!(request, Request::Feed { cursor: (height, _), .. } if height % 2 == 1)
    }

    pub async fn record_event(&self, event: Event) {
        // The channel closes after `Event::End` or a write error, which `record_run` reports.
        let _ = self.events.send(event).await;
    }

    /// Waits until some validator serves clients, and returns one; low IDs are more frequent.
    pub async fn select_validator(&self, rng: &mut impl Rng) -> u32 {
        loop {
            let serving: Vec<u32> = (0..)
                .zip(self.health.lock().iter())
                .filter_map(|(validator, health)| health.is_serving.then_some(validator))
                .collect();
            if !serving.is_empty() {
                return serving[sample_zipf(rng, serving.len(), 0.8)];
            }
            sleep(Duration::from_millis(rng.random_range(100..500))).await;
        }
    }

    /// Sends one request to `validator`, and records and returns the exchange.
    pub async fn send_request(
        &self,
        validator: u32,
        request: Request,
        min_height: u64,
        body: Option<Bytes>,
    ) -> Exchange {
        let (mut lane, mut path) = build_path(request);
        if self.is_binary_page(request) {
            lane = Lane::BinaryDownload;
        }
        if min_height > 0 {
            path += &format!(
                "{}min_height={min_height}",
                if path.contains('?') { '&' } else { '?' }
            );
        }
        let api_session = match &self.api_sessions {
            Some(sessions) => sessions.select_session(self, validator, request).await,
            None => None,
        };
        let endpoint = api_session
            .as_ref()
            .map_or(&self.network.endpoints[validator as usize], |session| {
                &session.endpoint
            });
        let start_us = self.get_elapsed_us();
        let result = endpoint.send_request(lane, &path, body).await;
        let mut exchange = Exchange {
            validator,
            start_us,
            end_us: self.get_elapsed_us(),
            min_height,
            head_height: None,
            finalized_height: None,
            request,
            response: Response::Unanswered,
        };
        if let Ok(http) = result {
            let fields: CommonFields = serde_json::from_slice(&http.body).unwrap_or_default();
            exchange.head_height = http.head_height;
            exchange.finalized_height = fields.finalized_height.or(http.head_height);
            exchange.response = if http.is_success {
                parse_response(self, validator, request, &http.body)
                    .await
                    .unwrap_or_else(|error| Response::Invalid(format!("{error:#}")))
            } else if let Some(session) = &api_session
                && fields.code.as_deref() == Some("session_expired")
            {
                // A restart of the server ends its sessions.
                session.is_expired.store(true, Ordering::Relaxed);
                Response::Unanswered
            } else {
                fields.code.map_or_else(
                    || Response::Invalid("the error response has no code".into()),
                    Response::Error,
                )
            };
        }
        self.record_exchange(&exchange).await;
        exchange
    }

    pub async fn record_exchange(&self, exchange: &Exchange) {
        if self.is_honest(exchange.validator) {
            self.max_height
                .fetch_max(exchange.finalized_height.unwrap_or(0), Ordering::Relaxed);
        }
        self.record_event(Event::Exchange(Box::new(exchange.clone())))
            .await;
    }

    /// Returns the certified header, or `None` if `validator` does not supply the set of its epoch.
    pub async fn verify_finalization(
        &self,
        bytes: &[u8],
        validator: u32,
    ) -> Result<Option<Header>> {
        let epoch = Header::decode(&mut Reader { remaining: bytes })?.epoch;
        let set = self.network.fetch_validator_set(epoch, validator).await?;
        let Some(set) = set else { return Ok(None) };
        let header = Reader::decode_all(bytes, |reader| set.verify_finalization(reader))?;
        if header.feed_roots.is_some() {
            let mut blocks = self.provable_blocks.lock();
            *blocks = Some(ProvableBlocks::add_block(*blocks, header.build_summary()));
        }
        Ok(Some(header))
    }

    /// Returns the header at `height` after verifying its finalization, once for all callers.
    ///
    /// Returns `None` if `validator` is down or no longer retains that finalization, and an error
    /// if it returns an invalid one.
    pub async fn fetch_certified_header(
        &self,
        height: u64,
        validator: u32,
    ) -> Result<Option<Header>> {
        let slot = {
            let mut slots = self.certified_headers.lock();
            if slots.len() >= MAX_CACHED_HEADERS {
                slots.pop_first();
            }
            Arc::clone(slots.entry(height).or_default())
        };
        let Ok(mut cached_header) = timeout(SHARED_DOWNLOAD_TIMEOUT, slot.lock()).await else {
            return Ok(None);
        };
        if cached_header.is_none()
            && let Ok(bytes) = self.network.endpoints[validator as usize]
                .download_body(&format!("/v1/finalizations/{height}"))
                .await
            && Header::decode(&mut Reader { remaining: &bytes })?.height == height
        {
            *cached_header = self.verify_finalization(&bytes, validator).await?;
        }
        Ok(cached_header.clone())
    }
}

fn build_path(request: Request) -> (Lane, String) {
    use Lane::{Download, Interactive};
    match request {
        Request::Submit { .. } => (
            Interactive,
            format!("/v1/batches?include_claims=true&wait_ms={WAIT_MS}"),
        ),
        Request::BatchStatus { key, digest } => (
            Interactive,
            format!(
                "/v1/batches/{key}?include_claims=true&digest={}",
                hex::encode(digest)
            ),
        ),
        Request::Status => (Interactive, "/v1/status".into()),
        Request::Account(account) => (Interactive, format!("/v1/accounts/{account}")),
        Request::Supply => (Interactive, "/v1/supply".into()),
        Request::Headers(height) => (
            Interactive,
            format!("/v1/headers?from_height={height}&limit=3"),
        ),
        Request::Range(target) => (Download, build_range_path(target)),
        Request::Evidence => (Download, "/v1/evidence".into()),
        Request::Block(height) => (Download, format!("/v1/blocks/{height}?format=binary")),
        Request::Proof(ProofTarget::Transfer(key, index)) => {
            (Download, format!("/v1/proofs/transfers/{key}/{index}"))
        }
        Request::Proof(ProofTarget::Batch(key)) => (Download, format!("/v1/proofs/batches/{key}")),
        Request::Proof(ProofTarget::Block(height)) => {
            (Download, format!("/v1/proofs/blocks/{height}"))
        }
        Request::Proof(ProofTarget::Balance(account)) => {
            (Download, format!("/v1/proofs/balances/{account}"))
        }
        Request::Statement {
            account,
            from_height,
        } => (
            Download,
            format!("/v1/accounts/{account}/statement?from_height={from_height}&limit=200"),
        ),
        Request::Feed {
            filter,
            cursor: (height, index),
        } => {
            let filter = match filter {
                FeedFilter::All => "include_rejected=true&limit=10000".into(),
                FeedFilter::Participant(participant) => {
                    format!("participant={participant}&limit=2000")
                }
                FeedFilter::Account(account) => format!("account={account}&limit=200"),
                FeedFilter::Reference(reference) => {
                    let reference = uuid::Uuid::from_bytes(reference);
                    format!("reference={reference}&include_rejected=true")
                }
            };
            (
                Download,
                format!("/v1/feed?cursor={height}:{index}&wait_ms={WAIT_MS}&{filter}"),
            )
        }
    }
}
