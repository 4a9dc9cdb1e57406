//! Starting, stopping and pausing nodes, and the faults of their disks and clocks.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use saltmarsh_engine::{Components, Driver, EngineError, Now};
use saltmarsh_storage::{MemoryFileSystem, StorageError};
use saltmarsh_types::{Epoch, VoteKind};

use super::{Cluster, NodeIndex};
use crate::coverage::CodePath;
use crate::trace::trace;

/// A future disk failure. It ends the process, and is cleared when the process ends.
#[derive(Debug, Clone, Copy)]
pub enum DiskFault {
    /// This many writes, syncs and directory operations succeed, and all later ones fail.
    FailAfterOperations(u64),
    /// This many syncs succeed. The next one fails, and its data never becomes durable.
    FailAfterSyncs(u64),
    /// The disk has this many free bytes.
    FullAfterBytes(u64),
}

impl Cluster {
    /// Starts `node` from its disk unless it is running. A [`DiskFault`] can make the start fail.
    pub fn start_node(&mut self, node: NodeIndex) {
        if self.is_running(node) {
            return;
        }
        trace!(self, "node {node} starts");
        self.nodes[node].exit_error = None;
        let now = Now {
            monotonic: Duration::ZERO,
            unix_ms: self.get_unix_ms(node),
        };
        let (config, disk) = (
            self.nodes[node].config.clone(),
            self.nodes[node].disk.clone(),
        );
        let (nonce, sync_seed) = self.random.random();
        let result = Components::open(&config, Arc::new(disk.clone()), nonce, sync_seed, now).map(
            |components| {
                self.checker
                    .check_start(node, nonce, &components.services, &disk);
                self.spawn_process(node, Driver::new(components));
                self.reset_connections(node);
            },
        );
        if result.is_err() {
            self.checker
                .record_path(node, CodePath::StorageFailureAtStart);
        }
        self.handle_result(node, result);
    }

    pub fn start_all_nodes(&mut self) {
        self.list_nodes().for_each(|node| self.start_node(node));
    }

    fn reset_connections(&mut self, node: NodeIndex) {
        self.list_nodes()
            .for_each(|peer| self.reset_connection(node, peer));
    }

    /// Ends the process of `node` on an error, which must result from a [`DiskFault`] or a shared key.
    pub(super) fn handle_result(&mut self, node: NodeIndex, result: Result<(), EngineError>) {
        let state = &self.nodes[node];
        let Err(error) = result else {
            assert!(
                !self.config.are_rules_checked
                    || state
                        .failed_sync_count
                        .is_none_or(|count| state.disk.get_sync_count() < count),
                "D3: node {node} continues after a failed sync"
            );
            return;
        };
        if let EngineError::LaterIncarnation(later) = error {
            trace!(self, "node {node} adopts {:?}", later.history.records());
            self.nodes[node].config.restarts = later.to_config();
            self.nodes[node].authenticated_epoch = Epoch(0);
            self.kill_node(node);
            return self.start_node(node);
        }
        let path = match &error {
            EngineError::ForeignVote { .. } if self.checker.may_have_foreign_votes(node) => None,
            EngineError::DisputedRestart { .. } if self.checker.is_outdated(node) => None,
            // A test signs a restart block through `damage_disk`. No other vote may look like that.
            EngineError::UnfinishedRestart { digest }
                if self
                    .list_votes(node)
                    .all(|vote| vote.kind != VoteKind::Finalize || vote.digest != *digest) =>
            {
                None
            }
            EngineError::Storage(StorageError::Io { .. }) if state.has_disk_fault => {
                Some(CodePath::StorageFailure)
            }
            EngineError::Storage(StorageError::DiskFull { .. }) if state.has_disk_fault => {
                Some(CodePath::DiskFull)
            }
            _ => panic!("unexpected exit: node {node}: {error}"),
        };
        trace!(self, "node {node} fails: {error}");
        if let Some(path) = path {
            self.checker.record_path(node, path);
        }
        self.kill_node(node);
        self.nodes[node].exit_error = Some(error);
    }

