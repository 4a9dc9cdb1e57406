//! `junk_signatures` and `request_flood`: messages sent to every connected peer on each tick.

use rand::seq::IndexedRandom;
use saltmarsh_consensus::{Body, Message, VoteMessage};
use saltmarsh_engine::sync::{RangeRequest, Request, SyncMessage};
use saltmarsh_engine::{Offer, RelayMessage};
use saltmarsh_net::{Lane, PeerId};
use saltmarsh_node::HookContext;
use saltmarsh_types::{Bitmap, Certificate, Encode, ExecutedBlock, Height, SignedVote, Vote};

use super::Adversary;
use crate::workload::Behavior;

const JUNK_VOTES_PER_TICK: usize = 2;
const TICKS_PER_SYNC_RETRY: u64 = 200;
const TICKS_PER_JUNK_CERTIFICATE: u64 = 10;
/// Ten such offers per second are twice what a leader admits.
const OFFER_COUNT: usize = 108;
const TICKS_PER_BATCH_FLOOD: u64 = 10;

impl Adversary {
    /// The junk votes copy a peer's latest vote, so no receiver discards them as obsolete.
    pub(super) fn flood_consensus_lane(&mut self, context: &mut HookContext<'_>) {
        let Some((consensus, vote)) = context.validator.get_consensus().zip(self.latest_peer_vote)
        else {
            return;
        };
        let status = self.falsify_status(consensus, consensus.get_status());
        for behavior in self.faults.behaviors.clone() {
            let bodies = match behavior {
                Behavior::JunkSignatures => self.build_junk_messages(context, vote),
                Behavior::RequestFlood => self.build_repair_requests(),
                _ => continue,
            };
            for body in bodies {
                let lane = context.lane.recall_lane();
                self.count_actions(behavior, lane.get_peers_by_distance().len());
                lane.broadcast(&Message { status, body }.to_bytes());
            }
        }
    }

    /// Requests the whole chain with payloads, up to the largest size that the peer serves.
    /// One request per peer is outstanding, because more would get the sender suspended.
    pub fn flood_sync_lane(&mut self, lane: &mut Lane) {
        let Some(height) = self.get_flooded_block().map(|block| block.header.height) else {
            return;
        };
        let request = Request::Range(RangeRequest {
            first_height: Height(1),
            last_height: height,
            anchor_height: height,
            max_bytes: u32::MAX,
            has_payloads: true,
        });
        let bytes = SyncMessage::Request {
            // A peer serves each ID once.
            id: rand::random(),
            request,
        }
        .to_bytes();
        for peer in Vec::from_iter(self.round_trips.keys().copied()) {
            let retry_tick = self.sync_retry_ticks.entry(peer).or_default();
            if *retry_tick <= self.tick_count && lane.send(peer, &bytes) {
                *retry_tick = self.tick_count + TICKS_PER_SYNC_RETRY;
                self.count_actions(Behavior::RequestFlood, 1);
            }
        }
    }

    /// Sends each peer a valid batch, and offers it batches that do not exist.
    pub fn flood_batch_lane(&mut self, lane: &mut Lane) {
        let Some(block) = self
            .get_flooded_block()
            .filter(|_| self.batch_flood_tick <= self.tick_count)
        else {
            return;
        };
        let final_batch = block.batches.choose(&mut rand::rng()).cloned();
        let Some(batch) = self.pending_batch.take().or(final_batch) else {
            return;
        };
        self.batch_flood_tick = self.tick_count + TICKS_PER_BATCH_FLOOD;
        let offers = (0..OFFER_COUNT).map(|_| {
            let mut offer = Offer::from_batch(&batch);
            offer.key.participant.0 = rand::random::<u16>().into();
            offer
        });
        let offers = RelayMessage::Offers(offers.collect());
        for message in [RelayMessage::Shared(vec![batch]), offers] {
            self.count_actions(Behavior::RequestFlood, lane.get_peers_by_distance().len());
            lane.broadcast(&message.to_bytes());
        }
    }

    /// Returns the latest final block, while `request_flood` is active.
    fn get_flooded_block(&self) -> Option<&ExecutedBlock> {
        self.finalized_block
            .as_ref()
            .filter(|_| self.has_behavior(Behavior::RequestFlood))
    }

    pub fn observe_sync_message(&mut self, peer: PeerId) {
        self.sync_retry_ticks.remove(&peer);
    }

    fn build_junk_messages(&self, context: &HookContext<'_>, vote: Vote) -> Vec<Body> {
        let signed = SignedVote {
            vote,
            signer: self.own_index,
            signature: self.junk_signature.clone(),
        };
        let mut bodies = vec![
            Body::Vote(VoteMessage {
                signed,
                shard: None
            });
            JUNK_VOTES_PER_TICK
        ];
        if self.tick_count.is_multiple_of(TICKS_PER_JUNK_CERTIFICATE) {
            let validators = context.validator.validators();
            let signers = validators.list_indexes().take(validators.quorum());
            let signatures = signers.map(|signer| (signer, self.junk_signature.as_ref()));
            bodies.push(Body::Signatures(Certificate::assemble(
                vote,
                validators.scheme(),
                signatures,
            )));
        }
        bodies
    }

    /// Asks for the largest responses: a whole finalization and a whole block.
    fn build_repair_requests(&self) -> Vec<Body> {
        let Some(&ExecutedBlock {
            ref header, digest, ..
        }) = self.get_flooded_block()
        else {
            return Vec::new();
        };
        vec![
            Body::CertificateRequest {
                vote: Vote::finalize(header.epoch, header.view, digest),
                held_signers: Bitmap::default(),
            },
            Body::BlockRequest {
                digest,
                held_shards: Bitmap::default(),
            },
        ]
    }
}
