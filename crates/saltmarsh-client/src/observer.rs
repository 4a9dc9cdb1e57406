//! A hook that sees every request and response, for logging and history checking.

use std::time::Instant;

use saltmarsh_types::ValidatorId;

use crate::{Request, Response, TransportError};

/// One request to one validator. Retries, hedged requests and health probes each have their own.
#[derive(Debug, Clone, Copy)]
pub struct Exchange<'a> {
    /// Unique within the process.
    pub id: u64,
    pub validator: ValidatorId,
    pub request: &'a Request,
    pub started_at: Instant,
}

/// Both methods run on the requesting task, so they must not block.
pub trait Observer: Send + Sync {
    /// Called before the request is sent.
    fn observe_request(&self, _exchange: &Exchange<'_>) {}

    /// Called exactly once per exchange, before the client checks the response.
    fn observe_response(&self, exchange: &Exchange<'_>, result: Result<&Response, &TransportError>);
}

/// Reports one exchange. Dropping it without a result reports a cancellation.
pub(crate) struct Observation<'a> {
    observer: Option<&'a dyn Observer>,
    exchange: Exchange<'a>,
}

impl<'a> Observation<'a> {
    pub fn start(
        observer: Option<&'a dyn Observer>,
        validator: ValidatorId,
        request: &'a Request,
    ) -> Self {
        use std::sync::atomic::{AtomicU64, Ordering};
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let exchange = Exchange {
            id,
            validator,
            request,
            started_at: Instant::now(),
        };
        if let Some(observer) = observer {
            observer.observe_request(&exchange);
        }
        Self { observer, exchange }
    }

    pub fn report_result(&mut self, result: Result<&Response, &TransportError>) {
        if let Some(observer) = self.observer.take() {
            observer.observe_response(&self.exchange, result);
        }
    }
}

impl Drop for Observation<'_> {
    fn drop(&mut self) {
        self.report_result(Err(&TransportError::Cancelled));
    }
}
