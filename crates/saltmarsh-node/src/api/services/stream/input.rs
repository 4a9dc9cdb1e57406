//! Reads the request body of a stream into a queue whose memory is reserved.
//!
//! The body is read as soon as it arrives, because the HTTP library would otherwise buffer it
//! outside the memory bound. Batches beyond the client's share are refused before they are decoded.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures_util::StreamExt;
use saltmarsh_api::ErrorCode;
use saltmarsh_api::stream::{FrameDecoder, MAX_STREAMED_BATCH_BYTES, RequestFrame};
use tokio::time::Instant;

use crate::api::error::{ApiError, ApiResult};
use crate::api::services::context::RequestContext;
use crate::api::state::capacity::Permit;

/// The entries of one batch in the queues and indexes of a stream, and in the index of all waiters.
const BATCH_MEMORY_BYTES: usize = 384;
/// The bounds of one step. Other clients wait for it.
const MAX_GROUP_BATCHES: usize = 128;
const MAX_GROUP_BYTES: usize = 128 << 10;

enum QueueItem {
    Batch(Bytes),
    Refusal(u32, ApiError),
}

/// The next step. Its batches have consecutive sequence numbers, which follow those of the previous.
pub enum Input {
    Batches(Vec<Bytes>),
    /// With the number of batches.
    Refusal(u32, ApiError),
    Probe,
    End(ApiResult<()>),
}

pub struct StreamInput {
    /// `None` after the end of the body, or an error.
    chunks: Option<BodyDataStream>,
    decoder: FrameDecoder,
    queue: VecDeque<QueueItem>,
    queued_count: usize,
    queued_bytes: usize,
    received_count: u64,
    returned_count: u64,
    /// The batch counts at the oldest and the latest probe without an answer.
    probes: Option<(u64, u64)>,
    end: Option<ApiResult<()>>,
    /// For the batches.
    batch_permit: Permit,
    /// For the batches and the incomplete frame.
    memory_permit: Permit,
    pub sends_certificates: bool,
    /// The arrival of the first byte of the incomplete frame.
    pub frame_started_at: Option<Instant>,
}

impl StreamInput {
    pub fn new(context: &RequestContext, body: Body) -> ApiResult<Self> {
        Ok(Self {
            chunks: Some(body.into_data_stream()),
            decoder: FrameDecoder::new(MAX_STREAMED_BATCH_BYTES),
            queue: VecDeque::new(),
            queued_count: 0,
            queued_bytes: 0,
            received_count: 0,
            returned_count: 0,
            probes: None,
            end: None,
            batch_permit: context.reserve_units(&context.api.streamed_bytes, 0)?,
            memory_permit: context.reserve_memory(0)?,
            sends_certificates: true,
            frame_started_at: None,
        })
    }

    /// Returns the next step. Dropping the future loses none.
    pub async fn wait_for_input(&mut self) -> Input {
        poll_fn(|context| {
            self.read_available_chunks(context);
            self.pop_input().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Returns the output of `future`, and reads the body until then.
    pub async fn read_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.read_available_chunks(context);
            future.as_mut().poll(context)
        })
        .await
    }

