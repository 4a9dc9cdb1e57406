//! Keeps the calls of Python signers from outlasting the interpreter.
//!
//! Before Python 3.14, a finalizing interpreter ends every thread that takes the GIL with
//! `pthread_exit`, which aborts the process if Rust frames are on that thread's stack.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyCFunction};

/// A signer that takes longer is probably blocked, and so does not take the GIL again.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

static IS_EXITING: AtomicBool = AtomicBool::new(false);
static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Like [`Python::try_attach`], but the interpreter's exit waits for `call`.
pub fn attach_before_exit<T>(call: impl FnOnce(Python<'_>) -> T) -> Option<T> {
    CALL_COUNT.fetch_add(1, SeqCst);
    let result = (!IS_EXITING.load(SeqCst)).then(|| Python::try_attach(call));
    // A signer that forks returns in a child whose count is 0.
    let _ = CALL_COUNT.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
    result.flatten()
}

/// `atexit` releases its callbacks after it has run them all, so any of them can still pay.
#[pyclass(frozen)]
#[derive(Default)]
struct ExitCallback {
    /// False if the callbacks were only cleared, as in a worker of `multiprocessing`.
    was_called: AtomicBool,
}

#[pymethods]
impl ExitCallback {
    fn __call__(&self) {
        self.was_called.store(true, SeqCst);
    }
}

impl Drop for ExitCallback {
    fn drop(&mut self) {
        if !self.was_called.load(SeqCst) {
            return;
        }
        IS_EXITING.store(true, SeqCst);
        let started_at = Instant::now();
        Python::try_attach(|py| {
            while CALL_COUNT.load(SeqCst) > 0
                && started_at.elapsed() < EXIT_TIMEOUT
                && py.check_signals().is_ok()
            {
                py.detach(|| std::thread::sleep(POLL_INTERVAL));
            }
        });
    }
}

pub fn register_exit_callback(py: Python<'_>) -> PyResult<()> {
    py.import("atexit")?
        .call_method1("register", (ExitCallback::default(),))?;
    // A child has none of the threads that were signing.
    let reset_count = PyCFunction::new_closure(py, None, None, |_, _| CALL_COUNT.store(0, SeqCst))?;
    let arguments = [("after_in_child", reset_count)].into_py_dict(py)?;
    py.import("os")?
        .call_method("register_at_fork", (), Some(&arguments))?;
    Ok(())
}
