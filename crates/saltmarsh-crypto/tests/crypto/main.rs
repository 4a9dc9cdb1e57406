//! Tests of signatures, hashes and Merkle trees. `../registry.rs` changes a global, so it has its own process.

mod falcon_backends;
mod falcon_cases;
mod hash;
mod merkle;
mod signatures;
mod vectors;
