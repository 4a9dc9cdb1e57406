//! Measures the block path alone: from the leader's mempool to every validator's block store.
//!
//! The validators are real processes with real connections and syncs. There are no clients: the leader's
//! process generates the batches. Each validator prints its CPU time per final transfer, by thread.

mod scheme;
mod traffic;
mod validator;

use std::process::Command;

use anyhow::{Result, ensure};
use clap::Parser;
use saltmarsh_devnet::{NetworkSpec, generate_network};
use saltmarsh_types::{Profile, ProtocolVersion};

/// The allocator of the validator's program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 4)]
    validators: usize,
    #[arg(long, default_value_t = 64)]
    participants: u32,
    #[arg(long, default_value_t = 2_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 1)]
    batch_size: usize,
    #[arg(long, default_value_t = 300_000)]
    transfers_per_s: u64,
    /// The measured time, which follows a warm-up.
    #[arg(long, default_value_t = 6)]
    duration_s: u64,
    /// Overrides the value of the `high-throughput` profile.
    #[arg(long)]
    max_block_transfers: Option<u64>,
    /// Runs one validator of the network in this directory.
    #[arg(long, hide = true)]
    network_directory: Option<std::path::PathBuf>,
    #[arg(long, hide = true, default_value_t = 0)]
    validator_index: usize,
    /// `cargo bench` passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    scheme::register_constant_message_scheme();
    let options = Options::parse();
    match &options.network_directory {
        Some(directory) => validator::run_validator(&options, directory),
        None => run_network(&options),
    }
}

fn run_network(options: &Options) -> Result<()> {
    // The system's temporary directory can be a tmpfs, on which a sync costs nothing.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let mut spec = NetworkSpec {
        protocol_version: ProtocolVersion::V5,
        participant_count: options.participants,
        account_count: options.accounts,
        initial_balance: 10_000_000_000,
        ..NetworkSpec::new(directory.path(), options.validators)
    };
    let parameters = &mut spec.parameters;
    *parameters = parameters.apply_profile(Some(Profile::HighThroughput), spec.protocol_version);
    // Only the machine limits the rate.
    parameters.max_payload_bytes_per_s = 1_000_000_000;
    parameters.max_accounts = parameters.max_accounts.max(options.accounts.into());
    if let Some(transfer_count) = options.max_block_transfers {
        parameters.max_block_transfers = transfer_count;
    }
    let _network = generate_network(&spec)?;
    let mut processes = Vec::new();
    for index in 0..options.validators {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1));
        command.arg("--network-directory").arg(directory.path());
        processes.push(command.arg(format!("--validator-index={index}")).spawn()?);
    }
    let statuses: Vec<_> = processes.iter_mut().map(|child| child.wait()).collect();
    for (index, status) in statuses.into_iter().enumerate() {
        ensure!(status?.success(), "validator {index} failed");
    }
    Ok(())
}
