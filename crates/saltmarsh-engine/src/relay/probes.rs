//! Measures the queues between this validator and a sample of its peers.
//!
//! A faulty leader can imitate a congested network, but it does not carry the messages between honest
//! validators. So only their delay extends the tolerances by which it is judged.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use saltmarsh_types::ValidatorId;

use super::{MIN_RELAY_INTERVAL, RelayMessage, Step};

/// With a third of 151 validators faulty, they are more than half of this sample at 4% of the validators.
const SAMPLE_SIZE: usize = 16;
/// While any peer is delayed, the whole sample is probed within this many ticks.
const SWEEP_TICK_COUNT: usize = 4;
/// A probe and its reply each wait for a step of a batch thread.
const STEP_DELAY: Duration = MIN_RELAY_INTERVAL.saturating_mul(2);
/// A base round trip rises by the elapsed time divided by this, because routes change.
const DRIFT_DIVISOR: u32 = 10_000;

struct Reply {
    received_at: Duration,
    /// The peer's smallest round trip.
    base_round_trip: Duration,
    /// By how much this round trip exceeded that and [`STEP_DELAY`].
    delay: Duration,
}

#[derive(Default)]
struct SampledPeer {
    latest_probe_at: Duration,
    /// A validator of release 0.4.0 never replies, and so has no delay.
    latest_reply: Option<Reply>,
}

impl SampledPeer {
    /// A reply counts for T. A longer delay is that of a pause or a partition, and predicts no other.
    fn get_delay(&self, now: Duration, timeout: Duration) -> Duration {
        let reply = self.latest_reply.as_ref();
        let reply = reply.filter(|reply| now < reply.received_at + timeout);
        reply.map_or(Duration::ZERO, |reply| reply.delay.min(timeout))
    }

    fn send_probe(&mut self, step: &mut Step, peer: ValidatorId) {
        self.latest_probe_at = step.now;
        step.send_message(peer, RelayMessage::Probe(step.now.as_micros() as u64));
    }
}

#[derive(Default)]
pub(super) struct QueueProbes {
    /// Secret and permanent, so that a peer cannot enter the sample by connecting early or again.
    ranks: BTreeMap<ValidatorId, u64>,
    sample: BTreeMap<ValidatorId, SampledPeer>,
}

impl QueueProbes {
    /// Selects the sample after `peer` has connected or disconnected, and measures the base round trips of its new peers.
    pub fn handle_connection_change(&mut self, step: &mut Step, peer: ValidatorId) {
        self.ranks
            .entry(peer)
            .or_insert_with(|| step.random.random());
        self.sample.remove(&peer);
        let mut peers = Vec::from_iter(step.connected_peers.iter().copied());
        peers.sort_by_cached_key(|peer| self.ranks.get(peer).copied());
        peers.truncate(SAMPLE_SIZE);
        self.sample.retain(|peer, _| peers.contains(peer));
        for peer in peers {
            self.sample.entry(peer).or_insert_with(|| {
                let mut state = SampledPeer::default();
                state.send_probe(step, peer);
                state
            });
        }
    }

    /// Sends the probes of one tick, to the peers that have had none for longest.
    pub fn send_probes(&mut self, step: &mut Step) {
        let (now, timeout) = (step.now, step.limits.base_timeout);
        let mut peers = Vec::from_iter(&mut self.sample);
        let has_delay = (peers.iter()).any(|(_, state)| !state.get_delay(now, timeout).is_zero());
        let count = match has_delay {
            true => peers.len().div_ceil(SWEEP_TICK_COUNT),
            false => 1,
        };
        peers.sort_by_key(|(_, state)| state.latest_probe_at);
        for (&peer, state) in peers.into_iter().take(count) {
            state.send_probe(step, peer);
        }
    }

    pub fn handle_reply(&mut self, now: Duration, peer: ValidatorId, sent_at_us: u64) {
        let Some(state) = self.sample.get_mut(&peer) else {
            return;
        };
        let round_trip = now.saturating_sub(Duration::from_micros(sent_at_us));
        let base_round_trip = state.latest_reply.as_ref().map_or(round_trip, |reply| {
            round_trip.min(reply.base_round_trip + (now - reply.received_at) / DRIFT_DIVISOR)
        });
        state.latest_reply = Some(Reply {
            received_at: now,
            base_round_trip,
            delay: (round_trip - base_round_trip).saturating_sub(STEP_DELAY),
        });
    }

    /// Returns the queue delay: what more than half of the sample have.
    pub fn get_queue_delay(&self, now: Duration, timeout: Duration) -> Duration {
        let states = self.sample.values();
        let mut delays = Vec::from_iter(states.map(|state| state.get_delay(now, timeout)));
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2);
        median.copied().unwrap_or_default()
    }
}
