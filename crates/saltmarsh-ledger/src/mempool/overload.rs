//! Admission control and the forwarding quota.
//!
//! Both depend on the queue age: the number of transfers that the chain has executed since the
//! oldest eligible ingress batch arrived. Unlike elapsed time, it does not grow while leaders fail.

use foldhash::HashMap;
use saltmarsh_types::{Batch, MAX_TRANSFERS, ParticipantId};

/// The queue age above which the network counts as saturated.
const SATURATED_AGE: usize = 12 * MAX_TRANSFERS;
/// The admitted share falls linearly to half over this increase of the queue age above
/// [`SATURATED_AGE`]. It falls no further, so that a small participant is admitted at any queue age.
const SHARE_HALVING_AGE: usize = 100 * MAX_TRANSFERS;
/// The recorded usage is halved when it reaches this number of transfers.
const USAGE_DECAY_TRANSFERS: usize = 64 * MAX_TRANSFERS;
/// The forwarding quota without overload, in transfers.
pub(super) const MAX_FORWARDING_QUOTA: usize = 2 * MAX_TRANSFERS;
/// The queue age above which the forwarding quota shrinks.
const QUOTA_REDUCTION_AGE: usize = 8 * MAX_TRANSFERS;
/// The intended sum of all validators' reduced quotas, in transfers.
const REDUCED_QUOTA_SUM: usize = 3 * MAX_TRANSFERS;

/// Returns how many of the `backlog` eligible ingress transfers are offered to each leader.
pub(super) fn compute_forwarding_quota(queue_age: usize, backlog: usize) -> usize {
    if queue_age <= QUOTA_REDUCTION_AGE {
        return MAX_FORWARDING_QUOTA;
    }
    // Service is mostly in arrival order, so `queue_age` approximates the sum of all backlogs.
    (backlog * REDUCED_QUOTA_SUM / queue_age).clamp(1, MAX_FORWARDING_QUOTA)
}

/// Each participant's transfers in recent finalized blocks, with exponential decay.
#[derive(Default)]
pub(super) struct RecentUsage {
    transfer_counts: HashMap<ParticipantId, usize>,
    total_transfer_count: usize,
}

impl RecentUsage {
    pub fn record_batches(&mut self, batches: &[Batch]) {
        for batch in batches {
            *self
                .transfer_counts
                .entry(batch.key().participant)
                .or_default() += batch.receipt_count();
            self.total_transfer_count += batch.receipt_count();
        }
        if self.total_transfer_count >= USAGE_DECAY_TRANSFERS {
            self.transfer_counts
                .values_mut()
                .for_each(|count| *count /= 2);
            self.transfer_counts.retain(|_, count| *count > 0);
            self.total_transfer_count = self.transfer_counts.values().sum();
        }
    }

    pub fn get_transfer_count(&self, participant: ParticipantId) -> usize {
        self.transfer_counts.get(&participant).copied().unwrap_or(0)
    }

    /// Whether the usage of `participant` plus its `queued_count` transfers is at most the mean
    /// usage, or a fraction of the mean at a high `queue_age`.
    pub fn is_within_share(
        &self,
        participant: ParticipantId,
        queued_count: usize,
        queue_age: usize,
    ) -> bool {
        let mean_count = self.total_transfer_count / self.transfer_counts.len().max(1);
        let excess_age = queue_age
            .saturating_sub(SATURATED_AGE)
            .min(SHARE_HALVING_AGE);
        let share = mean_count - mean_count * excess_age / (2 * SHARE_HALVING_AGE);
        self.get_transfer_count(participant) + queued_count <= share
    }
}

pub(super) fn is_saturated(queue_age: usize) -> bool {
    queue_age > SATURATED_AGE
}
