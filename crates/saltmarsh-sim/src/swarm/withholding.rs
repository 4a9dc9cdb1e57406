//! The last phase of some runs: the adversary alone obtains finalizations while its votes are needed,
//! and serves only parts of catch-up. Random faults almost never combine to this.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use saltmarsh_engine::sync::{Request, SyncMessage};
use saltmarsh_types::{Encode, VoteKind};
use strum::{EnumIter, IntoStaticStr, VariantArray};

use super::faults::Fault;
use super::{Conclusion, Run};
use crate::checker::compute_quorum;
use crate::trace::trace;
use crate::{FilterAction, Lane, LinkState, Payload};

/// The part of catch-up that the adversary does not serve.
#[derive(Debug, Clone, Copy, EnumIter, VariantArray, IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "withheld/")]
pub(super) enum WithheldData {
    TargetBlock,
    Blocks,
    BlocksAndSnapshots,
    Everything,
}

impl Run {
    /// Runs the phase in a quarter of the runs with an adversary, and checks the resumption after it.
    pub(super) fn check_withholding(&mut self) -> Result<(), Conclusion> {
        if self.plan.scripted_nodes.is_empty() || !self.random.random_ratio(1, 4) {
            return Ok(());
        }
        let withheld_data = *WithheldData::VARIANTS
            .choose(&mut self.random)
            .expect("variants exist");
        self.withheld_data = Some(withheld_data);
        self.cluster.checker.coverage.record_event(withheld_data);
        self.adversary.disable_behaviors();

        let mut members = self.list_latest_honest_members();
        members.shuffle(&mut self.random);
        let validators = self.cluster.chain().get_latest_validator_set();
        let lagging_nodes = members.split_off(compute_quorum(validators.validator_count()) - 1);
        trace!(
            self.cluster,
            "{withheld_data:?} is withheld; {lagging_nodes:?} lag"
        );
        self.cluster
            .partition_nodes(&lagging_nodes, LinkState::Disconnected);
        self.schedule_next_submission();
        let duration = self.draw_delay(Duration::from_secs(3));
        self.run_for(duration)?;

        self.withhold_messages(&[VoteKind::Finalize]);
        if self.random.random_ratio(1, 3) {
            // A paused node refuses the change, so that a connected one gets it.
            lagging_nodes
                .iter()
                .for_each(|&node| self.cluster.pause_node(node));
            self.submit_validator_change(Fault::ValidatorRemoval, lagging_nodes[0]);
            lagging_nodes
                .iter()
                .for_each(|&node| self.cluster.resume_node(node));
        }
        let duration = self.draw_delay(Duration::from_secs(6));
        self.run_for(duration)?;

        self.actions.clear();
        for node in self.cluster.list_nodes() {
            if self.random.random_ratio(1, 3) {
                self.cluster.cut_power(node);
            }
            self.cluster.start_node(node);
        }
        self.check_resumption().map(drop)
    }

    /// During this phase, drops the adversary's signatures of `kinds`, and limits what it serves.
    pub(super) fn withhold_messages(&mut self, kinds: &'static [VoteKind]) {
        let Some(withheld_data) = self.withheld_data else {
            return;
        };
        let nodes = self.cluster.list_nodes();
        let nodes = Vec::from_iter(nodes.filter(|&node| self.cluster.checker.is_byzantine(node)));
        self.cluster.add_filter(move |envelope| {
            let kind = envelope.payload.get_signed_vote_kind();
            if nodes.contains(&envelope.sender) && kind.is_some_and(|kind| kinds.contains(&kind)) {
                return FilterAction::Drop;
            }
            match envelope.payload.decode_sync_message() {
                Some(SyncMessage::Request { id, request })
                    if nodes.contains(&envelope.recipient) =>
                {
                    withheld_data.filter_request(id, request)
                }
                _ => FilterAction::Deliver,
            }
        });
    }
}

impl WithheldData {
    fn filter_request(self, id: u64, request: Request) -> FilterAction {
        match (self, request) {
            (Self::TargetBlock, Request::Range(mut range)) => {
                range.last_height = range.last_height.min(range.anchor_height.previous());
                let request = Request::Range(range);
                let bytes = SyncMessage::Request { id, request }.to_bytes();
                FilterAction::Replace(Payload::from_bytes(Lane::Sync, bytes))
            }
            (_, Request::Range(_))
            | (Self::BlocksAndSnapshots, Request::Manifest(_))
            | (Self::Everything, _) => FilterAction::Drop,
            _ => FilterAction::Deliver,
        }
    }
}
