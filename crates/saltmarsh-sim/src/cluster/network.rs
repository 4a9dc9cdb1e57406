//! Connections and message delivery.
//!
//! Each pair of running nodes has one connection, which is dialed again whenever it closes. Without
//! a filter, each lane delivers in order, and closing a connection drops its messages in flight.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use saltmarsh_consensus::{Body, Message, Status};
use saltmarsh_engine::Destination;
use saltmarsh_types::ValidatorId;

use super::event::{Event, Input};
use super::wan::{FlowState, Interface, count_packets};
use super::{Cluster, NodeIndex, Usage};
use crate::Payload;
use crate::trace::trace;

/// The state of one direction between two nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum LinkState {
    #[default]
    Open,
    /// Messages are buffered, and are sent in order when the state changes.
    Stalled,
    /// Messages are lost, but the connection stays open.
    Dropping,
    /// There is no connection, in either direction.
    Disconnected,
}

#[derive(Debug, Clone)]
pub struct Envelope {
    pub sender: NodeIndex,
    pub recipient: NodeIndex,
    pub payload: Rc<Payload>,
}

/// An output of an engine, whether or not it was delivered.
#[derive(Debug, Clone)]
pub struct SentMessage {
    pub time: Duration,
    pub sender: NodeIndex,
    pub destination: Destination,
    /// The connections to which it was written; none if its sender is muted.
    pub recipient_count: usize,
    pub payload: Rc<Payload>,
}

