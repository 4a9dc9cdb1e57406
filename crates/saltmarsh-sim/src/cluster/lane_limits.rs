//! The transport's read budget and send queue limit, on the consensus and batch lanes.
//!
//! A message is read only after it has crossed the link. No connection is closed for the age of its backlog,
//! as is true of one that has carried no finalization.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::{Duration, Instant};

use saltmarsh_engine::ReadGrants;
use saltmarsh_net::{
    BATCH_BYTE_RATE, CONSENSUS_BYTE_RATE, MAX_QUEUED_BYTES, MIN_GRANT_LIFETIME, PeerId, ReadBudget,
    THROTTLE_DURATION,
};
use saltmarsh_types::ValidatorId;

use super::event::{Event, Input};
use super::{Cluster, NodeIndex};
use crate::{Lane, Payload};

/// The messages of one connection that have arrived and are not completely read.
#[derive(Default)]
struct UnreadMessages {
    connection_id: u64,
    payloads: VecDeque<Rc<Payload>>,
    /// What has been read of the first one.
    read_bytes: usize,
}

/// The receiving side of one lane of a process.
pub(super) struct LaneReader {
    budget: ReadBudget,
    /// The instant that stands for the start of the simulation. Only differences to it matter.
    origin: Instant,
    unread: BTreeMap<NodeIndex, UnreadMessages>,
    grants_expired_at: Duration,
    next_turn_at: Duration,
}

impl Cluster {
    /// Gives the new process of `node` its readers, if the configuration has lane limits.
    pub(super) fn create_readers(&mut self, node: NodeIndex) {
        let peers = Vec::from_iter(self.list_nodes().map(|peer| PeerId(self.get_id(peer).0)));
        let create_reader = |limit| {
            let (mut budget, origin) = (ReadBudget::new(limit), Instant::now());
            budget.set_peers(&peers, origin + self.time);
            LaneReader {
                budget,
                origin,
                unread: BTreeMap::new(),
                grants_expired_at: self.time,
                next_turn_at: Duration::ZERO,
            }
        };
        let limits = [CONSENSUS_BYTE_RATE, BATCH_BYTE_RATE].into_iter();
        let limits = limits.filter(|_| self.config.has_lane_limits);
        self.nodes[node].readers = limits.map(create_reader).collect();
    }

    /// Replaces a message that is subject to the read budget of `node` by the input that reads it.
    pub(super) fn buffer_input(&mut self, node: NodeIndex, input: Input) -> Input {
        if let Input::Message {
            sender,
            connection_id,
            payload,
        } = &input
            && self.network.get_connection_id(*sender, node) == Some(*connection_id)
            && let Some(reader) = self.nodes[node].readers.get_mut(payload.lane as usize)
        {
            let unread = reader.unread.entry(*sender).or_default();
            if unread.connection_id != *connection_id {
                *unread = UnreadMessages {
                    connection_id: *connection_id,
                    ..UnreadMessages::default()
                };
            }
            unread.payloads.push_back(payload.clone());
            return Input::Read(payload.lane);
        }
        input
    }

    /// Returns the messages that `node` reads completely now, and schedules a turn for the others.
    pub(super) fn read_lane(
        &mut self,
        node: NodeIndex,
        process_id: u64,
        lane: Lane,
    ) -> Vec<(NodeIndex, Rc<Payload>)> {
        let ids = Vec::from_iter(self.list_nodes().map(|peer| PeerId(self.get_id(peer).0)));
        let reader = &mut self.nodes[node].readers[lane as usize];
        let (now, mut messages) = (reader.origin + self.time, Vec::new());
        if self.time >= reader.grants_expired_at + MIN_GRANT_LIFETIME {
            reader.grants_expired_at = self.time;
            reader.budget.expire_grants();
        }
        let mut has_read = true;
        while std::mem::take(&mut has_read) {
            reader.unread.retain(|&sender, unread| {
                let is_open =
                    self.network.get_connection_id(sender, node) == Some(unread.connection_id);
                let Some(payload) = unread.payloads.front().filter(|_| is_open) else {
                    return false;
                };
                let byte_count = (reader.budget.get_read_limit(ids[sender], now))
                    .min(payload.bytes.len() - unread.read_bytes);
                reader.budget.charge_bytes(ids[sender], byte_count, now);
                has_read |= byte_count > 0;
                unread.read_bytes += byte_count;
                if unread.read_bytes == payload.bytes.len() {
                    unread.read_bytes = 0;
                    messages.extend(unread.payloads.pop_front().map(|payload| (sender, payload)));
                }
                !unread.payloads.is_empty()
            });
        }
        if !reader.unread.is_empty() && self.time >= reader.next_turn_at {
            reader.next_turn_at = self.time + THROTTLE_DURATION;
            if lane == Lane::Consensus {
                let waiting_peers = Vec::from_iter(reader.unread.keys().map(|&peer| ids[peer]));
                reader.budget.grant_backlog(&waiting_peers);
            }
            let input = Input::Read(lane);
            let event = Event::Input {
                node,
                process_id,
                input,
            };
            self.queue.push_event(reader.next_turn_at, event);
        }
        messages
    }

    pub(super) fn apply_consensus_grants(&mut self, node: NodeIndex, grants: &ReadGrants) {
        let Some(reader) = self.nodes[node].readers.get_mut(Lane::Consensus as usize) else {
            return;
        };
        let now = reader.origin + self.time;
        reader.budget.set_rate(grants.ungranted_bytes_per_s, now);
        let peers = self
            .list_nodes()
            .filter(|&peer| self.is_connected(node, peer));
        let vote_grants = Vec::from_iter(peers.map(|peer| (self.get_id(peer), grants.vote_bytes)));
        self.grant_bytes(node, Lane::Consensus, &vote_grants);
        self.grant_bytes(node, Lane::Consensus, &grants.response_bytes);
    }

    pub(super) fn grant_bytes(
        &mut self,
        node: NodeIndex,
        lane: Lane,
        grants: &[(ValidatorId, usize)],
    ) {
        if let Some(reader) = self.nodes[node].readers.get_mut(lane as usize) {
            for &(peer, byte_count) in grants {
                reader.budget.grant_bytes(PeerId(peer.0), byte_count);
            }
        }
    }

    /// Returns what `sender` has written on `lane` and `recipient` has yet to read, apart from the bytes on the link.
    pub(super) fn get_queued_bytes(
        &self,
        sender: NodeIndex,
        recipient: NodeIndex,
        lane: Lane,
    ) -> usize {
        let reader = self.nodes[recipient].readers.get(lane as usize);
        let unread = reader.and_then(|reader| reader.unread.get(&sender));
        let connection_id = self.network.get_connection_id(sender, recipient);
        let unread = unread.filter(|unread| Some(unread.connection_id) == connection_id);
        let payloads = unread.into_iter().flat_map(|unread| &unread.payloads);
        self.get_unsent_bytes(sender, recipient, lane)
            + payloads.map(|payload| payload.bytes.len()).sum::<usize>()
    }

    /// Closes the connection if `payload` overflows the queue of its lane.
    pub(super) fn enforce_queue_limit(
        &mut self,
        sender: NodeIndex,
        recipient: NodeIndex,
        payload: &Payload,
    ) {
        if self.config.has_lane_limits
            && self.get_queued_bytes(sender, recipient, payload.lane) + payload.bytes.len()
                > MAX_QUEUED_BYTES
        {
            self.reset_connection(sender, recipient);
        }
    }
}
