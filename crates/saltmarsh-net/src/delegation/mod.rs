//! Lets a lane's owner delegate the lane's I/O to a second thread, and recall it.
//!
//! The second thread encrypts, decrypts and makes the system calls while the owner computes. That costs
//! two more wake-ups per message, so the owner delegates only under load (`journal/transport-thread.md`).
//! In both modes, the owner's calls take effect in order.

mod exchange;

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use self::exchange::Exchange;
use crate::{Event, Lane, Waker};

/// With more queued calls, the owner recalls the lane, and so waits for them.
const MAX_QUEUED_CALLS: usize = 1024;

/// A [`Lane`] and the thread to which it can be delegated. Dropping it runs the queued calls.
pub struct LaneHandle {
    /// `None` while the lane is delegated.
    lane: Option<Box<Lane>>,
    exchange: Arc<Exchange>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl LaneHandle {
    pub fn new(lane: Lane) -> Self {
        let waker = lane.waker();
        Self {
            lane: Some(Box::new(lane)),
            exchange: Arc::new(Exchange::new(waker.clone())),
            waker,
            thread: None,
        }
    }

    pub fn is_delegated(&self) -> bool {
        self.lane.is_none()
    }

    /// Lets the thread poll the lane. Only the calling thread may use this handle until the lane is recalled.
    /// The first call starts the thread, and fails if it cannot.
    pub fn delegate_lane(&mut self) -> io::Result<()> {
        if self.thread.is_none() {
            let exchange = self.exchange.clone();
            let builder = thread::Builder::new().name("transport".to_owned());
            self.thread = Some(builder.spawn(move || exchange.run_thread())?);
        }
        if let Some(lane) = self.lane.take() {
            self.waker.set_parked_owner(Some(thread::current()));
            self.exchange.put_lane(lane);
        }
        Ok(())
    }

    /// Returns the lane. If it is delegated, this ends the delegation and waits for the queued calls.
    ///
    /// # Panics
    /// Panics if the thread has panicked.
    pub fn recall_lane(&mut self) -> &mut Lane {
        self.lane.get_or_insert_with(|| {
            let lane = self.exchange.take_lane();
            self.waker.set_parked_owner(None);
            lane
        })
    }

    /// Runs `call` now, or queues it for the thread. That writes each peer's messages of all queued calls in one piece.
    ///
    /// `call` cannot send to a connection whose [`Event::Connected`] has not been returned yet. Those messages
    /// count as lost with the previous connection.
    pub fn call_lane(&mut self, call: impl FnOnce(&mut Lane) + Send + 'static) {
        if let Some(lane) = &mut self.lane {
            call(lane);
        } else if self.exchange.queue_call(Box::new(call)) > MAX_QUEUED_CALLS {
            self.recall_lane();
        }
    }

    /// Like [`Lane::poll`].
    ///
    /// # Panics
    /// Panics if the thread has panicked.
    pub fn poll(&mut self, timeout: Option<Duration>, events: &mut Vec<Event>) {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            let is_woken = self.waker.take_wakeup();
            let has_events = self.take_events(events);
            let timeout = deadline.map(|time| time.saturating_duration_since(Instant::now()));
            let is_due = is_woken || has_events || timeout == Some(Duration::ZERO);
            match (&mut self.lane, timeout) {
                (Some(lane), _) => {
                    lane.poll(is_due.then_some(Duration::ZERO).or(timeout), events);
                    self.waker.take_wakeup();
                    return;
                }
                (None, _) if is_due => return,
                (None, Some(timeout)) => thread::park_timeout(timeout),
                (None, None) => thread::park(),
            }
        }
    }

    /// Appends the events that the thread has read, and returns whether there were any.
    fn take_events(&mut self, events: &mut Vec<Event>) -> bool {
        let mut new_events = self.exchange.take_events();
        for event in &new_events {
            if let Event::Connected(peer) = *event {
                self.call_lane(move |lane| lane.unblock_sends(peer));
            }
        }
        let has_events = !new_events.is_empty();
        events.append(&mut new_events);
        has_events
    }
}

impl Drop for LaneHandle {
    fn drop(&mut self) {
        self.exchange.close();
        if mem::take(&mut self.thread).is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the thread of a lane panicked");
        }
    }
}
