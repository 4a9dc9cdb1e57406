//! A hook that sees every request and response, for logging and history checking.

use std::borrow::Borrow;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use saltmarsh_types::ValidatorId;

use crate::{Request, Response, TransportError};

/// One request to one validator. Retries, hedged requests and health probes each have their own.
///
/// So has each batch on a stream. Its route is `BATCH_STREAM`, and its body is that batch. Its response
/// is the one that `BATCHES` would give, except that a verified acknowledgement has an empty body.
#[derive(Debug, Clone, Copy)]
pub struct Exchange<'a> {
    /// Unique within the process.
    pub id: u64,
    pub validator: ValidatorId,
    pub request: &'a Request,
    pub started_at: Instant,
}

/// Both methods run on any of the client's tasks, so they must neither block nor use the client.
pub trait Observer: Send + Sync {
    /// Called before the request is sent.
    fn observe_request(&self, _exchange: &Exchange<'_>) {}

    /// Called exactly once per exchange, before the client returns its result.
    fn observe_response(&self, exchange: &Exchange<'_>, result: Result<&Response, &TransportError>);
}

/// Reports one exchange. Dropping it without a result reports a cancellation.
pub(crate) struct Observation<O: Deref<Target: Observer>, R: Borrow<Request>> {
    observer: Option<O>,
    id: u64,
    validator: ValidatorId,
    request: R,
    started_at: Instant,
}

pub(crate) type RequestObservation<'a> = Observation<&'a dyn Observer, &'a Request>;
pub(crate) type StreamObservation = Observation<Arc<dyn Observer>, Request>;

impl<O: Deref<Target: Observer>, R: Borrow<Request>> Observation<O, R> {
    pub fn start(observer: Option<O>, validator: ValidatorId, request: R) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let observation = Self {
            observer,
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            validator,
            request,
            started_at: Instant::now(),
        };
        if let Some(observer) = &observation.observer {
            observer.observe_request(&observation.get_exchange());
        }
        observation
    }

    fn get_exchange(&self) -> Exchange<'_> {
        Exchange {
            id: self.id,
            validator: self.validator,
            request: self.request.borrow(),
            started_at: self.started_at,
        }
    }

    /// Reports an `error` that has kept the request from being sent.
    pub fn report_unsent(&mut self, url: &str, error: &impl ToString) {
        let (url, reason) = (url.to_owned(), error.to_string());
        self.report_result(Err(&TransportError::Connect { url, reason }));
    }

    pub fn report_result(&mut self, result: Result<&Response, &TransportError>) {
        if let Some(observer) = self.observer.take() {
            observer.observe_response(&self.get_exchange(), result);
        }
    }
}

impl<O: Deref<Target: Observer>, R: Borrow<Request>> Drop for Observation<O, R> {
    fn drop(&mut self) {
        self.report_result(Err(&TransportError::Cancelled));
    }
}
