//! Propagation between regions, the bandwidth of each node's link, and TCP's recovery from loss.
//!
//! A connection has one segment at a time in its sender's queue, so busy connections share the link
//! equally. Congestion windows are not modelled.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;

use super::event::Event;
use super::{Cluster, Envelope, NodeIndex};
use crate::{Lane, Payload};

/// Between us-east, europe, us-west and asia.
const ROUND_TRIPS_MS: [[u64; 4]; 4] = [
    [2, 80, 60, 160],
    [80, 2, 140, 220],
    [60, 140, 2, 100],
    [160, 220, 100, 2],
];
const PACKET_PAYLOAD_BYTES: usize = 1448;
/// The Ethernet, IP and TCP headers.
const PACKET_OVERHEAD_BYTES: usize = 66;
/// A TLS record and the transport's frame header.
const MESSAGE_OVERHEAD_BYTES: usize = 27;
const SEGMENT_BYTES: usize = 10 * PACKET_PAYLOAD_BYTES;
/// Linux waits this long, and a round trip, before it retransmits the only packet in flight.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A shorter wait in the recipient's queue is not worth an event.
const MIN_QUEUE_DELAY: Duration = Duration::from_micros(500);

#[derive(Debug, Clone, PartialEq)]
pub struct WanConfig {
    /// A square matrix over regions. Node `i` is in region `i` modulo their number.
    pub round_trips: Vec<Vec<Duration>>,
    /// The bandwidth of each node, each way.
    pub link_mbit_s: u64,
    /// The probability that a packet is lost.
    pub loss_probability: f64,
    /// Whether each connection ends at a local proxy, so that TCP measures no propagation delay.
    pub has_tcp_proxies: bool,
}

impl Default for WanConfig {
    fn default() -> Self {
        let convert_row = |row: [u64; 4]| row.map(Duration::from_millis).into();
        Self {
            round_trips: ROUND_TRIPS_MS.map(convert_row).into(),
            link_mbit_s: 100,
            loss_probability: 0.0,
            has_tcp_proxies: false,
        }
    }
}

impl WanConfig {
    pub fn get_round_trip(&self, node: NodeIndex, peer: NodeIndex) -> Duration {
        let region_count = self.round_trips.len();
        self.round_trips[node % region_count][peer % region_count]
    }

    fn get_transmission_time(&self, size_bytes: usize) -> Duration {
        let overhead_bytes = size_bytes.div_ceil(PACKET_PAYLOAD_BYTES) * PACKET_OVERHEAD_BYTES;
        Duration::from_nanos((size_bytes + overhead_bytes) as u64 * 8000 / self.link_mbit_s)
    }
}

pub(super) fn count_packets(payload: &Payload) -> u64 {
    (payload.bytes.len() + MESSAGE_OVERHEAD_BYTES).div_ceil(PACKET_PAYLOAD_BYTES) as u64
}

/// One direction of one lane of the connection with `connection_id`.
#[derive(Debug, Clone, Copy)]
pub(super) struct Flow {
    sender: NodeIndex,
    recipient: NodeIndex,
    lane: Lane,
    connection_id: u64,
}

pub(super) struct Segment {
    size_bytes: usize,
    /// The message that this segment ends.
    payload: Option<Rc<Payload>>,
}

#[derive(Default)]
pub(super) struct FlowState {
    /// The first segment waits for an [`Event::Transmit`].
    unsent_segments: VecDeque<Segment>,
    latest_arrival_at: Duration,
    /// A lost segment and those behind it, each with its earliest arrival time.
    blocked_segments: Vec<(Duration, Segment)>,
    /// When the retransmission that unblocks them arrives.
    recovery_at: Duration,
}

/// The queues of one node's link.
#[derive(Default)]
pub(super) struct Interface {
    egress_idle_at: Duration,
    ingress_idle_at: Duration,
    /// The time of the latest delivery that waits in the event queue.
    latest_delivery_at: Duration,
    loss_probability: f64,
}

