//! Adds the outcomes of holds to the record.
//!
//! A resolution enters no reference log, so neither a guard nor the record's position shows that one is
//! missing. Until the record has a hold's outcome, only the proven feed after that hold supplies it.

use futures_util::future::{join_all, try_join_all};

use super::Follower;
use crate::outbox::error::{OutboxError, PaymentResult};
use crate::outbox::payment::PaymentReceipt;
use crate::outbox::pending::HeldCalls;
use crate::{ClientError, HoldOutcome};

impl Follower {
    /// Passes `calls` to the task that waits for holds. Once that has ended, their callers get `Closed`.
    pub fn defer_calls(&self, calls: HeldCalls) {
        let _ = self.open_holds.send(calls);
    }

    /// Waits for the outcome of the open `hold`, and stores it.
    pub async fn wait_for_hold(&self, hold: PaymentReceipt) -> PaymentResult {
        let (key, cursor) = (hold.receipt.batch_key, hold.receipt.cursor);
        let build_error = |cause: OutboxError| OutboxError::UnresolvedHold {
            key,
            cursor,
            cause: cause.into(),
        };
        let result = self.hold_watcher.wait_for_hold(cursor).await;
        let (entry, outcome) = result.map_err(|cause| build_error(cause.into()))?;
        if PaymentReceipt::from_entry(&entry).map(|found| found.receipt) != Some(hold.receipt) {
            // The recorded hold is of a reversed block whose header is lost.
            return Err(build_error(ClientError::NoHold(cursor).into()));
        }
        // Pages of two chains can lack an acceptance that one of them has.
        if let HoldOutcome::Expired { .. } = outcome {
            self.prove_history().await.map_err(build_error)?;
        }
        let closed = hold.with_hold_outcome(outcome);
        self.unsaved_holds.lock().push(closed);
        // The holds of one page share a transaction.
        let _writer = self.hold_writer.lock().await;
        let payments = std::mem::take(&mut *self.unsaved_holds.lock());
        if !payments.is_empty() {
            self.store_payments(payments).await.map_err(build_error)?;
        }
        Ok(closed)
    }

    /// Replaces each open hold among `payments` with its result.
    pub async fn close_holds(
        &self,
        payments: impl IntoIterator<Item = &mut PaymentReceipt>,
    ) -> Result<(), OutboxError> {
        let holds = payments.into_iter().filter(|found| found.is_open_hold());
        let updates = Vec::from_iter(holds.map(|hold| self.close_hold(hold)));
        try_join_all(updates).await.map(drop)
    }

    async fn close_hold(&self, hold: &mut PaymentReceipt) -> Result<(), OutboxError> {
        *hold = self.wait_for_hold(*hold).await?;
        Ok(())
    }

    /// Like [`Self::wait_for_hold`] for each of `holds`, whose outcomes the record may have.
    pub(super) async fn find_hold_results(
        &self,
        holds: Vec<PaymentReceipt>,
    ) -> Result<Vec<PaymentResult>, OutboxError> {
        if holds.is_empty() {
            return Ok(Vec::new());
        }
        let references = Vec::from_iter(holds.iter().map(|hold| hold.payment.reference));
        let lookup = self.find_payments(references).await?;
        let results = holds
            .into_iter()
            .zip(lookup.results)
            .map(|(hold, attempts)| async move {
                let is_result = |found: &PaymentReceipt| {
                    found.receipt.cursor == hold.receipt.cursor && !found.is_open_hold()
                };
                match attempts.into_iter().find(is_result) {
                    Some(found) => Ok(found),
                    None => self.wait_for_hold(hold).await,
                }
            });
        Ok(join_all(results).await)
    }
}
