//! What this validator currently knows about each member. Status, metrics and readiness share it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use saltmarsh_api::{MemberParticipation, VersionRange};
use saltmarsh_consensus::PeerSummary;
use saltmarsh_net::{PeerDetails, PeerId};
use saltmarsh_types::{ProtocolVersion, ValidatorSet, View};

use crate::state::NodeState;

/// A view is recent for this long after the validator has left it.
const RECENT_VIEW_DURATION: Duration = Duration::from_secs(2);
/// The current view and the four before it stay recent during a stall or a long block interval.
const MIN_RECENT_VIEW_COUNT: usize = 5;

/// The views that this validator entered recently, with the times. Their numbers have gaps.
#[derive(Default)]
pub(crate) struct RecentViews(VecDeque<(Instant, View)>);

impl RecentViews {
    pub fn record_view(&mut self, now: Instant, view: View) {
        if self.0.back().is_none_or(|&(_, latest)| latest != view) {
            self.0.push_back((now, view));
        }
        while self.0.len() > MIN_RECENT_VIEW_COUNT && now - self.0[1].0 > RECENT_VIEW_DURATION {
            self.0.pop_front();
        }
    }

    /// Whether `peer` has a recent vote. While no view ends, votes show nothing, so it must also be
    /// live (L4); directly after a start, that is sufficient.
    pub fn is_voting(&self, now: Instant, peer: PeerSummary) -> bool {
        let is_stalled = self
            .0
            .back()
            .is_none_or(|&(entered_at, _)| now - entered_at > RECENT_VIEW_DURATION);
        if peer
            .latest_vote_view
            .is_some_and(|view| self.is_recent(view))
        {
            peer.is_live || !is_stalled
        } else {
            peer.is_live && self.0.len() < MIN_RECENT_VIEW_COUNT
        }
    }

    fn is_recent(&self, vote_view: View) -> bool {
        self.0.iter().any(|&(_, view)| view <= vote_view)
    }
}

/// Returns one entry per member of `validator_set`, in its order.
pub(crate) fn list_participation(
    node: &NodeState,
    validator_set: &ValidatorSet,
) -> Vec<MemberParticipation> {
    let status = node.status.lock().clone();
    let positions = node.services.get_peer_positions();
    let mut peer_details = node.transport.list_peer_details();
    let own_details = PeerDetails {
        build: env!("CARGO_PKG_VERSION").to_owned(),
        consensus_versions: ProtocolVersion::get_supported_range().start().0
            ..=ProtocolVersion::get_supported_range().end().0,
        clock_offset_ms: Some(0),
        min_round_trip: None,
    };
    peer_details.insert(PeerId(node.own_id.0), own_details);
    let members = validator_set.members().iter().map(|member| {
        let details = peer_details.remove(&PeerId(member.id.0));
        let is_own = member.id == node.own_id;
        let is_connected = is_own || positions.contains_key(&member.id);
        let has_recent_vote = status.recent_voters.get(&member.id) == Some(&true);
        MemberParticipation {
            id: member.id,
            name: member.name.clone(),
            peer_address: member.peer_address.clone(),
            api_url: member.api_url.clone(),
            is_connected,
            is_voting: match is_own {
                true => node.is_voting(&status),
                false => is_connected && has_recent_vote,
            },
            build: details.as_ref().map(|details| details.build.clone()),
            protocol_versions: details.as_ref().map(|details| VersionRange {
                min: *details.consensus_versions.start(),
                max: *details.consensus_versions.end(),
            }),
            clock_offset_ms: details.and_then(|details| details.clock_offset_ms),
        }
    });
    members.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_stays_recent_across_terms_fast_blocks_and_a_stall() {
        let (start, mut views) = (Instant::now(), RecentViews::default());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        views.record_view(start, View(10_007));
        (0..40).for_each(|index| views.record_view(get_time(50 * index), View(20_000 + index)));
        assert!(views.is_recent(View(10_007)) && !views.is_recent(View(10_006)));
        views.record_view(get_time(60_000), View(20_039));
        assert!(views.is_recent(View(20_035)) && !views.is_recent(View(20_034)));
    }

    #[test]
    fn liveness_decides_after_a_start_and_is_required_during_a_stall() {
        let (start, mut views) = (Instant::now(), RecentViews::default());
        let peers = [
            (true, Some(View(5))),
            (false, Some(View(5))),
            (true, None),
            (false, None),
        ]
        .map(|(is_live, latest_vote_view)| PeerSummary {
            is_connected: true,
            is_live,
            latest_vote_view,
        });
        let list_states = |views: &RecentViews, now| peers.map(|peer| views.is_voting(now, peer));
        let stalled_at = start + 2 * RECENT_VIEW_DURATION;
        views.record_view(start, View(1));
        assert_eq!(list_states(&views, stalled_at), [true, false, true, false]);
        (2..=5).for_each(|view| views.record_view(start, View(view)));
        assert_eq!(list_states(&views, start), [true, true, false, false]);
        assert_eq!(list_states(&views, stalled_at), [true, false, false, false]);
    }
}
