//! Joins the few batches of many streams, so that their signatures are verified together.
//!
//! A verification of eight signatures takes little longer than that of one. Each admission also
//! wakes the relay's thread.

use std::time::Duration;

use parking_lot::Mutex;
use saltmarsh_types::Batch;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

/// The pause after an admission, during which the queue fills. An idle queue adds no delay.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(2);

pub struct AdmissionQueue<R> {
    groups: Mutex<Vec<Group<R>>>,
    wake: Notify,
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
        }
    }

    /// Returns a receiver of one result per batch.
    pub fn push_batches(&self, batches: Vec<Batch>) -> oneshot::Receiver<Vec<R>> {
        let (sender, receiver) = oneshot::channel();
        self.groups.lock().push(Group { batches, sender });
        self.wake.notify_one();
        receiver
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
            sleep(ADMISSION_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;
    use saltmarsh_types::testing::{TestConfig, TestNetwork, build_batch_id, build_transfer};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn first_group_is_admitted_at_once_and_later_ones_together() {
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
            assert_eq!(push_amounts(&[1]).await.unwrap(), [(1, 1)]);
            assert_eq!(started_at.elapsed(), Duration::ZERO);
            let second = push_amounts(&[2, 3]);
            sleep(ADMISSION_INTERVAL / 2).await;
            assert_eq!(push_amounts(&[4]).await.unwrap(), [(4, 3)]);
            assert_eq!(second.await.unwrap(), [(2, 3), (3, 3)]);
        };
        tokio::select! {
            () = admissions => unreachable!("the loop never returns"),
            () = check_results => {}
        }
    }
}
