//! Keeps the calls of a PKCS#11 module apart from its exit handlers, which free what those calls use.
//!
//! A process can exit at any time while a background task signs, as for a session that it no longer needs.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::RwLock;

/// A call that takes longer is blocked, and so computes nothing.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the process exits. Each call of a module holds a read lock.
static IS_EXITING: RwLock<bool> = RwLock::new(false);
/// The process that registered the handler. A forked child has none of the threads that hold the lock.
static PROCESS_ID: AtomicU32 = AtomicU32::new(0);

extern "C" fn wait_for_calls() {
    if PROCESS_ID.swap(0, Ordering::SeqCst) == std::process::id()
        && let Some(mut is_exiting) = IS_EXITING.try_write_for(EXIT_TIMEOUT)
    {
        *is_exiting = true;
    }
}

/// Exit handlers run in reverse order, so call this after a module can have registered its own.
pub(super) fn register_exit_handler() {
    PROCESS_ID.store(std::process::id(), Ordering::SeqCst);
    // SAFETY: the handler takes no arguments, does not unwind, and uses only static values.
    unsafe { libc::atexit(wait_for_calls) };
}

/// Returns the result of `call_module`, or `None` if the process exits.
pub(super) fn run_before_exit<T>(call_module: impl FnOnce() -> T) -> Option<T> {
    let is_exiting = IS_EXITING.read_recursive();
    (!*is_exiting).then(call_module)
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::mpsc;

    use super::*;

    const CHILD_VARIABLE: &str = "SALTMARSH_TEST_EXITS_DURING_CALL";
    static IS_IN_CALL: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);

    extern "C" fn free_module_data() {
        if IS_IN_CALL.load(Ordering::SeqCst) || run_before_exit(|| ()).is_some() {
            std::process::abort();
        }
    }

    #[test]
    fn exit_handler_of_a_module_runs_after_its_last_call() {
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command
                .arg("exit_handler_of_a_module")
                .env(CHILD_VARIABLE, "1");
            assert_eq!(command.output().unwrap().status.code(), Some(42));
            return;
        }
        // SAFETY: as in `register_exit_handler`.
        unsafe { libc::atexit(free_module_data) };
        register_exit_handler();
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            run_before_exit(|| {
                IS_IN_CALL.store(true, Ordering::SeqCst);
                sender.send(()).unwrap();
                std::thread::sleep(Duration::from_millis(100));
                IS_IN_CALL.store(false, Ordering::SeqCst);
            })
        });
        receiver.recv().unwrap();
        std::process::exit(42);
    }
}
