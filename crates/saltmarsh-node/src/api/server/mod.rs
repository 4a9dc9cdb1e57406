//! Starts the API's threads and accepts connections.

mod accept_queue;
mod connection;
mod credentials;
mod metered_stream;
mod request_body;
mod response_body;

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use socket2::{Domain, Socket, Type};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{Receiver, channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::accept_queue::{
    AcceptedConnection, CHANNEL_CAPACITY, Overflow, receive_between_tasks, run_accept_queue,
};
use self::connection::{CLOSE_TIMEOUT, CONNECTION_MEMORY_BYTES, ConnectionHandler};
use self::credentials::{CredentialLoader, SharedAcceptor};
use crate::api::services::admission::admit_batches;
use crate::api::state::address_signer::LatestSetFn;
use crate::api::state::connections::{ConnectionLimits, ConnectionTable};
use crate::api::state::{ApiState, MemoryBudget};
use crate::clock_monitor::ClockMonitor;
use crate::descriptor_budget::{ApiDescriptors, MAX_QUEUED_CONNECTIONS};
use crate::error::{IoContext, Result};
use crate::runtime::lower_thread_priority;
use crate::state::NodeState;

const LISTEN_BACKLOG: i32 = MAX_QUEUED_CONNECTIONS as i32;
const MONITOR_INTERVAL: Duration = Duration::from_secs(1);

/// A bound listener that does not accept connections yet.
pub(crate) struct ApiServer {
    api: Arc<ApiState>,
    listener: std::net::TcpListener,
    credentials: CredentialLoader,
    descriptors: ApiDescriptors,
}

/// Ends the threads other than the runtime's on drop, which includes a panic.
struct ThreadGuard<'a> {
    api: &'a ApiState,
    _monitor_sender: mpsc::Sender<()>,
}

impl Drop for ThreadGuard<'_> {
    fn drop(&mut self) {
        self.api.read_pool.close();
        self.api.scan_pool.close();
        self.api.public_pool.close();
    }
}

impl ApiServer {
    pub fn bind(
        node: &Arc<NodeState>,
        descriptors: ApiDescriptors,
        get_latest_set: LatestSetFn,
    ) -> Result<Self> {
        let address = node.config.api.listen_address;
        let api = Arc::new(ApiState::new(node.clone(), get_latest_set));
        Ok(Self {
            credentials: CredentialLoader::load(api.clone())?,
            listener: bind_listener(address)
                .add_context(format_args!("bind api.listen_address {address}"))?,
            api,
            descriptors,
        })
    }

    /// Serves requests until the node stops.
    pub fn run(mut self) -> Result<()> {
        let api = &self.api;
        let acceptor = self.credentials.acceptor.clone();
        let (monitor_sender, monitor_receiver) = mpsc::channel();
        let run_monitor = move || {
            let mut clock_monitor = ClockMonitor::default();
            while monitor_receiver.recv_timeout(MONITOR_INTERVAL)
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                api.node.disk.log_change();
                self.credentials.reload_credentials();
                clock_monitor.check_clock(&api.node);
                api.node.inspect_key_directory();
            }
        };
        thread::scope(|scope| {
            let _guard = ThreadGuard {
                api,
                _monitor_sender: monitor_sender,
            };
            let build_thread = |name: &str| thread::Builder::new().name(name.to_owned());
            build_thread("monitor").spawn_scoped(scope, run_monitor)?;
            for (name, pool) in [
                ("api-scan", &api.scan_pool),
                ("api-public", &api.public_pool),
            ] {
                build_thread(name).spawn_scoped(scope, || {
                    lower_thread_priority();
                    pool.run_worker();
                })?;
            }
            for _ in 0..api.node.config.api.blocking_threads {
                build_thread("api-pool").spawn_scoped(scope, || api.read_pool.run_worker())?;
            }
            // The accept thread and the runtime each hold one connection outside the queues.
            let queue_capacity = self.descriptors.queued_count - CHANNEL_CAPACITY - 2;
            // A smaller queue would close connections that the kernel's can hold.
            let overflow = match self.descriptors.queued_count < MAX_QUEUED_CONNECTIONS {
                true => Overflow::Wait,
                false => Overflow::Close,
            };
            let (sender, receiver) = channel(CHANNEL_CAPACITY);
            let accept_thread = build_thread("api-accept").spawn_scoped(scope, move || {
                run_accept_queue(self.listener, queue_capacity, overflow, sender)
            })?;
            run_runtime(api, receiver, self.descriptors, acceptor)?;
            accept_thread
                .join()
                .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        })
        .add_context("start the API")
    }
}

