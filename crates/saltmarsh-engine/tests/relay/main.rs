//! Relays and mempools around one ledger, whose blocks the tests choose.

mod delivery;
mod faulty_peers;
mod network;
mod service;
