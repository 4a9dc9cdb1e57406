//! Selects TCP congestion control algorithms, and reports those that the process may not use.

use std::sync::Once;
use std::{fs, io};

use mio::net::TcpStream;
use socket2::{SockRef, Socket};

use crate::config::LaneKind;
use crate::socket::get_congestion_window;
use crate::{TransportConfig, TransportError};

/// With this many peers, a shard of a full block fits TCP's initial window.
const MIN_CUBIC_PEER_COUNT: usize = 64;
const INITIAL_WINDOW_PACKETS: u32 = 10;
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
    static WARNING: Once = Once::new();
    if lane == LaneKind::Consensus
        && peer_count >= MIN_CUBIC_PEER_COUNT
        && config.congestion_control.is_none()
        && let Some(window_packets) = get_congestion_window(stream)
        && let Err(error) = set_algorithm(
            &SockRef::from(stream),
            select_consensus_algorithm(window_packets),
        )
    {
        WARNING
            .call_once(|| tracing::warn!(%error, "votes use a TCP algorithm that can be slower"));
    }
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
