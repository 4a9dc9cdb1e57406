//! Decides which requests this validator can afford to answer.
//!
//! Every response is charged to the upload rate and to one of three accounts:
//! - the requester's credit, which is sized for one rejoin and grows only with the chain;
//! - a rate that all requesters share;
//! - the requester's guaranteed rate, which the others cannot exhaust.
//!
//! Their sizes depend on the local chain and link alone, so neither a peer's claim nor a stall
//! raises them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use saltmarsh_storage::Result;
use saltmarsh_types::{HEADER_BYTES, Height, RateLimit, TokenBucket, ValidatorId};

use super::config::{MAX_RANGE_FACTOR, TARGET_RESPONSE_TIME};
use super::message::{RangeRequest, Request, Response};
use super::{Step, SyncConfig};

/// The credits of a third of the validators together cover one rejoin.
const REJOIN_FACTOR: u64 = 3;
const ESTIMATED_CHUNK_BYTES: u64 = 1 << 20;
const SMALL_REQUEST_BURST: usize = 4;
const UPLOAD_BURST_BYTES: u64 = 64 << 10;
/// Bounds the headers that one step reads. Further blocks are assumed to be of the mean size.
const MAX_MEASURED_BLOCKS: u64 = 2048;
/// The chain's rate is the mean of this many blocks.
const RATE_SAMPLE_BLOCKS: usize = 32;
const REMEMBERED_RESPONSE_COUNT: usize = 64;
/// If every peer repeats its requests, all of them together get the shared rate divided by this.
const REPETITION_DIVISOR: u64 = 4;

#[derive(Clone, Copy)]
pub(super) enum Account {
    Credit,
    Shared,
    Guaranteed,
}

/// A response that is not sent again before `repeatable_at`.
struct SentResponse {
    request: Request,
    /// The heights of a range's items.
    heights: Option<RangeInclusive<Height>>,
    repeatable_at: Duration,
}

impl SentResponse {
    fn answers(&self, request: Request) -> bool {
        match (self.request, &self.heights, request) {
            (Request::Range(sent), Some(heights), Request::Range(range)) => {
                sent.has_payloads == range.has_payloads && heights.contains(&range.first_height)
            }
            _ => self.request == request,
        }
    }
}

struct PeerBudget {
    credit_bytes: i64,
    /// [`Budget::grown_bytes`] when `credit_bytes` was last updated.
    grown_bytes: u64,
    guaranteed_bytes: TokenBucket,
    sent_responses: VecDeque<SentResponse>,
}

pub(super) struct Budget {
    config: SyncConfig,
    peers: BTreeMap<ValidatorId, PeerBudget>,
    /// The link's measured capacity beyond `upload_bytes_per_second`.
    pub spare_bytes_per_second: u64,
    min_spare_bytes_per_second: u64,
    /// The timestamp and size of the latest measured blocks.
    rate_samples: VecDeque<(u64, u64)>,
    /// Whether the limits are the network's, of which each validator enforces its share.
    pub is_divided: bool,
    uploaded_bytes: TokenBucket,
    shared_bytes: TokenBucket,
    /// The number of validators between which the network's limits are divided.
    server_count: u64,
    /// The height and size of the latest blocks above the tip's checkpoint.
    recent_blocks: VecDeque<(Height, u64)>,
    measured_height: Height,
    /// The size of all blocks that `recent_blocks` has held.
    grown_bytes: u64,
    /// The size of the tip's snapshot and of the blocks above it.
    rejoin_bytes: u64,
}

impl Budget {
    pub fn new(config: SyncConfig) -> Self {
        Self {
            config,
            peers: BTreeMap::new(),
            spare_bytes_per_second: 0,
            min_spare_bytes_per_second: 0,
            rate_samples: VecDeque::new(),
            is_divided: true,
            uploaded_bytes: TokenBucket::default(),
            shared_bytes: TokenBucket::default(),
            server_count: 1,
            recent_blocks: VecDeque::new(),
            measured_height: Height(0),
            grown_bytes: 0,
            rejoin_bytes: 0,
        }
    }

