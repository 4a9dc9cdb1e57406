//! Makes honest validators suspect an honest leader, with colluding participants' batches.

use std::cmp::Reverse;

use saltmarsh_engine::{Offer, RelayMessage};
use saltmarsh_types::testing::{build_batch_id, build_transfer};
use saltmarsh_types::{Batch, MAX_TRANSFERS, ParticipantId, Reference, Transfer};

use super::collusion::{FLOODING_PARTICIPANTS, Roles, send_message};
use crate::{Cluster, NodeIndex};

pub(super) const ROUND_INTERVAL_MS: u64 = 5;
const ROUNDS_PER_HIDDEN_BATCH: usize = 10;
const ROUNDS_PER_STARVED_BATCH: usize = 400;
const HIDING_PARTICIPANT: u32 = 197;
const FILLING_PARTICIPANT: u32 = FLOODING_PARTICIPANTS.start;
const DUPLICATE_PARTICIPANT: u32 = 199;
/// Just below what a leader grants one peer.
const FALSE_OFFER_BYTES: usize = 370_000;
/// 5.6 MB/s, which settle those grants faster than a leader makes them.
const DUPLICATE_BYTES: usize = 28_000;
/// With one transfer each, these are 4.2 MB/s.
const FLOOD_BATCHES_PER_ROUND: usize = 30;
/// Below the size of a large batch, which has a rate limit of its own.
const MAX_STARVED_BYTES: usize = 60_000;
/// No multiple of the block interval, so that the bursts meet every phase of a block.
pub(super) const BURST_INTERVAL_MS: u64 = 2150;
/// 480 ms of a 100 Mbit/s link. With 151 validators, that is 56 KB/s for each sender.
const BURST_BYTES: usize = 6_000_000;
const BURST_MESSAGE_BYTES: usize = 60_000;
/// Faster than an honest leader proposes blocks.
pub(super) const FRAGMENT_INTERVAL_MS: u64 = 20;
const TRANSFER_BYTES: usize = 37;
const SIGNATURE_BYTES: usize = 700;

/// Returns the honest voters that are most distant from the leader, and a majority with the faulty ones.
fn select_voters(cluster: &Cluster, roles: &Roles) -> Vec<NodeIndex> {
    let wan = cluster.config().wan.as_ref().expect("a scenario has a WAN");
    let mut voters = roles.honest_voters.clone();
    voters.sort_by_key(|&voter| Reverse(wan.get_round_trip(voter, roles.leader)));
    // With the f faulty validators, f / 2 + 1 would be enough.
    voters.truncate(roles.faulty_nodes.len() * 2 / 3 + 1);
    voters
}

/// Returns transfers of `participant` whose batch has about `size_bytes`.
fn build_transfers(participant: u32, size_bytes: usize) -> Vec<Transfer> {
    let transfer = Transfer {
        reference: Some(Reference(uuid::Uuid::max())),
        ..build_transfer(u32::MAX - 1, u32::MAX - 1, u64::MAX)
    };
    let count = size_bytes.saturating_sub(SIGNATURE_BYTES) / TRANSFER_BYTES;
    let mut transfers = vec![transfer; count + 1];
    transfers[0] = build_transfer(participant, 1, 0);
    transfers
}

fn share_batch(cluster: &mut Cluster, sender: NodeIndex, voters: &[NodeIndex], batch: Batch) {
    send_message(cluster, sender, voters, &RelayMessage::Shared(vec![batch]));
}

/// Gives distant voters 20 small batches per second. The leader's request for each takes most of the
/// slack in its latency budget.
pub(super) fn hide_small_batches(cluster: &mut Cluster, roles: &Roles) {
    if roles.round.is_multiple_of(ROUNDS_PER_HIDDEN_BATCH)
        && !roles.faulty_nodes.contains(&roles.leader)
    {
        let batch = cluster.build_batch(build_transfers(HIDING_PARTICIPANT, 0));
        share_batch(cluster, roles.sender, &select_voters(cluster, roles), batch);
    }
}

