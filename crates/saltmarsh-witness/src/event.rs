//! The record: every batch that the recorder built, and every response that it received.
//!
//! The file is a Borsh `RunInfo` followed by Borsh `Event` values. Times are microseconds of the
//! recorder's monotonic clock, so the clocks of validators do not affect them. Bulk data (transfers,
//! outcomes, feed entries, proofs) is reduced to digests.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};

use crate::applications::Applications;
use crate::format::Digest;
use crate::format::batch::{BatchKey, Outcome, Transfer};
use crate::format::proof::{AccountState, ClaimedReceipt};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct RunInfo {
    pub network_id: Digest,
    pub seed: u64,
    pub start_unix_ms: u64,
    /// The last four bytes of every batch ID of this run.
    pub run_tag: [u8; 4],
    pub byzantine_validators: Vec<u32>,
    pub absent_validators: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BatchKind {
    Ordinary,
    /// Sent to two validators at once, with different signature bytes.
    Duplicated,
    /// One of two contents that are sent at once under one ID.
    Conflicting,
    InvalidSignature,
    /// The ID expires at about the time of the submission.
    NearExpiry,
    /// The ID becomes valid shortly after the submission.
    Future,
    /// First sent after a validator has reported it as expired.
    Withheld,
    /// Has a guard from the feed, or occasionally a wrong or obsolete one.
    Guarded,
    /// Belongs to a burst of the overloading participant.
    Overload,
    /// One transfer with its own signature.
    Single,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchInfo {
    pub key: BatchKey,
    pub digest: Digest,
    pub kind: BatchKind,
    pub transfer_count: u16,
    pub scheduled_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Execution {
    pub height: u64,
    pub timestamp_ms: u64,
    pub first_index: u32,
    pub digest: Digest,
    /// The hash of one outcome code per receipt.
    pub outcomes_digest: Digest,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BatchStatus {
    Final(Box<Execution>),
    Conflict(Box<Execution>),
    Expired,
    Pending,
    Unknown,
    HistoryMissing,
}

/// A height, and the index of a receipt in that block.
pub type Cursor = (u64, u32);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum FeedFilter {
    /// Every transfer, including rejected ones.
    All,
    Participant(u32),
    Account(u32),
    /// Every transfer with this reference, including rejected ones.
    Reference([u8; 16]),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProofTarget {
    Transfer(BatchKey, u16),
    Batch(BatchKey),
    Block(u64),
    Balance(u32),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Submit { key: BatchKey, digest: Digest },
    BatchStatus { key: BatchKey, digest: Digest },
    Status,
    Account(u32),
    Supply,
    Block(u64),
    Headers(u64),
    Proof(ProofTarget),
    Feed { filter: FeedFilter, cursor: Cursor },
    Statement { account: u32, from_height: u64 },
    Evidence,
    Range(RangeTarget),
}

/// What a range proof is requested of.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum RangeTarget {
    Feed {
        participant: u32,
        cursor: Cursor,
    },
    Statement {
        account: u32,
        from_height: u64,
    },
    PastBalance {
        account: u32,
        height: u64,
    },
    /// The signer's feed throughout the validity of `key`, which excludes `to_time_ms`.
    Expiry {
        key: BatchKey,
        from_time_ms: u64,
        to_time_ms: u64,
    },
}

/// What a verified range proof states.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RangeSummary {
    pub first_cursor: Cursor,
    pub next_cursor: Cursor,
    /// Of the transfers and resolutions, as [`EntryHasher`] computes it.
    pub digest: Digest,
    pub balances: Option<(u64, u64)>,
    pub blocks: Vec<(u64, Digest)>,
    /// Whether it proves that the batch of [`RangeTarget::Expiry`] never executes.
    pub is_expired: bool,
}

/// What the recorder authenticated with a certificate.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProofSummary {
    pub size_bytes: u32,
    pub validator_count: u32,
    pub accounts: Vec<AccountState>,
    /// The certified block, then the claimed ones.
    pub blocks: Vec<(u64, Digest)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// A connection failure or timeout.
    Unanswered,
    /// An error response with this code.
    Error(String),
    /// A response that contradicts itself, its request or its documented format.
    Invalid(String),
    Batch {
        status: BatchStatus,
        /// The block that contains the batch according to the claims, if their certificate was available.
        proven_block: Option<(u64, Digest)>,
    },
    Status {
        is_voting: bool,
        first_available_height: u64,
        digest: Digest,
        connected_peers: ValidatorBitmap,
    },
    Account(AccountState),
    Supply(u128),
    Blocks(Vec<(u64, Digest)>),
    Proof(ProofSummary),
    Entries {
        next_cursor: Cursor,
        entry_count: u32,
        /// The opening and closing balance of a statement.
        balances: Option<(u64, u64)>,
        digest: Digest,
    },
    /// The validators that signed conflicting votes.
    Evidence(Vec<u32>),
    Range(Box<RangeSummary>),
    /// Replaces `Account` if the response has a `held_amount`.
    AccountWithHolds(AccountState, u64),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    /// Followers are numbered after the validators.
    pub validator: u32,
    pub start_us: u64,
    pub end_us: u64,
    pub min_height: u64,
    /// The height in the response head, which precedes the body of a request that waits.
    pub head_height: Option<u64>,
    /// The height in the body, or else in the head.
    pub finalized_height: Option<u64>,
    pub request: Request,
    pub response: Response,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Event {
    Batch(BatchInfo),
    Exchange(Box<Exchange>),
    End(RunEnd),
    Stream(StreamSummary),
    ApiSession(ApiSessionProbe),
}

/// How a server answered the forbidden uses of an API session that it had just opened.
///
/// Each field is `None` without an answer, and otherwise tells whether the request succeeded.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ApiSessionProbe {
    pub server: u32,
    pub participant: u32,
    pub accepts_repeated_signature: Option<bool>,
    pub accepts_other_url: Option<bool>,
    pub reveals_other_feed: Option<bool>,
}

/// One request to `/v1/batches/stream`. Each of its batches has an [`Exchange`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StreamSummary {
    pub validator: u32,
    /// By the name of the kind.
    pub frame_counts: BTreeMap<String, u64>,
    /// How the response contradicts itself, its request or its documented format.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct RunEnd {
    pub load_end_us: u64,
    /// Batches that were never sent because too many were unsigned or in flight.
    pub dropped_batch_count: u64,
}

#[derive(Clone)]
pub struct Record {
    pub info: RunInfo,
    pub batches: Vec<BatchInfo>,
    /// Sorted by `end_us`.
    pub exchanges: Vec<Exchange>,
    pub streams: Vec<StreamSummary>,
    pub api_sessions: Vec<ApiSessionProbe>,
    pub applications: Applications,
    /// Absent if the recorder was killed or still runs.
    pub end: Option<RunEnd>,
}

impl Record {
    /// Reads the complete events of the file at `path`, and the directory `applications` beside it.
    pub fn load(path: &Path) -> Result<Self> {
        let describe_error = || format!("cannot read the record {}", path.display());
        let mut reader = BufReader::new(File::open(path).with_context(describe_error)?);
        let info = RunInfo::deserialize_reader(&mut reader).with_context(describe_error)?;
        let mut record = Self {
            info,
            batches: Vec::new(),
            exchanges: Vec::new(),
            streams: Vec::new(),
            api_sessions: Vec::new(),
            applications: Applications::load(&path.with_file_name("applications"))?,
            end: None,
        };
        while record.end.is_none() {
            match Event::deserialize_reader(&mut reader) {
                Ok(Event::Batch(batch)) => record.batches.push(batch),
                Ok(Event::Exchange(exchange)) => record.exchanges.push(*exchange),
                Ok(Event::Stream(stream)) => record.streams.push(stream),
                Ok(Event::ApiSession(probe)) => record.api_sessions.push(probe),
                Ok(Event::End(end)) => record.end = Some(end),
                Err(_) if reader.fill_buf()?.is_empty() => break,
                Err(error) => return Err(error).with_context(describe_error),
            }
        }
        record
            .exchanges
            .sort_unstable_by_key(|exchange| exchange.end_us);
        Ok(record)
    }
}

#[derive(Clone, PartialEq)]
pub struct FeedEntry {
    pub cursor: Cursor,
    pub timestamp_ms: u64,
    pub key: BatchKey,
    pub transfer_index: u16,
    pub transfer: Transfer,
    pub outcome: Outcome,
}

impl FeedEntry {
    /// Returns `None` for an operation.
    pub fn from_claim(claimed: ClaimedReceipt) -> Option<Self> {
        Some(Self {
            cursor: (claimed.block.height, claimed.position),
            timestamp_ms: claimed.block.timestamp_ms,
            key: claimed.receipt.key,
            transfer_index: claimed.receipt.index,
            transfer: claimed.receipt.transfer?,
            outcome: claimed.receipt.outcome,
        })
    }
}

/// An order-dependent digest of every field of a sequence of feed entries.
#[derive(Clone, Default)]
pub struct EntryHasher {
    hasher: Sha256,
    pub entry_count: u32,
}

impl EntryHasher {
    pub fn add_entry(&mut self, entry: &FeedEntry) {
        let fields = (
            entry.cursor,
            entry.timestamp_ms,
            entry.key,
            entry.transfer_index,
            entry.outcome,
        );
        let mut bytes = borsh::to_vec(&fields).expect("writing to a vector cannot fail");
        entry.transfer.encode(&mut bytes);
        self.hasher.update(bytes);
        self.entry_count += 1;
    }

    pub fn compute_digest(&self) -> Digest {
        self.hasher.clone().finalize().into()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ValidatorBitmap(Vec<u8>);

impl ValidatorBitmap {
    pub fn new(validators: &[u16]) -> Self {
        let mut bytes = vec![
            0;
            validators
                .iter()
                .max()
                .map_or(0, |&id| usize::from(id) / 8 + 1)
        ];
        for &id in validators {
            bytes[usize::from(id) / 8] |= 1 << (id % 8);
        }
        Self(bytes)
    }

    pub fn contains(&self, validator: u32) -> bool {
        self.0
            .get(validator as usize / 8)
            .is_some_and(|byte| byte >> (validator % 8) & 1 == 1)
    }
}
