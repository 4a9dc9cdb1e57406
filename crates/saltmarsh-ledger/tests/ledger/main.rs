//! Tests of the ledger's public interface.

mod admission;
mod authority;
mod block_path;
mod checkpoints;
mod entries;
mod execution;
mod fixture;
mod governance;
mod guards;
mod hash_scheme;
mod history;
mod holds;
mod incarnations;
mod large_blocks;
mod mempool;
mod omission;
mod random_chains;
mod restrictions;
mod suspension;
mod transfer_options;
mod validation;
mod vectors;
