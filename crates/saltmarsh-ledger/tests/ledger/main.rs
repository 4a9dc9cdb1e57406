//! Tests of the ledger's public interface.

mod admission;
mod censorship;
mod checkpoints;
mod execution;
mod fixture;
mod forwarding;
mod governance;
mod guards;
mod load_model;
mod mempool;
mod overload;
mod random_chains;
mod validation;
