//! Joins the batches that streams receive in one round of the runtime, and makes the rounds longer.
//!
//! Eight signatures take little longer to verify than one, and each admission wakes the relay's
//! thread. While batches arrive, the API thread therefore pauses before it polls its sockets again.
//! See `journal/batch-streams.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltmarsh_types::Batch;
use tokio::sync::{Notify, oneshot};

/// The least time between the ends of two pauses. Every request can wait this long.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Default)]
struct Pacing {
    /// Since the latest pause.
    has_admitted: bool,
    resumed_at: Option<Instant>,
}

pub struct AdmissionQueue<R> {
    groups: Mutex<Vec<Group<R>>>,
    wake: Notify,
    pacing: Mutex<Pacing>,
}

struct Group<R> {
    batches: Vec<Batch>,
    sender: oneshot::Sender<Vec<R>>,
}

impl<R> AdmissionQueue<R> {
    pub fn new() -> Self {
        Self {
            groups: Mutex::default(),
            wake: Notify::new(),
            pacing: Mutex::default(),
        }
    }

    /// Returns a receiver of one result per batch.
    pub fn push_batches(&self, batches: Vec<Batch>) -> oneshot::Receiver<Vec<R>> {
        let (sender, receiver) = oneshot::channel();
        self.groups.lock().push(Group { batches, sender });
        self.wake.notify_one();
        receiver
    }

    /// Returns how long the thread, which has no work at `now`, sleeps before it polls its sockets.
    pub fn take_pause(&self, now: Instant) -> Duration {
        let mut pacing = self.pacing.lock();
        if !std::mem::take(&mut pacing.has_admitted) {
            return Duration::ZERO;
        }
        let resume_at = pacing.resumed_at.map_or(now, |time| {
            (time + POLL_INTERVAL).clamp(now, now + POLL_INTERVAL)
        });
        pacing.resumed_at = Some(resume_at);
        resume_at - now
    }

    /// Passes the queued batches to `admit_batches`, which returns one result each. It never returns.
    pub async fn run_admissions(&self, admit_batches: impl Fn(&[Batch]) -> Vec<R>) {
        loop {
            let groups = std::mem::take(&mut *self.groups.lock());
            if groups.is_empty() {
                self.wake.notified().await;
                continue;
            }
            let batches = groups.iter().flat_map(|group| &group.batches);
            let mut results = admit_batches(&Vec::from_iter(batches.cloned())).into_iter();
            for group in groups {
                let group_results = results.by_ref().take(group.batches.len()).collect();
                // The stream may have ended.
                let _ = group.sender.send(group_results);
            }
            self.pacing.lock().has_admitted = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;
    use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};

    use super::*;

    #[tokio::test]
    async fn groups_of_one_round_are_admitted_together_and_only_frequent_ones_cause_a_pause() {
        let network = TestNetwork::new(&TestConfig::default());
        let queue = AdmissionQueue::new();
        let push_amounts = |amounts: &[u64]| {
            let sign = |&amount| {
                let transfers = vec![build_transfer(0, 1, amount)];
                network.sign_transfers(ParticipantId(0), build_batch_id(1, amount), transfers)
            };
            queue.push_batches(amounts.iter().map(sign).collect())
        };
        let admissions = queue.run_admissions(|batches| {
            let describe = |batch: &Batch| (batch.transfers()[0].amount, batches.len());
            batches.iter().map(describe).collect()
        });
        let check_results = async {
            let started_at = Instant::now();
            let take_pause_ms = |time_ms| {
                queue
                    .take_pause(started_at + Duration::from_millis(time_ms))
                    .as_millis()
            };
            assert_eq!(push_amounts(&[1]).await.unwrap(), [(1, 1)]);
            assert_eq!(take_pause_ms(0), 0);
            let second = push_amounts(&[2, 3]);
            assert_eq!(push_amounts(&[4]).await.unwrap(), [(4, 3)]);
            assert_eq!(second.await.unwrap(), [(2, 3), (3, 3)]);
            assert_eq!([1, 4].map(take_pause_ms), [3, 0]);
            push_amounts(&[5]).await.unwrap();
            assert_eq!(take_pause_ms(9), 0);
        };
        tokio::select! {
            () = admissions => unreachable!("the loop never returns"),
            () = check_results => {}
        }
    }
}
