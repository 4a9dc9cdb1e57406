//! Assigns tasks to peers: selection, hedging, timeouts and backoff.
//!
//! Callers pass every unfinished task in every step, so no failure can lose one. A peer has at most
//! one outstanding request, so a silent peer delays one task, by one hedge delay.
//! A retransmission keeps its request's ID, so it neither cancels nor repeats a slow response.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use saltmarsh_storage::IndexWindow;
use saltmarsh_types::{Height, ValidatorId};

use super::download_rate::DownloadRate;
use super::message::{
    MAX_ITEM_BYTES, MAX_RETRANSMISSIONS, RangeRequest, Request, Response, SyncMessage,
};
use super::verify::{Anchor, Verified, Violation, verify_response};
use super::{Step, SyncConfig, find_credible_member_claim};

const INITIAL_WINDOW_SIZE: usize = 8;
/// Slow responses shrink the window no further, so that one slow peer does not idle the link.
const MIN_WINDOW_SIZE: usize = 2;
const RESPONSE_TIME_SAMPLE_COUNT: usize = 15;
/// Round trips within one such step count as equal, which spreads the requests over a region.
const ROUND_TRIP_STEP_MS: u128 = 30;
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// Largest number of peers that one hedge of a target request adds.
const MAX_TARGET_FANOUT: usize = 16;
/// After this time without a success, each `Busy` answer to backfill counts as a failure.
const MAX_BUSY_DURATION: Duration = Duration::from_secs(30);
/// Covers a finalization's header and signer bitmap, and the framing.
const FINALIZATION_OVERHEAD_BYTES: usize = 1 << 10;

/// Failures are counted per purpose, because a peer that lacks one kind of data may hold another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Target,
    Snapshot,
    /// The header of the latest checkpoint, which authenticates the snapshot before that one.
    CheckpointHeader,
    Blocks,
    /// The header at the height of the tip, which shows that a snapshot continues the stored chain.
    Ancestor,
    ForkProbe,
    /// The header at the latest restart height, in a chain that contradicts the stored one.
    ForkProof,
    BackfillBlocks,
    /// The further ranges of backfill's window. Their results say nothing about the oldest block.
    BackfillNextBlocks,
    /// The blocks after one that peers have refused. Each peer is asked for those that it may have.
    BackfillLaterBlocks,
    BackfillLaterHeaders,
    /// Blocks that are recorded as pruned, although the local policy retains them.
    BackfillPrunedBlocks,
    BackfillHeaders,
    BackfillFinalization,
}

impl Purpose {
    pub fn is_backfill(self) -> bool {
        self >= Self::BackfillBlocks
    }

    /// Returns the purpose that a task takes on when it becomes the first one of its window.
    fn to_leading_purpose(self) -> Self {
        match self {
            Self::BackfillNextBlocks => Self::BackfillBlocks,
            purpose => purpose,
        }
    }

    /// Whether each peer is asked from its own [`PeerRecord::resume_height`].
    fn is_peer_specific(self) -> bool {
        matches!(
            self,
            Self::BackfillLaterBlocks | Self::BackfillLaterHeaders | Self::BackfillPrunedBlocks
        )
    }
}

#[derive(Clone)]
pub(super) struct Task {
    pub purpose: Purpose,
    pub request: Request,
    pub anchor: Anchor,
    /// Only peers that claim at least this finalized height are asked.
    pub min_peer_height: Height,
}

impl Task {
    /// Whether the response can occupy a slow link for seconds.
    fn is_download(&self) -> bool {
        match self.request {
            Request::Range(range) => range.has_payloads,
            request => matches!(request, Request::Chunk { .. }),
        }
    }

    /// Whether a response to `self` makes `other` unnecessary.
    fn is_equivalent(&self, other: &Self) -> bool {
        self.purpose.to_leading_purpose() == other.purpose.to_leading_purpose()
            && match (self.request, other.request) {
                _ if self.purpose.is_peer_specific() => true,
                (Request::Range(left), Request::Range(right)) => {
                    left.first_height == right.first_height
                }
                (
                    Request::Finalization { epoch: left, .. },
                    Request::Finalization { epoch: right, .. },
                ) => left == right,
                (left, right) => left == right,
            }
    }
}

