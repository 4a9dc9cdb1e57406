//! Reads and proof requests. Each is one attempt at one validator, without `min_height`, so that
//! the history shows what that validator exposes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::Rng;
use saltmarsh_api::{BatchQuery, BatchStatus, BlockSelector, ClaimRequest};
use saltmarsh_client::ClientError;
use saltmarsh_types::{AccountId, Batch, BatchKey, Height};

use super::{Session, classify_error};
use crate::check::verify_proof;
use crate::clock::Microseconds;
use crate::history::{BatchResult, Read, ReadResult, Record};
use crate::random::{Generator, Stream, create_generator};
use crate::traffic::{get_sequence, list_arrivals};

const MAX_RECENT_BATCHES: usize = 1024;

#[derive(Debug, Clone, Copy)]
pub enum Query {
    Header(BlockSelector),
    Balance(AccountId),
    Supply,
    Batch(BatchKey),
}

/// The batches that reads and proof requests refer to.
#[derive(Default)]
pub struct ReadTargets {
    recent_batches: VecDeque<BatchKey>,
    /// The acknowledged batches, with their transfer counts.
    final_batches: Vec<(BatchKey, u16)>,
}

impl ReadTargets {
    pub fn add_submitted_batch(&mut self, key: BatchKey) {
        self.recent_batches.push_front(key);
        self.recent_batches.truncate(MAX_RECENT_BATCHES);
    }

    pub fn add_final_batch(&mut self, batch: &Batch) {
        let target = (batch.key(), batch.receipt_count() as u16);
        self.final_batches.push(target);
    }

    fn sample_recent_batch(&self, generator: &mut Generator) -> Option<BatchKey> {
        let index = generator.random_range(0..self.recent_batches.len().max(1));
        self.recent_batches.get(index).copied()
    }

    fn sample_final_transfer(&self, generator: &mut Generator) -> Option<(BatchKey, u16)> {
        let &(key, transfer_count) =
            rand::seq::IndexedRandom::choose(&self.final_batches[..], generator)?;
        Some((key, generator.random_range(0..transfer_count)))
    }
}

impl Session {
    pub(super) async fn dispatch_reads(self: &Arc<Self>) {
        let start_read = |validator, generator: &mut Generator| {
            let recent_batch = self.read_targets.lock().sample_recent_batch(generator);
            let query = match (generator.random_range(0..100), recent_batch) {
                (0..5, _) => Query::Header(BlockSelector::Latest),
                (5..10, _) => Query::Supply,
                (10..50, Some(key)) => Query::Batch(key),
                _ => Query::Balance(self.signer.traffic.sample_account(generator)),
            };
            let session = self.clone();
            self.tasks
                .spawn(async move { session.record_read(validator, query).await });
        };
        self.dispatch_arrivals(Stream::Reads, self.workload.traffic.reads_per_s, start_read)
            .await;
    }

    pub(super) async fn dispatch_proof_requests(self: &Arc<Self>) {
        let start_request = |validator, generator: &mut Generator| {
            if let Some((key, index)) = self.read_targets.lock().sample_final_transfer(generator) {
                self.tasks
                    .spawn(self.clone().record_proof(validator, key, index));
            }
        };
        self.dispatch_arrivals(
            Stream::Proofs,
            self.workload.traffic.proofs_per_s,
            start_request,
        )
        .await;
    }

    /// Calls `start_request` at this generator's share of the network's Poisson arrivals.
    async fn dispatch_arrivals(
        &self,
        stream: Stream,
        rate_per_s: f64,
        start_request: impl Fn(usize, &mut Generator),
    ) {
        let periods = self
            .workload
            .phases
            .iter()
            .map(|phase| (phase.duration_s, rate_per_s));
        let arrivals = list_arrivals(
            periods.collect(),
            create_generator(self.workload.seed, stream, 0),
        );
        for (time_us, index) in arrivals.zip(1..) {
            let mut generator = create_generator(self.workload.seed, stream, index);
            let validator = self.signer.traffic.sample_ingress(&mut generator);
            if self.signer.validators.contains(&validator) {
                if time_us > self.clock.get_time_us() {
                    tokio::time::sleep(self.clock.get_duration_until(time_us)).await;
                }
                start_request(validator, &mut generator);
            }
        }
    }

