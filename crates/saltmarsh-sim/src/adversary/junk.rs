//! Corrupted messages, replays and request floods.

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_consensus::{Body, Message};
use saltmarsh_types::{Bitmap, Digest, View, Vote};

use super::{Adversary, Behavior};
use crate::trace::trace;
use crate::{Cluster, Envelope, Payload};

/// More requests than the burst of C4 admits.
const FLOOD_REQUEST_COUNT: usize = 300;

/// Returns `bytes` with one random bit inverted, unless it is empty.
pub(super) fn flip_bit(random: &mut impl Rng, bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    if !bytes.is_empty() {
        let index = random.random_range(0..bytes.len());
        bytes[index] ^= 1 << random.random_range(0..8);
    }
    bytes.into()
}

impl Adversary {
    pub(super) fn send_envelope(&mut self, cluster: &mut Cluster, mut envelope: Envelope) {
        if let Some(message) = &envelope.payload.message
            && self.draw_behavior(cluster, Behavior::RequestFlood)
        {
            let payload = Payload::from_message(Message {
                status: message.status,
                body: self.build_request(cluster),
            });
            trace!(
                cluster,
                "Byzantine node {} floods node {}: {payload}", envelope.sender, envelope.recipient
            );
            for _ in 0..FLOOD_REQUEST_COUNT {
                cluster.send_envelope(Envelope {
                    payload: payload.clone(),
                    ..envelope
                });
            }
        }
        if self.draw_behavior(cluster, Behavior::Junk) {
            let bytes = &envelope.payload.bytes;
            let junk = match self.random.random_range(0..8) {
                0 => bytes.slice(..self.random.random_range(0..bytes.len())),
                1 => (0..bytes.len())
                    .map(|_| self.random.random::<u8>())
                    .collect(),
                _ => flip_bit(&mut self.random, bytes),
            };
            envelope.payload = Payload::from_bytes(envelope.payload.lane, junk);
        }
        if self.probabilities.contains_key(&Behavior::Replay) {
            self.sent_envelopes.push(envelope.clone());
        }
        cluster.send_envelope(envelope);
        if self.draw_behavior(cluster, Behavior::Replay)
            && let Some(envelope) = self.sent_envelopes.choose(&mut self.random)
        {
            cluster.send_envelope(envelope.clone());
        }
    }

    fn build_request(&mut self, cluster: &Cluster) -> Body {
        let block = cluster.chain().get_block(cluster.chain().get_height());
        match self.random.random_range(0..3) {
            0 => Body::BlockRequest {
                digest: block.digest,
                held_shards: Bitmap::default(),
            },
            1 => Body::CertificateRequest {
                vote: Vote::finalize(block.header.epoch, View(0), Digest::ZERO),
                held_signers: Bitmap::default(),
            },
            _ => Body::RecoveryRequest {
                nonce: self.random.random(),
            },
        }
    }
}
