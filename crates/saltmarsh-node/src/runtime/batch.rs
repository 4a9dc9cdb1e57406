//! The batch thread: it verifies the batches that peers forward, and forwards those submitted here
//! to the upcoming leaders.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use saltmarsh_ledger::{ForwardMessage, Forwarder};
use saltmarsh_net::{Event, Lane, PeerId};
use saltmarsh_types::{Decode, Encode, ValidatorId};

use crate::clock::read_clocks;
use crate::error::Result;
use crate::rate_limiter::RateLimiter;
use crate::state::NodeState;

/// A peer's messages are ignored beyond 200 invalid signatures per second. It is not suspended,
/// because an honest peer forwards some while a participant's key rotation becomes final.
const INVALID_SIGNATURE_COST: Duration = Duration::from_millis(5);
const MALFORMED_MESSAGE_COST: Duration = Duration::from_secs(2);
/// Batches that arrive within this time share a message. TCP's congestion window counts packets, so
/// one packet per small batch would exhaust it on a distant connection.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(3);

pub(super) fn run_batch_loop(node: &NodeState, mut lane: Lane) -> Result<()> {
    let mut forwarder = Forwarder::new(node.own_id);
    let mut limiters: BTreeMap<PeerId, RateLimiter> = BTreeMap::new();
    let mut events = Vec::new();
    while !node.is_stopping() {
        lane.poll(None, &mut events);
        let polled_at = Instant::now();
        for event in events.drain(..) {
            match event {
                Event::Connected(peer) => forwarder.handle_reconnect(ValidatorId(peer.0)),
                Event::Disconnected(_) => {}
                Event::Message(peer, bytes) => {
                    receive_message(
                        node,
                        ValidatorId(peer.0),
                        bytes,
                        limiters.entry(peer).or_default(),
                    );
                }
            }
        }
        forwarder.set_targets(&node.status.lock().upcoming_leaders);
        while let Some((leader, message)) = forwarder.poll_message(&node.services.mempool) {
            let bytes = message.to_bytes();
            if lane.send(PeerId(leader.0), &bytes) {
                node.metrics.record_sent_bytes("batches", bytes.len());
            }
        }
        std::thread::sleep(MIN_POLL_INTERVAL.saturating_sub(polled_at.elapsed()));
    }
    Ok(())
}

fn receive_message(node: &NodeState, peer: ValidatorId, bytes: Bytes, limiter: &mut RateLimiter) {
    let now = read_clocks();
    if limiter.get_delay(now.monotonic).is_some() {
        return;
    }
    let mut message = match ForwardMessage::from_bytes(bytes) {
        Ok(message) => message,
        Err(error) => {
            tracing::warn!(peer = peer.0, %error, "a peer forwarded a malformed message");
            limiter.add_cost(now.monotonic, MALFORMED_MESSAGE_COST);
            return;
        }
    };
    node.hooks.rewrite_received_batches(peer, &mut message);
    let report = node
        .services
        .mempool
        .receive_forwarded(peer, &message, now.unix_ms);
    if report.inserted_count > 0 {
        node.wake_leader_if_block_is_full();
    }
    let invalid_count = report.invalid_signature_count;
    if invalid_count > 0 {
        node.metrics.record_invalid_signatures(peer, invalid_count);
        limiter.add_cost(now.monotonic, INVALID_SIGNATURE_COST * invalid_count as u32);
    }
}
