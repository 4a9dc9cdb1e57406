//! Tries to raise T (L7). A minority suspects a faulty leader for its whole term, and repeats that
//! verdict while the consensus thread is idle. The leader uses whatever T it obtains.

use std::time::Duration;

use saltmarsh_engine::RelayMessage;
use saltmarsh_types::testing::build_transfer;
use saltmarsh_types::{Batch, Parameters};

use super::collusion::{Roles, send_message};
use super::tactics::{Content, LeaderTactic};
use crate::Cluster;

pub(super) const ROUND_INTERVAL_MS: u64 = 3000;
const COLLUDING_PARTICIPANT: u32 = 199;
/// Above the latency budget at the default T.
const COLLUDING_BATCH_DELAY: Duration = Duration::from_millis(1500);

/// Late proposals lengthen the time in which validators receive no message.
pub(super) const IDLE_VERDICTS: LeaderTactic = LeaderTactic {
    content: Content::DelayedWithTimeout,
    is_late: true,
    ..LeaderTactic::CORRECT
};

/// Returns how long the leader omits `batch` while T is `timeout`. Clients transfer no amount of 0.
pub(super) fn get_inclusion_delay(batch: &Batch, timeout: Duration) -> Duration {
    if batch
        .transfers()
        .iter()
        .all(|transfer| transfer.amount == 0)
    {
        return COLLUDING_BATCH_DELAY;
    }
    let base_timeout = Duration::from_millis(Parameters::for_new_network().view_timeout_ms);
    timeout.saturating_sub(base_timeout) / 5
}

/// Gives a batch that the faulty leader includes late to two fifths of the validators.
pub(super) fn share_late_batch(cluster: &mut Cluster, roles: &Roles) {
    if roles.faulty_nodes.contains(&roles.leader) {
        let batch = cluster.build_batch(vec![build_transfer(COLLUDING_PARTICIPANT, 1, 0)]);
        let holders = &roles.honest_voters[..cluster.list_nodes().len() * 2 / 5];
        let message = RelayMessage::Shared(vec![batch]);
        send_message(cluster, roles.sender, holders, &message);
    }
}
