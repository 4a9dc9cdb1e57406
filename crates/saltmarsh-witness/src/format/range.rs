//! The range proofs of section 14.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};

use super::batch::{GOVERNANCE_PARTICIPANT, ISSUANCE_ACCOUNT};
use super::block::Header;
use super::codec::Reader;
use super::entries::{ENTRY_BYTES, Entry, HEAD_BYTES, ItemClaims, build_start};
use super::proof::{ClaimedReceipt, VerifiedClaims, read_claims};
use super::validators::ValidatorSet;
use super::{Digest, hash_parts};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Feed(u32),
    Account(u32),
}

pub struct VerifiedRange {
    pub subject: Subject,
    /// In the form of starts.
    pub cursors: Range<u64>,
    pub receipts: Vec<ClaimedReceipt>,
    /// An account's opening and closing balance.
    pub balances: Option<(u64, u64)>,
    /// The height and digest of the certified and the claimed blocks.
    pub blocks: Vec<(u64, Digest)>,
    /// The height and timestamp of the same blocks.
    timestamps_ms: Vec<(u64, u64)>,
}

fn open_range(proof: &[u8]) -> Result<Reader<'_>> {
    let remaining = proof.strip_prefix(b"SALTRANG\x01");
    let remaining = remaining.context("the proof does not start with SALTRANG and version 1")?;
    Ok(Reader { remaining })
}

/// Returns the epoch whose set must verify `proof`.
pub fn read_range_epoch(proof: &[u8]) -> Result<u64> {
    Ok(Header::decode(&mut open_range(proof)?)?.epoch)
}

pub fn verify_range(proof: &[u8], set: &ValidatorSet) -> Result<VerifiedRange> {
    Reader::decode_all(open_range(proof)?.remaining, |reader| {
        let certified = set.verify_finalization(reader)?;
        let mut result = None;
        for _ in 0..reader.read_varint(1 << 20)? {
            let claims = read_claims(reader, &certified)?;
            let subject = match (reader.read_u8()?, reader.read_u32()?) {
                (0, participant) => Subject::Feed(participant),
                (1, account) => Subject::Account(account),
                (kind, _) => bail!("subject kind {kind} is unknown"),
            };
            let (height, position) = (reader.read_u64()?, reader.read_u16()?);
            ensure!(height < 1 << 48, "height {height} has no start");
            let cursor = build_start(height, position.into());
            let range = result.get_or_insert(VerifiedRange {
                subject,
                cursors: cursor..cursor,
                receipts: Vec::new(),
                balances: None,
                blocks: Vec::new(),
                timestamps_ms: vec![(certified.height, certified.timestamp_ms)],
            });
            ensure!(
                (subject, cursor) == (range.subject, range.cursors.end),
                "a page does not continue the previous one"
            );
            range.read_page(reader, claims, &certified)?;
        }
        result.context("the range has no page")
    })
}

/// Returns each entry with the cursor of its receipt.
fn read_entries(reader: &mut Reader, claims: &VerifiedClaims) -> Result<Vec<(u64, Entry)>> {
    let (mut summaries, mut entries) = (claims.summaries.iter(), Vec::new());
    for _ in 0..reader.read_varint(1 << 20)? {
        let (height, encoding_hash) = (reader.read_u64()?, reader.read_slice(32)?);
        let summary = summaries.find(|summary| summary.height == height);
        let summary = summary.context("the entries do not follow the claimed blocks")?;
        let items = ItemClaims::decode(reader, ENTRY_BYTES, 2 * summary.receipt_count as usize)?;
        ensure!(
            hash_parts(&[b"SM5:HEAD", encoding_hash, &items.root]) == summary.header_hash,
            "the entries do not match entries_root of block {height}"
        );
        for (index, item) in items.items {
            let cursor = build_start(height, index as u32 / 2);
            entries.push((cursor, Reader::decode_all(item, Entry::decode)?));
        }
    }
    Ok(entries)
}

/// Returns the head's participant, and the interval in which that has no receipt.
fn read_head(
    reader: &mut Reader,
    claims: &VerifiedClaims,
    certified: &Header,
) -> Result<(u32, Range<u64>)> {
    let (height, head_count) = (reader.read_u64()?, reader.read_u16()?);
    let heads = ItemClaims::decode(reader, HEAD_BYTES, head_count.into())?;
    let header = claims
        .headers
        .iter()
        .chain([certified])
        .find(|header| header.height == height);
    let roots = header.and_then(|header| header.feed_roots);
    ensure!(
        heads.items.len() == 1 && roots.is_some_and(|roots| roots.heads == heads.root),
        "the head does not match heads_root of a full header at height {height}"
    );
    let mut head = Reader {
        remaining: heads.items[0].1,
    };
    Ok((
        head.read_u32()?,
        head.read_u64()?..build_start(height + 1, 0),
    ))
}

