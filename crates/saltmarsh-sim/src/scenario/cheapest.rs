//! A model of the batches whose wait the service rule times after a full block: at each validator,
//! the cheapest due batch of each participant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltmarsh_engine::Offer;
use saltmarsh_types::BatchKey;

use crate::NodeIndex;

/// The largest error of the estimated time at which a batch is due.
const DUE_TIME_ERROR: Duration = Duration::from_millis(45);

#[derive(Default)]
pub(super) struct TimedBatches {
    /// The cost of each batch that a validator has offered or sent, and when it is due there.
    offers: BTreeMap<(NodeIndex, BatchKey), (usize, Duration)>,
}

impl TimedBatches {
    pub fn record_offer(&mut self, node: NodeIndex, offer: Offer, due_at: Duration) {
        self.offers
            .entry((node, offer.key))
            .or_insert((offer.size.cost(), due_at));
    }

    /// Returns the pending batches whose wait a block that arrived at `block_time` may have started.
    pub fn select_keys(
        &mut self,
        block_time: Duration,
        is_pending: impl Fn(&BatchKey) -> bool,
    ) -> BTreeSet<BatchKey> {
        self.offers.retain(|(_, key), _| is_pending(key));
        let mut lowest_costs = BTreeMap::new();
        for (&(node, key), &(cost, due_at)) in &self.offers {
            let lowest_cost = lowest_costs
                .entry((node, key.participant))
                .or_insert(usize::MAX);
            if due_at + DUE_TIME_ERROR <= block_time {
                *lowest_cost = cost.min(*lowest_cost);
            }
        }
        let timed = self.offers.iter().filter(|((node, key), (cost, due_at))| {
            *due_at <= block_time + DUE_TIME_ERROR
                && *cost <= lowest_costs[&(*node, key.participant)]
        });
        timed.map(|((_, key), _)| *key).collect()
    }
}
