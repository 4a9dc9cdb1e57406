//! Calls that only the previous implementation of payment files and its tests still make.
#![allow(clippy::unused_async, clippy::unused_self)]

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use saltmarsh_types::{BatchId, Height};

use super::{Outbox, OutboxError, Payment, PaymentResult};

#[doc(hidden)]
impl Outbox {
    pub async fn enqueue_payments(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<BoxFuture<'static, PaymentResult>>, OutboxError> {
        let requests = Vec::from_iter(payments.iter().map(|&payment| payment.into()));
        let futures = self.0.sender.pending.add_requests(&requests, None);
        Ok(futures.into_iter().map(FutureExt::boxed).collect())
    }

    pub fn take_resumed_payments(&self) -> Vec<(Payment, BoxFuture<'static, PaymentResult>)> {
        Vec::new()
    }

    pub async fn get_gap_end(&self) -> Result<Height, OutboxError> {
        Ok(self.update_record().await?.gap_end.unwrap_or_default())
    }

    pub async fn search_gap(&self) -> Result<(), OutboxError> {
        Ok(())
    }

    pub fn set_batch_recorder(&self, _: impl Fn(BatchId) -> Result<(), OutboxError>) {}
}
