//! Keeps the outbox's connections and locks out of a forked child.
//!
//! A child would inherit SQLite's table of locks without the locks themselves, and would hold every
//! `flock` of its parent after that has ended. So `fork` waits for the running transactions and
//! closes all connections, and the child closes the remaining lock files.

use std::cell::Cell;
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Once, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};

use parking_lot::Mutex;

use super::database::WalConnection;

/// Empty after a fork, in both processes. It is locked only under a [`ForkGuard`].
pub(super) type ConnectionSlot = Mutex<Option<WalConnection>>;
/// No thread forks while it exists. A thread must not hold two.
pub(super) type ForkGuard = RwLockReadGuard<'static, ()>;

/// Unlike that of `parking_lot`, this lock can be released without the threads that wait for it.
static FORK_LOCK: RwLock<()> = RwLock::new(());
// These are locked only under `FORK_LOCK`, so they are free in a child.
static CONNECTION_SLOTS: Mutex<Vec<Weak<ConnectionSlot>>> = Mutex::new(Vec::new());
static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

thread_local! {
    static EXCLUSIVE_GUARD: Cell<Option<RwLockWriteGuard<'static, ()>>> = const { Cell::new(None) };
}

extern "C" fn prepare_fork() {
    let guard = FORK_LOCK.write().unwrap_or_else(PoisonError::into_inner);
    for slot in CONNECTION_SLOTS.lock().iter().filter_map(Weak::upgrade) {
        *slot.lock() = None;
    }
    EXCLUSIVE_GUARD.set(Some(guard));
}

extern "C" fn resume_parent() {
    EXCLUSIVE_GUARD.set(None);
}

extern "C" fn resume_child() {
    for descriptor in DESCRIPTORS.lock().drain(..) {
        // SAFETY: a `CloseOnForkFile` owns the descriptor, and does not use it in a child.
        unsafe { libc::close(descriptor) };
    }
    EXCLUSIVE_GUARD.set(None);
}

pub(super) fn block_forks() -> ForkGuard {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the child's handler only closes descriptors and uses uncontended locks.
        let status = unsafe {
            libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(resume_child))
        };
        assert_eq!(status, 0, "pthread_atfork is out of memory");
    });
    FORK_LOCK.read().unwrap_or_else(PoisonError::into_inner)
}

pub(super) fn create_connection_slot() -> Arc<ConnectionSlot> {
    let (_guard, slot) = (block_forks(), Arc::default());
    let mut slots = CONNECTION_SLOTS.lock();
    slots.retain(|slot| slot.strong_count() > 0);
    slots.push(Arc::downgrade(&slot));
    slot
}

/// Keeps a file open in this process only. It must not be dropped under a [`ForkGuard`].
pub(super) struct CloseOnForkFile {
    file: ManuallyDrop<File>,
    process_id: u32,
}

impl CloseOnForkFile {
    /// `file` was opened under `_guard`.
    pub fn new(file: File, _guard: &ForkGuard) -> Self {
        DESCRIPTORS.lock().push(file.as_raw_fd());
        Self {
            file: ManuallyDrop::new(file),
            process_id: std::process::id(),
        }
    }
}

impl Drop for CloseOnForkFile {
    fn drop(&mut self) {
        if self.process_id == std::process::id() {
            let (_guard, descriptor) = (block_forks(), self.file.as_raw_fd());
            DESCRIPTORS.lock().retain(|&other| other != descriptor);
            // SAFETY: the file is not used again.
            unsafe { ManuallyDrop::drop(&mut self.file) };
        }
    }
}
