//! The tasks of an open outbox. One combines calls into batch jobs, one waits for holds, and one
//! maintains the history.

use std::collections::VecDeque;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use saltmarsh_types::MAX_OPEN_HOLDS;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::batch_job::BatchJob;
use super::error::OutboxError;
use super::follower::{FLUSH_PAYMENT_COUNT, SyncTarget};
use super::pending::{Group, HeldCalls};
use super::sender::Sender;

/// Up to this many payments of one call share a batch, in which they execute in order.
pub const PAYMENTS_PER_BATCH: usize = 1000;
/// Ten full blocks, which is below the backlog at which validators refuse a participant.
const MAX_PAYMENTS_IN_FLIGHT: usize = 40_000;
const MAX_BATCHES_IN_FLIGHT: usize = 400;
/// How long a payment waits for others to share its batch.
const GROUP_DELAY: Duration = Duration::from_millis(2);
/// The longest time between two reads of the reference log, and between two writes of the record.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The time in which the acknowledgements of one block usually arrive.
const ACKNOWLEDGEMENT_SPREAD: Duration = Duration::from_millis(100);

/// Aborting the tasks cancels all batch jobs.
pub(super) fn spawn_tasks(
    sender: &Arc<Sender>,
    receiver: mpsc::UnboundedReceiver<Group>,
    held_calls: mpsc::UnboundedReceiver<HeldCalls>,
) -> [AbortHandle; 3] {
    let backlog = Backlog {
        groups: VecDeque::new(),
        receiver,
    };
    [
        tokio::spawn(supervise_task(
            sender.clone(),
            dispatch_groups(sender.clone(), backlog),
        )),
        tokio::spawn(supervise_task(
            sender.clone(),
            maintain_history(sender.clone()),
        )),
        tokio::spawn(supervise_task(
            sender.clone(),
            wait_for_holds(sender.clone(), held_calls),
        )),
    ]
    .map(|task| task.abort_handle())
}

/// Runs `task` until any task panics, which closes the outbox.
async fn supervise_task(sender: Arc<Sender>, task: impl Future<Output = ()>) {
    let mut panics = sender.has_panicked.subscribe();
    tokio::select! {
        biased;
        _ = panics.wait_for(|&has_panicked| has_panicked) => return,
        result = AssertUnwindSafe(Box::pin(task)).catch_unwind() => if result.is_ok() {
            return;
        },
    }
    sender.has_panicked.send_replace(true);
    sender.pending.reject_calls();
}

/// The groups that have no job yet.
struct Backlog {
    groups: VecDeque<Group>,
    receiver: mpsc::UnboundedReceiver<Group>,
}

impl Backlog {
    fn receive_groups(&mut self) -> &mut VecDeque<Group> {
        self.groups
            .extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
        &mut self.groups
    }

    /// Waits until the first group is due. Cancelling it loses no group.
    async fn wait_for_group(&mut self) {
        if self.groups.is_empty() {
            let group = self.receiver.recv().await;
            self.groups
                .push_back(group.expect("the task has the sender"));
        }
        if self.groups[0].calls.len() < PAYMENTS_PER_BATCH {
            sleep_until(self.groups[0].created_at + GROUP_DELAY).await;
        }
    }

    /// Takes the first group, with the later ones that have its tag and fit its batch.
    fn take_batch(&mut self) -> Group {
        let groups = self.receive_groups();
        let mut batch = groups.pop_front().expect("a group is due");
        let mut skipped_groups = Vec::new();
        while let Some(group) =
            groups.pop_front_if(|group| batch.calls.len() + group.calls.len() <= PAYMENTS_PER_BATCH)
        {
            match group.batch_tag == batch.batch_tag {
                true => batch.calls.extend(group.calls),
                false => skipped_groups.push(group),
            }
        }
        for group in skipped_groups.into_iter().rev() {
            groups.push_front(group);
        }
        batch
    }
}

