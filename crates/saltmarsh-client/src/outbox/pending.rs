//! The payments that have no result yet, and the callers that wait for them.

use std::collections::hash_map::Entry;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::Shared;
use parking_lot::Mutex;
use saltmarsh_types::{Height, Reference};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};

use super::queue::{Completion, Queue, QueueRow};
use super::{OutboxError, PAYMENTS_PER_BATCH, Payment, PaymentReceipt, PaymentResult};

/// Further payments wait before they are stored. It bounds the memory to about 100 MB.
const MAX_PENDING_PAYMENTS: usize = 1 << 18;
/// How long a payment waits for others to share its queue row and its batch.
const GROUP_DELAY: Duration = Duration::from_millis(2);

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

/// The new payments that will form the next group.
struct OpenGroup {
    payments: Vec<Payment>,
    /// The highest one among the calls that added `payments`.
    enqueued_height: Height,
    row_id: Option<Arc<i64>>,
    completion: Completion,
}

#[derive(Default)]
struct State {
    entries: HashMap<Reference, PendingEntry>,
    open_group: Option<OpenGroup>,
    /// The write of the latest group, which follows those of all earlier ones.
    last_write: Option<Shared<oneshot::Receiver<Result<(), OutboxError>>>>,
}

impl State {
    /// Returns the future of `payment`, and its entry if it was not pending yet.
    fn add_waiter(&mut self, payment: Payment) -> (PendingPayment, Option<&mut PendingEntry>) {
        let (waiter, receiver) = oneshot::channel();
        let mut new_entry = None;
        match self.entries.entry(payment.reference) {
            _ if payment.reference.0.is_nil() || payment.reference.0.is_max() => {
                _ = waiter.send(Err(OutboxError::NilReference))
            }
            Entry::Occupied(entry) if entry.get().payment != payment => {
                let (existing, receipt) = (entry.get().payment, None);
                let _ = waiter.send(Err(OutboxError::Conflict { existing, receipt }));
            }
            Entry::Occupied(entry) => entry.into_mut().waiters.push(waiter),
            Entry::Vacant(entry) => {
                new_entry = Some(entry.insert(PendingEntry {
                    payment,
                    waiters: vec![waiter],
                    row_id: None,
                    has_permit: false,
                }));
            }
        }
        (PendingPayment(receiver), new_entry)
    }
}

/// Invariant: a reference is in at most one unfinished group.
pub(super) struct PendingSet {
    /// `None` once closed.
    state: Mutex<Option<State>>,
    group_opened: Notify,
    capacity: Semaphore,
    queue: Option<Queue>,
    groups: mpsc::UnboundedSender<Vec<Instruction>>,
}

impl PendingSet {
    pub fn new(queue: Option<Queue>, groups: mpsc::UnboundedSender<Vec<Instruction>>) -> Self {
        Self {
            state: Mutex::new(Some(State::default())),
            group_opened: Notify::new(),
            capacity: Semaphore::new(MAX_PENDING_PAYMENTS),
            queue,
            groups,
        }
    }

