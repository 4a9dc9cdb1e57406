//! Attacks with colluding participants' batches that mempools admit, although no block can contain them now.

use std::ops::Range;

use saltmarsh_engine::RelayMessage;
use saltmarsh_ledger::MempoolLimits;
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{Batch, MAX_TRANSFERS, Transfer};

use super::collusion::{Roles, build_largest_batch, send_message};
use crate::Cluster;

/// Each can take one batch's worth of the reserved quarter of a queue.
const COLLUDING_PARTICIPANTS: Range<u32> = 100..130;
/// 100 KB.
const EXPIRED_TRANSFER_COUNT: usize = 2700;

fn build_dated_batch(cluster: &Cluster, timestamp_ms: u64, transfers: Vec<Transfer>) -> Batch {
    let network = cluster.test_network();
    let participant = network.get_owner(transfers[0].payer);
    network.sign_transfers(participant, build_batch_id(timestamp_ms, 0), transfers)
}

/// Adds a batch that is not valid for another `max_clock_skew_ms` to the leader's queue, unless that
/// is full. The attacker reads the free space, which the leader's answers to offers also reveal.
pub(super) fn fill_leader_queue(cluster: &mut Cluster, roles: &Roles) {
    let Some(services) = cluster
        .get_services(roles.leader)
        .filter(|_| !roles.faulty_nodes.contains(&roles.leader))
    else {
        return;
    };
    let limit = MempoolLimits::default().forwarded.transfer_count;
    let free_count = limit - services.mempool.get_statistics().forwarded.transfer_count;
    if free_count == 0 {
        return;
    }
    let participant_index = if free_count >= limit / 4 + MAX_TRANSFERS {
        0
    } else {
        roles.round % COLLUDING_PARTICIPANTS.len()
    };
    let payer = COLLUDING_PARTICIPANTS.start + participant_index as u32;
    let parameters = cluster.chain().get_latest_validator_set().parameters();
    let batch = build_dated_batch(
        cluster,
        cluster.get_true_unix_ms() + 2 * parameters.max_clock_skew_ms,
        vec![build_transfer(payer, 1, 0); free_count.min(MAX_TRANSFERS)],
    );
    let message = RelayMessage::Forwarded(vec![batch]);
    send_message(cluster, roles.sender, &[roles.leader], &message);
}

/// Sends every honest voter a batch that expires now, and so is pending until the next block.
pub(super) fn share_expired_batch(cluster: &mut Cluster, roles: &Roles) {
    let mut transfers = build_largest_batch(cluster, COLLUDING_PARTICIPANTS.start)
        .transfers()
        .to_vec();
    transfers.truncate(EXPIRED_TRANSFER_COUNT);
    let parameters = cluster.chain().get_latest_validator_set().parameters();
    let timestamp_ms = cluster.get_true_unix_ms() - parameters.batch_ttl_ms;
    let message = RelayMessage::Shared(vec![build_dated_batch(cluster, timestamp_ms, transfers)]);
    send_message(cluster, roles.sender, &roles.honest_voters, &message);
}
