//! Socket creation, socket options and byte counting.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, Type};

use crate::config::LaneKind;
use crate::congestion::set_peer_algorithm;
use crate::statistics::LaneCounters;
use crate::{TransportConfig, TransportError};

pub(crate) use platform::{
    count_unacknowledged_bytes, count_unread_bytes, count_unsent_bytes, get_congestion_window,
    get_minimum_round_trip, get_smoothed_round_trip, set_lane_options, set_retransmission_limits,
};

const LISTEN_BACKLOG: i32 = 4096;

/// Sets the size of the receive buffer and ends the kernel's tuning. Before the TCP handshake, this would
/// limit the window scale for good.
pub(crate) fn fix_receive_buffer(stream: &TcpStream, byte_count: usize) {
    // The kernel accepts any size, and doubles it.
    let _ = SockRef::from(stream).set_recv_buffer_size(byte_count / 2);
    platform::set_window_clamp(stream, byte_count);
}

/// Lets the kernel tune the receive buffer, starting from a window of `window_bytes`.
pub(crate) fn tune_receive_buffer(stream: &TcpStream, window_bytes: usize) {
    fix_receive_buffer(stream, 2 * window_bytes);
    platform::unlock_receive_buffer(stream);
}

/// Makes closing `stream` discard its send buffer, which the kernel would otherwise still transmit.
pub(crate) fn discard_on_close(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_linger(Some(Duration::ZERO))
}

/// Accepted sockets inherit these options from the listener.
fn create_socket(address: SocketAddr, config: &TransportConfig) -> Result<Socket, TransportError> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    // On an outgoing socket, this lets another process listen on the socket's ephemeral port.
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    // `bind_listener` reports a failure once. The system's algorithm then stays in effect.
    let _ = set_peer_algorithm(&socket, config);
    Ok(socket)
}

fn bind_socket(
    socket: &Socket,
    field: &'static str,
    address: SocketAddr,
) -> Result<(), TransportError> {
    socket
        .bind(&address.into())
        .map_err(|source| TransportError::Bind {
            field,
            address,
            source,
        })
}

/// Also checks that `source_address` is a local address.
pub(crate) fn bind_listener(config: &TransportConfig) -> Result<TcpListener, TransportError> {
    if let Some(source) = config.source_address {
        let address = SocketAddr::new(source, 0);
        bind_socket(&create_socket(address, config)?, "source_address", address)?;
    }
    let socket = create_socket(config.listen_address, config)?;
    if let Err(error) = set_peer_algorithm(&socket, config) {
        if config.congestion_control.is_some() {
            return Err(error);
        }
        tracing::warn!(%error, "peer connections use the system's TCP algorithm, which can be slower");
    }
    bind_socket(&socket, "listen_address", config.listen_address)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

pub(crate) fn start_connect(
    address: SocketAddr,
    config: &TransportConfig,
) -> Result<TcpStream, TransportError> {
    let socket = create_socket(address, config)?;
    if let Some(source) = config.source_address {
        platform::defer_port_allocation(&socket);
        bind_socket(&socket, "source_address", SocketAddr::new(source, 0))?;
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error.into()),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Returns whether a connect has completed. A socket that connected to itself, which happens when
/// its ephemeral port equals a local destination port without a listener, is an error.
pub(crate) fn check_connected(stream: &TcpStream) -> io::Result<bool> {
    if let Some(error) = stream.take_error()? {
        return Err(error);
    }
    match stream.peer_addr() {
        Ok(address) if address == stream.local_addr()? => {
            discard_on_close(stream)?;
            Err(ErrorKind::ConnectionRefused.into())
        }
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotConnected => Ok(false),
        Err(error) => Err(error),
    }
}

/// Maps `WouldBlock` to `None`.
pub(crate) fn check_ready<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// A non-blocking stream that adds the bytes it transfers to `counters`.
pub(crate) struct CountingStream<'a> {
    pub stream: &'a TcpStream,
    pub counters: &'a LaneCounters,
}

impl CountingStream<'_> {
    /// Writes the records that `tls` has buffered, and returns whether the socket took them all.
    pub fn write_records(&mut self, tls: &mut rustls::Connection) -> io::Result<bool> {
        while tls.wants_write() {
            match check_ready(tls.write_tls(self))? {
                None => return Ok(false),
                Some(0) => return Err(ErrorKind::WriteZero.into()),
                Some(_) => {}
            }
        }
        Ok(true)
    }
}

