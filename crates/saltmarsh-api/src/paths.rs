//! Route templates, in the syntax of OpenAPI and `axum`.
//!
//! Unless stated otherwise, the method is GET and the query is [`ReadQuery`](crate::ReadQuery).

use std::fmt::{Display, Write};

/// POST an encoded `Batch` or a `BatchJson`, with `SubmitQuery`; returns `BatchResponse`.
///
/// The validator sends the response head as soon as it has accepted or refused the batch. The body
/// follows when the status is terminal, `wait_ms` has elapsed, or the validator loses its connected
/// quorum. A batch that has executed or expired gets its status, not an error.
pub const BATCHES: &str = "/v1/batches";
/// POST [`RequestFrame`](crate::stream::RequestFrame)s, with `StreamQuery`; returns
/// [`ResponseFrame`](crate::stream::ResponseFrame)s.
pub const BATCH_STREAM: &str = "/v1/batches/stream";
/// `BatchQuery`; returns `BatchResponse`. The response head is sent before waiting.
pub const BATCH: &str = "/v1/batches/{participant}/{batch_id}";
/// Returns `AccountResponse`.
pub const ACCOUNT: &str = "/v1/accounts/{account}";
/// `StatementQuery`; returns `StatementResponse` or CSV.
pub const STATEMENT: &str = "/v1/accounts/{account}/statement";
/// `OwnersQuery`; returns `OwnersResponse`.
pub const OWNERS: &str = "/v1/owners";
/// Returns `ParticipantResponse`.
pub const PARTICIPANT: &str = "/v1/participants/{participant}";
/// Returns `ReferenceLogResponse`.
pub const REFERENCE_LOG: &str = "/v1/participants/{participant}/references";
/// `AuthorityQuery`; returns `AuthorityResponse`.
pub const AUTHORITY: &str = "/v1/authority";
/// Returns `SupplyResponse`.
pub const SUPPLY: &str = "/v1/supply";
/// `BlockQuery`; returns `BlockResponse` or an encoded `ExecutedBlock`. `height` is a
/// `BlockSelector`.
pub const BLOCK: &str = "/v1/blocks/{height}";
/// `HeadersQuery`; returns `HeadersResponse`.
pub const HEADERS: &str = "/v1/headers";
/// Returns `StatusResponse`. During recovery and catch-up, a `not_ready` error gives the progress.
pub const STATUS: &str = "/v1/status";
/// `RecentBlocksQuery`; returns `RecentBlocksResponse`.
pub const RECENT_BLOCKS: &str = "/v1/status/blocks";
/// Returns `ParticipationResponse`.
pub const PARTICIPATION: &str = "/v1/status/validators";
/// Returns `NetworkResponse`.
pub const NETWORK: &str = "/v1/network";
/// Returns `GenesisResponse`.
pub const GENESIS: &str = "/v1/genesis";
/// `ValidatorsQuery`; returns `ValidatorsResponse`.
pub const VALIDATORS: &str = "/v1/validators";
/// Returns the transition chain file.
pub const TRANSITIONS: &str = "/v1/transitions";
/// Returns the encoded `Transition` that ends `epoch`.
pub const TRANSITION: &str = "/v1/transitions/{epoch}";
/// Returns the restart history file. It needs no access token.
pub const RESTARTS: &str = "/v1/restarts";
/// Returns the encoded `Finalization` with the lowest retained height at or above `height`, which
/// is a `BlockSelector`.
pub const FINALIZATION: &str = "/v1/finalizations/{height}";
/// `ProofQuery`; returns a proof of the transfer with `index` in its batch.
pub const TRANSFER_PROOF: &str = "/v1/proofs/transfers/{participant}/{batch_id}/{index}";
/// `ProofQuery`; returns a proof of a batch's content and all its outcomes.
pub const BATCH_PROOF: &str = "/v1/proofs/batches/{participant}/{batch_id}";
/// `ProofQuery`; returns a proof of the header at `height`, which is a `BlockSelector`.
pub const BLOCK_PROOF: &str = "/v1/proofs/blocks/{height}";
/// `ProofQuery`; returns a proof of a balance at the latest certified checkpoint.
pub const BALANCE_PROOF: &str = "/v1/proofs/balances/{account}";
/// `ProofQuery`; returns a range proof of the balance after the block at `height`.
pub const PAST_BALANCE_PROOF: &str = "/v1/proofs/balances/{account}/{height}";
/// `ProofQuery`; returns a range proof with only the latest head of a participant's feed.
pub const HEAD_PROOF: &str = "/v1/proofs/heads/{participant}";
/// `RangeQuery`; returns a range proof of one page of a participant's feed.
pub const FEED_PROOF: &str = "/v1/proofs/feeds/{participant}";
/// `PageStreamQuery`; returns a `PageFrame` whenever the participant's feed has new receipts.
pub const FEED_PROOF_STREAM: &str = "/v1/proofs/feeds/{participant}/stream";
/// `RangeQuery`; returns a range proof of one page of an account's statement.
pub const STATEMENT_PROOF: &str = "/v1/proofs/statements/{account}";
/// POST a `BundleRequest` with `ProofQuery`; returns one proof of all its claims.
pub const BUNDLE_PROOF: &str = "/v1/proofs";
/// Returns `EvidenceResponse`.
pub const EVIDENCE: &str = "/v1/evidence";
/// `FeedQuery`; returns `FeedPage`, or `ProvenFeedPage` if `Accept` is the binary content type.
pub const FEED: &str = "/v1/feed";
/// `FeedQuery`; returns server-sent events whose data is a `FeedPage` and whose ID is its
/// `next_cursor`. A `Last-Event-ID` request header overrides `cursor`.
pub const FEED_STREAM: &str = "/v1/feed/stream";
/// Returns `SessionNonceResponse`. It needs no access token.
pub const SESSION_NONCE: &str = "/v1/sessions/nonce";
/// POST a `SessionRequest`; returns `SessionResponse`. It needs no access token.
pub const SESSIONS: &str = "/v1/sessions";
pub const OPENAPI: &str = "/v1/openapi.json";
/// Returns status 200 with `HealthResponse` while the process runs.
pub const LIVENESS: &str = "/health/live";
/// Returns `IdentityResponse`, also before the validator is a member.
pub const IDENTITY: &str = "/v1/identity";
/// Returns `HealthResponse`, with status 200 if the validator is ready and 503 otherwise.
pub const READINESS: &str = "/health/ready";
/// Returns Prometheus text.
pub const METRICS: &str = "/metrics";

/// Replaces the parameters of `template` with `values`, in order. Values are not escaped.
///
/// # Panics
/// Panics if `template` does not have one parameter per value.
pub fn build_path(template: &str, values: &[&dyn Display]) -> String {
    let mut path = String::with_capacity(template.len() + 64);
    let mut remainder = template;
    for value in values {
        let (prefix, parameter) = remainder.split_once('{').expect("too many values");
        write!(path, "{prefix}{value}").expect("writing to a string cannot fail");
        remainder = parameter.split_once('}').expect("unclosed parameter").1;
    }
    assert!(!remainder.contains('{'), "too few values for {template}");
    path + remainder
}
