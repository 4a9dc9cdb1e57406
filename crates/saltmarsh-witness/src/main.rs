//! The command line of the recorder and checker.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use saltmarsh_witness::check::download::download_ledger;
use saltmarsh_witness::check::{CheckOptions, check_record};
use saltmarsh_witness::event::Record;
use saltmarsh_witness::network::{Network, load_genesis};
use saltmarsh_witness::record::{RecordOptions, record_run};

const RECORD_FILE: &str = "record.bin";
const VIOLATION_EXIT_CODE: u8 = 1;
const INCONCLUSIVE_EXIT_CODE: u8 = 2;

#[derive(Args)]
struct Directories {
    /// The output of `saltmarsh devnet` or `saltmarsh-bench generate`
    network_directory: PathBuf,
    /// The directory of record.bin and ledger.bin
    #[arg(long)]
    output_directory: PathBuf,
}

/// Records what clients send and receive, and checks the record against the guarantees
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Drive load against a running network, and write record.bin
    Record {
        #[command(flatten)]
        directories: Directories,
        #[command(flatten)]
        options: RecordOptions,
    },
    /// Download ledger.bin unless it exists, and check the record; exit with 1 on a violation and 2 if inconclusive
    Check {
        #[command(flatten)]
        directories: Directories,
        #[command(flatten)]
        options: CheckOptions,
        /// How long to retry one block that no validator serves
        #[arg(long, default_value_t = 120)]
        download_timeout_s: u32,
    },
}

async fn run_command(command: Command) -> Result<u8> {
    match command {
        Command::Record {
            directories:
                Directories {
                    network_directory,
                    output_directory,
                },
            options,
        } => {
            let network = Network::load(&network_directory)?;
            std::fs::create_dir_all(&output_directory)
                .with_context(|| format!("cannot create {}", output_directory.display()))?;
            record_run(network, &output_directory.join(RECORD_FILE), options).await?;
            Ok(0)
        }
        Command::Check {
            directories:
                Directories {
                    network_directory,
                    output_directory,
                },
            options,
            download_timeout_s,
        } => {
            let genesis = load_genesis(&network_directory)?;
            let record = Record::load(&output_directory.join(RECORD_FILE))?;
            ensure!(
                record.info.network_id == genesis.network_id,
                "the record is not of the network in {}",
                network_directory.display()
            );
            // The ledger of a record that still grows must not be reused for the complete one.
            let is_complete = record.end.is_some();
            let ledger_path = output_directory.join(if is_complete {
                "ledger.bin"
            } else {
                "interim-ledger.bin"
            });
            if !is_complete || !ledger_path.exists() {
                download_ledger(
                    Network::load(&network_directory)?,
                    &record,
                    &ledger_path,
                    Duration::from_secs(download_timeout_s.into()),
                )
                .await?;
            }
            let report = check_record(
                &genesis,
                &record,
                BufReader::new(File::open(ledger_path)?),
                &options,
            )?;
            print!("{report}");
            Ok(if report.has_violation() {
                VIOLATION_EXIT_CODE
            } else if report.has_untested_promise() || !is_complete {
                INCONCLUSIVE_EXIT_CODE
            } else {
                0
            })
        }
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    ExitCode::from(run_command(Command::parse()).await.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        INCONCLUSIVE_EXIT_CODE
    }))
}