impl Read for CountingStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream
            .read(buffer)
            .inspect(|&count| self.counters.bytes_received.add(count))
    }
}

impl Write for CountingStream<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream
            .write(buffer)
            .inspect(|&count| self.counters.bytes_sent.add(count))
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        // `send` is cheaper than `writev`.
        if let [buffer] = buffers {
            return self.write(buffer);
        }
        self.stream
            .write_vectored(buffers)
            .inspect(|&count| self.counters.bytes_sent.add(count))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(target_os = "linux")]
mod platform {
    use std::os::fd::AsRawFd;

    use libc::{IPPROTO_IP, IPPROTO_TCP, c_int, socklen_t};

    use super::{Duration, LaneKind, Socket, TcpStream};

    const SO_BUF_LOCK: c_int = 72;
    /// Caps the retransmission backoff. Available since Linux 6.15, with a minimum of 1,000 ms.
    const TCP_RTO_MAX_MS: c_int = 44;
    /// The least margin of the retransmission timer over the round trip, instead of 200 ms.
    /// Available since Linux 6.15. Only that timer recovers a lost message that no other follows.
    const TCP_RTO_MIN_US: c_int = 45;
    const MIN_RETRANSMISSION_MARGIN_US: c_int = 50_000;
    const MAX_RETRANSMISSION_INTERVAL_MS: c_int = 1000;
    /// Indexes of `tcpi_rtt`, `tcpi_snd_cwnd`, `tcpi_notsent_bytes` and `tcpi_min_rtt` in `struct tcp_info`, viewed as 32-bit words.
    const SMOOTHED_RTT_WORD_INDEX: usize = 17;
    const CONGESTION_WINDOW_WORD_INDEX: usize = 20;
    const UNSENT_BYTES_WORD_INDEX: usize = 36;
    const MIN_RTT_WORD_INDEX: usize = 37;

