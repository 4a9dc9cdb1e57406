//! Answers peers' requests within per-peer, shared and total rate limits.
//!
//! Only a peer that is catching up gets a burst. Backfill is not urgent, and a flood resembles it.
//! Each peer has at most one queued request, and the peer that was answered least recently is next.
//! A retransmitted request is served once. Later copies get `Unavailable`, which follows the response
//! on the ordered connection, so the requester acts on it only if the response was lost.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_storage::{BlockStore, Lookup, PinnedSnapshot, Result};
use saltmarsh_types::{Encode, Epoch, Header, Height, Transition, ValidatorId};

use super::leaky_bucket::LeakyBucket;
use super::message::{
    MAX_RANGE_BLOCKS, MAX_RETRANSMISSIONS, RangeRequest, Request, Response, SyncMessage,
};
use super::verify::Violation;
use super::{Step, SyncConfig};

/// Bounds the disk space that peers can make this validator retain.
const MAX_PINNED_SNAPSHOTS: usize = 3;
/// An honest peer replaces a queued request only after a timeout, a reconnect or a restart.
const REPLACED_REQUESTS_PER_SECOND: u64 = 4;
const REPLACED_REQUEST_BURST: u64 = 32;
/// Minimum time between two `Busy` responses to one peer.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the duration of a step and the memory of its responses.
const MAX_RESPONSES_PER_STEP: usize = 4;

#[derive(Default)]
struct Client {
    queued_request: Option<(u64, Request)>,
    /// The most recently received request, which may be queued, answered or cancelled.
    latest_request: Option<(u64, Request)>,
    retransmission_count: u32,
    /// The ID of an answered request that was received again since the previous step.
    repeated_id: Option<u64>,
    /// The queued request is not answered before this time, which also orders the clients.
    ready_at: Duration,
    served_bytes: LeakyBucket,
    /// [`Server::chain_bytes`] at the time of the last response.
    chain_bytes: u64,
    replaced_requests: LeakyBucket,
}

pub(super) struct Server {
    config: SyncConfig,
    clients: BTreeMap<ValidatorId, Client>,
    served_bytes: LeakyBucket,
    /// Responses to peers that were over their own limit.
    shared_bytes: LeakyBucket,
    /// The estimated size of the payloads that became final since the first step.
    chain_bytes: u64,
    tip_height: Option<Height>,
    /// Each snapshot with the expiry time of its pin.
    pins: BTreeMap<Height, (PinnedSnapshot, Duration)>,
}

impl Server {
    pub fn new(config: SyncConfig) -> Self {
        Self {
            config,
            clients: BTreeMap::new(),
            served_bytes: LeakyBucket::default(),
            shared_bytes: LeakyBucket::default(),
            chain_bytes: 0,
            tip_height: None,
            pins: BTreeMap::new(),
        }
    }

    pub fn queue_request(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        id: u64,
        request: Request,
    ) -> Result<(), Violation> {
        let client = self.clients.entry(peer).or_default();
        if client.latest_request.replace((id, request)) == Some((id, request)) {
            if client.retransmission_count == MAX_RETRANSMISSIONS {
                return Err(Violation::RequestFlood);
            }
            client.retransmission_count += 1;
            client.repeated_id = client.queued_request.is_none().then_some(id);
            return Ok(());
        }
        client.retransmission_count = 0;
        if client.queued_request.take().is_some() {
            let replaced = &mut client.replaced_requests;
            if replaced
                .poll_delay(now, REPLACED_REQUESTS_PER_SECOND, REPLACED_REQUEST_BURST)
                .is_some()
            {
                return Err(Violation::RequestFlood);
            }
            replaced.add_cost(1);
        }
        client.queued_request = Some((id, request));
        Ok(())
    }

    /// Drops the queued request of `peer`. Its rate limit outlasts the connection.
    pub fn cancel_request(&mut self, peer: ValidatorId) {
        if let Some(client) = self.clients.get_mut(&peer) {
            client.queued_request = None;
            client.repeated_id = None;
        }
    }

