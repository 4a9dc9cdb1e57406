//! `saltmarsh demo`: the main job on a temporary network of validator processes.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use saltmarsh_api::ClaimRequest;
use saltmarsh_client::{Client, Participant, TransferReceipt};
use saltmarsh_devnet::{GeneratedNetwork, NetworkSpec, generate_network};
use saltmarsh_types::{AccountId, ParticipantId, Transfer};
use tokio::task::JoinSet;

use super::verify::verify_with_validators;
use crate::files::create_directory;
use crate::local_network::{listen_for_shutdown, start_cluster};
use crate::output_file::{write_json_output, write_proof_output};

const PARTICIPANT_COUNT: u32 = 4;
const ACCOUNTS_PER_PARTICIPANT: u32 = 250;
const BATCH_COUNT: u32 = 200;
const TRANSFERS_PER_BATCH: u32 = 50;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of validators
    #[arg(long, default_value_t = 4, value_name = "COUNT")]
    validators: usize,
    /// Directory in which to leave proof.bin and validators.json
    #[arg(long, default_value = "demo-output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    create_directory(&arguments.output_directory)?;
    let proof_file = arguments.output_directory.join("proof.bin");
    let validators_file = arguments.output_directory.join("validators.json");
    tokio::select! {
        () = listen_for_shutdown()? => bail!("interrupted"),
        result = run_network(arguments.validators, &proof_file, &validators_file) => result?,
    }
    print_line!(
        "\nAll validators have stopped. Verifying offline:\n  saltmarsh verify {} --validators {}\n",
        proof_file.display(),
        validators_file.display()
    )?;
    verify_with_validators(proof_file, validators_file)
}

async fn run_network(
    validator_count: usize,
    proof_file: &Path,
    validators_file: &Path,
) -> Result<()> {
    let network_directory = tempfile::TempDir::with_prefix("saltmarsh-demo-")
        .context("cannot create a temporary directory")?;
    let network = generate_network(&NetworkSpec {
        participant_count: PARTICIPANT_COUNT,
        account_count: PARTICIPANT_COUNT * ACCOUNTS_PER_PARTICIPANT,
        ..NetworkSpec::new(network_directory.path(), validator_count)
    })?;
    print_line!("Starting {validator_count} validator processes")?;
    let mut cluster = start_cluster(&network.layout).await?;
    let client = Client::from_config_file(network.layout.get_client_config_file())?;
    let receipt = settle_transfers(&client, &network).await?;
    let proof = client
        .get_proof(&[ClaimRequest::for_transfer(receipt.batch_key, receipt.index)])
        .await?;
    write_proof_output(proof_file, &proof.file)?;
    write_json_output(validators_file, network.genesis.validator_set())?;
    print_line!(
        "Wrote {} ({} bytes) and {}",
        proof_file.display(),
        proof.file.len(),
        validators_file.display()
    )?;
    cluster.stop_all();
    Ok(())
}

/// Submits batches at a constant rate, prints their latency, and returns one receipt.
async fn settle_transfers(client: &Client, network: &GeneratedNetwork) -> Result<TransferReceipt> {
    let transfer_count = BATCH_COUNT * TRANSFERS_PER_BATCH;
    print_line!(
        "Submitting {transfer_count} transfers in {BATCH_COUNT} signed batches over {:?}",
        BATCH_INTERVAL * BATCH_COUNT
    )?;
    let started_at = Instant::now();
    let mut tasks = JoinSet::new();
    for batch_index in 0..BATCH_COUNT {
        let signer = batch_index % PARTICIPANT_COUNT;
        let participant = Participant::new(
            client.clone(),
            ParticipantId(signer),
            network.participant_keys[signer as usize].clone(),
        );
        tasks.spawn(settle_batch(
            participant,
            started_at + BATCH_INTERVAL * batch_index,
        ));
    }
    let mut results = tasks
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    results.sort_by_key(|(latency, _)| *latency);
    let [p50, p99, maximum] = [50, 99, 100].map(|percent| {
        results[(results.len() * percent).div_ceil(100) - 1]
            .0
            .as_millis()
    });
    print_line!(
        "Settled {transfer_count} transfers. Latency to a verified acknowledgement: p50 {p50} ms, p99 {p99} ms, max {maximum} ms"
    )?;
    Ok(results[0].1)
}

/// Returns the latency from `scheduled_at`, and the first receipt.
async fn settle_batch(
    participant: Participant,
    scheduled_at: Instant,
) -> Result<(Duration, TransferReceipt)> {
    let signer = participant.id().0;
    let get_account =
        |owner, offset| AccountId(owner % PARTICIPANT_COUNT * ACCOUNTS_PER_PARTICIPANT + offset);
    let transfers: Vec<_> = (0..TRANSFERS_PER_BATCH)
        .map(|index| Transfer {
            payer: get_account(signer, index),
            payee: get_account(signer + 1, index),
            amount: 1250 + u64::from(index),
            reference: None,
            options: Default::default(),
        })
        .collect();
    tokio::time::sleep_until(scheduled_at.into()).await;
    let receipts = participant
        .send_transfers(&transfers)
        .await
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?;
    for receipt in &receipts {
        ensure!(
            receipt.outcome.is_settled(),
            "transfer {} was rejected: {}",
            receipt.cursor,
            receipt.outcome
        );
    }
    Ok((scheduled_at.elapsed(), receipts[0]))
}
