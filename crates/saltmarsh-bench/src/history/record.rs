//! The records of a history file. Times are run times, and validators are genesis indexes.

use std::collections::{BTreeMap, BTreeSet};

use saltmarsh_api::{Cursor, FeedEntry};
use saltmarsh_crypto::Hasher;
use saltmarsh_types::{Batch, Digest, Encode, ExecutedBlock, NetworkId, Outcome, ParticipantId};
use serde::{Deserialize, Serialize};

use super::holds::{HoldObservation, ResolutionBatch};
use crate::clock::Microseconds;
use crate::emulator::EmulatorStatistics;
use crate::traffic::{get_sequence, is_padding};
use crate::usage::{CoreTicks, ThreadTimes};
use crate::workload::Behavior;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Start(Start),
    Submission(Submission),
    FailedAttempt(FailedAttempt),
    Read(Read),
    Feed(FeedConsumption),
    Hold(HoldObservation),
    Block(LedgerBlock),
    DownloadFailure(DownloadFailure),
    Finalization(Finalization),
    FollowerBlock(FollowerBlock),
    TermStart(TermStart),
    TermEndVote(TermEndVote),
    Fault(FaultChange),
    Process(ProcessChange),
    Resources(ResourceUsage),
    Emulator(EmulatorStatistics),
    Clients(ClientCounts),
    /// What the load generator used during the load period.
    GeneratorThreads(ThreadTimes),
    Machine(MachineUsage),
    /// The last record of a complete file.
    End,
}

/// The first record of a file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub network_id: NetworkId,
    pub start_unix_ms: u64,
    pub role: Role,
    /// The validators that the host ran, or the ingress validators of the load generator.
    pub validators: BTreeSet<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Host,
    Load,
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// A follower has executed a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerBlock {
    pub follower: usize,
    pub height: u64,
    pub block: Fingerprint,
    pub time_us: Microseconds,
}

/// The SDK clients through which a load generator submits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCounts {
    pub client_count: usize,
    /// The number at which no two participants share a client.
    pub required_count: usize,
}

/// The first 8 bytes of a digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub u64);

impl From<Digest> for Fingerprint {
    fn from(digest: Digest) -> Self {
        Self(u64::from_be_bytes(digest.0.as_chunks().0[0]))
    }
}

impl std::fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Outcomes as maximal (length, outcome) runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeRuns(Vec<(u16, Outcome)>);

impl OutcomeRuns {
    pub fn new(outcomes: &[Outcome]) -> Self {
        let runs = outcomes.chunk_by(PartialEq::eq);
        Self(runs.map(|run| (run.len() as u16, run[0])).collect())
    }

    pub fn to_vec(&self) -> Vec<Outcome> {
        let runs = self.0.iter();
        runs.flat_map(|&(length, outcome)| std::iter::repeat_n(outcome, length.into()))
            .collect()
    }
}

/// Where a batch executed, and with which outcomes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    pub height: u64,
    pub outcomes: OutcomeRuns,
}

/// What a client learned about a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchResult {
    Final(Execution),
    Expired,
    Conflict,
    /// A permanent refusal, such as that of an invalid signature.
    Rejected(String),
    /// Not executed up to the height of the read.
    NotExecuted,
    Unanswered,
}

/// One submission through the SDK, from the first request to the result of all its retries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub sequence: u64,
    pub is_duplicate: bool,
    /// From the scheduled time to the first request.
    pub delay_us: Microseconds,
    /// From the scheduled time to the result.
    pub latency_us: Microseconds,
    /// Its requests, with retries, hedged requests and copies.
    #[serde(default)]
    pub attempt_count: u32,
    /// The sender of a `Final` result.
    pub validator: Option<usize>,
    pub result: BatchResult,
}

/// A request of a submission that the SDK had to retry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedAttempt {
    pub sequence: u64,
    pub validator: usize,
    pub time_us: Microseconds,
    /// Whether the validator answered with a retryable error.
    pub is_refusal: bool,
    pub error: String,
}

/// One read or proof request to one validator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub validator: usize,
    pub sent_us: Microseconds,
    pub latency_us: Microseconds,
    /// The validator's finalized height, if the response has it.
    pub finalized_height: Option<u64>,
    pub result: ReadResult,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadResult {
    Header {
        height: u64,
        block: Fingerprint,
    },
    Balance {
        account: u32,
        balance: u64,
    },
    Supply {
        total: u128,
    },
    Batch {
        sequence: u64,
        result: BatchResult,
    },
    Proof(Box<ProofResult>),
    Failed(String),
    /// The validator did not serve the last block of the ledger within the audit's timeout.
    AuditTimeout {
        height: u64,
        error: String,
    },
}

/// A proof of transfer `transfer_index` of batch `sequence`, after offline verification.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofResult {
    pub sequence: u64,
    pub transfer_index: u16,
    pub size_bytes: usize,
    /// The receipts that it proves, or why it is invalid.
    pub receipts: Result<Vec<ProvenReceipt>, String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenReceipt {
    pub block: Fingerprint,
    /// The hash of the receipt's encoding.
    pub receipt: Fingerprint,
}

