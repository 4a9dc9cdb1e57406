//! Records each answer of a stream as the exchange that a single submission would have had.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Body, StatusCode};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;

use super::responses::parse_response;
use super::session::{CommonFields, Session, WAIT_MS};
use super::traffic::SignedBatch;
use crate::event::{
    BatchInfo, BatchStatus, Event, Exchange, Execution, Request, Response, StreamSummary,
};
use crate::format::acknowledgement::Acknowledgement;
use crate::format::batch::Batch;
use crate::format::block::Header;
use crate::format::codec::Reader;
use crate::format::hash_parts;
use crate::http::MAX_BODY_BYTES;

const FRAME_NAMES: [&str; 6] = [
    "progress",
    "refusal",
    "acknowledgement",
    "status",
    "certificate",
    "end",
];

pub struct StreamedBatch {
    pub batch: SignedBatch,
    pub start_us: u64,
    /// It is dropped if the batch is not sent, its answer is invalid, or the validator lacks the route.
    pub result_sender: oneshot::Sender<Exchange>,
}

struct ResponseReader<'a> {
    session: &'a Session,
    validator: u32,
    /// In the order of the request body.
    sent_batches: UnboundedReceiver<StreamedBatch>,
    sent_count: u64,
    unanswered: BTreeMap<u64, StreamedBatch>,
    /// The `batch_count` of the latest progress frame.
    admitted_count: u64,
    /// A header is `None` if the validator did not supply the set that verifies it.
    certified_headers: HashMap<u64, Option<Header>>,
    frame_counts: BTreeMap<String, u64>,
}

/// Sends one request with `body`, which consists of `sent_batches`, and records their answers.
pub async fn read_stream(
    session: Arc<Session>,
    validator: u32,
    body: Body,
    sent_batches: UnboundedReceiver<StreamedBatch>,
) {
    let session = &*session;
    let path = format!("/v1/batches/stream?wait_ms={WAIT_MS}");
    let result = session.network.endpoints[validator as usize]
        .open_stream(&path, body)
        .await;
    let mut reader = ResponseReader {
        session,
        validator,
        sent_batches,
        sent_count: 0,
        unanswered: BTreeMap::new(),
        admitted_count: 0,
        certified_headers: HashMap::new(),
        frame_counts: BTreeMap::new(),
    };
    let remainder = match result {
        Ok(response) if response.status() == StatusCode::NOT_FOUND => return,
        Ok(response) if response.status().is_success() => reader.read_frames(response).await,
        Ok(response) => match response.bytes().await {
            Ok(body) => parse_error(&body).map(|(_, code)| Response::Error(code)),
            Err(_) => Ok(Response::Unanswered),
        },
        Err(_) => Ok(Response::Unanswered),
    };
    let problem = remainder.as_ref().err().map(|error| format!("{error:#}"));
    let remainder = remainder.unwrap_or(Response::Unanswered);
    reader.sent_batches.close();
    reader.receive_sent_batches();
    // The height of an early end can be older than the last batch.
    while let Some((_, streamed)) = reader.unanswered.pop_first() {
        reader
            .record_answer(streamed, None, remainder.clone())
            .await;
    }
    let summary = StreamSummary {
        validator,
        frame_counts: reader.frame_counts,
        problem,
    };
    session.record_event(Event::Stream(summary)).await;
}

/// Returns the height and the code of an error.
fn parse_error(json: &[u8]) -> Result<(Option<u64>, String)> {
    let fields: CommonFields = serde_json::from_slice(json)?;
    let code = fields.code.context("the error has no code")?;
    Ok((fields.finalized_height, code))
}

fn read_frame<'a>(reader: &mut Reader<'a>) -> Result<(u8, &'a [u8])> {
    let (kind, length) = (reader.read_u8()?, reader.read_u32()?);
    Ok((kind, reader.read_slice(length as usize)?))
}

fn build_request(streamed: &StreamedBatch) -> Request {
    let BatchInfo { key, digest, .. } = streamed.batch.info;
    Request::Submit { key, digest }
}