/// False offers exhaust the leader's grants. Small batches then use each voter's equal share as it
/// refills, so that it never has the tokens for a larger batch of another participant.
pub(super) fn starve_requested_batches(cluster: &mut Cluster, roles: &Roles) {
    if roles.faulty_nodes.contains(&roles.leader) {
        return;
    }
    let duplicate = cluster.test_network().sign_transfers(
        ParticipantId(DUPLICATE_PARTICIPANT),
        build_batch_id(cluster.get_true_unix_ms() / 10_000 * 10_000, 0),
        build_transfers(DUPLICATE_PARTICIPANT, DUPLICATE_BYTES),
    );
    let mut offer = Offer::from_batch(&duplicate);
    offer.key.participant = ParticipantId(HIDING_PARTICIPANT);
    offer.size.size_bytes = FALSE_OFFER_BYTES;
    for message in [
        RelayMessage::Forwarded(vec![duplicate]),
        RelayMessage::Offers(vec![offer]),
    ] {
        send_message(cluster, roles.sender, &[roles.leader], &message);
    }

    let voters = select_voters(cluster, roles);
    let parameters = cluster.chain().get_latest_validator_set().parameters();
    let share_bytes_per_s =
        parameters.max_payload_bytes_per_s as usize / cluster.list_nodes().len();
    if roles.round.is_multiple_of(ROUNDS_PER_STARVED_BATCH) {
        for &voter in &voters {
            let batch = cluster.build_batch(build_transfers(
                HIDING_PARTICIPANT,
                (share_bytes_per_s / 3).min(MAX_STARVED_BYTES),
            ));
            share_batch(cluster, roles.sender, &[voter], batch);
        }
    }
    // Each voter gets 50 batches per second, with 1.5 times its equal share.
    let size_bytes = share_bytes_per_s / 33;
    for &voter in voters.iter().skip(roles.round % 4).step_by(4) {
        let batch = cluster.build_batch(build_transfers(FILLING_PARTICIPANT, size_bytes));
        share_batch(cluster, roles.sender, &[voter], batch);
    }
}

/// Forwards the batches that have the most bytes for their cost, so that the leader's payload window
/// limits its rate of service.
pub(super) fn flood_single_transfers(cluster: &mut Cluster, roles: &Roles) {
    if !roles.faulty_nodes.contains(&roles.leader) {
        let payers = FLOODING_PARTICIPANTS.cycle().take(FLOOD_BATCHES_PER_ROUND);
        let batches = payers.map(|payer| cluster.build_batch(build_transfers(payer, 0)));
        let message = RelayMessage::Forwarded(batches.collect());
        send_message(cluster, roles.sender, &[roles.leader], &message);
    }
}

/// Fills the inbound link of one voter with copies of an expired batch. While the faulty validators withhold
/// their votes, every block needs that voter.
pub(super) fn send_burst(cluster: &mut Cluster, roles: &Roles) {
    if roles.faulty_nodes.contains(&roles.leader) {
        return;
    }
    let batch = cluster.test_network().sign_transfers(
        ParticipantId(DUPLICATE_PARTICIPANT),
        build_batch_id(0, 0),
        build_transfers(DUPLICATE_PARTICIPANT, BURST_MESSAGE_BYTES),
    );
    let voter = select_voters(cluster, roles)[0];
    let senders = roles.faulty_nodes.iter().cycle();
    for &sender in senders.take(BURST_BYTES / BURST_MESSAGE_BYTES) {
        share_batch(cluster, sender, &[voter], batch.clone());
    }
}

/// Submits a batch of which only one fits into a block to the next honest voter.
pub(super) fn submit_fragmenting_batch(cluster: &mut Cluster, roles: &Roles) {
    if !roles.faulty_nodes.contains(&roles.leader) {
        let payer =
            FLOODING_PARTICIPANTS.start + (roles.round % FLOODING_PARTICIPANTS.len()) as u32;
        let batch = cluster.build_batch(vec![build_transfer(payer, 1, 0); MAX_TRANSFERS / 2 + 1]);
        let voter = roles.honest_voters[roles.round % roles.honest_voters.len()];
        cluster.submit_batch(voter, &batch);
    }
}
