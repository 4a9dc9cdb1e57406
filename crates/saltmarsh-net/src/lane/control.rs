//! Handles control frames: greetings, probes of the round trip and the clock, and peers' requests.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use mio::Token;
use saltmarsh_types::TokenBucket;

use super::{CloseReason, Lane};
use crate::config::LaneKind;
use crate::control::Control;
use crate::key::generate_random_u64;
use crate::key_list::KeyStatus;
use crate::shared::{Command, ControlRequest};
use crate::{PeerId, RateLimit};

/// The time between probes starts at `probe_interval` divided by 2 to this power, and doubles.
const INITIAL_PROBE_EXPONENT: u32 = 4;
/// Further probes and requests to dial are ignored, because each costs a system call or more.
const REQUEST_RATE: RateLimit = RateLimit {
    per_second: 8,
    burst: 16,
};
/// A reply that is later than this after `min_round_trip` says too little about the clock.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(200);

/// What a connected peer says about itself, and what probes have measured. A faulty peer chooses
/// every value, except that it cannot lower `min_round_trip`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerDetails {
    /// At most 64 printable ASCII characters.
    pub build: String,
    pub consensus_versions: RangeInclusive<u16>,
    /// The peer's wall clock minus the local one at the latest prompt reply, exact to half its round trip.
    pub clock_offset_ms: Option<i64>,
    /// The shortest time in which the peer's process has answered a probe on this connection.
    pub min_round_trip: Option<Duration>,
}

/// The consensus lane's knowledge of a connected peer, which the other threads read.
pub(crate) struct PeerMonitor {
    pub details: PeerDetails,
    pub session_id: Token,
    pub process_id: u64,
    pub is_foreign: bool,
    /// When the latest answered probe was sent.
    pub answered_probe_at: Option<Instant>,
}

pub(crate) struct ProbeState {
    pub due_at: Instant,
    sent_count: u32,
    /// The nonce and send time of the unanswered probe.
    outstanding: Option<(u64, Instant)>,
    /// Limits the peer's requests.
    request_bucket: TokenBucket<Instant>,
}

impl ProbeState {
    pub fn new(now: Instant) -> Self {
        Self {
            due_at: now,
            sent_count: 0,
            outstanding: None,
            request_bucket: TokenBucket::new(REQUEST_RATE),
        }
    }
}

fn read_unix_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_millis() as u64
}

/// `peer_unix_ms` was read about half of `round_trip` before `local_unix_ms`.
fn compute_clock_offset(peer_unix_ms: u64, local_unix_ms: u64, round_trip: Duration) -> i64 {
    let offset_ms =
        i128::from(peer_unix_ms) - i128::from(local_unix_ms) + (round_trip / 2).as_millis() as i128;
    offset_ms.clamp(-i128::from(i64::MAX), i64::MAX.into()) as i64
}

impl Lane {
    pub(super) fn send_control(&mut self, peer: PeerId, control: &Control, now: Instant) {
        self.send_frame(peer, &control.encode_frame(), now);
    }

    pub(super) fn send_greeting(&mut self, peer: PeerId, now: Instant) {
        let greeting = Control::Greeting {
            process_id: self.transport.shared.process_id,
            consensus_versions: self.config.consensus_versions.clone(),
            build: self.config.build.clone(),
        };
        self.send_control(peer, &greeting, now);
        self.send_probe(peer);
    }

    pub(super) fn send_probe(&mut self, peer: PeerId) {
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        let (state, nonce, now) = (
            &mut connection.probe_state,
            generate_random_u64(),
            Instant::now(),
        );
        let exponent = INITIAL_PROBE_EXPONENT.saturating_sub(state.sent_count);
        state.due_at = now + self.config.probe_interval / (1 << exponent);
        state.sent_count = state.sent_count.saturating_add(1);
        state.outstanding = Some((nonce, now));
        self.send_control(peer, &Control::Probe { nonce }, now);
    }

    /// Sends the frames that the connector has asked the consensus lane for.
    pub(super) fn send_requested_controls(&mut self, now: Instant) {
        let requests = std::mem::take(&mut *self.transport.shared.control_requests.lock());
        for (peer, request) in requests {
            match request {
                ControlRequest::Probe => self.send_probe(peer),
                ControlRequest::DialSync => self.send_control(peer, &Control::DialSync, now),
            }
        }
    }

    pub(super) fn handle_control(&mut self, peer: PeerId, control: Control, now: Instant) {
        let shared = &self.transport.shared;
        let Some(connection) = self.connections.get_mut(&peer) else {
            return;
        };
        if matches!(control, Control::Probe { .. } | Control::DialSync) {
            let bucket = &mut connection.probe_state.request_bucket;
            if !bucket.has_token(now) {
                return;
            }
            bucket.consume_tokens(1, now);
        }
        match control {
            Control::Duplicate => {
                if connection.key_status == KeyStatus::Current {
                    shared.duplicate_reports.lock().insert(peer, now);
                }
                self.close_connection(peer, CloseReason::Duplicate);
            }
            Control::Ping => {}
            _ if self.kind != LaneKind::Consensus => {}
            Control::Greeting {
                process_id,
                consensus_versions,
                build,
            } => {
                let mut monitors = shared.peer_monitors.lock();
                monitors.entry(peer).or_insert(PeerMonitor {
                    details: PeerDetails {
                        build,
                        consensus_versions,
                        clock_offset_ms: None,
                        min_round_trip: None,
                    },
                    session_id: connection.session.id,
                    process_id,
                    is_foreign: connection.session.is_foreign,
                    answered_probe_at: None,
                });
            }
            Control::Probe { nonce } => {
                let unix_ms = read_unix_ms();
                self.send_control(peer, &Control::ProbeReply { nonce, unix_ms }, now);
            }
            Control::ProbeReply { nonce, unix_ms } => {
                let outstanding = &mut connection.probe_state.outstanding;
                if let Some((_, sent_at)) = outstanding.take_if(|probe| probe.0 == nonce)
                    && let Some(monitor) = shared.peer_monitors.lock().get_mut(&peer)
                {
                    let (details, round_trip) = (&mut monitor.details, sent_at.elapsed());
                    let minimum = details.min_round_trip.get_or_insert(round_trip);
                    *minimum = round_trip.min(*minimum);
                    if round_trip <= *minimum + MAX_PROBE_DELAY {
                        details.clock_offset_ms =
                            Some(compute_clock_offset(unix_ms, read_unix_ms(), round_trip));
                    }
                    monitor.answered_probe_at = Some(sent_at);
                }
            }
            Control::DialSync => shared.send_command(Command::DialSync {
                peer,
                may_ask_peer: false,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_offset_compensates_half_the_round_trip_and_does_not_overflow() {
        let round_trip = Duration::from_millis(200);
        assert_eq!(compute_clock_offset(10_000, 10_100, round_trip), 0);
        assert_eq!(compute_clock_offset(7_000, 10_100, round_trip), -3_000);
        assert_eq!(compute_clock_offset(u64::MAX, 1, round_trip), i64::MAX);
    }
}
