//! Finality proofs and their offline verification, as specified in `docs/reference/proof-format.md`.
//!
//! A decoded [`Proof`] or [`Claims`] is untrusted. Only the `Verified*` types, which have no public
//! constructor other than verification, hold authenticated values.

mod anchor;
mod builder;
mod claims;
mod error;
mod file;
mod hold_results;
pub(crate) mod multiproof;
mod range;
mod transition;
mod verified;
mod verified_range;
mod verify;

pub use anchor::*;
pub use builder::*;
pub use claims::*;
pub use error::*;
pub use file::*;
pub use hold_results::HoldResult;
pub use multiproof::build_tree_multiproof;
pub use range::*;
pub use transition::*;
pub use verified::*;
pub use verified_range::*;
pub use verify::*;
