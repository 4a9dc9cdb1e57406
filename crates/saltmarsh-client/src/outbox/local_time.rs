//! The local time of a call, by two clocks that fail differently: the wall clock can step, and the
//! uptime restarts with the machine and can omit the pause of a virtual one.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

use nix::time::ClockId;
use saltmarsh_crypto::{generate_seed, hash_bytes};
use saltmarsh_types::{Digest, impl_struct_codec};

use crate::chain_time::get_unix_time_ms;

/// The two clocks are not read at the same instant.
const MAX_READ_DELAY_MS: u64 = 100;

/// Without the kernel's ID, each process counts as a boot of its own.
static BOOT_ID: LazyLock<Digest> = LazyLock::new(|| {
    let id = std::fs::read("/proc/sys/kernel/random/boot_id");
    hash_bytes(&id.unwrap_or_else(|_| generate_seed().into()))
});

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct LocalTime {
    /// It is 0 in a row of release 0.3.0.
    pub unix_ms: u64,
    pub uptime_ms: u64,
    pub boot_id: Digest,
}

impl_struct_codec!(LocalTime {
    unix_ms,
    uptime_ms,
    boot_id
});

impl LocalTime {
    pub fn now() -> Self {
        let uptime = ClockId::CLOCK_BOOTTIME.now();
        let uptime = Duration::from(uptime.expect("Linux has CLOCK_BOOTTIME"));
        Self {
            unix_ms: get_unix_time_ms(),
            uptime_ms: uptime.as_millis() as u64,
            boot_id: *BOOT_ID,
        }
    }

    /// Returns bounds of the time from `self` to `now` that hold if either clock is right.
    pub fn compute_age_ms(&self, now: &Self) -> RangeInclusive<u64> {
        let wall_age_ms = now.unix_ms.saturating_sub(self.unix_ms);
        if self.boot_id != now.boot_id {
            return wall_age_ms.min(now.uptime_ms)..=u64::MAX;
        }
        let age_ms = now.uptime_ms.saturating_sub(self.uptime_ms);
        match age_ms.abs_diff(wall_age_ms) <= MAX_READ_DELAY_MS {
            true => age_ms..=age_ms,
            false => age_ms.min(wall_age_ms)..=age_ms.max(wall_age_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_is_exact_only_if_both_clocks_agree_within_one_boot() {
        let build_time = |unix_ms, uptime_ms, boot_number| LocalTime {
            unix_ms,
            uptime_ms,
            boot_id: Digest([boot_number; 32]),
        };
        let call_time = build_time(50_000, 7000, 1);
        for (now, expected) in [
            (build_time(53_001, 10_000, 1), 3000..=3000),
            (build_time(90_000, 10_000, 1), 3000..=40_000),
            (build_time(10_000, 10_000, 1), 0..=3000),
            (build_time(90_000, 10_000, 2), 10_000..=u64::MAX),
            (build_time(53_000, 10_000, 2), 3000..=u64::MAX),
        ] {
            assert_eq!(call_time.compute_age_ms(&now), expected);
        }
    }
}
