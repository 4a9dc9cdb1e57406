//! Collects the response frames of a stream into chunks, whose memory is reserved until they are sent.

use axum::http::StatusCode;
use bytes::Bytes;
use saltmarsh_api::stream::{
    Acknowledgement, Frame, Progress, Refusal, ResponseFrame, write_status_frame,
};
use saltmarsh_api::{ErrorResponse, Readiness};
use saltmarsh_types::{Encode, Finalization};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;

use crate::api::error::{ApiError, ApiResult};
use crate::api::services::context::RequestContext;
use crate::api::state::capacity::Permit;

/// The memory of a chunk without its bytes: its allocations, and its entries in queues.
const CHUNK_MEMORY_BYTES: usize = 256;
/// Holds a header, and the acknowledgement of a few batches.
const ACKNOWLEDGEMENT_ALLOWANCE_BYTES: usize = 4 << 10;

struct ReservedChunk {
    bytes: Vec<u8>,
    _permit: Permit,
}

impl AsRef<[u8]> for ReservedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct StreamOutput<'a> {
    context: &'a RequestContext,
    session_id: Option<u64>,
    sender: UnboundedSender<Bytes>,
    buffer: Vec<u8>,
    /// The latest refusal, which the next one may extend. It follows the frames of `buffer`.
    refusal: Option<Refusal>,
    /// What the latest [`Progress`] stated.
    was_ready: bool,
    pub flushed_at: Instant,
}

impl<'a> StreamOutput<'a> {
    pub fn new(
        context: &'a RequestContext,
        session_id: Option<u64>,
        sender: UnboundedSender<Bytes>,
    ) -> Self {
        Self {
            context,
            session_id,
            sender,
            buffer: Vec::new(),
            refusal: None,
            was_ready: true,
            flushed_at: Instant::now(),
        }
    }

    /// Returns when the response body has been dropped.
    pub async fn wait_until_closed(&self) {
        self.sender.closed().await;
    }

    pub fn write_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        self.record_answers(
            StatusCode::OK.as_u16(),
            acknowledgement.batches.len() as u64,
        );
        self.write_frame(&ResponseFrame::Acknowledgement(acknowledgement));
    }

    fn write_frame(&mut self, frame: &ResponseFrame) {
        frame.write_frame(self.get_buffer());
    }

    pub fn write_status(&mut self, sequence: u64, response_json: &[u8]) {
        self.record_answers(StatusCode::OK.as_u16(), 1);
        write_status_frame(self.get_buffer(), sequence, response_json);
    }

    /// Fails while the validator shows no height.
    pub fn write_progress(&mut self, batch_count: u64) -> ApiResult<()> {
        let finalized_height = self.context.get_reader()?.height();
        self.was_ready = self.is_ready();
        self.write_frame(&ResponseFrame::Progress(Progress {
            batch_count,
            finalized_height,
            is_ready: self.was_ready,
        }));
        Ok(())
    }

    pub fn has_readiness_changed(&self) -> bool {
        self.is_ready() != self.was_ready
    }

    /// Writes `finalization`, unless the stream has no certificate session or that was sent it.
    pub fn write_certificate(&mut self, finalization: &Finalization) {
        let (sessions, height) = (
            &self.context.api.certificate_sessions,
            finalization.header.height,
        );
        if self
            .session_id
            .is_some_and(|id| sessions.record_delivery(id, height))
        {
            // The acknowledgement then follows without another copy of the certificate.
            let byte_count =
                finalization.certificate.signatures.len() + ACKNOWLEDGEMENT_ALLOWANCE_BYTES;
            self.get_buffer().reserve_exact(byte_count);
            self.write_frame(&ResponseFrame::Certificate {
                height,
                finalization: finalization.to_bytes().into(),
            });
        }
    }

    pub fn write_refusal(&mut self, first_sequence: u64, batch_count: u32, error: ApiError) {
        self.record_answers(error.code().http_status(), batch_count.into());
        let error = self.add_height(error);
        if let Some(last) = &mut self.refusal
            && last.first_sequence + u64::from(last.batch_count) == first_sequence
            && last.error == error
            && let Some(total_count) = last.batch_count.checked_add(batch_count)
        {
            last.batch_count = total_count;
            return;
        }
        self.get_buffer();
        self.refusal = Some(Refusal {
            first_sequence,
            batch_count,
            error,
        });
    }

    /// Queues the frames as one chunk. Fails if the client's unread chunks exceed its share.
    pub fn flush(&mut self) -> ApiResult<()> {
        let bytes = std::mem::take(self.get_buffer());
        if !bytes.is_empty() {
            let _permit = self
                .context
                .reserve_memory(bytes.capacity() + CHUNK_MEMORY_BYTES)?;
            // The stream's task ends when it finds the channel closed.
            let _ = self
                .sender
                .send(Bytes::from_owner(ReservedChunk { bytes, _permit }));
            self.flushed_at = Instant::now();
        }
        Ok(())
    }

    /// Ends the response with `error`. The request's own reservation covers that frame.
    pub fn end_with_error(mut self, error: ApiError) {
        tracing::debug!(error = %error.0, "a batch stream ends early");
        self.record_answers(error.code().http_status(), 1);
        // The client learns from the last frame that other answers may be missing.
        let _ = self.flush();
        self.write_frame(&ResponseFrame::End(self.add_height(error)));
        let _ = self.sender.send(self.buffer.into());
    }

    fn record_answers(&self, status: u16, count: u64) {
        self.context.node().metrics.record_responses(status, count);
    }

    fn is_ready(&self) -> bool {
        self.context.node().get_readiness().0 == Readiness::Ready
    }

    fn add_height(&self, ApiError(error): ApiError) -> ErrorResponse {
        let snapshot = self.context.node().get_snapshot();
        ErrorResponse {
            finalized_height: snapshot.map(|snapshot| snapshot.height()),
            ..error
        }
    }

    fn get_buffer(&mut self) -> &mut Vec<u8> {
        if let Some(refusal) = self.refusal.take() {
            ResponseFrame::Refusal(refusal).write_frame(&mut self.buffer);
        }
        &mut self.buffer
    }
}
