//! Keeps the outbox's connections and locks out of a forked child.
//!
//! A child would inherit SQLite's table of locks without the locks themselves, and would hold every
//! `flock` of its parent after that has ended. So `fork` waits for the running transactions and
//! closes all connections.

use std::cell::Cell;
use std::sync::{Arc, Once, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};

use parking_lot::Mutex;

/// Empty after a fork, in both processes. It is locked only under a [`ForkGuard`].
pub(super) type ConnectionSlot<T> = Mutex<Option<T>>;
/// No thread forks while it exists. A thread must not hold two.
pub(super) type ForkGuard = RwLockReadGuard<'static, ()>;

/// Unlike that of `parking_lot`, this lock can be released without the threads that wait for it.
static FORK_LOCK: RwLock<()> = RwLock::new(());
/// It is locked only under `FORK_LOCK`, so it is free in a child.
static CONNECTION_SLOTS: Mutex<Vec<Weak<dyn CloseConnection>>> = Mutex::new(Vec::new());

trait CloseConnection: Send + Sync {
    fn close_connection(&self);
}

impl<T: Send> CloseConnection for ConnectionSlot<T> {
    fn close_connection(&self) {
        *self.lock() = None;
    }
}

thread_local! {
    static EXCLUSIVE_GUARD: Cell<Option<RwLockWriteGuard<'static, ()>>> = const { Cell::new(None) };
}

extern "C" fn prepare_fork() {
    let guard = FORK_LOCK.write().unwrap_or_else(PoisonError::into_inner);
    for slot in CONNECTION_SLOTS.lock().iter().filter_map(Weak::upgrade) {
        slot.close_connection();
    }
    EXCLUSIVE_GUARD.set(Some(guard));
}

extern "C" fn finish_fork() {
    EXCLUSIVE_GUARD.set(None);
}

pub(super) fn block_forks() -> ForkGuard {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the child's handler only releases a lock that its thread holds.
        let status = unsafe {
            libc::pthread_atfork(Some(prepare_fork), Some(finish_fork), Some(finish_fork))
        };
        assert_eq!(status, 0, "pthread_atfork is out of memory");
    });
    FORK_LOCK.read().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn create_connection_slot<T: Send + 'static>() -> Arc<ConnectionSlot<T>> {
    let (_guard, slot) = (block_forks(), Arc::new(Mutex::new(None)));
    let mut slots = CONNECTION_SLOTS.lock();
    slots.retain(|slot| slot.strong_count() > 0);
    slots.push(Arc::<ConnectionSlot<T>>::downgrade(&slot));
    slot
}
