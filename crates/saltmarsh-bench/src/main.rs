//! The `saltmarsh-bench` program.

use std::process::ExitCode;

use clap::Parser;
use saltmarsh_bench::commands::Command;

/// Exit code 1 means that the history check found a violation.
const ERROR_EXIT_CODE: u8 = 2;

fn main() -> ExitCode {
    Command::parse().execute().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ERROR_EXIT_CODE.into()
    })
}
