//! The open-loop load generator: no request waits for an earlier one.

mod attempts;
mod audit;
mod clients;
mod feed;
mod holds;
mod process;
mod reads;
mod signer;
mod submit;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use procfs::process::Process;
use saltmarsh_client::{Client, ClientError, TransportError};
use saltmarsh_types::ValidatorId;
use tokio::runtime::{Handle, Runtime};
use tokio_util::task::TaskTracker;

pub use process::{GeneratorOptions, GeneratorProcess, reserve_generator_cores, run_generator};

use self::clients::Clients;
use self::reads::ReadTargets;
use self::signer::BatchSigner;
use crate::clock::{RunClock, to_seconds};
use crate::history::{MachineUsage, Record, Recorder, Role};
use crate::interrupt::check_interrupt;
use crate::network::Network;
use crate::usage::{CoreTicks, ThreadMeter, ThreadTimes};
use crate::workload::Workload;

/// Few threads wake each other less often, which leaves more CPU time to local validators.
const READS_PER_S_PER_THREAD: f64 = 4000.0;
const BATCHES_PER_S_PER_SHARD: f64 = 20_000.0;
const TRANSFERS_PER_S_PER_SHARD: f64 = 200_000.0;
const FEED_CONSUMERS_PER_THREAD: usize = 100;
const MAX_WORKER_THREADS: usize = 16;
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct LoadGenerator<'a> {
    network: &'a Network,
    signer: Arc<BatchSigner>,
    clients: Arc<Clients>,
    /// For reads.
    runtime: Runtime,
    /// Each has one thread, which schedules and submits the batches of some participants.
    _shards: Vec<Runtime>,
}

/// The state that all requests of a run share.
struct Session {
    workload: Workload,
    signer: Arc<BatchSigner>,
    clients: Arc<Clients>,
    clock: RunClock,
    recorder: Recorder,
    tasks: TaskTracker,
    read_targets: Mutex<ReadTargets>,
    /// The highest height in any response.
    max_height: AtomicU64,
}

impl<'a> LoadGenerator<'a> {
    /// The generator sends the reads of `validators`, and the batches of the participants whose
    /// first batch names one of them.
    pub fn new(network: &'a Network, validators: BTreeSet<usize>) -> Result<Self> {
        let signer = Arc::new(BatchSigner::new(network, validators)?);
        let traffic = &network.workload.traffic;
        let read_thread_count =
            2 + ((traffic.reads_per_s + traffic.proofs_per_s) / READS_PER_S_PER_THREAD) as usize;
        let runtime = create_runtime("load", read_thread_count.min(MAX_WORKER_THREADS))?;
        let shards = (0..count_shards(&network.workload)).map(|_| create_runtime("load", 1));
        let shards = shards.collect::<Result<Vec<_>>>()?;
        let handles = shards.iter().map(|shard| shard.handle().clone()).collect();
        Ok(Self {
            network,
            clients: Arc::new(Clients::new(network, &signer, handles)?),
            signer,
            runtime,
            _shards: shards,
        })
    }

    /// Waits until the clients have connected. It precedes [`Self::run`].
    pub fn connect_clients(&self) {
        self.runtime.block_on(self.clients.connect_all());
    }

    /// Returns how long before the start [`Self::run`] should be called.
    fn estimate_signing_time(&self) -> Duration {
        self.signer.estimate_signing_time()
    }

    /// Sends the load, waits for the results, audits the ledger, and returns the history file.
    pub fn run(&self, clock: RunClock, output_directory: &Path) -> Result<PathBuf> {
        let workload = &self.network.workload;
        // Pages arrive with the acknowledgements, whose measured latency must not include parsing them.
        let feed_thread_count = 1 + self.clients.feed_consumers.len() / FEED_CONSUMERS_PER_THREAD;
        let feed_runtime = create_runtime("feed", feed_thread_count)?;
        let recorder = self.network.create_recorder(
            output_directory,
            Role::Load,
            &self.signer.validators,
            &clock,
        )?;
        recorder.append_record(Record::Clients(self.clients.counts));
        self.clients.attempts.start_run(clock, recorder.clone());
        let session = Arc::new(Session {
            workload: workload.clone(),
            signer: self.signer.clone(),
            clients: self.clients.clone(),
            clock,
            recorder,
            tasks: TaskTracker::new(),
            read_targets: Mutex::default(),
            max_height: AtomicU64::new(0),
        });
        std::thread::scope(|scope| {
            let batches = self.signer.start_signing(scope, clock.start_unix_ms());
            let dispatch_token = session.tasks.token();
            scope.spawn(|| {
                let _dispatch_token = dispatch_token;
                session.distribute_batches(batches)
            });
            self.runtime.block_on(async {
                tokio::select! {
                    () = session.run_requests(feed_runtime.handle()) => check_interrupt(),
                    error = wait_for_interrupt() => error,
                }
            })
        })?;
        session.recorder.finish()
    }
}

