//! Open-loop submission with retries, and a bounded sample of resolved batches for later requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Duration, sleep, sleep_until};

use super::session::Session;
use super::stream_request::send_streams;
use super::stream_response::StreamedBatch;
use super::traffic::{LoadKind, SignedBatch, sample_rate_factor};
use crate::event::{BatchInfo, BatchKind, BatchStatus, Event, Exchange, Request, Response};

/// At 25,000 singly signed transfers per second, this covers a stall of 20 s.
const MAX_IN_FLIGHT_BATCHES: usize = 500_000;
/// A recorder that lacks CPU time skips single transfers, instead of sending them with old IDs.
const MAX_UNSIGNED_SINGLES: usize = 2000;
const RECENT_BATCH_COUNT: usize = 256;
const RESERVOIR_BATCH_COUNT: usize = 8192;

#[derive(Default)]
struct ResolvedBatches {
    recent: VecDeque<SignedBatch>,
    /// A uniform sample of the whole run.
    reservoir: Vec<SignedBatch>,
    total_count: usize,
}

pub struct Submitter {
    pub session: Arc<Session>,
    /// Indexed by validator ID.
    stream_queues: Vec<UnboundedSender<StreamedBatch>>,
    in_flight_permits: Arc<Semaphore>,
    resolved: Mutex<ResolvedBatches>,
}

impl Submitter {
    pub fn new(session: Session) -> Self {
        let session = Arc::new(session);
        let start_streams = |validator| {
            let (sender, queue) = unbounded_channel();
            tokio::spawn(send_streams(Arc::clone(&session), validator, queue));
            sender
        };
        Self {
            stream_queues: (0..session.network.endpoints.len() as u32)
                .map(start_streams)
                .collect(),
            session,
            in_flight_permits: Arc::new(Semaphore::new(MAX_IN_FLIGHT_BATCHES)),
            resolved: Mutex::default(),
        }
    }

    pub fn count_in_flight_batches(&self) -> usize {
        MAX_IN_FLIGHT_BATCHES - self.in_flight_permits.available_permits()
    }

    pub fn count_resolved_batches(&self) -> usize {
        self.resolved.lock().total_count
    }