#[derive(Debug, Clone)]
pub enum FilterAction {
    /// Passes the message to the next filter.
    Deliver,
    Drop,
    /// Keeps the message for [`Cluster::take_held_messages`].
    Hold,
    /// Adds a delay, during which later messages overtake this one.
    Delay(Duration),
    /// Passes another payload to the next filter.
    Replace(Rc<Payload>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterId(u64);

type Filter = Box<dyn FnMut(&Envelope) -> FilterAction>;

#[derive(Default)]
pub(super) struct Link {
    state: LinkState,
    pub flows: [FlowState; 3],
    pub connection_id: Option<u64>,
    /// Whether the latest connection is between different incarnations.
    pub is_foreign: bool,
    suspended_until: Duration,
    extra_delay: Duration,
    /// The latest arrival time of each lane.
    arrival_times: [Duration; 3],
    stalled_payloads: Vec<Rc<Payload>>,
}

#[derive(Default)]
pub(super) struct Network {
    /// Indexed by sender, then by recipient.
    pub links: Vec<Vec<Link>>,
    pub interfaces: Vec<Interface>,
    nodes_by_id: BTreeMap<ValidatorId, Vec<NodeIndex>>,
    is_muted: Vec<bool>,
    filters: Vec<(FilterId, Filter)>,
    held_messages: Vec<Envelope>,
    sent_messages: Vec<SentMessage>,
}

impl Network {
    pub fn add_node(&mut self, id: ValidatorId) {
        let node = self.links.len();
        self.nodes_by_id.entry(id).or_default().push(node);
        self.is_muted.push(false);
        self.interfaces.push(Interface::default());
        self.links.push(Vec::new());
        for links in &mut self.links {
            links.resize_with(node + 1, Link::default);
        }
    }

    pub fn get_connection_id(&self, node: NodeIndex, peer: NodeIndex) -> Option<u64> {
        self.links[node][peer].connection_id
    }
}

impl Cluster {
    /// Returns the nodes that run validator `id`.
    pub fn find_nodes(&self, id: ValidatorId) -> &[NodeIndex] {
        self.network.nodes_by_id.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn is_connected(&self, node: NodeIndex, peer: NodeIndex) -> bool {
        self.network.get_connection_id(node, peer).is_some()
    }

    pub fn set_link_state(&mut self, sender: NodeIndex, recipient: NodeIndex, state: LinkState) {
        let link = &mut self.network.links[sender][recipient];
        if mem::replace(&mut link.state, state) == state {
            return;
        }
        let payloads = mem::take(&mut link.stalled_payloads);
        if state == LinkState::Disconnected || link.connection_id.is_none() {
            self.reset_connection(sender, recipient);
        }
        for payload in payloads {
            self.transmit_envelope(
                Envelope {
                    sender,
                    recipient,
                    payload,
                },
                Duration::ZERO,
            );
        }
    }

    /// Sets both directions of every link between `nodes` and the other nodes.
    pub fn partition_nodes(&mut self, nodes: &[NodeIndex], state: LinkState) {
        trace!(
            self,
            "links between {nodes:?} and the other nodes are {state:?}"
        );
        for peer in self.list_nodes().filter(|peer| !nodes.contains(peer)) {
            for &node in nodes {
                self.set_link_state(node, peer, state);
                self.set_link_state(peer, node, state);
            }
        }
    }

    /// Adds `delay` to every later message from `sender` to `recipient`.
    pub fn set_link_delay(&mut self, sender: NodeIndex, recipient: NodeIndex, delay: Duration) {
        self.network.links[sender][recipient].extra_delay = delay;
    }

    /// Opens every link, and removes every link delay and filter. Held messages stay held.
    pub fn heal_network(&mut self) {
        trace!(self, "the network is healed");
        self.network.filters.clear();
        for sender in self.list_nodes() {
            for recipient in self.list_nodes() {
                self.set_link_delay(sender, recipient, Duration::ZERO);
                self.set_link_state(sender, recipient, LinkState::Open);
            }
        }
    }

    /// Closes the connection between `node` and `peer`, if there is one, and dials again.
    pub fn reset_connection(&mut self, node: NodeIndex, peer: NodeIndex) {
        for (node, peer) in [(node, peer), (peer, node)] {
            let link = &mut self.network.links[node][peer];
            link.stalled_payloads.clear();
            link.arrival_times = Default::default();
            link.flows = Default::default();
            if let Some(connection_id) = link.connection_id.take() {
                let time = self.draw_time(|config| &config.connection_delay);
                self.push_input(
                    time,
                    node,
                    Input::Disconnected {
                        peer,
                        connection_id,
                    },
                );
            }
        }
        let time = self.draw_time(|config| &config.connection_delay);
        self.queue.push_event(time, Event::Connect(node, peer));
    }

    pub(super) fn open_connection(&mut self, node: NodeIndex, peer: NodeIndex) {
        let directions = [(node, peer), (peer, node)];
        for (node, peer) in directions {
            let link = &self.network.links[node][peer];
            if link.connection_id.is_some()
                || link.state == LinkState::Disconnected
                || !self.is_running(node)
                || self.get_id(node) == self.get_id(peer)
            {
                return;
            }
            if link.suspended_until > self.time {
                return self
                    .queue
                    .push_event(link.suspended_until, Event::Connect(node, peer));
            }
        }
        let connection_id = self.allocate_id();
        let is_foreign = self.get_incarnation(node) != self.get_incarnation(peer);
        for (node, peer) in directions {
            self.network.links[node][peer].is_foreign = is_foreign;
            self.network.links[node][peer].connection_id = Some(connection_id);
            self.push_input(self.time, node, Input::Connected(peer));
        }
    }

    pub(super) fn suspend_peer(&mut self, node: NodeIndex, id: ValidatorId, duration: Duration) {
        trace!(self, "node {node} suspends validator {id} for {duration:?}");
        for peer in self.find_nodes(id).to_vec() {
            self.checker.check_suspension(node, peer);
            self.network.links[node][peer].suspended_until = self.time + duration;
            self.reset_connection(node, peer);
        }
    }

    /// Adds a filter that sees each later message when it is sent over an open connection.
    pub fn add_filter(
        &mut self,
        filter: impl FnMut(&Envelope) -> FilterAction + 'static,
    ) -> FilterId {
        let id = FilterId(self.allocate_id());
        self.network.filters.push((id, Box::new(filter)));
        id
    }

    pub fn remove_filter(&mut self, id: FilterId) {
        self.network.filters.retain(|entry| entry.0 != id);
    }

    /// While `is_muted`, the messages of the engine of `node` are recorded but not sent.
    pub fn set_muted(&mut self, node: NodeIndex, is_muted: bool) {
        self.network.is_muted[node] = is_muted;
    }

    /// Removes and returns the held messages that match `predicate`, oldest first.
    pub fn take_held_messages(
        &mut self,
        mut predicate: impl FnMut(&Envelope) -> bool,
    ) -> Vec<Envelope> {
        self.network
            .held_messages
            .extract_if(.., |envelope| predicate(envelope))
            .collect()
    }

    /// Passes the held messages that match `predicate` to [`Self::deliver_envelope`].
    pub fn release_held_messages(&mut self, predicate: impl FnMut(&Envelope) -> bool) {
        for envelope in self.take_held_messages(predicate) {
            self.deliver_envelope(envelope);
        }
    }

    /// Returns the engines' messages since the last [`Self::take_sent_messages`].
    pub fn list_sent_messages(&self) -> &[SentMessage] {
        &self.network.sent_messages
    }

    pub fn take_sent_messages(&mut self) -> Vec<SentMessage> {
        mem::take(&mut self.network.sent_messages)
    }

    /// Hands `envelope` to its recipient at once, if that is running, regardless of links, filters
    /// and pauses. The recipient's step follows when the cluster runs.
    pub fn deliver_envelope(&mut self, envelope: Envelope) {
        self.checker.record_proposal(&envelope.payload);
        self.run_process(envelope.recipient, |cluster, process| {
            cluster.receive_payload(process, envelope.sender, &envelope.payload)
        });
    }

    /// Encodes `message` and passes it to [`Self::deliver_envelope`].
    pub fn inject_message(&mut self, sender: NodeIndex, recipient: NodeIndex, message: Message) {
        self.deliver_envelope(Envelope {
            sender,
            recipient,
            payload: Payload::from_message(message),
        });
    }

    /// Sends `envelope` through the filters and its link.
    pub fn send_envelope(&mut self, envelope: Envelope) {
        self.checker.record_proposal(&envelope.payload);
        self.filter_envelope(envelope);
    }

    pub(crate) fn list_recipients(&self, destination: Destination) -> Vec<NodeIndex> {
        match destination {
            Destination::All => self.list_nodes().collect(),
            Destination::Peer(id) => self.find_nodes(id).to_vec(),
        }
    }

    /// Checks, records and sends an output of the engine of `sender`.
    pub(super) fn emit_payload(
        &mut self,
        sender: NodeIndex,
        destination: Destination,
        payload: Rc<Payload>,
    ) {
        trace!(self, "node {sender} sends to {destination:?}: {payload}");
        self.trace_hasher
            .update(&(self.time.as_nanos() << 16 | sender as u128).to_be_bytes());
        self.trace_hasher.update(&payload.bytes);
        self.checker.check_output(self.time, sender, &payload);
        let mut recipient_count = 0;
        // The adversary does not control a process of an earlier incarnation.
        let is_outdated = self.checker.is_outdated(sender);
        if !self.network.is_muted[sender] || is_outdated {
            for recipient in self.list_recipients(destination) {
                self.enforce_queue_limit(sender, recipient, &payload);
                if self.is_connected(sender, recipient) {
                    recipient_count += 1;
                    self.charge_cpu_time(sender, self.config.cpu_costs.sent_message);
                    let parameters = &self.config.genesis.parameters;
                    // At full load, the shards of fewer than seven validators exceed that bound.
                    if !self.config.has_lane_limits {
                        self.checker.check_egress(
                            self.time,
                            sender,
                            payload.bytes.len(),
                            parameters,
                        );
                    }
                    self.filter_envelope(Envelope {
                        sender,
                        recipient,
                        payload: self.replace_for_retired_peer(sender, recipient, &payload),
                    });
                }
            }
        }
        let message_count = recipient_count as u64;
        let usage = Usage {
            message_count,
            packet_count: message_count * count_packets(&payload),
            sent_bytes: message_count * payload.bytes.len() as u64,
            cpu_time: self.config.cpu_costs.sent_message * recipient_count as u32,
        };
        self.record_usage(sender, payload.get_type_name(), usage);
        if is_outdated {
            return;
        }
        self.network.sent_messages.push(SentMessage {
            time: self.time,
            sender,
            destination,
            recipient_count,
            payload,
        });
    }

    /// Once catch-up has verified the removal of `recipient`, the transport tells it only how its
    /// epoch ended, although the consensus of `sender` may still be in that epoch.
    fn replace_for_retired_peer(
        &self,
        sender: NodeIndex,
        recipient: NodeIndex,
        payload: &Rc<Payload>,
    ) -> Rc<Payload> {
        let (epoch, id) = (
            self.nodes[sender].authenticated_epoch,
            self.get_id(recipient),
        );
        let message = payload.message.as_ref();
        if message.is_none_or(|message| message.status.epoch >= epoch)
            || self.checker.is_outdated(sender)
            || self
                .chain()
                .get_validator_set(epoch)
                .find_index(id)
                .is_some()
        {
            return payload.clone();
        }
        let status = Status {
            epoch,
            finalized_height: self.chain().get_epoch_base(epoch).header.height,
            ..Status::default()
        };
        Payload::from_message(Message {
            status,
            body: Body::Status,
        })
    }

    fn filter_envelope(&mut self, mut envelope: Envelope) {
        let mut total_delay = Duration::ZERO;
        for (_, filter) in &mut self.network.filters {
            match filter(&envelope) {
                FilterAction::Deliver => {}
                FilterAction::Drop => return,
                FilterAction::Hold => return self.network.held_messages.push(envelope),
                FilterAction::Delay(delay) => total_delay += delay,
                FilterAction::Replace(payload) => {
                    self.checker.record_proposal(&payload);
                    envelope.payload = payload;
                }
            }
        }
        self.transmit_envelope(envelope, total_delay);
    }

    fn transmit_envelope(&mut self, envelope: Envelope, reordering_delay: Duration) {
        let link = &self.network.links[envelope.sender][envelope.recipient];
        if let (Some(_), Some(connection_id), LinkState::Open) =
            (&self.config.wan, link.connection_id, link.state)
            && (link.extra_delay + reordering_delay).is_zero()
        {
            return self.write_to_flow(envelope, connection_id, self.time + self.task_duration);
        }
        let Envelope {
            sender,
            recipient,
            payload,
        } = envelope;
        let propagation_delay = self.config.wan.as_ref().map_or(Duration::ZERO, |wan| {
            wan.get_round_trip(sender, recipient) / 2
        });
        let time =
            self.draw_time(|config| &config.message_delay) + self.task_duration + propagation_delay;
        let link = &mut self.network.links[sender][recipient];
        match (link.connection_id, link.state) {
            (Some(connection_id), LinkState::Open) => {
                let arrival_time = &mut link.arrival_times[payload.lane as usize];
                *arrival_time = (time + link.extra_delay).max(*arrival_time);
                let time = *arrival_time + reordering_delay;
                self.push_input(
                    time,
                    recipient,
                    Input::Message {
                        sender,
                        connection_id,
                        payload,
                    },
                );
            }
            (Some(_), LinkState::Stalled) => link.stalled_payloads.push(payload),
            _ => {}
        }
    }
}