impl Cluster {
    /// Makes the link of `node` lose packets with at least `probability`, in both directions.
    pub fn set_loss_probability(&mut self, node: NodeIndex, probability: f64) {
        self.network.interfaces[node].loss_probability = probability;
    }

    fn get_wan(&self) -> &WanConfig {
        self.config.wan.as_ref().expect("only a WAN has flows")
    }

    /// Returns `None` if the connection has closed.
    fn get_flow_state(&mut self, flow: Flow) -> Option<&mut FlowState> {
        let link = &mut self.network.links[flow.sender][flow.recipient];
        (link.connection_id == Some(flow.connection_id))
            .then(|| &mut link.flows[flow.lane as usize])
    }

    /// Returns the bytes that `sender` has yet to transmit to `recipient` on `lane`.
    pub(super) fn get_unsent_bytes(
        &self,
        sender: NodeIndex,
        recipient: NodeIndex,
        lane: Lane,
    ) -> usize {
        let state = &self.network.links[sender][recipient].flows[lane as usize];
        state
            .unsent_segments
            .iter()
            .map(|segment| segment.size_bytes)
            .sum()
    }

    /// Writes `envelope` to its open connection at `written_at`.
    pub(super) fn write_to_flow(
        &mut self,
        envelope: Envelope,
        connection_id: u64,
        written_at: Duration,
    ) {
        let flow = Flow {
            sender: envelope.sender,
            recipient: envelope.recipient,
            lane: envelope.payload.lane,
            connection_id,
        };
        let state = self.get_flow_state(flow).expect("the connection is open");
        let was_idle = state.unsent_segments.is_empty();
        let mut size_bytes = envelope.payload.bytes.len() + MESSAGE_OVERHEAD_BYTES;
        while size_bytes > SEGMENT_BYTES {
            size_bytes -= SEGMENT_BYTES;
            state.unsent_segments.push_back(Segment {
                size_bytes: SEGMENT_BYTES,
                payload: None,
            });
        }
        state.unsent_segments.push_back(Segment {
            size_bytes,
            payload: Some(envelope.payload),
        });
        if was_idle {
            self.transmit_segment(flow, written_at);
        }
    }

    /// Moves the first unsent segment of `flow` into its sender's queue, at `queued_at`.
    pub(super) fn transmit_segment(&mut self, flow: Flow, queued_at: Duration) -> Option<()> {
        let state = self.get_flow_state(flow)?;
        let segment = state.unsent_segments.pop_front()?;
        let is_last = state.unsent_segments.is_empty();
        let wan = self.get_wan();
        let round_trip = wan.get_round_trip(flow.sender, flow.recipient);
        let transmission_time = wan.get_transmission_time(segment.size_bytes);
        let idle_at = &mut self.network.interfaces[flow.sender].egress_idle_at;
        *idle_at = queued_at.max(*idle_at) + transmission_time;
        let sent_at = *idle_at;
        if !is_last {
            self.queue.push_event(sent_at, Event::Transmit(flow));
        }

        let jitter = self.draw_time(|config| &config.message_delay) - self.time;
        let arrival_at = sent_at + round_trip / 2 + jitter;
        let recovery_delay =
            self.draw_recovery_delay(flow, segment.size_bytes, is_last, round_trip);
        let state = self.get_flow_state(flow)?;
        let is_blocked = !state.blocked_segments.is_empty();
        let delayed_at = arrival_at + recovery_delay.unwrap_or_default();
        state.recovery_at = match (is_blocked, recovery_delay) {
            (false, None) => return self.schedule_arrival(flow, arrival_at, segment),
            (false, Some(_)) => delayed_at,
            // The acknowledgement of this segment reveals the earlier loss.
            (true, _) => state.recovery_at.min(arrival_at + round_trip * 5 / 4),
        };
        let earliest_at = if is_blocked { delayed_at } else { arrival_at };
        state.blocked_segments.push((earliest_at, segment));
        // The event is due when the retransmission is sent, so that no later segment precedes it.
        let recovery_at = state.recovery_at;
        self.queue
            .push_event(recovery_at - round_trip / 2, Event::Retransmit(flow));
        Some(())
    }

