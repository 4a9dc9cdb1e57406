//! What this validator currently knows about each member. Status, metrics and readiness share it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use saltmarsh_api::{AbandonedTerm, MemberParticipation, VersionRange};
use saltmarsh_engine::Activity;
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

    /// Whether a peer whose latest vote is in `vote_view` counts as voting.
    pub fn is_recent(&self, vote_view: View) -> bool {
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
        consensus_versions: ProtocolVersion::SUPPORTED.start().0
            ..=ProtocolVersion::SUPPORTED.end().0,
        clock_offset_ms: Some(0),
        min_round_trip: None,
    };
    peer_details.insert(PeerId(node.own_id.0), own_details);
    let members = validator_set.members().iter().map(|member| {
        let details = peer_details.remove(&PeerId(member.id.0));
        let is_own = member.id == node.own_id;
        let is_connected = is_own || positions.contains_key(&member.id);
        let has_recent_vote = status.recent_voters.get(&member.id) == Some(&true);
        let abandoned_term = status.abandoned_terms.get(&member.id);
        MemberParticipation {
            id: member.id,
            name: member.name.clone(),
            peer_address: member.peer_address.clone(),
            api_url: member.api_url.clone(),
            is_connected,
            is_voting: match is_own {
                true => status.activity == Activity::Voting,
                false => is_connected && has_recent_vote,
            },
            build: details.as_ref().map(|details| details.build.clone()),
            protocol_versions: details.as_ref().map(|details| VersionRange {
                min: *details.consensus_versions.start(),
                max: *details.consensus_versions.end(),
            }),
            clock_offset_ms: details.and_then(|details| details.clock_offset_ms),
            demotion: None,
            abandoned_term: abandoned_term.map(|abandoned| AbandonedTerm {
                term: abandoned.term.0,
                cause: abandoned.cause.name().to_owned(),
            }),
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
}
