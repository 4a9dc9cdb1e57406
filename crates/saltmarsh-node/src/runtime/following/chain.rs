//! A follower's chain thread: it applies imports, records the sources' positions, and decides whether
//! the follower serves.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use saltmarsh_engine::sync::{FollowerMessage, SyncConfig};
use saltmarsh_engine::{Chain, Now};
use saltmarsh_ledger::CheckpointJob;
use saltmarsh_net::{Event, Lane};
use saltmarsh_types::{Decode, Header, Height, ValidatorId};

use crate::clock::read_clocks;
use crate::error::Result;
use crate::follower_status::compute_serving_deadline;
use crate::runtime::MAX_QUEUED_COMMANDS;
use crate::runtime::publisher::Publisher;
use crate::state::{ChainCommand, NodeState};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What a follower knows about the heights that it may have served before it lost its disk.
struct Start {
    started_at: Duration,
    source_count: usize,
    /// The first height that each source claimed.
    first_claims: BTreeMap<ValidatorId, Height>,
}

impl Start {
    /// Whether `header` is above those heights. A source can lag behind them, but a block that was
    /// proposed after the start cannot. Its time can be ahead by `max_clock_skew_ms`, which matters
    /// only until the claims of all sources are reached.
    fn is_passed_by(&self, header: &Header, now: Now, max_clock_skew_ms: u64) -> bool {
        let claims = self.first_claims.values();
        let reached_count = claims.filter(|&&height| height <= header.height).count();
        let margin_ms = match reached_count >= self.source_count {
            true => 0,
            false => max_clock_skew_ms,
        };
        let max_age_ms = (now.unix_ms + margin_ms).saturating_sub(header.timestamp_ms);
        reached_count > 0 && Duration::from_millis(max_age_ms) <= now.monotonic - self.started_at
    }
}

pub(super) fn run_chain_loop(
    node: &NodeState,
    mut chain: Chain,
    mut lane: Lane,
    commands: &Receiver<ChainCommand>,
    job_sender: Sender<CheckpointJob>,
) -> Result<()> {
    let status = node.follower.as_ref().expect("the node is a follower");
    let (mut publisher, mut events) = (Publisher::new(node), Vec::new());
    let mut imported_height = node.services.ledger.get_finalized_height();
    let mut start = Start {
        started_at: read_clocks().monotonic,
        source_count: node.config.sources.len(),
        first_claims: BTreeMap::new(),
    };
    while !node.is_stopping() {
        let source_count = node.services.get_peer_positions().len();
        for event in events.drain(..) {
            handle_event(&mut chain, &mut lane, &mut start.first_claims, event);
        }
        let mut has_changed = node.services.get_peer_positions().len() != source_count;
        for command in commands.try_iter().take(MAX_QUEUED_COMMANDS) {
            command(&mut chain, read_clocks())?;
            has_changed = true;
        }
        chain.update_epoch()?;
        let (state, now) = (node.services.ledger.get_state(), read_clocks());
        let max_clock_skew_ms = state.validator_set().parameters().max_clock_skew_ms;
        if std::mem::replace(&mut imported_height, state.height()) != state.height()
            && start.is_passed_by(state.header(), now, max_clock_skew_ms)
        {
            status.lock().serving_deadline = compute_serving_deadline(
                now,
                state.header().timestamp_ms,
                node.get_stall_timeout_ms(),
                max_clock_skew_ms,
            );
        }
        // A source that returns may have another chain, which only a new block rules out.
        if node.services.get_peer_positions().is_empty() {
            status.lock().serving_deadline = Duration::ZERO;
        }
        let output = chain.publish_state(!node.is_stale_follower());
        publisher.publish_blocks(chain.validators(), &output.finalized);
        chain.update_mempool();
        if has_changed {
            node.sync_waker.wake();
        }
        for job in output.checkpoint_jobs {
            // The receiver is gone only if the node is stopping.
            let _ = job_sender.send(job);
        }
        if let Some(set) = output.validator_set {
            tracing::info!(epoch = set.epoch().0, "a new epoch started");
        }
        drop(state);
        lane.poll(Some(POLL_INTERVAL), &mut events);
    }
    Ok(())
}

fn handle_event(
    chain: &mut Chain,
    lane: &mut Lane,
    first_claims: &mut BTreeMap<ValidatorId, Height>,
    event: Event,
) {
    match event {
        Event::Connected(_) | Event::ForeignMessage(..) => {}
        Event::Disconnected(peer) => chain.remove_peer(ValidatorId(peer.0)),
        Event::Message(peer, bytes) => match FollowerMessage::from_bytes(bytes) {
            Ok(FollowerMessage::Position(Some(position))) => {
                let source = ValidatorId(peer.0);
                first_claims
                    .entry(source)
                    .or_insert(position.finalized_height);
                if let Some(round_trip) = lane.get_round_trip(peer) {
                    chain.services().set_round_trip(source, round_trip);
                }
                chain.set_peer_position(source, position);
            }
            Ok(FollowerMessage::Position(None)) => chain.remove_peer(ValidatorId(peer.0)),
            _ => {
                tracing::warn!(
                    source = peer.0,
                    "suspending a source for an invalid position"
                );
                lane.suspend_peer(peer, SyncConfig::default().suspension_duration);
            }
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a block at height 10 passes the start, at time 100,000, of a follower with two sources.
    fn is_passed(claims: &[u64], uptime_ms: u64, timestamp_ms: u64) -> bool {
        let claims = (0..)
            .map(ValidatorId)
            .zip(claims.iter().copied().map(Height));
        let start = Start {
            started_at: Duration::ZERO,
            source_count: 2,
            first_claims: claims.collect(),
        };
        let header = Header {
            height: Height(10),
            timestamp_ms,
            ..Header::default()
        };
        let now = Now {
            monotonic: Duration::from_millis(uptime_ms),
            unix_ms: 100_000 + uptime_ms,
        };
        start.is_passed_by(&header, now, 5000)
    }

    #[test]
    #[should_panic(expected = "the follower serves below a source")]
    fn block_time_that_is_ahead_by_over_the_skew_does_not_prove_a_height_below_a_source() {
        let is_serving = is_passed(&[9, 20], 1000, 170_000);
        assert!(!is_serving, "the follower serves below a source");
    }

    #[test]
    fn block_time_that_is_ahead_does_not_prove_a_height_below_a_source() {
        assert!(is_passed(&[9, 10], 1000, 100_000));
        assert!(!is_passed(&[9, 10], 1000, 99_999));
        for claims in [&[9][..], &[9, 20]] {
            assert!(!is_passed(claims, 1000, 104_999));
            assert!(is_passed(claims, 1000, 105_000));
        }
        assert!(!is_passed(&[20], 1000, 105_000));
    }
}
