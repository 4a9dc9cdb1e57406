//! Builds pages that prove all receipts of a feed or an account in a range.
//!
//! A page advances only to an entry, a head or an account record. It can therefore end early only
//! after an entry, and a search that finds none in time continues with the next request.

use std::time::Duration;

use saltmarsh_api::ErrorCode;
use saltmarsh_types::{
    AccountId, Cursor, EntryClaims, ExecutedBlock, HeadClaim, Header, Height, ParticipantId,
    RangePage, RangeSubject,
};

use super::balance_history::list_settled_entries;
use super::history::ChainReader;
use super::prover::{CLAIM_MEMORY_BYTES, MAX_PAGE_PROOF_COST, Prover, get_proof_cost};
use super::scan::{BlockScan, MAX_PAGE_SCAN_BYTES};
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::capacity::Permit;

/// The memory of a receipt and its entry, with their Merkle paths.
const RECEIPT_MEMORY_BYTES: usize = 2 * CLAIM_MEMORY_BYTES;

#[derive(Clone, Copy)]
pub struct RangeRequest {
    pub subject: RangeSubject,
    pub cursor: Cursor,
    /// The page has no receipt from this height on.
    pub end_height: Option<Height>,
    pub max_receipt_count: usize,
    /// The subject's start in the latest state. No entry is at or above it.
    pub latest_start: Cursor,
    /// How long the request has waited for other work.
    pub wait_time: Duration,
}

pub struct RangeProver<'a> {
    reader: &'a ChainReader,
    certified: &'a Header,
    request: RangeRequest,
    prover: Prover<'a>,
    entries: Vec<EntryClaims>,
    /// The end of what the claims prove so far.
    next_cursor: Cursor,
    receipt_count: usize,
    proof_cost: usize,
    memory: Permit,
}

/// Returns a page that starts and ends after the latest head of `participant` under `certified`.
pub fn build_head_page(
    reader: &ChainReader,
    certified: &Header,
    participant: ParticipantId,
) -> ApiResult<RangePage> {
    let mut prover = Prover::new(reader, certified);
    let head = claim_head(
        reader,
        certified,
        &mut prover,
        participant,
        Cursor::default(),
    )?;
    Ok(RangePage {
        claims: prover.build_claims(),
        subject: RangeSubject::Feed(participant),
        cursor: Cursor::from_height(
            head.as_ref()
                .map_or(certified.height, |head| head.height)
                .next(),
        ),
        entries: Vec::new(),
        head,
    })
}

/// Returns the latest head of `participant` under `certified`, unless it precedes `min_end`.
fn claim_head(
    reader: &ChainReader,
    certified: &Header,
    prover: &mut Prover<'_>,
    participant: ParticipantId,
    min_end: Cursor,
) -> ApiResult<Option<HeadClaim>> {
    let is_useful = |height: Height| {
        height <= certified.height && Cursor::from_height(height.next()) >= min_end
    };
    let blocks = reader.state().recent_heads().iter();
    let head = blocks
        .filter(|heads| is_useful(heads.height()))
        .find_map(|heads| heads.build_claim(participant));
    if let Some(head) = head.as_ref().filter(|head| head.height < certified.height) {
        prover.add_block(head.height)?;
    }
    Ok(head)
}

impl<'a> RangeProver<'a> {
    pub fn new(
        reader: &'a ChainReader,
        certified: &'a Header,
        request: RangeRequest,
    ) -> ApiResult<Self> {
        Ok(Self {
            reader,
            certified,
            request,
            prover: Prover::new(reader, certified),
            entries: Vec::new(),
            next_cursor: request.cursor,
            receipt_count: 0,
            proof_cost: 0,
            memory: reader.context.reserve_memory(0)?,
        })
    }

    /// Claims the header at `height` too, whose timestamp bounds the range in time.
    pub fn add_header(&mut self, height: Height) -> ApiResult<()> {
        self.prover.add_block(height)
    }

    pub async fn build_page(mut self) -> ApiResult<RangePage> {
        let mut head = None;
        match self.add_entries().await {
            Ok(true) => match self.request.subject {
                RangeSubject::Feed(participant) => {
                    let min_end = self.get_min_end();
                    head = claim_head(
                        self.reader,
                        self.certified,
                        &mut self.prover,
                        participant,
                        min_end,
                    )?;
                    if head.is_none() && self.request.end_height.is_some() {
                        let message =
                            format!("no head of {} follows the range yet", self.request.subject);
                        self.end_early(ApiError::new(ErrorCode::HeightNotReached, message))?;
                    }
                }
                RangeSubject::Account(account) => {
                    let result = self.add_record(account);
                    result.or_else(|error| self.end_early(error))?;
                }
            },
            Ok(false) => {}
            Err(error) => self.end_early(error)?,
        }
        Ok(RangePage {
            claims: self.prover.build_claims(),
            subject: self.request.subject,
            cursor: self.request.cursor,
            entries: self.entries,
            head,
        })
    }