async fn dispatch_groups(sender: Arc<Sender>, mut backlog: Backlog) {
    let (mut jobs, mut payment_count) = (JoinSet::new(), 0);
    loop {
        let has_capacity = payment_count + PAYMENTS_PER_BATCH <= MAX_PAYMENTS_IN_FLIGHT
            && jobs.len() < MAX_BATCHES_IN_FLIGHT;
        tokio::select! {
            biased;
            Some(output) = jobs.join_next() => {
                let (call_count, result): (usize, Result<(), OutboxError>) = match output {
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_) => return,
                    Ok(output) => output,
                };
                payment_count -= call_count;
                // Otherwise each wave of waiting calls would add a timeout to that of the last caller.
                if let Some(error) = result.err().filter(|_| !has_capacity) {
                    let error = OutboxError::Aborted(error.into());
                    for group in backlog.receive_groups().drain(..) {
                        sender.pending.fail_calls(group.calls, &error);
                    }
                }
            }
            () = backlog.wait_for_group(), if has_capacity => {
                let batch = backlog.take_batch();
                let call_count = batch.calls.len();
                payment_count += call_count;
                let job = BatchJob::new(sender.clone(), batch);
                jobs.spawn(async move { (call_count, job.finish_calls().await) });
            }
        }
    }
}

async fn wait_for_holds(sender: Arc<Sender>, mut receiver: mpsc::UnboundedReceiver<HeldCalls>) {
    let mut waits = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(held) = receiver.recv() => {
                // A rebuild of the record can find any number of holds. A later call proves their outcomes.
                let has_no_call = matches!(&held, HeldCalls::Recorded(calls, _) if calls.is_empty());
                if !has_no_call || waits.len() < MAX_OPEN_HOLDS {
                    waits.push(continue_calls(&sender, held));
                }
            }
            Some(()) = waits.next() => {}
        }
    }
}

async fn continue_calls(sender: &Sender, held: HeldCalls) {
    let (follower, pending) = (&sender.follower, &sender.pending);
    match held {
        HeldCalls::Opened(opened) => {
            let (call, hold) = *opened;
            pending.finish_calls([(call, Some(follower.wait_for_hold(hold).await))]);
        }
        HeldCalls::Recorded(calls, mut holds) => match follower.close_holds(&mut holds).await {
            Ok(()) => pending.send_group(calls),
            Err(error) => pending.fail_calls(calls, &error),
        },
    }
}

/// Keeps the guards within the chain's window, and saves the history.
async fn maintain_history(sender: Arc<Sender>) {
    // A payment that depends on a failing step repeats it, and reports the error.
    let follow_chain = async {
        let mut executions = sender.executed_height.subscribe();
        loop {
            let _ = timeout(MAINTENANCE_INTERVAL, executions.changed()).await;
            let target = SyncTarget::Latest(ACKNOWLEDGEMENT_SPREAD);
            let _ = tokio::join!(
                sender.follower.synchronize_history(target),
                sleep(ACKNOWLEDGEMENT_SPREAD)
            );
        }
    };
    let save_history = async {
        let mut deadline = Instant::now() + MAINTENANCE_INTERVAL;
        let mut executions = sender.executed_height.subscribe();
        loop {
            let _ = timeout_at(deadline, executions.changed()).await;
            let mut min_count = FLUSH_PAYMENT_COUNT;
            if Instant::now() >= deadline {
                (min_count, deadline) = (0, Instant::now() + MAINTENANCE_INTERVAL);
            }
            let _ = tokio::join!(
                sender.follower.flush_payments(min_count),
                sleep(ACKNOWLEDGEMENT_SPREAD)
            );
        }
    };
    let prove_anchors = async {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let _ = sender
                .follower
                .find_proven_payments(Vec::new(), MAINTENANCE_INTERVAL)
                .await;
        }
    };
    tokio::join!(follow_chain, save_history, prove_anchors);
}
