//! Verification that a range omits no receipt.
//!
//! An entry, a head and an account record each show an interval of cursors in which their subject has
//! no receipt. A range advances only through an interval that contains its current end.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::header::compute_header_hash;
use crate::{
    BatchKey, ClaimedHeader, Cursor, Entry, FeedHead, HeadClaim, HeaderVersion, Height, Parameters,
    ParticipantId, Proof, ProofError, RangePage, RangeProof, RangeSubject, Receipt, Start,
    TrustAnchor, VerifiedFinalization, VerifiedProof,
};

/// A final receipt in a range.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RangeReceipt {
    pub cursor: Cursor,
    pub timestamp_ms: u64,
    pub receipt: Receipt,
    /// The balance after the receipt, if the range is that of an account.
    pub balance: Option<u64>,
}

/// What a range shows about its account.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RangeBalances {
    pub owner: ParticipantId,
    /// The balance before the range's first cursor.
    pub opening_balance: u64,
    /// The balance after the range's last receipt, which applies up to the range's end.
    pub closing_balance: u64,
}

/// Every receipt of one feed or account in a range of cursors.
///
/// A valid proof may be about anything: the caller must check the subject and both ends of the range.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedRange {
    finalization: VerifiedFinalization,
    subject: RangeSubject,
    cursors: Range<Cursor>,
    receipts: Vec<RangeReceipt>,
    balances: Option<RangeBalances>,
    head: Option<FeedHead>,
    pages: Vec<VerifiedProof>,
    /// Those of the certified block and all claimed ones.
    timestamps_ms: BTreeMap<Height, u64>,
}

impl TrustAnchor {
    pub fn verify_range(&self, proof: &RangeProof) -> Result<VerifiedRange, ProofError> {
        let (first_page, later_pages) =
            (proof.pages.split_first()).ok_or(ProofError::MalformedRange("it has no page"))?;
        let verified = self.verify_proof(&Proof {
            finalization: proof.finalization.clone(),
            claims: first_page.claims.clone(),
        })?;
        let mut range = VerifiedRange::new(first_page, verified)?;
        for page in later_pages {
            range = range.append_page(page)?;
        }
        Ok(range)
    }
}

impl VerifiedFinalization {
    /// Verifies `page` by hashing alone.
    pub fn verify_page(&self, page: &RangePage) -> Result<VerifiedRange, ProofError> {
        VerifiedRange::new(page, self.verify_claims(&page.claims)?)
    }
}

impl VerifiedRange {
    /// `proof` is the result of verifying the claims of `page`.
    fn new(page: &RangePage, proof: VerifiedProof) -> Result<Self, ProofError> {
        let certified = proof.finalization().header();
        let mut range = Self {
            finalization: proof.finalization().clone(),
            subject: page.subject,
            cursors: page.cursor..page.cursor,
            receipts: Vec::new(),
            balances: None,
            head: None,
            pages: Vec::new(),
            timestamps_ms: BTreeMap::from([(certified.height, certified.timestamp_ms)]),
        };
        range.apply_page(page, &proof)?;
        range.pages.push(proof);
        Ok(range)
    }

    /// Verifies `page` under the same finalization. It must start at the end of this range.
    pub fn append_page(mut self, page: &RangePage) -> Result<Self, ProofError> {
        if (page.subject, page.cursor) != (self.subject, self.cursors.end) {
            return Err(ProofError::MalformedRange(
                "a page does not continue the previous one",
            ));
        }
        let proof = self.finalization.verify_claims(&page.claims)?;
        self.apply_page(page, &proof)?;
        self.pages.push(proof);
        Ok(self)
    }

