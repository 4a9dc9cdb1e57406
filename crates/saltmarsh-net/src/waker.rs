//! Wakes the threads that wait for sockets, or for the thread that polls those for them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::Thread;

use mio::{Poll, Token};
use parking_lot::Mutex;

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);

/// Makes the current or next wait of a [`Poll`] return.
#[derive(Clone, Debug)]
pub(crate) struct PollWaker(Arc<mio::Waker>);

impl PollWaker {
    pub fn new(poll: &Poll) -> io::Result<Self> {
        let waker = mio::Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Self(Arc::new(waker)))
    }

    pub fn wake(&self) {
        if let Err(error) = self.0.wake() {
            tracing::error!(%error, "cannot wake a transport thread");
        }
    }
}

#[derive(Debug)]
struct WakerState {
    poll_waker: PollWaker,
    /// A wake-up that went to one kind of wait must also end the other.
    is_woken: AtomicBool,
    /// The lane's owner, while another thread polls the lane.
    parked_owner: Mutex<Option<Thread>>,
}

/// Makes the current or next [`crate::Lane::poll`] or [`crate::LaneHandle::poll`] of the lane's owner return.
#[derive(Clone, Debug)]
pub struct Waker(Arc<WakerState>);

impl Waker {
    pub(crate) fn new(poll_waker: PollWaker) -> Self {
        Self(Arc::new(WakerState {
            poll_waker,
            is_woken: AtomicBool::new(false),
            parked_owner: Mutex::new(None),
        }))
    }

    pub fn wake(&self) {
        self.0.is_woken.store(true, Ordering::SeqCst);
        let owner = self.0.parked_owner.lock().clone();
        match owner {
            Some(owner) => owner.unpark(),
            None => self.0.poll_waker.wake(),
        }
    }

    /// Returns whether [`Self::wake`] was called since the previous call.
    pub(crate) fn take_wakeup(&self) -> bool {
        self.0.is_woken.swap(false, Ordering::SeqCst)
    }

    pub(crate) fn set_parked_owner(&self, owner: Option<Thread>) {
        *self.0.parked_owner.lock() = owner;
    }

    pub(crate) fn poll_waker(&self) -> &PollWaker {
        &self.0.poll_waker
    }
}
