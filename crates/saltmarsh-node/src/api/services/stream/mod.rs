//! Serves one stream of batches: admits them in groups, and answers each exactly once.
//!
//! The stream has a task of its own, so that it does not depend on the client's reads.

mod answers;
mod input;
mod output;

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use saltmarsh_api::ErrorCode;
use saltmarsh_types::{Batch, Decode, Finalization};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::answers::{Lookup, SentBatch, build_block_answer};
use self::input::{Input, StreamInput};
use self::output::StreamOutput;
use super::admission::{admit_batches, is_slow_to_verify};
use super::batch_status::{EncodedStatus, QUORUM_LOSS_TIMEOUT, can_change_soon};
use super::context::RequestContext;
use crate::api::error::{ApiError, ApiResult};
use crate::api::state::batch_waiters::{Events, Inclusion, Subscription};

const MAX_RUNNING_LOOKUPS: usize = 16;
/// The memory of a running lookup's task.
const LOOKUP_MEMORY_BYTES: usize = 4 << 10;

pub struct StreamSettings {
    pub session_id: Option<u64>,
    /// How long each batch waits for a terminal status.
    pub timeout: Duration,
    pub keepalive_interval: Duration,
}

/// Serves the frames of `body`, and sends those of the response to `chunk_sender`.
/// `body_end_sender` is dropped when all of `body` has been processed, or the stream has failed.
pub async fn serve_stream(
    context: RequestContext,
    settings: StreamSettings,
    body: Body,
    chunk_sender: UnboundedSender<Bytes>,
    body_end_sender: oneshot::Sender<()>,
) {
    let output = StreamOutput::new(&context, settings.session_id, chunk_sender);
    let input = match StreamInput::new(&context, body) {
        Ok(input) => input,
        Err(error) => return output.end_with_error(error),
    };
    let mut stream = BatchStream {
        context: &context,
        settings,
        input,
        output,
        body_end_sender: Some(body_end_sender),
        batch_count: 0,
        waiters: context.api.batch_waiters.subscribe(),
        queued_lookups: VecDeque::new(),
        running_lookups: JoinSet::new(),
        lookup_bytes: 0,
        had_quorum: context.node().services.has_connected_quorum(),
        quorum_loss: None,
    };
    if let Err(error) = stream.run().await {
        stream.output.end_with_error(error);
    }
}

struct BatchStream<'a> {
    context: &'a RequestContext,
    settings: StreamSettings,
    input: StreamInput,
    output: StreamOutput<'a>,
    body_end_sender: Option<oneshot::Sender<()>>,
    /// The number of batches that were accepted or refused.
    batch_count: u64,
    waiters: Subscription<'a, SentBatch>,
    queued_lookups: VecDeque<Lookup>,
    running_lookups: JoinSet<(Lookup, ApiResult<EncodedStatus>)>,
    /// Of the encodings that the lookups retain.
    lookup_bytes: usize,
    had_quorum: bool,
    /// When the loss of the connected quorum ends the waits, and `batch_count` at that loss.
    quorum_loss: Option<(Instant, u64)>,
}

