//! The last phase of some runs: a quorum restarts the network, and the other validators return with
//! their old disks.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use saltmarsh_engine::restart::RestartError;
use saltmarsh_storage::MemoryFileSystem;
use saltmarsh_types::Height;

use super::faults::Fault;
use super::{Conclusion, Run};
use crate::NodeIndex;
use crate::checker::{compute_fault_budget, compute_quorum};
use crate::trace::trace;

const MAX_REVERSED_DURATION: Duration = Duration::from_secs(4);
/// The time in which validators with empty disks copy the survivors' history.
const COPY_DURATION: Duration = Duration::from_secs(6);
/// The changes that a restart can reverse.
const CHANGES: [Fault; 3] = [
    Fault::KeyRotation,
    Fault::ValidatorAddition,
    Fault::ValidatorRemoval,
];

impl Run {
    /// Runs up to two restarts from one backup in an eighth of the runs.
    pub(super) fn check_restarts(&mut self) -> Result<(), Conclusion> {
        if self.withheld_data.is_some() || !self.random.random_ratio(1, 8) {
            return Ok(());
        }
        let members = self.list_latest_honest_members();
        let source = *members
            .choose(&mut self.random)
            .expect("a quorum is honest");
        let backup = self.cluster.copy_disk(source);
        let validators = self.cluster.chain().get_latest_validator_set();
        let quorum = compute_quorum(validators.validator_count());
        for _ in 0..self.random.random_range(1..=2) {
            let mut signers = members.clone();
            signers.shuffle(&mut self.random);
            signers.truncate(quorum);
            self.check_restart(&signers, &backup)?;
        }
        Ok(())
    }

    fn check_restart(
        &mut self,
        signers: &[NodeIndex],
        backup: &MemoryFileSystem,
    ) -> Result<(), Conclusion> {
        let has_data_loss = self.random.random_ratio(3, 4);
        self.schedule_next_submission();
        if has_data_loss && self.random.random_ratio(1, 3) {
            let change = *CHANGES.choose(&mut self.random).expect("there are changes");
            self.submit_validator_change(change, signers[0]);
        }
        let duration = self.draw_delay(MAX_REVERSED_DURATION);
        self.run_for(duration)?;
        self.actions.clear();
        self.lose_disks(signers, has_data_loss.then_some(backup))?;

        let chain = self.cluster.chain();
        let blocks =
            (1..=chain.get_height().0).map(|height| chain.get_block(Height(height)).clone());
        let blocks = Vec::from_iter(blocks);
        let header = match self.cluster.restart_network(signers) {
            Ok(Some(header)) => header,
            // Operators would repair these disks, or wait for catch-up.
            Ok(None)
            | Err(
                RestartError::MissingBlock(_)
                | RestartError::MissingVotingKey(_)
                | RestartError::UncoveredTip { .. }
                | RestartError::InvalidReport { .. },
            ) => return Err(Conclusion::Recovered),
            Err(error) => panic!("R6: the restart fails: {error}"),
        };
        self.adversary.forget_chain(&self.cluster);
        self.start_after_restart(signers)?;

        let reversed_blocks = blocks
            .iter()
            .filter(|block| block.header.height >= header.height);
        let reversed_batches = Vec::from_iter(reversed_blocks.flat_map(|block| &block.batches));
        self.check_recovery()?;
        for batch in &reversed_batches {
            self.cluster.submit_batch(signers[0], batch);
        }
        self.check_execution()?;
        self.check_backfill()?;
        for batch in reversed_batches {
            let height = self.cluster.chain().find_batch(&batch.key());
            assert!(
                height.is_none(),
                "R6: a reversed batch executes again at {height:?}"
            );
        }
        Ok(())
    }

    /// Gives all `signers` the `backup`. Without one, more than f of them lose their disks and copy the others'.
    fn lose_disks(
        &mut self,
        signers: &[NodeIndex],
        backup: Option<&MemoryFileSystem>,
    ) -> Result<(), Conclusion> {
        trace!(self.cluster, "disks of {signers:?} are lost");
        for node in self.cluster.list_nodes() {
            self.cluster.cut_power(node);
        }
        if let Some(backup) = backup {
            for &node in signers {
                self.cluster.restore_backup(node, backup);
            }
            return Ok(());
        }
        let validators = self.cluster.chain().get_latest_validator_set();
        let lost_count = self
            .random
            .random_range(1..=compute_fault_budget(validators.validator_count()) + 1);
        for &node in &signers[..lost_count] {
            self.cluster.wipe_disk(node);
        }
        self.cluster.start_all_nodes();
        self.run_for(COPY_DURATION)
    }

    /// Starts the nodes one by one. In half of the runs, those that did not sign are first.
    fn start_after_restart(&mut self, signers: &[NodeIndex]) -> Result<(), Conclusion> {
        let mut nodes = Vec::from_iter(self.cluster.list_nodes());
        nodes.shuffle(&mut self.random);
        if self.random.random() {
            nodes.sort_by_key(|node| signers.contains(node));
        }
        for node in nodes {
            self.cluster.start_node(node);
            let delay = self.draw_delay(Duration::from_secs(1));
            self.run_for(delay)?;
        }
        Ok(())
    }
}