    /// Schedules Poisson arrivals until the future is dropped. It never waits for a response.
    pub async fn generate_load(
        self: &Arc<Self>,
        mut rng: ChaCha8Rng,
        load: LoadKind,
        transfers_per_s: f64,
        dropped_batch_count: &AtomicU64,
    ) {
        let mut time_s = self.session.start.elapsed().as_secs_f64();
        let (mut rate_factor, mut rate_change_s) = (1.0, time_s);
        let signing_permits = Arc::new(Semaphore::new(match load {
            LoadKind::Singles => MAX_UNSIGNED_SINGLES,
            _ => MAX_IN_FLIGHT_BATCHES,
        }));
        loop {
            if time_s >= rate_change_s && load != LoadKind::Singles {
                (rate_factor, rate_change_s) = (sample_rate_factor(&mut rng), time_s + 1.0);
            }
            time_s += rng.sample::<f64, _>(Exp1) * load.get_mean_batch_size()
                / (transfers_per_s * rate_factor);
            sleep_until(self.session.start + Duration::from_secs_f64(time_s)).await;
            if !load.is_active(time_s) {
                continue;
            }
            let mut batch_rng = ChaCha8Rng::from_rng(&mut rng);
            let [Ok(permit), Ok(signing_permit)] = [&self.in_flight_permits, &signing_permits]
                .map(|permits| Arc::clone(permits).try_acquire_owned())
            else {
                dropped_batch_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            let submitter = Arc::clone(self);
            tokio::spawn(async move {
                // On the runtime's threads, a backlog of signatures would delay every response.
                let (sender, receiver) = oneshot::channel();
                let session = Arc::clone(&submitter.session);
                rayon::spawn(move || {
                    let scheduled_us = (time_s * 1e6) as u64;
                    let batches = session
                        .traffic
                        .build_batches(&mut batch_rng, load, scheduled_us);
                    drop(signing_permit);
                    let _ = sender.send((batches, batch_rng));
                });
                let (batches, mut batch_rng) = receiver.await.expect("a panic of the job aborts");
                for batch in &batches {
                    submitter
                        .session
                        .record_event(Event::Batch(batch.info))
                        .await;
                }
                join_all(batches.into_iter().map(|batch| {
                    submitter.resolve_batch(batch, ChaCha8Rng::from_rng(&mut batch_rng))
                }))
                .await;
                drop(permit);
            });
        }
    }

    /// Uses a stream or a single request. Most singly signed transfers use a stream, as in the SDKs.
    pub async fn submit_batch(
        &self,
        validator: u32,
        batch: &SignedBatch,
        rng: &mut impl Rng,
    ) -> Exchange {
        if rng.random_bool(if batch.info.kind == BatchKind::Single {
            0.99
        } else {
            0.5
        }) {
            let (result_sender, result) = oneshot::channel();
            let _ = self.stream_queues[validator as usize].send(StreamedBatch {
                batch: batch.clone(),
                start_us: self.session.get_elapsed_us(),
                result_sender,
            });
            if let Ok(exchange) = result.await {
                return exchange;
            }
        }
        let BatchInfo { key, digest, .. } = batch.info;
        let (request, body) = (Request::Submit { key, digest }, batch.bytes.clone());
        // Inline, this future would enlarge every batch that waits in a stream.
        Box::pin(self.session.send_request(validator, request, 0, Some(body))).await
    }

    /// Sends `batch` to one validator after another until its status is terminal.
    async fn resolve_batch(&self, batch: SignedBatch, mut rng: ChaCha8Rng) {
        let BatchInfo {
            key, digest, kind, ..
        } = batch.info;
        let mut is_withheld = kind == BatchKind::Withheld;
        let mut backoff_ms = 20;
        loop {
            let validator = self.session.select_validator(&mut rng).await;
            let exchange = if is_withheld {
                let request = Request::BatchStatus { key, digest };
                Box::pin(self.session.send_request(validator, request, 0, None)).await
            } else {
                self.submit_batch(validator, &batch, &mut rng).await
            };
            let is_honest = self.session.is_honest(validator);
            let is_terminal = match exchange.response {
                Response::Batch {
                    proven_block: Some(_),
                    ..
                } => true,
                Response::Batch {
                    status: BatchStatus::Final(_) | BatchStatus::Conflict(_) | BatchStatus::Expired,
                    ..
                } => is_honest,
                Response::Error(code) => is_honest && code == "invalid_signature",
                _ => false,
            };
            if is_terminal && !std::mem::take(&mut is_withheld) {
                break;
            }
            sleep(Duration::from_millis(rng.random_range(0..backoff_ms))).await;
            backoff_ms = (backoff_ms * 2).min(8000);
        }
        self.store_resolved_batch(batch, &mut rng);
    }

    fn store_resolved_batch(&self, batch: SignedBatch, rng: &mut impl Rng) {
        let mut resolved = self.resolved.lock();
        resolved.total_count += 1;
        let index = rng.random_range(0..resolved.total_count);
        if resolved.reservoir.len() < RESERVOIR_BATCH_COUNT {
            resolved.reservoir.push(batch.clone());
        } else if index < RESERVOIR_BATCH_COUNT {
            resolved.reservoir[index] = batch.clone();
        }
        resolved.recent.push_front(batch);
        resolved.recent.truncate(RECENT_BATCH_COUNT);
    }

    /// Returns a recently resolved batch, or one of any age, with equal probability.
    pub fn sample_resolved_batch(&self, rng: &mut impl Rng) -> Option<SignedBatch> {
        let resolved = self.resolved.lock();
        let old_batch = resolved.reservoir.choose(rng)?;
        let recent_batch = &resolved.recent[rng.random_range(0..resolved.recent.len())];
        Some(
            if rng.random() {
                old_batch
            } else {
                recent_batch
            }
            .clone(),
        )
    }
}
