//! Busy loops that compete with the validators for CPU time.

use std::thread;

use crate::clock::{RunClock, convert_seconds};
use crate::workload::Contention;

/// Starts threads that sleep until `contention` is due, and end with it or with the process.
pub fn spawn_busy_loops(contention: Contention, clock: RunClock) -> std::io::Result<()> {
    let start_us = convert_seconds(contention.at_s);
    let end_us = start_us + convert_seconds(contention.duration_s);
    for _ in 0..contention.thread_count {
        thread::Builder::new()
            .name("busy-loop".into())
            .spawn(move || {
                thread::sleep(clock.get_duration_until(start_us));
                while clock.get_time_us() < end_us {}
            })?;
    }
    Ok(())
}
