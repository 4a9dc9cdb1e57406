//! Serves followers: it sends new blocks to subscribers, and answers the requests of their catch-up.
//!
//! It shares no queue and no account with the server of validators.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltmarsh_storage::{BlockStore, Result};
use saltmarsh_types::{Decode, Encode, Finalization, Height, ValidatorId};

use super::message::count_window_bytes;
use super::{FollowerMessage, WINDOW_BYTES};
use crate::sync::receive::is_permitted_for_foreign_peer;
use crate::sync::server::{Server, read_range};
use crate::sync::verify::Violation;
use crate::sync::{RangeRequest, Response, Step, SyncConfig, SyncMessage, SyncOutput};
use crate::{Now, PeerEvent, Services};

/// A follower that is further below every recent finalization uses catch-up, which may prefer a snapshot.
const MAX_UNCERTIFIED_BLOCKS: u64 = 256;
/// A message ends with the block that reaches this size.
const MAX_MESSAGE_BYTES: u32 = 1 << 20;
/// A subscriber gets further blocks while less than this is queued for it. Subscribers thus take turns.
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// Time between steps while blocks wait for a subscriber's queue.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(2);

struct Subscriber {
    id: u64,
    next_height: Height,
    /// The last height and the size of each unacknowledged message.
    sent_messages: VecDeque<(Height, usize)>,
    unacknowledged_bytes: usize,
}

impl Subscriber {
    fn acknowledge_blocks(&mut self, next_height: Height) {
        self.next_height = self.next_height.max(next_height);
        while let Some((_, size_bytes)) =
            self.sent_messages.pop_front_if(|sent| sent.0 < next_height)
        {
            self.unacknowledged_bytes -= size_bytes;
        }
    }

    /// Returns the next message with its size, unless the next block is unavailable.
    fn read_message(
        &mut self,
        block_store: &BlockStore,
        finalization: &Finalization,
    ) -> Result<Option<(FollowerMessage, usize)>> {
        let (first_height, anchor_height) = (self.next_height, finalization.header.height);
        let request = RangeRequest {
            first_height,
            last_height: anchor_height,
            anchor_height,
            max_bytes: MAX_MESSAGE_BYTES,
            has_payloads: true,
        };
        let Some(range) = read_range(block_store, request)? else {
            return Ok(None);
        };
        let Response::Range { items, .. } = &range else {
            return Ok(None);
        };
        self.next_height = Height(first_height.0 + items.len() as u64);
        let finalization = Bytes::from(finalization.to_bytes());
        let size_bytes = count_window_bytes(&finalization, &range);
        self.unacknowledged_bytes += size_bytes;
        (self.sent_messages).push_back((self.next_height.previous(), size_bytes));
        let message = FollowerMessage::Blocks {
            id: self.id,
            first_height,
            finalization,
            range,
        };
        Ok(Some((message, size_bytes)))
    }
}

/// Pass any number of events, then call [`step`](Self::step); call it also at the deadline that it
/// returns, and after each new finalization.
pub struct FollowerServer {
    config: SyncConfig,
    services: Arc<Services>,
    server: Server,
    subscribers: BTreeMap<ValidatorId, Subscriber>,
    suspensions: BTreeMap<ValidatorId, Duration>,
}

impl FollowerServer {
    /// `config.server` has the limits of this node for all its followers together.
    pub fn new(config: SyncConfig, services: Arc<Services>) -> Self {
        let mut server = Server::new(config);
        server.budget.is_divided = false;
        Self {
            config,
            services,
            server,
            subscribers: BTreeMap::new(),
            suspensions: BTreeMap::new(),
        }
    }

    /// Reports the rate that the link has to spare beyond `upload_bytes_per_second`.
    pub fn set_spare_upload_rate(&mut self, bytes_per_second: u64) {
        self.server.budget.spare_bytes_per_second = bytes_per_second;
    }