impl Session {
    async fn run_requests(self: &Arc<Self>, feed_runtime: &Handle) {
        self.consume_feeds_during(self.send_load(), feed_runtime)
            .await;
        eprintln!(
            "auditing the ledger at {:.1} s",
            to_seconds(self.clock.get_time_us())
        );
        self.audit_ledger().await;
    }

    async fn send_load(self: &Arc<Self>) {
        tokio::join!(
            self.dispatch_reads(),
            self.dispatch_proof_requests(),
            async {
                if let Err(error) = self.measure_load_period().await {
                    eprintln!("cannot read the resource use of the load generator: {error}");
                }
            }
        );
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Records what this process and its machine use, and returns at the end of the load period.
    async fn measure_load_period(&self) -> Result<()> {
        let mut meter = ThreadMeter::default();
        let mut read_usage = |start_ticks| -> Result<_> {
            let mut threads = ThreadTimes::new();
            meter.add_sample(&Process::myself()?, &mut threads)?;
            Ok((threads, CoreTicks::read_since(start_ticks)?))
        };
        let sleep_until = |time_us| tokio::time::sleep(self.clock.get_duration_until(time_us));
        sleep_until(0).await;
        let start = read_usage(CoreTicks::default());
        sleep_until(self.workload.get_duration_us()).await;
        let (threads, ticks) = read_usage(start?.1)?;
        self.recorder
            .append_record(Record::GeneratorThreads(threads));
        self.recorder.append_record(Record::Machine(MachineUsage {
            ticks,
            mtu_bytes: None,
        }));
        Ok(())
    }

    /// The client is in the region of `validator`, if this generator is.
    fn pin_validator(&self, validator: usize) -> Client {
        self.clients
            .get_reader(self.workload.get_region(validator))
            .pin_validator(ValidatorId(validator as u32))
    }
}

fn create_runtime(name: &str, thread_count: usize) -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count.min(count_cores()))
        .thread_name(name)
        .enable_all()
        .build()?)
}

fn count_shards(workload: &Workload) -> usize {
    let traffic = &workload.traffic;
    let rates = workload.phases.iter().map(|phase| phase.transfers_per_s);
    let transfers_per_s = rates.fold(0.0, f64::max);
    let load = transfers_per_s / traffic.batch_size.mean / BATCHES_PER_S_PER_SHARD
        + transfers_per_s / TRANSFERS_PER_S_PER_SHARD;
    let mut shard_count = 2 + load as usize;
    if traffic.verify_acknowledgements {
        // Every participant verifies a new block's certificate at the same time.
        shard_count = shard_count.max(
            MAX_WORKER_THREADS.min(workload.network.participants as usize)
                / workload.get_region_count().min(2),
        );
    }
    shard_count.min(MAX_WORKER_THREADS).min(count_cores())
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

async fn wait_for_interrupt() -> Result<()> {
    loop {
        check_interrupt()?;
        tokio::time::sleep(INTERRUPT_POLL_INTERVAL).await;
    }
}

/// Returns a label without request-specific details, so that equal errors can be counted.
fn classify_error(error: &ClientError) -> String {
    match error {
        ClientError::Api { response, .. } => response.code.to_string(),
        ClientError::Transport { cause, .. } => classify_transport_error(cause).into(),
        ClientError::Timeout { .. } => "timeout".into(),
        other => other.to_string(),
    }
}

fn classify_transport_error(error: &TransportError) -> &'static str {
    match error {
        TransportError::Connect { .. } => "connect_failed",
        TransportError::Cancelled => "cancelled",
        _ => "stream_failed",
    }
}