struct Outstanding {
    id: u64,
    task: Task,
    sent_at: Duration,
    /// `sent_at`, or the time of the latest retransmission.
    transmitted_at: Duration,
    retransmission_count: u32,
    /// Whether another peer has answered an equivalent request.
    is_superseded: bool,
    /// The number of answered downloads that were sent no earlier than this request.
    overtaking_count: usize,
}

/// One peer's results for one purpose.
#[derive(Default)]
pub(super) struct PeerRecord {
    /// Failures since the last success.
    pub failure_count: u32,
    /// The heights whose payloads the peer last claimed to have pruned.
    pub pruned_heights: Range<Height>,
    /// The heights that the peer last claimed to lack, pruned or not.
    pub absent_heights: Range<Height>,
    /// The height after those that the peer last supplied or refused, and the time of that answer.
    pub resume_height: Height,
    pub answered_at: Duration,
    /// The time of the first `Busy` since the last success.
    busy_since: Option<Duration>,
    succeeded_at: Duration,
    /// The time of the latest failure or `Busy`.
    failed_at: Duration,
    retry_at: Duration,
}

impl PeerRecord {
    /// Whether a request has ended with a failure or with `Busy` since `time`.
    pub fn has_failed_since(&self, time: Duration) -> bool {
        self.failed_at > time
    }

    /// Whether the latest request ended with a failure or with `Busy`.
    pub fn has_refused(&self) -> bool {
        self.failed_at > self.succeeded_at
    }
}

pub(super) struct Requester {
    config: SyncConfig,
    /// Generates request IDs, which therefore differ across restarts, and breaks ties.
    random: ChaCha8Rng,
    outstanding: BTreeMap<ValidatorId, Outstanding>,
    records: BTreeMap<(ValidatorId, Purpose), PeerRecord>,
    response_times: BTreeMap<ValidatorId, Duration>,
    recent_response_times: VecDeque<Duration>,
    window_size: usize,
    pub download_rate: DownloadRate,
    /// The latest request time of an answered download, and the time of the latest answer.
    answered_download_times: (Duration, Duration),
    /// The peer that last answered a target request.
    target_source: Option<ValidatorId>,
    read_grants: Vec<(ValidatorId, usize)>,
}

/// Returns how much of the response to `request` the lane must read at once.
///
/// During a stall, any peer's claim causes requests for a finalization. These get only its size,
/// unless f + 1 peers claim that a transition exists.
fn get_expected_bytes(step: &Step, request: Request) -> usize {
    match request {
        Request::Finalization { epoch, .. } if epoch >= step.credible_epoch => {
            let validators = &step.validators;
            validators.quorum() * validators.scheme().signature_size() + FINALIZATION_OVERHEAD_BYTES
        }
        _ => MAX_ITEM_BYTES,
    }
}

/// Returns the height after those of `range` that `response` supplies or refuses.
fn get_resume_height(range: RangeRequest, response: &Response) -> Option<Height> {
    match response {
        Response::Range { items, .. } => Some(Height(range.first_height.0 + items.len() as u64)),
        Response::Pruned { end_height } | Response::Missing { end_height } => {
            Some(range.first_height.next().max(*end_height))
        }
        // This names no height. One damaged object in an archive affects at most its window.
        Response::Unavailable => {
            let window = IndexWindow::from_height(range.first_height);
            Some(window.heights().end.min(range.last_height.next()))
        }
        _ => None,
    }
}

