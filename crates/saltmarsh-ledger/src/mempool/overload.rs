//! Admission control and the forwarding quota.
//!
//! Both depend on the queue age: the number of transfers that the chain has executed since the
//! oldest eligible ingress batch arrived. Unlike elapsed time, it does not grow while leaders fail.

use foldhash::HashMap;
use saltmarsh_types::{Batch, MAX_TRANSFERS, ParticipantId};

/// The queue age above which the network counts as saturated.
const SATURATED_AGE: usize = 14 * MAX_TRANSFERS;
/// The admitted share is half at this increase of the queue age above [`SATURATED_AGE`], a third at
/// twice this increase, and so on. A participant without usage is admitted at any queue age.
const SHARE_HALVING_AGE: usize = 100 * MAX_TRANSFERS;
/// Added to the mean usage, so that one large batch does not exhaust a small participant's share.
const BURST_TRANSFERS: usize = MAX_TRANSFERS / 2;
/// The recorded usage is halved when it reaches this number of transfers.
const USAGE_DECAY_TRANSFERS: usize = 128 * MAX_TRANSFERS;
/// The forwarding quota without overload, in transfers.
pub(super) const MAX_FORWARDING_QUOTA: usize = 2 * MAX_TRANSFERS;
/// The queue age above which the forwarding quota shrinks.
const QUOTA_REDUCTION_AGE: usize = 8 * MAX_TRANSFERS;
/// The intended sum of all validators' reduced quotas, in transfers. Each validator applies its
/// quota twice: to its oldest batches, and to those with the lowest [`UsageRanking`].
const REDUCED_QUOTA_SUM: usize = 3 * MAX_TRANSFERS / 2;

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
    /// usage plus [`BURST_TRANSFERS`], or a fraction of that at a high `queue_age`.
    pub fn is_within_share(
        &self,
        participant: ParticipantId,
        queued_count: usize,
        queue_age: usize,
    ) -> bool {
        let mean_count = self.total_transfer_count / self.transfer_counts.len().max(1);
        let excess_age = queue_age.saturating_sub(SATURATED_AGE);
        let share =
            (mean_count + BURST_TRANSFERS) * SHARE_HALVING_AGE / (SHARE_HALVING_AGE + excess_age);
        self.get_transfer_count(participant) + queued_count <= share
    }
}

/// Start-time fair queueing: the rank of a batch is its participant's recent usage plus the
/// transfers in that participant's earlier batches. Its own size does not count.
#[derive(Default)]
pub(super) struct UsageRanking {
    next_ranks: HashMap<ParticipantId, usize>,
}

impl UsageRanking {
    /// Call it in order of submission. `used_count` is the recent usage of the batch's participant.
    pub fn rank_batch(&mut self, batch: &Batch, used_count: usize) -> usize {
        let next_rank = self
            .next_ranks
            .entry(batch.key().participant)
            .or_insert(used_count);
        std::mem::replace(next_rank, *next_rank + batch.receipt_count())
    }
}

pub(super) fn is_saturated(queue_age: usize) -> bool {
    queue_age > SATURATED_AGE
}
