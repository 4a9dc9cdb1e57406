//! Silently drops this process's TCP traffic with chosen peers, without privileges or a firewall.
//!
//! Only the dialer of a connection knows which validator is at the other end, so it acts for both
//! directions, with two options of its own socket (RFC 5082):
//! - `IP_MINTTL` of 255 makes its kernel drop every incoming segment.
//! - `IP_TTL` of [`BLOCKED_TTL`] makes the peer's kernel drop every outgoing segment, because
//!   listening and accepted sockets require a higher one.
//!
//! The binary's own `connect` symbol applies the options to new connections before their first
//! segment. Only IPv4 is supported.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use libc::{IP_MINTTL, IP_TTL, c_int};
use parking_lot::RwLock;
use socket2::SockRef;

/// Half of the usual default of 64, so a route may have up to 31 hops.
const BLOCKED_TTL: c_int = 32;
const MAX_TTL: c_int = 255;
const SYSTEM_DEFAULT_TTL: c_int = -1;
/// A second pass after this delay covers the connections that were in the accept queue.
const ACCEPT_DELAY: Duration = Duration::from_millis(50);

static BLOCKED_ADDRESSES: RwLock<BTreeSet<SocketAddr>> = RwLock::new(BTreeSet::new());

/// Drops the traffic with exactly the peers that listen on `addresses`. They must block this
/// process too, which listens on `listen_port`.
pub fn set_blocked_addresses(listen_port: u16, addresses: BTreeSet<SocketAddr>) -> io::Result<()> {
    if addresses.is_empty() && BLOCKED_ADDRESSES.read().is_empty() {
        return Ok(());
    }
    *BLOCKED_ADDRESSES.write() = addresses;
    configure_open_sockets(listen_port)?;
    std::thread::sleep(ACCEPT_DELAY);
    configure_open_sockets(listen_port)
}

fn configure_open_sockets(listen_port: u16) -> io::Result<()> {
    // Excluding `connect` prevents a reused descriptor from getting its predecessor's options.
    let blocked_addresses = BLOCKED_ADDRESSES.write();
    for entry in std::fs::read_dir("/proc/self/fd")? {
        let Ok(descriptor) = entry?.file_name().to_string_lossy().parse() else {
            continue;
        };
        // SAFETY: The descriptor is only duplicated, which fails if its owner has closed it.
        let Ok(duplicate) = unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()
        else {
            continue;
        };
        let socket = SockRef::from(&duplicate);
        let Some(SocketAddr::V4(local_address)) = socket
            .local_addr()
            .ok()
            .and_then(|address| address.as_socket())
        else {
            continue;
        };
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&duplicate);
        if local_address.port() == listen_port {
            set_ip_option(descriptor, IP_MINTTL, BLOCKED_TTL + 1)?;
        } else if let Some(peer_address) = get_destination(descriptor) {
            configure_dialed_socket(descriptor, blocked_addresses.contains(&peer_address))?;
        }
    }
    Ok(())
}

/// Unlike `getpeername`, `SO_PEERNAME` also works while the socket is connecting.
fn get_destination(descriptor: RawFd) -> Option<SocketAddr> {
    let mut address = std::mem::MaybeUninit::<libc::sockaddr_in>::zeroed();
    let mut length = size_of_val(&address) as libc::socklen_t;
    // SAFETY: `address` is initialized and has `length` bytes.
    unsafe {
        let status = libc::getsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_PEERNAME,
            address.as_mut_ptr().cast(),
            &mut length,
        );
        read_address(address.as_ptr().cast(), length).filter(|_| status == 0)
    }
}

fn configure_dialed_socket(descriptor: RawFd, is_blocked: bool) -> io::Result<()> {
    let (ttl, min_ttl) = if is_blocked {
        (BLOCKED_TTL, MAX_TTL)
    } else {
        (SYSTEM_DEFAULT_TTL, 0)
    };
    set_ip_option(descriptor, IP_TTL, ttl)?;
    set_ip_option(descriptor, IP_MINTTL, min_ttl)
}