impl Requester {
    pub fn new(config: SyncConfig, seed: u64) -> Self {
        Self {
            config,
            random: ChaCha8Rng::seed_from_u64(seed),
            outstanding: BTreeMap::new(),
            records: BTreeMap::new(),
            response_times: BTreeMap::new(),
            recent_response_times: VecDeque::new(),
            window_size: INITIAL_WINDOW_SIZE.min(config.max_window_size),
            download_rate: DownloadRate::new(config),
            answered_download_times: Default::default(),
            target_source: None,
            read_grants: Vec::new(),
        }
    }

    /// Returns [`SyncOutput::read_grants`](super::SyncOutput::read_grants).
    pub fn take_read_grants(&mut self) -> Vec<(ValidatorId, usize)> {
        std::mem::take(&mut self.read_grants)
    }

    fn remove_request(&mut self, peer: ValidatorId) -> Option<Outstanding> {
        let request = self.outstanding.remove(&peer)?;
        self.read_grants.push((peer, 0));
        Some(request)
    }

    /// The number of parallel downloads. It grows with each quick response, and shrinks with each slow
    /// one and each timeout.
    pub fn window_size(&self) -> usize {
        self.window_size
    }

    pub fn get_record(&self, peer: ValidatorId, purpose: Purpose) -> Option<&PeerRecord> {
        self.records.get(&(peer, purpose))
    }

    /// Whether `has_refused` holds for more than f of the peers that claim `min_height`, or for all.
    pub fn is_refused(
        &self,
        step: &Step,
        purpose: Purpose,
        min_height: Height,
        has_refused: impl Fn(&PeerRecord) -> bool,
    ) -> bool {
        let sources = step.claims.iter().filter(|claim| *claim.1 >= min_height);
        let failed_sources = sources
            .clone()
            .filter(|(peer, _)| self.get_record(**peer, purpose).is_some_and(&has_refused));
        failed_sources.count() >= sources.count().clamp(1, step.validators.max_faulty() + 1)
    }

    /// Returns the record of each peer that claims to have pruned `height`.
    pub fn list_pruned_claims(&self, purpose: Purpose, height: Height) -> Vec<&PeerRecord> {
        self.records
            .iter()
            .filter(|(key, record)| key.1 == purpose && record.pruned_heights.contains(&height))
            .map(|(_, record)| record)
            .collect()
    }

    /// Forgets the claims for `purpose` that `should_forget` selects.
    pub fn forget_claims(
        &mut self,
        purpose: Purpose,
        should_forget: impl Fn(ValidatorId, &PeerRecord) -> bool,
    ) {
        for (key, record) in &mut self.records {
            if key.1 == purpose && should_forget(key.0, record) {
                record.resume_height = Height(0);
                record.pruned_heights = Range::default();
                record.absent_heights = Range::default();
            }
        }
    }

    /// Fails the outstanding request to `peer`, if there is one.
    pub fn fail_request(&mut self, now: Duration, peer: ValidatorId) {
        if let Some(request) = self.remove_request(peer) {
            self.record_failure(now, peer, request.task.purpose);
        }
    }

    pub fn expire_requests(&mut self, step: &Step) {
        let mut failed_peers = Vec::new();
        for (&peer, request) in &self.outstanding {
            let is_expired = step.now >= request.sent_at + self.config.request_timeout;
            if is_expired && !request.is_superseded {
                self.window_size = self.window_size.div_ceil(2);
            }
            if is_expired || !step.claims.contains_key(&peer) {
                failed_peers.push(peer);
            }
        }
        for peer in failed_peers {
            self.fail_request(step.now, peer);
        }
    }

    /// Sends unanswered requests again while the tip is stalled. A lost message would otherwise
    /// occupy its peer until `request_timeout`, and there may be no other peer to ask.
    pub fn retransmit_requests(&mut self, step: &mut Step) {
        for (&peer, sent) in &mut self.outstanding {
            if sent.retransmission_count == MAX_RETRANSMISSIONS {
                continue;
            }
            let retransmit_at =
                sent.transmitted_at.max(step.tip_changed_at) + self.config.retransmission_interval;
            if step.now < retransmit_at {
                step.schedule_step(retransmit_at);
                continue;
            }
            sent.transmitted_at = step.now;
            sent.retransmission_count += 1;
            let (id, request) = (sent.id, sent.task.request);
            if matches!(request, Request::Finalization { epoch, .. } if epoch >= step.credible_epoch)
            {
                // Within `request_timeout`, these add up to a transition that only one peer holds.
                self.read_grants
                    .push((peer, get_expected_bytes(step, request) / 2));
            }
            step.output
                .messages
                .push((peer, SyncMessage::Request { id, request }));
        }
    }

