//! The wire format of [`FEED_PROOF_STREAM`](crate::paths::FEED_PROOF_STREAM).

use bytes::Bytes;
use saltmarsh_types::{Cursor, DecodeError, Reader};
use serde::{Deserialize, Serialize};

use super::Frame;
#[cfg(feature = "openapi")]
use crate::schema::CursorSchema;

const PAGE_KIND: u8 = 1;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct PageStreamQuery {
    /// The first position, inclusive; by default the first of protocol version 5.
    pub cursor: Option<Cursor>,
    /// The duration of the response; by default 60,000.
    pub wait_ms: Option<u64>,
}

/// A range proof file with one page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PageFrame(pub Bytes);

impl Frame for PageFrame {
    fn encode_payload(&self, output: &mut Vec<u8>) -> u8 {
        output.extend_from_slice(&self.0);
        PAGE_KIND
    }

    fn decode_payload(kind: u8, reader: &mut Reader) -> Result<Self, DecodeError> {
        match kind {
            PAGE_KIND => reader.read_raw(reader.remaining()).map(Self),
            _ => Err(DecodeError::unsupported("frame kind", kind)),
        }
    }
}
