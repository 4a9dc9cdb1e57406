//! `saltmarsh node`: runs one validator until it is signalled or fails.

use std::path::PathBuf;

use anyhow::Result;
use saltmarsh_node::{NoHooks, NodeConfig, init_logging, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    init_logging(&config.log)?;
    Ok(run_node(config, NoHooks)?)
}
