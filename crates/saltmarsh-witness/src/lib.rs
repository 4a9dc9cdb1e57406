//! A client-side recorder and checker of the guarantees in `docs/guarantees.md`.
//!
//! The crate uses only the HTTP API and the documented formats, and shares no code with the
//! validators, so that a bug in their encoding, proofs or ledger cannot confirm itself.

pub mod applications;
pub mod check;
pub mod event;
pub mod format;
pub mod http;
pub mod network;
pub mod record;
