//! What a validator that owns its process sets up: signals, the panic hook and resource limits.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{panic, thread};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::{build_panic_error, start_node};
use crate::api::is_in_read_job;
use crate::config::NodeConfig;
use crate::error::{IoContext, NodeError, Result};
#[cfg(feature = "hooks")]
use crate::hooks::NodeHooks;
use crate::logging::finish_logging;
use crate::state::NodeState;

/// A leader stops this long after a signal even if it has no successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The node that a panic stops. Its threads run before it is known here.
#[derive(Default)]
struct PanicTarget {
    state: Weak<NodeState>,
    early_error: Option<NodeError>,
}

impl PanicTarget {
    fn stop_node(&mut self, error: NodeError) {
        match self.state.upgrade() {
            Some(state) => state.request_stop(Err(error)),
            None => _ = self.early_error.get_or_insert(error),
        }
    }

    fn set_node(&mut self, state: &Arc<NodeState>) {
        self.state = Arc::downgrade(state);
        if let Some(error) = self.early_error.take() {
            self.stop_node(error);
        }
    }
}

/// Runs a validator until SIGTERM or SIGINT, a storage error, or a panic outside the API's read
/// jobs. SIGHUP, which a closed terminal or a log rotation sends, has no effect. After a signal, a leader first
/// ends its term with a last block.
///
/// After an error, the caller prints it and exits with [`crate::NodeError::get_exit_code`].
pub fn run_node(config: NodeConfig, #[cfg(feature = "hooks")] hooks: impl NodeHooks) -> Result<()> {
    raise_open_file_limit();
    let mut signals =
        Signals::new([SIGTERM, SIGINT, SIGHUP]).add_context("register signal handlers")?;
    // The hook also covers the transport's threads and the API's tasks, from their start.
    let target = Arc::<Mutex<PanicTarget>>::default();
    let (print_panic, hook_target) = (panic::take_hook(), target.clone());
    panic::set_hook(Box::new(move |information| {
        if !is_in_read_job() {
            let error = build_panic_error(information.payload());
            hook_target.lock().stop_node(error);
        }
        print_panic(information);
    }));
    let node = start_node(
        config,
        #[cfg(feature = "hooks")]
        hooks,
    )
    .inspect_err(|_| finish_logging(None))?;
    target.lock().set_node(&node.state);

    let (signals_handle, state) = (signals.handle(), node.state.clone());
    let wait_for_signal = move || {
        if let Some(signal) = signals.forever().find(|&signal| signal != SIGHUP) {
            tracing::info!(signal, "shutting down");
            state.is_resigning.store(true, Ordering::Release);
            state.consensus_waker.wake();
            thread::sleep(HANDOVER_TIMEOUT);
            state.request_stop(Ok(()));
        }
    };
    thread::Builder::new()
        .name("signals".to_owned())
        .spawn(wait_for_signal)
        .add_context("start thread signals")?;
    let state = node.state.clone();
    let result = match node.wait() {
        // A signal takes precedence over the next start.
        Err(error) if error.needs_new_process() && state.is_resigning.load(Ordering::Acquire) => {
            Ok(())
        }
        result => result,
    };
    drop(state);
    signals_handle.close();
    match &result {
        Ok(()) => tracing::info!("the validator stopped"),
        Err(error) if error.needs_new_process() => tracing::warn!("{error}"),
        Err(error) => {
            tracing::error!(%error, exit_code = error.get_exit_code(), "the validator failed")
        }
    }
    finish_logging(None);
    result
}

/// Raises the soft `RLIMIT_NOFILE` of this process to the hard limit.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
}
