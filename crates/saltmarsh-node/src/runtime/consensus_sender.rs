//! Encodes and sends the messages of a consensus step, on whichever thread has the lane.

use prometheus_client::metrics::counter::Counter;
use saltmarsh_consensus::{Body, Message};
use saltmarsh_engine::Destination;
use saltmarsh_net::{EncodedMessage, Lane, LaneHandle, PeerId};
use saltmarsh_types::Encode;

use crate::metrics::Metrics;

/// A vote goes to each peer either with its shard or without it.
const CACHED_ENCODING_COUNT: usize = 2;

/// Writes each peer's messages in one piece, to the most distant peers first.
pub(super) fn send_messages(
    lane: &mut LaneHandle,
    metrics: &Metrics,
    messages: Vec<(Destination, Message)>,
) {
    let runs = messages.chunk_by(have_same_type);
    let counters: Vec<_> = runs
        .map(|run| metrics.get_sent_bytes_counter(run[0].1.body.name()))
        .collect();
    lane.call_lane(move |lane| {
        lane.send_together(|lane| {
            for (run, counter) in messages.chunk_by(have_same_type).zip(counters) {
                queue_messages(lane, run, &counter);
            }
        });
    });
}

fn have_same_type(left: &(Destination, Message), right: &(Destination, Message)) -> bool {
    left.1.body.name() == right.1.body.name()
}

/// Equal votes share one encoding. Adds the queued bytes to `counter`.
fn queue_messages(lane: &mut Lane, messages: &[(Destination, Message)], counter: &Counter) {
    // The proposals for all peers have nearly the same length.
    let (mut previous_bytes, mut total_bytes) = (0, 0);
    let mut encodings: Vec<(&Message, EncodedMessage)> = Vec::new();
    for (destination, message) in messages {
        let cached = encodings.iter().find(|entry| entry.0 == message);
        let encoded = cached.map(|entry| entry.1.clone()).or_else(|| {
            let encoded = lane.encode_message(previous_bytes, |output| message.encode(output))?;
            previous_bytes = encoded.get_message_bytes();
            if matches!(message.body, Body::Vote(_)) {
                encodings.truncate(CACHED_ENCODING_COUNT - 1);
                encodings.insert(0, (message, encoded.clone()));
            }
            Some(encoded)
        });
        let Some(encoded) = encoded else { continue };
        let recipient_count = match destination {
            Destination::All => {
                lane.broadcast_encoded(&encoded);
                lane.get_peers_by_distance().len()
            }
            Destination::Peer(peer) => lane.send_encoded(PeerId(peer.0), &encoded).into(),
        };
        total_bytes += recipient_count * encoded.get_message_bytes();
    }
    counter.inc_by(total_bytes as u64);
}