    /// Adapts the accounts to the chain. Call it in a step before the other methods.
    pub fn measure_chain(&mut self, step: &Step) -> Result<()> {
        if self.is_divided {
            self.server_count = (step.validators.validator_count() as u64 - 1).max(1);
        }
        self.measure_new_blocks(step)?;
        // A link must carry a leader's three copies of each block, and the others send little more
        // than one. Followers get no part of that reserve.
        let has_reserve = self.is_divided && !step.services.is_leader();
        let limits = self.config.server;
        self.min_spare_bytes_per_second = (self.compute_chain_rate(step) * u64::from(has_reserve))
            .saturating_sub(limits.upload_bytes_per_second)
            .min(limits.max_spare_bytes_per_second);
        Ok(())
    }

    /// Returns the bytes per second of the latest blocks. A leader's timestamps can only lower it.
    fn compute_chain_rate(&self, step: &Step) -> u64 {
        let first_timestamp_ms = self.rate_samples.front().map_or(0, |sample| sample.0);
        let min_duration_ms =
            RATE_SAMPLE_BLOCKS as u64 * step.validators.parameters().block_interval_ms;
        let duration_ms = (step.tip.timestamp_ms.saturating_sub(first_timestamp_ms))
            .max(min_duration_ms)
            .max(1);
        1000 * self.rate_samples.iter().map(|sample| sample.1).sum::<u64>() / duration_ms
    }

    pub fn min_spare_bytes_per_second(&self) -> u64 {
        self.min_spare_bytes_per_second
    }

    fn get_spare_rate(&self) -> u64 {
        (self.spare_bytes_per_second).max(self.min_spare_bytes_per_second)
    }

    fn measure_new_blocks(&mut self, step: &Step) -> Result<()> {
        let (tip_height, checkpoint_height) = (step.tip.height, step.tip.checkpoint_height);
        if tip_height <= self.measured_height {
            return Ok(());
        }
        let start_height = checkpoint_height
            .0
            .max(tip_height.0.saturating_sub(MAX_MEASURED_BLOCKS));
        for height in (start_height.max(self.measured_height.0) + 1..=tip_height.0).map(Height) {
            let header = step.services.block_store.get_header(height)?.into_option();
            let (timestamp_ms, payload_size) =
                header.map_or((0, 0), |header| (header.timestamp_ms, header.payload_size));
            let size_bytes = HEADER_BYTES as u64 + u64::from(payload_size);
            if self.rate_samples.len() == RATE_SAMPLE_BLOCKS {
                self.rate_samples.pop_front();
            }
            self.rate_samples.push_back((timestamp_ms, size_bytes));
            self.grown_bytes += size_bytes;
            self.recent_blocks.push_back((height, size_bytes));
        }
        self.measured_height = tip_height;
        self.recent_blocks.retain(|block| block.0.0 > start_height);
        let mean_block_bytes = self.recent_blocks.iter().map(|block| block.1).sum::<u64>()
            / self.recent_blocks.len().max(1) as u64;
        let snapshot = step.services.snapshots.pin_snapshot(checkpoint_height);
        let chunk_count = snapshot.map_or(0, |snapshot| snapshot.chunk_count());
        self.rejoin_bytes = u64::from(chunk_count) * ESTIMATED_CHUNK_BYTES
            + (tip_height.0 - checkpoint_height.0) * mean_block_bytes;
        Ok(())
    }

    /// Returns the size at which a range response ends. It occupies the link for a fraction of
    /// [`TARGET_RESPONSE_TIME`], so that other requesters are answered within that time too.
    pub fn get_max_range_bytes(&self) -> u32 {
        let min_bytes = self.config.max_range_bytes;
        let spare_bytes = self.get_spare_rate() as f64 * TARGET_RESPONSE_TIME.as_secs_f64();
        ((spare_bytes / 2.0) as u32).clamp(min_bytes, min_bytes * MAX_RANGE_FACTOR)
    }

    /// Returns the bytes per second of all responses together.
    pub fn get_upload_rate(&self) -> u64 {
        self.config.server.upload_bytes_per_second + self.get_spare_rate()
    }

    /// Returns the time from which the upload rate allows another response, if that is after `now`.
    pub fn poll_upload_delay(&mut self, now: Duration) -> Option<Duration> {
        let rate = self.get_upload_rate();
        self.uploaded_bytes
            .set_limit(RateLimit::new(rate, UPLOAD_BURST_BYTES), now)
            .get_refill_time(1, now)
    }

