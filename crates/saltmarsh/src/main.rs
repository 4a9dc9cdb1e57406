//! The `saltmarsh` program. Each command is a module of [`commands`].

// These macros panic if the stream is unwritable; `output` has replacements.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod output;
mod output_file;

mod commands;
mod connection;
mod deadline;
mod exit;
mod files;
mod iso20022;
mod keys;
mod local_network;
mod message;
mod parsers;

use std::process::ExitCode;

use clap::Parser;

/// A quantum-safe finality engine for a settlement network.
#[derive(Parser)]
#[command(version, after_help = exit::HELP)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

/// Batches are allocated and freed on different threads, which is slow with the system's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> ExitCode {
    Arguments::parse()
        .command
        .run_command()
        .unwrap_or_else(|error| exit::report_error(&error))
}
