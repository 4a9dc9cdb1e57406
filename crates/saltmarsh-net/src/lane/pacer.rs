//! Spreads the writes of a lane over time, so that other traffic never queues behind a long burst.

use std::time::{Duration, Instant};

use saltmarsh_types::TokenBucket;

use super::Lane;
use super::send_rate::{SendRate, WriteSample};
use crate::connection::Connection;
use crate::socket::{get_minimum_round_trip, get_smoothed_round_trip};
use crate::{LaneConfig, PeerId, RateLimit};

/// One TLS record, which occupies a link of 100 Mbit/s for 1.3 ms.
const MIN_WRITE_BYTES: u64 = 16 << 10;
/// Larger writes keep the wake-ups of a faster lane at this rate.
const MAX_WRITES_PER_SECOND: u64 = 500;
/// A thread that wakes this late loses none of the rate. Such a burst is below the queueing delay
/// at which the rate falls.
const MAX_BURST_MS: u64 = 10;
/// A queue of at most this size, such as a request, is written at once.
const MAX_UNPACED_BYTES: usize = 256;

pub(super) struct Pacer {
    bucket: TokenBucket<Instant>,
    rate: SendRate,
    /// Whether a socket is ready for the next write, and only the rate delays it.
    is_waiting: bool,
    /// The peers with queued data. The first one whose socket is not full is written to.
    peers: Vec<PeerId>,
}

impl Pacer {
    /// Returns `None` if the lane is not paced.
    pub fn from_config(config: &LaneConfig) -> Option<Self> {
        let (min_rate, now) = (config.send_bytes_per_second?, Instant::now());
        Some(Self {
            bucket: TokenBucket::new(RateLimit::default()),
            rate: SendRate::new(min_rate, config.max_spare_bytes_per_second, now),
            is_waiting: false,
            peers: Vec::new(),
        })
    }

    /// Returns the size of the write that the rate allows at `now`, if any.
    fn poll_write_bytes(&mut self, now: Instant) -> Option<usize> {
        let bytes_per_second = self.rate.get_bytes_per_second(now);
        let write_bytes = MIN_WRITE_BYTES.max(bytes_per_second / MAX_WRITES_PER_SECOND);
        let limit = RateLimit::new(
            bytes_per_second,
            write_bytes.max(bytes_per_second * MAX_BURST_MS / 1000),
        );
        let has_token = self.bucket.set_limit(limit, now).has_token(now);
        self.is_waiting |= !has_token;
        has_token.then_some(write_bytes as usize)
    }

    /// `probe_round_trip` may predate a queue that already existed when `connection` was opened.
    fn record_write(
        &mut self,
        connection: &Connection,
        probe_round_trip: Option<Duration>,
        byte_count: usize,
        now: Instant,
    ) {
        self.bucket.consume_tokens(byte_count, now);
        let has_waited = std::mem::take(&mut self.is_waiting);
        let stream = &connection.session.stream;
        if let Some(round_trip) = get_smoothed_round_trip(stream)
            && let Some(kernel_minimum) = get_minimum_round_trip(stream)
        {
            let sample = WriteSample {
                byte_count,
                has_waited,
                round_trip,
                min_round_trip: probe_round_trip
                    .map_or(kernel_minimum, |time| time.min(kernel_minimum)),
            };
            self.rate.record_write(&sample, now);
        }
    }

    /// Returns whether the pacer will write the queue of `connection`.
    pub fn take_queue(&mut self, peer: PeerId, connection: &Connection) -> bool {
        let is_paced =
            connection.is_write_blocked || connection.queue.byte_count() > MAX_UNPACED_BYTES;
        if is_paced && !self.peers.contains(&peer) {
            self.peers.push(peer);
        }
        is_paced
    }
}

impl Lane {
    /// Returns the measured rate that the lane may send beyond `send_bytes_per_second`.
    pub fn get_spare_bytes_per_second(&self) -> u64 {
        let get_spare_rate = |pacer: &Pacer| pacer.rate.get_spare_bytes_per_second(Instant::now());
        self.pacer.as_ref().map_or(0, get_spare_rate)
    }

    /// Lets the lane send `bytes_per_second` beyond `send_bytes_per_second`, whatever it measures.
    /// `max_spare_bytes_per_second` still applies.
    pub fn set_min_spare_bytes_per_second(&mut self, bytes_per_second: u64) {
        if let Some(pacer) = &mut self.pacer {
            pacer.rate.set_min_spare_rate(bytes_per_second);
        }
    }

    fn find_paced_peer(&self) -> Option<PeerId> {
        self.pacer.as_ref()?.peers.iter().copied().find(|peer| {
            self.connections.get(peer).is_some_and(|connection| {
                !connection.is_write_blocked && connection.queue.byte_count() > 0
            })
        })
    }

    pub(super) fn get_paced_write_time(&self, now: Instant) -> Option<Instant> {
        self.find_paced_peer()?;
        Some(
            self.pacer
                .as_ref()?
                .bucket
                .get_refill_time(1, now)
                .unwrap_or(now),
        )
    }

    pub(super) fn write_paced_data(&mut self, now: Instant) {
        while let Some(peer) = self.find_paced_peer()
            && let probe_round_trip = self.get_probe_round_trip(peer)
            && let Some(pacer) = &mut self.pacer
            && let Some(write_bytes) = pacer.poll_write_bytes(now)
            && let Some(connection) = self.connections.get_mut(&peer)
        {
            let counters = &self.transport.shared.get_lane(self.kind).counters;
            let result = connection.flush_queue(write_bytes, counters);
            if connection.queue.byte_count() == 0 {
                pacer.peers.retain(|&other| other != peer);
            }
            match result {
                Ok(byte_count) => pacer.record_write(connection, probe_round_trip, byte_count, now),
                Err(error) => self.close_connection(peer, error.into()),
            }
        }
    }
}