    fn record_failure(&mut self, now: Duration, peer: ValidatorId, purpose: Purpose) {
        let record = self.records.entry((peer, purpose)).or_default();
        let factor = 1 << record.failure_count.min(MAX_BACKOFF_EXPONENT);
        record.retry_at = now + self.config.retry_delay * factor;
        record.failed_at = now;
        record.failure_count = record.failure_count.saturating_add(1);
    }

    /// Ranks the peer that supplied the latest target below every other peer for target requests.
    pub fn deprioritize_target_source(&mut self, now: Duration) {
        let Some(peer) = self.target_source.take() else {
            return;
        };
        let max_failure_count = self
            .records
            .iter()
            .filter(|(key, _)| key.1 == Purpose::Target)
            .map(|(_, record)| record.failure_count)
            .fold(0, u32::max);
        let record = self.records.entry((peer, Purpose::Target)).or_default();
        (record.failure_count, record.failed_at) = (max_failure_count.saturating_add(1), now);
    }

    fn record_success(&mut self, now: Duration, peer: ValidatorId, task: &Task, sent_at: Duration) {
        let response_time = now.saturating_sub(sent_at);
        if task.purpose == Purpose::Target {
            self.target_source = Some(peer);
        }
        let record = self.records.entry((peer, task.purpose)).or_default();
        (record.failure_count, record.busy_since, record.succeeded_at) = (0, None, now);
        self.response_times.insert(peer, response_time);
        self.recent_response_times.push_front(response_time);
        self.recent_response_times
            .truncate(RESPONSE_TIME_SAMPLE_COUNT);
        // Responses that share a slow link must still arrive before they are hedged.
        self.window_size = if response_time > self.config.request_timeout / 4 {
            (self.window_size - 1).max(MIN_WINDOW_SIZE)
        } else {
            self.window_size + 1
        }
        .min(self.config.max_window_size);
    }

    /// Returns the median of the recent response times. Faulty peers may have supplied all of those,
    /// so it exceeds the default only as far as the latest times of more than f peers do.
    fn estimate_response_time(&self, step: &Step) -> Duration {
        let default_time = self.config.min_hedge_delay / 2;
        let peer_times = step
            .claims
            .keys()
            .filter_map(|peer| Some((*peer, *self.response_times.get(peer)?)));
        let credible_time = find_credible_member_claim(peer_times, &step.latest_validators);
        let median = self.get_median_response_time().unwrap_or(default_time);
        median.min(credible_time.max(default_time))
    }

    fn get_median_response_time(&self) -> Option<Duration> {
        let mut samples = Vec::from_iter(self.recent_response_times.iter().copied());
        samples.sort_unstable();
        samples.get(samples.len() / 2).copied()
    }

    fn compute_hedge_delay(&self, response_time: Duration) -> Duration {
        (response_time * 4)
            .min(self.config.request_timeout / 4)
            .max(self.config.min_hedge_delay)
    }

    /// Whether `request` is outstanding at a peer for less than the longest hedge delay.
    pub fn expects_response(&self, step: &Step, request: Request) -> bool {
        let response_time = self.estimate_response_time(step);
        let hedge_delay = self
            .compute_hedge_delay(response_time)
            .max(response_time * 2);
        self.outstanding
            .values()
            .any(|sent| sent.task.request == request && step.now < sent.sent_at + hedge_delay)
    }