    /// A page with receipts ends before `error`, and the next request reports it.
    fn end_early(&self, error: ApiError) -> ApiResult<()> {
        match self.receipt_count {
            0 => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns whether the page has every receipt up to the certified block, and no closing entry.
    async fn add_entries(&mut self) -> ApiResult<bool> {
        let RangeRequest {
            subject,
            cursor,
            latest_start,
            ..
        } = self.request;
        if cursor >= latest_start {
            return Ok(true);
        }
        let gaps = &self.reader.context.api.gap_cache;
        let end_height = latest_start.height.min(self.certified.height).next();
        let first_height = gaps.find_gap_end(subject, cursor).unwrap_or(cursor.height);
        let account = match subject {
            RangeSubject::Feed(_) => None,
            RangeSubject::Account(account) => Some(account),
        };
        let mut scan = BlockScan::new(self.reader, account, first_height..end_height);
        while let Some(block) = scan.read_next_block(MAX_PAGE_SCAN_BYTES).await? {
            let had_receipts = self.receipt_count > 0;
            if !self.add_block(&block)? {
                return Ok(false);
            }
            if self.receipt_count == 0 && !self.reader.is_recent(block.header.height) {
                gaps.insert_gap(subject, cursor, block.header.height.next());
            } else if self.receipt_count > 0 && !had_receipts {
                scan = scan.with_wait_limit(self.request.wait_time);
            }
        }
        let next_height = scan.get_next_height();
        if next_height >= end_height {
            return Ok(true);
        }
        if self.receipt_count == 0 {
            gaps.insert_gap(subject, cursor, next_height);
        }
        let message = format!(
            "the search for the next receipt of {subject} reached its work limit at height {next_height}; repeat the request to continue it"
        );
        Err(ApiError::new(ErrorCode::HistoryUnavailable, message))
    }

    /// Adds the subject's receipts in `block`, and returns whether the page continues.
    fn add_block(&mut self, block: &ExecutedBlock) -> ApiResult<bool> {
        let RangeRequest {
            subject,
            cursor,
            end_height,
            max_receipt_count,
            ..
        } = self.request;
        let is_candidate = match subject {
            RangeSubject::Feed(participant) => block.entry_values.may_have_feed(participant),
            RangeSubject::Account(account) => list_settled_entries(block, account).next().is_some(),
        };
        if !is_candidate {
            return Ok(true);
        }
        let (height, cache) = (block.header.height, &self.reader.context.api.proof_cache);
        let tree = cache.get_entries_tree(block)?;
        let get_cursor = |index: u16| Cursor {
            height,
            index: index / 2,
        };
        let is_closing = end_height.is_some_and(|end_height| height >= end_height);
        let indexes = subject.list_entry_indexes(tree.items());
        let indexes = indexes.filter(|&index| get_cursor(index) >= cursor);
        let max_count = if is_closing {
            1
        } else {
            max_receipt_count - self.receipt_count
        };
        let mut indexes = Vec::from_iter(indexes.take(max_count));
        let entry_count = indexes.len();
        // Without the memory for all entries, the page ends with those that fit.
        while let Err(error) = self.memory.add_units(indexes.len() * RECEIPT_MEMORY_BYTES) {
            indexes.truncate(indexes.len() / 4);
            if indexes.is_empty() {
                return Err(error);
            }
        }
        let Some(&last_index) = indexes.last() else {
            return Ok(true);
        };
        if is_closing {
            self.prover.add_block(height)?;
        } else {
            let positions = Vec::from_iter(indexes.iter().map(|index| usize::from(index / 2)));
            self.prover.add_receipts(block, &positions)?;
            self.receipt_count += positions.len();
            self.next_cursor = get_cursor(last_index).next();
        }
        self.entries
            .push(EntryClaims::new(&block.header, &tree, &indexes));
        self.proof_cost += get_proof_cost(block);
        let is_full = indexes.len() < entry_count
            || self.receipt_count == max_receipt_count
            || self.proof_cost >= MAX_PAGE_PROOF_COST;
        Ok(!is_closing && !is_full)
    }

    /// Returns the cursor that a head or an account record must reach.
    fn get_min_end(&self) -> Cursor {
        Cursor::from_height(self.request.end_height.unwrap_or_default()).max(self.next_cursor)
    }

    /// Ends the page with the record of `account`, which has no later entry up to the certified block.
    fn add_record(&mut self, account: AccountId) -> ApiResult<()> {
        let end = self.get_min_end();
        let covers_end = |height: Height| Cursor::from_height(height.next()) >= end;
        if covers_end(self.certified.checkpoint_height) {
            let inclusion = self.prover.read_account_path(account)?;
            let snapshot_height = inclusion.summary.checkpoint_height;
            if inclusion.record.extension.is_some() && covers_end(snapshot_height) {
                return self.prover.add_balance(&inclusion);
            }
            if snapshot_height < self.certified.checkpoint_height {
                return Err(self.prover.build_missing_snapshot_error());
            }
        }
        let message = format!(
            "account {account} has no transfer from cursor {} on, and no certified checkpoint reaches cursor {end} yet; either can prove its balance later",
            self.next_cursor
        );
        Err(ApiError::new(ErrorCode::CheckpointNotFound, message))
    }
}
