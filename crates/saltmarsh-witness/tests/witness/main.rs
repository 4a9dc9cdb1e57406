//! Tests of the independent verifiers and of the checker.

mod altered_records;
mod altered_version_5;
mod vectors;
