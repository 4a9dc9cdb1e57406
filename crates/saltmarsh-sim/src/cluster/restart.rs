//! The coordinated restart (R6), and connections between incarnations (R8).

use std::sync::Arc;
use std::time::Duration;

use saltmarsh_engine::Now;
use saltmarsh_engine::restart::{RestartError, StoppedValidator};
use saltmarsh_storage::{FileSystem, MemoryFileSystem};
use saltmarsh_types::{Epoch, Header, Incarnation, ValidatorSet};

use super::{Cluster, NodeIndex};
use crate::trace::trace;

/// Deletes the WAL of `disk`, because a backup has none.
pub fn remove_wal(disk: &MemoryFileSystem) {
    for name in disk.list_directory("wal").expect("the disk has no fault") {
        let path = format!("wal/{name}");
        disk.remove_file(&path).expect("the file is listed");
    }
    disk.sync_directory("wal").expect("the disk has no fault");
}

impl Cluster {
    /// Returns the incarnation of the process of `node`, if it is running.
    pub fn get_incarnation(&self, node: NodeIndex) -> Option<Incarnation> {
        Some(self.nodes[node].process.as_ref()?.incarnation)
    }

    /// Stops `node` and gives it the history of `disk`, without a WAL.
    pub fn restore_backup(&mut self, node: NodeIndex, disk: &MemoryFileSystem) {
        self.wipe_disk(node);
        self.nodes[node].disk = disk.deep_copy();
        remove_wal(&self.nodes[node].disk);
    }

    /// Removes the restart records from the keys of the stopped `node`, as if no operator had copied them.
    pub fn remove_restart_records(&mut self, node: NodeIndex) {
        self.nodes[node].config.restarts = Default::default();
    }

    fn open_stopped_validator(&self, node: NodeIndex) -> Result<StoppedValidator, RestartError> {
        let now = Now {
            monotonic: Duration::ZERO,
            unix_ms: self.get_unix_ms(node),
        };
        let state = &self.nodes[node];
        StoppedValidator::open(state.config.clone(), Arc::new(state.disk.clone()), now)
    }

    /// Stops every node, and restarts the network with the reports and votes of `signers`, who accept
    /// the loss of data. Starts no node. Returns the restart block's header, or `None` without
    /// signing if that block would end its epoch.
    pub fn restart_network(
        &mut self,
        signers: &[NodeIndex],
    ) -> Result<Option<Header>, RestartError> {
        self.list_nodes().for_each(|node| self.kill_node(node));
        let open_signer = |&node: &NodeIndex| self.open_stopped_validator(node);
        let mut validators: Vec<_> = signers.iter().map(open_signer).collect::<Result<_, _>>()?;
        let reports = Vec::from_iter(validators.iter().map(StoppedValidator::sign_report));
        let plans = validators.iter_mut();
        let plans: Vec<_> = plans
            .map(|validator| validator.build_plan(&reports))
            .collect::<Result<_, _>>()?;
        let (header, is_complete) = (
            plans[0].header().clone(),
            plans[0].check_completeness().is_ok(),
        );
        if header.is_epoch_boundary() {
            return Ok(None);
        }
        let votes: Vec<_> = (validators.into_iter().zip(plans))
            .map(|(validator, plan)| validator.sign_plan(plan, true))
            .collect::<Result<_, _>>()?;
        for &node in signers {
            let restart = self.open_stopped_validator(node)?.finish_restart(&votes)?;
            self.nodes[node].config.restarts = restart.restarts;
        }
        trace!(self, "{signers:?} restart the network at {header:?}");
        let signer = self.open_stopped_validator(signers[0])?;
        let previous_set = self.chain().get_latest_validator_set().clone();
        self.checker
            .record_restart(signers, signer.block_store(), is_complete);
        if self.count_unchanged_keys(signers, &previous_set) <= previous_set.max_faulty() {
            // The other validators must refuse these signers ("Reversed keys" in docs/operators/recovery.md).
            trace!(self, "operators copy the restart records to every node");
            let history = self.nodes[signers[0]].config.restarts.clone();
            for state in &mut self.nodes {
                state.config.restarts = history.clone();
            }
        }
        for state in &mut self.nodes {
            state.authenticated_epoch = Epoch(0);
        }
        Ok(Some(header))
    }

    /// Counts the `signers` whose current voting key is also in `previous_set`.
    fn count_unchanged_keys(&self, signers: &[NodeIndex], previous_set: &ValidatorSet) -> usize {
        let current_set = self.chain().get_latest_validator_set();
        let has_same_key = |node: &&NodeIndex| {
            let id = self.nodes[**node].config.own_id;
            let [previous_key, current_key] = [previous_set, current_set]
                .map(|set| Some(&set.get_member(set.find_index(id)?)?.voting_key));
            previous_key == current_key
        };
        signers.iter().filter(has_same_key).count()
    }
}
