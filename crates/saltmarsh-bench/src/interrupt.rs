//! SIGINT and SIGTERM, turned into errors so that destructors stop validators and delete their data.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub fn register_interrupt_handler() -> Result<()> {
    for signal in [SIGINT, SIGTERM] {
        flag::register(signal, IS_INTERRUPTED.clone())?;
    }
    Ok(())
}

pub fn is_interrupted() -> bool {
    IS_INTERRUPTED.load(Ordering::Relaxed)
}

pub fn check_interrupt() -> Result<()> {
    ensure!(!is_interrupted(), "interrupted by a signal");
    Ok(())
}

/// Has the effect of a signal.
pub fn request_interrupt() {
    IS_INTERRUPTED.store(true, Ordering::Relaxed);
}