    fn apply_page(&mut self, page: &RangePage, proof: &VerifiedProof) -> Result<(), ProofError> {
        let blocks = proof.blocks().iter();
        self.timestamps_ms
            .extend(blocks.map(|block| (block.height(), block.timestamp_ms())));
        let mut entries = verify_entries(page, proof)?.into_iter();
        for verified in proof.list_receipts() {
            let cursor = Cursor {
                height: verified.block().height(),
                index: verified.position() as u16,
            };
            let (_, entry) = (entries.next().filter(|entry| entry.0 == cursor))
                .ok_or(ProofError::MalformedRange("a receipt lacks its entry"))?;
            self.apply_entry(cursor, &entry)?;
            self.append_receipt(verified.block().timestamp_ms(), verified.receipt());
        }
        let closing_count =
            entries.len() + page.head.iter().count() + proof.list_balances().count();
        if closing_count > 1 {
            return Err(ProofError::MalformedRange(
                "more than one claim follows its last receipt",
            ));
        }
        if let Some((cursor, entry)) = entries.next() {
            self.apply_entry(cursor, &entry)?;
        }
        if let Some(claim) = &page.head {
            let head = verify_head(claim, proof)?;
            let start =
                (self.subject == RangeSubject::Feed(head.participant)).then_some(head.feed_start);
            self.extend_range(start, Cursor::from_height(claim.height.next()))?;
            self.head = Some(head);
        }
        if let Some(balance) = proof.list_balances().next() {
            let record = balance.record();
            let extension = record
                .extension
                .filter(|_| self.subject == RangeSubject::Account(record.account));
            let end = Cursor::from_height(balance.checkpoint_height().next());
            self.extend_range(extension.map(|extension| extension.start), end)?;
            self.record_balance(record.owner, record.balance);
        }
        Ok(())
    }

    /// Extends the range to `end`, given that its subject has no receipt from `start` to before `end`.
    /// `start` is `None` if that is known only of another subject.
    fn extend_range(&mut self, start: Option<Start>, end: Cursor) -> Result<(), ProofError> {
        let start = start
            .ok_or(ProofError::ForeignClaim(self.subject))?
            .to_cursor();
        let cursor = self.cursors.end;
        if !(start..=end).contains(&cursor) {
            return Err(ProofError::IncompleteRange { cursor, start, end });
        }
        (self.cursors.end, self.head) = (end, None);
        Ok(())
    }

    fn apply_entry(&mut self, cursor: Cursor, entry: &Entry) -> Result<(), ProofError> {
        self.extend_range(self.subject.find_start(entry), cursor)?;
        if let RangeSubject::Account(_) = self.subject {
            self.record_balance(entry.participant, entry.account_value.balance);
        }
        Ok(())
    }

    /// `balance` applies at the end of the range.
    fn record_balance(&mut self, owner: ParticipantId, balance: u64) {
        self.balances = Some(RangeBalances {
            owner,
            opening_balance: self.balances.map_or(balance, |known| known.opening_balance),
            closing_balance: balance,
        });
    }

    /// `receipt` is at the end of the range.
    fn append_receipt(&mut self, timestamp_ms: u64, receipt: &Receipt) {
        if let (Some(balances), Some(transfer)) = (&mut self.balances, receipt.transfer()) {
            for change in transfer.list_balance_changes(receipt.outcome) {
                if self.subject == RangeSubject::Account(change.account) {
                    balances.closing_balance = balances
                        .closing_balance
                        .wrapping_add(change.get_net_change());
                }
            }
        }
        self.receipts.push(RangeReceipt {
            cursor: self.cursors.end,
            timestamp_ms,
            receipt: receipt.clone(),
            balance: self.balances.map(|balances| balances.closing_balance),
        });
        self.cursors.end = self.cursors.end.next();
    }

    pub fn finalization(&self) -> &VerifiedFinalization {
        &self.finalization
    }

    pub fn subject(&self) -> RangeSubject {
        self.subject
    }

    /// The end is where the next page starts. The range can be empty.
    pub fn cursors(&self) -> Range<Cursor> {
        self.cursors.clone()
    }

    /// In ledger order. Those of a feed include rejections and operations.
    pub fn receipts(&self) -> &[RangeReceipt] {
        &self.receipts
    }

