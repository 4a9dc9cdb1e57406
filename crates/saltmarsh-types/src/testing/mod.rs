//! Test fixtures with publicly known secret keys, enabled by the `testing` feature.
//!
//! Keys, genesis and digests are deterministic. Signatures are as random as their scheme.
//! Every function panics on an invalid argument.

mod authority;
mod chain;
mod model;
mod network;
mod restart;
mod sample;

pub use authority::*;
pub use chain::*;
pub use model::*;
pub use network::*;
pub use restart::*;
pub use sample::*;
