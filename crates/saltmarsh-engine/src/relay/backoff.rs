//! Lowers the expected service while no leader can provide it.

/// All tolerances double after this many terms in a row that end with a verdict, and after every second
/// further one. So many faulty leaders in a row are rare, so the network itself is probably slow.
const FAILED_TERMS_BEFORE_DOUBLING: u32 = 5;
/// They halve after this many stable terms.
const STABLE_TERMS_BEFORE_HALVING: u32 = 4;
const MAX_DOUBLING_COUNT: u32 = 5;

#[derive(Default)]
pub(super) struct Backoff {
    failed_term_count: u32,
    stable_term_count: u32,
    doubling_count: u32,
}

impl Backoff {
    /// The factor of all tolerances.
    pub fn factor(&self) -> u32 {
        1 << self.doubling_count
    }

    pub fn record_failed_term(&mut self) {
        self.failed_term_count += 1;
        if self.failed_term_count == FAILED_TERMS_BEFORE_DOUBLING {
            self.failed_term_count -= 2;
            self.stable_term_count = 0;
            self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        }
    }

    pub fn record_stable_term(&mut self) {
        self.failed_term_count = 0;
        self.stable_term_count += 1;
        if self.stable_term_count == STABLE_TERMS_BEFORE_HALVING {
            self.stable_term_count = 0;
            self.doubling_count = self.doubling_count.saturating_sub(1);
        }
    }
}
