//! Canonical formats of the Saltmarsh network, and offline proof verification.
//!
//! Every signed or hashed value has exactly one encoding: decoding followed by encoding
//! reproduces the input. This crate uses no network, file system or clock.

pub mod codec;

mod batch;
mod block;
mod certificate;
mod evidence;
mod genesis;
mod header;
mod ids;
mod operation;
mod receipt;
mod validator_set;
mod vote;

pub use batch::*;
pub use block::*;
pub use certificate::*;
pub use codec::{Decode, DecodeError, Encode, Reader};
pub use evidence::*;
pub use genesis::*;
pub use header::*;
pub use ids::*;
pub use operation::*;
pub use receipt::*;
pub use saltmarsh_crypto::Digest;
pub use validator_set::*;
pub use vote::*;
