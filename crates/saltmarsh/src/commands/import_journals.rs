//! `saltmarsh import-journals`: adds the references of earlier payment files to the payment record.

use std::path::PathBuf;

use anyhow::Result;

use super::transfer::OutboxArguments;
use crate::connection::ConnectionArguments;
use crate::payment_file::import_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directories with FILE.csv.journal files. Subdirectories are not searched
    #[arg(required = true, value_name = "DIRECTORY")]
    directories: Vec<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let participant = arguments.connection.build_participant()?;
    // An import pays nothing, so it needs no complete history.
    let outbox_arguments = OutboxArguments {
        accept_pruned_history: Some(participant.client().get_finalized_height().await?),
    };
    let outbox = outbox_arguments.open_outbox(&participant).await?;
    for directory in &arguments.directories {
        let journal_count = import_directory(&outbox, &participant, directory).await?;
        print_line!(
            "Imported {journal_count} journals from {}",
            directory.display()
        )?;
    }
    Ok(outbox.close().await?)
}