/// Everything that one feed consumer received.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedConsumption {
    pub participant: ParticipantId,
    /// The last block that the consumer had to read.
    pub target_height: u64,
    pub end_cursor: Cursor,
    /// See [`hash_feed_entry`].
    pub entries_hash: Digest,
    /// Pairs of the time from a block's timestamp to the arrival of entries, and their number.
    pub deliveries: Vec<(Microseconds, u64)>,
    /// From `traffic.feed_start_s` until the consumer lacked at most the latest known block, or stopped.
    pub catch_up_us: Microseconds,
}

/// Adds every field of `entry` to `hasher`.
pub fn hash_feed_entry(hasher: &mut Hasher, entry: &FeedEntry) {
    let mut bytes = entry.to_transfer().to_bytes();
    entry.cursor.height.encode(&mut bytes);
    entry.cursor.index.encode(&mut bytes);
    entry.timestamp_ms.encode(&mut bytes);
    entry.participant.encode(&mut bytes);
    entry.batch_id.encode(&mut bytes);
    entry.transfer_index.encode(&mut bytes);
    entry.outcome.encode(&mut bytes);
    hasher.update(&bytes);
}

/// A block of the final ledger, as downloaded after the load.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerBlock {
    pub height: u64,
    pub block: Fingerprint,
    pub parent: Fingerprint,
    pub timestamp_ms: u64,
    /// Whether the header commits to the payload and the outcomes.
    pub matches_header: bool,
    /// The sequence number in each batch's ID.
    pub sequences: Vec<u64>,
    /// By the batch's index. Its element of `sequences` has no meaning.
    #[serde(default)]
    pub resolutions: BTreeMap<usize, ResolutionBatch>,
    /// See [`hash_batches`].
    pub batches_hash: Digest,
    pub outcomes: OutcomeRuns,
    /// The rejected batches that `oversized_block` appended. The other fields omit them.
    #[serde(default)]
    pub padding_count: usize,
}

impl From<&ExecutedBlock> for LedgerBlock {
    fn from(block: &ExecutedBlock) -> Self {
        let padding_count = block
            .batches
            .iter()
            .rev()
            .zip(block.outcomes.iter().rev())
            .take_while(|(batch, outcome)| is_padding(batch) && !outcome.is_settled())
            .count();
        let batches = &block.batches[..block.batches.len() - padding_count];
        Self {
            height: block.header.height.0,
            block: block.digest.into(),
            parent: block.header.parent.into(),
            timestamp_ms: block.header.timestamp_ms,
            matches_header: block.verify_contents().is_ok(),
            sequences: batches
                .iter()
                .map(|batch| get_sequence(&batch.key().id))
                .collect(),
            resolutions: (batches.iter().enumerate())
                .filter_map(|(index, batch)| Some((index, ResolutionBatch::from_batch(batch)?)))
                .collect(),
            batches_hash: hash_batches(batches),
            outcomes: OutcomeRuns::new(&block.outcomes[..block.outcomes.len() - padding_count]),
            padding_count,
        }
    }
}

/// No validator served the block at `height`, so the ledger of this history ends before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DownloadFailure {
    pub height: u64,
    /// The highest height that the load generator had seen.
    pub target_height: u64,
    pub error: String,
}

/// Returns a hash of everything in `batches` except the signatures.
pub fn hash_batches(batches: &[Batch]) -> Digest {
    let mut hasher = Hasher::new();
    batches
        .iter()
        .for_each(|batch| hasher.update(&batch.digest().0));
    hasher.finalize()
}

/// A block became final at a validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    pub height: u64,
    pub block: Fingerprint,
    /// The header's timestamp.
    pub proposed_us: Microseconds,
    pub validator: usize,
    pub time_us: Microseconds,
    /// When the validator sent its first vote for this block.
    pub voted_us: Option<Microseconds>,
}

/// The first final block of a term, and what failed between its parent and it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermStart {
    pub term: u64,
    pub leader: usize,
    /// The header's timestamp.
    pub proposed_us: Microseconds,
    /// Equals `proposed_us` if the host did not see the parent.
    pub parent_proposed_us: Microseconds,
    pub failed_term_count: u64,
}

/// A validator voted to end the term of `leader`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermEndVote {
    pub validator: usize,
    pub time_us: Microseconds,
    pub term: u64,
    pub leader: usize,
    pub cause: String,
}

/// A host applied or undid the fault at `fault_index`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultChange {
    pub fault_index: usize,
    pub is_active: bool,
    pub time_us: Microseconds,
    /// The affected validators of this host.
    pub validators: BTreeSet<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessChange {
    pub validator: usize,
    pub time_us: Microseconds,
    pub event: ProcessEvent,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessEvent {
    /// The process has loaded its data and is connecting to its peers.
    Started,
    Killed,
    /// The process ended by itself, with this status.
    Exited(String),
}

/// The whole machine of a host or a load generator, during the load period.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineUsage {
    pub ticks: CoreTicks,
    /// The smallest of a host's routes to the validators' peer addresses.
    pub mtu_bytes: Option<u32>,
}

/// What all processes of one validator used during the load period.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceUsage {
    pub validator: usize,
    pub cpu_us: u64,
    #[serde(default)]
    pub threads: ThreadTimes,
    pub peak_rss_bytes: u64,
    pub disk_growth_bytes: i64,
    /// The increase of each counter, by Prometheus series.
    pub counters: BTreeMap<String, f64>,
    pub byzantine_actions: BTreeMap<Behavior, u64>,
}
