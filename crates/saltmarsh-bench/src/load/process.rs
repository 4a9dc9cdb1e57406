//! The load generator processes of `run`: one per region, as on several machines. Each has its own
//! limit on open files, and none delays the emulator's threads through a shared memory map.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use super::LoadGenerator;
use crate::channel::{open_supervisor_socket, receive_messages, send_message};
use crate::clock::RunClock;
use crate::interrupt::request_interrupt;
use crate::network::Network;
use crate::workload::Workload;

const MAX_PROCESS_COUNT: usize = 8;

#[derive(Debug, clap::Args)]
pub struct GeneratorOptions {
    /// The cores to run on [default: all].
    #[arg(long = "core")]
    cores: Vec<usize>,
    network_directory: PathBuf,
    output_directory: PathBuf,
    /// The ingress validators.
    validators: Vec<usize>,
}

/// Between the two events, the supervisor sends the start time in Unix milliseconds.
#[derive(Serialize, Deserialize)]
enum GeneratorEvent {
    Connected { signing_time: Duration },
    Finished { history_file: PathBuf },
}

fn count_processes(workload: &Workload) -> usize {
    workload.get_region_count().min(MAX_PROCESS_COUNT)
}

fn set_affinity(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// Returns `core_count` cores per generator, and confines this thread and its later children to the rest.
pub fn reserve_generator_cores(
    workload: &Workload,
    core_count: NonZeroUsize,
) -> Result<Vec<usize>> {
    let affinity = sched_getaffinity(None)?;
    let mut cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core)));
    let reserved_count = core_count.get().saturating_mul(count_processes(workload));
    ensure!(
        reserved_count < cores.len(),
        "--generator-cores {core_count} reserves {reserved_count} cores, but only {} are available",
        cores.len()
    );
    set_affinity(&cores.split_off(reserved_count))?;
    Ok(cores)
}

pub fn run_generator(options: &GeneratorOptions) -> Result<()> {
    if !options.cores.is_empty() {
        set_affinity(&options.cores)?;
    }
    let network = Network::open(&options.network_directory, None, &[])?;
    let load = LoadGenerator::new(&network, options.validators.iter().copied().collect())?;
    load.connect_clients();
    let (socket, signing_time) = (open_supervisor_socket()?, load.estimate_signing_time());
    send_message(&socket, &GeneratorEvent::Connected { signing_time })?;
    let mut messages = receive_messages::<u64>(socket.try_clone()?);
    let clock = RunClock::new(
        messages
            .next()
            .context("the supervisor sent no start time")?,
    );
    std::thread::spawn(move || {
        // No further message follows, so this waits for the supervisor's exit.
        messages.next();
        request_interrupt();
    });
    let history_file = load.run(clock, &options.output_directory)?;
    Ok(send_message(
        &socket,
        &GeneratorEvent::Finished { history_file },
    )?)
}

/// Dropping it kills the process.
pub struct GeneratorProcess {
    child: Child,
    socket: UnixStream,
    events: Box<dyn Iterator<Item = GeneratorEvent>>,
}

impl GeneratorProcess {
    /// Divides `cores` among the processes. If it is empty, they are not pinned.
    pub fn start_all(
        network: &Network,
        output_directory: &Path,
        cores: &[usize],
    ) -> Result<Vec<Self>> {
        let mut core_groups =
            cores.chunks((cores.len() / count_processes(&network.workload)).max(1));
        let mut groups: BTreeMap<usize, BTreeSet<usize>> = BTreeMap::new();
        for validator in 0..network.workload.network.validators {
            let index = network.workload.get_region(validator) % MAX_PROCESS_COUNT;
            groups.entry(index).or_default().insert(validator);
        }
        let start_process = |validators: BTreeSet<usize>| {
            let (socket, child_socket) = UnixStream::pair()?;
            Ok(Self {
                events: Box::new(receive_messages(socket.try_clone()?)),
                socket,
                child: Command::new("/proc/self/exe")
                    .arg("generator")
                    .args(
                        core_groups
                            .next()
                            .into_iter()
                            .flatten()
                            .map(|core| format!("--core={core}")),
                    )
                    .arg("--")
                    .args([network.layout.directory(), output_directory])
                    .args(validators.iter().map(usize::to_string))
                    .stdin(OwnedFd::from(child_socket))
                    .spawn()?,
            })
        };
        groups.into_values().map(start_process).collect()
    }

    /// Waits until the clients have connected, and returns the time that signing will take.
    pub fn wait_until_connected(&mut self) -> Result<Duration> {
        match self.events.next() {
            Some(GeneratorEvent::Connected { signing_time }) => Ok(signing_time),
            _ => self.build_failure(),
        }
    }

    pub fn start_load(&self, clock: &RunClock) -> Result<()> {
        Ok(send_message(&self.socket, &clock.start_unix_ms())?)
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    pub fn wait_for_history_file(&mut self) -> Result<PathBuf> {
        match self.events.next() {
            Some(GeneratorEvent::Finished { history_file }) => Ok(history_file),
            _ => self.build_failure(),
        }
    }

    fn build_failure<T>(&mut self) -> Result<T> {
        anyhow::bail!("a load generator failed ({})", self.child.wait()?)
    }
}

impl Drop for GeneratorProcess {
    fn drop(&mut self) {
        if let Err(error) = self.child.kill().and_then(|()| self.child.wait()) {
            eprintln!("cannot stop a load generator: {error}");
        }
    }
}
