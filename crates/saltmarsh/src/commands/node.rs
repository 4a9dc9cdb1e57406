//! `saltmarsh node` and `saltmarsh follow`: run one validator or follower until it is signalled or fails.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::{env, io};

use saltmarsh_node::{NodeConfig, NodeError, finish_logging, init_logging, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Clone, Copy)]
pub enum Role {
    Validator,
    Follower,
}

/// The exit code follows `sysexits.h`, so that a service manager can tell the causes apart.
pub fn run_command(arguments: Arguments, role: Role) -> ExitCode {
    match run_role(arguments, role) {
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

fn run_role(arguments: Arguments, role: Role) -> saltmarsh_node::Result<()> {
    let config = NodeConfig::load(&arguments.config)?;
    let mismatch = match (role, config.is_follower()) {
        (Role::Validator, true) => Some("has a [[source]], so run it with: saltmarsh follow"),
        (Role::Follower, false) => Some("has no [[source]], from which a follower gets its blocks"),
        _ => None,
    };
    if let Some(reason) = mismatch {
        return Err(NodeError::Config(format!(
            "{} {reason}",
            arguments.config.display()
        )));
    }
    init_logging(&config.log)?;
    run_node(config)
}