    /// Adds at most [`PAYMENTS_PER_BATCH`] `payments` to one group. The second future completes once
    /// they are stored. They are sent meanwhile, because no safety depends on the queue.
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
        let (mut futures, mut unused_permits) = (Vec::with_capacity(payments.len()), 0);
        let mut state = self.state.lock();
        let state = state.as_mut().ok_or(OutboxError::Closed)?;
        let mut open_group = state.open_group.take();
        self.close_group(
            open_group.take_if(|group| group.payments.len() + payments.len() > PAYMENTS_PER_BATCH),
        );
        let mut last_write = state.last_write.take();
        for &payment in payments {
            let (future, entry) = state.add_waiter(payment);
            futures.push(future);
            let Some(entry) = entry else {
                unused_permits += 1;
                continue;
            };
            let group = open_group.get_or_insert_with(|| {
                let (completion, write) = oneshot::channel();
                last_write = self.is_durable().then(|| write.shared());
                self.group_opened.notify_one();
                OpenGroup {
                    payments: Vec::new(),
                    enqueued_height: height,
                    row_id: self
                        .queue
                        .as_ref()
                        .map(|queue| queue.allocate_row_id().into()),
                    completion,
                }
            });
            group.payments.push(payment);
            group.enqueued_height = group.enqueued_height.max(height);
            (entry.row_id, entry.has_permit) = (group.row_id.clone(), true);
        }
        self.capacity.add_permits(unused_permits);
        self.close_group(open_group.take_if(|group| group.payments.len() == PAYMENTS_PER_BATCH));
        (state.open_group, state.last_write) = (open_group, last_write.clone());
        Ok((futures, async move {
            match last_write {
                Some(write) => write.await.unwrap_or(Err(OutboxError::Closed)),
                None => Ok(()),
            }
        }))
    }

    /// Closes each group at most [`GROUP_DELAY`] after it opened. It never returns.
    pub async fn close_due_groups(&self) {
        loop {
            self.group_opened.notified().await;
            tokio::time::sleep(GROUP_DELAY).await;
            if let Some(state) = &mut *self.state.lock() {
                self.close_group(state.open_group.take());
            }
        }
    }

    fn close_group(&self, group: Option<OpenGroup>) {
        let Some(group) = group else { return };
        if let Some((queue, id)) = self.queue.as_ref().zip(group.row_id) {
            queue.insert_row(
                *id,
                group.enqueued_height,
                &group.payments,
                group.completion,
            );
        }
        self.send_group(&group.payments, None);
    }

    /// Adds the payments of a stored `row`.
    pub fn resume_row(&self, row: &QueueRow) -> Vec<PendingPayment> {
        let mut state = self.state.lock();
        let (row_id, mut new_payments) = (Arc::new(row.id), Vec::new());
        let futures = Vec::from_iter(row.payments.iter().map(|&payment| {
            let (future, entry) = state.get_or_insert_default().add_waiter(payment);
            if let Some(entry) = entry {
                entry.row_id = Some(row_id.clone());
                new_payments.push(payment);
            }
            future
        }));
        self.release_row(Some(row_id));
        if !new_payments.is_empty() {
            self.send_group(&new_payments, Some(row.enqueued_height));
        }
        futures
    }

    fn send_group(&self, payments: &[Payment], start_height: Option<Height>) {
        let group = payments.iter().map(|&payment| Instruction {
            payment,
            start_height,
            is_resumed: start_height.is_some(),
        });
        // The receiver ends only with `close`, which reports that to the waiters.
        let _ = self.groups.send(group.collect());
    }

    fn release_row(&self, row_id: Option<Arc<i64>>) {
        if let Some((queue, id)) = self.queue.as_ref().zip(row_id.and_then(Arc::into_inner)) {
            queue.delete_row(id);
        }
    }

    pub fn is_durable(&self) -> bool {
        self.queue.is_some()
    }

    pub fn finish_payment(&self, reference: Reference, result: PaymentResult) {
        self.finish_payments([(reference, result)].into_iter());
    }

    /// Takes each lock once, because new payments compete for them.
    pub fn finish_payments(
        &self,
        results: impl Iterator<Item = (Reference, PaymentResult)> + Clone,
    ) {
        let entries: Vec<_> = match &mut *self.state.lock() {
            Some(state) => results
                .clone()
                .map(|(reference, _)| state.entries.remove(&reference))
                .collect(),
            None => return,
        };
        let mut permit_count = 0;
        for (entry, (_, mut result)) in entries.into_iter().zip(results) {
            let Some(entry) = entry else { continue };
            self.release_row(entry.row_id);
            permit_count += usize::from(entry.has_permit);
            for waiter in entry.waiters {
                let _ = waiter.send(result.clone());
                result = result.map(|receipt| PaymentReceipt {
                    is_repeated: true,
                    ..receipt
                });
            }
        }
        self.capacity.add_permits(permit_count);
    }

    /// Reports `error` to the current waiters, and retains the payment.
    pub fn report_failure(&self, reference: Reference, error: &OutboxError) {
        let mut state = self.state.lock();
        let entry = state
            .as_mut()
            .and_then(|state| state.entries.get_mut(&reference));
        for waiter in entry.into_iter().flat_map(|entry| entry.waiters.drain(..)) {
            let _ = waiter.send(Err(OutboxError::Pending(Box::new(error.clone()))));
        }
    }

    /// Reports [`OutboxError::Closed`] to all waiters. Their payments stay in the queue.
    pub fn reject_waiters(&self) {
        self.capacity.close();
        if let Some(state) = self.state.lock().take() {
            self.close_group(state.open_group);
        }
    }

    pub async fn close_queue(&self) -> Result<(), OutboxError> {
        match &self.queue {
            Some(queue) => queue.close().await,
            None => Ok(()),
        }
    }
}
