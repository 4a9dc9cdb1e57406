//! Counters that the lanes and the connector update, and their public snapshot.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counters of one lane. Byte counts are taken at the socket, so they include TLS overhead and
/// handshakes but not TCP/IP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneStatistics {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub connected_peers: u64,
    /// Connections that were closed for the size or the age of their buffered data.
    pub queue_overflows: u64,
}

/// Counters since the transport started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Includes the bytes of connections that ended before naming a lane.
    pub consensus: LaneStatistics,
    pub batch: LaneStatistics,
    pub sync: LaneStatistics,
    pub completed_handshakes: u64,
    /// Handshakes that this side rejected, evicted or timed out.
    pub refused_handshakes: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn set(&self, count: usize) {
        self.0.store(count as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Aligned so that the threads of different lanes do not share a cache line.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct LaneCounters {
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub connected_peers: Counter,
    pub queue_overflows: Counter,
}

impl LaneCounters {
    pub fn get_snapshot(&self) -> LaneStatistics {
        LaneStatistics {
            bytes_sent: self.bytes_sent.get(),
            bytes_received: self.bytes_received.get(),
            connected_peers: self.connected_peers.get(),
            queue_overflows: self.queue_overflows.get(),
        }
    }
}
