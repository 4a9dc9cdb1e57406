//! The current T (L7).
//!
//! All honest validators use about the same T, so that a winner closes its lottery when its voters do.

use std::time::Duration;

use saltmarsh_types::Parameters;

use super::Timeouts;
use super::backoff::Backoff;

/// T grows to this, or to twice the parameter if that is more.
const MAX_VIEW_TIMEOUT: Duration = Duration::from_secs(4);
/// [`Timeouts`] assumes that T is this many message delays.
const DELAYS_PER_TIMEOUT: u32 = 5;
/// T grows by this multiple of any longer median delay, because a quorum may need the slowest honest validator.
const EXCESS_DELAY_FACTOR: u32 = 12;

/// T = min(max, (base + 12 max(0, median delay - base / 5)) × backoff factor).
pub(crate) struct ViewTimeout {
    base: Timeouts,
    /// The longest delay that more than half of all validators advertise.
    pub median_delay: Duration,
    pub backoff: Backoff,
}

impl ViewTimeout {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            base: Timeouts::new(parameters),
            median_delay: Duration::ZERO,
            backoff: Backoff::default(),
        }
    }

    pub fn get_base(&self) -> Timeouts {
        self.base
    }

    pub fn get_current(&self) -> Timeouts {
        let base = self.base.view_timeout;
        let excess_delay = self.median_delay.saturating_sub(base / DELAYS_PER_TIMEOUT);
        let mut timeout = base + excess_delay * EXCESS_DELAY_FACTOR;
        if self.backoff.is_raised() {
            timeout = timeout.mul_f64(self.backoff.get_factor());
        }
        Timeouts {
            view_timeout: timeout.min(self.get_max().view_timeout),
            ..self.base
        }
    }

    /// Whether the parameter does not cover the advertised `delay_ms`.
    pub fn is_slow(&self, delay_ms: u16) -> bool {
        Duration::from_millis(delay_ms.into()) * DELAYS_PER_TIMEOUT > self.base.view_timeout
    }

    pub fn get_max(&self) -> Timeouts {
        Timeouts {
            view_timeout: MAX_VIEW_TIMEOUT.max(2 * self.base.view_timeout),
            ..self.base
        }
    }
}
