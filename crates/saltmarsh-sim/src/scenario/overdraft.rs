//! Makes honest validators suspect an honest leader for batches that their own rate limit delays.

use saltmarsh_engine::{Offer, RelayMessage};
use saltmarsh_types::testing::build_transfer;

use super::collusion::{Roles, build_largest_batch, send_message};
use crate::Cluster;

pub(super) const ROUND_INTERVAL_MS: u64 = 5;
/// 10 s, in which the large batches execute and the unanswered grants expire.
const ROUNDS_PER_CYCLE: usize = 2000;
const ACTIVE_ROUND_COUNT: usize = 800;
const ROUNDS_PER_SMALL_BATCH: usize = 40;
/// Just below what a leader grants one peer.
const FALSE_OFFER_BYTES: usize = 370_000;
const LARGE_BATCH_PARTICIPANT: u32 = 100;
const SMALL_BATCH_PARTICIPANT: u32 = 101;

/// False offers exhaust the leader's grants. One large batch each then overdraws the equal share of
/// some voters, so that they cannot send the small batches that only they hold.
pub(super) fn overdraw_shares(cluster: &mut Cluster, roles: &Roles) {
    let round = roles.round % ROUNDS_PER_CYCLE;
    if round >= ACTIVE_ROUND_COUNT || roles.faulty_nodes.contains(&roles.leader) {
        return;
    }
    let small_transfers = vec![build_transfer(SMALL_BATCH_PARTICIPANT, 1, 0)];
    let mut offer = Offer::from_batch(&cluster.build_batch(small_transfers.clone()));
    offer.size.size_bytes = FALSE_OFFER_BYTES;
    send_message(
        cluster,
        roles.sender,
        &[roles.leader],
        &RelayMessage::Offers(vec![offer]),
    );
    // With the f faulty validators, f / 2 + 1 would be a majority.
    let voter_count = roles.faulty_nodes.len() * 3 / 4 + 1;
    for (&voter, &sender) in roles
        .honest_voters
        .iter()
        .zip(roles.faulty_nodes)
        .take(voter_count)
    {
        let batch = match round {
            0 => build_largest_batch(cluster, LARGE_BATCH_PARTICIPANT),
            _ if round.is_multiple_of(ROUNDS_PER_SMALL_BATCH) => {
                cluster.build_batch(small_transfers.clone())
            }
            _ => return,
        };
        send_message(
            cluster,
            sender,
            &[voter],
            &RelayMessage::Shared(vec![batch]),
        );
    }
}
