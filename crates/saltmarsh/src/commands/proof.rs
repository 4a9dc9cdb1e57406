//! `saltmarsh proof`: downloads a proof, verifies it and writes it to a file.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use saltmarsh_api::files::read_json_document;
use saltmarsh_api::{BlockSelector, BundleRequest, ClaimRequest, MAX_BUNDLE_CLAIMS};
use saltmarsh_client::{CheckedRange, Client, HoldCursor, RangeEnd, RangeStart};
use saltmarsh_types::{
    AccountId, BatchKey, Cursor, Height, Outcome, ParticipantId, RangeSubject, VerifiedFinalization,
};

use super::batch::BatchArguments;
use crate::connection::ConnectionArguments;
use crate::output_file::write_proof_output;
use crate::parsers::{parse_signer, parse_time_ms};

const HOLD_POLL_INTERVAL: Duration = Duration::from_millis(500);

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
    /// Prove all settled transfers of an account in a range, and its balances (protocol version 5)
    Statement {
        account: AccountId,
        #[command(flatten)]
        range: RangeArguments,
    },
    /// Prove all receipts of a participant in a range (protocol version 5)
    Feed {
        #[arg(value_parser = parse_signer, value_name = "PARTICIPANT")]
        signer: ParticipantId,
        #[command(flatten)]
        range: RangeArguments,
    },
    /// Prove that a batch expired without executing (protocol version 5)
    Expiry(BatchArguments),
    /// Prove a hold's result with all receipts of a feed from the hold to its deadline, which it awaits
    Hold {
        /// The cursor of the receipt with the outcome `held`, as `hold list` prints it
        cursor: HoldCursor,
        /// The owner of its payer or payee [default: the configured participant]
        #[arg(long, value_parser = parse_signer)]
        participant: Option<ParticipantId>,
    },
}

#[derive(clap::Args)]
struct RangeArguments {
    /// The first block. One above --to-height proves only a past balance [default: 0]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<Height>,
    /// The last block
    #[arg(long, required_unless_present = "to_time", value_name = "HEIGHT")]
    to_height: Option<Height>,
    /// Include blocks from this UTC date or RFC 3339 time
    #[arg(long, value_parser = parse_time_ms, conflicts_with = "from_height", value_name = "TIME")]
    from_time: Option<u64>,
    /// Include blocks before this UTC date or RFC 3339 time
    #[arg(long, value_parser = parse_time_ms, conflicts_with = "to_height", value_name = "TIME")]
    to_time: Option<u64>,
}

