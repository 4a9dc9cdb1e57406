//! The calls that have no result yet. The calls of one reference run in turn.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use saltmarsh_types::{Reference, Transfer};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::error::{OutboxError, PaymentResult};
use super::payment::{BatchTag, Payment, PaymentReceipt, PaymentRequest};

/// A request whose caller waits for its result.
pub(super) struct Call {
    pub request: PaymentRequest,
    batch_tag: Option<BatchTag>,
    waiter: oneshot::Sender<PaymentResult>,
}

impl Call {
    pub fn is_cancelled(&self) -> bool {
        self.waiter.is_closed()
    }
}

/// Calls that share a batch.
pub(super) struct Group {
    pub calls: Vec<Call>,
    pub batch_tag: Option<BatchTag>,
    pub created_at: Instant,
}

/// Calls that wait for open holds. They occupy no batch job meanwhile.
pub(super) enum HeldCalls {
    /// The call has opened this hold, and ends with its outcome.
    Opened(Box<(Call, PaymentReceipt)>),
    /// A linked group, one call or none. They start again once the record has the outcomes of these holds.
    Recorded(Vec<Call>, Vec<PaymentReceipt>),
}

/// The calls of one reference.
struct Turns {
    payment: Payment,
    /// They wait for the running call.
    successors: Vec<Call>,
    /// Dropping these wakes the linked groups that wait for the reference.
    waiting_groups: Vec<oneshot::Sender<()>>,
}

impl Turns {
    fn new(payment: Payment) -> Self {
        Self {
            payment,
            successors: Vec::new(),
            waiting_groups: Vec::new(),
        }
    }

    fn check_content(&self, payment: &Payment) -> Result<(), OutboxError> {
        match self.payment.is_same_payment(payment) {
            true => Ok(()),
            false => Err(OutboxError::Conflict {
                existing: self.payment.into(),
                receipt: None,
            }),
        }
    }
}

/// An invalid hold would make the batch of other callers invalid too.
fn check_payment(payment: &Payment) -> Result<(), OutboxError> {
    if payment.options.is_hold
        && let Err(cause) = Transfer::from(*payment).check_hold()
    {
        return Err(OutboxError::InvalidHold(cause.to_string()));
    }
    let reference = payment.reference;
    match reference.0.is_nil() || reference.0.is_max() {
        true => Err(OutboxError::NilReference),
        false => Ok(()),
    }
}

async fn receive_result(receiver: oneshot::Receiver<PaymentResult>) -> PaymentResult {
    receiver.await.unwrap_or(Err(OutboxError::Closed))
}

/// Invariant: a reference is in at most one group or batch job.
pub(super) struct PendingSet {
    /// `None` once closed.
    references: Mutex<Option<HashMap<Reference, Turns>>>,
    groups: mpsc::UnboundedSender<Group>,
}

/// Returns the answer to a call with `payment` whose reference has `result`.
pub(super) fn compare_content(payment: Payment, result: PaymentReceipt) -> PaymentResult {
    match result.payment.is_same_payment(&payment) {
        true => Ok(result),
        false => Err(OutboxError::Conflict {
            existing: result.payment.into(),
            receipt: Some(result.receipt),
        }),
    }
}

/// Returns the answer to `successor` if `result` of the `previous` request determines it.
fn share_result(
    previous: &PaymentRequest,
    result: &PaymentResult,
    successor: &PaymentRequest,
) -> Option<PaymentResult> {
    match result {
        // A rejection from the record can be older than the successor's call, and so outdated.
        Ok(found) if successor.is_retry_of(found) || (found.is_repeated && !found.is_settled()) => {
            None
        }
        Ok(found) => Some(Ok(PaymentReceipt {
            is_repeated: true,
            ..*found
        })),
        Err(error) => (previous == successor).then(|| Err(error.clone())),
    }
}

impl PendingSet {
    pub fn new(groups: mpsc::UnboundedSender<Group>) -> Self {
        Self {
            references: Mutex::new(Some(HashMap::default())),
            groups,
        }
    }