    /// Returns the verified contents of a solicited response. Others are ignored without a penalty.
    pub fn handle_response(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        id: u64,
        response: Response,
    ) -> Result<Option<(Purpose, Verified)>, Violation> {
        if self
            .outstanding
            .get(&peer)
            .is_none_or(|request| request.id != id)
        {
            return Ok(None);
        }
        let Outstanding { task, sent_at, .. } = self
            .remove_request(peer)
            .expect("the request is outstanding");
        let record = self.records.entry((peer, task.purpose)).or_default();
        if let Request::Range(range) = task.request
            && let Some(height) = get_resume_height(range, &response)
        {
            (record.resume_height, record.answered_at) = (height, now);
        }
        let size_bytes = response.get_content_bytes();
        let is_truncated = match (task.request, &response) {
            (_, Response::Busy) => {
                let is_failure = task.purpose.is_backfill()
                    && now >= *record.busy_since.get_or_insert(now) + MAX_BUSY_DURATION;
                record.failure_count = record.failure_count.saturating_add(is_failure.into());
                record.retry_at = now + self.config.retry_delay * (1 << MAX_BACKOFF_EXPONENT);
                record.failed_at = now;
                self.response_times.remove(&peer);
                return Ok(None);
            }
            (
                Request::Range(range),
                &(Response::Pruned { end_height } | Response::Missing { end_height }),
            ) => {
                record.absent_heights =
                    range.first_height..end_height.max(range.first_height.next());
                if matches!(response, Response::Pruned { .. }) {
                    record.pruned_heights = range.first_height..end_height;
                }
                self.record_failure(now, peer, task.purpose);
                return Ok(None);
            }
            (_, Response::Unavailable | Response::Pruned { .. } | Response::Missing { .. }) => {
                self.record_failure(now, peer, task.purpose);
                return Ok(None);
            }
            // Only a peer with spare capacity sends more than `max_range_bytes`.
            (Request::Range(range), Response::Range { items, .. }) => {
                items.len() as u64 <= range.last_height.0 - range.first_height.0
                    && size_bytes < range.max_bytes.min(self.config.max_range_bytes) as usize
            }
            _ => false,
        };
        let result = verify_response(task.request, &task.anchor, response);
        let is_of_other_interval = match (task.request, &task.anchor, &result) {
            (
                Request::CheckpointFinalization(height),
                Anchor::Validators(validators),
                Ok(Verified::Finalization(finalization, _)),
            ) => {
                let interval_blocks = validators.parameters().checkpoint_interval_blocks;
                finalization.header.height.0 / interval_blocks != height.0 / interval_blocks
            }
            _ => false,
        };
        // A peer must not become the preferred one by quickly returning single blocks, or any finalization.
        if result.is_err() || is_truncated || is_of_other_interval {
            self.record_failure(now, peer, task.purpose);
        } else {
            self.record_success(now, peer, &task, sent_at);
        }
        let verified = result?;
        if task.is_download() && !is_truncated {
            self.answered_download_times = (self.answered_download_times.0.max(sent_at), now);
            self.download_rate.record_response(now, size_bytes);
            for request in self.outstanding.values_mut() {
                request.overtaking_count += usize::from(request.sent_at <= sent_at);
            }
        }
        for request in self.outstanding.values_mut() {
            request.is_superseded |= task.is_equivalent(&request.task);
        }
        Ok(Some((task.purpose, verified)))
    }

    /// Sends `task` unless a recent request for it is outstanding. Returns whether it did.
    pub fn request_task(&mut self, step: &mut Step, task: &Task) -> bool {
        self.request_from_peers(step, task, |_| Some(task))
    }

    /// Like [`Self::request_task`] for equivalent tasks that differ between the peers.
    pub fn request_any_task(&mut self, step: &mut Step, tasks: &BTreeMap<ValidatorId, Task>) {
        if let Some(task) = tasks.values().next() {
            self.request_from_peers(step, task, |peer| tasks.get(&peer));
        }
    }

