//! Threads that run the API's disk reads and long computations, and share their time fairly.
//!
//! Each owner has one queue per [`JobClass`], and a thread serves the queue that has used the least
//! time (start-time fair queueing). A job is a future that calls [`tokio::task::yield_now`] between
//! short steps and awaits nothing else, so a new queue waits for one step, not for one job. A queue
//! has at most one started job per thread, which bounds the memory of partial results.
//!
//! A step that waits for the network calls [`run_blocking`], so that another thread replaces it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::owner::Owner;

/// Bound on the concurrent calls of [`run_blocking`] in one pool.
const MAX_BLOCKED_STEPS: usize = 64;
/// The same for one queue.
const MAX_BLOCKED_STEPS_PER_QUEUE: usize = 16;
/// The jobs of a queue at that limit wait this long for one of its blocked steps to end. They then
/// run, and those that call [`run_blocking`] fail, so that an outage does not delay the others.
const BLOCKED_QUEUE_TIMEOUT: Duration = Duration::from_millis(500);

thread_local! {
    static CURRENT_STEP: RefCell<Option<Step>> = const { RefCell::new(None) };
}

struct Step {
    pool: Arc<WorkerPool>,
    key: QueueKey,
    /// When another thread replaced this one.
    replaced_at: Option<Instant>,
    blocked_time: Duration,
}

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

/// Whether this thread runs a job that only reads. Its panic must fail only its request, because a
/// client repeats that at the other validators, and would stop a quorum.
pub fn is_in_read_job() -> bool {
    let is_read = |step: &Step| step.key.1 != JobClass::Submission;
    let result = CURRENT_STEP
        .try_with(|step| (step.try_borrow()).is_ok_and(|step| step.as_ref().is_some_and(is_read)));
    result.unwrap_or(false)
}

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
    /// The queue of each step whose thread was replaced, and the time of that, in ascending order.
    blocked_steps: Vec<(QueueKey, Instant)>,
    is_closed: bool,
}

impl Schedule {
    fn get_queue(&mut self, key: QueueKey) -> &mut Queue {
        let queue = self.queues.entry(key).or_default();
        queue.start_time = queue.start_time.max(self.virtual_time);
        queue
    }

    /// The jobs of a queue with many blocked steps wait, so that they leave room for other owners.
    fn take_job(&mut self, now: Instant) -> Option<(QueueKey, Job)> {
        self.queues
            .retain(|_, queue| !queue.jobs.is_empty() || queue.start_time > self.virtual_time);
        let backlog = self.queues.iter_mut().filter(|(key, queue)| {
            !queue.jobs.is_empty()
                && find_block_deadline(&self.blocked_steps, **key)
                    .is_none_or(|deadline| deadline <= now)
        });
        let Some((&key, queue)) = backlog.min_by_key(|(_, queue)| queue.start_time) else {
            self.queues.retain(|_, queue| !queue.jobs.is_empty());
            return None;
        };
        self.virtual_time = self.virtual_time.max(queue.start_time);
        Some((key, queue.jobs.pop_front()?))
    }
}

