//! Orders new connections fairly among client addresses.
//!
//! The kernel's listen queue is one FIFO for all addresses, so a single address fills it if
//! connections are accepted only as fast as they are served. A dedicated thread therefore drains it
//! into a bounded queue with one connection of each address per round.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use futures_util::FutureExt;
use tokio::io::Interest;
use tokio::sync::mpsc;
use tokio::task::yield_now;

use crate::api::state::connections::normalize_address;

/// Connections that have left the queue and wait for the API's runtime, in FIFO order.
pub const CHANNEL_CAPACITY: usize = 8;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub type AcceptedConnection = (TcpStream, SocketAddr);

/// What happens to a new connection while the queue is full.
#[derive(Clone, Copy, PartialEq)]
pub enum Overflow {
    /// The address with the most entries loses its newest one.
    Close,
    /// It stays in the kernel's listen queue.
    Wait,
}

/// The entries of one address, which have consecutive rounds.
struct AddressEntries {
    last_round: u64,
    entry_count: usize,
}

struct FairQueue<T> {
    capacity: usize,
    /// By round, and then by sequence number of arrival.
    entries: BTreeMap<(u64, u64), (IpAddr, T)>,
    addresses: BTreeMap<IpAddr, AddressEntries>,
    current_round: u64,
    next_sequence_number: u64,
}

impl<T> FairQueue<T> {
    fn new(capacity: usize) -> Self {
        Self {
            capacity,
            entries: BTreeMap::new(),
            addresses: BTreeMap::new(),
            current_round: 0,
            next_sequence_number: 0,
        }
    }

    /// Beyond `capacity`, removes and returns the entry that would be served last, which is the
    /// newest one of an address with the most entries.
    fn push_entry(&mut self, address: IpAddr, value: T) -> Option<T> {
        let address = normalize_address(address);
        let address_entries = self.addresses.entry(address).or_insert(AddressEntries {
            last_round: self.current_round,
            entry_count: 0,
        });
        address_entries.last_round += 1;
        address_entries.entry_count += 1;
        let key = (address_entries.last_round, self.next_sequence_number);
        self.next_sequence_number += 1;
        self.entries.insert(key, (address, value));
        if self.entries.len() <= self.capacity {
            return None;
        }
        let (_, (address, value)) = self.entries.pop_last()?;
        self.addresses.get_mut(&address)?.last_round -= 1;
        self.decrement_entry_count(address);
        Some(value)
    }

    fn pop_entry(&mut self) -> Option<T> {
        let ((round, _), (address, value)) = self.entries.pop_first()?;
        self.current_round = round;
        self.decrement_entry_count(address);
        Some(value)
    }

    fn decrement_entry_count(&mut self, address: IpAddr) {
        if let Some(address_entries) = self.addresses.get_mut(&address) {
            address_entries.entry_count -= 1;
            if address_entries.entry_count == 0 {
                self.addresses.remove(&address);
            }
        }
    }
}

impl FairQueue<(tokio::net::TcpStream, SocketAddr)> {
    /// Above half of `capacity`, drops the first connections while their clients have closed them,
    /// so that they do not displace live ones. Below it, a half-closed connection is still served.
    fn drop_closed_connections(&mut self) {
        while self.entries.len() > self.capacity / 2
            && let Some((_, (_, (stream, _)))) = self.entries.first_key_value()
            && let Some(Ok(readiness)) = stream.ready(Interest::READABLE).now_or_never()
            && readiness.is_read_closed()
        {
            self.pop_entry();
        }
    }

    /// Returns the next connection that was not reset, as a nonblocking stream without a runtime.
    fn pop_connection(&mut self) -> Option<AcceptedConnection> {
        std::iter::from_fn(|| self.pop_entry()).find_map(|(stream, _)| {
            let client_address = stream.peer_addr().ok()?;
            Some((stream.into_std().ok()?, client_address))
        })
    }
}

