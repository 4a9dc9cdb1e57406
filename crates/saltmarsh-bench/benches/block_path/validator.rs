//! One validator's process: the node, the threads that fill its mempool while it leads, and the report.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use procfs::process::Process;
use saltmarsh_api::files::read_secret_key;
use saltmarsh_bench::usage::{ThreadMeter, ThreadTimes};
use saltmarsh_crypto::Signature;
use saltmarsh_devnet::NetworkLayout;
use saltmarsh_engine::{Now, Services};
use saltmarsh_ledger::Source;
use saltmarsh_node::{HookContext, NodeConfig, NodeHooks, read_clocks, start_node_with_hooks};
use saltmarsh_types::{ExecutedBlock, ParticipantId, ValidatorId};

use crate::Options;
use crate::scheme::CONSTANT_MESSAGE;
use crate::traffic::Traffic;

const GENERATOR_THREAD_NAME: &str = "generator";
const GENERATOR_THREAD_COUNT: u64 = 3;
const BATCHES_PER_INSERTION: u64 = 64;
/// The generators drop the load that would exceed this backlog, in blocks.
const MAX_BACKLOG_BLOCKS: usize = 3;
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// It replaces the relay's wake-up for a full block.
const TICK_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
struct State {
    services: OnceLock<Arc<Services>>,
    is_leader: AtomicBool,
    /// A validator that starts under load would spend the measured time in catch-up.
    have_all_voted: AtomicBool,
    is_stopping: AtomicBool,
    transfer_count: AtomicU64,
    /// From the timestamp of each block to its finalization.
    latencies_ms: Mutex<Vec<u64>>,
}

struct Hooks(Arc<State>);

impl NodeHooks for Hooks {
    fn handle_start(&self, _own_id: ValidatorId, services: &Arc<Services>) {
        self.0.services.get_or_init(|| services.clone());
    }

    fn get_tick_interval(&self) -> Option<Duration> {
        Some(TICK_INTERVAL)
    }

    fn handle_consensus_tick(&self, context: &mut HookContext<'_>) {
        let consensus = context.validator.get_consensus();
        let is_leader = consensus.is_some_and(|consensus| consensus.is_leader());
        self.0.is_leader.store(is_leader, Ordering::Relaxed);
        let mut peers = context.validator.list_peers().into_iter();
        if is_leader && peers.all(|(_, peer)| peer.latest_vote_view.is_some()) {
            self.0.have_all_voted.store(true, Ordering::Relaxed);
        }
    }

    fn observe_finalized_block(&self, now: Now, block: &ExecutedBlock) {
        let header = &block.header;
        (self.0.transfer_count).store(header.total_transfer_count, Ordering::Relaxed);
        let latency_ms = now.unix_ms.saturating_sub(header.timestamp_ms);
        self.0.latencies_ms.lock().push(latency_ms);
    }
}

pub fn run_validator(options: &Options, directory: &Path) -> Result<()> {
    let layout = NetworkLayout::new(directory);
    let sign_constant = |participant| -> Result<Signature> {
        let key = read_secret_key(&layout.get_participant_key_file(ParticipantId(participant)))?;
        Ok(key.sign(CONSTANT_MESSAGE))
    };
    let signatures = (0..options.participants).map(sign_constant);
    let signatures = signatures.collect::<Result<Vec<_>>>()?;
    let config = NodeConfig::load(&layout.get_node_config_file(options.validator_index))?;
    let state = Arc::new(State::default());
    let node = start_node_with_hooks(config, Hooks(state.clone()))?;
    let report = thread::scope(|scope| {
        for _ in 0..GENERATOR_THREAD_COUNT {
            let builder = thread::Builder::new().name(GENERATOR_THREAD_NAME.to_owned());
            builder.spawn_scoped(scope, || generate_load(options, &signatures, &state))?;
        }
        let report = measure_validator(options, &state);
        state.is_stopping.store(true, Ordering::Relaxed);
        report
    });
    // The others end their measurements slightly later.
    thread::sleep(Duration::from_millis(500));
    node.stop()?;
    println!("{}", report?);
    Ok(())
}

fn generate_load(options: &Options, signatures: &[Signature], state: &State) {
    let services = state.services.get().expect("the node has started");
    let mut traffic = Traffic::new(options, signatures);
    let transfer_count = GENERATOR_THREAD_COUNT * BATCHES_PER_INSERTION * options.batch_size as u64;
    let interval = Duration::from_secs(transfer_count) / options.transfers_per_s as u32;
    let validators = services.genesis.validator_set();
    let max_backlog = MAX_BACKLOG_BLOCKS * validators.get_max_block_transfers();
    let mut due_at = Instant::now();
    while !state.is_stopping.load(Ordering::Relaxed) {
        due_at += interval;
        thread::sleep(due_at.saturating_duration_since(Instant::now()));
        if state.is_leader.load(Ordering::Relaxed)
            && state.have_all_voted.load(Ordering::Relaxed)
            && services.mempool.get_statistics().eligible.transfer_count < max_backlog
        {
            let now_ms = read_clocks().unix_ms;
            let batches = (0..BATCHES_PER_INSERTION).map(|_| traffic.generate_batch(now_ms));
            let batches: Vec<_> = batches.collect();
            (services.mempool).receive_batches(&batches, Source::Peer, now_ms);
        }
    }
}

/// Returns the validator's line of the report.
fn measure_validator(options: &Options, state: &State) -> Result<String> {
    let count_transfers = || state.transfer_count.load(Ordering::Relaxed);
    let deadline = Instant::now() + START_TIMEOUT;
    while count_transfers() == 0 {
        ensure!(Instant::now() < deadline, "no transfer became final");
        thread::sleep(TICK_INTERVAL);
    }
    thread::sleep(WARM_UP_DURATION);

    let (process, mut meter) = (Process::myself()?, ThreadMeter::default());
    meter.add_sample(&process, &mut ThreadTimes::new())?;
    let initial_count = count_transfers();
    state.latencies_ms.lock().clear();
    thread::sleep(Duration::from_secs(options.duration_s));
    let mut times = ThreadTimes::new();
    meter.add_sample(&process, &mut times)?;
    let transfer_count = count_transfers() - initial_count;
    let mut latencies_ms = state.latencies_ms.lock().clone();
    latencies_ms.sort_unstable();

    times.remove(GENERATOR_THREAD_NAME);
    let total_us: u64 = times.values().map(|time| time.computing_us).sum();
    let mut line = format!(
        "{} transfers_per_s={} blocks={} max_ms={} p50_ms={} peak_rss_mb={} total_us={:.3}",
        match state.is_leader.load(Ordering::Relaxed) {
            true => "leader",
            false => "voter ",
        },
        transfer_count / options.duration_s,
        latencies_ms.len(),
        latencies_ms.last().context("no block became final")?,
        latencies_ms[latencies_ms.len() / 2],
        process.status()?.vmhwm.unwrap_or(0) / 1024,
        total_us as f64 / transfer_count as f64,
    );
    for (name, time) in times {
        if 100 * time.computing_us >= total_us {
            let time_us = time.computing_us as f64 / transfer_count as f64;
            line += &format!(" {name}={time_us:.3}");
        }
    }
    Ok(line)
}
