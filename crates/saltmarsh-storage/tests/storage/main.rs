//! Tests of the public storage interface, by topic.

mod account_index;
mod archive;
mod backfill;
mod block_rate;
mod block_store;
mod block_store_faults;
mod chain;
mod evidence;
mod faults;
mod file_system;
mod pruning;
mod recheck;
mod reference_index;
mod restarts;
mod snapshots;
mod wal;