impl RangeArguments {
    async fn download_proof(&self, client: &Client, subject: RangeSubject) -> Result<CheckedRange> {
        let first_cursor = Cursor::from_height(self.from_height.unwrap_or_default());
        let start = self
            .from_time
            .map_or(RangeStart::Cursor(first_cursor), RangeStart::TimeMs);
        let end = self.to_time.map_or(
            RangeEnd::Height(self.to_height.unwrap_or_default()),
            RangeEnd::TimeMs,
        );
        Ok(client.get_range_proof(subject, start, end).await?)
    }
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

pub fn parse_batch_key(text: &str) -> Result<BatchKey> {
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
    let write_range = |proof: CheckedRange| {
        write_proof(
            &arguments.output,
            &proof.file,
            proof.contents.finalization(),
        )
    };
    let claims = match arguments.subject {
        Subject::Transfer { batch, index } => vec![ClaimRequest::for_transfer(
            batch.get_key(connection)?,
            index,
        )],
        Subject::Batch(batch) => vec![ClaimRequest::for_batch(batch.get_key(connection)?)],
        Subject::Block { heights } => heights.into_iter().map(claim_block).collect(),
        Subject::Balance { accounts } => accounts.into_iter().map(claim_balance).collect(),
        Subject::Bundle(bundle) => bundle.into_claims()?,
        Subject::Statement { account, range } => {
            let subject = RangeSubject::Account(account);
            return write_range(
                range
                    .download_proof(&connection.build_client()?, subject)
                    .await?,
            );
        }
        Subject::Feed { signer, range } => {
            let subject = RangeSubject::Feed(signer.get_feed());
            return write_range(
                range
                    .download_proof(&connection.build_client()?, subject)
                    .await?,
            );
        }
        Subject::Expiry(batch) => {
            let (key, client) = (batch.get_key(connection)?, connection.build_client()?);
            let proof = client.get_expiry_proof(key).await?;
            let is_expired = proof
                .contents
                .is_batch_expired(&key, client.genesis().parameters());
            ensure!(is_expired, "batch {} has executed", key.id);
            return write_range(proof);
        }
        Subject::Hold {
            cursor,
            participant,
        } => {
            let owner = participant.map_or_else(|| connection.get_signer(), Ok)?;
            let client = connection.build_client()?;
            return write_range(download_hold_proof(&client, owner, cursor).await?);
        }
    };
    ensure!(
        (1..=MAX_BUNDLE_CLAIMS).contains(&claims.len()),
        "the claim count {} is outside the range 1 to {MAX_BUNDLE_CLAIMS}",
        claims.len()
    );
    let proof = connection.build_client()?.get_proof(&claims).await?;
    write_proof(
        &arguments.output,
        &proof.file,
        proof.contents.finalization(),
    )
}

async fn download_hold_proof(
    client: &Client,
    owner: ParticipantId,
    cursor: HoldCursor,
) -> Result<CheckedRange> {
    let cursor = client.check_hold_cursor(cursor).await?;
    let (subject, start) = (RangeSubject::Feed(owner), RangeStart::Cursor(cursor));
    let first_block = RangeEnd::Height(cursor.height);
    let proof = client.get_range_proof(subject, start, first_block).await?;
    let deadline_ms = (proof.contents.receipts().first())
        .filter(|own| own.cursor == cursor && own.receipt.outcome == Outcome::Held)
        .and_then(|own| own.receipt.transfer()?.options.deadline_ms)
        .with_context(|| format!("{subject} has no hold at cursor {cursor}"))?;
    let end = wait_for_hold_end(client, subject, cursor, deadline_ms).await?;
    Ok(client.get_range_proof(subject, start, end).await?)
}

/// Returns the end of a range that shows the result of the hold at `cursor`. On a stalled network, it
/// returns once the deadline should have passed.
async fn wait_for_hold_end(
    client: &Client,
    subject: RangeSubject,
    cursor: Cursor,
    deadline_ms: u64,
) -> Result<RangeEnd> {
    let (mut next_cursor, mut local_deadline) = (cursor, None);
    loop {
        let header = client.get_block(BlockSelector::Latest, false).await?.header;
        let remaining_time = Duration::from_millis(deadline_ms.saturating_sub(header.timestamp_ms));
        if Instant::now() >= *local_deadline.get_or_insert(Instant::now() + remaining_time)
            || remaining_time.is_zero()
        {
            return Ok(RangeEnd::TimeMs(deadline_ms + 1));
        }
        if next_cursor.height <= header.height {
            let (start, end) = (
                RangeStart::Cursor(next_cursor),
                RangeEnd::Height(header.height),
            );
            let range = client.get_range_proof(subject, start, end).await?.contents;
            let resolution = range.receipts().iter().find(|own| {
                let hold_cursor = own.receipt.decision().map(|decision| decision.hold_cursor);
                hold_cursor == Some(cursor) && own.receipt.outcome.is_shared()
            });
            if let Some(own) = resolution {
                return Ok(RangeEnd::Height(own.cursor.height));
            }
            next_cursor = range.cursors().end;
        }
        tokio::time::sleep(HOLD_POLL_INTERVAL).await;
    }
}

fn write_proof(path: &Path, file: &[u8], finalization: &VerifiedFinalization) -> Result<()> {
    write_proof_output(path, file)?;
    let header = finalization.header();
    print_line!(
        "Wrote {} ({} bytes), certified at height {} in epoch {}",
        path.display(),
        file.len(),
        header.height,
        header.epoch
    )
}