    /// `get_task` returns a peer's equivalent of `task`, or `None` if that peer must not be asked.
    fn request_from_peers<'a>(
        &mut self,
        step: &mut Step,
        task: &Task,
        get_task: impl Fn(ValidatorId) -> Option<&'a Task>,
    ) -> bool {
        let send_times: Vec<_> = self
            .outstanding
            .values()
            .filter(|request| !request.is_superseded && request.task.is_equivalent(task))
            .map(|request| request.sent_at)
            .collect();
        // A target is small, so its fanout doubles. Bulk data is hedged ever more slowly, because
        // the cause of the delay may be this validator's own link.
        let (fanout, delay_factor) = match task.purpose {
            Purpose::Target => ((send_times.len() + 1).min(MAX_TARGET_FANOUT), 1),
            _ => (1, send_times.len().max(1) as u32),
        };
        let response_time = self.estimate_response_time(step);
        let hedge_delay = self.compute_hedge_delay(response_time) * delay_factor;
        let last_sent_at = send_times.iter().copied().max();
        if let Some(sent_at) = last_sent_at {
            let hedge_time = match task.is_download() {
                true => self.get_download_hedge_time(step.now, task, sent_at, hedge_delay),
                false => Some(sent_at + hedge_delay),
            };
            if hedge_time.is_none_or(|time| step.now < time) {
                hedge_time
                    .into_iter()
                    .for_each(|time| step.schedule_step(time));
                return false;
            }
        }
        let min_result_time = self.get_min_result_time(step.now, task, response_time);
        let mut peers = self.rank_peers(step, get_task, response_time * 2, min_result_time);
        if let Some(sent_at) = last_sent_at {
            // On a slow link, responses take longer than `hedge_delay`. A peer's response time
            // extends the delay only for a hedge to that same peer.
            peers.retain(|(peer, _)| {
                self.response_times.get(peer).is_none_or(|&peer_time| {
                    step.now >= sent_at + peer_time.min(response_time) * 2 * delay_factor
                })
            });
        }
        for &(peer, task) in peers.iter().take(fanout) {
            let (id, request) = (self.random.next_u64(), task.request);
            self.read_grants
                .push((peer, get_expected_bytes(step, request)));
            step.output
                .messages
                .push((peer, SyncMessage::Request { id, request }));
            step.schedule_step(step.now + hedge_delay);
            self.outstanding.insert(
                peer,
                Outstanding {
                    id,
                    task: task.clone(),
                    sent_at: step.now,
                    transmitted_at: step.now,
                    retransmission_count: 0,
                    is_superseded: false,
                    overtaking_count: 0,
                },
            );
        }
        !peers.is_empty()
    }

    /// Returns when to repeat the download `task`, which was last sent at `sent_at`.
    ///
    /// If most downloads since then are answered, its peer is the cause of the delay. Otherwise it may
    /// be this validator's link, so the repetition waits for `hedge_delay` and a pause of the answers.
    fn get_download_hedge_time(
        &self,
        now: Duration,
        task: &Task,
        sent_at: Duration,
        hedge_delay: Duration,
    ) -> Option<Duration> {
        let later_requests = (self.outstanding.values())
            .filter(|sent| sent.task.is_download() && sent.sent_at >= sent_at);
        let pending_count = later_requests.clone().count();
        let is_overtaken = (later_requests.filter(|sent| sent.task.is_equivalent(task)))
            .any(|sent| sent.overtaking_count > pending_count);
        let min_delay = self.config.min_hedge_delay;
        let overtaken_time = (self.get_median_response_time())
            .filter(|_| is_overtaken)
            .map(|median| sent_at + min_delay.max(median * 2));
        let paused_time = (!self.may_be_congested(now))
            .then(|| (sent_at + hedge_delay).max(self.answered_download_times.1 + min_delay));
        overtaken_time.into_iter().chain(paused_time).min()
    }

    /// Whether an initial window of downloads is outstanding that no other has overtaken. This
    /// validator's own link is then the likely cause. In case all those peers are silent, each
    /// [`SyncConfig::lag_timeout`] without an answer allows one more.
    fn may_be_congested(&self, now: Duration) -> bool {
        let (sent_at, answered_at) = self.answered_download_times;
        let send_times = self
            .outstanding
            .values()
            .filter(|sent| sent.task.is_download() && sent.sent_at > sent_at)
            .map(|sent| sent.sent_at);
        let silence = now - send_times.clone().min().unwrap_or(now).max(answered_at);
        let extra_count = silence.div_duration_f64(self.config.lag_timeout) as usize;
        send_times.count().saturating_sub(extra_count) >= self.window_size.min(INITIAL_WINDOW_SIZE)
    }

    /// Returns the time before which no result ranks a peer for `task`: that of the latest request for
    /// its purpose that failed, was refused or became overdue.
    ///
    /// All f faulty peers can earn the best ranks and then fail, each at the cost of a hedge delay.
    /// A random peer is more likely honest than not, whatever f is.
    fn get_min_result_time(&self, now: Duration, task: &Task, response_time: Duration) -> Duration {
        // Backfill must get a result from every peer, and neither delays finality.
        if task.purpose.is_backfill() || task.purpose == Purpose::ForkProbe {
            return Duration::ZERO;
        }
        let hedge_delay = self.compute_hedge_delay(response_time);
        let requests = self.outstanding.values();
        let overdue_times = requests
            .filter(|sent| sent.task.purpose == task.purpose && now >= sent.sent_at + hedge_delay)
            .map(|sent| {
                // A peer could answer every request but the one for `task`.
                let is_hedge = !sent.is_superseded && sent.task.is_equivalent(task);
                if is_hedge {
                    now
                } else {
                    sent.sent_at + hedge_delay
                }
            });
        let records = self.records.iter().filter(|(key, _)| key.1 == task.purpose);
        let failure_times = records.map(|(_, record)| record.failed_at);
        overdue_times.chain(failure_times).max().unwrap_or_default()
    }

    /// Returns the peers that may be asked for their task: fewest failures first, then the fastest.
    /// Those without a result since `min_result_time` count as untried. The nearest of them come
    /// first, because a new connection takes six round trips. Soon after a failure, their order is random.
    fn rank_peers<'a>(
        &mut self,
        step: &Step,
        get_task: impl Fn(ValidatorId) -> Option<&'a Task>,
        default_response_time: Duration,
        min_result_time: Duration,
    ) -> Vec<(ValidatorId, &'a Task)> {
        let default_record = PeerRecord::default();
        let has_recent_failure =
            !min_result_time.is_zero() && step.now < min_result_time + self.config.stall_timeout;
        let round_trips = match has_recent_failure {
            true => BTreeMap::new(),
            false => step.services.get_round_trips(),
        };
        let mut candidates = Vec::new();
        for (&peer, &height) in &step.claims {
            let Some(task) = get_task(peer) else {
                continue;
            };
            let record = self
                .records
                .get(&(peer, task.purpose))
                .unwrap_or(&default_record);
            let is_pruned = matches!(task.request, Request::Range(range) if record.pruned_heights.contains(&range.first_height));
            if height >= task.min_peer_height
                && record.retry_at <= step.now
                && !is_pruned
                && !self.outstanding.contains_key(&peer)
            {
                let response_time = *self
                    .response_times
                    .get(&peer)
                    .unwrap_or(&default_response_time);
                let rank = if record.succeeded_at.max(record.failed_at) < min_result_time {
                    (0, default_response_time)
                } else {
                    (record.failure_count, response_time)
                };
                let distance = (round_trips.get(&peer))
                    .map_or(u128::MAX, |time| time.as_millis() / ROUND_TRIP_STEP_MS);
                candidates.push(((rank, distance, self.random.next_u32()), (peer, task)));
            }
        }
        candidates.sort_by_key(|&(rank, _)| rank);
        candidates.into_iter().map(|(_, entry)| entry).collect()
    }
}
