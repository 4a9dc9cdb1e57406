//! The frames of a request and of its response.

use bytes::Bytes;
use saltmarsh_types::{DecodeError, Encode, Height, Reader, impl_struct_codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::framing::write_frame_with;
use super::{Acknowledgement, Frame, FrameError};
use crate::{BatchResponse, ErrorResponse};

const BATCH_KIND: u8 = 0;
const PROBE_KIND: u8 = 1;
const SET_CERTIFICATES_KIND: u8 = 2;

const PROGRESS_KIND: u8 = 0;
const REFUSAL_KIND: u8 = 1;
const ACKNOWLEDGEMENT_KIND: u8 = 2;
const STATUS_KIND: u8 = 3;
const CERTIFICATE_KIND: u8 = 4;
const END_KIND: u8 = 5;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RequestFrame {
    /// An encoded batch. Its one answer is a refusal, an acknowledgement or a status.
    Batch(Bytes),
    /// Asks for a [`Progress`] that covers all earlier batches.
    Probe,
    /// Switches [`ResponseFrame::Certificate`] on or off. It starts on, and has no effect in a
    /// request without the [`CERTIFICATE_SESSION_HEADER`](crate::CERTIFICATE_SESSION_HEADER).
    SetCertificates(bool),
}

impl FrameError {
    /// Whether the frame, if it is part of a request, has a sequence number.
    pub fn is_oversized_batch(&self) -> bool {
        matches!(
            self,
            Self::TooLarge {
                kind: BATCH_KIND,
                ..
            }
        )
    }
}

impl Frame for RequestFrame {
    fn encode_payload(&self, output: &mut Vec<u8>) -> u8 {
        let (kind, payload) = match self {
            Self::Batch(encoding) => (BATCH_KIND, &encoding[..]),
            Self::Probe => (PROBE_KIND, &[][..]),
            Self::SetCertificates(is_on) => (SET_CERTIFICATES_KIND, &[u8::from(*is_on)][..]),
        };
        output.extend_from_slice(payload);
        kind
    }

    fn decode_payload(kind: u8, reader: &mut Reader) -> Result<Self, DecodeError> {
        match kind {
            BATCH_KIND => read_remainder(reader).map(Self::Batch),
            PROBE_KIND => Ok(Self::Probe),
            SET_CERTIFICATES_KIND => reader.read().map(Self::SetCertificates),
            _ => Err(DecodeError::unsupported("frame kind", kind)),
        }
    }
}

/// States that the validator accepted each batch below `batch_count` that it has not refused.
///
/// It is the first frame of a response. It also follows a probe, the end of the request body, a
/// change of `is_ready`, and 10 s without a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub batch_count: u64,
    pub finalized_height: Height,
    /// If not, another validator will probably answer sooner.
    pub is_ready: bool,
}

impl_struct_codec!(Progress {
    batch_count,
    finalized_height,
    is_ready
});

/// The validator did not take `batch_count` consecutive batches.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Refusal {
    pub first_sequence: u64,
    pub batch_count: u32,
    pub error: ErrorResponse,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ResponseFrame {
    Progress(Progress),
    Refusal(Refusal),
    Acknowledgement(Acknowledgement),
    /// Any answer that an acknowledgement cannot express, such as a conflict or a timeout.
    Status {
        sequence: u64,
        response: BatchResponse,
    },
    /// The encoded `Finalization` at `height`. It precedes the first frame that needs it, and is
    /// sent once per certificate session.
    Certificate {
        height: Height,
        finalization: Bytes,
    },
    /// The last frame of a stream that ends early. Batches without an answer may be pending.
    End(ErrorResponse),
    /// A kind that this version does not define. A client ignores it.
    Unknown(u8),
}

impl Frame for ResponseFrame {
    fn encode_payload(&self, output: &mut Vec<u8>) -> u8 {
        match self {
            Self::Progress(progress) => {
                progress.encode(output);
                PROGRESS_KIND
            }
            Self::Refusal(refusal) => {
                refusal.first_sequence.encode(output);
                refusal.batch_count.encode(output);
                write_json(output, &refusal.error);
                REFUSAL_KIND
            }
            Self::Acknowledgement(acknowledgement) => {
                acknowledgement.encode(output);
                ACKNOWLEDGEMENT_KIND
            }
            Self::Status { sequence, response } => {
                sequence.encode(output);
                write_json(output, response);
                STATUS_KIND
            }
            Self::Certificate {
                height,
                finalization,
            } => {
                height.encode(output);
                output.extend_from_slice(finalization);
                CERTIFICATE_KIND
            }
            Self::End(error) => {
                write_json(output, error);
                END_KIND
            }
            Self::Unknown(kind) => *kind,
        }
    }

    fn decode_payload(kind: u8, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match kind {
            PROGRESS_KIND => Self::Progress(reader.read()?),
            REFUSAL_KIND => Self::Refusal(Refusal {
                first_sequence: reader.read()?,
                batch_count: reader.read()?,
                error: read_json(reader)?,
            }),
            ACKNOWLEDGEMENT_KIND => Self::Acknowledgement(reader.read()?),
            STATUS_KIND => Self::Status {
                sequence: reader.read()?,
                response: read_json(reader)?,
            },
            CERTIFICATE_KIND => Self::Certificate {
                height: reader.read()?,
                finalization: read_remainder(reader)?,
            },
            END_KIND => Self::End(read_json(reader)?),
            _ => read_remainder(reader).map(|_| Self::Unknown(kind))?,
        })
    }
}

/// Appends a [`ResponseFrame::Status`] whose response is already encoded.
pub fn write_status_frame(output: &mut Vec<u8>, sequence: u64, response_json: &[u8]) {
    write_frame_with(output, |output| {
        sequence.encode(output);
        output.extend_from_slice(response_json);
        STATUS_KIND
    });
}

fn read_remainder(reader: &mut Reader) -> Result<Bytes, DecodeError> {
    reader.read_raw(reader.remaining())
}

fn write_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("responses have string keys");
}

fn read_json<T: DeserializeOwned>(reader: &mut Reader) -> Result<T, DecodeError> {
    serde_json::from_slice(reader.read_slice(reader.remaining())?)
        .map_err(|error| DecodeError::invalid("JSON", error))
}
