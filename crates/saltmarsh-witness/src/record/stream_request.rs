//! Sends batches through `POST /v1/batches/stream`, in short streams of both documented kinds.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::poll_fn;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::Body;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Duration, Instant, timeout_at};

use super::session::Session;
use super::stream_response::{StreamedBatch, read_stream};
use crate::event::BatchKind;

const BATCH_FRAME: u8 = 0;
const PROBE_FRAME: u8 = 1;
/// The longest time for which a request with `Content-Length` collects batches.
const MAX_COLLECTION_MS: u64 = 20;
/// The longest time for which any other request body stays open.
const MAX_OPEN_MS: u64 = 1000;

/// Sends the batches of `queue` to `validator`. A stream starts while earlier ones wait for answers.
pub async fn send_streams(
    session: Arc<Session>,
    validator: u32,
    mut queue: UnboundedReceiver<StreamedBatch>,
) {
    let mut rng = ChaCha8Rng::seed_from_u64(session.info.seed ^ u64::from(validator) << 32);
    while let Some(first_batch) = queue.recv().await {
        let (batch_sender, batches) = unbounded_channel();
        let (frame_sender, mut frames) = unbounded_channel::<Bytes>();
        let is_duplex = rng.random_ratio(1, 8);
        let max_duration_ms = if is_duplex {
            MAX_OPEN_MS
        } else {
            MAX_COLLECTION_MS
        };
        let duration = Duration::from_millis(rng.random_range(0..=max_duration_ms));
        let writer = RequestWriter {
            batch_sender,
            frame_sender,
            deadline: Instant::now() + duration,
        };
        let writing = writer.write_batches(first_batch, &mut queue, &mut rng);
        let start_stream =
            |body| tokio::spawn(read_stream(session.clone(), validator, body, batches));
        if is_duplex {
            start_stream(Body::wrap_stream(poll_fn(move |context| {
                let frame = frames.poll_recv(context);
                frame.map(|frame| frame.map(Ok::<_, Infallible>))
            })));
            writing.await;
        } else {
            writing.await;
            let frames = std::iter::from_fn(|| frames.try_recv().ok());
            start_stream(Vec::from_iter(frames).concat().into());
        }
    }
}

/// Dropping it ends the request body.
struct RequestWriter {
    /// The reader of the response gets each batch before the validator does.
    batch_sender: UnboundedSender<StreamedBatch>,
    frame_sender: UnboundedSender<Bytes>,
    deadline: Instant,
}

impl RequestWriter {
    async fn write_batches(
        self,
        first_batch: StreamedBatch,
        queue: &mut UnboundedReceiver<StreamedBatch>,
        rng: &mut ChaCha8Rng,
    ) {
        let mut next_batch = Some(first_batch);
        while let Some(streamed) = next_batch {
            let (bytes, kind) = (streamed.batch.bytes.clone(), streamed.batch.info.kind);
            if self.batch_sender.send(streamed).is_err() {
                return;
            }
            self.write_frame(BATCH_FRAME, &bytes);
            if rng.random_ratio(1, if kind == BatchKind::Single { 400 } else { 4 }) {
                self.write_frame(PROBE_FRAME, &[]);
            }
            if Instant::now() >= self.deadline {
                return;
            }
            next_batch = timeout_at(self.deadline, queue.recv()).await.ok().flatten();
        }
    }

    fn write_frame(&self, kind: u8, payload: &[u8]) {
        let frame = [&[kind][..], &(payload.len() as u32).to_be_bytes(), payload].concat();
        // The reader reports a failed request.
        let _ = self.frame_sender.send(frame.into());
    }
}