    /// Ends the process of `node`. Its unsynced writes stay in the page cache.
    pub fn kill_node(&mut self, node: NodeIndex) {
        self.clear_disk_fault(node);
        if self.nodes[node].process.take().is_some() {
            trace!(self, "node {node} stops");
            self.reset_connections(node);
        }
    }

    /// Ends the process of `node`, and keeps, tears or drops each unsynced write.
    pub fn cut_power(&mut self, node: NodeIndex) {
        self.kill_node(node);
        trace!(self, "node {node} loses power");
        self.nodes[node].disk.lose_power(self.random.random());
    }

    /// Freezes the process of `node`. Its connections stay open and its inputs are buffered.
    pub fn pause_node(&mut self, node: NodeIndex) {
        trace!(self, "node {node} is paused");
        if let Some(process) = &mut self.nodes[node].process {
            process.deferred_inputs.get_or_insert_default();
        }
    }

    pub fn resume_node(&mut self, node: NodeIndex) {
        if let Some(process) = &mut self.nodes[node].process
            && let Some(inputs) = process.deferred_inputs.take()
        {
            let process_id = process.id;
            trace!(self, "node {node} resumes");
            for input in inputs {
                self.handle_input(node, process_id, input);
            }
        }
    }

    /// Sets the difference between the Unix clock of `node` and the true time.
    pub fn set_clock_offset(&mut self, node: NodeIndex, offset_ms: i64) {
        trace!(self, "node {node} has clock offset {offset_ms} ms");
        self.nodes[node].clock_offset_ms = offset_ms;
    }

    pub fn inject_disk_fault(&mut self, node: NodeIndex, fault: DiskFault) {
        trace!(self, "node {node} has disk fault {fault:?}");
        let state = &mut self.nodes[node];
        state.has_disk_fault = true;
        match fault {
            DiskFault::FailAfterOperations(count) => state.disk.fail_after(count),
            DiskFault::FailAfterSyncs(count) => {
                state.failed_sync_count = Some(state.disk.get_sync_count() + count + 1);
                state.disk.fail_sync_after(count);
            }
            DiskFault::FullAfterBytes(count) => state
                .disk
                .set_capacity(Some(state.disk.get_total_size() + count)),
        }
    }

    pub fn clear_disk_fault(&mut self, node: NodeIndex) {
        let state = &mut self.nodes[node];
        state.disk.clear_faults();
        state.has_disk_fault = false;
        state.failed_sync_count = None;
    }

    /// Returns an independent copy of the disk of `node`, to inspect or to restore.
    pub fn copy_disk(&self, node: NodeIndex) -> MemoryFileSystem {
        self.nodes[node].disk.deep_copy()
    }

    /// Stops `node` and gives it an empty disk. It keeps its keys.
    pub fn wipe_disk(&mut self, node: NodeIndex) {
        self.kill_node(node);
        trace!(self, "node {node} has its disk wiped");
        self.nodes[node].disk = MemoryFileSystem::new();
        self.checker.record_wipe(node);
    }

    /// Stops `node` and restores `backup`, from [`Self::copy_disk`]. If no peer's answer reveals
    /// the rollback, the checker permits conflicts with earlier votes and a lower height.
    pub fn roll_back_disk(&mut self, node: NodeIndex, backup: &MemoryFileSystem) {
        self.kill_node(node);
        trace!(self, "node {node} has its disk rolled back");
        self.nodes[node].disk = backup.deep_copy();
        self.checker.record_rollback(node);
    }

    /// Lets `damage` corrupt or remove files of `node`, which may be running.
    pub fn damage_disk(&mut self, node: NodeIndex, damage: impl FnOnce(&MemoryFileSystem)) {
        self.clear_disk_fault(node);
        damage(&self.nodes[node].disk);
        self.checker.record_corruption(node);
    }
}