impl ResponseReader<'_> {
    /// Returns the response of the batches that have no answer at the end.
    async fn read_frames(&mut self, mut response: reqwest::Response) -> Result<Response> {
        let mut buffer = Vec::new();
        loop {
            match response.chunk().await {
                Ok(Some(chunk)) => buffer.extend_from_slice(&chunk),
                Ok(None) => break,
                Err(_) => return Ok(Response::Unanswered),
            }
            ensure!(
                buffer.len() <= MAX_BODY_BYTES,
                "a frame exceeds {MAX_BODY_BYTES} bytes"
            );
            self.receive_sent_batches();
            while let Ok((kind, payload)) = read_frame(&mut Reader { remaining: &buffer }) {
                if let Some(code) = self.handle_frame(kind, payload).await? {
                    return Ok(Response::Error(code));
                }
                buffer.drain(..5 + payload.len());
            }
        }
        ensure!(
            buffer.is_empty() && self.unanswered.is_empty(),
            "the stream ended without an end frame, within a frame or with {} unanswered batches",
            self.unanswered.len()
        );
        Ok(Response::Unanswered)
    }

    fn receive_sent_batches(&mut self) {
        while let Ok(streamed) = self.sent_batches.try_recv() {
            self.unanswered.insert(self.sent_count, streamed);
            self.sent_count += 1;
        }
    }

    /// Returns the error code of an end frame.
    async fn handle_frame(&mut self, kind: u8, payload: &[u8]) -> Result<Option<String>> {
        let Some(name) = FRAME_NAMES.get(usize::from(kind)) else {
            return Ok(None);
        };
        *self.frame_counts.entry((*name).into()).or_default() += 1;
        let mut reader = Reader { remaining: payload };
        match kind {
            0 => {
                let batch_count = reader.read_u64()?;
                let expected = self.admitted_count..=self.sent_count;
                ensure!(
                    expected.contains(&batch_count),
                    "batch_count {batch_count} of a progress frame is outside {expected:?}"
                );
                self.admitted_count = batch_count;
            }
            1 => {
                let (first_sequence, batch_count) = (reader.read_u64()?, reader.read_u32()?);
                let (height, code) = parse_error(reader.remaining)?;
                for sequence in (first_sequence..).take(batch_count as usize) {
                    let streamed = self.take_batch(sequence)?;
                    ensure!(
                        sequence >= self.admitted_count
                            || code != "invalid_signature"
                            || self.may_be_too_old(&streamed),
                        "batch {sequence} was accepted before its invalid signature was refused"
                    );
                    self.record_answer(streamed, height, Response::Error(code.clone()))
                        .await;
                }
            }
            2 => {
                let acknowledgement = Reader::decode_all(payload, Acknowledgement::decode)?;
                self.handle_acknowledgement(acknowledgement).await?;
            }
            3 => {
                let streamed = self.take_batch(reader.read_u64()?)?;
                let (request, json) = (build_request(&streamed), reader.remaining);
                let fields: CommonFields = serde_json::from_slice(json)?;
                let response = parse_response(self.session, self.validator, request, json).await?;
                self.record_answer(streamed, fields.finalized_height, response)
                    .await;
            }
            4 => {
                let height = reader.read_u64()?;
                let header = self
                    .session
                    .verify_finalization(reader.remaining, self.validator)
                    .await?;
                ensure!(
                    header.as_ref().is_none_or(|header| header.height == height),
                    "the certificate frame of height {height} has another header"
                );
                self.certified_headers.insert(height, header);
            }
            _ => return Ok(Some(parse_error(payload)?.1)),
        }
        Ok(None)
    }

    async fn handle_acknowledgement(&mut self, acknowledgement: Acknowledgement) -> Result<()> {
        let (certified_height, block) = (acknowledgement.certified_height, acknowledgement.block);
        let (mut streamed_batches, mut batches) = (Vec::new(), Vec::new());
        for entry in &acknowledgement.batches {
            let streamed = self.take_batch(entry.sequence)?;
            batches.push(Reader::decode_all(&streamed.batch.bytes, Batch::decode)?);
            streamed_batches.push(streamed);
        }
        let digest = match self.certified_headers.get(&certified_height) {
            Some(Some(certified)) => Some(acknowledgement.verify_receipts(&batches, certified)?),
            Some(None) => None,
            None => {
                bail!("no certificate of height {certified_height} precedes its acknowledgement")
            }
        };
        for (entry, streamed) in acknowledgement.batches.iter().zip(streamed_batches) {
            let execution = Execution {
                height: block.height,
                timestamp_ms: block.timestamp_ms,
                first_index: entry.position.into(),
                digest: streamed.batch.info.digest,
                outcomes_digest: hash_parts(&[&entry.outcomes]),
            };
            let response = Response::Batch {
                status: BatchStatus::Final(Box::new(execution)),
                proven_block: digest.map(|digest| (block.height, digest)),
            };
            self.record_answer(streamed, Some(certified_height), response)
                .await;
        }
        Ok(())
    }

    /// Half of the validity period is the margin for a validator whose clock is ahead.
    fn may_be_too_old(&self, streamed: &StreamedBatch) -> bool {
        let now_ms = self.session.info.start_unix_ms + self.session.get_elapsed_us() / 1000;
        let ttl_ms = self.session.network.genesis.parameters.batch_ttl_ms;
        streamed.batch.info.key.get_time_ms() + ttl_ms / 2 < now_ms
    }

    fn take_batch(&mut self, sequence: u64) -> Result<StreamedBatch> {
        let streamed = self.unanswered.remove(&sequence);
        streamed.with_context(|| format!("batch {sequence} was not sent, or has a second answer"))
    }

    async fn record_answer(
        &self,
        streamed: StreamedBatch,
        height: Option<u64>,
        response: Response,
    ) {
        let exchange = Exchange {
            validator: self.validator,
            start_us: streamed.start_us,
            end_us: self.session.get_elapsed_us(),
            min_height: 0,
            head_height: None,
            finalized_height: height,
            request: build_request(&streamed),
            response,
        };
        self.session.record_exchange(&exchange).await;
        let _ = streamed.result_sender.send(exchange);
    }
}
