//! The batch stream of a mock validator. It acknowledges each batch in a frame of its own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use futures_util::StreamExt;
use saltmarsh_api::stream::*;
use saltmarsh_api::{BatchResponse, BatchStatus, ErrorCode, ErrorResponse, paths};
use saltmarsh_types::{Batch, Claims, Decode};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use super::{Behavior, MockValidator};

/// Each item has the time at which the validator sent it.
type Sender = UnboundedSender<(Instant, io::Result<ResponseFrame>)>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AcknowledgementField {
    Height,
    CertifiedHeight,
    BothHeights,
    Timestamp,
    Position,
    OutcomeCount,
}

impl AcknowledgementField {
    fn falsify_value(self, acknowledgement: &mut Acknowledgement) {
        match self {
            Self::Height => acknowledgement.block.height.0 -= 1,
            Self::CertifiedHeight => acknowledgement.certified_height.0 -= 1,
            Self::BothHeights => {
                Self::Height.falsify_value(acknowledgement);
                Self::CertifiedHeight.falsify_value(acknowledgement);
            }
            Self::Timestamp => acknowledgement.block.timestamp_ms += 1,
            Self::Position => acknowledgement.batches[0].position ^= 1,
            Self::OutcomeCount => acknowledgement.batches[0].outcomes.truncate(1),
        }
    }
}

struct Stream {
    validator: Arc<MockValidator>,
    headers: HeaderMap,
    sender: Sender,
    batch_count: u64,
    attaches_certificates: bool,
}

pub(super) async fn submit_stream(
    State(validator): State<Arc<MockValidator>>,
    headers: HeaderMap,
    body: Body,
) -> Body {
    *validator.stream_count.lock() += 1;
    let (sender, receiver) = unbounded_channel();
    let stream = Stream {
        validator: validator.clone(),
        headers,
        sender,
        batch_count: 0,
        attaches_certificates: true,
    };
    tokio::spawn(stream.read_frames(body));
    let state = (receiver, validator);
    Body::from_stream(futures_util::stream::unfold(
        state,
        async |(mut receiver, validator)| {
            let (sent_at, frame) = receiver.recv().await?;
            if !validator.round_trip.is_zero() {
                tokio::time::sleep_until(sent_at + validator.round_trip / 2).await;
            }
            let bytes = validator
                .wait_until_reachable()
                .await
                .and(frame)
                .map(|frame| {
                    let mut bytes = Vec::new();
                    frame.write_frame(&mut bytes);
                    bytes
                });
            Some((bytes, (receiver, validator)))
        },
    ))
}

fn send_frame(sender: &Sender, frame: ResponseFrame) {
    let _ = sender.send((Instant::now(), Ok(frame)));
}

impl MockValidator {
    async fn wait_until_reachable(&self) -> io::Result<()> {
        while self.get_behavior() == Behavior::Silent {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        match self.get_behavior() {
            Behavior::Reset | Behavior::BadGateway | Behavior::ProxyUnavailable(_) => {
                Err(io::ErrorKind::ConnectionReset.into())
            }
            _ => Ok(()),
        }
    }

    /// Returns an acknowledgement if `response` has claims, whether or not they are about the batch.
    fn build_answer(&self, sequence: u64, response: BatchResponse, batch: &Batch) -> ResponseFrame {
        let is_conflict =
            |digest| digest != batch.digest() && self.get_behavior() != Behavior::SubstituteBatch;
        let (BatchStatus::Final(execution), Ok(mut claims)) = (
            &response.status,
            Claims::from_bytes(response.claims.clone()),
        ) else {
            return ResponseFrame::Status { sequence, response };
        };
        let state = self.ledger.state();
        let block = &state.chain.blocks[execution.height.0 as usize];
        // Its proof depends on the signature, which differs each time.
        let has_other_signature = block.batches.iter().any(|executed| {
            executed.key() == batch.key() && executed.encoding() != batch.encoding()
        });
        if is_conflict(execution.digest) || has_other_signature {
            return ResponseFrame::Status { sequence, response };
        }
        let mut acknowledgement = Acknowledgement {
            certified_height: execution.height,
            block: block.header.compute_summary(),
            history_siblings: Vec::new(),
            batches: vec![AcknowledgedBatch {
                sequence: sequence + u64::from(self.get_behavior() == Behavior::FalseSequence),
                position: execution.first_index,
                outcomes: execution.outcomes.clone(),
            }],
            receipt_siblings: claims.blocks.remove(0).receipt_siblings,
        };
        if let Behavior::FalseField(field) = self.get_behavior() {
            field.falsify_value(&mut acknowledgement);
        }
        ResponseFrame::Acknowledgement(acknowledgement)
    }
}

impl Stream {
    async fn read_frames(mut self, body: Body) {
        let (mut chunks, mut decoder) = (
            body.into_data_stream(),
            FrameDecoder::new(MAX_STREAMED_BATCH_BYTES),
        );
        let is_duplex = !self.headers.contains_key("content-length");
        if is_duplex {
            self.send_progress();
        }
        while let Some(Ok(chunk)) = chunks.next().await {
            if is_duplex && *self.validator.drops_open_bodies.lock() {
                continue;
            }
            if let Err(error) = self.validator.wait_until_reachable().await {
                let _ = self.sender.send((Instant::now(), Err(error)));
                return;
            }
            decoder.push(chunk);
            while let Some(frame) = decoder.next_frame().unwrap() {
                match frame {
                    RequestFrame::Batch(encoding) => self.receive_batch(encoding),
                    RequestFrame::Probe => self.send_progress(),
                    RequestFrame::SetCertificates(is_on) => self.attaches_certificates = is_on,
                }
            }
        }
        self.send_progress();
    }

    fn send_progress(&self) {
        let progress = Progress {
            batch_count: self.batch_count,
            finalized_height: self.validator.ledger.state().get_height(),
            is_ready: self.validator.get_behavior() != Behavior::Isolated,
        };
        send_frame(&self.sender, ResponseFrame::Progress(progress));
    }

    fn receive_batch(&mut self, encoding: Bytes) {
        let (validator, sequence) = (self.validator.clone(), self.batch_count);
        self.batch_count += 1;
        if let Some(code) = validator.find_refusal(&paths::BATCHES.parse().unwrap()) {
            let refusal = Refusal {
                first_sequence: sequence,
                batch_count: 1,
                error: validator.build_error(code),
            };
            return send_frame(&self.sender, ResponseFrame::Refusal(refusal));
        }
        let batch = Batch::from_bytes(encoding).unwrap();
        validator.admit_batch(batch.clone());
        if validator.get_behavior() == Behavior::LoseResponse {
            *validator.behavior.lock() = Behavior::Refuse(ErrorCode::Unauthenticated);
            let error = ErrorResponse::new(ErrorCode::Unauthenticated, "mock");
            return send_frame(&self.sender, ResponseFrame::End(error));
        }
        let (sender, headers) = (self.sender.clone(), self.headers.clone());
        let attaches_certificates = self.attaches_certificates;
        tokio::spawn(async move {
            let response = validator.wait_for_status(batch.key(), true).await;
            if let BatchStatus::Final(execution) = &response.status
                && attaches_certificates
                && let [b'\n', finalization @ ..] =
                    &validator.build_attachment(&response, &headers)[..]
                && !finalization.is_empty()
            {
                let frame = ResponseFrame::Certificate {
                    height: execution.height,
                    finalization: finalization.to_vec().into(),
                };
                send_frame(&sender, frame);
            }
            send_frame(&sender, validator.build_answer(sequence, response, &batch));
        });
    }
}
