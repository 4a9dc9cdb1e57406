//! Selects TCP congestion control algorithms, and reports those that the process may not use.

use std::sync::Once;
use std::time::{Duration, Instant};
use std::{fs, io};

use mio::net::TcpStream;
use socket2::{SockRef, Socket};

use crate::config::LaneKind;
use crate::socket::{count_unsent_bytes, get_congestion_window};
use crate::{TransportConfig, TransportError};

/// With this many peers, a shard of a full block fits TCP's initial window.
const MIN_CUBIC_PEER_COUNT: usize = 64;
const INITIAL_WINDOW_PACKETS: u32 = 10;
/// Well below the 10 s after which BBR drops its window, so that a busy connection has many attempts.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(3);
const SLOW_START_AFTER_IDLE_FILE: &str = "/proc/sys/net/ipv4/tcp_slow_start_after_idle";

fn set_algorithm(socket: &Socket, name: &str) -> Result<(), TransportError> {
    #[cfg(target_os = "linux")]
    let result: io::Result<()> = socket.set_tcp_congestion(name.as_bytes());
    #[cfg(not(target_os = "linux"))]
    let (result, _) = (Err(io::ErrorKind::Unsupported.into()), socket);
    result.map_err(|source| TransportError::CongestionControl {
        name: name.to_owned(),
        source,
    })
}

/// The default is BBR, which keeps its window after an idle period or a random loss.
pub(crate) fn set_peer_algorithm(
    socket: &Socket,
    config: &TransportConfig,
) -> Result<(), TransportError> {
    set_algorithm(
        socket,
        config.congestion_control.as_deref().unwrap_or("bbr"),
    )
}

/// BBR paces every vote, and drops its window to four packets every 10 s. Among thousands of connections, some
/// always do, which delays every view without a spare vote. CUBIC does neither, but small messages never
/// restore a window that losses have reduced (`journal/transport.md`).
fn select_consensus_algorithm(window_packets: u32) -> &'static str {
    if window_packets >= INITIAL_WINDOW_PACKETS {
        "cubic"
    } else {
        "bbr"
    }
}

/// Selects the algorithm of a consensus connection by its current window, unless `config` names one.
pub(crate) fn update_algorithm(
    stream: &TcpStream,
    lane: LaneKind,
    peer_count: usize,
    config: &TransportConfig,
) {
    if lane == LaneKind::Consensus
        && peer_count >= MIN_CUBIC_PEER_COUNT
        && config.congestion_control.is_none()
        && let Some(window_packets) = get_congestion_window(stream)
        && let Err(error) = set_algorithm(
            &SockRef::from(stream),
            select_consensus_algorithm(window_packets),
        )
    {
        warn_once(&error);
    }
}

/// Returns a connection to BBR's first phase at an interval, which keeps its window.
///
/// After that phase, BBR raises its rate by only a quarter per eight round trips, and drops its window to four
/// packets every 10 s. Both serve a sender that fills its link, so one with unsent bytes is not restarted
/// (`journal/cold-connections.md`).
pub(crate) struct BbrRestarter {
    due_at: Instant,
}

impl BbrRestarter {
    pub fn new(now: Instant) -> Self {
        Self {
            due_at: now + BBR_RESTART_INTERVAL,
        }
    }

    /// Returns whether it restarted BBR on `stream`.
    pub fn restart_if_due(&mut self, stream: &TcpStream, now: Instant) -> bool {
        if now < self.due_at || count_unsent_bytes(stream) != Some(0) {
            return false;
        }
        *self = Self::new(now);
        let socket = SockRef::from(stream);
        // The kernel ignores the selection of the current algorithm.
        let restart_algorithm =
            || set_algorithm(&socket, "reno").and(set_algorithm(&socket, "bbr"));
        uses_bbr(&socket) && restart_algorithm().inspect_err(warn_once).is_ok()
    }
}

fn uses_bbr(socket: &Socket) -> bool {
    #[cfg(target_os = "linux")]
    let name = socket.tcp_congestion().unwrap_or_default();
    #[cfg(not(target_os = "linux"))]
    let (name, _) = (Vec::new(), socket);
    name.split(|&byte| byte == 0).next() == Some(b"bbr")
}

fn warn_once(error: &TransportError) {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| tracing::warn!(%error, "votes use a TCP algorithm that can be slower"));
}

/// Makes the connections of `listener` keep their congestion window while they are idle. Unless the
/// system already does so, this selects BBR.
pub fn avoid_slow_start_after_idle(listener: &Socket) -> Result<(), TransportError> {
    match fs::read_to_string(SLOW_START_AFTER_IDLE_FILE) {
        Ok(value) if value.trim() == "0" => Ok(()),
        _ => set_algorithm(listener, "bbr"),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn bbr_is_restarted_at_its_interval_unless_bytes_are_unsent() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.set_nonblocking(true).unwrap();
        let stream = mio::net::TcpStream::from_std(stream);
        let (socket, start) = (SockRef::from(&stream), Instant::now());
        let mut restarter = BbrRestarter::new(start);
        let mut restart_at =
            |time_s| restarter.restart_if_due(&stream, start + Duration::from_secs(time_s));
        set_algorithm(&socket, "reno").unwrap();
        assert!(!restart_at(3) && !uses_bbr(&socket));

        // The process may lack the permission for BBR.
        let has_bbr = set_algorithm(&socket, "bbr").is_ok();
        assert_eq!(
            [5, 6, 8, 9].map(&mut restart_at),
            [false, has_bbr, false, has_bbr]
        );
        assert_eq!(uses_bbr(&socket), has_bbr);
        while socket.send(&[0; 1 << 16]).is_ok() {}
        assert!(!restart_at(12));
    }

    #[test]
    fn accepted_connection_keeps_its_window_or_the_error_names_the_setting() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, listener) = (listener.local_addr().unwrap(), Socket::from(listener));
        set_algorithm(&listener, "reno").unwrap();
        let result = avoid_slow_start_after_idle(&listener);
        let _stream = TcpStream::connect(address).unwrap();
        let name = listener.accept().unwrap().0.tcp_congestion().unwrap();
        let keeps_window = name.starts_with(b"bbr")
            || fs::read(SLOW_START_AFTER_IDLE_FILE).is_ok_and(|value| value == b"0\n");
        assert_eq!(keeps_window, result.is_ok(), "{result:?}");

        let message = set_algorithm(&listener, "missing").unwrap_err().to_string();
        assert!(
            message.contains("tcp_allowed_congestion_control"),
            "{message}"
        );
    }
}
