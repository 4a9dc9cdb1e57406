//! The task of one stream: it sends the request, and passes each answer to its submission.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Either;
use http_body_util::combinators::BoxBody;
use saltmarsh_api::stream::{
    FrameDecoder, MAX_RESPONSE_PAYLOAD_BYTES, Progress, ResponseFrame, StreamQuery,
};
use saltmarsh_api::{BINARY_CONTENT_TYPE, ErrorCode, paths};
use saltmarsh_dispatch::{Acceptance, Action};
use tokio::time::Instant;

use super::acknowledgement::AcknowledgedEntries;
use super::writer::{PROBE_TIMEOUT, StreamKind, StreamWriter};
use super::{LONG_POLL_TIME, StreamBody, StreamEntry};
use crate::client::SharedState;
use crate::endpoint::{Endpoint, ResponseHead};
use crate::mailbox::{Event, StatedStatus, StreamResult};
use crate::{Client, ClientError, Request, Response, TransportError};

/// A validator that leaves a batch unanswered for this long loses the stream, which bounds its memory.
const ANSWER_TIMEOUT: Duration = LONG_POLL_TIME.saturating_add(Duration::from_secs(15));

/// Dropping it fails the unanswered attempts, also if its runtime shuts down.
pub(super) struct StreamReader {
    client: Weak<SharedState>,
    endpoint: Arc<Endpoint>,
    writer: Arc<StreamWriter>,
    progress_count: usize,
    /// The latest certificate, until the observer has seen it with an acknowledgement.
    attachment: Bytes,
}

impl StreamEntry {
    /// Ends the attempt, and lets the waiting task judge `result`. The observer sees `response`.
    pub(super) fn send_result(
        self,
        endpoint: &Arc<Endpoint>,
        result: Result<StatedStatus, ClientError>,
        response: Option<&Response>,
    ) {
        match (response, &result) {
            (Some(response), _) => self.mailbox.report_result(self.id, Ok(response)),
            (None, Err(ClientError::Transport { cause, .. })) => {
                self.mailbox.report_result(self.id, Err(cause));
            }
            (None, result) => {
                let reason = result.as_ref().err().map(ToString::to_string);
                let cause = TransportError::Stream(reason.unwrap_or_default());
                self.mailbox.report_result(self.id, Err(&cause));
            }
        }
        self.mailbox
            .send_event(Event::Answered(Box::new(StreamResult {
                id: self.id,
                is_copy: self.is_copy,
                sent_at: self.sent_at,
                endpoint: endpoint.clone(),
                result,
            })));
    }
}

/// Whether `error` answers the route, and not the client: the validator is of release 0.4.0, or a
/// proxy does not pass the request.
fn is_route_missing(status: u16, error: &ClientError) -> bool {
    use ErrorCode::{Forbidden, RateLimited, RequestTimeout, Unauthenticated};
    (400..500).contains(&status)
        && !matches!(
            error.code(),
            Some(Unauthenticated | Forbidden | RequestTimeout | RateLimited)
        )
}

impl StreamReader {
    pub fn new(
        client: Weak<SharedState>,
        endpoint: Arc<Endpoint>,
        writer: Arc<StreamWriter>,
    ) -> Self {
        Self {
            client,
            endpoint,
            writer,
            progress_count: 0,
            attachment: Bytes::new(),
        }
    }

