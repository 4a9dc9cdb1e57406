//! Check 1: honest validators agree on the block at every height.

use std::collections::BTreeMap;

use super::{Analysis, Check, Violations};
use crate::history::ReadResult;

impl Analysis<'_> {
    pub(super) fn check_agreement(&self, violations: &mut Violations) {
        let mut report = |message: String| violations.add(Check::Agreement, message);
        for block in self
            .history
            .clients
            .iter()
            .flat_map(|client| &client.blocks)
        {
            if self.ledger[&block.height] != block {
                report(format!(
                    "clients downloaded different blocks at height {}",
                    block.height
                ));
            }
        }
        let mut expected_height = self.workload.network.get_initial_height() + 1;
        let mut parent = None;
        for (&height, block) in &self.ledger {
            if height != expected_height {
                report(format!(
                    "the ledger has height {height}; expected {expected_height}"
                ));
            } else if parent.is_some_and(|parent| parent != block.parent) {
                report(format!("block {height} does not extend the previous block"));
            }
            if !block.matches_header {
                report(format!(
                    "the contents of block {height} differ from its header"
                ));
            }
            (expected_height, parent) = (height.saturating_add(1), Some(block.block));
        }

        let read_blocks = self
            .list_honest_reads()
            .filter_map(|read| match read.result {
                ReadResult::Header { height, block } => Some((read.validator, height, block)),
                _ => None,
            });
        let finalized_blocks = self
            .list_honest_finalizations()
            .map(|event| (event.validator, event.height, event.block));
        let mut known_blocks: BTreeMap<_, _> = self
            .ledger
            .values()
            .map(|block| (block.height, block.block))
            .collect();
        for (validator, height, block) in read_blocks.chain(finalized_blocks) {
            let expected = *known_blocks.entry(height).or_insert(block);
            if block != expected {
                report(format!(
                    "validator {validator} has block {block} at height {height}; expected {expected}"
                ));
            }
        }
        for event in &self.history.follower_blocks {
            let (follower, height, block) = (event.follower, event.height, event.block);
            if let Some(expected) = known_blocks.get(&height).filter(|&&known| known != block) {
                report(format!(
                    "follower {follower} has block {block} at height {height}; expected {expected}"
                ));
            }
        }
    }
}
