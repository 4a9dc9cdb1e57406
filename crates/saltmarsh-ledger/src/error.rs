//! The reasons for which batches, blocks and snapshots are rejected.

use saltmarsh_types::{
    AccountId, AuthorityError, BatchKey, DecodeError, Digest, GovernanceError, Height,
    IncarnationError, NetworkId, ParticipantId, ProtocolVersion, UnsupportedProtocol, View,
};

/// The reason why a batch cannot be part of a block.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("participant {0} is not registered")]
    UnknownParticipant(ParticipantId),
    #[error("the signature does not verify with the current key of participant {0}")]
    InvalidSignature(ParticipantId),
    /// The batch cannot execute any more. It may have executed earlier.
    #[error("the batch ID is valid until {valid_until_ms} ms, before timestamp_ms {timestamp_ms}")]
    Expired {
        valid_until_ms: u64,
        timestamp_ms: u64,
    },
    #[error("the batch ID is valid from {valid_from_ms} ms, after timestamp_ms {timestamp_ms}")]
    NotYetValid {
        valid_from_ms: u64,
        timestamp_ms: u64,
    },
    /// The executed batch may have different content.
    #[error("a batch with this participant and ID executed at height {0}")]
    AlreadyExecuted(Height),
    #[error(
        "participant {0} signed a validator set change, which only a governance batch can contain"
    )]
    SignedValidatorChange(ParticipantId),
    #[error("the rotation of its own key by participant {0} lacks the new key's possession_proof")]
    MissingPossessionProof(ParticipantId),
    #[error("the possession_proof is not the new key's signature for participant {0}")]
    InvalidPossessionProof(ParticipantId),
    #[error("the batch has {size_bytes} bytes; max_block_bytes is {max_block_bytes}")]
    TooLarge {
        size_bytes: u64,
        max_block_bytes: u64,
    },
    #[error("the batch needs protocol_version {0}, which the network has not reached")]
    ProtocolTooOld(ProtocolVersion),
    #[error(
        "a hold has deadline_ms {deadline_ms}; the limit is {max_deadline_ms}, which is batch_ttl_ms after the batch ID's time"
    )]
    HoldTooLong {
        deadline_ms: u64,
        max_deadline_ms: u64,
    },
    #[error("the operation opens accounts beyond max_accounts {0}")]
    TooManyAccounts(u64),
    #[error("the offline key of participant {0} can sign only that participant's suspension")]
    OfflineKeyMisused(ParticipantId),
    /// Only a client's submission is refused for this reason. In a block, the batch is valid.
    #[error("participant {0} is suspended")]
    ParticipantSuspended(ParticipantId),
    #[error(transparent)]
    InvalidAuthorization(#[from] AuthorityError),
    #[error("the validator set change does not apply: {0}")]
    InvalidValidatorChange(#[from] GovernanceError),
    /// Before protocol version 6, the batch is valid in a block.
    #[error("the proposal or update is refused: {0}")]
    WrongIncarnation(#[from] IncarnationError),
}

/// The reason why a block is rejected. The ledger is unchanged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    /// Unlike the other variants, this one depends on what the local ledger holds.
    #[error("parent {0} is neither the finalized block nor a validated descendant of it")]
    UnknownParent(Digest),
    #[error("parent {parent} of a replayed block is not the finalized block {finalized}")]
    ParentNotFinalized { parent: Digest, finalized: Digest },
    #[error("view {view} is not above the parent's view {parent_view}")]
    ViewNotIncreasing { view: View, parent_view: View },
    #[error("timestamp_ms {timestamp_ms} is below the parent's {parent_timestamp_ms}")]
    TimestampDecreasing {
        timestamp_ms: u64,
        parent_timestamp_ms: u64,
    },
    #[error("header field {field} is {actual}, expected {expected}")]
    HeaderMismatch {
        field: &'static str,
        actual: String,
        expected: String,
    },
    #[error(transparent)]
    UnsupportedProtocol(#[from] UnsupportedProtocol),
    #[error("the {field} has {size_bytes} bytes; the limit of the epoch is {limit}")]
    TooLarge {
        field: &'static str,
        size_bytes: usize,
        limit: usize,
    },
    #[error("the payload is malformed: {0}")]
    MalformedPayload(#[from] DecodeError),
    #[error("batch {} of participant {} is invalid: {cause}", key.id, key.participant)]
    InvalidBatch { key: BatchKey, cause: BatchError },
    #[error(
        "executing the block at height {0} does not reproduce its recorded outcomes or entry values"
    )]
    OutcomeMismatch(Height),
}

/// The reason why a snapshot's manifest or chunk is rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the manifest has checkpoint_height {actual}, expected {expected}")]
    HeightMismatch { actual: Height, expected: Height },
    #[error("the manifest has state_root {actual}, expected {expected}")]
    RootMismatch { actual: Digest, expected: Digest },
    #[error("the manifest has network_id {actual}, expected {expected}")]
    NetworkMismatch {
        actual: NetworkId,
        expected: NetworkId,
    },
    #[error("chunk_index {chunk_index} is not below chunk_count {chunk_count}")]
    UnknownChunk {
        chunk_index: usize,
        chunk_count: usize,
    },
    #[error("chunk {0} does not match the manifest")]
    ChunkMismatch(usize),
    #[error("chunk {0} is missing")]
    MissingChunk(usize),
    #[error("account {0} does not exist at the checkpoint")]
    UnknownAccount(AccountId),
    #[error("the snapshot is malformed: {0}")]
    Malformed(#[from] DecodeError),
}
