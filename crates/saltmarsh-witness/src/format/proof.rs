//! The proofs and claims of section 6.

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use super::batch::{Batch, MAX_RECEIPT_COUNT, Receipt, decode_outcomes};
use super::block::{Header, HeaderSummary};
use super::codec::Reader;
use super::merkle::{evaluate_multiproof, fold_peaks, hash_leaf};
use super::validators::{FALCON_SIGNATURE_BYTES, ValidatorSet, compute_quorum};
use super::{Digest, hash_parts};

/// An account's state after the block at `height`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AccountState {
    pub height: u64,
    pub account: u32,
    pub owner: u32,
    pub balance: u64,
}

pub struct ClaimedReceipt {
    pub block: HeaderSummary,
    pub position: u32,
    pub receipt: Receipt,
}

pub struct VerifiedClaims {
    /// The height and digest of the certified block, then of each claimed block.
    pub blocks: Vec<(u64, Digest)>,
    pub receipts: Vec<ClaimedReceipt>,
    pub accounts: Vec<AccountState>,
    /// The start of each of `accounts`, if its record has one.
    pub account_starts: Vec<Option<u64>>,
    /// Those of all claimed blocks, in ascending order.
    pub summaries: Vec<HeaderSummary>,
    /// The full headers of the claimed ancestors.
    pub headers: Vec<Header>,
}

/// What protocol version 5 adds to [`compute_max_proof_bytes`].
pub const VERSION_5_PROOF_BYTES: usize = 231;

/// Returns the documented size bound for a proof of one transfer or block.
pub fn compute_max_proof_bytes(validator_count: usize) -> usize {
    2210 + 7 * (validator_count - compute_quorum(validator_count))
        + validator_count.div_ceil(8)
        + FALCON_SIGNATURE_BYTES * compute_quorum(validator_count)
}

fn strip_proof_tag(proof: &[u8]) -> Result<&[u8]> {
    proof
        .strip_prefix(b"SALTPROF\x01")
        .context("the proof does not start with SALTPROF and version 1")
}

/// Returns the epoch whose set must verify `proof`.
pub fn read_proof_epoch(proof: &[u8]) -> Result<u64> {
    Ok(Header::decode(&mut Reader {
        remaining: strip_proof_tag(proof)?,
    })?
    .epoch)
}

pub fn verify_proof(proof: &[u8], set: &ValidatorSet) -> Result<VerifiedClaims> {
    let mut reader = Reader {
        remaining: strip_proof_tag(proof)?,
    };
    let certified = set.verify_finalization(&mut reader)?;
    verify_claims(reader.remaining, &certified)
}

pub fn verify_claims(claims: &[u8], certified: &Header) -> Result<VerifiedClaims> {
    Reader::decode_all(claims, |reader| read_claims(reader, certified))
}

pub fn read_claims(reader: &mut Reader, certified: &Header) -> Result<VerifiedClaims> {
    let certified_height = reader.read_u64()?;
    ensure!(
        certified_height == certified.height,
        "certified_height {certified_height} is not {}",
        certified.height
    );
    let mut claims = VerifiedClaims {
        blocks: vec![(certified_height, certified.compute_digest())],
        receipts: Vec::new(),
        accounts: Vec::new(),
        account_starts: Vec::new(),
        summaries: Vec::new(),
        headers: Vec::new(),
    };
    let (mut ancestor_leaves, mut previous_height) = (Vec::new(), None);
    for _ in 0..reader.read_varint(1 << 20)? {
        let kind = reader.read_u8()?;
        let header = match kind {
            0 => Some(certified.clone()),
            1 => Some(Header::decode(reader)?),
            2 => None,
            _ => bail!("claimed header kind {kind} is unknown"),
        };
        let summary = match &header {
            Some(header) => header.build_summary(),
            None => HeaderSummary::decode(reader)?,
        };
        let height = summary.height;
        ensure!(
            previous_height.replace(height) < Some(height),
            "claimed height {height} is not ascending"
        );
        let derived_root = read_receipt_claims(reader, summary, &mut claims.receipts)?;
        let receipts_root = header
            .as_ref()
            .map(|header| header.receipts_root)
            .or(derived_root)
            .context("a summarized header has no receipts")?;
        ensure!(
            derived_root.is_none_or(|root| root == receipts_root),
            "the receipts do not match receipts_root of block {height}"
        );
        match reader.read_u8()? {
            0 => {}
            kind @ (1 | 2) => {
                let header = header
                    .as_ref()
                    .context("a summarized header has balances")?;
                for (state, start) in read_balance_claims(reader, header, kind == 2)? {
                    claims.accounts.push(state);
                    claims.account_starts.push(start);
                }
            }
            kind => bail!("balance claims kind {kind} is unknown"),
        }
        let digest = summary.compute_block_digest(&receipts_root);
        claims.blocks.push((height, digest));
        claims.summaries.push(summary);
        if kind != 0 {
            ancestor_leaves.push((height, hash_leaf(&digest)));
            claims.headers.extend(header);
        }
    }
    let siblings = read_siblings(reader)?;
    if !ancestor_leaves.is_empty() || !siblings.is_empty() {
        let history = evaluate_multiproof(ancestor_leaves, certified_height, &siblings)?;
        ensure!(
            history.root == certified.history_root,
            "the ancestors do not match history_root of block {certified_height}"
        );
        for &Header {
            height,
            history_root,
            ..
        } in &claims.headers
        {
            let peaks = (0..64)
                .filter(|level| height >> level & 1 == 1)
                .filter_map(|level| {
                    history
                        .left_children
                        .get(&(level, (height >> level) - 1))
                        .copied()
                });
            ensure!(
                fold_peaks(peaks) == history_root,
                "the history of block {height} is not a prefix of the certified one"
            );
        }
    }
    Ok(claims)
}

