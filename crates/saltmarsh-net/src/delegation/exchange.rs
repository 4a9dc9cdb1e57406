//! The queues between a lane's owner and the thread that polls the delegated lane, and that thread's loop.

use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::{Event, Lane, Waker};

/// The thread stops polling while the owner has not taken this many bytes, so that TCP holds back the rest.
const MAX_EVENT_BYTES: usize = 16 << 20;
/// It also stops once an event is this old. Peers then see a blocked owner as silent.
const MAX_EVENT_AGE: Duration = Duration::from_millis(250);
/// Between two reads, the thread waits this long per peer, so that one wake-up handles the votes of many.
const READ_INTERVAL_PER_PEER: Duration = Duration::from_micros(7);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(3);
/// A shorter wait costs as much as the wake-ups that it saves.
const MIN_READ_INTERVAL: Duration = Duration::from_micros(200);

type Call = Box<dyn FnOnce(&mut Lane) + Send>;

#[derive(Default)]
struct State {
    /// The lane, on its way to or from the thread.
    lane: Option<Box<Lane>>,
    is_delegated: bool,
    calls: Vec<Call>,
    events: Vec<Event>,
    event_bytes: usize,
    oldest_event_at: Option<Instant>,
    /// Whether the thread waits for its sockets next, and not for `Exchange::changed`.
    is_polling: bool,
    is_closed: bool,
    has_panicked: bool,
}

impl State {
    fn has_event_capacity(&self) -> bool {
        self.event_bytes < MAX_EVENT_BYTES
            && (self.oldest_event_at).is_none_or(|time| time.elapsed() < MAX_EVENT_AGE)
    }

    fn check_thread(&self) {
        assert!(!self.has_panicked, "the thread of a lane panicked");
    }
}

pub(super) struct Exchange {
    state: Mutex<State>,
    changed: Condvar,
    waker: Waker,
}

/// The methods of the owner.
impl Exchange {
    pub fn new(waker: Waker) -> Self {
        Self {
            state: Mutex::default(),
            changed: Condvar::new(),
            waker,
        }
    }

    /// Applies `change`, and wakes the thread.
    fn update_state<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, is_polling) = (change(&mut state), mem::take(&mut state.is_polling));
        drop(state);
        if is_polling {
            self.waker.poll_waker().wake();
        } else {
            self.changed.notify_all();
        }
        result
    }

    pub fn put_lane(&self, lane: Box<Lane>) {
        self.update_state(|state| (state.lane, state.is_delegated) = (Some(lane), true));
    }

    /// Waits for the lane, and returns it after all queued calls.
    pub fn take_lane(&self) -> Box<Lane> {
        self.update_state(|state| state.is_delegated = false);
        let mut state = self.state.lock();
        let is_pending = |state: &mut State| state.lane.is_none() && !state.has_panicked;
        self.changed.wait_while(&mut state, is_pending);
        state.check_thread();
        let mut lane = state.lane.take().expect("the thread has returned the lane");
        // The thread may never have taken the lane.
        run_calls(&mut lane, mem::take(&mut state.calls));
        lane
    }

    /// Returns the number of queued calls.
    pub fn queue_call(&self, call: Call) -> usize {
        self.update_state(|state| {
            state.calls.push(call);
            state.calls.len()
        })
    }

    pub fn take_events(&self) -> Vec<Event> {
        let mut state = self.state.lock();
        state.check_thread();
        if !state.has_event_capacity() {
            self.changed.notify_all();
        }
        (state.event_bytes, state.oldest_event_at) = (0, None);
        mem::take(&mut state.events)
    }

    pub fn close(&self) {
        self.update_state(|state| state.is_closed = true);
    }
}

/// The methods of the thread.
impl Exchange {
    pub fn run_thread(&self) {
        if let Err(payload) = catch_unwind(AssertUnwindSafe(|| self.serve_delegations())) {
            self.state.lock().has_panicked = true;
            self.changed.notify_all();
            self.waker.wake();
            resume_unwind(payload);
        }
    }

    fn serve_delegations(&self) {
        let mut state = self.state.lock();
        loop {
            if state.is_delegated
                && let Some(mut lane) = state.lane.take()
            {
                self.drive_lane(&mut lane, &mut state);
                state.lane = Some(lane);
                self.changed.notify_all();
            }
            if state.is_closed {
                return;
            }
            self.changed.wait(&mut state);
        }
    }

    /// Runs calls and polls `lane` until the delegation has ended and no call is left.
    fn drive_lane(&self, lane: &mut Lane, state: &mut MutexGuard<'_, State>) {
        let (mut events, mut read_at) = (Vec::new(), Instant::now());
        loop {
            let (calls, has_capacity) = (mem::take(&mut state.calls), state.has_event_capacity());
            let is_ending = !state.is_delegated || state.is_closed;
            let may_read = has_capacity && !is_ending && Instant::now() >= read_at;
            state.is_polling = may_read;
            if may_read || !calls.is_empty() {
                MutexGuard::unlocked(state, || {
                    run_calls(lane, calls);
                    if may_read {
                        lane.poll(None, &mut events);
                    }
                });
                state.is_polling = false;
            } else if is_ending {
                return;
            } else if has_capacity {
                self.changed.wait_until(state, read_at);
            } else {
                self.changed.wait(state);
            }
            if !events.is_empty() {
                read_at = Instant::now() + get_read_interval(lane);
                publish_events(state, lane, &mut events);
                MutexGuard::unlocked(state, || self.waker.wake());
            }
        }
    }
}

fn run_calls(lane: &mut Lane, calls: Vec<Call>) {
    if !calls.is_empty() {
        lane.send_together(|lane| calls.into_iter().for_each(|call| call(lane)));
    }
}

fn publish_events(state: &mut State, lane: &mut Lane, events: &mut Vec<Event>) {
    for event in events.iter() {
        state.event_bytes += size_of::<Event>();
        match event {
            Event::Connected(peer) => lane.block_sends(*peer),
            Event::Disconnected(_) => {}
            Event::Message(_, bytes) | Event::ForeignMessage(_, bytes) => {
                state.event_bytes += bytes.len();
            }
        }
    }
    state.oldest_event_at.get_or_insert_with(Instant::now);
    state.events.append(events);
}

fn get_read_interval(lane: &Lane) -> Duration {
    let interval = READ_INTERVAL_PER_PEER * lane.get_peers_by_distance().len() as u32;
    match interval < MIN_READ_INTERVAL {
        true => Duration::ZERO,
        false => interval.min(MAX_READ_INTERVAL),
    }
}
