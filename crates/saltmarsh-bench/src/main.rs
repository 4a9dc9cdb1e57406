//! The `saltmarsh-bench` program.

use std::process::ExitCode;

use clap::Parser;
use saltmarsh_bench::commands::Command;

/// Exit code 1 means that the history check found a violation.
const ERROR_EXIT_CODE: u8 = 2;

/// Batches are allocated and freed on different threads, which is slow with the system's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> ExitCode {
    Command::parse().execute().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ERROR_EXIT_CODE.into()
    })
}
