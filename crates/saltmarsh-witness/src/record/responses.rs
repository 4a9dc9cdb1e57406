//! Reduces successful response bodies to `Response` values.
//!
//! Whatever a response can be checked against without the ledger is checked here: its request,
//! its own totals and its certificate. An error means that the response is invalid.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::from_slice;
use uuid::Uuid;

use super::ranges::parse_range;
use super::session::Session;
use crate::event::{
    BatchStatus, Cursor, EntryHasher, Execution, FeedEntry, FeedFilter, ProofSummary, ProofTarget,
    Request, Response, ValidatorBitmap,
};
use crate::format::batch::{BatchKey, Decision, Transfer, TransferOptions, parse_outcome};
use crate::format::block::Block;
use crate::format::codec::Reader;
use crate::format::proof::{
    AccountState, ClaimedReceipt, read_proof_epoch, verify_claims, verify_proof,
};
use crate::format::validators::deserialize_amount;
use crate::format::{Digest, hash_parts};

#[derive(Deserialize)]
struct Amount(#[serde(deserialize_with = "deserialize_amount")] u64);

#[derive(Deserialize)]
struct Total(#[serde(deserialize_with = "deserialize_amount")] u128);

#[derive(Deserialize)]
struct HexDigest(#[serde(with = "hex")] Digest);

#[derive(Deserialize)]
struct StatusJson {
    validator: u32,
    is_voting: bool,
    first_available_height: u64,
    finalized_digest: HexDigest,
    connected_peers: Vec<u32>,
}

#[derive(Deserialize)]
struct AccountJson {
    account: u32,
    owner: u32,
    balance: Amount,
    held_amount: Option<Amount>,
    finalized_height: u64,
}

#[derive(Deserialize)]
struct SupplyJson {
    issued: Total,
    redeemed: Total,
    total: Total,
}

#[derive(Deserialize)]
struct HeadersJson {
    headers: Vec<HeaderEntryJson>,
}

#[derive(Deserialize)]
struct HeaderEntryJson {
    digest: HexDigest,
}

#[derive(Deserialize)]
struct EvidenceJson {
    evidence: Vec<EvidenceEntryJson>,
}

#[derive(Deserialize)]
struct EvidenceEntryJson {
    validator: u32,
}

#[derive(Deserialize)]
struct BatchStatusJson {
    status: String,
}

#[derive(Deserialize)]
struct ExecutionJson {
    digest: HexDigest,
    height: u64,
    timestamp_ms: u64,
    first_index: u32,
    outcomes: Vec<String>,
    #[serde(with = "hex")]
    claims: Vec<u8>,
}

#[derive(Deserialize)]
pub struct EntryJson {
    cursor: String,
    timestamp_ms: u64,
    participant: u32,
    batch_id: Uuid,
    transfer_index: u16,
    payer: u32,
    payee: u32,
    amount: Amount,
    reference: Option<Uuid>,
    deadline_ms: Option<u64>,
    message_digest: Option<String>,
    original_reference: Option<Uuid>,
    #[serde(default)]
    is_linked: bool,
    #[serde(default)]
    is_hold: bool,
    hold_cursor: Option<String>,
    rejection_reason: Option<String>,
    outcome: String,
    balance: Option<Amount>,
}

#[derive(Deserialize)]
struct FeedJson {
    entries: Vec<EntryJson>,
    next_cursor: String,
}

#[derive(Deserialize)]
struct StatementJson {
    entries: Vec<EntryJson>,
    to_height: u64,
    opening_balance: Amount,
    closing_balance: Amount,
    total_credits: Total,
    total_debits: Total,
}

pub async fn parse_response(
    session: &Session,
    validator: u32,
    request: Request,
    body: &[u8],
) -> Result<Response> {
    Ok(match request {
        Request::Submit { key, .. } | Request::BatchStatus { key, .. } => {
            parse_batch_status(session, validator, key, body).await?
        }
        Request::Proof(target) => parse_proof(session, validator, target, body).await?,
        Request::Range(target) => parse_range(session, validator, target, body).await?,
        Request::Statement { account, .. } => parse_statement(account, &from_slice(body)?)?,
        Request::Status => {
            let json: StatusJson = from_slice(body)?;
            let peers: Vec<u16> = if session.network.is_follower(validator) {
                ensure!(!json.is_voting, "a follower reports that it votes");
                Vec::new()
            } else {
                ensure!(
                    json.validator == validator,
                    "the status is that of validator {}",
                    json.validator
                );
                let peers = json.connected_peers.into_iter().map(u16::try_from);
                peers.collect::<Result<_, _>>()?
            };
            Response::Status {
                is_voting: json.is_voting,
                first_available_height: json.first_available_height,
                digest: json.finalized_digest.0,
                connected_peers: ValidatorBitmap::new(&peers),
            }
        }
        Request::Account(account) => {
            let json: AccountJson = from_slice(body)?;
            ensure!(
                json.account == account,
                "the balance is that of account {}",
                json.account
            );
            let state = AccountState {
                height: json.finalized_height,
                account,
                owner: json.owner,
                balance: json.balance.0,
            };
            match json.held_amount {
                Some(Amount(held_amount)) => Response::AccountWithHolds(state, held_amount),
                None => Response::Account(state),
            }
        }
        Request::Supply => {
            let SupplyJson {
                issued: Total(issued),
                redeemed: Total(redeemed),
                total: Total(total),
            } = from_slice(body)?;
            ensure!(
                issued.checked_sub(redeemed) == Some(total),
                "total {total} is not issued {issued} minus redeemed {redeemed}"
            );
            Response::Supply(total)
        }
        Request::Block(height) => Response::Blocks(vec![(
            height,
            Reader::decode_all(body, Block::decode)?
                .header
                .compute_digest(),
        )]),
        Request::Headers(from_height) => {
            let json: HeadersJson = from_slice(body)?;
            Response::Blocks(
                (from_height..)
                    .zip(json.headers.iter().map(|entry| entry.digest.0))
                    .collect(),
            )
        }
        Request::Feed { filter, cursor } => {
            let (entries, next_cursor) = if !session.is_binary_page(request) {
                let json: FeedJson = from_slice(body)?;
                (
                    parse_entries(&json.entries)?,
                    parse_cursor(&json.next_cursor)?,
                )
            } else if let Some(page) = parse_binary_page(session, validator, body).await? {
                page
            } else {
                return Ok(Response::Unanswered);
            };
            ensure!(
                next_cursor >= cursor,
                "next_cursor {next_cursor:?} precedes the requested cursor"
            );
            // One consumer reads this feed, and advances only on an honest validator's page.
            if matches!(filter, FeedFilter::All) && session.is_honest(validator) {
                session
                    .traffic
                    .guards
                    .lock()
                    .add_page(&entries, next_cursor);
                session.traffic.holds.lock().add_page(&entries);
            }
            summarize_entries(&entries, next_cursor, None)
        }
        Request::Evidence => {
            let json: EvidenceJson = from_slice(body)?;
            Response::Evidence(json.evidence.iter().map(|entry| entry.validator).collect())
        }
    })
}

async fn parse_batch_status(
    session: &Session,
    validator: u32,
    key: BatchKey,
    body: &[u8],
) -> Result<Response> {
    let mut proven_block = None;
    let status = match from_slice::<BatchStatusJson>(body)?.status.as_str() {
        name @ ("final" | "conflict") => {
            let json: ExecutionJson = from_slice(body)?;
            let outcomes = json
                .outcomes
                .iter()
                .map(|name| parse_outcome(name))
                .collect::<Result<Vec<_>>>()?;
            let certified_height = Reader {
                remaining: &json.claims,
            }
            .read_u64()?;
            if let Some(certified) = session
                .fetch_certified_header(certified_height, validator)
                .await?
            {
                let claims = verify_claims(&json.claims, &certified)?;
                let proven_receipts =
                    claims
                        .receipts
                        .iter()
                        .map(|ClaimedReceipt { receipt, .. }| {
                            (receipt.key, receipt.batch_digest, receipt.outcome)
                        });
                ensure!(
                    proven_receipts.eq(outcomes.iter().map(|&outcome| (
                        key,
                        Some(json.digest.0),
                        outcome
                    ))),
                    "the claims do not prove the reported digest and outcomes"
                );
                proven_block = claims.blocks.last().copied();
            }
            let execution = Box::new(Execution {
                height: json.height,
                timestamp_ms: json.timestamp_ms,
                first_index: json.first_index,
                digest: json.digest.0,
                outcomes_digest: hash_parts(&[&outcomes]),
            });
            if name == "final" {
                BatchStatus::Final(execution)
            } else {
                BatchStatus::Conflict(execution)
            }
        }
        "expired" => BatchStatus::Expired,
        "pending" => BatchStatus::Pending,
        "unknown" => BatchStatus::Unknown,
        "history_pruned" | "history_unavailable" => BatchStatus::HistoryMissing,
        name => bail!("batch status {name:?} is unknown"),
    };
    Ok(Response::Batch {
        status,
        proven_block,
    })
}

async fn parse_proof(
    session: &Session,
    validator: u32,
    target: ProofTarget,
    body: &[u8],
) -> Result<Response> {
    let Some(set) = session
        .network
        .fetch_validator_set(read_proof_epoch(body)?, validator)
        .await?
    else {
        return Ok(Response::Unanswered);
    };
    let claims = verify_proof(body, &set)?;
    let has_receipt = |key, index| {
        claims
            .receipts
            .iter()
            .any(|ClaimedReceipt { receipt, .. }| (receipt.key, receipt.index) == (key, index))
    };
    let has_target = match target {
        ProofTarget::Transfer(key, index) => has_receipt(key, index),
        ProofTarget::Batch(key) => has_receipt(key, 0),
        ProofTarget::Block(height) => claims.blocks.iter().any(|block| block.0 == height),
        ProofTarget::Balance(account) => {
            claims.accounts.iter().any(|state| state.account == account)
        }
    };
    ensure!(
        has_target,
        "the proof is valid but lacks the requested claim"
    );
    Ok(Response::Proof(ProofSummary {
        size_bytes: body.len() as u32,
        validator_count: set.members.len() as u32,
        accounts: claims.accounts,
        blocks: claims.blocks,
    }))
}

/// Returns the proven entries and `next_cursor`, or `None` if their certificate is unavailable.
async fn parse_binary_page(
    session: &Session,
    validator: u32,
    body: &[u8],
) -> Result<Option<(Vec<FeedEntry>, Cursor)>> {
    let mut reader = Reader {
        remaining: body
            .strip_prefix(b"SM1:FEED")
            .context("the page does not start with SM1:FEED")?,
    };
    let next_cursor = (reader.read_u64()?, reader.read_u16()?.into());
    let claims = reader.remaining;
    let Some(certified) = session
        .fetch_certified_header(reader.read_u64()?, validator)
        .await?
    else {
        return Ok(None);
    };
    let receipts = verify_claims(claims, &certified)?.receipts;
    let entries: Option<_> = receipts.into_iter().map(FeedEntry::from_claim).collect();
    let entries = entries.context("a claimed receipt has no transfer")?;
    Ok(Some((entries, next_cursor)))
}

fn parse_statement(account: u32, json: &StatementJson) -> Result<Response> {
    let (opening_balance, closing_balance) = (json.opening_balance.0, json.closing_balance.0);
    let compute_balance =
        |credits: u128, debits| (u128::from(opening_balance) + credits).checked_sub(debits);
    let (mut credits, mut debits) = (0, 0);
    for entry in &json.entries {
        credits += u128::from(entry.amount.0) * u128::from(entry.payee == account);
        debits += u128::from(entry.amount.0) * u128::from(entry.payer == account);
        let balance = entry
            .balance
            .as_ref()
            .context("a statement entry has no balance")?
            .0;
        ensure!(
            compute_balance(credits, debits) == Some(balance.into()),
            "balance {balance} at {} does not follow from the entries",
            entry.cursor
        );
    }
    ensure!(
        (credits, debits) == (json.total_credits.0, json.total_debits.0)
            && compute_balance(credits, debits) == Some(closing_balance.into()),
        "the totals or closing_balance {closing_balance} do not follow from the entries"
    );
    Ok(summarize_entries(
        &parse_entries(&json.entries)?,
        (json.to_height.saturating_add(1), 0),
        Some((opening_balance, closing_balance)),
    ))
}

fn parse_cursor(text: &str) -> Result<Cursor> {
    let (height, index) = text
        .split_once(':')
        .with_context(|| format!("cursor {text:?} is not HEIGHT:INDEX"))?;
    Ok((height.parse()?, index.parse()?))
}

fn parse_decision(entry: &EntryJson) -> Result<Option<Decision>> {
    let Some((height, index)) = entry.hold_cursor.as_deref().map(parse_cursor).transpose()? else {
        return Ok(None);
    };
    let reason = entry.rejection_reason.as_deref();
    Ok(Some(Decision {
        hold_cursor: (height, index.try_into()?),
        rejection_reason: reason.map(|text| text.as_bytes().try_into()).transpose()?,
    }))
}

pub fn parse_entries(entries: &[EntryJson]) -> Result<Vec<FeedEntry>> {
    let parse_entry = |entry: &EntryJson| {
        Ok(FeedEntry {
            cursor: parse_cursor(&entry.cursor)?,
            timestamp_ms: entry.timestamp_ms,
            key: BatchKey {
                participant: entry.participant,
                batch_id: entry.batch_id.into_bytes(),
            },
            transfer_index: entry.transfer_index,
            transfer: Transfer {
                payer: entry.payer,
                payee: entry.payee,
                amount: entry.amount.0,
                reference: entry.reference.map(Uuid::into_bytes),
                options: TransferOptions {
                    deadline_ms: entry.deadline_ms,
                    message_digest: entry
                        .message_digest
                        .as_ref()
                        .map(hex::FromHex::from_hex)
                        .transpose()?,
                    original_reference: entry.original_reference.map(Uuid::into_bytes),
                    is_linked: entry.is_linked,
                    is_hold: entry.is_hold,
                },
                decision: parse_decision(entry)?,
            },
            outcome: parse_outcome(&entry.outcome)?,
        })
    };
    entries.iter().map(parse_entry).collect()
}

fn summarize_entries(
    entries: &[FeedEntry],
    next_cursor: Cursor,
    balances: Option<(u64, u64)>,
) -> Response {
    let mut hasher = EntryHasher::default();
    for entry in entries {
        hasher.add_entry(entry);
    }
    Response::Entries {
        next_cursor,
        entry_count: hasher.entry_count,
        balances,
        digest: hasher.compute_digest(),
    }
}
