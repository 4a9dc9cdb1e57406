//! The schedule of requests for missing items, and the choice of their sources (C3).
//!
//! The intervals grow with the backoff (L7), so a slow network is asked less.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use saltmarsh_types::{Bitmap, Digest, Parameters, ValidatorIndex, View, VoteKind};

use super::quota::RequestQuota;
use crate::Offense;
use crate::clock::Clock;

/// The missing items are listed at most this often.
const SCAN_INTERVAL: Duration = Duration::from_millis(10);
/// How long direct messages have to bring an item.
const GRACE_PERIOD: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_millis(80);
/// A block response is large, so further peers are asked only after a long round trip.
const BLOCK_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The number of peers asked at once doubles with each attempt, this many times.
const MAX_FANOUT_DOUBLINGS: u32 = 3;
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(300);
/// A peer that has not answered usefully is asked last for this long.
const FAILURE_RETENTION: Duration = Duration::from_secs(10);
/// Round trips within one such step count as equal, which spreads requests over a region.
const ROUND_TRIP_STEP_MS: u128 = 20;
const MAX_UNANSWERED_REQUESTS: u32 = 32;
/// An honest peer may answer a few requests that were sent before this process started.
const MAX_UNSOLICITED_RESPONSES: u32 = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    /// Any certificate of this kind that a peer advertises above this view of the validator.
    Advertised(VoteKind, View),
    /// A certificate that a proposal needs.
    Certificate(VoteKind, View),
    /// A certificate of which only a few votes are missing. Nobody has claimed to hold it.
    LastVotes(VoteKind, View),
    /// A block with f + 1 votes, whose proposal is missing.
    Header(View, Digest),
    /// The same, once its header is held.
    Shards(View, Digest),
    /// A certified block.
    Block(View, Digest),
}

struct Attempts {
    count: u32,
    next_at: Duration,
    asked_peers: Bitmap,
}

#[derive(Clone, Default)]
struct Source {
    unanswered_count: u32,
    /// The unanswered requests beyond [`MAX_UNANSWERED_REQUESTS`]. Their responses, which a stalled
    /// connection delivers late, are ignored but are no offense.
    excess_count: u32,
    unsolicited_count: u32,
    asked_at: Duration,
    /// When an item that it had claimed was requested again, unless it has been useful since.
    failed_at: Option<Duration>,
}

pub(crate) struct RepairRequests {
    own_index: ValidatorIndex,
    next_scan_at: Duration,
    /// T as a multiple of its default, and at least 1.
    backoff_factor: f64,
    items: BTreeMap<Item, Attempts>,
    sources: Vec<Source>,
    sent_quotas: Vec<RequestQuota>,
    received_quotas: Vec<RequestQuota>,
    /// Whether a response has been useful since the previous scan.
    has_progressed: bool,
}

impl RepairRequests {
    pub fn new(validator_count: usize, own_index: ValidatorIndex) -> Self {
        Self {
            own_index,
            next_scan_at: Duration::ZERO,
            backoff_factor: 1.0,
            items: BTreeMap::new(),
            sources: vec![Source::default(); validator_count],
            sent_quotas: vec![RequestQuota::for_sender(validator_count); validator_count],
            received_quotas: vec![RequestQuota::for_receiver(validator_count); validator_count],
            has_progressed: false,
        }
    }

    pub fn set_timeout(&mut self, view_timeout: Duration) {
        let default_timeout = Duration::from_millis(Parameters::default().view_timeout_ms);
        self.backoff_factor = view_timeout.div_duration_f64(default_timeout).max(1.0);
    }

    pub fn backoff_factor(&self) -> f64 {
        self.backoff_factor
    }

    /// Whether the missing items should be listed and passed to [`Self::select_due_items`].
    pub fn poll_scan(&mut self, clock: &mut Clock) -> bool {
        self.has_progressed || clock.poll_timer(self.next_scan_at)
    }

    /// Replaces the missing items, and returns those that must be requested now.
    pub fn select_due_items(&mut self, clock: &mut Clock, missing_items: Vec<Item>) -> Vec<Item> {
        let now = clock.now();
        self.next_scan_at = now + SCAN_INTERVAL;
        let has_progressed = mem::take(&mut self.has_progressed);
        let mut earlier_items = mem::take(&mut self.items);
        let mut due_items = Vec::new();
        for item in missing_items {
            // What a response revealed to be missing, such as a parent, needs no grace period.
            // Nor does a header, which is small, and whose proposal should have preceded the votes.
            let is_revealed = matches!(item, Item::Header(..))
                || (has_progressed && matches!(item, Item::Block(..) | Item::Certificate(..)));
            let attempts = earlier_items.remove(&item).unwrap_or(Attempts {
                count: 0,
                next_at: if is_revealed {
                    now
                } else {
                    now + GRACE_PERIOD.mul_f64(self.backoff_factor)
                },
                asked_peers: Bitmap::default(),
            });
            if clock.poll_timer(attempts.next_at) {
                due_items.push(item);
            }
            self.items.insert(item, attempts);
        }
        due_items
    }

