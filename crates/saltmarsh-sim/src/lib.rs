//! A deterministic simulator of a whole network. `docs/testing.md` is its manual.
//!
//! [`Cluster`] runs the engine's components in virtual time under a script's control, and panics
//! as soon as a promise is violated.

mod checker;
mod cluster;
mod coverage;
mod payload;
mod scheme;
mod trace;

pub use checker::ChainModel;
pub use cluster::{
    Cluster, ClusterConfig, DiskFault, Envelope, FilterAction, FilterId, LinkState, NodeIndex,
    SentMessage,
};
pub use coverage::Coverage;
pub use payload::{Lane, Payload};
pub use scheme::get_schemes;
