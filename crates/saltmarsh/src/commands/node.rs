//! `saltmarsh node`: runs one validator until it is signalled or fails.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::{env, io};

use saltmarsh_node::{NodeConfig, finish_logging, init_logging, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The exit code follows `sysexits.h`, so that a service manager can tell the causes apart.
pub fn run_command(arguments: Arguments) -> ExitCode {
    match run_validator(arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            if error.needs_new_process() {
                let cause = replace_process();
                finish_logging(Some(format!(
                    "error: cannot start the program again: {cause}"
                )));
            }
            let exit_code = error.get_exit_code();
            finish_logging(Some(format!("error: {:#}", anyhow::Error::from(error))));
            exit_code.into()
        }
    }
}

/// Runs this program again with the same process ID and arguments. Returns only after a failure.
fn replace_process() -> io::Error {
    match env::current_exe() {
        Ok(program) => Command::new(program).args(env::args_os().skip(1)).exec(),
        Err(error) => error,
    }
}

fn run_validator(arguments: Arguments) -> saltmarsh_node::Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    init_logging(&config.log)?;
    run_node(config)
}
