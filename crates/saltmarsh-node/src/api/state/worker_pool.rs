//! Threads that run the API's disk reads and long computations, and share their time fairly.
//!
//! Each owner has one queue per [`JobClass`], and a thread serves the queue that has used the least
//! time (start-time fair queueing). A job is a future that calls [`tokio::task::yield_now`] between
//! short steps and awaits nothing else, so a new queue waits for one step, not for one job. A queue
//! has at most one started job per thread, which bounds the memory of partial results.

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::owner::Owner;

/// Separates an owner's jobs, so that its long ones do not delay its short ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobClass {
    /// A part of submitting a batch or of reporting its status.
    Submission,
    Short,
    Long,
}

type QueueKey = (Owner, JobClass);
type Job = BoxFuture<'static, ()>;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The virtual time at which the next step may start.
    start_time: Duration,
}

#[derive(Default)]
struct Schedule {
    queues: BTreeMap<QueueKey, Queue>,
    /// The start time of the latest step. An idle queue earns no credit before it.
    virtual_time: Duration,
    is_closed: bool,
}

impl Schedule {
    fn get_queue(&mut self, key: QueueKey) -> &mut Queue {
        let queue = self.queues.entry(key).or_default();
        queue.start_time = queue.start_time.max(self.virtual_time);
        queue
    }

    fn take_job(&mut self) -> Option<(QueueKey, Job)> {
        self.queues
            .retain(|_, queue| !queue.jobs.is_empty() || queue.start_time > self.virtual_time);
        let backlog = self
            .queues
            .iter_mut()
            .filter(|(_, queue)| !queue.jobs.is_empty());
        let Some((&key, queue)) = backlog.min_by_key(|(_, queue)| queue.start_time) else {
            self.queues.clear();
            return None;
        };
        self.virtual_time = self.virtual_time.max(queue.start_time);
        Some((key, queue.jobs.pop_front()?))
    }
}

#[derive(Default)]
pub struct WorkerPool {
    schedule: Mutex<Schedule>,
    has_changed: Condvar,
}

impl WorkerPool {
    /// Queues `job`. Dropping the receiver cancels it before its next step.
    pub fn spawn_job<T: Send + 'static>(
        &self,
        owner: Owner,
        class: JobClass,
        job: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut sender, receiver) = oneshot::channel();
        let job = Box::pin(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                output = job => drop(sender.send(output)),
            }
        });
        let mut schedule = self.schedule.lock();
        if !schedule.is_closed {
            schedule.get_queue((owner, class)).jobs.push_back(job);
            self.has_changed.notify_one();
        }
        receiver
    }

    /// Runs jobs on this thread until [`Self::close`].
    pub fn run_worker(&self) {
        while let Some((key, mut job)) = self.wait_for_job() {
            let started_at = Instant::now();
            // The process's panic hook handles a panic of the job.
            let result = catch_unwind(AssertUnwindSafe(|| {
                job.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            }));
            let mut schedule = self.schedule.lock();
            if !schedule.is_closed {
                let queue = schedule.get_queue(key);
                queue.start_time += started_at.elapsed();
                if matches!(result, Ok(Poll::Pending)) {
                    queue.jobs.push_front(job);
                }
            }
        }
    }

    fn wait_for_job(&self) -> Option<(QueueKey, Job)> {
        let mut schedule = self.schedule.lock();
        while !schedule.is_closed {
            if let Some(entry) = schedule.take_job() {
                return Some(entry);
            }
            self.has_changed.wait(&mut schedule);
        }
        None
    }

    /// Cancels every job, and makes the workers return.
    pub fn close(&self) {
        let mut schedule = self.schedule.lock();
        schedule.is_closed = true;
        schedule.queues.clear();
        self.has_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;

    use super::*;

    #[test]
    fn endless_jobs_delay_neither_other_owners_nor_other_classes() {
        let pool = WorkerPool::default();
        let [first_owner, second_owner] = [0, 1].map(ParticipantId).map(Owner::Participant);
        let spawn_endless_job = |_| {
            pool.spawn_job(first_owner, JobClass::Long, async {
                loop {
                    tokio::task::yield_now().await;
                }
            })
        };
        let endless_jobs: Vec<oneshot::Receiver<()>> = (0..700).map(spawn_endless_job).collect();
        std::thread::scope(|scope| {
            scope.spawn(|| pool.run_worker());
            let run_job = |owner, class| pool.spawn_job(owner, class, async { 7 }).blocking_recv();
            assert_eq!(run_job(second_owner, JobClass::Long), Ok(7));
            assert_eq!(run_job(first_owner, JobClass::Short), Ok(7));
            drop(endless_jobs);
            assert_eq!(run_job(first_owner, JobClass::Long), Ok(7));
            pool.close();
        });
    }
}
