//! False responses to catch-up requests.

use std::rc::Rc;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use saltmarsh_engine::sync::{Response, SyncMessage};
use saltmarsh_types::{Decode, Encode, ExecutedBlock, Finalization, Height, Outcome};

use super::junk::flip_bit;
use super::{Adversary, Behavior};
use crate::{Cluster, Lane, Payload};

/// Applies `modify` to the value that `bytes` encode, if they encode a `T`.
fn modify_encoding<T: Decode + Encode>(bytes: &mut Bytes, modify: impl FnOnce(&mut T)) {
    if let Ok(mut value) = T::from_bytes(bytes.clone()) {
        modify(&mut value);
        *bytes = value.to_bytes().into();
    }
}

impl Adversary {
    pub(super) fn rewrite_sync_payload(
        &mut self,
        cluster: &mut Cluster,
        payload: Rc<Payload>,
    ) -> Rc<Payload> {
        let Some(SyncMessage::Response { id, mut response }) = payload.decode_sync_message() else {
            return payload;
        };
        self.sync_responses.push(payload.clone());
        if !self.draw_behavior(cluster, Behavior::FalseSyncResponse) {
            return payload;
        }
        let earlier = self
            .sync_responses
            .choose(&mut self.random)
            .and_then(|payload| payload.decode_sync_message());
        match (self.random.random_range(0..10), earlier) {
            (0, _) => response = Response::Unavailable,
            (1, _) => response = Response::Busy,
            (2, _) => {
                response = Response::Pruned {
                    end_height: Height(u64::MAX >> self.random.random_range(0..64)),
                }
            }
            (
                3,
                Some(SyncMessage::Response {
                    response: earlier, ..
                }),
            ) => response = earlier,
            _ => self.falsify_contents(&mut response),
        }
        Payload::from_bytes(
            Lane::Sync,
            SyncMessage::Response { id, response }.to_bytes(),
        )
    }

    fn falsify_contents(&mut self, response: &mut Response) {
        let random = &mut self.random;
        match (response, random.random_range(0..4)) {
            (Response::Range { items, .. }, 0) => drop(items.pop()),
            (Response::Range { items, .. }, 1 | 2) => {
                if let Some(item) = items.choose_mut(random) {
                    modify_encoding(item, |block: &mut ExecutedBlock| {
                        match block.outcomes.first_mut() {
                            Some(outcome) if random.random() => *outcome = Outcome::NumberMismatch,
                            _ => block.header.timestamp_ms += 1,
                        }
                    });
                }
            }
            (Response::Range { items, .. }, _) => {
                if let Some(item) = items.choose_mut(random) {
                    *item = flip_bit(random, item);
                }
            }
            (Response::Finalization(bytes), 0 | 1) => {
                modify_encoding(bytes, |finalization: &mut Finalization| {
                    finalization.header.timestamp_ms += 1;
                    if random.random() {
                        finalization.certificate.vote.digest = finalization.header.compute_digest();
                    }
                })
            }
            (
                Response::Finalization(bytes)
                | Response::Transition(bytes)
                | Response::Manifest(bytes)
                | Response::Chunk(bytes),
                _,
            ) => *bytes = flip_bit(random, bytes),
            _ => {}
        }
    }
}