fn set_ip_option(descriptor: RawFd, option: c_int, value: c_int) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: `value` has `length` bytes and outlives the call.
    match unsafe {
        libc::setsockopt(
            descriptor,
            libc::IPPROTO_IP,
            option,
            (&raw const value).cast(),
            length,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// # Safety
/// `address` must point to `length` readable bytes.
unsafe fn read_address(
    address: *const libc::sockaddr,
    length: libc::socklen_t,
) -> Option<SocketAddr> {
    if (length as usize) < size_of::<libc::sockaddr_in>() {
        return None;
    }
    // SAFETY: The length was checked, and every bit pattern is a valid `sockaddr_in`.
    let address = unsafe { address.cast::<libc::sockaddr_in>().read_unaligned() };
    let parts = (
        address.sin_addr.s_addr.to_ne_bytes(),
        u16::from_be(address.sin_port),
    );
    (c_int::from(address.sin_family) == libc::AF_INET).then(|| parts.into())
}

/// Replaces the C library's `connect` in programs that link this crate.
///
/// # Safety
/// `address` must point to `length` readable bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn connect(
    descriptor: c_int,
    address: *const libc::sockaddr,
    length: libc::socklen_t,
) -> c_int {
    let blocked_addresses = BLOCKED_ADDRESSES.read();
    // SAFETY: The caller guarantees that `address` is readable.
    let destination = unsafe { read_address(address, length) };
    let is_blocked = destination.is_some_and(|address| blocked_addresses.contains(&address));
    let status = if is_blocked && configure_dialed_socket(descriptor, true).is_err() {
        -1
    } else {
        // SAFETY: These are the caller's arguments to the same system call.
        unsafe { libc::syscall(libc::SYS_connect, descriptor, address, length) as c_int }
    };
    // SAFETY: The location is this thread's `errno`, which releasing the lock may overwrite.
    unsafe {
        let error_number = *libc::__errno_location();
        drop(blocked_addresses);
        *libc::__errno_location() = error_number;
    }
    status
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    const SILENCE_TIMEOUT: Duration = Duration::from_millis(100);
    const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

    fn open_connection() -> io::Result<(TcpListener, [TcpStream; 2])> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let ends = [
            TcpStream::connect(listener.local_addr()?)?,
            listener.accept()?.0,
        ];
        Ok((listener, ends))
    }

    fn read_byte(mut stream: &TcpStream, timeout: Duration) -> io::Result<usize> {
        stream.set_read_timeout(Some(timeout))?;
        stream.read(&mut [0])
    }

    #[test]
    fn drops_traffic_with_blocked_addresses_until_healed() -> io::Result<()> {
        let (listener, blocked_ends) = open_connection()?;
        let (_other_listener, other_ends) = open_connection()?;
        let address = listener.local_addr()?;
        set_blocked_addresses(address.port(), [address].into())?;
        for mut stream in blocked_ends.iter().chain(&other_ends) {
            stream.write_all(b"x")?;
        }
        for (blocked, other) in blocked_ends.iter().zip(&other_ends) {
            assert_eq!(read_byte(other, DELIVERY_TIMEOUT)?, 1);
            assert_eq!(
                read_byte(blocked, SILENCE_TIMEOUT).unwrap_err().kind(),
                ErrorKind::WouldBlock
            );
        }
        let error = TcpStream::connect_timeout(&address, SILENCE_TIMEOUT).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TimedOut);

        set_blocked_addresses(address.port(), BTreeSet::new())?;
        for stream in &blocked_ends {
            assert_eq!(read_byte(stream, DELIVERY_TIMEOUT)?, 1);
        }
        TcpStream::connect_timeout(&address, DELIVERY_TIMEOUT).map(drop)
    }
}
