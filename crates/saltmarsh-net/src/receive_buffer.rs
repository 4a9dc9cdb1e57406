//! Sizes a socket's receive buffer by its peer's grants.
//!
//! Whatever the buffer accepts has crossed the link, read or not, and the kernel would grow it to megabytes
//! for any fast sender. So it has a small, fixed size until the peer's grants need more.

use std::time::{Duration, Instant};

use mio::net::TcpStream;

use crate::socket::{fix_receive_buffer, tune_receive_buffer};

/// The grants of this time, a long round trip, must fit the window.
const GRANT_INTERVAL: Duration = Duration::from_millis(250);
/// A buffer is this multiple of its window, because the kernel also counts its own overhead.
const SIZE_FACTOR: usize = 3;
/// The kernel tunes a larger buffer, because its default `net.core.rmem_max` would cap a fixed one.
const MAX_FIXED_BYTES: usize = 400 << 10;
/// A buffer keeps its size for this long after the grants needed half of it.
const SIZE_RETENTION: Duration = Duration::from_secs(10);

pub(crate) struct ReceiveBuffer {
    min_bytes: usize,
    size_bytes: usize,
    needed_at: Instant,
    /// The grants since `interval_start`.
    granted_bytes: usize,
    interval_start: Instant,
}

impl ReceiveBuffer {
    pub fn new(stream: &TcpStream, min_bytes: usize, now: Instant) -> Self {
        let mut buffer = Self {
            min_bytes,
            size_bytes: 0,
            needed_at: now,
            granted_bytes: 0,
            interval_start: now,
        };
        buffer.reset_size(stream);
        buffer
    }

    fn set_size(&mut self, stream: &TcpStream, size_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        if size_bytes > MAX_FIXED_BYTES && previous_bytes <= MAX_FIXED_BYTES {
            tune_receive_buffer(stream, MAX_FIXED_BYTES);
        } else if size_bytes <= MAX_FIXED_BYTES && size_bytes != previous_bytes {
            fix_receive_buffer(stream, size_bytes);
        }
    }

    pub fn record_grant(&mut self, stream: &TcpStream, byte_count: usize, now: Instant) {
        if now >= self.interval_start + GRANT_INTERVAL {
            (self.granted_bytes, self.interval_start) = (0, now);
        }
        self.granted_bytes = self.granted_bytes.saturating_add(byte_count);
        let needed_bytes = self.granted_bytes.saturating_mul(SIZE_FACTOR);
        if needed_bytes > self.size_bytes.min(MAX_FIXED_BYTES) / 2 {
            self.needed_at = now;
            self.set_size(stream, needed_bytes.max(self.size_bytes));
        }
    }

    pub fn expire_size(&mut self, stream: &TcpStream, now: Instant) {
        if now >= self.needed_at + SIZE_RETENTION {
            self.reset_size(stream);
        }
    }

    pub fn reset_size(&mut self, stream: &TcpStream) {
        self.set_size(stream, self.min_bytes);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn buffer_follows_the_grants_of_a_round_trip_and_then_shrinks_again() {
        const MIN_BYTES: usize = 64 << 10;
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let get_size = || socket2::SockRef::from(&stream).recv_buffer_size().unwrap();
        for (byte_count, interval_ms, expected_bytes) in [
            (6_000, 400, MIN_BYTES..=MIN_BYTES),
            (6_000, 50, 90_000..=90_000),
            (70_000, 5_000, 210_000..=210_000),
            (1 << 20, 5_000, MAX_FIXED_BYTES..=usize::MAX),
        ] {
            let mut now = Instant::now();
            let mut buffer = ReceiveBuffer::new(&stream, MIN_BYTES, now);
            for _ in 0..20 {
                now += Duration::from_millis(interval_ms);
                buffer.expire_size(&stream, now);
                buffer.record_grant(&stream, byte_count, now);
            }
            assert!(
                expected_bytes.contains(&get_size()),
                "{} is not in {expected_bytes:?}",
                get_size()
            );
            buffer.expire_size(&stream, now + SIZE_RETENTION);
            assert_eq!(get_size(), MIN_BYTES);
        }
    }
}