    /// Starts `requests` as one group, and returns their future results. Dropping one of those keeps
    /// its payment out of later batches.
    pub fn add_requests(
        &self,
        requests: &[PaymentRequest],
        batch_tag: Option<BatchTag>,
    ) -> Vec<impl Future<Output = PaymentResult> + use<>> {
        let (mut receivers, mut calls) = (Vec::with_capacity(requests.len()), Vec::new());
        let mut guard = self.references.lock();
        // The tasks also end with their runtime.
        guard.take_if(|_| self.groups.is_closed());
        for &request in requests {
            let (waiter, receiver) = oneshot::channel();
            receivers.push(receive_result(receiver));
            let (Some(references), payment) = (&mut *guard, request.payment) else {
                continue;
            };
            let check = match payment.options.is_linked {
                // It would join the payment of another caller.
                true => Err(OutboxError::InvalidGroup(
                    "only send_linked_payments can send a linked payment",
                )),
                false => check_payment(&payment),
            };
            if let Err(error) = check {
                let _ = waiter.send(Err(error));
                continue;
            }
            let call = Call {
                request,
                batch_tag,
                waiter,
            };
            match references.entry(payment.reference) {
                Entry::Vacant(entry) => {
                    entry.insert(Turns::new(payment));
                    calls.push(call);
                }
                Entry::Occupied(entry) => match entry.get().check_content(&payment) {
                    Ok(()) => entry.into_mut().successors.push(call),
                    Err(error) => _ = call.waiter.send(Err(error)),
                },
            }
        }
        drop(guard);
        self.send_group(calls);
        receivers
    }

    /// Runs the linked group `requests`, as soon as no other call has one of its distinct references.
    pub async fn run_linked_requests(
        &self,
        requests: &[PaymentRequest],
    ) -> Result<Vec<PaymentReceipt>, OutboxError> {
        while let Some(release) = self.claim_references(requests)? {
            let _ = release.await;
        }
        let build_call = |&request| {
            let (waiter, receiver) = oneshot::channel();
            (
                Call {
                    request,
                    batch_tag: None,
                    waiter,
                },
                receive_result(receiver),
            )
        };
        let (calls, results): (_, Vec<_>) = requests.iter().map(build_call).unzip();
        self.send_group(calls);
        try_join_all(results).await
    }

    /// Claims the references of all `requests`, or claims none and returns when to try again.
    fn claim_references(
        &self,
        requests: &[PaymentRequest],
    ) -> Result<Option<oneshot::Receiver<()>>, OutboxError> {
        let mut guard = self.references.lock();
        guard.take_if(|_| self.groups.is_closed());
        let references = guard.as_mut().ok_or(OutboxError::Closed)?;
        let payments = requests.iter().map(|request| request.payment);
        for payment in payments.clone() {
            check_payment(&payment)?;
            if let Some(turns) = references.get_mut(&payment.reference) {
                turns.check_content(&payment)?;
                let (sender, receiver) = oneshot::channel();
                turns.waiting_groups.push(sender);
                return Ok(Some(receiver));
            }
        }
        references.extend(payments.map(|payment| (payment.reference, Turns::new(payment))));
        Ok(None)
    }

    /// All `calls` have the same tag.
    pub fn send_group(&self, calls: Vec<Call>) {
        if let Some(batch_tag) = calls.first().map(|call| call.batch_tag) {
            // Without a receiver, the callers get `Closed`.
            let _ = self.groups.send(Group {
                calls,
                batch_tag,
                created_at: Instant::now(),
            });
        }
    }

    /// Ends each call with its result, which a cancelled call lacks, and starts its successor.
    pub fn finish_calls(&self, results: impl IntoIterator<Item = (Call, Option<PaymentResult>)>) {
        let mut answers = Vec::new();
        let mut guard = self.references.lock();
        let Some(references) = &mut *guard else {
            return;
        };
        for (call, result) in results {
            let reference = call.request.payment.reference;
            let mut turns = references.remove(&reference).expect("its call is running");
            for successor in std::mem::take(&mut turns.successors) {
                let result = result.as_ref();
                match result
                    .and_then(|found| share_result(&call.request, found, &successor.request))
                {
                    Some(answer) => answers.push((successor.waiter, answer)),
                    None => turns.successors.push(successor),
                }
            }
            if !turns.successors.is_empty() {
                self.send_group(vec![turns.successors.remove(0)]);
                references.insert(reference, turns);
            }
            answers.extend(result.map(|result| (call.waiter, result)));
        }
        // New calls compete for the lock, so the callers are woken without it.
        drop(guard);
        for (waiter, answer) in answers {
            let _ = waiter.send(answer);
        }
    }

    pub fn fail_calls(&self, calls: Vec<Call>, error: &OutboxError) {
        self.finish_calls(
            calls
                .into_iter()
                .map(|call| (call, Some(Err(error.clone())))),
        );
    }

    /// Answers the waiting successors and all later calls with [`OutboxError::Closed`].
    pub fn reject_calls(&self) {
        *self.references.lock() = None;
    }
}