    /// Sends `query` and records the result. The error is that of a [`ReadResult::Failed`].
    pub(super) async fn record_read(&self, validator: usize, query: Query) -> Result<(), String> {
        let sent_us = self.clock.get_time_us();
        let response = self.send_query(validator, query).await;
        let latency_us = self.clock.get_time_us() - sent_us;
        let (finalized_height, result, status) =
            match response.map_err(|error| classify_error(&error)) {
                Ok((height, result)) => (Some(height.0), result, Ok(())),
                Err(error) => (None, ReadResult::Failed(error.clone()), Err(error)),
            };
        self.max_height
            .fetch_max(finalized_height.unwrap_or(0), Ordering::Relaxed);
        self.append_read(validator, sent_us, latency_us, finalized_height, result);
        status
    }

    pub(super) fn append_read(
        &self,
        validator: usize,
        sent_us: Microseconds,
        latency_us: Microseconds,
        finalized_height: Option<u64>,
        result: ReadResult,
    ) {
        self.recorder.append_record(Record::Read(Read {
            validator,
            sent_us,
            latency_us,
            finalized_height,
            result,
        }));
    }

    async fn send_query(
        &self,
        validator: usize,
        query: Query,
    ) -> Result<(Height, ReadResult), ClientError> {
        let client = self.pin_validator(validator);
        Ok(match query {
            Query::Header(selector) => {
                let body = client.get_block(selector, false).await?;
                (
                    body.finalized_height,
                    ReadResult::Header {
                        height: body.header.height.0,
                        block: body.digest.into(),
                    },
                )
            }
            Query::Balance(account) => {
                let body = client.get_account(account).await?;
                (
                    body.finalized_height,
                    ReadResult::Balance {
                        account: account.0,
                        balance: body.balance,
                    },
                )
            }
            Query::Supply => {
                let body = client.get_supply().await?;
                (
                    body.finalized_height,
                    ReadResult::Supply { total: body.total },
                )
            }
            Query::Batch(key) => {
                let body = client.get_batch_status(key, BatchQuery::default()).await?;
                let result = match body.status {
                    BatchStatus::Final(execution) => execution.into(),
                    BatchStatus::Conflict(_) => BatchResult::Conflict,
                    BatchStatus::Expired => BatchResult::Expired,
                    BatchStatus::Pending | BatchStatus::Unknown => BatchResult::NotExecuted,
                    BatchStatus::HistoryPruned | BatchStatus::HistoryUnavailable => {
                        BatchResult::Unanswered
                    }
                };
                let sequence = get_sequence(&key.id);
                (
                    body.finalized_height,
                    ReadResult::Batch { sequence, result },
                )
            }
        })
    }

    async fn record_proof(self: Arc<Self>, validator: usize, key: BatchKey, index: u16) {
        let claims = [ClaimRequest::for_transfer(key, index)];
        let sent_us = self.clock.get_time_us();
        let response = self
            .pin_validator(validator)
            .get_unverified_proof(&claims)
            .await;
        let latency_us = self.clock.get_time_us() - sent_us;
        self.tasks.clone().spawn_blocking(move || {
            let validators = self.clients.get_reader(0).genesis().validator_set();
            let result = match response {
                Ok(bytes) => ReadResult::Proof(
                    verify_proof(validators, get_sequence(&key.id), index, &bytes).into(),
                ),
                Err(error) => ReadResult::Failed(classify_error(&error)),
            };
            self.append_read(validator, sent_us, latency_us, None, result);
        });
    }
}
