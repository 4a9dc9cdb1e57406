//! `byte_flood` and `pulsed_flood`: well-formed messages without effect or offense, as fast as TCP takes them.

use saltmarsh_consensus::{Body, Message, Shard, VoteMessage};
use saltmarsh_engine::sync::{Response, SyncMessage};
use saltmarsh_engine::{Offer, RelayMessage};
use saltmarsh_net::{Lane, PeerId};
use saltmarsh_node::HookContext;
use saltmarsh_types::{Digest, Encode, SignedVote, View, Vote};

use super::Adversary;
use crate::workload::Behavior;

const TARGET_COUNT: usize = 3;
/// Below the largest shard of up to 601 validators.
const MESSAGE_BYTES: usize = 16 << 10;
/// Bounds one tick's work. It exceeds what a link of 100 Mbit/s carries in a tick.
const MAX_MESSAGES_PER_TICK: usize = 8;
/// No multiple of the block interval, so that the pulses meet every phase of a block.
const PULSE_INTERVAL_MS: u64 = 2150;
/// Just below what a leader grants one peer.
const FALSE_OFFER_BYTES: usize = 370_000;

impl Adversary {
    /// Returns the flood that applies if any is active.
    pub(super) fn get_flood_behavior(&self) -> Behavior {
        match self.has_behavior(Behavior::PulsedFlood) {
            true => Behavior::PulsedFlood,
            false => Behavior::ByteFlood,
        }
    }

    /// Selects the leader and other honest validators, and sends them obsolete votes with shards.
    pub(super) fn send_obsolete_votes(&mut self, context: &mut HookContext<'_>) {
        self.flood_targets.clear();
        let consensus = context.validator.get_consensus();
        let Some(consensus) = consensus.filter(|_| self.has_behavior(self.get_flood_behavior()))
        else {
            return;
        };
        let leader = consensus.get_leadership().leader;
        let mut others = Vec::from_iter(context.validator.validators().list_indexes());
        // A target's buffers stay full for seconds, so each pulse has new targets.
        if self.has_behavior(Behavior::PulsedFlood) {
            let pulse_index = (context.now.unix_ms / PULSE_INTERVAL_MS) as usize;
            let offset = pulse_index * TARGET_COUNT % others.len();
            others.rotate_left(offset);
        }
        self.flood_targets = leader
            .into_iter()
            .chain(others.into_iter().filter(|&index| Some(index) != leader))
            .filter(|index| !self.faults.accomplices.contains(&index.as_usize()))
            .take(TARGET_COUNT)
            .map(|index| PeerId(index.0.into()))
            .collect();
        let status = self.falsify_status(consensus, consensus.get_status());
        let signed = SignedVote {
            vote: Vote::notarize(status.epoch, View(0), Digest::ZERO),
            signer: self.own_index,
            signature: self.junk_signature.clone(),
        };
        let shard = Some(Shard {
            index: self.own_index,
            data: vec![0; MESSAGE_BYTES].into(),
            path: Default::default(),
        });
        let body = Body::Vote(VoteMessage { signed, shard });
        self.fill_sockets(
            context.lane.recall_lane(),
            &Message { status, body }.to_bytes(),
        );
    }

    /// Sends the batches of the latest final block. `pulsed_flood` first earns grants with a false offer.
    pub fn send_executed_batches(&mut self, lane: &mut Lane) {
        let block = self.finalized_block.as_ref();
        let Some(block) = block.filter(|_| !self.flood_targets.is_empty()) else {
            return;
        };
        if let Some(batch) = block.batches.first()
            && self.has_behavior(Behavior::PulsedFlood)
        {
            let mut offer = Offer::from_batch(batch);
            offer.key.participant.0 = rand::random::<u16>().into();
            offer.size.size_bytes = FALSE_OFFER_BYTES;
            lane.send(
                self.flood_targets[0],
                &RelayMessage::Offers(vec![offer]).to_bytes(),
            );
        }
        let mut size_bytes = 0;
        let batches = block.batches.iter().cycle().take_while(|batch| {
            let has_capacity = size_bytes < MESSAGE_BYTES;
            size_bytes += batch.encoding().len();
            has_capacity
        });
        let message = RelayMessage::Shared(batches.cloned().collect());
        self.fill_sockets(lane, &message.to_bytes());
    }

    pub fn send_unsolicited_chunks(&mut self, lane: &mut Lane) {
        if !self.flood_targets.is_empty() {
            let response = Response::Chunk(vec![0; MESSAGE_BYTES].into());
            self.fill_sockets(lane, &SyncMessage::Response { id: 0, response }.to_bytes());
        }
    }

    /// Sends `message` to each target until its socket is full. A longer queue would close the connection.
    fn fill_sockets(&mut self, lane: &mut Lane, message: &[u8]) {
        for peer in self.flood_targets.clone() {
            let sent_count = (0..MAX_MESSAGES_PER_TICK)
                .take_while(|_| {
                    lane.get_queued_bytes(peer) < MAX_MESSAGES_PER_TICK * MESSAGE_BYTES
                        && lane.send(peer, message)
                })
                .count();
            self.count_actions(self.get_flood_behavior(), sent_count);
        }
    }
}
