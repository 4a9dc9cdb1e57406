//! What the operating system knows about the CPU time of threads, and about the machine.

use std::collections::BTreeMap;
use std::net::{ToSocketAddrs, UdpSocket};

use anyhow::Result;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};

use crate::clock::SECOND;

/// The time of all threads with one name.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadTime {
    pub computing_us: u64,
    /// Runnable, but without a core.
    pub waiting_us: u64,
}

/// Keyed by thread name, without a trailing index.
pub type ThreadTimes = BTreeMap<String, ThreadTime>;

/// The name under which the time of a thread counts if it exits between two samples.
const EXITED_THREADS: &str = "exited";

/// Samples the threads of one process.
#[derive(Default)]
pub struct ThreadMeter {
    last_cpu_us: u64,
    /// By thread ID.
    last_times: BTreeMap<i32, ThreadTime>,
}

impl ThreadMeter {
    /// Adds the increase since the previous sample to `totals`, and returns that of the CPU time.
    pub fn add_sample(&mut self, process: &Process, totals: &mut ThreadTimes) -> ProcResult<u64> {
        let status = process.stat()?;
        let cpu_us = (status.utime + status.stime) * SECOND as u64 / procfs::ticks_per_second();
        let increase_us = cpu_us.saturating_sub(std::mem::replace(&mut self.last_cpu_us, cpu_us));
        let mut remaining_us = increase_us;
        for task in process.tasks()?.flatten() {
            let (Ok(status), Ok(scheduler)) = (task.stat(), task.schedstat()) else {
                continue;
            };
            let time = ThreadTime {
                computing_us: scheduler.sum_exec_runtime / 1000,
                waiting_us: scheduler.run_delay / 1000,
            };
            let last = self.last_times.insert(task.tid, time).unwrap_or_default();
            let name = status
                .comm
                .trim_end_matches(|letter: char| letter == '-' || letter.is_ascii_digit());
            let total = totals.entry(name.into()).or_default();
            let computing_us = time.computing_us.saturating_sub(last.computing_us);
            remaining_us = remaining_us.saturating_sub(computing_us);
            total.computing_us += computing_us;
            total.waiting_us += time.waiting_us.saturating_sub(last.waiting_us);
        }
        totals
            .entry(EXITED_THREADS.into())
            .or_default()
            .computing_us += remaining_us;
        Ok(increase_us)
    }
}

/// The clock ticks of all cores of a machine.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreTicks {
    pub busy: u64,
    pub idle: u64,
    /// The hypervisor ran something else.
    pub steal: u64,
}

impl CoreTicks {
    /// Returns the ticks since the machine started, less `earlier`.
    pub(crate) fn read_since(earlier: Self) -> ProcResult<Self> {
        let time = KernelStats::current()?.total;
        let interrupt_ticks = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
        Ok(Self {
            busy: (time.user + time.nice + time.system + interrupt_ticks)
                .saturating_sub(earlier.busy),
            idle: (time.idle + time.iowait.unwrap_or(0)).saturating_sub(earlier.idle),
            steal: time.steal.unwrap_or(0).saturating_sub(earlier.steal),
        })
    }
}

/// Returns the MTU of the route to the IPv4 `address`. It sends no packet.
pub(crate) fn read_route_mtu(address: impl ToSocketAddrs) -> Result<u32> {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    socket.connect(address)?;
    Ok(rustix::net::sockopt::ip_mtu(&socket)?)
}