    /// Records an attempt for the due `item`, and returns the peers to ask among `holders`, each of
    /// which comes with its round trip. Every holder is asked before any is asked again.
    pub fn select_sources(
        &mut self,
        clock: &mut Clock,
        item: Item,
        mut holders: Vec<(ValidatorIndex, Duration)>,
    ) -> Vec<ValidatorIndex> {
        let now = clock.now();
        let attempts = self.items.get_mut(&item).expect("a due item is missing");
        // An item that direct messages brought first says nothing about the peer that was asked.
        if !matches!(item, Item::LastVotes(..)) {
            for peer in attempts.asked_peers.iter() {
                self.sources[peer.as_usize()].failed_at = Some(now);
            }
        }
        holders.retain(|(peer, _)| self.sent_quotas[peer.as_usize()].has_capacity(now));
        if holders
            .iter()
            .all(|(peer, _)| attempts.asked_peers.contains(*peer))
        {
            attempts.asked_peers = Bitmap::default();
        }
        holders.retain(|(peer, _)| !attempts.asked_peers.contains(*peer));
        holders.sort_by_cached_key(|&(peer, round_trip)| {
            let source = &self.sources[peer.as_usize()];
            (
                source
                    .failed_at
                    .filter(|time| *time + FAILURE_RETENTION > now),
                round_trip.as_millis() / ROUND_TRIP_STEP_MS,
                source.asked_at,
                peer.0.wrapping_sub(self.own_index.0),
            )
        });
        holders.truncate(1 << attempts.count.min(MAX_FANOUT_DOUBLINGS));
        attempts.count += u32::from(!holders.is_empty());
        let interval = match item {
            _ if attempts.count > MAX_FANOUT_DOUBLINGS => MAX_RETRY_INTERVAL,
            Item::Shards(..) | Item::Block(..) => BLOCK_RETRY_INTERVAL,
            _ => RETRY_INTERVAL,
        };
        attempts.next_at = now + interval.mul_f64(self.backoff_factor);
        clock.schedule_step(attempts.next_at);
        for (peer, _) in &holders {
            attempts.asked_peers.insert(*peer);
            self.sent_quotas[peer.as_usize()].record_request(now);
            let source = &mut self.sources[peer.as_usize()];
            if source.unanswered_count < MAX_UNANSWERED_REQUESTS {
                source.unanswered_count += 1;
            } else {
                source.excess_count = source.excess_count.saturating_add(1);
            }
            source.asked_at = now;
        }
        holders.into_iter().map(|(peer, _)| peer).collect()
    }

    /// Counts a request from `peer`, and fails if no honest peer sends so many.
    pub fn record_received_request(
        &mut self,
        now: Duration,
        peer: ValidatorIndex,
    ) -> Result<(), Offense> {
        let quota = &mut self.received_quotas[peer.as_usize()];
        if !quota.has_capacity(now) {
            return Err(Offense::RequestFlood);
        }
        quota.record_request(now);
        Ok(())
    }

    pub fn record_sent_response(&mut self, peer: ValidatorIndex) {
        self.received_quotas[peer.as_usize()].record_response();
    }

    /// Returns whether a response of `peer` answers a request (C6).
    pub fn admit_response(&mut self, peer: ValidatorIndex) -> Result<bool, Offense> {
        let source = &mut self.sources[peer.as_usize()];
        if source.unanswered_count > 0 {
            source.unanswered_count -= 1;
            self.sent_quotas[peer.as_usize()].record_response();
            return Ok(true);
        }
        if source.excess_count > 0 {
            source.excess_count -= 1;
            return Ok(false);
        }
        source.unsolicited_count = source.unsolicited_count.saturating_add(1);
        if source.unsolicited_count > MAX_UNSOLICITED_RESPONSES {
            return Err(Offense::UnsolicitedResponses);
        }
        Ok(false)
    }

    pub fn record_useful_response(&mut self, peer: ValidatorIndex) {
        let source = &mut self.sources[peer.as_usize()];
        source.failed_at = None;
        source.unsolicited_count = 0;
        self.has_progressed = true;
    }
}
