//! The payments that have no result yet, and the callers that wait for them.

use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_types::{Height, Reference};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::queue::{Queue, QueueRow};
use super::{OutboxError, Payment, PaymentReceipt, PaymentResult};

/// Further payments wait before they are stored. It bounds the memory to about 100 MB.
const MAX_PENDING_PAYMENTS: usize = 1 << 18;

/// The future result of a payment. Dropping it does not cancel the payment.
#[derive(Debug)]
pub struct PendingPayment(oneshot::Receiver<PaymentResult>);

impl Future for PendingPayment {
    type Output = PaymentResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<PaymentResult> {
        let result = Pin::new(&mut self.0).poll(context);
        result.map(|result| result.unwrap_or(Err(OutboxError::Closed)))
    }
}

/// A payment on its way into a batch.
#[derive(Clone, Copy)]
pub(super) struct Instruction {
    pub payment: Payment,
    /// A rejection above this height is its result. `None` until a new payment's first attempt.
    pub start_height: Option<Height>,
    /// Whether an ended process may have sent it.
    pub is_resumed: bool,
}

struct PendingEntry {
    payment: Payment,
    waiters: Vec<oneshot::Sender<PaymentResult>>,
    /// The last entry that releases a row's ID deletes the row.
    row_id: Option<Arc<i64>>,
    has_permit: bool,
}

/// Invariant: a reference is in at most one unfinished group of `groups`.
pub(super) struct PendingSet {
    /// `None` once closed.
    entries: Mutex<Option<HashMap<Reference, PendingEntry>>>,
    capacity: Semaphore,
    queue: Option<Queue>,
    groups: mpsc::UnboundedSender<Vec<Instruction>>,
}

/// Returns a future for each of `payments`, and those that were not pending yet.
fn add_waiters(
    entries: &mut HashMap<Reference, PendingEntry>,
    payments: &[Payment],
    has_permit: bool,
) -> (Vec<PendingPayment>, Vec<Payment>) {
    let mut new_payments = Vec::new();
    let futures = payments.iter().map(|&payment| {
        let (waiter, receiver) = oneshot::channel();
        match entries.entry(payment.reference) {
            _ if payment.reference.0.is_nil() || payment.reference.0.is_max() => {
                _ = waiter.send(Err(OutboxError::NilReference))
            }
            Entry::Occupied(entry) if entry.get().payment != payment => {
                let (existing, receipt) = (entry.get().payment, None);
                let _ = waiter.send(Err(OutboxError::Conflict { existing, receipt }));
            }
            Entry::Occupied(entry) => entry.into_mut().waiters.push(waiter),
            Entry::Vacant(entry) => {
                entry.insert(PendingEntry {
                    payment,
                    waiters: vec![waiter],
                    row_id: None,
                    has_permit,
                });
                new_payments.push(payment);
            }
        }
        PendingPayment(receiver)
    });
    (futures.collect(), new_payments)
}

impl PendingSet {
    pub fn new(queue: Option<Queue>, groups: mpsc::UnboundedSender<Vec<Instruction>>) -> Self {
        Self {
            entries: Mutex::new(Some(HashMap::default())),
            capacity: Semaphore::new(MAX_PENDING_PAYMENTS),
            queue,
            groups,
        }
    }

    /// Adds `payments` as one group. The second future completes once they are stored. They are
    /// sent meanwhile, because no safety depends on the queue.
    pub async fn add_payments(
        &self,
        payments: &[Payment],
        height: Height,
    ) -> Result<
        (
            Vec<PendingPayment>,
            impl Future<Output = Result<(), OutboxError>> + use<>,
        ),
        OutboxError,
    > {
        let permits = self.capacity.acquire_many(payments.len() as u32).await;
        permits.map_err(|_| OutboxError::Closed)?.forget();
        let mut entries = self.entries.lock();
        let entries = entries.as_mut().ok_or(OutboxError::Closed)?;
        let (futures, new_payments) = add_waiters(entries, payments, true);
        self.capacity
            .add_permits(payments.len() - new_payments.len());
        let queue = self.queue.as_ref().filter(|_| !new_payments.is_empty());
        let (row_id, completion) = queue
            .map(|queue| queue.insert_row(height, &new_payments))
            .unzip();
        self.send_group(entries, &new_payments, row_id, None);
        Ok((futures, async move {
            match completion {
                Some(completion) => completion.await.unwrap_or(Err(OutboxError::Closed)),
                None => Ok(()),
            }
        }))
    }

    /// Adds the payments of a stored `row`.
    pub fn resume_row(&self, row: &QueueRow) -> Vec<PendingPayment> {
        let mut entries = self.entries.lock();
        let entries = entries.get_or_insert_default();
        let (futures, new_payments) = add_waiters(entries, &row.payments, false);
        self.send_group(
            entries,
            &new_payments,
            Some(row.id),
            Some(row.enqueued_height),
        );
        futures
    }

    fn send_group(
        &self,
        entries: &mut HashMap<Reference, PendingEntry>,
        payments: &[Payment],
        row_id: Option<i64>,
        start_height: Option<Height>,
    ) {
        let row_id = row_id.map(Arc::new);
        for payment in payments {
            entries
                .entry(payment.reference)
                .and_modify(|entry| entry.row_id.clone_from(&row_id));
        }
        self.release_row(row_id);
        if !payments.is_empty() {
            let group = payments.iter().map(|&payment| Instruction {
                payment,
                start_height,
                is_resumed: start_height.is_some(),
            });
            // The receiver ends only with `close`, which reports that to the waiters.
            let _ = self.groups.send(group.collect());
        }
    }

    fn release_row(&self, row_id: Option<Arc<i64>>) {
        if let Some((queue, id)) = self.queue.as_ref().zip(row_id.and_then(Arc::into_inner)) {
            queue.delete_row(id);
        }
    }

    pub fn is_durable(&self) -> bool {
        self.queue.is_some()
    }

    pub fn finish_payment(&self, reference: Reference, mut result: PaymentResult) {
        let Some(entry) = self
            .entries
            .lock()
            .as_mut()
            .and_then(|entries| entries.remove(&reference))
        else {
            return;
        };
        self.release_row(entry.row_id);
        self.capacity.add_permits(entry.has_permit.into());
        for waiter in entry.waiters {
            let _ = waiter.send(result.clone());
            result = result.map(|receipt| PaymentReceipt {
                is_repeated: true,
                ..receipt
            });
        }
    }

    /// Reports `error` to the current waiters, and retains the payment.
    pub fn report_failure(&self, reference: Reference, error: &OutboxError) {
        let mut entries = self.entries.lock();
        let entry = entries
            .as_mut()
            .and_then(|entries| entries.get_mut(&reference));
        for waiter in entry.into_iter().flat_map(|entry| entry.waiters.drain(..)) {
            let _ = waiter.send(Err(OutboxError::Pending(Box::new(error.clone()))));
        }
    }

    /// Reports [`OutboxError::Closed`] to all waiters. Stored payments stay in the queue.
    pub fn reject_waiters(&self) {
        self.capacity.close();
        self.entries.lock().take();
    }

    pub async fn close_queue(&self) -> Result<(), OutboxError> {
        match &self.queue {
            Some(queue) => queue.close().await,
            None => Ok(()),
        }
    }
}
