//! Values that the genesis format allows, but with which a network cannot settle payments. A genesis
//! is permanent, so the ceremony refuses them.

use anyhow::{Context, Result, ensure};
use saltmarsh_types::{Genesis, NOMINAL_BLOCK_INTERVAL_MS, Parameters};

use crate::commands::validator::descriptor::{parse_api_url, parse_peer_address};
use crate::output::format_timestamp;

/// Synchronized clocks on different networks differ by tens of milliseconds.
const MIN_CLOCK_SKEW_MS: u64 = 100;
/// Even on a local network, a vote waits for syncs and for the execution of a block.
const MIN_VIEW_TIMEOUT_MS: u64 = 100;
/// A batch must survive the age of the certified time in its ID, and a failed leader.
const MIN_TTL_VIEWS: u64 = 4;

pub fn check_usability(genesis: &Genesis) -> Result<()> {
    let (timestamp_ms, parameters) = (genesis.fields().timestamp_ms, genesis.parameters());
    let now = jiff::Timestamp::now();
    ensure!(
        timestamp_ms <= now.as_millisecond().unsigned_abs(),
        "timestamp {} is after this machine's time {now:.0}. No block can be earlier than the genesis, so choose a past time",
        format_timestamp(timestamp_ms)
    );
    check_timing(parameters)?;
    genesis
        .validator_set()
        .members()
        .iter()
        .try_for_each(|member| {
            parse_peer_address(&member.peer_address)
                .and_then(|_| parse_api_url(&member.api_url))
                .map(drop)
                .with_context(|| format!("an address of validator {:?} is invalid", member.name))
        })
}

fn check_timing(parameters: &Parameters) -> Result<()> {
    let skew_ms = parameters.max_clock_skew_ms;
    ensure!(
        skew_ms >= MIN_CLOCK_SKEW_MS,
        "max_clock_skew_ms {skew_ms} is below {MIN_CLOCK_SKEW_MS}, so validators would refuse each other's blocks"
    );
    check_view_timeout(parameters)?;
    check_batch_ttl(parameters, skew_ms)
}

/// Checks the values that are worse in `next` than in `current`. The network works with the others,
/// and some are fixed by a genesis that an earlier release accepted.
pub fn check_timing_change(current: &Parameters, next: &Parameters) -> Result<()> {
    if next.view_timeout_ms < current.view_timeout_ms {
        check_view_timeout(next)?;
    }
    let has_skew_margin = check_batch_ttl(current, current.max_clock_skew_ms).is_ok();
    let skew_ms = u64::from(has_skew_margin) * next.max_clock_skew_ms;
    if get_min_ttl_ms(next, skew_ms) <= get_min_ttl_ms(current, skew_ms) {
        return Ok(());
    }
    check_batch_ttl(next, skew_ms)
}

fn check_view_timeout(parameters: &Parameters) -> Result<()> {
    let timeout_ms = parameters.view_timeout_ms;
    ensure!(
        timeout_ms >= MIN_VIEW_TIMEOUT_MS,
        "view_timeout_ms {timeout_ms} is below {MIN_VIEW_TIMEOUT_MS}, so honest leaders would time out"
    );
    Ok(())
}

/// Returns the time within which a batch executes, although block time is `skew_ms` ahead.
///
/// An idle network proposes at the nominal interval, even if `block_interval_ms` is lower. It delays only
/// the first view, so a margin for the skew covers it too.
fn get_min_ttl_ms(parameters: &Parameters, skew_ms: u64) -> u64 {
    let get_delay_ms = |interval_ms| MIN_TTL_VIEWS * (interval_ms + parameters.view_timeout_ms);
    (skew_ms + get_delay_ms(parameters.block_interval_ms))
        .max(get_delay_ms(NOMINAL_BLOCK_INTERVAL_MS))
}

fn check_batch_ttl(parameters: &Parameters, skew_ms: u64) -> Result<()> {
    let (ttl_ms, min_ttl_ms) = (parameters.batch_ttl_ms, get_min_ttl_ms(parameters, skew_ms));
    let skew_term = if skew_ms > 0 {
        "max_clock_skew_ms + "
    } else {
        ""
    };
    ensure!(
        ttl_ms >= min_ttl_ms,
        "batch_ttl_ms {ttl_ms} is below {min_ttl_ms}, the larger of {skew_term}{MIN_TTL_VIEWS} * (block_interval_ms + view_timeout_ms) and {MIN_TTL_VIEWS} * ({NOMINAL_BLOCK_INTERVAL_MS} + view_timeout_ms), so batches would expire before they execute"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_ttl_must_cover_the_block_interval_of_an_idle_network() {
        for (batch_ttl_ms, is_accepted) in [(500, false), (1999, false), (2000, true)] {
            let parameters = Parameters {
                batch_ttl_ms,
                block_interval_ms: 0,
                view_timeout_ms: 100,
                max_clock_skew_ms: 100,
                ..Parameters::default()
            };
            assert_eq!(check_timing(&parameters).is_ok(), is_accepted);
        }
    }

    #[test]
    fn margin_for_the_default_skew_covers_an_idle_network() {
        for (batch_ttl_ms, is_accepted) in [(7439, false), (7440, true)] {
            let parameters = Parameters {
                batch_ttl_ms,
                block_interval_ms: 10,
                view_timeout_ms: 600,
                ..Parameters::default()
            };
            assert_eq!(check_timing(&parameters).is_ok(), is_accepted);
        }
    }
}
