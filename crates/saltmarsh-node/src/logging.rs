//! Structured logs on standard error. One thread writes them, so a full pipe blocks no other.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::channel;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat};
use crate::error::{NodeError, Result};

/// Lines beyond this many unwritten ones are dropped.
const MAX_QUEUED_LINES: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static WORKER: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();
static FAILED_WRITE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts the lines that standard error refuses. The log thread passes one line per call.
struct CountingStderr;

impl Write for CountingStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if io::stderr().write_all(line).is_err() {
            FAILED_WRITE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

/// Installs the process's log subscriber. Fails if it already has one.
pub fn init_logging(config: &LogConfig) -> Result<()> {
    // A misspelled level parses as a module name, which would silence every log.
    let filter = config.level.parse::<Targets>().ok();
    let filter = filter.filter(|filter| filter.default_level().is_some()).ok_or_else(|| {
        NodeError::Config(format!(
            "log.level is {:?}; expected off, error, warn, info, debug or trace, optionally followed by ,MODULE=LEVEL",
            config.level
        ))
    })?;
    let (writer, worker) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINES)
        .lossy(true)
        .thread_name("log")
        .finish(CountingStderr);
    DROPPED_LINES.get_or_init(|| writer.error_counter());
    WORKER.lock().get_or_insert(worker);
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(false);
    let layer = match config.format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer)
        .with(filter)
        .try_init()
        .map_err(|error| NodeError::Config(format!("cannot initialize logging: {error}")))
}

pub(crate) fn count_dropped_lines() -> usize {
    DROPPED_LINES.get().map_or(0, ErrorCounter::dropped_lines)
        + FAILED_WRITE_COUNT.load(Ordering::Relaxed)
}

/// Ends the log, and writes the queued lines and then `last_line`. Call it before the process
/// exits. It gives up after two seconds if standard error blocks.
pub fn finish_logging(last_line: Option<String>) {
    let (sender, receiver) = channel::<()>();
    let write_lines = move || {
        let _sender = sender;
        let worker = WORKER.lock().take();
        let dropped_count = worker.map_or(0, |_| count_dropped_lines());
        let notice =
            (dropped_count > 0).then(|| format!("warning: {dropped_count} log lines were dropped"));
        for line in notice.into_iter().chain(last_line) {
            let _ = writeln!(io::stderr(), "{line}");
        }
    };
    if std::thread::Builder::new().spawn(write_lines).is_ok() {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}
