//! The wire format of [`BATCH_STREAM`](crate::paths::BATCH_STREAM), which carries many separately
//! signed batches in one request.
//!
//! Both bodies are sequences of frames. The batches of a request are numbered from 0, and the
//! response names each by that *sequence number*.

mod acknowledgement;
mod framing;
mod messages;
mod pages;

pub use acknowledgement::*;
pub use framing::*;
pub use messages::*;
pub use pages::*;

use serde::{Deserialize, Serialize};

/// Largest batch in a stream. Every batch of transfers is smaller.
pub const MAX_STREAMED_BATCH_BYTES: usize = 512 << 10;
/// Largest payload of a response frame. It holds a finalization of 1,000 ML-DSA-44 validators.
pub const MAX_RESPONSE_PAYLOAD_BYTES: usize = 4 << 20;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct StreamQuery {
    /// How long each batch waits for a terminal status; by default 60,000.
    pub wait_ms: Option<u64>,
}