    pub fn has_queued_batches(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Keeps only the reservations of the queue, of `waiting_count` batches that have left it, and
    /// of their `retained_bytes`.
    pub fn release_reservations(&mut self, waiting_count: usize, retained_bytes: usize) {
        let batch_count = self.queued_count + waiting_count;
        let byte_count = self.queued_bytes + retained_bytes + batch_count * BATCH_MEMORY_BYTES;
        self.batch_permit.reduce_to(byte_count);
        self.memory_permit
            .reduce_to(byte_count + self.decoder.get_buffer_bytes());
        if self.queue.is_empty() {
            self.queue.shrink_to(MAX_GROUP_BATCHES / 8);
        }
    }

    fn pop_input(&mut self) -> Option<Input> {
        if let Some((oldest, latest)) = self.probes
            && oldest <= self.returned_count
        {
            self.probes = (latest > self.returned_count).then_some((latest, latest));
            return Some(Input::Probe);
        }
        let (mut batches, mut group_bytes) = (Vec::new(), 0);
        while batches.len() < MAX_GROUP_BATCHES && group_bytes < MAX_GROUP_BYTES {
            let is_next = |item: &mut _| batches.is_empty() || matches!(item, QueueItem::Batch(_));
            match self.queue.pop_front_if(is_next) {
                Some(QueueItem::Batch(batch)) => {
                    group_bytes += batch.len();
                    batches.push(batch);
                }
                Some(QueueItem::Refusal(count, error)) => {
                    self.returned_count += u64::from(count);
                    return Some(Input::Refusal(count, error));
                }
                None if batches.is_empty() => return self.end.take().map(Input::End),
                None => break,
            }
        }
        self.returned_count += batches.len() as u64;
        self.queued_count -= batches.len();
        self.queued_bytes -= group_bytes;
        Some(Input::Batches(batches))
    }

    fn read_available_chunks(&mut self, context: &mut Context<'_>) {
        while let Some(chunks) = &mut self.chunks
            && let Poll::Ready(chunk) = chunks.poll_next_unpin(context)
        {
            let end = match chunk {
                Some(Ok(chunk)) => self.split_chunk(chunk).err().map(Err),
                Some(Err(error)) => Some(Err(ApiError::new(ErrorCode::InvalidRequest, error))),
                None if self.decoder.is_at_frame_boundary() => Some(Ok(())),
                None => {
                    let message = "the request body ends within a frame";
                    Some(Err(ApiError::new(ErrorCode::InvalidRequest, message)))
                }
            };
            if end.is_some() {
                (self.chunks, self.end, self.frame_started_at) = (None, end, None);
            }
        }
    }

    fn split_chunk(&mut self, chunk: Bytes) -> ApiResult<()> {
        let previous_buffer_bytes = self.decoder.get_buffer_bytes();
        self.decoder.push(chunk);
        let mut batches = Vec::new();
        let result = loop {
            let encoding = match self.decoder.next_frame() {
                Ok(None) => break Ok(()),
                Ok(Some(RequestFrame::Batch(encoding))) => encoding,
                Ok(Some(RequestFrame::Probe)) => {
                    let count = self.received_count + batches.len() as u64;
                    self.probes.get_or_insert((count, count)).1 = count;
                    self.frame_started_at = None;
                    continue;
                }
                Ok(Some(RequestFrame::SetCertificates(is_on))) => {
                    (self.sends_certificates, self.frame_started_at) = (is_on, None);
                    continue;
                }
                Err(error) if error.is_oversized_batch() => {
                    self.enqueue_batches(std::mem::take(&mut batches));
                    self.enqueue_refusal(1, ApiError::new(ErrorCode::RequestTooLarge, error));
                    continue;
                }
                Err(error) => break Err(ApiError::new(ErrorCode::InvalidRequest, error)),
            };
            self.frame_started_at = None;
            batches.push(encoding);
        };
        self.frame_started_at = match self.decoder.is_at_frame_boundary() {
            true => None,
            false => self.frame_started_at.or_else(|| Some(Instant::now())),
        };
        // The previous buffer's reservation has ended, or continues for the same frame.
        let buffer_bytes = self.decoder.get_buffer_bytes();
        self.memory_permit
            .reduce_to(self.memory_permit.get_count() - previous_buffer_bytes);
        let reservation = self.memory_permit.add_units(buffer_bytes);
        self.enqueue_batches(batches);
        result.and(reservation)
    }

    fn enqueue_batches(&mut self, batches: Vec<Bytes>) {
        let byte_count: usize = batches.iter().map(Bytes::len).sum();
        let previous_count = self.batch_permit.get_count();
        let memory_bytes = byte_count + batches.len() * BATCH_MEMORY_BYTES;
        let reservation = self
            .batch_permit
            .add_units(memory_bytes)
            .and_then(|()| self.memory_permit.add_units(memory_bytes));
        if let Err(error) = reservation {
            self.batch_permit.reduce_to(previous_count);
            return self.enqueue_refusal(batches.len() as u32, error);
        }
        self.received_count += batches.len() as u64;
        self.queued_count += batches.len();
        self.queued_bytes += byte_count;
        // A slice would retain the whole chunk for as long as the mempool holds the batch.
        let copies = batches
            .iter()
            .map(|encoding| Bytes::copy_from_slice(encoding));
        self.queue.extend(copies.map(QueueItem::Batch));
    }

    fn enqueue_refusal(&mut self, count: u32, error: ApiError) {
        self.received_count += u64::from(count);
        match self.queue.back_mut() {
            Some(QueueItem::Refusal(last_count, last_error))
                if last_error.code() == error.code() && *last_count < u32::MAX - count =>
            {
                *last_count += count;
            }
            _ => self.queue.push_back(QueueItem::Refusal(count, error)),
        }
    }
}
