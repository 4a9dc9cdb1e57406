//! Canonical formats of the Saltmarsh network, and offline proof verification.
//!
//! Every signed or hashed value has exactly one encoding: decoding followed by encoding
//! reproduces the input. This crate uses no network, file system or clock.

pub mod codec;
pub mod json;
#[cfg(feature = "testing")]
pub mod testing;

mod account_restrictions;
mod approval_incarnation;
mod authority;
mod balance_change;
mod batch;
mod block;
mod certificate;
mod cursor;
mod descriptor;
mod entry;
mod entry_values;
mod evidence;
mod genesis;
mod governance;
mod header;
mod hold;
mod ids;
mod json_files;
mod operation;
mod parameters;
mod profile;
mod proof;
mod receipt;
mod restart;
mod rules;
mod salted_tree;
mod state;
mod token_bucket;
mod transfer;
mod validator_change;
mod validator_set;
mod version;
mod vote;

pub use account_restrictions::*;
pub use approval_incarnation::*;
pub use authority::*;
pub use balance_change::*;
pub use batch::*;
pub use block::*;
pub use certificate::*;
pub use codec::{Decode, DecodeError, Encode, Reader};
pub use cursor::*;
pub use descriptor::*;
pub use entry::*;
pub use entry_values::*;
pub use evidence::*;
pub use genesis::*;
pub use governance::*;
pub use header::*;
pub use hold::*;
pub use ids::*;
pub use json_files::ExportedValidatorSet;
pub use operation::*;
pub use parameters::*;
pub use profile::*;
pub use proof::*;
pub use receipt::*;
pub use restart::*;
pub use rules::*;
pub use salted_tree::*;
pub use saltmarsh_crypto::Digest;
pub use state::*;
pub use token_bucket::{RateLimit, TokenBucket};
pub use transfer::*;
pub use validator_change::*;
pub use validator_set::*;
pub use version::*;
pub use vote::*;