    /// Sets an option that only improves performance, so a kernel that lacks it is not an error.
    fn try_set_option(socket: &impl AsRawFd, level: c_int, name: c_int, value: c_int) {
        let length = size_of::<c_int>() as socklen_t;
        // SAFETY: the descriptor is open, and `value` is readable for `length` bytes.
        unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                level,
                name,
                (&raw const value).cast(),
                length,
            )
        };
    }

    /// Before Linux 5.14, a buffer whose size was set keeps that size.
    pub fn unlock_receive_buffer(stream: &TcpStream) {
        try_set_option(stream, libc::SOL_SOCKET, SO_BUF_LOCK, 0);
    }

    /// Older kernels keep the window's limit when `SO_RCVBUF` grows.
    pub fn set_window_clamp(stream: &TcpStream, byte_count: usize) {
        try_set_option(
            stream,
            IPPROTO_TCP,
            libc::TCP_WINDOW_CLAMP,
            byte_count as c_int,
        );
    }

    pub fn set_lane_options(stream: &TcpStream, lane: LaneKind) {
        const INTERACTIVE_PRIORITY: c_int = 6;
        const BULK_PRIORITY: c_int = 2;
        /// Keeps paced data from accumulating in the kernel, which would send it in one burst.
        const MAX_UNSENT_BYTES: c_int = 32 << 10;
        let priority = match lane {
            LaneKind::Consensus => INTERACTIVE_PRIORITY,
            LaneKind::Batch => 0,
            LaneKind::Sync => {
                try_set_option(
                    stream,
                    IPPROTO_TCP,
                    libc::TCP_NOTSENT_LOWAT,
                    MAX_UNSENT_BYTES,
                );
                BULK_PRIORITY
            }
        };
        try_set_option(stream, libc::SOL_SOCKET, libc::SO_PRIORITY, priority);
        if lane != LaneKind::Sync {
            try_set_option(
                stream,
                IPPROTO_TCP,
                TCP_RTO_MIN_US,
                MIN_RETRANSMISSION_MARGIN_US,
            );
        }
    }

    /// Lets sockets that are bound to one source address share ports across destinations.
    pub fn defer_port_allocation(socket: &Socket) {
        try_set_option(socket, IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1);
    }

    /// Makes the connection fail once sent data has been unacknowledged for `timeout`.
    pub fn set_retransmission_limits(stream: &TcpStream, timeout: Duration) {
        try_set_option(
            stream,
            IPPROTO_TCP,
            libc::TCP_USER_TIMEOUT,
            timeout.as_millis() as c_int,
        );
        try_set_option(
            stream,
            IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            MAX_RETRANSMISSION_INTERVAL_MS,
        );
    }

    pub fn get_minimum_round_trip(stream: &TcpStream) -> Option<Duration> {
        let microseconds = read_tcp_info(stream, MIN_RTT_WORD_INDEX)?;
        Some(Duration::from_micros(microseconds.into()))
    }

    pub fn get_smoothed_round_trip(stream: &TcpStream) -> Option<Duration> {
        let microseconds = read_tcp_info(stream, SMOOTHED_RTT_WORD_INDEX)?;
        Some(Duration::from_micros(microseconds.into()))
    }

    /// Returns the window in packets.
    pub fn get_congestion_window(stream: &TcpStream) -> Option<u32> {
        read_tcp_info(stream, CONGESTION_WINDOW_WORD_INDEX)
    }

    /// Returns the bytes in the send buffer that have not been transmitted.
    pub fn count_unsent_bytes(stream: &TcpStream) -> Option<u32> {
        read_tcp_info(stream, UNSENT_BYTES_WORD_INDEX)
    }

    /// Returns the bytes in the send buffer, whether or not they were transmitted.
    pub fn count_unacknowledged_bytes(stream: &TcpStream) -> usize {
        read_buffer_length(stream, libc::TIOCOUTQ)
    }

    pub fn count_unread_bytes(stream: &TcpStream) -> usize {
        read_buffer_length(stream, libc::FIONREAD)
    }

    /// Returns 0 if `request` fails, which it does only for a listening socket.
    fn read_buffer_length(stream: &TcpStream, request: libc::Ioctl) -> usize {
        let mut byte_count: c_int = 0;
        // SAFETY: the descriptor is open, and both requests write one `c_int`.
        unsafe { libc::ioctl(stream.as_raw_fd(), request, &raw mut byte_count) };
        byte_count as usize
    }

    fn read_tcp_info(stream: &TcpStream, word_index: usize) -> Option<u32> {
        // The kernel reports `u32::MAX` before the first sample, and an old one omits the field.
        let mut words = [u32::MAX; MIN_RTT_WORD_INDEX + 1];
        let mut length = size_of_val(&words) as socklen_t;
        // SAFETY: the descriptor is open, and `words` is writable for `length` bytes.
        let status = unsafe {
            libc::getsockopt(
                stream.as_raw_fd(),
                IPPROTO_TCP,
                libc::TCP_INFO,
                words.as_mut_ptr().cast(),
                &mut length,
            )
        };
        Some(words[word_index]).filter(|&value| status == 0 && value != u32::MAX)
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use super::{Duration, LaneKind, Socket, TcpStream};

    pub fn unlock_receive_buffer(_: &TcpStream) {}

    pub fn set_window_clamp(_: &TcpStream, _: usize) {}

    pub fn set_lane_options(_: &TcpStream, _: LaneKind) {}

    pub fn defer_port_allocation(_: &Socket) {}

    pub fn set_retransmission_limits(_: &TcpStream, _: Duration) {}

    pub fn count_unacknowledged_bytes(_: &TcpStream) -> usize {
        0
    }

    pub fn count_unread_bytes(_: &TcpStream) -> usize {
        0
    }

    pub fn count_unsent_bytes(_: &TcpStream) -> Option<u32> {
        None
    }

    pub fn get_congestion_window(_: &TcpStream) -> Option<u32> {
        None
    }

    pub fn get_smoothed_round_trip(_: &TcpStream) -> Option<Duration> {
        None
    }

    pub fn get_minimum_round_trip(_: &TcpStream) -> Option<Duration> {
        None
    }
}
