//! Structured logs on standard error.

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogFormat};
use crate::error::{NodeError, Result};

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
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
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
