//! What a coordinated restart must keep (R6), and what validators of earlier incarnations may do (R8).

use saltmarsh_engine::{Activity, Services, Validator};
use saltmarsh_storage::BlockStore;
use saltmarsh_types::Height;

use super::Checker;
use crate::NodeIndex;
use crate::coverage::CodePath;

impl Checker {
    /// Replaces the chain with that of `store`, which ends with the restart block of `signers`.
    /// `is_complete` is whether their plan promised to keep every final block.
    pub fn record_restart(&mut self, signers: &[NodeIndex], store: &BlockStore, is_complete: bool) {
        let tip = store.get_tip();
        let (height, final_height) = (tip.height, self.chain.get_height());
        assert!(
            !is_complete || !self.rolled_back_ids.is_empty() || height > final_height,
            "P2: a restart at height {height} claims to keep the final height {final_height}"
        );
        self.coverage.record_event(match is_complete {
            true => CodePath::CompleteRestart,
            false => CodePath::RestartWithDataLoss,
        });
        for (node, model) in self.nodes.iter_mut().enumerate() {
            let votes = std::mem::take(&mut model.votes);
            let last_view = votes.iter().map(|vote| vote.view).max();
            assert!(
                model.is_byzantine || last_view < Some(tip.view),
                "R6: node {node} has voted in {last_view:?}, but the restart view is {}",
                tip.view
            );
            model.served_height = model.served_height.min(height.previous());
            model.recovery.record_restart(signers.contains(&node));
        }
        self.votes.forget_votes();
        self.leaders = Default::default();
        self.chain.truncate(height.previous());
        self.chain.max_clock_ms = self.chain.max_clock_ms.max(tip.timestamp_ms);
        for height in (self.chain.get_height().0 + 1..=height.0).map(Height) {
            let block = store
                .get_block(height)
                .ok()
                .and_then(|block| block.into_option());
            let block = block.expect("R6: a signer stores the blocks of its plan");
            self.chain
                .check_block(signers[0], &block, &mut self.coverage);
        }
        self.restart = store.restart_history().records().last().copied();
    }

    /// Whether the process of `node` does not know the latest restart. Its chain is not checked.
    pub fn is_outdated(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_outdated
    }

    /// Notes the incarnation of a new process of `node`.
    pub(super) fn record_incarnation(&mut self, node: NodeIndex, services: &Services) {
        let history = services.block_store.restart_history();
        let is_outdated = history.records().last() != self.restart.as_ref();
        if std::mem::replace(&mut self.nodes[node].is_outdated, is_outdated) && !is_outdated {
            self.record_path(node, CodePath::AdoptedRestartRecord);
        }
    }

    /// A process of an earlier incarnation has started since the restart, so no quorum confirms it.
    pub(super) fn check_outdated_step(
        &self,
        node: NodeIndex,
        validator: &Validator,
        services: &Services,
    ) {
        assert!(
            self.is_byzantine(node)
                || !(services.is_serving() || validator.get_activity() == Activity::Voting),
            "R8: node {node} serves or votes in an earlier incarnation"
        );
    }
}
