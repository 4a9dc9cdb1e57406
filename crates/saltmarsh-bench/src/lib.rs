//! The workload runner: real validator processes, seeded traffic through the public API, injected
//! faults, and a check of the recorded history. `docs/developers/benchmarking.md` is its manual.

pub mod check;
pub mod clock;
pub mod commands;
pub mod emulator;
pub mod history;
pub mod report;
pub mod traffic;
pub mod usage;
pub mod workload;

mod channel;
mod files;
mod host;
mod interrupt;
mod load;
mod network;
mod random;
mod validator;