pub fn read_siblings(reader: &mut Reader) -> Result<Vec<Digest>> {
    reader.read_list(1 << 23, Reader::read_array)
}

/// Appends one block's receipts to `claimed_receipts`, and returns the root that they imply.
fn read_receipt_claims(
    reader: &mut Reader,
    block: HeaderSummary,
    claimed_receipts: &mut Vec<ClaimedReceipt>,
) -> Result<Option<Digest>> {
    let mut leaves = Vec::new();
    for _ in 0..reader.read_varint(MAX_RECEIPT_COUNT)? {
        let first_position = u32::from(reader.read_u16()?);
        let receipts = match reader.read_option(Batch::decode)? {
            None => vec![Receipt::decode(reader)?],
            Some(batch) => {
                ensure!(
                    batch.signature.is_empty() && batch.guard.is_none() && batch.proposal.is_none(),
                    "claimed batch {} has a signature, a guard or approvals",
                    batch.key
                );
                let salt_key = reader.read_array()?;
                let outcomes = decode_outcomes(reader, batch.count_receipts())?;
                batch.build_receipts(salt_key, &outcomes).collect()
            }
        };
        for (position, receipt) in (first_position..).zip(receipts) {
            leaves.push((position.into(), receipt.compute_leaf_hash()));
            claimed_receipts.push(ClaimedReceipt {
                block,
                position,
                receipt,
            });
        }
    }
    let siblings = read_siblings(reader)?;
    if leaves.is_empty() && siblings.is_empty() {
        return Ok(None);
    }
    Ok(Some(
        evaluate_multiproof(leaves, block.receipt_count.into(), &siblings)?.root,
    ))
}

fn read_balance_claims(
    reader: &mut Reader,
    header: &Header,
    has_restrictions: bool,
) -> Result<Vec<(AccountState, Option<u64>)>> {
    let (account_count, metadata_digest) = (reader.read_u64()?, reader.read_slice(32)?);
    let height = header.checkpoint_height;
    let mut leaves = Vec::new();
    let accounts = reader.read_list(1 << 20, |reader| {
        let start = reader.remaining;
        let state = AccountState {
            height,
            account: reader.read_u32()?,
            owner: reader.read_u32()?,
            balance: reader.read_u64()?,
        };
        let _salt = reader.read_slice(16)?;
        let mut read_start = || reader.read_u8().and_then(|_restrictions| reader.read_u64());
        let account_start = has_restrictions.then(&mut read_start).transpose()?;
        leaves.push((
            state.account.into(),
            hash_leaf(reader.get_consumed_bytes(start)),
        ));
        Ok((state, account_start))
    })?;
    let accounts_root = evaluate_multiproof(leaves, account_count, &read_siblings(reader)?)?.root;
    let state_root = hash_parts(&[
        b"SM1:STAT",
        &height.to_be_bytes(),
        &account_count.to_be_bytes(),
        &accounts_root,
        metadata_digest,
    ]);
    ensure!(
        state_root == header.state_root,
        "the balances do not match state_root of block {}",
        header.height
    );
    Ok(accounts)
}
