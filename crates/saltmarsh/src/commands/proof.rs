//! `saltmarsh proof`: downloads a proof, verifies it and writes it to a file.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_api::{BundleRequest, ClaimRequest, MAX_BUNDLE_CLAIMS};
use saltmarsh_types::{AccountId, BatchKey, Height};

use super::batch::BatchArguments;
use crate::connection::ConnectionArguments;
use crate::output_file::write_proof_output;
use crate::parsers::parse_signer;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    subject: Subject,
    /// The proof file to write
    #[arg(
        long,
        short,
        global = true,
        default_value = "proof.bin",
        value_name = "FILE"
    )]
    output: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// Prove one transfer and its outcome
    Transfer {
        #[command(flatten)]
        batch: BatchArguments,
        /// The transfer's index in its batch
        #[arg(long, default_value_t = 0)]
        index: u16,
    },
    /// Prove a batch's content and all its outcomes
    Batch(BatchArguments),
    /// Prove block headers. A proof of two heights links them for `verify --pin`
    Block {
        #[arg(required = true)]
        heights: Vec<Height>,
    },
    /// Prove balances at the latest certified checkpoint
    Balance {
        #[arg(required = true)]
        accounts: Vec<AccountId>,
    },
    /// Prove any combination of claims with one certificate
    Bundle(BundleArguments),
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct BundleArguments {
    /// A transfer to prove (repeatable)
    #[arg(long, value_parser = parse_transfer_claim, value_name = "PARTICIPANT:BATCH_ID:INDEX")]
    transfer: Vec<ClaimRequest>,
    /// A batch to prove (repeatable)
    #[arg(long, value_parser = parse_batch_key, value_name = "PARTICIPANT:BATCH_ID")]
    batch: Vec<BatchKey>,
    /// A block header to prove (repeatable)
    #[arg(long, value_name = "HEIGHT")]
    block: Vec<Height>,
    /// A balance to prove (repeatable)
    #[arg(long, value_name = "ACCOUNT")]
    balance: Vec<AccountId>,
    /// Further claims, as the JSON body of POST /v1/proofs
    #[arg(long, value_name = "FILE")]
    claims_file: Option<PathBuf>,
}

impl BundleArguments {
    pub fn into_claims(self) -> Result<Vec<ClaimRequest>> {
        let mut claims = self.transfer;
        claims.extend(self.batch.into_iter().map(ClaimRequest::for_batch));
        claims.extend(self.block.into_iter().map(claim_block));
        claims.extend(self.balance.into_iter().map(claim_balance));
        if let Some(path) = self.claims_file {
            claims.extend(read_json_document::<BundleRequest>(&path)?.claims);
        }
        Ok(claims)
    }
}

fn claim_block(height: Height) -> ClaimRequest {
    ClaimRequest::Block { height }
}

fn claim_balance(account: AccountId) -> ClaimRequest {
    ClaimRequest::Balance { account }
}

fn parse_batch_key(text: &str) -> Result<BatchKey> {
    let (participant, batch_id) = text
        .rsplit_once(':')
        .context("expected PARTICIPANT:BATCH_ID")?;
    Ok(BatchKey {
        participant: parse_signer(participant)?,
        id: batch_id.parse()?,
    })
}

fn parse_transfer_claim(text: &str) -> Result<ClaimRequest> {
    let (key, index) = text
        .rsplit_once(':')
        .and_then(|(key, index)| Some((key, index.parse().ok()?)))
        .context("expected PARTICIPANT:BATCH_ID:INDEX")?;
    Ok(ClaimRequest::for_transfer(parse_batch_key(key)?, index))
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let connection = &arguments.connection;
    let claims = match arguments.subject {
        Subject::Transfer { batch, index } => vec![ClaimRequest::for_transfer(
            batch.get_key(connection)?,
            index,
        )],
        Subject::Batch(batch) => vec![ClaimRequest::for_batch(batch.get_key(connection)?)],
        Subject::Block { heights } => heights.into_iter().map(claim_block).collect(),
        Subject::Balance { accounts } => accounts.into_iter().map(claim_balance).collect(),
        Subject::Bundle(bundle) => bundle.into_claims()?,
    };
    ensure!(
        (1..=MAX_BUNDLE_CLAIMS).contains(&claims.len()),
        "the claim count {} is outside the range 1 to {MAX_BUNDLE_CLAIMS}",
        claims.len()
    );
    let proof = connection.build_client()?.get_proof(&claims).await?;
    write_proof_output(&arguments.output, &proof.file)?;
    let header = proof.contents.finalization().header();
    print_line!(
        "Wrote {} ({} bytes), certified at height {} in epoch {}",
        arguments.output.display(),
        proof.file.len(),
        header.height,
        header.epoch
    )
}
