//! The payments that have no result yet, and the callers that wait for them.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use saltmarsh_types::{Height, Reference};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};

use super::anchor::Anchor;
use super::local_time::LocalTime;
use super::origin::{BatchTag, KnownBlocks, Origin};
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
    /// Its own batches are in later blocks. `None` until a new payment's first attempt.
    pub known_blocks: Option<KnownBlocks>,
    /// Equal within a group.
    pub batch_tag: BatchTag,
    /// Whether an ended process may have sent it.
    pub is_resumed: bool,
    /// Whether a caller was told that it will be retried.
    pub is_reported_pending: bool,
}

struct PendingEntry {
    payment: Payment,
    waiters: Vec<oneshot::Sender<PaymentResult>>,
    /// The last entry that releases a row's ID deletes the row.
    row_id: Option<Arc<i64>>,
    /// The blocks are those of its first call, or of a rejection in spite of which it was sent, so that
    /// its batches are later. The time is that of its latest call.
    origin: Origin,
    is_resumed: bool,
    is_reported_pending: bool,
}

impl PendingEntry {
    fn build_instruction(&self) -> Instruction {
        Instruction {
            payment: self.payment,
            known_blocks: self.is_resumed.then_some(self.origin.known_blocks),
            batch_tag: self.origin.batch_tag,
            is_resumed: self.is_resumed,
            is_reported_pending: self.is_reported_pending,
        }
    }
}

/// The new payments that will form the next group.
#[derive(Default)]
struct OpenGroup {
    payments: Vec<Payment>,
    /// Those of `payments` that wait for no resumed payment.
    instructions: Vec<Instruction>,
    /// The latest among the calls that added `payments`.
    known_blocks: Option<KnownBlocks>,
    row_id: Option<Arc<i64>>,
    completions: Vec<Completion>,
}

#[derive(Default)]
struct State {
    /// The entries of a reference run in turn. All but the last are resumed: such a payment may have
    /// had its rejection long ago, so a later one needs an attempt of its own.
    entries: HashMap<Reference, Vec<PendingEntry>>,
    open_group: Option<OpenGroup>,
}

impl State {
    /// Returns the instruction of `entry` if it is the first of its reference.
    fn add_entry(&mut self, entry: PendingEntry) -> Option<Instruction> {
        let entries = self.entries.entry(entry.payment.reference);
        let entries = entries.or_insert_with(|| Vec::with_capacity(1));
        entries.push(entry);
        (entries.len() == 1).then(|| entries[0].build_instruction())
    }

    /// Returns the entry of an earlier call whose result a call with `payment` shares.
    fn find_shared_entry(
        &mut self,
        payment: Payment,
    ) -> Result<Option<&mut PendingEntry>, OutboxError> {
        if payment.reference.0.is_nil() || payment.reference.0.is_max() {
            return Err(OutboxError::NilReference);
        }
        let Some(entries) = self.entries.get_mut(&payment.reference) else {
            return Ok(None);
        };
        let last = entries.last_mut().expect("no list of entries is empty");
        match last.is_resumed {
            true => Ok(None),
            false if last.payment == payment => Ok(Some(last)),
            false => Err(OutboxError::Conflict {
                existing: last.payment,
                receipt: None,
            }),
        }
    }
}

/// Invariant: a reference is in at most one unfinished group of instructions.
pub(super) struct PendingSet {
    /// `None` once closed.
    state: Mutex<Option<State>>,
    group_opened: Notify,
    /// Resumed payments take no permits.
    capacity: Semaphore,
    queue: Option<Queue>,
    groups: mpsc::UnboundedSender<Vec<Instruction>>,
    /// The highest block that the record named when the outbox was opened.
    initial_anchor: Option<Anchor>,
    batch_tag: BatchTag,
}

impl PendingSet {
    pub fn new(
        queue: Option<Queue>,
        groups: mpsc::UnboundedSender<Vec<Instruction>>,
        initial_anchor: Option<Anchor>,
    ) -> Self {
        Self {
            state: Mutex::new(Some(State::default())),
            group_opened: Notify::new(),
            capacity: Semaphore::new(MAX_PENDING_PAYMENTS),
            queue,
            groups,
            initial_anchor,
            batch_tag: BatchTag::generate(),
        }
    }

    fn build_origin(&self, mut known_blocks: KnownBlocks) -> Origin {
        if known_blocks.height == Height(0) && known_blocks.anchor.is_none() {
            known_blocks.anchor = self.initial_anchor;
            known_blocks.height = known_blocks.get_anchor_height();
        }
        Origin {
            known_blocks,
            time: LocalTime::now(),
            batch_tag: self.batch_tag,
        }
    }

