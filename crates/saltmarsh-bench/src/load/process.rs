//! The load generator processes of `run`: one per region, as on several machines. Each has its own
//! limit on open files, and none delays the emulator's threads through a shared memory map.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use super::LoadGenerator;
use crate::channel::{open_supervisor_socket, receive_messages, send_message};
use crate::clock::RunClock;
use crate::interrupt::request_interrupt;
use crate::network::Network;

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

pub fn run_generator(options: &GeneratorOptions) -> Result<()> {
    if !options.cores.is_empty() {
        let mut cores = CpuSet::new();
        options.cores.iter().for_each(|&core| cores.set(core));
        sched_setaffinity(None, &cores)?;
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
    /// Pins each process to `core_count` cores, which overlap only if the machine has too few.
    pub fn start_all(
        network: &Network,
        output_directory: &Path,
        core_count: Option<NonZeroUsize>,
    ) -> Result<Vec<Self>> {
        let allowed_cores = sched_getaffinity(None)?;
        let mut core_arguments = (0..CpuSet::MAX_CPU)
            .filter(|&core| allowed_cores.is_set(core))
            .map(|core| format!("--core={core}"))
            .cycle();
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
                        core_arguments
                            .by_ref()
                            .take(core_count.map_or(0, usize::from)),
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
