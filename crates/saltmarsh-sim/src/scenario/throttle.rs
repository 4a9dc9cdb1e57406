//! Faulty leaders that imitate narrow links: their blocks are fair and look full, but carry less than the load.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use saltmarsh_ledger::QueueSize;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Batch, MAX_TRANSFERS};

use super::collusion::FLOODING_PARTICIPANTS;
use super::evasion::EvasionTactic;
use super::tactics::{Content, LeaderTactic};
use crate::Cluster;

const BLOCK_INTERVAL: Duration = Duration::from_millis(300);

pub(super) const THROTTLE: LeaderTactic = LeaderTactic {
    content: Content::Throttled,
    evasion: EvasionTactic {
        block_interval: Some(BLOCK_INTERVAL),
        padder_count: 0,
        ..EvasionTactic::CORRECT
    },
    ..LeaderTactic::CORRECT
};

/// Late finality lowers the rate that one payload window permits.
pub(super) const LATE_THROTTLE: LeaderTactic = LeaderTactic {
    content: THROTTLE.content,
    evasion: THROTTLE.evasion,
    ..LeaderTactic::SLOW_FINALITY
};

/// Colluding participants that always have a backlog take their fair shares of the rate.
pub(super) const PADDED_THROTTLE: LeaderTactic = LeaderTactic {
    evasion: EvasionTactic {
        first_padder: FLOODING_PARTICIPANTS.start,
        padder_count: 10,
        ..THROTTLE.evasion
    },
    ..THROTTLE
};

/// Start-time fair queueing among the participants.
#[derive(Default)]
pub(super) struct Throttle {
    /// The virtual time, in cost, at which each participant's latest selected batch ends.
    finish_tags: BTreeMap<u32, usize>,
    virtual_time: usize,
}

impl Throttle {
    /// Returns one block of the `pending` batches, which are sorted by age, and of the padders' batches.
    pub fn select_batches<'a>(
        &mut self,
        cluster: &mut Cluster,
        pending: impl Iterator<Item = &'a Batch>,
        evasion: EvasionTactic,
    ) -> Vec<Batch> {
        let padders = evasion.first_padder..evasion.first_padder + evasion.padder_count;
        let mut queues = BTreeMap::from_iter(padders.clone().map(|id| (id, VecDeque::new())));
        for batch in pending {
            let queue = queues.entry(batch.key().participant.0).or_default();
            queue.push_back(batch.clone());
        }
        for &id in queues.keys() {
            let tag = self.finish_tags.entry(id).or_default();
            *tag = self.virtual_time.max(*tag);
        }
        let budget_bytes = evasion.throttled_kb_per_s * BLOCK_INTERVAL.as_millis() as usize;
        let (mut batches, mut size_bytes, mut transfer_count) = (Vec::new(), 0, 0);
        while size_bytes < budget_bytes {
            queues.retain(|id, queue| !queue.is_empty() || padders.contains(id));
            let next = queues.iter_mut().min_by_key(|(id, _)| self.finish_tags[id]);
            let Some((&id, queue)) = next else { break };
            let batch = queue
                .pop_front()
                .unwrap_or_else(|| cluster.build_batch(vec![build_transfer(id, 1, 0)]));
            transfer_count += batch.transfers().len();
            if transfer_count > MAX_TRANSFERS {
                break;
            }
            size_bytes += batch.encoding().len();
            self.virtual_time = self.finish_tags[&id];
            let finish_tag = self.virtual_time + QueueSize::from_batch(&batch).cost();
            self.finish_tags.insert(id, finish_tag);
            batches.push(batch);
        }
        batches
    }
}
