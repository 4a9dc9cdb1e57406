//! Runs futures for Python threads: without the GIL, and interruptible by signals.

use std::pin::pin;
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::error::IntoException;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Executor {
    /// `None` only while dropping.
    runtime: Option<Runtime>,
    /// Leaked in a forked child, because dropping its connections would use the parent's runtime.
    client: Option<saltmarsh_client::Client>,
    process_id: u32,
}

impl Executor {
    /// The one worker drives connections. Calling threads sign and verify.
    pub fn new(client: saltmarsh_client::Client) -> PyResult<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("saltmarsh")
            .enable_all()
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            client: Some(client),
            process_id: std::process::id(),
        })
    }

    pub fn get_runtime(&self) -> PyResult<&Runtime> {
        if self.process_id != std::process::id() {
            return Err(PyRuntimeError::new_err(
                "this client was created before fork(); create a new one in the child process",
            ));
        }
        Ok(self.runtime.as_ref().expect("the executor is not dropped"))
    }

    /// Cancels `future` if a signal handler raises an exception.
    pub fn block_on<T: Send, E: IntoException + Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, E>> + Send,
    ) -> PyResult<T> {
        let runtime = self.get_runtime()?;
        let mut future = pin!(future);
        loop {
            let attempt = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match py.detach(|| runtime.block_on(attempt)) {
                Ok(result) => return result.map_err(E::into_exception),
                Err(_) => py.check_signals()?,
            }
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if self.process_id == std::process::id() => runtime.shutdown_background(),
            // A forked child has no worker thread, and shares its sockets with the parent.
            runtime => std::mem::forget((runtime, self.client.take())),
        }
    }
}