    /// Handles an event of the followers' sync lane.
    pub fn handle_event(&mut self, now: Now, event: PeerEvent) {
        let (peer, result) = match event {
            PeerEvent::Connected(_) => return,
            PeerEvent::Disconnected(peer) => return self.remove_peer(peer),
            PeerEvent::Message(peer, bytes) if FollowerMessage::matches_type(&bytes) => {
                (peer, self.handle_subscription(peer, bytes))
            }
            PeerEvent::Message(peer, bytes) => (peer, self.handle_request(now, peer, bytes, false)),
            PeerEvent::ForeignMessage(peer, bytes) => {
                (peer, self.handle_request(now, peer, bytes, true))
            }
        };
        if let Err(cause) = result {
            tracing::warn!(follower = peer.0, %cause, "suspending a follower for a protocol violation");
            (self.suspensions).insert(peer, self.config.suspension_duration);
            self.remove_peer(peer);
        }
    }

    fn remove_peer(&mut self, peer: ValidatorId) {
        self.server.cancel_request(peer);
        self.subscribers.remove(&peer);
    }

    fn handle_subscription(&mut self, peer: ValidatorId, bytes: Bytes) -> Result<(), Violation> {
        match FollowerMessage::from_bytes(bytes)? {
            FollowerMessage::Subscribe { id, next_height } => {
                let previous = self.subscribers.remove(&peer);
                let mut subscriber =
                    (previous.filter(|previous| previous.id == id)).unwrap_or(Subscriber {
                        id,
                        next_height: Height(1),
                        sent_messages: VecDeque::new(),
                        unacknowledged_bytes: 0,
                    });
                subscriber.acknowledge_blocks(next_height);
                self.subscribers.insert(peer, subscriber);
            }
            FollowerMessage::Unsubscribe => drop(self.subscribers.remove(&peer)),
            _ => return Err(Violation::UnexpectedMessage),
        }
        Ok(())
    }

    fn handle_request(
        &mut self,
        now: Now,
        peer: ValidatorId,
        bytes: Bytes,
        is_foreign: bool,
    ) -> Result<(), Violation> {
        let SyncMessage::Request { id, request } = SyncMessage::from_bytes(bytes)? else {
            return Err(Violation::UnexpectedMessage);
        };
        if is_foreign && !is_permitted_for_foreign_peer(&self.services, request) {
            return Ok(());
        }
        self.server.queue_request(now.monotonic, peer, id, request)
    }

    /// `find_finalization` returns the lowest recent finalization at or above a height, and nothing
    /// above what this node shows its clients. `get_queued_bytes` measures a follower's send queue.
    pub fn step(
        &mut self,
        now: Now,
        find_finalization: impl Fn(Height) -> Option<Arc<Finalization>>,
        get_queued_bytes: impl Fn(ValidatorId) -> usize,
    ) -> Result<SyncOutput> {
        let services = &*self.services;
        let mut step = Step::read_state(&self.config, services, now, 0);
        step.output.suspensions = mem::take(&mut self.suspensions).into_iter().collect();
        for (&peer, subscriber) in &mut self.subscribers {
            let mut queued_bytes = get_queued_bytes(peer);
            while subscriber.unacknowledged_bytes < WINDOW_BYTES
                && let Some(finalization) = find_finalization(subscriber.next_height)
                && finalization.header.height.0 - subscriber.next_height.0 < MAX_UNCERTIFIED_BLOCKS
            {
                if queued_bytes >= MAX_QUEUED_BYTES {
                    step.schedule_step(step.now + QUEUE_POLL_INTERVAL);
                    break;
                }
                // An import must not span two epochs.
                let first_header = services.block_store.get_header(subscriber.next_height)?;
                let first_epoch = first_header.into_option().map(|header| header.epoch);
                if first_epoch != Some(finalization.header.epoch) {
                    break;
                }
                let Some((message, size_bytes)) =
                    subscriber.read_message(&services.block_store, &finalization)?
                else {
                    break;
                };
                queued_bytes += size_bytes;
                step.output.follower_messages.push((peer, message));
            }
        }
        // A follower catches up without a subscription. Its other requests are backfill.
        let claims = self.server.list_clients().map(|peer| {
            let is_subscribed = self.subscribers.contains_key(&peer);
            (peer, Height(if is_subscribed { u64::MAX } else { 0 }))
        });
        step.claims = claims.collect();
        self.server.step(&mut step)?;
        Ok(step.output)
    }
}
