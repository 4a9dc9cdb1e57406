//! Checks that a running validator stores current blocks, so that its backup has the recent payments.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use saltmarsh_engine::ArchiverConfig;
use saltmarsh_storage::{BlockStore, BlockStoreConfig, DiskFileSystem, NodeStatus};
use saltmarsh_types::{Epoch, Genesis, Header, Height, NOMINAL_BLOCK_INTERVAL_MS, Parameters};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REGAINED_HISTORY_TIMEOUT: Duration = Duration::from_secs(5);

/// Waits until the stored tip is current as of `started_at_ms`, or no validator has `data_directory`
/// open. Returns `false` after a timeout, which covers a start, a failed leader and a slow flush.
pub fn wait_for_current_tip(
    data_directory: &Path,
    genesis: &Genesis,
    started_at_ms: u64,
) -> Result<bool> {
    let (started_at, mut initial_height) = (Instant::now(), None);
    let flush_interval_ms = ArchiverConfig::default().flush_interval.as_millis() as u64;
    while DiskFileSystem::is_locked(data_directory)? {
        // The last check starts after the timeout, even if this process was suspended.
        let elapsed = started_at.elapsed();
        let (tip, parameters, is_time_constant) = read_tip(data_directory, genesis)?;
        let idle_interval_ms = parameters.block_interval_ms.max(NOMINAL_BLOCK_INTERVAL_MS);
        let max_age_ms = 2 * flush_interval_ms + idle_interval_ms;
        let has_advanced = tip.height > *initial_height.get_or_insert(tip.height);
        // Block time that is ahead stays constant, so it does not show the age of the tip. That
        // also holds once the clock has passed it.
        let is_ahead =
            is_time_constant || tip.timestamp_ms > started_at_ms + parameters.max_clock_skew_ms;
        if tip.height > Height(0)
            && started_at_ms.saturating_sub(tip.timestamp_ms) <= max_age_ms
            && (!is_ahead || (has_advanced && NodeStatus::CurrentTip.is_set(data_directory)?))
        {
            break;
        }
        let timeout_ms =
            2 * max_age_ms + parameters.max_clock_skew_ms + 8 * parameters.view_timeout_ms;
        if elapsed > Duration::from_millis(timeout_ms) {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

/// Waits while a running node may regain pruned blocks. Returns `false` after a timeout, which covers
/// the time in which its peers refuse them after a start.
pub fn wait_for_regained_history(data_directory: &Path) -> Result<bool> {
    let deadline = Instant::now() + REGAINED_HISTORY_TIMEOUT;
    while NodeStatus::RegainingHistory.is_set(data_directory)? {
        if Instant::now() > deadline {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

pub fn get_child_epoch(header: &Header) -> Epoch {
    match header.is_epoch_boundary() {
        true => header.epoch.next(),
        false => header.epoch,
    }
}

/// Returns the stored tip, the parameters of its child, and whether the tip's time may have been
/// ahead of its leader's clock.
fn read_tip(data_directory: &Path, genesis: &Genesis) -> Result<(Header, Parameters, bool)> {
    let file_system = Arc::new(DiskFileSystem::open_read_only(data_directory)?);
    let store = BlockStore::open(file_system, genesis, BlockStoreConfig::default())?;
    let tip = store.get_tip();
    let validators = store
        .get_validator_set(get_child_epoch(&tip))?
        .into_option();
    let validators = validators.as_ref().unwrap_or(genesis.validator_set());
    let parent = store.get_header(tip.height.previous())?.into_option();
    let history = store.restart_history();
    let is_time_constant = parent.is_some_and(|parent| parent.timestamp_ms == tip.timestamp_ms)
        || (history.records().last()).is_some_and(|record| record.height == tip.height);
    Ok((tip, *validators.parameters(), is_time_constant))
}