    /// `None` for a feed, and for an account's range without an entry or a record.
    pub fn balances(&self) -> Option<RangeBalances> {
        self.balances
    }

    /// The state of the feed at the end of the range, if a head ends it.
    pub fn head(&self) -> Option<&FeedHead> {
        self.head.as_ref()
    }

    /// The verified claims of each page.
    pub fn pages(&self) -> &[VerifiedProof] {
        &self.pages
    }

    /// Returns a time that the timestamp of every receipt before the range is below, by the claimed headers.
    pub fn find_start_time_ms(&self) -> Option<u64> {
        let start = self.cursors.start;
        // Timestamps never decrease, and block 0 has no receipts.
        if start <= Cursor::from_height(Height(1)) {
            return Some(0);
        }
        let last_excluded_height = match start.index {
            0 => start.height.previous(),
            _ => start.height,
        };
        let (_, timestamp_ms) = self.timestamps_ms.range(last_excluded_height..).next()?;
        timestamp_ms.checked_add(1)
    }

    /// Returns a time that the timestamp of every receipt after the range reaches, by the claimed headers.
    pub fn find_end_time_ms(&self) -> Option<u64> {
        let mut earlier = self.timestamps_ms.range(..=self.cursors.end.height);
        earlier.next_back().map(|(_, &timestamp_ms)| timestamp_ms)
    }

    /// Whether the range shows that the batch with `key` has not executed and never will. `parameters` are
    /// those of any epoch. A range that protocol version 1 has certified shows none, because its validator
    /// set does not state the validity of batches.
    pub fn is_batch_expired(&self, key: &BatchKey, parameters: &Parameters) -> bool {
        let validity_ms = parameters.get_validity_range(&key.id);
        let covers_start = |start_ms| start_ms <= *validity_ms.start();
        self.finalization.header().version != HeaderVersion::V1
            && self.subject == RangeSubject::Feed(key.participant.get_feed())
            && self.find_start_time_ms().is_some_and(covers_start)
            && self.find_end_time_ms() > Some(*validity_ms.end())
            && self
                .receipts
                .iter()
                .all(|own| own.receipt.batch_key != *key)
    }
}

/// Returns the entries of `page`, each with the cursor of its receipt.
fn verify_entries(
    page: &RangePage,
    proof: &VerifiedProof,
) -> Result<Vec<(Cursor, Entry)>, ProofError> {
    let mut blocks = page.claims.blocks.iter().zip(proof.blocks());
    let mut entries = Vec::new();
    for claims in &page.entries {
        let height = claims.height;
        let (block, _) = (blocks.find(|(_, block)| block.height() == height)).ok_or(
            ProofError::MalformedRange("its entries do not follow the claimed blocks"),
        )?;
        let summary = match &block.header {
            ClaimedHeader::Certified => proof.finalization().header().compute_summary(),
            ClaimedHeader::Full(header) => header.compute_summary(),
            ClaimedHeader::Summary(summary) => *summary,
        };
        let root = claims
            .entries
            .compute_root(2 * summary.receipt_count as usize);
        if root.map(|root| compute_header_hash(&claims.encoding_hash, &root))
            != Some(summary.header_hash)
        {
            return Err(ProofError::EntriesMismatch(height));
        }
        entries.extend(claims.entries.items.iter().map(|claim| {
            let index = claim.index / 2;
            (Cursor { height, index }, claim.item)
        }));
    }
    Ok(entries)
}

fn verify_head(claim: &HeadClaim, proof: &VerifiedProof) -> Result<FeedHead, ProofError> {
    let mut headers = (proof.blocks().iter().filter_map(|block| block.header()))
        .chain([proof.finalization().header()]);
    let header = (headers.find(|header| header.height == claim.height))
        .ok_or(ProofError::MalformedRange("its head lacks a full header"))?;
    match claim.head.items[..] {
        [head] if claim.head.compute_root(claim.head_count.into()) == Some(header.heads_root) => {
            Ok(head.item)
        }
        _ => Err(ProofError::HeadMismatch(claim.height)),
    }
}
