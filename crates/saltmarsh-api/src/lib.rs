//! The HTTP API of a validator: paths, request and response types, error codes and limits.
//!
//! Conventions:
//! - Amounts are decimal strings of minor units; byte strings are hexadecimal.
//! - Every read accepts `min_height`. A validator below it waits for at most
//!   [`MIN_HEIGHT_WAIT_MS`] and then answers [`ErrorCode::HeightNotReached`].
//! - Every response has the [`FINALIZED_HEIGHT_HEADER`], and every JSON body `finalized_height`,
//!   except during recovery and catch-up, when the validator shows no height.
//! - Requests reject unknown fields. Responses may gain fields within a version.

pub mod files;
pub mod paths;
pub mod report;
#[cfg(feature = "openapi")]
pub mod schema;
pub mod stream;

mod address_proof;
mod batch;
mod block;
mod error;
mod feed;
mod feed_cursor;
mod json;
mod ledger;
mod network;
mod proof;
mod session;
mod status;

pub use address_proof::*;
pub use batch::*;
pub use block::*;
pub use error::*;
pub use feed::*;
pub use feed_cursor::*;
pub use json::*;
pub use ledger::*;
pub use network::*;
pub use proof::*;
pub use session::*;
pub use status::*;

use saltmarsh_types::Height;
use serde::{Deserialize, Serialize};

/// The response header with the validator's finalized height when it sent the response head.
pub const FINALIZED_HEIGHT_HEADER: &str = "saltmarsh-finalized-height";
/// The request header, a random 64-bit decimal number, with which a submission or status request
/// with `include_claims` asks for the block's certificate. A response with claims
/// then continues after its JSON with a line feed and the encoded `Finalization`. The latter is
/// empty if an earlier response with the same header value had it.
pub const CERTIFICATE_SESSION_HEADER: &str = "saltmarsh-certificate-session";
/// The response header with the [`Readiness`] of a validator that is not ready, but accepts a batch
/// or waits for its status. Another validator will probably answer sooner.
pub const READINESS_HEADER: &str = "saltmarsh-readiness";
/// A header of every response of a follower. Such a response must not count as a validator's.
pub const FOLLOWER_HEADER: &str = "saltmarsh-follower";
/// The response header that names the server's chain: the digest of its latest restart record, or zeros.
pub const INCARNATION_HEADER: &str = "saltmarsh-incarnation";
/// The content type of canonical binary encodings.
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
pub const JSON_CONTENT_TYPE: &str = "application/json";
/// Largest `wait_ms`. A larger value is [`ErrorCode::InvalidRequest`].
pub const MAX_WAIT_MS: u64 = 60_000;
/// How long a read waits for `min_height`.
pub const MIN_HEIGHT_WAIT_MS: u64 = 500;

/// Minor units, as a decimal string in JSON.
pub type Amount = u64;
/// A sum of amounts, as a decimal string in JSON.
pub type TotalAmount = u128;

pub(crate) type AsString = serde_with::As<serde_with::DisplayFromStr>;

/// The query of a read without parameters of its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    pub min_height: Option<Height>,
}