    /// Adds at most [`PAYMENTS_PER_BATCH`] `payments` to one group. They are sent while they are being
    /// stored, because no safety depends on the queue.
    pub async fn add_payments(
        &self,
        payments: &[Payment],
        known_blocks: KnownBlocks,
    ) -> Result<Vec<PendingPayment>, OutboxError> {
        // The tasks also end with their runtime.
        if self.groups.is_closed() {
            return Err(OutboxError::Closed);
        }
        let permits = self.capacity.acquire_many(payments.len() as u32).await;
        permits.map_err(|_| OutboxError::Closed)?.forget();
        let (mut futures, mut unused_permits) =
            (Vec::with_capacity(payments.len()), payments.len());
        let mut state = self.state.lock();
        let state = state.as_mut().ok_or(OutboxError::Closed)?;
        let mut open_group = state.open_group.take();
        self.close_group(
            open_group.take_if(|group| group.payments.len() + payments.len() > PAYMENTS_PER_BATCH),
        );
        let origin = self.build_origin(known_blocks);
        for &payment in payments {
            let (waiter, receiver) = oneshot::channel();
            futures.push(PendingPayment(receiver));
            match state.find_shared_entry(payment) {
                Err(error) => _ = waiter.send(Err(error)),
                Ok(Some(entry)) => {
                    entry.waiters.push(waiter);
                    entry.origin.time = origin.time;
                    if open_group
                        .as_ref()
                        .is_none_or(|group| group.row_id != entry.row_id)
                    {
                        self.replace_row(entry);
                    }
                }
                Ok(None) => {
                    unused_permits -= 1;
                    let group = open_group.get_or_insert_with(|| self.open_group());
                    group.payments.push(payment);
                    group.known_blocks = group.known_blocks.max(Some(known_blocks));
                    group.instructions.extend(state.add_entry(PendingEntry {
                        payment,
                        waiters: vec![waiter],
                        row_id: group.row_id.clone(),
                        origin,
                        is_resumed: false,
                        is_reported_pending: false,
                    }));
                }
            }
        }
        self.capacity.add_permits(unused_permits);
        self.close_group(open_group.take_if(|group| group.payments.len() == PAYMENTS_PER_BATCH));
        state.open_group = open_group;
        Ok(futures)
    }

    /// Stores the current origin of `entry`, in a row of its own.
    fn replace_row(&self, entry: &mut PendingEntry) {
        let Some(queue) = &self.queue else { return };
        let id = queue.allocate_row_id();
        queue.insert_row(QueueRow {
            id,
            origin: entry.origin,
            payments: vec![entry.payment],
        });
        self.remove_payment(entry.row_id.replace(id.into()), entry.payment.reference);
    }

    /// Releases a row, and keeps it from resuming `reference` while it has other payments.
    fn remove_payment(&self, row_id: Option<Arc<i64>>, reference: Reference) {
        if let Some((queue, &id)) = self.queue.as_ref().zip(row_id.as_deref()) {
            queue.remove_payment(id, reference);
        }
        self.release_row(row_id);
    }

    /// Succeeds once the queue's file has every payment that was added and has no result.
    pub async fn wait_for_storage(&self) -> Result<(), OutboxError> {
        let Some(queue) = &self.queue else {
            return Ok(());
        };
        let (completion, receiver) = oneshot::channel();
        match self
            .state
            .lock()
            .as_mut()
            .and_then(|state| state.open_group.as_mut())
        {
            Some(group) => group.completions.push(completion),
            None => queue.flush_changes(completion),
        }
        receiver.await.unwrap_or(Err(OutboxError::Closed))
    }

    fn open_group(&self) -> OpenGroup {
        self.group_opened.notify_one();
        let id = self.queue.as_ref().map(Queue::allocate_row_id);
        OpenGroup {
            row_id: id.map(Arc::new),
            ..OpenGroup::default()
        }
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
        if let Some((queue, &id)) = self.queue.as_ref().zip(group.row_id.as_deref()) {
            queue.insert_row(QueueRow {
                id,
                origin: self.build_origin(group.known_blocks.unwrap_or_default()),
                payments: group.payments,
            });
            for completion in group.completions {
                queue.flush_changes(completion);
            }
        }
        self.release_row(group.row_id);
        self.send_instructions(&group.instructions);
    }

    /// Adds the payments of a stored `row`.
    pub fn resume_row(&self, row: &QueueRow) -> Vec<PendingPayment> {
        let mut state = self.state.lock();
        let (row_id, mut instructions) = (Arc::new(row.id), Vec::new());
        let futures = Vec::from_iter(row.payments.iter().map(|&payment| {
            let (waiter, receiver) = oneshot::channel();
            instructions.extend(state.get_or_insert_default().add_entry(PendingEntry {
                payment,
                waiters: vec![waiter],
                row_id: Some(row_id.clone()),
                origin: row.origin,
                is_resumed: true,
                is_reported_pending: false,
            }));
            PendingPayment(receiver)
        }));
        self.release_row(Some(row_id));
        self.send_instructions(&instructions);
        futures
    }

