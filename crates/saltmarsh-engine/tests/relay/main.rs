//! Relays and mempools around one ledger, whose blocks the tests choose.

mod delivery;
mod faulty_peers;
mod flow_control;
mod network;
mod recovery;
mod service;
