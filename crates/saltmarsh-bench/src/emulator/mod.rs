//! The emulated WAN: delay, bandwidth and packet loss under real TCP connections.
//!
//! The process moves into a network namespace of its own, which its validators inherit and which
//! ends with them. There, routes lead the addresses of [`address`] into TUN devices. One thread per
//! device holds each packet for as long as [`link`] determines, and writes it back.

mod address;
mod device;
mod forwarder;
mod link;
mod packet;
mod statistics;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use parking_lot::Mutex;

pub use address::{
    get_client_api_url, get_endpoints, get_follower_endpoints, get_source_address,
    get_tls_endpoints,
};
pub use device::enter_network_namespace;
pub use statistics::EmulatorStatistics;

use self::forwarder::Forwarder;
use self::link::LinkModel;
use crate::workload::Links;

/// A flood that fills the 100 Mbit/s links of 8 validators overloads one thread.
const VALIDATORS_PER_THREAD: usize = 2;
const CORES_PER_CLIENT_THREAD: usize = 4;

/// Dropping it stops the forwarding.
pub struct Emulator {
    model: Arc<LinkModel>,
    should_stop: Arc<AtomicBool>,
    threads: Vec<(JoinHandle<()>, Arc<Mutex<EmulatorStatistics>>)>,
    has_realtime_priority: bool,
    reported_drop_count: u64,
}

impl Emulator {
    /// Requires [`enter_network_namespace`].
    pub fn start(links: &Links, validator_count: usize) -> Result<Self> {
        let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = validator_count
            .div_ceil(VALIDATORS_PER_THREAD)
            .min(core_count.div_ceil(2));
        // Client packets depend on the load, and not on the number of validators. Each region can
        // use one thread per direction.
        let client_thread_count =
            (2 * links.region_count()).min(core_count.div_ceil(CORES_PER_CLIENT_THREAD));
        let mut emulator = Self {
            model: Arc::new(LinkModel::new(links, validator_count)),
            should_stop: Arc::default(),
            threads: Vec::new(),
            has_realtime_priority: true,
            reported_drop_count: 0,
        };
        for device in
            device::create_devices(links, validator_count, thread_count, client_thread_count)?
        {
            let statistics = Arc::<Mutex<EmulatorStatistics>>::default();
            let forwarder = Forwarder::new(device, emulator.model.clone());
            let (should_stop, shared_statistics) =
                (emulator.should_stop.clone(), statistics.clone());
            let handle = thread::Builder::new()
                .name("emulator".into())
                .spawn(move || forwarder.run(&should_stop, &shared_statistics))?;
            emulator.has_realtime_priority &= forwarder::set_realtime_priority(&handle);
            emulator.threads.push((handle, statistics));
        }
        Ok(emulator)
    }

    /// Returns the statistics since the previous call.
    pub fn take_statistics(&mut self) -> Result<EmulatorStatistics> {
        let drop_count = device::count_dropped_packets()?;
        let mut total = EmulatorStatistics {
            thread_count: self.threads.len(),
            has_realtime_priority: self.has_realtime_priority,
            sent_packet_counts: self.model.take_sent_packet_counts(),
            overload_drop_count: drop_count
                - std::mem::replace(&mut self.reported_drop_count, drop_count),
            ..EmulatorStatistics::default()
        };
        for (_, statistics) in &self.threads {
            total.add_thread(&std::mem::take(&mut *statistics.lock()));
        }
        Ok(total)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.should_stop.store(true, Ordering::Relaxed);
    }
}