impl BatchStream<'_> {
    async fn run(&mut self) -> ApiResult<()> {
        self.output.write_progress(0)?;
        // The timer moves only to an earlier time, because most deadlines pass unused.
        let mut timer = pin!(sleep_until(self.get_deadline()));
        loop {
            self.start_lookups();
            let waiting_count = self.waiters.count_waiters()
                + self.queued_lookups.len()
                + self.running_lookups.len();
            self.input
                .release_reservations(waiting_count, self.lookup_bytes);
            self.output.flush()?;
            if self.body_end_sender.is_none() && waiting_count == 0 {
                return Ok(());
            }
            let deadline = self.get_deadline();
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                () = self.output.wait_until_closed() => return Ok(()),
                input = self.input.wait_for_input() => self.handle_input(input).await?,
                events = self.waiters.wait_for_events() => self.handle_events(events).await?,
                Some(result) = self.running_lookups.join_next() => {
                    let (lookup, result) = result.map_err(ApiError::from_internal_error)?;
                    self.finish_lookup(lookup, result)?;
                }
                () = &mut timer => self.handle_deadlines()?,
            }
        }
    }

    async fn handle_input(&mut self, input: Input) -> ApiResult<()> {
        self.context.revalidate_credential()?;
        match input {
            Input::Batches(mut batches) => {
                // The request itself has been counted for the first batch.
                let request_count = batches.len() - usize::from(self.batch_count == 0);
                let excess = self.context.check_rate(request_count).err();
                batches.truncate(
                    batches.len() - excess.as_ref().map_or(0, |excess| excess.refused_count),
                );
                self.admit_group(batches).await?;
                if let Some(excess) = excess {
                    self.refuse_batches(excess.refused_count as u32, excess.error);
                }
            }
            Input::Refusal(count, error) => self.refuse_batches(count, error),
            Input::Probe => self.output.write_progress(self.batch_count)?,
            Input::End(result) => {
                result?;
                self.output.write_progress(self.batch_count)?;
                self.body_end_sender = None;
            }
        }
        if self.input.has_queued_batches() {
            self.wait_for_turn(usize::MAX).await;
        }
        Ok(())
    }

    fn refuse_batches(&mut self, count: u32, error: ApiError) {
        self.output.write_refusal(self.batch_count, count, error);
        self.batch_count += u64::from(count);
    }

    async fn admit_group(&mut self, group: Vec<Bytes>) -> ApiResult<()> {
        let (context, received_at) = (self.context, Instant::now());
        let checked_height = context.get_reader()?.height();
        let mut batches = Vec::with_capacity(group.len());
        let mut sequences = Vec::with_capacity(group.len());
        for (sequence, encoding) in (self.batch_count..).zip(group) {
            self.batch_count += 1;
            match decode_batch(context, encoding) {
                Ok(batch) => {
                    batches.push(batch);
                    sequences.push(sequence);
                }
                Err(error) => self.output.write_refusal(sequence, 1, error),
            }
        }
        if batches.is_empty() {
            return Ok(());
        }
        let results = self
            .input
            .read_during(submit_group(context, &batches))
            .await;
        let results = results.unwrap_or_else(|error| vec![Err(error); batches.len()]);
        let mut waiters = Vec::with_capacity(batches.len());
        for ((batch, sequence), result) in batches.iter().zip(sequences).zip(results) {
            match result {
                Err(error) => self.output.write_refusal(sequence, 1, error),
                Ok(true) => {
                    waiters.push((sequence, batch.key(), SentBatch::new(batch, received_at)))
                }
                Ok(false) => {
                    self.lookup_bytes += batch.encoding().len();
                    self.queued_lookups.push_back(Lookup {
                        unverified_encoding: Some(batch.encoding().clone()),
                        ..Lookup::new(sequence, batch.key(), SentBatch::new(batch, received_at))
                    });
                }
            }
        }
        self.waiters.add_waiters(checked_height, waiters);
        Ok(())
    }

    async fn handle_events(&mut self, events: Events) -> ApiResult<()> {
        self.context.revalidate_credential()?;
        for inclusions in events
            .inclusions
            .chunk_by(|left, right| left.height == right.height)
        {
            self.acknowledge_block(inclusions).await?;
            self.output.flush()?;
        }
        for sequence in events.changed_sequences {
            let waiter = self.waiters.take_waiter(sequence);
            self.queued_lookups
                .extend(waiter.map(|(key, sent)| Lookup::new(sequence, key, sent)));
        }
        match events.has_node_changed {
            true => self.handle_node_change(),
            false => Ok(()),
        }
    }

    async fn acknowledge_block(&mut self, inclusions: &[Inclusion]) -> ApiResult<()> {
        let take_batch = |&inclusion: &Inclusion| {
            let (key, sent) = self.waiters.take_waiter(inclusion.sequence)?;
            Some((inclusion, key, sent))
        };
        let batches = Vec::from_iter(inclusions.iter().filter_map(take_batch));
        if batches.is_empty() {
            return Ok(());
        }
        let (context, height) = (self.context, inclusions[0].height);
        self.wait_for_turn(batches.iter().map(|(.., sent)| sent.receipt_count).sum())
            .await;
        let latencies = batches.iter().map(|(.., sent)| sent.received_at);
        context
            .node()
            .metrics
            .record_acknowledgements(latencies.map(Instant::into_std));
        let answer = match context.get_reader()? {
            reader if reader.is_recent_block(height) => build_block_answer(&reader, &batches)?,
            reader => {
                drop(reader);
                let read =
                    context.read_history(None, move |reader| build_block_answer(reader, &batches));
                self.input.read_during(Box::pin(read)).await?
            }
        };
        self.queued_lookups.extend(answer.lookups);
        if !answer.acknowledgement.batches.is_empty() {
            self.write_certificate(&answer.finalization);
            self.output.write_acknowledgement(answer.acknowledgement);
        }
        Ok(())
    }

    fn handle_node_change(&mut self) -> ApiResult<()> {
        let node = self.context.node();
        if node.is_stopping() {
            return Err(ApiError::new(
                ErrorCode::NotReady,
                "the validator is shutting down",
            ));
        }
        let has_quorum = node.services.has_connected_quorum();
        if std::mem::replace(&mut self.had_quorum, has_quorum) != has_quorum {
            let deadline = Instant::now() + QUORUM_LOSS_TIMEOUT;
            self.quorum_loss = (!has_quorum).then_some((deadline, self.batch_count));
        }
        if self.output.has_readiness_changed() {
            self.output.write_progress(self.batch_count)?;
        }
        Ok(())
    }

    fn get_wait_deadline(&self) -> Option<Instant> {
        let (sequence, sent) = self.waiters.get_first_waiter()?;
        let deadline = sent.received_at + self.settings.timeout;
        let quorum_loss = self.quorum_loss.filter(|&(_, count)| sequence < count);
        Some(quorum_loss.map_or(deadline, |(loss_deadline, _)| loss_deadline.min(deadline)))
    }

    fn get_frame_deadline(&self) -> Option<Instant> {
        let timeout = Duration::from_millis(self.context.node().config.api.read_timeout_ms);
        Some(self.input.frame_started_at? + timeout)
    }

    fn get_deadline(&self) -> Instant {
        let keepalive_at = self.output.flushed_at + self.settings.keepalive_interval;
        let deadlines = [self.get_wait_deadline(), self.get_frame_deadline()];
        deadlines
            .into_iter()
            .flatten()
            .fold(keepalive_at, Instant::min)
    }

    fn handle_deadlines(&mut self) -> ApiResult<()> {
        let now = Instant::now();
        if self
            .get_frame_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            let timeout_ms = self.context.node().config.api.read_timeout_ms;
            let message = format!("a frame did not arrive within {timeout_ms} ms");
            return Err(ApiError::new(ErrorCode::RequestTimeout, message));
        }
        while self
            .get_wait_deadline()
            .is_some_and(|deadline| deadline <= now)
            && let Some((sequence, key, sent)) = self.waiters.cancel_first_waiter()
        {
            self.queued_lookups.push_back(Lookup {
                is_last: true,
                ..Lookup::new(sequence, key, sent)
            });
        }
        if self.output.flushed_at + self.settings.keepalive_interval <= now {
            self.output.write_progress(self.batch_count)?;
        }
        Ok(())
    }

    fn start_lookups(&mut self) {
        while self.running_lookups.len() < MAX_RUNNING_LOOKUPS
            && let Some(lookup) = self.queued_lookups.pop_front()
        {
            let context = self.context.clone();
            let permit = context.reserve_memory(LOOKUP_MEMORY_BYTES);
            self.running_lookups.spawn(async move {
                let result = match permit {
                    Ok(_permit) => Box::pin(lookup.get_status(&context)).await,
                    Err(error) => Err(error),
                };
                (lookup, result)
            });
        }
        if self.queued_lookups.is_empty() {
            self.queued_lookups.shrink_to_fit();
        }
    }

    fn finish_lookup(&mut self, lookup: Lookup, result: ApiResult<EncodedStatus>) -> ApiResult<()> {
        self.context.revalidate_credential()?;
        self.lookup_bytes -= lookup.unverified_encoding.as_ref().map_or(0, Bytes::len);
        match result {
            Ok(response) if can_change_soon(&response.status) && !lookup.is_last => {
                let waiter = (lookup.sequence, lookup.key, lookup.sent);
                self.waiters
                    .add_waiters(response.finalized_height, [waiter]);
            }
            Ok(response) => {
                if let Some(finalization) = &response.finalization {
                    self.write_certificate(finalization);
                }
                self.output.write_status(lookup.sequence, &response.json);
            }
            Err(error) if lookup.unverified_encoding.is_some() => {
                self.output.write_refusal(lookup.sequence, 1, error);
            }
            // A refusal would state that the mempool did not take the batch.
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn write_certificate(&mut self, finalization: &Finalization) {
        if self.input.sends_certificates {
            self.output.write_certificate(finalization);
        }
    }

    async fn wait_for_turn(&mut self, outcome_count: usize) {
        let turns = &self.context.api.response_turns;
        let turn = turns.wait_for_turn(self.context.owner, outcome_count);
        self.input.read_during(turn).await;
    }
}

fn decode_batch(context: &RequestContext, encoding: Bytes) -> ApiResult<Batch> {
    let batch = Batch::from_bytes(encoding)
        .map_err(|error| ApiError::new(ErrorCode::MalformedBatch, error))?;
    context.authorize_participant(batch.key().participant)?;
    Ok(batch)
}

/// Returns the results of [`admit_batches`].
async fn submit_group(
    context: &RequestContext,
    batches: &[Batch],
) -> ApiResult<Vec<ApiResult<bool>>> {
    let decoded_bytes = batches
        .iter()
        .map(|batch| size_of_val(batch.transfers()))
        .sum();
    let _permit = context.reserve_memory(decoded_bytes)?;
    let batches = batches.to_vec();
    if batches.iter().any(is_slow_to_verify) {
        let node = context.api.node.clone();
        return context
            .run_task(true, move || Ok(admit_batches(&node, &batches)))
            .await;
    }
    let receiver = context.api.admission_queue.push_batches(batches);
    receiver
        .await
        .map_err(|error| ApiError::new(ErrorCode::NotReady, error))
}