fn run_runtime(
    api: &Arc<ApiState>,
    receiver: Receiver<AcceptedConnection>,
    descriptors: ApiDescriptors,
    acceptor: SharedAcceptor,
) -> io::Result<()> {
    let (node, config) = (&api.node, &api.node.config.api);
    let mut builder = match config.worker_threads {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    let runtime = builder
        .worker_threads(config.worker_threads)
        .thread_name("api-io")
        .on_thread_park({
            let api = api.clone();
            move || thread::sleep(api.admission_queue.take_pause(Instant::now()))
        })
        .enable_all()
        .build()?;
    let table = ConnectionTable::new(get_connection_limits(node, descriptors));
    let permits = Arc::new(Semaphore::new(
        descriptors.open_count + descriptors.closing_count,
    ));
    let handler = Arc::new(ConnectionHandler::new(api.clone(), acceptor));
    let waiter_api = api.clone();
    runtime.spawn(async move {
        waiter_api
            .batch_waiters
            .notify_waiters(&waiter_api.node, &waiter_api.authenticator.sessions)
            .await
    });
    let admission_api = api.clone();
    runtime.spawn(async move {
        let admit = |batches: &[_]| admit_batches(&admission_api.node, batches);
        admission_api.admission_queue.run_admissions(admit).await
    });
    let admission = receive_between_tasks(receiver, {
        let handler = handler.clone();
        async move |connection| {
            if let Ok(permit) = permits.clone().acquire_owned().await {
                spawn_connection(connection, permit, &handler, &table);
            }
        }
    });
    runtime.block_on(async {
        tokio::select! {
            () = admission => {}
            () = node.api_stop.notified() => {}
        }
        handler.close_connections().await;
    });
    runtime.shutdown_timeout(CLOSE_TIMEOUT);
    Ok(())
}

fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    if let Err(error) = saltmarsh_net::avoid_slow_start_after_idle(&socket) {
        tracing::warn!(
            %error,
            "a large response on an idle API connection takes several round trips, because \
             net.ipv4.tcp_slow_start_after_idle is not 0"
        );
    }
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Reduces `max_connections` to the API's shares of descriptors and memory.
fn get_connection_limits(node: &NodeState, descriptors: ApiDescriptors) -> ConnectionLimits {
    let limits = &node.api_limits;
    let budget = MemoryBudget::new(limits);
    let mut max_connections = limits.max_connections;
    for (setting, available_count) in [
        ("RLIMIT_NOFILE", descriptors.open_count),
        (
            "api.max_memory_bytes",
            budget.connection_bytes / CONNECTION_MEMORY_BYTES,
        ),
    ] {
        if available_count < limits.max_connections {
            tracing::warn!(
                available_count,
                "{setting} is too low for api.max_connections"
            );
            max_connections = max_connections.min(available_count);
        }
    }
    ConnectionLimits {
        max_connections,
        max_connections_per_address: limits.max_connections_per_address,
        max_request_bytes: budget.request_bytes,
    }
}

/// Holds `descriptor_permit` until the socket is closed, which can be long after its eviction.
fn spawn_connection(
    (stream, client_address): AcceptedConnection,
    descriptor_permit: OwnedSemaphorePermit,
    handler: &Arc<ConnectionHandler>,
    table: &Arc<ConnectionTable>,
) {
    let stream = match TcpStream::from_std(stream) {
        Ok(stream) => stream,
        Err(error) => {
            tracing::warn!(%client_address, %error, "cannot register an API connection");
            return;
        }
    };
    let Some(connection) = table.admit_connection(client_address.ip()) else {
        tracing::debug!(%client_address, "a connection limit of the API is reached");
        return;
    };
    let handler = handler.clone();
    tokio::spawn(async move {
        if let Err(error) = handler.serve_connection(stream, &connection).await {
            tracing::debug!(%client_address, %error, "an API connection failed");
        }
        connection.remove_entry();
        drop(descriptor_permit);
    });
}