    /// Answers the requests that the limits allow, and returns the size of the responses.
    pub fn step(&mut self, step: &mut Step) -> Result<usize> {
        let (now, limits) = (step.now, self.config.server);
        self.pins.retain(|_, (_, expires_at)| now < *expires_at);
        let block_interval =
            Duration::from_millis(step.services.genesis.parameters().block_interval_ms);
        let is_stalled = now >= step.tip_changed_at + block_interval + self.config.stall_timeout;
        let factor = if is_stalled {
            limits.stalled_rate_factor
        } else {
            1
        };
        let server_count = (step.validators.validator_count() as u64 - 1).max(1);
        let total_burst = limits.total_bytes_per_second / server_count;
        let peer_rate = (limits.peer_bytes_per_second / server_count).saturating_mul(factor);
        let shared_burst = limits.shared_bytes_per_second / server_count;
        let shared_rate = shared_burst.saturating_mul(factor);
        self.record_chain_growth(&step.tip);
        self.refuse_repeated_requests(step);

        let mut queue: Vec<_> = self
            .clients
            .iter()
            .filter_map(|(&peer, client)| Some((client.ready_at, peer, client.queued_request?)))
            .collect();
        queue.sort_unstable_by_key(|&(ready_at, peer, _)| (ready_at, peer));
        let mut sent_bytes = 0;
        for (index, (ready_at, peer, (id, request))) in queue.into_iter().enumerate() {
            let total_delay =
                self.served_bytes
                    .poll_delay(now, total_burst.saturating_mul(factor), total_burst);
            let answer_at = total_delay.unwrap_or(now).max(ready_at);
            if answer_at > now || index == MAX_RESPONSES_PER_STEP {
                step.schedule_step(answer_at);
                break;
            }
            let mut client = self.clients.remove(&peer).expect("the client is queued");
            let growth_bytes =
                self.chain_bytes - mem::replace(&mut client.chain_bytes, self.chain_bytes);
            let peer_burst = if is_stalled || self.is_catching_up(step, peer) {
                client.served_bytes.subtract_cost(
                    growth_bytes.saturating_mul(limits.chain_growth_factor) / server_count,
                );
                limits.peer_burst_bytes / server_count
            } else {
                0
            };
            let is_over_limit = client
                .served_bytes
                .poll_delay(now, peer_rate, peer_burst)
                .is_some();
            let response = if is_over_limit
                && self
                    .shared_bytes
                    .poll_delay(now, shared_rate, shared_burst)
                    .is_some()
            {
                client.ready_at = now + REFUSAL_INTERVAL;
                Response::Busy
            } else {
                let response = self
                    .build_response(step, request)?
                    .unwrap_or(Response::Unavailable);
                sent_bytes += response.get_content_bytes();
                let cost = response
                    .get_content_bytes()
                    .max(limits.min_request_cost_bytes);
                self.served_bytes.add_cost(cost);
                if is_over_limit {
                    self.shared_bytes.add_cost(cost);
                } else {
                    client.served_bytes.add_cost(cost);
                }
                client.ready_at = now;
                response
            };
            client.queued_request = None;
            self.clients.insert(peer, client);
            step.output
                .messages
                .push((peer, SyncMessage::Response { id, response }));
        }
        Ok(sent_bytes)
    }

    /// These refusals read nothing and are smaller than their requests, so no limit applies.
    fn refuse_repeated_requests(&mut self, step: &mut Step) {
        for (&peer, client) in &mut self.clients {
            if let Some(id) = client.repeated_id.take() {
                let response = Response::Unavailable;
                step.output
                    .messages
                    .push((peer, SyncMessage::Response { id, response }));
            }
        }
    }

    /// Takes `tip` as a sample of the blocks since the previous step.
    fn record_chain_growth(&mut self, tip: &Header) {
        let previous_height = self.tip_height.replace(tip.height).unwrap_or(tip.height);
        self.chain_bytes +=
            tip.height.0.saturating_sub(previous_height.0) * u64::from(tip.payload_size);
    }

    /// Whether `peer` has not claimed a finalized height within `max_lag_blocks` of the tip.
    fn is_catching_up(&self, step: &Step, peer: ValidatorId) -> bool {
        step.claims.get(&peer).is_none_or(|height| {
            step.tip.height.0.saturating_sub(height.0) > self.config.max_lag_blocks
        })
    }