    /// Returns the account that can pay for answering `request` of `peer` now, or else the earliest
    /// time at which one can.
    pub fn select_account(
        &mut self,
        step: &Step,
        peer: ValidatorId,
        request: Request,
    ) -> Result<Account, Duration> {
        let (now, limits, server_count) = (step.now, self.config.server, self.server_count);
        let max_credit_bytes =
            ((limits.min_credit_bytes + REJOIN_FACTOR * self.rejoin_bytes) / server_count) as i64;
        let budget = self.peers.entry(peer).or_insert_with(|| PeerBudget {
            credit_bytes: max_credit_bytes,
            grown_bytes: self.grown_bytes,
            // The guarantee is a rate, so it does not start with a free response.
            guaranteed_bytes: {
                let mut bucket = TokenBucket::default();
                bucket.consume_tokens(self.config.max_range_bytes as usize, now);
                bucket
            },
            sent_responses: VecDeque::new(),
        });
        let growth_bytes = (self.grown_bytes - budget.grown_bytes) / server_count;
        budget.grown_bytes += growth_bytes * server_count;
        budget.credit_bytes = max_credit_bytes
            .min(budget.credit_bytes + (growth_bytes * limits.chain_growth_factor) as i64);

        let mut sent_responses = budget.sent_responses.iter();
        if let Some(sent) =
            sent_responses.find(|sent| now < sent.repeatable_at && sent.answers(request))
        {
            return Err(sent.repeatable_at);
        }
        let burst_bytes = (SMALL_REQUEST_BURST * limits.min_request_cost_bytes) as u64;
        let get_refill_time = |bucket: &mut TokenBucket, network_rate: u64| {
            let limit = RateLimit::new(network_rate / server_count, burst_bytes);
            bucket.set_limit(limit, now).get_refill_time(1, now)
        };
        if budget.credit_bytes > 0 && !is_backfill_request(step, peer, request) {
            return Ok(Account::Credit);
        }
        let Some(guaranteed_at) =
            get_refill_time(&mut budget.guaranteed_bytes, limits.peer_bytes_per_second)
        else {
            return Ok(Account::Guaranteed);
        };
        let shared_rate = limits.shared_bytes_per_second
            + self.get_spare_rate() * limits.shared_spare_percent / 100;
        match get_refill_time(&mut self.shared_bytes, shared_rate) {
            Some(shared_at) => Err(shared_at.min(guaranteed_at)),
            None => Ok(Account::Shared),
        }
    }

    /// Charges `response` to the `account` that [`Self::select_account`] returned for `request`.
    pub fn charge_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        account: Account,
        request: Request,
        response: &Response,
    ) {
        let limits = self.config.server;
        let budget = self.peers.get_mut(&peer).expect("an account was selected");
        let size_bytes = response.get_content_bytes();
        let cost = size_bytes.max(limits.min_request_cost_bytes);
        self.uploaded_bytes.consume_tokens(cost, now);
        match account {
            Account::Credit => budget.credit_bytes -= cost as i64,
            Account::Shared => self.shared_bytes.consume_tokens(cost, now),
            Account::Guaranteed => budget.guaranteed_bytes.consume_tokens(cost, now),
        }
        if size_bytes == 0 {
            return;
        }
        let repetition_rate =
            limits.shared_bytes_per_second / self.server_count.pow(2) / REPETITION_DIVISOR;
        let heights = match (request, response) {
            (Request::Range(RangeRequest { first_height, .. }), Response::Range { items, .. }) => {
                Some(first_height..=Height(first_height.0 + items.len() as u64 - 1))
            }
            _ => None,
        };
        budget.sent_responses.push_front(SentResponse {
            request,
            heights,
            repeatable_at: now
                + Duration::from_secs_f64(size_bytes as f64 / repetition_rate.max(1) as f64),
        });
        budget.sent_responses.truncate(REMEMBERED_RESPONSE_COUNT);
    }

    /// Reports that `peer` may have lost its responses. Its accounts outlast the connection.
    pub fn forget_responses(&mut self, peer: ValidatorId) {
        if let Some(budget) = self.peers.get_mut(&peer) {
            budget.sent_responses.clear();
        }
    }
}

/// Whether `peer` requests history that it does not say it lacks. Such a request is not charged to
/// the credit, which therefore remains for the next time that `peer` falls behind.
fn is_backfill_request(step: &Step, peer: ValidatorId, request: Request) -> bool {
    match request {
        Request::Range(range) => step
            .claims
            .get(&peer)
            .is_none_or(|&height| range.first_height <= height),
        Request::CheckpointFinalization(_) => true,
        _ => false,
    }
}