    fn send_instructions(&self, instructions: &[Instruction]) {
        let groups = instructions.chunk_by(|left, right| left.batch_tag == right.batch_tag);
        for group in groups.flat_map(|group| group.chunks(PAYMENTS_PER_BATCH)) {
            // The receiver ends only with `close`, which reports that to the waiters.
            let _ = self.groups.send(group.to_vec());
        }
    }

    fn release_row(&self, row_id: Option<Arc<i64>>) {
        if let Some((queue, id)) = self.queue.as_ref().zip(row_id.and_then(Arc::into_inner)) {
            queue.delete_row(id);
        }
    }

    /// Returns the origin of the running payment with `reference`.
    pub fn get_origin(&self, reference: Reference) -> Result<Origin, OutboxError> {
        let state = self.state.lock();
        Ok(state.as_ref().ok_or(OutboxError::Closed)?.entries[&reference][0].origin)
    }

    /// Stores `known_blocks` in the origin of the running payment with `reference`.
    pub fn set_known_blocks(&self, reference: Reference, known_blocks: KnownBlocks) {
        let mut state = self.state.lock();
        let entries = state
            .as_mut()
            .and_then(|state| state.entries.get_mut(&reference));
        if let Some(entry) = entries.and_then(|entries| entries.first_mut()) {
            entry.origin.known_blocks = known_blocks;
            self.replace_row(entry);
        }
    }

    pub fn is_durable(&self) -> bool {
        self.queue.is_some()
    }

    pub fn finish_payment(&self, reference: Reference, result: PaymentResult) {
        self.finish_payments([(reference, result)].into_iter());
    }

    /// Finishes the first entry of each reference, and starts the next one. It takes each lock once,
    /// because new payments compete for them.
    pub fn finish_payments(&self, results: impl Iterator<Item = (Reference, PaymentResult)>) {
        let (mut finished, mut successors) = (Vec::new(), Vec::new());
        let mut guard = self.state.lock();
        let Some(state) = &mut *guard else { return };
        for (reference, result) in results {
            let Some(mut entries) = state.entries.remove(&reference) else {
                continue;
            };
            let is_rejection = matches!(&result, Ok(paid) if !paid.receipt.outcome.is_settled());
            let first = entries.remove(0);
            let payment = first.payment;
            // The pruned blocks can have a payment of the reference, whatever its content.
            let is_unknown = result == Err(OutboxError::HistoryPruned);
            if result.is_err() {
                // A payment can only be removed from a row that exists.
                self.close_group(state.open_group.take());
            }
            let equal_entries = entries.extract_if(.., |entry| {
                is_unknown || (!is_rejection && entry.payment == payment)
            });
            finished.extend(equal_entries.map(|entry| (entry, mark_repeated(result.clone()))));
            finished.push((first, result));
            if let Some(next) = entries.first() {
                successors.push(next.build_instruction());
                state.entries.insert(reference, entries);
            }
        }
        drop(guard);
        let mut permit_count = 0;
        for (entry, result) in finished {
            permit_count += usize::from(!entry.is_resumed);
            match (&self.queue, result) {
                (Some(queue), Err(error)) => {
                    self.remove_payment(entry.row_id, entry.payment.reference);
                    queue.run_after_flush(move |result| {
                        send_result(entry.waiters, Err(select_error(error, result)));
                    });
                }
                (_, result) => {
                    self.release_row(entry.row_id);
                    send_result(entry.waiters, result);
                }
            }
        }
        self.capacity.add_permits(permit_count);
        self.send_instructions(&successors);
    }

    /// Reports `error` to the current waiters, and retains the payments.
    pub fn report_failure(&self, instructions: &mut [Instruction], error: &OutboxError) {
        let mut state = self.state.lock();
        let Some(state) = &mut *state else { return };
        for instruction in instructions {
            instruction.is_reported_pending = true;
            let entries = state.entries.get_mut(&instruction.payment.reference);
            for entry in entries.into_iter().flatten() {
                entry.is_reported_pending = true;
                for waiter in entry.waiters.drain(..) {
                    let _ = waiter.send(Err(OutboxError::Pending(Box::new(error.clone()))));
                }
            }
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

/// Returns the error for the caller of a payment that ended with `error`, after its `removal` from the queue.
fn select_error(error: OutboxError, removal: Result<(), OutboxError>) -> OutboxError {
    match (&error, removal) {
        // A settled payment has the reference, so a remaining row is not paid.
        (_, Ok(()))
        | (
            OutboxError::Conflict {
                receipt: Some(_), ..
            },
            _,
        ) => error,
        (_, Err(cause)) => OutboxError::Record(format!(
            "{cause}; so the next process may resume the payment, which has failed: {error}"
        )),
    }
}

fn send_result(waiters: Vec<oneshot::Sender<PaymentResult>>, mut result: PaymentResult) {
    for waiter in waiters {
        let _ = waiter.send(result.clone());
        result = mark_repeated(result);
    }
}

fn mark_repeated(result: PaymentResult) -> PaymentResult {
    result.map(|receipt| PaymentReceipt {
        is_repeated: true,
        ..receipt
    })
}
