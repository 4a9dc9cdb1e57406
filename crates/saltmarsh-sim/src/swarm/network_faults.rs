//! Temporary faults of links and messages.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use saltmarsh_consensus::Body;

use super::faults::Fault;
use super::{Run, choose_value};
use crate::trace::trace;
use crate::{Envelope, FilterAction, LinkState, NodeIndex};

impl Run {
    pub(super) fn add_temporary_filter(
        &mut self,
        duration: Duration,
        mut filter: impl FnMut(&mut ChaCha8Rng, &Envelope) -> FilterAction + 'static,
    ) {
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        let id = self
            .cluster
            .add_filter(move |envelope| filter(&mut random, envelope));
        self.schedule_action(duration, move |run| run.cluster.remove_filter(id));
    }

    pub(super) fn inject_random_filter(&mut self, fault: Fault) {
        let (duration, probability) = (
            self.draw_fault_duration(),
            choose_value(&mut self.random, [0.03, 0.15, 0.5]),
        );
        self.add_temporary_filter(duration, move |random, _| {
            match (random.random_bool(probability), fault) {
                (false, _) => FilterAction::Deliver,
                (true, Fault::MessageLoss) => FilterAction::Drop,
                (true, _) => {
                    FilterAction::Delay(Duration::from_millis(random.random_range(0..1500)))
                }
            }
        });
    }

    pub(super) fn inject_vote_partition(&mut self) {
        let duration = self.draw_delay(Duration::from_secs(5));
        let probabilities = [(); 3].map(|()| choose_value(&mut self.random, [0.0, 0.3, 0.7, 1.0]));
        let is_repair_affected: bool = self.random.random();
        trace!(
            self.cluster,
            "votes are partitioned for {duration:?} with probabilities {probabilities:?}"
        );
        let mut actions = BTreeMap::new();
        self.add_temporary_filter(duration, move |random, envelope| {
            let vote = match envelope.payload.get_body() {
                Some(Body::Vote(message)) => message.signed.vote,
                Some(Body::Signatures(part)) if is_repair_affected => part.vote,
                _ => return FilterAction::Deliver,
            };
            let draw_action = || match (
                random.random_bool(probabilities[vote.kind as usize]),
                random.random(),
            ) {
                (false, _) => FilterAction::Deliver,
                (true, false) => FilterAction::Drop,
                (true, true) => {
                    FilterAction::Delay(Duration::from_millis(random.random_range(0..1500)))
                }
            };
            actions
                .entry((vote.view, vote.kind, envelope.recipient))
                .or_insert_with(draw_action)
                .clone()
        });
    }

    /// Returns `node` and a random subset of the other nodes.
    fn draw_group(&mut self, node: NodeIndex) -> Vec<NodeIndex> {
        let probability = choose_value(&mut self.random, [0.0, 0.25, 0.5]);
        self.cluster
            .list_nodes()
            .filter(|&other| other == node || self.random.random_bool(probability))
            .collect()
    }

    /// Returns the links from `group` to the other nodes, and the opposite ones.
    fn list_crossing_links(&self, group: &[NodeIndex]) -> [Vec<(NodeIndex, NodeIndex)>; 2] {
        let others = self
            .cluster
            .list_nodes()
            .filter(|other| !group.contains(other));
        let links = others.flat_map(|other| {
            group
                .iter()
                .map(move |&node| ((node, other), (other, node)))
        });
        links.unzip().into()
    }

    pub(super) fn inject_link_delay(&mut self, node: NodeIndex) {
        let group = self.draw_group(node);
        let links = self.list_crossing_links(&group).concat();
        for &(sender, recipient) in &links {
            let delay = self.draw_delay(Duration::from_secs(1));
            self.cluster.set_link_delay(sender, recipient, delay);
        }
        self.schedule_undo(|run| {
            for (sender, recipient) in links {
                run.cluster
                    .set_link_delay(sender, recipient, Duration::ZERO);
            }
        });
    }

    pub(super) fn inject_connection_resets(&mut self, node: NodeIndex) {
        for peer in self.cluster.list_nodes() {
            if self.random.random() {
                self.cluster.reset_connection(node, peer);
            }
        }
    }

    pub(super) fn draw_link_failure(&mut self) -> LinkState {
        choose_value(
            &mut self.random,
            [
                LinkState::Stalled,
                LinkState::Dropping,
                LinkState::Disconnected,
            ],
        )
    }

    pub(super) fn inject_partition(&mut self, fault: Fault, node: NodeIndex) {
        let group = self.draw_group(node);
        let directions = self.list_crossing_links(&group);
        let (links, state) = match fault {
            Fault::Partition => (directions.concat(), self.draw_link_failure()),
            _ => (
                directions[self.random.random_range(0..2)].clone(),
                choose_value(&mut self.random, [LinkState::Stalled, LinkState::Dropping]),
            ),
        };
        let set_states = move |run: &mut Self, state| {
            trace!(run.cluster, "links {links:?} are {state:?}");
            for &(sender, recipient) in &links {
                run.cluster.set_link_state(sender, recipient, state);
            }
        };
        set_states(self, state);
        self.schedule_undo(move |run| set_states(run, LinkState::Open));
    }
}