    /// Returns the time that a segment loses if one of its packets is dropped.
    fn draw_recovery_delay(
        &mut self,
        flow: Flow,
        size_bytes: usize,
        is_last: bool,
        round_trip: Duration,
    ) -> Option<Duration> {
        let probabilities = [flow.sender, flow.recipient]
            .map(|node| self.network.interfaces[node].loss_probability);
        let probability = Some(
            probabilities
                .into_iter()
                .fold(self.get_wan().loss_probability, f64::max),
        )
        .filter(|&value| value > 0.0)?;
        let packet_count = size_bytes.div_ceil(PACKET_PAYLOAD_BYTES);
        let lost_index = (0..packet_count).rfind(|_| self.random.random_bool(probability))?;
        Some(if !is_last || lost_index + 1 < packet_count {
            // Fast retransmission.
            round_trip * 5 / 4
        } else if packet_count > 1 {
            // A tail loss probe.
            round_trip * 2
        } else {
            round_trip + MIN_RETRANSMISSION_TIMEOUT
        })
    }

    /// Releases the blocked segments of `flow`, if their retransmission is due.
    pub(super) fn retransmit_segments(&mut self, flow: Flow) -> Option<()> {
        let arrival_at = self.time + self.get_wan().get_round_trip(flow.sender, flow.recipient) / 2;
        let state = self
            .get_flow_state(flow)
            .filter(|state| state.recovery_at <= arrival_at)?;
        for (earliest_at, segment) in std::mem::take(&mut state.blocked_segments) {
            self.schedule_arrival(flow, earliest_at.max(arrival_at), segment);
        }
        Some(())
    }

    fn schedule_arrival(&mut self, flow: Flow, time: Duration, segment: Segment) -> Option<()> {
        let state = self.get_flow_state(flow)?;
        state.latest_arrival_at = time.max(state.latest_arrival_at);
        let time = state.latest_arrival_at;
        self.queue.push_event(time, Event::Arrive(flow, segment));
        Some(())
    }

    /// Sends `envelope` as if from next to its recipient: only that node's link delays it.
    pub(crate) fn send_without_propagation(&mut self, envelope: Envelope) -> Option<()> {
        self.checker.record_proposal(&envelope.payload);
        let flow = Flow {
            sender: envelope.sender,
            recipient: envelope.recipient,
            lane: envelope.payload.lane,
            connection_id: self
                .network
                .get_connection_id(envelope.sender, envelope.recipient)?,
        };
        let segment = Segment {
            size_bytes: envelope.payload.bytes.len() + MESSAGE_OVERHEAD_BYTES,
            payload: Some(envelope.payload),
        };
        self.queue
            .push_event(self.time, Event::Arrive(flow, segment));
        Some(())
    }

    /// Passes `segment` through its recipient's queue.
    pub(super) fn receive_segment(&mut self, flow: Flow, segment: Segment) -> Option<()> {
        let transmission_time = self.get_wan().get_transmission_time(segment.size_bytes);
        let interface = &mut self.network.interfaces[flow.recipient];
        // The last bit has arrived at `self.time`, unless other segments have delayed it.
        interface.ingress_idle_at = self.time.max(interface.ingress_idle_at + transmission_time);
        let input = super::event::Input::Message {
            sender: flow.sender,
            connection_id: flow.connection_id,
            payload: segment.payload?,
        };
        let received_at = interface.ingress_idle_at;
        if received_at < self.time + MIN_QUEUE_DELAY && interface.latest_delivery_at < self.time {
            let process_id = self.nodes[flow.recipient].process.as_ref()?.id;
            self.handle_input(flow.recipient, process_id, input);
        } else {
            interface.latest_delivery_at = received_at;
            self.push_input(received_at, flow.recipient, input);
        }
        Some(())
    }
}

impl Flow {
    pub fn recipient(self) -> NodeIndex {
        self.recipient
    }
}
