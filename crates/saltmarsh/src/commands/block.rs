//! `saltmarsh block`: a finalized block's header, and optionally its batches.

use anyhow::Result;
use saltmarsh_api::{BlockSelector, ExecutedBatchJson};
use saltmarsh_types::Genesis;

use crate::connection::ConnectionArguments;
use crate::output::{
    OutputArguments, format_amount, format_outcome, format_route, format_signer, format_timestamp,
    print_field,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A height, or `latest`
    #[arg(default_value = "latest")]
    height: BlockSelector,
    /// Include the batches and their outcomes
    #[arg(long)]
    batches: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.connection.build_client()?;
    let block = client
        .get_block(arguments.height, arguments.batches)
        .await?;
    arguments.output.print_result(&block, || {
        let header = &block.header;
        print_field("height", header.height)?;
        print_field("digest", block.digest)?;
        print_field("parent", header.parent)?;
        print_field("timestamp", format_timestamp(header.timestamp_ms))?;
        print_field("epoch", header.epoch)?;
        print_field("view", header.view)?;
        print_field(
            "payload",
            format!(
                "{} receipts, {} bytes",
                header.receipt_count, header.payload_size
            ),
        )?;
        print_field("total transfers", header.total_transfer_count)?;
        print_field("checkpoint height", header.checkpoint_height)?;
        block
            .batches
            .iter()
            .flatten()
            .try_for_each(|executed| print_batch(client.genesis(), executed))
    })
}

fn print_batch(genesis: &Genesis, executed: &ExecutedBatchJson) -> Result<()> {
    let batch = &executed.batch;
    print_line!(
        "\nbatch {} signed by {}",
        batch.batch_id,
        format_signer(batch.participant)
    )?;
    let resolved = batch
        .resolutions
        .iter()
        .flatten()
        .map(|item| &item.transfer);
    let mut transfers = batch.transfers.iter().flatten().chain(resolved);
    executed.outcomes.iter().try_for_each(|&outcome| {
        let description = match transfers.next() {
            Some(&transfer) => format!(
                "{} {}",
                format_amount(genesis, transfer.amount),
                format_route(&transfer.into())
            ),
            None => "operation".into(),
        };
        print_line!("  {description}: {}", format_outcome(outcome))
    })
}