    pub async fn run(mut self, start_at: Instant) {
        if Instant::now() < start_at {
            tokio::time::sleep_until(start_at).await;
        }
        let writer = self.writer.clone();
        let watch_deadlines = async {
            loop {
                tokio::time::sleep(PROBE_TIMEOUT).await;
                // This also ends a duplex stream that has answered no probe.
                if writer.is_unneeded() {
                    return "nobody waits for it".to_owned();
                }
                let oldest_time = writer.get_oldest_time();
                if oldest_time.is_some_and(|time| time.elapsed() > ANSWER_TIMEOUT) {
                    return format!("a batch has no answer after {ANSWER_TIMEOUT:?}");
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = self.exchange_frames() => result,
            reason = watch_deadlines => Err(self.build_stream_error(reason)),
        };
        let error = result.err();
        let error = error.unwrap_or_else(|| self.build_stream_error("it ended without an answer"));
        self.fail_entries(&error, None);
    }

    fn get_client(&self) -> Result<Client, ClientError> {
        let shared = self.client.upgrade();
        let shared = shared.ok_or_else(|| self.build_stream_error("the client is closed"))?;
        Ok(Client::from_shared_state(shared))
    }

    fn build_stream_error(&self, reason: impl ToString) -> ClientError {
        ClientError::Transport {
            validator: self.endpoint.validator,
            cause: TransportError::Stream(reason.to_string()),
        }
    }

    /// Returns the stand-in for the response that the route of single batches would send.
    fn build_response(&self, status: u16, body: Bytes) -> Response {
        Response {
            validator: self.endpoint.validator,
            status,
            finalized_height: Default::default(),
            body,
            attachment: None,
        }
    }

    fn build_invalid_error(&self, reason: impl ToString) -> ClientError {
        self.build_response(200, Bytes::new()).build_error(reason)
    }

    fn fail_entries(&self, error: &ClientError, response: Option<&Response>) {
        for entry in self.writer.take_all_entries() {
            entry.send_result(&self.endpoint, Err(error.clone()), response);
        }
    }

    async fn exchange_frames(&mut self) -> Result<(), ClientError> {
        let query = StreamQuery {
            wait_ms: Some(LONG_POLL_TIME.as_millis() as u64),
        };
        let (endpoint, writer) = (self.endpoint.clone(), self.writer.clone());
        let body = match writer.kind {
            StreamKind::Group => writer.take_body(),
            StreamKind::Duplex => Bytes::new(),
        };
        let request = Request {
            certificate_session: self.get_client()?.get_certificate_session(),
            ..Request::new(paths::BATCH_STREAM, &[], query).with_body(BINARY_CONTENT_TYPE, body)
        };
        let build_body = || match writer.kind {
            StreamKind::Group => Either::Left(request.build_body()),
            StreamKind::Duplex => Either::Right(BoxBody::new(StreamBody::new(writer.clone()))),
        };
        let mut head = endpoint.start_stream(&request, &build_body).await?;
        if !head.status.is_success() {
            return self.handle_error_response(head).await;
        }
        let mut decoder = FrameDecoder::new(MAX_RESPONSE_PAYLOAD_BYTES);
        loop {
            let Some(chunk) = head.read_chunk().await? else {
                return Ok(());
            };
            decoder.push(chunk);
            writer.record_response();
            endpoint.record_response();
            while let Some(frame) = decoder
                .next_frame()
                .map_err(|error| self.build_invalid_error(error))?
            {
                self.handle_frame(frame).await?;
            }
        }
    }

    async fn handle_error_response(&mut self, head: ResponseHead<'_>) -> Result<(), ClientError> {
        let response = head.read_body().await?;
        let Err(error) = response.clone().check_status() else {
            return Ok(());
        };
        if !is_route_missing(response.status, &error) {
            self.fail_entries(&error, Some(&response));
            return Ok(());
        }
        self.endpoint.record_missing_stream_route();
        for entry in self.writer.take_all_entries() {
            entry.mailbox.report_result(entry.id, Ok(&response));
            // A proxy can send another status after it has forwarded the request.
            entry
                .mailbox
                .record_end([404, 405, 413].contains(&response.status));
            entry
                .mailbox
                .send_event(Event::Request(match entry.is_copy {
                    true => Action::Copy(entry.id),
                    false => Action::Submit(entry.id),
                }));
        }
        Ok(())
    }

    /// Returns the attempts with `sequences`, all of which must await their answer.
    fn take_entries(
        &self,
        sequences: impl Iterator<Item = u64>,
    ) -> Result<Vec<StreamEntry>, ClientError> {
        let mut entries = Vec::new();
        if self.writer.take_entries(sequences, &mut entries).is_some() && !entries.is_empty() {
            return Ok(entries);
        }
        let error =
            self.build_invalid_error("a frame answers no batch, or one that awaits no answer");
        for entry in entries {
            entry.send_result(&self.endpoint, Err(error.clone()), None);
        }
        Err(error)
    }

    async fn handle_frame(&mut self, frame: ResponseFrame) -> Result<(), ClientError> {
        match frame {
            ResponseFrame::Progress(progress) => self.handle_progress(progress)?,
            ResponseFrame::Refusal(refusal) => {
                let sequences = (0..refusal.batch_count.into())
                    .map(|offset| refusal.first_sequence.saturating_add(offset));
                let status = refusal.error.code.http_status();
                let response = self.build_response(status, encode_json(&refusal.error));
                let error = ClientError::Api {
                    validator: self.endpoint.validator,
                    response: refusal.error,
                };
                for entry in self.take_entries(sequences)? {
                    entry.send_result(&self.endpoint, Err(error.clone()), Some(&response));
                }
            }
            ResponseFrame::Acknowledgement(acknowledgement) => {
                let sequences = acknowledgement.batches.iter().map(|batch| batch.sequence);
                let client = self.get_client()?;
                let acknowledged = AcknowledgedEntries {
                    entries: self.take_entries(sequences)?,
                    endpoint: self.endpoint.clone(),
                    response: Response {
                        finalized_height: acknowledgement.certified_height,
                        attachment: Some(std::mem::take(&mut self.attachment)),
                        ..self.build_response(200, Bytes::new())
                    },
                    acknowledgement,
                };
                // It can hold a lock for which the check of the next certificate waits.
                tokio::spawn(acknowledged.complete_submissions(client));
            }
            ResponseFrame::Status {
                sequence,
                response: status,
            } => {
                let response = Response {
                    finalized_height: status.finalized_height,
                    ..self.build_response(200, encode_json(&status))
                };
                for entry in self.take_entries([sequence].into_iter())? {
                    entry.mailbox.record_acceptance();
                    let result = Ok((status.clone(), response.clone()));
                    entry.send_result(&self.endpoint, result, Some(&response));
                }
            }
            ResponseFrame::Certificate {
                height,
                finalization,
            } => {
                let response = Response {
                    attachment: Some(finalization.clone()),
                    ..self.build_response(200, Bytes::new())
                };
                let client = self.get_client()?;
                client.add_attached_finalization(height, &response).await?;
                self.attachment = finalization;
            }
            // The unanswered batches may be pending, so this must not count as their refusal.
            ResponseFrame::End(error) => return Err(self.build_stream_error(error)),
            ResponseFrame::Unknown(_) => {}
        }
        Ok(())
    }

    fn handle_progress(&mut self, progress: Progress) -> Result<(), ClientError> {
        self.progress_count += 1;
        match (self.writer.kind, self.progress_count) {
            // A proxy may forward the first frame, and drop the rest of the request body.
            (StreamKind::Duplex, 1) => self.writer.send_probe(),
            (StreamKind::Duplex, 2) => self.writer.confirm_duplex(),
            _ => {}
        }
        let ids = self.writer.accept_batches(progress.batch_count);
        if ids.is_empty() {
            return Ok(());
        }
        let acceptance = Acceptance {
            finalized_height: progress.finalized_height,
            is_ready: progress.is_ready,
        };
        let client = self.get_client()?;
        client.shared.dispatch.update(|dispatcher, now| {
            for id in ids {
                dispatcher.handle_acceptance(now, id, acceptance);
            }
        });
        Ok(())
    }
}

fn encode_json(value: &impl serde::Serialize) -> Bytes {
    let json = serde_json::to_vec(value);
    json.expect("responses have string keys").into()
}

impl Drop for StreamReader {
    fn drop(&mut self) {
        self.fail_entries(&self.build_stream_error("its runtime has shut down"), None);
    }
}