impl VerifiedRange {
    fn read_page(
        &mut self,
        reader: &mut Reader,
        claims: VerifiedClaims,
        certified: &Header,
    ) -> Result<()> {
        let mut entries = read_entries(reader, &claims)?.into_iter();
        let head = reader.read_option(|reader| read_head(reader, &claims, certified))?;
        for claimed in claims.receipts {
            let cursor = build_start(claimed.block.height, claimed.position);
            let entry = entries.next().filter(|entry| entry.0 == cursor);
            self.apply_entry(entry.context("a receipt lacks its entry")?)?;
            self.append_receipt(claimed)?;
        }
        ensure!(
            entries.len() + head.iter().len() + claims.accounts.len() <= 1,
            "the page has several closing claims"
        );
        if let Some(entry) = entries.next() {
            self.apply_entry(entry)?;
        }
        if let Some((participant, interval)) = head {
            self.advance_cursor(Subject::Feed(participant), interval)?;
        }
        for (state, start) in claims.accounts.iter().zip(claims.account_starts) {
            let start = start.context("the record has no start")?;
            self.advance_cursor(
                Subject::Account(state.account),
                start..build_start(state.height + 1, 0),
            )?;
            self.record_balance(state.balance);
        }
        self.blocks.extend(claims.blocks);
        let summaries = claims.summaries.iter();
        self.timestamps_ms
            .extend(summaries.map(|summary| (summary.height, summary.timestamp_ms)));
        Ok(())
    }

    /// `subject` has no receipt in `interval`.
    fn advance_cursor(&mut self, subject: Subject, interval: Range<u64>) -> Result<()> {
        let is_blank = matches!(
            subject,
            Subject::Feed(GOVERNANCE_PARTICIPANT) | Subject::Account(ISSUANCE_ACCOUNT)
        );
        ensure!(
            subject == self.subject && !is_blank,
            "a claim names {subject:?}"
        );
        ensure!(
            (interval.start..=interval.end).contains(&self.cursors.end),
            "start {} is outside the claimed interval {interval:?}",
            self.cursors.end
        );
        self.cursors.end = interval.end;
        Ok(())
    }

    fn record_balance(&mut self, balance: u64) {
        self.balances.get_or_insert((balance, balance)).1 = balance;
    }

    fn apply_entry(&mut self, (cursor, entry): (u64, Entry)) -> Result<()> {
        match self.subject {
            Subject::Feed(_) => {
                self.advance_cursor(Subject::Feed(entry.participant), entry.feed_start..cursor)
            }
            Subject::Account(_) => {
                self.record_balance(entry.balance);
                self.advance_cursor(Subject::Account(entry.account), entry.account_start..cursor)
            }
        }
    }

    fn append_receipt(&mut self, claimed: ClaimedReceipt) -> Result<()> {
        if let (Subject::Account(account), Some((_, balance))) = (self.subject, self.balances) {
            let transfer = claimed
                .receipt
                .transfer
                .context("an account's receipt has no transfer")?;
            let sign =
                i128::from(transfer.payee == account) - i128::from(transfer.payer == account);
            self.record_balance(
                (i128::from(balance) + sign * i128::from(transfer.amount)).try_into()?,
            );
        }
        self.receipts.push(claimed);
        self.cursors.end += 1;
        Ok(())
    }

    /// Returns the timestamps of which the range has every receipt.
    pub fn get_covered_times_ms(&self) -> Range<u64> {
        let blocks = || self.timestamps_ms.iter();
        let later = blocks().filter(|block| build_start(block.0 + 1, 0) >= self.cursors.start);
        let earlier = blocks().filter(|block| build_start(block.0, 0) <= self.cursors.end);
        let start_ms = match self.cursors.start <= build_start(1, 0) {
            true => 0,
            false => later.map(|block| block.1 + 1).min().unwrap_or(u64::MAX),
        };
        start_ms..earlier.map(|block| block.1).max().unwrap_or(0)
    }
}
