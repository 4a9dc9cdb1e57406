//! The ranges that a client has verified to prove that batches have expired.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use saltmarsh_types::VerifiedRange;

#[derive(Default)]
pub(crate) struct ExpiryRanges {
    /// The latest comes first.
    pub ranges: VecDeque<VerifiedRange>,
    /// The validity of the latest batch without a proof. Batches that overlap it cause no download.
    pub unprovable_ms: Option<RangeInclusive<u64>>,
}