/// Accepts connections from the nonblocking `listener`, queues at most `capacity` of them, and
/// passes them to `sender`. Blocks the thread until the receiver is dropped.
pub fn run_accept_queue(
    listener: TcpListener,
    capacity: usize,
    overflow: Overflow,
    sender: mpsc::Sender<AcceptedConnection>,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let mut queue = FairQueue::new(capacity);
        loop {
            let may_accept = overflow == Overflow::Close || queue.entries.len() < capacity;
            tokio::select! {
                biased;
                () = sender.closed() => return Ok(()),
                Ok(permit) = sender.reserve(), if !queue.entries.is_empty() => {
                    if let Some(connection) = queue.pop_connection() {
                        permit.send(connection);
                    }
                }
                result = listener.accept(), if may_accept => match result {
                    Ok(connection) => {
                        queue.drop_closed_connections();
                        if let Some((_, client_address)) = queue.push_entry(connection.1.ip(), connection) {
                            tracing::debug!(%client_address, "the API's accept queue is full");
                        }
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an API connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    })
}

/// Passes the values of `receiver` to `handle_value`, and runs other tasks between them.
///
/// Poll it from `block_on`, which resumes it after a fixed number of tasks. As a spawned task, it
/// would wait for the whole run queue, whose length busy clients determine.
pub async fn receive_between_tasks<T>(
    mut receiver: mpsc::Receiver<T>,
    mut handle_value: impl AsyncFnMut(T),
) {
    while let Some(value) = receiver.recv().await {
        handle_value(value).await;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::Shutdown;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::thread;

    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::api::server::bind_listener;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Expected failure: admission does not know what a connection's requests will cost.
    #[tokio::test]
    #[should_panic(expected = "a connection is admitted before the tasks of the previous one")]
    async fn tasks_of_one_connection_run_before_the_next_one_is_received() {
        let (sender, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        (0..CHANNEL_CAPACITY).for_each(|index| sender.try_send(index).unwrap());
        drop(sender);
        let task_reference = Arc::new(());
        receive_between_tasks(receiver, async move |index| {
            let pending_task_count = Arc::strong_count(&task_reference) - 1;
            assert_eq!(
                pending_task_count, 0,
                "a connection is admitted before the tasks of the previous one, index = {index}"
            );
            for reference in std::iter::repeat_n(task_reference.clone(), 1000) {
                tokio::spawn(async move { drop(reference) });
            }
        })
        .await;
    }

    #[tokio::test]
    async fn busy_runtime_receives_several_connections_per_round() {
        const TASK_COUNT: usize = 10_000;
        let (sender, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        (0..CHANNEL_CAPACITY).for_each(|index| sender.try_send(index).unwrap());
        drop(sender);
        let poll_count = Arc::new(AtomicUsize::new(0));
        for poll_count in std::iter::repeat_n(poll_count.clone(), TASK_COUNT) {
            tokio::spawn(async move {
                loop {
                    poll_count.fetch_add(1, Ordering::Relaxed);
                    yield_now().await;
                }
            });
        }
        receive_between_tasks(receiver, async |_| {}).await;
        let round_count = poll_count.load(Ordering::Relaxed) / TASK_COUNT;
        assert_eq!(round_count, 0);
    }

    #[test]
    fn burst_waits_in_the_listen_queue_while_a_small_queue_is_full() {
        const CONNECTION_COUNT: usize = 100;
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let server_address = listener.local_addr().unwrap();
        let mut streams =
            [(); CONNECTION_COUNT].map(|()| TcpStream::connect(server_address).unwrap());
        let (sender, mut receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let accept_thread =
            thread::spawn(move || run_accept_queue(listener, 4, Overflow::Wait, sender));

        let last_stream = streams.last_mut().unwrap();
        last_stream
            .set_read_timeout(Some(Duration::from_millis(500)))
            .unwrap();
        assert!(
            last_stream.read(&mut [0]).is_err(),
            "the connection was closed"
        );
        for stream in &streams {
            assert_eq!(
                receiver.blocking_recv().unwrap().1,
                stream.local_addr().unwrap()
            );
        }
        drop(receiver);
        accept_thread.join().unwrap().unwrap();
    }

    #[test]
    fn addresses_alternate_and_the_longest_queue_overflows() {
        let mut queue = FairQueue::new(5);
        let mut push_entry =
            |address: &str, value| queue.push_entry(address.parse().unwrap(), value);
        for value in 0..5 {
            assert_eq!(push_entry(&format!("2001:db8::{value}"), value), None);
        }
        assert_eq!(push_entry("2001:db8::5", 5), Some(5));
        assert_eq!(push_entry("192.0.2.1", 10), Some(4));
        assert_eq!(push_entry("::ffff:192.0.2.1", 11), Some(3));
        let values = Vec::from_iter(std::iter::from_fn(|| queue.pop_entry()));
        assert_eq!(values, [0, 10, 1, 11, 2]);
        assert!(queue.addresses.is_empty());
    }

    #[test]
    fn address_that_reconnects_after_each_turn_does_not_starve_a_queued_one() {
        let [queued, reconnecting] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let mut queue = FairQueue::new(8);
        for address in [queued, queued, queued, reconnecting] {
            queue.push_entry(address, address);
        }
        for _ in 0..3 {
            assert_eq!(queue.pop_entry(), Some(queued));
            assert_eq!(queue.pop_entry(), Some(reconnecting));
            queue.push_entry(reconnecting, reconnecting);
        }
    }

    #[test]
    fn connection_flood_of_one_address_does_not_delay_another_address() {
        assert_client_is_served_during_flood(3);
    }

    /// Expected failure: only the address identifies a client before the handshake.
    #[test]
    #[should_panic(expected = "the client's connection was not served in the next round")]
    fn connection_flood_does_not_delay_another_client_of_the_same_address() {
        assert_client_is_served_during_flood(2);
    }

    /// Fills the queue from 127.0.0.2, and then connects from 127.0.0.`client_host`.
    fn assert_client_is_served_during_flood(client_host: u8) {
        const CAPACITY: usize = 64;
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let server_address = listener.local_addr().unwrap();
        let open_connection = |host: u8| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            let address = SocketAddr::from(([127, 0, 0, host], 0));
            socket.bind(&address.into()).unwrap();
            socket.connect(&server_address.into()).unwrap();
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            TcpStream::from(socket)
        };
        let (sender, mut receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let accept_thread =
            thread::spawn(move || run_accept_queue(listener, CAPACITY, Overflow::Close, sender));

        // Nothing is received yet, as if the API's runtime were busy.
        let _flood_streams = Vec::from_iter((0..2 * CAPACITY).map(|_| open_connection(2)));
        let client_stream = open_connection(client_host);
        // The refusal of a later connection shows that `client_stream` has been accepted.
        assert_eq!(open_connection(2).read(&mut [0]).unwrap(), 0);

        let client_address = client_stream.local_addr().unwrap();
        let is_client_served = (0..CHANNEL_CAPACITY + 3)
            .any(|_| receiver.blocking_recv().unwrap().1 == client_address);
        assert!(
            is_client_served,
            "the client's connection was not served in the next round"
        );
        drop(receiver);
        accept_thread.join().unwrap().unwrap();
    }

    #[test]
    fn closed_connections_do_not_displace_a_live_one_of_the_same_address() {
        const CAPACITY: usize = 16;
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let server_address = listener.local_addr().unwrap();
        let open_connection = || {
            let stream = TcpStream::connect(server_address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            stream
        };
        let (sender, mut receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let accept_thread =
            thread::spawn(move || run_accept_queue(listener, CAPACITY, Overflow::Close, sender));
        let mut streams = [(); CHANNEL_CAPACITY + CAPACITY].map(|()| open_connection());
        assert_eq!(open_connection().read(&mut [0]).unwrap(), 0);
        for stream in &streams {
            stream.shutdown(Shutdown::Write).unwrap();
        }

        // The thread can accept a connection before it has received the events of the shutdowns.
        let first_queued_stream = &mut streams[CHANNEL_CAPACITY];
        let poll_interval = Some(Duration::from_millis(100));
        first_queued_stream.set_read_timeout(poll_interval).unwrap();
        let _trigger_stream = std::iter::repeat_with(open_connection)
            .take(100)
            .find(|_| first_queued_stream.read(&mut [0]).is_ok())
            .expect("the first closed connection was not dropped");
        let client_stream = open_connection();
        let client_address = client_stream.local_addr().unwrap();
        while receiver.blocking_recv().unwrap().1 != client_address {}
        drop(receiver);
        accept_thread.join().unwrap().unwrap();
    }
}
