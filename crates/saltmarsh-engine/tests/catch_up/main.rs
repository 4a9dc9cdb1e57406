//! Catch-up in clusters of complete engines, on in-memory disks and in virtual time.

mod backfill;
mod chain;
mod cluster;
mod disks;
mod faulty_peers;
mod forks;
mod messages;
mod newer_formats;
mod pruning;
mod random_faults;
mod rates;
mod rejoin;
mod restarts;
mod server;
