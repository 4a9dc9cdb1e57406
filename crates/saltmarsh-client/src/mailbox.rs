//! What the dispatcher and the batch streams share with the task that waits for one submission.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use saltmarsh_api::{BatchResponse, Execution};
use saltmarsh_dispatch::{Action, AttemptId};
use saltmarsh_types::Batch;

use crate::endpoint::Endpoint;
use crate::observer::StreamObservation;
use crate::{ClientError, Response, TransportError};

/// A status that nothing has verified, and the response that represents its sender.
pub(crate) type StatedStatus = (BatchResponse, Response);

/// How an attempt on a stream ended, unless with an acknowledgement.
pub(crate) struct StreamResult {
    pub id: AttemptId,
    pub is_copy: bool,
    pub sent_at: tokio::time::Instant,
    pub endpoint: Arc<Endpoint>,
    pub result: Result<StatedStatus, ClientError>,
}

pub(crate) enum Event {
    /// The batch has executed. The dispatcher has already removed the submission.
    Executed(Execution),
    /// The waiting task performs this action as a request of its own.
    Request(Action),
    Answered(Box<StreamResult>),
}

#[derive(Default)]
struct State {
    events: VecDeque<Event>,
    waker: Option<Waker>,
    observations: Vec<(AttemptId, StreamObservation)>,
    open_count: usize,
    /// The attempts that a validator may have accepted, as far as the client knows.
    unrefused_count: usize,
    is_accepted: bool,
    is_closed: bool,
}

pub(crate) struct Mailbox {
    /// `None` if only the status is requested.
    pub batch: Option<Batch>,
    state: Mutex<State>,
}

impl Mailbox {
    pub fn new(batch: Option<Batch>) -> Arc<Self> {
        let state = Mutex::default();
        Arc::new(Self { batch, state })
    }

    pub fn send_event(&self, event: Event) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        state.is_closed = matches!(event, Event::Executed(_));
        state.events.reserve_exact(1);
        state.events.push_back(event);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    pub async fn receive_event(&self) -> Event {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.events.pop_front().map_or_else(
                || {
                    state.waker = Some(context.waker().clone());
                    Poll::Pending
                },
                Poll::Ready,
            )
        })
        .await
    }

    /// Cancels the observed attempts. Returns whether the dispatcher still has the submission.
    pub fn close(&self) -> bool {
        let mut state = self.state.lock();
        let was_closed = std::mem::replace(&mut state.is_closed, true);
        let _observations = std::mem::take(&mut state.observations);
        drop(state);
        !was_closed
    }

    /// Whether nobody waits for an answer.
    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    pub fn record_attempt(&self, id: AttemptId, observation: Option<StreamObservation>) {
        let mut state = self.state.lock();
        state.open_count += 1;
        state.unrefused_count += 1;
        if let Some(observation) = observation {
            state.observations.reserve_exact(1);
            state.observations.push((id, observation));
        }
    }

    /// Reports the end of the attempt `id` on a stream to the observer, if that has not happened.
    pub fn report_result(&self, id: AttemptId, result: Result<&Response, &TransportError>) {
        let mut state = self.state.lock();
        let index = state.observations.iter().position(|entry| entry.0 == id);
        let entry = index.map(|index| state.observations.swap_remove(index));
        drop(state);
        if let Some((_, mut observation)) = entry {
            observation.report_result(result);
        }
    }

    /// `is_refusal` is whether the attempt has certainly not added the batch to a validator's pending ones.
    pub fn record_end(&self, is_refusal: bool) {
        let mut state = self.state.lock();
        state.open_count -= 1;
        state.unrefused_count -= usize::from(is_refusal);
    }

    pub fn has_open_attempt(&self) -> bool {
        self.state.lock().open_count > 0
    }

    pub fn has_unrefused_attempt(&self) -> bool {
        self.state.lock().unrefused_count > 0
    }

    pub fn record_acceptance(&self) {
        self.state.lock().is_accepted = true;
    }

    /// Whether any validator has accepted the request.
    pub fn is_accepted(&self) -> bool {
        self.state.lock().is_accepted
    }
}
