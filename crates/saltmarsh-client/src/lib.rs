//! The client SDK: signs batches, retries across validators and verifies acknowledgements.
//!
//! ```no_run
#![doc = include_str!("../examples/first_payment.rs")]
//! ```
//!
//! The genesis is the only trusted input. All asynchronous methods need a Tokio runtime. Dropping
//! a future cancels its requests, but a batch that was already sent may still execute.

mod address_proof;
mod backoff;
mod binding;
mod blocks;
mod certificate_slot;
mod chain_time;
mod client;
mod confirmation;
mod confirmed_reads;
mod connection;
mod credential_files;
mod dispatch;
mod endpoint;
mod epoch;
mod error;
mod expiry;
mod expiry_ranges;
mod feed;
mod finality;
mod finality_cache;
mod hedge;
mod hold_outcome;
mod hold_watcher;
mod holds;
mod incarnation;
mod institution;
pub mod keys;
mod mailbox;
mod message;
mod observer;
mod options;
mod outage;
pub mod outbox;
mod owner_directory;
mod owners;
mod participant;
mod participant_filter;
mod pinned;
mod pool;
mod proofs;
mod ranges;
mod reads;
mod receipt;
mod reference;
mod restarts;
mod retry;
mod reversal;
mod search;
mod session_keys;
mod signer_runner;
mod state;
mod statement;
mod stream;
mod submit;
mod task;
mod time_estimate;
mod token_address;

pub use chain_time::generate_batch_id;
pub use client::Client;
pub use credential_files::CredentialFiles;
pub use error::{ClientError, ConfigError, SubmitError, TransportError};
pub use feed::{Feed, FeedOptions};
pub use hold_outcome::HoldOutcome;
pub use institution::Institution;
pub use keys::Signer;
pub use message::{Request, Response};
pub use observer::{Exchange, Observer};
pub use options::{ClientOptions, EndpointOptions, read_genesis};
pub use owner_directory::OwnerDirectory;
pub use participant::Participant;
pub use proofs::CheckedProof;
pub use ranges::{CheckedRange, RangeEnd, RangeStart};
pub use receipt::TransferReceipt;
pub use reference::{is_placeholder_reference, normalize_number, parse_reference};
pub use saltmarsh_api::{self as api, Cursor, Execution, FeedCursor, HoldCursor, StaleCursorError};
pub use saltmarsh_crypto::{PublicKey, Scheme, SecretKey};
pub use saltmarsh_types::{
    self as types, AccountId, AccountStatus, Batch, BatchId, BatchKey, Height, Outcome,
    ParticipantId, Reference, RejectionReason, Resolution, Transfer, TransferOptions, ValidatorId,
    compute_message_digest, derive_message_salt, link_transfers,
};
pub use search::FoundTransfers;
pub use session_keys::SessionKeySource;
pub use submit::SubmitOptions;