    fn build_response(&mut self, step: &Step, request: Request) -> Result<Option<Response>> {
        let block_store = &step.services.block_store;
        match request {
            Request::Finalization { epoch, min_height } => {
                read_finalization(block_store, epoch, min_height)
            }
            Request::CheckpointFinalization(height) => {
                let finalization = block_store
                    .find_permanent_finalization(height)?
                    .into_option();
                Ok(finalization
                    .map(|finalization| Response::Finalization(finalization.to_bytes().into())))
            }
            Request::Range(range) => self.read_range(block_store, range),
            Request::Manifest(height) => Ok(self
                .pin_snapshot(step, height)
                .map(|snapshot| Response::Manifest(snapshot.manifest().clone()))),
            Request::Chunk { height, index } => {
                let snapshot = self
                    .pin_snapshot(step, height)
                    .filter(|snapshot| index < snapshot.chunk_count());
                match snapshot
                    .map(|snapshot| snapshot.read_chunk(index))
                    .transpose()
                {
                    Err(cause) if cause.is_corrupt() => {
                        tracing::warn!(height = height.0, %cause, "removing a damaged snapshot");
                        self.pins.remove(&height);
                        step.services.snapshots.remove_snapshot(height)?;
                        Ok(None)
                    }
                    chunk => Ok(chunk?.map(Response::Chunk)),
                }
            }
        }
    }

    fn pin_snapshot(&mut self, step: &Step, height: Height) -> Option<PinnedSnapshot> {
        let snapshot = step.services.snapshots.pin_snapshot(height)?;
        self.pins.insert(
            height,
            (snapshot.clone(), step.now + self.config.server.pin_duration),
        );
        if self.pins.len() > MAX_PINNED_SNAPSHOTS {
            self.pins.pop_first();
        }
        Some(snapshot)
    }

    fn read_range(
        &self,
        block_store: &BlockStore,
        range: RangeRequest,
    ) -> Result<Option<Response>> {
        let end_height = block_store.get_tip().height.next();
        let read_path = |height| -> Result<_> {
            if height == range.anchor_height {
                return Ok(Some(Vec::new()));
            }
            Ok(block_store
                .get_history_path(height, range.anchor_height.0)?
                .into_option())
        };
        // A request that ends as `Unavailable` is charged little, so it must not read blocks.
        if ![
            range.first_height,
            range.last_height,
            range.anchor_height,
            end_height,
        ]
        .is_sorted()
            || read_path(range.first_height)?.is_none()
        {
            return Ok(None);
        }
        let max_bytes = range.max_bytes.min(self.config.max_range_bytes) as usize;
        let max_count = MAX_RANGE_BLOCKS.min(self.config.max_range_blocks as usize);
        let (mut items, mut size_bytes) = (Vec::<Bytes>::new(), 0);
        for height in (range.first_height.0..=range.last_height.0)
            .take(max_count)
            .map(Height)
        {
            let item = if range.has_payloads {
                let block = block_store.get_encoded_block(height)?;
                if block == Lookup::Pruned && items.is_empty() {
                    let available_ranges = block_store.list_available_ranges();
                    let mut starts = available_ranges.iter().map(|available| *available.start());
                    let end_height = starts.find(|&start| start > height).unwrap_or(end_height);
                    return Ok(Some(Response::Pruned { end_height }));
                }
                block.into_option()
            } else {
                block_store
                    .get_header(height)?
                    .into_option()
                    .map(|header| header.to_bytes().into())
            };
            let Some(item) = item else { break };
            size_bytes += item.len();
            items.push(item);
            if size_bytes >= max_bytes {
                break;
            }
        }
        let Some(last_offset) = (items.len() as u64).checked_sub(1) else {
            return Ok(None);
        };
        let path = read_path(Height(range.first_height.0 + last_offset))?;
        Ok(path.map(|path| Response::Range { items, path }))
    }
}

fn read_finalization(
    block_store: &BlockStore,
    epoch: Epoch,
    min_height: Height,
) -> Result<Option<Response>> {
    if let Some(latest) = block_store.get_latest_finalization()
        && latest.header.epoch == epoch
        && latest.header.height >= min_height
        && !latest.header.is_epoch_boundary()
    {
        return Ok(Some(Response::Finalization(latest.to_bytes().into())));
    }
    let Lookup::Available(finalization) = block_store.get_epoch_finalization(epoch)? else {
        return Ok(None);
    };
    let next_validators = block_store.get_validator_set(epoch.next())?.into_option();
    Ok(next_validators.map(|next_validators| {
        let transition = Transition {
            finalization: (*finalization).clone(),
            next_validators,
        };
        Response::Transition(transition.to_bytes().into())
    }))
}
