//! Spreads the writes of a lane over time, so that other traffic never queues behind a long burst.

use std::time::Instant;

use saltmarsh_types::TokenBucket;

use super::Lane;
use crate::connection::Connection;
use crate::{PeerId, RateLimit};

/// One TLS record, which occupies a link of 100 Mbit/s for 1.3 ms.
const MIN_WRITE_BYTES: u64 = 16 << 10;
/// Larger writes keep the wake-ups of a faster lane at this rate.
const MAX_WRITES_PER_SECOND: u64 = 500;
/// A queue of at most this size, such as a request, is written at once.
const MAX_UNPACED_BYTES: usize = 256;

pub(super) struct Pacer {
    bucket: TokenBucket<Instant>,
    write_bytes: usize,
    /// The peers with queued data. The first one whose socket is not full is written to.
    peers: Vec<PeerId>,
}

impl Pacer {
    pub fn new(bytes_per_second: u64) -> Self {
        let write_bytes = MIN_WRITE_BYTES.max(bytes_per_second / MAX_WRITES_PER_SECOND);
        let limit = RateLimit {
            per_second: bytes_per_second,
            burst: write_bytes,
        };
        Self {
            bucket: TokenBucket::new(limit),
            write_bytes: write_bytes as usize,
            peers: Vec::new(),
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
            && let Some(pacer) = self
                .pacer
                .as_mut()
                .filter(|pacer| pacer.bucket.has_token(now))
            && let Some(connection) = self.connections.get_mut(&peer)
        {
            let counters = &self.transport.shared.get_lane(self.kind).counters;
            let result = connection.flush_queue(pacer.write_bytes, counters);
            if connection.queue.byte_count() == 0 {
                pacer.peers.retain(|&other| other != peer);
            }
            match result {
                Ok(byte_count) => pacer.bucket.consume_tokens(byte_count, now),
                Err(error) => self.close_connection(peer, error.into()),
            }
        }
    }
}