/// Returns the time until which the jobs of `key` wait, if it has the maximum of `blocked_steps`.
fn find_block_deadline(blocked_steps: &[(QueueKey, Instant)], key: QueueKey) -> Option<Instant> {
    let mut steps = blocked_steps.iter().filter(|step| step.0 == key);
    Some(steps.nth(MAX_BLOCKED_STEPS_PER_QUEUE - 1)?.1 + BLOCKED_QUEUE_TIMEOUT)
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

    /// Runs jobs on this thread until [`Self::close`], or until another thread has replaced it.
    pub fn run_worker(self: &Arc<Self>) {
        while let Some((key, mut job)) = self.wait_for_job() {
            CURRENT_STEP.set(Some(Step {
                pool: self.clone(),
                key,
                replaced_at: None,
                blocked_time: Duration::ZERO,
            }));
            let started_at = Instant::now();
            // A panic drops the job. The process's hook decides whether the node stops.
            let result = catch_unwind(AssertUnwindSafe(|| {
                job.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            }));
            let step = CURRENT_STEP.take().expect("the step was set above");
            let mut schedule = self.schedule.lock();
            if !schedule.is_closed {
                let queue = schedule.get_queue(key);
                queue.start_time += started_at.elapsed().saturating_sub(step.blocked_time);
                if matches!(result, Ok(Poll::Pending)) {
                    queue.jobs.push_front(job);
                }
            }
            if let Some(replaced_at) = step.replaced_at {
                let steps = &mut schedule.blocked_steps;
                let index = steps.iter().position(|&other| other == (key, replaced_at));
                steps.remove(index.expect("the step is blocked"));
                self.has_changed.notify_all();
                return;
            }
        }
    }

    /// Starts a thread that replaces this one, whose name and priority it inherits.
    fn replace_worker(self: &Arc<Self>, key: QueueKey) -> Option<Instant> {
        let mut schedule = self.schedule.lock();
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        let (builder, pool) = (std::thread::Builder::new().name(name), self.clone());
        let is_replaced = schedule.blocked_steps.len() < MAX_BLOCKED_STEPS
            && find_block_deadline(&schedule.blocked_steps, key)
                .is_none_or(|deadline| deadline > Instant::now())
            && builder.spawn(move || pool.run_worker()).is_ok();
        let replaced_at = is_replaced.then(Instant::now)?;
        schedule.blocked_steps.push((key, replaced_at));
        Some(replaced_at)
    }

    fn wait_for_job(&self) -> Option<(QueueKey, Job)> {
        let mut schedule = self.schedule.lock();
        while !schedule.is_closed {
            let now = Instant::now();
            if let Some(entry) = schedule.take_job(now) {
                return Some(entry);
            }
            let deadlines = (schedule.queues.keys())
                .filter_map(|&key| find_block_deadline(&schedule.blocked_steps, key));
            match deadlines.filter(|&deadline| deadline > now).min() {
                Some(deadline) => drop(self.has_changed.wait_until(&mut schedule, deadline)),
                None => self.has_changed.wait(&mut schedule),
            }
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

/// Calls `wait` without delaying the pool's other jobs. Returns `None`, without calling it, outside
/// a job, if [`MAX_BLOCKED_STEPS`] are waiting, or after [`BLOCKED_QUEUE_TIMEOUT`].
pub fn run_blocking<T>(wait: impl FnOnce() -> T) -> Option<T> {
    CURRENT_STEP.with_borrow_mut(|step| {
        let step = step.as_mut()?;
        step.replaced_at = step
            .replaced_at
            .or_else(|| step.pool.replace_worker(step.key));
        let started_at = Instant::now();
        let output = step.replaced_at.map(|_| wait());
        step.blocked_time += started_at.elapsed();
        output
    })
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::ParticipantId;

    use super::*;

    #[test]
    fn worker_identifies_read_jobs_and_outlives_their_panics() {
        let pool = Arc::new(WorkerPool::default());
        let run_job = |class, job: fn() -> bool| {
            let output = pool.spawn_job(Owner::Anonymous, class, async move { job() });
            output.blocking_recv().ok()
        };
        let results = std::thread::scope(|scope| {
            scope.spawn(|| pool.run_worker());
            let results = [
                run_job(JobClass::Long, || panic!("the read fails")),
                run_job(JobClass::Long, is_in_read_job),
                run_job(JobClass::Submission, is_in_read_job),
            ];
            pool.close();
            results
        });
        assert_eq!(results, [None, Some(true), Some(false)]);
        assert!(!is_in_read_job());
    }

    #[test]
    fn blocked_jobs_delay_no_other_queue_and_all_complete() {
        let pool = Arc::new(WorkerPool::default());
        let [first_owner, second_owner] = [0, 1].map(ParticipantId).map(Owner::Participant);
        let lock = Arc::new(Mutex::new(7));
        let guard = lock.lock();
        let spawn_blocking_job = |_| {
            let lock = lock.clone();
            pool.spawn_job(first_owner, JobClass::Short, async move {
                run_blocking(|| *lock.lock())
            })
        };
        let blocked_jobs: Vec<_> = (0..2 * MAX_BLOCKED_STEPS).map(spawn_blocking_job).collect();
        std::thread::scope(|scope| {
            scope.spawn(|| pool.run_worker());
            while pool.schedule.lock().blocked_steps.len() < MAX_BLOCKED_STEPS_PER_QUEUE {
                std::thread::yield_now();
            }
            for key in [
                (second_owner, JobClass::Short),
                (first_owner, JobClass::Submission),
            ] {
                let job = pool.spawn_job(key.0, key.1, async { run_blocking(|| 8) });
                assert_eq!(job.blocking_recv(), Ok(Some(8)));
            }
            drop(guard);
            for job in blocked_jobs {
                assert_eq!(job.blocking_recv(), Ok(Some(7)));
            }
            pool.close();
        });
        assert_eq!(run_blocking(|| 9), None);
    }

    #[test]
    fn blocked_jobs_do_not_stop_their_own_queue() {
        let (pool, owner) = (Arc::new(WorkerPool::default()), Owner::Anonymous);
        let lock = Arc::new(Mutex::new(7));
        let guard = lock.lock();
        let spawn_blocking_job = |_| {
            let lock = lock.clone();
            pool.spawn_job(owner, JobClass::Short, async move {
                run_blocking(|| *lock.lock())
            })
        };
        let _blocked_jobs: Vec<_> = (0..MAX_BLOCKED_STEPS).map(spawn_blocking_job).collect();
        let (sender, receiver) = std::sync::mpsc::channel();
        let _local_job = pool.spawn_job(owner, JobClass::Short, async move { sender.send(8) });
        std::thread::scope(|scope| {
            scope.spawn(|| pool.run_worker());
            let result = receiver.recv_timeout(Duration::from_secs(20));
            drop(guard);
            pool.close();
            assert_eq!(result, Ok(8));
        });
    }

    /// Expected failure: a job cannot be suspended within a read, and more threads would not be bounded.
    #[test]
    #[should_panic(expected = "a job was refused because the others are slow")]
    fn slow_blocked_jobs_cause_no_refusal() {
        let (pool, owner) = (Arc::new(WorkerPool::default()), Owner::Anonymous);
        let lock = Arc::new(Mutex::new(7));
        let guard = lock.lock();
        let (sender, receiver) = std::sync::mpsc::channel();
        let spawn_blocking_job = |_| {
            let (lock, sender) = (lock.clone(), sender.clone());
            pool.spawn_job(owner, JobClass::Short, async move {
                sender.send(run_blocking(|| *lock.lock()))
            })
        };
        let _jobs = Vec::from_iter((0..=MAX_BLOCKED_STEPS_PER_QUEUE).map(spawn_blocking_job));
        let result = std::thread::scope(|scope| {
            scope.spawn(|| pool.run_worker());
            let result = receiver.recv_timeout(Duration::from_secs(20));
            drop(guard);
            pool.close();
            result
        });
        assert!(
            result != Ok(None),
            "a job was refused because the others are slow"
        );
    }

    #[test]
    fn endless_jobs_delay_neither_other_owners_nor_other_classes() {
        let pool = Arc::new(WorkerPool::default());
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
